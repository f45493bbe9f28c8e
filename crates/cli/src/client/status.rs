//! `tiercert status`.

use std::time::Duration;

use anyhow::ensure;
use clap::{Args, value_parser};
use futures::{StreamExt, stream};
use serde_json::json;
use tiercert_client::Options;
use tiercert_types::{Role, Status};

use super::arguments::ConnectionArguments;
use crate::output::{print_json, print_line};

const MAX_CONCURRENT_REQUESTS: usize = 64;
/// The most down validators that a line of text names.
const MAX_LISTED_VALIDATORS: usize = 20;

#[derive(Args)]
pub struct Arguments {
    /// Show every endpoint instead of the first that answers, and exit with status 1 if any fails to answer.
    #[arg(long)]
    all: bool,
    /// How long to wait for each endpoint.
    #[arg(long, value_name = "MS", default_value_t = 3000, value_parser = value_parser!(u64).range(1..))]
    timeout_ms: u64,
    /// Print one line of JSON for each endpoint.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let options =
        Options { request_timeout: Duration::from_millis(arguments.timeout_ms), ..Options::default() };
    let endpoints = &arguments.connection.create_endpoints(options)?;
    if !arguments.all {
        let status = endpoints.get_status().await?;
        return print_status(endpoints.get_url(status.endpoint_index), &status.value, arguments.json);
    }
    let mut responses = stream::iter(0..endpoints.get_count())
        .map(|index| async move { (endpoints.get_url(index), endpoints.get_endpoint_status(index).await) })
        .buffered(MAX_CONCURRENT_REQUESTS);
    // The exit status must report a failed endpoint even if standard output is closed.
    let (mut failure_count, mut printed) = (0, Ok(()));
    while let Some((url, response)) = responses.next().await {
        failure_count += usize::from(response.is_err());
        printed = printed.and_then(|()| match response {
            Ok(status) => print_status(url, &status, arguments.json),
            Err(failure) if arguments.json => {
                print_json(&json!({ "endpoint": url, "error": failure.to_string() }))
            }
            Err(failure) => print_line(format!("{url}  {failure}")),
        });
    }
    ensure!(failure_count == 0, "{failure_count} of {} endpoints failed", endpoints.get_count());
    printed
}

fn print_status(url: &str, status: &Status, is_json: bool) -> anyhow::Result<()> {
    let mut object = serde_json::to_value(status)?;
    if is_json {
        object["endpoint"] = url.into();
        return print_json(&object);
    }
    let name = match status.role {
        Role::Validator => format!("validator {}", status.index),
        Role::Follower => "follower".into(),
    };
    let mut line = format!(
        "{url}  {name}  {}, {}  preliminary {}  full {}  saved {}  version {}",
        object["state"].as_str().unwrap_or_default(),
        if status.voting { "voting" } else { "not voting" },
        status.preliminary_height,
        status.full_height,
        status.saved_height,
        status.version.escape_debug(),
    );
    if let Some(chain_id) = status.chain_id {
        line += &format!("  chain_id {chain_id}");
    }
    if status.epoch > 0 {
        line += &format!("  epoch {}", status.epoch);
    }
    if let Some(vote_log) = object["vote_log"].as_str() {
        line += &format!("  vote_log {vote_log}");
    }
    if let Some(drain) = object["drain"].as_str() {
        line += &format!("  {drain}");
    }
    if let Some(margin) = status.quorum_margin {
        line +=
            &format!("  quorum_margin {margin}  down_validators {}", format_indices(&status.down_validators));
    }
    if status.clock_error_ms != 0 {
        line += &format!("  clock_error_ms {:+}", status.clock_error_ms);
    }
    if let Some(reason) = status.not_ready_reason {
        line += &format!(
            "  not_ready_reason {} ({reason})",
            object["not_ready_reason"].as_str().unwrap_or_default()
        );
    }
    print_line(line)
}

fn format_indices(indices: &[u32]) -> String {
    let listed: Vec<_> = indices.iter().take(MAX_LISTED_VALIDATORS).map(u32::to_string).collect();
    match indices.len() - listed.len() {
        _ if indices.is_empty() => "none".into(),
        0 => listed.join(","),
        omitted_count => format!("{} and {omitted_count} more", listed.join(",")),
    }
}
