//! As an aggregator, offers each transaction to the first proposer that it reaches before that proposer's slot.
//!
//! It is offered again only when that view has ended, or a valid block of it has arrived, without the transaction.

use std::collections::{BTreeSet, HashSet, VecDeque};

use tiercert_types::{Block, Hash, IdHasher, Slot, ValidatorIndex, View};

use super::{
    forwarding::send_in_batches,
    pool::{Entry, EntryId, Offer, Pool},
};
use crate::{
    chain::Chain,
    message::Hop,
    overlay::{context::Context, outbox::Outbox},
    schedule::Parent,
};

/// The time between two offers is half of what remains until the last one, within these bounds. So batching delays
/// no transaction past a slot, and a new TCP connection gets fewer than ten packets in its first round trip.
const MIN_INTERVAL_US: u64 = 2_000;
const MAX_INTERVAL_US: u64 = 50_000;
/// The time that an aggregator of a third region needs to pass a transaction on.
const TRANSIT_US: u64 = 2 * MIN_INTERVAL_US;
/// The most proposers in a row that are passed over because they seem to be down.
const MAX_PASSED_COUNT: u64 = 3;
const MAX_LOOKAHEAD_VIEWS: u64 = 32;
/// The time between two views is the least among this many final blocks.
const PERIOD_SAMPLE_COUNT: usize = 4;

pub fn collect_pending_ids(chain: &Chain, block_hash: Hash) -> HashSet<&Hash, IdHasher> {
    chain.get_tree().iter_branch(block_hash).flat_map(|block| &block.transaction_ids).collect()
}

struct Target {
    view: View,
    proposer: ValidatorIndex,
    /// The region through which the proposer is still reached in time, once the direct link is too slow.
    transit: Option<usize>,
    /// How long this route remains in time.
    slack_us: u64,
}

/// `open_view` is the first view whose block has not been seen, and `parent` the block that it should extend. Views are
/// assumed to follow each other after `period_us`.
fn find_target(parent: &Parent, open_view: View, period_us: u64, chain: &Chain, context: &Context) -> Target {
    let (config, now, max_delay_us) = (&context.config, context.now, context.timeouts.delay_us);
    let get_delay_us = |origin, destination| {
        let delay_us = context.delays.get_delay_us(origin, destination);
        // An offer that is too late costs only its repetition, so an unknown delay counts as none.
        if origin == destination || delay_us > 2 * max_delay_us { 0 } else { delay_us }
    };
    // A block that was sealed longer ago would have been seen.
    let open_slot_us = now
        .to_monotonic_us(config.slots.get_time_ms(parent.block.header.slot + 1))
        .max(now.monotonic_us.saturating_sub(max_delay_us));
    let mut passed_count = 0;
    let target = (0..MAX_LOOKAHEAD_VIEWS).find_map(|offset| {
        let (view, remaining_us) =
            (open_view + offset, (open_slot_us + offset * period_us).saturating_sub(now.monotonic_us));
        let proposer = chain.get_proposer(view);
        let region = config.topology.get_region(proposer);
        let detour = context.delays.find_transit(config.region, region).map(|via| {
            (Some(via), get_delay_us(config.region, via) + TRANSIT_US + get_delay_us(via, region))
        });
        let mut routes = [(None, get_delay_us(config.region, region))].into_iter().chain(detour);
        // This validator seals whatever it holds by then.
        let (transit, delay_us) =
            routes.find(|(_, delay_us)| *delay_us < remaining_us || proposer == config.index)?;
        let is_down = context.failures.is_down(proposer);
        passed_count += u64::from(is_down);
        let slack_us = remaining_us.saturating_sub(delay_us);
        (!is_down || passed_count > MAX_PASSED_COUNT).then_some(Target { view, proposer, transit, slack_us })
    });
    let view = open_view + MAX_LOOKAHEAD_VIEWS;
    target.unwrap_or_else(|| Target {
        view,
        proposer: chain.get_proposer(view),
        transit: None,
        slack_us: period_us,
    })
}

#[derive(Default)]
pub struct Offers {
    due: BTreeSet<EntryId>,
    /// The open view and its parent when the entries were last scanned.
    scanned: Option<(View, Hash)>,
    /// The current view and proposer, and the bytes that were offered to it.
    sent: (View, ValidatorIndex, usize),
    /// The bytes of the latest final block that this validator had not offered.
    remote_bytes: usize,
    /// The slots of the latest final blocks, the latest first.
    slots: VecDeque<Slot>,
    send_at_us: u64,
}

impl Offers {
    pub fn add(&mut self, (entry_id, entry): (EntryId, &mut Entry)) {
        if entry.offer.is_none() {
            entry.offer = Some(Offer::Due);
            self.due.insert(entry_id);
        }
    }

    /// Notes a final `block`, of which this validator had offered `offered_bytes`.
    pub fn record_block(&mut self, block: &Block, offered_bytes: usize) {
        self.remote_bytes = block.body.len() - offered_bytes;
        self.slots.truncate(PERIOD_SAMPLE_COUNT);
        self.slots.push_front(block.header.slot);
    }

    fn get_period_us(&self, context: &Context) -> u64 {
        let slot_counts =
            self.slots.iter().zip(self.slots.iter().skip(1)).map(|(later, earlier)| later - earlier);
        slot_counts.min().unwrap_or(1) * context.timeouts.block_interval_us
    }

    /// Finds the entries that no pending block holds, and that no coming proposer has been offered.
    pub fn scan_entries(&mut self, (parent, open_view): (&Parent, View), pool: &Pool, chain: &Chain) {
        let key = Some((open_view, parent.block.hash));
        if std::mem::replace(&mut self.scanned, key) == key {
            return;
        }
        let pending_ids = std::cell::LazyCell::new(|| collect_pending_ids(chain, parent.block.hash));
        let is_coming = |offer| matches!(offer, Offer::Sent(view, proposer) if view >= open_view && proposer == chain.get_proposer(view));
        let is_due = |entry: &Entry| {
            entry.offer.is_some_and(|offer| !is_coming(offer) && !pending_ids.contains(&entry.id))
        };
        self.due = pool.iter().filter(|(_, entry)| is_due(entry)).map(|(entry_id, _)| entry_id).collect();
    }

    /// `limit` is the size of a full block. A proposer is offered the space that the other aggregators left in the
    /// latest block and a quarter more, and at least half a block.
    pub fn send_due(
        &mut self,
        (parent, open_view): (&Parent, View),
        limit: usize,
        pool: &mut Pool,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.due.is_empty() || !outbox.timers.poll(self.send_at_us) {
            return;
        }
        let Target { view, proposer, transit, slack_us } =
            find_target(parent, open_view, self.get_period_us(context), chain, context);
        if (self.sent.0, self.sent.1) != (view, proposer) {
            self.sent = (view, proposer, 0);
        }
        self.send_at_us = context.get_deadline_us((slack_us / 2).clamp(MIN_INTERVAL_US, MAX_INTERVAL_US));
        self.due.retain(|&entry_id| pool.get_entry(entry_id).is_some());
        let quota = (limit * 9 / 8)
            .saturating_sub(self.remote_bytes)
            .max(limit / context.config.topology.region_count.max(2));
        if self.sent.2 < quota {
            let entry_ids = pool.select(self.due.iter().copied(), quota - self.sent.2, usize::MAX);
            for &entry_id in &entry_ids {
                self.due.remove(&entry_id);
                if let Some(entry) = pool.get_entry_mut(entry_id) {
                    entry.offer = Some(Offer::Sent(view, proposer));
                }
            }
            let (recipient, hop) = transit.map_or((proposer, Hop::Direct), |via| {
                (context.select(&context.get_current_roles().regions[via].aggregators, 0, 1)[0], Hop::Region)
            });
            let origin = context.config.index;
            self.sent.2 += send_in_batches((pool, &entry_ids), recipient, (origin, 0, hop), context, outbox);
        }
        if !self.due.is_empty() && slack_us > 0 {
            outbox.timers.wake_at(self.send_at_us);
        }
    }
}
