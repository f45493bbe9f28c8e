//! Loss detection for the fragments of one path, by time, as in RACK (RFC 8985).

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::congestion::Outcome;

/// What a fragment without a later acknowledged one is allowed beyond 1.25 round trips: the delay of the
/// acknowledgement, a full queue and a busy receiver.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const MIN_REORDERING_TIME: Duration = Duration::from_millis(5);
/// An acknowledgement that takes this much longer than the least round trip shows a long queue.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(100);

pub struct SentFragment {
    pub sent_at: Instant,
    pub sequence: u64,
    pub index: usize,
    /// `Lost` until it is acknowledged or resolved.
    pub outcome: Outcome,
}

/// Fragments are resolved in the order of sending, so that losses are not counted later than their neighbours.
#[derive(Default)]
pub struct Flight {
    fragments: VecDeque<SentFragment>,
    /// The send time of the newest acknowledged packet, and the time of that acknowledgement.
    newest_acknowledged: Option<(Instant, Instant)>,
}

impl Flight {
    pub fn push_fragment(&mut self, sent_at: Instant, sequence: u64, index: usize) {
        self.fragments.push_back(SentFragment { sent_at, sequence, index, outcome: Outcome::Lost });
    }

    pub fn has_acknowledgement_since(&self, time: Instant) -> bool {
        self.newest_acknowledged.is_some_and(|(_, acknowledged_at)| acknowledged_at > time)
    }

    pub fn acknowledge_packet(&mut self, sent_at: Instant, min_round_trip: Duration, now: Instant) {
        self.newest_acknowledged = self.newest_acknowledged.max(Some((sent_at, now)));
        if let Ok(index) = self.fragments.binary_search_by_key(&sent_at, |fragment| fragment.sent_at) {
            let is_delayed = now - sent_at > min_round_trip + MAX_EXTRA_DELAY;
            self.fragments[index].outcome = if is_delayed { Outcome::Delayed } else { Outcome::Delivered };
        }
    }

    /// Returns when the oldest fragment counts as lost.
    pub fn get_deadline(&self, round_trip: Duration) -> Option<Instant> {
        let oldest = self.fragments.front()?.sent_at;
        Some(match self.newest_acknowledged {
            Some((sent_at, acknowledged_at)) if sent_at > oldest => {
                oldest + (acknowledged_at - sent_at) + (round_trip / 8).max(MIN_REORDERING_TIME)
            }
            newest => {
                let observed_round_trip = newest.map(|(sent_at, acknowledged_at)| acknowledged_at - sent_at);
                let round_trip = observed_round_trip.unwrap_or_default().clamp(round_trip, 2 * round_trip);
                oldest + round_trip + round_trip / 4 + TIMEOUT_MARGIN
            }
        })
    }

    /// Removes the oldest fragment if it is acknowledged, or if its deadline is not after `expiry`.
    pub fn take_resolved(&mut self, round_trip: Duration, expiry: Option<Instant>) -> Option<SentFragment> {
        let is_expired = Some(self.get_deadline(round_trip)?) <= expiry;
        let mut fragment =
            self.fragments.pop_front_if(|fragment| is_expired || fragment.outcome.is_acknowledged())?;
        if self.newest_acknowledged.is_none_or(|(sent_at, _)| sent_at < fragment.sent_at) {
            fragment.outcome = Outcome::TimedOut;
        }
        if self.fragments.is_empty() {
            self.fragments.shrink_to(8);
        }
        Some(fragment)
    }
}
