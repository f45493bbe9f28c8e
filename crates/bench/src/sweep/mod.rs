//! Runs a scenario at several sizes, in several modes and with several seeds, under one calibration.
//!
//! A run is finished once its directory has results, so a repeated sweep skips it. A run that fails leaves a
//! failure record for the report, and is tried again by the next sweep. On several hosts, only host 0 has results and state.

mod plan;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tiercert_report::{Failure, RunSet, get_mode_name, read_run, results::Summary, write_run};
use tiercert_types::Hash;
use tracing::{info, warn};

use crate::{
    analysis::summarize,
    error::InputError,
    recording::Recording,
    run::{RunOptions, Session, SessionOptions, run_scenario, system::read_hardware},
    scenario::Scenario,
};
pub use plan::SweepRequest;

const MAX_STATE_BYTES: u64 = 4 << 20;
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
    /// The serial cost of a share of width 1 on host 0. `None` in a sweep of version 0.2.0 or earlier.
    point_cost_ms: Option<f64>,
    executable_hash: Hash,
    /// The scenario without the keys that the sweep varies.
    scenario: Value,
}

/// Runs whatever `request` lists and the output directory of host 0 lacks. Returns the results of all listed runs
/// on host 0, and only the failures on the other hosts.
pub fn run_sweep(
    request: &SweepRequest,
    session_options: SessionOptions,
    options: &SweepOptions,
) -> anyhow::Result<RunSet> {
    let host_count = session_options.distribution.as_ref().map_or(1, |distribution| distribution.hosts.len());
    // All hosts must list the same runs, whatever their hardware.
    let mut scenarios = request.list_scenarios((host_count == 1).then(read_hardware).as_ref())?;
    let session = &mut Session::open(session_options, &scenarios)?;
    let is_collector = session.collects_histories();
    let mut prepare_sweep = || {
        let lock = is_collector.then(|| lock_directory(options.output_directory)).transpose()?;
        let share_width = agree_on_share_width(session, options, &scenarios[0])?;
        scenarios.iter_mut().for_each(|scenario| scenario.combine.share_width = Some(share_width));
        let read_results =
            |scenario| is_collector.then(|| read_run(&get_run_directory(options, scenario)).ok())?;
        let results = Vec::from_iter(scenarios.iter().map(read_results));
        let finished_flags = session.agree_on_flags(&Vec::from_iter(results.iter().map(Option::is_some)))?;
        anyhow::Ok((lock, share_width, results, finished_flags))
    };
    let (_lock, share_width, results, finished_flags) =
        prepare_sweep().inspect_err(|error| session.coordinator.report_failure(error))?;
    let mut run_set = RunSet { runs: results.into_iter().flatten().collect(), failures: Vec::new() };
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
        match run_point(session, scenario, options) {
            Ok(None) => {}
            Ok(Some(summary)) => {
                let p99 =
                    summary.latency_ms.full.p99.map_or("timeout".into(), |p99_ms| format!("{p99_ms:.0} ms"));
                info!(
                    "full p99 {p99}; {} of {} rounds timed out",
                    summary.rounds.timed_out, summary.rounds.scheduled
                );
                run_set.runs.push(summary);
            }
            Err(_) if session.is_interrupted() => {}
            Err(error) => {
                warn!("the run failed: {error:#}");
                let failure =
                    Failure { name: scenario.name.clone(), validators, mode, message: format!("{error:#}") };
                failure.write(&get_run_directory(options, scenario))?;
                run_set.failures.push(failure);
            }
        }
        ensure!(!session.is_interrupted(), "interrupted; the same command resumes the sweep");
        if session.coordinator.is_broken() {
            break;
        }
    }
    Ok(run_set)
}

fn get_run_directory(options: &SweepOptions, scenario: &Scenario) -> PathBuf {
    let name =
        format!("{}-{:04}-seed{}", get_mode_name(scenario.combine.mode), scenario.validators, scenario.seed);
    options.output_directory.join("runs").join(name)
}

/// Returns the results on host 0, and `None` on the other hosts.
fn run_point(
    session: &mut Session,
    scenario: &Scenario,
    options: &SweepOptions,
) -> anyhow::Result<Option<Summary>> {
    let directory = get_run_directory(options, scenario);
    // The run itself reports a directory that cannot be written, and tells the other hosts.
    let _ = fs::remove_dir_all(&directory);
    let run_options = RunOptions {
        output_directory: &directory,
        data_directory: options.data_directory.unwrap_or(&directory),
        keeps_data: false,
    };
    let history_paths = run_scenario(session, scenario, &run_options)?;
    if !session.collects_histories() {
        return Ok(None);
    }
    write_run(&directory, &summarize(&Recording::read(&history_paths, u64::MAX)?))?;
    // The files round the latencies. Reading them back makes a resumed sweep report the same figures.
    read_run(&directory).map(Some)
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot create {}", directory.display()))?;
    file.try_lock()
        .with_context(|| format!("cannot lock {}: is another sweep using it?", directory.display()))?;
    Ok(file)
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
    let has_state = session.collects_histories() && path.exists();
    let state = has_state.then(|| read_state(options, &common, executable_hash)).transpose()?;
    session.point_cost_ms = state.as_ref().and_then(|state| state.point_cost_ms);
    if let stored_width @ 1.. = session.agree_on_maximum(state.map_or(0, |state| state.share_width))? {
        return Ok(stored_width);
    }
    let share_width = session.select_share_width(scenario);
    let share_width = session.agree_on_maximum(share_width)?;
    if session.collects_histories() {
        let state =
            State { share_width, point_cost_ms: session.point_cost_ms, executable_hash, scenario: common };
        let content = serde_json::to_string_pretty(&state)? + "\n";
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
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
