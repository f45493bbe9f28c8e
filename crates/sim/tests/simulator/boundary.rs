//! What a Byzantine validator or a crash can do at the boundary between two epochs.

use tiercert_consensus::Metadata;
use tiercert_crypto::Scheme;
use tiercert_protocol::{
    AnswerGroup, BlockId, Condition, Fact, Input, Message, NextEpoch, NoncePath, Proposal, Scope,
    SurveyOptions, SurveyStep,
};
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{
    Aggregate, Bitmap, Block, BlockKind, Certificate, Commitments, Epoch, EpochInfo, Header, Height, Level,
    Parameters, Statement, View, VoteLogState,
};

use crate::{epochs::wait_for_epoch, signed_input::derive_scheme, support::*};

/// The Byzantine gatherer 3 has put the nonce of validator 0, whose log is lost, into a survey of `epoch`.
fn is_confirmed_by_answers(epoch: Epoch) -> bool {
    let mut simulation = start_cluster(Config { checks_rules: false, ..build_config(4, &[3]) }).unwrap();
    simulation.network.filter = Some(Box::new(|message| !matches!(message, Message::Survey { .. })));
    let nonces = record_messages(&mut simulation, |sender, message| match message {
        Message::Survey { step: SurveyStep::Nonce { id: 7, nonce }, .. } if sender == 0 => Some(*nonce),
        _ => None,
    });
    simulation.replace_disk(0, DiskFault::Empty);
    simulation.start(0);
    simulation.run_for(3 * SECOND).unwrap();
    let send_step = |simulation: &mut Simulation, step| {
        simulation.inject_message(to_index(3), 0, Message::Survey { step, certificates: Vec::new() });
        simulation.run_for(100 * MILLISECOND).unwrap();
    };
    send_step(
        &mut simulation,
        SurveyStep::Call { id: 7, scope: Scope::Validator, options: SurveyOptions::default() },
    );
    let path = NoncePath { nonce: nonces.borrow()[0], ..NoncePath::default() };
    let fact = Fact::State { highest_view: View::ZERO, condition: Condition::Running };
    let digest = fact.compute_digest(&simulation.get_genesis().chain_id, epoch, &path.compute_root());
    let signatures = [1, 2, 3].map(|signer| derive_scheme(&simulation, signer).sign_answer(&digest));
    let aggregate = Aggregate {
        signers: Bitmap::from_indices(4, [1u32, 2, 3]),
        signature: derive_scheme(&simulation, 3).add_signatures(&signatures).unwrap(),
    };
    send_step(&mut simulation, SurveyStep::Result { path, groups: vec![AnswerGroup { fact, aggregate }] });
    simulation.run_for(10 * SECOND).unwrap();
    simulation.get_validator(0).unwrap().get_health().vote_log == VoteLogState::Confirmed
}

#[test]
fn answers_of_another_epoch_confirm_no_log() {
    assert_eq!([Epoch::ZERO, Epoch(1)].map(is_confirmed_by_answers), [true, false]);
}

/// Otherwise a proposal of a closing view would prove an equivocation in the next epoch's view with that number.
#[test]
fn proposal_signature_is_valid_in_one_epoch() {
    let block = Block::seal(Header::default(), Default::default(), []);
    let signature = Proposal::<Certificate>::for_whole_block(&block, Vec::new()).get_signature();
    assert_ne!(
        signature.compute_digest(&block.hash, Epoch::ZERO),
        signature.compute_digest(&block.hash, Epoch(1))
    );
}

/// Runs until a block of a kind that `is_expected` accepts is proposed, and returns its header.
pub fn wait_for_proposal(simulation: &mut Simulation, is_expected: fn(BlockKind) -> bool) -> Header {
    let headers = record_messages(simulation, move |_, message| match message {
        Message::Stripes { proposal, .. } => {
            let kind = proposal.header.open_metadata(&proposal.metadata).ok()?.kind;
            is_expected(kind).then(|| proposal.header.clone())
        }
        _ => None,
    });
    let end_us = simulation.get_time_us() + 20 * SECOND;
    while headers.borrow().is_empty() {
        assert!(simulation.get_time_us() < end_us, "no such block is proposed");
        simulation.run_for(MILLISECOND).unwrap();
    }
    headers.borrow()[0].clone()
}

fn start_change_of_five(byzantine: &[ProcessId]) -> Simulation {
    let (regions, delays_ms) = ((0..5).collect(), vec![vec![10; 5]; 5]);
    let mut simulation = start_cluster(Config { regions, delays_ms, ..build_config(5, byzantine) }).unwrap();
    simulation.start_change(&simulation.list_members(), Parameters::default());
    simulation
}

/// P5. Three of five validators reach each other, and the last block's proposer can only send. The next proposer is
/// Byzantine, and hears only those two. It signs a closing block and both votes for it without any prepare proof.
#[test]
fn close_votes_over_one_way_links_finalize_no_block() -> TestResult {
    let is_last = |kind| matches!(kind, BlockKind::Last { .. });
    let mut rehearsal = start_change_of_five(&[]);
    let last_header = wait_for_proposal(&mut rehearsal, is_last);
    let next_proposer = get_diagnostics(&rehearsal, 0).roles.proposers[1];
    let (sender, byzantine) = (last_header.proposer as usize, next_proposer as usize);

    let mut simulation = start_change_of_five(&[byzantine]);
    simulation
        .run_for(last_header.slot * 500 * MILLISECOND - 100 * MILLISECOND - simulation.get_time_us())?;
    let (group, block_count) = (list_others(&simulation, &[sender, byzantine]), simulation.get_chain().len());
    drop_traffic(&mut simulation, &group, &[sender, byzantine], &Traffic::ALL);
    drop_traffic(&mut simulation, &[byzantine], &[sender], &Traffic::ALL);
    let proposals = record_messages(&mut simulation, |_, message| match message {
        Message::Stripes { proposal, .. } => Some(proposal.clone()),
        _ => None,
    });
    simulation.run_for(600 * MILLISECOND)?;
    let parent = proposals.borrow()[0].clone();
    let last = Block::from_parts(parent.header.clone(), parent.metadata.clone(), Default::default()).unwrap();
    assert!(is_last(last.commitments.kind));
    let Header { height, view, slot, .. } = last.header;
    let header = Header {
        height: height + 1,
        view: view + 1,
        slot: slot + 1,
        proposer: next_proposer,
        parent_hash: last.hash,
        ..Header::default()
    };
    let metadata = Metadata::for_genesis(5).encode(&Commitments::new(BlockKind::Closing, &[]));
    let closing = Block::seal(header, metadata, []);
    let mut proposal = Proposal::for_whole_block(&closing, Vec::new());
    let digest = proposal.compute_digest(&simulation.get_genesis().chain_id);
    proposal.signature = derive_scheme(&simulation, byzantine).sign_digest(&digest);
    let (view, BlockId { height, block_hash }) = (closing.header.get_view(), BlockId::new(&last));
    let mut messages = vec![Message::from_stripe(proposal.into(), 0, closing.body.to_bytes())];
    for statement in
        [Statement::Prepare { view, block_hash: closing.hash }, Statement::Close { view, height, block_hash }]
    {
        let signers = Bitmap::from_indices(5, [to_index(byzantine)]);
        let aggregate = simulation.assemble_aggregate(&statement, signers).unwrap();
        messages.push(Message::Votes(Certificate { statement, aggregate }));
    }
    let statements = record_messages(&mut simulation, |_, message| match message {
        Message::Votes(Certificate { statement: Statement::Close { .. }, .. }) => Some(false),
        Message::Certificate(Certificate { statement: Statement::Close { .. }, .. }) => Some(true),
        _ => None,
    });
    for message in messages {
        group
            .iter()
            .for_each(|&process| simulation.inject_message(to_index(byzantine), process, message.clone()));
    }
    simulation.run_for(10 * SECOND)?;
    assert!(statements.borrow().contains(&false), "no close vote is cast");
    assert!(!statements.borrow().contains(&true), "close votes make a block of the outage final");
    assert_eq!(simulation.get_chain().len(), block_count);
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&group, Level::Saved, 30 * SECOND).map(drop)
}

/// Validators 1 and 2 stay, 0 and 3 leave, and 4 and 5 join. Returns the epoch of validator 1 at the crash.
fn crash_during_handover(
    delay_us: u64,
    victims: &[ProcessId],
    fault: Option<DiskFault>,
) -> Result<usize, Violation> {
    let config = Config {
        seed: delay_us,
        regions: vec![0, 1, 2, 0, 1, 2],
        delays_ms: vec![vec![5; 3]; 3],
        joiner_count: 2,
        ..Config::new(6)
    };
    let (mut simulation, members) = (start_cluster(config)?, [5, 2, 4, 1]);
    simulation.back_up_disk(victims[0]);
    simulation.start_change(&members, Parameters::default());
    wait_for_proposal(&mut simulation, |kind| matches!(kind, BlockKind::Last { .. }));
    simulation.run_for(delay_us)?;
    let epoch = simulation.get_process_epoch(1);
    fault.inspect(|&fault| simulation.replace_disk(victims[0], fault));
    restart_processes(&mut simulation, victims);
    wait_for_epoch(&mut simulation, 1, 30 * SECOND)?;
    simulation.wait_for_new_block(&members, Level::Saved, 30 * SECOND)?;
    wait_until_ready(&mut simulation, &members, 15 * SECOND)?;
    simulation.finish().map(|()| epoch)
}

/// A sync takes at least 2 ms, so the crashes fall between all steps from the last proposal to the first votes after it.
#[test]
fn crash_at_each_step_of_a_handover_keeps_the_promises() -> TestResult {
    let all = [1, 0, 2, 3, 4, 5];
    let cases = [
        (&all[..1], None),
        (&all[..], None),
        (&all[..1], Some(DiskFault::Old)),
        (&all[..1], Some(DiskFault::Empty)),
        (&all[1..2], Some(DiskFault::Empty)),
        (&all[..], Some(DiskFault::Copy)),
    ];
    for (victims, fault) in cases {
        let delays_ms = (0..80).step_by(2).chain((500..540).step_by(4));
        let results = delays_ms.map(|delay_ms| crash_during_handover(delay_ms * MILLISECOND, victims, fault));
        let epochs: Vec<_> = results.collect::<Result<_, _>>()?;
        assert_eq!((epochs[0], epochs[39]), (0, 1), "the crashes miss the entry");
    }
    Ok(())
}

/// A store vote of the new epoch covers the blocks of the old one.
#[test]
fn validator_with_a_damaged_block_of_the_old_epoch_casts_no_store_vote_in_the_new_one() -> TestResult {
    let mut simulation = start_change_of_five(&[]);
    simulation.network.filter = Some(Box::new(|message| get_final_height(message) != Some(Height(2))));
    simulation.damage_block(0, Height(2));
    wait_for_epoch(&mut simulation, 1, 10 * SECOND)?;
    let votes = record_messages(&mut simulation, |sender, message| match message {
        Message::Vote { statement, .. } | Message::Votes(Certificate { statement, .. }) if sender == 0 => {
            matches!(statement, Statement::Store { .. }).then_some(())
        }
        _ => None,
    });
    simulation.run_for(5 * SECOND)?;
    assert_eq!((simulation.get_process_epoch(0), votes.borrow().len()), (1, 0));
    simulation.network.filter = None;
    simulation.wait_until("a store vote", 30 * SECOND, |_| !votes.borrow().is_empty()).map(drop)
}

/// Validator 1 is down from before the change, so no vote of the new epoch can expose its log.
#[test]
fn lost_log_stays_lost_across_the_entry_without_any_evidence() -> TestResult {
    let mut simulation = start_change_of_five(&[]);
    simulation.replace_disk(1, DiskFault::Empty);
    wait_for_epoch(&mut simulation, 1, 15 * SECOND)?;
    simulation.wait_for_new_block(&[0], Level::Saved, 10 * SECOND)?;
    simulation.crash(4);
    simulation.start(1);
    simulation.run_for(30 * SECOND)?;
    let vote_log = simulation.get_validator(1).unwrap().get_health().vote_log;
    assert_eq!((simulation.get_process_epoch(1), vote_log), (1, VoteLogState::Lost));
    simulation.finish()
}

#[test]
fn validator_with_slow_syncs_enters_the_next_epoch_only_with_a_synced_last_block() -> TestResult {
    let mut simulation = start_change_of_five(&[]);
    simulation.processes[0].serial_sync_us = Some(3 * SECOND);
    simulation.wait_until("the entry", 30 * SECOND, |simulation| simulation.get_process_epoch(0) == 1)?;
    let last_height = simulation.get_chain().iter().filter(|block| block.header.epoch == 0).count();
    assert!(simulation.get_stored_height(0) >= Height(last_height as u64));
    simulation.finish()
}

#[test]
fn change_that_too_few_voters_know_leaves_the_block_rate() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let info = EpochInfo { epoch: Epoch(1), ..simulation.get_genesis().into() };
    let next = NextEpoch::new(info.into(), Height(simulation.get_chain().len() as u64));
    [0, 1].into_iter().for_each(|process| simulation.inject_input(process, Input::NextEpoch(next.clone())));
    simulation.run_for(30 * SECOND)?;
    let first_count = simulation.get_chain().len();
    let last_views = record_messages(&mut simulation, |_, message| match message {
        Message::Stripes { proposal, .. } => proposal
            .header
            .open_metadata(&proposal.metadata)
            .ok()?
            .get_next_epoch_hash()
            .map(|_| proposal.header.view),
        _ => None,
    });
    simulation.run_for(100 * SECOND)?;
    let block_count = simulation.get_chain().len() - first_count;
    println!("{block_count} blocks");
    assert!(block_count >= 180, "{block_count} blocks in 200 slots");
    let last_views = last_views.borrow();
    assert!(last_views.first() < last_views.last(), "the handover is not tried again");
    Ok(())
}
