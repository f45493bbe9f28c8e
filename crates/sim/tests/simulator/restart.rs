//! The required points of the restart rule and of storage.

use tiercert_protocol::{Message, Retention};
use tiercert_sim::{Config, DiskFault, MILLISECOND, SECOND, Simulation, Traffic};
use tiercert_types::{Height, Level, Statement, View, VoteLogState};

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];

fn is_voting(simulation: &Simulation, process: usize) -> bool {
    simulation.get_validator(process).is_some_and(|validator| validator.is_voting())
}

#[test]
fn restarted_validator_casts_no_vote_up_to_p_plus_3() -> TestResult {
    for fault in [None, Some(DiskFault::Old), Some(DiskFault::Copy), Some(DiskFault::Empty)] {
        let mut simulation = start_cluster(Config {
            block_interval_ms: 1000,
            delays_ms: vec![vec![1; 3]; 3],
            ..Config::new(4)
        })?;
        simulation.run_for(200 * MILLISECOND)?;
        simulation.crash(0);
        fault.into_iter().for_each(|fault| simulation.replace_disk(0, fault));
        let highest_view = View(get_diagnostics(&simulation, 1).roles.view) - 1;
        let views = record_messages(&mut simulation, |sender, message| match message {
            Message::Vote { statement, .. } if sender == 0 => statement.get_view(),
            _ => None,
        });
        simulation.start(0);
        simulation.run_for(5 * SECOND)?;
        assert_eq!(
            views.take().into_iter().find(|&view| view > highest_view),
            Some(highest_view + 4),
            "{fault:?}"
        );
    }
    Ok(())
}

#[test]
fn empty_disk_needs_t_answers_even_in_a_stalled_cluster() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.replace_disk(0, DiskFault::Empty);
    drop_traffic(&mut simulation, &[3], &[0], &[Traffic::Recovery]);
    drop_traffic(&mut simulation, &ALL, &[3], &[Traffic::Recovery]);
    simulation.start(0);
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.get_height(0, Level::Full) > Height(15) && !is_voting(&simulation, 0));
    simulation.pause(3);
    simulation.run_for(30 * SECOND)?;
    assert!(!is_voting(&simulation, 0));
    simulation.network.drop_rules.clear();
    simulation.resume(3);
    wait_until_ready(&mut simulation, &ALL, 15 * SECOND).map(drop)
}

#[test]
fn stalled_cluster_resumes_only_after_t_minus_1_answers() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    (0..7).for_each(|process| simulation.crash(process));
    (0..4).for_each(|process| simulation.start(process));
    simulation.run_for(20 * SECOND)?;
    assert!((0..4).all(|process| !is_voting(&simulation, process)));
    simulation.start(4);
    simulation.wait_for_new_block(&[0, 1, 2, 3, 4], Level::Saved, 15 * SECOND).map(drop)
}

#[test]
fn old_log_that_peers_expose_waits_for_the_first_path_across_restarts() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.back_up_disk(0);
    simulation.crash(3);
    simulation.run_for(5 * SECOND)?;
    simulation.replace_disk(0, DiskFault::Old);
    simulation.run_for(5 * SECOND)?;
    for _ in 0..2 {
        simulation.start(0);
        simulation.run_for(15 * SECOND)?;
        assert!(!is_voting(&simulation, 0));
        simulation.crash(0);
    }
    [0, 3].into_iter().for_each(|process| simulation.start(process));
    wait_until_ready(&mut simulation, &ALL, 20 * SECOND).map(drop)
}

/// An old log may lack a skip vote in such a view, where another restored validator may have voted twice.
#[test]
fn resumed_validator_casts_no_commit_vote_in_a_view_that_has_ended() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
    simulation.run_for(200 * MILLISECOND)?;
    let first_missed = simulation.get_chain().len() as u64 + 1;
    simulation.crash(0);
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::CommitVotes]);
    simulation.run_for(1500 * MILLISECOND)?;
    let last_missed = get_diagnostics(&simulation, 1).traces.last().unwrap().height;
    ALL.into_iter().for_each(|process| simulation.crash(process));
    let heights = record_messages(&mut simulation, |sender, message| match message {
        Message::Vote { statement: Statement::Commit { height, .. }, .. } if sender == 0 => Some(*height),
        _ => None,
    });
    ALL.into_iter().for_each(|process| simulation.start(process));
    simulation.run_for(5 * SECOND)?;
    let heights = heights.take();
    assert!(last_missed >= first_missed && heights.iter().min() > Some(&Height(last_missed)), "{heights:?}");
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&ALL, Level::Saved, 5 * SECOND).map(drop)
}

/// The failure comes before, while and after the cluster passes the floor, and a second restart follows it.
#[test]
fn restart_and_f_later_failures_do_not_halt_the_chain() -> TestResult {
    for delay_ms in (200..2200).step_by(50) {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.crash(0);
        simulation.start(0);
        simulation.run_for(delay_ms * MILLISECOND)?;
        simulation.crash(3);
        if delay_ms % 100 == 0 {
            (0..3).for_each(|process| simulation.crash(process));
            (0..3).for_each(|process| simulation.start(process));
        }
        simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 15 * SECOND)?;
    }
    Ok(())
}

/// The view of the floor ends with a skip proof, which only the next proposer logs at once.
#[test]
fn floor_is_recorded_with_the_proof_that_passed_it() -> TestResult {
    for (seed, failed) in (0..9).zip((1..4).cycle()) {
        let mut simulation = start_cluster(Config { seed: seed / 3, ..Config::new(4) })?;
        drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Proposals]);
        simulation.crash(0);
        simulation.start(0);
        simulation
            .wait_until("validator 0 passes its floor", 10 * SECOND, |simulation| is_voting(simulation, 0))?;
        ALL.into_iter().for_each(|process| simulation.crash(process));
        simulation.network.drop_rules.clear();
        let running = list_others(&simulation, &[failed]);
        running.iter().for_each(|&process| simulation.start(process));
        simulation.wait_for_new_block(&running, Level::Saved, 15 * SECOND)?;
    }
    Ok(())
}

/// The checker rejects a vote in a view that the voter's disk cannot prove. Validator 0 lacks an ancestor, so
/// it logs no later block, and leaves a view through the preliminary certificate before it skips the next.
#[test]
fn vote_is_logged_with_the_final_block_that_opened_its_view() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 7], ..Config::new(7) })?;
    let all = list_others(&simulation, &[]);
    simulation.run_for(200 * MILLISECOND)?;
    simulation.partition(&[0], false, 500 * MILLISECOND);
    drop_traffic(
        &mut simulation,
        &all,
        &[0],
        &[Traffic::PrepareVotes, Traffic::PrepareProofs, Traffic::Blocks],
    );
    simulation.run_for(2 * SECOND)?;
    drop_traffic(&mut simulation, &all, &all, &[Traffic::Proposals]);
    simulation.run_for(2 * SECOND)?;
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&all, Level::Saved, 20 * SECOND).map(drop)
}

/// The restarted peers hold no proof above their tip, and validator 0 cannot fetch that block.
#[test]
fn final_header_in_an_answer_opens_no_view() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
    simulation.crash(0);
    simulation.run_for(8200 * MILLISECOND)?;
    ALL.into_iter().for_each(|process| simulation.crash(process));
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Proposals, Traffic::Blocks, Traffic::SkipVotes]);
    ALL.into_iter().for_each(|process| simulation.start(process));
    simulation.run_for(5 * SECOND)?;
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&ALL, Level::Saved, 20 * SECOND).map(drop)
}

#[test]
fn store_vote_is_cast_for_every_height() -> TestResult {
    let mut simulation = start_cluster(Config::new(10))?;
    // A combiner passes its vote to itself.
    let voter = list_others(&simulation, &to_processes(get_initial_roles(10).combiners))[0];
    let heights = record_messages(&mut simulation, move |sender, message| match message {
        Message::Vote { statement: Statement::Store { height }, attempt: 0, .. } if sender == voter => {
            Some(*height)
        }
        _ => None,
    });
    simulation.run_for(10 * SECOND)?;
    let heights = heights.take();
    assert!(heights.len() >= 19 && heights.windows(2).all(|pair| pair[1] == pair[0] + 1), "{heights:?}");
    Ok(())
}

#[test]
fn damaged_block_is_repaired_from_peers_before_the_next_store_vote() -> TestResult {
    let simulation = start_cluster(Config::new(4))?;
    let height = simulation.get_height(0, Level::Full);
    check_store_votes_pause(simulation, height)
}

#[test]
fn store_vote_is_withheld_if_damage_is_found_during_its_sync() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    // All syncs are slow, so that no saved certificate makes the vote obsolete.
    (0..4).for_each(|process| simulation.processes[process].max_sync_us = 100 * MILLISECOND);
    let height = simulation.get_height(0, Level::Full);
    while simulation.get_height(0, Level::Full) == height {
        simulation.run_for(MILLISECOND)?;
    }
    check_store_votes_pause(simulation, height)
}

/// No peer supplies the damaged block, as if all had pruned it.
#[test]
fn store_votes_wait_for_damaged_files_but_not_for_a_damaged_block_that_is_pruned() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    drop_traffic(&mut simulation, &ALL, &[0], &[Traffic::Blocks]);
    simulation.damage_block(0, Height(2));
    let steps = [(2, false, false), (3, false, true), (3, true, false), (3, false, true)];
    for (earliest_height, has_damaged_files, is_voting) in steps {
        simulation
            .set_retention(0, Retention { earliest_height: Height(earliest_height), has_damaged_files });
        let height = simulation.get_height(0, Level::Full);
        let store_votes = record_messages(&mut simulation, select_store_vote_above(height));
        simulation.run_for(3 * SECOND)?;
        assert_eq!(!store_votes.borrow().is_empty(), is_voting, "{earliest_height} {has_damaged_files}");
    }
    Ok(())
}

/// Selects the messages with a store vote of process 0.
fn select_store_vote_above(height: Height) -> impl Fn(usize, &Message) -> Option<()> {
    move |sender, message| {
        let statement = match message {
            Message::Vote { statement, .. } if sender == 0 => statement,
            Message::Votes(votes) if votes.aggregate.signers.contains(to_index(0)) => &votes.statement,
            _ => return None,
        };
        matches!(statement, Statement::Store { height: voted } if *voted > height).then_some(())
    }
}

/// Damages a block of process 0, which must then cast no store vote above `height` until the repair.
fn check_store_votes_pause(mut simulation: Simulation, height: Height) -> TestResult {
    drop_traffic(&mut simulation, &ALL, &[0], &[Traffic::Blocks]);
    simulation.damage_block(0, Height(2));
    let store_votes = record_messages(&mut simulation, select_store_vote_above(height));
    simulation.run_for(5 * SECOND)?;
    assert_eq!((simulation.get_stored_height(0), store_votes.borrow().len()), (Height(1), 0));
    simulation.network.drop_rules.clear();
    simulation.run_for(3 * SECOND)?;
    assert!(simulation.get_stored_height(0) > height && !store_votes.borrow().is_empty());
    Ok(())
}

/// The copy is 13 heights old, and the cluster stops just after the validator has proposed and prepared a block.
/// The checker rejects a second prepare vote in that view if a peer could prove the log old.
#[test]
fn old_log_that_a_saved_certificate_exposes_is_not_resumed() -> TestResult {
    let mut exposed_count = 0;
    for (seed, victim) in (0..12).zip((0..4).cycle()) {
        let mut simulation = start_cluster(Config { seed, regions: vec![0; 4], ..Config::new(4) })?;
        simulation.back_up_disk(victim);
        simulation.run_for(5700 * MILLISECOND)?;
        let saved_signers = record_messages(&mut simulation, |_, message| match message {
            Message::Certificate(certificate) => {
                get_saved_height(message).map(|_| certificate.aggregate.signers.clone())
            }
            _ => None,
        });
        simulation.run_for(SECOND / 2)?;
        while to_processes(get_diagnostics(&simulation, victim).roles.proposers)[0] != victim {
            simulation.run_for(SECOND / 2)?;
        }
        drop_traffic(&mut simulation, &[victim], &ALL, &[Traffic::Proposals]);
        simulation.run_for(SECOND / 2)?;
        let is_exposed = saved_signers.take().last().unwrap().contains(to_index(victim));
        exposed_count += usize::from(is_exposed);
        simulation.replace_disk(victim, DiskFault::Old);
        simulation.network.drop_rules.clear();
        simulation.run_for(0)?;
        ALL.into_iter().for_each(|process| simulation.crash(process));
        simulation.run_for(SECOND)?;
        restart_processes(&mut simulation, &ALL);
        simulation.wait_for_new_block(&ALL, Level::Saved, 20 * SECOND)?;
    }
    assert!(exposed_count >= 4, "only {exposed_count} saved certificates list the restored validator");
    Ok(())
}

fn is_confirmed(simulation: &Simulation, process: usize) -> bool {
    simulation
        .get_validator(process)
        .is_some_and(|validator| validator.get_health().vote_log == VoteLogState::Confirmed)
}

/// Validator 3 is partitioned during each restore, which is awaited as the manual says. All then restart at once.
#[test]
fn restores_in_turn_continue_the_original_chain_once_the_partition_heals() -> TestResult {
    for fault in [DiskFault::Old, DiskFault::Copy, DiskFault::Empty] {
        let mut simulation = start_cluster(Config::new(4))?;
        for victim in 0..3 {
            simulation.back_up_disk(victim);
            simulation.run_for(victim as u64 * 300 * MILLISECOND)?;
            simulation.partition(&[3], false, 20 * SECOND);
            simulation.replace_disk(victim, fault);
            simulation.start(victim);
            simulation.run_for(19 * SECOND)?;
            assert!(fault == DiskFault::Old || !is_voting(&simulation, victim), "{fault:?}");
            simulation.wait_until("the log is confirmed", 60 * SECOND, |simulation| {
                is_confirmed(simulation, victim)
            })?;
            ALL.into_iter().for_each(|process| simulation.crash(process));
            ALL.into_iter().for_each(|process| simulation.start(process));
            simulation.wait_for_new_block(&ALL, Level::Saved, 20 * SECOND)?;
            simulation
                .wait_until("the fault ends", 20 * SECOND, |simulation| !simulation.is_faulty(victim))?;
        }
    }
    Ok(())
}

#[test]
fn resumed_log_is_unconfirmed_across_restarts_until_three_views_are_final() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    assert!(ALL.into_iter().all(|process| is_confirmed(&simulation, process)));
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Proposals]);
    for _ in 0..2 {
        ALL.into_iter().for_each(|process| simulation.crash(process));
        ALL.into_iter().for_each(|process| simulation.start(process));
        simulation.run_for(10 * SECOND)?;
        assert!(
            ALL.into_iter()
                .all(|process| is_voting(&simulation, process) && !is_confirmed(&simulation, process))
        );
    }
    simulation.network.drop_rules.clear();
    simulation
        .wait_until("the log is confirmed", 30 * SECOND, |simulation| is_confirmed(simulation, 0))
        .map(drop)
}

#[test]
fn copies_beyond_the_fault_bound_halt_the_chain() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.crash(3);
    (0..3).for_each(|process| simulation.replace_disk(process, DiskFault::Copy));
    (0..3).for_each(|process| simulation.start(process));
    simulation.run_for(60 * SECOND)?;
    assert!((0..3).all(|process| simulation.get_height(process, Level::Preliminary) == Height::ZERO));
    Ok(())
}

#[test]
fn restart_beside_a_cut_link_does_not_halt_exactly_t_validators() {
    let (mut simulation, quorum) = (start_cluster(Config::new(4)).unwrap(), [0, 1, 3]);
    simulation.crash(2);
    drop_traffic(&mut simulation, &[0], &[1], &Traffic::ALL);
    drop_traffic(&mut simulation, &[1], &[0], &Traffic::ALL);
    simulation.run_for(10 * SECOND).unwrap();
    simulation.wait_for_new_block(&quorum, Level::Saved, 10 * SECOND).unwrap();
    restart_processes(&mut simulation, &[0]);
    simulation.run_for(5 * SECOND).unwrap();
    simulation.wait_for_new_block(&quorum, Level::Saved, 60 * SECOND).expect("no block after the restart");
}
