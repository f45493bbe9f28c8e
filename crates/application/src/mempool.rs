//! The transactions in the application's check state, and their recheck after each Commit.
//!
//! Rule 6 rests on this: an entry outlasts a Commit only if the pool holds it, or a request that owns it has no outcome
//! yet. ABCI cannot remove a transaction from the check state, so any other entry is *withdrawn* until the next Commit.
//! ABCI names no sender either, so the rechecks keep the order of the first checks.

use std::{
    collections::{BTreeMap, HashMap, VecDeque, hash_map},
    mem,
    ops::Add,
    time::Duration,
};

use tiercert_types::{ClientId, Hash, IdHasher, Submission};

use crate::interface::ApplicationBlock;

/// The memory of the transactions between their check and their execution: four of the largest blocks.
const MAX_MEMPOOL_BYTES: usize = 64 << 20;
/// The memory of a transaction beside its payload.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The rechecks of a full mempool take this part of the block interval. New checks need the rest.
const RECHECK_FRACTION: f64 = 0.85;
/// This part of the mempool is for the clients that have less than an equal share of it.
const LIGHT_FRACTION: f64 = 0.125;

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    entry_count: usize,
    byte_count: usize,
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            entry_count: self.entry_count + other.entry_count,
            byte_count: self.byte_count + other.byte_count,
        }
    }
}

impl Usage {
    pub fn add_entry(&mut self, submission: &Submission) {
        self.entry_count += 1;
        self.byte_count += submission.transaction.payload.len() + ENTRY_OVERHEAD_BYTES;
    }

    fn remove_entry(&mut self, submission: &Submission) {
        self.entry_count -= 1;
        self.byte_count -= submission.transaction.payload.len() + ENTRY_OVERHEAD_BYTES;
    }
}

/// The checks of one type since the last Commit.
#[derive(Default)]
pub(crate) struct CheckCost {
    check_count: usize,
    duration: Duration,
}

impl CheckCost {
    pub fn add_batch(&mut self, check_count: usize, duration: Duration) {
        self.check_count += check_count;
        self.duration += duration;
    }

    fn get_mean(&self) -> Option<Duration> {
        self.duration.checked_div(self.check_count as u32)
    }
}

struct Entry {
    submission: Submission,
    client: ClientId,
    is_pooled: bool,
}

/// It outlasts a restart of the application.
#[derive(Default)]
pub(crate) struct Mempool {
    block_interval: Duration,
    /// Each id is either in `checked` or in `stale`.
    entries: HashMap<Hash, Entry, IdHasher>,
    /// The transactions in the application's check state. They precede those in `stale`.
    checked: VecDeque<Hash>,
    /// The transactions that await their recheck.
    stale: VecDeque<Hash>,
    /// The number of requests that await the pool's outcome for an id. It outlasts the entry.
    owner_counts: HashMap<Hash, u32, IdHasher>,
    total_usage: Usage,
    client_usages: BTreeMap<ClientId, Usage>,
    /// The entries that the last block had.
    executed_count: usize,
    pub new_check_cost: CheckCost,
    recheck_cost: CheckCost,
    /// Whether the check state may have a transaction that the pool lacks.
    has_withdrawn: bool,
    /// Whether the check state is unknown until the next Commit, so that no check may be sent.
    is_suspended: bool,
    has_connected: bool,
    commit_count: u64,
    /// That of the last committed block, or 0 before this process has committed one.
    slot_time_ms: u64,
}

/// The check state that a rejection needs to be valid for a request.
#[derive(Clone, Copy)]
pub(crate) struct RequiredState {
    commit_count: u64,
    slot_time_ms: u64,
}

impl Mempool {
    pub fn new(block_interval: Duration) -> Self {
        Self { block_interval, ..Self::default() }
    }

    /// Requires a Commit of a slot at or after `slot_time_ms`, and none of the transactions withdrawn so far.
    pub fn get_required_state(&self, slot_time_ms: u64) -> RequiredState {
        RequiredState { commit_count: self.commit_count + u64::from(self.has_withdrawn), slot_time_ms }
    }

    pub fn has_reached(&self, state: RequiredState) -> bool {
        self.commit_count >= state.commit_count && self.slot_time_ms >= state.slot_time_ms
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    pub fn has_rechecks(&self) -> bool {
        !self.stale.is_empty()
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.entries.contains_key(id)
    }

    /// Whether `client` may add an entry after the checks in flight: `own_checks` of its own, and `all_checks` in all.
    ///
    /// Rechecks precede new checks, so a mempool whose rechecks fill the block interval would block every client.
    pub fn has_room(&self, client: ClientId, own_checks: Usage, all_checks: Usage) -> bool {
        // Small batches and pauses inflate either mean.
        let means = [self.new_check_cost.get_mean(), self.recheck_cost.get_mean()];
        let entry_fraction = means.into_iter().flatten().min().unwrap_or_default().as_secs_f64()
            / (RECHECK_FRACTION * self.block_interval.as_secs_f64());
        let compute_fraction = |usage: Usage| {
            (usage.byte_count as f64 / MAX_MEMPOOL_BYTES as f64)
                .max(usage.entry_count as f64 * entry_fraction)
        };
        let total_usage = self.total_usage + all_checks;
        // The next block is expected to remove as many entries as the last one, and those need no recheck.
        let entry_count = total_usage.entry_count.saturating_sub(self.executed_count);
        if compute_fraction(Usage { entry_count, ..total_usage }) < 1.0 - LIGHT_FRACTION {
            return true;
        }
        let own_usage = self.client_usages.get(&client).copied().unwrap_or_default();
        compute_fraction(own_usage + own_checks) * ((self.client_usages.len() + 1) as f64) < LIGHT_FRACTION
            && total_usage.byte_count < MAX_MEMPOOL_BYTES
    }

    /// Records that CheckTx has accepted `submission`. Unless `has_owner`, the entry is withdrawn. Otherwise the caller
    /// must [`acquire_entry`](Self::acquire_entry).
    pub fn insert_entry(&mut self, submission: Submission, client: ClientId, has_owner: bool) {
        assert!(self.stale.is_empty(), "rule 4: every recheck precedes a new check");
        self.has_withdrawn |= !has_owner;
        self.total_usage.add_entry(&submission);
        self.client_usages.entry(client).or_default().add_entry(&submission);
        self.checked.push_back(submission.id);
        let previous = self.entries.insert(submission.id, Entry { submission, client, is_pooled: false });
        assert!(previous.is_none(), "an entry is not checked as new");
    }

    /// Notes that the check state has a transaction which gets no entry.
    pub fn record_withdrawal(&mut self) {
        self.has_withdrawn = true;
    }

    /// Adds an owner to an entry, also to a withdrawn one, and returns its `gas_wanted`.
    pub fn acquire_entry(&mut self, id: Hash) -> u64 {
        *self.owner_counts.entry(id).or_default() += 1;
        self.entries[&id].submission.gas_wanted
    }

    /// Removes an owner, whose submission has left the transaction in the pool if `is_pooled`. Returns `false` if the
    /// entry has been executed, has expired or has failed a recheck.
    pub fn release_entry(&mut self, id: Hash, is_pooled: bool) -> bool {
        let hash_map::Entry::Occupied(mut owner_count) = self.owner_counts.entry(id) else {
            unreachable!("only an owner releases an entry")
        };
        *owner_count.get_mut() -= 1;
        let is_last_owner = *owner_count.get() == 0;
        if is_last_owner {
            owner_count.remove();
        }
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        entry.is_pooled |= is_pooled;
        self.has_withdrawn |= is_last_owner && !entry.is_pooled;
        true
    }

    /// For a transaction that the pool has dropped. Returns `false`, and changes nothing, while a request owns it: that
    /// may put it into the pool again.
    pub fn withdraw_entry(&mut self, id: &Hash) -> bool {
        if self.owner_counts.contains_key(id) {
            return false;
        }
        if let Some(entry) = self.entries.get_mut(id) {
            (entry.is_pooled, self.has_withdrawn) = (false, true);
        }
        true
    }

    fn is_withdrawn(&self, entry: &Entry) -> bool {
        !entry.is_pooled && !self.owner_counts.contains_key(&entry.submission.id)
    }

    /// The caller removes `id` from `checked` or `stale`.
    fn remove_entry(&mut self, id: &Hash) {
        let Some(Entry { submission, client, .. }) = self.entries.remove(id) else { return };
        self.total_usage.remove_entry(&submission);
        let usage = self.client_usages.get_mut(&client).expect("the client of an entry has a usage");
        usage.remove_entry(&submission);
        if usage.entry_count == 0 {
            self.client_usages.remove(&client);
        }
    }

    /// Call it when the application has reset its check state. Drops the entries that expire before the next slot,
    /// which the API reports as `expired`.
    fn restart_recheck(&mut self) {
        let next_slot_time_ms = self.slot_time_ms + self.block_interval.as_millis() as u64;
        let mut ids = mem::take(&mut self.checked);
        ids.append(&mut self.stale);
        ids.retain(|id| {
            let is_retained = self.entries.get(id).is_some_and(|entry| {
                entry.submission.transaction.expires_at_ms >= next_slot_time_ms && !self.is_withdrawn(entry)
            });
            if !is_retained {
                self.remove_entry(id);
            }
            is_retained
        });
        (self.stale, self.has_withdrawn, self.is_suspended) = (ids, false, false);
        (self.new_check_cost, self.recheck_cost) = Default::default();
    }

    /// Call it after a handshake. Unless `is_reset`, the check state may still hold every earlier check, and the
    /// application would reject the rechecks for their used nonces.
    pub fn apply_handshake(&mut self, is_reset: bool) {
        self.restart_recheck();
        self.has_withdrawn = mem::replace(&mut self.has_connected, true) && !is_reset;
        self.is_suspended = !is_reset && self.has_rechecks();
    }

    /// Removes the transactions of a committed block, the withdrawn ones, and those that no later block can include.
    pub fn apply_commit(&mut self, input: &ApplicationBlock) {
        let entry_count = self.entries.len();
        input.block.transaction_ids.iter().for_each(|id| self.remove_entry(id));
        self.executed_count = entry_count - self.entries.len();
        (self.commit_count, self.slot_time_ms) = (self.commit_count + 1, input.slot_time_ms);
        self.restart_recheck();
    }

    pub fn list_rechecks(&self, max_count: usize) -> Vec<Submission> {
        self.stale.iter().take(max_count).map(|id| self.entries[id].submission.clone()).collect()
    }

    /// Takes one verdict for each of [`list_rechecks`](Self::list_rechecks), and returns the rejected ids.
    pub fn record_rechecks(&mut self, verdicts: impl Iterator<Item = bool>, duration: Duration) -> Vec<Hash> {
        let (stale_count, mut rejected_ids) = (self.stale.len(), Vec::new());
        for is_accepted in verdicts {
            let id = self.stale.pop_front().expect("each recheck has a stale entry");
            if is_accepted {
                self.checked.push_back(id);
            } else {
                self.remove_entry(&id);
                rejected_ids.push(id);
            }
        }
        self.recheck_cost.add_batch(stale_count - self.stale.len(), duration);
        rejected_ids
    }
}
