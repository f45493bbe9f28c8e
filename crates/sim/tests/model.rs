//! The exhaustive searches at small bounds, and the counterexample for each weakened rule.

use std::{collections::HashSet, fmt::Debug, fs, path::Path};

use stateright::Model;
use tiercert_sim::model::{
    AGREEMENT, CONFORMANCE, ChainModel, Conflict, ConformanceModel, DEADLOCK_FREEDOM, HandoverModel,
    NO_CONFLICT, Outcome, PROGRESS, ScheduleModel, Weakening, WindowModel, check_model,
};

const BYZANTINE: ChainModel = ChainModel {
    views: 2,
    byzantine: true,
    restarts: 0,
    disk_faults: 0,
    single_payload: false,
    deadlock: false,
    weakening: None,
};
const RESTART: ChainModel = ChainModel { restarts: 1, deadlock: true, ..BYZANTINE };
const LOST_DISK: ChainModel = ChainModel { disk_faults: 1, ..BYZANTINE };
const LOST_DISK_THREE_VIEWS: ChainModel = ChainModel { views: 3, single_payload: true, ..LOST_DISK };
const TWO_RESTORES: ChainModel =
    ChainModel { views: 1, byzantine: false, restarts: 1, disk_faults: 2, ..BYZANTINE };

const DISK_FAULTS: WindowModel = WindowModel {
    validators: 4,
    byzantine: 0,
    conflict: Conflict::TwoBlocks,
    views_below: 4,
    views_above: 1,
    fixed_window: false,
    restarts: 0,
    empty_disks: false,
    deadlock: true,
    weakening: None,
};
const DISK_FAULTS_WITH_COMMITS: WindowModel =
    WindowModel { conflict: Conflict::CommitAndSkip, ..DISK_FAULTS };
const DISK_FAULTS_WITH_DECISIONS: WindowModel =
    WindowModel { conflict: Conflict::TwoDecisions, ..DISK_FAULTS };
const EMPTY_DISKS: WindowModel =
    WindowModel { byzantine: 1, empty_disks: true, deadlock: false, ..DISK_FAULTS };
const TWO_FAULTY: WindowModel =
    WindowModel { validators: 7, views_below: 2, fixed_window: true, deadlock: false, ..DISK_FAULTS };

const VOTER: ConformanceModel = ConformanceModel { views: 3, handover: false, weakening: None };
const HANDOVER_VOTER: ConformanceModel = ConformanceModel { handover: true, ..VOTER };

const CLOSING: HandoverModel = HandoverModel {
    validators: 4,
    new_validators: 4,
    stayers: 3,
    byzantine: true,
    views: 2,
    block_view: None,
    new_views: 1,
    restarts: 0,
    disk_faults: 0,
    forced: false,
    deadlock: true,
    weakening: None,
};
const LOSS_AT_ENTRY: HandoverModel = HandoverModel { views: 1, disk_faults: 1, ..CLOSING };
const ROLLBACKS_AT_ENTRY: HandoverModel =
    HandoverModel { stayers: 4, byzantine: false, disk_faults: 2, ..LOSS_AT_ENTRY };
const FLOOR_AFTER_END: HandoverModel =
    HandoverModel { deadlock: false, stayers: 1, views: 4, block_view: Some(1), ..LOSS_AT_ENTRY };
const FLOOR_BEFORE_END: HandoverModel = HandoverModel { block_view: Some(4), ..FLOOR_AFTER_END };
const FORCED: HandoverModel = HandoverModel { new_views: 0, forced: true, ..CLOSING };
const FORCED_WITH_LOSS: HandoverModel = HandoverModel { forced: true, ..LOSS_AT_ENTRY };
const FORCED_WITH_ROLLBACKS: HandoverModel =
    HandoverModel { new_views: 0, forced: true, ..ROLLBACKS_AT_ENTRY };

/// Returns the violated invariant. A search without one must have no coverage gap.
fn get_violation(outcome: Outcome) -> Option<&'static str> {
    println!("{outcome:?}");
    assert!(outcome.counterexample.is_some() || outcome.coverage_gaps.is_empty());
    outcome.counterexample.map(|(property, _)| property)
}

macro_rules! test_searches {
    ($($name:ident: $($model:expr),+;)*) => {$(
        #[test]
        fn $name() {
            $(assert_eq!(get_violation(check_model($model, 2)), None);)+
        }
    )*};
}

test_searches! {
    rules_hold_with_a_byzantine_validator: ChainModel { views: 3, ..BYZANTINE };
    rules_hold_with_a_byzantine_validator_and_restarts: ChainModel { restarts: 2, ..RESTART };
    first_path_is_safe_even_beside_a_byzantine_validator: LOST_DISK, LOST_DISK_THREE_VIEWS, EMPTY_DISKS,
        WindowModel { conflict: Conflict::CommitAndSkip, ..EMPTY_DISKS };
    rules_hold_with_an_old_or_empty_disk_on_both_paths:
        ChainModel { byzantine: false, deadlock: true, single_payload: true, ..LOST_DISK };
    rules_hold_with_two_restores_and_a_crash_before_the_first_vote: TWO_RESTORES;
    rules_hold_with_any_number_of_disk_faults_in_sequence:
        DISK_FAULTS, DISK_FAULTS_WITH_COMMITS, DISK_FAULTS_WITH_DECISIONS;
    rules_hold_in_a_wider_window: WindowModel { views_below: 6, views_above: 3, ..DISK_FAULTS };
    rules_hold_with_any_number_of_restarts:
        WindowModel { restarts: 2, ..DISK_FAULTS }, WindowModel { byzantine: 1, restarts: 3, ..DISK_FAULTS_WITH_COMMITS };
    rules_hold_with_two_of_seven_faulty_at_a_time: TWO_FAULTY,
        WindowModel { validators: 7, byzantine: 1, restarts: 1, deadlock: false, ..DISK_FAULTS };
    real_voter_makes_the_decisions_of_the_model: VOTER;
    real_voter_makes_the_decisions_of_the_model_at_a_handover: HANDOVER_VOTER;
    handover_holds_with_a_byzantine_validator_in_each_set:
        CLOSING, HandoverModel { stayers: 0, ..CLOSING }, HandoverModel { restarts: 1, ..CLOSING };
    handover_holds_between_sets_of_other_sizes:
        HandoverModel { new_validators: 7, ..CLOSING }, HandoverModel { validators: 7, views: 1, ..CLOSING },
        HandoverModel { validators: 5, new_validators: 6, views: 1, ..CLOSING };
    entry_holds_with_disk_faults: LOSS_AT_ENTRY, ROLLBACKS_AT_ENTRY;
    floor_of_the_old_epoch_confirms_no_log_that_lacks_votes_of_the_new_one: FLOOR_AFTER_END, FLOOR_BEFORE_END;
    forced_handover_holds_with_f_plus_1_current_reporters: FORCED, FORCED_WITH_LOSS, FORCED_WITH_ROLLBACKS;
}

/// Each entry weakens a search that a test above shows to be free of violations.
macro_rules! test_weakenings {
    ($($name:ident: $weakening:ident, $model:expr, $property:expr;)*) => {$(
        #[test]
        fn $name() {
            let mut model = $model;
            model.weakening = Some(Weakening::$weakening);
            assert_eq!(get_violation(check_model(model, 2)), Some($property));
        }
    )*};
}

test_weakenings! {
    commit_after_skip_breaks_p1: CommitAfterSkip, BYZANTINE, AGREEMENT;
    threshold_t_minus_1_breaks_p1: LowerThreshold, BYZANTINE, AGREEMENT;
    vote_before_sync_breaks_p1: VoteBeforeSync, ChainModel { deadlock: false, ..RESTART }, AGREEMENT;
    no_restart_rule_breaks_p1: NoRestartRule, LOST_DISK, AGREEMENT;
    floor_p_plus_1_breaks_p1: FloorPlusOne, LOST_DISK_THREE_VIEWS, AGREEMENT;
    resumed_old_log_counts_among_the_f: ExceedFaultBound, LOST_DISK, AGREEMENT;
    restore_after_a_resumed_log_breaks_p1: ConfirmOnResume, TWO_RESTORES, AGREEMENT;
    vote_without_durable_proofs_deadlocks: VolatileProofs, RESTART, DEADLOCK_FREEDOM;
    permanent_floor_of_an_intact_log_deadlocks: PermanentFloor, RESTART, DEADLOCK_FREEDOM;

    floor_p_plus_2_prepares_two_blocks: FloorPlusTwo, DISK_FAULTS, NO_CONFLICT;
    t_minus_1_answers_prepare_two_blocks: FewerAnswers, EMPTY_DISKS, NO_CONFLICT;
    commit_in_past_views_conflicts_with_a_skip_proof: ResumeInPastViews, DISK_FAULTS_WITH_COMMITS, NO_CONFLICT;
    commit_in_past_views_decides_twice: ResumeInPastViews, DISK_FAULTS_WITH_DECISIONS, NO_CONFLICT;
    answers_of_restarted_peers_prepare_two_blocks: UnconfirmedAnswers, TWO_FAULTY, NO_CONFLICT;
    restore_after_a_resumed_log_prepares_two_blocks: ConfirmOnResume, WindowModel { deadlock: false, ..DISK_FAULTS }, NO_CONFLICT;
    resumed_copies_prepare_two_blocks: ResumeCopy, EMPTY_DISKS, NO_CONFLICT;
    floor_without_justification_deadlocks: PassWithoutJustification, DISK_FAULTS, DEADLOCK_FREEDOM;

    real_voter_does_not_commit_after_skip: CommitAfterSkip, VOTER, CONFORMANCE;
    real_voter_does_not_vote_without_recovery: NoRestartRule, VOTER, CONFORMANCE;
    real_floor_is_not_p_plus_2: FloorPlusTwo, VOTER, CONFORMANCE;
    real_voter_does_not_take_t_minus_1_answers: FewerAnswers, VOTER, CONFORMANCE;
    real_voter_does_not_resume_in_past_views: ResumeInPastViews, VOTER, CONFORMANCE;
    real_voter_does_not_confirm_a_log_on_resuming: ConfirmOnResume, VOTER, CONFORMANCE;
    real_voter_does_not_resume_a_copy: ResumeCopy, VOTER, CONFORMANCE;
    real_floor_is_not_permanent: PermanentFloor, VOTER, CONFORMANCE;

    commit_votes_for_closing_blocks_break_p1: CommitClosingBlocks, CLOSING, AGREEMENT;
    last_block_without_closing_blocks_deadlocks: NoClosingBlocks, CLOSING, DEADLOCK_FREEDOM;
    entry_on_a_prepare_proof_breaks_p1: EnterOnPrepareProof, CLOSING, AGREEMENT;
    floor_after_the_last_block_breaks_p1: FloorAfterLastBlock, FLOOR_AFTER_END, AGREEMENT;
    entry_that_clears_a_loss_breaks_p1: EntryClearsLoss, LOSS_AT_ENTRY, AGREEMENT;
    entry_without_a_survey_or_a_nonce_breaks_p1: EntryWithoutSurvey, ROLLBACKS_AT_ENTRY, AGREEMENT;
    nonce_after_the_last_block_breaks_p1: NonceAfterLastBlock, LOSS_AT_ENTRY, AGREEMENT;
    answers_of_the_other_epoch_break_p1: AnswersOfOtherEpoch, FLOOR_BEFORE_END, AGREEMENT;
    f_current_reporters_break_p1: FewerCurrentLogs, FORCED_WITH_LOSS, AGREEMENT;
    vote_after_a_report_breaks_p1: VoteAfterReport, FORCED, AGREEMENT;
    undetected_rollback_of_a_current_reporter_breaks_p1: RollbackAfterReport, FORCED_WITH_ROLLBACKS, AGREEMENT;
    statement_below_the_highest_report_breaks_p1: ForceLowerBlock, FORCED, AGREEMENT;
    second_approval_breaks_p1: ApproveTwice, FORCED, AGREEMENT;
    approval_by_a_commit_vote_breaks_p1: ApproveByCommitVote, FORCED, AGREEMENT;
    nonce_in_a_copied_log_breaks_p1: NonceOfCopy, FORCED_WITH_LOSS, AGREEMENT;

    real_voter_records_no_floor_after_a_last_block: FloorAfterLastBlock, HANDOVER_VOTER, CONFORMANCE;
    real_entry_keeps_a_loss: EntryClearsLoss, HANDOVER_VOTER, CONFORMANCE;
    real_entry_needs_a_survey_or_a_nonce: EntryWithoutSurvey, HANDOVER_VOTER, CONFORMANCE;
    real_voter_does_not_vote_after_its_report: VoteAfterReport, HANDOVER_VOTER, CONFORMANCE;
}

#[test]
fn blocks_become_final_unless_the_proposer_depends_on_the_parent() {
    for proposer_by_parent in [false, true] {
        let model = ScheduleModel { validators: 7, views: 12, proposer_by_parent };
        assert_eq!(get_violation(check_model(model, 2)), proposer_by_parent.then_some(PROGRESS));
    }
}

/// Formats an action of the chain model without the index of its validator, such as `Cast Skip(1)`.
fn format_action(action: impl Debug) -> String {
    let text = format!("{action:?}");
    let ((name, _), (_, argument)) = (text.split_once('(').unwrap(), text.split_once(", ").unwrap());
    format!("{name} {}", argument.strip_suffix(')').unwrap())
}

/// Replays each action of `trace` its number of times, with every choice of validator. Returns whether they break P1,
/// or else the first action that is not enabled.
fn replay_trace(model: ChainModel, trace: &[(&'static str, usize)]) -> Result<bool, &'static str> {
    let mut states: HashSet<_> = model.init_states().into_iter().collect();
    for expected in trace.iter().flat_map(|&(action, count)| std::iter::repeat_n(action, count)) {
        let steps = states.iter().flat_map(|state| model.next_steps(state));
        states = steps
            .filter(|(action, _)| format_action(action).starts_with(expected))
            .map(|(_, state)| state)
            .collect();
        if states.is_empty() {
            return Err(expected);
        }
    }
    Ok(states.iter().any(|state| !(model.property(AGREEMENT).condition)(&model, state)))
}

/// Replays three disk faults in sequence.
fn replay_sequential_disk_faults(weakening: Option<Weakening>) -> Result<bool, &'static str> {
    // The check for deadlock keeps the model within the fault bound.
    let model =
        ChainModel { views: 3, byzantine: false, disk_faults: 3, deadlock: true, weakening, ..BYZANTINE };
    let trace = [
        ("Cast Skip(1)", 3),
        ("Cast Prepare(-A)", 1),
        ("Restart Old", 1),
        ("Resume 0", 1),
        ("Cast Prepare(-B)", 1),
        ("Restart Empty", 1),
        ("SetFloor 0", 1),
        ("Cast Prepare(-A)", 2),
        ("PassFloor", 1),
        ("Cast Commit(-A)", 1),
        ("Restart Old", 1),
        ("Resume 1", 1),
        ("Cast Prepare(-B)", 2),
        ("Cast Commit(-A)", 2),
        ("Cast Prepare(-BA)", 3),
        ("Cast Commit(-BA)", 3),
    ];
    replay_trace(model, &trace)
}

/// The first restored validator learns of view 1 on resuming, and forgets it in a crash before its first vote.
#[test]
fn crash_after_resuming_breaks_p1_only_if_the_next_restore_may_begin() {
    let trace = [
        ("Cast Prepare(A)", 3),
        ("Cast Commit(A)", 3),
        ("Restart Old", 1),
        ("Resume 1", 1),
        ("Restart Intact", 1),
        ("Restart Old", 1),
        ("Resume 0", 2),
        ("Cast Skip(1)", 3),
        ("Cast Prepare(-A)", 3),
        ("Cast Commit(-A)", 3),
    ];
    let replay =
        |weakening| replay_trace(ChainModel { views: 2, deadlock: true, weakening, ..TWO_RESTORES }, &trace);
    assert_eq!(replay(Some(Weakening::ConfirmOnResume)), Ok(true));
    assert_eq!(replay(None), Err("Resume 0"));
}

#[test]
fn three_sequential_disk_faults_break_p1_only_with_floor_p_plus_2() {
    assert_eq!(replay_sequential_disk_faults(Some(Weakening::FloorPlusTwo)), Ok(true));
    assert_eq!(replay_sequential_disk_faults(None), Err("PassFloor"));
}

/// Keeps the table of `check-conformance.sh` in step with the sources that it patches.
#[test]
fn every_voter_mutant_matches_its_source_exactly_once() {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for line in include_str!("../voter-mutants.tsv").lines().skip(1) {
        let fields: Vec<_> = line.split('\t').collect();
        let source_text = fs::read_to_string(crates_directory.join(fields[1])).unwrap();
        assert_eq!(source_text.matches(fields[2]).count(), 1, "update crates/sim/voter-mutants.tsv: {line}");
    }
}
