//! Evidence, without any wall clock, that the latest blocks are recent.
//!
//! ```text
//! nonce   validator -> combiner of its shard -> proposer, which puts the Merkle root of all into its block
//! path    proposer -> combiner -> validator
//! ```
//!
//! A block whose `nonce_root` covers a nonce of this process was built after that nonce was issued, and so were its
//! descendants and all votes for them. Gatherers and proposers can only omit a nonce, which causes a refusal.
//! At long intervals the next block would come too late, so a survey then asks the voters for the age of their votes.
//! See `journal/bug-k1-stale-ready-after-clock-correction.md`.

mod gatherer;
mod receipts;

use tiercert_types::{Block, Hash, Height, ValidatorIndex, View};

use self::{
    gatherer::{NonceSet, SenderTree, ShardGatherer},
    receipts::Receipts,
};
use crate::{
    chain::Chain,
    message::{Hop, Message, NoncePath},
    overlay::{context::Context, outbox::Outbox, roles::LARGE_SET_SIZE, routes::Route},
    recovery::list_witnesses,
    time::Timers,
    timeouts::MAX_UNHEDGED_INTERVAL_US,
};

/// The number of rotating peers that get a nonce which must not miss the next block.
const HEDGE_COUNT: usize = 2;
/// In a smaller shard, they are any witnesses, and the validator also sends the nonce to the proposers itself.
const MIN_HEDGED_SHARD_SIZE: usize = 8;
/// With an interval above [`MAX_UNHEDGED_INTERVAL_US`], another nonce leaves this much earlier, for a proposer that is early or hard to reach.
const EARLY_NONCE_US: u64 = 600_000;
/// If the next block is at most this much later, the nonces in the votes of the last view are recent enough.
const MAX_IDLE_US: u64 = 250_000;

#[derive(Default)]
pub struct Freshness {
    pub gatherer: ShardGatherer,
    /// The roots of the gatherers, for this validator's next block.
    roots: NonceSet,
    /// The tree of this validator's last block, until its paths are sent.
    sealed_tree: Option<SenderTree>,
    receipts: Receipts,
    view: View,
    /// The time of the slot for which the last nonce was scheduled.
    slot_ms: u64,
    /// When that view and the two before it were entered.
    entered_at_us: [u64; 3],
    /// The route of the nonce that the present view needs apart from the votes.
    request: Option<NonceRoute>,
    /// By how much that nonce precedes the last one of the view.
    early_us: u64,
    /// When the last final block was delivered.
    final_at_us: u64,
}

#[derive(Clone, Copy)]
enum NonceRoute {
    Combiners,
    Hedged,
}

/// Whether the host is slow, and the slot that follows the latest block's by `offset` begins within one message delay.
fn is_slot_due_on_slow_host(offset: u64, chain: &Chain, context: &Context) -> bool {
    let slot_ms = context.config.slots.get_time_ms(chain.get_latest().block.header.slot + offset);
    context.timeouts.is_host_slow()
        && context.get_cluster_time().to_monotonic_us(slot_ms)
            < context.get_deadline_us(context.timeouts.delay_us)
}

impl Freshness {
    /// Drops the nonces of peers, whose indices end with their epoch.
    pub fn enter_epoch(self) -> Self {
        let (gatherer, roots, sealed_tree) = Default::default();
        Self { gatherer, roots, sealed_tree, view: View::ZERO, ..self }
    }

    /// Whether a final block covers a nonce of this process, which therefore started before that block was built.
    pub fn is_own_nonce_final(&self) -> bool {
        self.receipts.is_own_nonce_final
    }

    pub fn handle_nonce(&mut self, sender: ValidatorIndex, nonce: Hash, hop: Hop, context: &Context) {
        match hop {
            Hop::Shard | Hop::Region => self.gatherer.handle_request(sender, nonce, context),
            Hop::Direct => _ = self.roots.insert(sender, nonce, context),
        }
    }

    pub fn handle_path(
        &mut self,
        sender: ValidatorIndex,
        path: &NoncePath,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let nonce = context.nonce_relay.borrow_mut().insert_path(sender.as_usize(), path);
        match context.nonce_key.get_issue_time_us(&nonce) {
            Some(issued_at_us) => self.receipts.insert(sender, path.compute_root(), issued_at_us, context),
            None => self.gatherer.handle_path(sender, path, outbox),
        }
    }

    /// Returns the `nonce_root` of this validator's next block. In a large set, [`Freshness::poll`] sends its many paths
    /// after that block. In a small one they precede it, with which validators behind a router are ready more often.
    pub fn seal_root(&mut self, context: &Context, outbox: &mut Outbox) -> Hash {
        let tree = self.roots.build_tree(context);
        self.receipts.insert(context.config.index, tree.get_root(), context.now.monotonic_us, context);
        self.roots = NonceSet::default();
        let root = self.sealed_tree.insert(tree).get_root();
        if context.config.validator_count < LARGE_SET_SIZE {
            self.send_sealed_paths(outbox);
        }
        root
    }

    fn send_sealed_paths(&mut self, outbox: &mut Outbox) {
        if let Some(tree) = self.sealed_tree.take() {
            tree.send_paths(&NoncePath::default(), outbox);
        }
    }

    /// Must see every block that is delivered at the preliminary level.
    pub fn record_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        self.receipts.record_final(block, chain, context);
        if let Some(metadata) = context.config.schedule.decode_metadata(&block.metadata) {
            context.nonce_relay.borrow_mut().record_final(block.header.get_height(), metadata.nonce_root);
        }
        self.final_at_us = context.now.monotonic_us;
    }

    /// See [`Receipts::record_recent_view`].
    pub fn record_recent_view(&mut self, (view, time_us): (View, u64)) {
        self.receipts.record_recent_view(view, time_us);
    }

    /// Whether the last final block has missed this validator's nonces, and a survey can still show that it is recent.
    pub fn needs_survey(&self, chain: &Chain, context: &Context, timers: &mut Timers) -> bool {
        let (timeouts, height) = (&context.timeouts, chain.get_preliminary_height());
        let max_age_us = timeouts.get_vote_age_us();
        height > Height::ZERO
            && self
                .get_fresh_time_us(height, chain)
                .is_some_and(|time_us| time_us + max_age_us < self.final_at_us)
            && timers.poll(self.final_at_us + timeouts.local_us)
            && !timers.poll(self.final_at_us + max_age_us)
    }

    /// See [`Receipts::get_fresh_time_us`].
    pub fn get_fresh_time_us(&self, height: Height, chain: &Chain) -> Option<u64> {
        self.receipts.get_fresh_time_us(height, chain)
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.send_sealed_paths(outbox);
        self.receipts.update_child(chain, context);
        let (timeouts, now_us) = (&context.timeouts, context.now.monotonic_us);
        let slot_ms = context.config.slots.get_time_ms(chain.get_latest().block.header.slot + 1);
        let due_at_us =
            context.get_cluster_time().to_monotonic_us(slot_ms).saturating_sub(timeouts.nonce_lead_us);
        // A prepare proof can arrive before its block, which then moves the next slot.
        let is_new_slot = std::mem::replace(&mut self.slot_ms, slot_ms) != slot_ms;
        let is_long = timeouts.block_interval_us > MAX_UNHEDGED_INTERVAL_US;
        if std::mem::replace(&mut self.view, chain.get_view()) != self.view || (is_new_slot && is_long) {
            // On a slow host, finality lags by more than a view, which another nonce would not change.
            let fresh_at_us = match timeouts.is_host_slow() {
                true => self.receipts.find_covered_time_us(chain, context),
                false => self.get_fresh_time_us(chain.get_preliminary_height(), chain),
            };
            // A nonce that is older than that, and than the last two views, has missed the block that has just been prepared.
            let max_age_us = timeouts.nonce_lead_us + 2 * MAX_IDLE_US + timeouts.hedge_us / 2;
            // A late proposer waits for no shard beyond the quorum, so their nonces take one more view on any route.
            let view_count = if is_slot_due_on_slow_host(1, chain, context) { 2 } else { 1 };
            let min_time_us = self.entered_at_us[view_count].min(now_us.saturating_sub(max_age_us));
            self.entered_at_us = [now_us, self.entered_at_us[0], self.entered_at_us[1]];
            self.early_us = if is_long { EARLY_NONCE_US } else { 0 };
            self.request = if chain.get_windows().is_far_behind() {
                None
            } else if fresh_at_us.is_none_or(|time_us| time_us < min_time_us) || is_long {
                Some(NonceRoute::Hedged)
            } else {
                (due_at_us > now_us + MAX_IDLE_US).then_some(NonceRoute::Combiners)
            };
        }
        if let Some(route) =
            self.request.take_if(|_| outbox.timers.poll(due_at_us.saturating_sub(self.early_us)))
        {
            if std::mem::take(&mut self.early_us) > 0 && !outbox.timers.poll(due_at_us) {
                self.request = Some(route);
            }
            self.send_nonce(route, context, outbox);
        }
    }

    /// Sends the nonce that a withheld vote would have carried.
    pub fn send_vote_nonce(&self, context: &Context, outbox: &mut Outbox) {
        self.send_nonce(NonceRoute::Hedged, context, outbox);
    }

    fn send_nonce(&self, route: NonceRoute, context: &Context, outbox: &mut Outbox) {
        let (nonce, gatherers) = (context.issue_nonce(), self.select_gatherers(route, context));
        let (members, others): (Vec<_>, Vec<_>) =
            gatherers.into_iter().partition(|&peer| context.config.is_shard_member(peer));
        outbox.send(members, Message::Nonce { nonce, hop: Hop::Shard });
        outbox.send(others, Message::Nonce { nonce, hop: Hop::Region });
    }

    /// All members of a large shard select the same ones, so that few validators connect to the proposers.
    fn select_gatherers(&self, route: NonceRoute, context: &Context) -> Vec<ValidatorIndex> {
        let (config, roles) = (&context.config, context.get_current_roles());
        if let NonceRoute::Combiners = route {
            let (combiners, count) = Route::Combiner.list_candidates(&roles, context);
            return context.select(&combiners, 0, count);
        }
        let (mut candidates, mut gatherers) = (config.get_shard_members().to_vec(), Vec::new());
        candidates.retain(|&member| roles.active.contains(member));
        if candidates.len() < MIN_HEDGED_SHARD_SIZE {
            // Its own link to the proposer may be down.
            (candidates, gatherers) = (list_witnesses(config), vec![config.index]);
            candidates.retain(|&witness| roles.active.contains(witness));
        }
        if !candidates.is_empty() {
            let start = HEDGE_COUNT * (self.view.0 as usize % candidates.len());
            gatherers.extend(context.select(&candidates, start, HEDGE_COUNT));
        }
        gatherers
    }
}
