//! Runs the scrub on a thread of its own, and repairs damaged heights that have become readable again.

use std::{
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use tiercert_api::Ledger;
use tiercert_protocol::{Input, MAX_ANSWER_BYTES, Message, Retention};
use tiercert_storage::{ProgressFile, Reader, SCRUB_INTERVAL, Scrubber};
use tiercert_types::{Height, PeerId};
use tokio::sync::mpsc;

use crate::{completion::Completion, threads::spawn_thread, ticker::Ticker};

/// The most damaged heights that one step reads again. The protocol verifies each one that is readable.
const MAX_RETRY_COUNT: usize = 128;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

struct Scrub {
    scrubber: Scrubber,
    reader: Reader,
    completions: mpsc::Sender<Completion>,
    /// The damaged heights below it had their turn.
    retry_height: Height,
}

/// On return, `reader` knows the damage that was known before the restart.
pub fn start_scrub(reader: Reader, completions: mpsc::Sender<Completion>) -> Result<ProgressFile> {
    let scrubber = Scrubber::start(reader.clone())?;
    let progress_file = scrubber.get_progress_file();
    let scrub = Scrub { scrubber, reader, completions, retry_height: Height::ZERO };
    spawn_thread("scrub", move || scrub.run_steps()).map(|_| progress_file)
}

impl Scrub {
    /// Returns when the driver has stopped.
    fn run_steps(mut self) -> Option<()> {
        let (mut ticker, mut next_warning_at) = (Ticker::new(SCRUB_INTERVAL), Instant::now());
        loop {
            ticker.wait_for_tick();
            let step_at = Instant::now();
            (!self.completions.is_closed()).then_some(())?;
            self.retry_damaged_heights()?;
            if let Err(error) = self.scrubber.run_step()
                && step_at >= next_warning_at
            {
                next_warning_at = step_at + WARNING_INTERVAL;
                tracing::warn!(%error, "a step of the scrub failed");
            }
        }
    }

    /// Passes on the blocks whose read error has ended, as a peer would. If all validators had that error, no peer does.
    fn retry_damaged_heights(&mut self) -> Option<()> {
        let (ranges, first_height) =
            (self.reader.get_damaged_ranges(), std::mem::take(&mut self.retry_height));
        let heights =
            ranges.iter().flat_map(|range| first_height.max(*range.start()).iter_through(*range.end()));
        let mut byte_count = 0;
        for (count, height) in heights.enumerate() {
            if count == MAX_RETRY_COUNT || byte_count >= MAX_ANSWER_BYTES {
                self.retry_height = height;
                break;
            }
            let Ok(Some(encoded)) = self.reader.read_final_encoded(height) else { continue };
            let Ok(bytes) = Message::encode_stored(&encoded) else { continue };
            byte_count += bytes.len();
            self.completions.blocking_send(Completion::ReadableBlock(bytes)).ok()?;
        }
        Some(())
    }
}

fn store_damage(progress_file: &ProgressFile) {
    if let Err(error) = progress_file.store_damage() {
        tracing::debug!(%error, "the damaged heights were not stored: the next step of the scrub repeats that");
    }
}

/// Stores newly found damage, and reports it to the event loop, and to the log at most once in [`WARNING_INTERVAL`].
pub struct DamageMonitor {
    reader: Reader,
    progress_file: ProgressFile,
    ledger: Arc<Ledger>,
    /// Wakes the `damage` thread, which exists from the first damage on.
    store_requests: Option<SyncSender<()>>,
    warned_at: Option<Instant>,
}

impl DamageMonitor {
    pub fn new(reader: Reader, progress_file: ProgressFile, ledger: Arc<Ledger>) -> Self {
        Self { reader, progress_file, ledger, store_requests: None, warned_at: None }
    }

    pub fn get_retention(&self) -> Retention {
        let earliest_height = self.reader.get_earliest_height();
        Retention { earliest_height, has_damaged_files: self.ledger.has_damaged_files() }
    }

    fn request_store(&mut self) {
        if self.store_requests.is_none() {
            let ((sender, requests), file) = (sync_channel(1), self.progress_file.clone());
            let thread = spawn_thread("damage", move || requests.iter().for_each(|()| store_damage(&file)));
            self.store_requests = thread.ok().map(|_| sender);
        }
        // A full queue holds a request already.
        let _ = self.store_requests.as_ref().map(|sender| sender.try_send(()));
    }

    /// Blocks until the known damage is durable.
    pub fn store_before_exit(&self) {
        if self.reader.get_damaged_count() > 0 {
            store_damage(&self.progress_file);
        }
    }

    pub fn take_input(&mut self) -> Option<Input<PeerId>> {
        let heights = self.reader.take_new_damage();
        let first = heights.first()?.0;
        self.request_store();
        if self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                count = heights.len(),
                first,
                "stored blocks are damaged: repairing them from peers"
            );
        }
        Some(Input::DamagedHeights(heights))
    }
}
