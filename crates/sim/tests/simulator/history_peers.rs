//! A whole region can lack blocks, so stored blocks are requested from the signers of the saved certificate.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Traffic};
use tiercert_types::{Certificate, Level, Statement};

use crate::{support::*, trials::*};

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

/// One link carries the missing 9 MB in 90 s. The chain grows faster than that, but no block is overdue.
#[test]
fn slow_peer_of_the_same_host_is_not_the_only_source() {
    run_trials(3, |trial| {
        let mut config = Config {
            seed: trial.rng.random(),
            regions: vec![0; 4],
            delays_ms: vec![vec![1]],
            block_interval_ms: 100,
            ..Config::new(4)
        };
        (config.parameters.max_block_bytes, config.parameters.shard_size) = (65_536, 2);
        let mut simulation = start_cluster(config.with_hosts(2, 2))?;
        let lagging = 3;
        let others = list_others(&simulation, &[lagging]);
        simulation.crash(lagging);
        for _ in 0..600 {
            let transaction = simulation.create_transaction(15_000, 60_000);
            simulation.submit(others[0], &transaction);
            simulation.run_for(SECOND / 10)?;
        }
        simulation.run_for(trial.rng.random_range(2 * SECOND..5 * SECOND))?;
        assert!(simulation.get_chain().iter().map(|block| block.body.len()).sum::<usize>() > 8_000_000);
        let height = simulation.get_height(others[0], Level::Full);
        simulation.start(lagging);
        simulation.network.bulk_bytes_per_second = Some(100_000);
        let has_caught_up = |simulation: &Simulation| simulation.get_height(lagging, Level::Full) >= height;
        let elapsed_us = simulation.wait_until("the validator has caught up", 400 * SECOND, has_caught_up)?;
        trial.record_figure("time to catch up (s)", elapsed_us / SECOND, 67);
        Ok(())
    });
}

/// Nobody can store the first missed block before the restarted validator has fetched it and voted for it.
#[test]
fn block_that_no_validator_of_the_host_stores_is_pulled() {
    run_trials(12, |trial| {
        let mut simulation =
            start_cluster(Config { regions: vec![0; 4], ..Config::new(4) }.with_hosts(1, 2))?;
        simulation.crash(3);
        let blocked = simulation.get_height(0, Level::Preliminary) + 1;
        simulation.network.filter = Some(Box::new(move |message| match message {
            Message::Vote { statement: Statement::Commit { height, .. }, .. }
            | Message::Votes(Certificate { statement: Statement::Commit { height, .. }, .. }) => {
                *height != blocked
            }
            _ => true,
        }));
        simulation.run_for(trial.rng.random_range(10 * SECOND..60 * SECOND))?;
        simulation.crash(0);
        simulation.network.filter = None;
        simulation.start(3);
        let elapsed_us = simulation.wait_for_new_block(&[1, 2, 3], Level::Saved, 300 * SECOND)?;
        trial.record_figure("time to a saved block (s)", elapsed_us / SECOND, 20);
        Ok(())
    });
}

/// The peers acknowledge the first requests, and their blocks are lost. The answer to a repeated request then looks like
/// a late answer to the first one.
#[test]
fn lost_answers_do_not_slow_the_catch_up() {
    run_trials(24, |trial| {
        let validator_count = trial.rng.random_range(4..=7);
        let config = Config {
            seed: trial.rng.random(),
            regions: vec![0; validator_count],
            ..Config::new(validator_count)
        };
        let mut simulation = start_cluster(config)?;
        let others = list_others(&simulation, &[0]);
        simulation.crash(0);
        simulation.run_for(25 * SECOND)?;
        let loss_us = trial.rng.random_range(200 * MILLISECOND..4 * SECOND);
        simulation.drop_traffic(&others, &[0], &[Traffic::Blocks], loss_us);
        simulation.start(0);
        simulation.run_for(loss_us)?;
        let elapsed_us = simulation.wait_for_new_block(&[0], Level::Saved, 600 * SECOND)?;
        trial.record_figure("time to catch up (ms)", elapsed_us / MILLISECOND, 10_000);
        Ok(())
    });
}

/// The first answer of every peer ends after one block, as if the connections were reset.
#[test]
fn interrupted_answers_do_not_slow_the_catch_up() {
    run_trials(8, |trial| {
        let mut simulation =
            start_cluster(Config { seed: trial.rng.random(), regions: vec![0; 5], ..Config::new(5) })?;
        simulation.crash(0);
        simulation.run_for(25 * SECOND)?;
        let first_height = simulation.get_stored_height(0) + 1;
        let lost_heights = first_height.iter_through(first_height + 15).enumerate();
        let lost_heights = RefCell::new(BTreeSet::from_iter(
            lost_heights.filter(|(index, _)| index % 4 > 0).map(|(_, height)| height),
        ));
        simulation.network.filter = Some(Box::new(move |message| {
            get_final_height(message).is_none_or(|height| !lost_heights.borrow_mut().remove(&height))
        }));
        simulation.start(0);
        let elapsed_us = simulation.wait_for_new_block(&[0], Level::Saved, 600 * SECOND)?;
        trial.record_figure("time to catch up (ms)", elapsed_us / MILLISECOND, 10_000);
        Ok(())
    });
}
