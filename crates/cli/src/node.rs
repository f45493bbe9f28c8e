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
    // TODO(lead): replace the next two lines by `tiercert_node::run(&arguments.config)`.
    tiercert_config::load_validator(&arguments.config)?;
    anyhow::bail!("the node crate is not linked into this build")
}
