//! Finds the nearest peers that store a block: on this host if possible, and otherwise in this region.
//!
//! The signers of a saved certificate are only the fastest f+1 validators, so a host or a region often has none. Its
//! validators are asked instead. Their answers are unproven, and decide only who gets a request first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use rand::seq::SliceRandom;
use tiercert_types::{Bitmap, Height, ValidatorIndex};

use super::host_tree::{HostTree, Position, get_query_interval_us};
use crate::{
    chain::Chain,
    log::Log,
    message::{Message, QueryReason},
    overlay::{context::Context, outbox::Outbox},
    repair_waits::get_local_fetch_us,
};

/// The validators of other hosts that one query asks.
const REGION_SAMPLE_SIZE: usize = 6;

/// The nearby peers that store a certain height.
pub struct Holders {
    pub last_heights: BTreeMap<ValidatorIndex, Height>,
    /// Whether to wait for these peers, or for further ones, instead of asking a more distant one.
    pub is_exclusive: bool,
}

#[derive(Default)]
pub struct Neighbours {
    /// What the peers of this region have announced.
    stored_heights: BTreeMap<ValidatorIndex, RangeInclusive<Height>>,
    tree: HostTree,
    /// The time and the reason of the last query.
    last_query: Option<(u64, QueryReason)>,
    /// The time of the first of a series of queries, whose answers are awaited.
    first_query_at_us: Option<u64>,
}

/// The latest heights that can be read from the disk without a gap.
pub fn build_announcement<C: Clone, F, B>(chain: &Chain, log: &Log) -> Message<C, F, B> {
    Message::StoredHeights { first: chain.damage.get_first_readable_height(), last: log.get_synced_height() }
}

/// Iterates over the validators of this host that have signed a saved certificate for the missing `height`.
fn iter_host_signers(
    height: Height,
    chain: &Chain,
    context: &Context,
) -> impl Iterator<Item = ValidatorIndex> {
    // The certificate of a damaged height may be older than the same damage on the signers' disks.
    let signers =
        chain.get_holders(height).filter(|_| height > chain.get_full_height() && !context.is_host_silent());
    signers.into_iter().flat_map(Bitmap::iter_validators).filter(|&peer| context.config.shares_host(peer))
}

impl Neighbours {
    pub fn handle_query(
        &mut self,
        (sender, height, reason): (ValidatorIndex, Height, QueryReason),
        chain: &Chain,
        log: &Log,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let QueryReason::CatchUp { parent } = reason
            && context.config.shares_host(sender)
        {
            self.tree.record_member(sender, height, parent, context);
            // Otherwise the whole host would ask the root.
            if self.tree.is_catching_up() {
                return;
            }
        }
        if height <= log.get_synced_height() {
            outbox.send([sender], build_announcement(chain, log));
        }
    }

    pub fn handle_announcement(
        &mut self,
        sender: ValidatorIndex,
        heights: RangeInclusive<Height>,
        context: &Context,
    ) {
        if context.config.is_region_member(sender) {
            self.tree.record_stored_height(sender, *heights.end());
            self.stored_heights.insert(sender, heights);
        }
    }

    /// Tells the children in the host's tree of each new block, once it can be read from the disk.
    pub fn announce_to_children(
        &mut self,
        chain: &Chain,
        log: &mut Log,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let synced_height = log.get_synced_height();
        for (child, needed_height) in self.tree.iter_waiting_children(synced_height, context) {
            *needed_height = synced_height + 1;
            outbox.send([child], build_announcement(chain, log));
        }
        if !log.is_syncing()
            && self.tree.iter_waiting_children(chain.get_full_height(), context).next().is_some()
        {
            log.request_sync();
        }
    }

    pub fn is_too_slow(&self) -> bool {
        self.tree.is_too_slow()
    }

    pub fn end_catch_up(&mut self) {
        self.tree.end_catch_up();
    }

    /// Looks for holders other than the `excluded` peers, while this validator is behind.
    pub fn poll_catch_up(
        &mut self,
        position: Position,
        excluded: &BTreeSet<ValidatorIndex>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let height = chain.get_full_height() + 1;
        self.tree.record_position(position, context);
        if !has_host_signer(excluded, chain, context) {
            let parent = self.tree.find_parent(height, excluded, context);
            self.send_query(height, QueryReason::CatchUp { parent }, context, outbox);
        }
    }

    /// Looks for holders of the damaged `height`. The answers to the queries of a catch-up serve as well.
    pub fn poll_repair(&mut self, height: Height, context: &Context, outbox: &mut Outbox) {
        let due_at_us =
            self.last_query.map_or(0, |(sent_at_us, _)| sent_at_us + get_query_interval_us(context));
        if outbox.timers.poll(due_at_us) {
            self.send_query(height, QueryReason::Repair, context, outbox);
        }
        outbox.timers.poll(self.get_answer_deadline_us(context));
    }

    /// It is computed anew each time, so that it follows `local_us`.
    fn get_answer_deadline_us(&self, context: &Context) -> u64 {
        self.first_query_at_us.map_or(0, |sent_at_us| sent_at_us + 2 * get_local_fetch_us(context))
    }

    /// Sends a query if one is due, or if its `reason` has changed.
    fn send_query(&mut self, height: Height, reason: QueryReason, context: &Context, outbox: &mut Outbox) {
        let (now_us, interval_us) = (context.now.monotonic_us, get_query_interval_us(context));
        let recent = self.last_query.filter(|&(sent_at_us, previous)| {
            now_us < sent_at_us + 2 * interval_us
                && (reason == QueryReason::Repair || previous != QueryReason::Repair)
        });
        let (sent_at_us, recipients) =
            match recent.filter(|(sent_at_us, _)| now_us < sent_at_us + interval_us) {
                Some((sent_at_us, previous)) => {
                    (sent_at_us, Vec::from_iter(reason.get_parent().filter(|_| reason != previous)))
                }
                None => (now_us, self.list_recipients(height, reason, context)),
            };
        if !recipients.is_empty() {
            outbox.send(recipients, Message::HeightQuery { height, reason });
            if recent.is_none() {
                self.first_query_at_us = Some(now_us);
            }
        }
        self.last_query = Some((sent_at_us, reason));
        outbox.timers.poll(sent_at_us + interval_us);
        outbox.timers.poll(self.get_answer_deadline_us(context));
    }

    /// The cell if it is on one host, and a sample of the region unless the host supplies `height`.
    fn list_recipients(&self, height: Height, reason: QueryReason, context: &Context) -> Vec<ValidatorIndex> {
        let config = &context.config;
        let mut recipients = config.get_cell_members().to_vec();
        recipients.retain(|&peer| config.shares_host(peer));
        let stores = |peer: &ValidatorIndex, height| {
            self.stored_heights.get(peer).is_some_and(|stored| stored.contains(&height))
        };
        if reason.get_parent().is_none() && !recipients.iter().any(|peer| stores(peer, height)) {
            let mut others = config.topology.regions[config.region].clone();
            others.retain(|&peer| {
                peer != config.index && !recipients.contains(&peer) && !context.failures.is_down(peer)
            });
            others.shuffle(&mut context.create_rng(0));
            // Those that were not behind are connected already.
            others.sort_by_cached_key(|peer| !stores(peer, height.saturating_sub(1).max(Height(1))));
            recipients.extend(others.into_iter().take(REGION_SAMPLE_SIZE));
        }
        recipients
    }

    pub fn find_holders(
        &self,
        height: Height,
        excluded: &BTreeSet<ValidatorIndex>,
        chain: &Chain,
        context: &Context,
    ) -> Holders {
        let announced = self.stored_heights.iter().filter(|(_, stored)| stored.contains(&height));
        let signed = iter_host_signers(height, chain, context).map(|peer| (peer, chain.get_highest_saved()));
        let (on_host, in_region): (BTreeMap<_, _>, BTreeMap<_, _>) = announced
            .map(|(&peer, stored)| (peer, *stored.end()))
            .chain(signed)
            .filter(|&(peer, _)| !is_excluded(peer, excluded, context))
            .partition(|&(peer, _)| context.config.shares_host(peer));
        let has_parent = self.last_query.is_some_and(|(_, reason)| reason.get_parent().is_some());
        let is_exclusive = !on_host.is_empty()
            || (context.now.monotonic_us < self.get_answer_deadline_us(context) && !context.is_isolated())
            || (height > chain.get_full_height()
                && (has_parent || has_host_signer(excluded, chain, context)));
        Holders { last_heights: if is_exclusive { on_host } else { in_region }, is_exclusive }
    }
}

fn is_excluded(peer: ValidatorIndex, excluded: &BTreeSet<ValidatorIndex>, context: &Context) -> bool {
    excluded.contains(&peer) || context.failures.is_down(peer)
}

/// Whether a certificate shows that this host stores the next block.
fn has_host_signer(excluded: &BTreeSet<ValidatorIndex>, chain: &Chain, context: &Context) -> bool {
    iter_host_signers(chain.get_full_height() + 1, chain, context)
        .any(|peer| !is_excluded(peer, excluded, context))
}
