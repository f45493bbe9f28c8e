//! The order of a client's transactions across long outages, and after a resend.

use std::collections::HashMap;

use rand::RngExt;
use tiercert_sim::{ApplicationBehavior, Config, MILLISECOND, ProcessId, SECOND, Simulation};
use tiercert_types::{ClientId, Hash, Transaction};

use crate::{load::*, support::*, trials::run_trials};

const VALIDATOR_COUNT: usize = 13;
const INTERVAL_US: u64 = 10 * MILLISECOND;

/// Submits to random validators, and appends what they accept or defer to `submissions`.
fn submit_transactions(
    run: &mut Run,
    submissions: &mut Vec<(ProcessId, Hash)>,
    payload_bytes: usize,
    duration_us: u64,
) -> TestResult {
    for _ in 0..duration_us / INTERVAL_US {
        let entry = run.trial.rng.random_range(0..VALIDATOR_COUNT);
        let mut payload = vec![0; payload_bytes];
        payload[..8].copy_from_slice(&run.trial.rng.random::<u64>().to_be_bytes());
        let transaction =
            Transaction { payload: payload.into(), ..run.simulation.create_transaction(0, 115_000) };
        if run.simulation.submit(entry, &transaction) == Some(Ok(())) {
            submissions.push((entry, transaction.compute_id()));
        }
        run.simulation.run_for(INTERVAL_US)?;
    }
    Ok(())
}

fn list_final_ids(simulation: &Simulation) -> Vec<Hash> {
    simulation.get_chain().iter().flat_map(|block| block.transaction_ids.clone()).collect()
}

/// Requires that all accepted `submissions` become final, those of each entry validator in their order.
fn check_order(mut run: Run, mut submissions: Vec<(ProcessId, Hash)>) -> TestResult {
    run.simulation.run_for(20 * SECOND)?;
    let positions: HashMap<_, _> = list_final_ids(&run.simulation).into_iter().zip(0usize..).collect();
    submissions.retain(|&(entry, id)| run.simulation.find_late_refusal(entry, id).is_none());
    assert!(submissions.len() >= 50, "only {} transactions were accepted", submissions.len());
    let (mut last_positions, mut inversion_count) = (HashMap::new(), 0);
    for (entry, id) in &submissions {
        let position = *positions.get(id).expect("each accepted transaction is final");
        inversion_count += u64::from(last_positions.insert(entry, position) > Some(position));
    }
    run.trial.record_figure("transactions that overtook an earlier one", inversion_count, 0);
    run.simulation.finish()
}

/// The halt outlasts `MAX_BATCH_AGE_US`, and begins while the lanes have open batches.
#[test]
fn transactions_of_a_client_keep_their_order_across_a_long_halt() {
    run_trials(4, |trial| {
        let mut config = build_config(VALIDATOR_COUNT, &[]);
        config.parameters.max_block_bytes = 192 << 10;
        let (mut run, mut submissions) = (Run::start(trial, config, None)?, Vec::new());
        submit_transactions(&mut run, &mut submissions, 20_000, 4 * SECOND)?;
        let group = run.trial.select(0..VALIDATOR_COUNT, 5);
        run.simulation.partition(&group, false, 35 * SECOND);
        submit_transactions(&mut run, &mut submissions, 20_000, 35 * SECOND)?;
        submit_transactions(&mut run, &mut submissions, 250, 6 * SECOND)?;
        check_order(run, submissions)
    });
}

/// The region has open batches that nobody has received, and the others keep finalizing.
#[test]
fn transactions_of_a_client_keep_their_order_after_their_region_was_cut_off() {
    run_trials(4, |trial| {
        let mut config = build_config(VALIDATOR_COUNT, &[]);
        config.delays_ms = vec![vec![1; 3]; 3];
        let (mut run, mut submissions) = (Run::start(trial, config, None)?, Vec::new());
        submit_transactions(&mut run, &mut submissions, 20_000, 4 * SECOND)?;
        run.simulation.partition(&Vec::from_iter(9..VALIDATOR_COUNT), false, 35 * SECOND);
        submit_transactions(&mut run, &mut submissions, 20_000, 4 * SECOND)?;
        run.simulation.run_for(31 * SECOND)?;
        check_order(run, submissions)
    });
}

/// Fewer than t applications run, so the final blocks are empty while the lanes are full.
#[test]
fn transactions_of_a_client_keep_their_order_after_40_s_of_empty_blocks() {
    run_trials(4, |trial| {
        let mut config = Config { initial_app_height: Some(1), ..build_config(VALIDATOR_COUNT, &[]) };
        config.parameters.max_block_bytes = 128 << 10;
        let (mut run, mut submissions) = (Run::start(trial, config, None)?, Vec::new());
        let group = run.trial.select(0..VALIDATOR_COUNT, 5);
        for (is_running, load_s, idle_s) in [(true, 3, 0), (false, 10, 30), (true, 3, 0)] {
            let behavior = ApplicationBehavior { is_running, ..ApplicationBehavior::default() };
            group.iter().for_each(|&process| run.simulation.restart_application(process, behavior));
            submit_transactions(&mut run, &mut submissions, 4000, load_s * SECOND)?;
            run.simulation.run_for(idle_s * SECOND)?;
        }
        check_order(run, submissions)
    });
}

#[test]
fn transactions_keep_their_order_when_a_second_address_resends_them() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let transactions = Vec::from_iter((0..25).map(|_| simulation.create_transaction(100, LIFETIME_MS)));
    for (client, count) in [(1, 20), (2, 25)] {
        for transaction in &transactions[..count] {
            assert_eq!(simulation.submit_as(ClientId(client), 0, transaction), Some(Ok(())));
        }
    }
    simulation.run_for(3 * SECOND)?;
    assert_eq!(list_final_ids(&simulation), Vec::from_iter(transactions.iter().map(Transaction::compute_id)));
    simulation.finish()
}

#[test]
fn copy_is_refused_once_the_pool_cannot_record_its_sender() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let transaction = simulation.create_transaction(100, LIFETIME_MS);
    let mut submit_copy = |client| simulation.submit_as(ClientId(client), 0, &transaction);
    let accepted_count = (1..20_000).take_while(|&client| submit_copy(client) == Some(Ok(()))).count();
    assert_eq!(accepted_count, 8 + 16_384);
    assert_eq!([1, 20_000].map(submit_copy), [Some(Ok(())), Some(Err(tiercert_types::Refusal::Overloaded))]);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(list_final_ids(&simulation), [transaction.compute_id()]);
    simulation.finish()
}

/// The proposer seals 6 s after its slot. Its block may then hold the second transaction, but not the first.
#[test]
fn transaction_that_a_late_block_may_not_hold_is_not_overtaken() -> TestResult {
    let mut config = Config { block_interval_ms: 20_000, ..Config::new(4) };
    config.parameters.max_delay_ms = 1000;
    let mut simulation = Simulation::new(config);
    simulation.run_for(59_700 * MILLISECOND)?;
    let mut ids = Vec::new();
    for paused in [[0, 1], [2, 3], [0, 2]] {
        paused.iter().for_each(|&process| simulation.pause(process));
        simulation.run_for(5800 * MILLISECOND)?;
        let entry = list_others(&simulation, &paused)[0];
        for lifetime_ms in [119_900, 60_000] {
            let transaction = simulation.create_transaction(100, lifetime_ms);
            assert_eq!(simulation.submit(entry, &transaction), Some(Ok(())));
            ids.push(transaction.compute_id());
        }
        simulation.run_for(500 * MILLISECOND)?;
        paused.iter().for_each(|&process| simulation.resume(process));
        simulation.run_for(53_700 * MILLISECOND)?;
    }
    assert_eq!(list_final_ids(&simulation), ids);
    simulation.finish()
}
