//! The forced handover, after more than f validators have lost their vote logs.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_protocol::{CONFIRMED_MARKER, ForceError, Message};
use tiercert_sim::{
    Config, DiskFault, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation, Tactics, Traffic,
    Violation,
};
use tiercert_types::{
    BlockKind, Certificate, Epoch, ForceReport, ForceStatement, ForceSummary, Hash, Level, Parameters,
    Statement, VoteLogState, get_fault_bound,
};

use crate::{
    boundary::wait_for_proposal,
    epochs::{run_seeds, wait_for_epoch},
    signed_input::derive_scheme,
    support::*,
};

/// A validator reports only after this long a halt.
const HALT_US: u64 = 17 * SECOND;

fn lose_disks(simulation: &mut Simulation, processes: &[ProcessId]) {
    processes.iter().for_each(|&process| simulation.replace_disk(process, DiskFault::Empty));
    processes.iter().for_each(|&process| simulation.start(process));
}

/// Returns a halted cluster, in which the first `lost_count` validators have lost their disks.
fn start_halted(validator_count: usize, lost_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(Config::new(validator_count))?;
    lose_disks(&mut simulation, &Vec::from_iter(0..lost_count));
    simulation.run_for(HALT_US).map(|()| simulation)
}

fn collect_reports(
    simulation: &mut Simulation,
    reporters: &[ProcessId],
) -> Result<ForceStatement, Violation> {
    reporters.iter().for_each(|&process| simulation.request_report(process).unwrap());
    simulation.run_for(100 * MILLISECOND)?;
    Ok(ForceStatement {
        reports: reporters.iter().map(|&process| simulation.get_report(process).unwrap()).collect(),
    })
}

fn approve(simulation: &mut Simulation, approvers: &[ProcessId], statement: &ForceStatement) -> ForceSummary {
    let summaries =
        approvers.iter().map(|&process| simulation.approve_statement(process, statement).unwrap());
    summaries.reduce(|first, second| (assert_eq!(first, second), first).1).unwrap()
}

fn force_handover(simulation: &mut Simulation, reporters: &[ProcessId]) -> Result<ForceSummary, Violation> {
    let statement = collect_reports(simulation, reporters)?;
    let summary = approve(simulation, reporters, &statement);
    wait_for_epoch(simulation, summary.epoch.0 as usize + 1, 30 * SECOND).map(|()| summary)
}

fn get_vote_log(simulation: &Simulation, process: ProcessId) -> VoteLogState {
    simulation.get_validator(process).unwrap().get_health().vote_log
}

/// Exactly t validators take part. The others run, and recover in the next epoch.
#[test]
fn chain_resumes_after_more_than_f_logs_are_lost() -> TestResult {
    for (validator_count, lost_count) in [(4, 2), (10, 4), (10, 6), (40, 14), (100, 34)] {
        let mut simulation = start_halted(validator_count, lost_count)?;
        let (all, block_count) = (simulation.list_members(), simulation.get_chain().len());
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.get_chain().len(), block_count, "the chain has not halted");
        let start_us = simulation.get_time_us();
        force_handover(&mut simulation, &all[get_fault_bound(validator_count)..])?;
        simulation.wait_for_new_block(&all, Level::Saved, 20 * SECOND)?;
        println!("{validator_count} validators: {} ms", (simulation.get_time_us() - start_us) / MILLISECOND);
        simulation.wait_until("every log is confirmed", 20 * SECOND, |simulation| {
            all.iter().all(|&process| get_vote_log(simulation, process) == VoteLogState::Confirmed)
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn validator_reports_only_during_a_halt_of_t_running_validators() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.run_for(HALT_US)?;
    assert_eq!(simulation.request_report(0), Err(ForceError::NotHalted(15)));
    simulation.partition(&[0], false, u64::MAX);
    simulation.run_for(2 * HALT_US)?;
    assert_eq!(simulation.request_report(0), Err(ForceError::NotHalted(15)));
    Ok(())
}

#[test]
fn t_minus_1_approvals_end_no_epoch_and_approvals_outlast_a_restart() -> TestResult {
    let (mut simulation, all) = (start_halted(7, 3)?, Vec::from_iter(0..7));
    let statement = collect_reports(&mut simulation, &all)?;
    restart_processes(&mut simulation, &all);
    simulation.run_for(SECOND)?;
    approve(&mut simulation, &all[..4], &statement);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(simulation.get_epoch(), 0);
    restart_processes(&mut simulation, &all);
    approve(&mut simulation, &[6], &statement);
    simulation.wait_for_new_block(&all, Level::Saved, 40 * SECOND)?;
    simulation.finish()
}

/// With the absent validators back, t validators could vote again.
#[test]
fn reporter_casts_no_further_vote_in_its_epoch_also_after_a_restart() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    [0, 1].into_iter().for_each(|process| simulation.crash(process));
    lose_disks(&mut simulation, &[2]);
    simulation.run_for(HALT_US)?;
    let (statement, block_count) =
        (collect_reports(&mut simulation, &[2, 3, 4, 5, 6])?, simulation.get_chain().len());
    restart_processes(&mut simulation, &[0, 1, 3, 4]);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.get_chain().len(), block_count);
    approve(&mut simulation, &[2, 3, 4, 5, 6], &statement);
    simulation.wait_for_new_block(&[0, 2, 3], Level::Saved, 40 * SECOND)?;
    simulation.finish()
}

/// The votes are dropped, so the epoch does not end.
#[test]
fn validator_votes_for_one_statement_and_only_after_its_report() -> TestResult {
    let (mut simulation, all) = (start_halted(7, 3)?, Vec::from_iter(0..7));
    let statement = collect_reports(&mut simulation, &all[..6])?;
    let rival = ForceStatement { reports: statement.reports[1..].to_vec() };
    assert_eq!(simulation.approve_statement(6, &statement), Err(ForceError::NotReported));
    drop_traffic(&mut simulation, &all, &all, &[Traffic::CommitVotes]);
    let summary = approve(&mut simulation, &all[..5], &statement);
    simulation.run_for(SECOND)?;
    restart_processes(&mut simulation, &[3]);
    assert_eq!(simulation.approve_statement(3, &rival), Err(ForceError::OtherApproval(summary.block_hash)));
    let reordered = ForceStatement { reports: statement.reports.into_iter().rev().collect() };
    assert_eq!(simulation.approve_statement(3, &reordered), Ok(summary));
    Ok(())
}

#[test]
fn operators_that_are_split_between_two_statements_can_still_agree_on_one() -> TestResult {
    for validator_count in [4, 10, 40] {
        let (fault_bound, all) = (get_fault_bound(validator_count), Vec::from_iter(0..validator_count));
        let mut simulation = start_halted(validator_count, fault_bound + 1)?;
        let statement = collect_reports(&mut simulation, &all)?;
        let rival = ForceStatement { reports: statement.reports[1..].to_vec() };
        let (first_half, second_half) = all.split_at(validator_count / 2);
        let summary = approve(&mut simulation, first_half, &statement);
        assert_ne!(approve(&mut simulation, second_half, &rival).block_hash, summary.block_hash);
        simulation.run_for(10 * SECOND)?;
        assert_eq!(simulation.get_epoch(), 0);
        approve(&mut simulation, &second_half[..second_half.len() - fault_bound], &statement);
        simulation.wait_for_new_block(&all, Level::Saved, 40 * SECOND)?;
        assert!(simulation.get_chain().iter().any(|block| block.hash == summary.block_hash));
        simulation.finish()?;
    }
    Ok(())
}

/// The faulty validator 3 claims each statement to a subset of the others, and never votes. The operators of 0 and 1
/// begin with one statement, those of 1 and 2 then turn to another, and all finally follow the manual.
#[test]
fn faulty_validator_that_endorses_two_statements_does_not_split_the_votes() -> TestResult {
    let recipient_sets: [&[ProcessId]; 4] = [&[0], &[1], &[0, 1], &[0, 2]];
    for (first_recipients, is_confirming) in
        recipient_sets.into_iter().flat_map(|set| [(set, false), (set, true)])
    {
        let mut simulation = start_cluster(build_config(4, &[3]))?;
        lose_disks(&mut simulation, &[0, 3]);
        simulation.run_for(HALT_US)?;
        let first = collect_reports(&mut simulation, &[0, 1, 2, 3])?;
        let second = ForceStatement { reports: first.reports[..3].to_vec() };
        simulation.crash(3);
        let mut hashes = Vec::new();
        for (statement, approvers, recipients) in
            [(&first, [0, 1], first_recipients), (&second, [1, 2], &[1, 2])]
        {
            let block_hash =
                simulation.get_validator(1).unwrap().check_statement(statement).unwrap().block_hash;
            hashes.push(block_hash);
            approvers.into_iter().for_each(|process| drop(simulation.approve_statement(process, statement)));
            for &recipient in recipients {
                for block_hash in is_confirming.then_some(CONFIRMED_MARKER).into_iter().chain([block_hash]) {
                    simulation.inject_message(to_index(3), recipient, Message::Endorsement { block_hash });
                }
            }
            simulation.run_for(5 * SECOND)?;
        }
        let results = [0, 1, 2].map(|process| simulation.approve_statement(process, &second));
        if results.contains(&Err(ForceError::OtherApproval(hashes[0]))) {
            approve(&mut simulation, &[0, 1, 2], &first);
        }
        simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 40 * SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}

/// Its operator may have chosen another statement since the backup.
#[test]
fn copy_of_a_log_endorses_nothing_until_its_operator_approves_again() -> TestResult {
    let (mut simulation, all) = (start_halted(4, 2)?, [0, 1, 2, 3]);
    let statement = collect_reports(&mut simulation, &all)?;
    approve(&mut simulation, &[0], &statement);
    simulation.run_for(SECOND)?;
    simulation.back_up_disk(0);
    simulation.replace_disk(0, DiskFault::Copy);
    restart_processes(&mut simulation, &all);
    approve(&mut simulation, &[2, 3], &statement);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_epoch(), 0);
    approve(&mut simulation, &[0], &statement);
    wait_for_epoch(&mut simulation, 1, 30 * SECOND)
}

#[test]
fn statement_needs_t_valid_reports_of_which_f_plus_1_are_current() -> TestResult {
    let mut simulation = start_halted(7, 4)?;
    let ForceStatement { reports } = collect_reports(&mut simulation, &Vec::from_iter(0..7))?;
    let check = |reports: &[ForceReport]| {
        simulation
            .get_validator(6)
            .unwrap()
            .check_statement(&ForceStatement { reports: reports.to_vec() })
            .err()
    };
    assert_eq!(check(&reports[2..]), None);
    assert_eq!(check(&reports[3..]), Some(ForceError::TooFewReports { actual: 4, expected: 5 }));
    assert_eq!(check(&reports[..6]), Some(ForceError::TooFewCurrentLogs { actual: 2, expected: 3 }));
    assert_eq!(
        check(&[&reports[..6], &reports[5..6]].concat()),
        Some(ForceError::RepeatedReport(to_index(5)))
    );
    let check_edit = |signs: bool, edit: &dyn Fn(&mut ForceReport)| {
        let mut reports = reports.clone();
        edit(&mut reports[0]);
        if signs {
            reports[0].signature = derive_scheme(&simulation, 0).sign_answer(&reports[0].compute_digest());
        }
        check(&reports)
    };
    let (validator, invalid) = (to_index(0), Some(ForceError::InvalidReport(to_index(0))));
    assert_eq!(check_edit(false, &|report| report.has_current_log = true), invalid);
    assert_eq!(check_edit(true, &|report| report.branch.as_mut().unwrap().header.view += 1), invalid);
    assert_eq!(check_edit(true, &|report| report.branch.as_mut().unwrap().metadata[40] ^= 1), invalid);
    assert_eq!(
        check_edit(true, &|report| report.validator = to_index(7)),
        Some(ForceError::InvalidReport(to_index(7)))
    );
    assert_eq!(
        check_edit(true, &|report| report.chain_id = Hash::default()),
        Some(ForceError::OtherChain(validator))
    );
    assert_eq!(
        check_edit(true, &|report| report.epoch = Epoch(1)),
        Some(ForceError::OtherEpoch { validator, actual: Epoch(1), expected: Epoch::ZERO })
    );
    assert_eq!(
        check_edit(true, &|report| report.next_epoch_hash = Hash::default()),
        Some(ForceError::OtherSettings(validator))
    );
    Ok(())
}

/// The commit votes of the last blocks reach nobody, and only validator 2 keeps those blocks.
#[test]
fn block_whose_commit_quorum_only_one_reporter_knows_stays_in_the_chain() -> TestResult {
    let (mut simulation, all) = (start_cluster(Config::new(4))?, [0, 1, 2, 3]);
    simulation.run_for(400 * MILLISECOND)?;
    simulation.partition(&[3], false, u64::MAX);
    drop_traffic(&mut simulation, &all, &all, &[Traffic::CommitVotes, Traffic::PreliminaryCertificates]);
    simulation.run_for(3 * SECOND)?;
    let block_count = simulation.get_chain().len();
    lose_disks(&mut simulation, &[0, 1]);
    simulation.network.drop_rules.clear();
    drop_traffic(&mut simulation, &all, &all, &[Traffic::Blocks, Traffic::Proposals]);
    simulation.run_for(HALT_US)?;
    let statement = collect_reports(&mut simulation, &[3, 0, 2])?;
    let heights = Vec::from_iter(
        statement.reports.iter().map(|report| report.branch.as_ref().map(|branch| branch.header.height)),
    );
    assert!(
        heights[0] < heights[2] && heights[1] < heights[2] && heights[2] > Some(block_count as u64),
        "{heights:?}"
    );
    simulation.network.drop_rules.clear();
    assert_eq!(Some(approve(&mut simulation, &[3, 0, 2], &statement).height.0 - 1), heights[2]);
    simulation.wait_for_new_block(&all, Level::Saved, 40 * SECOND)?;
    simulation.finish()
}

/// Its commit votes for the damaged blocks are no longer in its log.
#[test]
fn log_with_a_damaged_tip_is_current_only_once_it_has_those_blocks_again() -> TestResult {
    let (mut simulation, all) = (start_halted(4, 2)?, [0, 1, 2, 3]);
    simulation.damage_tip(3, simulation.get_stored_height(3) - 2);
    drop_traffic(&mut simulation, &all, &[3], &[Traffic::Blocks, Traffic::Proposals]);
    simulation.start(3);
    for expected in [false, true] {
        simulation.run_for(HALT_US)?;
        assert_eq!(collect_reports(&mut simulation, &[3])?.reports[0].has_current_log, expected);
        simulation.network.drop_rules.clear();
    }
    Ok(())
}

/// Both logs have the nonce that the last block lists, and lack the votes of the new epoch.
#[test]
fn copy_of_a_reported_log_does_not_vote_in_the_next_epoch() -> TestResult {
    let (mut simulation, all) = (start_halted(4, 2)?, [0, 1, 2, 3]);
    let statement = collect_reports(&mut simulation, &all)?;
    simulation.back_up_disk(0);
    approve(&mut simulation, &all, &statement);
    simulation.wait_for_new_block(&all, Level::Saved, 40 * SECOND)?;
    simulation.crash(3);
    simulation.replace_disk(0, DiskFault::Copy);
    simulation.start(0);
    simulation.run_for(30 * SECOND)?;
    assert_eq!((simulation.get_process_epoch(0), get_vote_log(&simulation, 0)), (1, VoteLogState::Lost));
    simulation.finish()
}

/// The report turns the copy into a lost log, which the earlier nonce would make current.
#[test]
fn repeated_report_keeps_its_nonce_unless_the_log_is_a_copy() -> TestResult {
    let mut simulation = start_halted(4, 2)?;
    let first_nonce = collect_reports(&mut simulation, &[0])?.reports[0].nonce;
    for is_copy in [false, true] {
        simulation.back_up_disk(0);
        if is_copy {
            simulation.replace_disk(0, DiskFault::Copy);
        }
        restart_processes(&mut simulation, &[0]);
        assert_eq!(collect_reports(&mut simulation, &[0])?.reports[0].nonce != first_nonce, is_copy);
    }
    Ok(())
}

/// The last block was built before any report, so the lost logs stay lost, and the next epoch halts without a block.
#[test]
fn prepared_last_block_completes_its_change_and_an_epoch_without_blocks_can_end() -> TestResult {
    let (mut simulation, all) = (start_cluster(Config::new(4))?, [0, 1, 2, 3]);
    simulation.start_change(&[3, 2, 1, 0], Parameters::default());
    wait_for_proposal(&mut simulation, |kind| matches!(kind, BlockKind::Last { .. }));
    simulation.network.filter = Some(Box::new(|message| {
        !matches!(
            message,
            Message::Vote { statement: Statement::Commit { .. } | Statement::Close { .. }, .. }
                | Message::Votes(Certificate {
                    statement: Statement::Commit { .. } | Statement::Close { .. },
                    ..
                })
        )
    }));
    simulation.run_for(4 * SECOND)?;
    lose_disks(&mut simulation, &[0, 1]);
    simulation.run_for(HALT_US)?;
    let statement = collect_reports(&mut simulation, &all)?;
    assert!(statement.reports[2].branch.as_ref().unwrap().closing_headers.len() > 4);
    simulation.network.filter = None;
    assert!(approve(&mut simulation, &all, &statement).completes_change);
    wait_for_epoch(&mut simulation, 1, 30 * SECOND)?;
    simulation.run_for(HALT_US)?;
    assert_eq!([0, 1].map(|process| get_vote_log(&simulation, process)), [VoteLogState::Lost; 2]);
    assert_eq!(simulation.get_chain().last().unwrap().header.epoch, 0);
    assert!(!force_handover(&mut simulation, &all)?.completes_change);
    simulation.wait_for_new_block(&all, Level::Saved, 30 * SECOND)?;
    simulation.finish()
}

#[test]
fn ready_change_without_a_prepared_last_block_does_not_take_effect() -> TestResult {
    let (mut simulation, all) = (start_cluster(Config::new(4))?, [0, 1, 2, 3]);
    simulation.start_change(&[3, 2, 1, 0], Parameters::default());
    simulation.run_for(1700 * MILLISECOND)?;
    lose_disks(&mut simulation, &[0, 1]);
    simulation.run_for(HALT_US)?;
    assert!(!force_handover(&mut simulation, &all)?.completes_change);
    simulation.wait_for_new_block(&all, Level::Saved, 30 * SECOND)?;
    assert_eq!(simulation.list_members(), all);
    simulation.finish()
}

/// Loses more than f disks at a random moment, and crashes validators between all steps of the operators.
fn run_random_loss(seed: u64) -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let validator_count = if seed % 10 == 9 { rng.random_range(17..=25) } else { rng.random_range(4..=10) };
    let (fault_bound, mut all) = (get_fault_bound(validator_count), Vec::from_iter(0..validator_count));
    all.shuffle(&mut rng);
    let byzantine = &all[..rng.random_range(0..fault_bound)];
    let (correct, initial_app_height) = (&all[byzantine.len()..], rng.random_bool(0.3).then_some(1));
    let lost = &correct[..rng.random_range(fault_bound + 1..correct.len() - fault_bound)];
    let mut simulation =
        Simulation::new(Config { seed, initial_app_height, ..build_config(validator_count, byzantine) });
    let proposals = *[ProposalTactic::Equivocation, ProposalTactic::Colluding].choose(&mut rng).unwrap();
    simulation.set_tactics(Tactics { assembles_certificates: true, proposals, ..Tactics::default() });
    simulation.run_for(rng.random_range(0..5 * SECOND))?;
    lost.iter().for_each(|&process| simulation.back_up_disk(process));
    for _ in 0..rng.random_range(0..4) {
        let group = Vec::from_iter(all.iter().copied().filter(|_| rng.random()));
        let traffic = Vec::from_iter(Traffic::ALL.sample(&mut rng, 4).copied());
        simulation.drop_traffic(&all, &group, &traffic, 5 * SECOND);
        simulation.run_for(rng.random_range(0..SECOND))?;
    }
    for &process in lost {
        simulation.replace_disk(process, *[DiskFault::Empty, DiskFault::Copy].choose(&mut rng).unwrap());
    }
    restart_processes(&mut simulation, lost);
    simulation.run_for(2 * HALT_US)?;
    let statement = collect_reports(&mut simulation, &all)?;
    for &process in &all {
        let result = simulation.approve_statement(process, &statement);
        assert!(matches!(result, Ok(_) | Err(ForceError::EpochEnded(Epoch::ZERO))), "{result:?}");
        // The command returns after the sync.
        simulation.run_for(rng.random_range(10 * MILLISECOND..500 * MILLISECOND))?;
        restart_processes(&mut simulation, &[*all.choose(&mut rng).unwrap()]);
    }
    for _ in 0..20 {
        restart_processes(&mut simulation, &[*all.choose(&mut rng).unwrap()]);
        simulation.run_for(rng.random_range(0..500 * MILLISECOND))?;
    }
    simulation.wait_for_new_block(correct, Level::Saved, 60 * SECOND)?;
    simulation.finish()
}

#[test]
fn random_forced_handovers_keep_the_promises_under_faults() {
    run_seeds(0..30, run_random_loss);
}
