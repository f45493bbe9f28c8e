//! What a proposer takes from the lanes and offers, when not all of it fits or some of it is hostile.

use std::collections::HashMap;

use tiercert_protocol::{LaneEntry, LaneMessage, Message, Segment};
use tiercert_sim::{ApplicationBehavior, Config, MILLISECOND, ProcessId, Simulation, Violation};
use tiercert_types::{ClientId, Transaction, View};

use crate::{
    load::*,
    support::*,
    trials::{bound_known_misses, run_trials},
};

/// The simulated application takes one unit of gas for each byte.
const MAX_GAS: u64 = 1000;
const STEP_US: u64 = 100 * MILLISECOND;
/// Alone in its region, so it is always a source.
const FAULTY: ProcessId = 6;

fn start_with_gas_limit(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(Config { initial_app_height: Some(1), ..config })?;
    let behavior = ApplicationBehavior { max_block_gas: Some(MAX_GAS), ..ApplicationBehavior::default() };
    (0..simulation.processes.len()).for_each(|process| simulation.restart_application(process, behavior));
    Ok(simulation)
}

fn build_faulty_config() -> Config {
    Config { regions: vec![0, 0, 0, 1, 1, 1, 2], ..build_config(7, &[FAULTY]) }
}

/// Submits a small transaction to each of `entries` in each of 100 steps, after `prepare_step`. Returns the sorted times
/// in ms until the slots of their blocks, and `u64::MAX` for one that is in none.
fn measure_delays(
    simulation: &mut Simulation,
    entries: &[ProcessId],
    mut prepare_step: impl FnMut(&mut Simulation, u64),
) -> Result<Vec<u64>, Violation> {
    let mut submissions = Vec::new();
    for step in 0..130 {
        prepare_step(simulation, step);
        for &entry in entries.iter().filter(|_| step < 100) {
            let transaction = simulation.create_transaction(8, LIFETIME_MS);
            assert_eq!(simulation.submit_as(ClientId(1), entry, &transaction), Some(Ok(())), "step {step}");
            submissions.push((transaction.compute_id(), transaction.expires_at_ms - LIFETIME_MS));
        }
        simulation.run_for(STEP_US)?;
    }
    let slot_times_ms: HashMap<_, _> = simulation
        .get_chain()
        .iter()
        .flat_map(|block| {
            block
                .transaction_ids
                .iter()
                .map(|id| (id, simulation.get_genesis().get_slot_time_ms(block.header.slot)))
        })
        .collect();
    let find_delay_ms = |(id, time_ms): &(_, u64)| {
        slot_times_ms.get(id).map_or(u64::MAX, |slot_ms| slot_ms.saturating_sub(*time_ms))
    };
    let mut delays_ms = Vec::from_iter(submissions.iter().map(find_delay_ms));
    delays_ms.sort_unstable();
    Ok(delays_ms)
}

/// Gives each correct validator an offer of [`FAULTY`].
fn inject_offer(
    simulation: &mut Simulation,
    stream_id: u64,
    entries: &[(&Transaction, u64)],
    destination: Option<ProcessId>,
) {
    let entries = Vec::from_iter(
        entries.iter().map(|&(transaction, gas)| LaneEntry { transaction: transaction.clone(), gas }),
    );
    let view = View(get_diagnostics(simulation, 0).roles.view + 20);
    for process in 0..FAULTY {
        // The streams that different sources pass on have different ids.
        let stream_id = stream_id + if destination.is_some() { (process as u64) << 48 } else { 0 };
        let segment = Segment { stream_id, offset: 0, entries: entries.clone() };
        let offer = LaneMessage::Offer { segment, view, base: None, destination: destination.map(to_index) };
        simulation.inject_message(to_index(FAULTY), process, Message::Lane(offer));
    }
}

fn build_faulty_stream_id(number: u64) -> u64 {
    number << 16 | FAULTY as u64
}

#[track_caller]
fn assert_delays_within(delays_ms: &[u64], max_median_ms: u64, max_ms: u64) {
    let figures = (delays_ms[delays_ms.len() / 2], delays_ms[delays_ms.len() - 1]);
    assert!(
        figures.0 <= max_median_ms && figures.1 <= max_ms,
        "the median and the longest delay are {figures:?} ms"
    );
}

#[test]
fn transaction_with_the_gas_of_a_block_and_a_late_expiry_blocks_no_lane() -> TestResult {
    let mut simulation = start_with_gas_limit(Config::new(9))?;
    let delays_ms = measure_delays(&mut simulation, &[0, 3, 6], |simulation, step| {
        if step == 10 {
            let large = simulation.create_transaction(MAX_GAS as usize, 118_000);
            assert_eq!(simulation.submit(0, &large), Some(Ok(())));
        }
    })?;
    assert_delays_within(&delays_ms, 600, 3500);
    simulation.finish()
}

#[test]
fn two_claims_of_gas_for_one_transaction_displace_no_other_feed() -> TestResult {
    let mut simulation = start_with_gas_limit(build_faulty_config())?;
    let delays_ms = measure_delays(&mut simulation, &[0, 3], |simulation, step| {
        let [first, repeated] = [(); 2].map(|()| simulation.create_transaction(8, 100_000));
        inject_offer(
            simulation,
            build_faulty_stream_id(2 * step),
            &[(&first, 1), (&repeated, MAX_GAS)],
            None,
        );
        inject_offer(simulation, build_faulty_stream_id(2 * step + 1), &[(&repeated, 1)], None);
    })?;
    assert_delays_within(&delays_ms, 600, 1500);
    simulation.finish()
}

#[test]
fn claims_of_most_gas_with_early_expiries_take_only_their_turns() -> TestResult {
    [MAX_GAS, MAX_GAS - 20].into_iter().try_for_each(|gas| {
        let mut simulation = start_with_gas_limit(build_faulty_config())?;
        let delays_ms = measure_delays(&mut simulation, &[0, 3], |simulation, step| {
            let transaction = simulation.create_transaction(8, 300);
            inject_offer(simulation, build_faulty_stream_id(step), &[(&transaction, gas)], None);
        })?;
        assert_delays_within(&delays_ms, 800, 2500);
        simulation.finish()
    })
}

/// Their transactions also exceed the budget of the relays at the proposers.
#[test]
fn offers_that_a_faulty_source_relays_displace_no_offer_of_the_relay() -> TestResult {
    let mut simulation = start_cluster(build_faulty_config())?;
    let expired = Transaction { payload: Default::default(), expires_at_ms: 0 };
    let delays_ms = measure_delays(&mut simulation, &[0, 3], |simulation, step| {
        for (destination, offset) in
            (0..FAULTY).flat_map(|destination| (0..5).map(move |offset| (destination, offset)))
        {
            // The last one names the first validator of a region as its origin.
            let origin = if offset == 4 { 3 * (step % 2) } else { FAULTY as u64 };
            let entries = vec![(&expired, 0); if offset == 0 { 2500 } else { 0 }];
            inject_offer(simulation, (5 * step + offset) << 16 | origin, &entries, Some(destination));
        }
    })?;
    assert_delays_within(&delays_ms, 600, 1200);
    simulation.finish()
}

/// Two of the large payloads fill a block. They expire before the small ones.
#[test]
fn largest_payloads_do_not_starve_the_small_ones_of_another_lane() -> TestResult {
    let mut config = Config::new(9);
    config.parameters.max_block_bytes = 128 << 10;
    let mut simulation = start_cluster(config)?;
    let delays_ms = measure_delays(&mut simulation, &[6], |simulation, _| {
        for entry in [0, 3] {
            let large = simulation.create_transaction(65_524, 5000);
            simulation.submit(entry, &large);
        }
    })?;
    assert_delays_within(&delays_ms, 600, 1500);
    simulation.finish()
}

/// A transaction has over twice the equal part of a block, and the lane's load is 80% of that part.
#[test]
fn lane_of_large_transactions_gets_its_part_beside_lanes_of_small_ones() {
    run_trials(1, |trial| {
        let mut config =
            Config { regions: (0..7).collect(), delays_ms: vec![vec![1; 7]; 7], ..Config::new(7) };
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run::start(trial, config, None)?;
        let mut senders = Vec::from_iter((1..7).map(|entry| Sender::new([entry], 75_000, 1000..=1000)));
        senders.push(Sender::new([0], 30_000, 42_000..=42_000));
        run.apply_load(&senders, 30)?;
        run.finish_without_refusal(4000)
    });
}

/// The lifetime is three block intervals, which is as much as the lanes alone hold.
#[test]
fn overload_of_short_lifetimes_is_refused_and_does_not_expire() {
    run_trials(2, |trial| {
        let mut config = Config { block_interval_ms: 2000, ..Config::new(6) };
        config.parameters.max_transactions_per_second = 500;
        let mut run = Run::start(trial, config, None)?;
        let senders = Vec::from_iter(
            (0..6).map(|entry| Sender { lifetime_ms: 6000, ..Sender::new([entry], 80_000, 250..=250) }),
        );
        let bytes_per_second = run.apply_load(&senders, 30)?;
        // The cap allows 131,000.
        run.trial.record_figure(
            "bytes per second below 110,000",
            110_000u64.saturating_sub(bytes_per_second),
            0,
        );
        run.finish().map(drop)
    });
}

/// It sends 15% of the capacity with the recommended lifetime, in larger payloads than those of the overload.
#[test]
fn light_client_is_not_refused_beside_an_overload_at_other_validators() {
    run_trials(1, |trial| {
        let mut config = Config { regions: vec![0; 4], delays_ms: vec![vec![1]], ..Config::new(4) };
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run::start(trial, config, None)?;
        let mut senders = Vec::from_iter((1..4).map(|entry| Sender::new([entry], 200_000, 1000..=1000)));
        senders.push(Sender { lifetime_ms: 3500, ..Sender::new([0], 40_000, 4000..=4000) });
        run.apply_load(&senders, 20)?;
        let outcomes = run.finish()?;
        run.trial.record_figure("refusals of the light client", outcomes[3].refused_count as u64, 0);
        Ok(())
    });
}

/// A block holds one of the large payloads, so each lane pauses for longer than a submission waits.
#[test]
fn light_client_is_not_refused_while_its_lane_pauses() {
    run_trials(2, |trial| {
        let mut config = Config::new(4);
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run { max_latency_ms: LIFETIME_MS, ..Run::start(trial, config, None)? };
        let build_sender = |entry, bytes_per_second, payload_bytes| Sender {
            lifetime_ms: 60_000,
            ..Sender::new([entry], bytes_per_second, payload_bytes..=payload_bytes)
        };
        let mut senders = Vec::from_iter((0..4).map(|entry| build_sender(entry, 640 << 10, 65_536)));
        senders.push(build_sender(0, 500, 125));
        run.apply_load(&senders, 20)?;
        run.finish_without_refusal(LIFETIME_MS)
    });
}

/// The clients fill every window within milliseconds, long before the first block shows the load.
fn check_sudden_overload(regions: &[usize]) {
    run_trials(4, |trial| {
        let mut config = Config { block_interval_ms: 2000, regions: regions.to_vec(), ..Config::new(4) };
        config.parameters.max_transactions_per_second = 1000;
        let mut run = Run::start(trial, config, None)?;
        let senders = Vec::from_iter(
            (0..4).map(|entry| Sender { lifetime_ms: 6000, ..Sender::new([entry], 5_000_000, 250..=250) }),
        );
        run.apply_load(&senders, 1)?;
        let final_count: usize = run.finish()?.iter().map(|outcome| outcome.latencies_ms.len()).sum();
        // The lifetime has three slots, of 2,000 transactions each.
        run.trial.record_figure("transactions below 3,000", 3000u64.saturating_sub(final_count as u64), 0);
        Ok(())
    });
}

#[test]
fn sudden_overload_of_one_lane_is_refused_and_does_not_expire() {
    check_sudden_overload(&[0; 4]);
}

/// A known issue: `journal/bug-overload-expires-accepted.md`. Later transactions of other lanes take their parts of the last block.
#[test]
#[should_panic(expected = "misses in 4 seeds")]
fn sudden_overload_of_all_lanes_is_refused_and_does_not_expire() {
    bound_known_misses(&[("accepted transactions that expired", 250)], || {
        check_sudden_overload(&[0, 0, 1, 2])
    });
}

/// Each message starts a new stream, with transactions that are final.
#[test]
fn source_stops_reading_a_peer_that_repeats_final_transactions() -> TestResult {
    let mut simulation = start_cluster(Config {
        regions: vec![0, 1, 2, 3],
        delays_ms: vec![vec![1; 4]; 4],
        ..build_config(4, &[1])
    })?;
    let entries = Vec::from_iter(
        (0..10_000).map(|_| LaneEntry { transaction: simulation.create_transaction(8, 100_000), gas: 0 }),
    );
    let receipts = record_messages(&mut simulation, |sender, message| {
        (sender == 0 && matches!(message, Message::Lane(LaneMessage::Receipt { .. }))).then_some(())
    });
    let mut counts = Vec::new();
    for stream_id in 1 << 62..(1 << 62) + 400 {
        let segment = Segment { stream_id, offset: 0, entries: entries.clone() };
        simulation.inject_message(
            to_index(1),
            0,
            Message::Lane(LaneMessage::Transactions { segment, needs_receipt: true }),
        );
        simulation.run_for(25 * MILLISECOND)?;
        counts.push(receipts.take().len().min(1));
    }
    // A tenth of a core pays for 17 of these messages in 5 s.
    let read_count: usize = counts[200..].iter().sum();
    assert!((1..=40).contains(&read_count), "the source has read {read_count} of the last 200 messages");
    simulation.finish()
}
