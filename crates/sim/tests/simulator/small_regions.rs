//! Merges in small, uneven regions, which borrow mergers from each other.

use std::ops::Range;

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, SECOND};
use tiercert_types::{Level, Parameters};

use crate::{support::*, trials::*};

/// The certificate of another region arrives before a merge with the false reporter times out.
#[test]
fn false_reports_do_not_delay_merges_in_small_regions() {
    for (regions, delays_ms) in [
        ([0, 0, 0, 1, 0], [[1, 101, 5], [146, 1, 25], [134, 104, 1]]),
        ([0, 2, 1, 0, 0], [[1, 97, 126], [112, 1, 117], [13, 14, 1]]),
    ] {
        run_trials(10, |trial| {
            let mut simulation = start_cluster(Config {
                seed: trial.rng.random(),
                regions: regions.into(),
                delays_ms: delays_ms.map(Vec::from).into(),
                parameters: Parameters { shard_size: 2, ..Parameters::default() },
                ..build_config(5, &[0])
            })?;
            let added_us = simulation.measure_false_report_delay_us()?;
            trial.record_figure("added delay (ms)", added_us / MILLISECOND, 25);
            simulation.finish()
        });
    }
}

#[test]
fn global_merge_needs_no_hedge_with_one_validator_in_each_region() {
    run_trials(12, |trial| {
        let mut simulation = start_cluster(Config {
            seed: trial.rng.random(),
            regions: vec![0, 1, 2, 3],
            delays_ms: vec![vec![20; 4]; 4],
            parameters: Parameters { global_merge: true, ..Parameters::default() },
            ..Config::new(4)
        })?;
        let stopped = trial.select(0..4, 1);
        simulation.crash(stopped[0]);
        simulation.run_for(5 * SECOND)?;
        let running = list_others(&simulation, &stopped);
        let rounds = measure_rounds(&mut simulation, &running, 5 * SECOND)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 300);
        simulation.finish()
    });
}

/// The exit is due 10 s after SIGTERM, and the HTTP server and the last sync take up to 2 s of that.
#[test]
fn shutdown_of_the_only_validator_of_a_region_leaves_time_for_the_exit() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0, 0, 1, 2], ..Config::new(4) })?;
    simulation.start_shutdown(2);
    simulation.run_for(8 * SECOND + 50 * MILLISECOND)?;
    assert!(simulation.get_validator(2).unwrap().is_shutdown_complete());
    Ok(())
}

/// No other aggregator of its region can report that the commit votes of one of `candidates` have stopped.
fn check_shutdown(candidates: Range<usize>) {
    run_trials(8, |trial| {
        let config = Config { seed: trial.rng.random(), regions: vec![0, 0, 1, 2], ..Config::new(4) };
        let (mut simulation, stopping) = (start_cluster(config)?, trial.rng.random_range(candidates.clone()));
        simulation.run_for(trial.rng.random_range(0..2 * SECOND))?;
        let (start_us, observers) = (simulation.get_time_us(), list_others(&simulation, &[stopping]));
        simulation.start_shutdown(stopping);
        let shutdown_us = simulation.wait_until("its shutdown is complete", 10 * SECOND, |simulation| {
            simulation.get_validator(stopping).unwrap().is_shutdown_complete()
        })?;
        simulation.crash(stopping);
        simulation.run_for(4 * SECOND)?;
        let rounds = measure_past_rounds(&mut simulation, &observers, Level::Full, start_us)?;
        trial.record_figure("shutdown (ms)", shutdown_us / MILLISECOND, 7000);
        trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
        simulation.finish()
    });
}

#[test]
fn only_validator_of_a_region_loses_its_roles_before_it_exits() {
    check_shutdown(2..4);
}

#[test]
fn one_of_two_validators_of_a_region_loses_its_roles_before_it_exits() {
    check_shutdown(0..2);
}
