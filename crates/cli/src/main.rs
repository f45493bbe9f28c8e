//! The `tiercert` command. Each module holds one group of commands, and starts the runtime that it needs.

#![forbid(unsafe_code)]

mod bench;
mod calibrate;
mod client;
mod credentials;
mod devnet;
mod dkg;
mod drain;
mod exit;
mod interrupt;
mod node;
mod output;
mod report;
mod session;
mod setup;
mod stdio;
mod sync_state;
mod vote_log;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tiercert_config::{switch_to_directory_owner, switch_to_node_owner};
use tracing::level_filters::LevelFilter;

/// A BFT validator cluster whose blocks get a preliminary, a full and a saved certificate.
#[derive(Parser)]
#[command(name = "tiercert", version)]
struct Arguments {
    /// The most verbose level logged to standard error: off, error, warn, info, debug or trace.
    #[arg(long, global = true, env = "TIERCERT_LOG", default_value = "info", value_name = "LEVEL")]
    #[arg(display_order = 1000, value_parser = output::parse_log_level)]
    log_level: LevelFilter,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster in the foreground, one process per validator.
    Devnet(devnet::DevnetArguments),
    /// Run one validator or follower until SIGINT or SIGTERM.
    Node(node::NodeArguments),
    /// Take a running validator or follower out of service, and succeed once it may be stopped.
    Drain(drain::DrainArguments),
    /// Generate one validator's keys and its public roster entry.
    Keygen(setup::KeygenArguments),
    /// Generate the threshold keys together with the other operators, and set this validator up.
    Dkg(dkg::DkgArguments),
    /// As the trusted dealer, turn a roster into a genesis and the threshold shares.
    Genesis(setup::GenesisArguments),
    /// Write a follower's configuration, or a validator's with its first vote log, once.
    Init(setup::InitArguments),
    /// Change the address at which this node reaches a validator.
    SetAddress(setup::SetAddressArguments),
    /// Give a stopped node the recent blocks and a snapshot of the application, without the history before them.
    SyncState(sync_state::SyncStateArguments),
    /// After a restore or a rollback of a stopped validator's disk, mark its vote log as old.
    MarkRestored(vote_log::MarkRestoredArguments),
    /// State that a copied vote log holds every vote of its validator. On a backup, that can fork the chain.
    MarkCurrent(vote_log::MarkCurrentArguments),
    /// Measure the serial cost of a threshold share, and choose share_width.
    Calibrate(calibrate::CalibrateArguments),
    /// Measure a cluster under load and faults, and check its promises.
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    #[command(flatten)]
    Client(client::ClientCommand),
}

fn main() -> ExitCode {
    let arguments = Arguments::try_parse().unwrap_or_else(|error| exit::report_usage(error));
    output::initialize_logging(arguments.log_level);
    exit::report_result(run_command(arguments.command))
}

impl Command {
    /// Root must not write in a node's directories with more rights than their owner has.
    fn switch_to_owner(&self) -> tiercert_config::Result<()> {
        match self {
            Self::Keygen(setup::KeygenArguments { dir, .. })
            | Self::Dkg(dkg::DkgArguments { dir, .. })
            | Self::Init(setup::InitArguments { dir, .. }) => switch_to_directory_owner(dir),
            Self::SetAddress(setup::SetAddressArguments { config, .. }) => {
                switch_to_node_owner(config, false)
            }
            Self::Node(node::NodeArguments { config })
            | Self::SyncState(sync_state::SyncStateArguments { config, .. })
            | Self::MarkRestored(vote_log::MarkRestoredArguments { config })
            | Self::MarkCurrent(vote_log::MarkCurrentArguments { config, .. }) => {
                switch_to_node_owner(config, true)
            }
            Self::Devnet(_)
            | Self::Drain(_)
            | Self::Genesis(_)
            | Self::Calibrate(_)
            | Self::Bench(_)
            | Self::Client(_) => Ok(()),
        }
    }
}

fn run_command(command: Command) -> anyhow::Result<()> {
    command.switch_to_owner()?;
    match command {
        Command::Devnet(arguments) => devnet::run_devnet(arguments),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Drain(arguments) => drain::run_drain(arguments),
        Command::Keygen(arguments) => setup::run_keygen(arguments),
        Command::Dkg(arguments) => dkg::run_dkg(arguments),
        Command::Genesis(arguments) => setup::run_genesis(arguments),
        Command::Init(arguments) => setup::run_init(arguments),
        Command::SetAddress(arguments) => setup::run_set_address(arguments),
        Command::SyncState(arguments) => sync_state::run_sync_state(arguments),
        Command::MarkRestored(arguments) => vote_log::run_mark_restored(arguments),
        Command::MarkCurrent(arguments) => vote_log::run_mark_current(arguments),
        Command::Bench(command) => bench::run_bench(command),
        Command::Calibrate(arguments) => calibrate::run_calibrate(arguments),
        Command::Client(command) => client::run_command(command),
    }
}
