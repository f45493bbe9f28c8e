//! As one of the next proposers, holds the [offers](super::offers) of sources and of entry validators.

use std::collections::BTreeMap;

use tiercert_consensus::BlockId;
use tiercert_types::{Block, ValidatorIndex, View};

use super::{
    bases::extends_base,
    closing::MAX_LOOKAHEAD_VIEWS,
    store::{Lane, Store},
    stream::{StreamReceiver, get_memory_bytes, sum_cost_us},
    tails::Tail,
};
use crate::{
    chain::Chain,
    data::sources::is_source,
    message::{LaneEntry, Segment},
    overlay::{context::Context, outbox::Outbox},
};

/// For its own streams, and again for those that it passes on. Any other validator has one.
const MAX_SOURCE_STREAM_COUNT: usize = 4;
/// The memory for each stream of a source, and again for those of all other validators, in multiples of `max_block_bytes`.
const BLOCK_COUNT: usize = 2;
/// A correct source offers less.
const MAX_STREAM_BYTES: usize = 2 << 20;

/// The origin of a stream once that has sent a segment, and until then the source that has passed on the first one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Owner {
    validator: ValidatorIndex,
    /// Any source may have chosen what a relay sends. So such streams displace none of its own, and lack its weight.
    is_relay: bool,
}

pub struct Stream {
    owner: Owner,
    view: View,
    base: Option<BlockId>,
    /// Set if `base` names a batch.
    tail: Option<Tail>,
    /// A source has that of a region.
    weight: usize,
    receiver: StreamReceiver,
    room_bytes: usize,
    entries: Vec<LaneEntry>,
}

#[derive(Default)]
pub struct Inbox {
    streams: BTreeMap<u64, Stream>,
}

impl Inbox {
    /// Returns the price of the entries that no block can take now: those of `segment`, or of a stream that it replaces.
    pub fn insert_offer(
        &mut self,
        sender: ValidatorIndex,
        segment: Segment,
        (view, base): (View, Option<BlockId>),
        chain: &Chain,
        context: &Context,
    ) -> u64 {
        if view < chain.get_view().saturating_sub(1) || view > chain.get_view() + 2 * MAX_LOOKAHEAD_VIEWS {
            return sum_cost_us(&segment.entries);
        }
        let is_source = is_source(sender, &context.get_current_roles(), &context.config.topology);
        let (stream_id, mut waste_us) = (segment.stream_id, 0);
        let is_origin = Segment::is_origin(stream_id, sender);
        if self.streams.get(&stream_id).is_none_or(|stream| stream.owner.is_relay && is_origin) {
            let owner = Owner { validator: sender, is_relay: is_source && !is_origin };
            let replaced = self.open_stream((owner, is_source), stream_id, (view, base), context);
            waste_us = replaced
                .filter(|old| old.view >= chain.get_view())
                .map_or(0, |old| sum_cost_us(&old.entries));
        }
        let stream = self.streams.get_mut(&segment.stream_id).expect("the stream was opened");
        let entries = stream.receiver.insert_segment(segment, stream.room_bytes, &mut waste_us);
        stream.room_bytes = stream.room_bytes.saturating_sub(entries.iter().map(get_memory_bytes).sum());
        stream.entries.extend(entries);
        waste_us
    }

    /// Gives `owner` a new or relayed stream. Replaces and returns its oldest one if it has too many.
    fn open_stream(
        &mut self,
        (owner, is_source): (Owner, bool),
        stream_id: u64,
        (view, base): (View, Option<BlockId>),
        context: &Context,
    ) -> Option<Stream> {
        let (config, topology) = (&context.config, &context.config.topology);
        let max_bytes = BLOCK_COUNT * config.parameters.max_block_bytes;
        let (max_count, weight, room_bytes) = if is_source {
            (
                MAX_SOURCE_STREAM_COUNT,
                if owner.is_relay { 1 } else { topology.get_mean_region_size() },
                max_bytes,
            )
        } else {
            (1, 1, max_bytes / config.validator_count)
        };
        let owned = self.streams.iter().filter(|(_, stream)| stream.owner == owner);
        let is_full = owned.clone().count() >= max_count;
        let oldest_id = owned.min_by_key(|(_, stream)| stream.view).map(|(&id, _)| id);
        let replaced = oldest_id.filter(|_| is_full).and_then(|id| self.streams.remove(&id));
        let (receiver, entries, room_bytes) =
            (StreamReceiver::default(), Vec::new(), room_bytes.min(MAX_STREAM_BYTES));
        let stream = self.streams.entry(stream_id).or_insert(Stream {
            owner,
            view,
            base,
            tail: base.and_then(Tail::from_base),
            weight,
            receiver,
            room_bytes,
            entries,
        });
        (stream.owner, stream.weight) = (owner, weight);
        replaced
    }

    pub fn remove_old_streams(&mut self, chain: &Chain) {
        self.streams.retain(|_, stream| stream.view + 1 >= chain.get_view());
    }

    /// Completes the batches that the tails contain.
    pub fn match_tails(&mut self, store: &mut Store, context: &Context, outbox: &mut Outbox) {
        for Stream { owner, tail, entries, .. } in self.streams.values_mut() {
            if let Some(tail) = tail.as_mut().filter(|_| !owner.is_relay) {
                tail.match_batches(owner.validator, entries, store, context, outbox);
            }
        }
    }

    /// Returns what may follow the first `batch_count` open batches of the `lane` of `source`, from the longest of its own tails.
    pub fn find_tail(&self, source: ValidatorIndex, lane: &Lane, batch_count: usize) -> &[LaneEntry] {
        let streams = self
            .streams
            .values()
            .filter(|stream| stream.owner == Owner { validator: source, is_relay: false });
        let tails = streams
            .filter_map(|stream| stream.tail.as_ref()?.get_continuation(&stream.entries, lane, batch_count));
        tails.max_by_key(|entries| entries.len()).unwrap_or_default()
    }

    /// Iterates over the weight and the entries of each stream that a child of `parent` may take. The streams of one owner
    /// divide its weight. They are in the order of their owners, which no sender chooses.
    pub fn iter_streams(&self, parent: &Block, chain: &Chain) -> impl Iterator<Item = (usize, &[LaneEntry])> {
        // ORDER: the branch of the base has what the stream omits.
        let is_usable = |stream: &&Stream| stream.base.is_none_or(|base| extends_base(parent, base, chain));
        let (mut streams, mut stream_counts) =
            (Vec::from_iter(self.streams.values().filter(is_usable)), BTreeMap::<_, usize>::new());
        streams.sort_by_key(|stream| stream.owner);
        streams.iter().for_each(|stream| *stream_counts.entry(stream.owner).or_default() += 1);
        streams
            .into_iter()
            .map(move |stream| (stream.weight.div_ceil(stream_counts[&stream.owner]), &stream.entries[..]))
    }
}
