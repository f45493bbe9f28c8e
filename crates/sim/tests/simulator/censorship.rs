//! Faulty validators cannot keep the transactions of correct ones out of the chain.

use rand::RngExt;
use tiercert_consensus::compute_proposer_order;
use tiercert_sim::{Config, ProcessId, Property, ProposalTactic, SECOND, Simulation, Tactics, Traffic};
use tiercert_types::MAX_SUBMISSION_EXPIRY_MS;

use crate::{support::*, trials::run_trials};

const VALIDATOR_COUNT: usize = 40;

/// One of 40 validators uses `tactics`, from before its turn to propose.
fn check_inclusion(tactics: Tactics) -> TestResult {
    let mut config = Config::new(VALIDATOR_COUNT);
    config.parameters.max_block_bytes = 128 << 10;
    let attacker = to_processes(get_diagnostics(&start_cluster(config.clone())?, 0).roles.proposers)[2];
    let mut simulation = start_cluster(Config {
        parameters: config.parameters,
        ..build_config(VALIDATOR_COUNT, &[attacker])
    })?;
    simulation.set_tactics(tactics);
    simulation.run_for(4 * SECOND)?;
    let entries = list_others(&simulation, &[attacker]);
    for round in 1..=2 {
        simulation.require_inclusion(&entries)?;
        assert_eq!(count_transactions(&simulation), round * entries.len());
    }
    simulation.finish()
}

fn count_transactions(simulation: &Simulation) -> usize {
    simulation.get_chain().iter().map(|block| block.transaction_ids.len()).sum()
}

#[test]
fn transactions_are_forwarded_to_the_next_proposers() -> TestResult {
    check_inclusion(Tactics::default())
}

#[test]
fn transactions_that_no_block_may_hold_do_not_fill_the_pools() -> TestResult {
    check_inclusion(Tactics { fills_pools: true, ..Tactics::default() })
}

/// Three validators flood the lanes with tiny transactions, and propose empty blocks.
#[test]
fn transactions_that_no_block_may_hold_do_not_fill_the_lanes_of_blocks_of_64_kib() -> TestResult {
    for seed in 0..6 {
        let (validator_count, byzantine) = (11 + seed as usize % 2, [0, 1, 2]);
        let block_interval_ms = 250 << (seed / 2 % 2);
        let mut config = Config { seed, block_interval_ms, ..build_config(validator_count, &byzantine) };
        config.parameters.max_block_bytes = 64 << 10;
        let mut simulation = Simulation::new(config);
        simulation.run_for(3 * SECOND)?;
        let proposals = ProposalTactic::SteeredSchedule;
        simulation.set_tactics(Tactics { fills_pools: true, proposals, ..Tactics::default() });
        simulation.run_for(6 * SECOND)?;
        let entries = list_others(&simulation, &byzantine);
        (0..6).try_for_each(|_| simulation.require_inclusion(&entries))?;
    }
    Ok(())
}

/// An open batch of such tiny transactions takes six times its size in memory, and voters must still hold it.
#[test]
fn transactions_that_no_block_may_hold_do_not_fill_the_lanes_of_the_smallest_blocks() {
    run_trials(32, |trial| {
        let validator_count = trial.rng.random_range(4..=13);
        let byzantine = trial.select(0..validator_count, (validator_count - 1) / 3);
        let mut config = Config { seed: trial.rng.random(), ..build_config(validator_count, &byzantine) };
        (config.parameters.max_block_bytes, config.block_interval_ms) =
            (2048, 250 << trial.rng.random_range(0..2));
        let mut simulation = start_cluster(config)?;
        simulation.set_tactics(Tactics { fills_pools: true, ..Tactics::default() });
        simulation.run_for(4 * SECOND)?;
        let entries = list_others(&simulation, &byzantine);
        let has_missed = (0..4).any(|_| simulation.require_inclusion(&entries).is_err());
        trial.record_figure("runs that miss the bound on inclusion", has_missed.into(), 0);
        Ok(())
    });
}

#[test]
fn unvalidated_block_does_not_name_the_next_proposer() -> TestResult {
    check_inclusion(Tactics { proposals: ProposalTactic::ClaimedViews, ..Tactics::default() })
}

/// At this block interval, 100 validators take as long for a cycle of proposers as 2,000 do by default.
#[test]
fn faulty_proposers_cannot_keep_the_turn_until_a_transaction_expires() -> TestResult {
    let byzantine: Vec<ProcessId> = (0..99).step_by(3).collect();
    let mut simulation =
        Simulation::new(Config { block_interval_ms: 10_000, ..build_config(100, &byzantine) });
    simulation.set_tactics(Tactics { proposals: ProposalTactic::SteeredSchedule, ..Tactics::default() });
    simulation
        .wait_until("a cycle has ended", 1200 * SECOND, |simulation| simulation.get_chain().len() > 110)?;
    let correct =
        simulation.get_chain().iter().filter(|block| simulation.is_correct(block.header.proposer as usize));
    let slots: Vec<_> = correct.map(|block| block.header.slot).collect();
    let max_gap_ms = slots.windows(2).map(|pair| (pair[1] - pair[0]) * 10_000).max().unwrap();
    assert!(max_gap_ms < MAX_SUBMISSION_EXPIRY_MS, "{max_gap_ms} ms without a block of a correct proposer");
    simulation.finish()
}

#[test]
fn withholding_forwarders_do_not_delay_inclusion_with_blocks_every_2_s() {
    run_trials(24, |trial| {
        let byzantine = trial.select(0..13, 4);
        let config =
            Config { seed: trial.rng.random(), block_interval_ms: 2000, ..build_config(13, &byzantine) };
        let mut simulation = Simulation::new(config);
        let (all, correct) = (list_others(&simulation, &[]), list_others(&simulation, &byzantine));
        // That class includes the transactions, and no proposal or vote.
        drop_traffic(&mut simulation, &all, &byzantine, &[Traffic::Other]);
        simulation.run_for(trial.rng.random_range(20 * SECOND..22 * SECOND))?;
        let result = (0..4).try_for_each(|_| simulation.require_inclusion(&correct));
        let is_late = result.as_ref().is_err_and(|violation| violation.property == Property::Inclusion);
        trial.record_figure("late inclusions", is_late.into(), 0);
        if is_late { Ok(()) } else { result }
    });
}

/// Every slot begins with a Byzantine proposer, whose view is skipped at once. The next proposer seals in the same slot.
#[test]
fn proposer_after_a_rejected_block_gets_the_transactions() {
    run_trials(4, |trial| {
        let config = Config {
            seed: trial.rng.random(),
            block_interval_ms: 2000,
            regions: vec![0; 16],
            ..Config::new(16)
        };
        let chain_id = Simulation::new(config.clone()).get_genesis().chain_id;
        let order = compute_proposer_order(&chain_id, [&Vec::from_iter((0..16).map(to_index))].into_iter());
        let byzantine = Vec::from_iter(order.into_iter().step_by(2).take(5));
        let mut simulation = Simulation::new(Config { byzantine, ..config });
        simulation.set_tactics(Tactics { proposals: ProposalTactic::ClaimedViews, ..Tactics::default() });
        simulation.run_for(7 * SECOND)?;
        let correct = Vec::from_iter((0..16).filter(|&process| simulation.is_correct(process)));
        for _ in 0..16 {
            let first_index = simulation.get_chain().len();
            simulation.require_inclusion(&correct)?;
            let block_count = simulation.get_chain().len() - first_index;
            trial.record_figure("blocks until inclusion", block_count as u64, 2);
        }
        Ok(())
    });
}
