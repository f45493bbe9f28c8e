//! A starter gets the evidence of a witness that it does not reach through a relay, which can only omit it.

use rand::RngExt;
use tiercert_crypto::Scheme;
use tiercert_protocol::{EvidenceRequest, Message, SignedEvidence};
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Epoch, Hash, VoteLogState, get_threshold};

use crate::{signed_input::derive_scheme, support::*, trials::run_trials};

const STARTER: ProcessId = 0;
const WITNESS: ProcessId = 1;
const RELAY: ProcessId = 3;

fn cut_links(simulation: &mut Simulation, first: &[ProcessId], second: &[ProcessId]) {
    drop_traffic(simulation, first, second, &Traffic::ALL);
    drop_traffic(simulation, second, first, &Traffic::ALL);
}

fn is_voting(simulation: &Simulation) -> bool {
    simulation.get_validator(STARTER).unwrap().is_voting()
}

fn sign_evidence(
    simulation: &Simulation,
    signer: ProcessId,
    chain_id: &Hash,
    mut evidence: SignedEvidence,
) -> SignedEvidence {
    evidence.signature =
        derive_scheme(simulation, signer).sign_digest(&evidence.compute_digest(chain_id, Epoch::ZERO));
    evidence
}

fn deliver_evidence(simulation: &mut Simulation, evidence: SignedEvidence) -> TestResult {
    simulation.inject_message(to_index(RELAY), STARTER, Message::SignedEvidence(evidence));
    simulation.run_for(15 * SECOND)
}

/// Restarts one of exactly t validators. Returns the witness's response, which the network has dropped.
fn intercept_evidence(has_old_disk: bool) -> Result<(Simulation, SignedEvidence), Violation> {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..build_config(4, &[RELAY]) })?;
    simulation.run_for(200 * MILLISECOND)?;
    simulation.crash(2);
    // Only the witness gets the starter's next vote, which the backup lacks.
    simulation.crash(RELAY);
    simulation.back_up_disk(STARTER);
    simulation.run_for(30 * SECOND)?;
    simulation.crash(STARTER);
    if has_old_disk {
        simulation.replace_disk(STARTER, DiskFault::Old);
    }
    cut_links(&mut simulation, &[STARTER], &[WITNESS]);
    simulation.network.filter = Some(Box::new(|message| {
        !matches!(
            message,
            Message::SignedEvidence(_) | Message::Routed(_) | Message::Vote { .. } | Message::Votes(_)
        )
    }));
    let responses = record_messages(&mut simulation, |_, message| match message {
        Message::SignedEvidence(evidence) => Some(evidence.clone()),
        _ => None,
    });
    [STARTER, RELAY].into_iter().for_each(|process| simulation.start(process));
    simulation.run_for(60 * SECOND)?;
    assert!(!is_voting(&simulation));
    Ok((simulation, responses.take().pop().expect("the witness has responded")))
}

/// With 99 validators, the starter reaches none of its witnesses, so another peer must relay.
#[test]
fn starter_votes_while_a_link_between_regions_or_its_whole_shard_is_cut() -> TestResult {
    for (validator_count, cut_region) in [(9, 2), (21, 2), (99, 0)] {
        let regions = Vec::from_iter((0..validator_count).map(|process| process % 3));
        let mut simulation = start_cluster(Config { regions, ..Config::new(validator_count) })?;
        let unreached = Vec::from_iter((1..validator_count).filter(|process| process % 3 == cut_region));
        cut_links(&mut simulation, &[STARTER], &unreached);
        simulation.crash(1);
        restart_processes(&mut simulation, &[STARTER]);
        simulation.wait_until("the starter votes", 60 * SECOND, is_voting)?;
    }
    Ok(())
}

#[test]
fn relayed_evidence_exposes_an_old_log() -> TestResult {
    let (mut simulation, evidence) = intercept_evidence(true)?;
    let get_log_state =
        |simulation: &Simulation| simulation.get_validator(STARTER).unwrap().get_health().vote_log;
    assert_ne!(get_log_state(&simulation), VoteLogState::Lost);
    deliver_evidence(&mut simulation, evidence)?;
    assert_eq!((get_log_state(&simulation), is_voting(&simulation)), (VoteLogState::Lost, false));
    Ok(())
}

#[test]
fn evidence_counts_only_with_its_own_content_nonce_requester_chain_and_signer() -> TestResult {
    let (mut simulation, genuine) = intercept_evidence(false)?;
    let chain_id = simulation.get_genesis().chain_id;
    let edit_evidence = |edit: fn(&mut SignedEvidence)| {
        let mut evidence = genuine.clone();
        edit(&mut evidence);
        evidence
    };
    let earlier = sign_evidence(
        &simulation,
        WITNESS,
        &chain_id,
        edit_evidence(|evidence| evidence.response.nonce ^= 1),
    );
    let foreign = sign_evidence(
        &simulation,
        WITNESS,
        &chain_id,
        edit_evidence(|evidence| evidence.requester = to_index(2)),
    );
    let forgeries = [
        edit_evidence(|evidence| evidence.response.evidence.clear()),
        edit_evidence(|evidence| evidence.response.certificates.clear()),
        SignedEvidence { signature: earlier.signature, ..genuine.clone() },
        SignedEvidence { signature: foreign.signature, ..genuine.clone() },
        earlier,
        foreign,
        sign_evidence(&simulation, WITNESS, &Hash::compute(&[b"another chain"]), genuine.clone()),
        sign_evidence(&simulation, RELAY, &chain_id, genuine.clone()),
    ];
    for (index, forgery) in forgeries.into_iter().enumerate() {
        deliver_evidence(&mut simulation, forgery)?;
        assert!(!is_voting(&simulation), "forgery {index} counts");
    }
    assert_eq!(get_diagnostics(&simulation, STARTER).statistics.blamed, [RELAY as u32]);
    deliver_evidence(&mut simulation, genuine)?;
    assert!(is_voting(&simulation));
    Ok(())
}

#[test]
fn flood_of_requests_does_not_pass_the_relay_or_block_a_start() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[2]))?;
    simulation.crash(2);
    cut_links(&mut simulation, &[STARTER], &[WITNESS]);
    let relayed = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::EvidenceRequest(request) if request.requester == to_index(2)).then_some(())
    });
    for nonce in 0..40_000 {
        if nonce == 5000 {
            restart_processes(&mut simulation, &[STARTER]);
        }
        let request = EvidenceRequest { requester: to_index(2), witness: to_index(WITNESS), nonce };
        simulation.inject_message(to_index(2), RELAY, Message::EvidenceRequest(request));
        simulation.run_for(MILLISECOND)?;
    }
    let relayed_count = relayed.take().len();
    assert!((1..=40).contains(&relayed_count), "{relayed_count} requests were relayed in 40 s");
    assert!(is_voting(&simulation));
    Ok(())
}

/// Of exactly t validators, the starter reaches one. Only a survey by that one covers both the starter and a quorum.
fn check_restart_with_one_link(validator_count: usize) {
    run_trials(8, |trial| {
        let (regions, threshold) =
            (Vec::from_iter((0..validator_count).map(|process| process % 3)), get_threshold(validator_count));
        let mut simulation =
            start_cluster(Config { seed: trial.rng.random(), regions, ..Config::new(validator_count) })?;
        (threshold..validator_count).for_each(|process| simulation.crash(process));
        cut_links(&mut simulation, &[STARTER], &trial.select(1..threshold, threshold - 2));
        simulation.run_for(trial.rng.random_range(20 * SECOND..60 * SECOND))?;
        restart_processes(&mut simulation, &[STARTER]);
        let end_us = simulation.get_time_us() + 60 * SECOND;
        let halt_us = simulation.wait_until("the starter votes", 600 * SECOND, |simulation| {
            is_voting(simulation) || simulation.get_time_us() >= end_us
        })?;
        trial.record_figure("until the starter votes (s)", halt_us / SECOND, 30);
        simulation.network.drop_rules.clear();
        let recovery_us = simulation.wait_until("the starter votes", 600 * SECOND, is_voting)?;
        assert_no_regression("recovery_s", recovery_us / SECOND, 10);
        Ok(())
    });
}

#[test]
fn starter_with_one_link_votes_within_30_s_among_19_validators() {
    check_restart_with_one_link(19);
}

#[test]
fn starter_with_one_link_votes_within_30_s_among_34_validators() {
    check_restart_with_one_link(34);
}

#[test]
fn starter_with_one_link_votes_within_30_s_among_67_validators() {
    check_restart_with_one_link(67);
}
