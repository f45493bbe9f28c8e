//! A proposer whose clock is wrong proposes by the cluster's time.

use tiercert_sim::{Config, MILLISECOND, Property, SECOND};
use tiercert_types::Level;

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
    assert!(simulation.get_chain().len() > block_count, "no block became final after the correction");
}
