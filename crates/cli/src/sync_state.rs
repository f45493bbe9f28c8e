//! `sync-state`: starts a node from recent blocks and a snapshot.

use std::path::PathBuf;

use clap::Args;
use tiercert_client::{Endpoints, Options};
use tiercert_config::NodeConfig;
use tiercert_node::SyncSummary;

use crate::{
    exit::BadInput,
    output::{print_json, print_line},
};

#[derive(Args)]
pub struct SyncStateArguments {
    /// The config.toml of the stopped node.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The API URLs to read from, before the configuration's upstreams and archives. None of them is trusted.
    #[arg(long = "endpoint", num_args = 1.., value_name = "URL")]
    endpoints: Vec<String>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_sync_state(
    SyncStateArguments { config, endpoints, json }: SyncStateArguments,
) -> anyhow::Result<()> {
    let mut urls = Vec::new();
    for url in [endpoints, NodeConfig::read(&config)?.list_history_urls()].concat() {
        urls.extend((!urls.contains(&url)).then_some(url));
    }
    Endpoints::new(&urls, Options::default()).map_err(BadInput::wrap)?;
    let summary = tiercert_node::sync_state(&config, &urls)?;
    if json {
        return print_json(&summary);
    }
    let SyncSummary { epoch, earliest_height, height, app_height } = summary;
    let application =
        app_height.map_or(String::new(), |height| format!(", and its application is at app_height {height}"));
    print_line(format_args!(
        "The node has the heights {earliest_height} to {height}, up to epoch {epoch}{application}.\n\
         Start it with: tiercert node --config {}",
        config.display()
    ))
}
