//! Every setting that the genesis allows works.

use tiercert_sim::{Config, DiskFault, MILLISECOND, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Level, MAX_SUBMISSION_EXPIRY_MS, Parameters};

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];
const LOWERED_BLOCK_BYTES: usize = 128 << 10;

/// Submits 1.2 MB to the next proposer.
fn submit_large_block(simulation: &mut Simulation) -> TestResult {
    submit_to_proposer(simulation, 20)
}

fn submit_to_proposer(simulation: &mut Simulation, transaction_count: usize) -> TestResult {
    simulation.run_for(400 * MILLISECOND)?;
    let proposer = to_processes(get_diagnostics(simulation, 1).roles.proposers)[0];
    for _ in 0..transaction_count {
        let transaction = simulation.create_transaction(60_000, 60_000);
        assert_eq!(simulation.submit(proposer, &transaction), Some(Ok(())));
    }
    simulation.run_for(2600 * MILLISECOND)
}

fn has_large_block(simulation: &Simulation) -> bool {
    simulation.get_chain().iter().any(|block| block.body.len() > 4 * LOWERED_BLOCK_BYTES)
}

fn lower_max_block_bytes(simulation: &mut Simulation) {
    simulation
        .change_parameters(Parameters { max_block_bytes: LOWERED_BLOCK_BYTES, ..Parameters::default() });
    simulation.network.drop_rules.clear();
}

#[test]
fn catch_up_passes_blocks_above_a_lowered_max_block_bytes() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    submit_large_block(&mut simulation)?;
    assert!(has_large_block(&simulation));
    lower_max_block_bytes(&mut simulation);
    simulation.replace_disk(0, DiskFault::Empty);
    restart_processes(&mut simulation, &ALL);
    simulation.wait_for_new_block(&ALL, Level::Saved, 20 * SECOND).map(drop)
}

/// In the second run, validator 0 has missed the block, and its vote is needed.
#[test]
fn prepared_block_above_a_lowered_max_block_bytes_becomes_final() -> TestResult {
    for running in [&ALL[..], &[0, 1, 2]] {
        let mut simulation = start_cluster(Config::new(4))?;
        // Smaller blocks first show that the network carries a large one.
        submit_to_proposer(&mut simulation, 8)?;
        drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::CommitVotes, Traffic::Shares]);
        if running.len() < 4 {
            drop_traffic(&mut simulation, &ALL, &[0], &[Traffic::Proposals, Traffic::Blocks]);
        }
        submit_large_block(&mut simulation)?;
        assert!(!has_large_block(&simulation));
        lower_max_block_bytes(&mut simulation);
        restart_processes(&mut simulation, running);
        simulation.wait_for_new_block(running, Level::Saved, 20 * SECOND)?;
        assert!(has_large_block(&simulation));
    }
    Ok(())
}

/// Submits 250-byte transactions at a rate that fills at most a third of each block, and at most 200 a second.
/// Every one must be accepted, and become final.
fn check_ordinary_load(config: Config) -> Result<(), Violation> {
    let interval_us = config.block_interval_ms * MILLISECOND;
    let view_us = interval_us + 8 * config.parameters.max_delay_ms * MILLISECOND;
    let step_us = (interval_us / 2000).max(5 * MILLISECOND);
    let mut simulation = Simulation::new(config);
    let all = list_others(&simulation, &[]);
    simulation.run_for(3 * SECOND)?;
    wait_until_ready(&mut simulation, &all, 5 * view_us)?;
    let (step_count, mut ids) = ((4 * interval_us).max(5 * SECOND) / step_us, Vec::new());
    for step in 0..step_count as usize {
        let transaction = simulation.create_transaction(250, MAX_SUBMISSION_EXPIRY_MS);
        assert_eq!(simulation.submit(step / 50 % 2, &transaction), Some(Ok(())), "submission {step}");
        ids.push(transaction.compute_id());
        simulation.run_for(step_us)?;
    }
    simulation.run_for(2 * view_us + SECOND)?;
    assert_eq!(
        ids.iter().filter(|id| !simulation.is_included(id)).count(),
        0,
        "transactions that are not final"
    );
    simulation.finish()
}

#[test]
fn ordinary_load_is_served_at_every_block_interval() -> TestResult {
    for block_interval_ms in [10, 100, 2000, 5000, 20_000, 60_000] {
        println!("block_interval_ms {block_interval_ms}");
        check_ordinary_load(Config { block_interval_ms, ..Config::new(7) })?;
    }
    Ok(())
}

#[test]
fn ordinary_load_is_served_at_every_max_delay() -> TestResult {
    for (max_delay_ms, delay_ms) in [(1, 0), (1000, 150), (10_000, 150)] {
        println!("max_delay_ms {max_delay_ms}");
        let parameters = Parameters { max_delay_ms, ..Parameters::default() };
        check_ordinary_load(Config { parameters, delays_ms: vec![vec![delay_ms; 3]; 3], ..Config::new(7) })?;
    }
    Ok(())
}

/// The links are as slow as `max_delay_ms` allows, so that a view takes several seconds.
#[test]
fn ordinary_load_is_served_on_slow_links() -> TestResult {
    for max_delay_ms in [1000, 10_000] {
        println!("max_delay_ms {max_delay_ms}");
        let parameters = Parameters { max_delay_ms, ..Parameters::default() };
        let build_row = |from| (0..3).map(|to| if from == to { 0 } else { max_delay_ms }).collect();
        check_ordinary_load(Config {
            parameters,
            delays_ms: (0..3).map(build_row).collect(),
            ..Config::new(7)
        })?;
    }
    Ok(())
}
