//! The round trip of one path, and loss detection for its packets, by time, as in RACK (RFC 8985).
//!
//! Only the acknowledgement of a later packet proves a loss. Without one, the oldest packets time out once, and
//! then the path waits, so a peer that is paused for any time costs one repetition.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::{acknowledgement::Acknowledgement, congestion::Outcome};

/// What a packet is allowed beyond 1.25 round trips: the delay of the acknowledgement, and a queue.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
/// Bounds the timeouts that a peer can cause by answering late.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(4);
/// The most that slow responses add to the timeout.
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(2);
/// A reordered packet that misses one acknowledgement is in the next, up to this much later.
const REORDERING_MARGIN: Duration = Duration::from_millis(30);
/// The most that observed reordering adds to that margin, and for how long.
const MAX_REORDERING: Duration = Duration::from_millis(500);
const REORDERING_LIFETIME: Duration = Duration::from_secs(10);
const MAX_REMEMBERED_LOSS_COUNT: usize = 64;
/// A round trip this much above the least one shows a long queue.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(100);
/// The least round trip is measured anew after this time, because the route may have changed.
const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub enum SentContent {
    Fragment { sequence: u64, index: usize },
    Probe { race_id: u64 },
}

#[derive(Clone, Copy)]
pub struct SentPacket {
    number: u64,
    pub sent_at: Instant,
    pub content: SentContent,
    /// `Lost` until it is acknowledged.
    pub outcome: Outcome,
    /// Whether it was already reported with the outcome `TimedOut`.
    pub has_timed_out: bool,
}

/// Packets are resolved in the order of sending, so that losses are not counted later than their neighbours.
#[derive(Default)]
pub struct Flight {
    packets: VecDeque<SentPacket>,
    /// The number of the newest acknowledged packet, and its response time.
    newest_acknowledged: Option<(u64, Duration)>,
    /// Smoothed, from kernel to kernel.
    pub round_trip: Duration,
    min_round_trip: Option<(Duration, Instant)>,
    /// The smoothed time until an acknowledgement is handled, which includes the delays of busy processes.
    response_time: Duration,
    response_deviation: Duration,
    /// The time of the timeout, if there was one since the last acknowledgement.
    timed_out_at: Option<Instant>,
    /// Nothing times out before this, because a peer that reads a backlog acknowledges it in several parts.
    min_timeout_at: Option<Instant>,
    /// The numbers of the latest packets that counted as lost, each with the time at which its acknowledgement was expected.
    losses: VecDeque<(u64, Instant)>,
    /// The longest that the acknowledgement of such a packet was late, and when one last arrived.
    reordering: Option<(Duration, Instant)>,
}

impl Flight {
    pub fn push_packet(&mut self, number: u64, content: SentContent, sent_at: Instant) {
        if matches!(content, SentContent::Probe { .. }) {
            // The probes of earlier races would accumulate on a path that never answers.
            let is_obsolete = |packet: &mut SentPacket| {
                matches!(packet.content, SentContent::Probe { .. }) && packet.sent_at < sent_at
            };
            while self.packets.pop_back_if(is_obsolete).is_some() {}
        }
        self.packets.push_back(SentPacket {
            number,
            sent_at,
            content,
            outcome: Outcome::Lost,
            has_timed_out: false,
        });
    }

    pub fn clear_packets(&mut self) {
        (self.packets, self.timed_out_at) = (VecDeque::new(), None);
    }

    /// Forgets the fragments of the batch with `sequence`, so that they have no outcome.
    pub fn remove_fragments(&mut self, sequence: u64) {
        self.packets.retain(
            |packet| !matches!(packet.content, SentContent::Fragment { sequence: other, .. } if other == sequence),
        );
    }

    /// Returns the id of the latest race of which it acknowledges a probe.
    pub fn handle_acknowledgement(
        &mut self,
        acknowledgement: &Acknowledgement,
        arrival: Instant,
        now: Instant,
    ) -> Option<u64> {
        self.measure_reordering(acknowledgement, arrival);
        let (newest_number, mut outcome, mut race) =
            (acknowledgement.newest_number, Outcome::Delivered, None);
        let covered_count = self.packets.partition_point(|packet| packet.number <= newest_number);
        let SentPacket { number, sent_at, .. } =
            *self.packets.range(..covered_count).rfind(|packet| acknowledgement.contains(packet.number))?;
        if self.newest_acknowledged.is_none_or(|(previous_number, _)| previous_number < number) {
            let response_time = (now - sent_at).min(MAX_ROUND_TRIP);
            let round_trip = (arrival - sent_at).saturating_sub(acknowledgement.delay).min(MAX_ROUND_TRIP);
            if number == newest_number
                && round_trip > self.record_sample(round_trip, response_time, now) + MAX_EXTRA_DELAY
            {
                outcome = Outcome::Delayed;
            }
            (self.newest_acknowledged, self.timed_out_at) = (Some((number, response_time)), None);
            self.min_timeout_at = Some(arrival + TIMEOUT_MARGIN);
        }
        for packet in self.packets.iter_mut().take_while(|packet| packet.number <= newest_number) {
            if packet.outcome == Outcome::Lost && acknowledgement.contains(packet.number) {
                packet.outcome = outcome;
                if let SentContent::Probe { race_id } = packet.content {
                    (race, self.timed_out_at) = (Some(race_id), None);
                }
            }
        }
        race
    }

    /// Extends the margin for reordering if `acknowledgement` has a packet that counted as lost.
    fn measure_reordering(&mut self, acknowledgement: &Acknowledgement, arrival: Instant) {
        self.reordering.take_if(|&mut (_, time)| arrival > time + REORDERING_LIFETIME);
        self.losses.retain(|&(number, expected_at)| {
            let (is_acknowledged, lateness) = (acknowledgement.contains(number), arrival - expected_at);
            if is_acknowledged {
                let longest = self.reordering.map_or(lateness, |(previous, _)| previous.max(lateness));
                self.reordering = Some((longest.min(MAX_REORDERING), arrival));
            }
            !is_acknowledged && lateness < MAX_REORDERING
        });
    }

    /// Updates the estimates as in RFC 6298, and returns the least round trip.
    fn record_sample(&mut self, round_trip: Duration, response_time: Duration, now: Instant) -> Duration {
        if self.min_round_trip.is_none() {
            (self.round_trip, self.response_time) = (round_trip, response_time);
        }
        self.round_trip = (7 * self.round_trip + round_trip) / 8;
        self.response_deviation =
            (3 * self.response_deviation + self.response_time.abs_diff(response_time)) / 4;
        self.response_time = (7 * self.response_time + response_time) / 8;
        self.min_round_trip
            .take_if(|&mut (least, time)| round_trip <= least || now - time > MIN_ROUND_TRIP_LIFETIME);
        self.min_round_trip.get_or_insert((round_trip, now)).0
    }

    fn get_timeout(&self) -> Duration {
        let least = self.round_trip + self.round_trip / 4 + TIMEOUT_MARGIN;
        (self.response_time + 4 * self.response_deviation).clamp(least, least + MAX_TIMEOUT_EXTENSION)
    }

    /// Returns whether nothing was acknowledged for two timeouts.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.timed_out_at.is_some_and(|time| now >= time + self.get_timeout())
    }

    /// Returns when the acknowledgement of the oldest packet was expected, if a later one is acknowledged.
    fn get_expected_time(&self) -> Option<Instant> {
        let (oldest, (number, response_time)) = (self.packets.front()?, self.newest_acknowledged?);
        (oldest.number <= number).then(|| oldest.sent_at + response_time)
    }

    /// Returns when that packet counts as lost.
    fn get_loss_time(&self) -> Option<Instant> {
        let reordering = self.reordering.map_or(Duration::ZERO, |(duration, _)| duration);
        Some(self.get_expected_time()? + self.round_trip / 8 + REORDERING_MARGIN + reordering)
    }

    /// Returns the send time of the fragment that times out next.
    fn find_timeout_start(&self) -> Option<Instant> {
        if self.timed_out_at.or(self.get_loss_time()).is_some() {
            return None;
        }
        let is_pending = |packet: &&SentPacket| {
            matches!(packet.content, SentContent::Fragment { .. }) && !packet.has_timed_out
        };
        self.packets.iter().find(is_pending).map(|packet| packet.sent_at)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.get_loss_time()
            .or_else(|| Some(self.find_timeout_start()? + self.get_timeout()).max(self.min_timeout_at))
    }

    /// Removes the oldest packet if it is acknowledged, or counts as lost at `expiry`.
    pub fn take_resolved(&mut self, expiry: Option<Instant>) -> Option<SentPacket> {
        let is_lost = expiry.is_some_and(|expiry| self.get_loss_time().is_some_and(|time| time <= expiry));
        let expected_at = self.get_expected_time();
        let packet = self.packets.pop_front_if(|packet| is_lost || packet.outcome.is_acknowledged())?;
        if let Some(expected_at) = expected_at.filter(|_| !packet.outcome.is_acknowledged()) {
            if self.losses.len() == MAX_REMEMBERED_LOSS_COUNT {
                self.losses.pop_front();
            }
            self.losses.push_back((packet.number, expected_at));
        }
        if self.packets.is_empty() {
            self.packets.shrink_to(8);
        }
        Some(packet)
    }

    /// Returns the oldest packets if they have timed out. They stay until an acknowledgement resolves them.
    pub fn take_timed_out(&mut self, now: Instant) -> Vec<SentPacket> {
        let Some(start) = self.find_timeout_start().filter(|_| self.get_deadline() <= Some(now)) else {
            return Vec::new();
        };
        self.timed_out_at = Some(now);
        let overdue =
            self.packets.iter_mut().take_while(|packet| packet.sent_at <= start + TIMEOUT_MARGIN / 2);
        let mark_packet = |packet: &mut SentPacket| {
            let report = SentPacket { outcome: Outcome::TimedOut, ..*packet };
            (!std::mem::replace(&mut packet.has_timed_out, true)).then_some(report)
        };
        overdue.filter_map(mark_packet).collect()
    }
}
