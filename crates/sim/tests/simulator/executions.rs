//! The certification of an application's results. The checker judges every final block by P6.

use std::collections::HashSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::{ApplicationReport, Hop, Input, Message};
use tiercert_sim::{
    ApplicationBehavior, Config, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation, Tactics,
    Violation,
};
use tiercert_types::{
    ApplicationCounters, ClientId, DrainError, Execution, ExecutionVote, Hash, Level, Parameters, Refusal,
};

use crate::{drain_operator::Operator, support::*};

const INITIAL_HEIGHT: u64 = 100;

fn start_with_application(config: Config) -> Result<Simulation, Violation> {
    start_cluster(Config { initial_app_height: Some(INITIAL_HEIGHT), ..config })
}

fn get_counters(simulation: &Simulation) -> ApplicationCounters {
    simulation.get_application_counters().unwrap()
}

fn restart_applications(
    simulation: &mut Simulation,
    processes: impl IntoIterator<Item = ProcessId>,
    behavior: ApplicationBehavior,
) {
    processes.into_iter().for_each(|process| simulation.restart_application(process, behavior));
}

pub fn stop_applications(simulation: &mut Simulation, processes: impl IntoIterator<Item = ProcessId>) {
    restart_applications(
        simulation,
        processes,
        ApplicationBehavior { is_running: false, ..Default::default() },
    );
}

/// Waits until a block that is not yet ordered has a certified result.
fn wait_for_new_result(simulation: &mut Simulation, timeout_us: u64) -> TestResult {
    let app_height = get_counters(simulation).app_height;
    let is_certified = |simulation: &Simulation| get_counters(simulation).certified_app_height > app_height;
    simulation.wait_until("a new result is certified", timeout_us, is_certified).map(drop)
}

/// Runs for 10 s, in which every slot must become full as quickly as without an application.
fn assert_finality_is_prompt(simulation: &mut Simulation) -> TestResult {
    let measure = |simulation: &mut Simulation| {
        let (start_us, observers) = (simulation.get_time_us(), simulation.list_members());
        simulation.run_for(10 * SECOND)?;
        measure_past_rounds(simulation, &observers, Level::Full, start_us)
    };
    let baseline =
        measure(&mut start_cluster(Config { initial_app_height: None, ..simulation.config.clone() })?)?;
    let rounds = measure(simulation)?;
    assert!(
        rounds.missed_slot_count == 0 && rounds.max_latency_ms <= baseline.max_latency_ms + 10,
        "{rounds:?}, without an application {baseline:?}"
    );
    Ok(())
}

fn submit_transaction(simulation: &mut Simulation, process: ProcessId) -> Result<(), Refusal> {
    let transaction = simulation.create_transaction(100, 60_000);
    simulation.submit(process, &transaction).unwrap()
}

#[test]
fn second_block_after_a_block_certifies_its_results() -> TestResult {
    let bls_config = Config { uses_bls: true, ..Config::new(4) };
    for config in [bls_config, Config::new(40), Config::new(120).with_hosts(10, 8)] {
        let mut simulation = start_with_application(config)?;
        simulation.run_for(2 * SECOND)?;
        let first_index = simulation.get_chain().len();
        assert_finality_is_prompt(&mut simulation)?;
        for block in &simulation.get_chain()[first_index..] {
            let counters = block.commitments.application.unwrap();
            assert!(counters.get_uncertified_count() <= 2, "{:?} has {counters:?}", block.header);
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn chain_without_an_application_sends_no_execution_vote() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let votes = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::ExecutionVotes { .. }).then_some(())
    });
    simulation.run_for(5 * SECOND)?;
    assert!(votes.borrow().is_empty() && simulation.get_application_counters().is_none());
    simulation.finish()
}

#[test]
fn dead_and_diverging_minority_refuses_submissions_and_delays_nothing() -> TestResult {
    let mut simulation = start_with_application(Config::new(7))?;
    stop_applications(&mut simulation, [0]);
    simulation.restart_application(1, ApplicationBehavior { version: 1, ..Default::default() });
    assert_finality_is_prompt(&mut simulation)?;
    assert!(get_counters(&simulation).get_uncertified_count() <= 2);
    assert!(simulation.iter_certified_executions().all(|execution| execution.app_hash[..] == [0]));
    let outcomes = [0, 1, 2].map(|process| submit_transaction(&mut simulation, process));
    assert_eq!(outcomes, [Err(Refusal::Syncing), Err(Refusal::Syncing), Ok(())]);
    simulation.finish()
}

#[test]
fn without_t_equal_results_empty_blocks_continue_until_the_applications_are_repaired() -> TestResult {
    let diverging = ApplicationBehavior { version: 1, ..Default::default() };
    let dead = ApplicationBehavior { is_running: false, ..Default::default() };
    for (validator_count, behavior) in [(4, diverging), (7, dead), (46, diverging)] {
        let mut simulation = start_with_application(Config::new(validator_count))?;
        let faulty = (0..validator_count).step_by(2);
        restart_applications(&mut simulation, faulty.clone(), behavior);
        let mut accepted_ids = Vec::new();
        for _ in 0..60 {
            let transaction = simulation.create_transaction(100, 60_000);
            if simulation.submit(1, &transaction) == Some(Ok(())) {
                accepted_ids.push(transaction.compute_id());
            }
            simulation.run_for(100 * MILLISECOND)?;
        }
        assert_finality_is_prompt(&mut simulation)?;
        assert_eq!(get_counters(&simulation).get_uncertified_count(), 8);
        assert_eq!(submit_transaction(&mut simulation, 1), Err(Refusal::Overloaded));

        restart_applications(&mut simulation, faulty, ApplicationBehavior::default());
        wait_for_new_result(&mut simulation, 4 * SECOND)?;
        assert_eq!(submit_transaction(&mut simulation, 1), Ok(()));
        simulation.wait_until("the accepted transactions are final", 2 * SECOND, |simulation| {
            accepted_ids.iter().all(|id| simulation.is_included(id))
        })?;
        simulation.finish()?;
    }
    Ok(())
}

/// Applications that differ at one height and are repaired there can leave a certificate for the next one.
#[test]
fn certificate_that_continues_an_abandoned_result_does_not_block_the_repaired_one() -> TestResult {
    let mut simulation = start_with_application(Config::new(4))?;
    stop_applications(&mut simulation, 0..4);
    simulation.run_for(6 * SECOND)?;
    let last = simulation.iter_certified_executions().last().unwrap().clone();
    let execution = Execution { app_height: last.app_height + 2, ..last };
    let votes = vec![ExecutionVote { previous_hash: Hash::default(), execution }];
    let report = ApplicationReport { votes, ..Default::default() };
    (0..4).for_each(|process| simulation.inject_input(process, Input::Application(report.clone())));
    simulation.run_for(4 * SECOND)?;
    restart_applications(&mut simulation, 0..3, ApplicationBehavior::default());
    wait_for_new_result(&mut simulation, 4 * SECOND)?;
    simulation.finish()
}

#[test]
fn slow_applications_get_fewer_blocks_and_some_submissions_still_pass() -> TestResult {
    let mut simulation = start_with_application(Config::new(7))?;
    restart_applications(
        &mut simulation,
        0..7,
        ApplicationBehavior { execution_us: 2 * SECOND, ..Default::default() },
    );
    assert_finality_is_prompt(&mut simulation)?;
    let (app_height, mut outcomes) = (get_counters(&simulation).app_height, Vec::new());
    for _ in 0..200 {
        outcomes.push(submit_transaction(&mut simulation, 0));
        simulation.run_for(100 * MILLISECOND)?;
    }
    assert!((9..=11).contains(&(get_counters(&simulation).app_height - app_height)));
    assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(Refusal::Overloaded)), "{outcomes:?}");
    simulation.finish()
}

#[test]
fn collector_certifies_while_no_combiner_passes_execution_votes() -> TestResult {
    let mut simulation = start_with_application(Config::new(46))?;
    simulation.network.filter =
        Some(Box::new(|message| !matches!(message, Message::ExecutionVotes { hop: Hop::Shard, .. })));
    assert_finality_is_prompt(&mut simulation)?;
    wait_for_new_result(&mut simulation, 6 * SECOND)?;
    simulation.finish()
}

#[test]
fn byzantine_proposers_and_voters_get_no_false_result_certified() -> TestResult {
    for (validator_count, byzantine) in [(4, vec![1]), (43, Vec::from_iter((0..42).step_by(3)))] {
        let mut simulation = start_with_application(build_config(validator_count, &byzantine))?;
        let proposals = ProposalTactic::FalseExecutions;
        simulation.set_tactics(Tactics { proposals, forges_execution_votes: true, ..Tactics::default() });
        for execution_us in [10 * MILLISECOND, 1500 * MILLISECOND, 10 * MILLISECOND] {
            let behavior = ApplicationBehavior { execution_us, ..Default::default() };
            restart_applications(&mut simulation, 0..validator_count, behavior);
            simulation.run_for(if validator_count == 4 { 100 * SECOND } else { 10 * SECOND })?;
        }
        wait_for_new_result(&mut simulation, 15 * SECOND)?;
        assert_eq!(simulation.count_matching_executions(2), simulation.iter_certified_executions().count());
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn disjoint_set_certifies_the_results_that_the_old_set_left_pending() -> TestResult {
    let regions = (0..8).map(|node| node % 3).collect();
    let mut simulation = start_with_application(Config { regions, joiner_count: 4, ..Config::new(0) })?;
    stop_applications(&mut simulation, 0..2);
    simulation.run_for(6 * SECOND)?;
    assert_eq!(get_counters(&simulation).get_uncertified_count(), 8);
    simulation.start_change(&[4, 5, 6, 7], Parameters::default());
    simulation.wait_until("the next epoch begins", 15 * SECOND, |simulation| simulation.get_epoch() == 1)?;
    wait_for_new_result(&mut simulation, 6 * SECOND)?;
    simulation.finish()
}

/// No application reports anything new at the handover, since all have executed the 8 pending blocks.
#[test]
fn remaining_validators_sign_their_pending_results_again_in_the_next_epoch() -> TestResult {
    let regions = (0..7).map(|node| node % 3).collect();
    let mut simulation = start_with_application(Config { regions, joiner_count: 3, ..Config::new(0) })?;
    stop_applications(&mut simulation, 0..2);
    simulation.run_for(6 * SECOND)?;
    simulation.start_change(&[6, 5, 4, 3, 2, 1, 0], Parameters::default());
    simulation.wait_until("the next epoch begins", 15 * SECOND, |simulation| simulation.get_epoch() == 1)?;
    wait_for_new_result(&mut simulation, 6 * SECOND)?;
    simulation.finish()
}

#[test]
fn certification_resumes_after_random_restarts_of_validators_and_applications() -> TestResult {
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = start_with_application(Config { seed, ..build_config(7, &[3]) })?;
        simulation.set_tactics(Tactics { proposals: ProposalTactic::Variants, ..Tactics::default() });
        for _ in 0..30 {
            let process = rng.random_range(0..7);
            match rng.random_range(0..8) {
                0 => restart_processes(&mut simulation, &Vec::from_iter(0..7)),
                1 => simulation.crash(process),
                2 => simulation.partition(&[process, (process + 1) % 7], rng.random(), 2 * SECOND),
                3 | 4 => (0..7).for_each(|process| simulation.start(process)),
                _ => {
                    let behavior = ApplicationBehavior {
                        is_running: rng.random_bool(0.8),
                        execution_us: rng.random_range(1..800) * MILLISECOND,
                        version: rng.random_bool(0.3).into(),
                        ..Default::default()
                    };
                    simulation.restart_application(process, behavior);
                }
            }
            simulation.run_for(rng.random_range(0..3 * SECOND))?;
        }
        (0..7).for_each(|process| simulation.start(process));
        // The second restart repairs an application that a certificate in flight has shown to differ.
        for _ in 0..2 {
            restart_applications(&mut simulation, 0..7, ApplicationBehavior::default());
            simulation.run_for(10 * SECOND)?;
        }
        wait_for_new_result(&mut simulation, 10 * SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn drain_fails_without_a_refusal_if_results_need_the_validator() -> TestResult {
    let diverging = ApplicationBehavior { version: 1, ..Default::default() };
    let dead = ApplicationBehavior { is_running: false, ..Default::default() };
    for (validator_count, faulty_count, behavior) in [(4, 1, dead), (7, 2, diverging), (43, 14, dead)] {
        let mut operator = Operator::new(start_with_application(Config::new(validator_count))?);
        restart_applications(&mut operator.simulation, 0..faulty_count, behavior);
        operator.run_for(5 * SECOND)?;
        let needed = validator_count - 1;
        operator.apply_conditions = Box::new(move |simulation| {
            assert_eq!(submit_transaction(simulation, needed - 1), Ok(()), "{validator_count} validators")
        });
        assert!(matches!(operator.drain_validator(needed)?, Err(DrainError::ResultsOverdue { .. })));
        operator.run_for(5 * SECOND)?;
        assert_eq!(operator.drain_validator(0)?, Ok(()));
        operator.simulation.finish()?;
    }
    Ok(())
}

#[test]
fn drain_sees_overdue_results_at_long_block_intervals() -> TestResult {
    for block_interval_ms in [5000, 20_000] {
        let config = Config { block_interval_ms, initial_app_height: Some(INITIAL_HEIGHT), ..Config::new(4) };
        let mut simulation = Simulation::new(config);
        wait_until_ready(&mut simulation, &[0, 1, 2, 3], 100 * SECOND)?;
        let mut operator = Operator::new(simulation);
        let dead = ApplicationBehavior { is_running: false, ..Default::default() };
        restart_applications(&mut operator.simulation, 0..1, dead);
        operator.run_for(2 * block_interval_ms * MILLISECOND)?;
        assert!(matches!(operator.drain_validator(3)?, Err(DrainError::ResultsOverdue { .. })));
        operator.simulation.finish()?;
    }
    Ok(())
}

#[test]
fn quorum_margin_counts_only_validators_whose_application_is_ready() -> TestResult {
    let mut simulation = start_with_application(Config::new(7))?;
    for stopped_count in [1, 2, 3, 0] {
        restart_applications(&mut simulation, 0..7, ApplicationBehavior::default());
        stop_applications(&mut simulation, 0..stopped_count);
        simulation.run_for(10 * SECOND)?;
        for process in 0..7 {
            let health = simulation.get_validator(process).unwrap().get_health();
            let down_processes = Vec::from_iter(health.down_validators.iter().map(|index| index.as_usize()));
            assert_eq!(down_processes, Vec::from_iter(0..stopped_count));
            assert_eq!((health.quorum_margin, health.not_ready_reason), (2 - stopped_count as i64, None));
        }
    }
    simulation.finish()
}

/// One client at each of `entries` offers `rate` transactions of 100 bytes a second, and from `settling_s` on a light
/// client one a second.
/// Returns the accepted ids of each of the former, all of which become final within 10 s of the end.
fn apply_overload(
    simulation: &mut Simulation,
    entries: &[ProcessId],
    rate: u64,
    (settling_s, duration_s): (u64, u64),
) -> Result<Vec<Vec<Hash>>, Violation> {
    let (mut accepted_ids, mut light_ids) = (vec![Vec::new(); entries.len()], Vec::new());
    for number in 0..rate * duration_s {
        for (&entry, ids) in entries.iter().zip(&mut accepted_ids) {
            let transaction = simulation.create_transaction(100, 60_000);
            match simulation.submit(entry, &transaction).unwrap() {
                Ok(()) => ids.push(transaction.compute_id()),
                Err(refusal) => assert_eq!(refusal, Refusal::Overloaded),
            }
        }
        if number % rate == 0 && number / rate >= settling_s {
            let transaction = simulation.create_transaction(100, 60_000);
            assert_eq!(simulation.submit_as(ClientId(1 + number), entries[0], &transaction), Some(Ok(())));
            light_ids.push(transaction.compute_id());
        }
        simulation.run_for(SECOND / rate)?;
    }
    let is_refused = |simulation: &Simulation, entry, id| {
        simulation.find_late_refusal(entry, id) == Some(Refusal::Overloaded)
    };
    simulation.wait_until("the accepted transactions are final", 10 * SECOND, |simulation| {
        let mut submitted = entries
            .iter()
            .zip(&accepted_ids)
            .flat_map(|(&entry, ids)| ids.iter().map(move |&id| (entry, id)));
        submitted.all(|(entry, id)| simulation.is_included(&id) || is_refused(simulation, entry, id))
            && light_ids.iter().all(|id| simulation.is_included(id))
    })?;
    for (&entry, ids) in entries.iter().zip(&mut accepted_ids) {
        assert!(ids.iter().all(|&id| is_refused(simulation, entry, id) != simulation.is_included(&id)));
        ids.retain(|&id| !is_refused(simulation, entry, id));
    }
    Ok(accepted_ids)
}

fn list_transaction_counts(simulation: &Simulation, first_index: usize) -> Vec<u32> {
    simulation.get_chain()[first_index..].iter().map(|block| block.header.transaction_count).collect()
}

#[track_caller]
fn assert_order(simulation: &Simulation, expected: &[Hash]) {
    let included = simulation.get_chain().iter().flat_map(|block| &block.transaction_ids);
    let expected_ids = HashSet::<_>::from_iter(expected);
    assert!(included.filter(|id| expected_ids.contains(id)).eq(expected), "the order has changed");
}

#[test]
fn blocks_keep_to_max_block_gas_and_the_excess_is_refused() -> TestResult {
    let mut simulation = start_with_application(Config::new(13))?;
    let behavior = ApplicationBehavior { max_block_gas: Some(3050), ..Default::default() };
    restart_applications(&mut simulation, 0..13, behavior);
    simulation.run_for(SECOND)?;
    let first_index = simulation.get_chain().len();
    let accepted_ids = apply_overload(&mut simulation, &[0, 6, 12], 100, (0, 20))?;
    let counts = list_transaction_counts(&simulation, first_index);
    assert!(counts.iter().all(|&count| count <= 30) && counts[3..40] == [30; 37], "{counts:?}");
    for ids in accepted_ids {
        assert!((300..700).contains(&ids.len()), "an entry validator accepted {} transactions", ids.len());
        assert_order(&simulation, &ids);
    }
    simulation.finish()
}

#[test]
fn light_client_with_pending_transactions_is_accepted_beside_a_full_gas_backlog() -> TestResult {
    let mut simulation = start_with_application(Config::new(4))?;
    let behavior = ApplicationBehavior { max_block_gas: Some(20_000), ..Default::default() };
    restart_applications(&mut simulation, 0..4, behavior);
    simulation.run_for(SECOND)?;
    let (mut refusal_count, mut light_ids) = (0, Vec::new());
    for _ in 0..50 {
        for _ in 0..200 {
            let transaction = simulation.create_transaction(100, 60_000);
            refusal_count += usize::from(simulation.submit(0, &transaction).unwrap().is_err());
        }
        let transaction = simulation.create_transaction(100, 60_000);
        assert_eq!(simulation.submit_as(ClientId(1), 0, &transaction), Some(Ok(())));
        light_ids.push(transaction.compute_id());
        simulation.run_for(200 * MILLISECOND)?;
    }
    assert!(refusal_count > 1000, "the heavy client had {refusal_count} refusals");
    simulation.wait_until("the light client's transactions are final", 10 * SECOND, |simulation| {
        light_ids.iter().all(|id| simulation.is_included(id))
    })?;
    simulation.finish()
}

#[test]
fn overload_of_gas_or_execution_at_all_validators_neither_delays_nor_refuses_a_light_client() -> TestResult {
    for behavior in [
        ApplicationBehavior { max_block_gas: Some(10_000), ..Default::default() },
        ApplicationBehavior { transaction_us: 10 * MILLISECOND, ..Default::default() },
    ] {
        let mut simulation = start_with_application(Config::new(10))?;
        restart_applications(&mut simulation, 0..10, behavior);
        simulation.run_for(SECOND)?;
        let mut light_ids = Vec::new();
        for step in 0..40 {
            for entry in (0..2000).map(|index| index / 200) {
                let result = submit_transaction(&mut simulation, entry);
                assert!(matches!(result, Ok(()) | Err(Refusal::Overloaded)), "{result:?} in step {step}");
            }
            let transaction = simulation.create_transaction(100, 60_000);
            assert_eq!(
                simulation.submit_as(ClientId(1), step % 10, &transaction),
                Some(Ok(())),
                "step {step}"
            );
            light_ids.push(transaction.compute_id());
            simulation.run_for(500 * MILLISECOND)?;
            // After the first blocks, which measure the application, each is final within 5 s.
            if let Some(index) = step.checked_sub(10).filter(|&index| index >= 10) {
                assert!(simulation.is_included(&light_ids[index]), "the transaction of step {index} is late");
            }
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn first_burst_of_a_fast_application_is_accepted_and_final() -> TestResult {
    for (validator_count, count, block_interval_ms, lifetime_ms) in
        [(4, 1000, 500, 4000), (7, 2000, 500, 10_000), (4, 1000, 900, 7000), (4, 1000, 4000, 28_000)]
    {
        // The phase of the slot decides when the first block has measured the application.
        for phase in 0..4 {
            let config = Config { block_interval_ms, ..Config::new(validator_count) };
            let mut simulation =
                Simulation::new(Config { initial_app_height: Some(INITIAL_HEIGHT), ..config });
            simulation.run_for(4 * SECOND)?;
            let behavior = ApplicationBehavior { transaction_us: 20, ..Default::default() };
            restart_applications(&mut simulation, 0..validator_count, behavior);
            simulation.run_for((8 + phase) * block_interval_ms * MILLISECOND / 4)?;
            let case = format!("{validator_count} validators, {block_interval_ms} ms, phase {phase}");
            let mut ids = Vec::new();
            for entry in (0..validator_count * count).map(|index| index / count) {
                let transaction = simulation.create_transaction(144, lifetime_ms);
                assert_eq!(simulation.submit(entry, &transaction), Some(Ok(())), "{case}");
                ids.push(transaction.compute_id());
            }
            simulation.run_for(lifetime_ms * MILLISECOND)?;
            assert_eq!(ids.iter().filter(|id| !simulation.is_included(id)).count(), 0, "{case}");
            simulation.finish()?;
        }
    }
    Ok(())
}

#[test]
fn client_whose_transactions_take_a_block_of_gas_each_leaves_another_its_part() -> TestResult {
    let mut simulation = start_with_application(Config::new(4))?;
    let behavior = ApplicationBehavior { max_block_gas: Some(3000), ..Default::default() };
    restart_applications(&mut simulation, 0..4, behavior);
    simulation.run_for(SECOND)?;
    let mut small_ids = Vec::new();
    for _ in 0..200 {
        let [large, small] =
            [3000, 20].map(|payload_bytes| simulation.create_transaction(payload_bytes, 60_000));
        simulation.submit(0, &large);
        simulation.submit_as(ClientId(1), 0, &small);
        small_ids.push(small.compute_id());
        simulation.run_for(100 * MILLISECOND)?;
    }
    // The first ones alternate in the lane and take a block each, so that the backlog refuses a few.
    simulation.wait_until("the small transactions are final", 10 * SECOND, |simulation| {
        small_ids[100..].iter().all(|id| simulation.is_included(id))
    })?;
    simulation.finish()
}

#[test]
fn transaction_with_the_gas_of_a_whole_block_is_not_starved_by_other_lanes() -> TestResult {
    let mut simulation = start_with_application(Config::new(13))?;
    let behavior = ApplicationBehavior { max_block_gas: Some(3000), ..Default::default() };
    restart_applications(&mut simulation, 0..13, behavior);
    simulation.run_for(SECOND)?;
    let large = simulation.create_transaction(3000, 60_000);
    for number in 0..100 {
        assert_eq!(submit_transaction(&mut simulation, 0), Ok(()));
        if number == 30 {
            assert_eq!(simulation.submit(11, &large), Some(Ok(())));
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    assert!(simulation.is_included(&large.compute_id()));
    simulation.finish()
}

#[test]
fn blocks_keep_to_what_the_application_executes_in_400_ms_and_the_excess_is_refused() -> TestResult {
    let mut simulation = start_with_application(Config::new(13))?;
    for (transaction_us, expected_count) in [(4 * MILLISECOND, 97), (2 * MILLISECOND, 195)] {
        restart_applications(
            &mut simulation,
            0..13,
            ApplicationBehavior { transaction_us, ..Default::default() },
        );
        let first_index = simulation.get_chain().len();
        // The blocks before the first two slow ones fill the backlog, which refuses everyone.
        let accepted_ids = apply_overload(&mut simulation, &[0, 6, 12], 200, (15, 30))?;
        let counts = list_transaction_counts(&simulation, first_index);
        let expected_counts = expected_count - 2..=expected_count + 2;
        assert!(counts[30..58].iter().all(|count| expected_counts.contains(count)), "{counts:?}");
        let counters = simulation.get_chain()[first_index + 57].commitments.application.unwrap();
        assert!(counters.get_uncertified_count() <= 3, "{counters:?}");
        assert!(accepted_ids.iter().all(|ids| ids.len() < 5000));
    }
    simulation.finish()
}

#[test]
fn neither_slow_empty_blocks_nor_one_slow_block_limit_the_transactions() -> TestResult {
    let mut simulation = start_with_application(Config::new(4))?;
    let mut behavior = ApplicationBehavior { execution_us: 450 * MILLISECOND, ..Default::default() };
    restart_applications(&mut simulation, 0..4, behavior);
    simulation.run_for(2 * SECOND)?;
    assert_eq!(apply_overload(&mut simulation, &[0], 500, (0, 10))?[0].len(), 5000);
    for execution_us in [10, 2000, 10].map(|time_ms| time_ms * MILLISECOND) {
        behavior.execution_us = 10 * MILLISECOND;
        behavior.transaction_us = execution_us / 4;
        restart_applications(&mut simulation, 0..4, behavior);
        (0..4).for_each(|_| assert_eq!(submit_transaction(&mut simulation, 0), Ok(())));
        simulation.run_for(5 * SECOND)?;
    }
    restart_applications(&mut simulation, 0..4, ApplicationBehavior::default());
    assert_eq!(apply_overload(&mut simulation, &[0], 2000, (0, 2))?[0].len(), 4000);
    simulation.finish()
}

/// Every validator but the sender's own fails once, so each role on the path of its transactions does.
#[test]
fn nonces_of_a_sender_keep_their_order_through_every_failover_and_a_change_of_the_set() -> TestResult {
    let regions = (0..10).map(|node| node % 3).collect();
    let mut simulation = start_with_application(Config { regions, joiner_count: 3, ..Config::new(0) })?;
    let mut accepted_ids = Vec::new();
    let mut submit_for = |simulation: &mut Simulation, duration_us: u64| -> TestResult {
        for _ in 0..duration_us / (10 * MILLISECOND) {
            let transaction = simulation.create_transaction(100, 60_000);
            if simulation.submit(0, &transaction) == Some(Ok(())) {
                accepted_ids.push(transaction.compute_id());
            }
            simulation.run_for(10 * MILLISECOND)?;
        }
        Ok(())
    };
    for process in 1..7 {
        if process % 2 == 0 {
            simulation.crash(process)
        } else {
            simulation.pause(process)
        }
        submit_for(&mut simulation, 4 * SECOND)?;
        simulation.start(process);
        simulation.resume(process);
        submit_for(&mut simulation, 2 * SECOND)?;
    }
    simulation.start_change(&[9, 8, 7, 3, 2, 1, 0], Parameters::default());
    submit_for(&mut simulation, 15 * SECOND)?;
    simulation.run_for(5 * SECOND)?;
    assert!(simulation.get_epoch() == 1 && accepted_ids.len() > 4500, "{} were accepted", accepted_ids.len());
    assert_order(&simulation, &accepted_ids);
    simulation.finish()
}
