//! Detects that a validator of a large set has few direct links, and finds the peers that it still reaches.
//!
//! An ordinary outage must cost nothing, so only a stalled validator that hears almost nobody searches.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::SliceRandom;
use tiercert_types::ValidatorIndex;

use super::{ROUTE_INTERVAL_COUNT, get_query_interval_us};
use crate::{overlay::context::Context, time::Timers};

/// A stalled validator that hears this many peers in each window is in an ordinary outage.
const MIN_SENDER_COUNT: usize = 4;
/// The bounds of that window, in multiples of `staleness_us`. It grows with the stall, since repetitions become rarer.
const MIN_WINDOW_TIMEOUT_COUNT: u64 = 2;
const MAX_WINDOW_TIMEOUT_COUNT: u64 = 10;
/// The peers that a round queries beside the known neighbours.
const SAMPLE_SIZE: usize = 32;
/// The search ends when this percentage of a sample answers. The roles then find direct links by themselves.
const MIN_ANSWER_PERCENT: usize = 33;

struct Round {
    end_us: u64,
    sample: Vec<ValidatorIndex>,
    is_first: bool,
}

struct Neighbour {
    expiry_us: u64,
    is_searching: bool,
}

#[derive(Default)]
pub struct Search {
    /// The last `MIN_SENDER_COUNT` distinct peers that were heard directly, and when, the latest first.
    senders: VecDeque<(ValidatorIndex, u64)>,
    /// No window begins before this time.
    observed_from_us: u64,
    round: Option<Round>,
    /// The peers that this pass over the set has not sampled yet.
    unsampled: Vec<ValidatorIndex>,
    /// The peers that have lately answered a query, which shows a link in both directions.
    neighbours: BTreeMap<ValidatorIndex, Neighbour>,
}

impl Search {
    pub fn is_active(&self) -> bool {
        self.round.is_some()
    }

    /// Whether a whole round has shown that few peers answer.
    pub fn needs_routes(&self) -> bool {
        self.round.as_ref().is_some_and(|round| !round.is_first)
    }

    pub fn is_neighbour(&self, peer: ValidatorIndex) -> bool {
        self.neighbours.contains_key(&peer)
    }

    /// The neighbours that have enough direct links.
    pub fn list_relays(&self) -> Vec<ValidatorIndex> {
        self.neighbours
            .iter()
            .filter(|(_, neighbour)| !neighbour.is_searching)
            .map(|(&peer, _)| peer)
            .collect()
    }

    pub fn record_sender(&mut self, sender: ValidatorIndex, context: &Context) {
        self.senders.retain(|&(peer, _)| peer != sender);
        self.senders.truncate(MIN_SENDER_COUNT - 1);
        self.senders.push_front((sender, context.now.monotonic_us));
    }

    pub fn record_answer(
        &mut self,
        sender: ValidatorIndex,
        is_searching: bool,
        asked_at_us: u64,
        context: &Context,
    ) {
        if self.is_active() {
            let expiry_us = asked_at_us + ROUTE_INTERVAL_COUNT * get_query_interval_us(context);
            self.neighbours.insert(sender, Neighbour { expiry_us, is_searching });
        }
    }

    /// Returns whether a window without progress has just ended with too few senders.
    fn poll_silence(&mut self, progress_at_us: u64, context: &Context, timers: &mut Timers) -> bool {
        let (timeouts, now_us) = (&context.timeouts, context.now.monotonic_us);
        let min_count = MIN_SENDER_COUNT.min(context.config.threshold.saturating_sub(1)).max(1);
        let heard_at_us = self.senders.get(min_count - 1).map_or(0, |&(_, time_us)| time_us);
        let start_us = heard_at_us.max(progress_at_us).max(self.observed_from_us);
        let [min_us, max_us] =
            [MIN_WINDOW_TIMEOUT_COUNT, MAX_WINDOW_TIMEOUT_COUNT].map(|count| count * timeouts.staleness_us);
        let end_us = start_us + (2 * (start_us - progress_at_us)).clamp(min_us, max_us);
        if !timers.poll(end_us) {
            return false;
        }
        self.observed_from_us = now_us;
        timers.start(min_us);
        // After a pause of this process, the messages may be unread. Handshakes would only slow a busy host further.
        now_us < end_us + timeouts.connect_us && !timeouts.is_host_slow()
    }

    fn draw_sample(&mut self, context: &Context) -> Vec<ValidatorIndex> {
        if self.unsampled.len() < SAMPLE_SIZE {
            let mut peers = Vec::from_iter(ValidatorIndex::iter_all(context.config.validator_count));
            peers.retain(|peer| *peer != context.config.index && !self.unsampled.contains(peer));
            peers.shuffle(&mut context.create_rng(0));
            self.unsampled.extend(peers);
        }
        self.unsampled.drain(..SAMPLE_SIZE.min(self.unsampled.len())).collect()
    }

    /// The saved height last rose at `progress_at_us`. Returns the peers to query if a round begins.
    pub fn poll(
        &mut self,
        progress_at_us: u64,
        context: &Context,
        timers: &mut Timers,
    ) -> Option<Vec<ValidatorIndex>> {
        let now_us = context.now.monotonic_us;
        let known_peers: Vec<_> = if let Some(round) = &self.round {
            if !timers.poll(round.end_us) {
                return None;
            }
            self.neighbours.retain(|_, neighbour| now_us < neighbour.expiry_us);
            let answer_count = round.sample.iter().filter(|&&peer| self.is_neighbour(peer)).count();
            if 100 * answer_count >= MIN_ANSWER_PERCENT * round.sample.len() {
                *self = Self { observed_from_us: now_us, ..Self::default() };
                timers.wake_at(now_us);
                return None;
            }
            self.neighbours.keys().copied().collect()
        } else if self.poll_silence(progress_at_us, context, timers) {
            self.senders.iter().map(|&(peer, _)| peer).collect()
        } else {
            return None;
        };
        let (sample, is_first) = (self.draw_sample(context), self.round.is_none());
        let peers = known_peers.into_iter().chain(sample.iter().copied()).collect();
        self.round = Some(Round { end_us: timers.start(get_query_interval_us(context)), sample, is_first });
        Some(peers)
    }
}
