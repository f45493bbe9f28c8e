//! Passes the transactions of one request through CheckTx to the protocol thread.

use std::{mem, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_application::CheckError;
use tiercert_types::{ClientId, Refusal};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::ApplicationHost;
use crate::{
    command::{Command, CommandSender, Outcome, Outcomes, Submission, wait_for_outcomes, wait_for_reply},
    error::{ApiError, Result},
};

/// The outcomes of the checks, in the order of the request.
struct CheckResults {
    checks: Vec<Result<()>>,
    /// How many of the successful checks, from the first on, were sent to the protocol thread.
    sent_count: usize,
}

/// Each pending check holds a reference. So the command is sent with the last outcome, before any of a later request.
struct CheckGroup {
    outcomes: Mutex<Vec<Option<Result<Submission>>>>,
    client: ClientId,
    request_body: Bytes,
    commands: mpsc::Sender<Command>,
    replies: Option<(oneshot::Sender<CheckResults>, oneshot::Sender<Outcomes>)>,
}

impl Drop for CheckGroup {
    fn drop(&mut self) {
        let (results, reply) = self.replies.take().expect("only the drop takes the replies");
        let (mut submissions, mut is_refused) = (Vec::new(), false);
        let outcomes = self.outcomes.get_mut().drain(..).map(|outcome| {
            let submission = outcome
                .expect("each check has an outcome")
                .inspect_err(|error| is_refused |= error.get_code().is_transient())?;
            submissions.extend((!is_refused).then_some(submission));
            Ok(())
        });
        let (checks, length) = (outcomes.collect(), submissions.len());
        let (client, request_body) = (self.client, mem::take(&mut self.request_body));
        let is_sent = length > 0
            && self.commands.try_send(Command::Submit { submissions, client, request_body, reply }).is_ok();
        let _ = results.send(CheckResults { checks, sent_count: if is_sent { length } else { 0 } });
    }
}

impl ApplicationHost {
    /// Passes those of `submissions` that CheckTx accepts to the protocol thread, in the order of the checks.
    pub(crate) async fn submit_transactions(
        &self,
        submissions: Vec<Submission>,
        client: ClientId,
        request_body: Bytes,
        commands: &CommandSender,
        deadline: Instant,
    ) -> Result<Vec<Result<()>>> {
        self.ensure_ready()?;
        let ((results_sender, results), (reply, admissions)) = (oneshot::channel(), oneshot::channel());
        let ids = Vec::from_iter(submissions.iter().map(|submission| submission.id));
        let group = CheckGroup {
            outcomes: Mutex::new(ids.iter().map(|_| None).collect()),
            client,
            request_body,
            commands: commands.0.clone(),
            replies: Some((results_sender, reply)),
        };
        self.start_checks(submissions, group);
        let CheckResults { checks, sent_count } =
            wait_for_reply("the application", deadline, results).await?;
        let mut admissions = match sent_count {
            0 => Vec::new().into_iter(),
            _ => wait_for_outcomes(sent_count, deadline, admissions).await.into_iter(),
        };
        let results = checks.into_iter().zip(ids).map(|(check, id)| {
            check?;
            let admission = admissions.next().unwrap_or(Outcome::Refused(Refusal::Overloaded));
            // Its rechecks would reserve the sender's nonce until it expires.
            if let Outcome::Refused(_) = admission {
                self.application.withdraw_transaction(id);
            }
            admission.into_result()
        });
        Ok(results.collect())
    }

    fn start_checks(&self, submissions: Vec<Submission>, group: CheckGroup) {
        let _contiguous = self.check_order.lock();
        let groups = std::iter::repeat_n(Arc::new(group), submissions.len());
        for (index, (submission, group)) in submissions.into_iter().zip(groups).enumerate() {
            let (id, transaction) = (submission.id, submission.transaction.clone());
            self.application.check_transaction(
                id,
                transaction,
                move |outcome: std::result::Result<_, CheckError>| {
                    group.outcomes.lock()[index] = Some(
                        outcome
                            .map(|gas_wanted| Submission { gas_wanted, ..submission })
                            .map_err(ApiError::from),
                    );
                },
            );
        }
    }
}
