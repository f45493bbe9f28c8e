//! The long verification runs. The exit status is 1 if one finds a violation.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tiercert_sim::model::Bounds;

/// Verifies the tiercert protocol.
#[derive(Parser)]
struct Arguments {
    /// The number of worker threads.
    #[arg(long, global = true, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Visit every state of the voting and restart rules at n = 4, within the given bounds.
    Model(Bounds),
}

fn check_model(bounds: Bounds, thread_count: usize) -> bool {
    let outcome = bounds.check(thread_count);
    println!("{} distinct states", outcome.state_count);
    match &outcome.counterexample {
        Some((property, actions)) => println!("{property} is violated by:\n  {}", actions.join("\n  ")),
        None => println!("no violation"),
    }
    outcome.counterexample.is_none()
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed = match arguments.command {
        Command::Model(bounds) => check_model(bounds, arguments.threads.into()),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
