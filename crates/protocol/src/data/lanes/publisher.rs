//! As a source, signs and sends batches within the congestion window, and tells the proposers what a quorum holds.

use std::sync::Arc;

use tiercert_types::{ValidatorIndex, View, development::LaneStatistics};

use super::{
    acknowledger::uses_combiners,
    payload::encode_payload,
    store::{RESTART_DISTANCE, Store},
    window::Window,
};
use crate::{
    chain::Chain,
    coding::StripeLayout,
    data::{assembly::Assembly, sources::count_batch_relays, tree::plan_transits},
    execution::Work,
    keys::Signer,
    message::{BatchHeader, BatchId, LaneEntry, LaneMessage, Message, Sequence},
    overlay::{context::Context, outbox::Outbox},
    time::Timers,
};

/// A batch ends with the transaction that reaches this size.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// A larger body leaves too few relays for as much parity as data.
const MAX_REDUNDANT_BYTES: usize = 144 << 10;

/// The proposers of this many views get the tip.
pub const INFORMED_VIEW_COUNT: u64 = 3;

/// Returns the most that a batch takes of a block's `limit`: half of its lane's part.
pub fn scale_to_batch(limit: usize, context: &Context) -> usize {
    limit.div_ceil(2 * context.config.topology.region_count)
}

/// A batch ends with the transaction that reaches this, if a block takes `max_work`.
pub fn compute_full_batch_work(max_work: Work, context: &Context) -> Work {
    let [transaction_count, gas] = [max_work.transaction_count, max_work.gas]
        .map(|limit| if limit == u64::MAX { limit } else { scale_to_batch(limit as usize, context) as u64 });
    Work { transaction_count, gas }
}

pub fn get_max_batch_bytes(context: &Context) -> usize {
    MAX_BATCH_BYTES.min(scale_to_batch(context.config.parameters.max_block_bytes, context))
}

pub struct Publisher {
    pub window: Window,
    signer: Signer,
    last_sequence: Option<Sequence>,
    /// The last batch that was in flight while the lane was limited.
    limited_tip: Sequence,
    /// The view, the `quorum_tip` and the `limited_tip` of the last message to the proposers.
    reported: (View, Sequence, Sequence),
    /// The monotonic time of the last repeated announcement.
    announced_at_us: u64,
    batch_count: u64,
    limited_batch_count: u64,
}

impl Publisher {
    pub fn new(signer: Signer) -> Self {
        let (window, last_sequence, limited_tip, reported, announced_at_us) = Default::default();
        Self {
            window,
            signer,
            last_sequence,
            limited_tip,
            reported,
            announced_at_us,
            batch_count: 0,
            limited_batch_count: 0,
        }
    }

    pub fn fill_statistics(&self, statistics: &mut LaneStatistics, context: &Context) {
        (statistics.batches, statistics.limited_batches) = (self.batch_count, self.limited_batch_count);
        self.window.fill_statistics(statistics, context);
    }

    pub fn compute_full_batch_bytes(&self, context: &Context) -> usize {
        self.window.get_full_batch_bytes(context).min(get_max_batch_bytes(context))
    }

    /// The wall clock orders the batches of a restarted source after its earlier ones.
    pub fn get_next_sequence(&self, store: &Store, context: &Context) -> Sequence {
        let min_sequence =
            store.get_lane(context.config.index).map_or(0, |lane| lane.first_open + RESTART_DISTANCE);
        self.last_sequence
            .map_or(min_sequence.max(context.now.wall_us + 1), |last_sequence| last_sequence + 1)
    }

    pub fn get_last_sequence(&self) -> Option<Sequence> {
        self.last_sequence
    }

    /// No tail of the abandoned batches may follow the next ones.
    pub fn skip_sequences(&mut self) {
        self.last_sequence = self.last_sequence.map(|sequence| sequence + RESTART_DISTANCE);
    }

    /// Limits the lane if the blocks have fallen behind it.
    pub fn poll_room(
        &mut self,
        batch_bytes: usize,
        store: &mut Store,
        context: &Context,
        timers: &mut Timers,
    ) -> bool {
        if store.is_own_lane_full(context) {
            self.window.limit_lane(context);
            return false;
        }
        if store.is_own_lane_capped(context) {
            timers.start(context.timeouts.local_us);
            return false;
        }
        self.window.has_room_for(batch_bytes, context)
    }

    pub fn poll(&mut self, store: &mut Store, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let (Some(last_sequence), config, view) = (self.last_sequence, &context.config, chain.get_view())
        else {
            return;
        };
        let first_open = store.get_lane(config.index).map_or(Sequence::MAX, |lane| lane.first_open);
        let (own_bytes, mean_bytes) = store.compare_lane_bytes(context);
        self.window.set_target(own_bytes, mean_bytes);
        self.window.detect_queueing(context, &mut outbox.timers);
        // A final batch needs no acknowledgement.
        self.window.release_through(first_open.saturating_sub(1), context);
        if self.window.is_limited(context) {
            self.limited_tip = last_sequence;
        }
        let (quorum_tip, limited_tip) = (self.window.quorum_tip, self.limited_tip);
        if first_open <= limited_tip && self.reported != (view, quorum_tip, limited_tip) {
            self.reported = (view, quorum_tip, limited_tip);
            let proposers = (0..INFORMED_VIEW_COUNT).map(|offset| chain.get_proposer(view + offset));
            outbox.send(proposers, Message::Lane(LaneMessage::Tip { quorum_tip, limited_tip }));
        }
        if !uses_combiners(context) {
            self.announce_overdue_batch(store, context, outbox);
        }
    }

    /// Recovers from lost stripes and acknowledgements.
    fn announce_overdue_batch(&mut self, store: &mut Store, context: &Context, outbox: &mut Outbox) {
        if let Some((sequence, sent_at_us)) = self.window.get_oldest()
            && outbox.timers.poll(sent_at_us.max(self.announced_at_us) + context.timeouts.inclusion_us)
            && let Some(batch) = store.get_batch_mut(BatchId { source: context.config.index, sequence })
        {
            self.announced_at_us = context.now.monotonic_us;
            let validators = ValidatorIndex::iter_all(context.config.validator_count);
            let recipients =
                validators.filter(|&peer| !self.window.has_acknowledged(peer, sequence)).collect();
            batch.assembly.announce_held(recipients, context, outbox);
        }
    }

    pub fn publish_batch(
        &mut self,
        entries: Vec<LaneEntry>,
        store: &mut Store,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let config = &context.config;
        let sequence = self.get_next_sequence(store, context);
        self.last_sequence = Some(sequence);
        let payload = encode_payload(&entries);
        let (transits, relay_count) = (plan_transits(chain, context), count_batch_relays(&config.topology));
        // With the parity of a block, a small batch needs no repair after its transit region has failed.
        let (layout, stripes) = if relay_count.is_none()
            && !transits.is_empty()
            && payload.len() <= MAX_REDUNDANT_BYTES
            && !self.window.is_limited(context)
        {
            StripeLayout::encode(&payload, &config.parameters, config.topology.get_mean_region_size())
        } else {
            StripeLayout::encode_batch(&payload, &config.parameters, relay_count)
        };
        self.window.record_batch(sequence, payload.len(), context);
        let header = BatchHeader {
            id: BatchId { source: config.index, sequence },
            view: chain.get_view(),
            first_open: store.find_own_first_open(context).unwrap_or(sequence),
            is_limited: self.window.is_limited(context),
            layout,
            transits: transits.iter().map(|transit| [transit.via, transit.destination]).collect(),
            absent: Some(context.failures.get_absent().clone()).filter(|absent| !absent.is_empty()),
        };
        self.batch_count += 1;
        self.limited_batch_count += u64::from(header.is_limited);
        let signed = Arc::new(self.signer.sign_batch(header, config.epoch));
        let mut assembly = Assembly::for_batch(signed.clone(), &store.spreads, context);
        assembly.start_upload(stripes, context, outbox);
        store.insert_batch(signed, assembly, true, context);
    }
}
