//! `bench sweep` and `bench report`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::{Args, value_parser};
use serde::{Deserialize, de::value::StrDeserializer};
use tiercert_bench::{
    OutputDirectory,
    history::DEFAULT_MAX_HISTORY_MIB,
    read_run_set,
    sweep::{self, SweepOptions, SweepRequest},
};
use tiercert_report::{Criteria, RunSet, has_results, write_report};
use tiercert_types::development::CombineMode;

use crate::{
    exit::BadInput,
    output::{print_json, print_line},
    session::SessionArguments,
};

#[derive(Args)]
struct VerdictArguments {
    /// The directory for report.html, with its CSV, JSON and SVG files.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The p99 time to the full certificate that the doubled validator set must meet.
    #[arg(long, default_value_t = 1000.0, value_name = "MS", value_parser = parse_target)]
    target_p99_ms: f64,
    /// The size of the validator set today. The verdict is on twice as many.
    #[arg(long, default_value_t = 500, value_name = "N", value_parser = value_parser!(u16).range(2..=2000))]
    current_validators: u16,
    /// Print the verdict as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct ReportArguments {
    /// Directories to search for runs. A run needs only its summary.json and rounds.csv.
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// Refuse a run whose histories need judging, as those of a failed run do, and are larger than this, uncompressed.
    #[arg(long, value_name = "MIB", default_value_t = DEFAULT_MAX_HISTORY_MIB)]
    max_history_mib: u64,
    #[command(flatten)]
    verdict: VerdictArguments,
}

#[derive(Args)]
pub struct SweepArguments {
    /// The scenario, a TOML file [default: a built-in copy of scenarios/zaredo.toml].
    scenario: Option<PathBuf>,
    #[command(flatten)]
    verdict: VerdictArguments,
    /// Validator counts [default: those of 10,50,100,250,500,750,1000 that fit this machine, or all with --hosts].
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u16).range(4..=4000))]
    sizes: Vec<u16>,
    /// Combine modes [default: batch,individual,serial].
    #[arg(long, value_name = "MODE,...", value_delimiter = ',', value_parser = parse_mode)]
    modes: Vec<CombineMode>,
    /// Runs for each size and mode, each with another seed [default: 3, or 1 with --quick].
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=100))]
    repeats: Option<u64>,
    /// Four sizes and 8 s a run. It shows the curve, but has too few rounds for a verdict.
    #[arg(long)]
    quick: bool,
    /// Override a key of the scenario, as in duration_s=60.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Where to store the validators' blocks during a run [default: the --out directory].
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    session: SessionArguments,
}

fn parse_target(text: &str) -> Result<f64, &'static str> {
    let target_ms = text.parse().ok().filter(|target_ms| (1.0..=600_000.0).contains(target_ms));
    target_ms.ok_or("expected a number of milliseconds from 1 to 600000")
}

fn parse_mode(text: &str) -> Result<CombineMode, serde::de::value::Error> {
    CombineMode::deserialize(StrDeserializer::new(text))
}

pub fn run_sweep(arguments: SweepArguments) -> anyhow::Result<()> {
    check_output_directory(&arguments.verdict.out)?;
    let request = SweepRequest {
        scenario_path: arguments.scenario,
        overrides: arguments.overrides,
        sizes: arguments.sizes.into_iter().map(usize::from).collect(),
        modes: arguments.modes,
        repeat_count: arguments.repeats,
        is_quick: arguments.quick,
        current_validators: Some(arguments.verdict.current_validators.into()),
    };
    let options = SweepOptions {
        output_directory: &arguments.verdict.out,
        data_directory: arguments.data_dir.as_deref(),
    };
    let (run_set, _lock) = sweep::run_sweep(&request, arguments.session.build_options(None)?, &options)?;
    let published = match arguments.session.is_first_host() {
        true => publish_report(&run_set, &arguments.verdict),
        false => Ok(()),
    };
    if let Some(failure) = run_set.failures.first() {
        if let Some(violation) = run_set.failures.iter().flat_map(|failure| &failure.violations).next() {
            anyhow::bail!(
                "a promise is broken in a failed run: {}: {}",
                violation.promise,
                violation.message
            );
        }
        let failure_count = run_set.failures.len();
        anyhow::bail!(
            "{failure_count} runs failed, and a sweep that lists them retries them. The first: {}",
            failure.message
        );
    }
    published
}

pub fn run_report(arguments: ReportArguments) -> anyhow::Result<()> {
    let run_set = read_run_set(&arguments.directories, arguments.max_history_mib).map_err(BadInput::wrap)?;
    let _lock = OutputDirectory::lock(&arguments.verdict.out)?;
    check_output_directory(&arguments.verdict.out)?;
    publish_report(&run_set, &arguments.verdict)
}

/// Refuses the directory of a run, whose page has the same name as that of a report.
fn check_output_directory(directory: &Path) -> anyhow::Result<()> {
    ensure!(
        !has_results(directory)?,
        BadInput::wrap(anyhow::anyhow!(
            "{} holds a run, whose report.html the report would replace: choose another --out",
            directory.display()
        ))
    );
    Ok(())
}

fn publish_report(run_set: &RunSet, arguments: &VerdictArguments) -> anyhow::Result<()> {
    let (current_validators, target_p99_ms) = (arguments.current_validators.into(), arguments.target_p99_ms);
    let verdict = write_report(&arguments.out, run_set, Criteria { current_validators, target_p99_ms })?;
    let printed = match arguments.json {
        true => print_json(&verdict),
        false => {
            print_line(format_args!("{verdict}\nReport: {}", arguments.out.join("report.html").display()))
        }
    };
    ensure!(
        run_set.runs.iter().all(|run| run.violations.is_empty())
            && run_set.failures.iter().all(|failure| failure.violations.is_empty()),
        "a promise is broken"
    );
    printed
}
