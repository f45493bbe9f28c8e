//! The long verification runs. The exit status is 1 if one finds a violation.

#![forbid(unsafe_code)]

use std::{process::ExitCode, time::Instant};

use clap::{Parser, Subcommand};
use tiercert_sim::{
    SECOND,
    campaign::{Options, run_seeds},
    comparison,
    model::{ChainModel, ConformanceModel, HandoverModel, Outcome, ScheduleModel, WindowModel, check_model},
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
    /// Visit every state of the voting and restart rules on whole chains at n = 4, within the given bounds.
    #[command(args_conflicts_with_subcommands = true)]
    Model {
        #[command(flatten)]
        chain_model: ChainModel,
        #[command(subcommand)]
        other_model: Option<OtherModel>,
    },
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
    /// Print the latency, the refusals and the cost of the data path under a fixed list of loads and faults.
    Compare(comparison::Options),
}

#[derive(Subcommand)]
enum OtherModel {
    /// Search any number of views, disk faults and restarts for two conflicting quorums in a view.
    Window(WindowModel),
    /// Visit every state of a regular or forced handover between two sets of validators, within the given bounds.
    Handover(HandoverModel),
    /// Compare every decision of the real voter with that of the models.
    Conformance(ConformanceModel),
    /// Search all choices of faulty proposers for too many views without a final block.
    Schedule(ScheduleModel),
}

fn print_outcome(outcome: Outcome) -> bool {
    println!("{} distinct states", outcome.state_count);
    match &outcome.counterexample {
        Some((property, actions)) => println!("{property} is violated by:\n  {}", actions.join("\n  ")),
        None => println!("no violation"),
    }
    if outcome.counterexample.is_some() {
        return false;
    }
    outcome.coverage_gaps.iter().for_each(|situation| println!("not reached: {situation}"));
    true
}

fn check_seeds(
    seeds: std::ops::Range<u64>,
    options: Options,
    thread_count: usize,
    max_failures: usize,
) -> bool {
    let start = Instant::now();
    let (summaries, failures) = run_seeds(seeds, options, thread_count, max_failures);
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

fn print_comparison(options: &comparison::Options, thread_count: usize) -> bool {
    let Some(table) = comparison::measure_cases(options, thread_count) else {
        eprintln!("no case has a name that contains one of {:?}", options.filters);
        return false;
    };
    print!("{}", table.text);
    !table.has_violation
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed = match arguments.command {
        Command::Model { chain_model, other_model } => print_outcome(match other_model {
            None => check_model(chain_model, arguments.threads.into()),
            Some(OtherModel::Window(model)) => check_model(model, arguments.threads.into()),
            Some(OtherModel::Handover(model)) => check_model(model, arguments.threads.into()),
            Some(OtherModel::Schedule(model)) => check_model(model, arguments.threads.into()),
            Some(OtherModel::Conformance(model)) => check_model(model, arguments.threads.into()),
        }),
        Command::Seeds { first, count, max_failures, options } => {
            check_seeds(first..first.saturating_add(count), options, arguments.threads.into(), max_failures)
        }
        Command::Compare(options) => print_comparison(&options, arguments.threads.into()),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
