//! Asks the peers to send no stripes while many stored blocks are missing.
//!
//! The validator could not keep the live blocks until it reaches them, so it would receive each twice, and once with
//! parity. With the pause, any link that exceeds the load suffices for a catch-up. See `journal/catch-up-under-lanes.md`.

use std::collections::BTreeSet;

use tiercert_types::ValidatorIndex;

use super::history::HistoryFetcher;
use crate::{
    chain::Chain,
    message::Message,
    overlay::{context::Context, outbox::Outbox, paused_peers::STRIPE_PAUSE_US},
};

/// The pause begins when the missing blocks span more than this many view timeouts, 4.5 s by default. It ends at half of
/// that, which still exceeds the age of the latest block that a request can fetch.
const MISSING_VIEW_COUNT: u64 = 3;

#[derive(Default)]
pub struct StripePause {
    is_active: bool,
    paused_peers: BTreeSet<ValidatorIndex>,
    /// The monotonic time at which those are asked again.
    renew_at_us: u64,
}

impl StripePause {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Notes that `sender` has sent stripes. Only such peers are asked, so that no further connection is needed.
    pub fn record_stripes(&mut self, sender: ValidatorIndex, outbox: &mut Outbox) {
        if self.is_active && self.paused_peers.insert(sender) {
            outbox.send([sender], Message::StripePause { is_paused: true });
        }
    }

    pub fn poll(&mut self, history: &HistoryFetcher, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let timeouts = &context.timeouts;
        let max_count = (MISSING_VIEW_COUNT * timeouts.view_us / timeouts.block_interval_us)
            .max(chain.get_windows().get_max_backlog())
            / if self.is_active { 2 } else { 1 };
        let heights = (chain.get_full_height() + 1).iter_through(chain.get_highest_saved());
        self.is_active =
            heights.filter(|&height| history.lacks(height, chain)).nth(max_count as usize).is_some();
        if !self.is_active {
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
