//! A `ready` validator's answers are current. The checker judges its heights, its index and its clock.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use tiercert_protocol::{BlockId, Message};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic};
use tiercert_types::{Aggregate, Bitmap, Certificate, Height, Level, State, Statement};

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];

fn assert_never_ready(simulation: &mut Simulation, processes: &[ProcessId], duration_s: u64) -> TestResult {
    for _ in 0..duration_s * 100 {
        simulation.run_for(10 * MILLISECOND)?;
        for &process in processes {
            assert_ne!(
                simulation.get_state(process),
                Some(State::Ready),
                "{}",
                simulation.describe_processes()
            );
        }
    }
    Ok(())
}

#[test]
fn validator_with_a_damaged_recent_block_is_not_ready_until_the_repair() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let transaction = simulation.create_transaction(50, 60_000);
    restart_with_damaged_transaction(&mut simulation, &transaction)?;
    assert_never_ready(&mut simulation, &[0], 10)?;
    simulation.submit(0, &transaction);
    assert_eq!(get_diagnostics(&simulation, 0).statistics.pool_transactions, 0);

    simulation.network.filter = None;
    wait_until_ready(&mut simulation, &[0], 5 * SECOND)?;
    assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
    assert_eq!(get_diagnostics(&simulation, 0).statistics.pool_transactions, 0);
    Ok(())
}

/// The validator that was cut off first then receives several new blocks, all of them old.
#[test]
fn validators_that_reach_only_each_other_are_not_ready() -> TestResult {
    let mut advanced_count = 0;
    for seed in 0..42 {
        let (first, gap_ms) = (seed % 7, 1500 + seed as u64 * 37);
        let second = (first + 1 + seed / 7) % 7;
        let mut simulation = start_cluster(Config { seed: seed as u64, ..Config::new(7) })?;
        simulation.partition(&[first], false, u64::MAX);
        simulation.run_for(gap_ms * MILLISECOND)?;
        simulation.partition(&[second], false, u64::MAX);
        simulation.run_for(10 * SECOND)?;
        let height = simulation.get_height(first, Level::Preliminary);
        simulation.network.drop_rules.clear();
        simulation.partition(&[first, second], false, 15 * SECOND);
        assert_never_ready(&mut simulation, &[first, second], 15)?;
        advanced_count += usize::from(simulation.get_height(first, Level::Preliminary) > height);
        wait_until_ready(&mut simulation, &[first, second], 10 * SECOND)?;
    }
    assert!(advanced_count > 21, "the first validator received blocks in only {advanced_count} runs");
    Ok(())
}

/// An old saved certificate arrives before the current one.
#[test]
fn validator_is_not_ready_before_its_saved_height_has_caught_up() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.partition(&[0], false, 60 * SECOND);
    let certificates = record_messages(&mut simulation, |sender, message| {
        Some((sender, get_saved_height(message)?, message.clone()))
    });
    simulation.run_for(60 * SECOND)?;
    let (sender, old_height, message) = certificates.take().swap_remove(20);
    drop_traffic(
        &mut simulation,
        &ALL,
        &[0],
        &[Traffic::SavedCertificates, Traffic::StoreVotes, Traffic::Recovery],
    );
    simulation.wait_for_new_block(&[0], Level::Full, 10 * SECOND)?;
    simulation.run_for(3 * SECOND)?;
    assert!(simulation.get_height(0, Level::Saved) < old_height && old_height < Height(40));
    simulation.deliver_message(to_index(sender), 0, message);
    assert_never_ready(&mut simulation, &[0], 3)?;
    simulation.network.drop_rules.clear();
    wait_until_ready(&mut simulation, &[0], 3 * SECOND).map(drop)
}

#[test]
fn validator_with_a_wrong_clock_is_not_ready() -> TestResult {
    for offset_s in [-5 * 3600, -60, -3, 4, 60, 5 * 3600] {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.processes[0].clock_offset_us = offset_s * SECOND as i64;
        simulation.run_for(3 * SECOND)?;
        assert_never_ready(&mut simulation, &[0], 5)?;
        restart_processes(&mut simulation, &[0]);
        assert_never_ready(&mut simulation, &[0], 5)?;
        simulation.processes[0].clock_offset_us = 0;
        wait_until_ready(&mut simulation, &ALL, 6 * SECOND)?;
    }
    Ok(())
}

/// The lost blocks hold a final transaction. In the second run, all validators restart together.
#[test]
fn validator_with_a_damaged_tip_is_not_ready_until_the_repair() -> TestResult {
    for restarted in [&ALL[..1], &ALL] {
        let mut simulation = start_cluster(Config::new(4))?;
        let (transaction, height) =
            (simulation.create_transaction(50, 60_000), simulation.get_height(0, Level::Full));
        assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.is_included(&transaction.compute_id()));
        simulation.damage_tip(0, height);
        simulation.drop_traffic(&ALL, &[0], &[Traffic::Blocks], 10 * SECOND);
        restart_processes(&mut simulation, restarted);
        assert_never_ready(&mut simulation, &[0], 10)?;
        wait_until_ready(&mut simulation, &ALL, 10 * SECOND)?;
    }
    Ok(())
}

/// Three of five validators reach each other. The next proposer can only send, and another validator can only receive.
#[test]
fn block_that_is_proposed_over_one_way_links_does_not_become_final() {
    let config = Config { regions: (0..5).collect(), delays_ms: vec![vec![10; 5]; 5], ..Config::new(5) };
    let mut simulation = start_cluster(config).unwrap();
    simulation.run_for(300 * MILLISECOND).unwrap();
    let sender = get_diagnostics(&simulation, 0).roles.proposers[0] as usize;
    let (receiver, all) = ((sender + 1) % 5, list_others(&simulation, &[]));
    drop_traffic(&mut simulation, &all, &[sender], &Traffic::ALL);
    drop_traffic(&mut simulation, &[receiver], &all, &Traffic::ALL);
    let height = simulation.get_height(receiver, Level::Preliminary);
    simulation.run_for(10 * SECOND).unwrap();
    let is_halted = all.iter().all(|&process| simulation.get_height(process, Level::Preliminary) <= height);
    assert!(is_halted, "a block of the outage is final: {}", simulation.describe_processes());
}

/// Messages pass only from the next proposer to t-1 validators, and from all of those to the others. In the second
/// run the proposer is shutting down, and in the third the receivers request surveys.
#[test]
fn one_way_links_finalize_no_block_of_the_outage_whoever_proposes() -> TestResult {
    for (block_interval_ms, shuts_down) in [(500, false), (500, true), (2000, false)] {
        for turn in 0..7 {
            let delays_ms = vec![vec![10; 7]; 7];
            let mut simulation = start_cluster(Config {
                block_interval_ms,
                regions: (0..7).collect(),
                delays_ms,
                ..Config::new(7)
            })?;
            simulation.run_for((turn * block_interval_ms + 300) * MILLISECOND)?;
            let sender = to_processes(get_diagnostics(&simulation, 0).roles.proposers)[0];
            let others = list_others(&simulation, &[sender]);
            if shuts_down {
                simulation.start_shutdown(sender);
            }
            drop_traffic(&mut simulation, &others, &[sender], &Traffic::ALL);
            drop_traffic(&mut simulation, &others[4..], &others[..4], &Traffic::ALL);
            let block_count = simulation.get_chain().len();
            simulation.run_for(20 * SECOND)?;
            assert_eq!(
                simulation.get_chain().len(),
                block_count,
                "interval {block_interval_ms}, turn {turn}"
            );
            simulation.network.drop_rules.clear();
            simulation.wait_for_new_block(&others, Level::Saved, 30 * SECOND)?;
        }
    }
    Ok(())
}

/// The f faulty validators have consecutive turns, and send neither commit votes nor confirmations.
#[test]
fn proposers_that_withhold_their_confirmations_delay_finality_by_at_most_one_survey() -> TestResult {
    for (block_interval_ms, max_latency_ms) in [(500, 2600), (10_000, 2000)] {
        let faulty = to_processes(get_initial_roles(13).proposers.into_iter().take(4));
        let mut simulation = Simulation::new(Config { block_interval_ms, ..build_config(13, &faulty) });
        let (correct, interval_us) = (list_others(&simulation, &faulty), block_interval_ms * MILLISECOND);
        wait_until_ready(&mut simulation, &correct, 2 * interval_us + 5 * SECOND)?;
        simulation.run_for(5 * interval_us)?;
        let all = list_others(&simulation, &[]);
        drop_traffic(
            &mut simulation,
            &faulty,
            &all,
            &[Traffic::CommitVotes, Traffic::PreliminaryCertificates],
        );
        let rounds = measure_rounds(&mut simulation, &correct, 40 * interval_us)?;
        assert!(rounds.max_latency_ms <= max_latency_ms, "interval {block_interval_ms}: {rounds:?}");
    }
    Ok(())
}

/// Three of five validators reach each other. The next proposer can only send, and the Byzantine validator can only
/// receive. It adds its vote to the commit votes that reach it.
#[test]
fn byzantine_validator_certifies_no_block_that_is_proposed_over_one_way_links() {
    let start_before_proposal = |byzantine: &[ProcessId]| {
        let (regions, delays_ms) = ((0..5).collect(), vec![vec![10; 5]; 5]);
        let mut simulation =
            start_cluster(Config { regions, delays_ms, ..build_config(5, byzantine) }).unwrap();
        simulation.run_for(300 * MILLISECOND).unwrap();
        simulation
    };
    let sender = get_diagnostics(&start_before_proposal(&[]), 0).roles.proposers[0] as usize;
    let receiver = (sender + 1) % 5;
    let mut simulation = start_before_proposal(&[receiver]);
    let (all, height) = (list_others(&simulation, &[]), simulation.get_height(receiver, Level::Preliminary));
    drop_traffic(&mut simulation, &all, &[sender], &Traffic::ALL);
    drop_traffic(&mut simulation, &[receiver], &all, &Traffic::ALL);
    let votes = Rc::new(RefCell::new(BTreeMap::new()));
    let sink = votes.clone();
    simulation.observer = Some(Box::new(move |_, _, recipients, message| {
        if let Message::Votes(Certificate { statement: statement @ Statement::Commit { .. }, aggregate }) =
            message
            && recipients.contains(&to_index(receiver))
        {
            let own_vote = || Bitmap::from_indices(5, [to_index(receiver)]);
            sink.borrow_mut().entry(*statement).or_insert_with(own_vote).union_with(&aggregate.signers);
        }
    }));
    simulation.run_for(10 * SECOND).unwrap();
    for (statement, signers) in votes.take() {
        let is_new = BlockId::from_statement(&statement).is_some_and(|id| id.height > height);
        assert!(!is_new || signers.count() < 4, "a block of the outage has a certificate: {signers:?}");
    }
}

/// Returns a cluster shortly before a proposal, and its proposer, which from now on can only send. The Byzantine
/// validators are at `byzantine_offsets` from the proposer's index.
fn start_with_send_only_proposer(
    validator_count: usize,
    byzantine_offsets: &[usize],
) -> (Simulation, ProcessId) {
    let start_before_proposal = |byzantine: &[ProcessId]| {
        let (regions, delays_ms) =
            ((0..validator_count).collect(), vec![vec![10; validator_count]; validator_count]);
        let mut simulation =
            start_cluster(Config { regions, delays_ms, ..build_config(validator_count, byzantine) }).unwrap();
        simulation.run_for(300 * MILLISECOND).unwrap();
        simulation
    };
    let proposer = get_diagnostics(&start_before_proposal(&[]), 0).roles.proposers[0] as usize;
    let byzantine =
        Vec::from_iter(byzantine_offsets.iter().map(|offset| (proposer + offset) % validator_count));
    let mut simulation = start_before_proposal(&byzantine);
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &all, &[proposer], &Traffic::ALL);
    (simulation, proposer)
}

/// Three of five validators reach each other, and one has crashed.
/// The Byzantine proposer can only send. It sends its commit vote without holding the prepare proof, in the second
/// run also a confirmation with a forged proof, and in the third one as a relay would.
#[test]
fn byzantine_proposer_that_can_only_send_finalizes_no_block() {
    let finalizes_block = |(sends_confirmation, has_proof): (bool, bool)| {
        let (mut simulation, proposer) = start_with_send_only_proposer(5, &[0]);
        let crashed = (proposer + 1) % 5;
        simulation.crash(crashed);
        let block_count = simulation.get_chain().len();
        let headers = record_messages(&mut simulation, move |sender, message| match message {
            Message::Stripes { proposal, .. } if sender == proposer => Some(proposal.header.clone()),
            _ => None,
        });
        simulation.run_for(300 * MILLISECOND).unwrap();
        let header = headers.borrow()[0].clone();
        let statement = Statement::Commit { height: header.get_height(), block_hash: header.compute_hash() };
        let own_vote =
            simulation.assemble_aggregate(&statement, Bitmap::from_indices(5, [to_index(proposer)])).unwrap();
        let mut messages = vec![Message::Votes(Certificate { statement, aggregate: own_vote.clone() })];
        let proof = has_proof.then_some(Aggregate { signers: Bitmap::full(5), ..own_vote });
        messages.extend(sends_confirmation.then_some(Message::ProposalConfirmation { header, proof }));
        for process in list_others(&simulation, &[proposer, crashed]) {
            for message in &messages {
                simulation.inject_message(to_index(proposer), process, message.clone());
            }
        }
        simulation.run_for(10 * SECOND).unwrap();
        simulation.get_chain().len() > block_count
    };
    let runs = [(false, false), (true, true), (true, false)];
    assert_eq!(runs.map(finalizes_block), [false; 3], "a block of the outage is final");
}

/// A known issue: `journal/bug-k4-final-without-quorum.md`. Four of seven validators reach each other, and the correct
/// proposer can only send. One of the four is Byzantine, and can pass the commit votes that reach it to a second
/// Byzantine validator, which can only receive. Each uses only its own key.
#[test]
#[should_panic(expected = "a block of the outage has a certificate")]
fn two_byzantine_validators_certify_no_block_that_is_proposed_over_one_way_links() {
    let (mut simulation, proposer) = start_with_send_only_proposer(7, &[1, 2]);
    let [relay, receiver, crashed] = [1, 2, 3].map(|offset| (proposer + offset) % 7);
    let (all, height) = (list_others(&simulation, &[]), simulation.get_height(relay, Level::Preliminary));
    simulation.crash(crashed);
    drop_traffic(&mut simulation, &[receiver], &all, &Traffic::ALL);
    let votes = Rc::new(RefCell::new(BTreeMap::new()));
    let sink = votes.clone();
    simulation.observer = Some(Box::new(move |_, _, recipients, message| {
        if let Message::Votes(Certificate { statement, aggregate }) = message
            && BlockId::from_statement(statement).is_some_and(|id| id.height > height)
            && recipients.contains(&to_index(relay))
        {
            let own_votes = || Bitmap::from_indices(7, [relay, receiver].map(to_index));
            sink.borrow_mut().entry(*statement).or_insert_with(own_votes).union_with(&aggregate.signers);
        }
    }));
    simulation.run_for(10 * SECOND).unwrap();
    let certified_count = votes.take().into_values().filter(|signers| signers.count() >= 5).count();
    assert_no_regression("certified_count", certified_count as u64, 1);
    assert_eq!(certified_count, 0, "a block of the outage has a certificate");
}

/// No proposer reaches an aggregator with its confirmation. A survey would start only after a timeout.
#[test]
fn confirmation_follows_the_commit_vote_of_a_proposer_that_reaches_no_aggregator() -> TestResult {
    let mut simulation = start_cluster(Config { block_interval_ms: 2000, ..Config::new(100) })?;
    simulation.run_for(SECOND)?;
    let (all, mut block_count) = (list_others(&simulation, &[]), 0);
    while block_count < 3 {
        let roles = get_diagnostics(&simulation, 0).roles;
        let proposer = roles.proposers[0];
        if !roles.aggregators.contains(&proposer) && !roles.combiners.contains(&proposer) {
            let aggregators = to_processes(roles.aggregators);
            drop_traffic(&mut simulation, &to_processes([proposer]), &aggregators, &[Traffic::CommitVotes]);
            block_count += 1;
        }
        simulation.wait_for_new_block(&all, Level::Full, 10 * SECOND)?;
        let latency_ms = simulation.get_time_us() / MILLISECOND
            - 2000 * simulation.get_chain().last().unwrap().header.slot;
        assert!(latency_ms <= 400, "the block of proposer {proposer} took {latency_ms} ms");
        simulation.network.drop_rules.clear();
    }
    Ok(())
}

/// Three of five validators reach each other, the correct proposer can only send, and one validator can only receive.
/// A Byzantine one of the three claims to relay a confirmation.
#[test]
fn forged_relayed_confirmation_finalizes_no_block() -> TestResult {
    let (mut simulation, proposer) = start_with_send_only_proposer(5, &[2]);
    let (all, receiver, relay) = (list_others(&simulation, &[]), (proposer + 1) % 5, (proposer + 2) % 5);
    drop_traffic(&mut simulation, &[receiver], &all, &Traffic::ALL);
    let block_count = simulation.get_chain().len();
    let headers = record_messages(&mut simulation, |_, message| match message {
        Message::Stripes { proposal, .. } => Some(proposal.header.clone()),
        _ => None,
    });
    simulation.run_for(300 * MILLISECOND)?;
    let header = headers.borrow()[0].clone();
    let statement = Statement::Commit { height: header.get_height(), block_hash: header.compute_hash() };
    simulation.inject_message(
        to_index(relay),
        receiver,
        Message::ProposalConfirmation { header, proof: None },
    );
    for voter in list_others(&simulation, &[proposer, receiver]) {
        let aggregate =
            simulation.assemble_aggregate(&statement, Bitmap::from_indices(5, [to_index(voter)])).unwrap();
        simulation.inject_message(
            to_index(relay),
            receiver,
            Message::Votes(Certificate { statement, aggregate }),
        );
    }
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_chain().len(), block_count, "a block of the outage is final");
    Ok(())
}

/// Exactly t validators answer surveys. One of them gets no reply to its probes, so it votes but does not count in the
/// quorum margin. The Byzantine validator sends nothing but its proposals.
#[test]
fn survey_confirms_a_block_with_answers_that_do_not_count_in_the_margin() -> TestResult {
    let interval_us = 10 * SECOND;
    let mut simulation = Simulation::new(Config { block_interval_ms: 10_000, ..build_config(4, &[3]) });
    wait_until_ready(&mut simulation, &ALL[..3], 3 * interval_us)?;
    let withheld = Traffic::ALL.into_iter().filter(|&traffic| traffic != Traffic::Proposals);
    drop_traffic(&mut simulation, &[3], &ALL, &Vec::from_iter(withheld));
    drop_traffic(&mut simulation, &[1], &[0], &[Traffic::Other]);
    simulation.run_for(3 * interval_us)?;
    let rounds = measure_rounds(&mut simulation, &ALL[..3], 12 * interval_us)?;
    assert!(rounds.max_latency_ms <= 8000, "a block waited for its child: {rounds:?}");
    Ok(())
}

/// A limit of P5 that no protocol can remove: `docs/promises.md`. Four validators form two pairs
/// at every instant, and the pairs change each second.
#[test]
#[should_panic(expected = "blocks became final without a quorum at any instant")]
fn rotating_partition_finalizes_no_block() {
    let mut simulation = start_cluster(Config::new(4)).unwrap();
    simulation.run_for(400 * MILLISECOND).unwrap();
    let slot = simulation.get_time_us() / MILLISECOND / simulation.config.block_interval_ms;
    for partner in (1..4).cycle().take(60) {
        simulation.partition(&[0, partner], false, SECOND);
        simulation.run_for(SECOND).unwrap();
    }
    let block_count = simulation.get_chain().iter().filter(|block| block.header.slot > slot).count();
    assert_no_regression("block_count", block_count as u64, 30);
    assert!(block_count == 0, "{block_count} blocks became final without a quorum at any instant");
}
