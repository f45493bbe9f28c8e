//! Encodes the large frames of the replication streams, within one limit on their memory.
//!
//! Invariant: a stream owns no frame, only an offset into one, and copies each chunk out. Above the limit, the frame that
//! has been unread for longest is dropped, and its stream loads it again when it continues. So no stream ends for lack of
//! memory. Those reloads have their own thread and half of the memory, so slow readers displace only each other.

use std::{
    ops::RangeInclusive,
    sync::{Arc, Weak},
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_types::{Aggregate, ClientId, Epoch, Height, replication::Frame};

use crate::{
    error::{ErrorCode, Result},
    http2::BUFFER_BYTES,
    jobs::{JobQueue, REQUEST_CLIENT},
    ledger::{Ledger, require_stored},
};

/// One read from storage ends at either limit.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_HEIGHTS: usize = 64;

/// What the frames encode.
#[derive(Clone)]
pub(crate) enum Content {
    /// Loading it may lower the last height.
    Stored(RangeInclusive<Height>),
    Preliminary(Height, Aggregate),
    EpochStart(Epoch),
}

impl Content {
    /// It may read from storage.
    fn encode_frames(&mut self, ledger: &Ledger) -> Result<Bytes> {
        match self {
            Self::Stored(heights) => read_frames(ledger, heights),
            Self::Preliminary(height, aggregate) => {
                Ok(Frame::Preliminary { block: ledger.load_block(*height)?, aggregate: aggregate.clone() }
                    .encode())
            }
            Self::EpochStart(epoch) => Ok(Frame::EpochStart(ledger.load_epoch_start(*epoch)?).encode()),
        }
    }
}

/// The encoded frames, which are empty once they are evicted, and the time of their last read.
type Buffer = Mutex<(Bytes, Instant)>;

/// Loads frames, and bounds the bytes of those that it has loaded.
pub(crate) struct FramePool {
    jobs: JobQueue,
    max_bytes: usize,
    buffers: Mutex<Vec<Weak<Buffer>>>,
}

impl FramePool {
    fn new(name: &'static str, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { jobs: JobQueue::new(name), max_bytes, buffers: Mutex::default() })
    }

    /// The limits on streams and requests bound the waiting jobs.
    pub async fn run_client_job<T: Send + 'static>(
        &self,
        client: ClientId,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        REQUEST_CLIENT.scope(client, self.jobs.run_job(job)).await
    }

    /// Frames above `max_bytes` evict all others.
    fn insert_frames(&self, frames: Bytes) -> Arc<Buffer> {
        let (mut used_bytes, mut buffers) = (frames.len(), self.buffers.lock());
        let mut others = Vec::from_iter(buffers.drain(..).filter_map(|buffer| buffer.upgrade()));
        others.sort_by_cached_key(|buffer| std::cmp::Reverse(buffer.lock().1));
        let buffer = Arc::new(Mutex::new((frames, Instant::now())));
        buffers.push(Arc::downgrade(&buffer));
        for other in others {
            let frames = &mut other.lock().0;
            used_bytes += frames.len();
            if used_bytes > self.max_bytes {
                *frames = Bytes::new();
            } else {
                buffers.push(Arc::downgrade(&other));
            }
        }
        buffer
    }

    async fn load_frames(
        self: &Arc<Self>,
        (ledger, client): (&Arc<Ledger>, ClientId),
        mut content: Content,
        offset: usize,
    ) -> Result<FrameCursor> {
        let (pool, ledger) = (self.clone(), ledger.clone());
        let job = move || {
            let frames = content.encode_frames(&ledger)?;
            // With its first chunk, the cursor advances even if the frames are evicted at once.
            let (length, first_chunk) = (frames.len(), copy_chunk(&frames, offset));
            Ok(FrameCursor { content, buffer: pool.insert_frames(frames), length, offset, first_chunk })
        };
        self.run_client_job(client, job).await
    }
}

/// Returns `None` at the end of `frames`. The chunks are small, because `io_timeout_ms` applies to each.
fn copy_chunk(frames: &[u8], offset: usize) -> Option<Bytes> {
    frames.get(offset..)?.chunks(BUFFER_BYTES).next().map(Bytes::copy_from_slice)
}

/// The position of one stream in some frames.
pub(crate) struct FrameCursor {
    pub content: Content,
    buffer: Arc<Buffer>,
    length: usize,
    offset: usize,
    first_chunk: Option<Bytes>,
}

impl FrameCursor {
    pub fn is_finished(&self) -> bool {
        self.offset == self.length
    }

    pub fn is_started(&self) -> bool {
        self.offset > 0
    }

    fn take_loaded_chunk(&mut self) -> Option<Bytes> {
        let chunk = self.first_chunk.take().or_else(|| {
            let (frames, read_at) = &mut *self.buffer.lock();
            *read_at = Instant::now();
            copy_chunk(frames, self.offset)
        });
        chunk.inspect(|chunk| self.offset += chunk.len())
    }
}

/// What the replication streams of one server share.
pub(crate) struct Replication {
    /// For the reads of ceremonies.
    pub jobs: JobQueue,
    pub reads: Arc<FramePool>,
    reloads: Arc<FramePool>,
    /// The `Preliminary` frame that was encoded last, while any stream is writing it.
    latest_frame: Mutex<(Height, Weak<Buffer>)>,
}

impl Replication {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            jobs: JobQueue::new("ceremony reads"),
            reads: FramePool::new("follower reads", max_bytes / 2),
            reloads: FramePool::new("follower reloads", max_bytes / 2),
            latest_frame: Mutex::default(),
        }
    }

    pub async fn open_cursor(
        &self,
        reader: (&Arc<Ledger>, ClientId),
        content: Content,
    ) -> Result<FrameCursor> {
        self.reads.load_frames(reader, content, 0).await
    }

    /// Returns `None` if the block has left memory.
    pub fn open_preliminary(&self, ledger: &Ledger, height: Height) -> Option<FrameCursor> {
        let (block, finality) = ledger.get_recent_block(height).zip(ledger.get_recent_finality(height))?;
        let (aggregate, mut latest) = (finality.get_finality().preliminary, self.latest_frame.lock());
        let shared = latest.1.upgrade().filter(|_| latest.0 == height);
        let shared =
            shared.map(|buffer| (buffer.lock().0.len(), buffer.clone())).filter(|(length, _)| *length > 0);
        let (length, buffer) = shared.unwrap_or_else(|| {
            let frame = Frame::Preliminary { block, aggregate: aggregate.clone() }.encode();
            (frame.len(), self.reads.insert_frames(frame))
        });
        *latest = (height, Arc::downgrade(&buffer));
        Some(FrameCursor {
            content: Content::Preliminary(height, aggregate),
            buffer,
            length,
            offset: 0,
            first_chunk: None,
        })
    }

    /// `cursor` must not be finished.
    pub async fn read_chunk(
        &self,
        reader: (&Arc<Ledger>, ClientId),
        cursor: &mut FrameCursor,
    ) -> Result<Bytes> {
        if let Some(chunk) = cursor.take_loaded_chunk() {
            return Ok(chunk);
        }
        let reloaded = self.reloads.load_frames(reader, cursor.content.clone(), cursor.offset).await?;
        if reloaded.length != cursor.length {
            return Err(ErrorCode::Syncing.with_message("a block was damaged while it was sent"));
        }
        *cursor = reloaded;
        Ok(cursor.take_loaded_chunk().expect("a loaded cursor has its first chunk"))
    }
}

/// Returns the frames of one or more stored blocks from the start of `heights` on, and shortens `heights` to those.
fn read_frames(ledger: &Ledger, heights: &mut RangeInclusive<Height>) -> Result<Bytes> {
    let (mut frames, first_height) = (Vec::new(), *heights.start());
    for height in first_height.iter_through(*heights.end()).take(MAX_BATCH_HEIGHTS) {
        match require_stored(height, ledger.reader.read_final_encoded(height)) {
            Ok(encoded) => Frame::append_stored(&mut frames, &encoded),
            Err(error) if height == first_height => return Err(error),
            Err(_) => break,
        }
        *heights = first_height..=height;
        if frames.len() >= MAX_BATCH_BYTES {
            break;
        }
    }
    // The limit counts the length, so no spare capacity may stay allocated.
    Ok(frames.into_boxed_slice().into())
}
