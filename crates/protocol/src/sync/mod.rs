//! Fetches what the chain lacks, and serves what peers lack. It needs no keys.

mod history;
mod host_tree;
mod neighbours;
mod pending;
mod repair;
mod stripe_pause;
mod transfers;

use std::ops::RangeInclusive;

use tiercert_types::{Hash, Height, Statement, ValidatorIndex};

use self::{
    history::{HistoryFetcher, RequestLimits},
    neighbours::Neighbours,
    pending::PendingFetcher,
    repair::Repair,
    stripe_pause::StripePause,
};
pub use self::{neighbours::build_announcement, pending::ViewStatus, transfers::StoredBlock};
use crate::{
    chain::Chain,
    log::Log,
    message::{MAX_ANSWER_BLOCKS, MAX_ANSWER_BYTES, Message},
    overlay::{context::Context, outbox::Outbox},
};

#[derive(Default)]
pub struct Fetcher {
    pending: PendingFetcher,
    history: HistoryFetcher,
    repair: Repair,
    pub neighbours: Neighbours,
    pub stripe_pause: StripePause,
}

impl Fetcher {
    /// Notes that `peer` supplied a new certificate for `statement`.
    pub fn record_source(&mut self, peer: ValidatorIndex, statement: &Statement, context: &Context) {
        self.pending.source = Some(peer);
        if let Some(view) = statement.get_view().filter(|_| !context.config.is_region_member(peer)) {
            self.pending.remote_source = Some((view, peer));
        }
    }

    /// Whether the stored block at `height` is worth verifying.
    pub fn needs_stored_block(&self, height: Height, chain: &Chain) -> bool {
        chain.damage.get_heights().contains(&height) || self.history.needs_block(height, chain)
    }

    /// Notes that `sender` sent a stored block for `height`, which may be unneeded or invalid.
    pub fn record_arrival(
        &mut self,
        sender: ValidatorIndex,
        height: Height,
        chain: &Chain,
        context: &Context,
    ) {
        let is_damaged = chain.damage.get_heights().contains(&height);
        if is_damaged || self.repair.transfers.is_requested_from(sender, height) {
            self.repair.transfers.record_arrival(sender, height, !is_damaged, context);
        } else {
            let is_duplicate = !self.history.lacks(height, chain);
            self.history.transfers.record_arrival(sender, height, is_duplicate, context);
        }
    }

    pub fn handle_stored_block(
        &mut self,
        sender: ValidatorIndex,
        stored: StoredBlock,
        chain: &mut Chain,
        log: &mut Log,
        context: &Context,
    ) {
        if chain.damage.get_heights().contains(&stored.1.block_id.height) {
            self.repair.transfers.record_block(sender, &stored, context);
            chain.repair_block(stored.0, &stored.1, log);
        } else {
            self.history.handle_block(sender, stored, context);
            chain.set_fetched_bytes(self.history.buffer_bytes);
        }
    }

    /// A repair ignores it, since the peer may have the same damage without knowing, which is no sign of a slow link.
    pub fn handle_acknowledgement(&mut self, sender: ValidatorIndex, from_height: Height) {
        self.history.transfers.handle_acknowledgement(sender, from_height);
    }

    /// Takes an announcement, which also refuses a request for other heights.
    pub fn handle_stored_heights(
        &mut self,
        sender: ValidatorIndex,
        heights: RangeInclusive<Height>,
        context: &Context,
    ) {
        self.history.transfers.handle_stored_heights(sender, &heights, context);
        self.repair.transfers.handle_stored_heights(sender, &heights, context);
        self.neighbours.handle_announcement(sender, heights, context);
    }

    pub fn take_next_block(&mut self, chain: &mut Chain, log: &Log) -> Option<StoredBlock> {
        let stored = self.history.take_next_block(chain, log);
        chain.set_fetched_bytes(self.history.buffer_bytes);
        stored
    }

    pub fn poll(
        &mut self,
        status: ViewStatus,
        chain: &Chain,
        log: &mut Log,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.neighbours.announce_to_children(chain, log, context, outbox);
        // A fetched copy would halve the rate that is left for the next block.
        let is_resuming = self.stripe_pause.is_resuming();
        let awaited_height = status
            .arriving_height
            .filter(|_| is_resuming || !(chain.get_windows().is_lagging() || self.stripe_pause.is_active()));
        let awaits_stripes = awaited_height.is_some();
        // The blocks below it whose stripes were paused must not wait.
        if !awaits_stripes || is_resuming {
            let limits = RequestLimits {
                max_count: self.stripe_pause.get_max_request_count(),
                max_height: awaited_height.map_or(Height::MAX, |height| height.saturating_sub(1)),
            };
            self.history.poll(self.pending.source, limits, &mut self.neighbours, chain, context, outbox);
        }
        self.stripe_pause.poll(status.is_link_slow, &self.history, chain, context, outbox);
        if log.get_syncing_bytes() < MAX_ANSWER_BYTES {
            self.repair.poll(&mut self.neighbours, chain, context, outbox);
        }
        let awaits_history = self.history.is_expecting_blocks(&self.neighbours, chain)
            || (status.is_link_slow && chain.get_highest_saved() > chain.get_preliminary_height());
        self.pending.pull_blocks(status, !(awaits_stripes || awaits_history), chain, context, outbox);
        self.pending.pull_certificates(status, chain, context, outbox)
    }
}

/// Sends the unstored block with `block_hash`, and then up to `ancestor_count` of its ancestors.
pub fn serve_blocks(
    recipient: ValidatorIndex,
    block_hash: Hash,
    ancestor_count: u32,
    chain: &Chain,
    outbox: &mut Outbox,
) {
    let branch = std::iter::successors(chain.get_block(&block_hash), |block| {
        chain.get_block(&block.header.parent_hash)
    });
    let mut sent_bytes = 0;
    for block in branch.take(1 + ancestor_count.min(MAX_ANSWER_BLOCKS) as usize) {
        if sent_bytes < MAX_ANSWER_BYTES && !chain.is_epoch_root(block) {
            sent_bytes += block.body.len();
            outbox.send([recipient], Message::Block(block.clone()));
        }
    }
}
