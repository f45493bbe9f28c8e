//! Connects the running `tiercert drain` commands to the drain of the present role. They outlast a change of the role.

use tiercert_protocol::DrainStatus;
use tiercert_types::DrainState;
use tokio::sync::oneshot;

use crate::control::{Reply, Response};

#[derive(Default)]
pub struct DrainRequests {
    /// The commands that wait for the end of the drain.
    replies: Vec<oneshot::Sender<Response>>,
    /// Whether the first of them has found the node drained.
    was_drained: bool,
}

impl DrainRequests {
    /// `status` is that before the command.
    pub fn await_result(&mut self, reply: oneshot::Sender<Response>, status: DrainStatus) {
        if self.replies.is_empty() && status.state != Some(DrainState::Draining) {
            self.was_drained = status.state.is_some();
        }
        self.replies.push(reply);
    }

    /// Answers the commands once the drain has ended. Returns `true` if all were interrupted, and the caller must cancel it.
    #[must_use]
    pub fn poll_result(&mut self, status: DrainStatus, success: Reply) -> bool {
        if self.replies.is_empty() {
            return false;
        }
        if let Some(result) = status.get_result() {
            let response = result.map(|()| success).map_err(|error| error.to_string());
            self.replies.drain(..).for_each(|reply| drop(reply.send(response.clone())));
            return false;
        }
        self.replies.retain(|reply| !reply.is_closed());
        self.replies.is_empty() && !self.was_drained
    }
}
