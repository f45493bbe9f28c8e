//! The stream events of heights that have left memory.
//!
//! They are read in aligned batches, which all subscribers share, so those that resume together cost one pass over
//! storage. A subscriber holds no batch, and so takes no memory from the others if it stalls.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tiercert_types::{Height, Level};

use crate::{
    error::{ApiError, Result},
    history::read_finality,
    jobs::JobQueue,
    json::{encode_event, join_events},
    ledger::Ledger,
};

const BATCH_HEIGHTS: u64 = 16;
/// Allows each of 12,000 subscribers a batch of its own.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(10);

/// The level and the first height.
type BatchKey = (Level, Height);
/// Ends early if the level had not reached all of its heights.
type Batch = Arc<[Result<Bytes>]>;

#[derive(Default)]
struct Batches {
    loading: HashMap<BatchKey, Shared<BoxFuture<'static, Result<Batch>>>>,
    /// The least recently used batch is first. None has an error.
    cached: VecDeque<(BatchKey, Batch)>,
    cached_bytes: usize,
}

fn sum_batch_bytes(batch: &Batch) -> usize {
    batch.iter().flatten().map(Bytes::len).sum()
}

impl Batches {
    fn remove_batch(&mut self, index: usize) -> Option<Batch> {
        let (_, batch) = self.cached.remove(index)?;
        self.cached_bytes -= sum_batch_bytes(&batch);
        Some(batch)
    }

    fn insert_batch(&mut self, key: BatchKey, batch: Batch, max_bytes: usize) {
        self.cached_bytes += sum_batch_bytes(&batch);
        self.cached.push_back((key, batch));
        while self.cached_bytes > max_bytes && self.cached.len() > 1 {
            self.remove_batch(0);
        }
    }
}

/// Exists while a subscriber replays.
#[derive(Default)]
pub(crate) struct ReplayCache(Mutex<Batches>);

pub(crate) struct Replays {
    ledger: Arc<Ledger>,
    /// The cache holds at most this, or else a single batch.
    max_bytes: usize,
    jobs: JobQueue,
    cache: Mutex<Weak<ReplayCache>>,
}

impl Replays {
    pub fn new(ledger: Arc<Ledger>, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { ledger, max_bytes, jobs: JobQueue::new("replay reads"), cache: Mutex::default() })
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cache.lock().upgrade().map_or(0, |cache| cache.0.lock().cached_bytes)
    }

    pub fn open_cache(&self) -> Arc<ReplayCache> {
        let mut current = self.cache.lock();
        let cache = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&cache);
        cache
    }

    /// Returns one or more events from the stored `height` on, and their number. The read continues if this is dropped.
    pub async fn load_events(
        self: &Arc<Self>,
        cache: &Arc<ReplayCache>,
        level: Level,
        height: Height,
    ) -> Result<(Bytes, u64)> {
        let index = height.0.saturating_sub(1) % BATCH_HEIGHTS;
        let key = (level, Height(height.0 - index));
        loop {
            let batch = self.find_batch(cache, key, index as usize).await?;
            // A read that began before the level reached `height` lacks it.
            let Some(first) = batch.get(index as usize) else { continue };
            let events = batch[index as usize..].iter().map_while(|event| event.clone().ok());
            return first.clone().map(|_| join_events(events).expect("the first event is readable"));
        }
    }

    /// Returns the cached batch if it has the event at `index`, and otherwise its read.
    fn find_batch(
        self: &Arc<Self>,
        cache: &Arc<ReplayCache>,
        key: BatchKey,
        index: usize,
    ) -> BoxFuture<'static, Result<Batch>> {
        let mut batches = cache.0.lock();
        let position = batches.cached.iter().rposition(|(cached_key, _)| *cached_key == key);
        if let Some(batch) = position.and_then(|position| batches.remove_batch(position))
            && index < batch.len()
        {
            batches.insert_batch(key, batch.clone(), self.max_bytes);
            return std::future::ready(Ok(batch)).boxed();
        }
        let start_read = || {
            let task = tokio::spawn(self.clone().read_batch(cache.clone(), key));
            task.map(|result| result.unwrap_or_else(|_| Err(ApiError::from_shutdown()))).boxed().shared()
        };
        batches.loading.entry(key).or_insert_with(start_read).clone().boxed()
    }

    async fn read_batch(self: Arc<Self>, cache: Arc<ReplayCache>, key: BatchKey) -> Result<Batch> {
        let (ledger, (level, first_height)) = (self.ledger.clone(), key);
        let job = move || {
            let last_height = ledger.get_progress().get_height(level);
            let heights = first_height.iter_through(last_height).take(BATCH_HEIGHTS as usize);
            Ok(Batch::from_iter(
                heights.map(|height| Ok(encode_event(&read_finality(&ledger, height, level)?))),
            ))
        };
        let result = self.jobs.run_job_within(MAX_QUEUE_DELAY, job).await;
        let mut batches = cache.0.lock();
        batches.loading.remove(&key);
        if let Ok(batch) = &result
            && batch.iter().all(Result::is_ok)
        {
            batches.insert_batch(key, batch.clone(), self.max_bytes);
        }
        result
    }
}
