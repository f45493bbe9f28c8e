//! Draining validators whose links all work.

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, SECOND, Violation};
use tiercert_types::{Level, get_fault_bound};

use crate::{
    drain_operator::Operator,
    support::*,
    trials::{Trial, run_trials},
};

fn start_operator(validator_count: usize, trial: &mut Trial) -> Result<Operator, Violation> {
    let config =
        Config { seed: trial.rng.random(), models_connections: true, ..Config::new(validator_count) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(trial.rng.random_range(2 * SECOND..6 * SECOND))?;
    Ok(Operator::new(simulation))
}

#[test]
fn f_validators_drain_one_after_another_and_the_next_one_resumes() {
    for validator_count in [4, 5, 7, 13, 22] {
        run_trials(4, |trial| {
            let mut operator = start_operator(validator_count, trial)?;
            let mut drained = trial.select(0..validator_count, get_fault_bound(validator_count) + 1);
            let (needed, start_us) = (drained.pop().unwrap(), operator.simulation.get_time_us());
            for &process in &drained {
                assert_eq!(operator.drain_validator(process)?, Ok(()), "{process} of {drained:?}");
                if trial.rng.random() {
                    operator.simulation.crash(process);
                }
            }
            operator.run_for(5 * SECOND)?;
            let others = list_others(&operator.simulation, &drained);
            let rounds = measure_past_rounds(&mut operator.simulation, &others, Level::Full, start_us)?;
            trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
            trial.record_figure("latency (ms)", rounds.max_latency_ms, 1000);
            assert!(operator.drain_validator(needed)?.is_err(), "{needed} after {drained:?}");
            operator.run_for(5 * SECOND)?;
            trial.record_figure("refusals (ms)", operator.take_max_refusal_ms(), 0);
            Ok(())
        });
    }
}

#[test]
fn all_validators_that_drain_at_overlapping_times_cause_no_refusal() {
    for validator_count in [4, 7, 22] {
        for max_offset_ms in [0, 200, 2000, 10_000] {
            println!("{validator_count} validators, max_offset_ms {max_offset_ms}");
            run_trials(4, |trial| {
                let mut operator = start_operator(validator_count, trial)?;
                let processes = trial.select(0..validator_count, validator_count);
                for &process in &processes {
                    operator.simulation.start_drain(process);
                    operator.run_for(trial.rng.random_range(0..=max_offset_ms) * MILLISECOND)?;
                }
                let results = operator.wait_for_results(&processes)?;
                for (&process, _) in processes.iter().zip(results).filter(|(_, result)| result.is_ok()) {
                    operator.simulation.crash(process);
                }
                operator.run_for(10 * SECOND)?;
                trial.record_figure("refusals (ms)", operator.take_max_refusal_ms(), 0);
                Ok(())
            });
        }
    }
}
