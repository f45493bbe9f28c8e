//! A quorum in which at most a few validators reach t-1 others directly.

use rand::RngExt;
use tiercert_crypto::Scheme;
use tiercert_protocol::{Message, Route, RoutedMessage};
use tiercert_sim::{Config, DiskFault, MILLISECOND, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Bitmap, ByteArray, Epoch, Hash, Level, Refusal, State, get_threshold};

use crate::{signed_input::derive_scheme, support::*, trials::run_trials};

const LINE: [usize; 5] = [0, 1, 2, 3, 4];

/// Stops the processes from `length` on, and leaves only the links between consecutive ones.
pub fn start_line(validator_count: usize, length: usize) -> Result<Simulation, Violation> {
    let regions = Vec::from_iter((0..validator_count).map(|process| process % 3));
    let mut simulation = start_cluster(Config { regions, ..Config::new(validator_count) })?;
    (length..validator_count).for_each(|process| simulation.crash(process));
    for sender in 0..length {
        let recipients = Vec::from_iter((0..length).filter(|process| process.abs_diff(sender) > 1));
        drop_traffic(&mut simulation, &[sender], &recipients, &Traffic::ALL);
    }
    simulation.run_for(40 * SECOND)?;
    Ok(simulation)
}

fn count_routing_messages(simulation: &mut Simulation, duration_us: u64) -> Result<[usize; 2], Violation> {
    let kinds = record_messages(simulation, |_, message| match message {
        Message::RouteQuery { .. } => Some(0),
        Message::Routed(_) => Some(1),
        _ => None,
    });
    simulation.run_for(duration_us)?;
    let kinds = kinds.take();
    Ok([0, 1].map(|expected| kinds.iter().filter(|&&kind| kind == expected).count()))
}

#[test]
fn each_validator_of_a_line_restarts_and_finalizes_a_transaction() -> TestResult {
    let mut simulation = start_line(7, 5)?;
    for process in LINE {
        restart_processes(&mut simulation, &[process]);
        wait_until_ready(&mut simulation, &LINE, 90 * SECOND)?;
        let (transaction, block_count) =
            (simulation.create_transaction(100, 60_000), simulation.get_chain().len());
        assert_eq!(simulation.submit(process, &transaction), Some(Ok(())));
        simulation.wait_until("the transaction is final", 30 * SECOND, |simulation| {
            simulation.get_chain()[block_count..].iter().any(|block| !block.transaction_ids.is_empty())
        })?;
    }
    Ok(())
}

/// A stop of validator 3 would halt the chain.
#[test]
fn routes_add_nothing_to_the_quorum_margin() -> TestResult {
    let mut simulation = start_line(7, 7)?;
    for process in (0..7).cycle().take(28) {
        simulation.wait_for_new_block(&[process], Level::Saved, 10 * SECOND)?;
        let health = simulation.get_validator(process).unwrap().get_health();
        assert!(health.quorum_margin <= 0, "validator {process}: {health:?}");
    }
    Ok(())
}

#[test]
fn routing_ends_when_the_line_breaks_or_the_links_return() -> TestResult {
    let mut simulation = start_line(7, 5)?;
    simulation.pause(2);
    simulation.run_for(3 * SECOND)?;
    assert!([0, 1, 3, 4].iter().all(|&process| simulation.get_state(process) != Some(State::Ready)));
    simulation.run_for(20 * SECOND)?;
    assert_eq!(count_routing_messages(&mut simulation, 10 * SECOND)?[1], 0);
    simulation.resume(2);
    wait_until_ready(&mut simulation, &LINE, 60 * SECOND)?;
    simulation.network.drop_rules.clear();
    simulation.run_for(5 * SECOND)?;
    assert_eq!(count_routing_messages(&mut simulation, 30 * SECOND)?, [0, 0]);
    Ok(())
}

/// Validator 1 relays a clock request from validator 4 to validator 0, whose response shows that it was accepted.
#[test]
fn relay_can_neither_forge_nor_repeat_a_message() -> TestResult {
    const NONCE: Hash = ByteArray([7; _]);
    let mut simulation = start_line(7, 5)?;
    let originals = record_messages(&mut simulation, |sender, message| match message {
        Message::Routed(routed) if sender == 4 && routed.destination == to_index(0) => Some(routed.clone()),
        _ => None,
    });
    simulation
        .wait_until("validator 4 sends to validator 0", 10 * SECOND, |_| !originals.borrow().is_empty())?;
    let (original, chain_id) = (originals.take().remove(0), simulation.get_genesis().chain_id);
    let payload: Message = Message::ClockRequest { nonce: NONCE };
    let request = RoutedMessage { payload: payload.encode(), ..original };
    let sign_request = |signer, chain_id: &Hash, sequence: u64| {
        let routed = RoutedMessage { sequence: u64::MAX - sequence, ..request.clone() };
        RoutedMessage {
            signature: derive_scheme(&simulation, signer)
                .sign_digest(&routed.compute_digest(chain_id, Epoch::ZERO)),
            ..routed
        }
    };
    let [genuine, delayed] = [0, 1].map(|sequence| sign_request(4, &chain_id, sequence));
    let forgeries = [
        RoutedMessage { sequence: u64::MAX, ..request.clone() },
        RoutedMessage { sequence: u64::MAX - 2, ..genuine.clone() },
        sign_request(1, &chain_id, 0),
        sign_request(4, &Hash::compute(&[b"another chain"]), 0),
    ];
    let responses = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::ClockResponse { nonce: NONCE, .. }).then_some(())
    });
    let count_responses = |simulation: &mut Simulation, routed: &RoutedMessage| {
        simulation.deliver_message(to_index(1), 0, Message::Routed(routed.clone()));
        simulation.run_for(10 * MILLISECOND).map(|()| responses.take().len())
    };
    for (index, forgery) in forgeries.iter().enumerate() {
        assert_eq!(count_responses(&mut simulation, forgery)?, 0, "forgery {index}");
    }
    assert_eq!(count_responses(&mut simulation, &genuine)?, 1);
    for _ in 0..3 {
        assert_eq!(count_responses(&mut simulation, &genuine)?, 0);
        simulation.run_for(SECOND)?;
    }
    restart_processes(&mut simulation, &[0]);
    for _ in 0..60 {
        simulation.run_for(SECOND)?;
        assert_eq!(count_responses(&mut simulation, &delayed)?, 0, "the nonce of an earlier process counts");
    }
    Ok(())
}

#[test]
fn line_in_a_set_of_17_validators_makes_progress() {
    start_line(17, 12).unwrap().wait_for_new_block(&LINE, Level::Saved, 60 * SECOND).unwrap();
}

/// Validators 5 and 6 answer route queries and cast no vote.
#[test]
fn line_makes_progress_beside_faulty_validators_that_answer_queries() {
    let mut simulation = start_line(7, 5).unwrap();
    [5, 6].into_iter().for_each(|process| simulation.start(process));
    wait_until_ready(&mut simulation, &[5, 6], 120 * SECOND).unwrap();
    let traffic = Vec::from_iter(Traffic::ALL.into_iter().filter(|&traffic| traffic != Traffic::Other));
    drop_traffic(&mut simulation, &[5, 6], &LINE, &traffic);
    simulation.run_for(30 * SECOND).unwrap();
    simulation.wait_for_new_block(&LINE, Level::Saved, 60 * SECOND).unwrap();
}

/// A known issue: `journal/bug-line-of-validators-halts.md`. Validator 7 offers a route to each peer, and relays nothing.
#[test]
#[should_panic(expected = "blocks in 60 s")]
fn line_keeps_its_rate_beside_a_faulty_validator_that_attracts_the_routes() {
    let mut simulation = start_line(10, 7).unwrap();
    let initial_count = simulation.get_chain().len();
    simulation.run_for(60 * SECOND).unwrap();
    let queries = record_messages(&mut simulation, |sender, message| match message {
        Message::RouteQuery { nonce } => Some((sender, *nonce)),
        _ => None,
    });
    let routes = [0, 1, 2, 3, 4, 5, 6].map(to_index).map(|destination| Route {
        destination,
        nonce: Hash::default(),
        path: Bitmap::from_indices(10, [to_index(7), destination]),
    });
    let first_count = simulation.get_chain().len();
    for _ in 0..600 {
        simulation.run_for(100 * MILLISECOND).unwrap();
        for (process, nonce) in queries.take() {
            let answer = Message::Routes { nonce, is_voting: false, routes: routes.to_vec() };
            simulation.deliver_message(to_index(7), process, answer);
        }
    }
    let block_count = simulation.get_chain().len() - first_count;
    let expected_count = first_count - initial_count;
    let recovery_us = simulation.wait_for_new_block(&[0, 6], Level::Saved, 600 * SECOND).unwrap();
    assert_no_regression("recovery_s", recovery_us / SECOND, 40);
    assert!(2 * block_count >= expected_count, "{block_count} instead of {expected_count} blocks in 60 s");
}

#[test]
fn line_makes_progress_beside_starters_that_only_answer_queries() -> TestResult {
    let mut simulation = start_line(7, 5)?;
    let traffic = Vec::from_iter(Traffic::ALL.into_iter().filter(|&traffic| traffic != Traffic::Other));
    drop_traffic(&mut simulation, &[5, 6], &LINE, &traffic);
    [5, 6].into_iter().for_each(|process| simulation.start(process));
    simulation.run_for(30 * SECOND)?;
    simulation.wait_for_new_block(&LINE, Level::Saved, 60 * SECOND).map(drop)
}

/// Of exactly t validators, one reaches only validator 1.
fn check_finality_with_one_link(validator_count: usize) {
    let (regions, threshold) =
        (Vec::from_iter((0..validator_count).map(|process| process % 3)), get_threshold(validator_count));
    let mut simulation = start_cluster(Config { regions, ..Config::new(validator_count) }).unwrap();
    (threshold..validator_count).for_each(|process| simulation.crash(process));
    let unreached = Vec::from_iter(2..threshold);
    drop_traffic(&mut simulation, &[0], &unreached, &Traffic::ALL);
    drop_traffic(&mut simulation, &unreached, &[0], &Traffic::ALL);
    simulation.run_for(20 * SECOND).unwrap();
    let gap_ms = simulation.measure_max_gap_us(120 * SECOND).unwrap() / MILLISECOND;
    simulation.network.drop_rules.clear();
    let recovery_us = simulation.wait_for_new_block(&[0], Level::Saved, 600 * SECOND).unwrap();
    assert_no_regression("recovery_s", recovery_us / SECOND, 15);
    assert!(gap_ms <= 10_000, "finality stalls for {gap_ms} ms");
}

#[test]
fn validator_with_one_link_does_not_stall_exactly_t_of_40() {
    check_finality_with_one_link(40);
}

#[test]
fn validator_with_one_link_does_not_stall_exactly_t_of_67() {
    check_finality_with_one_link(67);
}

/// Of exactly t of 43 validators, validator 0 reaches only validator 1.
fn start_large_set_with_one_link() -> Result<Simulation, Violation> {
    let (regions, threshold) = (Vec::from_iter((0..43).map(|process| process % 3)), get_threshold(43));
    let mut simulation = start_cluster(Config { regions, ..Config::new(43) })?;
    (threshold..43).for_each(|process| simulation.crash(process));
    let unreached = Vec::from_iter(2..threshold);
    drop_traffic(&mut simulation, &[0], &unreached, &Traffic::ALL);
    drop_traffic(&mut simulation, &unreached, &[0], &Traffic::ALL);
    simulation.run_for(20 * SECOND)?;
    Ok(simulation)
}

#[test]
fn routes_on_demand_carry_a_transaction_and_end_with_the_cut() -> TestResult {
    let mut simulation = start_large_set_with_one_link()?;
    wait_until_ready(&mut simulation, &[0], 10 * SECOND)?;
    let (transaction, block_count) =
        (simulation.create_transaction(100, 60_000), simulation.get_chain().len());
    assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
    simulation.wait_until("the transaction is final", 10 * SECOND, |simulation| {
        simulation.get_chain()[block_count..].iter().any(|block| !block.transaction_ids.is_empty())
    })?;
    simulation.network.drop_rules.clear();
    simulation.run_for(12 * SECOND)?;
    assert_eq!(count_routing_messages(&mut simulation, 5 * SECOND)?, [0, 0]);
    Ok(())
}

/// The answer of the destination shows that it has accepted a request.
#[test]
fn relay_can_neither_forge_nor_repeat_a_request_for_a_route() -> TestResult {
    let mut simulation = start_large_set_with_one_link()?;
    let messages = record_messages(&mut simulation, |sender, message| match message {
        Message::Routed(routed) if routed.origin == to_index(sender) => Some(routed.clone()),
        _ => None,
    });
    simulation.run_for(3 * SECOND)?;
    let original = messages.take().into_iter().rfind(|routed| routed.nonce == Hash::default()).unwrap();
    drop_traffic(&mut simulation, &[0], &[1], &Traffic::ALL);
    simulation.run_for(SECOND)?;
    let (chain_id, destination) = (simulation.get_genesis().chain_id, original.destination);
    let sign_request = |signer| {
        let routed = RoutedMessage { sequence: u64::MAX, ..original.clone() };
        let digest = routed.compute_digest(&chain_id, Epoch::ZERO);
        RoutedMessage { signature: derive_scheme(&simulation, signer).sign_digest(&digest), ..routed }
    };
    let [genuine, forged] = [0, 1].map(sign_request);
    for (index, (request, expected_count)) in
        [(&original, 0), (&forged, 0), (&genuine, 1), (&genuine, 0)].into_iter().enumerate()
    {
        messages.take();
        simulation.deliver_message(to_index(1), destination.as_usize(), Message::Routed(request.clone()));
        simulation.run_for(10 * MILLISECOND)?;
        let is_answer = |routed: &&RoutedMessage| {
            routed.origin == destination
                && matches!(Message::decode(&routed.payload), Ok(Message::Routes { .. }))
        };
        assert_eq!(messages.take().iter().filter(is_answer).count(), expected_count, "request {index}");
    }
    Ok(())
}

/// Of t+1 validators, validator 21 reaches all, and each other one its six nearest in a ring.
#[test]
fn one_validator_that_reaches_all_suffices_among_22() {
    let regions = Vec::from_iter((0..22).map(|process| process % 3));
    let mut simulation = start_cluster(Config { regions, ..Config::new(22) }).unwrap();
    (15..21).for_each(|process| simulation.crash(process));
    for sender in 0..15 {
        let recipients = Vec::from_iter((4..12).map(|distance| (sender + distance) % 15));
        drop_traffic(&mut simulation, &[sender], &recipients, &Traffic::ALL);
    }
    simulation.run_for(20 * SECOND).unwrap();
    let gap_ms = simulation.measure_max_gap_us(600 * SECOND).unwrap() / MILLISECOND;
    assert!(gap_ms <= 10_000, "finality stalls for {gap_ms} ms");
}

#[test]
fn line_that_never_stalls_stays_ready_under_load() {
    let mut simulation = start_cluster(Config { regions: vec![0, 1, 2, 0, 1], ..Config::new(5) }).unwrap();
    let order = [4, 2, 0, 3, 1];
    for index in 0..3 {
        drop_traffic(&mut simulation, &[order[index]], &order[index + 2..], &Traffic::ALL);
        drop_traffic(&mut simulation, &order[index + 2..], &[order[index]], &Traffic::ALL);
    }
    simulation.run_for(25 * SECOND).unwrap();
    let mut refusal_count = 0;
    for process in (0..5).cycle().take(900) {
        let transaction = simulation.create_transaction(64 << 10, 60_000);
        let result = simulation.submit(process, &transaction);
        refusal_count += usize::from(matches!(result, Some(Err(Refusal::Syncing | Refusal::NoQuorum))));
        simulation.run_for(SECOND / 30).unwrap();
    }
    assert!(refusal_count <= 90, "{refusal_count} of 900 submissions got 503");
}

/// They give validator 2 direct links to t-1 peers.
#[test]
fn validators_with_empty_disks_do_not_end_routing() -> TestResult {
    let mut simulation = start_line(7, 5)?;
    drop_traffic(&mut simulation, &[5, 6], &[0, 1, 3, 4, 5, 6], &Traffic::ALL);
    drop_traffic(&mut simulation, &[0, 1, 3, 4], &[5, 6], &Traffic::ALL);
    for process in [5, 6] {
        simulation.replace_disk(process, DiskFault::Empty);
        simulation.start(process);
    }
    let gap_ms = simulation.measure_max_gap_us(90 * SECOND)? / MILLISECOND;
    assert!(gap_ms <= 30_000, "finality stalls for {gap_ms} ms");
    Ok(())
}

/// Without delays, a block can be saved before the ends of the line have all their routes.
#[test]
fn static_line_does_not_stall_again() {
    run_trials(16, |trial| {
        let regions = Vec::from_iter((0..7).map(|process| process % 3));
        let config = Config { regions, delays_ms: vec![vec![0; 3]; 3], ..Config::new(7) };
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..config })?;
        for sender in LINE {
            let recipients = Vec::from_iter(LINE.into_iter().filter(|process| process.abs_diff(sender) > 1));
            drop_traffic(&mut simulation, &[sender], &recipients, &Traffic::ALL);
        }
        simulation.crash(6);
        simulation.run_for(trial.rng.random_range(10 * SECOND..20 * SECOND))?;
        simulation.crash(5);
        simulation.run_for(30 * SECOND)?;
        let gap_ms = simulation.measure_max_gap_us(60 * SECOND)? / MILLISECOND;
        trial.record_figure("longest gap (ms)", gap_ms, 5000);
        Ok(())
    });
}

/// Of exactly t validators, only validator 1 has a link to each other one.
fn check_readiness_of_star(validator_count: usize) -> Result<Simulation, Violation> {
    let (regions, threshold) =
        (Vec::from_iter((0..validator_count).map(|process| process % 3)), get_threshold(validator_count));
    let mut simulation = start_cluster(Config { regions, ..Config::new(validator_count) })?;
    (threshold..validator_count).for_each(|process| simulation.crash(process));
    for sender in (0..threshold).filter(|&process| process != 1) {
        let recipients = Vec::from_iter((0..threshold).filter(|process| ![1, sender].contains(process)));
        drop_traffic(&mut simulation, &[sender], &recipients, &Traffic::ALL);
    }
    simulation.run_for(40 * SECOND)?;
    let (mut ready_count, first_count) = (0, simulation.get_chain().len());
    for process in (0..threshold).cycle().take(100) {
        simulation.run_for(300 * MILLISECOND)?;
        ready_count += usize::from(simulation.get_state(process) == Some(State::Ready));
    }
    let block_count = (simulation.get_chain().len() - first_count) as u64;
    assert_no_regression("block_period_ms", 30_000 / block_count.max(1), 7500);
    assert!(ready_count >= 95, "{ready_count} of 100 samples are ready");
    Ok(simulation)
}

/// A known issue: `journal/bug-one-remaining-link-stalls.md`. The routed messages exceed the hub's budget.
#[test]
#[should_panic(expected = "samples are ready")]
fn star_of_exactly_t_in_40_stays_ready() {
    check_readiness_of_star(40).unwrap();
}

/// Without routes it saves a block every 2 s, so only the queries of its neighbours make the hub a relay.
#[test]
fn star_that_never_stalls_stays_ready_and_ends_its_queries_with_the_cut() -> TestResult {
    let mut simulation = check_readiness_of_star(16)?;
    simulation.network.drop_rules.clear();
    simulation.run_for(15 * SECOND)?;
    assert_eq!(count_routing_messages(&mut simulation, 20 * SECOND)?, [0, 0]);
    Ok(())
}

#[test]
fn outage_without_cut_links_routes_nothing_and_causes_no_query_above_40_validators() -> TestResult {
    for (validator_count, running_count, expects_queries) in
        [(40, 25, true), (41, 25, false), (64, 40, false), (65, 40, false)]
    {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        (running_count..validator_count).for_each(|process| simulation.crash(process));
        let [query_count, routed_count] = count_routing_messages(&mut simulation, 15 * SECOND)?;
        assert_eq!((query_count > 0, routed_count), (expects_queries, 0));
        (running_count..validator_count).for_each(|process| simulation.start(process));
        wait_until_ready(&mut simulation, &Vec::from_iter(0..validator_count), 30 * SECOND)?;
        simulation.run_for(10 * SECOND)?;
        assert_eq!(count_routing_messages(&mut simulation, 10 * SECOND)?, [0, 0]);
    }
    Ok(())
}
