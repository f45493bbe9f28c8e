//! The `tiercert` command. Each module holds one group of commands, and starts the runtime that it needs.

// Temporary, until the first command uses each helper.
#![allow(dead_code)]

mod exit;
mod output;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing::level_filters::LevelFilter;

/// A BFT validator cluster whose blocks get a preliminary, a full and a saved certificate.
#[derive(Parser)]
#[command(name = "tiercert", version)]
struct Arguments {
    /// The most verbose level logged to standard error: off, error, warn, info, debug or trace.
    #[arg(long, global = true, env = "TIERCERT_LOG", default_value = "info", value_name = "LEVEL")]
    #[arg(display_order = 1000)]
    log_level: LevelFilter,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print the version.
    #[command(hide = true)]
    Version,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    output::initialize_logging(arguments.log_level);
    exit::report_result(match arguments.command {
        Command::Version => output::print_line(env!("CARGO_PKG_VERSION")),
    })
}
