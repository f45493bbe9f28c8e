//! Asks the peers to send no stripes while many stored blocks are missing.
//!
//! The validator could not keep the live blocks until it reaches them, so it would receive each twice, and once with
//! parity. After the pause, the link carries the stripes and the blocks of the last paused batches together. If that
//! overloads it, the late stripes cause further fetches without end. See `journal/catch-up-under-lanes.md`.

use std::collections::BTreeSet;

use tiercert_types::{Height, ValidatorIndex};

use super::{history::HistoryFetcher, transfers::MAX_REQUEST_COUNT};
use crate::{
    chain::Chain,
    message::Message,
    overlay::{context::Context, outbox::Outbox, paused_peers::STRIPE_PAUSE_US},
    time::Timers,
};

/// The pause begins when the missing blocks span more than this many view timeouts, 4.5 s by default. It ends once none is
/// missing, or after one view timeout with at most half of that, since a large block may arrive only after the next.
const MISSING_VIEW_COUNT: u64 = 3;
/// For this many view timeouts after a pause, a repair would duplicate a stored block or a late stripe.
const UNREPAIRED_VIEW_COUNT: u64 = 2;
/// Between these numbers of view timeouts after a pause, a smaller lag begins another.
const RETRY_VIEW_COUNT: u64 = 5;
const RESUMPTION_VIEW_COUNT: u64 = 8;
/// The relays of a host keep their stripes while they lack at most this many backlogs, 16 s by default.
const MAX_RELAY_BACKLOG_COUNT: u64 = 4;

/// Times are monotonic.
#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Inactive,
    Paused {
        end_at_us: u64,
    },
    Resuming {
        started_at_us: u64,
    },
}

#[derive(Default)]
pub struct StripePause {
    phase: Phase,
    /// Whether other validators of this host get their stripes through this one.
    is_host_relay: bool,
    /// Whether the last resumption fell far behind with a single request, so that one path may be the bottleneck.
    needs_parallel_requests: bool,
    /// The highest saved height, and the monotonic time of its certificate.
    saved: (Height, u64),
    paused_peers: BTreeSet<ValidatorIndex>,
    /// The monotonic time at which those are asked again.
    renew_at_us: u64,
}

fn is_host_relay(context: &Context) -> bool {
    let (index, topology) = (context.config.index, &context.config.topology);
    let cell = topology.get_cell(index);
    topology.is_host_cell(cell)
        && context.get_current_roles().relays.get_cell_repairers(cell).contains(&index)
}

impl StripePause {
    pub fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Paused { .. })
    }

    /// Whether the peers are asked to send no stripes. A relay of a host keeps them: otherwise no member of a lagging host
    /// could return to the stripes before the last of its relays had.
    fn is_withholding(&self) -> bool {
        self.is_active() && !self.is_host_relay
    }

    /// Whether a pause has just ended. The link may then be overloaded, so that stripes are late without being lost.
    pub fn is_resuming(&self) -> bool {
        matches!(self.phase, Phase::Resuming { .. })
    }

    /// A single request leaves the link to the resumed stripes.
    pub fn get_max_request_count(&self) -> usize {
        match self.phase {
            Phase::Resuming { .. } if !self.needs_parallel_requests => 1,
            _ => MAX_REQUEST_COUNT,
        }
    }

    /// Notes that `sender` has sent stripes. Only such peers are asked, so that no further connection is needed.
    pub fn record_stripes(&mut self, sender: ValidatorIndex, outbox: &mut Outbox) {
        if self.is_withholding() && self.paused_peers.insert(sender) {
            outbox.send([sender], Message::StripePause { is_paused: true });
        }
    }

    fn update_phase(
        &mut self,
        history: &HistoryFetcher,
        chain: &Chain,
        context: &Context,
        timers: &mut Timers,
    ) {
        let (now_us, view_us) = (context.now.monotonic_us, context.timeouts.view_us);
        let max_count = (MISSING_VIEW_COUNT * view_us / context.timeouts.block_interval_us)
            .max(chain.get_windows().get_max_backlog()) as usize;
        let heights = (chain.get_full_height() + 1).iter_through(chain.get_highest_saved());
        let missing_count =
            heights.filter(|&height| history.lacks(height, chain)).take(max_count + 1).count();
        let paused = Phase::Paused { end_at_us: now_us + view_us };
        match self.phase {
            Phase::Inactive if missing_count > max_count => self.phase = paused,
            Phase::Paused { .. } if missing_count > max_count / 2 => self.phase = paused,
            Phase::Paused { end_at_us } if missing_count == 0 || timers.poll(end_at_us) => {
                self.phase = Phase::Resuming { started_at_us: now_us }
            }
            Phase::Resuming { started_at_us } => {
                let view_count = (now_us - started_at_us) / view_us;
                if missing_count > max_count {
                    (self.phase, self.needs_parallel_requests) = (paused, !self.needs_parallel_requests);
                } else if view_count >= RESUMPTION_VIEW_COUNT {
                    (self.phase, self.needs_parallel_requests) = (Phase::Inactive, false);
                } else if view_count >= RETRY_VIEW_COUNT
                    && missing_count > 0
                    && chain.get_windows().is_lagging()
                {
                    (self.phase, self.needs_parallel_requests) = (paused, false);
                }
            }
            Phase::Inactive | Phase::Paused { .. } => {}
        }
    }

    pub fn poll(
        &mut self,
        is_link_slow: bool,
        history: &HistoryFetcher,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.update_phase(history, chain, context, &mut outbox.timers);
        if chain.get_highest_saved() > self.saved.0 {
            self.saved = (chain.get_highest_saved(), context.now.monotonic_us);
        }
        if let Phase::Resuming { started_at_us } = self.phase {
            // Without new blocks, the quorum may be waiting for this validator's vote.
            let view_us = context.timeouts.view_us;
            outbox.batch_pulls_at_us = (started_at_us + UNREPAIRED_VIEW_COUNT * view_us)
                .min(self.saved.1 + context.timeouts.get_overdue_us());
        }
        let max_relay_lag = MAX_RELAY_BACKLOG_COUNT * chain.get_windows().get_max_backlog();
        self.is_host_relay = self.is_active()
            && !is_link_slow
            && chain.get_highest_saved() <= chain.get_full_height() + max_relay_lag
            && is_host_relay(context);
        if !self.is_withholding() {
            if !self.paused_peers.is_empty() {
                outbox
                    .send(std::mem::take(&mut self.paused_peers), Message::StripePause { is_paused: false });
            }
        } else if outbox.timers.poll(self.renew_at_us) {
            self.renew_at_us = outbox.timers.start(STRIPE_PAUSE_US / 3);
            outbox.send(self.paused_peers.iter().copied(), Message::StripePause { is_paused: true });
        }
    }
}
