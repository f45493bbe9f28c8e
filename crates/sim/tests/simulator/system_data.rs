//! The transport of a real ceremony's chunks. One ceremony stands for those of all validators.

use std::collections::BTreeSet;

use tiercert_dkg::{
    Change, ChunkBatch, Step, decode_system_data,
    testing::{Cluster, Forger},
};
use tiercert_protocol::{CeremonyUpdate, Hop, Input, LaneMessage, Message};
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Violation};
use tiercert_types::{ClientId, Level, ValidatorIndex};

use crate::support::*;

const OLD_COUNT: usize = 13;
const NEW_COUNT: usize = 20;

struct Run {
    simulation: Simulation,
    cluster: Cluster,
    /// The updates of the odd validators, whose ceremonies lag by one block.
    delayed_updates: Vec<(usize, CeremonyUpdate)>,
}

impl Run {
    fn start(share_width: usize) -> Result<Self, Violation> {
        Self::start_with_config(Config::new(OLD_COUNT), share_width)
    }

    /// The change adds as many validators to the set of `config` as to the default one.
    fn start_with_config(config: Config, share_width: usize) -> Result<Self, Violation> {
        let old_count = config.regions.len();
        let new_count = old_count + NEW_COUNT - OLD_COUNT;
        let mut cluster = Cluster::new(old_count, 1, new_count);
        let change = Change {
            share_width,
            min_attestations: Some(new_count - 4),
            ..cluster.create_change(0..new_count)
        };
        cluster.submissions =
            (0..old_count).map(|node| cluster.get_forger(node).approve_unchecked(&change)).collect();
        Ok(Self { simulation: start_cluster(config)?, cluster, delayed_updates: Vec::new() })
    }

    fn apply_next_block(&mut self) -> TestResult {
        let Self { simulation, cluster, delayed_updates } = self;
        let (block_count, old_count) = (cluster.blocks.len(), simulation.processes.len());
        simulation.wait_until("a block is final", 20 * SECOND, |simulation| {
            simulation.get_chain().len() > block_count
        })?;
        let block = simulation.get_chain()[block_count].clone();
        cluster.append_block(block.header.clone(), block.get_system_data());
        for (process, update) in delayed_updates.drain(..) {
            simulation.inject_input(process, Input::Ceremony(Box::new(update)));
        }
        let (ceremony, filter) = (&cluster.ceremony, cluster.ceremony.get_filter());
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            let mut own_chunks = match node.is_online {
                true => node.participant.collect_chunks(ceremony, &node.eligibility).unwrap(),
                false => Vec::new(),
            };
            let submissions = cluster
                .submissions
                .iter()
                .filter(|submission| submission.get_approval().validator.as_usize() == index);
            own_chunks.extend(submissions.flat_map(|submission| submission.collect_chunks(ceremony)));
            if index >= old_count {
                for batch in filter.split_into_batches(own_chunks) {
                    simulation.inject_input(
                        old_count - 2,
                        Input::RelayedChunks { client: ClientId(index as u64), batch },
                    );
                }
            } else if index % 2 == 1 {
                delayed_updates.push((
                    index,
                    CeremonyUpdate { filter: filter.clone(), own_chunks, unreachable_peers: Vec::new() },
                ));
            } else {
                simulation.inject_input(
                    index,
                    Input::Ceremony(Box::new(CeremonyUpdate {
                        filter: filter.clone(),
                        own_chunks,
                        unreachable_peers: Vec::new(),
                    })),
                );
            }
        }
        simulation.run_for(MILLISECOND)
    }

    fn get_step(&self) -> Option<Step> {
        self.cluster.ceremony.get_status().change.map(|change| change.step)
    }

    fn run_until(&mut self, step: Step, timeout_us: u64) -> TestResult {
        let start_us = self.simulation.get_time_us();
        while self.get_step() != Some(step) {
            assert!(
                self.simulation.get_time_us() < start_us + timeout_us,
                "{:#?}",
                self.cluster.ceremony.get_status()
            );
            self.apply_next_block()?;
        }
        println!("{step:?} after {} ms", (self.simulation.get_time_us() - start_us) / MILLISECOND);
        Ok(())
    }
}

#[test]
fn ceremony_misses_no_slot_and_repeats_no_chunk() -> TestResult {
    // Each dealing has 14 fragments.
    let mut run = Run::start(100)?;
    let start_us = run.simulation.get_time_us();
    run.run_until(Step::Ready, 25 * SECOND)?;
    let rounds =
        measure_past_rounds(&mut run.simulation, &Vec::from_iter(0..OLD_COUNT), Level::Full, start_us)?;
    assert_eq!(rounds.missed_slot_count, 0, "{rounds:?}");
    let mut ids = BTreeSet::new();
    for chunk in run.cluster.blocks.iter().flat_map(|(_, system_data)| decode_system_data(system_data)) {
        assert!(ids.insert(chunk.get_id()), "{chunk:?} is in two blocks");
    }
    run.simulation.finish()
}

/// The batches are much smaller than the blocks, and must not bound their size.
#[test]
fn dealings_take_about_500_kb_of_a_block_beside_transactions() -> TestResult {
    [100, 10_000].into_iter().try_for_each(check_block_sizes)
}

fn check_block_sizes(payload_bytes: usize) -> TestResult {
    let mut run = Run::start(200)?;
    while run.get_step() != Some(Step::Attest) {
        for process in 0..OLD_COUNT {
            let transaction = run.simulation.create_transaction(payload_bytes, 60_000);
            assert_eq!(run.simulation.submit(process, &transaction), Some(Ok(())));
            run.simulation.run_for(20 * MILLISECOND)?;
        }
        run.apply_next_block()?;
        assert!(run.cluster.blocks.len() < 100);
    }
    let sizes = Vec::from_iter(run.cluster.blocks.iter().map(|(_, system_data)| system_data.len()));
    println!("{sizes:?}");
    assert!(
        sizes.iter().all(|&size| size <= 500_000)
            && sizes.iter().filter(|&&size| size >= 450_000).count() >= 5
    );
    run.simulation.finish()
}

/// Without the added delay, these blocks have at least 450 KB, as the previous test shows.
#[test]
fn dealings_yield_while_rounds_are_late() -> TestResult {
    let mut run = Run::start(256)?;
    run.run_until(Step::Deal, 20 * SECOND)?;
    for sender in 0..OLD_COUNT {
        (0..OLD_COUNT)
            .for_each(|recipient| run.simulation.network.set_delay_us(sender, recipient, 220 * MILLISECOND));
    }
    for _ in 0..12 {
        for process in 0..OLD_COUNT {
            // Some validators are not ready just after the delay has risen.
            let transaction = run.simulation.create_transaction(100, 60_000);
            run.simulation.submit(process, &transaction);
            run.simulation.run_for(20 * MILLISECOND)?;
        }
        run.apply_next_block()?;
    }
    let sizes = Vec::from_iter(run.cluster.blocks.iter().map(|(_, system_data)| system_data.len()));
    assert!(sizes.iter().rev().take(4).all(|size| (1..=125_000).contains(size)), "{sizes:?}");
    assert_eq!(run.get_step(), Some(Step::Deal));
    run.run_until(Step::Ready, 100 * SECOND)?;
    run.simulation.finish()
}

/// The dealers are all in the farthest region, and a connection to a proposer takes up to 750 ms to open.
#[test]
fn distant_dealers_fill_the_blocks_over_open_connections_and_transactions_stay_in_offers() -> TestResult {
    let mut run = Run::start_with_config(Config { models_connections: true, ..Config::new(100) }, 45)?;
    // Eight dealers are active, as in a doubling of 500 validators at share width 6.
    run.cluster
        .nodes
        .iter_mut()
        .enumerate()
        .for_each(|(index, node)| node.is_online = (92..100).contains(&index));
    let step_blocks = |run: &mut Run, block_count: usize| {
        (0..block_count).try_for_each(|_| {
            for process in (0..100).step_by(10) {
                let transaction = run.simulation.create_transaction(250, 60_000);
                assert_eq!(run.simulation.submit(process, &transaction), Some(Ok(())));
                run.simulation.run_for(30 * MILLISECOND)?;
            }
            run.apply_next_block()
        })
    };
    run.run_until(Step::Deal, 20 * SECOND)?;
    step_blocks(&mut run, 9)?;
    run.simulation.take_usage();
    let batches = record_messages(&mut run.simulation, |_, message| {
        matches!(message, Message::Lane(LaneMessage::Stripes(_))).then_some(())
    });
    step_blocks(&mut run, 6)?;
    let sizes = Vec::from_iter(run.cluster.blocks.iter().map(|(_, system_data)| system_data.len()));
    let usage = run.simulation.take_usage().by_kind["Chunks"];
    println!("{sizes:?}, {usage:?}, {} stripes of batches", batches.borrow().len());
    assert!(sizes.iter().rev().take(6).all(|&size| size >= 450_000));
    assert_eq!((usage.handshakes, batches.borrow().len()), (0, 0));
    run.simulation.finish()
}

#[test]
fn ceremony_completes_after_f_validators_crash_with_the_chunks_that_they_hold() -> TestResult {
    for first_process in [0, 4, 7] {
        let mut run = Run::start(1)?;
        run.run_until(Step::Attest, 20 * SECOND)?;
        run.simulation.run_for(20 * MILLISECOND)?;
        (first_process..first_process + 4).for_each(|process| run.simulation.crash(process));
        run.run_until(Step::Ready, 30 * SECOND)?;
    }
    Ok(())
}

#[test]
fn forged_chunks_from_peers_and_clients_reach_no_block_and_displace_no_authentic_one() -> TestResult {
    let mut run = Run::start(1)?;
    run.run_until(Step::Deal, 20 * SECOND)?;
    let forge_attestation = |party| Forger { party, ..run.cluster.get_forger(0) }.create_attestation(true);
    let chunks = Vec::from_iter((1..NEW_COUNT as u32).map(forge_attestation));
    while run.get_step() != Some(Step::Ready) {
        let batch = ChunkBatch { height: run.cluster.ceremony.get_next_height(), chunks: chunks.clone() };
        for process in 1..OLD_COUNT {
            for hop in [Hop::Direct, Hop::Shard] {
                run.simulation.deliver_message(
                    ValidatorIndex(0),
                    process,
                    Message::Chunks { batch: batch.clone(), hop },
                );
            }
            run.simulation
                .inject_input(process, Input::RelayedChunks { client: ClientId(0), batch: batch.clone() });
        }
        run.apply_next_block()?;
        assert!(run.cluster.blocks.len() < 60);
    }
    assert!(
        run.cluster
            .blocks
            .iter()
            .flat_map(|(_, system_data)| decode_system_data(system_data))
            .all(|chunk| !chunks.contains(&chunk))
    );
    Ok(())
}
