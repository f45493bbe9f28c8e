//! The congestion control of the whole process, and the circuit breaker of one path.
//!
//! Packets leave in trains, back to back, so the rate at which a train arrives is the capacity of its bottleneck
//! at any pacing rate. Receivers report that rate. It has no effect until loss or delay shows congestion. Then
//! the pacing rate is cut, and regrows with time, between a quarter of the median report and that median.
//!
//! The floor bounds what a minority of slow or lying peers can do to the messages for all others. If it is still
//! too fast for a path, that path's [`CircuitBreaker`] leaves the traffic to TCP.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    time::{Duration, Instant},
};

use tiercert_types::ValidatorIndex;

use super::{
    batch::BatchId,
    coding::{DESIGN_LOSS_RATE, PACKET_BYTES},
};
use crate::Priority;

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
const MIN_CAPACITY_FRACTION: f64 = 0.25;
const RATE_DOUBLING_TIME: Duration = Duration::from_secs(6);
/// Without congestion the ceiling rises too, because jitter makes reports too low.
const CEILING_DOUBLING_TIME: Duration = Duration::from_secs(60);
/// An idle sender may send this much of its rate at once.
const BURST_TIME: Duration = Duration::from_millis(1);
/// Bulk messages go over TCP while the backlog takes longer than this at the pacing rate. In an overload, one long
/// queue for all peers would make every message late.
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(500);
/// The least duration over which outcomes are counted together.
const SAMPLE_TIME: Duration = Duration::from_millis(500);
const MIN_SAMPLE_PACKETS: usize = 32;
/// A loss is recent for this many packets. Then at most 1 / (400 e) of single packets need a repair, at any
/// loss rate up to 3%.
const RECENT_LOSS_PACKETS: usize = 400;
/// One lost acknowledgement times out a whole batch, so the timeouts of this many peers are no sign of congestion.
const EXCUSED_PEER_COUNT: usize = 2;
const BREAKER_SAMPLE_COUNT: usize = 3;
const BREAKER_OPEN_TIME: Duration = Duration::from_secs(5);
/// The least number of gaps between packets that make a report.
const MIN_REPORTED_GAPS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Delivered,
    /// Delivered through a long queue.
    Delayed,
    /// Not acknowledged, though a later packet was.
    Lost,
    /// Not acknowledged, like all later packets. Perhaps only the acknowledgement was lost.
    TimedOut,
}

impl Outcome {
    pub fn is_acknowledged(self) -> bool {
        matches!(self, Self::Delivered | Self::Delayed)
    }
}

struct Sample {
    started_at: Instant,
    packet_count: usize,
    delayed_count: usize,
    /// The packets that were lost or timed out.
    lost_count: usize,
}

impl Sample {
    fn new(now: Instant) -> Self {
        Self { started_at: now, packet_count: 0, delayed_count: 0, lost_count: 0 }
    }

    fn add_outcome(&mut self, outcome: Outcome) {
        self.packet_count += 1;
        self.delayed_count += usize::from(outcome == Outcome::Delayed);
        self.lost_count += usize::from(!outcome.is_acknowledged());
    }

    fn is_complete(&self, now: Instant) -> bool {
        self.packet_count >= MIN_SAMPLE_PACKETS && now >= self.started_at + SAMPLE_TIME
    }

    /// The loss must be well over 4 standard deviations above the random loss that the parity is designed for.
    fn shows_congestion(&self, excused_count: usize) -> bool {
        let expected_count = DESIGN_LOSS_RATE * self.packet_count as f64;
        (self.lost_count - excused_count) as f64 >= 4.0 + 1.25 * expected_count + 4.0 * expected_count.sqrt()
            || self.delayed_count >= MIN_SAMPLE_PACKETS.max(self.packet_count / 2)
    }
}

pub struct Pacer {
    /// When everything sent so far has left at the pacing rate.
    idle_at: Instant,
    /// The time of the last decrease, and the rate after it as a fraction of `capacity`.
    decrease: Option<(Instant, f64)>,
    /// The latest report of each of the peers that reported last, oldest first.
    reports: VecDeque<(ValidatorIndex, Instant, f64)>,
    /// The time of the last decrease or report.
    confirmed_at: Instant,
    capacity: f64,
    sample: Sample,
    /// The packets of `sample` that timed out, for each peer, most first.
    timeout_counts: Vec<(ValidatorIndex, usize)>,
    packets_since_loss: usize,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            idle_at: now,
            decrease: None,
            reports: VecDeque::new(),
            confirmed_at: now,
            capacity: MAX_RATE,
            sample: Sample::new(now),
            timeout_counts: Vec::new(),
            // The first packets count as after a loss, because nothing is known yet.
            packets_since_loss: RECENT_LOSS_PACKETS * 3 / 4,
        }
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        let is_confirmed = now < self.confirmed_at + REPORT_LIFETIME;
        let Some((decreased_at, fraction)) = self.decrease.filter(|_| is_confirmed) else { return MAX_RATE };
        let compute_growth = |doubling_time| (now - decreased_at).div_duration_f64(doubling_time).exp2();
        let fraction =
            (fraction * compute_growth(RATE_DOUBLING_TIME)).min(compute_growth(CEILING_DOUBLING_TIME));
        (fraction * self.capacity).min(MAX_RATE)
    }

    /// Returns when the next train may leave. A control message need not wait for the last two trains.
    pub fn get_send_time(&self, is_control: bool, now: Instant) -> Instant {
        if !is_control || self.idle_at <= now {
            return self.idle_at;
        }
        let advance = Duration::from_secs_f64((2 * TRAIN_LENGTH * PACKET_BYTES) as f64 / self.get_rate(now));
        now + (self.idle_at - now).saturating_sub(advance)
    }

    /// Returns whether more may be queued behind `backlog_bytes` of unacknowledged batches.
    pub fn admits_priority(&self, priority: Priority, backlog_bytes: usize, now: Instant) -> bool {
        match priority {
            Priority::Control => true,
            Priority::Bulk => backlog_bytes as f64 <= self.get_rate(now) * MAX_BACKLOG_TIME.as_secs_f64(),
            Priority::Stored => false,
        }
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.get_rate(now));
        self.idle_at = self.idle_at.max(now - BURST_TIME) + duration;
    }

    pub fn has_recent_loss(&self) -> bool {
        self.packets_since_loss < RECENT_LOSS_PACKETS
    }

    pub fn record_outcome(&mut self, peer: ValidatorIndex, outcome: Outcome, sent_at: Instant, now: Instant) {
        self.packets_since_loss = if outcome.is_acknowledged() { self.packets_since_loss + 1 } else { 0 };
        if self.decrease.is_some_and(|(decreased_at, _)| sent_at <= decreased_at) {
            return;
        }
        if self.sample.is_complete(now) {
            (self.sample, self.timeout_counts) = (Sample::new(now), Vec::new());
        }
        self.sample.add_outcome(outcome);
        if outcome == Outcome::TimedOut {
            match self.timeout_counts.iter_mut().find(|(other, _)| *other == peer) {
                Some((_, count)) => *count += 1,
                None => self.timeout_counts.push((peer, 1)),
            }
            self.timeout_counts.sort_by_key(|&(_, count)| Reverse(count));
        }
        let excused_count = self.timeout_counts.iter().take(EXCUSED_PEER_COUNT).map(|(_, count)| count).sum();
        if self.sample.shows_congestion(excused_count) {
            self.expire_estimate(now);
            let fraction = DECREASE_FACTOR * self.get_rate(now) / self.capacity;
            self.confirmed_at = now;
            self.decrease = Some((now, fraction.max(MIN_CAPACITY_FRACTION)));
            tracing::debug!(
                rate = self.get_rate(now),
                capacity = self.capacity,
                "congestion lowered the datagram rate"
            );
            (self.sample, self.timeout_counts) = (Sample::new(now), Vec::new());
        }
    }

    /// A sender that has been idle is like a new one. Otherwise one bad moment, such as a start on overloaded hosts,
    /// would slow its next proposal minutes later.
    fn expire_estimate(&mut self, now: Instant) {
        if now >= self.confirmed_at + REPORT_LIFETIME {
            (self.decrease, self.capacity) = (None, MAX_RATE);
        }
    }

    pub fn record_report(&mut self, peer: ValidatorIndex, bytes_per_second: u32, now: Instant) {
        self.expire_estimate(now);
        self.confirmed_at = now;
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(300);
    const SLOW_RATE: f64 = 5e6;

    /// A pacer that sends a burst every 500 ms through a drop-tail queue with 1% random loss, in virtual time.
    struct Model {
        pacer: Pacer,
        now: Instant,
        random: StdRng,
        /// The rate of the link, which trains show, and the part of it that other traffic leaves.
        link_rate: f64,
        available_rate: f64,
        queue_bytes: f64,
        idle_at: Instant,
        feedback: VecDeque<(Instant, Outcome)>,
    }

    impl Model {
        fn new(link_rate: f64, available_rate: f64, queue_bytes: f64) -> Self {
            let (now, random, feedback) = (Instant::now(), StdRng::seed_from_u64(1), VecDeque::new());
            Self {
                pacer: Pacer::new(now),
                now,
                random,
                link_rate,
                available_rate,
                queue_bytes,
                idle_at: now,
                feedback,
            }
        }

        /// Sends up to `max_bytes` within 500 ms. Returns the bytes sent, and those that overflowed the queue.
        fn send_burst(&mut self, max_bytes: usize) -> (usize, usize) {
            let (end, mut sent_bytes, mut overflow_bytes) = (self.now + SAMPLE_TIME, 0, 0);
            while self.now < end {
                while let Some((sent_at, outcome)) =
                    self.feedback.pop_front_if(|(sent_at, _)| *sent_at + ROUND_TRIP <= self.now)
                {
                    let peer = ValidatorIndex(self.random.random_range(0..12));
                    self.pacer.record_report(peer, self.link_rate as u32, self.now);
                    self.pacer.record_outcome(peer, outcome, sent_at, self.now);
                }
                while sent_bytes < max_bytes && self.pacer.get_send_time(false, self.now) <= self.now {
                    let queue_time = self.idle_at - self.now;
                    let mut outcome =
                        if queue_time.as_millis() > 100 { Outcome::Delayed } else { Outcome::Delivered };
                    if queue_time.as_secs_f64() * self.available_rate > self.queue_bytes {
                        (outcome, overflow_bytes) = (Outcome::Lost, overflow_bytes + PACKET_BYTES);
                    } else {
                        let duration = Duration::from_secs_f64(PACKET_BYTES as f64 / self.available_rate);
                        self.idle_at = self.idle_at.max(self.now) + duration;
                    }
                    self.feedback.push_back((
                        self.now,
                        if self.random.random_bool(0.01) { Outcome::Lost } else { outcome },
                    ));
                    self.pacer.charge_bytes(PACKET_BYTES, self.now);
                    sent_bytes += PACKET_BYTES;
                }
                self.now += Duration::from_micros(500);
            }
            (sent_bytes, overflow_bytes)
        }

        /// Sends as fast as the pacer allows for 20 s. Returns the link's utilization, and the overflowed fraction.
        fn saturate_link(&mut self) -> (f64, f64) {
            let (sent, overflowed): (Vec<_>, Vec<_>) = (0..40).map(|_| self.send_burst(usize::MAX)).unzip();
            let [sent, overflowed] = [sent, overflowed].map(|counts| counts.iter().sum::<usize>() as f64);
            ((sent - overflowed) / 20.0 / self.available_rate, overflowed / sent)
        }
    }

    #[test]
    fn random_loss_does_not_lower_the_rate() {
        for burst_bytes in [5000, 250_000, 2_000_000] {
            let mut model = Model::new(MAX_RATE, MAX_RATE, 1e6);
            (0..200).for_each(|_| assert_eq!(model.send_burst(burst_bytes).1, 0));
            assert_eq!(model.pacer.decrease, None);
        }
    }

    #[test]
    fn one_burst_adapts_the_rate_to_a_slow_link_and_one_to_its_recovery() {
        let mut model = Model::new(SLOW_RATE, SLOW_RATE, 64e3);
        assert!(model.send_burst(250_000).1 > 150_000);
        for _ in 0..40 {
            assert_eq!(model.send_burst(250_000).1, 0);
            assert!(model.pacer.get_rate(model.now) >= SLOW_RATE);
        }
        (model.link_rate, model.available_rate) = (MAX_RATE, MAX_RATE);
        model.send_burst(250_000);
        assert_eq!(model.pacer.get_rate(model.now), MAX_RATE);
    }

    #[test]
    fn the_bulk_backlog_shrinks_with_the_rate_and_control_is_always_admitted() {
        let mut model = Model::new(SLOW_RATE, SLOW_RATE, 64e3);
        assert!(model.pacer.admits_priority(Priority::Bulk, 4_000_000, model.now));
        model.send_burst(250_000);
        let admits =
            |priority, backlog_bytes| model.pacer.admits_priority(priority, backlog_bytes, model.now);
        assert!(admits(Priority::Bulk, 2_000_000) && !admits(Priority::Bulk, 4_000_000));
        assert!(admits(Priority::Control, 4_000_000));
    }

    #[test]
    fn sustained_overload_backs_off_to_the_available_rate() {
        for (available_rate, queue_bytes) in
            [(SLOW_RATE, 64e3), (SLOW_RATE / 2.0, 256e3), (SLOW_RATE / 3.0, 64e3)]
        {
            let mut model = Model::new(SLOW_RATE, available_rate, queue_bytes);
            model.saturate_link();
            let (utilization, overflow) = model.saturate_link();
            assert!(utilization > 0.75 && overflow < 0.03, "{available_rate}: {utilization}, {overflow}");
        }
    }

    #[test]
    fn delay_lowers_the_rate_before_a_deep_queue_overflows() {
        let mut model = Model::new(SLOW_RATE, SLOW_RATE / 2.0, f64::MAX);
        model.send_burst(1_000_000);
        let (utilization, _) = model.saturate_link();
        assert!(utilization > 0.75 && model.idle_at - model.now < SAMPLE_TIME, "{utilization}");
    }

    #[test]
    fn an_idle_sender_forgets_congestion() {
        let mut model = Model::new(SLOW_RATE, SLOW_RATE, 64e3);
        model.send_burst(250_000);
        assert!(model.pacer.get_rate(model.now) < 2.0 * SLOW_RATE);
        let later = model.now + REPORT_LIFETIME;
        assert_eq!(model.pacer.get_rate(later), MAX_RATE);
        model.pacer.record_report(ValidatorIndex(0), 1, later);
        assert_eq!(model.pacer.get_rate(later), MAX_RATE);
    }

    #[test]
    fn timeouts_show_congestion_only_at_three_peers() {
        let now = Instant::now();
        let mut pacer = Pacer::new(now);
        for peer in (0..3).map(ValidatorIndex) {
            assert_eq!(pacer.get_rate(now), MAX_RATE);
            (0..100).for_each(|_| pacer.record_outcome(peer, Outcome::TimedOut, now, now));
        }
        assert_eq!(pacer.get_rate(now), DECREASE_FACTOR * MAX_RATE);
    }

    #[test]
    fn a_minority_of_peers_leaves_a_quarter_of_the_rate() {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(now);
        for index in 0..10_000 {
            now += Duration::from_millis(1);
            pacer.record_report(ValidatorIndex(index % 12), if index % 3 == 0 { 0 } else { u32::MAX }, now);
            pacer.record_outcome(ValidatorIndex(0), Outcome::Lost, now, now);
        }
        assert!((MAX_RATE / 4.0..MAX_RATE / 3.0).contains(&pacer.get_rate(now)));
    }

    #[test]
    fn the_circuit_breaker_opens_only_on_sustained_loss() {
        for (loss_interval, lossy_ms, expected) in [(50, 3000, false), (2, 600, false), (4, 3000, true)] {
            let start = Instant::now();
            let mut breaker = CircuitBreaker::new(start);
            for time_ms in 0..3000 {
                let is_lost = time_ms < lossy_ms && time_ms % loss_interval == 0;
                let outcome = if is_lost { Outcome::Lost } else { Outcome::Delivered };
                breaker.record_outcome(outcome, start + Duration::from_millis(time_ms));
            }
            assert_eq!(breaker.is_open(start + Duration::from_secs(3)), expected);
            assert!(!breaker.is_open(start + Duration::from_secs(8)));
        }
    }

    #[test]
    fn the_meter_ignores_the_pauses_between_trains() {
        let (mut meter, id) = (TrainMeter::default(), BatchId { instance_id: 0, sequence: 0 });
        for index in 0..3 * TRAIN_LENGTH {
            let arrival = Duration::from_millis((index + 100 * (index / TRAIN_LENGTH)) as u64);
            meter.record_fragment(id, index, 1000, arrival);
        }
        assert!(meter.take_rate().is_some_and(|rate| rate.abs_diff(1_000_000) <= 1));
        assert_eq!(meter.take_rate(), None);
    }
}
