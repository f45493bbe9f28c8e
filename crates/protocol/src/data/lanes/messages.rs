//! Checks the messages of peers, and passes each to its part of the lanes.

use std::{cell::LazyCell, sync::Arc};

use tiercert_types::{MAX_PAYLOAD_BYTES, ValidatorIndex};

use super::{Lanes, acknowledger::is_candidate, publisher::get_max_batch_bytes, stream::sum_cost_us};
use crate::{
    chain::{Chain, VIEW_WINDOW},
    data::sources::is_source,
    message::{Acknowledgement, BatchHeader, BatchStripes, LaneMessage, Message, Segment, SignedBatchHeader},
    overlay::{context::Context, outbox::Outbox},
};

/// An older batch is ignored, so that a former source cannot continue its lane.
const MAX_BATCH_AGE_VIEWS: u64 = 32;

fn is_well_formed(BatchStripes { batch, stripes, announced, .. }: &BatchStripes, context: &Context) -> bool {
    let (BatchHeader { id, first_open, layout, transits, absent, .. }, config) =
        (&batch.header, &context.config);
    id.source.as_usize() < config.validator_count
        && (*first_open..u64::MAX).contains(&id.sequence)
        && layout.is_well_formed()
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
    /// Sets `needs_pass` if one is needed. Returns the price of the transactions of `sender` that have proved useless.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: LaneMessage,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> u64 {
        let config = &context.config;
        self.intake.record_message(sender, context);
        match message {
            LaneMessage::Transactions { segment, needs_receipt } => {
                if needs_receipt {
                    self.source.queue.request_receipt(sender, segment.stream_id, context);
                }
                let (amounts, waste_us) = self.source.queue.insert_segment(sender, segment, context);
                self.source.record_received(amounts, context);
                self.needs_pass = true;
                return waste_us;
            }
            LaneMessage::ReceiptRequest { stream_id } => {
                self.source.queue.request_receipt(sender, stream_id, context);
                self.needs_pass = true;
            }
            LaneMessage::Receipt { stream_id, taken_count, is_limited } => {
                self.needs_pass |=
                    self.intake.handle_receipt((sender, stream_id), taken_count, is_limited, context);
            }
            LaneMessage::Offer { segment, view, base, destination: None } => {
                return self.inbox.insert_offer(sender, segment, (view, base), chain, context);
            }
            LaneMessage::Offer { segment, view, base, destination: Some(destination) } => {
                // The proposer would take it for this validator's own stream.
                let is_forged = Segment::is_origin(segment.stream_id, config.index) && sender != config.index;
                if !is_forged
                    && destination.as_usize() < config.validator_count
                    && is_source(sender, &context.get_current_roles(), &config.topology)
                {
                    outbox.send(
                        [destination],
                        Message::Lane(LaneMessage::Offer { segment, view, base, destination: None }),
                    );
                } else {
                    return sum_cost_us(&segment.entries);
                }
            }
            LaneMessage::Stripes(message) if !is_well_formed(&message, context) => outbox.blame_relay(sender),
            LaneMessage::Stripes(message) => {
                self.needs_pass |= self.handle_stripes(sender, message, chain, context, outbox);
            }
            LaneMessage::StripeRequest { id, stripes, is_query } => {
                if let Some(batch) = self.store.get_batch_mut(id) {
                    batch.assembly.handle_request(sender, (stripes, is_query), context, outbox);
                }
            }
            LaneMessage::Acknowledgements(acknowledgements) => {
                self.needs_pass |= self.handle_acknowledgements(sender, acknowledgements, chain, context);
            }
            LaneMessage::Tip { quorum_tip, limited_tip } => {
                self.store.record_tip(sender, quorum_tip, limited_tip)
            }
            LaneMessage::Equivocation(batches) => self.handle_equivocation(sender, batches, context, outbox),
        }
        0
    }

    /// A validator speaks for itself, and a combiner of a large set for its shard, but not for future batches.
    fn handle_acknowledgements(
        &mut self,
        sender: ValidatorIndex,
        acknowledgements: Vec<Acknowledgement>,
        chain: &Chain,
        context: &Context,
    ) -> bool {
        let (config, topology, window) =
            (&context.config, &context.config.topology, &mut self.source.publisher.window);
        let (is_relayed, mut needs_pass) = (super::uses_combiners(context), false);
        let is_combiner = LazyCell::new(|| is_candidate(sender, chain.get_view(), context));
        for acknowledgement @ Acknowledgement { validator, id, .. } in acknowledgements {
            let is_authorized = validator == sender
                || (is_relayed
                    && validator.as_usize() < config.validator_count
                    && topology.get_shard(validator) == topology.get_shard(sender)
                    && window.is_sent(id.sequence)
                    && *is_combiner);
            if is_authorized && id.source == config.index {
                window.insert_acknowledgement(acknowledgement);
            } else if is_relayed
                && validator == sender
                && config.is_shard_member(sender)
                && self.store.get_lane(id.source).is_some()
            {
                needs_pass |= self.acknowledger.queue_acknowledgement(id.source, acknowledgement);
            }
        }
        window.release_acknowledged(context) || needs_pass
    }

    /// Passes new evidence up to the aggregators and down to all validators, so that no proposer names that lane again.
    fn handle_equivocation(
        &mut self,
        sender: ValidatorIndex,
        batches: [Arc<SignedBatchHeader>; 2],
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let ([first, second], config) = (&batches, &context.config);
        let source = first.header.id.source;
        if self.store.has_equivocated(source) {
            return;
        }
        if source.as_usize() >= config.validator_count
            || first.header.id != second.header.id
            || first.header == second.header
            || !batches.iter().all(|batch| self.verifier.verify_batch(batch))
        {
            return outbox.blame_relay(sender);
        }
        self.store.record_equivocation(source, context);
        outbox.blame_signer(source);
        let roles = context.get_current_roles();
        let mut recipients = roles.get_downstream(config.index);
        if recipients.is_empty() {
            recipients.extend(config.get_shard_members());
        } else {
            recipients.extend(roles.iter_all_aggregators());
        }
        outbox.send(recipients, Message::Lane(LaneMessage::Equivocation(batches)));
    }

    /// Whether a current source has signed `header`, and its lane has room.
    fn is_regular_batch(&self, header: &BatchHeader, chain: &Chain, context: &Context) -> bool {
        let (BatchHeader { id, view, .. }, current_view) = (header, chain.get_view());
        (current_view.saturating_sub(MAX_BATCH_AGE_VIEWS)..=current_view + VIEW_WINDOW).contains(view)
            && is_source(id.source, &context.get_roles(*view), &context.config.topology)
            && self.store.has_room_for(header, context)
    }

    fn needs_batch(&self, header: &BatchHeader, is_regular: bool, context: &Context) -> bool {
        let (BatchHeader { id, layout, .. }, config) = (header, &context.config);
        // The gas can add two thirds. A correct source can send a larger batch while `max_block_bytes` is being lowered.
        let max_bytes =
            2 * (get_max_batch_bytes(context) + MAX_PAYLOAD_BYTES.min(config.parameters.max_block_bytes));
        // ORDER: after a restart with the clock set back, an earlier batch of this validator would settle its open ones.
        let is_beyond_own_lane = id.source == config.index
            && id.sequence >= self.source.publisher.get_next_sequence(&self.store, context);
        layout.body_bytes as usize <= max_bytes
            && !is_beyond_own_lane
            && (is_regular
                || self.store.is_reserved(*id)
                || (self.cuts.is_queried(*id) && self.store.has_room_for(header, context)))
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
        if let Some(other) = held.filter(|held| held.signed.header != *header) {
            self.handle_equivocation(sender, [other.signed.clone(), message.batch], context, outbox);
            return false;
        }
        let is_regular = held.is_none() && self.is_regular_batch(header, chain, context);
        if held.is_none() && !self.needs_batch(header, is_regular, context) {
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
        let mut needs_pass = held.is_none_or(|held| held.assembly.needs_poll(message.stripes.len()));
        // The source announces a batch again if it lacks acknowledgements.
        if sender == header.id.source
            && !message.announced.is_empty()
            && let Some(tip) = self.store.find_acknowledged_tip(header.id)
        {
            self.acknowledger.acknowledge_batch(tip, &self.store, context);
            needs_pass = true;
        }
        self.store.handle_stripes(sender, message, is_regular, context, outbox);
        needs_pass
    }
}
