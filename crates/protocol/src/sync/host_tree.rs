//! Orders the validators of one host that catch up together into a binary tree, so that a block enters the host once.
//!
//! Only the root fetches from other hosts. Each validator derives the tree from the queries that it hears, and nobody
//! agrees on it. Whoever gains nothing on the chain for a whole term takes another root, by the clock that they share.
//! So a faulty root costs one term, and a slow link causes no second root. See `journal/catch-up.md`.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{Hash, Height, ValidatorIndex};

use crate::overlay::context::Context;

/// Each validator serves this many others, within its budget for transfers.
const FAN_OUT: usize = 2;
/// Nobody waits for a validator that is more heights behind it.
const MAX_PARENT_LAG: u64 = 16;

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
    number: u64,
    started_at_us: u64,
    initial_lag: u64,
}

#[derive(Default)]
pub struct HostTree {
    /// The other members of the cell that are catching up.
    members: BTreeMap<ValidatorIndex, Member>,
    /// The position in the cell at which the order begins.
    offset: usize,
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

    pub fn end_catch_up(&mut self) {
        (self.term, self.offset) = (None, 0);
    }

    /// Takes the number of heights by which this validator is behind.
    pub fn record_lag(&mut self, lag: u64, context: &Context) {
        let (term_us, now_us) = (context.timeouts.fallback_term_us, context.now.monotonic_us);
        let number = context.now.wall_us / term_us;
        let is_over = |term: &mut Term| term.number != number && now_us >= term.started_at_us + term_us / 2;
        if self.term.take_if(is_over).is_some_and(|term| lag >= term.initial_lag) {
            self.offset = number as usize;
        }
        self.term.get_or_insert(Term { number, started_at_us: now_us, initial_lag: lag });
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
