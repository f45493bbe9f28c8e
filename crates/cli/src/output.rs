//! Results go to standard output through this module, and logs to standard error through `tracing`.
//!
//! `println!` panics on a closed pipe. These functions return [`OutputClosed`], which ends the command quietly.

mod log_queue;

use std::{fmt::Display, io};

use anyhow::Context;
use serde::Serialize;
use tracing::{level_filters::LevelFilter, metadata::ParseLevelFilterError};

use crate::stdio::write_stdout;

pub use log_queue::run_with_log_queue;

/// The reader of standard output has exited, as `head` does.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Writes `line` and a newline to standard output, and flushes it.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match write_stdout(&format!("{line}\n")) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Writes `value` to standard output as one line of JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// An empty `text` selects the default, because a Compose file or a chart passes on an unset variable that way.
pub fn parse_log_level(text: &str) -> Result<LevelFilter, ParseLevelFilterError> {
    if text.is_empty() { Ok(LevelFilter::INFO) } else { text.parse() }
}

pub fn initialize_logging(level: LevelFilter) {
    tracing_subscriber::fmt()
        .with_writer(|| log_queue::LogSink)
        .with_max_level(level)
        .with_target(false)
        .log_internal_errors(false)
        .init();
}
