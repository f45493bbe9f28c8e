//! The cost of each fault at 100 validators, with one-way delays of 20, 80 and 150 ms.
//!
//! Every correct validator is an observer. Time is simulated, so the limits do not depend on the machine.
//! Each test runs with the seeds below `TIMING_SEED_COUNT` (default 1). A seed selects the proposer order,
//! the targets and the moment of the fault.

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Tactics, Violation};
use tiercert_types::{Height, Level, State, ValidatorIndex, development::Faults};

use crate::support::*;

const VALIDATOR_COUNT: usize = 100;
const FAULT_BOUND: usize = 33;

type Fault = fn(&mut Simulation, ProcessId);

const KILL: Fault = |simulation, process| drop(simulation.crash(process));
const PAUSE: Fault = Simulation::pause;
const LIE: Fault = |simulation, process| {
    simulation.set_faults(process, Faults { corrupt_combine: true, ..Faults::default() })
};
const WITHHOLD: Fault =
    |simulation, process| simulation.set_faults(process, Faults { withhold: true, ..Faults::default() });

struct Trial(ChaCha8Rng);

fn run_trials(test: impl Fn(&mut Trial) -> TestResult) -> TestResult {
    let seed_count = std::env::var("TIMING_SEED_COUNT")
        .map_or(1, |text| text.parse().expect("TIMING_SEED_COUNT is a number"));
    (0..seed_count).try_for_each(|seed| {
        println!("seed {seed}");
        test(&mut Trial(ChaCha8Rng::seed_from_u64(seed)))
    })
}

impl Trial {
    fn select(&mut self, candidates: impl IntoIterator<Item = ProcessId>, count: usize) -> Vec<ProcessId> {
        let mut candidates = Vec::from_iter(candidates);
        candidates.shuffle(&mut self.0);
        candidates.truncate(count);
        candidates
    }

    fn start_cluster(&mut self, byzantine: &[ProcessId]) -> Result<Simulation, Violation> {
        let mut simulation =
            start_cluster(Config { seed: self.0.random(), ..build_config(VALIDATOR_COUNT, byzantine) })?;
        simulation.run_for(self.0.random_range(0..500 * MILLISECOND))?;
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
}

fn assert_latency(
    simulation: &mut Simulation,
    observers: &[ProcessId],
    duration_s: u64,
    limit_ms: u64,
) -> TestResult {
    let rounds = measure_rounds(simulation, observers, duration_s * SECOND)?;
    assert!(rounds.max_latency_ms <= limit_ms, "{rounds:?} exceeds {limit_ms} ms");
    simulation.finish()
}

#[test]
fn offline_validators_cost_no_slot_after_5_s() -> TestResult {
    run_trials(|trial| {
        [2, FAULT_BOUND].into_iter().try_for_each(|count| {
            let (mut simulation, observers) = trial.start_with_random_targets(count, KILL)?;
            simulation.run_for(5 * SECOND)?;
            assert_eq!(
                measure_rounds(&mut simulation, &observers, 20 * SECOND)?.missed_slot_count,
                0,
                "{count} offline"
            );
            Ok(())
        })
    })
}

/// No connection reports a paused validator, and every certificate needs all the others.
#[test]
fn f_validators_that_fall_silent_cost_at_most_6_s() -> TestResult {
    run_trials(|trial| {
        (0..4).try_for_each(|_| {
            let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, PAUSE)?;
            assert_latency(&mut simulation, &observers, 6, 6000)
        })
    })
}

#[test]
fn proposer_that_fails_at_its_turn_costs_at_most_1500_ms() -> TestResult {
    run_trials(|trial| {
        [KILL, PAUSE].into_iter().try_for_each(|fault| {
            let mut simulation = trial.start_cluster(&[])?;
            let proposer =
                get_diagnostics(&simulation, 0).roles.proposers[trial.0.random_range(0..2)] as ProcessId;
            fault(&mut simulation, proposer);
            let observers = list_others(&simulation, &[proposer]);
            assert_latency(&mut simulation, &observers, 4, 1500)
        })
    })
}

#[test]
fn few_failed_combiners_and_aggregators_cost_at_most_1500_ms() -> TestResult {
    let roles = get_initial_roles(VALIDATOR_COUNT);
    run_trials(|trial| {
        [KILL, PAUSE, LIE, WITHHOLD].into_iter().try_for_each(|fault| {
            let targets = [&roles.combiners, &roles.aggregators, &roles.mergers]
                .map(|role| trial.select(to_processes(role.clone()), 1));
            let (mut simulation, observers) = trial.start_with_fault(&targets.concat(), fault)?;
            assert_latency(&mut simulation, &observers, 6, 1500)
        })
    })
}

/// The three targets include both combiners of one shard, which is then cut off from the overlay.
#[test]
fn shard_without_a_working_combiner_costs_at_most_1500_ms() -> TestResult {
    run_trials(|trial| {
        for validator_count in [31, VALIDATOR_COUNT] {
            let combiners = to_processes(get_initial_roles(validator_count).combiners);
            for targets in [&combiners[..3], &combiners[combiners.len() - 3..]] {
                for fault in [KILL, PAUSE, LIE, WITHHOLD] {
                    let config = Config { seed: trial.0.random(), ..build_config(validator_count, targets) };
                    let mut simulation = start_cluster(config)?;
                    targets.iter().for_each(|&target| fault(&mut simulation, target));
                    let observers = list_others(&simulation, targets);
                    assert_latency(&mut simulation, &observers, 4, 1500)?;
                }
            }
        }
        Ok(())
    })
}

#[test]
fn finality_continues_with_f_validators_lying_or_withholding() -> TestResult {
    run_trials(|trial| {
        [LIE, WITHHOLD].into_iter().try_for_each(|fault| {
            let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, fault)?;
            assert_latency(&mut simulation, &observers, 10, 10_000)
        })
    })
}

#[test]
fn quarter_that_dies_and_returns_costs_at_most_3_s() -> TestResult {
    run_trials(|trial| {
        let mut simulation = trial.start_cluster(&[])?;
        let targets = trial.select(0..VALIDATOR_COUNT, VALIDATOR_COUNT / 4);
        let observers = list_others(&simulation, &targets);
        targets.iter().for_each(|&target| KILL(&mut simulation, target));
        assert_latency(&mut simulation, &observers, 10, 3000)?;
        targets.iter().for_each(|&target| simulation.start(target));
        let deadline_us = simulation.get_time_us() + 20 * SECOND;
        assert_latency(&mut simulation, &observers, 5, 3000)?;
        simulation.wait_for_new_block(&targets, Level::Saved, deadline_us - simulation.get_time_us())?;
        wait_until_ready(&mut simulation, &targets, 0).map(drop)
    })
}

#[test]
fn exactly_t_validators_finalize_although_some_shares_are_forged() -> TestResult {
    run_trials(|trial| {
        let (mut simulation, observers) = trial.start_with_random_targets(FAULT_BOUND, KILL)?;
        let faults = Faults { forge_probability: 0.01, stale_probability: 0.01, ..Faults::default() };
        observers.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
        assert_latency(&mut simulation, &observers, 10, 10_000)
    })
}

#[test]
fn lost_quorum_is_refused_within_3_s_and_heals_within_3_s() -> TestResult {
    run_trials(|trial| {
        let (region, half) = (Vec::from_iter(0..=FAULT_BOUND), trial.select(0..VALIDATOR_COUNT, 50));
        for (group, is_one_way, outage_s) in
            [(&region, false, 5), (&region, true, 6), (&half, false, 40), (&half, true, 7)]
        {
            let mut simulation = trial.start_cluster(&[])?;
            let all = list_others(&simulation, &[]);
            simulation.partition(group, is_one_way, outage_s * SECOND);
            simulation.run_for(3 * SECOND)?;
            for _ in 3..outage_s {
                let ready = all.iter().find(|&&process| simulation.get_state(process) == Some(State::Ready));
                assert_eq!(
                    ready, None,
                    "a validator is ready without a quorum (one-way: {is_one_way}, {outage_s} s)"
                );
                simulation.run_for(SECOND)?;
            }
            println!("{} us to heal", simulation.wait_for_new_block(&all, Level::Full, 3 * SECOND)?);
        }
        Ok(())
    })
}

#[test]
fn cluster_that_is_killed_at_once_loses_nothing_and_resumes_within_15_s() -> TestResult {
    run_trials(|trial| {
        let mut simulation = trial.start_cluster(&[])?;
        let (all, block_count) = (list_others(&simulation, &[]), simulation.get_chain().len());
        simulation.wait_until("a new block is shown", SECOND, |simulation| {
            simulation.get_chain().len() > block_count
        })?;
        all.iter().for_each(|&process| KILL(&mut simulation, process));
        all.iter().for_each(|&process| simulation.start(process));
        println!("{} us to resume", simulation.wait_for_new_block(&all, Level::Saved, 15 * SECOND)?);
        Ok(())
    })
}

/// This cluster has 10 validators, so that a long chain takes little time.
#[test]
fn restored_validator_catches_up_at_50_times_the_block_rate_beside_lying_twins() -> TestResult {
    run_trials(|trial| {
        let mut simulation = start_cluster(Config {
            seed: trial.0.random(),
            twins: vec![ValidatorIndex(9)],
            ..build_config(10, &[9])
        })?;
        simulation.set_faults(9, Faults { equivocate: true, ..Faults::default() });
        simulation.set_tactics(Tactics { lies_in_recovery: true, flood_count: 1, ..Tactics::default() });
        simulation.run_for(200 * SECOND)?;
        for fault in [DiskFault::Empty, DiskFault::Old] {
            let (target, height) = (trial.0.random_range(0..9), simulation.get_chain().len() as u64);
            simulation.replace_disk(target, fault);
            simulation.start(target);
            let has_caught_up =
                |simulation: &Simulation| simulation.get_height(target, Level::Full) >= Height(height);
            let elapsed_us =
                simulation.wait_until("catch-up", height * 500 * MILLISECOND / 50, has_caught_up)?;
            println!("{elapsed_us} us to catch up {height} blocks");
            simulation.wait_until("the restored validator votes", 10 * SECOND, |simulation| {
                !simulation.is_faulty(target)
            })?;
        }
        simulation.finish()
    })
}

#[test]
fn clock_that_is_hours_ahead_affects_only_its_validator() -> TestResult {
    run_trials(|trial| {
        let mut simulation = trial.start_cluster(&[])?;
        let target = get_diagnostics(&simulation, 0).roles.proposers[4] as ProcessId;
        simulation.processes[target].clock_offset_us = 5 * 3600 * SECOND as i64;
        let observers = list_others(&simulation, &[target]);
        assert_latency(&mut simulation, &observers, 10, 1500)?;
        simulation.processes[target].clock_offset_us = 0;
        wait_until_ready(&mut simulation, &[target], 3 * SECOND)?;
        let height = simulation.get_chain().len();
        let has_proposed = |simulation: &Simulation| {
            simulation.get_chain()[height..]
                .iter()
                .any(|block| block.header.get_proposer().as_usize() == target)
        };
        simulation.wait_until("the validator proposes a final block", 55 * SECOND, has_proposed).map(drop)
    })
}
