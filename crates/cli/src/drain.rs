//! `drain`: finds out by trial whether a validator may be stopped.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use clap::Args;
use tiercert_config::{NodeConfig, read_genesis, read_stored_epoch};
use tiercert_node::control::{Reply, Request, Response, send_request};
use tiercert_types::{DrainError, Genesis, MAX_BLOCK_EXPIRY_MS};

use crate::output::print_line;

/// The validator answers an undo at once, unless it is paused or blocked.
const UNDO_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond two block intervals.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(10);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A validator that is not paused or blocked ends its trial within this time and this many views.
const MAX_TRIAL_MS: u64 = 60_000;
const MAX_TRIAL_VIEW_COUNT: u64 = 32;
/// A view that takes a block interval and more than this many times `max_delay_ms` ends the trial.
const MAX_VIEW_DELAY_COUNT: u64 = 5;

#[derive(Args)]
pub struct DrainArguments {
    /// The config.toml of the running node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Return a drained node to service.
    #[arg(long)]
    undo: bool,
}

/// After the trial, the validator waits for its accepted transactions, at most until they expire.
fn compute_drain_timeout(config: &NodeConfig, genesis: &Genesis) -> anyhow::Result<Duration> {
    let max_delay_ms = read_stored_epoch(config, genesis)?.parameters.max_delay_ms;
    let max_view_ms = genesis.block_interval_ms + MAX_VIEW_DELAY_COUNT * max_delay_ms;
    Ok(Duration::from_millis(MAX_TRIAL_MS + MAX_TRIAL_VIEW_COUNT * max_view_ms + MAX_BLOCK_EXPIRY_MS))
}

/// A node that has just become ready learns only with a later block that its ceremony is current.
fn request_drain(config: &NodeConfig, genesis: &Genesis, timeout: Duration) -> anyhow::Result<Response> {
    let deadline = Instant::now() + REPLAY_TIMEOUT + Duration::from_millis(2 * genesis.block_interval_ms);
    loop {
        let response = send_request(&config.data_dir, &Request::Drain, timeout)?;
        if response != Err(DrainError::CeremonyReplay.to_string()) || Instant::now() >= deadline {
            return Ok(response);
        }
        std::thread::sleep(REPLAY_POLL_INTERVAL);
    }
}

pub fn run_drain(arguments: DrainArguments) -> anyhow::Result<()> {
    let config = NodeConfig::read(&arguments.config)?;
    if arguments.undo {
        send_request(&config.data_dir, &Request::UndoDrain, UNDO_TIMEOUT)?.map_err(anyhow::Error::msg)?;
        return print_line("The validator is no longer drained.");
    }
    let genesis = read_genesis(&config.genesis)?;
    let timeout = compute_drain_timeout(&config, &genesis)?;
    tracing::info!(
        timeout_s = timeout.as_secs(),
        "testing whether the chain does without the validator, which takes at least 20 s"
    );
    let reply = request_drain(&config, &genesis, timeout)?
        .map_err(|cause| anyhow!("{cause}. The validator has resumed, and is not safe to stop"))?;
    print_line(describe_success(&reply))
}

fn describe_success(reply: &Reply) -> &'static str {
    match reply {
        Reply::Follower => {
            "The node is a follower, so it casts no vote. It runs release 0.5.0, which cannot drain a follower:\n\
             it still accepts clients, and what it has forwarded may not be saved. Stop it only while no change runs."
        }
        Reply::DrainedFollower => {
            "The node is a follower, so it casts no vote, and may be stopped.\n\
             It refuses clients until `tiercert drain --undo` or a restart."
        }
        _ => {
            "The validator is drained, and may be stopped.\n\
             It casts no vote and refuses clients until `tiercert drain --undo` or a restart."
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_of_a_follower_of_release_0_5_0_is_not_described_as_a_drain() {
        let text = describe_success(&serde_json::from_str(r#""follower""#).unwrap());
        assert!(text.contains("still accepts clients") && !text.contains("may be stopped"), "{text}");
    }
}
