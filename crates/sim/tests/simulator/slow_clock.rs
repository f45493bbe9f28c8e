//! Late blocks look recent on a clock that is behind. The checker judges the heights of every `ready` validator.

use tiercert_protocol::{Message, RequestKind, Scope, SurveyStep};
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation};
use tiercert_types::{Level, State};

use crate::support::*;

/// Checks that validator 0 follows the chain without being ready, and is ready again after the lag has ended.
fn check_refusal_and_return(simulation: &mut Simulation) -> TestResult {
    let height = simulation.get_height(0, Level::Saved);
    simulation.run_for(40 * SECOND)?;
    assert!(simulation.get_height(0, Level::Saved) > height, "{}", simulation.describe_processes());
    assert_ne!(simulation.get_state(0), Some(State::Ready));
    simulation.set_lag(0, 0);
    wait_until_ready(simulation, &[0], 15 * SECOND).map(drop)
}

#[test]
fn clock_step_does_not_hide_late_blocks() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(7) })?;
        simulation.set_lag(0, 5 * SECOND);
        check_refusal_and_return(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn clock_drift_does_not_hide_a_growing_delay() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    for lag_ms in (0..6000).step_by(20) {
        simulation.set_lag(0, lag_ms * MILLISECOND);
        simulation.run_for(500 * MILLISECOND)?;
    }
    check_refusal_and_return(&mut simulation)
}

/// The API holds back the rejections of CheckTx by that bound.
#[test]
fn ready_validator_bounds_the_lag_of_a_clock_that_hides_late_blocks() -> TestResult {
    for lag_ms in [0, 700, 1000] {
        let mut simulation = start_cluster(Config::new(7))?;
        simulation.set_lag(0, lag_ms * MILLISECOND);
        simulation.run_for(5 * SECOND)?;
        wait_until_ready(&mut simulation, &[0], 9 * SECOND)?;
        for _ in 0..50 {
            simulation.run_for(70 * MILLISECOND)?;
            let bound_ms = simulation.get_validator(0).unwrap().get_health().max_clock_lag_ms;
            assert!((lag_ms..=lag_ms + 300).contains(&bound_ms), "lag_ms {lag_ms}, bound_ms {bound_ms}");
        }
    }
    Ok(())
}

/// The process has never seen a timely block or a correct clock.
#[test]
fn slow_clock_does_not_hide_late_blocks_from_the_start() -> TestResult {
    let mut simulation = Simulation::new(Config::new(7));
    simulation.set_lag(0, 4 * SECOND);
    check_refusal_and_return(&mut simulation)
}

/// The only round trips so far took seconds, so the bound on the cluster's time is that much too high.
#[test]
fn validator_is_ready_soon_after_its_requests_were_slow() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    (1..7).for_each(|process| simulation.network.set_delay_us(0, process, 5 * SECOND));
    restart_processes(&mut simulation, &[0]);
    simulation.run_for(120 * SECOND)?;
    (1..7).for_each(|process| simulation.network.set_delay_us(0, process, 0));
    wait_until_ready(&mut simulation, &[0], 9 * SECOND).map(drop)
}

#[test]
fn healthy_cluster_sends_one_survey_a_period_and_no_other_query() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    let requests = record_messages(&mut simulation, |_, message| match message {
        Message::RecoveryRequest { .. } => Some("query"),
        Message::Survey { step: SurveyStep::Call { scope: Scope::Region, .. }, .. } => Some("survey"),
        Message::Survey { step: SurveyStep::Request { kind: RequestKind::Flat, .. }, .. } => Some("query"),
        Message::Survey { .. } => Some("step"),
        Message::ClockRequest { .. } => Some("ping"),
        _ => None,
    });
    simulation.run_for(600 * SECOND)?;
    let count_requests = |kind| requests.borrow().iter().filter(|&&request| request == kind).count();
    assert_eq!(count_requests("query"), 0);
    assert!(count_requests("survey") <= 600_000usize.div_ceil(3335), "{} surveys", count_requests("survey"));
    assert!(
        count_requests("step") <= 7 * 8 * 600_000usize.div_ceil(3335),
        "{} steps",
        count_requests("step")
    );
    // Each validator sends one ping in 1.4 s.
    assert!(count_requests("ping") <= 7 * 600_000usize.div_ceil(1400), "{} pings", count_requests("ping"));
    Ok(())
}

/// They are more than f, and no block bounds the time yet.
#[test]
fn minority_of_slow_clocks_makes_no_correct_clock_wrong() -> TestResult {
    let mut simulation = Simulation::new(Config { regions: vec![0; 7], ..Config::new(7) });
    (4..7).for_each(|process| simulation.processes[process].clock_offset_us = -60 * SECOND as i64);
    for _ in 0..1000 {
        simulation.run_for(10 * MILLISECOND)?;
        assert_eq!(simulation.get_validator(0).unwrap().get_health().clock_error_ms, 0);
    }
    Ok(())
}
