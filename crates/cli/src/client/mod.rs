//! The client commands: `submit`, `watch`, `outcome`, `query`, `status`, `verify`, `compact-genesis` and `epoch`.

mod arguments;
mod compact_genesis;
mod document;
mod epoch;
mod force;
mod outcome;
mod query;
mod status;
mod submit;
mod verify;
mod watch;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Submit a transaction, and wait for its verified proof.
    Submit(submit::Arguments),
    /// Follow finality in height order, verifying every certificate.
    Watch(watch::Arguments),
    /// Prove whether a transaction is included, never_included or pending.
    Outcome(outcome::Arguments),
    /// Read the application's state.
    Query(query::Arguments),
    /// Show what a validator reports about itself, unverified.
    Status(status::Arguments),
    /// Verify a finality object, or the proof of a transaction or its result, offline.
    Verify(verify::Arguments),
    /// Print the small genesis for wallets, from a file or from an endpoint.
    CompactGenesis(compact_genesis::Arguments),
    /// Change the validators, their keys or the parameters of a running chain.
    #[command(subcommand)]
    Epoch(epoch::EpochCommand),
}

pub fn run_command(command: ClientCommand) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            ClientCommand::Epoch(command) => epoch::run_command(command).await,
            ClientCommand::Submit(arguments) => submit::run_command(arguments).await,
            ClientCommand::Watch(arguments) => watch::run_command(arguments).await,
            ClientCommand::Outcome(arguments) => outcome::run_command(arguments).await,
            ClientCommand::Query(arguments) => query::run_command(arguments).await,
            ClientCommand::Status(arguments) => status::run_command(arguments).await,
            ClientCommand::Verify(arguments) => verify::run_command(arguments).await,
            ClientCommand::CompactGenesis(arguments) => compact_genesis::run_command(arguments).await,
        }
    });
    // Dropping the runtime would wait for the lookup of a name whose server is silent.
    runtime.shutdown_background();
    result
}
