//! Starts the node's application, and reports its state to a validator.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, stream, stream::BoxStream};
use tiercert_api::{ApplicationHost, Command, Ledger};
use tiercert_config::NodeConfig;
use tiercert_protocol::{ApplicationReport, ExecutionCost};
use tiercert_types::{ApplicationCounters, FinalBlock, Genesis};
use tokio::sync::mpsc;

/// Returns `None` on a chain without an application. `tip` is the last block of `ledger`.
pub fn start_application(
    config: &NodeConfig,
    genesis: &Genesis,
    tip: Option<&FinalBlock>,
    ledger: &Arc<Ledger>,
    commands: &mpsc::Sender<Command>,
) -> Result<Option<Arc<ApplicationHost>>> {
    let Some(application) = &config.application else { return Ok(None) };
    let options = application.load_options(genesis)?;
    let counters = tip
        .and_then(|tip| tip.block.commitments.application)
        .unwrap_or(ApplicationCounters::for_genesis(genesis.chain_id, options.settings.initial_height));
    let serves_queries = application.serve_queries.unwrap_or(config.vote_key.is_none());
    ApplicationHost::start(options, serves_queries, counters, ledger, commands)
        .map(Some)
        .context("cannot start the application")
}

/// Yields the present report, and then the latest after each change. Without `host` it yields nothing.
pub fn watch_reports(host: Option<&ApplicationHost>) -> BoxStream<'static, ApplicationReport> {
    let Some(host) = host else { return stream::pending().boxed() };
    let mut statuses = host.get_application().subscribe_to_status();
    statuses.mark_changed();
    let max_block_gas = host.get_application().get_max_block_gas();
    let reports = stream::unfold(statuses, move |mut statuses| async move {
        statuses.changed().await.ok()?;
        let status = statuses.borrow_and_update().clone();
        let last_cost = status.last_cost.map(|cost| ExecutionCost {
            app_height: status.app_height,
            transaction_count: cost.transaction_count,
            duration_us: cost.duration.as_micros() as u64,
        });
        Some((
            ApplicationReport { is_ready: status.is_ready(), votes: status.votes, last_cost, max_block_gas },
            statuses,
        ))
    });
    reports.fuse().boxed()
}
