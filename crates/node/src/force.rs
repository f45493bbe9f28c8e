//! Passes the `epoch force` commands to the protocol, and answers each once its records are synced.

use tiercert_protocol::{ForceError, Validator};
use tiercert_types::ForceSummary;
use tokio::sync::oneshot;

use crate::control::{ForceRequest, Reply, Response};

/// The control socket bounds the number of waiting commands.
#[derive(Default)]
pub struct ForceRequests {
    /// An approval has its summary, and a report has none.
    waiting: Vec<(oneshot::Sender<Response>, Option<ForceSummary>)>,
}

impl ForceRequests {
    /// A reply fails only if the command has ended.
    pub fn execute_request(
        &mut self,
        request: ForceRequest,
        reply: oneshot::Sender<Response>,
        validator: Option<&mut Validator>,
    ) {
        let Some(validator) = validator else {
            return drop(reply.send(Err("the present epoch does not list this node".into())));
        };
        let format_error = |error: ForceError| error.to_string();
        let result =
            match request {
                ForceRequest::Check(statement) => {
                    return drop(reply.send(
                        validator.check_statement(&statement).map(Reply::Summary).map_err(format_error),
                    ));
                }
                ForceRequest::Report => validator.stop_voting().map(|()| None),
                ForceRequest::Approve(statement) => validator.approve_statement(&statement).map(Some),
            };
        match result {
            Ok(summary) => self.waiting.push((reply, summary)),
            Err(error) => drop(reply.send(Err(format_error(error)))),
        }
    }

    pub fn send_replies(&mut self, validator: Option<&Validator>) {
        // An instance without a report is that of a later epoch.
        if self.waiting.is_empty()
            || validator.is_some_and(|validator| validator.has_reported() && !validator.is_report_durable())
        {
            return;
        }
        for (reply, summary) in self.waiting.drain(..) {
            let build_report = || Some(Reply::Report(Box::new(validator?.build_report()?)));
            let response = summary.map(Reply::Summary).or_else(build_report);
            let _ =
                reply.send(response.ok_or(
                    "the epoch or the state of the vote log has just changed: check the status".into(),
                ));
        }
    }
}
