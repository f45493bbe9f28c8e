//! Runs a scenario at several sizes, in several modes and with several seeds, under one calibration.
//!
//! A run is finished once its directory has results, so a repeated sweep skips it. A run that fails leaves a
//! failure record for the report, and is tried again by the next sweep unless it broke a promise. On several hosts,
//! only host 0 has results and state.

mod plan;

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tiercert_report::{RunSet, get_mode_name, has_results, read_run, write_file};
use tiercert_types::Hash;
use tracing::{info, warn};

use crate::{
    error::InputError,
    output_directory::OutputDirectory,
    run::{
        RunOptions, RunOutcome, Session, SessionOptions, describe_error, run_scenario, system::read_hardware,
    },
    run_set::{find_violation, read_run_set},
    scenario::Scenario,
};
pub use plan::SweepRequest;

const MAX_STATE_BYTES: u64 = 4 << 20;
const RUNS_DIRECTORY: &str = "runs";
const STATE_FILE: &str = "sweep.json";

pub struct SweepOptions<'a> {
    pub output_directory: &'a Path,
    /// Where the validators' files are kept during a run. `None` selects the run's own directory.
    pub data_directory: Option<&'a Path>,
}

/// What all runs in one output directory share.
#[derive(Serialize, Deserialize)]
struct State {
    share_width: usize,
    executable_hash: Hash,
    /// The scenario without the keys that the sweep varies.
    scenario: Value,
}

/// Runs whatever `request` lists and the output directory of host 0 lacks. On host 0 it returns all runs in that
/// directory, listed or not, and on the other hosts only the failures. The lock is for writing the report.
pub fn run_sweep(
    request: &SweepRequest,
    session_options: SessionOptions,
    options: &SweepOptions,
) -> anyhow::Result<(RunSet, OutputDirectory)> {
    let host_count = session_options.distribution.as_ref().map_or(1, |distribution| distribution.hosts.len());
    // All hosts must list the same runs, whatever their hardware.
    let mut scenarios = request.list_scenarios((host_count == 1).then(read_hardware).as_ref())?;
    let session = &mut Session::open(session_options, &scenarios)?;
    let mut prepare_sweep = || {
        let sweep_id = session.agree_on_maximum(rand::random::<u64>() as usize)? as u64;
        let lock = OutputDirectory::lock_shared(options.output_directory, sweep_id, || Ok(()))?;
        let share_width = agree_on_share_width(session, options, &scenarios[0])?;
        scenarios.iter_mut().for_each(|scenario| scenario.combine.share_width = Some(share_width));
        let finished_flags = agree_on_finished_runs(session, options, &scenarios)?;
        anyhow::Ok((lock, share_width, finished_flags))
    };
    let (lock, share_width, finished_flags) =
        prepare_sweep().inspect_err(|error| session.coordinator.report_failure(error))?;
    let mut run_set = RunSet::default();
    let pending = scenarios.iter().zip(finished_flags).filter(|(_, is_finished)| !is_finished);
    let pending = Vec::from_iter(pending.map(|(scenario, _)| scenario));
    let (run_count, finished_count, start_time) =
        (scenarios.len(), scenarios.len() - pending.len(), Instant::now());
    info!("{finished_count} of {run_count} runs are already finished; the share width is {share_width}");
    for (index, scenario) in pending.iter().enumerate() {
        let (validators, mode) = (scenario.validators, scenario.combine.mode);
        let run_s = match index {
            0 => scenario.warmup_s + scenario.duration_s,
            _ => start_time.elapsed().as_secs_f64() / index as f64,
        };
        info!(
            "run {} of {run_count}: {validators} validators, {} mode, seed {}; about {} min left",
            finished_count + index + 1,
            get_mode_name(mode),
            scenario.seed,
            (run_s * (pending.len() - index) as f64 / 60.0).ceil()
        );
        let directory = get_run_directory(options, scenario);
        let run_options = RunOptions {
            output_directory: &directory,
            data_directory: options.data_directory.unwrap_or(&directory),
            keeps_data: false,
        };
        match run_scenario(session, scenario, &run_options) {
            Ok(RunOutcome::History(_)) => {}
            Ok(RunOutcome::Summary(summary)) => {
                let p99 =
                    summary.latency_ms.full.p99.map_or("timeout".into(), |p99_ms| format!("{p99_ms:.0} ms"));
                info!(
                    "full p99 {p99}; {} of {} rounds timed out",
                    summary.rounds.timed_out, summary.rounds.scheduled
                );
            }
            Err(_) if session.is_interrupted() => {}
            Err(error) => {
                warn!("the run failed: {error:#}");
                let failure = describe_error(scenario, &error);
                failure.write(&directory)?;
                run_set.failures.push(failure);
            }
        }
        ensure!(!session.is_interrupted(), "interrupted; the same command resumes the sweep");
        if session.coordinator.is_broken() {
            break;
        }
    }
    if session.collects_histories() {
        run_set = read_run_set(&[options.output_directory.join(RUNS_DIRECTORY)], u64::MAX)?;
    }
    Ok((run_set, lock))
}

fn get_run_directory(options: &SweepOptions, scenario: &Scenario) -> PathBuf {
    let name =
        format!("{}-{:04}-seed{}", get_mode_name(scenario.combine.mode), scenario.validators, scenario.seed);
    options.output_directory.join(RUNS_DIRECTORY).join(name)
}

/// Returns for each of `scenarios` whether host 0 has its results, or a record of it with a violation, which a retry
/// would hide. It fails if those cannot be read, or if another host has either in the directory of a pending run.
fn agree_on_finished_runs(
    session: &mut Session,
    options: &SweepOptions,
    scenarios: &[Scenario],
) -> anyhow::Result<Vec<bool>> {
    let convert_error = |error: anyhow::Error| InputError(format!("{error:#}"));
    let (mut own_flags, is_collector) = (Vec::new(), session.collects_histories());
    for directory in scenarios.iter().map(|scenario| get_run_directory(options, scenario)) {
        let mut is_finished = has_results(&directory)?;
        if is_finished && is_collector {
            read_run(&directory).map_err(convert_error)?;
        } else if is_collector && let Some(violation) = find_violation(&directory).map_err(convert_error)? {
            warn!(
                "the failed run in {} is not retried, since it broke {}",
                directory.display(),
                violation.promise
            );
            is_finished = true;
        }
        own_flags.push(is_finished);
    }
    let flags =
        session.agree_on_flags(&Vec::from_iter(own_flags.iter().map(|&flag| flag && is_collector)))?;
    ensure!(
        own_flags.iter().zip(&flags).all(|(&is_own, &is_finished)| is_finished || !is_own),
        InputError(format!(
            "{} holds a sweep with results that host 0 lacks: choose another --out",
            options.output_directory.display()
        ))
    );
    for (scenario, _) in
        scenarios.iter().zip(&flags).filter(|(_, is_finished)| !is_collector && !**is_finished)
    {
        let directory = get_run_directory(options, scenario);
        if let Some(violation) = find_violation(&directory).map_err(convert_error)? {
            bail!(InputError(format!(
                "the failed run in {} broke {} ({}): copy its history to that run's directory on host 0",
                directory.display(),
                violation.promise,
                violation.message
            )));
        }
    }
    session.wait_for_hosts()?;
    Ok(flags)
}

/// Returns the share width of the sweep in the output directory of host 0. A new sweep is calibrated first.
fn agree_on_share_width(
    session: &mut Session,
    options: &SweepOptions,
    scenario: &Scenario,
) -> anyhow::Result<usize> {
    let path = options.output_directory.join(STATE_FILE);
    let (executable_hash, mut common) = (session.build.executable_sha256, json!(scenario));
    for key in ["/validators", "/seed", "/combine/mode", "/parameters/combine_mode"] {
        common.pointer_mut(key).map(Value::take);
    }
    let has_state = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    let state = has_state.then(|| read_state(options, &common, executable_hash)).transpose()?;
    // Every host refuses the directory of another sweep, but only the calibration of host 0 counts.
    let state = state.filter(|_| session.collects_histories());
    if let stored_width @ 1.. = session.agree_on_maximum(state.map_or(0, |state| state.share_width))? {
        return Ok(stored_width);
    }
    let share_width = session.select_share_width(scenario);
    let share_width = session.agree_on_maximum(share_width)?;
    if session.collects_histories() {
        let state = State { share_width, executable_hash, scenario: common };
        write_file(options.output_directory, STATE_FILE, serde_json::to_string_pretty(&state)? + "\n")?;
    }
    Ok(share_width)
}

/// Fails if the stored scenario is not `common`.
fn read_state(options: &SweepOptions, common: &Value, executable_hash: Hash) -> anyhow::Result<State> {
    let path = options.output_directory.join(STATE_FILE);
    let state: State = serde_json::from_str(&tiercert_config::read_text(&path, MAX_STATE_BYTES)?)
        .map_err(|error| InputError(format!("cannot read {}: {error}", path.display())))?;
    if let Some((key, _)) =
        common.as_object().into_iter().flatten().find(|(key, value)| state.scenario[key] != **value)
    {
        bail!(InputError(format!(
            "{} holds a sweep whose scenario differs in `{key}`: repeat its options, or choose another --out",
            options.output_directory.display()
        )));
    }
    if state.executable_hash != executable_hash {
        warn!("this sweep was started by another build of tiercert, whose finished runs are kept");
    }
    Ok(state)
}
