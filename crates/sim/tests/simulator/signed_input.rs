//! Input that Byzantine validators have signed correctly, and that no correct one would send.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_protocol::{Message, Proposal, StripeLayout, Transit};
use tiercert_sim::{
    Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation, mock::MockScheme,
};
use tiercert_types::{Block, Header, Level, Statement, View};

use crate::support::*;

/// The second one overflows as a time in microseconds.
const BOUNDARY_VALUES: [u64; 5] = [0, u64::MAX / 1_000_000, i64::MAX as u64, 1 << 63, u64::MAX];

/// Returns the scheme of `process`, which follows from the seed.
pub fn derive_scheme(simulation: &Simulation, process: ProcessId) -> MockScheme {
    let (genesis, mut rng) = (simulation.get_genesis(), ChaCha8Rng::seed_from_u64(simulation.config.seed));
    let mut schemes =
        MockScheme::deal(genesis.validators.len(), genesis.threshold, genesis.share_width, &mut rng);
    if let Some(validators) = simulation.config.opposite_vote_keys {
        MockScheme::negate_vote_key(&mut schemes, validators);
    }
    schemes.swap_remove(process)
}

/// Signs `proposal` as `proposer`, and delivers `stripes` to all other processes.
fn send_proposal(
    simulation: &mut Simulation,
    proposer: ProcessId,
    mut proposal: Proposal,
    stripes: &[Bytes],
) {
    let digest = proposal.compute_digest(&simulation.get_genesis().chain_id);
    proposal.signature = derive_scheme(simulation, proposer).sign_digest(&digest);
    let proposal = Arc::new(proposal);
    for process in list_others(simulation, &[proposer]) {
        for (index, bytes) in (0..).zip(stripes) {
            let message = Message::from_stripe(proposal.clone(), index, bytes.clone());
            simulation.inject_message(to_index(proposer), process, message);
        }
    }
}

/// Runs until `proposer` proposes, and returns that proposal, which reaches nobody.
fn intercept_proposal(simulation: &mut Simulation, proposer: ProcessId) -> Result<Proposal, Violation> {
    let (all, view) = (list_others(simulation, &[]), get_diagnostics(simulation, proposer).roles.view);
    drop_traffic(simulation, &[proposer], &all, &[Traffic::Proposals]);
    let proposals = record_messages(simulation, move |_, message| match message {
        Message::Stripes { proposal, .. }
            if proposal.header.get_proposer() == to_index(proposer) && proposal.header.view > view =>
        {
            Some(Proposal::clone(proposal))
        }
        _ => None,
    });
    simulation.wait_until("a proposal", 30 * SECOND, |_| !proposals.borrow().is_empty())?;
    simulation.network.drop_rules.clear();
    Ok(proposals.take().swap_remove(0))
}

#[test]
fn proposal_with_24_stripes_of_a_whole_block_pins_no_memory() -> TestResult {
    const BLOCK_BYTES: usize = 256 << 10;
    let mut config = build_config(4, &[3]);
    config.parameters.max_block_bytes = BLOCK_BYTES;
    let mut simulation = start_cluster(config)?;
    let original = intercept_proposal(&mut simulation, 3)?;
    let stripes = Vec::from_iter((0..24).map(|index| Bytes::from(vec![index; BLOCK_BYTES])));
    let layout = StripeLayout::new(&stripes[0], 1, &stripes);
    send_proposal(&mut simulation, 3, Proposal { layout, ..original }, &stripes);
    simulation.run_for(MILLISECOND)?;
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 6 * BLOCK_BYTES, "{heap:?}");
    Ok(())
}

/// The Byzantine validator is inactive, so substitutes take its turns. Far ahead of the root, it is still the proposer.
#[test]
fn early_proposal_of_an_inactive_validator_does_not_skip_the_view_of_its_substitute() -> TestResult {
    let mut simulation = start_cluster(build_config(7, &[6]))?;
    let turn = simulation.get_chain().iter().find(|block| block.header.proposer == 6).unwrap().header.view;
    simulation.crash(6);
    simulation.run_for(10 * SECOND)?;
    let first_index = simulation.get_chain().len();
    for _ in 0..100 {
        let (latest, view) =
            (simulation.get_chain().last().unwrap().clone(), get_diagnostics(&simulation, 0).roles.view + 3);
        if view % 7 == turn % 7 {
            let header =
                Header { view, proposer: 6, slot: latest.header.slot + 1000, ..latest.header.clone() };
            let block = Block::seal(header, latest.metadata.clone(), []);
            let proposal = Proposal::for_whole_block(&block, Vec::new());
            send_proposal(&mut simulation, 6, proposal, &[block.body.to_bytes()]);
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    let views = Vec::from_iter(simulation.get_chain()[first_index..].iter().map(|block| block.header.view));
    assert!(views.len() >= 19 && views.is_sorted_by(|first, second| first + 1 == *second), "{views:?}");
    simulation.finish()
}

/// The Byzantine validator signs a proposal for every view.
#[test]
fn proposal_out_of_turn_is_not_relayed() -> TestResult {
    const MARKER_SLOT: u64 = 1_000_000;
    let mut simulation = start_cluster(build_config(7, &[6]))?;
    let turn = simulation.get_chain().iter().find(|block| block.header.proposer == 6).unwrap().header.view;
    let relayed_views = record_messages(&mut simulation, |sender, message| match message {
        Message::Stripes { proposal, .. } if sender != 6 && proposal.header.slot == MARKER_SLOT => {
            Some(proposal.header.view)
        }
        _ => None,
    });
    for _ in 0..7 {
        let (latest, view) =
            (simulation.get_chain().last().unwrap().clone(), get_diagnostics(&simulation, 0).roles.view + 1);
        let header = Header { view, proposer: 6, slot: MARKER_SLOT, ..latest.header.clone() };
        let block = Block::seal(header, latest.metadata.clone(), []);
        let proposal = Proposal::for_whole_block(&block, Vec::new());
        send_proposal(&mut simulation, 6, proposal, &[block.body.to_bytes()]);
        simulation.wait_until("the next view", 5 * SECOND, |simulation| {
            get_diagnostics(simulation, 0).roles.view >= view
        })?;
    }
    let views = relayed_views.take();
    assert!(!views.is_empty() && views.iter().all(|view| view % 7 == turn % 7), "{views:?}, turn {turn}");
    simulation.finish()
}

/// Their votes arrive in two batches, before any other.
#[test]
fn votes_with_opposite_keys_get_no_correct_combiner_blamed() -> TestResult {
    let (byzantine, config) = ([0, 1], build_config(10, &[0, 1]));
    let mut simulation =
        start_cluster(Config { opposite_vote_keys: Some(byzantine.map(to_index)), ..config })?;
    let correct = list_others(&simulation, &byzantine);
    let statement = Statement::Skip { view: View(get_diagnostics(&simulation, 0).roles.view + 3) };
    for voter in byzantine {
        let signature = derive_scheme(&simulation, voter).sign_vote(&statement);
        let vote = Message::Vote { statement, signature, attempt: 0, is_direct: false, nonce: None };
        correct.iter().for_each(|&process| simulation.inject_message(to_index(voter), process, vote.clone()));
        simulation.run_for(200 * MILLISECOND)?;
    }
    simulation.finish()
}

/// The tests run with overflow checks, so an integer that would wrap in a release is a panic here.
#[test]
fn proposal_with_any_number_at_its_bound_overflows_nothing() -> TestResult {
    let edits: [fn(&mut Proposal, u64); 8] = [
        |proposal, value| proposal.header.epoch = value,
        |proposal, value| proposal.header.height = value,
        |proposal, value| proposal.header.view = value,
        |proposal, value| proposal.header.slot = value,
        |proposal, value| proposal.header.transaction_count = value as u32,
        |proposal, value| proposal.layout.body_bytes = value as u32,
        |proposal, value| proposal.layout.data_count = value as u8,
        |proposal, value| proposal.transits = vec![Transit { via: value as u32, destination: 0 }],
    ];
    for edit in edits {
        for value in BOUNDARY_VALUES {
            let mut simulation = start_cluster(build_config(4, &[3]))?;
            let mut proposal = intercept_proposal(&mut simulation, 3)?;
            edit(&mut proposal, value);
            send_proposal(&mut simulation, 3, proposal, &[Bytes::new()]);
            simulation.run_for(2 * SECOND)?;
            simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 10 * SECOND)?;
            simulation.finish()?;
        }
    }
    Ok(())
}

/// Writes the largest integer at each of the first offsets of the latest message of each kind.
#[test]
fn message_with_the_largest_integer_at_any_offset_overflows_nothing() -> TestResult {
    let mut simulation = Simulation::new(Config { regions: vec![0, 0, 0, 1], ..build_config(4, &[1]) });
    let latest = Rc::new(RefCell::new(BTreeMap::new()));
    let sink = latest.clone();
    simulation.observer = Some(Box::new(move |_, _, _, message| {
        let bytes = message.encode();
        let tag_length = if matches!(message, Message::Survey { .. }) { 2 } else { 1 };
        sink.borrow_mut().insert(bytes.slice(..tag_length), bytes);
    }));
    simulation.network.conditions.loss_probability = 0.1;
    for second in 0..20 {
        let transaction = simulation.create_transaction(2000, 60_000);
        simulation.submit(2, &transaction);
        simulation.run_for(SECOND)?;
        if second == 10 {
            simulation.replace_disk(1, DiskFault::Empty);
            simulation.start(1);
        }
    }
    simulation.network.conditions.loss_probability = 0.0;
    let (tags, scheme) = (Vec::from_iter(latest.borrow().keys().cloned()), derive_scheme(&simulation, 1));
    assert!(tags.len() >= 25, "only {} kinds of message were sent", tags.len());
    for (tag, offset) in tags.iter().flat_map(|tag| (1..64).map(move |offset| (tag, offset))) {
        let mut bytes = latest.borrow()[tag].to_vec();
        bytes.iter_mut().skip(offset).take(8).for_each(|byte| *byte = u8::MAX);
        let Some(mut message) = Message::decode(&bytes).ok().filter(|_| offset < bytes.len()) else {
            continue;
        };
        match &mut message {
            Message::Vote { statement, signature, .. } => *signature = scheme.sign_vote(statement),
            Message::Share { block_id, share, .. } => *share = scheme.sign_share(&block_id.to_statement()),
            _ => {}
        }
        for process in [0, 2, 3] {
            simulation.inject_message(to_index(1), process, message.clone());
        }
        // The sender stays within its budget for invalid input.
        simulation.run_for(203 * MILLISECOND)?;
    }
    simulation.wait_for_new_block(&[0, 2, 3], Level::Saved, 10 * SECOND)?;
    simulation.finish()
}
