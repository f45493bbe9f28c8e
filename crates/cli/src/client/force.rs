//! `epoch force report`, `propose` and `approve`: the forced handover. The running validator does all checks.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::bail;
use clap::{Args, Subcommand};
use tiercert_config::{NodeConfig, read_json, replace_json};
use tiercert_node::control::{ForceRequest, Reply, Request, send_request};
use tiercert_types::{ForceReport, ForceStatement, ForceSummary, ValidatorIndex};

use super::arguments::ApproveArguments;
use crate::{
    exit::BadInput,
    output::{print_json, print_line},
};

/// The validator checks two signatures for each report, and syncs its log.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
const ASSUMPTIONS: &str = "\
A forced handover forks the chain unless all of this holds:
  - At least f+1 reporters are correct, and their vote logs hold every vote that they have sent.
  - None of those is later rolled back to before its report without detecting it.
  - An operator that loses or restores its log after an approval approves no other statement for that epoch.
  - At most f validators are Byzantine or have had a rollback that they did not detect.";

#[derive(Subcommand)]
pub enum ForceCommand {
    /// Stop this validator's votes for the rest of the halted epoch, and write its signed report. That cannot be undone.
    #[command(after_help = ASSUMPTIONS)]
    Report(ReportArguments),
    /// Check the reports of at least t validators, and write the statement that their operators approve.
    #[command(after_help = ASSUMPTIONS)]
    Propose(ProposeArguments),
    /// Choose a statement, in place of any earlier one. Once t operators have chosen the same, it is binding and ends the epoch.
    #[command(after_help = ASSUMPTIONS)]
    Approve(ApproveArguments),
}

#[derive(Args)]
pub struct ReportArguments {
    /// The config.toml of the running validator.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file that receives the report.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct ProposeArguments {
    /// The files from `epoch force report`.
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// The config.toml of any running validator.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file that receives the statement.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(command: ForceCommand) -> anyhow::Result<()> {
    match command {
        ForceCommand::Report(arguments) => write_report(&arguments),
        ForceCommand::Propose(arguments) => propose_statement(&arguments),
        ForceCommand::Approve(arguments) => approve_statement(&arguments),
    }
}

fn call_validator(config_path: &Path, request: ForceRequest) -> anyhow::Result<Reply> {
    let config = NodeConfig::read(config_path)?;
    send_request(&config.data_dir, &Request::Force(request), RESPONSE_TIMEOUT)?.map_err(anyhow::Error::msg)
}

fn request_summary(config_path: &Path, request: ForceRequest) -> anyhow::Result<ForceSummary> {
    match call_validator(config_path, request)? {
        Reply::Summary(summary) => Ok(summary),
        reply => bail!("the validator's reply is {reply:?}, expected a summary"),
    }
}

/// Fails if `path` holds anything but what this command writes, such as a key.
fn check_output<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<()> {
    if path.exists() && read_json::<T>(path).is_err() {
        return Err(BadInput::wrap(anyhow::anyhow!("{} exists and has other content", path.display())));
    }
    Ok(())
}

fn write_report(ReportArguments { config, out }: &ReportArguments) -> anyhow::Result<()> {
    check_output::<ForceReport>(out)?;
    let report = match call_validator(config, ForceRequest::Report)? {
        Reply::Report(report) => report,
        reply => bail!("the validator's reply is {reply:?}, expected a report"),
    };
    replace_json(out, &report)?;
    let block = report.branch.as_ref().map_or("no block of this epoch".into(), |branch| {
        format!("the block at height {}", branch.header.height)
    });
    print_line(format_args!(
        "Validator {} has stopped voting in epoch {}. It reports {block}, and a vote log that is {}.\n\
         Keep it running, and send {} to the operator who proposes the statement.",
        report.validator,
        report.epoch,
        if report.has_current_log { "current" } else { "not current" },
        out.display()
    ))
}

fn propose_statement(arguments: &ProposeArguments) -> anyhow::Result<()> {
    check_output::<ForceStatement>(&arguments.out)?;
    let reports = arguments.reports.iter().map(|path| read_json(path)).collect::<Result<_, _>>()?;
    let statement = ForceStatement { reports };
    let summary = request_summary(&arguments.config, ForceRequest::Check(statement.clone()))?;
    replace_json(&arguments.out, &statement)?;
    let next_step = format!(
        "The chain resumes once {} reporters run: tiercert epoch force approve {} --config config.toml",
        summary.threshold,
        arguments.out.display()
    );
    print_summary(&summary, &next_step, arguments.json)
}

fn approve_statement(arguments: &ApproveArguments) -> anyhow::Result<()> {
    let statement = read_json(&arguments.file)?;
    let (request, next_step) = match arguments.dry_run {
        true => (
            ForceRequest::Check(statement),
            "Compare the block's hash with the other operators before you approve.",
        ),
        false => (
            ForceRequest::Approve(statement),
            "The validator has stored the approval. It votes for the block once t operators have approved the same.",
        ),
    };
    print_summary(&request_summary(&arguments.config, request)?, next_step, arguments.json)
}

fn format_validators(indices: &[ValidatorIndex]) -> String {
    match indices {
        [] => "0".into(),
        _ => format!("{}, validators {indices:?}", indices.len()),
    }
}

fn print_summary(summary: &ForceSummary, next_step: &str, json: bool) -> anyhow::Result<()> {
    let ForceSummary { epoch, height, block_hash, fault_bound, .. } = *summary;
    let tolerated_count = summary.current.len() - (fault_bound + 1);
    if tolerated_count < fault_bound {
        tracing::warn!(
            "fewer than 2f+1 = {} logs are current, so this is safe only if at most {tolerated_count} of those reporters \
             are Byzantine or have had a rollback",
            2 * fault_bound + 1
        );
    }
    if json {
        return print_json(summary);
    }
    print_line(format_args!(
        "The statement ends epoch {epoch} at height {height}, with the block {block_hash}.\n\
         {}\n\
         Current logs: {} (at least f+1 = {} must be correct)\n\
         Other reports: {}\n\
         No report: {}\n\
         {ASSUMPTIONS}\n\
         {next_step}",
        match summary.completes_change {
            true => "That block completes a change, so its validators take over. Lost logs stay lost.",
            false =>
                "The next epoch has the same validators and keys. A change in progress must be proposed again.",
        },
        format_validators(&summary.current),
        fault_bound + 1,
        format_validators(&summary.not_current),
        format_validators(&summary.absent),
    ))
}
