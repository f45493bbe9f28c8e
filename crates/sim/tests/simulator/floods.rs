//! What f validators can cause together: checks, answers and delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
};

use tiercert_protocol::{BlockParts, Message, ShareRoute};
use tiercert_sim::{Config, Counters, Flood, MILLISECOND, SECOND, Simulation, Tactics, Traffic, Violation};
use tiercert_types::{Aggregate, Bitmap, Certificate, Height, Level, Statement, View, development::Faults};

use crate::support::*;

/// Every third validator is Byzantine, from 1 on.
fn list_byzantine(validator_count: usize) -> Vec<usize> {
    (1..validator_count).step_by(3).collect()
}

fn require_tolerance(flood: Flood) -> TestResult {
    let mut simulation = start_cluster(build_config(31, &list_byzantine(31)))?;
    let (start_us, correct) = (simulation.get_time_us(), list_others(&simulation, &list_byzantine(31)));
    simulation.require_flood_tolerance(flood)?;
    let rounds = measure_past_rounds(&mut simulation, &correct, Level::Full, start_us)?;
    assert!(rounds.max_latency_ms <= 3000, "{rounds:?}");
    Ok(())
}

#[test]
fn shares_for_invented_blocks_cause_few_checks() -> TestResult {
    require_tolerance(Flood::InventedShares)
}

#[test]
fn votes_for_invented_blocks_cause_few_checks() -> TestResult {
    let one_shard = Config { regions: vec![0; 31], ..build_config(31, &list_byzantine(31)) };
    let mut simulation = start_cluster(one_shard)?;
    simulation.require_flood_tolerance(Flood::InventedVotes)?;
    // The faulty validators are a minority of the only shard.
    assert_eq!(simulation.take_usage().total.invented_checks, 0);
    Ok(())
}

#[test]
fn forged_aggregates_cause_few_checks() -> TestResult {
    require_tolerance(Flood::ForgedAggregates)
}

#[test]
fn false_reports_of_held_shares_do_not_delay_merges() -> TestResult {
    start_cluster(build_config(31, &[0]))?.require_flood_tolerance(Flood::FalseReports)?;
    require_tolerance(Flood::FalseReports)
}

/// Each Byzantine validator sends `message` to process 0 ten times a second. Returns the work of that process.
fn flood_first_process(
    simulation: &mut Simulation,
    message: &Message,
    seconds: u64,
) -> Result<Counters, Violation> {
    simulation.take_usage();
    for _ in 0..10 * seconds {
        for sender in simulation.config.byzantine.clone() {
            simulation.inject_message(sender, 0, message.clone());
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    Ok(simulation.take_usage().by_process[0])
}

#[test]
fn invalid_input_of_333_validators_causes_at_most_250_checks_a_second() -> TestResult {
    let mut simulation = Simulation::new(build_config(1000, &list_byzantine(1000)));
    (1..1000).for_each(|process| simulation.pause(process));
    let aggregate = Aggregate { signers: Bitmap::full(1000), signature: Default::default() };
    let forgery =
        Message::Certificate(Certificate { statement: Statement::Skip { view: View(1) }, aggregate });
    let burst = flood_first_process(&mut simulation, &forgery, 1)?;
    let steady = flood_first_process(&mut simulation, &forgery, 20)?;
    assert!(burst.signature_checks <= 4 * 333, "{burst:?}");
    assert!((333..=20 * 250).contains(&steady.signature_checks), "{steady:?}");
    Ok(())
}

/// Returns a cluster of 31 validators that has stored about 1 MB.
fn start_cluster_with_history() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(build_config(31, &list_byzantine(31)))?;
    for _ in 0..16 {
        let transaction = simulation.create_transaction(60_000, 60_000);
        assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
        simulation.run_for(SECOND / 2)?;
    }
    Ok(simulation)
}

#[test]
fn answers_to_all_peers_stay_below_30_mb_a_second_and_reach_a_correct_one() -> TestResult {
    let mut simulation = start_cluster_with_history()?;
    let request = Message::FinalRequest { from_height: Height(1), block_count: 64 };
    flood_first_process(&mut simulation, &request, 2)?;
    let steady = flood_first_process(&mut simulation, &request, 2)?;
    assert!((20_000_000..60_000_000).contains(&steady.bytes), "{steady:?}");

    for _ in 0..3 {
        flood_first_process(&mut simulation, &request, 1)?;
        // The correct peer's request is the last, so it gets only what the others have left.
        for sender in simulation.config.byzantine.repeat(5) {
            simulation.inject_message(sender, 0, request.clone());
        }
        simulation.run_for(0)?;
        let heights = record_messages(&mut simulation, |_, message| get_final_height(message));
        simulation.deliver_message(to_index(2), 0, request.clone());
        simulation.run_for(0)?;
        assert!(heights.borrow().len() >= 16, "the answer has the heights {heights:?}");
    }
    Ok(())
}

#[test]
fn large_messages_of_a_peer_are_dropped_unread_after_100_mb_of_unneeded_ones() -> TestResult {
    let mut simulation = start_cluster(build_config(7, &[1, 4]))?;
    let block = BlockParts { header: Default::default(), metadata: Vec::new(), body: vec![0; 2 << 20] };
    for _ in 0..50 {
        simulation.inject_message(to_index(1), 0, Message::Block(block.clone()));
        simulation.run_for(0)?;
    }
    // The sender of a malformed message is blamed if that is read.
    for (sender, delay_count, expected) in [(1, 20_000, &[][..]), (4, 20_000, &[4]), (1, 20, &[1, 4])] {
        let malformed = Message::ProbeReply {
            sent_at_us: 0,
            delays_us: vec![0; delay_count],
            unreached_peers: Vec::new(),
        };
        simulation.inject_message(to_index(sender), 0, malformed);
        simulation.run_for(0)?;
        assert_eq!(get_diagnostics(&simulation, 0).statistics.blamed, expected);
    }
    Ok(())
}

/// A relay is only suspected, and never charged. Its cost must not follow the block rate, which a backlog multiplies.
#[test]
fn forged_relayed_shares_cause_no_check_for_most_blocks() -> TestResult {
    let mut simulation = start_cluster(Config {
        block_interval_ms: 100,
        delays_ms: vec![vec![5; 3]; 3],
        ..build_config(7, &[1])
    })?;
    simulation.set_tactics(Tactics { forges_relayed_shares: true, ..Tactics::default() });
    simulation.take_usage();
    simulation.run_for(10 * SECOND)?;
    let usage = simulation.take_usage();
    assert!((1..usage.block_count).contains(&usage.total.failed_checks), "{:?}", usage.total);
    Ok(())
}

/// The shortest path between regions 1 and 2 leads through region 0, whose mergers relay shares without verifying them.
#[test]
fn correct_relay_of_forged_shares_is_not_blamed() -> TestResult {
    for seed in 0..4 {
        let byzantine = [5, 6, 9, 10];
        let mut simulation = start_cluster(Config { seed, ..build_config(13, &byzantine) })?;
        let relayed = record_messages(&mut simulation, |sender, message| {
            matches!(message, Message::CheckedShares { route: ShareRoute::Relayed, .. }).then_some(sender)
        });
        for process in byzantine {
            simulation.set_faults(process, Faults { corrupt_combine: true, ..Faults::default() });
        }
        simulation.run_for(5 * SECOND)?;
        assert!(relayed.take().iter().any(|sender| !byzantine.contains(sender)), "no share was relayed");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn floods_do_not_delay_merges() -> TestResult {
    let config = build_config(31, &list_byzantine(31));
    let one_shard = Config { regions: vec![0; 31], ..config.clone() };
    for (flood, config) in [
        (Flood::InventedShares, &config),
        (Flood::InventedVotes, &one_shard),
        (Flood::ForgedAggregates, &config),
        (Flood::Requests, &config),
    ] {
        let added_us = start_cluster(config.clone())?.measure_flood_delay_us(flood)?;
        assert!(added_us <= 25 * MILLISECOND, "{flood:?} adds {added_us} us to a merge");
    }
    Ok(())
}

/// Validator 1 coordinates the first region, and drops its messages about merges. Validator 2 coordinates the second
/// one, or with `global_merge` replaces validator 1 at some mergers. It lacks reports of t shares, so only false ones
/// make it request sums.
#[test]
fn false_reports_do_not_displace_a_substitute_coordinator() -> TestResult {
    for global_merge in [false, true] {
        let (delays_ms, correct) = (vec![vec![2, 33], vec![28, 2]], [0, 2, 3]);
        let mut config = Config { regions: vec![0, 0, 1, 1], delays_ms, ..build_config(4, &[1]) };
        config.parameters.global_merge = global_merge;
        let mut simulation = start_cluster(config)?;
        drop_traffic(&mut simulation, &[1], &correct, &[Traffic::Merging]);
        if global_merge {
            simulation.drop_traffic(&[0, 1], &[2], &[Traffic::FullCertificates], 2 * SECOND);
        } else {
            drop_traffic(&mut simulation, &[0, 1], &[2, 3], &[Traffic::Shares]);
            drop_traffic(&mut simulation, &[0], &[2], &[Traffic::Merging]);
        }
        simulation.run_for(20 * SECOND)?;
        let before = measure_rounds(&mut simulation, &correct, 10 * SECOND)?;
        simulation.start_flood(Flood::FalseReports, u64::MAX);
        simulation.run_for(2 * SECOND)?;
        let during = measure_rounds(&mut simulation, &correct, 10 * SECOND)?;
        assert!(
            during.max_latency_ms <= before.max_latency_ms + 25,
            "global_merge {global_merge}: {before:?}, then {during:?}"
        );
    }
    Ok(())
}

fn build_single_region() -> Config {
    Config { regions: vec![0; 10], delays_ms: vec![vec![1]], ..Config::new(10) }
}

/// Returns the first two candidates for the coordinator, in the order in which mergers report to them.
fn find_first_coordinators() -> Result<Vec<usize>, Violation> {
    let mut simulation = start_cluster(build_single_region())?;
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &all, &all, &[Traffic::Merging]);
    let (sender, receiver) = mpsc::channel();
    simulation.observer = Some(Box::new(move |_, _, recipients, message| {
        if matches!(message, Message::HeldShares { .. }) {
            recipients.iter().for_each(|recipient| sender.send(recipient.as_usize()).unwrap());
        }
    }));
    simulation.run_for(2 * SECOND)?;
    let mut seen = BTreeSet::new();
    Ok(receiver.try_iter().filter(|&process| seen.insert(process)).take(2).collect())
}

/// Two coordinators request sums that never arrive, as after false reports. They pass on the certificates of others, so
/// they never count as failed.
#[test]
fn requests_of_failing_coordinators_do_not_cause_two_failovers_at_every_height() -> TestResult {
    let failing = find_first_coordinators()?;
    let mut simulation = start_cluster(build_single_region())?;
    let attempts = record_messages(&mut simulation, move |sender, message| match message {
        Message::MergeRequest { request, .. } if failing.contains(&sender) => Some(request.attempt),
        _ => None,
    });
    simulation.network.filter = Some(Box::new(
        move |message| !matches!(message, Message::PartialSum { attempt, .. } if attempts.borrow().contains(attempt)),
    ));
    simulation.run_for(10 * SECOND)?;
    let first_index = simulation.deliveries.len();
    simulation.run_for(20 * SECOND)?;
    let list_times_us = |level| {
        let deliveries = simulation.deliveries[first_index..].iter();
        let own = deliveries.filter(|delivery| (delivery.process, delivery.level) == (0, level));
        BTreeMap::from_iter(own.map(|delivery| (delivery.height, delivery.time_us)))
    };
    let preliminary_us = list_times_us(Level::Preliminary);
    let merges = list_times_us(Level::Full).into_iter();
    let mut merges_ms = Vec::from_iter(
        merges.filter_map(|(height, time_us)| Some((time_us - preliminary_us.get(&height)?) / MILLISECOND)),
    );
    merges_ms.sort_unstable();
    assert!(merges_ms[merges_ms.len() / 2] < 600, "most merges wait for two timeouts: {merges_ms:?}");
    Ok(())
}
