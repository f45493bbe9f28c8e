//! Appends and syncs on a thread of its own. One sync covers everything that is queued when it starts.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    task::Waker,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_protocol::SyncId;
use tiercert_storage::Writer;
use tiercert_types::{DurableState, Record, development::Statistics};

use crate::batch_queue::BatchQueue;

/// With a full queue the protocol thread blocks, since it must not run ahead of its disk without bound.
const QUEUE_LENGTH: usize = 16;
/// A sync replaces a damaged or deleted active segment, which a stalled chain needs too.
const IDLE_SYNC_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    sync_id: Option<SyncId>,
    /// See [`Writer::request_segment`].
    needs_segment: bool,
}

#[derive(Default)]
struct Progress {
    completed_sync: AtomicU64,
    has_stopped: AtomicBool,
    bytes_written: AtomicU64,
    syncs: AtomicU64,
    sync_wait_us: AtomicU64,
    busy_since: Mutex<Option<Instant>>,
}

pub struct LogWriter {
    records: Vec<Record>,
    state: DurableState,
    batches: SyncSender<Batch>,
    requested_sync: SyncId,
    reported_sync: SyncId,
    progress: Arc<Progress>,
    lane_batches: Arc<Mutex<BatchQueue>>,
    thread: JoinHandle<tiercert_storage::Result<()>>,
}

/// Lets another thread see whether the `log` thread waits for the disk.
pub struct DiskActivity(Arc<Progress>);

impl DiskActivity {
    /// Returns how long the current append or sync has taken.
    pub fn get_busy_time(&self) -> Option<Duration> {
        self.0.busy_since.lock().map(|time| time.elapsed())
    }
}

fn write_batches(
    mut writer: Writer,
    batches: &Receiver<Batch>,
    lane_batches: &Mutex<BatchQueue>,
    waker: &Waker,
    progress: &Progress,
) -> tiercert_storage::Result<()> {
    let (mut idle_at, mut lane_batch) = (Instant::now() + IDLE_SYNC_INTERVAL, None);
    let mut synced_bytes = writer.get_bytes_written();
    loop {
        *progress.busy_since.lock() = None;
        lane_batch = lane_batch.or_else(|| lane_batches.lock().pop_batch(Instant::now()));
        let timeout = idle_at.saturating_duration_since(Instant::now());
        let received = batches.recv_timeout(if lane_batch.is_some() { Duration::ZERO } else { timeout });
        let start = Instant::now();
        *progress.busy_since.lock() = Some(start);
        let mut batch = match received {
            Ok(batch) => batch,
            Err(RecvTimeoutError::Timeout) => {
                if start >= idle_at {
                    writer.sync()?;
                    synced_bytes = writer.get_bytes_written();
                    idle_at = Instant::now() + IDLE_SYNC_INTERVAL;
                } else if let Some(bytes) = lane_batch.take() {
                    writer.write_batch_ahead(bytes)?;
                    lane_batches.lock().record_write(start, start.elapsed());
                }
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return writer.sync(),
        };
        for mut next in batches.try_iter().take(QUEUE_LENGTH) {
            batch.records.append(&mut next.records);
            batch.sync_id = batch.sync_id.max(next.sync_id);
            batch.needs_segment |= next.needs_segment;
        }
        if batch.needs_segment {
            writer.request_segment();
        }
        writer.append(&batch.records)?;
        progress.bytes_written.store(writer.get_bytes_written(), Relaxed);
        if let Some(sync_id) = batch.sync_id {
            let start = Instant::now();
            writer.sync()?;
            progress.completed_sync.store(sync_id, Release);
            waker.wake_by_ref();
            progress.syncs.fetch_add(1, Relaxed);
            progress.sync_wait_us.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
        }
        if !batch.records.is_empty() || batch.sync_id.is_some() {
            idle_at = Instant::now() + IDLE_SYNC_INTERVAL;
            let total_bytes = writer.get_bytes_written();
            let new_bytes =
                batch.sync_id.map(|_| total_bytes - std::mem::replace(&mut synced_bytes, total_bytes));
            lane_batches.lock().record_append(start.elapsed(), new_bytes);
        }
    }
}

impl LogWriter {
    /// `waker` signals each completed sync, and a storage error.
    pub fn start(writer: Writer, state: DurableState, waker: Waker) -> Result<Self> {
        let (batches, receiver) = sync_channel(QUEUE_LENGTH);
        let progress = Arc::new(Progress::default());
        let lane_batches = Arc::new(Mutex::new(BatchQueue::new(Instant::now())));
        let (thread_progress, thread_batches) = (progress.clone(), lane_batches.clone());
        let thread = crate::threads::spawn_thread("log", move || {
            let result = write_batches(writer, &receiver, &thread_batches, &waker, &thread_progress);
            *thread_progress.busy_since.lock() = None;
            thread_progress.has_stopped.store(true, Release);
            waker.wake();
            result
        })?;
        Ok(Self {
            records: Vec::new(),
            state,
            batches,
            requested_sync: 0,
            reported_sync: 0,
            progress,
            lane_batches,
            thread,
        })
    }

    /// Buffers `record` until the next `flush` or `request_sync`.
    pub fn append(&mut self, record: Record) {
        self.state.apply(&record);
        self.records.push(record);
    }

    /// Offers a lane's `batch` to [`Writer::write_batch_ahead`]. It never blocks.
    pub fn write_batch_ahead(&mut self, batch: Bytes) {
        if self.lane_batches.lock().push_batch(batch, Instant::now()) {
            // If the queue is full, the thread is awake.
            let _ = self.batches.try_send(Batch::default());
        }
    }

    /// The state that a restart would find once all appended records are synced.
    pub fn get_state(&self) -> &DurableState {
        &self.state
    }

    pub fn get_last_sync_id(&self) -> SyncId {
        self.requested_sync
    }

    pub fn request_sync(&mut self, sync_id: SyncId) {
        self.requested_sync = sync_id;
        self.send_batch(Some(sync_id));
    }

    /// Has the next vote start a new file, for which no earlier backup can pass. A lost or copied log needs none: its
    /// backup is never resumed, and a later segment would outdate a repeated copy of the original.
    pub fn prepare_for_votes(&mut self) {
        if !self.state.is_lost && !self.state.is_copy {
            let records = std::mem::take(&mut self.records);
            let _ = self.batches.send(Batch { records, sync_id: None, needs_segment: true });
        }
    }

    /// Makes buffered final blocks and epochs readable. Other records wait for the next sync, which saves a wake-up.
    pub fn flush(&mut self) {
        if self.records.iter().any(|record| matches!(record, Record::Final(_) | Record::EpochStart(_))) {
            self.send_batch(None);
        }
    }

    fn send_batch(&mut self, sync_id: Option<SyncId>) {
        // Sending fails only after a storage error, which `take_completed_sync` and `close` report.
        let _ = self.batches.send(Batch {
            records: std::mem::take(&mut self.records),
            sync_id,
            needs_segment: false,
        });
    }

    /// Returns the latest completed sync, if it is new. Fails after a storage error.
    pub fn take_completed_sync(&mut self) -> Result<Option<SyncId>> {
        ensure!(!self.progress.has_stopped.load(Acquire), "the log thread stopped");
        let sync_id = self.progress.completed_sync.load(Acquire);
        Ok((std::mem::replace(&mut self.reported_sync, sync_id) != sync_id).then_some(sync_id))
    }

    pub fn get_activity(&self) -> DiskActivity {
        DiskActivity(self.progress.clone())
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.disk_bytes_written = self.progress.bytes_written.load(Relaxed);
        statistics.syncs = self.progress.syncs.load(Relaxed);
        statistics.sync_wait_us = self.progress.sync_wait_us.load(Relaxed);
    }

    /// Syncs what is queued, or returns the error that stopped the thread.
    pub fn close(mut self) -> Result<()> {
        self.send_batch(None);
        drop(self.batches);
        self.thread
            .join()
            .expect("a panic aborts the process")
            .context("the validator stops, because its log failed")
    }
}
