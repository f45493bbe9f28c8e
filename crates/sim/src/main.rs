//! The long verification runs. The exit status is 1 if one finds a violation.

use std::{process::ExitCode, time::Instant};

use clap::{Parser, Subcommand};
use tiercert_sim::{
    SECOND,
    campaign::{Options, run_seeds},
    model::Bounds,
};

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
    /// Simulate the protocol code under the random faults of each seed.
    Seeds {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// Start no further seed after this many have failed.
        #[arg(long, default_value_t = 10)]
        max_failures: usize,
        #[command(flatten)]
        options: Options,
    },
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

fn check_seeds(
    seeds: std::ops::Range<u64>,
    options: Options,
    thread_count: usize,
    max_failures: usize,
) -> bool {
    let start = Instant::now();
    let (summaries, failures) = run_seeds(seeds, options, thread_count, max_failures);
    for (seed, violation) in &failures {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} seeds passed and {} failed in {} s: {} blocks, {} simulated seconds, up to {} validators",
        summaries.len(),
        failures.len(),
        start.elapsed().as_secs(),
        summaries.iter().map(|summary| summary.block_count).sum::<usize>(),
        summaries.iter().map(|summary| summary.simulated_us).sum::<u64>() / SECOND,
        summaries.iter().map(|summary| summary.validator_count).max().unwrap_or(0),
    );
    failures.is_empty()
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed = match arguments.command {
        Command::Model(bounds) => check_model(bounds, arguments.threads.into()),
        Command::Seeds { first, count, max_failures, options } => {
            check_seeds(first..first.saturating_add(count), options, arguments.threads.into(), max_failures)
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
