//! Lowers the rate of a ceremony while rounds are later than they were without it.
//!
//! Every validator sees about the same rounds, so all proposers use about the same rate without an agreement.

use std::collections::VecDeque;

use crate::timeouts::Timeouts;

/// The usual round is the median of this many.
const BASELINE_ROUND_COUNT: usize = 31;
/// The median of this many rounds is judged, so that one failed proposer changes nothing.
const LATEST_ROUND_COUNT: usize = 3;
/// The nodes still compute for a block's system data during this many further rounds.
const AFFECTED_ROUND_COUNT: usize = 8;
const MAX_ROUND_PERCENT: u64 = 125;
/// Without a usual round or without transactions, a round is late after this many times `max_delay_ms`. It needs three.
const DEFAULT_MAX_DELAY_COUNT: u64 = 5;
const MAX_RATE_PERCENT: usize = 100;
/// Invariant: at this rate, the dealings of one window enter the chain before their dealers time out. A lower one would
/// ask further dealers. It is also all that faulty proposers can take from a ceremony.
const MIN_RATE_PERCENT: usize = 25;
const DECREASE_FACTOR_PERCENT: usize = 70;
const INCREASE_PERCENT: usize = 4;

pub struct Throttle {
    /// The durations of the latest rounds that no system data has affected. The latest is first.
    baseline_rounds_us: VecDeque<u64>,
    latest_rounds_us: VecDeque<u64>,
    affected_round_count: usize,
    rate_percent: usize,
}

fn insert_round(rounds_us: &mut VecDeque<u64>, round_us: u64, max_count: usize) {
    rounds_us.truncate(max_count - 1);
    rounds_us.push_front(round_us);
}

fn compute_median_us(rounds_us: &VecDeque<u64>) -> Option<u64> {
    let mut sorted_us = Vec::from_iter(rounds_us.iter().copied());
    sorted_us.sort_unstable();
    sorted_us.get(sorted_us.len().saturating_sub(1) / 2).copied()
}

impl Throttle {
    pub fn new() -> Self {
        let (baseline_rounds_us, latest_rounds_us) = Default::default();
        Self { baseline_rounds_us, latest_rounds_us, affected_round_count: 0, rate_percent: MAX_RATE_PERCENT }
    }

    pub fn scale_bytes(&self, max_bytes: usize) -> usize {
        max_bytes * self.rate_percent / MAX_RATE_PERCENT
    }

    /// Takes the time from the first slot that a block could have had until it was final here.
    pub fn record_round(
        &mut self,
        round_us: u64,
        (has_system_data, has_transactions): (bool, bool),
        timeouts: &Timeouts,
    ) {
        self.affected_round_count =
            if has_system_data { AFFECTED_ROUND_COUNT } else { self.affected_round_count.saturating_sub(1) };
        // A longer round is a catch-up or a halt.
        if self.affected_round_count == 0 && round_us <= timeouts.staleness_us {
            insert_round(&mut self.baseline_rounds_us, round_us, BASELINE_ROUND_COUNT);
        }
        insert_round(&mut self.latest_rounds_us, round_us, LATEST_ROUND_COUNT);
        let default_max_round_us = DEFAULT_MAX_DELAY_COUNT * timeouts.delay_us;
        let max_round_us = match compute_median_us(&self.baseline_rounds_us) {
            Some(usual_us) if has_transactions => {
                (usual_us * MAX_ROUND_PERCENT / 100).max(usual_us + timeouts.delay_us / 5)
            }
            // No wallet waits for the block, but the validators must stay ready for one.
            usual_us => (usual_us.unwrap_or(0) * MAX_ROUND_PERCENT / 100).max(default_max_round_us),
        };
        self.rate_percent = match compute_median_us(&self.latest_rounds_us) > Some(max_round_us) {
            true => MIN_RATE_PERCENT.max(self.rate_percent * DECREASE_FACTOR_PERCENT / 100),
            false => MAX_RATE_PERCENT.min(self.rate_percent + INCREASE_PERCENT),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    const NO_CEREMONY: (bool, bool) = (false, true);
    const CEREMONY: (bool, bool) = (true, true);

    /// Returns the rate in percent.
    fn record_rounds(throttle: &mut Throttle, rounds_ms: &[u64], content: (bool, bool)) -> usize {
        let timeouts = Timeouts::new(&Config::for_test(4));
        rounds_ms.iter().for_each(|round_ms| throttle.record_round(round_ms * 1000, content, &timeouts));
        throttle.scale_bytes(100)
    }

    #[test]
    fn late_rounds_lower_the_rate_and_never_become_the_baseline() {
        let mut throttle = Throttle::new();
        assert_eq!(record_rounds(&mut throttle, &[400; 5], NO_CEREMONY), 100);
        assert_eq!(record_rounds(&mut throttle, &[490, 2000, 490].repeat(9), CEREMONY), 100);
        assert_eq!(record_rounds(&mut throttle, &[510; 100], CEREMONY), MIN_RATE_PERCENT);
        assert_eq!(record_rounds(&mut throttle, &[450; 20], CEREMONY), 100);
    }

    #[test]
    fn validator_that_starts_during_a_ceremony_yields_to_rounds_above_five_delays() {
        let mut throttle = Throttle::new();
        record_rounds(&mut throttle, &[60_000; 50], NO_CEREMONY);
        assert_eq!(record_rounds(&mut throttle, &[700; 25], CEREMONY), 100);
        assert_eq!(record_rounds(&mut throttle, &[800; 6], CEREMONY), MIN_RATE_PERCENT);
    }

    #[test]
    fn quick_or_idle_chain_keeps_the_rate() {
        let mut throttle = Throttle::new();
        record_rounds(&mut throttle, &[5; 5], NO_CEREMONY);
        assert_eq!(record_rounds(&mut throttle, &[30; 9], CEREMONY), 100);
        assert_eq!(record_rounds(&mut throttle, &[700; 9], (true, false)), 100);
    }
}
