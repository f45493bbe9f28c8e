//! Orders the validators of one host that catch up together into a binary tree, so that a block enters the host once.
//!
//! Only the root fetches from other hosts. Each validator derives the tree from the queries that it hears, and nobody
//! agrees on it. Whoever gains nothing on the chain in a term, or too little in two, takes another root, by the clock that they share.
//! Each change doubles the term, because the new root's blocks wait behind those of the old one. See `journal/catch-up.md`.
//!
//! Members whose terms ended differently use different orders, so their parents can form a cycle. Each query names its
//! sender's parent, and the member of a cycle with the lowest index acts as its root.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{Hash, Height, ValidatorIndex};

use crate::{overlay::context::Context, repair_waits::get_fetch_us};

/// Each validator serves this many others, within its budget for transfers.
const FAN_OUT: usize = 2;
/// Nobody waits for a validator that is more heights behind it.
const MAX_PARENT_LAG: u64 = 16;
/// A term is doubled at most this many times.
const MAX_BACKOFF_LEVEL: u32 = 3;
/// A term suffices if the lag shrinks by one part in this many.
const LAG_DIVISOR: u64 = 4;
/// It also suffices if the validator gains as many heights as the chain adds, and fetches at least this rate.
const MIN_BYTES_PER_US: u64 = 1;

pub fn get_query_interval_us(context: &Context) -> u64 {
    3 * get_fetch_us(context)
}

/// How far a catch-up has come.
#[derive(Clone, Copy)]
pub struct Position {
    pub full_height: Height,
    pub target_height: Height,
    /// The size of all blocks that this process has fetched.
    pub received_bytes: u64,
}

impl Position {
    fn get_lag(self) -> u64 {
        self.target_height.distance_from(self.full_height)
    }

    /// Whether the gain since `initial` is worth keeping the root for. Any lower demand would let a faulty validator
    /// prolong the catch-up of its host at will.
    fn has_sufficient_gain(self, initial: Self, elapsed_us: u64) -> bool {
        let gain = initial.get_lag().saturating_sub(self.get_lag());
        gain >= initial.get_lag().div_ceil(LAG_DIVISOR)
            || (gain >= self.target_height.distance_from(initial.target_height)
                && self.received_bytes - initial.received_bytes >= MIN_BYTES_PER_US * elapsed_us)
    }
}

/// Returns the validator of this host to ask for an unstored block, unless this one should ask other hosts. With each
/// `attempt`, one more member of the cell does that.
pub fn select_host_source(block_hash: Hash, attempt: u32, context: &Context) -> Option<ValidatorIndex> {
    let (config, attempt) = (&context.config, attempt as usize);
    let sources =
        context.select(config.get_cell_members(), block_hash.0[0].into(), attempt.saturating_add(1));
    let is_usable = !context.is_host_silent() && sources.iter().all(|&peer| config.shares_host(peer));
    is_usable.then(|| sources[attempt / 2])
}

struct Member {
    needed_height: Height,
    heard_at_us: u64,
    parent: Option<ValidatorIndex>,
}

impl Member {
    fn is_current(&self, context: &Context) -> bool {
        context.now.monotonic_us < self.heard_at_us + 3 * get_query_interval_us(context)
    }
}

/// The term of the wall clock in which the gain on the chain is being measured.
struct Term {
    /// The wall time at which it began for all members.
    boundary_us: u64,
    started_at_us: u64,
    initial: Position,
}

#[derive(Default)]
pub struct HostTree {
    /// The other members of the cell that are catching up.
    members: BTreeMap<ValidatorIndex, Member>,
    /// The position in the cell at which the order begins.
    offset: usize,
    backoff_level: u32,
    /// Whether the last term brought too little gain. The first one of a root may, since its requests start small.
    was_slow: bool,
    /// Both are set while this validator catches up.
    started_at_us: Option<u64>,
    term: Option<Term>,
}

impl HostTree {
    pub fn record_member(
        &mut self,
        peer: ValidatorIndex,
        needed_height: Height,
        parent: Option<ValidatorIndex>,
        context: &Context,
    ) {
        self.members.insert(peer, Member { needed_height, heard_at_us: context.now.monotonic_us, parent });
    }

    /// A parent can gain more than `MAX_PARENT_LAG` heights between two queries, and so seem to be behind its child.
    pub fn record_stored_height(&mut self, peer: ValidatorIndex, height: Height) {
        if let Some(member) = self.members.get_mut(&peer) {
            member.needed_height = member.needed_height.max(height.saturating_add(1));
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.term.is_some()
    }

    /// Whether two terms have brought too little gain on the chain, so that the sources on this host do not suffice.
    pub fn is_too_slow(&self) -> bool {
        self.backoff_level >= 2
    }

    pub fn end_catch_up(&mut self) {
        (self.term, self.offset, self.backoff_level, self.was_slow) = (None, 0, 0, false);
        self.started_at_us = None;
    }

    pub fn record_position(&mut self, position: Position, context: &Context) {
        let (now, base_us) = (context.now, context.timeouts.fallback_term_us);
        let get_boundary_us = |level: u32| now.wall_us - now.wall_us % (base_us << level);
        // The first answers share the link, so the lowest block may be the last one to arrive.
        let earliest_end_us = *self.started_at_us.get_or_insert(now.monotonic_us) + base_us;
        let is_over = |term: &mut Term| {
            term.boundary_us != get_boundary_us(self.backoff_level)
                && now.monotonic_us
                    >= earliest_end_us.max(term.started_at_us + (base_us << self.backoff_level) / 2)
        };
        let needs_new_root = self.term.take_if(is_over).is_some_and(|term| {
            let is_slow = !position.has_sufficient_gain(term.initial, now.monotonic_us - term.started_at_us);
            let was_slow = std::mem::replace(&mut self.was_slow, is_slow);
            is_slow && (was_slow || position.get_lag() >= term.initial.get_lag())
        });
        if needs_new_root {
            self.was_slow = false;
            self.offset =
                ChaCha8Rng::seed_from_u64(get_boundary_us(self.backoff_level)).random::<u32>() as usize;
            self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
        }
        let boundary_us = get_boundary_us(self.backoff_level);
        self.term.get_or_insert(Term { boundary_us, started_at_us: now.monotonic_us, initial: position });
    }

    /// Returns `None` for the root.
    pub fn find_parent(
        &self,
        needed_height: Height,
        excluded: &BTreeSet<ValidatorIndex>,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let (config, cell) = (&context.config, context.config.get_cell_members());
        let order = cell.iter().copied().cycle().skip(self.offset % cell.len());
        let is_candidate = |peer: &ValidatorIndex| {
            !excluded.contains(peer)
                && self.members.get(peer).is_some_and(|member| {
                    member.is_current(context)
                        && member.needed_height.saturating_add(MAX_PARENT_LAG) >= needed_height
                })
        };
        let predecessors =
            Vec::from_iter(order.take_while(|&peer| peer != config.index).filter(is_candidate));
        let parent = predecessors[predecessors.len().checked_sub(1)? / FAN_OUT];
        (!self.is_cycle_root(parent, context)).then_some(parent)
    }

    /// Whether `parent` leads back to this validator, through members with higher indices only.
    fn is_cycle_root(&self, parent: ValidatorIndex, context: &Context) -> bool {
        let ancestors = std::iter::successors(Some(parent), |peer| {
            self.members.get(peer).filter(|member| member.is_current(context))?.parent
        });
        let index = context.config.index;
        ancestors.take(self.members.len() + 1).find(|&peer| peer <= index) == Some(index)
    }

    /// Iterates over the children that wait for a height up to `height`, each with that height.
    pub fn iter_waiting_children(
        &mut self,
        height: Height,
        context: &Context,
    ) -> impl Iterator<Item = (ValidatorIndex, &mut Height)> {
        self.members.retain(|_, member| member.is_current(context));
        let members = self.members.iter_mut();
        let parent = Some(context.config.index);
        let children =
            members.filter(move |(_, member)| member.parent == parent && member.needed_height <= height);
        children.map(|(&peer, member)| (peer, &mut member.needed_height))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::config::Config;

    /// Each member has another `offset`, as after terms that ended differently, and hears each query at once.
    #[test]
    fn every_member_reaches_a_root_whatever_the_offsets_are() {
        const MEMBER_COUNT: usize = 12;
        let contexts = Vec::from_iter(ValidatorIndex::iter_all(MEMBER_COUNT).map(|index| {
            let config = Arc::into_inner(Config::for_test(MEMBER_COUNT)).expect("it has one owner");
            Context::new(Arc::new(Config { index, ..config }), 0)
        }));
        for seed in 0..100 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut trees = [(); MEMBER_COUNT]
                .map(|()| HostTree { offset: rng.random_range(0..MEMBER_COUNT), ..HostTree::default() });
            let mut parents = [None; MEMBER_COUNT];
            // The members first learn of each other. A choice depends only on higher indices, so each round settles one more.
            for sender in ValidatorIndex::iter_all(MEMBER_COUNT).collect::<Vec<_>>().repeat(1 + MEMBER_COUNT)
            {
                let index = sender.as_usize();
                parents[index] = trees[index].find_parent(Height(1), &BTreeSet::new(), &contexts[index]);
                for (tree, context) in
                    trees.iter_mut().zip(&contexts).filter(|(_, context)| context.config.index != sender)
                {
                    tree.record_member(sender, Height(1), parents[index], context);
                }
            }
            for parent in parents {
                let mut ancestors = std::iter::successors(parent, |peer| parents[peer.as_usize()]);
                assert!(ancestors.nth(MEMBER_COUNT).is_none(), "seed {seed} has a cycle: {parents:?}");
            }
        }
    }
}
