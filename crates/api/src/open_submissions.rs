//! Gives a copy of a transaction that waits at this node the outcome of the original.
//!
//! A browser or a proxy repeats a request whose connection has failed, and shows only the answer to the copy. The
//! original continues meanwhile, at CheckTx, at the admission or in a follower's stream.
//!
//! Invariant: a request refuses a transaction only after each request that had it at its arrival has refused it too.
//! A browser's request also refuses none that an ended request of a browser has passed on.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_application::Origin;
use tiercert_types::{ClientId, Hash, IdHasher, Outcome, Submission};
use tokio::sync::watch;

use crate::{error::Result, passed_ids::PassedIds};

/// The capacity that the table keeps without entries.
const MIN_CAPACITY: usize = 64;

/// For each transaction of a request, its outcome unless it was refused or rejected. It is unset while the request is open.
type PassedOutcomes = Option<Box<[Option<Outcome>]>>;

/// An open request that has a transaction.
struct Holder {
    outcomes: watch::Receiver<PassedOutcomes>,
    /// That of the transaction in the request.
    index: usize,
    /// It is `None` for a follower's request.
    client: Option<ClientId>,
}

#[derive(Default)]
pub(crate) struct OpenSubmissions {
    /// By id, the latest open request. `max_request_bytes` bounds it.
    holders: Mutex<HashMap<Hash, Holder, IdHasher>>,
    /// What the ended requests of browsers have not refused.
    passed_ids: Mutex<PassedIds>,
}

/// One request's part of [`OpenSubmissions`]. If it is dropped, the outcome of its copies is unknown.
pub(crate) struct OpenRequest {
    table: Arc<OpenSubmissions>,
    client: ClientId,
    is_from_browser: bool,
    ids: Vec<Hash>,
    /// The earlier holders of its transactions, each with the index in this request.
    originals: Vec<(usize, Holder)>,
    outcomes: watch::Sender<PassedOutcomes>,
    _request_body: Bytes,
}

impl OpenSubmissions {
    /// Whether an open request has the transaction `id`, or a recent one of a browser may have passed it on.
    pub fn may_have_passed(&self, id: &Hash) -> bool {
        // A request enters `passed_ids` before it leaves `holders`.
        let is_open = self.holders.lock().contains_key(id);
        is_open || self.passed_ids.lock().may_contain(id, Instant::now())
    }

    pub fn add_request(self: &Arc<Self>, submissions: &[Submission], origin: &Origin) -> OpenRequest {
        let ids = Vec::from_iter(submissions.iter().map(|submission| submission.id));
        let ((outcomes, receiver), mut originals) = (watch::channel(None), Vec::new());
        let mut holders = self.holders.lock();
        for (index, &id) in ids.iter().enumerate() {
            let client = origin.via.is_empty().then_some(origin.client);
            let holder = Holder { outcomes: receiver.clone(), index, client };
            match holders.entry(id) {
                Entry::Vacant(entry) => _ = entry.insert(holder),
                // A follower tracks its own attempts, and the original may wait for it if two followers list each other.
                Entry::Occupied(entry)
                    if client.is_none() || entry.get().outcomes.same_channel(&receiver) => {}
                Entry::Occupied(mut entry) => originals.push((index, entry.insert(holder))),
            }
        }
        OpenRequest {
            table: self.clone(),
            client: origin.client,
            is_from_browser: origin.is_from_browser,
            ids,
            originals,
            outcomes,
            _request_body: origin.request_body.clone(),
        }
    }
}

impl OpenRequest {
    /// Returns the outcomes of `reply`, but that of the original for each copy that was not accepted.
    pub async fn merge_outcomes(
        mut self,
        reply: impl Future<Output = Option<Vec<Result<Outcome>>>>,
    ) -> Option<Vec<Result<Outcome>>> {
        let mut outcomes = reply.await?;
        for (index, mut original) in std::mem::take(&mut self.originals) {
            let Some(outcome @ (Err(_) | Ok(Outcome::Refused(_)))) = outcomes.get_mut(index) else {
                continue;
            };
            let passed = original.outcomes.wait_for(Option::is_some).await.ok();
            let passed = passed.and_then(|passed| passed.as_ref()?.get(original.index).copied());
            if let Some(passed) = passed.unwrap_or(Some(Outcome::Unknown)) {
                // ORDER: the pool orders the original only among the transactions of its own client.
                *outcome = Ok(if original.client == Some(self.client) { passed } else { Outcome::Unknown });
            }
        }
        let get_passed = |outcome: &Result<Outcome>| {
            outcome.as_ref().ok().copied().filter(|outcome| !matches!(outcome, Outcome::Refused(_)))
        };
        self.outcomes.send_replace(Some(outcomes.iter().map(get_passed).collect()));
        Some(outcomes)
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        if self.is_from_browser {
            let outcomes = self.outcomes.borrow();
            let is_refused = |index| outcomes.as_ref().is_some_and(|passed| passed.get(index) == Some(&None));
            let ids = self.ids.iter().enumerate().filter(|&(index, _)| !is_refused(index));
            self.table.passed_ids.lock().insert_ids(ids.map(|(_, id)| id), Instant::now());
        }
        let (own, mut holders) = (self.outcomes.subscribe(), self.table.holders.lock());
        for &id in &self.ids {
            if let Entry::Occupied(entry) = holders.entry(id)
                && entry.get().outcomes.same_channel(&own)
            {
                entry.remove();
            }
        }
        let length = holders.len().max(MIN_CAPACITY);
        if holders.capacity() > 8 * length {
            holders.shrink_to(2 * length);
        }
    }
}
