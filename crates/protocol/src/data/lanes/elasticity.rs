//! Tells queueing from a delay that no window shortens, by whether the round trip follows the bytes in flight.

/// Each sample has this weight in the means.
const SAMPLE_WEIGHT: f64 = 1.0 / 3.0;
/// Two means are compared once the bytes differ by this factor.
const MIN_BYTE_RATIO: f64 = 1.6;
/// The round trip of a full link has an elasticity of 1, and that of an idle one of 0.
const MIN_ELASTICITY: f64 = 0.35;

/// The logarithms of the bytes in flight and of the round trip.
type Point = [f64; 2];

#[derive(Default)]
pub struct Elasticity {
    /// The moving mean, and its value at the last comparison.
    points: Option<(Point, Point)>,
    /// The result of that comparison.
    pub is_queueing: bool,
}

impl Elasticity {
    pub fn record_sample(&mut self, in_flight_bytes: usize, round_trip_us: u64) {
        let sample = [in_flight_bytes as f64, round_trip_us as f64].map(f64::ln);
        let (mean, anchor) = self.points.get_or_insert((sample, sample));
        *mean = [0, 1].map(|axis| mean[axis] + SAMPLE_WEIGHT * (sample[axis] - mean[axis]));
        let [byte_change, time_change] = [0, 1].map(|axis| mean[axis] - anchor[axis]);
        if byte_change.abs() >= MIN_BYTE_RATIO.ln() {
            (self.is_queueing, *anchor) = (time_change / byte_change >= MIN_ELASTICITY, *mean);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window doubles five times, with three samples each.
    fn is_queueing(compute_round_trip_us: fn(usize) -> u64) -> bool {
        let mut elasticity = Elasticity::default();
        for byte_count in (0..18).map(|number| 32_000 << (number / 3)) {
            elasticity.record_sample(byte_count, compute_round_trip_us(byte_count));
        }
        elasticity.is_queueing
    }

    #[test]
    fn only_a_round_trip_that_follows_the_window_is_queueing() {
        assert!(is_queueing(|byte_count| 300_000.max(byte_count as u64)));
        assert!(!is_queueing(|_| 650_000));
    }
}
