//! Passes transactions from the entry validator over a combiner to an aggregator, at a rate that leaves the link to
//! the blocks.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::ValidatorIndex;

use super::pool::{Entry, EntryId, Forward, Pool};
use crate::{
    message::{Hop, Message},
    overlay::{backoff::Backoff, context::Context, outbox::Outbox},
    time::Timers,
};

/// The least time between two messages that forward transactions.
const FORWARD_INTERVAL_US: u64 = 5_000;
/// How often the transactions are scanned for due repetitions.
const SCAN_INTERVAL_US: u64 = 200_000;
/// From this attempt on, a transaction also goes straight to a proposer, where no peer shares its quota.
const DIRECT_ATTEMPT: u32 = 2;
/// While blocks are full, a transaction is first repeated after this many times the usual timeout.
const CONGESTED_TIMEOUT_FACTOR: u64 = 4;
/// How long new transactions avoid a path on which one timed out.
const DETOUR_US: u64 = 20_000_000;
const MAX_BATCH_BYTES: usize = 32 << 10;

/// Sends the transactions of `entry_ids`, and returns their encoded size.
pub fn send_in_batches(
    (pool, entry_ids): (&Pool, &[EntryId]),
    recipient: ValidatorIndex,
    (origin, path, hop): (ValidatorIndex, u32, Hop),
    context: &Context,
    outbox: &mut Outbox,
) -> usize {
    let (mut remaining, mut total_bytes) = (pool.iter_transactions(entry_ids).peekable(), 0);
    while remaining.peek().is_some() {
        let (mut transactions, end_bytes) = (Vec::new(), total_bytes + MAX_BATCH_BYTES);
        while let Some(transaction) = remaining.next_if(|_| total_bytes < end_bytes) {
            total_bytes += transaction.get_encoded_size();
            transactions.push(transaction.clone());
        }
        if recipient != context.config.index {
            outbox.send([recipient], Message::Transactions { transactions, origin, attempt: path, hop });
        }
    }
    total_bytes
}

/// Orders peers from healthy over suspected to unreachable.
fn rank_failure(peer: ValidatorIndex, context: &Context) -> (bool, bool) {
    (context.failures.is_unreachable(peer), context.failures.is_avoided(peer))
}

/// Returns the recipient of a transaction from `origin` on `path`, and the level at which that acts. If all holders of
/// a role seem to be down, this validator takes it.
fn select_next_hop(origin: ValidatorIndex, path: u32, context: &Context) -> (ValidatorIndex, Hop) {
    let (config, roles) = (&context.config, context.get_current_roles());
    let select_peer = |candidates: &[ValidatorIndex], rank: usize| {
        let peers = context.select(candidates, rank, usize::MAX).into_iter().chain([config.index]);
        peers.min_by_key(|&peer| rank_failure(peer, context)).unwrap_or(config.index)
    };
    let combiner = select_peer(&roles.shards[config.shard].combiners, path as usize);
    if origin == config.index && combiner != config.index {
        return (combiner, Hop::Shard);
    }
    let rank = config.shard % config.topology.redundancy + path as usize;
    (select_peer(&roles.regions[config.region].aggregators, rank), Hop::Region)
}

#[derive(Default)]
pub struct Forwarder {
    unsent: BTreeSet<EntryId>,
    /// The recipients of entries that may still be held, and their health at that time.
    recipients: BTreeMap<ValidatorIndex, (bool, bool)>,
    /// The path of new local transactions, and the time at which it becomes 0 again.
    detour: (u32, u64),
    send_at_us: u64,
    /// The time at which the link has carried all that was sent, at the allowed rate.
    paced_until_us: u64,
    scan_at_us: u64,
}

impl Forwarder {
    pub fn add_relayed(
        &mut self,
        (entry_id, entry): (EntryId, &mut Entry),
        origin: ValidatorIndex,
        path: u32,
    ) {
        entry.forward = Some(Forward { origin, path, recipient: None });
        self.unsent.insert(entry_id);
    }

    pub fn add_local(&mut self, (entry_id, entry): (EntryId, &mut Entry), context: &Context) {
        let now_us = context.now.monotonic_us;
        let timeout_us = context.timeouts.get_transaction_us();
        entry.retry = Backoff::default();
        entry.retry.poll(timeout_us, &mut Timers::new(context.now));
        let path = if self.detour.1 > now_us { self.detour.0 } else { 0 };
        self.add_relayed((entry_id, entry), context.config.index, path);
    }

    /// Repeats the transactions whose recipient is gone, and the local ones that have timed out.
    pub fn queue_repetitions(
        &mut self,
        is_congested: bool,
        pool: &mut Pool,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let gone: Vec<_> = self
            .recipients
            .extract_if(.., |&peer, rank| rank_failure(peer, context) > *rank)
            .map(|(peer, _)| peer)
            .collect();
        let (own_index, now_us) = (context.config.index, context.now.monotonic_us);
        let timeout_us = context.timeouts.get_transaction_us();
        let oldest_us = pool.get_oldest_local().map(|oldest| oldest.received_at_us);
        let is_scan_due = !gone.is_empty() || (oldest_us.is_some() && self.scan_at_us <= now_us);
        if is_scan_due {
            self.scan_at_us = now_us + SCAN_INTERVAL_US;
        }
        // Until the oldest transaction can time out, a scan is worth no wake-up of its own.
        if let Some(oldest_us) = oldest_us {
            outbox.timers.wake_at(self.scan_at_us.max(oldest_us + timeout_us));
        }
        if !is_scan_due {
            return;
        }
        let min_age_us = if is_congested { CONGESTED_TIMEOUT_FACTOR * timeout_us } else { 0 };
        // The scans batch the repetitions, so an entry's own deadline requests no pass.
        let mut entry_timers = Timers::new(context.now);
        for (entry_id, entry) in pool.iter_mut() {
            let Some(forward @ &mut Forward { recipient: Some(recipient), .. }) = entry.forward.as_mut()
            else {
                continue;
            };
            let attempt_count = entry.retry.get_attempt_count();
            let is_due = entry.sender == own_index
                && entry.received_at_us + min_age_us <= now_us
                && entry.retry.poll(timeout_us, &mut entry_timers).is_some();
            if entry.retry.get_attempt_count() > attempt_count {
                (forward.origin, forward.path) = (own_index, forward.path.wrapping_add(1));
                if attempt_count == 1 && !is_congested {
                    self.detour = (forward.path, now_us + DETOUR_US);
                }
            }
            if is_due || gone.contains(&recipient) {
                forward.recipient = None;
                self.unsent.insert(entry_id);
            }
        }
    }

    /// A full block has `limit` bytes, and follows the last one after `period_us`. Returns the entries for which this validator is the aggregator itself.
    pub fn send_due(
        &mut self,
        (limit, period_us): (usize, u64),
        later_proposer: ValidatorIndex,
        pool: &mut Pool,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Vec<EntryId> {
        if self.unsent.is_empty() || !outbox.timers.poll(self.send_at_us) {
            return Vec::new();
        }
        let own_index = context.config.index;
        self.unsent.retain(|&entry_id| pool.get_entry(entry_id).is_some());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for entry_id in pool.select(self.unsent.iter().copied(), limit / 4, usize::MAX) {
            self.unsent.remove(&entry_id);
            if let Some(Entry { forward: Some(forward), retry, .. }) = pool.get_entry(entry_id) {
                let is_direct = retry.get_attempt_count() > DIRECT_ATTEMPT;
                groups.entry((forward.origin, forward.path, is_direct)).or_default().push(entry_id);
            }
        }
        let (mut sent_bytes, mut own_entry_ids) = (0, Vec::new());
        for ((origin, path, is_direct), entry_ids) in groups {
            let (recipient, hop) = select_next_hop(origin, path, context);
            for &entry_id in &entry_ids {
                if let Some(entry) = pool.get_entry_mut(entry_id) {
                    entry.forward = Some(Forward { origin, path, recipient: Some(recipient) });
                }
            }
            if is_direct {
                sent_bytes += send_in_batches(
                    (pool, &entry_ids),
                    later_proposer,
                    (origin, 0, Hop::Direct),
                    context,
                    outbox,
                );
            }
            if recipient == own_index {
                own_entry_ids.extend(entry_ids);
                continue;
            }
            sent_bytes +=
                send_in_batches((pool, &entry_ids), recipient, (origin, path, hop), context, outbox);
            self.recipients.insert(recipient, rank_failure(recipient, context));
        }
        // The rate is 1.5 full blocks for each view, after a burst of half a block.
        let period_us = period_us.min(context.timeouts.body_us);
        let transfer_us = sent_bytes as u64 * period_us * 2 / 3 / limit as u64;
        self.paced_until_us = self.paced_until_us.max(context.now.monotonic_us) + transfer_us;
        self.send_at_us = context
            .get_deadline_us(FORWARD_INTERVAL_US)
            .max(self.paced_until_us.saturating_sub(period_us / 3));
        if !self.unsent.is_empty() {
            outbox.timers.wake_at(self.send_at_us);
        }
        own_entry_ids
    }
}
