//! Outages that outlast every window and cap of the protocol.

use tiercert_sim::{Config, MILLISECOND, ProposalTactic, SECOND, Tactics, Traffic};
use tiercert_types::Level;

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];
const COMMIT_TRAFFIC: [Traffic; 2] = [Traffic::CommitVotes, Traffic::Shares];

/// The Byzantine validator casts prepare votes but no commit votes while a correct one is down, and then stops.
#[test]
fn commit_gap_of_any_length_heals() -> TestResult {
    for (gap_s, restarts_all) in [(10, false), (25, false), (25, true), (300, false), (300, true)] {
        let mut simulation = start_cluster(build_config(4, &[3]))?;
        drop_traffic(&mut simulation, &[3], &ALL, &COMMIT_TRAFFIC);
        drop_traffic(&mut simulation, &ALL, &[3], &COMMIT_TRAFFIC);
        simulation.crash(0);
        simulation.run_for(SECOND)?;
        let block_count = simulation.get_chain().len();
        simulation.run_for(gap_s * SECOND)?;
        assert_eq!(simulation.get_chain().len(), block_count);
        simulation.start(0);
        simulation.pause(3);
        simulation.network.drop_rules.clear();
        if restarts_all {
            restart_processes(&mut simulation, &[0, 1, 2]);
        }
        simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 60 * SECOND)?;
    }
    Ok(())
}

/// No validator is faulty. Syncs outlast the view timeouts for an hour, and then become fast again.
#[test]
fn slow_disks_cause_no_permanent_halt() -> TestResult {
    for seed in 0..2 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(4) })?;
        simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 30 * SECOND);
        simulation.run_for(3600 * SECOND)?;
        simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 4 * MILLISECOND);
        simulation.wait_for_new_block(&ALL, Level::Saved, 120 * SECOND)?;
    }
    Ok(())
}

#[test]
fn hundreds_of_skipped_views_heal() -> TestResult {
    check_skipped_views(300)
}

#[test]
#[ignore = "takes minutes"]
fn thousands_of_skipped_views_heal() -> TestResult {
    check_skipped_views(4500)
}

/// Validator 0 misses all of the skipped views, and its vote is needed afterwards.
fn check_skipped_views(view_count: u64) -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Proposals]);
    simulation.crash(0);
    while get_diagnostics(&simulation, 1).roles.view < view_count {
        assert!(simulation.get_time_us() < view_count * 15 * SECOND, "{}", simulation.describe_processes());
        simulation.run_for(20 * SECOND)?;
    }
    simulation.start(0);
    simulation.crash(3);
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 120 * SECOND).map(drop)
}

#[test]
fn long_loss_of_each_message_type_heals() -> TestResult {
    for traffic in Traffic::ALL {
        for recipients in [&ALL[..], &[0, 1]] {
            println!("{traffic:?} to {recipients:?}");
            let mut simulation = start_cluster(Config::new(4))?;
            simulation.drop_traffic(&ALL, recipients, &[traffic], 60 * SECOND);
            simulation.run_for(60 * SECOND)?;
            simulation.crash(3);
            simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 60 * SECOND)?;
        }
    }
    Ok(())
}

/// One validator is down. The Byzantine one proposes valid, full blocks, and casts skip votes but no prepare votes.
#[test]
fn blocks_of_skipped_views_pin_no_memory() -> TestResult {
    let mut config = build_config(4, &[3]);
    let max_block_bytes = 256 << 10;
    config.parameters.max_block_bytes = max_block_bytes;
    let mut simulation = start_cluster(config)?;
    simulation.crash(2);
    simulation.set_tactics(Tactics { proposals: ProposalTactic::FullBlock, ..Tactics::default() });
    drop_traffic(&mut simulation, &[3], &ALL, &[Traffic::PrepareVotes, Traffic::PrepareProofs]);
    drop_traffic(&mut simulation, &ALL, &[3], &[Traffic::PrepareVotes]);
    simulation.run_for(3600 * SECOND)?;
    assert!(get_diagnostics(&simulation, 0).roles.view > 300, "{}", simulation.describe_processes());
    let peak_bytes = simulation.get_heap_usage(0).peak_bytes;
    assert!(peak_bytes < 16 * max_block_bytes, "process 0 held {peak_bytes} bytes");
    simulation.start(2);
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 120 * SECOND).map(drop)
}

#[test]
fn saved_height_survives_a_power_cut_without_a_quorum() {
    let mut simulation = start_cluster(Config::new(4)).unwrap();
    // A crash keeps the unsynced records at random.
    for _ in 0..20 {
        simulation.wait_for_new_block(&[0], Level::Saved, 30 * SECOND).unwrap();
        let saved_height = simulation.get_height(0, Level::Saved);
        (0..4).for_each(|process| simulation.crash(process));
        simulation.start(0);
        simulation.run_for(SECOND).unwrap();
        assert!(simulation.get_height(0, Level::Saved) >= saved_height, "the saved height has fallen");
        (1..4).for_each(|process| simulation.start(process));
    }
}

/// The quorum has only the links 0-1, 1-2, 2-3 and 3-4.
#[test]
fn quorum_in_a_line_topology_makes_progress() {
    let config = Config { regions: vec![0, 1, 2, 0, 1, 2, 0], ..Config::new(7) };
    let mut simulation = start_cluster(config).unwrap();
    let quorum = [0, 1, 2, 3, 4];
    simulation.partition(&quorum, false, u64::MAX);
    for sender in quorum {
        let recipients = Vec::from_iter(quorum.into_iter().filter(|process| process.abs_diff(sender) > 1));
        drop_traffic(&mut simulation, &[sender], &recipients, &Traffic::ALL);
    }
    simulation.run_for(5 * SECOND).unwrap();
    simulation.wait_for_new_block(&quorum, Level::Saved, 60 * SECOND).unwrap();
}
