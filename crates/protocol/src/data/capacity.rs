//! Estimates the largest block that the network delivers within a view.
//!
//! Each view yields a sample: the size of its block, scaled by how much of the allowed time it took to be prepared.
//! A view without a proposal yields none. The estimate affects only what this validator proposes, forwards and admits.

use tiercert_types::{Header, View};

use super::{
    baseline::{Baseline, SMALL_BLOCK_BYTES},
    proposals::{Arrival, Proposals},
};
use crate::{chain::Chain, config::Config, overlay::context::Context, timeouts::Timeouts};

/// The estimate without recent large blocks, for each [`INITIAL_PERIOD_US`] between two blocks. A block of this
/// size is prepared before its timeout at 10 Mbit/s.
const INITIAL_BYTES: u64 = 100 << 10;
const INITIAL_PERIOD_US: u64 = 500_000;
/// The least estimate. Blocks of this size are small, so a delay that no size explains becomes the baseline.
const MIN_BYTES: u64 = SMALL_BLOCK_BYTES * 3 / 4;
/// A sample is at most this multiple of its block's size.
const MAX_GROWTH: u64 = 8;
/// One view divides the estimate by at most this.
const MAX_REDUCTION: u64 = 3;
/// Each block that is too small to confirm the estimate moves it by this fraction towards the initial one.
const DECAY_DIVISOR: u64 = 32;
const FLOOR_DIVISOR: u64 = 16;
/// For this many samples after a block near the capacity, the estimate grows slowly, and not by one block alone.
const CAUTIOUS_SAMPLE_COUNT: u64 = 8;
/// How long a slow block of this validator limits its own blocks, since its link may be slower than the others'.
const OWN_LIMIT_US: u64 = 60_000_000;
/// The last validator of a quorum gets a block within this percentage of the transfer time to any other. A view that
/// is slower than that waits for votes, which no smaller block would make faster.
const ARRIVAL_PERCENT: u64 = 250;

/// The monotonic times of one view.
#[derive(Clone, Copy, Default)]
struct ViewTimes {
    view: View,
    /// When its proposal was due.
    due_at_us: u64,
    /// When its block was complete here.
    arrived_at_us: Option<u64>,
    ended_at_us: u64,
}

/// The size at which a block would have been prepared just in time. The estimate follows it.
struct Estimate {
    initial_bytes: u64,
    max_block_bytes: u64,
    /// The latest first. They may exceed `max_block_bytes`, which leaves a margin against faulty proposers.
    samples: [u64; 3],
    cautious_count: u64,
    /// Follows the estimate down slowly, from at most the initial one.
    floor_bytes: u64,
    /// Replaces the estimate after a skipped block, until a prepared one shows whether its size was the cause.
    probe_bytes: Option<u64>,
}

impl Estimate {
    fn get_bytes(&self) -> u64 {
        let [latest, second, third] = self.samples;
        if self.cautious_count > 0 { latest.min(second.max(third)) } else { latest }
    }

    fn get_limit(&self) -> u64 {
        self.probe_bytes.unwrap_or(self.get_bytes()).min(self.max_block_bytes)
    }

    fn add_skipped_block(&mut self, body_bytes: u64) {
        if body_bytes > SMALL_BLOCK_BYTES {
            self.probe_bytes = Some((self.get_limit() / MAX_REDUCTION).max(MIN_BYTES));
        }
    }

    /// `scaled_bytes` is the size at which a block of `body_bytes` would have been prepared just in time.
    fn add_sample(&mut self, body_bytes: u64, mut scaled_bytes: u64) {
        let (estimate, best) = (self.get_bytes(), self.samples.into_iter().max().unwrap_or(0));
        let is_near_capacity = scaled_bytes < 2 * body_bytes && body_bytes > SMALL_BLOCK_BYTES;
        let least_bytes = self.probe_bytes.take().unwrap_or(estimate) / MAX_REDUCTION;
        if self.cautious_count > 0 {
            scaled_bytes = scaled_bytes.min(best.max(2 * body_bytes));
        }
        let sample = if scaled_bytes < estimate && !is_near_capacity {
            // The block says nothing new. Repeating the sample before the last undoes what one faulty proposer caused.
            let previous = if self.cautious_count > 0 { estimate.max(self.samples[1]) } else { estimate };
            ((previous * (DECAY_DIVISOR - 1) + self.initial_bytes) / DECAY_DIVISOR).max(scaled_bytes)
        } else if is_near_capacity && (estimate * 2 / 3..estimate * 2).contains(&scaled_bytes) {
            // Proposers differ by this much on one network, and the slower ones matter more.
            if scaled_bytes < estimate {
                estimate.midpoint(scaled_bytes)
            } else {
                (3 * estimate + scaled_bytes) / 4
            }
        } else {
            scaled_bytes.max(least_bytes)
        };
        self.cautious_count =
            if is_near_capacity { CAUTIOUS_SAMPLE_COUNT } else { self.cautious_count.saturating_sub(1) };
        self.samples.rotate_right(1);
        self.samples[0] = sample.min(MAX_REDUCTION * self.max_block_bytes).max(MIN_BYTES);
        self.floor_bytes = (self.floor_bytes * (FLOOR_DIVISOR - 1) / FLOOR_DIVISOR)
            .max(self.get_bytes())
            .min(self.initial_bytes);
    }
}

pub struct Capacity {
    estimate: Estimate,
    /// The limit on this validator's own blocks, and its expiry.
    own_limit: Option<(u64, u64)>,
    arrival_baseline: Baseline,
    prepare_baseline: Baseline,
    current: ViewTimes,
    /// The previous view, until it has yielded its sample.
    previous: Option<ViewTimes>,
}

impl Capacity {
    pub fn new(config: &Config) -> Self {
        let (timeouts, max_block_bytes) = (Timeouts::new(config), config.parameters.max_block_bytes as u64);
        let period_us = timeouts.block_interval_us.max(3 * timeouts.delay_us).max(INITIAL_PERIOD_US);
        let initial_bytes = (INITIAL_BYTES * period_us / INITIAL_PERIOD_US).min(max_block_bytes);
        Self {
            estimate: Estimate {
                initial_bytes,
                max_block_bytes,
                samples: [initial_bytes; 3],
                cautious_count: 0,
                floor_bytes: initial_bytes,
                probe_bytes: None,
            },
            own_limit: None,
            arrival_baseline: Baseline::default(),
            prepare_baseline: Baseline::default(),
            current: Default::default(),
            previous: None,
        }
    }

    /// The size of a full block of any validator. It falls slowly below the initial one, because a few small blocks
    /// that reach only this validator late must not make it refuse an ordinary load.
    pub fn get_limit(&self) -> usize {
        self.estimate.get_bytes().max(self.estimate.floor_bytes).min(self.estimate.max_block_bytes) as usize
    }

    /// The size of a full block without recent large ones.
    pub fn get_initial_limit(&self) -> usize {
        self.estimate.initial_bytes as usize
    }

    /// The size of a full block of this validator.
    pub fn get_own_limit(&self) -> usize {
        self.own_limit.map_or(usize::MAX, |(bytes, _)| bytes as usize).min(self.estimate.get_limit() as usize)
    }

    /// The expected time between two blocks.
    pub fn get_period_us(&self, timeouts: &Timeouts) -> u64 {
        self.prepare_baseline.get_least_us().unwrap_or(0).max(timeouts.block_interval_us)
    }

    /// `proposal_time_us` is the time at which the proposal of the current view is due.
    pub fn observe_view(
        &mut self,
        proposal_time_us: u64,
        proposals: &Proposals,
        chain: &Chain,
        context: &Context,
    ) {
        let (now_us, view) = (context.now.monotonic_us, chain.get_view());
        if view != self.current.view {
            let ended = ViewTimes { ended_at_us: now_us, ..self.current };
            self.previous = (ended.view + 1 == view && ended.view > View(1)).then_some(ended);
            self.current = ViewTimes { view, ..ViewTimes::default() };
            self.own_limit.take_if(|(_, expires_at_us)| *expires_at_us <= now_us);
        }
        self.current.due_at_us = proposal_time_us;
        for times in self.previous.iter_mut().chain([&mut self.current]) {
            if times.arrived_at_us.is_none() && proposals.get_arrival(times.view) == Arrival::Complete {
                times.arrived_at_us = Some(now_us);
            }
        }
        // A block may arrive after its view has ended. It counts from then, or once it is certain to be too late.
        let timeout_us = context.timeouts.body_us * 2 / 3;
        if let Some(times) = self
            .previous
            .filter(|times| times.arrived_at_us.is_some() || times.due_at_us + timeout_us <= now_us)
            && let Some(proposal) = proposals.iter_proposals(times.view).next()
        {
            self.previous = None;
            let is_skipped = chain.get_tree().get_skip_proof(times.view).is_some();
            self.record_block(
                (&proposal.header, proposal.layout.body_bytes.into()),
                times,
                is_skipped,
                context,
            );
        }
    }

    fn record_block(
        &mut self,
        (header, body_bytes): (&Header, u64),
        times: ViewTimes,
        is_skipped: bool,
        context: &Context,
    ) {
        let (config, now, timeouts) = (&context.config, context.now, context.timeouts);
        // The proposer sent the block between its slot and the time at which this validator entered the view.
        let slot_us = now.to_monotonic_us(config.slots.get_time_ms(header.slot));
        let earliest_us =
            slot_us.clamp(times.due_at_us.saturating_sub(2 * timeouts.delay_us), times.due_at_us);
        let arrived_at_us = times.arrived_at_us.unwrap_or(now.monotonic_us);
        let region = config.topology.get_region(header.get_proposer());
        let record_excess_us = |baseline: &mut Baseline, time_us: u64| {
            let duration_us = time_us.saturating_sub(earliest_us);
            duration_us
                - baseline.record_block(region, body_bytes, duration_us, timeouts.delay_us).min(duration_us)
        };
        let is_own = header.get_proposer() == config.index;
        // This validator's own block shows nothing by its arrival.
        let arrival_us = if is_own {
            u64::from(u32::MAX)
        } else {
            record_excess_us(&mut self.arrival_baseline, arrived_at_us)
        };
        let prepare_us = if is_skipped {
            u64::from(u32::MAX)
        } else {
            record_excess_us(&mut self.prepare_baseline, times.ended_at_us.max(arrived_at_us))
        };
        let budget_us = get_transfer_budget_us(&timeouts);
        let scale_block = |waiting_us: u64| {
            let transfer_us = prepare_us
                .saturating_sub(waiting_us)
                .min(arrival_us.saturating_sub(waiting_us) * ARRIVAL_PERCENT / 100);
            let margin_us = budget_us / (MAX_GROWTH - 1);
            (body_bytes * (budget_us + margin_us) / (transfer_us + margin_us)).max(body_bytes / MAX_REDUCTION)
        };
        let (least_bytes, most_bytes) = (scale_block(0), scale_block(times.due_at_us - earliest_us));
        let scaled_bytes = body_bytes.clamp(least_bytes, most_bytes);
        if is_own {
            self.record_own_block(body_bytes, scaled_bytes, context.get_deadline_us(OWN_LIMIT_US));
        }
        if is_skipped && scaled_bytes < body_bytes {
            self.estimate.add_skipped_block(body_bytes);
        } else if !is_skipped && (least_bytes >= 2 * body_bytes || most_bytes < 2 * body_bytes) {
            self.estimate.add_sample(body_bytes, scaled_bytes);
        }
    }

    fn record_own_block(&mut self, body_bytes: u64, scaled_bytes: u64, expires_at_us: u64) {
        if body_bytes > SMALL_BLOCK_BYTES && scaled_bytes < body_bytes * 2 / 3 {
            self.own_limit = Some((scaled_bytes.max(MIN_BYTES), expires_at_us));
        } else if let Some((bytes, _)) = &mut self.own_limit {
            *bytes = scaled_bytes.max(*bytes);
        }
    }
}

/// By how much a full block may take longer than an empty one: 225 ms by default. A quorum needs only about half of
/// what the proposer and the relays send, and the rest must have left by the next slot too.
fn get_transfer_budget_us(timeouts: &Timeouts) -> u64 {
    (timeouts.block_interval_us * 9 / 20).clamp(timeouts.delay_us * 2 / 3, timeouts.body_us / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_BLOCK_BYTES: u64 = 2 << 20;

    /// Returns the limit after a full block on a network that delivers `capacity_bytes` in time.
    fn add_full_block(estimate: &mut Estimate, capacity_bytes: u64) -> u64 {
        let body_bytes = estimate.get_limit();
        estimate.add_sample(
            body_bytes,
            capacity_bytes.clamp(body_bytes / MAX_REDUCTION, MAX_GROWTH * body_bytes),
        );
        estimate.get_limit()
    }

    fn build_settled_estimate(capacity_bytes: u64) -> Estimate {
        let mut estimate = Capacity::new(&Config::for_test(4)).estimate;
        (0..20).for_each(|_| _ = add_full_block(&mut estimate, capacity_bytes));
        estimate
    }

    #[test]
    fn limit_reaches_max_block_bytes_after_two_fast_blocks() {
        let mut estimate = Capacity::new(&Config::for_test(4)).estimate;
        assert_eq!([0; 2].map(|_| add_full_block(&mut estimate, u64::MAX)), [800 << 10, MAX_BLOCK_BYTES]);
    }

    #[test]
    fn late_or_skipped_block_lowers_the_limit_for_one_block() {
        let mut estimate = build_settled_estimate(600_000);
        estimate.add_sample(50_000, 0);
        assert_eq!((estimate.get_limit(), add_full_block(&mut estimate, 600_000)), (200_000, 600_000));
        estimate.add_skipped_block(50_000);
        assert_eq!((estimate.get_limit(), add_full_block(&mut estimate, 600_000)), (200_000, 600_000));
    }

    #[test]
    fn one_fast_block_does_not_raise_the_limit_on_a_slow_network() {
        let mut estimate = build_settled_estimate(300_000);
        assert_eq!(add_full_block(&mut estimate, u64::MAX), 300_000);
    }

    #[test]
    fn estimate_returns_to_the_initial_one_without_large_blocks() {
        let mut estimate = build_settled_estimate(u64::MAX);
        (0..240).for_each(|_| estimate.add_sample(0, 0));
        assert!(estimate.get_limit() < INITIAL_BYTES * 11 / 10);
    }
}
