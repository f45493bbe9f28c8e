//! Slowness makes no work: on a slow host or disk, a block takes longer and costs about the same.

use tiercert_sim::{Config, Counters, Host, MILLISECOND, SECOND, Simulation, Usage, Violation};
use tiercert_types::{Level, State};

use crate::support::*;

const VALIDATOR_COUNT: usize = 100;
/// Blocks use about half of these cores and of this disk, as with 1,000 validators on a machine of 32 cores.
const CORE_COUNT: usize = 4;
const DISK_SLOWDOWN: f64 = 10.0;
const MEASURED_BLOCK_COUNT: usize = 20;
/// The ratio to a healthy block's counts, and the added handshakes for each validator and block.
const LIMITS: (f64, f64) = (1.3, 0.5);
/// While the timeouts grow tenfold, the persistent peers change.
const TENFOLD_LIMITS: (f64, f64) = (1.3, 1.5);
const MAX_NORMAL_LATENCY_MS: u64 = 600;

fn set_slowdown(simulation: &mut Simulation, (cpu_factor, disk_factor): (f64, f64)) {
    let host = &mut simulation.hosts[0];
    (host.cpu_slowdown, host.disk_slowdown) = (cpu_factor, disk_factor * DISK_SLOWDOWN);
}

fn measure_blocks(simulation: &mut Simulation, timeout_us: u64) -> Result<Usage, Violation> {
    simulation.take_usage();
    let block_count = simulation.get_chain().len() + MEASURED_BLOCK_COUNT;
    simulation.wait_until("the measured blocks are full", timeout_us, |simulation| {
        simulation.get_height(0, Level::Full).0 >= block_count as u64
    })?;
    Ok(simulation.take_usage())
}

/// Returns a cluster in which all have just saved their first block.
fn start_on_host(slowdown: (f64, f64), timeout_us: u64) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(Config::new(VALIDATOR_COUNT).with_hosts(1, CORE_COUNT));
    set_slowdown(&mut simulation, slowdown);
    simulation.wait_for_new_block(&list_others(&simulation, &[]), Level::Saved, timeout_us)?;
    Ok(simulation)
}

/// Compares `usage` with that on a host that is ten times faster than needed.
fn assert_healthy_work(usage: &Usage, (max_ratio, max_added_handshakes): (f64, f64)) {
    static HEALTHY: std::sync::LazyLock<Usage> = std::sync::LazyLock::new(|| {
        let mut simulation = start_on_host((0.1, 0.1), 10 * SECOND).unwrap();
        simulation.run_for(5 * SECOND).unwrap();
        measure_blocks(&mut simulation, 11 * SECOND).unwrap()
    });
    let list_counts = |total: Counters| {
        [
            total.messages,
            total.bytes,
            total.signature_checks,
            total.share_checks + total.merged_shares,
            total.syncs,
            total.cpu_us,
        ]
    };
    let mut counts = list_counts(usage.total).into_iter().zip(list_counts(HEALTHY.total));
    let is_bounded = counts.all(|(count, healthy_count)| {
        usage.compute_mean(count) <= max_ratio * HEALTHY.compute_mean(healthy_count)
    });
    // A healthy block needs almost no handshake, so their ratio would be noise.
    let added_handshakes =
        usage.compute_mean(usage.total.handshakes) - HEALTHY.compute_mean(HEALTHY.total.handshakes);
    assert!(is_bounded && added_handshakes <= max_added_handshakes, "slow:\n{usage}\nhealthy:\n{}", *HEALTHY);
}

fn assert_normal_within_10_s(simulation: &mut Simulation) -> TestResult {
    simulation.run_for(10 * SECOND)?;
    let rounds = measure_rounds(simulation, &list_others(simulation, &[]), 5 * SECOND)?;
    assert!(rounds.missed_slot_count == 0 && rounds.max_latency_ms <= MAX_NORMAL_LATENCY_MS, "{rounds:?}");
    simulation.finish()
}

/// The cluster starts with `slowdown`, runs without it, and gets it again.
fn assert_slowdown_makes_no_work(slowdown: (f64, f64), limits: (f64, f64)) -> TestResult {
    let timeout_us = slowdown.0.max(slowdown.1) as u64 * 10 * SECOND;
    let mut simulation = start_on_host(slowdown, timeout_us)?;
    for _ in 0..2 {
        set_slowdown(&mut simulation, slowdown);
        assert_healthy_work(&measure_blocks(&mut simulation, timeout_us)?, limits);
        set_slowdown(&mut simulation, (1.0, 1.0));
        assert_normal_within_10_s(&mut simulation)?;
    }
    Ok(())
}

fn assert_stall_makes_no_work(stall_until: fn(&mut Host, u64)) -> TestResult {
    let mut simulation = start_on_host((1.0, 1.0), 10 * SECOND)?;
    // The stalls begin in different phases of a round.
    for offset_us in [SECOND / 20, SECOND / 4] {
        simulation.run_for(5 * SECOND - simulation.get_time_us() % SECOND + offset_us)?;
        let until_us = simulation.get_time_us() + 5 * SECOND;
        stall_until(&mut simulation.hosts[0], until_us);
        simulation.take_usage();
        simulation.run_for(5 * SECOND)?;
        assert_normal_within_10_s(&mut simulation)?;
        assert_healthy_work(&simulation.take_usage(), LIMITS);
    }
    Ok(())
}

#[test]
fn host_that_is_2_times_slower_makes_no_work() -> TestResult {
    assert_slowdown_makes_no_work((2.0, 1.0), LIMITS)
}

#[test]
fn host_that_is_4_times_slower_makes_no_work() -> TestResult {
    assert_slowdown_makes_no_work((4.0, 1.0), LIMITS)
}

#[test]
fn disk_that_is_2_times_slower_makes_no_work() -> TestResult {
    assert_slowdown_makes_no_work((1.0, 2.0), LIMITS)
}

#[test]
fn host_that_stalls_for_5_s_makes_no_work() -> TestResult {
    assert_stall_makes_no_work(|host, until_us| host.cpu_stalled_until_us = until_us)
}

#[test]
fn disk_that_stalls_for_5_s_makes_no_work() -> TestResult {
    assert_stall_makes_no_work(|host, until_us| host.disk_stalled_until_us = until_us)
}

#[test]
fn host_that_is_10_times_slower_makes_no_work() -> TestResult {
    assert_slowdown_makes_no_work((10.0, 1.0), TENFOLD_LIMITS)
}

#[test]
fn disk_that_is_10_times_slower_makes_no_work() -> TestResult {
    assert_slowdown_makes_no_work((1.0, 10.0), TENFOLD_LIMITS)
}

/// Checks each validator every 10 ms for a minute, in a cluster without delays.
fn assert_ready_with_serial_syncs(sync_ms: u64) {
    assert_cluster_ready_with_serial_syncs(
        Config { delays_ms: vec![vec![0; 3]; 3], ..Config::new(4) },
        sync_ms,
    );
}

fn assert_cluster_ready_with_serial_syncs(config: Config, sync_ms: u64) {
    assert_simulation_ready_with_serial_syncs(start_cluster(config).unwrap(), sync_ms);
}

fn assert_simulation_ready_with_serial_syncs(mut simulation: Simulation, sync_ms: u64) {
    let validator_count = simulation.processes.len();
    simulation.processes.iter_mut().for_each(|process| process.serial_sync_us = Some(sync_ms * MILLISECOND));
    simulation.run_for(10 * SECOND).unwrap();
    let count_unready = |_| {
        simulation.run_for(10 * MILLISECOND).unwrap();
        (0..validator_count).filter(|&process| simulation.get_state(process) != Some(State::Ready)).count()
    };
    let unready_count: usize = (0..6000).map(count_unready).sum();
    assert_no_regression("unready_count", unready_count as u64, 4200);
    assert_eq!(unready_count, 0, "samples are not ready");
}

#[test]
fn syncs_of_400_ms_leave_all_validators_ready() {
    assert_ready_with_serial_syncs(400);
}

#[test]
fn syncs_of_500_ms_leave_all_validators_ready() {
    assert_ready_with_serial_syncs(500);
}

/// A view takes about 570 ms, so a nonce that misses the next block is too old.
#[test]
fn syncs_of_350_ms_leave_distant_validators_ready() {
    let delays_ms = vec![vec![0, 150, 150], vec![150, 0, 150], vec![150, 150, 0]];
    assert_cluster_ready_with_serial_syncs(Config { delays_ms, ..Config::new(7) }, 350);
}

#[test]
fn syncs_of_500_ms_leave_distant_validators_ready() {
    let delays_ms = vec![vec![0, 150, 150], vec![150, 0, 150], vec![150, 150, 0]];
    assert_cluster_ready_with_serial_syncs(Config { delays_ms, ..Config::new(7) }, 500);
}

/// A known issue: `journal/bug-slow-syncs-cause-refusals.md`.
#[test]
#[should_panic(expected = "samples are not ready")]
fn syncs_of_500_ms_and_slow_merges_leave_distant_validators_ready() {
    let delays_ms = vec![vec![0, 150, 150], vec![150, 0, 150], vec![150, 150, 0]];
    let mut simulation = start_cluster(Config { delays_ms, ..Config::new(7) }).unwrap();
    simulation.processes.iter_mut().for_each(|process| process.max_job_us = 150 * MILLISECOND);
    assert_simulation_ready_with_serial_syncs(simulation, 500);
}

/// Checks six validators every 10 ms for 12 s, and again for 12 s after the seventh has paused.
fn assert_ready_after_a_pause(sync_ms: u64) {
    let delays_ms = vec![vec![0, 150, 150], vec![150, 0, 150], vec![150, 150, 0]];
    let mut simulation = start_cluster(Config { delays_ms, ..Config::new(7) }).unwrap();
    simulation.processes.iter_mut().for_each(|process| process.serial_sync_us = Some(sync_ms * MILLISECOND));
    simulation.run_for(10 * SECOND).unwrap();
    for phase in ["before", "after"] {
        let count_unready = |_| {
            simulation.run_for(10 * MILLISECOND).unwrap();
            (0..6).filter(|&process| simulation.get_state(process) != Some(State::Ready)).count()
        };
        let unready_count: usize = (0..1200).map(count_unready).sum();
        assert_no_regression("unready_count", unready_count as u64, 2400);
        assert_eq!(unready_count, 0, "samples are not ready {phase} the pause");
        simulation.pause(6);
    }
}

#[test]
fn one_paused_validator_leaves_distant_validators_ready_with_syncs_of_5_ms() {
    assert_ready_after_a_pause(5);
}

/// A known issue: `journal/bug-one-failure-with-slow-syncs-causes-refusals.md`.
#[test]
#[should_panic(expected = "samples are not ready after the pause")]
fn one_paused_validator_leaves_distant_validators_ready_with_syncs_of_350_ms() {
    assert_ready_after_a_pause(350);
}
