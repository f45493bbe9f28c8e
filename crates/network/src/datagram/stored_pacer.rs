//! The rate at which one path carries stored blocks.
//!
//! TCP takes random loss for congestion, and between regions then carries less than the chain adds. The pacer of the
//! process suits bursts for many peers, and would overflow the link of a single one. So stored blocks have a rate for
//! each path, which grows until that path shows a long queue or more than random loss. Loss is random as far as a lower rate
//! does not remove it.

use std::time::{Duration, Instant};

use super::{
    congestion::{MAX_RATE, Outcome, SAMPLE_TIME, TRAIN_LENGTH},
    path_rate::get_idle_time,
};

/// Rates are in bytes of UDP payload a second.
const INITIAL_RATE: f64 = 128e3;
const MIN_RATE: f64 = 32e3;
/// The factors for one sample without congestion. The second applies up to the rate that was delivered in the latest
/// congestion. A higher rate contradicts that limit, so its factor rises in proportion, up to the first.
const INITIAL_INCREASE_FACTOR: f64 = 2.5;
const INCREASE_FACTOR: f64 = 1.2;
/// Loss lowers the rate to its delivered part, within these factors. A deeper cut on all paths at once leaves the link idle.
const DECREASE_FACTOR: f64 = 0.7;
const MAX_DECREASE_FACTOR: f64 = 0.85;
/// A rate beyond this multiple of the delivered one shows that the congestion has ended.
const MAX_SATURATED_RATIO: f64 = 4.0;
/// A sample shows congestion above these fractions, the first beyond the random loss. The burst of a live block fills a
/// queue only for a part of its time.
const MAX_LOST_FRACTION: f64 = 0.04;
const MAX_DELAYED_FRACTION: f64 = 0.75;
/// Delay is congestion only if a sample's mean round trip exceeds the lowest such mean by this, since jitter is in all of them.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(75);
/// A delay that changes by less than this after a decrease belongs to the route, and not to a queue.
const MIN_DELAY_CHANGE: Duration = Duration::from_millis(10);
/// About what one TCP connection carries between regions at 0.1% loss.
const ORDINARY_STREAM_RATE: f64 = 400e3;
/// A path is throttled once congestion has kept it below that rate for this time.
const MIN_THROTTLED_TIME: Duration = Duration::from_secs(4);
/// The weights in the estimate of random loss: of a sample after a decrease, and of any other with less loss.
const DECREASED_SAMPLE_WEIGHT: f64 = 0.5;
const LOWER_SAMPLE_WEIGHT: f64 = 0.25;
/// After this time without a stored block, the rate starts anew.
const RATE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Sample {
    /// The send time of its first packet.
    started_at: Option<Instant>,
    packet_count: usize,
    delayed_count: usize,
    lost_count: usize,
    round_trip_sum: Duration,
}

impl Sample {
    fn get_lost_fraction(&self) -> f64 {
        self.lost_count as f64 / self.packet_count as f64
    }
}

/// The part of the packets that a path loses at any rate.
#[derive(Default)]
struct RandomLoss {
    fraction: f64,
    /// After a decrease for loss, the part that is still lost if congestion caused all of the excess.
    remaining_fraction: Option<f64>,
}

impl RandomLoss {
    /// Takes the next `sample`, and returns whether it lost more than the random part.
    fn record_sample(&mut self, sample: &Sample) -> bool {
        let (&Sample { packet_count, lost_count, .. }, lost_fraction) = (sample, sample.get_lost_fraction());
        self.fraction += match self.remaining_fraction {
            Some(remaining) => {
                DECREASED_SAMPLE_WEIGHT * ((lost_fraction - remaining).max(0.0) - self.fraction)
            }
            None => LOWER_SAMPLE_WEIGHT * (lost_fraction - self.fraction).min(0.0),
        };
        let deviation = (self.fraction * (1.0 - self.fraction) / packet_count as f64).sqrt();
        let excess = lost_fraction - self.fraction;
        let is_excessive = lost_count > 1 && excess > MAX_LOST_FRACTION + 2.0 * deviation;
        self.remaining_fraction =
            is_excessive.then(|| (1.0 - self.fraction - (1.0 - lost_fraction) / DECREASE_FACTOR).max(0.0));
        is_excessive
    }
}

pub struct StoredPacer {
    rate: f64,
    random_loss: RandomLoss,
    /// The time of the latest sample with congestion, and the part of its rate that congestion did not drop.
    congestion: Option<(Instant, f64)>,
    /// Since when the rate is below `ORDINARY_STREAM_RATE`.
    slow_since: Instant,
    /// The lowest mean round trip of a sample.
    base_round_trip: Duration,
    /// That of the last sample, if it showed a queue.
    delayed_round_trip: Option<Duration>,
    /// Packets that left before this time say nothing of the present rate.
    changed_at: Instant,
    /// When everything sent so far has left at `rate`.
    pub idle_at: Instant,
    sent_at: Option<Instant>,
    /// The bytes sent since `changed_at`.
    sent_bytes: usize,
    sample: Sample,
}

impl StoredPacer {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            random_loss: RandomLoss::default(),
            congestion: None,
            slow_since: now,
            base_round_trip: Duration::MAX,
            delayed_round_trip: None,
            changed_at: now,
            idle_at: now,
            sent_at: None,
            sent_bytes: 0,
            sample: Sample::default(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Whether the present transfer has reached the capacity of the path.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.is_active(now)
            && self
                .congestion
                .is_some_and(|(_, delivered_rate)| self.rate <= MAX_SATURATED_RATIO * delivered_rate)
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.sent_at.is_some_and(|time| now < time + RATE_LIFETIME)
    }

    /// Whether congestion keeps the rate below that of an ordinary TCP connection, as a limit for UDP only does.
    pub fn is_throttled(&self, now: Instant) -> bool {
        self.congestion.is_some_and(|(time, _)| {
            time >= self.slow_since + MIN_THROTTLED_TIME && now < time + RATE_LIFETIME
        })
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        if !self.is_active(now) {
            *self = Self::new(now);
        }
        self.sent_at = Some(now);
        self.sent_bytes += byte_count;
        self.idle_at = get_idle_time(self.idle_at, byte_count, self.rate, now);
    }

    /// Takes the outcome of a fragment of a stored block, and the path's smoothed `round_trip`.
    pub fn record_outcome(&mut self, outcome: Outcome, sent_at: Instant, round_trip: Duration, now: Instant) {
        if sent_at < self.changed_at {
            return;
        }
        let Sample { started_at, packet_count, delayed_count, lost_count, round_trip_sum } = &mut self.sample;
        let duration = sent_at - *started_at.get_or_insert(sent_at);
        *packet_count += 1;
        *round_trip_sum += round_trip;
        *delayed_count += usize::from(outcome == Outcome::Delayed);
        *lost_count += usize::from(!outcome.is_acknowledged());
        if *packet_count < TRAIN_LENGTH || duration < SAMPLE_TIME {
            return;
        }
        let mean_round_trip = *round_trip_sum / *packet_count as u32;
        let is_route_longer = self
            .delayed_round_trip
            .is_some_and(|previous| previous.abs_diff(mean_round_trip) < MIN_DELAY_CHANGE);
        if is_route_longer || mean_round_trip < self.base_round_trip {
            self.base_round_trip = mean_round_trip;
        }
        let is_delayed = *delayed_count as f64 / *packet_count as f64 > MAX_DELAYED_FRACTION
            && mean_round_trip > self.base_round_trip + MIN_QUEUE_DELAY;
        self.delayed_round_trip = is_delayed.then_some(mean_round_trip);
        if self.rate >= ORDINARY_STREAM_RATE {
            self.slow_since = now;
        }
        if self.random_loss.record_sample(&self.sample) || is_delayed {
            let dropped_fraction = (self.sample.get_lost_fraction() - self.random_loss.fraction).max(0.0);
            self.congestion = Some((now, ((1.0 - dropped_fraction) * self.rate).max(MIN_RATE)));
            let max_factor = if is_delayed { DECREASE_FACTOR } else { MAX_DECREASE_FACTOR };
            self.rate =
                ((1.0 - dropped_fraction).clamp(DECREASE_FACTOR, max_factor) * self.rate).max(MIN_RATE);
        } else {
            // A rate that was not used has not been tested.
            let used_rate = self.sent_bytes as f64 / (now - self.changed_at).as_secs_f64();
            self.congestion.take_if(|_| is_route_longer);
            let factor = self.congestion.map_or(INITIAL_INCREASE_FACTOR, |(_, delivered_rate)| {
                (INCREASE_FACTOR * self.rate / delivered_rate).clamp(INCREASE_FACTOR, INITIAL_INCREASE_FACTOR)
            });
            self.rate = (factor * self.rate).min(2.0 * factor * used_rate).clamp(self.rate, MAX_RATE);
        }
        (self.changed_at, self.sent_bytes, self.sample) = (now, 0, Sample::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datagram::packet::PACKET_BYTES;

    /// Returns the rate after 4 s in which every packet is `Delayed`, with the round trip for each elapsed time.
    fn measure_rate(get_round_trip: impl Fn(Duration) -> Duration) -> f64 {
        let start = Instant::now();
        let mut pacer = StoredPacer::new(start);
        while pacer.idle_at < start + Duration::from_secs(4) {
            let now = pacer.idle_at;
            pacer.charge_bytes(PACKET_BYTES, now);
            pacer.record_outcome(Outcome::Delayed, now, get_round_trip(now - start), now);
        }
        pacer.get_rate()
    }

    #[test]
    fn a_growing_queue_is_congestion_and_jitter_is_not() {
        let mean_round_trip = Duration::from_millis(450);
        assert!(measure_rate(|elapsed| mean_round_trip + elapsed / 4) < INITIAL_RATE);
        assert!(measure_rate(|_| mean_round_trip) > 100.0 * INITIAL_RATE);
    }

    #[test]
    fn a_longer_route_costs_one_decrease() {
        let rate =
            measure_rate(|elapsed| Duration::from_millis(if elapsed.as_secs() < 1 { 160 } else { 290 }));
        assert!(rate > 50.0 * INITIAL_RATE, "{rate}");
    }
}
