//! The exhaustive model at small bounds, and the counterexample for each weakened rule.

use tiercert_sim::model::{AGREEMENT, Bounds, DEADLOCK_FREEDOM, Weakening};

const BYZANTINE: Bounds = Bounds {
    views: 2,
    byzantine: true,
    restarts: 0,
    disk_faults: 0,
    single_payload: false,
    deadlock: false,
    weakening: None,
};
const RESTART: Bounds = Bounds { restarts: 1, deadlock: true, ..BYZANTINE };
const LOST_DISK: Bounds = Bounds { disk_faults: 1, ..BYZANTINE };
const LOST_DISK_THREE_VIEWS: Bounds = Bounds { views: 3, single_payload: true, ..LOST_DISK };

fn find_violation(bounds: Bounds) -> Option<&'static str> {
    let outcome = bounds.check(2);
    println!("{bounds:?}: {outcome:?}");
    outcome.counterexample.map(|(property, _)| property)
}

#[test]
fn rules_hold_with_a_byzantine_validator() {
    assert_eq!(find_violation(Bounds { views: 3, ..BYZANTINE }), None);
}

#[test]
fn rules_hold_with_a_byzantine_validator_and_restarts() {
    assert_eq!(find_violation(Bounds { restarts: 2, ..RESTART }), None);
}

#[test]
fn first_path_is_safe_even_beside_a_byzantine_validator() {
    assert_eq!(find_violation(LOST_DISK), None);
    assert_eq!(find_violation(LOST_DISK_THREE_VIEWS), None);
}

#[test]
fn rules_hold_with_an_old_or_empty_disk_on_both_paths() {
    let bounds = Bounds { byzantine: false, deadlock: true, single_payload: true, ..LOST_DISK };
    assert_eq!(find_violation(bounds), None);
}

/// Each entry weakens a search that a test above shows to be free of violations.
macro_rules! test_weakenings {
    ($($name:ident: $weakening:ident, $bounds:expr, $property:expr;)*) => {$(
        #[test]
        fn $name() {
            assert_eq!(find_violation(Bounds { weakening: Some(Weakening::$weakening), ..$bounds }), Some($property));
        }
    )*};
}

test_weakenings! {
    commit_after_skip_breaks_p1: CommitAfterSkip, BYZANTINE, AGREEMENT;
    threshold_t_minus_1_breaks_p1: LowerThreshold, BYZANTINE, AGREEMENT;
    vote_before_sync_breaks_p1: VoteBeforeSync, Bounds { deadlock: false, ..RESTART }, AGREEMENT;
    no_restart_rule_breaks_p1: NoRestartRule, LOST_DISK, AGREEMENT;
    floor_p_plus_1_breaks_p1: LowerFloor, LOST_DISK_THREE_VIEWS, AGREEMENT;
    t_minus_1_answers_break_p1: FewerAnswers, LOST_DISK_THREE_VIEWS, AGREEMENT;
    resumed_old_log_counts_among_the_f: ExceedFaultBound, LOST_DISK, AGREEMENT;
    vote_without_durable_proofs_deadlocks: VolatileProofs, RESTART, DEADLOCK_FREEDOM;
    permanent_floor_of_an_intact_log_deadlocks: PermanentFloor, RESTART, DEADLOCK_FREEDOM;
}
