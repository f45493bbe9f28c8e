//! Streams transactions to the next proposer, whose block then carries them inline.
//!
//! Each proposer gets all that is not final, so none depends on the block before its own.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tiercert_types::{ValidatorIndex, View};

use super::{
    closing::find_closing,
    stream::{MAX_INTERVAL_US, MIN_INTERVAL_US, StreamSender},
};
use crate::{
    chain::Chain,
    data::sources::{is_source, iter_sources},
    message::{LaneEntry, LaneMessage, Message},
    overlay::{context::Context, failures::Failure, outbox::Outbox},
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
}

pub struct Offers {
    /// A stream's id is secret, since any sender may continue the stream.
    rng: ChaCha8Rng,
    streams: BTreeMap<(View, ValidatorIndex), OfferedStream>,
    send_at_us: u64,
}

/// The views that get offers. If views take longer than slots, the one before `first_reachable` is still open too.
fn iter_offered_views(first_reachable: View, chain: &Chain, context: &Context) -> impl Iterator<Item = View> {
    let is_absent = |offset: &u64| {
        context.failures.get_failure(chain.get_proposer(first_reachable + *offset)) >= Some(Failure::Absent)
    };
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
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, streams: BTreeMap::new(), send_at_us: 0 }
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
        let (closing, now_us) = (find_closing(LEAD_US, View::ZERO, chain, context), context.now.monotonic_us);
        outbox.timers.wake_at(closing.time_us);
        self.streams.retain(|(view, _), _| *view >= chain.get_view());
        let mut has_sent = false;
        for view in iter_offered_views(closing.view, chain, context) {
            let proposer = chain.get_proposer(view);
            let stream = self.streams.entry((view, proposer)).or_insert_with(|| OfferedStream {
                sender: StreamSender::new(self.rng.random()),
                next_number: 0,
                sent_bytes: 0,
            });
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
                let offer = LaneMessage::Offer { segment, view, destination: transit.map(|_| proposer) };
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
