//! Runs a scenario at several sizes, in several modes and with several seeds, under one calibration.
//!
//! A run is finished once its directory has results, so a repeated sweep skips it. A run that fails leaves a
//! failure record for the report, and is tried again by the next sweep.

mod plan;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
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
    run::{RunOptions, calibrate_shares, emulation::prepare_process, run_scenario, system::read_hardware},
    scenario::Scenario,
};
pub use plan::SweepRequest;

const MAX_STATE_BYTES: u64 = 4 << 20;
const STATE_FILE: &str = "sweep.json";

pub struct SweepOptions<'a> {
    /// The `tiercert` binary, which runs the validators.
    pub executable: &'a Path,
    pub output_directory: &'a Path,
    /// Where the validators' files are kept during a run. `None` selects the run's own directory.
    pub data_directory: Option<&'a Path>,
    pub is_interrupted: &'a AtomicBool,
}

/// What all runs in one output directory share.
#[derive(Serialize, Deserialize)]
struct State {
    share_width: usize,
    executable_hash: Hash,
    /// The scenario without the keys that the sweep varies.
    scenario: Value,
}

/// Runs whatever `request` lists and the output directory lacks, and returns the results of all listed runs.
pub fn run_sweep(request: &SweepRequest, options: &SweepOptions) -> anyhow::Result<RunSet> {
    let mut scenarios = request.list_scenarios(&read_hardware())?;
    prepare_process(&scenarios[0])?;
    let _lock = lock_directory(options.output_directory)?;
    let share_width = open_state(options, &scenarios[0])?;
    scenarios.iter_mut().for_each(|scenario| scenario.combine.share_width = Some(share_width));

    let (mut run_set, mut pending) = (RunSet::default(), Vec::new());
    for scenario in &scenarios {
        match read_run(&get_run_directory(options, scenario)) {
            Ok(summary) => run_set.runs.push(summary),
            Err(_) => pending.push(scenario),
        }
    }
    let (run_count, finished_count, start_time) = (scenarios.len(), run_set.runs.len(), Instant::now());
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
        match run_point(scenario, options) {
            Ok(summary) => {
                let p99 =
                    summary.latency_ms.full.p99.map_or("timeout".into(), |p99_ms| format!("{p99_ms:.0} ms"));
                info!(
                    "full p99 {p99}; {} of {} rounds timed out",
                    summary.rounds.timed_out, summary.rounds.scheduled
                );
                run_set.runs.push(summary);
            }
            Err(_) if options.is_interrupted.load(Ordering::Relaxed) => {}
            Err(error) => {
                warn!("the run failed: {error:#}");
                let failure =
                    Failure { name: scenario.name.clone(), validators, mode, message: format!("{error:#}") };
                failure.write(&get_run_directory(options, scenario))?;
                run_set.failures.push(failure);
            }
        }
        ensure!(
            !options.is_interrupted.load(Ordering::Relaxed),
            "interrupted; the same command resumes the sweep"
        );
    }
    Ok(run_set)
}

fn get_run_directory(options: &SweepOptions, scenario: &Scenario) -> PathBuf {
    let name =
        format!("{}-{:04}-seed{}", get_mode_name(scenario.combine.mode), scenario.validators, scenario.seed);
    options.output_directory.join("runs").join(name)
}

fn run_point(scenario: &Scenario, options: &SweepOptions) -> anyhow::Result<Summary> {
    let directory = get_run_directory(options, scenario);
    if directory.exists() {
        fs::remove_dir_all(&directory).with_context(|| format!("cannot delete {}", directory.display()))?;
    }
    let run_options = RunOptions {
        executable: options.executable,
        output_directory: &directory,
        data_directory: options.data_directory.unwrap_or(&directory),
        keeps_data: false,
        distribution: None,
        is_interrupted: options.is_interrupted,
    };
    let history_path = run_scenario(scenario, &run_options)?;
    write_run(&directory, &summarize(&Recording::read(&[history_path], u64::MAX)?))?;
    // The files round the latencies. Reading them back makes a resumed sweep report the same figures.
    read_run(&directory)
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot create {}", directory.display()))?;
    file.try_lock()
        .with_context(|| format!("cannot lock {}: is another sweep using it?", directory.display()))?;
    Ok(file)
}

/// Returns the share width of the sweep in the output directory. A new sweep is calibrated first.
fn open_state(options: &SweepOptions, scenario: &Scenario) -> anyhow::Result<usize> {
    let path = options.output_directory.join(STATE_FILE);
    let executable_hash =
        Hash::compute(&[&fs::read(options.executable).context("cannot read the executable")?]);
    let mut common = json!(scenario);
    for key in ["/validators", "/seed", "/combine/mode", "/parameters/combine_mode"] {
        common.pointer_mut(key).map(Value::take);
    }
    if !path.exists() {
        let state = State { share_width: calibrate_shares(scenario).0, executable_hash, scenario: common };
        let content = serde_json::to_string_pretty(&state)? + "\n";
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
        return Ok(state.share_width);
    }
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
    Ok(state.share_width)
}
