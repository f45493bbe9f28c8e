//! Joins the nonces of a shard for the next proposers, and returns each member's path.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiercert_types::{Hash, Statement, ValidatorIndex, View};

use super::{MAX_UNHEDGED_INTERVAL_US, is_slot_due_on_slow_host};
use crate::{
    chain::Chain,
    message::{Hop, Message, NoncePath},
    nonce::NonceTree,
    overlay::{context::Context, outbox::Outbox},
};

/// The most trees whose paths are awaited.
const MAX_TREE_COUNT: usize = 32;
/// The most senders for which a validator gathers, unless they are of its shard.
const MAX_SENDER_COUNT: usize = 96;
/// Between two trees that are sent on request.
const MIN_REQUEST_INTERVAL_US: u64 = 100_000;

/// The latest nonce of each sender, with its time of arrival.
#[derive(Default)]
pub struct NonceSet(BTreeMap<ValidatorIndex, (Hash, u64)>);

/// A Merkle tree with the sender of each leaf.
pub struct SenderTree {
    senders: Vec<ValidatorIndex>,
    tree: NonceTree,
}

impl NonceSet {
    /// Returns whether `sender` is new.
    pub fn insert(&mut self, sender: ValidatorIndex, nonce: Hash, context: &Context) -> bool {
        self.0.insert(sender, (nonce, context.now.monotonic_us)).is_none()
    }

    /// Drops the nonces that are too old to make their senders ready. The last leaf is a new nonce of this validator.
    pub fn build_tree(&mut self, context: &Context) -> SenderTree {
        let now_us = context.now.monotonic_us;
        self.0.retain(|_, (_, arrived_at_us)| now_us < *arrived_at_us + context.timeouts.staleness_us);
        let nonces = self.0.values().map(|&(nonce, _)| nonce);
        let tree = NonceTree::new(nonces, context.nonce_key.issue_nonce(now_us));
        SenderTree { senders: self.0.keys().copied().collect(), tree }
    }
}

impl SenderTree {
    pub fn get_root(&self) -> Hash {
        self.tree.get_root()
    }

    /// `upper` is the path of this tree's root.
    pub fn send_paths(&self, upper: &NoncePath, outbox: &mut Outbox) {
        for (index, &sender) in self.senders.iter().enumerate() {
            outbox.send([sender], Message::NoncePath(self.tree.build_path(index, upper)));
        }
    }
}

#[derive(Default)]
pub struct ShardGatherer {
    nonces: NonceSet,
    /// The latest first, each with the proposers and relays that may still return one path for it.
    trees: VecDeque<(SenderTree, Vec<ValidatorIndex>)>,
    /// The view of the last prepare or skip vote that caused a tree, and whether that was a skip vote.
    round: (View, bool),
    /// The members whose vote of that round has arrived.
    voters: BTreeSet<ValidatorIndex>,
    send_at_us: Option<u64>,
    sent_at_us: u64,
    /// Whether a member has sent a nonce without a vote since the last tree.
    is_requested: bool,
    /// Whether that was a member of this shard. Only such a tree is relayed, so that none circles.
    is_requested_locally: bool,
}

impl ShardGatherer {
    fn schedule_tree(&mut self, time_us: u64) {
        self.send_at_us = Some(self.send_at_us.unwrap_or(u64::MAX).min(time_us));
    }

    /// Takes the `nonce` that accompanies a vote of the shard member `sender`.
    /// A tree leaves with each round of prepare or skip votes, and so reaches the next proposer before their proof.
    pub fn handle_vote(
        &mut self,
        (sender, nonce): (ValidatorIndex, Hash),
        statement: &Statement,
        chain: &Chain,
        context: &Context,
    ) {
        let (timeouts, view) = (&context.timeouts, chain.get_view());
        let round = (view, matches!(statement, Statement::Skip { .. }));
        // In a slow view, late and repeated votes have newer nonces.
        let is_outdated = self.sent_at_us + timeouts.hedge_us * 2 / 3 < context.now.monotonic_us;
        let is_new_round = statement.get_view() == Some(view) && (round > self.round || is_outdated);
        if is_new_round && round > self.round {
            (self.round, self.voters) = (round, BTreeSet::new());
        }
        // A shard that the quorum does not need may cast only commit and store votes.
        let is_idle = view > self.round.0 + 1;
        if is_idle {
            self.round = (view - 1, false);
        }
        if self.nonces.insert(sender, nonce, context) | is_new_round | is_idle {
            self.schedule_tree(context.get_deadline_us(timeouts.batch_us));
        }
        // The sum of a complete shard leaves without waiting for `batch_us`, so the tree must too.
        if statement.get_view() == Some(view) && round == self.round && self.voters.insert(sender) {
            let roles = context.get_current_roles();
            let is_awaited = |&member| !self.voters.contains(&member) && context.is_expected(member, &roles);
            if self.send_at_us.is_some() && !context.config.get_shard_members().iter().any(is_awaited) {
                self.schedule_tree(context.now.monotonic_us);
            }
        }
    }

    pub fn handle_request(&mut self, sender: ValidatorIndex, nonce: Hash, context: &Context) {
        if self.nonces.0.len() >= MAX_SENDER_COUNT && !context.config.is_shard_member(sender) {
            return;
        }
        self.nonces.insert(sender, nonce, context);
        let due_at_us = context.get_deadline_us(context.timeouts.batch_us);
        self.schedule_tree(due_at_us.max(self.sent_at_us + MIN_REQUEST_INTERVAL_US));
        self.is_requested = true;
        self.is_requested_locally |= context.config.is_shard_member(sender);
    }

    /// Passes `path` on unverified, once for each proposer that was sent its tree.
    pub fn handle_path(&mut self, sender: ValidatorIndex, path: &NoncePath, outbox: &mut Outbox) {
        if let Some((tree, proposers)) = self.trees.iter_mut().find(|(tree, _)| tree.tree.can_continue(path))
            && let Some(index) = proposers.iter().position(|&proposer| proposer == sender)
        {
            // A relay that is also a proposer returns two.
            proposers.swap_remove(index);
            tree.send_paths(path, outbox);
        }
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        if self.send_at_us.take_if(|time_us| outbox.timers.poll(*time_us)).is_none() {
            return;
        }
        let (timeouts, view) = (&context.timeouts, chain.get_view());
        // The other regions may be several views ahead when the tree arrives.
        let lead_count = (2 * timeouts.delay_us).div_ceil(timeouts.block_interval_us);
        // The next proposer may be silent, or seal on a skip proof that has overtaken this tree.
        // With slow syncs, so may a prepare proof, and no member can afford to miss two blocks.
        // In a late view, the next proposer seals as soon as it has the proof, and so before a handshake with it ends.
        let is_next_doubtful = self.round.1
            || is_slot_due_on_slow_host(2, chain, context)
            || timeouts.get_group_commit_wait_us() > 0
            || context.failures.is_avoided(chain.get_proposer(view + 1));
        let offsets = match std::mem::take(&mut self.is_requested) {
            true => vec![0, 1, 2, 1 + lead_count],
            false if self.round.0 == view && is_next_doubtful => vec![1, 2, lead_count],
            false if self.round.0 == view => vec![1, lead_count],
            false => vec![0, 1, lead_count],
        };
        let mut proposers =
            Vec::from_iter(offsets.into_iter().map(|offset| chain.get_proposer(view + offset)));
        let mut seen = BTreeSet::new();
        proposers.retain(|&proposer| seen.insert(proposer));
        let tree = self.nonces.build_tree(context);
        outbox.send(proposers.iter().copied(), Message::Nonce { nonce: tree.get_root(), hop: Hop::Direct });
        // The link from this region to a proposer's may be down, and the next block comes too late to make up for it.
        if std::mem::take(&mut self.is_requested_locally)
            && timeouts.block_interval_us > MAX_UNHEDGED_INTERVAL_US
        {
            let roles = context.get_current_roles();
            let others = (0..roles.regions.len()).filter(|&region| region != context.config.region);
            let relays = Vec::from_iter(
                others.flat_map(|region| context.select(&roles.regions[region].aggregators, 0, 1)),
            );
            outbox.send(relays.iter().copied(), Message::Nonce { nonce: tree.get_root(), hop: Hop::Region });
            proposers.extend(relays);
        }
        self.trees.truncate(MAX_TREE_COUNT - 1);
        self.trees.push_front((tree, proposers));
        self.sent_at_us = context.now.monotonic_us;
    }
}
