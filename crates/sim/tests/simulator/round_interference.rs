//! Work that no vote needs must not queue ahead of the votes, on cores and disks that many validators share.

use std::{cell::RefCell, rc::Rc};

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, SECOND};
use tiercert_types::Level;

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

/// With syncs of 8 to 16 ms, the last saved certificate arrives well before the next slot.
#[test]
fn saved_certificate_does_not_wait_for_a_distant_vote() -> TestResult {
    let mut simulation = start_cluster(Config::new(102))?;
    // No region then has f+1 store votes of its own.
    [0, 34, 68].into_iter().for_each(|process| simulation.crash(process));
    simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 16 * MILLISECOND);
    simulation.run_for(8 * SECOND)?;
    let observers = list_others(&simulation, &[0, 34, 68]);
    let full_ms = measure_rounds(&mut simulation, &observers, 5 * SECOND)?.max_latency_ms;
    let saved_ms =
        measure_rounds_at_level(&mut simulation, &observers, Level::Saved, 5 * SECOND)?.max_latency_ms;
    assert!(saved_ms <= full_ms + 110, "full_ms is {full_ms} and saved_ms is {saved_ms}");
    Ok(())
}

/// Each region is one shard of 32, and the quorum needs one vote of the last.
#[test]
fn round_does_not_wait_for_the_last_votes_of_a_shard() -> TestResult {
    let mut simulation = start_cluster(Config::new(96))?;
    let observers = Vec::from_iter((0..96).filter(|process| process % 32 < 28));
    simulation.run_for(4 * SECOND)?;
    let uniform_ms = measure_rounds(&mut simulation, &observers, 3 * SECOND)?.max_latency_ms;
    for process in list_others(&simulation, &observers) {
        simulation.processes[process].serial_sync_us = Some(15 * MILLISECOND);
    }
    let skewed_ms = measure_rounds(&mut simulation, &observers, 3 * SECOND)?.max_latency_ms;
    assert!(skewed_ms <= uniform_ms + 5, "uniform_ms is {uniform_ms} and skewed_ms is {skewed_ms}");
    Ok(())
}

#[test]
fn proposal_precedes_its_nonce_paths_and_reaches_a_host_in_one_order() -> TestResult {
    let mut simulation =
        start_cluster(Config { regions: vec![0; 128], ..Config::new(128) }.with_hosts(4, 8))?;
    simulation.run_for(100 * MILLISECOND)?;
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded = messages.clone();
    simulation.observer = Some(Box::new(move |_, _, recipients, message| {
        if matches!(message, Message::Stripes { .. } | Message::NoncePath(_)) {
            recorded.borrow_mut().push((matches!(message, Message::Stripes { .. }), recipients.to_vec()));
        }
    }));
    simulation.run_for(500 * MILLISECOND)?;
    let messages = messages.borrow();
    assert!(messages[0].0 && messages.iter().any(|(is_stripe, _)| !is_stripe), "{messages:?}");
    let cell_orders =
        Vec::from_iter(messages.iter().map(|(_, peers)| peers).filter(|peers| peers.len() >= 30));
    assert!(cell_orders.len() >= 12 && cell_orders.iter().all(|peers| peers.is_sorted()), "{cell_orders:?}");
    Ok(())
}
