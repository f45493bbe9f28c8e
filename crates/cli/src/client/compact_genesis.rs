//! `tiercert compact-genesis`.

use clap::Args;
use tiercert_client::{Endpoints, Hash, Options};
use tiercert_types::rules::check_max_delay;

use super::arguments::ConnectionArguments;
use crate::{exit::BadInput, output::print_json};

#[derive(Args)]
#[command(mut_arg("endpoints", |argument| argument.required_unless_present("genesis")))]
#[command(mut_arg("genesis", |argument| argument.help("The genesis to convert")))]
pub struct Arguments {
    /// Download the genesis from an endpoint, and check every key against this chain id.
    #[arg(long, value_name = "HEX", conflicts_with = "genesis")]
    #[arg(required_unless_present_any = ["genesis", "cluster"])]
    chain_id: Option<Hash>,
    /// The chain's max_delay_ms, with which a client's timeouts grow. A download never takes it from the endpoint.
    #[arg(long, value_name = "MS")]
    max_delay_ms: Option<u64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(Arguments { chain_id, max_delay_ms, connection }: Arguments) -> anyhow::Result<()> {
    max_delay_ms
        .map_or(Ok(()), check_max_delay)
        .map_err(|cause| BadInput::wrap(anyhow::Error::msg(cause)))?;
    let mut genesis = match chain_id {
        Some(chain_id) => {
            let endpoints =
                Endpoints::new(connection.read_urls()?, Options::default()).map_err(BadInput::wrap)?;
            endpoints.get_genesis(&chain_id).await?.value
        }
        None => connection.read_genesis()?,
    };
    genesis.parameters.max_delay_ms = max_delay_ms.unwrap_or(genesis.parameters.max_delay_ms);
    print_json(&genesis.to_compact())
}
