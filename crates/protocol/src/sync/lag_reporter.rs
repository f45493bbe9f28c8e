//! Tells the sources that this validator falls behind although data arrives, and at what rate. They slow down for whole
//! regions that do: see `data/lanes/slack.rs`.

use std::collections::VecDeque;

use tiercert_types::Height;

use crate::{
    chain::Chain,
    data::iter_sources,
    message::{Acknowledgement, BatchId, LaneMessage, Message},
    overlay::{context::Context, outbox::Outbox},
};

/// A validator that lacks at most this many final blocks keeps up.
const MAX_CURRENT_LAG: u64 = 1;
/// A validator that learns of no final block for this many slots has been absent, so its lag shows nothing about its link.
const MAX_GAP_SLOT_COUNT: u64 = 4;
/// After an absence, a catch-up has this long to gain on the chain. Its first requests are slow on any link.
const CATCH_UP_PERIOD_US: u64 = 10_000_000;
/// On a busy host a small lag may last this many further waits for a core.
const HOST_DELAY_COUNT: u64 = 4;
/// A smaller block shows no load that the sources could limit.
const MIN_BLOCK_BYTES: usize = 192 << 10;
/// The rate is the mean of this time, since one block may take seconds.
const RATE_US: u64 = 5_000_000;
/// No limit helps a validator that receives less. A congested link delivers only a tenth of its rate at times.
const MIN_BYTES_PER_SECOND: u64 = 8 << 10;

#[derive(Clone, Copy, Default)]
enum Phase {
    /// The lag has stayed small since the validator last kept up.
    #[default]
    Current,
    /// It lags after an absence. These are the values at the start of the present period.
    CatchingUp {
        started_at_us: u64,
        top_height: Height,
        lag: u64,
    },
    TooSlow,
}

/// Times are monotonic.
#[derive(Default)]
pub struct LagReporter {
    phase: Phase,
    /// The highest final height that is known, and when it was learned.
    top: (Height, u64),
    /// When that height last rose after an absence.
    returned_at_us: u64,
    /// When the validator last kept up.
    current_at_us: u64,
    /// The size of all batches and large blocks that have arrived.
    received_bytes: u64,
    /// Earlier values of that, with their times. The oldest is first.
    samples: VecDeque<(u64, u64)>,
    report_at_us: u64,
}

impl LagReporter {
    pub fn record_batch_stripes(&mut self, byte_count: usize) {
        self.received_bytes += byte_count as u64;
    }

    pub fn record_stored_block(&mut self, byte_count: usize) {
        if byte_count >= MIN_BLOCK_BYTES || matches!(self.phase, Phase::TooSlow) {
            self.received_bytes += byte_count as u64;
        }
    }

    fn is_reporting(&self, context: &Context) -> bool {
        matches!(self.phase, Phase::TooSlow) && self.compute_rate(context) >= MIN_BYTES_PER_SECOND
    }

    /// Whether the validator has fallen well behind, and its link is the cause, since its timers and syncs are prompt.
    pub fn is_link_congested(&self, chain: &Chain, context: &Context) -> bool {
        self.is_reporting(context)
            && chain.get_windows().is_lagging()
            && context.timeouts.get_host_delay_us() == 0
    }

    /// In bytes per second.
    fn compute_rate(&self, context: &Context) -> u64 {
        self.samples.front().map_or(0, |&(time_us, byte_count)| {
            (self.received_bytes - byte_count) * 1_000_000 / (context.now.monotonic_us - time_us).max(1)
        })
    }

    fn update_phase(&mut self, chain: &Chain, context: &Context) {
        let now_us = context.now.monotonic_us;
        let top_height = chain.get_tree().get_final_height().max(chain.get_highest_saved());
        let max_gap_us = MAX_GAP_SLOT_COUNT * context.timeouts.block_interval_us;
        if top_height > self.top.0 {
            let (previous_height, previous_us) = std::mem::replace(&mut self.top, (top_height, now_us));
            if previous_height == Height::ZERO || previous_us + max_gap_us < now_us {
                self.returned_at_us = now_us;
            }
        }
        let (lag, is_lagging) =
            (top_height.distance_from(chain.get_preliminary_height()), chain.get_windows().is_lagging());
        let grace_us =
            context.timeouts.block_interval_us / 2 + HOST_DELAY_COUNT * context.timeouts.get_host_delay_us();
        let new_period = Phase::CatchingUp { started_at_us: now_us, top_height, lag };
        let is_receiving = self.compute_rate(context) >= MIN_BYTES_PER_SECOND;
        self.phase = match self.phase {
            _ if lag <= MAX_CURRENT_LAG => {
                self.current_at_us = now_us;
                Phase::Current
            }
            Phase::Current if is_lagging || self.current_at_us + grace_us <= now_us => {
                if is_receiving && self.returned_at_us + max_gap_us <= now_us {
                    Phase::TooSlow
                } else {
                    new_period
                }
            }
            Phase::CatchingUp { started_at_us, top_height: initial_height, lag: initial_lag }
                if started_at_us + CATCH_UP_PERIOD_US <= now_us =>
            {
                // It must fetch half as many blocks again as the chain adds.
                let is_gaining =
                    2 * initial_lag.saturating_sub(lag) >= top_height.distance_from(initial_height);
                if is_lagging && is_receiving && !is_gaining { Phase::TooSlow } else { new_period }
            }
            phase => phase,
        };
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if self
            .samples
            .back()
            .is_none_or(|(time_us, _)| time_us + Acknowledgement::LAG_REPORT_INTERVAL_US <= now_us)
        {
            self.samples.pop_front_if(|(time_us, _)| *time_us + RATE_US <= now_us);
            self.samples.push_back((now_us, self.received_bytes));
        }
        self.update_phase(chain, context);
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
