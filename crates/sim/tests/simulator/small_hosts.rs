//! Blocks on hosts whose few validators share one link.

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
