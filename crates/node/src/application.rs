//! Starts the node's application, and reports its state to a validator.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, stream, stream::BoxStream};
use tiercert_api::{ApplicationHost, Command, Ledger};
use tiercert_application::Status;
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
    let reports = stream::unfold((statuses, None), move |(mut statuses, reported_cost)| async move {
        statuses.changed().await.ok()?;
        let status = statuses.borrow_and_update().clone();
        let reports = build_reports(&status, reported_cost, max_block_gas);
        let reported_cost = reports.last().and_then(|report| report.last_cost);
        Some((stream::iter(reports), (statuses, reported_cost)))
    });
    reports.flatten().fuse().boxed()
}

/// Returns one report for each block after that of `reported_cost`, and at least one.
fn build_reports(
    status: &Status,
    reported_cost: Option<ExecutionCost>,
    max_block_gas: Option<u64>,
) -> Vec<ApplicationReport> {
    let costs = Vec::from_iter(status.recent_costs.iter().map(|cost| {
        Some(ExecutionCost {
            app_height: cost.app_height,
            transaction_count: cost.transaction_count,
            duration_us: cost.duration.as_micros() as u64,
        })
    }));
    let new_costs = costs.rsplit(|&cost| cost == reported_cost).next().filter(|costs| !costs.is_empty());
    let build_report = |&last_cost| ApplicationReport {
        is_ready: status.is_ready(),
        votes: status.votes.clone(),
        last_cost,
        max_block_gas,
    };
    new_costs.unwrap_or(&[reported_cost]).iter().map(build_report).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn late_observer_reports_the_cost_of_each_block_once() {
        let (mut status, mut reported_cost) = (Status::default(), None);
        for (new_heights, expected) in
            [(&[][..], &[0][..]), (&[1], &[1]), (&[2, 3, 4], &[2, 3, 4]), (&[], &[4])]
        {
            status.recent_costs.extend(new_heights.iter().map(|&app_height| {
                tiercert_application::ExecutionCost {
                    app_height,
                    transaction_count: 1,
                    duration: Duration::ZERO,
                }
            }));
            let reports = build_reports(&status, reported_cost, None);
            let heights = reports.iter().map(|report| report.last_cost.map_or(0, |cost| cost.app_height));
            assert_eq!(Vec::from_iter(heights), expected);
            reported_cost = reports.last().unwrap().last_cost;
        }
    }
}
