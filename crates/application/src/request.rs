//! One client request on its way through CheckTx and the pool.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::Instant,
};

use tiercert_types::{Hash, IdHasher, Outcome, Submission};
use tokio::sync::oneshot;

use crate::{
    error::{CheckError, RequestError},
    interface::{Origin, SenderId, is_strict_batch},
    mempool::{Mempool, RequiredState},
};

/// The pool's outcome, or why the transaction has not reached the pool.
pub type SubmissionResult = Result<Outcome, CheckError>;

/// Consecutive transactions of one request that have passed CheckTx.
pub(crate) struct Part {
    pub request_number: u64,
    pub submissions: Vec<Submission>,
    pub origin: Origin,
}

/// Its transactions are, in this order: answered, `forwarded`, `checked`, `unchecked`, and refused before their check.
///
/// It owns the mempool's entries for `forwarded` and `checked`.
pub(crate) struct Request {
    /// It grows with the time of arrival.
    pub number: u64,
    pub origin: Origin,
    /// That of `origin`.
    pub sender: SenderId,
    pub required_state: RequiredState,
    pub arrival_time: Instant,
    /// The length of the texts in `results`.
    pub text_bytes: usize,
    pub unchecked: VecDeque<Submission>,
    /// The first that many of `unchecked` are in the batch in flight.
    pub checking_count: usize,
    /// Those of `unchecked` that have been executed since the arrival.
    pub executed_ids: HashSet<Hash, IdHasher>,
    /// The results that are known from a survey. Another check would pause the client again.
    pub survey_errors: HashMap<Hash, CheckError, IdHasher>,
    /// The first that many of `unchecked` have been passed in the present survey.
    pub surveyed_count: usize,
    /// The pauses of its client for too much gas since the arrival.
    pub gas_pause_count: usize,
    /// Each with its index in `results`.
    checked: Vec<(usize, Submission)>,
    forwarded: Vec<(usize, Hash)>,
    /// For the transactions before `unchecked`.
    results: Vec<SubmissionResult>,
    /// For those after `unchecked`.
    refusal: Option<SubmissionResult>,
    length: usize,
    reply: oneshot::Sender<Vec<SubmissionResult>>,
}

impl Request {
    pub fn new(
        number: u64,
        submissions: Vec<Submission>,
        origin: Origin,
        required_state: RequiredState,
        reply: oneshot::Sender<Vec<SubmissionResult>>,
    ) -> Self {
        Self {
            number,
            sender: SenderId::parse_header(&origin.via),
            origin,
            required_state,
            arrival_time: Instant::now(),
            text_bytes: 0,
            length: submissions.len(),
            results: Vec::with_capacity(submissions.len()),
            unchecked: submissions.into(),
            checking_count: 0,
            executed_ids: HashSet::default(),
            survey_errors: HashMap::default(),
            surveyed_count: 0,
            gas_pause_count: 0,
            checked: Vec::new(),
            forwarded: Vec::new(),
            refusal: None,
            reply,
        }
    }

    /// Whether a later request of the client must wait for this one.
    pub fn has_unforwarded(&self) -> bool {
        !self.unchecked.is_empty() || !self.checked.is_empty()
    }

    pub fn awaits_pool(&self) -> bool {
        !self.forwarded.is_empty()
    }

    /// Ends the first check in flight with `result`.
    pub fn finish_check(&mut self, result: SubmissionResult) -> Submission {
        self.checking_count -= 1;
        self.results.push(result);
        self.unchecked.pop_front().expect("a check in flight has a transaction")
    }

    /// Ends the first check in flight with `error`, and with it a strict batch.
    pub fn fail_check(&mut self, error: CheckError) {
        self.finish_check(Err(error));
        if is_strict_batch(&self.origin.via) {
            self.checking_count = 0;
            self.refuse_unchecked(&Err(RequestError::NotReady.into()));
        }
    }

    /// Ends the first check in flight, whose transaction is in `mempool`.
    pub fn accept_check(&mut self, mempool: &mut Mempool) {
        let (index, mut submission) = (self.results.len(), self.finish_check(Ok(Outcome::Unknown)));
        submission.gas_wanted = mempool.acquire_entry(submission.id);
        self.checked.push((index, submission));
    }

    /// Returns `None` until the previous part has its outcomes, since no transaction may follow a refused one.
    pub fn take_part(&mut self) -> Option<Part> {
        (!self.awaits_pool() && !self.checked.is_empty()).then(|| {
            let checked = std::mem::take(&mut self.checked);
            self.forwarded = checked.iter().map(|(index, submission)| (*index, submission.id)).collect();
            let submissions = checked.into_iter().map(|(_, submission)| submission).collect();
            let origin = Origin { queued_at: Some(self.arrival_time), ..self.origin.clone() };
            Part { request_number: self.number, submissions, origin }
        })
    }

    /// A missing outcome is unknown. Returns the pooled ids that have left `mempool` meanwhile.
    pub fn record_outcomes(&mut self, outcomes: &[Outcome], mempool: &mut Mempool) -> Vec<Hash> {
        let outcomes = outcomes.iter().copied().chain(std::iter::repeat(Outcome::Unknown));
        let mut removed_ids = Vec::new();
        for ((index, id), outcome) in self.forwarded.drain(..).zip(outcomes) {
            self.results[index] = Ok(outcome);
            let is_pooled = !matches!(outcome, Outcome::Refused(_));
            if !mempool.release_entry(id, is_pooled) && is_pooled {
                removed_ids.push(id);
            }
        }
        removed_ids
    }

    /// Refuses the transactions whose check has not started. Returns whether there were any.
    pub fn refuse_unchecked(&mut self, refusal: &SubmissionResult) -> bool {
        let has_unchecked = self.unchecked.len() > self.checking_count;
        if has_unchecked {
            self.unchecked.truncate(self.checking_count);
            self.refusal = Some(refusal.clone());
        }
        has_unchecked
    }

    pub fn refuse_unforwarded(&mut self, refusal: &SubmissionResult, mempool: &mut Mempool) {
        self.checking_count = 0;
        self.refuse_unchecked(refusal);
        for (index, submission) in self.checked.drain(..) {
            self.results[index] = refusal.clone();
            mempool.release_entry(submission.id, false);
        }
    }

    pub fn send_reply(mut self) {
        assert!(!self.has_unforwarded() && !self.awaits_pool(), "an answered request owns no entry");
        if let Some(refusal) = self.refusal {
            self.results.resize(self.length, refusal);
        }
        // It fails only if the client has gone.
        let _ = self.reply.send(self.results);
    }
}
