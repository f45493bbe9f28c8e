//! Orders the validators of one host that catch up together into a binary tree, so that a block enters the host once.
//!
//! Only the root fetches from other hosts. Each validator derives the tree from the queries that it hears, and nobody
//! agrees on it. Whoever gains nothing on the chain for a whole term takes another root, by the clock that they share.
//! Each change doubles the term, because the new root's blocks wait behind those of the old one. See `journal/catch-up.md`.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{Hash, Height, ValidatorIndex};

use crate::overlay::context::Context;

/// Each validator serves this many others, within its budget for transfers.
const FAN_OUT: usize = 2;
/// Nobody waits for a validator that is more heights behind it.
const MAX_PARENT_LAG: u64 = 16;
/// A term is doubled at most this many times.
const MAX_BACKOFF_LEVEL: u32 = 3;

/// Returns the validator of this host to ask for an unstored block, unless this one should ask other hosts. With each
/// `attempt`, one more member of the cell does that.
pub fn select_host_source(block_hash: Hash, attempt: u32, context: &Context) -> Option<ValidatorIndex> {
    let (config, attempt) = (&context.config, attempt as usize);
    let sources =
        context.select(config.get_cell_members(), block_hash.0[0].into(), attempt.saturating_add(1));
    sources.iter().all(|&peer| config.shares_host(peer)).then(|| sources[attempt / 2])
}

struct Member {
    needed_height: Height,
    expires_at_us: u64,
    is_child: bool,
}

/// The term of the wall clock in which the gain on the chain is being measured.
struct Term {
    /// The wall time at which it began for all members.
    boundary_us: u64,
    started_at_us: u64,
    initial_lag: u64,
}

#[derive(Default)]
pub struct HostTree {
    /// The other members of the cell that are catching up.
    members: BTreeMap<ValidatorIndex, Member>,
    /// The position in the cell at which the order begins.
    offset: usize,
    backoff_level: u32,
    /// Set while this validator catches up.
    term: Option<Term>,
}

impl HostTree {
    pub fn record_member(
        &mut self,
        peer: ValidatorIndex,
        needed_height: Height,
        is_child: bool,
        expires_at_us: u64,
    ) {
        self.members.insert(peer, Member { needed_height, expires_at_us, is_child });
    }

    pub fn is_catching_up(&self) -> bool {
        self.term.is_some()
    }

    /// Whether two terms have brought no gain on the chain, so that the sources on this host do not suffice.
    pub fn is_too_slow(&self) -> bool {
        self.backoff_level >= 2
    }

    pub fn end_catch_up(&mut self) {
        (self.term, self.offset, self.backoff_level) = (None, 0, 0);
    }

    /// Takes the number of heights by which this validator is behind.
    pub fn record_lag(&mut self, lag: u64, context: &Context) {
        let (now, base_us) = (context.now, context.timeouts.fallback_term_us);
        let get_boundary_us = |level: u32| now.wall_us - now.wall_us % (base_us << level);
        let is_over = |term: &mut Term| {
            term.boundary_us != get_boundary_us(self.backoff_level)
                && now.monotonic_us >= term.started_at_us + (base_us << self.backoff_level) / 2
        };
        if self.term.take_if(is_over).is_some_and(|term| lag >= term.initial_lag) {
            self.offset =
                ChaCha8Rng::seed_from_u64(get_boundary_us(self.backoff_level)).random::<u32>() as usize;
            self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
        }
        let boundary_us = get_boundary_us(self.backoff_level);
        self.term.get_or_insert(Term { boundary_us, started_at_us: now.monotonic_us, initial_lag: lag });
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
                    member.expires_at_us > context.now.monotonic_us
                        && member.needed_height.saturating_add(MAX_PARENT_LAG) >= needed_height
                })
        };
        let predecessors =
            Vec::from_iter(order.take_while(|&peer| peer != config.index).filter(is_candidate));
        Some(predecessors[predecessors.len().checked_sub(1)? / FAN_OUT])
    }

    /// Iterates over the children that wait for a height up to `height`, each with that height.
    pub fn iter_waiting_children(
        &mut self,
        height: Height,
        now_us: u64,
    ) -> impl Iterator<Item = (ValidatorIndex, &mut Height)> {
        self.members.retain(|_, member| member.expires_at_us > now_us);
        let members = self.members.iter_mut();
        let children = members.filter(move |(_, member)| member.is_child && member.needed_height <= height);
        children.map(|(&peer, member)| (peer, &mut member.needed_height))
    }
}
