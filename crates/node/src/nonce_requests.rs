//! The API's requests that wait for a final block to cover a nonce.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tiercert_protocol::get_nonce_wait_us;
use tiercert_types::{Hash, Parameters, replication::NonceReceipt};
use tokio::sync::oneshot;

struct Request {
    nonce: Hash,
    deadline: Instant,
    reply: oneshot::Sender<NonceReceipt>,
}

/// The oldest is first. The API adds at most one for each of its batches, which bounds their number.
#[derive(Default)]
pub struct NonceRequests(VecDeque<Request>);

impl NonceRequests {
    pub fn insert(&mut self, nonce: Hash, reply: oneshot::Sender<NonceReceipt>, parameters: &Parameters) {
        let deadline = Instant::now() + Duration::from_micros(get_nonce_wait_us(parameters));
        self.0.push_back(Request { nonce, deadline, reply });
    }

    /// Answers with each result of `take_receipt`, and drops the requests that have timed out.
    pub fn send_replies(&mut self, take_receipt: impl FnMut() -> Option<(Hash, NonceReceipt)>) {
        for (nonce, receipt) in std::iter::from_fn(take_receipt) {
            while let Some(index) = self.0.iter().position(|request| request.nonce == nonce)
                && let Some(request) = self.0.remove(index)
            {
                // It fails only if the HTTP server has stopped.
                let _ = request.reply.send(receipt.clone());
            }
        }
        while self.0.pop_front_if(|request| request.deadline <= Instant::now()).is_some() {}
    }
}
