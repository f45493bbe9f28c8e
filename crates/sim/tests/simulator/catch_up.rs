//! A validator that is far behind a cluster under load.

use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Level, development::Faults};

use crate::support::*;

const MAX_BLOCK_BYTES: usize = 256 << 10;
const PAYLOAD_BYTES: usize = 20_000;
const LINK_BYTES_PER_SECOND: u64 = 6_000_000;

/// Submits 2 MB a second.
fn run_with_load(simulation: &mut Simulation, duration_us: u64) -> TestResult {
    for step in 0..duration_us / (10 * MILLISECOND) {
        let transaction = simulation.create_transaction(PAYLOAD_BYTES, 60_000);
        simulation.submit(1 + step as usize % 3, &transaction);
        simulation.run_for(10 * MILLISECOND)?;
    }
    Ok(())
}

/// Returns a cluster whose validator 0 is down, and the body bytes that it lacks.
fn start_with_absent_validator(absence_s: u64) -> Result<(Simulation, u64), Violation> {
    let mut config = Config { block_interval_ms: 100, delays_ms: vec![vec![5; 3]; 3], ..Config::new(4) };
    config.parameters.max_block_bytes = MAX_BLOCK_BYTES;
    let mut simulation = start_cluster(config)?;
    simulation.crash(0);
    run_with_load(&mut simulation, absence_s * SECOND)?;
    let missing_bytes = simulation.get_chain().iter().map(|block| block.body.len() as u64).sum();
    assert!(missing_bytes > absence_s * 1_500_000, "the chain has only {missing_bytes} bytes");
    simulation.network.bulk_bytes_per_second = Some(LINK_BYTES_PER_SECOND);
    Ok((simulation, missing_bytes))
}

/// It hears every new proposal, but no peer serves the history for 20 s.
#[test]
fn syncing_validator_does_not_keep_every_live_block() -> TestResult {
    let (mut simulation, _) = start_with_absent_validator(5)?;
    simulation.network.filter = Some(Box::new(|message| get_final_height(message).is_none()));
    simulation.start(0);
    run_with_load(&mut simulation, 20 * SECOND)?;
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 64 * MAX_BLOCK_BYTES, "{heap:?}");
    simulation.network.filter = None;
    wait_until_ready(&mut simulation, &[0], 30 * SECOND).map(drop)
}

#[test]
fn syncing_validator_fetches_faster_than_one_link_allows() -> TestResult {
    let (mut simulation, missing_bytes) = start_with_absent_validator(30)?;
    let height = simulation.get_height(1, Level::Full);
    simulation.start(0);
    run_with_load(&mut simulation, missing_bytes * SECOND / LINK_BYTES_PER_SECOND * 3 / 4)?;
    assert!(simulation.get_height(0, Level::Full) >= height, "{}", simulation.describe_processes());
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 24 << 20, "{heap:?}");
    wait_until_ready(&mut simulation, &[0], 10 * SECOND).map(drop)
}

/// Runs `fault` on a cluster of 7 whose validator 0 has just restarted far behind, and then ends every fault.
fn check_catch_up_after(fault: fn(&mut Simulation)) -> TestResult {
    for (seed, duration_s) in (0..6).zip([10, 16, 22, 30, 45, 60]) {
        let mut simulation = start_cluster(Config { seed, ..Config::new(7) })?;
        simulation.crash(0);
        simulation.run_for(10 * SECOND)?;
        simulation.start(0);
        fault(&mut simulation);
        simulation.run_for(duration_s * SECOND)?;
        simulation.network.drop_rules.clear();
        simulation.set_faults(6, Faults::default());
        let height = simulation.get_height(1, Level::Full);
        simulation.run_for(3 * SECOND)?;
        assert!(
            simulation.get_height(0, Level::Full) >= height,
            "after {duration_s} s: {}",
            simulation.describe_processes()
        );
    }
    Ok(())
}

#[test]
fn catch_up_resumes_at_once_after_only_a_slow_peer_was_heard() -> TestResult {
    check_catch_up_after(|simulation| {
        simulation.set_faults(6, Faults { delay_ms: 5000, ..Faults::default() });
        drop_traffic(simulation, &[1, 2, 3, 4, 5], &[0], &Traffic::ALL);
    })
}

#[test]
fn catch_up_resumes_at_once_after_its_requests_were_lost() -> TestResult {
    check_catch_up_after(|simulation| drop_traffic(simulation, &[0], &[1, 2, 3, 4, 5, 6], &Traffic::ALL))
}

#[test]
fn peer_that_acknowledges_and_sends_no_block_does_not_hold_back_the_catch_up() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.crash(0);
    simulation.run_for(300 * SECOND)?;
    drop_traffic(&mut simulation, &[3], &[0], &[Traffic::Blocks]);
    simulation.start(0);
    wait_until_ready(&mut simulation, &[0], 8 * SECOND).map(drop)
}

/// One block takes longer than the first timeout, so the answers to the first requests are late.
#[test]
fn late_answers_do_not_congest_slow_links() -> TestResult {
    for link_bytes_per_second in [50_000, 100_000, 200_000] {
        let (mut simulation, missing_bytes) = start_with_absent_validator(20)?;
        simulation.network.bulk_bytes_per_second = Some(link_bytes_per_second);
        let height = simulation.get_height(1, Level::Full);
        simulation.start(0);
        let timeout_us = missing_bytes * SECOND / link_bytes_per_second * 3 / 4;
        simulation.wait_until("catch-up", timeout_us, |simulation| {
            simulation.get_height(0, Level::Full) >= height
        })?;
    }
    Ok(())
}
