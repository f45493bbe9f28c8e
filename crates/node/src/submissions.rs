//! Passes the API's submissions to the validator, and answers each request once all its transactions have a result.

use std::{collections::BTreeMap, time::Instant};

use tiercert_api::{Outcome, Outcomes, Submission};
use tiercert_protocol::{Admission, Ticket, Validator};
use tiercert_types::{ClientId, Refusal};
use tokio::sync::oneshot;

struct Request {
    /// A deferred transaction has [`Refusal::Syncing`], which is its result if the validator's role ends.
    admissions: Outcomes,
    deferred_count: usize,
    reply: oneshot::Sender<Outcomes>,
}

impl Request {
    fn send_reply(self) {
        // It fails only if the client has gone.
        let _ = self.reply.send(self.admissions);
    }
}

/// The validator bounds the number of deferred transactions, and their wait.
#[derive(Default)]
pub struct SubmissionRequests {
    requests: BTreeMap<u64, Request>,
    last_request_id: u64,
}

impl SubmissionRequests {
    pub fn submit_transactions(
        &mut self,
        submissions: Vec<Submission>,
        (client, arrival_time): (ClientId, Instant),
        reply: oneshot::Sender<Outcomes>,
        validator: Option<&mut Validator>,
    ) {
        self.last_request_id += 1;
        let (mut validator, mut deferred_count) = (validator.ok_or(Refusal::Syncing), 0);
        let waited_us = arrival_time.elapsed().as_micros() as u64;
        let submit_transaction = |(index, Submission { id, transaction, gas_wanted })| {
            let ticket = Ticket { request_id: self.last_request_id, index, waited_us };
            match validator.as_mut().map_err(|refusal| *refusal)?.submit(
                id,
                transaction,
                gas_wanted,
                client,
                ticket,
            ) {
                Ok(Admission::Accepted) => Ok(()),
                Ok(Admission::Deferred) => {
                    deferred_count += 1;
                    Err(Refusal::Syncing)
                }
                Err(refusal) => {
                    // A later transaction may depend on this one, as by its nonce.
                    validator = Err(refusal);
                    Err(refusal)
                }
            }
        };
        let admissions =
            submissions.into_iter().enumerate().map(submit_transaction).map(Outcome::from).collect();
        let request = Request { admissions, deferred_count, reply };
        match deferred_count {
            0 => request.send_reply(),
            _ => _ = self.requests.insert(self.last_request_id, request),
        }
    }

    pub fn send_replies(&mut self, validator: &mut Validator) {
        while let Some((Ticket { request_id, index, .. }, result)) = validator.take_decision() {
            let request = self.requests.get_mut(&request_id).expect("each ticket has a request");
            request.admissions[index] = result.into();
            request.deferred_count -= 1;
            if request.deferred_count == 0 {
                self.requests.remove(&request_id).into_iter().for_each(Request::send_reply);
            }
        }
    }
}

impl Drop for SubmissionRequests {
    fn drop(&mut self) {
        std::mem::take(&mut self.requests).into_values().for_each(Request::send_reply);
    }
}
