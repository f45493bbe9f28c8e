//! Blocks on hosts whose validators share one link.

use tiercert_sim::{Config, MILLISECOND, SECOND};

use crate::support::*;

#[test]
fn block_enters_a_host_of_two_to_seven_validators_once() -> TestResult {
    for (host_count, host_size) in [(8, 2), (8, 4), (4, 7)] {
        let validator_count = host_count * host_size;
        let config = Config { regions: vec![0; validator_count], ..Config::new(validator_count) };
        let mut simulation = start_cluster(config.with_hosts(host_count, 8))?;
        simulation.hosts.iter_mut().for_each(|host| host.link_bytes_per_second = Some(100_000_000));
        for entry in (0..validator_count).cycle().take(160) {
            let transaction = simulation.create_transaction(40_000, 60_000);
            simulation.submit(entry, &transaction);
            simulation.run_for(25 * MILLISECOND)?;
        }
        simulation.run_for(2 * SECOND)?;
        let chain_bytes: usize = simulation.get_chain().iter().map(|block| block.body.len()).sum();
        let received_bytes: u64 = simulation.hosts.iter().map(|host| host.received_bytes).sum();
        let copy_count = received_bytes as f64 / (host_count * chain_bytes) as f64;
        // The parity and the two hops of each transaction add to the one copy.
        assert!(
            chain_bytes >= 160 * 40_000 && copy_count < 1.6,
            "{copy_count} copies of {chain_bytes} bytes for {host_size} validators"
        );
    }
    Ok(())
}

/// With three fixed relays, each would send 6.3 copies to its host alone.
#[test]
fn relays_of_a_crowded_host_take_turns_with_batches() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 40], ..Config::new(40) }.with_hosts(2, 8))?;
    simulation.take_usage();
    for entry in (0..40).cycle().take(240) {
        let transaction = simulation.create_transaction(40_000, 60_000);
        simulation.submit(entry, &transaction);
        simulation.run_for(25 * MILLISECOND)?;
    }
    simulation.run_for(2 * SECOND)?;
    let chain_bytes: usize = simulation.get_chain().iter().map(|block| block.body.len()).sum();
    let max_sent_bytes = simulation.take_usage().by_process.iter().map(|counters| counters.bytes).max();
    let copy_count = max_sent_bytes.unwrap_or(0) as f64 / chain_bytes as f64;
    assert!(chain_bytes >= 240 * 40_000 && copy_count < 5.0, "{copy_count} copies of {chain_bytes} bytes");
    Ok(())
}
