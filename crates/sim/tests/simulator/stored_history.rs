//! What a validator answers to a peer that asks for stored blocks.

use tiercert_sim::{Config, DiskFault, SECOND};
use tiercert_types::{Level, Parameters};

use crate::{epochs::wait_for_epoch, support::*};

/// A start empties the cache of the certificates that end each epoch.
#[test]
fn restarted_peers_serve_past_epochs_without_a_pause() -> TestResult {
    const EPOCH_COUNT: usize = 8;
    let mut simulation = start_cluster(Config { delays_ms: vec![vec![1; 3]; 3], ..Config::new(4) })?;
    for epoch in 1..=EPOCH_COUNT {
        simulation.start_change(&[0, 1, 2, 3], Parameters::default());
        wait_for_epoch(&mut simulation, epoch, 15 * SECOND)?;
        simulation.run_for(SECOND)?;
    }
    restart_processes(&mut simulation, &[1, 2, 3]);
    wait_until_ready(&mut simulation, &[1, 2, 3], 15 * SECOND)?;
    simulation.replace_disk(0, DiskFault::Empty);
    simulation.start(0);
    let height = simulation.get_height(1, Level::Full);
    simulation.wait_until("the catch-up has ended", EPOCH_COUNT as u64 * SECOND, |simulation| {
        simulation.get_height(0, Level::Full) >= height
    })?;
    simulation.finish()
}
