//! Connects the running `tiercert drain` commands to the trial in the protocol.

use tiercert_protocol::{Input, Validator};
use tiercert_types::PeerId;
use tokio::sync::oneshot;

use crate::control::{Reply, Response};

#[derive(Default)]
pub struct DrainRequests {
    /// The commands that wait for the end of the trial.
    replies: Vec<oneshot::Sender<Response>>,
}

impl DrainRequests {
    pub fn await_trial(&mut self, reply: oneshot::Sender<Response>) {
        self.replies.push(reply);
    }

    /// A node that has left the validator set can stop at any time.
    pub fn confirm_all(&mut self) {
        self.replies.drain(..).for_each(|reply| drop(reply.send(Ok(Reply::Done))));
    }

    /// Answers the commands once the trial has ended. If all were interrupted, returns the input that cancels it.
    pub fn poll_trial(&mut self, validator: &Validator) -> Option<Input<PeerId>> {
        if self.replies.is_empty() {
            return None;
        }
        if let Some(result) = validator.get_drain_result() {
            let response = result.map(|()| Reply::Done).map_err(|error| error.to_string());
            self.replies.drain(..).for_each(|reply| drop(reply.send(response.clone())));
            return None;
        }
        self.replies.retain(|reply| !reply.is_closed());
        self.replies.is_empty().then_some(Input::UndoDrain)
    }
}
