//! `node`: one validator.

use std::path::PathBuf;

use clap::Args;

#[derive(Args)]
pub struct NodeArguments {
    /// The config.toml that `init` or `devnet` wrote.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_node(arguments: NodeArguments) -> anyhow::Result<()> {
    tiercert_devnet::raise_descriptor_limit();
    tiercert_node::run(&arguments.config)
}
