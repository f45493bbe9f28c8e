//! `bench`: runs scenarios, and judges their histories.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::{Args, Subcommand};
use tiercert_bench::{
    InputError, Recording, RunOptions, RunOutcome, Session, audit_run, check_promises, format_summary,
    history::DEFAULT_MAX_HISTORY_MIB, list_unverified_promises, run_dkg, run_scenario, scenario::Scenario,
    write_summary,
};
use tiercert_report::results::Summary;
use tracing::info;

use crate::{
    exit::BadInput,
    output::{print_json, print_line},
    report::{ReportArguments, SweepArguments, run_report, run_sweep},
    session::SessionArguments,
};

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Run one scenario on real validator processes. Exits with 1 if a promise or an [expect] limit is broken.
    Run(RunArguments),
    /// Time `dkg` among the validators of a scenario, and start its chain. Those that a fault halts from the start are absent.
    Dkg(ScenarioArguments),
    /// Run a scenario at each size and in each mode, and write the report. The same command resumes it.
    Sweep(SweepArguments),
    /// Write the report for any set of finished runs.
    Report(ReportArguments),
    /// Join the histories of a run's hosts, and write its results.
    Merge {
        #[command(flatten)]
        histories: Histories,
        /// The directory for the results. Earlier ones move to replaced-run-N in it.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Accept that a host has no history. Its clients' rounds and transactions then count as timeouts, and an
        /// unverified promise does not fail the command.
        #[arg(long)]
        allow_missing_hosts: bool,
    },
    /// Check recorded histories against the promises P1 to P5.
    Check(Histories),
    /// Read the disks that a run with --keep-data left on this machine, and add the findings to its history.
    Audit {
        /// The --out directory of the run.
        directory: PathBuf,
    },
}

#[derive(Args)]
pub struct Histories {
    /// History files, or directories to search for them.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Refuse histories that are larger than this in all, uncompressed. Judging them takes up to five times that memory.
    #[arg(long, value_name = "MIB", default_value_t = DEFAULT_MAX_HISTORY_MIB)]
    max_history_mib: u64,
    /// Print JSON instead of text.
    #[arg(long)]
    json: bool,
}

impl Histories {
    fn read_recording(&self) -> anyhow::Result<Recording> {
        Recording::read(&self.paths, self.max_history_mib).map_err(BadInput::wrap)
    }
}

#[derive(Args)]
pub struct ScenarioArguments {
    /// The scenario, a TOML file.
    scenario: PathBuf,
    /// The directory for the history and the results. Those of an earlier run move to replaced-run-N in it.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Override a key of the scenario, as in validators=500, combine.mode=serial or faults.0.at_s=10.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Where to store the validators' blocks during the run [default: the --out directory].
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Keep the validators' data and logs after the run.
    #[arg(long)]
    keep_data: bool,
    #[command(flatten)]
    session: SessionArguments,
}

impl ScenarioArguments {
    fn open_session(
        &self,
        start_time_ms: Option<u64>,
    ) -> anyhow::Result<(Session, Scenario, RunOptions<'_>)> {
        let scenario = Scenario::read(&self.scenario, &self.overrides).map_err(BadInput::wrap)?;
        let session =
            Session::open(self.session.build_options(start_time_ms)?, std::slice::from_ref(&scenario))?;
        let options = RunOptions {
            output_directory: &self.out,
            data_directory: self.data_dir.as_ref().unwrap_or(&self.out),
            keeps_data: self.keep_data,
        };
        Ok((session, scenario, options))
    }
}

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    common: ScenarioArguments,
    /// Start the warm-up at this time, in Unix seconds or as 2030-01-31T12:00:00Z. The hosts then run independently,
    /// so that any may restart, and `bench merge` joins their histories.
    #[arg(long, value_name = "TIME", requires = "hosts", value_parser = parse_time_ms)]
    start_at: Option<u64>,
    /// Print summary.json instead of text.
    #[arg(long)]
    json: bool,
}

fn parse_time_ms(text: &str) -> anyhow::Result<u64> {
    let seconds = match text.parse::<f64>() {
        Ok(seconds) => seconds,
        Err(_) => humantime::parse_rfc3339(text)?.duration_since(std::time::UNIX_EPOCH)?.as_secs_f64(),
    };
    ensure!((0.0..1e10).contains(&seconds), "a Unix time must be in seconds");
    Ok((seconds * 1e3).round() as u64)
}

pub fn run_bench(command: BenchCommand) -> anyhow::Result<()> {
    let result = match command {
        BenchCommand::Run(arguments) => run_once(arguments),
        BenchCommand::Dkg(arguments) => {
            arguments.open_session(None).and_then(|(mut session, scenario, options)| {
                print_json(&run_dkg(&mut session, &scenario, &options)?)
            })
        }
        BenchCommand::Sweep(arguments) => run_sweep(arguments),
        BenchCommand::Report(arguments) => run_report(arguments),
        BenchCommand::Merge { histories, out, allow_missing_hosts } => {
            merge_histories(&histories, &out, allow_missing_hosts)
        }
        BenchCommand::Check(histories) => check_histories(&histories),
        BenchCommand::Audit { directory } => audit_run(&directory).and_then(|count| {
            print_line(format_args!("audited {count} disks; `bench check` judges the findings"))
        }),
    };
    result.map_err(|error| if error.is::<InputError>() { BadInput::wrap(error) } else { error })
}

fn run_once(arguments: RunArguments) -> anyhow::Result<()> {
    let (mut session, scenario, options) = arguments.common.open_session(arguments.start_at)?;
    let history_path = match run_scenario(&mut session, &scenario, &options)? {
        RunOutcome::Summary(summary) => return report_results(&summary, arguments.json, false),
        RunOutcome::History(path) => path,
    };
    match arguments.start_at {
        Some(_) => info!("collect the history files of all hosts, and pass them to `tiercert bench merge`"),
        None => info!("host 0 has this history, and writes the results"),
    }
    print_line(history_path.display())
}

fn merge_histories(
    histories: &Histories,
    output_directory: &Path,
    allows_missing_hosts: bool,
) -> anyhow::Result<()> {
    let recording = histories.read_recording()?;
    let missing_hosts = recording.list_missing_hosts();
    if !missing_hosts.is_empty() && !allows_missing_hosts {
        return Err(BadInput::wrap(anyhow::anyhow!(
            "found no history of hosts {missing_hosts:?}: add their files, or pass --allow-missing-hosts to count \
             their clients' rounds and transactions as timeouts"
        )));
    }
    report_results(&write_summary(&recording, output_directory)?, histories.json, !missing_hosts.is_empty())
}

fn report_results(summary: &Summary, json: bool, allows_unverified: bool) -> anyhow::Result<()> {
    let printed = if json { print_json(summary) } else { print_line(format_summary(summary)) };
    ensure!(summary.violations.is_empty(), "a promise is broken");
    ensure!(summary.expectations.iter().all(|expectation| expectation.is_met), "an [expect] limit is missed");
    ensure!(allows_unverified || summary.unverified.is_empty(), "a promise is unverified");
    printed
}

fn check_histories(histories: &Histories) -> anyhow::Result<()> {
    let recording = histories.read_recording()?;
    let (violations, unverified) = (check_promises(&recording), list_unverified_promises(&recording));
    let mut lines =
        Vec::from_iter(violations.iter().map(|entry| format!("{}: {}", entry.promise, entry.message)));
    lines
        .extend(unverified.iter().map(|entry| format!("{} is unverified: {}", entry.promise, entry.message)));
    let printed = match &lines[..] {
        _ if histories.json => {
            print_json(&serde_json::json!({ "violations": violations, "unverified": unverified }))
        }
        [] => print_line("no violation of P1 to P5"),
        _ => print_line(lines.join("\n")),
    };
    ensure!(violations.is_empty(), "a promise is broken");
    ensure!(unverified.is_empty(), "a promise is unverified");
    printed
}
