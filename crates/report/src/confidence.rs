//! How much a number of rounds says about the rate of slow ones.

/// With fewer rounds, even a run without a slow round does not bound their rate below 1% at 95% confidence.
pub const MIN_ROUND_COUNT: usize = 300;
const ERROR_PROBABILITY: f64 = 0.05;
const BISECTION_STEP_COUNT: usize = 40;

/// Returns the one-sided Clopper-Pearson bound at 95% confidence on the rate of an event that occurred in
/// `event_count` of `trial_count` independent trials.
pub(crate) fn compute_rate_bound(event_count: usize, trial_count: usize) -> f64 {
    let compute_tail = |rate: f64| {
        let first_log = trial_count as f64 * (-rate).ln_1p();
        let terms = (0..event_count).scan(first_log, |log, index| {
            *log += ((trial_count - index) as f64 / (index + 1) as f64 * rate / (1.0 - rate)).ln();
            Some(log.exp())
        });
        first_log.exp() + terms.sum::<f64>()
    };
    let narrow_range = |(low, high): (f64, f64), _| match low.midpoint(high) {
        rate if compute_tail(rate) > ERROR_PROBABILITY => (rate, high),
        rate => (low, rate),
    };
    (0..BISECTION_STEP_COUNT).fold((0.0, 1.0), narrow_range).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_matches_the_closed_forms() {
        let bound = compute_rate_bound(1, 100);
        for (actual, expected) in [
            (compute_rate_bound(0, 3000), 1.0 - 0.05_f64.powf(1.0 / 3000.0)),
            (compute_rate_bound(9999, 10_000), 0.95_f64.powf(1e-4)),
            (compute_rate_bound(7, 7), 1.0),
            ((1.0 - bound).powi(99) * (1.0 + 99.0 * bound), 0.05),
        ] {
            assert!((actual - expected).abs() < 1e-8, "expected {expected}, not {actual}");
        }
        assert!(
            compute_rate_bound(0, MIN_ROUND_COUNT) < 0.01
                && compute_rate_bound(0, MIN_ROUND_COUNT - 2) > 0.01
        );
    }
}
