//! What a validator sends once its log is lost.

use tiercert_protocol::{Message, RecoveryResponse};
use tiercert_sim::{Config, DiskFault, MILLISECOND, SECOND, Traffic};
use tiercert_types::{Bitmap, Certificate, Hash, Level, Statement, View, VoteLogState};

use crate::support::*;

/// Validator 0 repeats its logged skip vote after a restart, until a late answer shows a vote that its log lacks.
/// Alone in its region, it sends that vote as the sum of its shard.
#[test]
fn log_that_is_found_old_repeats_no_vote() -> TestResult {
    [vec![0; 4], vec![0, 1, 1, 2]].into_iter().try_for_each(check_revocation)
}

fn check_revocation(regions: Vec<usize>) -> TestResult {
    let config = Config { regions, reports_reachability: false, ..Config::new(4) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(200 * MILLISECOND)?;
    (1..4).for_each(|process| simulation.crash(process));
    simulation.run_for(10 * SECOND)?;
    let view = View(get_diagnostics(&simulation, 0).roles.view);
    let messages = record_messages(&mut simulation, |_, message| Some(message.clone()));
    let is_skip = |message: &Message| {
        matches!(
            message,
            Message::Vote { statement: Statement::Skip { .. }, .. }
                | Message::Votes(Certificate { statement: Statement::Skip { .. }, .. })
        )
    };
    restart_processes(&mut simulation, &[0]);
    simulation.start(1);
    simulation.run_for(30 * SECOND)?;
    simulation.crash(1);
    let get_nonce = |message: &Message| match message {
        Message::RecoveryRequest { nonce } => Some(*nonce),
        _ => None,
    };
    let nonces = Vec::from_iter(messages.take().iter().filter_map(get_nonce));
    simulation.run_for(30 * SECOND)?;
    assert!(messages.take().iter().any(is_skip));

    let statement = Statement::Prepare { view, block_hash: Hash::default() };
    let aggregate = simulation.assemble_aggregate(&statement, Bitmap::from_indices(4, [0u32])).unwrap();
    for nonce in nonces {
        let evidence = vec![Certificate { statement, aggregate: aggregate.clone() }];
        let response = RecoveryResponse { nonce, certificates: Vec::new(), evidence };
        simulation.deliver_message(to_index(2), 0, Message::RecoveryResponse(response));
    }
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(simulation.get_validator(0).unwrap().get_health().vote_log, VoteLogState::Lost);
    messages.take();
    simulation.run_for(30 * SECOND)?;
    assert!(!messages.take().iter().any(is_skip), "a lost log repeats its skip vote");
    Ok(())
}

/// Validators 1 and 2 lack the last full certificate when all stop. They then start without their disks, as
/// if those were not mounted. A vote of theirs would be missing from the logs on those disks.
#[test]
fn start_without_the_disk_during_a_halt_does_not_outdate_its_log() -> TestResult {
    let (mut simulation, all) = (start_cluster(Config::new(4))?, [0, 1, 2, 3]);
    drop_traffic(
        &mut simulation,
        &all,
        &[1, 2],
        &[Traffic::FullCertificates, Traffic::Blocks, Traffic::Merging],
    );
    drop_traffic(&mut simulation, &all, &all, &[Traffic::StoreVotes]);
    simulation.wait_until("validator 0 stores more", 30 * SECOND, |simulation| {
        [1, 2].iter().all(|&process| simulation.get_stored_height(process) < simulation.get_stored_height(0))
    })?;
    all.into_iter().for_each(|process| simulation.crash(process));
    simulation.network.drop_rules.clear();
    for process in [1, 2] {
        simulation.back_up_disk(process);
        simulation.replace_disk(process, DiskFault::Empty);
    }
    let votes = record_messages(&mut simulation, |sender, message| match message {
        Message::Vote { statement, .. } if sender != 0 => Some(*statement),
        _ => None,
    });
    (0..3).for_each(|process| simulation.start(process));
    simulation.run_for(20 * SECOND)?;
    let statements = votes.take();
    [1, 2].into_iter().for_each(|process| simulation.replace_disk(process, DiskFault::Old));
    restart_processes(&mut simulation, &all);
    simulation.wait_for_new_block(&all, Level::Saved, 60 * SECOND)?;
    assert_eq!(statements, []);
    Ok(())
}
