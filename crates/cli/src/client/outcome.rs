//! `tiercert outcome`.

use clap::Args;
use tiercert_client::{Hash, Level, Outcome};
use tiercert_types::compute_transaction_id;

use super::{
    arguments::{ConnectionArguments, PayloadArguments},
    document::WithEpochs,
};
use crate::output::{print_json, print_line};

#[derive(Args)]
#[command(mut_group("payload_source", |group| group.arg("id").required(true)))]
pub struct Arguments {
    /// The transaction id. Unlike a payload, it cannot be checked against --expires-at-ms, so pass both exactly
    /// as `submit` printed them.
    #[arg(long, value_name = "HEX")]
    id: Option<Hash>,
    #[command(flatten)]
    payload: PayloadArguments,
    /// The transaction's expiry, in Unix milliseconds.
    #[arg(long, value_name = "MS")]
    expires_at_ms: u64,
    /// The level of the blocks that count: preliminary, full or saved.
    #[arg(long, default_value_t)]
    level: Level,
    /// Print JSON. An included transaction comes with its proof, which `verify` accepts.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.create_client()?;
    let payload = arguments.payload.read_payload()?.unwrap_or_default();
    let id = arguments.id.unwrap_or_else(|| compute_transaction_id(&payload, arguments.expires_at_ms));
    if arguments.expires_at_ms < client.get_genesis().genesis_time_ms {
        tracing::warn!("--expires-at-ms is before the genesis time; its unit is milliseconds, not seconds");
    }
    let outcome = client.get_outcome(&id, arguments.expires_at_ms, arguments.level).await?;
    if arguments.json {
        let finality = if let Outcome::Included { proof } = &outcome { Some(&proof.finality) } else { None };
        return print_json(&WithEpochs::new(&client, &outcome, finality));
    }
    print_line(match outcome {
        Outcome::Included { proof } => {
            format!("included at height {}, index {}", proof.finality.header.height, proof.index)
        }
        Outcome::NeverIncluded { height } => {
            format!("never_included (the expiry passed before height {height})")
        }
        Outcome::Pending { height } => format!("pending (in no block up to height {height})"),
    })
}
