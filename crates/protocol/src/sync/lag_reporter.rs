//! Tells the sources that this validator's link is slower than the load, and its rate. They slow down for whole regions that
//! report so: see `data/lanes/slack.rs`.
//!
//! A lag alone is no evidence, since pauses, restarts, partitions, delays, starved hosts and slow disks cause one too. It must
//! grow while data keeps arriving, and while timers, syncs and round trips are short. See `journal/default-slack.md`.

use std::collections::VecDeque;

use tiercert_types::View;

use crate::{
    chain::Chain,
    data::iter_sources,
    log::Log,
    message::{Acknowledgement, BatchId, LaneMessage, MAX_ANSWER_BYTES, Message},
    overlay::{context::Context, outbox::Outbox},
};

/// A validator that lacks at most this many final blocks keeps up.
const MAX_CURRENT_LAG: u64 = 1;
/// The lag varies by this many heights on any link.
const MAX_LAG_VARIATION: u64 = 3;
/// The stripes on a saturated link have no longer gap.
const MAX_STRIPE_GAP_US: u64 = 400_000;
/// For this many slots after an interruption, a new lag is attributed to it.
const RECOVERY_SLOT_COUNT: u64 = 4;
/// Reports end after this many slots, unless the lag confirms them by exceeding the maximum backlog.
const UNCONFIRMED_SLOT_COUNT: u64 = 7;
/// For this long after a confirmation, any lag above `MAX_CURRENT_LAG` counts once it has lasted for a slot.
const CONFIRMATION_LIFETIME_US: u64 = 30_000_000;
/// An existing lag is judged by its change in this time. The first requests of a catch-up are slow on any link.
const PERIOD_US: u64 = 10_000_000;
/// A congested link has long round trips too, but a short one within this time.
const MAX_CONGESTED_DELAY_US: u64 = 5_000_000;
/// From this `Timeouts::get_slowdown` on, the host is starved: its timers are about 20 ms late.
const MIN_STARVED_SLOWDOWN: u64 = 2;
/// A smaller block shows no load that the sources could limit.
const MIN_BLOCK_BYTES: usize = 192 << 10;
/// The rate is the mean of this time, since one block may take seconds.
const RATE_US: u64 = 5_000_000;
/// No limit helps a validator that receives less. A congested link delivers only a tenth of its rate at times.
const MIN_BYTES_PER_SECOND: u64 = 8 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    /// The validator keeps up, or its lag is new and small.
    #[default]
    Current,
    /// It lags, without evidence that its link is the cause.
    CatchingUp,
    TooSlow,
}

/// The observations since the phase was last decided.
#[derive(Clone, Copy, Default)]
struct Period {
    started_at_us: u64,
    /// The lag that is no evidence of a slow link.
    explained_lag: u64,
    max_lag: u64,
    absent_us: u64,
}

/// Times are monotonic.
#[derive(Default)]
pub struct LagReporter {
    phase: Phase,
    period: Period,
    /// The current view, and when it was entered.
    view: (View, u64),
    /// When the validator was last absent, or had another bottleneck than the rate of its link.
    interrupted_at_us: u64,
    /// When the shortest round trip was last short.
    prompt_at_us: u64,
    confirmed_until_us: u64,
    /// When the latest stripes arrived, and the first after the latest gap.
    stripes_at_us: u64,
    stripes_resumed_at_us: u64,
    /// The size of all batches and large blocks that have arrived.
    received_bytes: u64,
    /// Earlier values of that, with their times. The oldest is first.
    samples: VecDeque<(u64, u64)>,
    report_at_us: u64,
}

/// Whether the processor or the disk may explain a lag.
fn has_other_bottleneck(log: &Log, context: &Context) -> bool {
    let timeouts = &context.timeouts;
    timeouts.get_slowdown() >= MIN_STARVED_SLOWDOWN
        || timeouts.is_disk_too_slow()
        || (timeouts.is_sync_overdue() && log.get_syncing_bytes() >= MAX_ANSWER_BYTES)
}

impl LagReporter {
    pub fn record_batch_stripes(&mut self, byte_count: usize, context: &Context) {
        let now_us = context.now.monotonic_us;
        if std::mem::replace(&mut self.stripes_at_us, now_us) + MAX_STRIPE_GAP_US < now_us {
            self.stripes_resumed_at_us = now_us;
        }
        self.received_bytes += byte_count as u64;
    }

    pub fn record_stored_block(&mut self, byte_count: usize) {
        if byte_count >= MIN_BLOCK_BYTES || self.phase == Phase::TooSlow {
            self.received_bytes += byte_count as u64;
        }
    }

    fn is_reporting(&self, context: &Context) -> bool {
        self.phase == Phase::TooSlow && self.compute_rate(context) >= MIN_BYTES_PER_SECOND
    }

    /// Whether the validator has fallen well behind, and its link is the cause.
    pub fn is_link_congested(&self, chain: &Chain, context: &Context) -> bool {
        self.is_reporting(context) && chain.get_windows().is_lagging()
    }

    /// In bytes per second.
    fn compute_rate(&self, context: &Context) -> u64 {
        self.samples.front().map_or(0, |&(time_us, byte_count)| {
            (self.received_bytes - byte_count) * 1_000_000 / (context.now.monotonic_us - time_us).max(1)
        })
    }

    fn has_stripe_gap(&self, since_us: u64, context: &Context) -> bool {
        since_us < self.stripes_resumed_at_us
            || self.stripes_at_us + MAX_STRIPE_GAP_US < context.now.monotonic_us
    }

    /// Notes an absence: a view was overdue, and not only because a saturated link delayed its proof.
    fn record_view(&mut self, view: View, context: &Context) {
        let (now_us, timeouts) = (context.now.monotonic_us, &context.timeouts);
        if view <= self.view.0 {
            return;
        }
        let (_, entered_at_us) = std::mem::replace(&mut self.view, (view, now_us));
        let gap_us = now_us - entered_at_us;
        if gap_us > timeouts.get_overdue_us() && self.has_stripe_gap(entered_at_us, context) {
            self.interrupted_at_us = now_us;
            self.period.absent_us += gap_us;
            // An absence explains its own heights, and as many for the return.
            self.period.explained_lag += 2 * gap_us / timeouts.block_interval_us;
        }
    }

    /// Returns the phase for a `lag` above `MAX_CURRENT_LAG`, or `None` if the period continues.
    fn decide_phase(&self, lag: u64, is_far_behind: bool, context: &Context) -> Option<Phase> {
        let (now_us, slot_us) = (context.now.monotonic_us, context.timeouts.block_interval_us);
        let Period { started_at_us, explained_lag, max_lag, absent_us } = self.period;
        let (elapsed_us, is_confirmed) = (now_us - started_at_us, now_us < self.confirmed_until_us);
        let is_period_over = elapsed_us >= PERIOD_US;
        let is_too_slow = match self.phase {
            Phase::Current if started_at_us < self.interrupted_at_us + RECOVERY_SLOT_COUNT * slot_us => {
                Some(false)
            }
            Phase::Current if is_confirmed => (elapsed_us >= slot_us).then_some(true),
            Phase::Current if is_period_over || self.has_stripe_gap(started_at_us, context) => Some(false),
            Phase::Current => (lag > MAX_LAG_VARIATION).then_some(true),
            Phase::CatchingUp => {
                let is_growing =
                    lag > explained_lag + MAX_LAG_VARIATION && lag + MAX_LAG_VARIATION >= max_lag;
                let is_too_slow = is_growing && (is_far_behind || is_confirmed);
                let is_uninterrupted = self.interrupted_at_us + PERIOD_US <= now_us;
                (is_period_over || (is_too_slow && is_uninterrupted)).then_some(is_too_slow)
            }
            Phase::TooSlow if !is_confirmed => {
                (elapsed_us >= UNCONFIRMED_SLOT_COUNT * slot_us).then_some(false)
            }
            Phase::TooSlow => {
                is_period_over.then_some(max_lag > MAX_LAG_VARIATION && 2 * absent_us < PERIOD_US)
            }
        };
        is_too_slow.map(|is_too_slow| if is_too_slow { Phase::TooSlow } else { Phase::CatchingUp })
    }

    /// Whether the delay of this validator's messages may explain a lag. An existing lag needs a lasting delay for that.
    fn poll_delay(&mut self, context: &Context) -> bool {
        let now_us = context.now.monotonic_us;
        if context.shortest_round_trip.get_duration_us(now_us) <= context.timeouts.get_max_round_trip_us() {
            self.prompt_at_us = now_us;
        }
        now_us > self.prompt_at_us + if self.phase == Phase::Current { 0 } else { MAX_CONGESTED_DELAY_US }
    }

    fn update_phase(&mut self, chain: &Chain, log: &Log, context: &Context) {
        let now_us = context.now.monotonic_us;
        let top_height = chain.get_tree().get_final_height().max(chain.get_highest_saved());
        let lag = top_height.distance_from(chain.get_preliminary_height());
        let is_far_behind = lag > chain.get_windows().get_max_backlog();
        let is_interrupted = self.poll_delay(context) || has_other_bottleneck(log, context);
        self.record_view(chain.get_view(), context);
        self.period.max_lag = self.period.max_lag.max(lag);
        if is_interrupted {
            self.interrupted_at_us = now_us;
        } else if self.phase == Phase::TooSlow && is_far_behind {
            self.confirmed_until_us = now_us + CONFIRMATION_LIFETIME_US;
        }
        let (phase, explained_lag) = if lag <= MAX_CURRENT_LAG {
            (Phase::Current, lag)
        } else if is_interrupted {
            (Phase::CatchingUp, lag)
        } else {
            let Some(phase) = self.decide_phase(lag, is_far_behind, context) else { return };
            // A slow growth adds up over the periods of one catch-up.
            (phase, if phase == self.phase { lag.min(self.period.explained_lag) } else { lag })
        };
        if std::mem::replace(&mut self.phase, phase) != phase {
            tracing::debug!(?phase, lag, is_interrupted, "the assessment of the lag has changed");
        }
        self.period = Period { started_at_us: now_us, explained_lag, max_lag: lag, absent_us: 0 };
    }

    pub fn poll(&mut self, chain: &Chain, log: &Log, context: &Context, outbox: &mut Outbox) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if self
            .samples
            .back()
            .is_none_or(|(time_us, _)| time_us + Acknowledgement::LAG_REPORT_INTERVAL_US <= now_us)
        {
            self.samples.pop_front_if(|(time_us, _)| *time_us + RATE_US <= now_us);
            self.samples.push_back((now_us, self.received_bytes));
        }
        self.update_phase(chain, log, context);
        if !self.is_reporting(context) || !outbox.timers.poll(self.report_at_us) {
            return;
        }
        self.report_at_us = outbox.timers.start(Acknowledgement::LAG_REPORT_INTERVAL_US);
        let (roles, rate) =
            (context.get_current_roles(), self.compute_rate(context).try_into().unwrap_or(u32::MAX));
        for source in (0..config.topology.region_count)
            .flat_map(|region| iter_sources(region, &roles, &config.topology))
        {
            let id = BatchId { source, sequence: Acknowledgement::LAG_REPORT_SEQUENCE };
            let report = Acknowledgement { validator: config.index, id, repair_wait_us: rate };
            outbox.send([source], Message::Lane(LaneMessage::Acknowledgements(vec![report])));
        }
    }
}
