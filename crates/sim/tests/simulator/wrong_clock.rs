//! A proposer whose clock is wrong proposes by the cluster's time.

use std::ops::Range;

use tiercert_sim::{Config, MILLISECOND, Property, SECOND, Simulation, Violation};
use tiercert_types::{Level, NotReadyReason};

use crate::support::*;

/// The clock is set 50 ms before its turn, and stays wrong for its later turns.
#[test]
fn proposer_whose_clock_is_1_s_off_costs_no_slot() -> TestResult {
    for (seed, offset_us) in (0..6).zip([-1_000_000, 1_000_000].into_iter().cycle()) {
        let mut simulation = start_cluster(Config { seed, ..Config::new(13) })?;
        simulation.run_for(450 * MILLISECOND)?;
        let proposer = get_diagnostics(&simulation, 0).roles.proposers[0] as usize;
        simulation.processes[proposer].clock_offset_us = offset_us;
        let others = list_others(&simulation, &[proposer]);
        let rounds = measure_rounds(&mut simulation, &others, 10 * SECOND)?;
        assert!(
            rounds.missed_slot_count == 0 && rounds.max_latency_ms < 500,
            "seed {seed}, offset_us {offset_us}: {rounds:?}"
        );
    }
    Ok(())
}

/// The last block then shows every clock to be behind, although no voter accepts a later slot.
#[test]
fn finality_resumes_after_all_clocks_are_set_back() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = -2_000_000);
    simulation.run_for(SECOND)?;
    simulation.wait_for_new_block(&[0], Level::Full, 4 * SECOND).map(drop)
}

/// No proposer can offer an earlier slot than the one after the last block's.
#[test]
fn views_last_for_their_timeout_while_the_chain_waits_for_its_next_slot() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
    simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = -30_000_000);
    let first_view = get_diagnostics(&simulation, 0).roles.view;
    simulation.run_for(29 * SECOND)?;
    let view_count = get_diagnostics(&simulation, 0).roles.view - first_view;
    assert!(view_count <= 29, "{view_count} views in 29 s");
    let height = simulation.get_height(0, Level::Full);
    simulation
        .wait_until("finality resumes", 4 * SECOND, |simulation| {
            simulation.get_height(0, Level::Full) > height
        })
        .map(drop)
}

/// A known issue: `journal/bug-k10-halt-after-clock-correction.md`.
#[test]
#[should_panic(expected = "no block became final after the correction")]
fn finality_resumes_after_all_clocks_were_one_hour_ahead() {
    let mut simulation =
        start_cluster(Config { only_property: Some(Property::P1), ..Config::new(5) }).unwrap();
    for offset_us in [3_600_000_000, 0] {
        simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = offset_us);
        simulation.run_for(4 * SECOND).unwrap();
    }
    let block_count = simulation.get_chain().len();
    simulation.run_for(45 * SECOND).unwrap();
    let has_resumed = simulation.get_chain().len() > block_count;
    // The clocks now skip to 5 s before the time that they had reached.
    let offset_us = 3_600_000_000 - 54 * SECOND as i64;
    simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = offset_us);
    let recovery_us = simulation.wait_for_new_block(&[0], Level::Full, 600 * SECOND).unwrap();
    assert_no_regression("recovery_s", recovery_us / SECOND, 10);
    assert!(has_resumed, "no block became final after the correction");
}

/// All clocks start 6 s behind, and the first `corrected_count` are then corrected.
fn start_and_correct_clocks(validator_count: usize, corrected_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(Config::new(validator_count));
    simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = -6_000_000);
    simulation.run_for(20 * SECOND)?;
    simulation.processes[..corrected_count].iter_mut().for_each(|process| process.clock_offset_us = 0);
    simulation.run_for(12 * SECOND)?;
    Ok(simulation)
}

/// For 20 s, the processes in `wrong_range` report `wrong_clock`, and all others are ready.
fn assert_wrong_clocks(simulation: &mut Simulation, wrong_range: Range<usize>) -> TestResult {
    for _ in 0..200 {
        for process in 0..simulation.processes.len() {
            let reason = simulation.get_validator(process).unwrap().get_health().not_ready_reason;
            let expected = wrong_range.contains(&process).then_some(NotReadyReason::WrongClock);
            assert_eq!(reason, expected, "process {process}, wrong_range {wrong_range:?}");
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    Ok(())
}

#[test]
fn cluster_time_follows_t_clocks_that_are_set_forward() -> TestResult {
    for (validator_count, corrected_count) in [(4, 3), (7, 5), (7, 6), (13, 9)] {
        let mut simulation = start_and_correct_clocks(validator_count, corrected_count)?;
        assert_wrong_clocks(&mut simulation, corrected_count..validator_count)?;
    }
    Ok(())
}

/// No quorum would vote for a slot on those clocks.
#[test]
fn cluster_time_ignores_fewer_than_t_clocks_that_are_set_forward() -> TestResult {
    assert_wrong_clocks(&mut start_and_correct_clocks(7, 4)?, 0..4)
}
