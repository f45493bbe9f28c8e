//! A whole region can lack blocks, so stored blocks are requested from the signers of the saved certificate.

use std::{cell::RefCell, rc::Rc};

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Traffic};
use tiercert_types::Level;

use crate::support::*;

/// The other members of the region of validator 0.
const NEIGHBOURS: [usize; 3] = [1, 2, 3];

/// The neighbours run and receive no block. `fault` makes validator 0 lack blocks, and it then restarts.
fn check_first_request(fault: fn(&mut Simulation) -> TestResult) -> TestResult {
    for seed in 0..4 {
        let regions = [vec![0; 4], vec![1; 4], vec![2; 5]].concat();
        let mut simulation = start_cluster(Config { seed, regions, ..Config::new(13) })?;
        drop_traffic(
            &mut simulation,
            &Vec::from_iter(0..13),
            &NEIGHBOURS,
            &[Traffic::Proposals, Traffic::Blocks],
        );
        simulation.run_for(10 * SECOND)?;
        fault(&mut simulation)?;
        let first_peer = Rc::new(RefCell::new(None));
        let sink = first_peer.clone();
        simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
            if sender == 0 && matches!(message, Message::FinalRequest { .. }) {
                sink.borrow_mut().get_or_insert(recipients[0].as_usize());
            }
        }));
        simulation.start(0);
        wait_until_ready(&mut simulation, &[0], 10 * SECOND)?;
        let peer = first_peer.take().expect("validator 0 requested stored blocks");
        assert!(!NEIGHBOURS.contains(&peer), "seed {seed}: validator {peer} was asked first");
    }
    Ok(())
}

#[test]
fn catch_up_asks_a_signer_first() -> TestResult {
    check_first_request(|simulation| {
        simulation.crash(0);
        simulation.run_for(15 * SECOND)
    })
}

#[test]
fn repair_asks_a_signer_first() -> TestResult {
    check_first_request(|simulation| {
        let height = simulation.get_height(0, Level::Saved) - 2;
        simulation.crash(0);
        simulation.damage_block(0, height);
        Ok(())
    })
}

/// Validators 0 and 1 lack a prepared block. Its only signer in their region is silent, and closes no connection.
#[test]
fn prepared_block_is_fetched_from_another_region() -> TestResult {
    for seed in 0..8 {
        let mut simulation =
            start_cluster(Config { seed, regions: vec![0, 0, 0, 1, 1, 1, 1], ..Config::new(7) })?;
        let all = list_others(&simulation, &[]);
        simulation.run_for(400 * MILLISECOND)?;
        drop_traffic(&mut simulation, &all, &[0, 1], &[Traffic::Proposals, Traffic::Blocks]);
        drop_traffic(&mut simulation, &all, &all, &[Traffic::CommitVotes, Traffic::Shares]);
        simulation.run_for(3 * SECOND)?;
        [2, 6].into_iter().for_each(|process| simulation.pause(process));
        simulation.network.drop_rules.clear();
        simulation.wait_for_new_block(&[0, 1, 3, 4, 5], Level::Saved, 20 * SECOND)?;
    }
    Ok(())
}

/// One link carries the missing 14 MB in 144 s.
#[test]
fn slow_peer_of_the_same_host_is_not_the_only_source() -> TestResult {
    let mut config =
        Config { regions: vec![0; 4], block_interval_ms: 250, ..Config::new(4) }.with_hosts(2, 2);
    config.parameters.max_block_bytes = 65_536;
    let mut simulation = start_cluster(config)?;
    drop_traffic(&mut simulation, &[1, 2, 3], &[0], &[Traffic::Blocks]);
    simulation.drop_traffic(&[1, 2, 3], &[0], &[Traffic::Proposals], 5 * SECOND);
    simulation.network.filter =
        Some(Box::new(|message| !matches!(message, Message::FinalAcknowledgement { .. })));
    for _ in 0..240 {
        let transaction = simulation.create_transaction(60_000, 60_000);
        simulation.submit(1, &transaction);
        simulation.run_for(SECOND / 4)?;
    }
    simulation.run_for(5 * SECOND)?;
    assert!(simulation.get_chain().iter().map(|block| block.body.len()).sum::<usize>() > 13_000_000);
    let height = simulation.get_height(1, Level::Full);
    simulation.network.bulk_bytes_per_second = Some(100_000);
    simulation.network.drop_rules.clear();
    simulation.network.filter = None;
    let has_caught_up = |simulation: &Simulation| simulation.get_height(0, Level::Full) >= height;
    simulation.wait_until("process 0 has caught up", 100 * SECOND, has_caught_up).map(drop)
}
