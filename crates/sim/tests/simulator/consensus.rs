//! The required points of the voting rules.

use std::{collections::BTreeSet, ops::RangeInclusive};

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProposalTactic, SECOND, Simulation, Tactics, Traffic};
use tiercert_types::{
    Certificate, Height, Level, Refusal, State, Statement, ValidatorIndex, View, development::Faults,
};

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];

#[test]
fn prepare_quorum_is_never_shown_as_finality() -> TestResult {
    let mut simulation = Simulation::new(build_config(4, &[3]));
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::CommitVotes]);
    let proofs = record_messages(&mut simulation, |_, message| match message {
        Message::Certificate(Certificate {
            statement: Statement::Prepare { view, block_hash },
            aggregate,
        }) => Some(Certificate {
            statement: Statement::Commit { height: Height(view.0), block_hash: *block_hash },
            aggregate: aggregate.clone(),
        }),
        _ => None,
    });
    simulation.run_for(8 * SECOND)?;
    let relabelled = proofs.take();
    assert!(relabelled.len() > 10);
    (0..3).for_each(|process| {
        simulation.inject_message(ValidatorIndex(3), process, Message::Certificate(relabelled[0].clone()))
    });
    simulation.run_for(SECOND)?;
    assert!(simulation.deliveries.is_empty());

    // Prepared blocks do not count as backlog, so the chain that grew meanwhile becomes final.
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 5 * SECOND)?;
    assert!(simulation.get_chain().len() > 12);
    Ok(())
}

#[test]
fn vote_and_store_vote_wait_for_the_sync() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..Config::new(4) })?;
    simulation.processes[0].max_sync_us = 10 * SECOND;
    simulation.run_for(100 * MILLISECOND)?;
    let (view, height) =
        (View(get_diagnostics(&simulation, 0).roles.view), simulation.get_height(0, Level::Full));
    let votes = record_messages(&mut simulation, move |sender, message| match *message {
        Message::Vote { statement: Statement::Store { height: voted }, .. } if voted > height => Some(sender),
        Message::Vote { statement, .. } if statement.get_view() > Some(view) => Some(sender),
        _ => None,
    });
    simulation.run_for(4 * SECOND)?;
    assert!(simulation.get_height(0, Level::Full) > height + 2);
    assert_eq!(BTreeSet::from_iter(votes.take()), BTreeSet::from([1, 2, 3]));
    Ok(())
}

#[test]
fn votes_and_proofs_are_sent_again_after_a_restart() -> TestResult {
    use Traffic::*;
    for lost in [PrepareVotes, PrepareProofs, CommitVotes, PreliminaryCertificates, Shares, StoreVotes] {
        let mut simulation = start_cluster(Config::new(4))?;
        drop_traffic(&mut simulation, &ALL, &ALL, &[lost, SkipProofs]);
        simulation.run_for(4 * SECOND)?;
        ALL.into_iter().for_each(|process| simulation.crash(process));
        simulation.network.drop_rules.clear();
        (0..3).for_each(|process| simulation.start(process));
        simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 15 * SECOND)?;
    }
    Ok(())
}

#[test]
fn block_with_a_distant_slot_gets_no_vote() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[3]))?;
    simulation.set_tactics(Tactics { proposals: ProposalTactic::DistantSlot, ..Tactics::default() });
    // Correct validators relay these.
    let distant_proposals = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::Stripes { proposal, .. } if proposal.header.slot > 7000).then_some(())
    });
    simulation.run_for(10 * SECOND)?;
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 3 * SECOND)?;
    assert!(!distant_proposals.take().is_empty());
    assert!(simulation.get_chain().iter().all(|block| block.header.slot < 7000));
    Ok(())
}

/// The checker rejects a final block with a repeated or expired transaction, or a slot out of order.
#[test]
fn only_valid_blocks_of_a_byzantine_proposer_become_final() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[3]))?;
    simulation.set_tactics(Tactics { proposals: ProposalTactic::Variants, ..Tactics::default() });
    for _ in 0..300 {
        let transaction = simulation.create_transaction(20, 60_000);
        simulation.submit(0, &transaction);
        simulation.run_for(SECOND)?;
    }
    let chain = simulation.get_chain();
    let is_crafted = |block: &&std::sync::Arc<tiercert_types::Block>| {
        block.iter_entries().any(|(payload, _)| payload.len() == 8)
    };
    assert!(chain.iter().filter(is_crafted).count() > 3);
    assert!(chain.last().unwrap().header.get_view() > View(chain.len() as u64 + 30));
    simulation.finish()
}

#[test]
fn transaction_is_included_once_and_never_after_its_expiry() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    let (repeated, expiring) =
        (simulation.create_transaction(50, 60_000), simulation.create_transaction(50, 999));
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &all, &all, &[Traffic::Proposals]);
    simulation.run_for(900 * MILLISECOND)?;
    assert_eq!(simulation.submit(0, &expiring), Some(Ok(())));
    simulation.run_for(200 * MILLISECOND)?;
    simulation.network.drop_rules.clear();
    for process in (0..7).cycle().take(21) {
        simulation.submit(process, &repeated);
        simulation.run_for(SECOND)?;
        simulation.crash(process);
        simulation.start(process);
    }
    let included: Vec<_> = simulation.get_chain().iter().flat_map(|block| block.get_transactions()).collect();
    assert_eq!(included, [repeated]);
    Ok(())
}

#[test]
fn timeouts_grow_until_a_block_is_final_and_shrink_again() -> TestResult {
    // The preliminary level shows the view timeout alone, and the full level adds the hedges of the merge.
    // Probes show a delay of all validators before a view times out. A block without any view timeout then proves that
    // the timeouts have grown.
    for period in [
        (&ALL[..], 700, 0..=0),
        (&ALL, 1500, 0..=0),
        (&ALL[2..], 700, 1..=u64::MAX),
        (&ALL[2..], 1500, 2..=u64::MAX),
    ] {
        check_rounds_after_slow_period(period.clone(), Level::Preliminary, 1000)?;
        check_rounds_after_slow_period(period, Level::Full, 2000)?;
    }
    Ok(())
}

fn check_rounds_after_slow_period(
    (delayed, delay_ms, expected_timeout_counts): (&[usize], u64, RangeInclusive<u64>),
    level: Level,
    limit_ms: u64,
) -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    delayed
        .iter()
        .for_each(|&process| simulation.set_faults(process, Faults { delay_ms, ..Faults::default() }));
    simulation.run_for(2 * SECOND)?;
    simulation.wait_for_new_block(&ALL, Level::Saved, 60 * SECOND)?;
    let timeout_count = get_diagnostics(&simulation, 0).statistics.view_timeouts;
    assert!(expected_timeout_counts.contains(&timeout_count), "{timeout_count} timeouts at {delay_ms} ms");

    ALL.into_iter().for_each(|process| simulation.set_faults(process, Faults::default()));
    simulation.run_for(10 * SECOND)?;
    let proposer = get_diagnostics(&simulation, 0).roles.proposers[1] as usize;
    simulation.pause(proposer);
    let observers = list_others(&simulation, &[proposer]);
    let count_timeouts =
        |simulation: &Simulation| get_diagnostics(simulation, observers[0]).statistics.view_timeouts;
    let previous_count = count_timeouts(&simulation);
    let rounds = measure_rounds_at_level(&mut simulation, &observers, level, 2 * SECOND)?;
    assert!(count_timeouts(&simulation) > previous_count, "the paused validator had no turn");
    assert!(rounds.missed_slot_count <= 1 && rounds.max_latency_ms < limit_ms, "{rounds:?}");
    Ok(())
}

#[test]
fn timeouts_are_capped() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Proposals]);
    simulation.run_for(300 * SECOND)?;
    assert!(get_diagnostics(&simulation, 0).statistics.view_timeouts > 60);
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&ALL, Level::Saved, 6 * SECOND).map(drop)
}

#[test]
fn faulty_proposers_cannot_capture_the_schedule() -> TestResult {
    let mut simulation = start_cluster(build_config(10, &[7, 8, 9]))?;
    simulation.set_tactics(Tactics { proposals: ProposalTactic::Variants, ..Tactics::default() });
    simulation.run_for(120 * SECOND)?;
    for blocks in simulation.get_chain().windows(20) {
        let proposers: BTreeSet<_> = blocks
            .iter()
            .map(|block| block.header.get_proposer())
            .filter(|&index| index < ValidatorIndex(7))
            .collect();
        assert!(proposers.len() >= 4, "20 consecutive blocks have only the correct proposers {proposers:?}");
    }
    assert!(simulation.get_chain().len() > 100);
    Ok(())
}

#[test]
fn backlog_is_bounded_and_submissions_are_refused() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    drop_traffic(&mut simulation, &ALL, &ALL, &[Traffic::Shares, Traffic::Merging]);
    simulation.run_for(30 * SECOND)?;
    let backlog =
        simulation.get_height(0, Level::Preliminary).distance_from(simulation.get_height(0, Level::Full));
    assert!((5..=12).contains(&backlog), "the backlog is {backlog}");
    let transaction = simulation.create_transaction(10, 60_000);
    assert!(matches!(simulation.submit(0, &transaction), Some(Err(Refusal::Overloaded | Refusal::NoQuorum))));
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&ALL, Level::Saved, 10 * SECOND).map(drop)
}

/// Validator 2 misses a view, so that its block needs the late commit vote of validator 2 or the vote of the
/// Byzantine validator, which meanwhile merges full certificates and shows them.
#[test]
fn late_commit_vote_is_cast_when_only_the_full_certificate_exists() -> TestResult {
    for seed in 0..20 {
        let mut simulation = start_cluster(Config { seed, ..build_config(4, &[3]) })?;
        simulation.set_tactics(Tactics {
            assembles_certificates: true,
            withholds_preliminary: true,
            ..Tactics::default()
        });
        drop_traffic(&mut simulation, &[3], &ALL, &[Traffic::CommitVotes, Traffic::PreliminaryCertificates]);
        drop_traffic(&mut simulation, &ALL, &[3], &[Traffic::CommitVotes]);
        drop_traffic(&mut simulation, &ALL, &[2], &[Traffic::Proposals, Traffic::Blocks]);
        simulation.run_for(3 * SECOND + seed * 100 * MILLISECOND)?;
        simulation.pause(3);
        simulation.network.drop_rules.clear();
        simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 30 * SECOND)?;
    }
    Ok(())
}

/// Validator 2 holds full certificates far above its tip, but not the blocks that lead to the height that
/// needs its late vote. No peer can serve that height as history.
#[test]
fn pending_blocks_are_pulled_when_no_peer_has_the_history() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.partition(&[2], false, 4 * SECOND);
    let height = simulation.get_height(0, Level::Preliminary) + 3;
    simulation.network.filter = Some(Box::new(move |message| match message {
        Message::Vote { statement: Statement::Commit { height: voted, .. }, .. } => *voted != height,
        Message::Votes(votes) => {
            !matches!(votes.statement, Statement::Commit { height: voted, .. } if voted == height)
        }
        _ => true,
    }));
    simulation.run_for(4 * SECOND - 1)?;
    drop_traffic(&mut simulation, &ALL, &[2], &[Traffic::Blocks]);
    simulation.run_for(4 * SECOND)?;
    assert_eq!(simulation.get_chain().len() as u64, height.0 - 1);
    simulation.crash(3);
    simulation.network.filter = None;
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&[0, 1, 2], Level::Saved, 30 * SECOND).map(drop)
}

#[test]
fn late_certificate_does_not_end_the_refusals() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.partition(&[0], false, 4 * SECOND);
    simulation.run_for(SECOND)?;
    (2..4).for_each(|process| simulation.crash(process));
    simulation.run_for(2 * SECOND)?;
    let view = View(get_diagnostics(&simulation, 0).roles.view);
    for _ in 0..100 {
        simulation.run_for(50 * MILLISECOND)?;
        assert_ne!(simulation.get_state(0), Some(State::Ready));
    }
    assert!(View(get_diagnostics(&simulation, 0).roles.view) > view);
    Ok(())
}
