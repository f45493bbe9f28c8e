//! Work that no vote needs must not queue ahead of the votes, on cores and disks that many validators share.

use tiercert_sim::{Config, MILLISECOND, SECOND};

use crate::support::*;

#[test]
fn few_validators_verify_a_periodic_survey_at_the_same_time() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 256], ..Config::new(256) })?;
    // Without delays, a block's checks fall into one step. The others cover over three survey periods.
    let mut check_counts = Vec::new();
    simulation.take_usage();
    for _ in 0..300 {
        simulation.run_for(50 * MILLISECOND)?;
        let usage = simulation.take_usage();
        check_counts.extend((usage.block_count == 0).then_some(usage.total.signature_checks));
    }
    let max_count = check_counts.iter().max().unwrap();
    assert!(*max_count <= 128, "{max_count} signature checks in 50 ms");
    assert!(check_counts.iter().sum::<u64>() >= 2 * 256, "{check_counts:?}");
    for process in 0..256 {
        assert_eq!(simulation.get_validator(process).unwrap().get_health().down_validators, []);
    }
    Ok(())
}

/// With syncs of 20 to 40 ms, the saved certificate often arrives shortly before the next block. Without sharing, a block
/// takes 4 syncs.
#[test]
fn saved_certificate_shares_the_sync_of_the_next_prepare_vote() -> TestResult {
    let mut simulation = start_cluster(Config::new(60))?;
    simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 40 * MILLISECOND);
    simulation.run_for(5 * SECOND)?;
    simulation.take_usage();
    simulation.run_for(20 * SECOND)?;
    let usage = simulation.take_usage();
    let sync_count = usage.compute_mean(usage.total.syncs);
    assert!(usage.block_count == 40 && sync_count <= 3.7, "{sync_count} syncs for each block\n{usage}");
    Ok(())
}
