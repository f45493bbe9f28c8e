//! Streams transactions to the next proposer, whose block then carries them inline.
//!
//! A source offers what follows a [base](super::bases), or the [tail](super::tails) of its batches. An entry validator offers all that is not final.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::BlockId;
use tiercert_types::{Block, ValidatorIndex, View};

use super::{
    bases::{Bases, extends_base, is_proposer_absent},
    closing::{Closing, find_closing},
    selection::PendingIds,
    stream::{MAX_INTERVAL_US, MIN_INTERVAL_US, StreamSender},
};
use crate::{
    chain::Chain,
    data::sources::{is_source, iter_sources},
    message::{LaneEntry, LaneMessage, Message, Segment},
    overlay::{context::Context, outbox::Outbox},
};

/// For jitter, and for the hop in a transit region.
const LEAD_US: u64 = 4_000;
/// The most proposers in a row that are expected to be skipped.
const MAX_SKIPPED_COUNT: u64 = 3;

struct OfferedStream {
    sender: StreamSender,
    /// The entries with a lower number have been sent.
    next_number: u64,
    sent_bytes: usize,
    base: Option<BlockId>,
    /// The base of the first stream to this proposer. A later stream may have come too late.
    first_base: Option<BlockId>,
}

pub struct Offers {
    /// A stream's id is secret, since any sender may continue the stream.
    rng: ChaCha8Rng,
    streams: BTreeMap<(View, ValidatorIndex), OfferedStream>,
    send_at_us: u64,
    pub bases: Option<Bases>,
}

pub fn find_offer_closing(chain: &Chain, context: &Context) -> Closing {
    find_closing(LEAD_US, View::ZERO, chain, context)
}

/// The views that get offers. If views take longer than slots, the one before `first_reachable` is still open too.
fn iter_offered_views(first_reachable: View, chain: &Chain, context: &Context) -> impl Iterator<Item = View> {
    let is_absent = |offset: &u64| is_proposer_absent(first_reachable + *offset, chain, context);
    let last_view = first_reachable + (0..MAX_SKIPPED_COUNT).take_while(is_absent).count() as u64;
    (chain.get_view() + 1).clamp(first_reachable.saturating_sub(1), first_reachable).iter_through(last_view)
}

/// Returns the source that passes on this validator's offers in `region`. Only sources may use one.
fn select_transit(region: usize, context: &Context) -> Option<ValidatorIndex> {
    let (config, roles) = (&context.config, context.get_current_roles());
    let transit =
        iter_sources(region, &roles, &config.topology).find(|&peer| !context.failures.is_avoided(peer));
    transit.filter(|_| is_source(config.index, &roles, &config.topology))
}

impl Offers {
    pub fn without_bases(rng: ChaCha8Rng) -> Self {
        Self { rng, streams: BTreeMap::new(), send_at_us: 0, bases: None }
    }

    pub fn for_source(rng: ChaCha8Rng) -> Self {
        Self { bases: Some(Bases::default()), ..Self::without_bases(rng) }
    }

    /// Returns the block after which new streams start, if they have a base.
    fn predict_parent<'a>(
        &mut self,
        chain: &'a Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<&'a Block> {
        let bases = self.bases.as_mut()?;
        let parent = bases.predict_parent(chain, context, &mut outbox.timers);
        let stream = self.streams.get(&(parent.header.get_view(), parent.header.get_proposer()));
        if stream.and_then(|stream| stream.first_base).is_some_and(|base| !extends_base(parent, base, chain))
        {
            bases.suspend();
        }
        (!bases.is_suspended()).then_some(parent)
    }

    /// Starts or replaces the stream of `key`. It omits the first of `entries`, as far as the branch of `parent` has them.
    fn start_stream(
        &mut self,
        key: (View, ValidatorIndex),
        parent: Option<&Block>,
        entries: impl Iterator<Item = (u64, LaneEntry)>,
        chain: &Chain,
        context: &Context,
    ) {
        let omitted = parent.and_then(|parent| {
            let pending_ids = PendingIds::new(chain, parent.hash);
            let included =
                entries.take_while(|(_, entry)| pending_ids.contains(&entry.transaction.compute_id()));
            let base = BlockId { height: parent.header.get_height(), block_hash: parent.hash };
            included.last().map(|(number, _)| (number + 1, base))
        });
        let (next_number, base) = omitted.map_or((0, None), |(number, base)| (number, Some(base)));
        self.open_stream(key, next_number, base, context);
    }

    fn open_stream(
        &mut self,
        key: (View, ValidatorIndex),
        next_number: u64,
        base: Option<BlockId>,
        context: &Context,
    ) {
        let first_base = self.streams.get(&key).map_or(base, |replaced| replaced.first_base);
        let sender = StreamSender::new(Segment::build_stream_id(self.rng.random(), context.config.index));
        self.streams.insert(key, OfferedStream { sender, next_number, sent_bytes: 0, base, first_base });
    }

    /// `iter_from` yields the entries from a number on, each with its number. A proposer gets `max_bytes` of them, and
    /// at most one entry more. The messages become more frequent as its slot nears.
    pub fn send_due<I: Iterator<Item = (u64, LaneEntry)>>(
        &mut self,
        iter_from: impl Fn(u64) -> I,
        max_bytes: usize,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let closing = find_offer_closing(chain, context);
        let parent = self.predict_parent(chain, context, outbox);
        for view in iter_offered_views(closing.view, chain, context) {
            let proposer = chain.get_proposer(view);
            let needs_start = match self.streams.get(&(view, proposer)) {
                Some(stream) => stream
                    .base
                    .is_some_and(|base| parent.is_none_or(|parent| !extends_base(parent, base, chain))),
                None => self
                    .bases
                    .as_ref()
                    .is_none_or(|bases| bases.poll_start(view, chain, context, &mut outbox.timers)),
            };
            if needs_start {
                self.start_stream((view, proposer), parent, iter_from(0), chain, context);
            }
        }
        self.continue_streams(iter_from, max_bytes, &closing, chain, context, outbox);
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_stream(&self, view: View, chain: &Chain) -> bool {
        self.streams.contains_key(&(view, chain.get_proposer(view)))
    }

    /// Starts the missing streams of the views from `first_view` on, with the first entry and with `base`.
    pub fn start_streams(
        &mut self,
        first_view: View,
        base: Option<BlockId>,
        chain: &Chain,
        context: &Context,
    ) {
        for view in iter_offered_views(first_view, chain, context) {
            if view >= first_view && !self.has_stream(view, chain) {
                self.open_stream((view, chain.get_proposer(view)), 0, base, context);
            }
        }
    }

    /// The next messages do not wait for their interval.
    pub fn end_interval(&mut self) {
        self.send_at_us = 0;
    }

    /// Sends nothing more on the streams for which `is_ended` holds. It gets the view, and the first unsent number.
    pub fn end_streams(&mut self, is_ended: impl Fn(View, u64) -> bool) {
        for (&(view, _), stream) in &mut self.streams {
            if is_ended(view, stream.next_number) {
                stream.sent_bytes = usize::MAX;
            }
        }
    }

    pub fn remove_streams(&mut self) {
        self.streams.clear();
    }

    /// As [`Self::send_due`], but it starts no stream.
    pub fn continue_streams<I: Iterator<Item = (u64, LaneEntry)>>(
        &mut self,
        iter_from: impl Fn(u64) -> I,
        max_bytes: usize,
        closing: &Closing,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (now_us, mut has_sent) = (context.now.monotonic_us, false);
        outbox.timers.wake_at(closing.time_us);
        self.streams.retain(|(view, _), _| *view >= chain.get_view());
        for view in iter_offered_views(closing.view, chain, context) {
            let proposer = chain.get_proposer(view);
            let Some(stream) = self.streams.get_mut(&(view, proposer)) else { continue };
            if stream.sent_bytes >= max_bytes
                || iter_from(stream.next_number).next().is_none()
                || (stream.sent_bytes > 0 && !outbox.timers.poll(self.send_at_us))
            {
                continue;
            }
            let entries = iter_from(stream.next_number).map_while(|(number, entry)| {
                (stream.sent_bytes < max_bytes).then_some(())?;
                stream.next_number = number + 1;
                stream.sent_bytes += entry.transaction.get_encoded_size();
                Some(entry)
            });
            let transit = closing
                .transit_region
                .filter(|_| view == closing.view && closing.direct_time_us <= now_us)
                .and_then(|region| select_transit(region, context));
            for segment in stream.sender.build_segments(entries) {
                let offer = LaneMessage::Offer {
                    segment,
                    view,
                    base: stream.base,
                    destination: transit.map(|_| proposer),
                };
                outbox.send([transit.unwrap_or(proposer)], Message::Lane(offer));
            }
            has_sent = true;
        }
        if has_sent {
            self.send_at_us =
                now_us + ((closing.time_us - now_us) / 2).clamp(MIN_INTERVAL_US, MAX_INTERVAL_US);
        }
    }
}
