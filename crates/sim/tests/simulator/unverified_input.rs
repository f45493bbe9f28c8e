//! A correct validator neither relays nor acts on what it has not verified.

use tiercert_protocol::{MergeRequest, Message};
use tiercert_sim::{Config, MILLISECOND, ProcessId, ProposalTactic, SECOND, Tactics, Traffic, Violation};
use tiercert_types::{
    Aggregate, Bitmap, Block, Certificate, Hash, Header, Level, State, Statement, Transaction,
};

use crate::support::*;

fn forge_certificate(statement: Statement, validator_count: usize) -> Message {
    let aggregate = Aggregate { signers: Bitmap::full(validator_count), signature: Default::default() };
    Message::Certificate(Certificate { statement, aggregate })
}

/// The checker rejects a commit vote for a block that is neither prepared nor final.
#[test]
fn group_secret_makes_no_block_final() -> TestResult {
    for uses_bls in [false, true] {
        let mut simulation = start_cluster(Config { uses_bls, ..build_config(4, &[3]) })?;
        simulation.set_tactics(Tactics { holds_group_secret: true, ..Tactics::default() });
        let rounds =
            measure_rounds(&mut simulation, &[0, 1, 2], if uses_bls { 3 * SECOND } else { 60 * SECOND })?;
        assert_eq!(rounds.missed_slot_count, 0);
        wait_until_ready(&mut simulation, &[0, 1, 2], 0)?;
    }
    Ok(())
}

#[test]
fn chain_of_unproven_parents_pins_no_memory() -> TestResult {
    let mut config = Config { regions: vec![0; 4], ..build_config(4, &[3]) };
    config.parameters.max_block_bytes = 256 << 10;
    let mut simulation = start_cluster(config)?;
    drop_traffic(&mut simulation, &[3], &[0, 1, 2], &[Traffic::Proposals]);
    simulation.set_tactics(Tactics { proposals: ProposalTactic::FabricatedParents, ..Tactics::default() });
    simulation.run_for(12 * SECOND)?;
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 2 << 20, "{heap:?}");
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 5 * SECOND).map(drop)
}

/// The checker verifies every proof that a correct validator sends.
#[test]
fn forged_proof_attached_to_a_proposal_is_not_relayed() -> TestResult {
    let mut simulation = start_cluster(build_config(31, &[30]))?;
    simulation.set_tactics(Tactics { attaches_forged_proofs: true, ..Tactics::default() });
    let observers = list_others(&simulation, &[30]);
    assert_eq!(measure_rounds(&mut simulation, &observers, 10 * SECOND)?.missed_slot_count, 0);
    simulation.finish()
}

/// Returns the slowest round. In an attack, a forgery precedes each preliminary certificate at every validator.
fn measure_with_forged_preliminary(is_attacking: bool) -> Result<u64, Violation> {
    let byzantine: Vec<ProcessId> = (0..39).step_by(3).collect();
    let mut simulation = start_cluster(build_config(40, &byzantine))?;
    let observers = list_others(&simulation, &byzantine);

    let heights = record_messages(&mut simulation, |_, message| match message {
        Message::Certificate(Certificate { statement: Statement::Commit { height, .. }, .. }) => {
            Some(*height)
        }
        _ => None,
    });
    let (start_us, mut last_height) = (simulation.get_time_us(), None);
    for _ in 0..5000 {
        simulation.run_for(MILLISECOND)?;
        if let Some(height) =
            heights.take().into_iter().max().filter(|&height| is_attacking && Some(height) > last_height)
        {
            last_height = Some(height);
            let forgery = forge_certificate(Statement::Commit { height, block_hash: Hash::default() }, 40);
            let sender = to_index(byzantine[height.0 as usize % byzantine.len()]);
            observers.iter().for_each(|&process| simulation.inject_message(sender, process, forgery.clone()));
        }
    }
    Ok(measure_past_rounds(&mut simulation, &observers, Level::Full, start_us)?.max_latency_ms)
}

#[test]
fn forged_preliminary_certificate_does_not_displace_the_real_one() -> TestResult {
    let (normal_ms, attacked_ms) =
        (measure_with_forged_preliminary(false)?, measure_with_forged_preliminary(true)?);
    assert!(attacked_ms < normal_ms + 100, "{attacked_ms} ms instead of {normal_ms} ms");
    Ok(())
}

/// No saved certificate reaches the victim, whatever a peer claims.
#[test]
fn forged_saved_certificate_does_not_extend_readiness() -> TestResult {
    let mut simulation = start_cluster(build_config(31, &[30]))?;
    let (all, roles) = (list_others(&simulation, &[]), get_initial_roles(31));
    let role_holders = to_processes(roles.combiners.into_iter().chain(roles.aggregators));
    let victim = (0..30).rfind(|process| !role_holders.contains(process)).unwrap();

    drop_traffic(&mut simulation, &all, &[victim], &[Traffic::SavedCertificates, Traffic::StoreVotes]);
    for _ in 0..30 {
        let height = simulation.get_height(victim, Level::Full);
        simulation.inject_message(to_index(30), victim, forge_certificate(Statement::Store { height }, 31));
        simulation.run_for(100 * MILLISECOND)?;
    }
    assert_ne!(simulation.get_state(victim), Some(State::Ready));
    Ok(())
}

/// The checker rejects a partial sum for a block without a preliminary certificate.
#[test]
fn merge_does_not_start_before_the_preliminary_certificate() -> TestResult {
    let mut simulation = start_cluster(build_config(10, &[9]))?;
    let all = list_others(&simulation, &[]);
    simulation.set_tactics(Tactics { requests_merges: true, ..Tactics::default() });
    simulation.drop_traffic(&all, &all, &[Traffic::CommitVotes], 3 * SECOND);
    simulation.run_for(3 * SECOND)?;
    simulation.wait_for_new_block(&all[..9], Level::Saved, 10 * SECOND).map(drop)
}

/// The block is preliminary, and no coordinator's request arrives.
#[test]
fn merge_request_of_a_validator_without_that_role_is_not_served() -> TestResult {
    let aggregators = to_processes(get_initial_roles(31).aggregators);
    let attacker = (0..31).rfind(|process| !aggregators.contains(process)).unwrap();
    let mut simulation = start_cluster(build_config(31, &[attacker]))?;
    simulation.network.filter = Some(Box::new(|message| !matches!(message, Message::MergeRequest { .. })));
    let messages = record_messages(&mut simulation, |sender, message| Some((sender, message.clone())));
    simulation.run_for(400 * MILLISECOND)?;
    let find_preliminary = |(_, message): &(_, Message)| match message {
        Message::MergeRequest { preliminary, .. } => Some(preliminary.clone()),
        _ => None,
    };
    let preliminary = messages.borrow().iter().rev().find_map(find_preliminary).unwrap();
    let mut request_count = 0;
    for (merger, message) in messages.take() {
        if let Message::HeldShares { block_id, owners } = message
            && merger != attacker
            && block_id.to_statement() == preliminary.statement
            && simulation.get_height(merger, Level::Preliminary) == block_id.height
        {
            let others = (0..31u32).filter(|&index| !owners.contains(index));
            let contributors = Bitmap::from_indices(31, owners.iter().chain(others).take(21));
            let request = MergeRequest { attempt: 1, contributors, part: owners, recheck: false };
            simulation.inject_message(
                to_index(attacker),
                merger,
                Message::MergeRequest { preliminary: preliminary.clone(), request },
            );
            request_count += 1;
        }
    }
    simulation.run_for(50 * MILLISECOND)?;
    let sums = messages
        .take()
        .into_iter()
        .filter(|(_, message)| matches!(message, Message::PartialSum { sum: Some(_), .. }));
    assert!(request_count > 0);
    assert_eq!(sums.count(), 0);
    Ok(())
}

/// Hashing the block would allocate an id of 32 bytes for each of its 12-byte transactions.
#[test]
fn unsolicited_block_is_not_hashed() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[3]))?;
    let transaction = Transaction { payload: Default::default(), expires_at_ms: 1 };
    let header = Header { height: simulation.get_height(0, Level::Full).0 + 1, ..Header::default() };
    let block = Block::seal(header, Default::default(), std::iter::repeat_n(&transaction, (2 << 20) / 12));
    let id_bytes = size_of_val(&block.transaction_ids[..]);
    simulation.inject_message(to_index(3), 0, Message::Block((&block).into()));
    simulation.run_for(SECOND)?;
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < (2 << 20) + id_bytes, "{heap:?}");
    Ok(())
}
