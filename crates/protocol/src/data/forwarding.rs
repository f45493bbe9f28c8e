//! As an entry validator, passes each client's transaction to a forwarder: a combiner of its shard.
//!
//! The certificates that return through a combiner show whether it works, so this path has no failure detection.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{Hash, ValidatorIndex};

use super::{
    batching::{Batcher, BlockRate},
    pool::{Entry, EntryId, PendingIds, Pool},
};
use crate::{
    config::Config,
    message::Hop,
    overlay::{backoff::Backoff, context::Context, failures::Failure, outbox::Outbox, roles::LARGE_SET_SIZE},
    time::{Time, Timers},
    timeouts::Timeouts,
};

/// The flow control allows at least this many full blocks.
const MIN_OUTSTANDING_BLOCK_COUNT: u64 = 3;
/// A batch beyond its bound has this fraction of the usual size.
const EXCESS_BATCH_DIVISOR: usize = 4;

/// The attempt in which the entry validator is the forwarder itself, which no peer can prevent. Faulty proposers can make
/// all validators repeat at once, and those of a large set would then open too many connections to each proposer.
fn get_direct_attempt(config: &Config) -> usize {
    if config.validator_count < LARGE_SET_SIZE { 1 } else { 2 }
}

/// Returns the forwarder in `shard` that this validator uses in `attempt`, unless all members are inactive or have failed.
pub fn select_forwarder(shard: usize, attempt: usize, context: &Context) -> Option<ValidatorIndex> {
    let (config, roles) = (&context.config, context.get_current_roles());
    let rank = config.index.as_usize() % config.topology.get_combiner_count() + attempt;
    let combiners = roles.shards[shard].combiners.iter().copied();
    let usable = combiners.filter(|&peer| roles.active.contains(peer) && !context.failures.is_avoided(peer));
    usable.cycle().nth(rank).filter(|_| attempt != get_direct_attempt(config))
}

/// Keeps a backlog at the entry validator. At the forwarder it would time out, and its repetitions would take the links
/// from the blocks that drain it.
#[derive(Default)]
struct FlowControl {
    /// At least the bytes that were sent, and that neither are in a block nor have timed out.
    outstanding_bytes: usize,
    /// The latest block at the last exact count.
    counted_hash: Option<Hash>,
    /// The latest time on the inclusion clock at which a batch was held back.
    blocked_at_us: u64,
}

impl FlowControl {
    /// Returns the size of the next batch, while less is outstanding than full blocks take in the time to inclusion.
    /// Beyond that each block allows one small batch, so that a light client never waits for the backlog of others.
    fn take_batch_bytes(
        &mut self,
        (rate, clock_us): (BlockRate, u64),
        (pool, pending_ids): (&Pool, &PendingIds),
        timeouts: &Timeouts,
    ) -> Option<usize> {
        let block_count =
            (timeouts.inclusion_us / timeouts.block_interval_us).max(MIN_OUTSTANDING_BLOCK_COUNT);
        let max_bytes = rate.limit * block_count as usize;
        if self.outstanding_bytes >= max_bytes {
            if self.counted_hash.replace(pending_ids.block_hash) == Some(pending_ids.block_hash) {
                self.blocked_at_us = clock_us;
                return None;
            }
            let outstanding = pool
                .iter()
                .filter(|(_, entry)| entry.forwarder.is_some() && !pending_ids.contains(&entry.id));
            self.outstanding_bytes = outstanding.map(|(_, entry)| entry.transaction.get_encoded_size()).sum();
        }
        Some(
            rate.get_batch_bytes()
                / if self.outstanding_bytes < max_bytes { 1 } else { EXCESS_BATCH_DIVISOR },
        )
    }
}

#[derive(Default)]
pub struct Forwarding {
    unsent: BTreeSet<EntryId>,
    /// The forwarders that have been used, with their failure state at that time.
    forwarders: BTreeMap<ValidatorIndex, Option<Failure>>,
    batcher: Batcher,
    flow_control: FlowControl,
    /// The monotonic time from which the entries are scanned again.
    scan_at_us: u64,
}

impl Forwarding {
    pub fn add(&mut self, (entry_id, entry): (EntryId, &mut Entry), context: &Context) {
        let due_at_us = entry.received_at_us + context.timeouts.get_transaction_us();
        entry.backoff = Backoff::starting_at(due_at_us);
        self.unsent.insert(entry_id);
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Repeats the transactions whose forwarder has failed, or that have timed out on the inclusion clock `clock_us`.
    pub fn queue_repetitions(
        &mut self,
        clock_us: u64,
        (pool, pending_ids): (&mut Pool, &PendingIds),
        context: &Context,
        timers: &mut Timers,
    ) {
        if !pool.has_local_entries() {
            return;
        }
        let failed =
            self.forwarders.extract_if(.., |&peer, failure| context.failures.get_failure(peer) > *failure);
        let failed = Vec::from_iter(failed.map(|(peer, _)| peer));
        let timeout_us = context.timeouts.get_transaction_us();
        if !failed.is_empty() || self.scan_at_us <= context.now.monotonic_us {
            self.scan_at_us = context.get_deadline_us(timeout_us / 8);
            let mut entry_timers = Timers::new(Time { monotonic_us: clock_us, wall_us: 0 });
            pool.update_local_entries(|entry_id, entry| {
                if entry.forwarder.is_some_and(|forwarder| {
                    failed.contains(&forwarder) || entry.backoff.poll(timeout_us, &mut entry_timers).is_some()
                }) && !pending_ids.contains(&entry.id)
                {
                    entry.forwarder = None;
                    self.unsent.insert(entry_id);
                    let outstanding_bytes = &mut self.flow_control.outstanding_bytes;
                    *outstanding_bytes =
                        outstanding_bytes.saturating_sub(entry.transaction.get_encoded_size());
                }
            });
        }
        // Blocks cause enough passes, unless their interval is long.
        timers.wake_at(self.scan_at_us + timeout_us / 4);
    }

    /// A transaction that waits for `slack_us` misses no block. Returns the entries whose forwarder is this validator.
    pub fn send_due(
        &mut self,
        (rate, slack_us, clock_us): (BlockRate, u64, u64),
        (pool, pending_ids): (&mut Pool, &PendingIds),
        context: &Context,
        outbox: &mut Outbox,
    ) -> Vec<EntryId> {
        if self.unsent.is_empty() {
            return Vec::new();
        }
        if !self.batcher.poll(&mut outbox.timers) {
            return Vec::new();
        }
        let Some(batch_bytes) =
            self.flow_control.take_batch_bytes((rate, clock_us), (pool, pending_ids), &context.timeouts)
        else {
            return Vec::new();
        };
        self.unsent.retain(|&entry_id| pool.get_entry(entry_id).is_some());
        let (mut forwarders, mut batches) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for entry_id in pool.select(&self.unsent, batch_bytes) {
            self.unsent.remove(&entry_id);
            let Some(entry) = pool.get_entry_mut(entry_id) else { continue };
            let attempt = entry.backoff.get_attempt_count() as usize;
            let FlowControl { outstanding_bytes, blocked_at_us, .. } = &mut self.flow_control;
            *outstanding_bytes += entry.transaction.get_encoded_size();
            // The wait for the flow control is no part of the timeout.
            if attempt == 0 && entry.received_at_us < *blocked_at_us {
                entry.backoff.reschedule(*blocked_at_us + context.timeouts.get_transaction_us());
            }
            let forwarder = *forwarders.entry(attempt).or_insert_with(|| {
                select_forwarder(context.config.shard, attempt, context).unwrap_or(context.config.index)
            });
            entry.forwarder = Some(forwarder);
            batches.entry(forwarder).or_default().push(entry_id);
        }
        let own_entry_ids = batches.remove(&context.config.index).unwrap_or_default();
        for (forwarder, entry_ids) in batches {
            self.batcher.send((pool, &entry_ids), (forwarder, Hop::Shard), outbox);
            self.forwarders.insert(forwarder, context.failures.get_failure(forwarder));
        }
        self.batcher.finish_batch(rate, slack_us, !self.unsent.is_empty(), &mut outbox.timers);
        own_entry_ids
    }
}
