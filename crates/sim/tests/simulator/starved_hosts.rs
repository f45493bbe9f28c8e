//! A host whose cores pause for three quarters of the time, beside hosts that are healthy, and one that has too few cores.

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::{Level, State, development::CombineMode, get_fault_bound};

use crate::{
    load::{MEDIUM_BYTES, Run, Sender, get_seed_count},
    support::*,
    trials::{Trial, run_trials},
};

/// The region of each host. Host 0 is starved.
const HOST_REGIONS: [usize; 4] = [0, 0, 1, 2];
/// A correct validator of another region, which takes the load and measures the chain.
const OBSERVER: ProcessId = 2;

/// Returns a run whose host 0 has been starved for 8 s, and the processes of that host.
fn start_with_starved_host(
    trial: &mut Trial,
    host_size: usize,
) -> Result<(Run<'_>, Vec<ProcessId>), Violation> {
    let regions = HOST_REGIONS.repeat(host_size);
    let starved = Vec::from_iter((0..regions.len()).step_by(HOST_REGIONS.len()));
    let config = Config { regions, ..Config::new(0) }.with_hosts(HOST_REGIONS.len(), 8);
    let mut run = Run::start(trial, config, None)?;
    run.simulation.hosts[0].pause_and_run_us = Some((300 * MILLISECOND, 100 * MILLISECOND));
    apply_load(&mut run, 8)?;
    Ok((run, starved))
}

fn apply_load(run: &mut Run, duration_s: u64) -> TestResult {
    run.apply_load(&[Sender::new([OBSERVER], 650_000, MEDIUM_BYTES)], duration_s).map(drop)
}

fn stall_starved_host(run: &mut Run) -> TestResult {
    run.simulation.hosts[0].cpu_stalled_until_us = run.simulation.get_time_us() + 6 * SECOND;
    apply_load(run, 6)
}

/// Pauses f validators of the healthy hosts, the holders of roles first, so that every quorum needs all others. Returns the
/// longest time between two full blocks in the next `duration_s`.
fn measure_failover_ms(run: &mut Run, starved: &[ProcessId], duration_s: u64) -> Result<u64, Violation> {
    let (roles, count) = (get_diagnostics(&run.simulation, OBSERVER).roles, run.simulation.processes.len());
    let mut paused = Vec::new();
    for process in
        [to_processes(roles.combiners), to_processes(roles.aggregators), run.trial.select(0..count, count)]
            .concat()
    {
        if process != OBSERVER && !starved.contains(&process) && !paused.contains(&process) {
            paused.push(process);
        }
    }
    paused.truncate(get_fault_bound(count));
    run.simulation.run_for(run.trial.rng.random_range(0..SECOND / 2))?;
    paused.iter().for_each(|&process| run.simulation.pause(process));
    let start_us = run.simulation.get_time_us();
    apply_load(run, duration_s)?;
    let full_times_us = run
        .simulation
        .deliveries
        .iter()
        .filter(|delivery| (delivery.process, delivery.level) == (OBSERVER, Level::Full))
        .map(|delivery| delivery.time_us.max(start_us));
    let times_us = Vec::from_iter(full_times_us.chain([run.simulation.get_time_us()]));
    Ok(times_us.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().expect("a block is full")
        / MILLISECOND)
}

#[test]
fn starved_host_catches_up_after_a_stall() {
    run_trials(get_seed_count(), |trial| {
        let (mut run, starved) = start_with_starved_host(trial, 20)?;
        stall_starved_host(&mut run)?;
        let mut unready_count = 0;
        for elapsed_s in 1..=20 {
            apply_load(&mut run, 1)?;
            let is_unready = |&&process: &&ProcessId| run.simulation.get_state(process) != Some(State::Ready);
            let count = starved.iter().filter(is_unready).count();
            unready_count += if elapsed_s > 10 { count } else { 0 };
        }
        let unready_percent = 100 * unready_count / (10 * starved.len());
        run.trial.record_figure("percent not ready from 10 s on", unready_percent as u64, 20);
        run.simulation.finish()
    });
}

#[test]
fn failover_beside_a_starved_host_takes_few_views() {
    run_trials(get_seed_count(), |trial| {
        let (mut run, starved) = start_with_starved_host(trial, 10)?;
        let halt_ms = measure_failover_ms(&mut run, &starved, 15)?;
        run.trial.record_figure("longest time between full blocks (ms)", halt_ms, 4000);
        run.simulation.finish()
    });
}

#[test]
fn quorum_that_needs_a_starved_host_waits_only_for_its_catch_up() {
    run_trials(get_seed_count(), |trial| {
        let (mut run, starved) = start_with_starved_host(trial, 20)?;
        stall_starved_host(&mut run)?;
        apply_load(&mut run, 4)?;
        let halt_ms = measure_failover_ms(&mut run, &starved, 15)?;
        run.trial.record_figure("longest time between full blocks (ms)", halt_ms, 6000);
        run.simulation.finish()
    });
}

/// Each share pays its whole check, and 4 cores just suffice. Then every validator causes one check and two merged shares.
#[test]
fn backlog_of_shares_repeats_few_checks_and_merges() -> TestResult {
    let mut config = Config::new(120).with_hosts(1, 3);
    config.parameters.combine_mode = CombineMode::Individual;
    let mut simulation = Simulation::new(config);
    simulation.run_for(15 * SECOND)?;
    simulation.take_usage();
    let rounds = measure_rounds(&mut simulation, &[0, 50, 100], 15 * SECOND)?;
    assert!(rounds.max_latency_ms > 2000, "no backlog has formed: {rounds:?}");
    let usage = simulation.take_usage();
    let [check_count, merged_count] =
        [usage.total.share_checks, usage.total.merged_shares].map(|count| usage.compute_mean(count));
    assert!(check_count <= 1.25 && merged_count <= 1.25 * 2.0, "{usage}");
    simulation.finish()
}
