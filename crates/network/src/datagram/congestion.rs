//! The congestion control of the whole process, and the circuit breaker of one path.
//!
//! Packets leave in trains, back to back, so the rate at which a train arrives is the capacity of its bottleneck
//! at any pacing rate. Receivers report that rate. It has no effect until loss or delay shows congestion. Then
//! the pacing rate is cut, and regrows with time, between a quarter of the median report and that median.
//!
//! The floor bounds what a minority of slow or lying peers can do to the messages for all others. If it is still
//! too fast for a path, that path's [`CircuitBreaker`] leaves the traffic to TCP.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tiercert_types::ValidatorIndex;

use super::{batch::BatchId, coding::PACKET_BYTES};

/// The fragments whose indices have the same quotient by this number leave back to back.
pub const TRAIN_LENGTH: usize = 16;
/// Rates are in bytes of UDP payload a second.
const MAX_RATE: f64 = 125e6;
const MIN_CAPACITY: f64 = 250e3;
/// The least capacity that fewer than `MIN_REPORT_COUNT` peers can claim.
const MIN_UNCONFIRMED_CAPACITY: f64 = 4e6;
const MIN_REPORT_COUNT: usize = 3;
const MAX_REPORT_COUNT: usize = 9;
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
const DECREASE_FACTOR: f64 = 0.7;
const FLOOR_FACTOR: f64 = 0.25;
const RATE_DOUBLING_TIME: Duration = Duration::from_secs(3);
/// Without congestion the ceiling rises too, because jitter makes reports too low.
const CEILING_DOUBLING_TIME: Duration = Duration::from_secs(60);
/// An idle sender may send this much of its rate at once.
const BURST_TIME: Duration = Duration::from_millis(1);
/// The least duration over which outcomes are counted together.
const SAMPLE_TIME: Duration = Duration::from_millis(500);
const MIN_SAMPLE_PACKETS: usize = 32;
/// A loss is recent for this many packets. Then at most 1 / (400 e) of single packets need a repair, at any
/// loss rate up to 3%.
const RECENT_LOSS_PACKETS: usize = 400;
const BREAKER_SAMPLE_COUNT: usize = 3;
const BREAKER_OPEN_TIME: Duration = Duration::from_secs(5);
/// The least number of gaps between packets that make a report.
const MIN_REPORTED_GAPS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Delivered,
    /// Delivered through a long queue.
    Delayed,
    Lost,
}

struct Sample {
    started_at: Instant,
    packet_count: usize,
    delayed_count: usize,
    lost_count: usize,
}

impl Sample {
    fn new(now: Instant) -> Self {
        Self { started_at: now, packet_count: 0, delayed_count: 0, lost_count: 0 }
    }

    fn add_outcome(&mut self, outcome: Outcome) {
        self.packet_count += 1;
        self.delayed_count += usize::from(outcome == Outcome::Delayed);
        self.lost_count += usize::from(outcome == Outcome::Lost);
    }

    fn is_complete(&self, now: Instant) -> bool {
        self.packet_count >= MIN_SAMPLE_PACKETS && now >= self.started_at + SAMPLE_TIME
    }

    /// Random loss of 1% stays far below 5 packets plus 4%.
    fn shows_congestion(&self) -> bool {
        self.lost_count >= 5 + self.packet_count / 25
            || self.delayed_count >= MIN_SAMPLE_PACKETS.max(self.packet_count / 2)
    }
}

pub struct Pacer {
    /// When everything sent so far has left at the pacing rate.
    idle_at: Instant,
    /// The time of the last decrease, and the rate after it.
    decrease: Option<(Instant, f64)>,
    /// The latest report of each of the peers that reported last, oldest first.
    reports: VecDeque<(ValidatorIndex, Instant, f64)>,
    capacity: f64,
    sample: Sample,
    packets_since_loss: usize,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            idle_at: now,
            decrease: None,
            reports: VecDeque::new(),
            capacity: MAX_RATE,
            sample: Sample::new(now),
            // The first packets count as after a loss, because nothing is known yet.
            packets_since_loss: RECENT_LOSS_PACKETS * 3 / 4,
        }
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        let Some((decreased_at, rate)) = self.decrease else { return MAX_RATE };
        let compute_growth = |doubling_time| (now - decreased_at).div_duration_f64(doubling_time).exp2();
        let ceiling = (self.capacity * compute_growth(CEILING_DOUBLING_TIME)).min(MAX_RATE);
        (rate * compute_growth(RATE_DOUBLING_TIME)).clamp(self.capacity * FLOOR_FACTOR, ceiling)
    }

    /// Returns when the next train may leave. A control message need not wait for the last two trains.
    pub fn get_send_time(&self, is_control: bool, now: Instant) -> Instant {
        if !is_control || self.idle_at <= now {
            return self.idle_at;
        }
        let advance = Duration::from_secs_f64((2 * TRAIN_LENGTH * PACKET_BYTES) as f64 / self.get_rate(now));
        now + (self.idle_at - now).saturating_sub(advance)
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.get_rate(now));
        self.idle_at = self.idle_at.max(now - BURST_TIME) + duration;
    }

    pub fn has_recent_loss(&self) -> bool {
        self.packets_since_loss < RECENT_LOSS_PACKETS
    }

    pub fn record_outcome(&mut self, outcome: Outcome, sent_at: Instant, now: Instant) {
        self.packets_since_loss = if outcome == Outcome::Lost { 0 } else { self.packets_since_loss + 1 };
        if self.decrease.is_some_and(|(decreased_at, _)| sent_at <= decreased_at) {
            return;
        }
        if self.sample.is_complete(now) {
            self.sample = Sample::new(now);
        }
        self.sample.add_outcome(outcome);
        if self.sample.shows_congestion() {
            self.decrease = Some((now, self.get_rate(now) * DECREASE_FACTOR));
            self.sample = Sample::new(now);
        }
    }

    pub fn record_report(&mut self, peer: ValidatorIndex, bytes_per_second: u32, now: Instant) {
        self.reports.retain(|&(other, time, _)| other != peer && now - time < REPORT_LIFETIME);
        if self.reports.len() == MAX_REPORT_COUNT {
            self.reports.pop_front();
        }
        self.reports.push_back((peer, now, bytes_per_second.into()));
        let mut rates: Vec<_> = self.reports.iter().map(|&(_, _, rate)| rate).collect();
        rates.sort_by(f64::total_cmp);
        let minimum = if rates.len() < MIN_REPORT_COUNT { MIN_UNCONFIRMED_CAPACITY } else { MIN_CAPACITY };
        self.capacity = rates[rates.len() / 2].clamp(minimum, MAX_RATE);
    }
}

/// Suspends a path that keeps losing over a tenth of its packets.
pub struct CircuitBreaker {
    sample: Sample,
    lossy_sample_count: usize,
    open_until: Instant,
}

impl CircuitBreaker {
    pub fn new(now: Instant) -> Self {
        Self { sample: Sample::new(now), lossy_sample_count: 0, open_until: now }
    }

    pub fn is_open(&self, now: Instant) -> bool {
        now < self.open_until
    }

    pub fn record_outcome(&mut self, outcome: Outcome, now: Instant) {
        if self.sample.is_complete(now) {
            let Sample { packet_count, lost_count, .. } =
                std::mem::replace(&mut self.sample, Sample::new(now));
            self.lossy_sample_count =
                if 10 * lost_count > packet_count { self.lossy_sample_count + 1 } else { 0 };
            if self.lossy_sample_count >= BREAKER_SAMPLE_COUNT {
                (self.lossy_sample_count, self.open_until) = (0, now + BREAKER_OPEN_TIME);
            }
        }
        self.sample.add_outcome(outcome);
    }
}

/// Measures the arrival rate within trains. It uses the kernel's timestamps, which a busy process does not distort.
#[derive(Default)]
pub struct TrainMeter {
    /// The train and the arrival time of the last fragment.
    previous: Option<((BatchId, usize), Duration)>,
    gap_count: usize,
    byte_count: usize,
    duration: Duration,
}

impl TrainMeter {
    pub fn record_fragment(&mut self, id: BatchId, index: usize, packet_bytes: usize, arrival: Duration) {
        let train = (id, index / TRAIN_LENGTH);
        if let Some((previous_train, previous_arrival)) = self.previous.replace((train, arrival))
            && previous_train == train
            && 2 * packet_bytes > PACKET_BYTES
        {
            self.gap_count += 1;
            self.byte_count += packet_bytes;
            self.duration += arrival.saturating_sub(previous_arrival);
        }
    }

    /// Returns the bytes a second since the last call, if enough packets have arrived.
    pub fn take_rate(&mut self) -> Option<u32> {
        let Self { gap_count, byte_count, duration, .. } = std::mem::take(self);
        (gap_count >= MIN_REPORTED_GAPS).then(|| (byte_count as f64 / duration.as_secs_f64()) as u32)
    }
}
