//! `tiercert compact-genesis`.

use anyhow::anyhow;
use clap::Args;
use tiercert_client::{Endpoints, GenesisCoverage, Hash, Options};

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
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(Arguments { chain_id, connection }: Arguments) -> anyhow::Result<()> {
    let genesis = match chain_id {
        Some(chain_id) => {
            let endpoints =
                Endpoints::new(connection.read_urls()?, Options::default()).map_err(BadInput::wrap)?;
            endpoints.get_genesis(&chain_id).await?.value
        }
        None => connection.read_genesis()?,
    };
    if genesis.check_chain_id()? == GenesisCoverage::Unchecked {
        return Err(BadInput::wrap(anyhow!(
            "--genesis lacks the transport_key or share_keys of a validator, so its digest cannot be computed"
        )));
    }
    print_json(&genesis.to_compact())
}
