//! The time and the bytes in which a block reaches every validator, with and without faults.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use rand::RngExt;
use tiercert_protocol::{LaneMessage, Message, StripeSet};
use tiercert_sim::{Config, ProcessId, ProposalTactic, SECOND, Simulation, Tactics, Violation};
use tiercert_types::{Level, ValidatorIndex};

use crate::{support::*, trials::*};

/// 1,000 transactions a second.
const ORDINARY_BLOCK_BYTES: usize = 130_000;
const PEAK_BLOCK_BYTES: usize = 1_310_000;
const SLOT_US: u64 = SECOND / 2;
const TRANSACTION_COUNT: u64 = 25;

/// What was sent of one block: its proposal, and the batches that began in the slot before.
#[derive(Default)]
struct BlockTraffic {
    body_bytes: usize,
    sent_bytes: BTreeMap<ProcessId, usize>,
    received_counts: BTreeMap<ValidatorIndex, u64>,
}

/// Returns the traffic of the blocks that are proposed during `slot_count` slots of load.
fn measure_blocks(
    simulation: &mut Simulation,
    block_bytes: usize,
    slot_count: u64,
) -> Result<Vec<BlockTraffic>, Violation> {
    let blocks = Rc::new(RefCell::new(BTreeMap::<u64, BlockTraffic>::new()));
    let (sink, first_slot) = (blocks.clone(), simulation.get_time_us() / SLOT_US + 1);
    let mut slots = BTreeMap::new();
    simulation.observer = Some(Box::new(move |time_us, sender, recipients, message| {
        let (key, slot, layout) = match message {
            Message::Stripes { proposal, .. } => {
                (Ok(proposal.header.slot), proposal.header.slot, &proposal.layout)
            }
            Message::Lane(LaneMessage::Stripes(stripes)) => {
                (Err(stripes.batch.header.id), time_us / SLOT_US + 1, &stripes.batch.header.layout)
            }
            _ => return,
        };
        let (is_new, mut blocks) = (!slots.contains_key(&key), sink.borrow_mut());
        let block = blocks.entry(*slots.entry(key).or_insert(slot)).or_default();
        block.body_bytes += if is_new { layout.body_bytes as usize } else { 0 };
        *block.sent_bytes.entry(sender).or_default() += recipients.len() * message.encode().len();
        recipients.iter().for_each(|&recipient| *block.received_counts.entry(recipient).or_default() += 1);
    }));
    run_load(simulation, block_bytes, slot_count + 1)?;
    let mut blocks = blocks.take();
    blocks.retain(|slot, _| (first_slot..first_slot + slot_count).contains(slot));
    assert!(!blocks.is_empty(), "no block was proposed in {slot_count} slots");
    Ok(blocks.into_values().collect())
}

fn set_link_rate(simulation: &mut Simulation, mbit_s: u64) {
    simulation.network.uplinks.iter_mut().for_each(|uplink| uplink.bytes_per_second = Some(mbit_s * 125_000));
}

/// Submits `block_bytes` in each slot, to the correct validators in turn.
fn run_load(simulation: &mut Simulation, block_bytes: usize, slot_count: u64) -> TestResult {
    let entries =
        Vec::from_iter((0..simulation.processes.len()).filter(|&process| simulation.is_correct(process)));
    entries.iter().cycle().step_by(37).take((slot_count * TRANSACTION_COUNT) as usize).try_for_each(
        |&entry| {
            let transaction = simulation.create_transaction(block_bytes / TRANSACTION_COUNT as usize, 60_000);
            simulation.submit(entry, &transaction);
            simulation.run_for(SLOT_US / TRANSACTION_COUNT)
        },
    )
}

/// Only validators 2 and 4 are in region 2, so both get nothing but wrong parity, and the data is a round trip away.
#[test]
fn wrong_parity_for_a_whole_region_costs_no_view_of_its_proposer() {
    run_trials(8, |trial| {
        let mut config = Config {
            seed: trial.rng.random(),
            regions: vec![1, 0, 2, 0, 2, 0, 0, 1, 0, 0],
            delays_ms: vec![vec![0, 130, 149], vec![31, 0, 126], vec![147, 139, 0]],
            ..build_config(10, &[0, 1, 6])
        };
        (config.parameters.shard_size, config.parameters.redundancy) = (3, 3);
        let mut simulation = start_cluster(config)?;
        simulation.set_tactics(Tactics { proposals: ProposalTactic::SelectiveParity, ..Tactics::default() });
        simulation.require_correct_views(30 * SECOND)?;
        let blamed = get_diagnostics(&simulation, 4).statistics.blamed;
        trial.record_figure("runs without wrong parity", u64::from(blamed.is_empty()), 0);
        Ok(())
    });
}

#[test]
fn selective_parity_costs_no_view_of_a_correct_proposer() {
    run_trials(5, |trial| {
        let byzantine = trial.select(0..31, 10);
        let mut simulation =
            start_cluster(Config { seed: trial.rng.random(), ..build_config(31, &byzantine) })?;
        simulation.set_tactics(Tactics { proposals: ProposalTactic::SelectiveParity, ..Tactics::default() });
        simulation.require_correct_views(40 * SECOND)?;
        let correct = list_others(&simulation, &byzantine);
        let has_blamed =
            |&process: &ProcessId| !get_diagnostics(&simulation, process).statistics.blamed.is_empty();
        trial.record_figure("runs without wrong parity", u64::from(!correct.iter().any(has_blamed)), 0);
        Ok(())
    });
}

/// The checker counts the senders of each stripe.
#[test]
fn misrouted_stripes_are_not_passed_on() -> TestResult {
    let byzantine = Vec::from_iter((0..48).step_by(4));
    let mut simulation = start_cluster(build_config(48, &byzantine))?;
    simulation.set_tactics(Tactics { misroutes_stripes: true, ..Tactics::default() });
    run_load(&mut simulation, ORDINARY_BLOCK_BYTES, 16)?;
    simulation.finish()
}

#[test]
fn peak_load_fits_links_of_100_mbit_s() -> TestResult {
    let mut simulation = start_cluster(Config::new(48))?;
    set_link_rate(&mut simulation, 100);
    run_load(&mut simulation, PEAK_BLOCK_BYTES, 8)?;
    let blocks = measure_blocks(&mut simulation, PEAK_BLOCK_BYTES, 6)?;
    let body_bytes: usize = blocks.iter().map(|block| block.body_bytes).sum();
    assert!(body_bytes >= 6 * PEAK_BLOCK_BYTES * 95 / 100, "6 slots carried {body_bytes} bytes");
    for block in blocks {
        let max_bytes = block.sent_bytes.values().max().unwrap();
        assert!(
            *max_bytes < 3 * block.body_bytes,
            "{max_bytes} bytes sent for a body of {}",
            block.body_bytes
        );
    }
    Ok(())
}

#[test]
fn most_validators_of_a_crowded_host_get_a_block_in_three_messages() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 150], ..Config::new(150) })?;
    run_load(&mut simulation, ORDINARY_BLOCK_BYTES, 2)?;
    for block in measure_blocks(&mut simulation, ORDINARY_BLOCK_BYTES, 3)? {
        let counts = Vec::from_iter(block.received_counts.into_values());
        assert!(counts.iter().filter(|&&count| count <= 3).count() > 75, "{counts:?}");
    }
    Ok(())
}

#[test]
fn slow_links_do_not_multiply_the_bytes_of_a_block() -> TestResult {
    let mut simulation = start_cluster(Config::new(48))?;
    run_load(&mut simulation, ORDINARY_BLOCK_BYTES, 6)?;
    set_link_rate(&mut simulation, 10);
    for block in measure_blocks(&mut simulation, ORDINARY_BLOCK_BYTES, 4)? {
        let percent = 100 * block.sent_bytes.values().sum::<usize>() / block.body_bytes / 48;
        assert!(percent <= 160, "each validator got {percent}% of a body of {} bytes", block.body_bytes);
    }
    Ok(())
}

/// The faulty validators vote and keep their roles. 102 validators need votes of every region.
#[test]
fn rounds_stay_short_while_a_third_of_the_validators_relay_nothing() {
    run_trials(4, |trial| {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(102) })?;
        run_load(&mut simulation, ORDINARY_BLOCK_BYTES, 4)?;
        let (faulty, last_sender) = (trial.select(0..102, 33), Rc::new(Cell::new(0)));
        let sender = last_sender.clone();
        simulation.observer = Some(Box::new(move |_, sender, _, _| last_sender.set(sender)));
        simulation.network.filter = Some(Box::new(move |message| match message {
            Message::Stripes { proposal, .. } if faulty.contains(&sender.get()) => {
                proposal.header.get_proposer() == to_index(sender.get())
            }
            _ => true,
        }));
        let start_us = simulation.get_time_us();
        run_load(&mut simulation, ORDINARY_BLOCK_BYTES, 16)?;
        let rounds = measure_past_rounds(&mut simulation, &Vec::from_iter(0..102), Level::Full, start_us)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 1000);
        trial.record_figure("missed slots", rounds.missed_slot_count as u64, 0);
        Ok(())
    });
}

#[test]
fn block_is_prepared_although_its_proposer_gets_no_acknowledgement() -> TestResult {
    let mut simulation = start_cluster(Config::new(48))?;
    let first_view = simulation.get_chain().last().unwrap().header.view + 3;
    // The proposer's first window is lost.
    simulation.network.filter = Some(Box::new(move |message| match message {
        Message::Stripes { proposal, stripes, is_repair: false, .. }
            if proposal.header.view >= first_view =>
        {
            stripes.iter().all(|(index, _)| *index >= 4)
        }
        _ => true,
    }));
    let start_us = simulation.get_time_us();
    run_load(&mut simulation, 10_000, 8)?;
    let rounds = measure_past_rounds(&mut simulation, &Vec::from_iter(0..48), Level::Full, start_us)?;
    assert!(rounds.max_latency_ms <= 500, "{rounds:?}");
    Ok(())
}

#[test]
fn requests_of_faulty_peers_leave_stripes_for_a_correct_one() -> TestResult {
    let byzantine = Vec::from_iter(27..40);
    let mut simulation = start_cluster(build_config(40, &byzantine))?;
    simulation.wait_for_new_block(&[0], Level::Full, SECOND)?;
    let header = simulation.get_chain().last().unwrap().header.clone();
    let request = Message::StripeRequest {
        view: header.get_view(),
        proposer: header.get_proposer(),
        stripes: StripeSet::below(1),
        is_query: false,
    };
    for &peer in byzantine.iter().chain(&byzantine) {
        simulation.deliver_message(to_index(peer), 0, request.clone());
    }
    simulation.run_for(1)?;
    let answers = record_messages(&mut simulation, |sender, message| {
        (sender == 0 && matches!(message, Message::Stripes { .. })).then_some(())
    });
    simulation.deliver_message(to_index(1), 0, request);
    simulation.run_for(1)?;
    assert_eq!(answers.borrow().len(), 1);
    Ok(())
}
