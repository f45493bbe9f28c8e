//! Clocks that are corrected or ahead, and delays that look like a wrong clock.

use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation};
use tiercert_types::{Health, Level, NotReadyReason, State};

use crate::support::*;

const LAG_US: u64 = 8 * SECOND;

fn get_health(simulation: &Simulation, process: usize) -> &Health {
    simulation.get_validator(process).unwrap().get_health()
}

/// Validator 0 keeps a clock that is [`LAG_US`] behind, and receives everything `delay_us` late.
fn correct_other_clocks(simulation: &mut Simulation, correction_us: u64, delay_us: u64) {
    simulation.set_lag(0, delay_us);
    for (index, process) in simulation.processes.iter_mut().enumerate() {
        process.clock_offset_us = if index == 0 { 0 } else { correction_us as i64 } - LAG_US as i64;
    }
}

/// The checker judges the heights of validator 0. In the last case, its blocks keep arriving at regular intervals.
#[test]
fn correction_of_the_other_clocks_does_not_hide_late_blocks() -> TestResult {
    for (step_count, gap_us) in [(1, 5 * SECOND), (1, 0), (80, 0)] {
        let mut simulation = Simulation::new(Config::new(7));
        correct_other_clocks(&mut simulation, 0, 0);
        wait_until_ready(&mut simulation, &[0], LAG_US + 5 * SECOND)?;
        for step in 1..=step_count {
            let [previous_us, correction_us] = [step - 1, step].map(|step| LAG_US * step / step_count);
            correct_other_clocks(&mut simulation, correction_us, previous_us);
            simulation.run_for(gap_us)?;
            correct_other_clocks(&mut simulation, correction_us, correction_us);
            simulation.run_for(SECOND / 2)?;
        }
        let height = simulation.get_height(0, Level::Saved);
        simulation.run_for(25 * SECOND)?;
        assert!(
            simulation.get_height(0, Level::Saved) > height && simulation.get_state(0) != Some(State::Ready)
        );
        simulation.set_lag(0, 0);
        wait_until_ready(&mut simulation, &[0], LAG_US + 2 * SECOND)?;
    }
    Ok(())
}

/// Blocks keep becoming final at the usual rate, but their commit votes arrive seconds late.
#[test]
fn late_finality_is_no_wrong_clock() -> TestResult {
    for sync_ms in [800, 1400, 1700, 2000, 2400] {
        let mut simulation = start_cluster(Config::new(4))?;
        for process in &mut simulation.processes {
            (process.max_sync_us, process.max_job_us) = (sync_ms * MILLISECOND, sync_ms * MILLISECOND / 2);
        }
        let height = simulation.get_height(0, Level::Saved);
        for _ in 0..1200 {
            simulation.run_for(100 * MILLISECOND)?;
            let Health { not_ready_reason, clock_error_ms, .. } = *get_health(&simulation, 0);
            assert!(
                not_ready_reason != Some(NotReadyReason::WrongClock) && clock_error_ms == 0,
                "sync_ms {sync_ms}"
            );
        }
        assert!(simulation.get_height(0, Level::Saved) > height, "sync_ms {sync_ms}");
    }
    Ok(())
}

#[test]
fn validator_with_a_clock_2_s_ahead_accepts_all_submissions_and_reports_the_error() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    simulation.processes[0].clock_offset_us = 2 * SECOND as i64;
    let mut ids = Vec::new();
    for _ in 0..300 {
        let transaction = simulation.create_transaction(50, 30_000);
        assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
        ids.push(transaction.compute_id());
        simulation.run_for(50 * MILLISECOND)?;
        let error_ms = get_health(&simulation, 0).clock_error_ms;
        assert!((1800..=2050).contains(&error_ms), "clock_error_ms {error_ms}");
    }
    simulation.run_for(5 * SECOND)?;
    assert!(ids.iter().all(|id| simulation.is_included(id)));
    Ok(())
}

/// Its pings need one running witness, and rounds are slow meanwhile.
#[test]
fn validators_stay_ready_when_f_others_fall_silent() -> TestResult {
    let mut simulation = start_cluster(Config::new(31))?;
    let silent = Vec::from_iter((1..31).step_by(3));
    silent.iter().for_each(|&process| simulation.pause(process));
    for _ in 0..400 {
        simulation.run_for(20 * MILLISECOND)?;
        for process in list_others(&simulation, &silent) {
            assert_eq!(get_health(&simulation, process).not_ready_reason, None, "process {process}");
        }
    }
    Ok(())
}

/// Its ping expires before its last block does, and a peer responds in between.
#[test]
fn validator_that_reports_no_quorum_is_not_ready_again_without_a_new_proof() -> TestResult {
    for delay_ms in (0..1400).step_by(100) {
        let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
        simulation.run_for(delay_ms * MILLISECOND)?;
        (1..4).for_each(|process| simulation.pause(process));
        simulation.wait_until("a refusal", 3 * SECOND, |simulation| {
            simulation.get_state(0) == Some(State::NoQuorum)
        })?;
        restart_processes(&mut simulation, &[1]);
        for _ in 0..100 {
            simulation.run_for(20 * MILLISECOND)?;
            assert_eq!(simulation.get_state(0), Some(State::NoQuorum), "delay_ms {delay_ms}");
        }
    }
    Ok(())
}

/// Interrupts all validators at each moment of a loaded round. The tests run with overflow checks, so a product of a
/// size and a duration that would wrap in a release is a panic here.
fn run_load_around_outage(run_outage: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    let run_load = |simulation: &mut Simulation, step_count: usize| {
        (0..step_count).try_for_each(|step| {
            let transaction = simulation.create_transaction(60_000, 100_000);
            simulation.submit(step % 4, &transaction);
            simulation.run_for(20 * MILLISECOND)
        })
    };
    for step_count in (200..225).step_by(2) {
        let mut simulation = start_cluster(Config::new(4))?;
        run_load(&mut simulation, step_count)?;
        run_outage(&mut simulation)?;
        run_load(&mut simulation, 300)?;
        simulation.wait_for_new_block(&[0, 1, 2, 3], Level::Saved, 30 * SECOND)?;
    }
    Ok(())
}

const YEAR_US: u64 = 365 * 86_400 * SECOND;

#[test]
fn restart_after_ten_years_overflows_nothing() -> TestResult {
    run_load_around_outage(|simulation| {
        (0..4).for_each(|process| simulation.crash(process));
        simulation.run_for(10 * YEAR_US)?;
        (0..4).for_each(|process| simulation.start(process));
        Ok(())
    })
}

#[test]
fn pause_of_ten_years_overflows_nothing() -> TestResult {
    run_load_around_outage(|simulation| {
        (0..4).for_each(|process| simulation.pause(process));
        simulation.run_for(10 * YEAR_US)?;
        (0..4).for_each(|process| simulation.resume(process));
        Ok(())
    })
}
