//! As a forwarder, offers each transaction to the first proposer that it reaches before that proposer's slot.
//!
//! It is offered again only when that view's block lacks it, is overdue or is rejected.

use std::collections::BTreeSet;

use tiercert_types::{Hash, ValidatorIndex, View};

use super::{
    batching::{Batcher, BlockRate, MIN_INTERVAL_US},
    forwarding::select_forwarder,
    pool::{Entry, EntryId, Offer, PendingIds, Pool},
};
use crate::{
    chain::Chain,
    message::Hop,
    overlay::{context::Context, outbox::Outbox},
};

/// The most proposers in a row that are passed over because they seem to be down.
const MAX_PASSED_COUNT: u64 = 3;
const MAX_LOOKAHEAD_VIEWS: u64 = 32;
/// A forwarder keeps connections to the proposers of this many views.
const CONNECTED_VIEW_COUNT: u64 = 5;

/// When the coming blocks are expected to be sealed.
#[derive(Clone, Copy)]
pub struct Forecast {
    /// The first view whose block has not been seen.
    pub open_view: View,
    /// The monotonic time of that block.
    pub sealed_at_us: u64,
    pub period_us: u64,
}

impl Forecast {
    /// Iterates over the views, with the time that remains until each one's block.
    fn iter_views(self, now_us: u64) -> impl Iterator<Item = (View, u64)> {
        (0..MAX_LOOKAHEAD_VIEWS).map(move |offset| {
            (self.open_view + offset, (self.sealed_at_us + offset * self.period_us).saturating_sub(now_us))
        })
    }

    /// How long a transaction can wait without missing a block, wherever its proposer is.
    pub fn get_slack_us(self, context: &Context) -> u64 {
        let next = self.iter_views(context.now.monotonic_us).find(|&(_, remaining_us)| remaining_us > 0);
        next.map_or(0, |(_, remaining_us)| remaining_us.saturating_sub(context.timeouts.delay_us))
    }
}

struct Target {
    view: View,
    proposer: ValidatorIndex,
    /// The forwarder of a third region through which the proposer is still reached in time, once the direct link is too slow.
    transit: Option<ValidatorIndex>,
    /// How long this route remains in time.
    slack_us: u64,
}

fn find_target(forecast: Forecast, chain: &Chain, context: &Context) -> Target {
    let config = &context.config;
    let get_delay_us = |origin, destination| {
        let delay_us = context.delays.get_delay_us(origin, destination);
        // An offer that is too late costs only its repetition, so an unknown delay counts as none.
        if origin == destination || delay_us > 2 * context.timeouts.delay_us { 0 } else { delay_us }
    };
    let mut passed_count = 0;
    let target = forecast.iter_views(context.now.monotonic_us).find_map(|(view, remaining_us)| {
        let proposer = chain.get_proposer(view);
        let region = config.topology.get_region(proposer);
        let indirect = context.delays.find_transit(config.region, region).and_then(|via| {
            let delay_us = get_delay_us(config.region, via) + MIN_INTERVAL_US + get_delay_us(via, region);
            Some((Some(select_transit(via, context)?), delay_us))
        });
        let mut routes = [(None, get_delay_us(config.region, region))].into_iter().chain(indirect);
        let (transit, delay_us) = routes.find(|(_, delay_us)| *delay_us < remaining_us)?;
        let is_down = context.failures.is_down(proposer);
        passed_count += u64::from(is_down);
        let slack_us = remaining_us.saturating_sub(delay_us);
        (!is_down || passed_count > MAX_PASSED_COUNT).then_some(Target { view, proposer, transit, slack_us })
    });
    let view = forecast.open_view + MAX_LOOKAHEAD_VIEWS;
    target.unwrap_or_else(|| Target {
        view,
        proposer: chain.get_proposer(view),
        transit: None,
        slack_us: forecast.period_us,
    })
}

/// Returns the forwarder of `region` that passes on this validator's offers.
fn select_transit(region: usize, context: &Context) -> Option<ValidatorIndex> {
    let (topology, index) = (&context.config.topology, context.config.index.as_usize());
    let members = &topology.regions[region];
    select_forwarder(topology.get_shard(members[index % members.len()]), 0, context)
}

#[derive(Default)]
pub struct Offers {
    due: BTreeSet<EntryId>,
    /// The first awaited view and the latest block when the entries were last scanned.
    scanned: Option<(View, Hash)>,
    /// The view and proposer of the latest offer, and the bytes that were offered to it.
    sent: Option<(View, ValidatorIndex, usize)>,
    batcher: Batcher,
    /// The latest view that this validator has voted to skip. The next proposer seals as soon as it has the proof.
    pub skipped_view: View,
}

impl Offers {
    pub fn add(&mut self, (entry_id, entry): (EntryId, &mut Entry)) {
        if entry.offer.is_none() {
            entry.offer = Some(Offer::Due);
            self.due.insert(entry_id);
        }
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Whether a proposer of `view` or a later one has been offered a transaction.
    pub fn has_offered(&self, view: View) -> bool {
        self.sent.is_some_and(|(offered_view, ..)| offered_view >= view)
    }

    /// The peers of a regular forwarder, or of a validator that has lately taken the role.
    pub fn list_peers(&self, chain: &Chain, context: &Context) -> Vec<ValidatorIndex> {
        let (config, roles, view) = (&context.config, context.get_current_roles(), chain.get_view());
        let mut regular =
            roles.shards[config.shard].combiners.iter().take(config.topology.get_combiner_count());
        let has_offered = self.has_offered(view.saturating_sub(MAX_LOOKAHEAD_VIEWS));
        if !has_offered && !regular.any(|&forwarder| forwarder == config.index) {
            return Vec::new();
        }
        let transits = (0..config.topology.region_count)
            .filter_map(|region| context.delays.find_transit(config.region, region))
            .filter_map(|via| select_transit(via, context));
        (0..CONNECTED_VIEW_COUNT).map(|offset| chain.get_proposer(view + offset)).chain(transits).collect()
    }

    /// Finds the entries that no pending block holds, and that no proposer from `open_view` on has been offered. That
    /// view does not count if its proposal `is_overdue`, or this validator has voted to skip it.
    pub fn scan_entries(
        &mut self,
        (open_view, is_overdue): (View, bool),
        pool: &Pool,
        pending_ids: &PendingIds,
        chain: &Chain,
    ) {
        let awaited_view = (open_view + u64::from(is_overdue)).max(self.skipped_view + 1);
        let key = Some((awaited_view, pending_ids.block_hash));
        if std::mem::replace(&mut self.scanned, key) == key {
            return;
        }
        let mut last_awaited = None;
        let mut is_awaited = |offer| {
            let is_awaited = last_awaited == Some(offer)
                || matches!(offer, Offer::Sent(view, proposer) if view >= awaited_view && proposer == chain.get_proposer(view));
            last_awaited = is_awaited.then_some(offer);
            is_awaited
        };
        let due = pool.iter().filter(|(_, entry)| {
            entry.offer.is_some_and(|offer| !is_awaited(offer) && !pending_ids.contains(&entry.id))
        });
        self.due = due.map(|(entry_id, _)| entry_id).collect();
        // After a skip the next proposer seals before its slot, for which the pause was computed.
        if awaited_view > open_view {
            self.batcher.cancel_pause();
        }
    }

    /// A proposer is offered at most `get_quota` bytes, and one transaction more.
    pub fn send_due(
        &mut self,
        (get_quota, period_us, forecast): (impl Fn(ValidatorIndex) -> usize, u64, Forecast),
        pool: &mut Pool,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.due.is_empty() || !self.batcher.poll(&mut outbox.timers) {
            return;
        }
        let Target { view, proposer, transit, slack_us } = find_target(forecast, chain, context);
        let (config, quota) = (&context.config, get_quota(proposer));
        // The quota is spread over two thirds of a view, since all forwarders send to one link, which a block needs too.
        let rate = BlockRate { limit: quota.div_ceil(2), period_us };
        self.sent.take_if(|sent| (sent.0, sent.1) != (view, proposer));
        let (.., sent_bytes) = self.sent.get_or_insert((view, proposer, 0));
        if *sent_bytes < quota || self.due.len() > pool.get_length() {
            self.due.retain(|&entry_id| pool.get_entry(entry_id).is_some());
        }
        if *sent_bytes < quota {
            let entry_ids = pool.select(&self.due, rate.get_batch_bytes().min(quota - *sent_bytes));
            for &entry_id in &entry_ids {
                self.due.remove(&entry_id);
                if let Some(entry) = pool.get_entry_mut(entry_id) {
                    entry.offer = Some(Offer::Sent(view, proposer));
                    *sent_bytes += entry.transaction.get_encoded_size();
                }
            }
            if proposer != config.index {
                let route = transit.map_or((proposer, Hop::Direct), |peer| (peer, Hop::Region));
                self.batcher.send((pool, &entry_ids), route, outbox);
            }
            self.batcher.finish_batch(rate, slack_us, !self.due.is_empty(), &mut outbox.timers);
        } else if slack_us > 0 {
            outbox.timers.start(slack_us);
        }
    }
}
