//! [`DataPath::Lanes`](tiercert_types::DataPath::Lanes): transactions spread in batches ahead of their block.
//!
//! ```text
//! entry validator -> the source of its region -> a batch, as stripes -> every validator -> acknowledgement -> source
//! proposer -> a cut, which names parts of batches -> every validator builds the block
//! ```
//!
//! A *lane* is the sequence of one source's batches. Nothing here affects safety: a block is validated, stored and
//! fetched as if its body had arrived whole.

mod closing;
mod fair_queue;
mod intake;
mod payload;
mod recent_bytes;
mod repair_delay;
mod source;
mod store;

use tiercert_types::{Block, MAX_PAYLOAD_BYTES, ValidatorIndex};

use self::{
    closing::find_closing_time_us,
    intake::Intake,
    source::{FULL_BATCH_BYTES, INFORMED_VIEW_COUNT, MAX_BATCH_BYTES, Source},
    store::{Lane, Store},
};
use super::{
    pool::Pool,
    proposals::Proposals,
    sources::{is_source, list_lane_peers},
};
use crate::{
    chain::{Chain, VIEW_WINDOW},
    execution::Work,
    keys::{Signer, Verifier},
    message::{BatchHeader, BatchStripes, LaneMessage},
    overlay::{context::Context, outbox::Outbox},
    timeouts::Timeouts,
};

/// An older batch is ignored, so that a former source cannot continue its lane.
const MAX_BATCH_AGE_VIEWS: u64 = 32;

pub struct Lanes {
    pub intake: Intake,
    pub store: Store,
    /// Whether a message since the last pass needs another.
    pub needs_pass: bool,
    source: Source,
    signer: Signer,
    verifier: Verifier,
}

fn is_well_formed(BatchStripes { batch, stripes, announced, .. }: &BatchStripes, context: &Context) -> bool {
    let (BatchHeader { id, first_open, layout, transits, absent, .. }, config) =
        (&batch.header, &context.config);
    id.source.as_usize() < config.validator_count
        && (*first_open..u64::MAX).contains(&id.sequence)
        && layout.is_well_formed()
        && layout.body_bytes as usize <= MAX_BATCH_BYTES + 2 * MAX_PAYLOAD_BYTES
        && stripes.is_sorted_by(|first, second| first.0 < second.0)
        && announced
            .iter()
            .chain(stripes.iter().map(|stripe| stripe.0.into()))
            .all(|index| index < layout.hashes.len())
        && transits.len() <= config.topology.region_count
        && transits.as_flattened().iter().all(|&region| (region as usize) < config.topology.region_count)
        && absent.as_ref().is_none_or(|absent| absent.is_valid_for(config.validator_count))
}

impl Lanes {
    pub fn new(signer: Signer, verifier: Verifier, timeouts: &Timeouts) -> Self {
        Self {
            intake: Intake::new(timeouts),
            store: Store::default(),
            needs_pass: false,
            source: Source::new(timeouts),
            signer,
            verifier,
        }
    }

    /// Returns whether a pass is needed.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: LaneMessage,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        match message {
            LaneMessage::Transactions { transactions, gas_amounts, is_blocked } => {
                if transactions.iter().all(|transaction| transaction.payload.len() <= MAX_PAYLOAD_BYTES)
                    && (gas_amounts.is_empty() || context.config.initial_app_height.is_some())
                {
                    let entries =
                        transactions.into_iter().zip(gas_amounts.into_iter().chain(std::iter::repeat(0)));
                    return self.source.handle_transactions(sender, entries, is_blocked, context);
                }
                outbox.blame_relay(sender);
            }
            LaneMessage::Stripes(message) if !is_well_formed(&message, context) => outbox.blame_relay(sender),
            LaneMessage::Stripes(message) => {
                return self.handle_stripes(sender, message, chain, context, outbox);
            }
            LaneMessage::StripeRequest { id, stripes, is_query } => {
                if let Some(batch) = self.store.get_batch_mut(id) {
                    batch.assembly.handle_request(sender, (stripes, is_query), context, outbox);
                }
            }
            LaneMessage::Acknowledgement(sequence) => {
                return self.source.handle_acknowledgement(sender, sequence, context);
            }
            LaneMessage::Tip(sequence) => self.store.record_tip(sender, sequence),
        }
        false
    }

    fn needs_batch(
        &self,
        BatchHeader { id, view, .. }: &BatchHeader,
        chain: &Chain,
        context: &Context,
    ) -> bool {
        let (config, current_view) = (&context.config, chain.get_view());
        let is_recent =
            (current_view.saturating_sub(MAX_BATCH_AGE_VIEWS)..=current_view + VIEW_WINDOW).contains(view);
        self.store.has_room_for(*id, config.parameters.max_block_bytes)
            && is_recent
            && (self.store.is_queried(*id)
                || is_source(id.source, &context.get_roles(*view), &config.topology))
    }

    fn handle_stripes(
        &mut self,
        sender: ValidatorIndex,
        message: BatchStripes,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let (header, held) = (&message.batch.header, self.store.get_batch(message.batch.header.id));
        if !held.map_or_else(|| self.needs_batch(header, chain, context), |held| held.signed == message.batch)
        {
            return false;
        }
        let is_authentic = (held.is_some() || self.verifier.verify_batch(&message.batch))
            && message
                .stripes
                .iter()
                .all(|(index, bytes)| header.layout.matches_stripe((*index).into(), bytes));
        if !is_authentic {
            outbox.blame_relay(sender);
            return false;
        }
        if sender == header.id.source && !message.announced.is_empty() {
            self.store.repeat_acknowledgement(header.id, outbox);
        }
        let needs_pass = held.is_none_or(|held| held.assembly.needs_poll(message.stripes.len()));
        self.store.handle_stripes(sender, message, context, outbox);
        needs_pass
    }

    /// Restores the batches that have arrived, and builds the blocks whose cuts awaited them.
    pub fn assemble_blocks(&mut self, proposals: &mut Proposals, context: &Context, outbox: &mut Outbox) {
        for id in self.store.poll_batches(context, outbox) {
            self.intake.record_batch(self.store.get_batch(id).expect("a completed batch is held"), context);
        }
        for assembly in proposals.iter_assemblies_mut() {
            let Some(cut) = assembly.get_awaited_cut() else { continue };
            if let Some(transactions) = self.store.resolve_parts(&cut.parts) {
                assembly.resolve_cut(transactions, context);
                // The next pass gives the chain a block that is already proven.
                outbox.timers.start(0);
            } else if outbox.timers.poll(assembly.get_start_us() + context.timeouts.pull_us) {
                let proposer = assembly.get_proposal().header.get_proposer();
                self.store.query_unknown_batches(cut, proposer, context, outbox);
            }
        }
    }

    /// What the lane of this validator's source holds and no final block has.
    pub fn sum_open_work(&self) -> Work {
        self.intake
            .get_source()
            .and_then(|source| self.store.get_lane(source))
            .map_or_else(Work::default, Lane::sum_open_work)
    }

    pub fn record_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        self.intake.final_at_us = context.now.monotonic_us;
        self.store.settle_batches(block, chain, context);
    }

    /// Sends the transactions of `pool` to their source, and as a source seals the next batch.
    pub fn poll(&mut self, pool: &Pool, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let Self { intake, store, source, signer, .. } = self;
        let find_closing_time_us = |source| {
            let spread_us = store.spreads.predict_spread_us(FULL_BATCH_BYTES as u32);
            let relaying_us = (context.timeouts.local_us / 4 + spread_us).min(context.timeouts.delay_us);
            find_closing_time_us(context.config.topology.get_region(source), relaying_us, chain, context)
        };
        let own_source = intake.update_source(pool, store, context);
        intake.send_due(own_source, || find_closing_time_us(own_source), pool, context, outbox);
        if let Some(transactions) = source.take_due_transactions(
            || find_closing_time_us(context.config.index),
            store,
            context,
            outbox,
        ) {
            source.publish_batch(transactions, store, signer, chain, context, outbox);
        }
        source.poll_acknowledgements(store, chain, context, outbox);
    }

    pub fn list_peers(chain: &Chain, context: &Context) -> Vec<ValidatorIndex> {
        let (config, roles) = (&context.config, context.get_current_roles());
        let mut peers = list_lane_peers(&roles, config);
        if is_source(config.index, &roles, &config.topology) {
            peers.extend(
                (0..=INFORMED_VIEW_COUNT).map(|offset| chain.get_proposer(chain.get_view() + offset)),
            );
        }
        peers
    }
}
