//! Draining validators whose links all work.

use std::{cell::RefCell, rc::Rc};

use rand::RngExt;
use tiercert_protocol::{Message, SurveyStep};
use tiercert_sim::{Config, MILLISECOND, SECOND, Violation};
use tiercert_types::{DrainError, DrainState, Level, NotReadyReason, Parameters, get_fault_bound};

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

/// The last of them has nobody in its region who would pass it blocks and certificates.
#[test]
fn whole_region_drains_and_one_member_regains_its_roles_after_an_undo() {
    for (validator_count, region) in [(7, 1), (7, 2), (22, 1), (22, 2)] {
        run_trials(4, |trial| {
            let mut operator = start_operator(validator_count, trial)?;
            let (max_sync_us, stops) = (trial.rng.random_range(1..50) * MILLISECOND, trial.rng.random());
            operator.simulation.processes.iter_mut().for_each(|process| process.max_sync_us = max_sync_us);
            let mut members = Vec::from_iter(0..validator_count);
            members.retain(|&process| operator.simulation.config.regions[process] == region);
            let members = trial.select(members, validator_count);
            let last = *members.last().unwrap();
            for &process in &members {
                assert_eq!(operator.drain_validator(process)?, Ok(()), "{process} of {members:?}");
                if stops && process != last {
                    operator.simulation.crash(process);
                }
            }
            trial.record_figure("refusals (ms)", operator.take_max_refusal_ms(), 0);
            operator.run_for(5 * SECOND)?;
            operator.simulation.undo_drain(last);
            operator.run_for(5 * SECOND)?;
            let mut aggregators = to_processes(get_diagnostics(&operator.simulation, 0).roles.aggregators);
            aggregators.retain(|process| members.contains(process));
            assert_eq!(aggregators, [last]);
            Ok(())
        });
    }
}

#[test]
fn drained_validator_has_saved_every_transaction_that_it_accepted() {
    run_trials(4, |trial| {
        let (mut operator, accepted_ids) = (start_operator(7, trial)?, Rc::new(RefCell::new(Vec::new())));
        let (process, sink) = (trial.rng.random_range(0..7), accepted_ids.clone());
        operator.apply_conditions = Box::new(move |simulation| {
            let transaction = simulation.create_transaction(250, 60_000);
            if simulation.submit(process, &transaction) == Some(Ok(())) {
                sink.borrow_mut().push(transaction.compute_id());
            }
        });
        assert_eq!(operator.drain_validator(process)?, Ok(()));
        assert!(accepted_ids.borrow().len() >= 1000, "it refused submissions during its trial");
        let saved_count = operator.simulation.get_height(process, Level::Saved).0 as usize;
        for block in &operator.simulation.get_chain()[..saved_count] {
            accepted_ids.borrow_mut().retain(|id| !block.transaction_ids.contains(id));
        }
        operator.run_for(SECOND)?;
        trial.record_figure("unsaved transactions", accepted_ids.borrow().len() as u64, 0);
        Ok(())
    });
}

#[test]
fn drained_validator_stays_silent_during_a_halt_which_an_undo_ends() {
    run_trials(4, |trial| {
        let (mut operator, processes) = (start_operator(4, trial)?, trial.select(0..4, 2));
        let (drained, crashed) = (processes[0], processes[1]);
        assert_eq!(operator.drain_validator(drained)?, Ok(()));
        let simulation = &mut operator.simulation;
        for process in 0..4 {
            let health = simulation.get_validator(process).unwrap().get_health();
            assert_eq!((&health.down_validators[..], health.quorum_margin), (&[to_index(drained)][..], 0));
        }
        let contributions = record_messages(simulation, move |sender, message| {
            use Message::*;
            let is_contribution = match message {
                Survey { step: SurveyStep::Answers { groups, .. }, .. } => !groups.is_empty(),
                _ => matches!(
                    message,
                    Vote { .. } | Votes(_) | Share { .. } | Certificate(_) | Stripes { .. } | Routed(_)
                ),
            };
            (sender == drained && is_contribution).then(|| format!("{message:?}"))
        });
        simulation.run_for(2 * SECOND)?;
        simulation.crash(crashed);
        simulation.run_for(20 * SECOND)?;
        assert_eq!(contributions.borrow().first(), None);
        assert_eq!(simulation.get_validator(drained).unwrap().get_health().drain, Some(DrainState::Drained));
        let other = list_others(simulation, &processes)[0];
        assert_eq!(operator.drain_validator(other)?, Err(DrainError::NoRecentBlock));

        operator.simulation.undo_drain(drained);
        let running = list_others(&operator.simulation, &[crashed]);
        let resume_us = wait_until_ready(&mut operator.simulation, &running, 30 * SECOND)?;
        trial.record_figure("until ready (ms)", resume_us / MILLISECOND, 10_000);
        Ok(())
    });
}

#[test]
fn repeated_drain_runs_a_new_trial_whose_failure_ends_a_halt() {
    for validator_count in [4, 7] {
        run_trials(2, |trial| {
            let mut operator = start_operator(validator_count, trial)?;
            let processes = trial.select(0..validator_count, get_fault_bound(validator_count) + 1);
            let (drained, crashed) = (processes[0], &processes[1..]);
            assert_eq!(operator.drain_validator(drained)?, Ok(()));
            operator.run_for(30 * SECOND)?;
            operator.simulation.start_drain(drained);
            operator.run_for(10 * SECOND)?;
            let health = operator.simulation.get_validator(drained).unwrap().get_health();
            assert_eq!(
                (health.drain, health.not_ready_reason),
                (Some(DrainState::Draining), Some(NotReadyReason::Drained))
            );
            assert_eq!(operator.wait_for_results(&[drained])?, [Ok(())]);

            crashed.iter().for_each(|&process| operator.simulation.crash(process));
            operator.run_for(15 * SECOND)?;
            assert_eq!(operator.drain_validator(drained)?, Err(DrainError::NoRecentBlock));
            let running = list_others(&operator.simulation, crashed);
            let resume_us = wait_until_ready(&mut operator.simulation, &running, 30 * SECOND)?;
            trial.record_figure("until ready (ms)", resume_us / MILLISECOND, 10_000);
            Ok(())
        });
    }
}

#[test]
fn validators_drain_with_short_and_long_block_intervals() -> TestResult {
    for block_interval_ms in [100, 2000, 20_000] {
        let mut simulation = tiercert_sim::Simulation::new(Config { block_interval_ms, ..Config::new(7) });
        wait_until_ready(&mut simulation, &Vec::from_iter(0..7), 100 * SECOND)?;
        simulation.run_for(5 * SECOND)?;
        let mut operator = Operator::new(simulation);
        for (process, is_spare) in [(0, true), (6, true), (3, false)] {
            let result = operator.drain_validator(process)?;
            assert_eq!(result.is_ok(), is_spare, "block_interval_ms {block_interval_ms}: {result:?}");
        }
        operator.run_for(5 * SECOND + 2 * block_interval_ms * MILLISECOND)?;
        assert_eq!(operator.take_max_refusal_ms(), 0, "block_interval_ms {block_interval_ms}");
    }
    Ok(())
}

#[test]
fn new_epoch_fails_a_running_trial_and_leaves_a_drained_validator_silent() -> TestResult {
    let mut operator = Operator::new(start_cluster(Config::new(7))?);
    assert_eq!(operator.drain_validator(0)?, Ok(()));
    operator.simulation.start_drain(1);
    operator.run_for(5 * SECOND)?;
    let voters = record_messages(&mut operator.simulation, |sender, message| {
        matches!(message, Message::Vote { .. }).then_some(sender)
    });
    operator.simulation.start_change(&Vec::from_iter(0..7), Parameters::default());
    assert_eq!(operator.wait_for_results(&[0, 1])?, [Ok(()), Err(DrainError::EpochEnded)]);
    operator.run_for(5 * SECOND)?;
    assert_eq!([0, 1].map(|process| voters.borrow().contains(&process)), [false, true]);
    Ok(())
}
