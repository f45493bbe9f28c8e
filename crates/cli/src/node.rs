//! `node`: one validator.

use std::{path::PathBuf, sync::Arc};

use anyhow::Context;
use clap::Args;
use signal_hook::consts::SIGHUP;

#[derive(Args)]
pub struct NodeArguments {
    /// The config.toml that `init` or `devnet` wrote.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

pub fn run_node(arguments: NodeArguments) -> anyhow::Result<()> {
    // A closed terminal and log rotation send SIGHUP. There is nothing to reload, so nobody reads the flag.
    signal_hook::flag::register(SIGHUP, Arc::default()).context("cannot handle SIGHUP")?;
    tiercert_devnet::name_process();
    tiercert_devnet::raise_descriptor_limit();
    crate::output::run_with_log_queue(|| tiercert_node::run(&arguments.config))
}
