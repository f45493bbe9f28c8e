//! One source in each region orders its transactions.
//!
//! ```text
//! entry validator -> source -> offer -> the next proposer, whose block carries it inline        (a small load)
//! entry validator -> source -> batch, as stripes -> every validator -> acknowledgement -> source (a larger one)
//!                    source -> the tail of its batches, as an offer -> the next proposer
//! proposer -> a cut, which names parts of batches -> every validator builds the block
//! ```
//!
//! A *lane* is the sequence of one source's batches. Nothing here affects safety: a block is validated, stored and
//! fetched as if its body had arrived whole.
//!
//! # Order
//!
//! Each hop passes on a *prefix*: pending transactions of an entry validator in the order of its pool, from the oldest
//! on and without a gap. Any merge of prefixes that keeps the first copy of each transaction is a prefix again. So **a gap
//! ends a stream, an offer or a lane, and the next one starts at the oldest pending transaction.** Comments that begin
//! with `ORDER:` mark the lines that keep this rule.

mod acknowledger;
mod backlog;
mod bases;
mod closing;
mod cuts;
mod failover;
mod inbox;
mod intake;
mod messages;
mod misses;
mod offers;
mod payload;
mod publisher;
mod queue;
mod recent_delay;
mod selection;
mod source;
mod store;
mod stream;
mod sync_rate;
mod tails;
mod window;

use std::collections::BTreeSet;

use bytes::Bytes;
use tiercert_consensus::is_includable;
use tiercert_types::{Block, Transaction, ValidatorIndex, View, development::LaneStatistics};

pub use self::selection::Selection;
use self::{
    acknowledger::{Acknowledger, list_combiners, uses_combiners},
    backlog::Backlog,
    cuts::Cuts,
    inbox::Inbox,
    intake::Intake,
    offers::Offers,
    publisher::{INFORMED_VIEW_COUNT, Publisher},
    selection::{BlockLimits, Candidate, Feed, PendingIds, select_transactions},
    source::{InlineLimits, MAX_INLINE_LOAD_BYTES, Source},
    store::{Lane, Store},
    sync_rate::SyncRate,
    tails::TailSender,
};
use super::{
    pool::Pool,
    proposals::{Arrival, Proposals},
    sources::{is_source, iter_sources, list_relay_peers},
    written_ahead::CompletedBatches,
};
use crate::{
    chain::Chain,
    execution::Work,
    keys::{Signer, Verifier},
    message::Cut,
    overlay::{context::Context, outbox::Outbox},
};

/// What a block carries inline while no block has shown the speed of the links. Those of 10 Mbit/s carry it in a slot.
const INITIAL_INLINE_BYTES: usize = 100 << 10;
/// That size stays within these bounds. It has the least while a lane is limited, since the block queues behind batches.
const MIN_INLINE_BYTES: usize = 8 << 10;
const MAX_INLINE_BYTES: usize = 512 << 10;
/// The system data of a block is at most this many bodies of that spread. Most measured bodies are small batches, which
/// show only a lower bound of the rate. So this binds only on slow links, and `system_data::pacing` on the others.
const SYSTEM_BODY_COUNT: usize = 5;
const SYSTEM_SPREAD_US: u64 = 100_000;

pub struct Lanes {
    pub intake: Intake,
    pub backlog: Backlog,
    /// Whether a message since the last pass needs another.
    pub needs_pass: bool,
    pub sync_rate: SyncRate,
    source: Source,
    store: Store,
    acknowledger: Acknowledger,
    inbox: Inbox,
    cuts: Cuts,
    completed: CompletedBatches,
    /// The size of a body whose stripes reach this validator nearly at once.
    prompt_body_bytes: usize,
    /// As estimated at the start of the view.
    link_bytes_per_second: u64,
    polled_view: View,
    verifier: Verifier,
}

/// Lowers what the application allows for one block to what is valid.
fn limit_work(max_work: Work, context: &Context) -> Work {
    let transaction_count = max_work.transaction_count.min(context.config.get_max_transaction_count() as u64);
    Work { transaction_count, ..max_work }
}

impl Lanes {
    pub fn new(signer: Signer, verifier: Verifier, context: &Context) -> Self {
        Self {
            intake: Intake::new(Offers::without_bases(context.create_rng(1))),
            needs_pass: false,
            sync_rate: SyncRate::default(),
            source: Source::new(
                Publisher::new(signer),
                Offers::for_source(context.create_rng(2)),
                TailSender::new(context.create_rng(3)),
            ),
            store: Store::default(),
            acknowledger: Acknowledger::default(),
            inbox: Inbox::default(),
            cuts: Cuts::default(),
            completed: CompletedBatches::default(),
            backlog: Backlog::default(),
            prompt_body_bytes: INITIAL_INLINE_BYTES,
            link_bytes_per_second: 0,
            polled_view: View::ZERO,
            verifier,
        }
    }

    /// Takes over the measurements of the `previous` epoch.
    pub fn continue_from(&mut self, previous: Self) {
        self.sync_rate = previous.sync_rate;
    }

    /// Restores the batches that have arrived, and builds the blocks whose cuts awaited them.
    pub fn assemble_blocks(
        &mut self,
        proposals: &mut Proposals,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let cuts = proposals.iter_assemblies_mut().filter_map(|assembly| {
            let is_needed = assembly.get_proposal().header.get_height() > chain.get_preliminary_height();
            assembly.get_awaited_cut().filter(|_| is_needed)
        });
        let mut named_ids = BTreeSet::from_iter(cuts.flat_map(Cut::iter_batch_ids));
        // The proposer and the voters that have built the block keep its batches too, since the others fetch them there.
        let current_assemblies = proposals.iter_assemblies(chain.get_view());
        self.store.reserved_ids =
            current_assemblies.flat_map(|assembly| &assembly.named_ids).copied().collect();
        named_ids.extend(&self.store.reserved_ids);
        self.inbox.match_tails(&mut self.store, context, outbox);
        let completed_ids = self.store.poll_batches(&named_ids, chain, context, outbox);
        if !chain.get_windows().is_lagging() {
            self.completed.insert_batches(&completed_ids);
        }
        for batch in completed_ids.into_iter().filter_map(|id| self.store.get_batch(id)) {
            proposals.record_spread(&batch.assembly, context);
        }
        self.cuts.is_behind = false;
        for assembly in proposals.iter_assemblies_mut() {
            self.cuts.poll_cut(assembly, &self.store, chain, context, outbox);
        }
        if let Some(bases) = &mut self.source.offers.bases
            && proposals.get_arrival(chain.get_view()) == Arrival::Complete
        {
            bases.arrived_view = chain.get_view();
        }
        self.cuts.update_exclusions(&self.store, context);
        if self.polled_view != chain.get_view() {
            self.link_bytes_per_second = proposals.get_spreads().estimate_link_bytes_per_second();
        }
        self.prompt_body_bytes =
            proposals.get_spreads().find_body_bytes(2 * context.timeouts.local_us, INITIAL_INLINE_BYTES);
    }

    /// Returns the buffer of each complete batch once.
    pub fn take_completed_batch(&mut self, proposals: &Proposals, chain: &Chain) -> Option<Bytes> {
        let list_blocks = || {
            proposals.iter_blocks(chain.get_view()).chain([&chain.get_latest().block]).map(|block| &**block)
        };
        self.completed
            .take_buffer(|id| Some(&self.store.get_batch(id)?.payload.as_ref()?.entries), list_blocks)
    }

    fn get_max_inline_bytes(&self, context: &Context) -> usize {
        let body_bytes = if self.store.has_limited_lane(context) { 0 } else { self.prompt_body_bytes };
        let min_bytes = if self.source.prefers_offers { MAX_INLINE_LOAD_BYTES } else { MIN_INLINE_BYTES };
        body_bytes.clamp(min_bytes, MAX_INLINE_BYTES).min(context.config.parameters.max_block_bytes)
    }

    /// The most system data in one block. It travels with the proposal, so it shares the links with a limited lane.
    pub fn get_max_system_bytes(&self, proposals: &Proposals, context: &Context) -> usize {
        let spread_us = SYSTEM_SPREAD_US >> u32::from(self.store.has_limited_lane(context));
        let body_bytes = proposals.get_spreads().find_body_bytes(spread_us, INITIAL_INLINE_BYTES);
        (SYSTEM_BODY_COUNT * body_bytes).min(context.config.parameters.max_block_bytes)
    }

    pub fn get_statistics(&self, context: &Context) -> LaneStatistics {
        self.source.get_statistics(context)
    }

    /// What the lane of this validator's source holds and no final block has.
    pub fn sum_open_work(&self) -> Work {
        self.intake
            .get_source()
            .and_then(|source| self.store.get_lane(source))
            .map_or_else(Work::default, Lane::sum_open_work)
    }

    pub fn record_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        self.store.settle_batches(block, chain, context);
        self.intake.record_final(block, &self.store, context);
        self.source.record_final(block, &self.store, chain, context);
        self.inbox.remove_old_streams(chain);
    }

    /// Chooses the transactions of a valid child of `parent` at `slot_time_ms`.
    pub fn select_transactions(
        &self,
        parent: &Block,
        slot_time_ms: u64,
        (max_bytes, max_work): (usize, Work),
        chain: &Chain,
        context: &Context,
    ) -> Selection<'_> {
        let (config, topology) = (&context.config, &context.config.topology);
        let (pending_ids, index) = (PendingIds::new(chain, parent.hash), chain.read_transaction_index());
        let is_pending = |&Candidate { id, expires_at_ms, encoded_size, .. }: &Candidate| {
            expires_at_ms >= slot_time_ms
                && encoded_size <= config.parameters.max_block_bytes
                && !pending_ids.contains(id)
                && index.get_height(id, expires_at_ms).is_none()
        };
        // ORDER: a late block of a long slot may not yet hold a transaction with a distant expiry, which then ends its feed.
        let is_due = |candidate: &Candidate| is_includable(candidate.expires_at_ms, slot_time_ms);
        // Each with its weight, its batches, and the offered entries that follow them.
        let mut inputs = Vec::new();
        for (source, lane) in self.store.iter_lanes() {
            if self.store.has_equivocated(source) || self.cuts.is_excluded(source, context) {
                continue;
            }
            let batches = Vec::from_iter(lane.iter_available(self.store.get_pull_delay_us(context), context));
            let tail = self.inbox.find_tail(source, lane, batches.len());
            inputs.push((topology.get_mean_region_size(), batches, tail));
        }
        let offers = self.inbox.iter_streams(parent, chain);
        inputs.extend(offers.map(|(weight, entries)| (weight, Vec::new(), entries)));
        let offered_ids =
            Vec::from_iter(inputs.iter().map(|(.., entries)| {
                Transaction::compute_ids(entries.iter().map(|entry| &entry.transaction))
            }));
        let feeds =
            Vec::from_iter(inputs.iter().zip(&offered_ids).map(|((weight, batches, entries), ids)| {
                let offered = ids.iter().zip(*entries).map(|(id, entry)| Candidate::from_offer(id, entry));
                let candidates = batches.iter().copied().flat_map(Candidate::iter_open).chain(offered);
                Feed {
                    weight: *weight,
                    candidates: candidates.filter(is_pending).take_while(is_due).collect(),
                }
            }));
        let (max_inline_bytes, max_work) =
            (self.get_max_inline_bytes(context), limit_work(max_work, context));
        select_transactions(
            feeds,
            parent.header.get_height() + 1,
            BlockLimits { max_bytes, max_inline_bytes, max_work },
            &self.store,
            context,
        )
    }

    /// A validator whose syncs are too slow replaces no other in a quorum, unless smaller blocks would shorten them.
    pub fn acknowledge_batches(&mut self, context: &Context, outbox: &mut Outbox) {
        let disk_bytes_per_ms = self.sync_rate.get_bytes_per_ms();
        if (!context.timeouts.is_disk_too_slow() || disk_bytes_per_ms.is_some()) && !self.cuts.is_behind {
            self.acknowledger.acknowledge_complete_batches(
                disk_bytes_per_ms,
                &mut self.store,
                context,
                outbox,
            );
        }
    }

    /// Chooses the source for the transactions of `pool`, and measures the backlog before them.
    pub fn update_source(&mut self, pool: &Pool, max_work: Work, context: &Context, outbox: &mut Outbox) {
        self.intake.update_source(pool, (&self.store, &self.cuts), context, outbox);
        self.backlog.measure_lanes(&self.store, self.intake.get_source(), max_work, context);
    }

    /// Sends the transactions of `pool` to their source, and as a source passes on those of the entry validators.
    pub fn poll(
        &mut self,
        pool: &Pool,
        max_work: Work,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.polled_view, chain.get_view()) != chain.get_view() {
            self.acknowledger.repeat_acknowledgements(&self.store, context);
        }
        self.acknowledger.send_due(context, outbox);
        self.intake.poll(pool, self.get_max_inline_bytes(context), chain, context, outbox);
        let limits = InlineLimits {
            max_bytes: self.get_max_inline_bytes(context),
            max_work: limit_work(max_work, context),
            link_bytes_per_second: self.link_bytes_per_second,
        };
        self.source.poll(limits, &mut self.store, chain, context, outbox);
    }

    /// The peers to which this validator sends transactions, batches or acknowledgements while nothing fails.
    pub fn list_peers(&self, chain: &Chain, context: &Context) -> Vec<ValidatorIndex> {
        let (config, roles) = (&context.config, context.get_current_roles());
        let is_source = is_source(config.index, &roles, &config.topology);
        let mut peers = Vec::new();
        if is_source {
            peers.extend(
                (0..=INFORMED_VIEW_COUNT).map(|offset| chain.get_proposer(chain.get_view() + offset)),
            );
        }
        if is_source || !uses_combiners(context) || list_combiners(context).contains(&config.index) {
            let regions = 0..config.topology.region_count;
            peers.extend(regions.filter_map(|region| iter_sources(region, &roles, &config.topology).next()));
        }
        peers.extend(self.intake.get_source());
        peers.extend(list_relay_peers(&roles, config));
        peers
    }
}
