//! A validator that is far behind a cluster under load.

use std::time::Duration;

use rand::RngExt;
use tiercert_network::testing::{ExcessPolicy, Path};
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Height, Level, Parameters, Refusal, State, development::Faults, get_fault_bound};

use crate::{
    admission::build_four_regions,
    load::{LARGE_BYTES, MEDIUM_BYTES, Run, Sender},
    packets::start_on_links,
    support::*,
    trials::{Trial, bound_known_misses, run_trials},
};

const MAX_BLOCK_BYTES: usize = 256 << 10;
const PAYLOAD_BYTES: usize = 20_000;
const LINK_BYTES_PER_SECOND: u64 = 6_000_000;
/// A run ends one second after its limit, so only `FINAL_LAG` bounds a known miss.
const CATCH_UP_TIME: &str = "time to catch up (s)";
const FINAL_LAG: &str = "heights behind at the end";
const QUEUE_POLICY: ExcessPolicy = ExcessPolicy::Queue(Duration::from_millis(50));

/// The heights by which `process` is behind the chain.
fn get_lag(simulation: &Simulation, process: ProcessId) -> u64 {
    Height(simulation.get_chain().len() as u64).distance_from(simulation.get_height(process, Level::Full))
}

/// Submits 2 MB a second.
fn run_with_load(simulation: &mut Simulation, duration_us: u64) -> TestResult {
    for step in 0..duration_us / (10 * MILLISECOND) {
        let transaction = simulation.create_transaction(PAYLOAD_BYTES, 60_000);
        simulation.submit(1 + step as usize % 3, &transaction);
        simulation.run_for(10 * MILLISECOND)?;
    }
    Ok(())
}

/// Returns a cluster whose validator 0 is down, and the body bytes that it lacks.
fn start_with_absent_validator(absence_s: u64) -> Result<(Simulation, u64), Violation> {
    let mut config = Config { block_interval_ms: 100, delays_ms: vec![vec![5; 3]; 3], ..Config::new(4) };
    config.parameters.max_block_bytes = MAX_BLOCK_BYTES;
    let mut simulation = start_cluster(config)?;
    simulation.crash(0);
    run_with_load(&mut simulation, absence_s * SECOND)?;
    let missing_bytes = simulation.get_chain().iter().map(|block| block.body.len() as u64).sum();
    assert!(missing_bytes > absence_s * 1_500_000, "the chain has only {missing_bytes} bytes");
    simulation.network.bulk_bytes_per_second = Some(LINK_BYTES_PER_SECOND);
    Ok((simulation, missing_bytes))
}

/// It hears every new proposal, but no peer serves the history for 20 s.
#[test]
fn syncing_validator_does_not_keep_every_live_block() -> TestResult {
    let (mut simulation, _) = start_with_absent_validator(5)?;
    simulation.network.filter = Some(Box::new(|message| get_final_height(message).is_none()));
    simulation.start(0);
    run_with_load(&mut simulation, 20 * SECOND)?;
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 64 * MAX_BLOCK_BYTES, "{heap:?}");
    simulation.network.filter = None;
    wait_until_ready(&mut simulation, &[0], 30 * SECOND).map(drop)
}

/// It retains the certificates of at most 512 live heights.
#[test]
fn heap_of_a_syncing_validator_stops_growing() -> TestResult {
    let config = Config { block_interval_ms: 100, delays_ms: vec![vec![5; 3]; 3], ..Config::new(4) };
    let mut simulation = start_cluster(config)?;
    simulation.crash(0);
    simulation.run_for(10 * SECOND)?;
    simulation.network.filter = Some(Box::new(|message| get_final_height(message).is_none()));
    simulation.start(0);
    simulation.run_for(80 * SECOND)?;
    let early_bytes = simulation.get_heap_usage(0).peak_bytes;
    simulation.run_for(40 * SECOND)?;
    let late_bytes = simulation.get_heap_usage(0).peak_bytes;
    assert!(get_lag(&simulation, 0) > 1200, "{}", simulation.describe_processes());
    assert!(late_bytes < early_bytes * 11 / 10, "{early_bytes} bytes, then {late_bytes}");
    Ok(())
}

#[test]
fn syncing_validator_fetches_faster_than_one_link_allows() -> TestResult {
    let (mut simulation, missing_bytes) = start_with_absent_validator(30)?;
    let height = simulation.get_height(1, Level::Full);
    simulation.start(0);
    run_with_load(&mut simulation, missing_bytes * SECOND / LINK_BYTES_PER_SECOND * 3 / 4)?;
    assert!(simulation.get_height(0, Level::Full) >= height, "{}", simulation.describe_processes());
    let heap = simulation.get_heap_usage(0);
    assert!(heap.peak_bytes < 24 << 20, "{heap:?}");
    wait_until_ready(&mut simulation, &[0], 10 * SECOND).map(drop)
}

/// Runs `fault` on a cluster of 7 whose validator 0 has just restarted far behind, and then ends every fault.
fn check_catch_up_after(fault: fn(&mut Simulation)) -> TestResult {
    for (seed, duration_s) in (0..6).zip([10, 16, 22, 30, 45, 60]) {
        let mut simulation = start_cluster(Config { seed, ..Config::new(7) })?;
        simulation.crash(0);
        simulation.run_for(10 * SECOND)?;
        simulation.start(0);
        fault(&mut simulation);
        simulation.run_for(duration_s * SECOND)?;
        simulation.network.drop_rules.clear();
        simulation.set_faults(6, Faults::default());
        let height = simulation.get_height(1, Level::Full);
        simulation.run_for(3 * SECOND)?;
        assert!(
            simulation.get_height(0, Level::Full) >= height,
            "after {duration_s} s: {}",
            simulation.describe_processes()
        );
    }
    Ok(())
}

#[test]
fn catch_up_resumes_at_once_after_only_a_slow_peer_was_heard() -> TestResult {
    check_catch_up_after(|simulation| {
        simulation.set_faults(6, Faults { delay_ms: 5000, ..Faults::default() });
        drop_traffic(simulation, &[1, 2, 3, 4, 5], &[0], &Traffic::ALL);
    })
}

#[test]
fn catch_up_resumes_at_once_after_its_requests_were_lost() -> TestResult {
    check_catch_up_after(|simulation| drop_traffic(simulation, &[0], &[1, 2, 3, 4, 5, 6], &Traffic::ALL))
}

/// Every peer acknowledges its requests meanwhile, as on a slow link, so the timeouts grow.
#[test]
fn catch_up_resumes_within_about_the_time_that_its_answers_were_lost() {
    run_trials(16, |trial| {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(4) })?;
        simulation.crash(0);
        simulation.run_for(20 * SECOND)?;
        let loss_us = trial.rng.random_range(8 * SECOND..40 * SECOND);
        simulation.drop_traffic(&[1, 2, 3], &[0], &[Traffic::Blocks], loss_us);
        simulation.start(0);
        simulation.run_for(loss_us)?;
        let elapsed_us = wait_until_ready(&mut simulation, &[0], 100 * SECOND)?;
        trial.record_figure("time until ready, in percent of the loss", 100 * elapsed_us / loss_us, 120);
        Ok(())
    });
}

/// The three peers that are asked first acknowledge, and then fail.
#[test]
fn failure_of_the_own_region_does_not_pause_a_catch_up() {
    run_trials(4, |trial| {
        let regions = vec![0, 0, 0, 1, 1, 1, 2, 2, 2, 2];
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), regions, ..Config::new(10) })?;
        simulation.crash(9);
        simulation.run_for(60 * SECOND)?;
        let height = simulation.get_height(0, Level::Full);
        drop_traffic(&mut simulation, &[6, 7, 8], &[9], &[Traffic::Blocks]);
        simulation.start(9);
        let elapsed_us = simulation.wait_until("the catch-up has ended", 30 * SECOND, |simulation| {
            simulation.get_height(9, Level::Full) >= height
        })?;
        trial.record_figure("time to catch up (ms)", elapsed_us / MILLISECOND, 5000);
        Ok(())
    });
}

#[test]
fn peer_that_acknowledges_and_sends_no_block_does_not_hold_back_the_catch_up() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.crash(0);
    simulation.run_for(300 * SECOND)?;
    drop_traffic(&mut simulation, &[3], &[0], &[Traffic::Blocks]);
    simulation.start(0);
    wait_until_ready(&mut simulation, &[0], 8 * SECOND).map(drop)
}

/// One block takes longer than the first timeout, so the answers to the first requests are late.
#[test]
fn late_answers_do_not_congest_slow_links() -> TestResult {
    for link_bytes_per_second in [50_000, 100_000, 200_000] {
        let (mut simulation, missing_bytes) = start_with_absent_validator(20)?;
        simulation.network.bulk_bytes_per_second = Some(link_bytes_per_second);
        let height = simulation.get_height(1, Level::Full);
        simulation.start(0);
        let timeout_us = missing_bytes * SECOND / link_bytes_per_second * 3 / 4;
        simulation.wait_until("catch-up", timeout_us, |simulation| {
            simulation.get_height(0, Level::Full) >= height
        })?;
    }
    Ok(())
}

/// The only validator of a region is down for 20 s, and must then catch up while the load continues. `mbit_s` is its link.
fn check_catch_up_on_links(link: (u64, f64, bool), load_bytes_per_second: u64, limit_s: u64) {
    check_catch_up_with_cap(link, load_bytes_per_second, None, limit_s);
}

/// Likewise, but with `max_block_bytes` the others restart with that value after the outage.
fn check_catch_up_with_cap(
    (mbit_s, loss_probability, uses_datagrams): (u64, f64, bool),
    load_bytes_per_second: u64,
    max_block_bytes: Option<usize>,
    limit_s: u64,
) {
    const LAGGING: usize = 4;
    run_trials(4, |trial| {
        let config = Config { regions: vec![0, 0, 1, 1, 2], ..Config::new(5) };
        let path = Path { loss_probability, ..Path::default() };
        let mut run = start_on_links(trial, config, &[1000, 1000, mbit_s], path, QUEUE_POLICY)?;
        let senders = [Sender::new(0..LAGGING, load_bytes_per_second, MEDIUM_BYTES)];
        run.simulation.crash(LAGGING);
        assert!(run.apply_load(&senders, 20)? > load_bytes_per_second * 4 / 5);
        if !uses_datagrams {
            run.simulation.network.packet_network.as_mut().unwrap().block_datagrams();
        }
        if let Some(max_block_bytes) = max_block_bytes {
            run.simulation.change_parameters(Parameters { max_block_bytes, ..Parameters::default() });
            (0..LAGGING).for_each(|process| run.simulation.start(process));
        }
        run.simulation.start(LAGGING);
        let mut elapsed_s = 0;
        while elapsed_s <= limit_s && run.simulation.get_state(LAGGING) != Some(State::Ready) {
            run.apply_load(&senders, 1)?;
            elapsed_s += 1;
        }
        run.trial.record_figure(CATCH_UP_TIME, elapsed_s, limit_s);
        run.trial.record_figure(FINAL_LAG, get_lag(&run.simulation, LAGGING), 8);
        Ok(())
    });
}

/// Returns a run whose last validator, the only one of its region, is down. `mbit_s` is its link.
fn start_without_region(
    trial: &mut Trial,
    validator_count: usize,
    mbit_s: u64,
) -> Result<Run<'_>, Violation> {
    let regions = Vec::from_iter((0..validator_count).map(|index| 2 * index / (validator_count - 1)));
    let config = Config { regions, ..Config::new(validator_count) };
    let path = Path { loss_probability: 0.001, ..Path::default() };
    let mut run = start_on_links(trial, config, &[1000, 1000, mbit_s], path, QUEUE_POLICY)?;
    run.simulation.crash(validator_count - 1);
    Ok(run)
}

/// Continues the ordinary load until `process` is ready, and records that time and the longest one without a new height.
fn record_catch_up(run: &mut Run, process: usize, limit_s: u64, pause_limit_s: u64) -> TestResult {
    let senders = [Sender::new(0..process, 250_000, MEDIUM_BYTES)];
    let (mut elapsed_s, mut pause_s) = (0, 0);
    while elapsed_s <= limit_s && run.simulation.get_state(process) != Some(State::Ready) {
        let height = run.simulation.get_height(process, Level::Full);
        run.apply_load(&senders, 1)?;
        elapsed_s += 1;
        pause_s = if run.simulation.get_height(process, Level::Full) > height { 0 } else { pause_s + 1 };
        run.trial.record_figure("longest pause (s)", pause_s, pause_limit_s);
    }
    run.trial.record_figure(CATCH_UP_TIME, elapsed_s, limit_s);
    Ok(())
}

/// Without the outage, the whole catch-up takes 7 s.
#[test]
fn second_of_total_loss_delays_a_catch_up_by_seconds() {
    run_trials(4, |trial| {
        let mut run = start_without_region(trial, 5, 1000)?;
        run.apply_load(&[Sender::new(0..4, 2_600_000, MEDIUM_BYTES)], 20)?;
        run.simulation.start(4);
        run.simulation.run_for(run.trial.rng.random_range(SECOND / 2..2 * SECOND))?;
        for (loss_probability, duration_us) in [(1.0, SECOND), (0.001, 0)] {
            let paths = &mut run.simulation.network.packet_network.as_mut().unwrap().links.topology.paths;
            for (from, to) in [(0, 2), (1, 2), (2, 0), (2, 1)] {
                paths[from][to].loss_probability = loss_probability;
            }
            run.simulation.run_for(duration_us)?;
        }
        record_catch_up(&mut run, 4, 12, 4)
    });
}

/// The link needs 20 s for these 200 MB and their parity, and the first block takes 6 s on its unused path.
#[test]
fn catch_up_with_full_blocks_does_not_pause_at_100_mbit_s() {
    run_trials(4, |trial| {
        let mut run = start_without_region(trial, 13, 100)?;
        // Packets would only make the history slow to simulate.
        let mut network = run.simulation.network.packet_network.take().unwrap();
        let senders = Vec::from_iter((0..12).map(|entry| Sender::new([entry], 16_000_000 / 12, LARGE_BYTES)));
        assert!(run.apply_load(&senders, 13)? > 12_000_000);
        run.simulation.run_for(2 * SECOND)?;
        network.run_until(Duration::from_micros(run.simulation.get_time_us()));
        network.arrivals.clear();
        run.simulation.network.packet_network = Some(network);
        let missing_bytes: usize = run.simulation.get_chain().iter().map(|block| block.body.len()).sum();
        let answers = record_messages(&mut run.simulation, |_, message| match message {
            Message::Final { block, .. } => Some(block.body.len()),
            _ => None,
        });
        run.simulation.start(12);
        record_catch_up(&mut run, 12, 50, 8)?;
        let sent_percent = 100 * answers.borrow().iter().sum::<usize>() / missing_bytes;
        run.trial.record_figure("bytes sent for 100 missing ones", sent_percent as u64, 135);
        Ok(())
    });
}

/// Restarts a validator on the documented link for the peak load. `outage_s` of lost blocks follow.
fn check_restart_without_limit(outage_s: u64) {
    run_trials(4, |trial| {
        let mut run = start_without_region(trial, 5, 100)?;
        let senders = [Sender::new(0..4, 2_500_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 20)?;
        run.simulation.start(4);
        run.simulation.drop_traffic(&[0, 1, 2, 3], &[4], &[Traffic::Blocks], outage_s * SECOND);
        let bytes_per_second = run.apply_load(&senders, 20 + 3 * outage_s)?;
        assert_eq!(run.simulation.get_state(4), Some(State::Ready));
        let load_percent = 100 * bytes_per_second / senders[0].bytes_per_second;
        run.trial.record_figure("percent below the load", 100u64.saturating_sub(load_percent), 5);
        run.finish_without_refusal(1500)
    });
}

/// The first seconds of the catch-up are slow, and the rest is not.
#[test]
fn restart_at_the_peak_load_does_not_limit_the_blocks() {
    check_restart_without_limit(0);
}

#[test]
fn one_slow_sample_of_a_catch_up_does_not_limit_the_blocks() {
    check_restart_without_limit(6);
}

#[test]
fn catch_up_that_recovers_from_an_outage_leaves_no_limit() {
    run_trials(2, |trial| {
        let mut run = Run::start(trial, Config { regions: vec![0, 0, 1, 1, 2], ..Config::new(5) }, None)?;
        let senders = [Sender::new(0..4, 1_600_000, MEDIUM_BYTES)];
        run.simulation.crash(4);
        run.apply_load(&senders, 20)?;
        run.simulation.start(4);
        run.simulation.drop_traffic(&[0, 1, 2, 3], &[4], &[Traffic::Blocks], 22 * SECOND);
        for _ in 0..60 {
            if run.simulation.get_state(4) != Some(State::Ready) {
                run.apply_load(&senders, 1)?;
            }
        }
        assert_eq!(run.simulation.get_state(4), Some(State::Ready));
        run.apply_load(&senders, 3)?;
        let load_percent = 100 * run.apply_load(&senders, 5)? / senders[0].bytes_per_second;
        run.trial.record_figure("percent below the load", 100u64.saturating_sub(load_percent), 10);
        Ok(())
    });
}

/// With this loss, TCP carries less than the chain adds.
#[test]
fn region_catches_up_at_the_peak_load_despite_packet_loss() {
    check_catch_up_on_links((1000, 0.001, true), 2_600_000, 20);
}

/// A known issue: `journal/bug-region-never-catches-up-over-tcp.md`. The limit is that with datagrams.
#[test]
#[should_panic(expected = "misses in")]
fn region_catches_up_at_the_peak_load_with_udp_blocked() {
    bound_known_misses(&[(CATCH_UP_TIME, u64::MAX), (FINAL_LAG, 70)], || {
        check_catch_up_on_links((1000, 0.001, false), 2_600_000, 20)
    });
}

/// A known issue: `journal/bug-region-never-catches-up-over-tcp.md`. TCP carries hardly more than the chain adds.
#[test]
#[should_panic(expected = "misses in")]
fn region_catches_up_at_the_ordinary_load_with_udp_blocked_and_heavy_loss() {
    bound_known_misses(&[(CATCH_UP_TIME, u64::MAX), (FINAL_LAG, 180)], || {
        check_catch_up_on_links((1000, 0.02, false), 250_000, 120)
    });
}

/// Four TCP connections carry about 1.2 MB/s here. The gap is 52 MB, and the capped chain adds 0.3 MB/s.
#[test]
fn region_that_is_slower_than_the_chain_catches_up_under_a_cap() {
    check_catch_up_with_cap((1000, 0.001, false), 2_600_000, Some(128 << 10), 180);
}

/// Returns the bytes per second of 10 s of load, `delay_s` after the only validator of a region restarts far behind.
fn measure_load_after_restart(
    trial: &mut Trial,
    serves_history: bool,
    delay_s: u64,
) -> Result<u64, Violation> {
    let mut run = Run::start(trial, Config { regions: vec![0, 0, 1, 1, 2], ..Config::new(5) }, None)?;
    let senders = [Sender::new(0..4, 1_000_000, MEDIUM_BYTES)];
    run.simulation.crash(4);
    run.apply_load(&senders, 20)?;
    if !serves_history {
        drop_traffic(&mut run.simulation, &[0, 1, 2, 3], &[4], &[Traffic::Blocks]);
    }
    run.simulation.start(4);
    run.apply_load(&senders, delay_s)?;
    run.apply_load(&senders, 10)
}

#[test]
fn region_that_catches_up_quickly_or_not_at_all_does_not_limit_the_load() {
    for (serves_history, delay_s) in [(true, 1), (false, 45)] {
        run_trials(2, |trial| {
            let bytes_per_second = measure_load_after_restart(trial, serves_history, delay_s)?;
            trial.record_figure(
                "percent below the load",
                100u64.saturating_sub(bytes_per_second / 10_000),
                10,
            );
            Ok(())
        });
    }
}

#[test]
fn validator_catches_up_on_a_link_of_five_times_the_payload_rate() {
    check_catch_up_on_links((6, 0.0, true), 150_000, 30);
}

/// A validator that never left needs such a link too, for the stripes with their parity and headers.
#[test]
fn returning_validator_stays_ready_on_a_link_of_twice_the_load() {
    run_trials(4, |trial| {
        let mut run = start_without_region(trial, 5, 16)?;
        let senders = [Sender::new(0..4, 1_000_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 10)?;
        run.simulation.start(4);
        run.apply_load(&senders, 40)?;
        let mut unready_count = 0;
        for _ in 0..10 {
            run.apply_load(&senders, 1)?;
            unready_count += u64::from(run.simulation.get_state(4) != Some(State::Ready));
        }
        run.trial.record_figure("seconds of the last 10 without readiness", unready_count, 0);
        run.finish_without_refusal(1500)
    });
}

/// The gap is 40 heights. Stored blocks with all their parity would leave a sixth of the load to close it.
#[test]
fn returning_validator_gains_on_a_link_of_1_5_times_the_load() {
    run_trials(4, |trial| {
        let mut run = start_without_region(trial, 5, 12)?;
        let senders = [Sender::new(0..4, 1_000_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 20)?;
        run.simulation.start(4);
        run.apply_load(&senders, 70)?;
        run.trial.record_figure(FINAL_LAG, get_lag(&run.simulation, 4), 30);
        Ok(())
    });
}

/// One of four regions has links of half the load. After 20 s another region fails, so every quorum needs the slow one.
fn start_with_needed_slow_region(trial: &mut Trial, max_block_bytes: usize) -> Result<Run<'_>, Violation> {
    let mut config = build_four_regions(16);
    config.parameters.max_block_bytes = max_block_bytes;
    let path = Path { jitter: Duration::from_millis(2), loss_probability: 0.001, ..Path::default() };
    let mut run = start_on_links(trial, config, &[1000, 1000, 1000, 10], path, QUEUE_POLICY)?;
    run.apply_load(&[Sender::new(0..3, 2_600_000, MEDIUM_BYTES)], 20)?;
    [0, 4, 8, 12].into_iter().for_each(|process| run.simulation.crash(process));
    Ok(run)
}

#[test]
fn finality_survives_the_loss_of_a_region_if_a_cap_lets_a_slow_one_keep_up() {
    run_trials(1, |trial| {
        let mut run = start_with_needed_slow_region(trial, 192 << 10)?;
        run.simulation.run_for(2 * SECOND)?;
        let height = run.simulation.get_height(1, Level::Full);
        run.simulation.run_for(15 * SECOND)?;
        let block_count = run.simulation.get_height(1, Level::Full).distance_from(height);
        run.trial.record_figure("missed slots", 30u64.saturating_sub(block_count), 10);
        Ok(())
    });
}

/// Its links need 42 s for the load, of which 20 have passed.
#[test]
fn lagging_region_refuses_requests_and_ends_the_pause_of_a_quorum_that_needs_it() {
    run_trials(1, |trial| {
        let mut run = start_with_needed_slow_region(trial, Parameters::default().max_block_bytes)?;
        for process in [3, 7, 11, 15] {
            let transaction = run.simulation.create_transaction(100, 10_000);
            assert_eq!(run.simulation.submit(process, &transaction), Some(Err(Refusal::Syncing)));
        }
        run.simulation.run_for(2 * SECOND)?;
        let pause_us = 2 * SECOND + run.simulation.wait_for_new_block(&[1], Level::Full, 200 * SECOND)?;
        run.trial.record_figure("pause (s)", pause_us / SECOND, 85);
        Ok(())
    });
}

/// Exactly t validators have run for 30 s, so each round needs all that serve the history.
#[test]
fn catch_up_of_f_validators_does_not_slow_the_quorum() {
    run_trials(1, |trial| {
        let absent = trial.select(0..22, get_fault_bound(22));
        let policy = ExcessPolicy::Queue(Duration::from_millis(100));
        let mut run = start_on_links(trial, Config::new(22), &[30; 3], Path::default(), policy)?;
        let senders = [Sender::new(list_others(&run.simulation, &absent), 60 * 8192, 8192..=8192)];
        absent.iter().for_each(|&process| run.simulation.crash(process));
        run.apply_load(&senders, 30)?;
        run.submissions.clear();
        run.start_us = run.simulation.get_time_us();
        absent.iter().for_each(|&process| run.simulation.start(process));
        let mut elapsed_s = 0;
        while elapsed_s <= 30
            && absent.iter().any(|&process| run.simulation.get_state(process) != Some(State::Ready))
        {
            run.apply_load(&senders, 1)?;
            elapsed_s += 1;
        }
        run.trial.record_figure(CATCH_UP_TIME, elapsed_s, 30);
        run.check_finality(&senders[0].entries)?;
        run.finish_without_refusal(3000)
    });
}

/// A round trip takes 30 slots, which is more than a validator may be behind and still vote.
#[test]
fn distant_validator_rejoins_with_a_short_block_interval() {
    run_trials(3, |trial| {
        let mut simulation = start_cluster(Config {
            seed: trial.rng.random(),
            regions: vec![0, 0, 0, 1],
            delays_ms: vec![vec![0, 150], vec![150, 0]],
            block_interval_ms: 10,
            ..Config::new(4)
        })?;
        simulation.crash(3);
        simulation.run_for(3 * SECOND)?;
        simulation.start(3);
        let elapsed_us = wait_until_ready(&mut simulation, &[3], 20 * SECOND)?;
        trial.record_figure("time until ready (ms)", elapsed_us / MILLISECOND, 6000);
        Ok(())
    });
}

/// Each pause is a sample of the lateness of timers, and of a sync if one is outstanding.
#[test]
fn repeated_pauses_do_not_delay_the_catch_up() {
    run_trials(8, |trial| {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(4) })?;
        simulation.run_for(trial.rng.random_range(0..SECOND))?;
        simulation.pause_repeatedly(&[3], 4, 60 * SECOND)?;
        simulation.run_for(SECOND)?;
        simulation.crash(0);
        let elapsed_us = simulation.require_recovery(&[1, 2, 3])?;
        trial.record_figure("time until ready (s)", elapsed_us / SECOND, 10);
        Ok(())
    });
}

/// Region 3 is active, since the others hear it, and answers no survey of region 0.
#[test]
fn restarted_validator_is_soon_ready_with_one_link_down() {
    run_trials(4, |trial| {
        let mut simulation = start_cluster(Config {
            seed: trial.rng.random(),
            regions: vec![0, 0, 0, 1, 1, 1, 2, 2, 2, 3],
            delays_ms: vec![vec![1; 4]; 4],
            ..Config::new(10)
        })?;
        drop_traffic(&mut simulation, &[0, 1, 2], &[9], &Traffic::ALL);
        drop_traffic(&mut simulation, &[9], &[0, 1, 2], &Traffic::ALL);
        for _ in 0..3 {
            simulation.run_for(trial.rng.random_range(5 * SECOND..10 * SECOND))?;
            restart_processes(&mut simulation, &[0]);
            let elapsed_us = wait_until_ready(&mut simulation, &[0], 100 * SECOND)?;
            trial.record_figure("time until ready (s)", elapsed_us / SECOND, 10);
        }
        Ok(())
    });
}

/// An answer cannot be cancelled. A long one that is requested twice occupies a slow link for as long as it takes.
#[test]
fn few_blocks_are_fetched_twice_on_slow_links() {
    run_trials(8, |trial| {
        let mut config = Config {
            seed: trial.rng.random(),
            regions: vec![0; 4],
            delays_ms: vec![vec![trial.rng.random_range(1..40)]],
            block_interval_ms: 100,
            ..Config::new(4)
        };
        (config.parameters.max_block_bytes, config.parameters.max_delay_ms) = (65_536, 50);
        // Validators 0 and 3 may share a host.
        let mut simulation = start_cluster(config.with_hosts(trial.rng.random_range(3..=4), 2))?;
        simulation.crash(3);
        for _ in 0..300 {
            let transaction = simulation.create_transaction(60_000, 60_000);
            simulation.submit(1, &transaction);
            simulation.run_for(SECOND / 10)?;
        }
        simulation.run_for(2 * SECOND)?;
        let is_large = |body: &[u8]| body.len() > 60_000;
        let missing_count =
            simulation.get_chain().iter().filter(|block| is_large(&block.body.to_bytes())).count() as u64;
        let height = simulation.get_height(1, Level::Full);
        let answers = record_messages(&mut simulation, move |_, message| {
            matches!(message, Message::Final { block, .. } if is_large(&block.body)).then_some(())
        });
        simulation.network.bulk_bytes_per_second = Some(100_000);
        simulation.start(3);
        let has_caught_up = |simulation: &Simulation| simulation.get_height(3, Level::Full) >= height;
        let elapsed_us = simulation.wait_until("the validator has caught up", 400 * SECOND, has_caught_up)?;
        trial.record_figure(
            "blocks sent for 100 missing ones",
            100 * answers.borrow().len() as u64 / missing_count,
            120,
        );
        // One link takes 600 ms, and three take 200.
        trial.record_figure("time for a block (ms)", elapsed_us / MILLISECOND / missing_count, 300);
        Ok(())
    });
}
