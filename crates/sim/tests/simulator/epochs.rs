//! Changes of the validator set.

use std::ops::{Range, RangeInclusive};

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::Message;
use tiercert_sim::{
    Conditions, Config, DiskFault, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation, Tactics,
    Traffic, Violation,
};
use tiercert_types::{Certificate, Height, Level, Parameters, Statement, VoteLogState, get_fault_bound};

use crate::support::*;

/// The joiners are spread over the regions like the validators.
fn start_with_joiners(validator_count: usize, joiner_count: usize) -> Result<Simulation, Violation> {
    let regions = (0..validator_count + joiner_count).map(|node| node % 3).collect();
    start_cluster(Config { regions, joiner_count, ..Config::new(0) })
}

pub fn wait_for_epoch(simulation: &mut Simulation, epoch: usize, timeout_us: u64) -> TestResult {
    simulation
        .wait_until("the next epoch begins", timeout_us, |simulation| simulation.get_epoch() == epoch)
        .map(drop)
}

/// Makes `members` the validators, and waits until the running ones have saved a new block.
fn change_set(simulation: &mut Simulation, members: &[ProcessId]) -> TestResult {
    simulation.start_change(members, Parameters::default());
    wait_for_epoch(simulation, simulation.get_epoch() + 1, 15 * SECOND)?;
    simulation.run_for(SECOND)?;
    let running =
        Vec::from_iter(members.iter().copied().filter(|&member| simulation.get_state(member).is_some()));
    simulation.wait_for_new_block(&running, Level::Saved, 10 * SECOND).map(drop)
}

#[test]
fn doubling_refuses_nothing_loses_nothing_and_misses_at_most_one_slot() -> TestResult {
    for validator_count in [4, 20, 60] {
        let mut simulation = start_with_joiners(validator_count, validator_count)?;
        let (start_us, mut ids) = (simulation.get_time_us(), Vec::new());
        // The reverse order gives every validator another index.
        let members = Vec::from_iter((0..2 * validator_count).rev());
        simulation.start_change(&members, Parameters::default());
        for step in 0..400 {
            let transaction = simulation.create_transaction(100, 60_000);
            assert_eq!(simulation.submit(step % validator_count, &transaction), Some(Ok(())), "step {step}");
            ids.push(transaction.compute_id());
            simulation.run_for(20 * MILLISECOND)?;
        }
        let observers = Vec::from_iter(0..validator_count);
        let rounds = measure_past_rounds(&mut simulation, &observers, Level::Full, start_us)?;
        println!("{validator_count} validators: {rounds:?}");
        assert!(rounds.missed_slot_count <= 1 && rounds.max_latency_ms <= 1000, "{rounds:?}");
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.get_epoch() == 1 && ids.iter().all(|id| simulation.is_included(id)));
        wait_until_ready(&mut simulation, &members, 0)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn disjoint_set_continues_the_chain_without_the_old_one() -> TestResult {
    let mut simulation = start_with_joiners(4, 7)?;
    let members = Vec::from_iter(4..11);
    change_set(&mut simulation, &members)?;
    assert!((0..4).all(|leaver| simulation.get_validator(leaver).is_none()));
    (0..4).for_each(|leaver| simulation.crash(leaver));
    restart_processes(&mut simulation, &members);
    simulation.wait_for_new_block(&members, Level::Saved, 15 * SECOND)?;
    simulation.finish()
}

#[test]
fn validator_joins_leaves_and_joins_again_with_a_restart_of_all_between_the_changes() -> TestResult {
    let mut simulation = start_with_joiners(5, 1)?;
    for members in [vec![5, 0, 1, 2, 3, 4], vec![0, 1, 2, 3, 4], vec![0, 1, 5, 2, 3, 4]] {
        change_set(&mut simulation, &members)?;
        restart_processes(&mut simulation, &Vec::from_iter(0..6));
        wait_until_ready(&mut simulation, &members, 15 * SECOND)?;
    }
    assert_eq!(simulation.get_chain().last().unwrap().header.epoch, 3);
    simulation.finish()
}

#[test]
fn change_applies_its_parameters() -> TestResult {
    let mut simulation = start_with_joiners(12, 0)?;
    let (members, combiner_count) =
        (simulation.list_members(), get_diagnostics(&simulation, 0).roles.combiners.len());
    simulation.start_change(&members, Parameters { redundancy: 1, ..Parameters::default() });
    wait_for_epoch(&mut simulation, 1, 10 * SECOND)?;
    simulation.wait_for_new_block(&members, Level::Saved, 5 * SECOND)?;
    assert!(get_diagnostics(&simulation, 0).roles.combiners.len() < combiner_count);
    simulation.finish()
}

/// No commit vote passes until close votes have made the last block final.
#[test]
fn closing_block_finalizes_a_last_block_that_lacks_a_commit_quorum() -> TestResult {
    let mut simulation = start_with_joiners(7, 2)?;
    let members = Vec::from_iter(2..9);
    simulation.start_change(&members, Parameters::default());
    let last_proposals = record_messages(&mut simulation, |_, message| match message {
        Message::Stripes { proposal, .. } => {
            proposal.header.open_metadata(&proposal.metadata).ok()?.get_next_epoch_hash()
        }
        _ => None,
    });
    simulation
        .wait_until("a last block is proposed", 10 * SECOND, |_| !last_proposals.borrow().is_empty())?;
    simulation.network.filter = Some(Box::new(|message| {
        !matches!(
            message,
            Message::Vote { statement: Statement::Commit { .. }, .. }
                | Message::Votes(Certificate { statement: Statement::Commit { .. }, .. })
        )
    }));
    let certificates = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::Certificate(Certificate { statement: Statement::Close { .. }, .. }))
            .then_some(())
    });
    simulation.wait_until("close votes form a quorum", 3 * SECOND, |_| !certificates.borrow().is_empty())?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.get_epoch(), 0);
    simulation.network.filter = None;
    wait_for_epoch(&mut simulation, 1, 10 * SECOND)?;
    simulation.wait_for_new_block(&members, Level::Saved, 10 * SECOND)?;
    simulation.finish()
}

#[test]
fn validator_that_missed_three_epochs_verifies_each_and_votes_again() -> TestResult {
    for fault in [None, Some(DiskFault::Empty), Some(DiskFault::Copy)] {
        let mut simulation = start_with_joiners(7, 3)?;
        simulation.back_up_disk(3);
        simulation.crash(3);
        for first in 1..4 {
            change_set(&mut simulation, &Vec::from_iter(first..first + 7))?;
        }
        fault.inspect(|&fault| simulation.replace_disk(3, fault));
        simulation.start(3);
        wait_until_ready(&mut simulation, &[3], 20 * SECOND)?;
        [4, 5].into_iter().for_each(|process| simulation.crash(process));
        simulation.wait_for_new_block(&[3], Level::Saved, 15 * SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}

/// The validator has voted in the new epoch, so its passage through the old one must not confirm its log.
#[test]
fn empty_disk_stays_lost_across_the_entry_while_the_new_set_is_halted() -> TestResult {
    let mut simulation = start_with_joiners(4, 1)?;
    change_set(&mut simulation, &[1, 2, 3, 4])?;
    simulation.crash(4);
    simulation.replace_disk(1, DiskFault::Empty);
    simulation.start(1);
    simulation.run_for(30 * SECOND)?;
    let health = simulation.get_validator(1).unwrap().get_health();
    assert_eq!(
        (simulation.get_process_epoch(1), health.vote_log, health.is_voting),
        (1, VoteLogState::Lost, false)
    );
    simulation.finish()
}

#[test]
fn damaged_block_of_an_earlier_epoch_is_repaired_by_validators_that_joined_later() -> TestResult {
    let mut simulation = start_with_joiners(4, 6)?;
    change_set(&mut simulation, &Vec::from_iter(3..10))?;
    simulation.damage_block(3, Height(2));
    simulation
        .wait_until("the repair", 5 * SECOND, |simulation| simulation.get_stored_height(3) > Height(2))?;
    simulation.finish()
}

/// Applies one random fault. A disk fault needs every set to have no other faulty validator.
pub fn apply_fault(simulation: &mut Simulation, rng: &mut ChaCha8Rng, disk_victim: Option<ProcessId>) {
    let all = Vec::from_iter(0..simulation.processes.len());
    let (process, duration_us) = (*all.choose(rng).unwrap(), rng.random_range(0..4 * SECOND));
    let group = Vec::from_iter(all.iter().copied().filter(|_| rng.random_bool(0.4)));
    match (rng.random_range(0..9), disk_victim) {
        (0, _) => simulation.crash(process),
        (1, _) => restart_processes(simulation, &group),
        (2, _) => simulation.partition(&group, rng.random(), duration_us),
        (3, _) => simulation.drop_traffic(&all, &all, &[Traffic::CommitVotes], duration_us),
        (4, _) => simulation.drop_traffic(
            &all,
            &group,
            &Vec::from_iter(Traffic::ALL.sample(rng, 4).copied()),
            duration_us,
        ),
        (5, Some(victim)) => simulation.back_up_disk(victim),
        _ => all.iter().for_each(|&process| simulation.start(process)),
    }
}

/// The smallest set has one validator less than the lowest of `node_counts`. Its f are Byzantine or lose their disks.
fn run_random_changes(seed: u64, node_counts: RangeInclusive<usize>) -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (min_count, node_count) = (node_counts.start() - 1, rng.random_range(node_counts));
    let first_faulty = rng.random_range(0..node_count);
    let faulty = (0..get_fault_bound(min_count)).map(|offset| (first_faulty + offset) % node_count);
    let (byzantine_nodes, victims): (Vec<_>, Vec<_>) = faulty.partition(|_| rng.random_bool(0.5));
    let byzantine = Vec::from_iter(byzantine_nodes.iter().copied().map(to_index));
    let mut simulation = Simulation::new(Config {
        seed,
        joiner_count: rng.random_range(0..=node_count - min_count),
        twins: byzantine.iter().copied().filter(|_| rng.random()).collect(),
        byzantine,
        ..Config::new(node_count)
    });
    let proposals = *[ProposalTactic::Equivocation, ProposalTactic::Colluding, ProposalTactic::Withheld]
        .choose(&mut rng)
        .unwrap();
    simulation.set_tactics(Tactics {
        assembles_certificates: true,
        withholds_preliminary: rng.random(),
        proposals,
        ..Tactics::default()
    });
    for epoch in 1..=2 {
        let (mut members, previous) = (Vec::from_iter(0..node_count), simulation.list_members());
        members.shuffle(&mut rng);
        members.truncate(rng.random_range(min_count..=node_count));
        let list_correct = |nodes: &[ProcessId]| {
            Vec::from_iter(nodes.iter().copied().filter(|node| !byzantine_nodes.contains(node)))
        };
        wait_until_ready(&mut simulation, &list_correct(&previous), 60 * SECOND)?;
        simulation.start_change(&members, Parameters::default());
        simulation.run_for(rng.random_range(SECOND..3 * SECOND))?;
        simulation.network.conditions = Conditions {
            loss_probability: rng.random_range(0.0..0.05),
            duplicate_probability: 0.02,
            hold_probability: 0.05,
            max_hold_us: SECOND,
        };
        for _ in 0..rng.random_range(1..12) {
            apply_fault(&mut simulation, &mut rng, victims.first().copied());
            simulation.run_for(rng.random_range(0..SECOND))?;
            for victim in Vec::from_iter(victims.iter().copied().filter(|_| rng.random_bool(0.15))) {
                simulation.replace_disk(
                    victim,
                    *[DiskFault::Old, DiskFault::Copy, DiskFault::Empty].choose(&mut rng).unwrap(),
                );
            }
        }
        simulation.network.conditions = Conditions::default();
        (0..simulation.processes.len()).for_each(|process| simulation.start(process));
        wait_for_epoch(&mut simulation, epoch, 60 * SECOND)?;
        simulation.wait_for_new_block(&list_correct(&members), Level::Saved, 60 * SECOND)?;
    }
    simulation.finish()
}

/// `EPOCH_SEEDS=FIRST..END` selects other `seeds`.
pub fn run_seeds(seeds: Range<u64>, run_seed: fn(u64) -> TestResult) {
    let seeds = std::env::var("EPOCH_SEEDS").map_or(seeds, |range| {
        let (first, end) = range.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        let result = std::panic::catch_unwind(|| run_seed(seed).map_err(|violation| violation.to_string()));
        Some(format!("seed {seed}: {}", result.unwrap_or(Err("panic".into())).err()?))
    }));
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
fn random_changes_keep_the_promises_under_faults() {
    run_seeds(0..150, |seed| run_random_changes(seed, 5..=12));
}

#[test]
fn random_changes_of_larger_sets_keep_the_promises_with_several_faulty_validators() {
    run_seeds(0..20, |seed| run_random_changes(seed, 8..=16));
    run_seeds(0..10, |seed| run_random_changes(seed, 18..=40));
}
