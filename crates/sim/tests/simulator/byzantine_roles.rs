//! f Byzantine validators attack the stripes, the roles, the routes and the failure detector.

use std::collections::BTreeSet;

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, ProcessId, ProposalTactic, SECOND, Simulation, Tactics, Violation};
use tiercert_types::{Level, Statement};

use crate::{support::*, trials::*};

const VALIDATOR_COUNT: usize = 31;
const FAULT_BOUND: usize = 10;
const SEED_COUNT: u64 = 8;
/// Every validator gets a turn in this time.
const CYCLE_US: u64 = 20 * SECOND;

/// Returns a cluster in which `byzantine_count` random validators have begun `tactics`, and the correct ones.
fn start_attack(
    trial: &mut Trial,
    byzantine_count: usize,
    tactics: Tactics,
) -> Result<(Simulation, Vec<ProcessId>), Violation> {
    let byzantine = trial.select(0..VALIDATOR_COUNT, byzantine_count);
    let mut simulation =
        start_cluster(Config { seed: trial.rng.random(), ..build_config(VALIDATOR_COUNT, &byzantine) })?;
    simulation.set_tactics(tactics);
    let correct = list_others(&simulation, &byzantine);
    Ok((simulation, correct))
}

/// Runs for one cycle, and returns the number of proposals of `correct` validators that did not become final.
fn count_lost_proposals(simulation: &mut Simulation, correct: &[ProcessId]) -> Result<u64, Violation> {
    let proposers = correct.to_vec();
    let hashes = record_messages(simulation, move |sender, message| match message {
        Message::Stripes { proposal, .. } if proposal.header.get_proposer() == to_index(sender) => {
            proposers.contains(&sender).then(|| proposal.header.compute_hash())
        }
        _ => None,
    });
    for _ in 0..40 {
        let transaction = simulation.create_transaction(3000, 60_000);
        simulation.submit(correct[0], &transaction);
        simulation.run_for(CYCLE_US / 40)?;
    }
    let mut hashes = BTreeSet::from_iter(hashes.take());
    assert!(hashes.len() >= correct.len() / 2, "correct validators made only {} proposals", hashes.len());
    simulation.wait_for_new_block(correct, Level::Saved, 10 * SECOND)?;
    simulation.get_chain().iter().for_each(|block| _ = hashes.remove(&block.hash));
    simulation.finish()?;
    Ok(hashes.len() as u64)
}

/// The checker hashes every stripe that a correct validator sends.
#[test]
fn inconsistent_parity_costs_only_the_view_of_its_proposer() {
    run_trials(SEED_COUNT, |trial| {
        let tactics = Tactics { proposals: ProposalTactic::InconsistentParity, ..Tactics::default() };
        let (mut simulation, correct) = start_attack(trial, FAULT_BOUND, tactics)?;
        trial.record_figure("lost proposals", count_lost_proposals(&mut simulation, &correct)?, 0);
        let has_blamed =
            |&process: &ProcessId| !get_diagnostics(&simulation, process).statistics.blamed.is_empty();
        assert!(correct.iter().any(has_blamed), "no validator met the wrong parity");
        Ok(())
    });
}

/// The checker judges the evidence and the metadata of every block that gets a vote.
#[test]
fn false_roles_get_no_vote_and_cost_only_the_view_of_their_proposer() {
    run_trials(SEED_COUNT, |trial| {
        let (mut simulation, mut correct) = start_attack(trial, FAULT_BOUND - 3, Tactics::default())?;
        correct.drain(..3).for_each(|process| simulation.crash(process));
        simulation.run_for(5 * SECOND)?;
        simulation.set_tactics(Tactics { proposals: ProposalTactic::FalseRoles, ..Tactics::default() });
        trial.record_figure("lost proposals", count_lost_proposals(&mut simulation, &correct)?, 0);
        Ok(())
    });
}

#[test]
fn forged_stripes_and_shares_false_delays_and_probes_cost_no_proposal() {
    let none = Tactics::default();
    for (name, tactics) in [
        ("forged stripes", Tactics { forges_stripes: true, ..none }),
        ("forged relayed shares", Tactics { forges_relayed_shares: true, ..none }),
        ("false delays", Tactics { falsifies_delays: true, ..none }),
        ("probes", Tactics { sends_probes: true, ..none }),
    ] {
        println!("{name}");
        run_trials(SEED_COUNT, |trial| {
            let (mut simulation, correct) = start_attack(trial, FAULT_BOUND, tactics)?;
            let start_us = simulation.get_time_us();
            trial.record_figure("lost proposals", count_lost_proposals(&mut simulation, &correct)?, 0);
            let rounds = measure_past_rounds(&mut simulation, &correct, Level::Full, start_us)?;
            trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 1500);
            Ok(())
        });
    }
}

#[test]
fn probes_do_not_multiply_the_votes() {
    run_trials(SEED_COUNT, |trial| {
        let tactics = Tactics { sends_probes: true, ..Tactics::default() };
        let (mut simulation, _) = start_attack(trial, FAULT_BOUND, tactics)?;
        let votes = record_messages(&mut simulation, |sender, message| match message {
            Message::Vote { statement, .. } => Some((sender, *statement)),
            _ => None,
        });
        simulation.run_for(5 * SECOND)?;
        let mut votes: Vec<(ProcessId, Statement)> = votes.take();
        votes.sort_unstable();
        let max_count = votes.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap();
        trial.record_figure("transmissions of one vote", max_count as u64, 2);
        Ok(())
    });
}

/// If the Byzantine proposers also withhold, the first forged absence gives up to f of them a turn in a row.
#[test]
fn finality_continues_although_certificates_omit_the_next_proposers() {
    for (proposals, limit_ms) in [(ProposalTactic::Correct, 1500), (ProposalTactic::Withheld, 6000)] {
        run_trials(SEED_COUNT, |trial| {
            let tactics = Tactics { omits_voters: true, proposals, ..Tactics::default() };
            let (mut simulation, correct) = start_attack(trial, FAULT_BOUND, tactics)?;
            let rounds = measure_rounds(&mut simulation, &correct, 2 * CYCLE_US)?;
            trial.record_figure("slowest round (ms)", rounds.max_latency_ms, limit_ms);
            simulation.require_inclusion(&correct[..8])?;
            simulation.finish()
        });
    }
}
