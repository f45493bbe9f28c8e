//! Role holders fail, leave or change, while every new connection takes its round trips.

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Level, State, development::Faults};

use crate::{
    load::{Run, Sender},
    support::*,
    trials::*,
};

const VALIDATOR_COUNT: usize = 100;

/// Its shards are so many that each has one combiner, as in a large set.
fn start_sharded_cluster(
    trial: &mut Trial,
    validator_count: usize,
    byzantine: &[ProcessId],
) -> Result<Simulation, Violation> {
    let mut config = Config {
        seed: trial.rng.random(),
        models_connections: true,
        ..build_config(validator_count, byzantine)
    };
    config.parameters.shard_size = 10;
    let mut simulation = Simulation::new(config);
    simulation.run_for(7 * SECOND + trial.rng.random_range(0..500 * MILLISECOND))?;
    Ok(simulation)
}

fn is_shutdown_complete(simulation: &Simulation, process: ProcessId) -> bool {
    simulation.get_validator(process).is_some_and(|validator| validator.is_shutdown_complete())
}

#[test]
fn f_withholders_leave_normal_rounds_after_10_s() {
    run_trials(4, |trial| {
        let faulty = trial.select(0..VALIDATOR_COUNT, 33);
        let mut simulation = start_sharded_cluster(trial, VALIDATOR_COUNT, &faulty)?;
        faulty[..2].iter().for_each(|&process| simulation.crash(process));
        let faults = Faults { withhold: true, ..Faults::default() };
        faulty[2..].iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
        simulation.run_for(10 * SECOND)?;
        let observers = list_others(&simulation, &faulty);
        let rounds = measure_rounds(&mut simulation, &observers, 8 * SECOND)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 1500);
        trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
        Ok(())
    });
}

#[test]
fn validators_that_shut_down_gracefully_cost_no_slot() {
    run_trials(4, |trial| {
        let mut simulation = start_sharded_cluster(trial, VALIDATOR_COUNT, &[])?;
        let (mut stopping, start_us) = (trial.select(0..VALIDATOR_COUNT, 8), simulation.get_time_us());
        let observers = list_others(&simulation, &stopping);
        stopping.iter().for_each(|&process| simulation.start_shutdown(process));
        for _ in 0..160 {
            simulation.run_for(50 * MILLISECOND)?;
            let stopped: Vec<_> =
                stopping.extract_if(.., |process| is_shutdown_complete(&simulation, *process)).collect();
            stopped.into_iter().for_each(|process| simulation.crash(process));
        }
        assert!(stopping.is_empty(), "{stopping:?} have not completed their shutdown after 8 s");
        let rounds = measure_past_rounds(&mut simulation, &observers, Level::Full, start_us)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 450);
        trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
        Ok(())
    });
}

#[test]
fn shutdown_ends_early_if_the_chain_stalls() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    (0..4).for_each(|process| simulation.start_shutdown(process));
    let is_complete =
        |simulation: &Simulation| (0..4).all(|process| is_shutdown_complete(simulation, process));
    simulation.wait_until("all shutdowns are complete", 2 * SECOND, is_complete).map(drop)
}

#[test]
fn regular_change_of_roles_slows_no_round() {
    run_trials(1, |trial| {
        let mut simulation = start_sharded_cluster(trial, 130, &[])?;
        let (aggregators, all) =
            (get_diagnostics(&simulation, 0).roles.aggregators, list_others(&simulation, &[]));
        let rounds = measure_rounds(&mut simulation, &all, 10 * SECOND)?;
        assert_ne!(get_diagnostics(&simulation, 0).roles.aggregators, aggregators);
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 345);
        Ok(())
    });
}

/// The quorum needs the one validator that is left of the first region.
#[test]
fn last_validator_of_a_region_takes_all_its_roles() {
    run_trials(4, |trial| {
        let mut simulation = start_sharded_cluster(trial, VALIDATOR_COUNT, &[])?;
        let silent = trial.select(0..34, 33);
        silent.iter().for_each(|&process| simulation.pause(process));
        let observers = list_others(&simulation, &silent);
        let rounds = measure_rounds(&mut simulation, &observers, 8 * SECOND)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 3000);
        Ok(())
    });
}

/// The blocks that follow the skipped views are too large to be repeated for each region.
fn check_silent_validators(candidate_divisor: usize, max_round_ms: u64) {
    run_trials(4, |trial| {
        let validator_count: usize = 151;
        let config = Config { models_connections: true, ..Config::new(validator_count) };
        let silent = trial.select(0..validator_count.div_ceil(candidate_divisor), (validator_count - 1) / 3);
        let mut run = Run::start(trial, config, None)?;
        let observers = list_others(&run.simulation, &silent);
        let senders = [Sender::new(observers.clone(), 500_000, 5000..=5000)];
        run.apply_load(&senders, 2)?;
        silent.iter().for_each(|&process| run.simulation.pause(process));
        let start_us = run.simulation.get_time_us() - 500 * MILLISECOND;
        run.apply_load(&senders, 6)?;
        let rounds = measure_past_rounds(&mut run.simulation, &observers, Level::Full, start_us)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, max_round_ms);
        Ok(())
    });
}

#[test]
fn f_silent_validators_of_a_large_set_cost_one_failover() {
    check_silent_validators(1, 1500);
}

/// Every third view is then skipped, and each vote crosses the longest link.
#[test]
fn silent_transit_region_costs_one_failover() {
    check_silent_validators(3, 1700);
}

/// Blocks `links`, each from its first to its second processes. After 20 s, `quorum` must stay ready.
fn check_partial_cut(mut config: Config, links: &[(&[ProcessId], &[ProcessId])], quorum: &[ProcessId]) {
    config.parameters.global_merge = true;
    run_trials(6, |trial| {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..config.clone() })?;
        for (senders, recipients) in links {
            drop_traffic(&mut simulation, senders, recipients, &Traffic::ALL);
        }
        simulation.run_for(20 * SECOND)?;
        let (start_us, mut unready_count) = (simulation.get_time_us(), 0);
        for _ in 0..1000 {
            simulation.run_for(100 * MILLISECOND)?;
            unready_count +=
                u64::from(quorum.iter().any(|&process| simulation.get_state(process) != Some(State::Ready)));
        }
        let rounds = measure_past_rounds(&mut simulation, quorum, Level::Full, start_us)?;
        trial.record_figure("polls per 1,000 with an unready validator", unready_count, 0);
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 3000);
        simulation.finish()
    });
}

/// The last region still reaches the regular coordinators, which never learn of t shares.
#[test]
fn global_merge_survives_a_partial_cut_of_the_coordinating_region() {
    let regions = [vec![0; 4], vec![1; 3], vec![2; 3], vec![3; 3]].concat();
    let delays_ms = [[0, 20, 80, 50], [20, 0, 100, 60], [80, 100, 0, 110], [50, 60, 110, 0]];
    let config = Config { regions, delays_ms: delays_ms.map(Vec::from).into(), ..Config::new(13) };
    let (first, middle) = (Vec::from_iter(0..4), Vec::from_iter(4..10));
    check_partial_cut(config, &[(&first, &middle), (&middle, &first)], &Vec::from_iter(4..13));
}

#[test]
fn global_merge_survives_two_blocked_directions_at_a_short_block_interval() {
    let config = Config { regions: vec![1, 0, 1, 1], block_interval_ms: 100, ..Config::new(4) };
    check_partial_cut(config, &[(&[1], &[2]), (&[3], &[1])], &[0, 2, 3]);
}

fn start_on_two_hosts() -> Result<Simulation, Violation> {
    start_cluster(Config { regions: vec![0; 40], ..Config::new(40) }.with_hosts(2, 32))
}

/// Without `initial_host`, the restarted validators have other shards. `finish` checks the blame.
#[test]
fn address_that_is_edited_by_hand_blames_nobody() -> TestResult {
    let mut simulation = start_on_two_hosts()?;
    simulation.get_genesis_entry_mut(to_index(0)).address = "moved:1".into();
    restart_processes(&mut simulation, &Vec::from_iter(0..13));
    simulation.run_for(10 * SECOND)?;
    simulation.finish()
}

/// 13 operators have applied the move, 13 are stopped, and 14 still have the old address.
#[test]
fn address_change_with_f_validators_stopped_blames_nobody_and_keeps_finality() -> TestResult {
    let mut simulation = start_on_two_hosts()?;
    let (moved, stopped) = (Vec::from_iter(0..13), Vec::from_iter(13..26));
    let running = list_others(&simulation, &stopped);
    simulation.get_genesis_entry_mut(to_index(0)).replace_address("moved:1");
    restart_processes(&mut simulation, &moved);
    wait_until_ready(&mut simulation, &running, 10 * SECOND)?;
    simulation.run_for(3 * SECOND)?;
    stopped.iter().for_each(|&process| simulation.crash(process));
    let rounds = measure_rounds(&mut simulation, &running, 20 * SECOND)?;
    assert!(rounds.max_latency_ms < 3000, "{rounds:?}");
    simulation.finish()
}
