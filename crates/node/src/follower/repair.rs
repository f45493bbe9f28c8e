//! Fetches damaged blocks and epochs again from the upstreams and the archives, and learns from them that an epoch has ended.

use std::{
    convert::Infallible,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tiercert_client::Failure;
use tiercert_config::NodeConfig;
use tiercert_protocol::follower::EpochVerifier;
use tiercert_storage::Reader;
use tiercert_types::{Epoch, EpochStart, FinalBlock, Genesis, Height, Record, replication::StreamRequest};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    completion::Completion, gateway::GatewayClient, node::Node, record_stream::RecordStream,
    upstreams::Upstreams,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A validator is stalled if it stores no block for this many block intervals, and for one [`EPOCH_CHECK_INTERVAL`].
const STALL_INTERVAL_COUNT: u64 = 2;
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

struct StallDetector {
    stall_duration: Duration,
    /// The tip, and when it was first seen.
    progress: Option<(Height, Instant)>,
}

impl StallDetector {
    fn new(block_interval_ms: u64) -> Self {
        Self {
            stall_duration: Duration::from_millis(STALL_INTERVAL_COUNT * block_interval_ms),
            progress: None,
        }
    }

    fn poll_stall(&mut self, tip_height: Height, now: Instant) -> bool {
        self.progress.take_if(|(height, _)| *height != tip_height);
        let (_, seen_at) = *self.progress.get_or_insert((tip_height, now));
        seen_at + self.stall_duration <= now
    }
}

/// Returns where to continue after `error` at the first of `heights`. The length of most gaps is unknown. A random height
/// halves what is left behind them on average, and costs one request for each attempt.
fn select_resume_height(error: &anyhow::Error, heights: &RangeInclusive<Height>) -> Option<Height> {
    let later_heights = heights.start().0 + 1..=heights.end().0;
    match error.downcast_ref() {
        _ if later_heights.is_empty() || error.is::<tokio::time::error::Elapsed>() => None,
        Some(Failure::Connection(_) | Failure::Timeout) => None,
        Some(&Failure::Pruned { earliest_height }) => {
            later_heights.contains(&earliest_height).then_some(Height(earliest_height))
        }
        _ => Some(Height(rand::random_range(later_heights))),
    }
}

pub struct Repairer {
    genesis: Arc<Genesis>,
    reader: Reader,
    upstreams: Upstreams,
    completions: mpsc::Sender<Completion>,
}

impl Repairer {
    pub fn new(node: &Node, gateway: Option<Arc<GatewayClient>>) -> Result<Self> {
        let config = NodeConfig { upstreams: node.config.list_history_urls(), ..node.config.clone() };
        Ok(Self {
            genesis: node.genesis.clone(),
            reader: node.reader.clone(),
            upstreams: Upstreams::new(&config, gateway)?,
            completions: node.completion_sender.clone(),
        })
    }

    /// Each attempt starts from what is still damaged, so a partial failure skips no height.
    pub async fn repair_forever(self) -> Infallible {
        let mut upstream = 0;
        loop {
            sleep(CHECK_INTERVAL).await;
            let result = self.repair_epoch(upstream).await;
            if let Err(error) = self.repair_ranges(upstream, result).await {
                tracing::debug!(upstream, "a repair failed: {error:#}");
                upstream = (upstream + 1) % self.upstreams.get_count();
            }
        }
    }

    /// Tries every damaged range, unless `result` or one of them has timed out.
    async fn repair_ranges(&self, upstream: usize, mut result: Result<()>) -> Result<()> {
        for range in self.reader.get_damaged_ranges() {
            if result.as_ref().is_err_and(|error| error.is::<tokio::time::error::Elapsed>()) {
                break;
            }
            result = self.repair_range(upstream, range).await.and(result);
        }
        result
    }

    /// A height that the upstream lacks ends its stream, so a second one begins above that height.
    async fn repair_range(&self, upstream: usize, mut heights: RangeInclusive<Height>) -> Result<()> {
        let result = self.repair_blocks(upstream, &mut heights).await;
        if let Some(height) = result.as_ref().err().and_then(|error| select_resume_height(error, &heights)) {
            self.repair_blocks(upstream, &mut (height..=*heights.end())).await?;
        }
        result
    }

    pub async fn assist_validator(self) {
        tokio::join!(self.watch_epochs(), self.repair_stalled_blocks());
    }

    /// A validator's protocol repairs blocks from its peers. All of those may have pruned one, so the URLs are asked
    /// whenever that repair makes no progress.
    async fn repair_stalled_blocks(&self) {
        let mut previous_ranges = Vec::new();
        for upstream in (0..self.upstreams.get_url_count()).cycle() {
            sleep(STALL_CHECK_INTERVAL).await;
            let ranges = self.reader.get_damaged_ranges();
            let is_stalled = ranges.first().is_some_and(|lowest| previous_ranges.contains(lowest));
            if is_stalled && let Err(error) = self.repair_ranges(upstream, Ok(())).await {
                tracing::debug!(upstream, "a repair failed: {error:#}");
            }
            previous_ranges = ranges;
        }
    }

    fn open_stream(&self, upstream: usize, request: StreamRequest) -> RecordStream<'_> {
        RecordStream::new(self.upstreams.open_stream(upstream, request))
    }

    fn load_verifier(&self, epoch: Epoch) -> Result<EpochVerifier> {
        Ok(EpochVerifier::new(&self.genesis, self.reader.read_epoch_start(epoch)?.as_ref())?)
    }

    async fn report(&self, completion: Completion) -> Result<()> {
        self.completions.send(completion).await.ok().context("the event loop has stopped")
    }

    /// Returns the verified start of `epoch`.
    async fn fetch_epoch_start(&self, upstream: usize, epoch: Epoch) -> Result<Arc<EpochStart>> {
        // A stream without blocks has only the starts of the later epochs.
        let request =
            StreamRequest { from_height: Height::MAX, to_height: Some(Height::MAX - 1), epoch: epoch - 1 };
        let record = self.open_stream(upstream, request).read_record().await?;
        let Record::EpochStart(start) = record else { bail!("the stream lacks the start of epoch {epoch}") };
        self.load_verifier(epoch - 1)?.verify_handover(&start)?;
        Ok(start)
    }

    /// Repairs the lowest damaged epoch, if there is one.
    async fn repair_epoch(&self, upstream: usize) -> Result<()> {
        let Some(epoch) = self.reader.find_damaged_epoch() else { return Ok(()) };
        self.report(Completion::Repair(Record::EpochStart(self.fetch_epoch_start(upstream, epoch).await?)))
            .await
    }

    /// Repairs a validator's epochs. While it stores no block, this also asks the URLs and its guests whether its epoch
    /// has ended: all the peers that it knows may have left since.
    async fn watch_epochs(&self) {
        let (mut detector, mut was_stalled) = (StallDetector::new(self.genesis.block_interval_ms), true);
        for upstream in 0_usize.. {
            let (epoch, tip_height) = (self.reader.get_epoch(), self.reader.get_tip_height());
            if let Err(error) = self.repair_epoch(upstream).await {
                tracing::debug!(upstream, "a repair failed: {error:#}");
            }
            let is_stalled = detector.poll_stall(tip_height, Instant::now());
            if std::mem::replace(&mut was_stalled, is_stalled) || is_stalled {
                let _ = self.report(Completion::Stall { is_stalled }).await;
            }
            if is_stalled
                && let Some(index) = upstream.checked_rem(self.upstreams.count_non_members())
                && self.fetch_epoch_start(index, epoch + 1).await.is_ok()
            {
                let _ = self.report(Completion::EpochEnded(epoch)).await;
            }
            sleep(EPOCH_CHECK_INTERVAL).await;
        }
    }

    /// Removes the repaired ones from `heights`.
    async fn repair_blocks(&self, upstream: usize, heights: &mut RangeInclusive<Height>) -> Result<()> {
        let (from_height, to_height) = heights.clone().into_inner();
        let request =
            StreamRequest { from_height, to_height: Some(to_height), epoch: self.reader.get_epoch() };
        let (mut stream, mut verifier) = (self.open_stream(upstream, request), None::<EpochVerifier>);
        for height in from_height.iter_through(to_height) {
            let record = stream.read_record().await?;
            let Record::Final(FinalBlock { block, preliminary, full }) = &record else {
                bail!("the stream lacks height {height}")
            };
            ensure!(block.header.get_height() == height, "the stream lacks height {height}");
            let epoch = block.header.get_epoch();
            let current = verifier.take().filter(|verifier| verifier.get_info().epoch == epoch);
            let current = verifier.insert(current.map_or_else(|| self.load_verifier(epoch), Ok)?);
            current.verify_block(block, preliminary, Some(full))?;
            self.report(Completion::Repair(record)).await?;
            *heights = height + 1..=to_height;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_resumes_above_a_height_that_the_upstream_lacks() {
        let select_height =
            |failure: Failure, last| select_resume_height(&failure.into(), &(Height(5)..=Height(last)));
        let pruned = || Failure::Pruned { earliest_height: 40 };
        assert_eq!([90, 39].map(|last| select_height(pruned(), last)), [Some(Height(40)), None]);
        let damaged = || Failure::Refused { code: "syncing".into(), message: String::new() };
        assert_eq!([6, 5].map(|last| select_height(damaged(), last)), [Some(Height(6)), None]);
        assert_eq!(select_height(Failure::Timeout, 90), None);
    }

    #[test]
    fn validator_is_stalled_only_after_two_block_intervals() {
        let (mut detector, start_time) = (StallDetector::new(2000), Instant::now());
        let stalls = [(0, 7), (1, 7), (3, 7), (4, 7), (5, 8)].map(|(time_s, height)| {
            detector.poll_stall(Height(height), start_time + Duration::from_secs(time_s))
        });
        assert_eq!(stalls, [false, false, false, true, false]);
    }
}
