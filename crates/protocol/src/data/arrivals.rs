//! Measures when the stripes, the proof and the certificate of each block arrive.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{Slot, View};

use super::{
    capacity::Delivery,
    proposals::{Arrival, Proposals},
};
use crate::{
    chain::Chain,
    config::Config,
    message::VerifiedProposal,
    overlay::{context::Context, failures::Failure},
    time::scale_value,
};

/// The views that are remembered, and the samples of each [`Samples`].
const HISTORY_LENGTH: usize = 8;
/// One block raises the delay from its region by at most this.
const MAX_DELAY_INCREASE_US: u64 = 500;
/// Faulty proposers can stall their own blocks. So stalls count for `STALL_VIEW_COUNT` views from the first one, and such
/// a period begins once in `STALL_PERIOD_VIEWS` on average.
const STALL_VIEW_COUNT: u64 = 6;
const STALL_PERIOD_VIEWS: u64 = 48;
/// The periods that may follow each other at once. The start of an overload often uses one.
const MAX_STALL_BURST_COUNT: u64 = 3;

/// The latest values of one measurement.
#[derive(Default)]
struct Samples(VecDeque<i64>);

impl Samples {
    fn add(&mut self, value: i64) {
        self.0.truncate(HISTORY_LENGTH - 1);
        self.0.push_front(value);
    }

    fn get_percentile(&self, percent: usize) -> i64 {
        let mut values = Vec::from(self.0.clone());
        values.sort_unstable();
        values.get(values.len() * percent / 100).copied().unwrap_or(0)
    }
}

/// The first half of a block's stripes. Their spacing depends neither on the delay nor on the time at which the
/// proposer began, and stripes that must be repaired come later.
struct StripeTrain {
    delay_us: u64,
    quorum_delay_us: u64,
    body_bytes: u64,
    /// The first stripe index of each message.
    indices: Vec<u8>,
    first_bytes: u64,
    total_bytes: u64,
    /// With those after the first half.
    received_bytes: u64,
    first_at_us: u64,
    last_at_us: u64,
    /// The longest time between two messages, and the bytes of the second.
    longest_gap: (u64, u64),
}

impl StripeTrain {
    fn is_complete(&self) -> bool {
        self.total_bytes >= self.body_bytes
            || (self.total_bytes > self.body_bytes / 2 && self.indices.len() > 2)
    }

    /// The time that the missing part of the body would take at the rate so far.
    fn predict_remaining_us(&self, now_us: u64) -> u64 {
        let missing_bytes = self.body_bytes.saturating_sub(self.received_bytes);
        scale_value(now_us - self.first_at_us, missing_bytes, self.received_bytes).unwrap_or(0)
    }

    /// The dispersion without the longest gap, which late relays cause too.
    fn get_steady_dispersion_us(&self) -> Option<u64> {
        let (gap_us, gap_bytes) = self.longest_gap;
        let bytes = self.total_bytes - self.first_bytes - gap_bytes;
        scale_value(self.last_at_us - self.first_at_us - gap_us, self.body_bytes, bytes)
    }

    /// The time that the whole body takes at this spacing.
    fn get_dispersion_us(&self, now_us: u64) -> Option<u64> {
        let (end_us, bytes) = match self.is_complete() {
            true => (self.last_at_us, self.total_bytes - self.first_bytes),
            false => (now_us, self.total_bytes),
        };
        scale_value(end_us - self.first_at_us, self.body_bytes, bytes)
    }
}

/// The least of `region_delays_us` within which a quorum lies, or 0 while too few regions are measured.
fn compute_quorum_delay_us(region_delays_us: &BTreeMap<usize, u64>, config: &Config) -> u64 {
    let count_within = |max_us: u64| -> usize {
        let regions = region_delays_us.iter().filter(|(_, delay_us)| **delay_us <= max_us);
        regions.map(|(&region, _)| config.topology.regions[region].len()).sum()
    };
    region_delays_us
        .values()
        .copied()
        .filter(|&delay_us| count_within(delay_us) >= config.threshold)
        .min()
        .unwrap_or(0)
}

/// The monotonic times of one view.
#[derive(Default)]
struct ViewTimes {
    due_at_us: Option<u64>,
    train: Option<StripeTrain>,
    /// Whether its proposer was absent or down before the view ended.
    is_proposer_absent: bool,
    /// When the view had ended and its block was complete, or was no longer awaited.
    delivered_at_us: Option<u64>,
}

#[derive(Default)]
pub struct Arrivals {
    views: BTreeMap<View, ViewTimes>,
    /// The first view of the latest period of stalls.
    stall_view: Option<View>,
    /// The view from which all `MAX_STALL_BURST_COUNT` periods are available again.
    stall_refill_view: View,
    /// From a block's proof to its preliminary certificate.
    vote_rounds_us: Samples,
    /// From a block's slot on this validator's wall clock to its first stripe.
    slot_ages_us: Samples,
    /// The least of those by the proposer's region, which is the delay from there.
    region_delays_us: BTreeMap<usize, u64>,
    /// How long after its slot on that clock a block is sealed, if the delay does not explain when blocks arrive. The
    /// clock is then wrong, or all views are late.
    pub sealing_offset_us: i64,
    /// The size of the latest block of which a stripe has arrived, which is the first sign of a burst.
    pub latest_body_bytes: usize,
    pub latest_slot: Slot,
}

impl Arrivals {
    /// Takes a message with `bytes` of the scheduled proposer's stripes, from `index` on.
    pub fn record_stripe(
        &mut self,
        proposal: &VerifiedProposal,
        (index, bytes): (u8, usize),
        context: &Context,
    ) {
        let (header, now_us) = (&proposal.header, context.now.monotonic_us);
        let train = self.views.entry(header.get_view()).or_default().train.get_or_insert_with(|| {
            let age_us = context.get_cluster_time().get_age_us(context.config.slots.get_time_ms(header.slot));
            (self.latest_slot, self.latest_body_bytes) = (header.slot, proposal.layout.body_bytes as usize);
            self.slot_ages_us.add(age_us);
            let (region, max_us) =
                (context.config.topology.get_region(header.get_proposer()), context.timeouts.delay_us);
            let offset_us = self.slot_ages_us.get_percentile(50) - max_us as i64 * 2 / 3;
            self.sealing_offset_us = if offset_us.unsigned_abs() > max_us { offset_us } else { 0 };
            let delay_us = self.region_delays_us.entry(region).or_insert(max_us);
            *delay_us = (*delay_us + MAX_DELAY_INCREASE_US).min(max_us).min(age_us.max(0) as u64);
            StripeTrain {
                delay_us: *delay_us,
                quorum_delay_us: compute_quorum_delay_us(&self.region_delays_us, &context.config),
                body_bytes: proposal.layout.body_bytes.into(),
                first_bytes: bytes as u64,
                total_bytes: 0,
                received_bytes: 0,
                indices: Vec::new(),
                first_at_us: now_us,
                last_at_us: now_us,
                longest_gap: (0, 0),
            }
        });
        if !train.indices.contains(&index) {
            train.indices.push(index);
            train.received_bytes += bytes as u64;
            if !train.is_complete() {
                if train.total_bytes > 0 {
                    train.longest_gap = train.longest_gap.max((now_us - train.last_at_us, bytes as u64));
                }
                (train.total_bytes, train.last_at_us) = (train.received_bytes, now_us);
            }
        }
    }

    /// `due_at_us` is the time at which the proposal of the current view is due, and `limit` the size of a full block.
    /// Returns the measurement of an earlier view's block, once for each.
    pub fn take_delivery(
        &mut self,
        (due_at_us, limit): (u64, usize),
        proposals: &Proposals,
        chain: &Chain,
        context: &Context,
    ) -> Option<Delivery> {
        let (view, now_us) = (chain.get_view(), context.now.monotonic_us);
        let times = self.views.entry(view).or_default();
        times.due_at_us = Some(due_at_us);
        times.is_proposer_absent =
            context.failures.get_failure(chain.get_proposer(view)) >= Some(Failure::Absent);
        while self.views.first_key_value().is_some_and(|(&first, _)| first + (HISTORY_LENGTH as u64) < view) {
            self.views.pop_first();
        }
        if let Some(first_view) = self.find_stall(limit, chain, context)
            && self.stall_view.replace(first_view) != Some(first_view)
        {
            self.stall_refill_view = self.stall_refill_view.max(first_view) + STALL_PERIOD_VIEWS;
        }
        self.views.range_mut(..view).find_map(|(&ended, times)| {
            if times.delivered_at_us.is_some()
                || (ended + 1 == view && proposals.get_arrival(ended) != Arrival::Complete)
            {
                return None;
            }
            times.delivered_at_us = Some(now_us);
            let own = proposals
                .iter_blocks(ended)
                .find(|block| block.header.get_proposer() == context.config.index);
            let train = times.train.as_ref().filter(|_| own.is_none());
            let start_us = times.due_at_us.into_iter().chain(train.map(|train| train.first_at_us)).min()?;
            Some(Delivery {
                body_bytes: own
                    .map(|block| block.body.len() as u64)
                    .or(train.map(|train| train.body_bytes))?,
                duration_us: now_us.saturating_sub(start_us)
                    + train.map_or(0, |train| train.predict_remaining_us(now_us)),
                dispersion_us: train.and_then(|train| train.get_dispersion_us(now_us)),
                steady_dispersion_us: train.and_then(StripeTrain::get_steady_dispersion_us),
                delay_us: train.map_or(0, |train| train.delay_us),
                quorum_delay_us: train.map_or(0, |train| train.quorum_delay_us),
                is_skipped: chain.get_tree().get_skip_proof(ended).is_some(),
                follows_stall: self
                    .stall_view
                    .is_some_and(|first| first < ended && ended < first + STALL_VIEW_COUNT),
                is_own: own.is_some() && context.config.validator_count > 1,
            })
        })
    }

    /// If a view above the root was skipped, or its stripes took longer than its timeout, returns the first view of
    /// this period of stalls. The links may have lost their capacity, which a sample shows only two views later.
    ///
    /// A view without any stripe usually has a failed proposer, so it counts only while blocks are near their `limit`, and
    /// unless that proposer was already absent.
    pub fn find_stall(&self, limit: usize, chain: &Chain, context: &Context) -> Option<View> {
        let (tree, view, now_us) = (chain.get_tree(), chain.get_view(), context.now.monotonic_us);
        let timeout_us = context.timeouts.body_us + context.timeouts.view_slack_us;
        let (&stalled_view, _) =
            self.views.range(tree.get_root().header.get_view() + 1..).find(|(view, times)| {
                (tree.get_skip_proof(**view).is_some()
                    && (times.train.is_some()
                        || (2 * self.latest_body_bytes >= limit && !times.is_proposer_absent)))
                    || times.train.as_ref().is_some_and(|train| {
                        train.first_at_us + timeout_us <= now_us
                            && (train.received_bytes < train.body_bytes
                                || train.get_dispersion_us(now_us) > Some(timeout_us))
                    })
            })?;
        let is_exhausted = view + (MAX_STALL_BURST_COUNT - 1) * STALL_PERIOD_VIEWS < self.stall_refill_view;
        let first_view = match self.stall_view {
            Some(first) if view < first + STALL_VIEW_COUNT || is_exhausted => first,
            Some(first) => stalled_view.max(first + (STALL_VIEW_COUNT - 1)),
            None => stalled_view,
        };
        (view < first_view + STALL_VIEW_COUNT).then_some(first_view)
    }

    /// Notes the preliminary certificate of the block of `view`.
    pub fn record_certificate(&mut self, view: View, now_us: u64) {
        if let Some(delivered_at_us) = self.views.get(&view).and_then(|times| times.delivered_at_us) {
            self.vote_rounds_us.add((now_us - delivered_at_us) as i64);
        }
    }

    /// The duration of a round of votes, which carries no payload.
    pub fn get_vote_round_us(&self) -> u64 {
        self.vote_rounds_us.get_percentile(25) as u64
    }
}
