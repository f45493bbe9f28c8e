//! Exits, halts and the catch-up rate.

use tiercert_bench::history::Event;
use tiercert_types::{ApplicationState, ApplicationStatus, Level};

use crate::support::{Run, SLOT_US};

#[test]
fn exit_with_an_error_or_a_crash_is_a_violation_even_if_the_history_is_unfinished() {
    for wait_status in [1 << 8, 101 << 8, 6, 11] {
        let mut run = Run::new();
        run.add_exit(wait_status);
        run.assert_violation("availability", "validator 2 exited by itself at 1.000 s");
        run.history.events.retain(|event| !matches!(event, Event::Finished));
        run.assert_violation("availability", "validator 2 exited by itself at 1.000 s");
    }
}

#[test]
fn kill_that_no_fault_caused_is_a_violation_and_a_requested_shutdown_is_not() {
    let mut run = Run::new();
    [0, 2, 15].into_iter().for_each(|wait_status| run.add_exit(wait_status));
    let summary = run.summarize();
    assert_eq!((summary.unexpected_exits.len(), summary.violations), (3, vec![]));
    run.add_exit(9);
    run.assert_violation("availability", "validator 2 was killed without an injected fault");
}

#[test]
fn diverged_application_is_a_violation_and_a_replaying_one_is_not() {
    let mut run = Run::new();
    let status =
        ApplicationStatus { state: ApplicationState::Replaying, app_height: 3, certified_app_height: 9 };
    run.add_event(Event::Application { node: 1, status });
    assert_eq!(run.summarize().violations, []);
    run.add_event(Event::Application {
        node: 2,
        status: ApplicationStatus { state: ApplicationState::Diverged, ..status },
    });
    run.assert_violation("availability", "the application of node 2 differs");
}

#[test]
fn quorum_of_applications_without_a_certified_result_is_a_violation() {
    let mut run = Run::new();
    let status =
        ApplicationStatus { state: ApplicationState::Ready, app_height: 17, certified_app_height: 9 };
    (0..2).for_each(|node| run.add_event(Event::Application { node, status }));
    run.assert_no_violation();
    run.add_event(Event::Application { node: 2, status });
    run.assert_violation("availability", "3 applications have executed app_height 10");
}

#[test]
fn chain_that_stops_at_any_level_before_the_end_is_a_violation() {
    for level in Level::ALL {
        let mut run = Run::new();
        run.remove_observations(|other| other.level >= level && other.finality.header.height > 2);
        run.assert_violation("availability", &format!("the chain halted: no block reached level {level}"));
    }
}

#[test]
fn chain_without_any_block_is_a_violation() {
    let mut run = Run::new();
    run.history.events.retain(|event| !matches!(event, Event::Observation(_) | Event::Disk { .. }));
    run.assert_violation("availability", "from 0.000 s to 12.000 s");
}

#[test]
fn gap_between_blocks_is_a_halt_after_ten_seconds_or_fifteen_after_an_outage() {
    Run::with_slots(&[0, 21]).assert_no_violation();
    Run::with_slots(&[0, 22]).assert_violation("availability", "from 0.000 s to 11.000 s");
    let create_run = |recovery_us| {
        let mut run = Run::with_slots(&[0, 60]);
        run.lose_quorum(400_000);
        run.add_event(Event::FaultEnded { fault: 0, time_us: 60 * SLOT_US - recovery_us });
        run
    };
    create_run(15_500_000).assert_no_violation();
    create_run(15_600_000).assert_violation("availability", "from 14.400 s to 30.000 s");
}

#[test]
fn halt_is_excused_only_by_more_than_f_faulty_validators() {
    for kind in [r#""withhold""#, r#""clock_skew", offset_ms = 9000"#, r#""wipe_disk""#] {
        let create_run = |targets: &[u32]| {
            let mut run = Run::with_slots(&[0, 60]);
            run.inject_fault(&format!("{{ kind = {kind}, target.count = 0 }}"), targets, 0, Some(29_000_000));
            run
        };
        create_run(&[2, 3]).assert_no_violation();
        create_run(&[3]).assert_violation("availability", "the chain halted");
    }
}

#[test]
fn catch_up_rate_divides_the_missing_blocks_by_the_slots_that_passed() {
    for (kind, expected_rate) in [("wipe_disk", 20.0), ("kill", 15.0)] {
        let mut run = Run::new();
        let fault = format!(r#"{{ kind = "{kind}", target.count = 0, at_s = 0.5, duration_s = 1.5 }}"#);
        run.inject_fault(&fault, &[3], 500_000, Some(2_000_000));
        run.history.header.scenario.expect.min_catch_up_rate = Some(16.0);
        assert!(!run.summarize().expectations[0].is_met);
        run.add_event(Event::CaughtUp { fault: 0, time_us: 2_100_000 });
        let expectation = &run.summarize().expectations[0];
        assert_eq!((expectation.measured, expectation.is_met), (Some(expected_rate), kind == "wipe_disk"));
    }
}
