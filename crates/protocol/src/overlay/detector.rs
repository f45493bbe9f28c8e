//! Finds out from certificates that many validators have fallen silent, long before the transport or the reports do.
//!
//! A certificate lists the fastest voters, shard by shard. A shard that is absent may only be far away. But a
//! validator that is absent from a shard that is present has not voted.

use tiercert_types::{Bitmap, Certificate, Statement, ValidatorIndex};

use crate::topology::Topology;

/// About how long the roles take to exclude validators that fell silent.
const MEMORY_US: u64 = 6_000_000;
/// A mass failure is a jump of the absent fraction, which is in thousandths. On hosts that are overloaded many
/// votes are always late, and avoiding their senders would add to the load.
const MIN_FAILURE_FRACTION: usize = 125;
const MAX_USUAL_FRACTION: usize = 60;
const MIN_FAILURE_COUNT: usize = 3;
/// For how long an absence counts only from its second certificate on, after many absent validators were merely late.
const CAUTION_US: u64 = 120_000_000;

pub struct FailureDetector {
    latest_signers: Bitmap,
    /// During a mass failure, those that were absent from the latest certificate with their shard.
    silent: Bitmap,
    /// Those that were absent with their shard, and have not signed since.
    unconfirmed: Bitmap,
    /// How many of them made the latest certificate look like a mass failure, or 0.
    alarm_count: usize,
    caution_expiry_us: u64,
    /// The moving average of the absent fraction.
    usual_fraction: usize,
    failure_expiry_us: u64,
    skip_expiry_us: u64,
    hedge_expiry_us: u64,
}

fn is_many(absent_count: usize, expected_count: usize) -> bool {
    absent_count >= MIN_FAILURE_COUNT && 1000 * absent_count >= MIN_FAILURE_FRACTION * expected_count
}

impl FailureDetector {
    pub fn new(validator_count: usize) -> Self {
        let empty = Bitmap::new(validator_count);
        Self {
            latest_signers: empty.clone(),
            silent: empty.clone(),
            unconfirmed: empty,
            alarm_count: 0,
            caution_expiry_us: 0,
            usual_fraction: 0,
            failure_expiry_us: 0,
            skip_expiry_us: 0,
            hedge_expiry_us: 0,
        }
    }

    /// Notes that this validator had to repeat a vote.
    pub fn observe_hedge(&mut self, now_us: u64) {
        self.hedge_expiry_us = now_us + MEMORY_US;
    }

    /// Takes a new certificate of t signers, and returns whether it shows a new mass failure among `active`.
    pub fn observe_certificate(
        &mut self,
        Certificate { statement, aggregate }: &Certificate,
        (active, topology): (&Bitmap, &Topology),
        now_us: u64,
    ) -> bool {
        let signers = &aggregate.signers;
        if matches!(statement, Statement::Skip { .. }) {
            self.skip_expiry_us = now_us + MEMORY_US;
        }
        self.latest_signers.clone_from(signers);
        if !self.has_mass_failure(now_us) {
            self.silent = Bitmap::new(topology.validator_count);
        }
        let (mut absent, mut expected_count) = (Bitmap::new(topology.validator_count), 0);
        for shard in &topology.shards {
            let expected = shard.members.iter().copied().filter(|&member| active.contains(member));
            let signer_count = expected.clone().filter(|&member| signers.contains(member)).count();
            if signer_count > 0 && 4 * signer_count >= expected.clone().count() {
                expected_count += expected.clone().count();
                expected.for_each(|member| absent.insert(member));
            }
        }
        absent.subtract(signers);
        // Votes that were late once have come in time again, or the roles have excluded the silent validators.
        if 1000 * absent.count() <= MAX_USUAL_FRACTION * expected_count {
            self.failure_expiry_us = 0;
        }
        absent.subtract(&self.silent);
        self.confirm_absences(&mut absent, expected_count, signers, now_us);
        let fraction = 1000 * absent.count() / expected_count.max(1);
        let is_new_failure =
            is_many(absent.count(), expected_count) && self.usual_fraction <= MAX_USUAL_FRACTION;
        self.usual_fraction = (7 * self.usual_fraction + fraction) / 8;
        if is_new_failure {
            self.failure_expiry_us = now_us + MEMORY_US;
        }
        if self.has_mass_failure(now_us) {
            self.silent.union_with(&absent);
            self.silent.subtract(signers);
        }

        is_new_failure
    }

    /// On crowded hosts a certificate often forms before a shard's last votes arrive. Once that has happened, this
    /// removes from `absent` those that were not absent before.
    fn confirm_absences(
        &mut self,
        absent: &mut Bitmap,
        expected_count: usize,
        signers: &Bitmap,
        now_us: u64,
    ) {
        let (previous_count, newly_absent) = (self.unconfirmed.count(), absent.clone());
        self.unconfirmed.subtract(signers);
        if self.alarm_count > 0 && 2 * (previous_count - self.unconfirmed.count()) >= self.alarm_count {
            self.caution_expiry_us = now_us + CAUTION_US;
        }
        self.alarm_count = if is_many(absent.count(), expected_count) { absent.count() } else { 0 };
        if now_us < self.caution_expiry_us {
            absent.intersect_with(&self.unconfirmed);
        }
        self.unconfirmed.union_with(&newly_absent);
    }

    pub fn has_mass_failure(&self, now_us: u64) -> bool {
        now_us < self.failure_expiry_us
    }

    pub fn is_silent(&self, validator: ValidatorIndex, now_us: u64) -> bool {
        self.has_mass_failure(now_us) && self.silent.contains(validator)
    }

    /// Skips together with hedges also show the silence of whole shards. Then only recent signers are known to run.
    pub fn prefers_signers(&self, now_us: u64) -> bool {
        now_us < self.skip_expiry_us.min(self.hedge_expiry_us)
    }

    pub fn is_latest_signer(&self, validator: ValidatorIndex) -> bool {
        self.latest_signers.contains(validator)
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::{Aggregate, View};

    use super::*;
    use crate::config::Config;

    /// Shows `detector` a certificate of the validators of 96, in three shards, for which `has_signed` holds.
    fn observe_signers(detector: &mut FailureDetector, has_signed: impl Fn(u32) -> bool) -> bool {
        let signers = Bitmap::from_indices(96, (0..96u32).filter(|&index| has_signed(index)));
        let certificate = Certificate {
            statement: Statement::Skip { view: View(1) },
            aggregate: Aggregate { signers, signature: Default::default() },
        };
        detector.observe_certificate(&certificate, (&Bitmap::full(96), &Config::for_test(96).topology), 0)
    }

    fn list_silent(detector: &FailureDetector) -> Vec<u32> {
        (0..96).filter(|&index| detector.is_silent(ValidatorIndex(index), 0)).collect()
    }

    #[test]
    fn absent_shard_and_a_few_absent_voters_are_no_failure() {
        let mut detector = FailureDetector::new(96);
        assert!(!observe_signers(&mut detector, |index| (4..70).contains(&index)));
        assert!(list_silent(&detector).is_empty());
    }

    #[test]
    fn silent_validators_are_named_until_they_sign() {
        let mut detector = FailureDetector::new(96);
        assert!(observe_signers(&mut detector, |index| index % 4 != 0));
        assert_eq!(list_silent(&detector), Vec::from_iter((0..96).step_by(4)));
        assert!(!observe_signers(&mut detector, |index| index % 8 != 0));
        assert_eq!(list_silent(&detector), Vec::from_iter((0..96).step_by(8)));
        assert!(!observe_signers(&mut detector, |index| index != 8));
        assert!(list_silent(&detector).is_empty());
    }

    #[test]
    fn after_a_false_alarm_a_failure_needs_two_certificates() {
        let mut detector = FailureDetector::new(96);
        assert!(observe_signers(&mut detector, |index| index % 6 != 0));
        for round in 0..20 {
            assert!(!observe_signers(&mut detector, |_| true));
            assert!(!observe_signers(&mut detector, |index| (index + round) % 6 != 0));
        }
        assert!(!observe_signers(&mut detector, |_| true));
        assert_eq!([0; 2].map(|_| observe_signers(&mut detector, |index| index % 4 != 0)), [false, true]);
    }

    #[test]
    fn votes_that_are_always_late_are_no_failure() {
        let mut detector = FailureDetector::new(96);
        let detections =
            (0..100).map(|round| observe_signers(&mut detector, |index| (index + round) % 4 != 0));
        assert!(detections.skip(8).all(|is_failure| !is_failure));
    }
}
