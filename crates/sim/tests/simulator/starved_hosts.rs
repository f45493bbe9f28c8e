//! A host whose cores pause for three quarters of the time, beside hosts that are healthy.

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Violation};
use tiercert_types::{Level, State, get_fault_bound};

use crate::{
    load::{MEDIUM_BYTES, Run, Sender},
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
    run_trials(4, |trial| {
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

/// Its members must return to the stripes, which reach them through the relays of that host.
#[test]
fn slow_host_that_pauses_is_soon_ready_after_a_stall_under_load() {
    run_trials(2, |trial| {
        let config = Config { regions: HOST_REGIONS.repeat(20), ..Config::new(0) };
        let mut run = Run::start(trial, config.with_hosts(HOST_REGIONS.len(), 8), None)?;
        let senders = [Sender::new(1..4, 1_600_000, MEDIUM_BYTES)];
        let host = &mut run.simulation.hosts[0];
        (host.cpu_slowdown, host.pause_and_run_us) = (4.5, Some((100 * MILLISECOND, 100 * MILLISECOND)));
        run.apply_load(&senders, 5)?;
        run.simulation.hosts[0].cpu_stalled_until_us = run.simulation.get_time_us() + 6 * SECOND;
        run.apply_load(&senders, 6)?;
        let (starved, mut unready_ms) = ((0..run.simulation.processes.len()).step_by(HOST_REGIONS.len()), 0);
        for _ in 0..14 {
            run.apply_load(&senders, 1)?;
            let unready =
                starved.clone().filter(|&process| run.simulation.get_state(process) != Some(State::Ready));
            unready_ms += 1000 * unready.count() / starved.len();
        }
        run.trial.record_figure("mean time without readiness (ms)", unready_ms as u64, 8000);
        Ok(())
    });
}

#[test]
fn failover_beside_a_starved_host_takes_few_views() {
    run_trials(4, |trial| {
        let (mut run, starved) = start_with_starved_host(trial, 10)?;
        let halt_ms = measure_failover_ms(&mut run, &starved, 15)?;
        run.trial.record_figure("longest time between full blocks (ms)", halt_ms, 4000);
        run.simulation.finish()
    });
}

/// A known issue: `journal/starved-failover.md`. Some seeds miss 6 s, and most miss one view.
#[test]
#[should_panic(expected = "misses in")]
fn quorum_that_needs_a_starved_host_waits_only_for_its_catch_up() {
    run_trials(4, |trial| {
        let (mut run, starved) = start_with_starved_host(trial, 20)?;
        stall_starved_host(&mut run)?;
        apply_load(&mut run, 4)?;
        let halt_ms = measure_failover_ms(&mut run, &starved, 15)?;
        run.trial.record_figure("longest time between full blocks (ms)", halt_ms, 6000);
        run.trial.record_figure("longest time between full blocks (ms)", halt_ms, 1500);
        run.simulation.finish()
    });
}
