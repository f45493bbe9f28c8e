//! What the protocol thread has published, shared with the HTTP thread.
//!
//! Invariants:
//! - `saved height <= full height <= preliminary height`, and none of them decreases.
//! - Every published height is in memory or readable from storage.
//! - No lock is held across I/O, hashing or serialization. A publication wakes at most one task on the HTTP
//!   thread, whatever the number of clients, and none if no stream or wait is open.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tiercert_storage::Reader;
use tiercert_types::{
    Aggregate, Block, Finality, FullCertificate, Genesis, Hash, Health, Height, Level, NotReadyReason,
    SavedCertificate, Slot, State, Status, TransactionIndex, ValidatorIndex,
};
use tokio::sync::Notify;

use crate::{
    error::{ApiError, ErrorCode, Result},
    metrics::Latencies,
};

/// Stored heights whose body stays in memory.
const RECENT_BLOCK_COUNT: u64 = 1;
/// Stored heights whose certificates stay in memory, at about 5 KB each with their events.
const RECENT_FINALITY_COUNT: u64 = 16;

/// The certificates of a recent height.
pub(crate) struct RecentFinality {
    preliminary: Finality,
    full: OnceLock<FullCertificate>,
    /// The stream event of each level, serialized by the first subscriber that needs it.
    pub events: [OnceLock<Bytes>; 3],
}

impl RecentFinality {
    /// Returns the finality object, with the full certificate if that is published.
    pub fn get_finality(&self) -> Finality {
        Finality { full: self.full.get().cloned(), ..self.preliminary.clone() }
    }
}

/// A consistent snapshot of the heights and the state.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    heights: [Height; 3],
    pub state: State,
    /// `None` if `state` is ready, and during the shutdown.
    pub not_ready_reason: Option<NotReadyReason>,
    /// The time of the slot after the latest block's. No transaction that expires before it can be included.
    pub next_slot_time_ms: u64,
}

impl Progress {
    pub fn get_height(&self, level: Level) -> Height {
        self.heights[level as usize]
    }

    pub fn ensure_ready(&self) -> Result<()> {
        let build_message = || {
            self.not_ready_reason.map_or("the validator is shutting down".into(), |reason| reason.to_string())
        };
        match self.state {
            State::Ready => Ok(()),
            State::Syncing => Err(ErrorCode::Syncing.with_message(build_message())),
            State::NoQuorum => Err(ErrorCode::NoQuorum.with_message(build_message())),
        }
    }

    /// Returns `not_found`, or the refusal of a validator that is not ready and so may lack what others have.
    pub fn build_missing_error(&self, message: String) -> ApiError {
        self.ensure_ready().err().unwrap_or_else(|| ErrorCode::NotFound.with_message(message))
    }

    pub fn ensure_reached(&self, height: Height, level: Level) -> Result<()> {
        let latest = self.get_height(level);
        if height == Height::ZERO {
            Err(ErrorCode::NotFound.with_message("there is no block at height 0: heights start at 1"))
        } else if height > latest {
            Err(self.build_missing_error(format!("height {height} is above the {level} height {latest}")))
        } else {
            Ok(())
        }
    }
}

struct Chain {
    progress: Progress,
    health: Health,
    ready_until: Instant,
    is_shutting_down: bool,
    /// Both queues hold consecutive heights and end at the preliminary height.
    finalities: VecDeque<Arc<RecentFinality>>,
    blocks: VecDeque<Arc<Block>>,
    saved: Option<SavedCertificate>,
}

impl Chain {
    fn get_progress(&self) -> Progress {
        let has_expired = self.ready_until <= Instant::now();
        let reason = self.health.not_ready_reason.or(has_expired.then_some(NotReadyReason::NoQuorum));
        let (state, not_ready_reason) = match self.is_shutting_down {
            true => (State::Syncing, None),
            false => (reason.map_or(State::Ready, NotReadyReason::get_state), reason),
        };
        Progress { state, not_ready_reason, ..self.progress }
    }

    fn get_entry<'a, T>(&self, queue: &'a VecDeque<T>, height: Height) -> Option<&'a T> {
        let depth = self.progress.get_height(Level::Preliminary).0.checked_sub(height.0)?;
        queue.iter().nth_back(depth.try_into().ok()?)
    }
}

/// Counts as an open stream or wait until it is dropped.
pub(crate) struct ListenerGuard {
    _reference: Arc<()>,
}

pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) reader: Reader,
    /// Each [`ListenerGuard`] holds one more reference.
    listeners: Arc<()>,
    /// For each level, signalled when its height or the state changes.
    pub(crate) published: [Notify; 3],
    pub(crate) latencies: Latencies,
    validator_index: ValidatorIndex,
    transaction_index: Arc<RwLock<TransactionIndex>>,
    chain: Mutex<Chain>,
    clock_offset_us: AtomicI64,
}

impl Ledger {
    /// Starts at the tip of `reader`, in the state `syncing`.
    ///
    /// The caller inserts each block into `transaction_index` before publishing it.
    pub fn new(
        genesis: Arc<Genesis>,
        validator_index: ValidatorIndex,
        reader: Reader,
        transaction_index: Arc<RwLock<TransactionIndex>>,
        saved: Option<SavedCertificate>,
    ) -> Arc<Self> {
        let tip_height = reader.get_tip_height();
        let saved_height = saved.as_ref().map_or(Height::ZERO, |saved| saved.get_height().min(tip_height));
        let progress = Progress {
            heights: [tip_height, tip_height, saved_height],
            state: State::Syncing,
            not_ready_reason: None,
            next_slot_time_ms: 0,
        };
        Arc::new(Self {
            genesis,
            reader,
            listeners: Arc::default(),
            published: Default::default(),
            latencies: Latencies::new(),
            validator_index,
            transaction_index,
            chain: Mutex::new(Chain {
                progress,
                health: Health { not_ready_reason: Some(NotReadyReason::Recovering), ..Health::default() },
                ready_until: Instant::now(),
                is_shutting_down: false,
                finalities: VecDeque::new(),
                blocks: VecDeque::new(),
                saved,
            }),
            clock_offset_us: AtomicI64::new(0),
        })
    }

    /// Panics unless `block` is at the height after the preliminary height.
    pub fn publish_preliminary(&self, block: Arc<Block>, preliminary: Aggregate) {
        let (height, header, block_hash) = (block.header.get_height(), block.header.clone(), block.hash);
        let next_slot_time_ms = self.genesis.get_slot_time_ms(header.slot.saturating_add(1));
        let finality = Arc::new(RecentFinality {
            preliminary: Finality { header, block_hash, preliminary, full: None, saved: None },
            full: OnceLock::new(),
            events: Default::default(),
        });
        self.advance_level(Level::Preliminary, height, |chain| {
            let previous = chain.progress.get_height(Level::Preliminary);
            assert_eq!(height, previous + 1, "preliminary heights must be consecutive");
            chain.progress.next_slot_time_ms = next_slot_time_ms;
            chain.finalities.push_back(finality);
            chain.blocks.push_back(block);
        });
    }

    /// Panics unless `height` follows the full height and is preliminary.
    pub fn publish_full(&self, height: Height, full: FullCertificate) {
        self.advance_level(Level::Full, height, |chain| {
            assert_eq!(
                height,
                chain.progress.get_height(Level::Full) + 1,
                "full heights must be consecutive"
            );
            let finality =
                chain.get_entry(&chain.finalities, height).expect("a full height must be preliminary");
            finality.full.get_or_init(|| full);
        });
    }

    /// Panics if `saved` is below the saved height or above the full height.
    pub fn publish_saved(&self, saved: SavedCertificate) {
        self.advance_level(Level::Saved, saved.get_height(), |chain| {
            let range = chain.progress.get_height(Level::Saved)..=chain.progress.get_height(Level::Full);
            assert!(
                range.contains(&saved.get_height()),
                "saved height {} is outside {range:?}",
                saved.get_height()
            );
            chain.saved = Some(saved);
        });
    }

    /// Call it after the heights that `health` vouches for are published. It allocates only if `health` changed.
    ///
    /// From `ready_until` on, `ready` is reported as `no_quorum`, also if the protocol thread is paused or blocked.
    pub fn set_health(&self, health: &Health, ready_until: Instant) {
        let mut chain = self.chain.lock();
        let must_notify = chain.health.not_ready_reason != health.not_ready_reason
            || (health.not_ready_reason.is_none() && ready_until < chain.ready_until);
        if chain.health != *health {
            chain.health = health.clone();
        }
        chain.ready_until = ready_until;
        drop(chain);
        if must_notify {
            Level::ALL.into_iter().for_each(|level| self.notify_listeners(level));
        }
    }

    /// From now on the state is `syncing`, whatever the protocol reports.
    pub(crate) fn begin_shutdown(&self) {
        self.chain.lock().is_shutting_down = true;
        Level::ALL.into_iter().for_each(|level| self.notify_listeners(level));
    }

    /// Shifts the clock against which expiry times are checked, as an injected fault.
    pub fn set_clock_offset_us(&self, offset_us: i64) {
        self.clock_offset_us.store(offset_us, Relaxed);
    }

    pub fn get_status(&self) -> Status {
        self.get_progress_and_status().1
    }

    /// Both describe the same instant.
    pub(crate) fn get_progress_and_status(&self) -> (Progress, Status) {
        let chain = self.chain.lock();
        let (progress, health) = (chain.get_progress(), &chain.health);
        let [preliminary_height, full_height, saved_height] = progress.heights.map(|height| height.0);
        let status = Status {
            index: self.validator_index.0,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            state: progress.state,
            voting: health.is_voting && !chain.is_shutting_down,
            preliminary_height,
            full_height,
            saved_height,
            chain_id: Some(self.genesis.chain_id),
            not_ready_reason: progress.not_ready_reason,
            down_validators: health.down_validators.iter().map(|index| index.0).collect(),
            quorum_margin: Some(health.quorum_margin),
            clock_error_ms: health.clock_error_ms,
        };
        (progress, status)
    }

    /// Applies `update`, raises the height of `level`, and evicts the heights that storage now serves.
    fn advance_level(&self, level: Level, height: Height, update: impl FnOnce(&mut Chain)) {
        let tip_height = self.reader.get_tip_height();
        let mut chain = self.chain.lock();
        update(&mut chain);
        let previous = std::mem::replace(&mut chain.progress.heights[level as usize], height);
        if chain.health.not_ready_reason.is_none() {
            let finalities = (previous + 1)
                .iter_through(height)
                .filter_map(|height| chain.get_entry(&chain.finalities, height));
            finalities.for_each(|finality| self.record_latency(level, finality.preliminary.header.slot));
        }
        let stored_height = tip_height.min(chain.progress.get_height(Level::Full));
        let unstored_count = chain.progress.get_height(Level::Preliminary).distance_from(stored_height);
        keep_newest(&mut chain.finalities, unstored_count + RECENT_FINALITY_COUNT);
        keep_newest(&mut chain.blocks, unstored_count + RECENT_BLOCK_COUNT);
        drop(chain);
        self.notify_listeners(level);
    }

    fn record_latency(&self, level: Level, slot: Slot) {
        let slot_time_ms = self.genesis.get_slot_time_ms(slot);
        self.latencies.record_latency(level, self.get_time_ms().saturating_sub(slot_time_ms));
    }

    fn notify_listeners(&self, level: Level) {
        if Arc::strong_count(&self.listeners) > 1 {
            self.published[level as usize].notify_one();
        }
    }

    /// A listener must be added before it reads the progress, whose lock then orders it before any publication.
    pub(crate) fn add_listener(&self) -> ListenerGuard {
        ListenerGuard { _reference: self.listeners.clone() }
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        let time_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        time_us.saturating_add_signed(self.clock_offset_us.load(Relaxed)) / 1000
    }

    pub(crate) fn get_progress(&self) -> Progress {
        self.chain.lock().get_progress()
    }

    pub(crate) fn get_recent_finality(&self, height: Height) -> Option<Arc<RecentFinality>> {
        let chain = self.chain.lock();
        chain.get_entry(&chain.finalities, height).cloned()
    }

    pub(crate) fn get_recent_block(&self, height: Height) -> Option<Arc<Block>> {
        let chain = self.chain.lock();
        chain.get_entry(&chain.blocks, height).cloned()
    }

    /// Returns `finality` with exactly the certificates of `level`, which its height has reached.
    pub(crate) fn convert_to_level(&self, mut finality: Finality, level: Level) -> Finality {
        match level {
            Level::Preliminary => finality.full = None,
            Level::Full => {}
            Level::Saved => finality.saved = self.chain.lock().saved.clone(),
        }
        finality
    }

    /// Returns the height of a recent transaction, which may not be published yet.
    pub(crate) fn find_transaction_height(&self, id: &Hash, expires_at_ms: Option<u64>) -> Option<Height> {
        let index = self.transaction_index.read();
        expires_at_ms
            .map_or_else(|| index.find_height(id), |expires_at_ms| index.get_height(id, expires_at_ms))
    }
}

fn keep_newest<T>(queue: &mut VecDeque<T>, count: u64) {
    queue.drain(..queue.len().saturating_sub(count as usize));
}
