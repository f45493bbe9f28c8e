//! `tiercert query`.

use anyhow::ensure;
use bytes::Bytes;
use clap::{Args, value_parser};
use tiercert_client::{Query, QueryResponse, SUCCESS_CODE};

use super::{
    arguments::{ConnectionArguments, parse_hex},
    document::WithEpochs,
};
use crate::output::{print_json, print_line};

#[derive(Args)]
pub struct Arguments {
    /// The path that the application defines.
    #[arg(long, default_value = "")]
    path: String,
    /// The query's data, as hex.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    data: Option<Bytes>,
    /// The query's data, as UTF-8 text.
    #[arg(long, conflicts_with = "data")]
    text: Option<String>,
    /// The application height whose state is read. The default is the latest.
    #[arg(long, value_name = "HEIGHT", value_parser = value_parser!(u64).range(1..))]
    app_height: Option<u64>,
    /// Verify that state's app_hash, and get the application's proof_ops, which lead from the value to it.
    #[arg(long)]
    prove: bool,
    /// Print the response as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { path, data, text, app_height, prove, json, connection } = arguments;
    let client = connection.create_client()?;
    let data = text.map_or(data.unwrap_or_default().into(), String::into_bytes);
    let response = client.query_application(&Query { path, data, app_height, prove }).await?.value;
    let printed = if json {
        let finality = response.execution.as_ref().map(|execution| &execution.finality);
        print_json(&WithEpochs::new(&client, &response, finality))
    } else {
        print_response(&response)
    };
    let QueryResponse { code, log, .. } = response;
    ensure!(
        code == SUCCESS_CODE,
        "the query failed with code {code} (the endpoint's claim, unverified): {log:?}"
    );
    printed
}

fn print_response(response: &QueryResponse) -> anyhow::Result<()> {
    let QueryResponse { code, app_height, .. } = response;
    let [key, value] = [&response.key, &response.value].map(const_hex::encode);
    print_line(format!("code {code}\napp_height {app_height}\nkey {key}\nvalue {value}"))?;
    for operation in &response.proof_ops {
        let [key, data] = [&operation.key, &operation.data].map(const_hex::encode);
        print_line(format!("proof_op {:?}  key {key}  data {data}", operation.kind))?;
    }
    print_line(match &response.execution {
        Some(execution) => format!(
            "app_hash {} is verified; the value is unverified until you check proof_ops against it",
            const_hex::encode(&execution.app_hash)
        ),
        None => "the response is unverified".to_owned(),
    })
}
