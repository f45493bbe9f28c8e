//! The `results-repair` thread: it fetches the certified results that this node lacks from other nodes.
//!
//! It covers the retained blocks that the application has executed, or has skipped with a snapshot. No source is trusted.

mod page;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tiercert_api::ApplicationHost;
use tiercert_config::NodeConfig;
use tiercert_types::replication::MAX_FRAME_BYTES;
use tokio::{runtime::Builder, time::sleep};

use self::page::read_page;
use crate::{gateway::GatewayClient, node::Node, threads::spawn_thread, upstreams::Upstreams};

/// The pause when nothing is missing, and when every source has failed.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after each request, which bounds the load on the sources.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// The delay between two scans of the index doubles up to this.
const MAX_SCAN_DELAY: Duration = Duration::from_secs(600);
/// The peers that are asked beside the configured URLs. Each scan draws others.
const MAX_PEER_COUNT: usize = 8;
/// The application's largest response, and the fixed fields of the results of the fullest block.
const MAX_BLOCK_RESULTS_BYTES: usize = (2 << 30) + (128 << 20);

struct ResultsRepairer {
    /// It must not keep the application's process alive.
    host: Weak<ApplicationHost>,
    /// Its `upstreams` include the archives.
    config: NodeConfig,
    gateway: Option<Arc<GatewayClient>>,
    /// With the indices of those that have not failed.
    sources: Option<(Upstreams, Vec<usize>)>,
}

/// Does nothing on a chain without an application. The thread ends with the application.
pub fn start_results_repair(node: &Node, gateway: Option<Arc<GatewayClient>>) -> Result<()> {
    let Some(host) = &node.application else { return Ok(()) };
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let config = NodeConfig { upstreams: node.config.list_history_urls(), ..node.config.clone() };
    let repairer = ResultsRepairer { host: Arc::downgrade(host), config, gateway, sources: None };
    spawn_thread("results-repair", move || runtime.block_on(repairer.repair_until_stopped())).map(drop)
}

impl ResultsRepairer {
    async fn repair_until_stopped(mut self) -> Option<()> {
        let (mut next_app_height, mut scan_delay, mut last_work_time) = (0, IDLE_INTERVAL, Instant::now());
        let (mut fetched_count, mut missing_count) = (0, 0);
        loop {
            // Clients wait for these, and report them again after a failure.
            let mut heights = self.host.upgrade()?.take_unreadable_result_heights();
            fetched_count += self.repair_heights(&mut heights).await;

            let mut heights = self.host.upgrade()?.find_missing_result_heights(&mut next_app_height);
            if !heights.is_empty() {
                fetched_count += self.repair_heights(&mut heights).await;
                (missing_count, last_work_time) = (missing_count + heights.len(), Instant::now());
                continue;
            }
            self.sources = None;
            report_counts(mem::take(&mut fetched_count), mem::take(&mut missing_count));
            sleep(IDLE_INTERVAL).await;
            if last_work_time.elapsed() >= scan_delay {
                (next_app_height, scan_delay, last_work_time) =
                    (0, MAX_SCAN_DELAY.min(2 * scan_delay), Instant::now());
            }
        }
    }

    /// Removes the repaired ones from `heights`, and returns their number. It asks the sources in turn, until none has more.
    async fn repair_heights(&mut self, heights: &mut BTreeSet<u64>) -> usize {
        let initial_count = heights.len();
        if initial_count == 0 {
            return 0;
        }
        let sources = self.sources.take().map_or_else(|| self.draw_sources(), Ok);
        let Ok((upstreams, mut indices)) =
            sources.inspect_err(|error| tracing::debug!("cannot fetch results: {error:#}"))
        else {
            return 0;
        };
        let (mut useless_count, mut large_heights) = (0, Vec::new());
        while !heights.is_empty() && useless_count < indices.len() {
            let (index, missing_count) = (indices.remove(0), heights.len());
            match self.fetch_page(&upstreams, index, heights, MAX_FRAME_BYTES).await {
                Ok(large_height) => {
                    // A page ends with such a block, so it would hide every later one.
                    large_heights.extend(large_height.filter(|height| heights.remove(height)));
                    indices.push(index);
                    useless_count = if heights.len() < missing_count { 0 } else { useless_count + 1 };
                }
                Err(error) => tracing::debug!(source = index, "cannot fetch results: {error:#}"),
            }
            sleep(REQUEST_INTERVAL).await;
        }
        for app_height in large_heights {
            if !self.repair_large_block(&upstreams, &indices, app_height).await {
                heights.insert(app_height);
            }
        }
        if indices.is_empty() {
            sleep(IDLE_INTERVAL).await;
        } else {
            self.sources = Some((upstreams, indices));
        }
        initial_count - heights.len()
    }

    /// Returns whether it has succeeded. Nothing certifies the size, so a source may exceed the usual limit only after
    /// no other has supplied the block within it.
    async fn repair_large_block(&self, upstreams: &Upstreams, indices: &[usize], app_height: u64) -> bool {
        let mut heights = BTreeSet::from([app_height]);
        let mut requests = VecDeque::from_iter(indices.iter().map(|&index| (index, MAX_FRAME_BYTES)));
        while let Some((index, max_bytes)) = requests.pop_front().filter(|_| !heights.is_empty()) {
            match self.fetch_page(upstreams, index, &mut heights, max_bytes).await {
                Ok(Some(_)) if max_bytes == MAX_FRAME_BYTES => {
                    requests.push_back((index, MAX_BLOCK_RESULTS_BYTES))
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(source = index, "cannot fetch results: {error:#}"),
            }
        }
        heights.is_empty()
    }

    fn draw_sources(&self) -> Result<(Upstreams, Vec<usize>)> {
        let upstreams = Upstreams::new(&self.config, self.gateway.clone())?;
        let url_count = upstreams.get_url_count();
        let peer_count = self.gateway.as_ref().map_or(0, |_| upstreams.get_count() - url_count);
        let peers = rand::seq::index::sample(&mut rand::rng(), peer_count, peer_count.min(MAX_PEER_COUNT));
        let indices = (0..url_count).chain(peers.into_iter().map(|index| url_count + index)).collect();
        Ok((upstreams, indices))
    }

    /// Returns the height of a block that takes the page above `max_bytes`.
    async fn fetch_page(
        &self,
        upstreams: &Upstreams,
        index: usize,
        heights: &mut BTreeSet<u64>,
        max_bytes: usize,
    ) -> Result<Option<u64>> {
        let chunks = upstreams.open_results_page(index, &Vec::from_iter(heights.clone()));
        let (blocks, large_height) = read_page(chunks, max_bytes).await?;
        for (app_height, results) in blocks {
            ensure!(heights.contains(&app_height), "app_height {app_height} was not requested");
            let host = self.host.upgrade().context("the application has stopped")?;
            (host.get_application().restore_results(app_height, results))
                .with_context(|| format!("at app_height {app_height}"))?;
            heights.remove(&app_height);
        }
        Ok(large_height)
    }
}

fn report_counts(fetched_count: usize, missing_count: usize) {
    if fetched_count > 0 {
        tracing::info!("fetched the results of {fetched_count} blocks from other nodes");
    }
    if missing_count > 0 {
        tracing::warn!(
            "no reachable node has the results of {missing_count} blocks. This node tries again later. It recomputes them \
             if it has every block, and is restarted without the application's state"
        );
    }
}
