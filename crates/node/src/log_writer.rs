//! Appends and syncs on a thread of its own. One sync covers everything that is queued when it starts.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::JoinHandle,
    time::Instant,
};

use anyhow::{Context, Result};
use tiercert_protocol::SyncId;
use tiercert_storage::Writer;
use tiercert_types::{Record, development::Statistics};
use tokio::sync::watch;

/// With a full queue the protocol thread blocks, since it must not run ahead of its disk without bound.
const QUEUE_LENGTH: usize = 16;

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    sync_id: Option<SyncId>,
}

#[derive(Default)]
struct Counters {
    bytes_written: AtomicU64,
    syncs: AtomicU64,
    sync_wait_us: AtomicU64,
}

pub struct LogWriter {
    records: Vec<Record>,
    batches: SyncSender<Batch>,
    synced: watch::Receiver<SyncId>,
    counters: Arc<Counters>,
    thread: JoinHandle<tiercert_storage::Result<()>>,
}

fn write_batches(
    mut writer: Writer,
    batches: &Receiver<Batch>,
    synced: &watch::Sender<SyncId>,
    counters: &Counters,
) -> tiercert_storage::Result<()> {
    while let Ok(mut batch) = batches.recv() {
        for mut next in batches.try_iter().take(QUEUE_LENGTH) {
            batch.records.append(&mut next.records);
            batch.sync_id = batch.sync_id.max(next.sync_id);
        }
        writer.append(&batch.records)?;
        counters.bytes_written.store(writer.get_bytes_written(), Relaxed);
        if let Some(sync_id) = batch.sync_id {
            let start = Instant::now();
            writer.sync()?;
            synced.send_replace(sync_id);
            counters.syncs.fetch_add(1, Relaxed);
            counters.sync_wait_us.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
        }
    }
    writer.sync()
}

impl LogWriter {
    pub fn start(writer: Writer) -> Result<Self> {
        let (batches, receiver) = sync_channel(QUEUE_LENGTH);
        let (sender, synced) = watch::channel(0);
        let counters = Arc::new(Counters::default());
        let thread_counters = counters.clone();
        let thread = crate::threads::spawn_thread("log", move || {
            write_batches(writer, &receiver, &sender, &thread_counters)
        })?;
        Ok(Self { records: Vec::new(), batches, synced, counters, thread })
    }

    /// Buffers `record` until the next `flush` or `request_sync`.
    pub fn append(&mut self, record: Record) {
        self.records.push(record);
    }

    pub fn request_sync(&mut self, sync_id: SyncId) {
        self.send_batch(Some(sync_id));
    }

    /// Makes buffered final blocks readable. Other records wait for the next sync, which saves a wake-up.
    pub fn flush(&mut self) {
        if self.records.iter().any(|record| matches!(record, Record::Final(_))) {
            self.send_batch(None);
        }
    }

    fn send_batch(&mut self, sync_id: Option<SyncId>) {
        // Sending fails only after a storage error, which `wait_for_sync` and `close` report.
        let _ = self.batches.send(Batch { records: std::mem::take(&mut self.records), sync_id });
    }

    /// Returns the latest completed sync, or `None` after a storage error. Cancel-safe.
    pub async fn wait_for_sync(&mut self) -> Option<SyncId> {
        self.synced.changed().await.ok()?;
        Some(*self.synced.borrow_and_update())
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.disk_bytes_written = self.counters.bytes_written.load(Relaxed);
        statistics.syncs = self.counters.syncs.load(Relaxed);
        statistics.sync_wait_us = self.counters.sync_wait_us.load(Relaxed);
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
