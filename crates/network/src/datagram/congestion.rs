//! The congestion control of the whole process.
//!
//! Packets leave in trains, back to back, so the rate at which a train arrives is the capacity of its bottleneck
//! at any pacing rate. Receivers report that rate. It has no effect until loss or delay shows congestion. Then
//! the pacing rate is cut to at most the median report, and regrows with time.
//!
//! A policer passes trains at full speed, so reports do not show it. But loss at most peers places the bottleneck at
//! the sender, and the rate is then cut to the part that was delivered. Loss at fewer peers leaves a quarter of the
//! capacity, which bounds what slow or lying peers can do to the messages for all others.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use super::{
    coding::{DESIGN_LOSS_RATE, MAX_PARITY_COUNT},
    packet::PACKET_BYTES,
};
use crate::{Priority, peer_slot::PeerSlot};

/// The fragments whose indices have the same quotient by this number leave back to back.
pub const TRAIN_LENGTH: usize = 16;
/// Rates are in bytes of UDP payload a second.
pub const MAX_RATE: f64 = 125e6;
const MIN_CAPACITY: f64 = 250e3;
/// The least capacity that fewer than `MIN_PEER_COUNT` peers can claim.
const MIN_UNCONFIRMED_CAPACITY: f64 = 4e6;
const MIN_PEER_COUNT: usize = 3;
/// The capacity is the median of this many peers' latest reports, so a minority of slow or lying peers does not set it.
const MAX_REPORT_COUNT: usize = 9;
/// After this time without a report or congestion, the rate returns to `MAX_RATE`.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// How long a bottleneck at the sender is remembered, so that a proposer still knows it at its next turn.
const BOTTLENECK_LIFETIME: Duration = Duration::from_secs(120);
/// The multiplicative decrease at congestion, as in CUBIC.
const DECREASE_FACTOR: f64 = 0.7;
/// Congestion at a minority of the peers leaves this part of the capacity, which protects the messages for the others.
const MIN_CAPACITY_FRACTION: f64 = 0.25;
/// After `n` times this duration, the rate has doubled `n * n` times.
const RATE_DOUBLING_TIME: Duration = Duration::from_secs(8);
/// Without congestion the ceiling rises too, because jitter makes reports too low.
const CEILING_DOUBLING_TIME: Duration = Duration::from_secs(60);
/// An idle sender may send this much of its rate at once.
const BURST_TIME: Duration = Duration::from_millis(1);
const MAX_STREAM_DELAY: Duration = Duration::from_millis(15);
/// Bulk messages go over TCP while the backlog takes longer than this at the pacing rate. In an overload, one long
/// queue for all peers would make every message late.
pub const MAX_BACKLOG_TIME: Duration = Duration::from_millis(500);
/// A sender whose packets occupy the link for less than this in one sample has not caused their delay.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(100);
/// The least duration over which outcomes are counted together.
pub const SAMPLE_TIME: Duration = Duration::from_millis(500);
pub const MIN_SAMPLE_PACKETS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Delivered,
    /// Delivered through a long queue.
    Delayed,
    /// Not acknowledged, though a later packet was.
    Lost,
    /// Not acknowledged, like all later packets. One of the other outcomes follows if the peer answers again.
    TimedOut,
}

impl Outcome {
    pub fn is_acknowledged(self) -> bool {
        matches!(self, Self::Delivered | Self::Delayed)
    }
}

#[derive(Clone, Copy, Default)]
pub struct OutcomeCounts {
    acknowledged_count: usize,
    delayed_count: usize,
    lost_count: usize,
    timeout_count: usize,
}

impl OutcomeCounts {
    pub fn add_outcome(&mut self, outcome: Outcome) {
        self.acknowledged_count += usize::from(outcome.is_acknowledged());
        self.delayed_count += usize::from(outcome == Outcome::Delayed);
        self.lost_count += usize::from(outcome == Outcome::Lost);
        self.timeout_count += usize::from(outcome == Outcome::TimedOut);
    }

    pub fn get_packet_count(&self) -> usize {
        self.acknowledged_count + self.lost_count
    }

    /// Returns whether over a tenth of the packets, and more than two, are known to be lost.
    pub fn is_lossy(&self) -> bool {
        self.lost_count > (self.get_packet_count() / 10).max(2)
    }
}

#[derive(Default)]
struct Sample {
    /// The send time of its first packet.
    started_at: Option<Instant>,
    total: OutcomeCounts,
    peers: BTreeMap<PeerSlot, OutcomeCounts>,
}

impl Sample {
    fn add_outcome(&mut self, peer: PeerSlot, outcome: Outcome, sent_at: Instant) {
        self.started_at.get_or_insert(sent_at);
        self.total.add_outcome(outcome);
        self.peers.entry(peer).or_default().add_outcome(outcome);
    }

    /// The loss must be well over 4 standard deviations above the random loss that the parity is designed for.
    /// A lost acknowledgement, a burst of loss or a paused peer affects one path, so the two worst peers do not
    /// count, unless they are most peers.
    fn shows_loss(&self) -> bool {
        let mut counts =
            Vec::from_iter(self.peers.values().map(|peer| peer.lost_count.max(peer.timeout_count)));
        counts.sort_unstable();
        let excluded_count = if self.is_loss_shared() { 0 } else { 2 };
        let missing_count: usize = counts.iter().rev().skip(excluded_count).sum();
        let expected_count = DESIGN_LOSS_RATE * self.total.get_packet_count() as f64;
        missing_count as f64 >= 4.0 + 1.25 * expected_count + 4.0 * expected_count.sqrt()
    }

    fn count_lossy_peers(&self) -> usize {
        self.peers.values().filter(|peer| peer.is_lossy()).count()
    }

    fn is_loss_shared(&self) -> bool {
        self.total.get_packet_count() >= 2 * MIN_SAMPLE_PACKETS
            && 3 * self.count_lossy_peers() >= 2 * self.peers.len()
    }
}

fn get_min_capacity(peer_count: usize) -> f64 {
    if peer_count < MIN_PEER_COUNT { MIN_UNCONFIRMED_CAPACITY } else { MIN_CAPACITY }
}

/// The latest cut of the rate.
struct Decrease {
    time: Instant,
    previous_rate: f64,
    /// The rate after it, as a fraction of the capacity, so that it follows a change of the capacity.
    fraction: f64,
    /// When most peers last lost packets, and the rate that was delivered then: by the earlier cuts, and with this one.
    previous_bottleneck: Option<(Instant, f64)>,
    bottleneck: Option<(Instant, f64)>,
    /// The sample that caused it, with the later outcomes of packets that were sent before it.
    sample: Sample,
}

pub struct Pacer {
    /// When everything sent so far has left at the pacing rate.
    idle_at: Instant,
    decrease: Option<Decrease>,
    /// The latest report of each of the peers that reported last, oldest first.
    reports: VecDeque<(PeerSlot, Instant, f64)>,
    /// When `decrease` is forgotten. Otherwise one bad moment, such as a start on overloaded hosts, would slow a
    /// proposal minutes later.
    expires_at: Instant,
    capacity: f64,
    pub path_count: usize,
    sample: Sample,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            idle_at: now,
            decrease: None,
            reports: VecDeque::new(),
            expires_at: now,
            capacity: MAX_RATE,
            path_count: 0,
            sample: Sample::default(),
        }
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        let Some(decrease) = self.decrease.as_ref().filter(|_| now < self.expires_at) else {
            return MAX_RATE;
        };
        let elapsed = now - decrease.time;
        let fraction = decrease.fraction * elapsed.div_duration_f64(RATE_DOUBLING_TIME).powi(2).exp2();
        (fraction.min(elapsed.div_duration_f64(CEILING_DOUBLING_TIME).exp2()) * self.capacity).min(MAX_RATE)
    }

    pub fn get_capacity(&self) -> f64 {
        self.capacity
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
            // Stored blocks have their own rate, and wait for all other messages.
            Priority::Control | Priority::Stored => true,
            Priority::Bulk => backlog_bytes as f64 <= self.get_rate(now) * MAX_BACKLOG_TIME.as_secs_f64(),
        }
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.get_rate(now));
        self.idle_at = self.idle_at.max(now - BURST_TIME) + duration;
    }

    /// TCP does not wait for the pacer, so the delay that it causes is bounded.
    pub fn charge_stream_bytes(&mut self, byte_count: usize, now: Instant) {
        let latest_time = self.idle_at.max(now + MAX_STREAM_DELAY);
        self.charge_bytes(byte_count, now);
        self.idle_at = self.idle_at.min(latest_time);
    }

    pub fn record_outcome(&mut self, peer: PeerSlot, outcome: Outcome, sent_at: Instant, now: Instant) {
        if let Some(decrease) = self.decrease.as_mut().filter(|decrease| sent_at < decrease.time) {
            decrease.sample.add_outcome(peer, outcome, sent_at);
            return self.update_decrease();
        }
        let Sample { started_at, total, .. } = self.sample;
        let duration =
            if total.get_packet_count() < MIN_SAMPLE_PACKETS { REPORT_LIFETIME } else { SAMPLE_TIME };
        if started_at.is_some_and(|time| sent_at >= time + duration) {
            self.sample = Sample::default();
        }
        self.sample.add_outcome(peer, outcome, sent_at);
        let is_congested = match outcome {
            Outcome::Delivered => false,
            Outcome::Delayed => self.has_built_queue(now) && !self.is_queue_draining(sent_at),
            Outcome::Lost | Outcome::TimedOut => {
                self.sample.shows_loss() || self.has_overflowed_queue(peer, now)
            }
        };
        if is_congested {
            self.extend_estimate(now);
            let (previous_rate, sample) = (self.get_rate(now), std::mem::take(&mut self.sample));
            let bottleneck = self.decrease.take().and_then(|decrease| decrease.bottleneck);
            let bottleneck = bottleneck.filter(|&(time, _)| now < time + BOTTLENECK_LIFETIME);
            self.decrease = Some(Decrease {
                time: now,
                previous_rate,
                fraction: 1.0,
                previous_bottleneck: bottleneck,
                bottleneck,
                sample,
            });
            self.update_decrease();
            tracing::debug!(rate = self.get_rate(now), self.capacity, "congestion lowered the datagram rate");
        }
    }

    /// Above the capacity, a short queue drops the end of each burst, which may affect only one peer.
    fn has_overflowed_queue(&self, peer: PeerSlot, now: Instant) -> bool {
        self.get_rate(now) > self.capacity
            && self.sample.peers[&peer].is_lossy()
            && self.sample.peers[&peer].lost_count >= MAX_PARITY_COUNT
    }

    fn has_built_queue(&self, now: Instant) -> bool {
        let total = self.sample.total;
        let queue_bytes = self.get_rate(now).min(self.capacity) * MIN_QUEUE_TIME.as_secs_f64();
        total.delayed_count >= MIN_SAMPLE_PACKETS.max(total.get_packet_count() / 2)
            && (total.delayed_count * PACKET_BYTES) as f64 >= queue_bytes
    }

    /// A packet that left soon after a cut waits behind the queue from before it, whatever the new rate is.
    fn is_queue_draining(&self, sent_at: Instant) -> bool {
        self.decrease.as_ref().is_some_and(|decrease| sent_at < decrease.time + SAMPLE_TIME)
    }

    /// Derives the depth of the latest cut from its sample. Later outcomes can withdraw what the first ones showed.
    fn update_decrease(&mut self) {
        let Some(Decrease { time, previous_rate, fraction, previous_bottleneck, bottleneck, sample }) =
            &mut self.decrease
        else {
            return;
        };
        let (mut rate, lossy_count) = (DECREASE_FACTOR * *previous_rate, sample.count_lossy_peers());
        *bottleneck = *previous_bottleneck;
        if sample.is_loss_shared() {
            let delivered_part =
                sample.total.acknowledged_count as f64 / sample.total.get_packet_count() as f64;
            let delivered_rate = delivered_part.max(MIN_CAPACITY_FRACTION) * *previous_rate;
            if lossy_count >= MIN_PEER_COUNT.min(self.path_count) {
                *bottleneck = Some((*time, delivered_rate.max(get_min_capacity(lossy_count))));
            }
            rate = DECREASE_FACTOR * delivered_rate;
        }
        if lossy_count >= MIN_PEER_COUNT.max(sample.peers.len() / 3) {
            self.expires_at = self.expires_at.max(*time + BOTTLENECK_LIFETIME);
        }
        let usable_rate = bottleneck.map_or(self.capacity, |(_, rate)| rate.min(self.capacity));
        *fraction = rate.max(MIN_CAPACITY_FRACTION * usable_rate) / self.capacity;
    }

    fn extend_estimate(&mut self, now: Instant) {
        if now >= self.expires_at {
            (self.decrease, self.capacity) = (None, MAX_RATE);
        }
        self.expires_at = self.expires_at.max(now + REPORT_LIFETIME);
    }

    pub fn record_report(&mut self, peer: PeerSlot, bytes_per_second: u32, now: Instant) {
        self.extend_estimate(now);
        self.reports.retain(|&(other, time, _)| other != peer && now - time < REPORT_LIFETIME);
        if self.reports.len() == MAX_REPORT_COUNT {
            self.reports.pop_front();
        }
        self.reports.push_back((peer, now, bytes_per_second.into()));
        self.capacity = self.get_median_report().clamp(get_min_capacity(self.reports.len()), MAX_RATE);
    }

    /// Returns 0 without any report.
    pub fn get_median_report(&self) -> f64 {
        let mut rates: Vec<_> = self.reports.iter().map(|&(_, _, rate)| rate).collect();
        rates.sort_by(f64::total_cmp);
        rates.get(rates.len() / 2).copied().unwrap_or(0.0)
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
                    let peer = PeerSlot(self.random.random_range(0..12));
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
            assert!(model.pacer.decrease.is_none());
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
        let later = model.now + BOTTLENECK_LIFETIME;
        assert_eq!(model.pacer.get_rate(later), MAX_RATE);
        model.pacer.record_report(PeerSlot(0), 1, later);
        assert_eq!(model.pacer.get_rate(later), MAX_RATE);
    }

    #[test]
    fn timeouts_show_congestion_only_at_three_peers_and_an_idle_sender_forgets_them() {
        let sent_at = Instant::now();
        let (mut pacer, now) = (Pacer::new(sent_at), sent_at + SAMPLE_TIME);
        for peer in (0..3).map(PeerSlot) {
            assert_eq!(pacer.get_rate(now), MAX_RATE);
            (0..100).for_each(|_| pacer.record_outcome(peer, Outcome::TimedOut, sent_at, now));
        }
        assert_eq!(pacer.get_rate(now), DECREASE_FACTOR * MAX_RATE);
        pacer.record_report(PeerSlot(0), 1, now + REPORT_LIFETIME);
        assert_eq!(pacer.get_rate(now + REPORT_LIFETIME), MAX_RATE);
    }

    #[test]
    fn a_minority_that_reports_its_losses_first_or_alone_leaves_a_quarter_of_the_rate() {
        for (lossy_count, peer_count) in [(1, 1), (2, 3), (3, 12)] {
            let mut now = Instant::now();
            let mut pacer = Pacer { path_count: 12, ..Pacer::new(now) };
            for _ in 0..10 {
                let sent_at = now;
                now += SAMPLE_TIME;
                for peer in (0..peer_count).flat_map(|peer| [peer; 70]) {
                    let outcome = if peer < lossy_count { Outcome::Lost } else { Outcome::Delivered };
                    pacer.record_outcome(PeerSlot(peer), outcome, sent_at, now);
                }
            }
            assert_eq!(pacer.get_rate(now), MAX_RATE / 4.0);
        }
    }

    #[test]
    fn a_minority_of_peers_leaves_a_quarter_of_the_rate() {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(now);
        for index in 0..10_000 {
            now += Duration::from_millis(1);
            let (rate, outcome) =
                if index % 3 == 0 { (1, Outcome::Lost) } else { (u32::MAX, Outcome::Delivered) };
            pacer.record_report(PeerSlot(index % 12), rate, now);
            pacer.record_outcome(PeerSlot(index % 12), outcome, now, now);
        }
        assert!((MAX_RATE / 4.0..MAX_RATE / 3.0).contains(&pacer.get_rate(now)));
        let admits = |priority, backlog_bytes| pacer.admits_priority(priority, backlog_bytes, now);
        assert!(admits(Priority::Bulk, 15_000_000) && !admits(Priority::Bulk, 21_000_000));
        assert!(admits(Priority::Control, 21_000_000));
    }
}
