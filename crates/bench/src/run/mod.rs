//! Runs one host's part of a scenario, and records its history.

mod clock;
mod concurrency;
mod context;
mod control;
mod disk_faults;
pub(crate) mod emulation;
mod load;
mod monitor;
mod network_meter;
mod observer;
mod prober;
mod sampler;
mod setup;
mod subscriber;
pub(crate) mod system;
mod timeline;
mod validators;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use tiercert_devnet::Cluster;
use tiercert_report::RUN_FILES;
use tiercert_types::{Genesis, Level};

use self::{
    clock::Clock,
    context::Context,
    load::Load,
    network_meter::NetworkMeter,
    observer::Observers,
    setup::{ClusterDirectory, Endpoints},
    subscriber::Subscribers,
    timeline::{Timeline, get_reading_lead_us},
    validators::Validators,
};
use crate::{
    audit::audit_disks,
    error::InputError,
    history::{Event, Header, Recorder, get_history_path, read_header},
    hosts::{Distribution, Host},
    plan::Plan,
    scenario::Scenario,
    time::{convert_to_seconds, convert_to_us},
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
/// The time that observers get before the warm-up, to decode the keys and verify the first blocks.
const OBSERVER_LEAD_US: i64 = 1_000_000;
/// The longest sleep between two checks for an interrupt.
const TICK: Duration = Duration::from_millis(50);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub struct RunOptions<'a> {
    /// The `tiercert` binary, which runs the validators.
    pub executable: &'a Path,
    pub output_directory: &'a Path,
    /// Where the directory of the validators' files is created.
    pub data_directory: &'a Path,
    pub keeps_data: bool,
    pub distribution: Option<Distribution>,
    /// Once it is set, the run stops its processes, deletes their files and fails.
    pub is_interrupted: &'a AtomicBool,
}

/// Runs `scenario` on this host, and returns the path of its history. No process outlives the call.
///
/// With `network.emulate_packets`, the process must not have started a thread before its first run, and it stays in
/// a network namespace of its own.
pub fn run_scenario(scenario: &Scenario, options: &RunOptions) -> anyhow::Result<PathBuf> {
    let distribution = options.distribution.as_ref();
    let (hosts, host) = distribution.map_or((Vec::new(), 0), |part| (part.hosts.clone(), part.host));
    if distribution.is_some() {
        check_distribution(scenario, &hosts, host)?;
    }
    emulation::prepare_process(scenario)?;
    let plan = Arc::new(Plan::new(scenario.clone(), hosts)?);
    if distribution.is_some_and(|part| part.is_over(scenario)) {
        return Err(InputError("--start-at is so far in the past that the run is over".into()).into());
    }
    let run_id = distribution.map_or_else(rand::random, |part| part.compute_run_id(scenario.seed));
    let directory = ClusterDirectory::new(options.data_directory, run_id, host, options.keeps_data);
    let mut endpoints = match distribution {
        None => Endpoints::reserve_local(&plan)?,
        Some(distribution) => {
            Endpoints::assign_distributed(&plan, distribution, &directory, options.is_interrupted)?
        }
    };
    let emulator =
        scenario.network.is_emulated().then(|| emulation::start_emulator(&plan, &mut endpoints.spec));
    let network_meter = NetworkMeter::new(endpoints.list_route_targets(&plan, host), emulator.transpose()?);
    let secret = endpoints.secret;
    let (spec, clock) = (&mut endpoints.spec, endpoints.clock.clone());
    let warmup_us = convert_to_us(scenario.warmup_s);
    let find_first_slot = |start_time_us: i64, genesis_time_ms: u64| {
        let elapsed_us = (start_time_us + warmup_us - genesis_time_ms as i64 * 1000).max(0) as u64;
        elapsed_us.div_ceil(scenario.block_interval_ms * 1000)
    };
    let fixed_start_us = distribution.map(|part| part.start_time_ms as i64 * 1000);
    let late_us =
        fixed_start_us.map(|start_us| clock.get_unix_time_us() - start_us).filter(|&late_us| late_us > 0);

    directory.check_capacity(&plan, host)?;
    let serial_share_cost_ms;
    (spec.share_width, serial_share_cost_ms) = calibrate_shares(scenario);
    let layout = directory.open_layout(&plan, spec, secret, host, late_us.is_some())?;
    let genesis = strip_genesis(layout.genesis.clone());
    let history_path = clear_output(options.output_directory, host, &genesis)?;
    let data_directories =
        layout.validators.iter().map(|(&index, local)| (index, local.data_dir.clone())).collect();
    wait_until(&clock, genesis.genesis_time_ms as i64 * 1000, options.is_interrupted)?;

    let join_time_us = late_us.map(|late_us| late_us - warmup_us);
    let mut validators =
        Validators::new(plan.clone(), Cluster::new(options.executable, layout), network_meter);
    let active_faults =
        plan.faults.iter().enumerate().filter(|(_, planned)| planned.is_active_at(join_time_us));
    validators.active_faults =
        active_faults.map(|(fault, planned)| (fault, planned.targets.clone())).collect();
    validators.clock_offset_us = clock.get_offset_us();
    tracing::info!("starting {} validators", plan.list_host_validators(host).len());
    validators.apply_faults()?;
    let start_time_us = match fixed_start_us {
        Some(start_time_us) => start_time_us,
        None => {
            wait_until_ready(&mut validators, options.is_interrupted)?;
            let reading_lead_us = (get_reading_lead_us(scenario.validators) - warmup_us).max(0);
            clock.get_unix_time_us() + OBSERVER_LEAD_US + reading_lead_us
        }
    };

    let header = Header {
        scenario: scenario.clone(),
        hosts: plan.hosts.clone(),
        host,
        first_slot: find_first_slot(start_time_us, genesis.genesis_time_ms),
        has_joined_late: late_us.is_some(),
        genesis,
        serial_share_cost_ms,
        hardware: system::read_hardware(),
        data_directories,
    };
    let (recorder, writer) = Recorder::start(options.output_directory, &header)?;
    let context = Arc::new(Context {
        plan,
        host,
        genesis: Arc::new(header.genesis.clone()),
        api_addresses: endpoints.api_addresses.clone(),
        clock,
        origin_us: header.genesis.get_slot_time_ms(header.first_slot) as i64 * 1000,
        recorder,
        final_transactions: Default::default(),
    });
    let check_abort = || {
        ensure!(!options.is_interrupted.load(Ordering::Relaxed), "interrupted");
        ensure!(!writer.is_finished(), "the history cannot be written");
        Ok(())
    };
    let result = measure_run(&context, &mut validators, join_time_us, check_abort).and_then(|()| {
        validators.cluster.shut_down();
        validators.cluster.write_manifest()?;
        audit_disks(&header, &context.recorder, false)
    });
    drop((context, validators));
    writer.join().expect("the writer does not panic").and(result).map(|()| history_path)
}

fn check_distribution(scenario: &Scenario, hosts: &[Host], host: usize) -> Result<(), InputError> {
    if host >= hosts.len() {
        return Err(InputError(format!("--host is {host}, but the hosts file lists {} hosts", hosts.len())));
    }
    if scenario.network.is_emulated() {
        return Err(InputError(
            "`network.emulate_packets` works on one machine only: with --hosts, pass --set network.inject=false, and \
             let the real network apply the scenario's delays and loss"
                .into(),
        ));
    }
    if scenario.combine.share_width.is_none() {
        return Err(InputError(
            "all hosts need the same share width: run `tiercert calibrate` on one of them, and pass \
             --set combine.share_width=WIDTH to each"
                .into(),
        ));
    }
    Ok(())
}

/// Returns the share width and its serial cost in milliseconds.
pub(crate) fn calibrate_shares(scenario: &Scenario) -> (usize, f64) {
    if let Some(share_width) = scenario.combine.share_width {
        return (share_width, tiercert_crypto::measure_share_cost(share_width));
    }
    let calibration = tiercert_crypto::calibrate(scenario.combine.share_cost_ms);
    (calibration.share_width, calibration.serial_share_cost_ms)
}

fn strip_genesis(mut genesis: Genesis) -> Genesis {
    for validator in &mut genesis.validators {
        (validator.proof_of_possession, validator.transport_key, validator.share_keys) =
            (None, None, Vec::new());
    }
    genesis
}

/// Creates `directory`, deletes the results of an earlier run from it, and returns the next history's path.
fn clear_output(directory: &Path, host: usize, genesis: &Genesis) -> anyhow::Result<PathBuf> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let iter_histories = || (0..).map(|part| get_history_path(directory, host, part));
    let is_of_this_run = |path: &PathBuf| read_header(path).is_ok_and(|header| header.genesis == *genesis);
    let stale_histories =
        iter_histories().take_while(|path| path.exists()).filter(|path| !is_of_this_run(path));
    for path in stale_histories.chain(RUN_FILES.map(|name| directory.join(name))).filter(|path| path.exists())
    {
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(iter_histories().find(|path| !path.exists()).expect("the range is endless"))
}

fn wait_until(clock: &Clock, unix_time_us: i64, is_interrupted: &AtomicBool) -> anyhow::Result<()> {
    let wait_us = unix_time_us - clock.get_unix_time_us();
    if wait_us > 0 {
        tracing::info!("the validators start in {:.0} s", convert_to_seconds(wait_us));
    }
    while clock.get_unix_time_us() < unix_time_us {
        ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
        thread::sleep(TICK);
    }
    Ok(())
}

fn wait_until_ready(validators: &mut Validators, is_interrupted: &AtomicBool) -> anyhow::Result<()> {
    if validators.compute_connectivity().has_quorum {
        let start_time = Instant::now();
        let unready = validators.cluster.wait_until_saving(STARTUP_TIMEOUT, is_interrupted);
        let unready_count = unready.context("the cluster did not start (--keep-data keeps its logs)")?.len();
        tracing::info!(
            "saving blocks after {:.1?}, with {unready_count} validators not ready",
            start_time.elapsed()
        );
    }
    Ok(())
}

/// Runs the clients and the timeline until the last round has ended.
fn measure_run(
    context: &Arc<Context>,
    validators: &mut Validators,
    join_time_us: Option<i64>,
    check_abort: impl Fn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let scenario = &context.plan.scenario;
    let last_slot_us = scenario.get_last_slot_us();
    let mut timeline = Timeline::new(context, validators, join_time_us)?;
    let observers = Observers::start(context)?;
    let load = Load::start(context, join_time_us.unwrap_or(i64::MIN))?;
    let subscribers = Subscribers::start(context)?;
    let (mut supervision_time, mut progress_time) = (Instant::now(), Instant::now());
    loop {
        check_abort()?;
        // Other hosts may still need this one's validators, so only a single host can end early.
        let is_past_deadline = context.get_time_us() > scenario.get_last_deadline_us();
        let has_seen_all = |level| observers.get_slot_time_us(level) >= Some(last_slot_us);
        timeline.run_due_steps()?;
        let is_complete = context.plan.hosts.is_empty() && Level::ALL.into_iter().all(has_seen_all);
        if load.is_resolved() && (is_past_deadline || (is_complete && timeline.is_settled())) {
            break;
        }
        if supervision_time.elapsed() >= SUPERVISION_INTERVAL {
            timeline.supervise_validators()?;
            supervision_time = Instant::now();
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            report_progress(context, &observers);
            progress_time = Instant::now();
        }
        thread::sleep(TICK.min(context.get_duration_until(timeline.get_next_time_us())));
    }
    timeline.supervise_validators()?;
    timeline.collect_traces(true);
    timeline.wait_for_audits()?;
    report_progress(context, &observers);
    context.recorder.record(Event::Subscribers(subscribers.get_counts()));
    context.recorder.record(Event::Finished);
    Ok(())
}

/// Logs the progress, and records the current clock correction.
fn report_progress(context: &Context, observers: &Observers) {
    let time_us = context.get_time_us();
    let age = observers.get_slot_time_us(Level::Full).map_or(String::new(), |slot_time_us| {
        format!(", the last full block's slot was {:.1} s ago", convert_to_seconds(time_us - slot_time_us))
    });
    tracing::info!("{:.0} of {} s{age}", convert_to_seconds(time_us), context.plan.scenario.duration_s);
    if let Some(clock::Sample { offset_us, round_trip_us }) = context.clock.get_sample() {
        context.recorder.record(Event::Clock { offset_us, round_trip_us });
    }
}
