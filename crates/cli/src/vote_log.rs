//! `mark-restored` and `mark-current`: what an operator knows of a vote log, and its validator cannot.

use std::path::PathBuf;

use clap::Args;

use crate::output::print_line;

#[derive(Args)]
pub struct MarkRestoredArguments {
    /// The config.toml of the stopped validator.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

#[derive(Args)]
pub struct MarkCurrentArguments {
    /// The config.toml of the stopped validator.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Accept a log without a vote, because this validator has never run on any other data directory.
    #[arg(long)]
    never_started: bool,
    /// Accept a log that `mark-restored` has marked or that replaced one, because it holds this validator's last vote.
    #[arg(long)]
    undo_mark_restored: bool,
}

pub fn run_mark_restored(arguments: MarkRestoredArguments) -> anyhow::Result<()> {
    tiercert_config::mark_log_restored(&arguments.config)?;
    print_line(
        "The validator votes again once t running peers have answered it.\n\
         It counts as faulty until its status shows the vote_log `confirmed`.",
    )
}

pub fn run_mark_current(arguments: MarkCurrentArguments) -> anyhow::Result<()> {
    let MarkCurrentArguments { config, never_started, undo_mark_restored } = arguments;
    let height = tiercert_config::mark_log_current(&config, never_started, undo_mark_restored)?;
    print_line(format_args!(
        "The vote log, with the blocks up to height {height}, counts as current.\n\
         Never start the directory that it was copied from."
    ))
}
