//! What a validator answers to a peer that asks for stored blocks.

use tiercert_protocol::Message;
use tiercert_sim::{Config, DiskFault, SECOND};
use tiercert_types::{Height, Level, Parameters};

use crate::{epochs::wait_for_epoch, support::*};

#[test]
fn request_for_a_missing_height_is_answered_with_the_stored_heights() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let answers = record_messages(&mut simulation, |sender, message| match message {
        Message::StoredHeights { first, last } => Some((sender, *first, *last)),
        _ => None,
    });
    let request = Message::FinalRequest { from_height: Height(1000), block_count: 1 };
    simulation.deliver_message(to_index(1), 0, request);
    simulation.run_for(0)?;
    assert_eq!(*answers.borrow(), [(0, Height(1), simulation.get_stored_height(0))]);
    Ok(())
}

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
