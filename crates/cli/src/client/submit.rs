//! `tiercert submit`.

use std::{
    io::Write,
    time::{Duration, SystemTime},
};

use anyhow::{Context, anyhow, ensure};
use clap::{Args, value_parser};
use serde::Serialize;
use serde_json::json;
use tiercert_client::{Client, Error, Level, ResultProof, SUCCESS_CODE, Served, create_transaction};
use tiercert_types::MAX_SUBMISSION_EXPIRY_MS;

use super::{
    arguments::{ConnectionArguments, PayloadArguments},
    document::WithEpochs,
};
use crate::{
    output::{print_json, print_line},
    stdio::{lock_stderr, write_stdout},
};

#[derive(Args)]
#[command(mut_group("payload_source", |group| group.required(true)))]
pub struct Arguments {
    #[command(flatten)]
    payload: PayloadArguments,
    /// The expiry, in Unix milliseconds. Pass the earlier value to retry: a new expiry is a new transaction.
    #[arg(long, value_name = "MS")]
    expires_at_ms: Option<u64>,
    /// The expiry, relative to now. The default is 60000, or up to 115000 on a slow chain.
    #[arg(long, value_name = "MS", conflicts_with = "expires_at_ms")]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_SUBMISSION_EXPIRY_MS))]
    expires_in_ms: Option<u64>,
    /// The level to wait for: preliminary, full or saved.
    #[arg(long, visible_alias = "wait", default_value_t)]
    level: Level,
    /// Wait for the application's certified result, and exit with status 1 unless its code is 0.
    #[arg(long)]
    result: bool,
    /// Return once a validator has accepted the transaction, which promises nothing durable.
    #[arg(long, conflicts_with_all = ["level", "timeout_ms", "result"])]
    no_wait: bool,
    /// How long to wait for the proof, retries included. The default is 10000, or more on a slow chain, and lets
    /// the search for an old transaction finish.
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..))]
    timeout_ms: Option<u64>,
    /// Print the proof as JSON, which `verify` accepts. The id and expiry go to standard error first.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct Output<'a, T> {
    #[serde(flatten)]
    proof: &'a T,
    expires_at_ms: u64,
    endpoint: &'a str,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.create_client()?;
    let payload = arguments.payload.read_payload()?.unwrap_or_default();
    let lifetime = arguments.expires_in_ms.map_or(client.get_default_lifetime(), Duration::from_millis);
    let mut transaction = create_transaction(payload, lifetime);
    transaction.expires_at_ms = arguments.expires_at_ms.unwrap_or(transaction.expires_at_ms);
    let (id, expires_at_ms) = (transaction.compute_id(), transaction.expires_at_ms);
    let identity = json!({ "id": id, "expires_at_ms": expires_at_ms });
    if arguments.json {
        writeln!(lock_stderr(), "{identity}")?;
    } else {
        // A closed pipe must not become exit status 0 here, because nothing has been sent yet.
        write_stdout(&format!("id {id}\nexpires_at_ms {expires_at_ms}\n"))
            .context("the transaction was not sent")?;
    }
    let is_before_expiry =
        || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() < Duration::from_millis(expires_at_ms);
    let describe_failure = |error| match error {
        Error::NeverIncluded { .. } if is_before_expiry() => anyhow!(
            "{error}\nThe local clock is at least {} ms behind the chain. Correct it, and submit with a new expiry",
            client.get_clock_lag().as_millis()
        ),
        Error::NeverIncluded { .. } => {
            anyhow!("{error}\nThat is verified, so it is safe to submit with a new expiry")
        }
        Error::NoApplication => anyhow!("{error}\nThe transaction was not sent"),
        _ => anyhow!(
            "{error}\nThis does not prove that the transaction was left out. Run `tiercert outcome` with \
             --id {id} --expires-at-ms {expires_at_ms}"
        ),
    };

    if arguments.no_wait {
        let accepted = client.submit(&transaction).await.map_err(describe_failure)?;
        let endpoint = client.get_endpoints().get_url(accepted.endpoint_index);
        return if arguments.json {
            print_json(&identity)
        } else {
            print_line(format!("accepted by {endpoint}"))
        };
    }
    let timeout = arguments.timeout_ms.map(Duration::from_millis);
    if arguments.result {
        let served = match client.submit_and_execute(&transaction, arguments.level, timeout).await {
            Err(Error::ExecutionFailed { proof, endpoint_index }) => Served { value: *proof, endpoint_index },
            result => result.map_err(describe_failure)?,
        };
        let endpoint = client.get_endpoints().get_url(served.endpoint_index);
        return report_result(&client, Output { proof: &served.value, expires_at_ms, endpoint }, &arguments);
    }
    let served =
        client.submit_and_wait(&transaction, arguments.level, timeout).await.map_err(describe_failure)?;
    let (proof, endpoint) = (&served.value, client.get_endpoints().get_url(served.endpoint_index));
    if arguments.json {
        let output = Output { proof, expires_at_ms, endpoint };
        return print_json(&WithEpochs::new(&client, output, Some(&proof.finality)));
    }
    let height = proof.finality.header.height;
    print_line(format!("{} at height {height}, index {}, served by {endpoint}", arguments.level, proof.index))
}

/// Prints the result, and fails unless its code is 0, even if standard output is closed.
fn report_result(
    client: &Client,
    output: Output<'_, ResultProof>,
    arguments: &Arguments,
) -> anyhow::Result<()> {
    let ResultProof { result, index, execution, .. } = output.proof;
    let printed = if arguments.json {
        print_json(&WithEpochs::new(client, output, Some(&execution.finality)))
    } else {
        print_line(format!(
            "code {}\ngas_used {}\ndata {}\nexecuted at height {}, index {index}; the result is {} at height {}, served by {}",
            result.code,
            result.gas_used,
            const_hex::encode(&result.data),
            execution.height,
            arguments.level,
            execution.finality.header.height,
            output.endpoint,
        ))
    };
    ensure!(
        result.code == SUCCESS_CODE,
        "the transaction has failed with code {}; its unverified log is {:?}",
        result.code,
        result.unverified.log
    );
    printed
}
