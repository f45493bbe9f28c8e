//! Chooses between UDP and TCP for one path, by a race: a probe leaves over each at the same moment.
//!
//! UDP wins unless its answer is later than TCP's by a margin. That covers a blocked port, a low MTU and delayed
//! datagrams alike. A slow or paused peer delays both answers, so it changes nothing. Once UDP has won, only an
//! overdue batch or a longer round trip starts another race.
//!
//! Probes are too few to show overload, so sustained loss suspends UDP as well, like a circuit breaker (RFC 8084).

use std::time::{Duration, Instant};

use super::congestion::{MIN_SAMPLE_PACKETS, Outcome, OutcomeCounts, SAMPLE_TIME};

/// The interval doubles between these bounds while TCP wins.
const MIN_RACE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RACE_INTERVAL: Duration = Duration::from_secs(20);
/// The margin is this and an eighth of TCP's response time. Returning to UDP takes half of it.
const MIN_MARGIN: Duration = Duration::from_millis(50);
/// This many lost races in sequence are no accident.
const CONFIRMING_LOSS_COUNT: u32 = 4;
/// This many lossy samples in sequence, about 2 s, suspend UDP. A shorter loss is left to the pacer.
const SUSPENDING_SAMPLE_COUNT: usize = 4;
/// Likewise on a path with stored blocks. The last ones of a catch-up share the link with the resumed stripes for seconds.
const STORED_SUSPENDING_SAMPLE_COUNT: usize = 10;
/// A suspension that follows another within the upper bound lasts twice as long.
const MIN_SUSPENSION: Duration = Duration::from_secs(5);
const MAX_SUSPENSION: Duration = Duration::from_secs(80);

pub struct Selector {
    pub prefers_datagrams: bool,
    /// Whether loss has suspended UDP, and no race has ended since.
    pub is_suspended: bool,
    /// Whether UDP has won a race.
    has_won: bool,
    /// The id and the start of the latest race.
    race_id: u64,
    started_at: Instant,
    phase: Phase,
    /// Whether a batch was overdue since the last won race. Otherwise only a second lost race counts.
    is_suspect: bool,
    lost_race_count: u32,
    /// The least smoothed round trip since UDP won.
    base_round_trip: Duration,
    sample: OutcomeCounts,
    sampled_since: Instant,
    lossy_sample_count: usize,
    /// The end and the duration of the latest suspension.
    suspension: Option<(Instant, Duration)>,
}

#[derive(Clone, Copy)]
enum Phase {
    /// UDP has won, and no race is scheduled.
    Settled,
    Idle {
        next_race_at: Instant,
    },
    AwaitingBoth,
    AwaitingDatagram {
        deadline: Instant,
    },
}

impl Selector {
    pub fn new(now: Instant) -> Self {
        Self {
            prefers_datagrams: false,
            is_suspended: false,
            has_won: false,
            race_id: 0,
            started_at: now,
            phase: Phase::Idle { next_race_at: now },
            is_suspect: false,
            lost_race_count: 0,
            base_round_trip: Duration::MAX,
            sample: OutcomeCounts::default(),
            sampled_since: now,
            lossy_sample_count: 0,
            suspension: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match self.phase {
            Phase::Idle { next_race_at } => Some(next_race_at).max(self.suspension.map(|(end, _)| end)),
            Phase::Settled | Phase::AwaitingBoth => None,
            Phase::AwaitingDatagram { deadline } => Some(deadline),
        }
    }

    /// Returns whether the peer answers over TCP, and UDP has failed repeatedly.
    pub fn has_fallen_back(&self) -> bool {
        let is_suspended = self.suspension.is_some_and(|(end, _)| self.started_at < end);
        self.lost_race_count >= CONFIRMING_LOSS_COUNT || is_suspended
    }

    /// Returns whether UDP has won one of the last `CONFIRMING_LOSS_COUNT` races.
    pub fn has_won_recently(&self) -> bool {
        self.has_won && self.lost_race_count < CONFIRMING_LOSS_COUNT
    }

    /// Starts a race if one is due, and returns its id.
    pub fn start_race(&mut self, now: Instant) -> Option<u64> {
        (matches!(self.phase, Phase::Idle { .. }) && self.get_deadline()? <= now).then(|| {
            (self.race_id, self.started_at, self.phase) = (self.race_id + 1, now, Phase::AwaitingBoth);
            self.race_id
        })
    }

    /// Each lost race adds probes to the next, so that they outlast a burst of loss.
    pub fn get_probe_count(&self) -> usize {
        2 << self.lost_race_count.min(2)
    }

    /// Discards the running race, and schedules the next one for the earliest permitted time.
    pub fn restart_race(&mut self) {
        let interval = if self.race_id == 0 { Duration::ZERO } else { MIN_RACE_INTERVAL };
        self.phase = Phase::Idle { next_race_at: self.started_at + interval };
    }

    pub fn record_overdue_batch(&mut self) {
        self.is_suspect = true;
        if !self.is_racing() {
            self.restart_race();
        }
    }

    pub fn record_datagram_reply(&mut self, race_id: u64) {
        if race_id == self.race_id && self.is_racing() {
            (self.prefers_datagrams, self.is_suspect, self.lost_race_count) = (true, false, 0);
            (self.phase, self.base_round_trip, self.is_suspended) = (Phase::Settled, Duration::MAX, false);
            self.has_won = true;
        }
    }

    fn is_racing(&self) -> bool {
        matches!(self.phase, Phase::AwaitingBoth | Phase::AwaitingDatagram { .. })
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.base_round_trip = self.base_round_trip.min(round_trip);
        if matches!(self.phase, Phase::Settled) && round_trip > self.base_round_trip + MIN_MARGIN {
            self.phase = Phase::Idle { next_race_at: self.started_at + MAX_RACE_INTERVAL };
        }
    }

    pub fn record_stream_reply(&mut self, race_id: u64, now: Instant) {
        if race_id == self.race_id && matches!(self.phase, Phase::AwaitingBoth) {
            let margin =
                (MIN_MARGIN + (now - self.started_at) / 8) / if self.lost_race_count < 2 { 1 } else { 2 };
            self.phase = Phase::AwaitingDatagram { deadline: now + margin };
        }
    }

    /// Ends a race that TCP has won.
    pub fn expire_race(&mut self, now: Instant) {
        if matches!(self.phase, Phase::AwaitingDatagram { deadline } if deadline <= now) {
            let interval = MIN_RACE_INTERVAL * 2u32.saturating_pow(self.lost_race_count);
            self.phase = Phase::Idle { next_race_at: self.started_at + interval.min(MAX_RACE_INTERVAL) };
            self.prefers_datagrams &= !self.is_suspect && self.lost_race_count == 0;
            (self.lost_race_count, self.is_suspended) = (self.lost_race_count + 1, false);
        }
    }

    /// Whether the present sample shows more than random loss.
    pub fn is_lossy(&self) -> bool {
        self.sample.get_packet_count() >= MIN_SAMPLE_PACKETS && self.sample.is_lossy()
    }

    pub fn was_lossy(&self) -> bool {
        self.lossy_sample_count > 0
    }

    pub fn record_outcome(&mut self, outcome: Outcome, has_stored_blocks: bool, now: Instant) {
        if self.sample.get_packet_count() >= MIN_SAMPLE_PACKETS && now >= self.sampled_since + SAMPLE_TIME {
            self.lossy_sample_count = if self.sample.is_lossy() { self.lossy_sample_count + 1 } else { 0 };
            (self.sample, self.sampled_since) = (OutcomeCounts::default(), now);
        }
        self.sample.add_outcome(outcome);
        let max_count =
            if has_stored_blocks { STORED_SUSPENDING_SAMPLE_COUNT } else { SUSPENDING_SAMPLE_COUNT };
        if self.lossy_sample_count >= max_count && !self.is_suspended {
            let recent = self.suspension.filter(|&(end, _)| now < end + MAX_SUSPENSION);
            let duration = recent.map_or(MIN_SUSPENSION, |(_, duration)| (2 * duration).min(MAX_SUSPENSION));
            self.suspension = Some((now + duration, duration));
            (self.prefers_datagrams, self.is_suspended, self.lossy_sample_count) = (false, true, 0);
            self.restart_race();
        }
    }
}
