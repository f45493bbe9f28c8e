//! Encodes the large frames of the replication streams, within one limit on their memory.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_types::{Height, replication::Frame};

use crate::{
    budget::{Budget, attach_guard},
    error::Result,
    jobs::JobQueue,
    ledger::{Ledger, require_stored},
};

/// One read from storage ends at either limit.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_HEIGHTS: usize = 64;

/// What the replication streams of one server share.
pub(crate) struct Replication {
    pub jobs: JobQueue,
    /// The frames with blocks or epochs that are not yet written.
    frame_bytes: Arc<Budget>,
    /// The `Preliminary` frame that was encoded last, while any stream is writing it.
    latest_frame: Mutex<(Height, Weak<Bytes>)>,
}

impl Replication {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            jobs: JobQueue::new("follower reads"),
            frame_bytes: Budget::new("bytes of unsent blocks", max_bytes),
            latest_frame: Mutex::default(),
        }
    }

    pub fn reserve_frames(&self, frames: Bytes) -> Result<Bytes> {
        let reservation = self.frame_bytes.reserve(frames.len())?;
        Ok(attach_guard(frames, reservation))
    }

    /// Returns `None` if the block has left memory.
    pub fn encode_preliminary(&self, ledger: &Ledger, height: Height) -> Result<Option<Bytes>> {
        let mut latest = self.latest_frame.lock();
        let frame = match latest.1.upgrade().filter(|_| latest.0 == height) {
            Some(frame) => frame,
            None => {
                let recent = ledger.get_recent_block(height).zip(ledger.get_recent_finality(height));
                let Some((block, finality)) = recent else { return Ok(None) };
                let aggregate = finality.get_finality().preliminary;
                Arc::new(self.reserve_frames(Frame::Preliminary { block, aggregate }.encode())?)
            }
        };
        *latest = (height, Arc::downgrade(&frame));
        Ok(Some(attach_guard(Bytes::clone(&frame), frame)))
    }
}

/// Returns the frames of one or more stored blocks from `first_height` on, and their number.
pub(crate) fn read_frames(
    ledger: &Ledger,
    first_height: Height,
    last_height: Height,
) -> Result<(Bytes, u64)> {
    let (mut frames, mut frame_count) = (Vec::new(), 0);
    for height in first_height.iter_through(last_height).take(MAX_BATCH_HEIGHTS) {
        match require_stored(height, ledger.reader.read_final_encoded(height)) {
            Ok(encoded) => Frame::append_stored(&mut frames, &encoded),
            Err(error) if frame_count == 0 => return Err(error),
            Err(_) => break,
        }
        frame_count += 1;
        if frames.len() >= MAX_BATCH_BYTES {
            break;
        }
    }
    Ok((frames.into(), frame_count))
}
