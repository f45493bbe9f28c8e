//! The cost of each fault at 100 validators, with one-way delays of 20, 80 and 150 ms.
//!
//! Every correct validator is an observer. Time is simulated, so the limits do not depend on the machine.
//! A seed selects the proposer order, the targets and the moment of the fault.

use rand::RngExt;
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Tactics, Violation};
use tiercert_types::{Level, State, development::Faults};

use crate::{support::*, trials::*};

const VALIDATOR_COUNT: usize = 100;
const FAULT_BOUND: usize = 33;
/// A wait that has a limit lasts this long, so that a miss has a figure.
const TIMEOUT_US: u64 = 60 * SECOND;

type Fault = fn(&mut Simulation, ProcessId);

const KILL: Fault = Simulation::crash;
const PAUSE: Fault = Simulation::pause;
const CORRUPT: Fault = |simulation, process| {
    simulation.set_faults(process, Faults { corrupt_combine: true, ..Faults::default() })
};
const WITHHOLD: Fault =
    |simulation, process| simulation.set_faults(process, Faults { withhold: true, ..Faults::default() });

/// Defines the test `on_40_seeds::NAME` for each scenario.
macro_rules! define_tests {
    ($($name:ident),* $(,)?) => {
        mod on_40_seeds {
            $(#[test]
            fn $name() {
                super::run_trials(40, super::$name);
            })*
        }
    };
}

define_tests! {
    offline_validators_cost_no_slot_after_5_s,
    f_validators_that_fall_silent_cost_at_most_1500_ms,
    proposer_that_fails_at_its_turn_costs_at_most_1500_ms,
    few_failed_combiners_and_aggregators_cost_at_most_1500_ms,
    shard_without_a_working_combiner_costs_at_most_1500_ms,
    finality_continues_with_f_validators_corrupting_or_withholding,
    quarter_that_dies_and_returns_costs_at_most_3_s,
    exactly_t_validators_finalize_although_some_shares_are_forged,
    lost_quorum_is_refused_within_3_s_and_heals_within_3_s,
    cluster_that_is_killed_at_once_loses_nothing_and_resumes_within_15_s,
    restored_validator_catches_up_at_50_times_the_block_rate_beside_byzantine_twins,
    clock_that_is_hours_ahead_affects_only_its_validator,
    timeouts_shrink_after_a_slow_period,
}

impl Trial {
    fn start_cluster(&mut self, byzantine: &[ProcessId]) -> Result<Simulation, Violation> {
        let mut simulation =
            start_cluster(Config { seed: self.rng.random(), ..build_config(VALIDATOR_COUNT, byzantine) })?;
        simulation.run_for(self.rng.random_range(0..500 * MILLISECOND))?;
        Ok(simulation)
    }

    /// Returns a running cluster in which `fault` has just hit `targets`, and the other validators.
    fn start_with_fault(
        &mut self,
        targets: &[ProcessId],
        fault: Fault,
    ) -> Result<(Simulation, Vec<ProcessId>), Violation> {
        let mut simulation = self.start_cluster(targets)?;
        targets.iter().for_each(|&target| fault(&mut simulation, target));
        let others = list_others(&simulation, targets);
        Ok((simulation, others))
    }

    fn start_with_random_targets(
        &mut self,
        count: usize,
        fault: Fault,
    ) -> Result<(Simulation, Vec<ProcessId>), Violation> {
        let targets = self.select(0..VALIDATOR_COUNT, count);
        self.start_with_fault(&targets, fault)
    }

    fn record_slowest_round(
        &mut self,
        simulation: &mut Simulation,
        observers: &[ProcessId],
        duration_s: u64,
        limit_ms: u64,
    ) -> TestResult {
        let rounds = measure_rounds(simulation, observers, duration_s * SECOND)?;
        self.record_figure("slowest round (ms)", rounds.max_latency_ms, limit_ms);
        simulation.finish()
    }
}

fn offline_validators_cost_no_slot_after_5_s(trial: &mut Trial) -> TestResult {
    [2, FAULT_BOUND].into_iter().try_for_each(|count| {
        let (mut simulation, observers) = trial.start_with_random_targets(count, KILL)?;
        simulation.run_for(5 * SECOND)?;
        let rounds = measure_rounds(&mut simulation, &observers, 20 * SECOND)?;
        trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
        Ok(())
    })
}

/// No connection reports a paused validator, and every certificate needs all the others.
fn f_validators_that_fall_silent_cost_at_most_1500_ms(trial: &mut Trial) -> TestResult {
    (0..4).try_for_each(|_| {
        let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, PAUSE)?;
        trial.record_slowest_round(&mut simulation, &observers, 6, 1500)
    })
}

fn proposer_that_fails_at_its_turn_costs_at_most_1500_ms(trial: &mut Trial) -> TestResult {
    [KILL, PAUSE].into_iter().try_for_each(|fault| {
        let mut simulation = trial.start_cluster(&[])?;
        let proposer =
            to_processes(get_diagnostics(&simulation, 0).roles.proposers)[trial.rng.random_range(0..2)];
        fault(&mut simulation, proposer);
        let observers = list_others(&simulation, &[proposer]);
        trial.record_slowest_round(&mut simulation, &observers, 4, 1500)
    })
}

fn few_failed_combiners_and_aggregators_cost_at_most_1500_ms(trial: &mut Trial) -> TestResult {
    let roles = get_initial_roles(VALIDATOR_COUNT);
    [KILL, PAUSE, CORRUPT, WITHHOLD].into_iter().try_for_each(|fault| {
        let targets = [&roles.combiners, &roles.aggregators, &roles.mergers]
            .map(|role| trial.select(to_processes(role.clone()), 1));
        let (mut simulation, observers) = trial.start_with_fault(&targets.concat(), fault)?;
        trial.record_slowest_round(&mut simulation, &observers, 6, 1500)
    })
}

/// The three targets include both combiners of one shard, which is then cut off from the overlay.
fn shard_without_a_working_combiner_costs_at_most_1500_ms(trial: &mut Trial) -> TestResult {
    for validator_count in [31, VALIDATOR_COUNT] {
        let combiners = to_processes(get_initial_roles(validator_count).combiners);
        for targets in [&combiners[..3], &combiners[combiners.len() - 3..]] {
            for fault in [KILL, PAUSE, CORRUPT, WITHHOLD] {
                let config = Config { seed: trial.rng.random(), ..build_config(validator_count, targets) };
                let mut simulation = start_cluster(config)?;
                targets.iter().for_each(|&target| fault(&mut simulation, target));
                let observers = list_others(&simulation, targets);
                trial.record_slowest_round(&mut simulation, &observers, 4, 1500)?;
            }
        }
    }
    Ok(())
}

fn finality_continues_with_f_validators_corrupting_or_withholding(trial: &mut Trial) -> TestResult {
    [CORRUPT, WITHHOLD].into_iter().try_for_each(|fault| {
        let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, fault)?;
        trial.record_slowest_round(&mut simulation, &observers, 10, 10_000)
    })
}

fn quarter_that_dies_and_returns_costs_at_most_3_s(trial: &mut Trial) -> TestResult {
    let mut simulation = trial.start_cluster(&[])?;
    let targets = trial.select(0..VALIDATOR_COUNT, VALIDATOR_COUNT / 4);
    let observers = list_others(&simulation, &targets);
    targets.iter().for_each(|&target| KILL(&mut simulation, target));
    trial.record_slowest_round(&mut simulation, &observers, 10, 3000)?;
    targets.iter().for_each(|&target| simulation.start(target));
    let deadline_us = simulation.get_time_us() + 20 * SECOND;
    trial.record_slowest_round(&mut simulation, &observers, 5, 3000)?;
    simulation.wait_for_new_block(&targets, Level::Saved, deadline_us - simulation.get_time_us())?;
    wait_until_ready(&mut simulation, &targets, 0).map(drop)
}

fn exactly_t_validators_finalize_although_some_shares_are_forged(trial: &mut Trial) -> TestResult {
    let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, KILL)?;
    let faults = Faults { forge_probability: 0.01, stale_probability: 0.01, ..Faults::default() };
    observers.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
    trial.record_slowest_round(&mut simulation, &observers, 10, 10_000)
}

fn lost_quorum_is_refused_within_3_s_and_heals_within_3_s(trial: &mut Trial) -> TestResult {
    let (region, half) = (Vec::from_iter(0..=FAULT_BOUND), trial.select(0..VALIDATOR_COUNT, 50));
    for (group, is_one_way, outage_s) in
        [(&region, false, 5), (&region, true, 6), (&half, false, 40), (&half, true, 7)]
    {
        let mut simulation = trial.start_cluster(&[])?;
        let all = list_others(&simulation, &[]);
        simulation.partition(group, is_one_way, outage_s * SECOND);
        for elapsed_ms in (20..=outage_s * 1000).step_by(20) {
            simulation.run_for(20 * MILLISECOND)?;
            if all.iter().any(|&process| simulation.get_state(process) == Some(State::Ready)) {
                trial.record_figure("until all refuse (ms)", elapsed_ms + 20, 3000);
            }
        }
        let elapsed_us = simulation.wait_for_new_block(&all, Level::Full, TIMEOUT_US)?;
        trial.record_figure("until finality returns (ms)", elapsed_us / MILLISECOND, 3000);
    }
    Ok(())
}

fn cluster_that_is_killed_at_once_loses_nothing_and_resumes_within_15_s(trial: &mut Trial) -> TestResult {
    let mut simulation = trial.start_cluster(&[])?;
    let (all, block_count) = (list_others(&simulation, &[]), simulation.get_chain().len());
    simulation.wait_until("a new block is shown", SECOND, |simulation| {
        simulation.get_chain().len() > block_count
    })?;
    all.iter().for_each(|&process| KILL(&mut simulation, process));
    all.iter().for_each(|&process| simulation.start(process));
    let elapsed_us = simulation.wait_for_new_block(&all, Level::Saved, TIMEOUT_US)?;
    trial.record_figure("until a new block is saved (ms)", elapsed_us / MILLISECOND, 15_000);
    Ok(())
}

/// This cluster has 10 validators, so that a long chain takes little time.
fn restored_validator_catches_up_at_50_times_the_block_rate_beside_byzantine_twins(
    trial: &mut Trial,
) -> TestResult {
    let mut simulation = start_cluster(Config {
        seed: trial.rng.random(),
        twins: vec![to_index(9)],
        ..build_config(10, &[9])
    })?;
    simulation.set_faults(9, Faults { equivocate: true, ..Faults::default() });
    simulation.set_tactics(Tactics { falsifies_recovery: true, flood_count: 1, ..Tactics::default() });
    simulation.run_for(200 * SECOND)?;
    for fault in [DiskFault::Empty, DiskFault::Old] {
        let (target, height) = (trial.rng.random_range(0..9), simulation.get_chain().len() as u64);
        simulation.replace_disk(target, fault);
        simulation.start(target);
        let has_caught_up = |simulation: &Simulation| simulation.get_height(target, Level::Full).0 >= height;
        let elapsed_us = simulation.wait_until("catch-up", TIMEOUT_US, has_caught_up)?;
        trial.record_figure("catch-up per block (us)", elapsed_us / height, 500 * MILLISECOND / 50);
        simulation.wait_until("the restored validator votes", 10 * SECOND, |simulation| {
            !simulation.is_faulty(target)
        })?;
    }
    simulation.finish()
}

fn clock_that_is_hours_ahead_affects_only_its_validator(trial: &mut Trial) -> TestResult {
    let mut simulation = trial.start_cluster(&[])?;
    let target = to_processes(get_diagnostics(&simulation, 0).roles.proposers)[4];
    simulation.processes[target].clock_offset_us = 5 * 3600 * SECOND as i64;
    let observers = list_others(&simulation, &[target]);
    trial.record_slowest_round(&mut simulation, &observers, 10, 1500)?;
    simulation.processes[target].clock_offset_us = 0;
    wait_until_ready(&mut simulation, &[target], 3 * SECOND)?;
    let height = simulation.get_chain().len();
    let has_proposed = |simulation: &Simulation| {
        simulation.get_chain()[height..].iter().any(|block| block.header.proposer as ProcessId == target)
    };
    simulation.wait_until("the validator proposes a final block", 55 * SECOND, has_proposed).map(drop)
}

/// With 4 validators. The preliminary level shows the view timeout alone, and the full level adds the hedges of
/// the merge.
fn timeouts_shrink_after_a_slow_period(trial: &mut Trial) -> TestResult {
    for (name, level, limit_ms) in [
        ("slowest preliminary round (ms)", Level::Preliminary, 999),
        ("slowest round (ms)", Level::Full, 1999),
    ] {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(4) })?;
        (0..4).for_each(|process| {
            simulation.set_faults(process, Faults { delay_ms: 700, ..Faults::default() })
        });
        simulation.run_for(2 * SECOND)?;
        simulation.wait_for_new_block(&[0, 1, 2, 3], Level::Saved, 60 * SECOND)?;
        (0..4).for_each(|process| simulation.set_faults(process, Faults::default()));
        simulation.run_for(10 * SECOND + trial.rng.random_range(0..500 * MILLISECOND))?;
        let proposer = to_processes(get_diagnostics(&simulation, 0).roles.proposers)[1];
        simulation.pause(proposer);
        let observers = list_others(&simulation, &[proposer]);
        let rounds = measure_rounds_at_level(&mut simulation, &observers, level, 2 * SECOND)?;
        trial.record_figure(name, rounds.max_latency_ms, limit_ms);
    }
    Ok(())
}
