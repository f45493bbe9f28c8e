//! Measures the arrival rate within trains, from the kernel's timestamps, which a busy process does not distort.
//!
//! The gap between packets is the least-squares slope of their arrival times in the order of sending. The time from a
//! train's first arrival to its last would add the whole range of any reordering, and understate the rate.

use std::time::Instant;

use super::{congestion::TRAIN_LENGTH, packet::PACKET_BYTES};

/// The least number of gaps between packets that make a report.
const MIN_REPORTED_GAPS: usize = 4;
const MAX_ARRIVAL_COUNT: usize = 8 * TRAIN_LENGTH;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    /// The batch's sequence number, and the train's index within the batch.
    train: (u64, usize),
    index: usize,
    time: Instant,
    packet_bytes: usize,
}

#[derive(Default)]
pub struct TrainMeter {
    arrivals: Vec<Arrival>,
}

impl TrainMeter {
    pub fn record_fragment(&mut self, sequence: u64, index: usize, packet_bytes: usize, time: Instant) {
        if 2 * packet_bytes > PACKET_BYTES && self.arrivals.len() < MAX_ARRIVAL_COUNT {
            self.arrivals.push(Arrival {
                train: (sequence, index / TRAIN_LENGTH),
                index,
                time,
                packet_bytes,
            });
        }
    }

    /// Returns the bytes a second since the last call, if enough packets have arrived.
    pub fn take_rate(&mut self) -> Option<u32> {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let origin = arrivals.first()?.time;
        arrivals.sort_unstable();
        let (mut gap_count, mut weighted_bytes, mut weighted_seconds) = (0, 0.0, 0.0f64);
        for train in arrivals.chunk_by(|first, second| first.train == second.train) {
            gap_count += train.len() - 1;
            for (rank, arrival) in train.iter().enumerate() {
                let offset = rank as f64 - (train.len() - 1) as f64 / 2.0;
                weighted_bytes += offset * offset * arrival.packet_bytes as f64;
                weighted_seconds += offset * (arrival.time - origin).as_secs_f64();
            }
        }
        (gap_count >= MIN_REPORTED_GAPS).then(|| (weighted_bytes / weighted_seconds.max(f64::EPSILON)) as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_meter_ignores_reordering_and_the_pauses_between_trains() {
        let (mut meter, start, mut random) =
            (TrainMeter::default(), Instant::now(), StdRng::seed_from_u64(1));
        for (reordering_us, tolerance) in [(0, 1), (10_000, 250_000)].repeat(20) {
            let draw_arrival = |index: usize| {
                (
                    1000 * (index + 100 * (index / TRAIN_LENGTH)) + random.random_range(0..=reordering_us),
                    index,
                )
            };
            let mut arrivals = Vec::from_iter((0..MAX_ARRIVAL_COUNT).map(draw_arrival));
            arrivals.sort_unstable();
            for (time_us, index) in arrivals {
                meter.record_fragment(0, index, 1000, start + Duration::from_micros(time_us as u64));
            }
            assert!(meter.take_rate().is_some_and(|rate| rate.abs_diff(1_000_000) <= tolerance));
            assert_eq!(meter.take_rate(), None);
        }
    }
}
