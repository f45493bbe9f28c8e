//! Runs the scrub on a thread of its own, and repairs damaged heights that have become readable again.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use tiercert_protocol::{Input, MAX_ANSWER_BYTES, Message};
use tiercert_storage::{Reader, SCRUB_INTERVAL, Scrubber};
use tiercert_types::{Height, ValidatorIndex};
use tokio::sync::mpsc;

use crate::{completion::Completion, threads::spawn_thread};

/// The most damaged heights that one step reads again. The protocol verifies each one that is readable.
const MAX_RETRY_COUNT: usize = 128;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// An exit waits this long for a running step, which stores the damage too.
const EXIT_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ScrubHandle {
    scrubber: Arc<Mutex<Scrubber>>,
    reader: Reader,
}

impl ScrubHandle {
    /// Stores the damage that was found since the last step, so that the next start knows it.
    pub fn store_damage(&self) {
        if self.reader.get_damaged_count() > 0
            && let Some(mut scrubber) = self.scrubber.try_lock_for(EXIT_LOCK_TIMEOUT)
            && let Err(error) = scrubber.store_progress()
        {
            tracing::warn!(%error, "the damaged heights were not stored");
        }
    }
}

struct Scrub {
    scrubber: Arc<Mutex<Scrubber>>,
    reader: Reader,
    index: ValidatorIndex,
    completions: mpsc::Sender<Completion>,
    /// The damaged heights below it had their turn.
    retry_height: Height,
}

/// On return, `reader` knows the damage that was known before the restart.
pub fn start_scrub(
    reader: Reader,
    index: ValidatorIndex,
    completions: mpsc::Sender<Completion>,
) -> Result<ScrubHandle> {
    let scrubber = Arc::new(Mutex::new(Scrubber::start(reader.clone())?));
    let handle = ScrubHandle { scrubber: scrubber.clone(), reader: reader.clone() };
    let scrub = Scrub { scrubber, reader, index, completions, retry_height: Height::ZERO };
    spawn_thread("scrub", move || scrub.run_steps()).map(|_| handle)
}

impl Scrub {
    /// Returns when the driver has stopped.
    fn run_steps(mut self) -> Option<()> {
        let (mut step_at, mut next_warning_at) = (Instant::now(), Instant::now());
        loop {
            step_at = Instant::now().max(step_at + SCRUB_INTERVAL);
            std::thread::sleep(step_at.saturating_duration_since(Instant::now()));
            (!self.completions.is_closed()).then_some(())?;
            self.retry_damaged_heights()?;
            let result = self.scrubber.lock().run_step();
            if let Err(error) = result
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
            self.completions
                .blocking_send(Completion::Input(Input::Message { sender: self.index, bytes }))
                .ok()?;
        }
        Some(())
    }
}

/// Reports newly found damage to the event loop, and to the log at most once in [`WARNING_INTERVAL`].
pub struct DamageMonitor {
    reader: Reader,
    warned_at: Option<Instant>,
}

impl DamageMonitor {
    pub fn new(reader: Reader) -> Self {
        Self { reader, warned_at: None }
    }

    pub fn take_input(&mut self) -> Option<Input> {
        let heights = self.reader.take_new_damage();
        let first = heights.first()?.0;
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
