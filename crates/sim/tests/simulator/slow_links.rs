//! Loads on slow links with short queues, at packet level.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use rand::RngExt;
use tiercert_network::testing::{ExcessPolicy, Path, Topology, VirtualNetwork};
use tiercert_protocol::{Acknowledgement, BatchId, LaneMessage, Message};
use tiercert_sim::{Config, SECOND, Violation};
use tiercert_types::{Level, ValidatorIndex};

use crate::{
    admission::build_four_regions,
    load::*,
    packets::start_on_links,
    support::{measure_past_rounds, to_index},
    trials::{Trial, bound_known_misses, run_trials},
};

/// `mbit_s` has the link rate of each region.
fn start_run<'a>(trial: &'a mut Trial, config: Config, mbit_s: &[u64]) -> Result<Run<'a>, Violation> {
    let path = Path { jitter: Duration::from_millis(2), loss_probability: 0.001, ..Path::default() };
    start_on_links(trial, config, mbit_s, path, ExcessPolicy::Queue(Duration::from_millis(50)))
}

/// Measures on links of 100 Mbit/s, after a warm-up of 10 s.
fn check_fitting_load(config: Config, bytes_per_second: u64) {
    run_trials(get_seed_count() / 2, |trial| {
        let senders = [Sender::new(0..config.regions.len(), bytes_per_second, 8000..=8000)];
        let mut run = start_run(trial, config.clone(), &[100; 4])?;
        run.apply_load(&senders, 10)?;
        run.submissions.clear();
        run.apply_load(&senders, 20)?;
        run.finish_without_refusal(1500)
    });
}

#[test]
fn links_of_100_mbit_s_carry_16_in_four_small_regions() {
    check_fitting_load(build_four_regions(8), 2_000_000);
}

#[test]
#[ignore = "a measurement"]
fn measure_peak_load_on_links_of_100_mbit_s() {
    check_fitting_load(Config::new(48), 2_620_000);
}

/// The overload of `sender` follows a tenth of it. Returns the number of refusals by validators that are not ready.
fn run_overload(
    trial: &mut Trial,
    config: Config,
    mbit_s: &[u64],
    sender: &Sender,
) -> Result<u64, Violation> {
    let mut run = start_run(trial, config, mbit_s)?;
    let light =
        Sender::new(sender.entries.clone(), sender.bytes_per_second / 10, sender.payload_bytes.clone());
    run.apply_load(&[light], 6)?;
    run.apply_load(std::slice::from_ref(sender), 20)?;
    run.check_finality(&sender.entries)?;
    let unready_count = run.finish()?[0].unready_count;
    run.trial.record_figure("refusals by validators that are not ready", unready_count, 0);
    Ok(unready_count)
}

fn check_overload(config: Config, mbit_s: &[u64], sender: Sender) {
    run_trials(get_seed_count() / 2, |trial| run_overload(trial, config.clone(), mbit_s, &sender).map(drop));
}

/// The load is 1.2 times the links of that region. Only a cap on the chain's rate lets it keep up.
#[test]
fn slow_region_that_no_quorum_needs_keeps_up() {
    let mut config = build_four_regions(16);
    config.parameters.max_block_bytes = 192 << 10;
    check_overload(config, &[100, 100, 100, 10], Sender::new(0..16, 1_500_000, MEDIUM_BYTES));
}

#[test]
fn first_full_blocks_do_not_stall_links_of_5_mbit_s() {
    check_overload(Config::new(13), &[5; 3], Sender::new(0..13, 250_000, SMALL_BYTES));
}

/// A known issue: `journal/bug-noisy-samples-set-block-limit.md`. About one in 50 seeds of the test above misses, and any
/// change of the timing moves them, so this searches for the first one.
#[test]
#[should_panic(expected = "a validator was not ready")]
fn first_full_blocks_leave_the_farthest_region_ready_on_links_of_5_mbit_s() {
    const BOUNDS: &[(&str, u64)] = &[
        ("refusals by validators that are not ready", 1000),
        ("slowest round in ms", 8000),
        ("missed slots per 1,000", 200),
        ("slowest transaction in ms", 18_000),
    ];
    let (sender, has_missed) = (Sender::new(0..13, 250_000, SMALL_BYTES), AtomicBool::new(false));
    let search = || {
        run_trials(512, |trial| {
            if !has_missed.load(Ordering::Relaxed)
                && run_overload(trial, Config::new(13), &[5; 3], &sender)? > 0
            {
                has_missed.store(true, Ordering::Relaxed);
            }
            Ok(())
        });
    };
    // A miss of any other limit must not stand in for this one.
    let result = catch_unwind(AssertUnwindSafe(|| bound_known_misses(BOUNDS, search)));
    let Err(payload) = result else { return };
    let is_within_bounds = payload.downcast_ref::<String>().is_some_and(|text| text.contains("misses in"));
    assert!(!(is_within_bounds && has_missed.load(Ordering::Relaxed)), "a validator was not ready");
    resume_unwind(payload);
}

/// With that, the `byzantine` validators seem to have links and disks without any capacity.
fn withhold_acknowledgements(run: &mut Run, byzantine: &[ValidatorIndex]) {
    let byzantine = byzantine.to_vec();
    run.simulation.network.filter = Some(Box::new(
        move |message| !matches!(message, Message::Lane(LaneMessage::Acknowledgements(all)) if all.iter().any(|one| byzantine.contains(&one.validator))),
    ));
}

/// Each of `byzantine` tells every validator that no batch is held, and that its own lane is limited without end.
fn send_false_reports(run: &mut Run, byzantine: &[ValidatorIndex]) {
    for (&validator, process) in byzantine
        .iter()
        .flat_map(|sender| (0..run.simulation.processes.len()).map(move |other| (sender, other)))
        .collect::<Vec<_>>()
    {
        let id = BatchId { source: to_index(process), sequence: 0 };
        let acknowledgement = Acknowledgement { validator, id, repair_wait_us: u32::MAX };
        let tip = LaneMessage::Tip { quorum_tip: 0, limited_tip: u64::MAX };
        for message in [LaneMessage::Acknowledgements(vec![acknowledgement]), tip] {
            run.simulation.deliver_message(validator, process, Message::Lane(message));
        }
    }
}

fn check_false_reports(byzantine: &[usize], bytes_per_second: u64) {
    run_trials(get_seed_count() / 2, |trial| {
        let byzantine = Vec::from_iter(byzantine.iter().copied().map(to_index));
        let mut run =
            Run::start(trial, Config { byzantine: byzantine.clone(), ..build_four_regions(16) }, None)?;
        withhold_acknowledgements(&mut run, &byzantine);
        for _ in 0..15 {
            send_false_reports(&mut run, &byzantine);
            run.apply_load(&[Sender::new(0..3, bytes_per_second, 2000..=3000)], 1)?;
        }
        run.finish_without_refusal(3000)
    });
}

#[test]
fn false_reports_of_a_slow_region_have_a_bounded_effect() {
    check_false_reports(&[3, 7], 1_500_000);
    check_false_reports(&[3, 7, 11, 15], 200_000);
}

#[test]
fn false_reports_of_a_whole_region_do_not_limit_the_load() {
    check_false_reports(&[3, 7, 11, 15], 1_500_000);
}

/// Each batch alone would be accepted whole. Together they are twice what the links carry within the lifetime.
#[test]
fn simultaneous_batches_at_all_idle_validators_do_not_expire() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = start_run(trial, Config::new(24), &[40; 3])?;
        let sender = Sender::new(0..24, 0, MEDIUM_BYTES);
        for _ in 0..24 * 130 {
            run.submit(0, &sender, 10_000);
            run.simulation.run_for(run.trial.rng.random_range(0..40))?;
        }
        run.finish().map(drop)
    });
}

/// The batches that are in flight at the change are sized for the earlier rate.
fn check_capacity_loss(seed_count: u64, max_round_ms: u64) {
    run_trials(seed_count, |trial| {
        let senders = [Sender::new(0..6, 2_080_000, MEDIUM_BYTES)];
        let mut run = start_run(trial, Config::new(6), &[40; 3])?;
        run.apply_load(&senders, 5)?;
        let network = run.simulation.network.packet_network.as_mut().unwrap();
        network.links.topology.node_mbit_s.fill(Some(4.0));
        run.apply_load(&senders, 30)?;
        let rounds =
            measure_past_rounds(&mut run.simulation, &senders[0].entries, Level::Full, run.start_us)?;
        run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, max_round_ms);
        Ok(())
    });
}

#[test]
fn overloaded_links_that_lose_nine_tenths_of_their_rate_time_out_no_round() {
    check_capacity_loss(get_seed_count(), 10_000);
}

#[test]
fn second_loss_of_capacity_after_a_minute_times_out_no_round() {
    run_trials(get_seed_count(), |trial| {
        let senders = [Sender::new(0..6, 2_080_000, MEDIUM_BYTES)];
        let mut run = start_run(trial, Config::new(6), &[40; 3])?;
        for (mbit_s, duration_s) in [(40.0, 5), (4.0, 15), (40.0, 45), (4.0, 15)] {
            let network = run.simulation.network.packet_network.as_mut().unwrap();
            network.links.topology.node_mbit_s.fill(Some(mbit_s));
            run.apply_load(&senders, duration_s)?;
        }
        let rounds =
            measure_past_rounds(&mut run.simulation, &senders[0].entries, Level::Full, run.start_us)?;
        run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, 10_000);
        Ok(())
    });
}

/// The start of the overload and the first loss may each have stalled a view.
#[test]
fn second_loss_of_capacity_after_12_s_times_out_no_round() {
    run_trials(2 * get_seed_count(), |trial| {
        let senders = [Sender::new(0..6, 2_080_000, MEDIUM_BYTES)];
        let mut run = start_run(trial, Config::new(6), &[40; 3])?;
        for (mbit_s, duration_s) in [(40.0, 5), (4.0, 3), (40.0, 12), (4.0, 15)] {
            let network = run.simulation.network.packet_network.as_mut().unwrap();
            network.links.topology.node_mbit_s.fill(Some(mbit_s));
            run.apply_load(&senders, duration_s)?;
        }
        let rounds =
            measure_past_rounds(&mut run.simulation, &senders[0].entries, Level::Full, run.start_us)?;
        run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, 10_000);
        Ok(())
    });
}

/// A known issue: `journal/lanes-only.md`. The limit is that of any other overload.
#[test]
#[should_panic(expected = "misses in 2 seeds")]
fn overloaded_links_that_lose_nine_tenths_of_their_rate_keep_rounds_within_1500_ms() {
    bound_known_misses(&[("slowest round in ms", 7000)], || check_capacity_loss(2, 1500));
}

/// The same known issue. The validators that no quorum needs fall behind.
#[test]
#[should_panic(expected = "misses in 2 seeds")]
fn overload_behind_policers_keeps_rounds_within_1500_ms() {
    bound_known_misses(
        &[("slowest round in ms", 12_000), ("missed slots per 1,000", 100)],
        check_overload_behind_policers,
    );
}

fn check_overload_behind_policers() {
    run_trials(2, |trial| {
        let policy = ExcessPolicy::Policer { bucket_bytes: 500_000 };
        let mut run = start_on_links(trial, Config::new(13), &[10; 3], Path::default(), policy)?;
        run.apply_load(&[Sender::new(0..13, 100_000, MEDIUM_BYTES)], 6)?;
        run.apply_load(&[Sender::new(0..13, 1_000_000, MEDIUM_BYTES)], 15)?;
        run.check_finality(&Vec::from_iter(0..13))
    });
}

/// Each disk writes half of the load. The blocks of the first seconds are sized before any large sync has been measured.
#[test]
fn overload_of_slow_disks_keeps_rounds_within_1500_ms() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, Config::new(7).with_hosts(7, 4), None)?;
        run.simulation.hosts.iter_mut().for_each(|host| host.disk_bytes_per_us = 1);
        let senders = [Sender::new(0..7, 2_000_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 15)?;
        let rounds =
            measure_past_rounds(&mut run.simulation, &senders[0].entries, Level::Full, run.start_us)?;
        run.trial.record_figure("slowest of the first rounds in ms", rounds.max_latency_ms, 10_000);
        run.start_us = run.simulation.get_time_us();
        run.apply_load(&senders, 20)?;
        run.check_finality(&senders[0].entries)
    });
}

/// Of seven validators, f acknowledge no batch.
#[test]
fn false_disk_rates_do_not_limit_the_load() {
    run_trials(2, |trial| {
        let byzantine = [5, 6].map(to_index);
        let mut run = Run::start(trial, Config { byzantine: byzantine.into(), ..Config::new(7) }, None)?;
        withhold_acknowledgements(&mut run, &byzantine);
        let mut bytes_per_second = 0;
        for _ in 0..5 {
            send_false_reports(&mut run, &byzantine);
            bytes_per_second = run.apply_load(&[Sender::new(0..5, 1_100_000, MEDIUM_BYTES)], 4)?;
        }
        run.trial.record_figure(
            "missing bytes per second",
            1_100_000u64.saturating_sub(bytes_per_second),
            200_000,
        );
        Ok(())
    });
}

/// Of 19 validators, f are down.
#[test]
fn overload_of_one_slow_disk_that_a_large_quorum_needs_keeps_rounds_within_1500_ms() {
    check_overload_of_one_slow_disk_among_19(build_one_region(19));
}

fn check_overload_of_one_slow_disk_among_19(config: Config) {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, config.clone().with_hosts(19, 4), None)?;
        run.simulation.hosts[2].disk_bytes_per_us = 1;
        (13..19).for_each(|process| run.simulation.crash(process));
        let senders = [Sender::new(0..2, 7_000_000, 30_000..=30_000)];
        run.apply_load(&senders, 15)?;
        run.start_us = run.simulation.get_time_us();
        run.apply_load(&senders, 20)?;
        run.check_finality(&senders[0].entries)
    });
}

/// Validator 0 has a link of `mbit_s`, and the others have 1 Gbit/s.
fn start_with_one_slow_link(
    trial: &mut Trial,
    config: Config,
    mbit_s: f64,
    excess_policy: ExcessPolicy,
) -> Result<Run<'_>, Violation> {
    // The network has one rate for each region, so validator 0 gets a copy of its region there.
    let region_count = config.delays_ms.len();
    let regions = Vec::from_iter((0..region_count).chain([config.regions[0]]));
    let create_path = |from: usize, to: usize| Path {
        delay: Duration::from_micros(config.delays_ms[from][to] * 1000 + 100),
        ..Path::default()
    };
    let topology = Topology {
        node_regions: [&[region_count], &config.regions[1..]].concat(),
        paths: regions
            .iter()
            .map(|&from| regions.iter().map(|&to| create_path(from, to)).collect())
            .collect(),
        node_mbit_s: [vec![Some(1000.0); region_count], vec![Some(mbit_s)]].concat(),
        excess_policy,
        mtu: 1500,
        congestion_control: String::new(),
    };
    let network = VirtualNetwork::new(topology, trial.rng.random());
    let mut run = Run::start(trial, config, None)?;
    run.simulation.network.packet_network = Some(network);
    run.simulation.run_for(SECOND)?;
    Ok(run)
}

fn build_one_region(validator_count: usize) -> Config {
    Config { regions: vec![0; validator_count], delays_ms: vec![vec![0]], ..Config::new(validator_count) }
}

/// Validator 0 has a link of 10 Mbit/s, and f others are down. Measures after 20 s of the overload.
fn check_overload_of_one_slow_link(config: Config, seed_count: u64, max_round_ms: u64) {
    run_trials(seed_count, |trial| {
        let (validator_count, policy) =
            (config.regions.len(), ExcessPolicy::Queue(Duration::from_millis(100)));
        let mut run = start_with_one_slow_link(trial, config.clone(), 10.0, policy)?;
        let running = Vec::from_iter(0..validator_count - (validator_count - 1) / 3);
        (running.len()..validator_count).for_each(|process| run.simulation.crash(process));
        let senders = [Sender { lifetime_ms: 60_000, ..Sender::new(1..3, 2_600_000, 16_000..=16_000) }];
        run.apply_load(&senders, 20)?;
        let start_us = run.simulation.get_time_us();
        let bytes_per_second = run.apply_load(&senders, 30)?;
        run.trial.record_figure(
            "bytes per second below 200,000",
            200_000u64.saturating_sub(bytes_per_second),
            0,
        );
        let rounds = measure_past_rounds(&mut run.simulation, &running, Level::Full, start_us)?;
        run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, max_round_ms);
        run.trial.record_figure("missed slots of 60", rounds.missed_slot_count as u64, 12);
        Ok(())
    });
}

#[test]
fn overload_of_one_slow_link_that_the_quorum_needs_keeps_rounds_within_1500_ms() {
    check_overload_of_one_slow_link(build_one_region(7), 2, 1500);
}
