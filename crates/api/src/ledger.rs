//! What the protocol thread has published, shared with the HTTP thread.
//!
//! Invariants:
//! - `saved height <= full height <= preliminary height`, and none of them decreases.
//! - Every published height is in memory or readable from storage.
//! - No lock is held across I/O, hashing or serialization. A publication wakes at most one task on the HTTP
//!   thread, whatever the number of clients, and none if no stream or wait is open for its level.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use tiercert_application::Application;
use tiercert_dkg::CeremonyStatus;
use tiercert_storage::Reader;
use tiercert_types::{
    Aggregate, Block, Epoch, EpochInfo, EpochStart, Finality, FullCertificate, Genesis, Hash, Header, Health,
    Height, Level, NotReadyReason, Role, SavedCertificate, State, Status, TransactionIndex, ValidatorIndex,
};
use tokio::{sync::Notify, time::timeout};

use crate::{
    clock::{ChainTime, Clock},
    error::{ApiError, ErrorCode, Result},
    json::append_json,
    latencies::Latencies,
    progress::Progress,
    recent_ids::RecentIds,
    retention::{CeremonyStore, PruningLimit},
    steady_clock::SteadyInstant,
};

/// Stored heights whose body stays in memory.
const RECENT_BLOCK_COUNT: u64 = 1;
/// Stored heights whose certificates stay in memory, at about 5 KB each with their events.
const RECENT_FINALITY_COUNT: u64 = 16;
/// The protocol thread publishes at least once a second. After this long it is blocked, so it casts no vote and learns
/// of no failure.
const MAX_MARGIN_AGE: Duration = Duration::from_secs(2);
/// The rest of its assessment lasts longer, since a slow disk often blocks it briefly during a catch-up.
const MAX_HEALTH_AGE: Duration = Duration::from_secs(10);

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

/// What the transaction index knows of an id.
pub(crate) enum Lookup {
    /// The height may not be published yet.
    Found(Height),
    /// No block up to the preliminary height holds it. Without an expiry, this covers only the retained ids.
    Absent,
    /// Its expiry is older than the index, so only storage can tell.
    Evicted,
}

struct Chain {
    /// Indexed by [`Level`].
    heights: [Height; 3],
    next_slot_time_ms: u64,
    chain_time: Option<ChainTime>,
    health: Health,
    ready_until: SteadyInstant,
    /// `None` until the protocol thread has run, and from a follower's promotion until it has run again.
    health_updated_at: Option<Instant>,
    is_shutting_down: bool,
    /// Both queues hold consecutive heights and end at the preliminary height.
    finalities: VecDeque<Arc<RecentFinality>>,
    blocks: VecDeque<Arc<Block>>,
    saved: Option<SavedCertificate>,
    epoch_info: Arc<EpochInfo>,
    /// The latest epoch's start, and any earlier ones that storage does not serve yet.
    epoch_starts: Vec<Arc<EpochStart>>,
    /// `None` on a follower.
    validator_index: Option<ValidatorIndex>,
}

impl Chain {
    fn get_progress(&self) -> Progress {
        let has_expired = self.ready_until <= SteadyInstant::now();
        let reason = match self.health.not_ready_reason {
            Some(_) if self.is_health_expired() => Some(NotReadyReason::NoQuorum),
            reason => reason.or(has_expired.then_some(NotReadyReason::NoQuorum)),
        };
        let (state, not_ready_reason) = match self.is_shutting_down {
            true => (State::Syncing, None),
            false => (reason.map_or(State::Ready, NotReadyReason::get_state), reason),
        };
        let Self { heights, next_slot_time_ms, chain_time, .. } = *self;
        let is_stalled_by_backlog =
            not_ready_reason == Some(NotReadyReason::FinalityStalled) && self.health.is_stalled_by_backlog();
        let max_clock_lag_ms = self.health.max_clock_lag_ms;
        Progress {
            heights,
            state,
            not_ready_reason,
            is_stalled_by_backlog,
            next_slot_time_ms,
            chain_time,
            max_clock_lag_ms,
        }
    }

    fn is_health_expired(&self) -> bool {
        self.health_updated_at.is_some_and(|time| time.elapsed() > MAX_HEALTH_AGE)
    }

    fn get_height(&self, level: Level) -> Height {
        self.heights[level as usize]
    }

    fn get_entry<'a, T>(&self, queue: &'a VecDeque<T>, height: Height) -> Option<&'a T> {
        let depth = self.get_height(Level::Preliminary).0.checked_sub(height.0)?;
        queue.iter().nth_back(depth.try_into().ok()?)
    }
}

/// Counts as an open stream or wait until it is dropped.
pub(crate) struct ListenerGuard {
    listener_count: Arc<AtomicUsize>,
}

impl Drop for ListenerGuard {
    fn drop(&mut self) {
        self.listener_count.fetch_sub(1, SeqCst);
    }
}

pub struct Ledger {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) reader: Reader,
    /// For each level, the number of [`ListenerGuard`]s.
    listener_counts: [Arc<AtomicUsize>; 3],
    /// For each level, signalled when its height or the state changes, or `ready_until` needs a new timer.
    published: [Notify; 3],
    pub(crate) clock: Clock,
    pub(crate) latencies: Latencies,
    pub(crate) recent_ids: RecentIds,
    transaction_index: Arc<RwLock<TransactionIndex>>,
    chain: Mutex<Chain>,
    /// Its thread reads from this ledger, so a strong reference would keep both alive.
    application: OnceLock<Weak<Application>>,
    /// The JSON of `GET /v1/change`.
    change_status: Mutex<Option<Bytes>>,
    ceremony_store: OnceLock<Arc<dyn CeremonyStore>>,
    pruning_limit: Mutex<Option<PruningLimit>>,
    lacks_ceremony: AtomicBool,
    process_id: Hash,
}

impl Ledger {
    /// Starts at the tip of `reader`, in epoch 0 and in the state `syncing`. A follower has no `validator_index`.
    ///
    /// The caller inserts each block into `transaction_index` before publishing it.
    pub fn new(
        genesis: Arc<Genesis>,
        validator_index: impl Into<Option<ValidatorIndex>>,
        reader: Reader,
        transaction_index: Arc<RwLock<TransactionIndex>>,
        saved: Option<SavedCertificate>,
    ) -> Arc<Self> {
        let tip_height = reader.get_tip_height();
        let saved_height = saved.as_ref().map_or(Height::ZERO, |saved| saved.get_height().min(tip_height));
        let (clock, next_slot_time_ms) = (Clock::new(&genesis), genesis.genesis_time_ms);
        let epoch_info = Arc::new(EpochInfo::from(&*genesis));
        Arc::new(Self {
            genesis,
            reader,
            listener_counts: Default::default(),
            published: Default::default(),
            latencies: Latencies::new(&clock),
            clock,
            recent_ids: RecentIds::default(),
            transaction_index,
            application: OnceLock::new(),
            change_status: Mutex::default(),
            ceremony_store: OnceLock::new(),
            pruning_limit: Mutex::default(),
            lacks_ceremony: AtomicBool::new(false),
            // The standard library seeds each `RandomState` from the operating system.
            process_id: Hash::compute(&[&RandomState::new().hash_one(()).to_le_bytes()]),
            chain: Mutex::new(Chain {
                heights: [tip_height, tip_height, saved_height],
                next_slot_time_ms,
                chain_time: None,
                health: Health { not_ready_reason: Some(NotReadyReason::Recovering), ..Health::default() },
                ready_until: SteadyInstant::now(),
                health_updated_at: None,
                is_shutting_down: false,
                finalities: VecDeque::new(),
                blocks: VecDeque::new(),
                saved,
                epoch_info,
                epoch_starts: Vec::new(),
                validator_index: validator_index.into(),
            }),
        })
    }

    /// Only the first call has an effect.
    pub fn attach_ceremony_store(&self, store: Arc<dyn CeremonyStore>) {
        self.ceremony_store.get_or_init(|| store);
    }

    pub(crate) fn get_ceremony_store(&self) -> Option<&dyn CeremonyStore> {
        self.ceremony_store.get().map(|store| &**store)
    }

    pub fn set_pruning_limit(&self, limit: Option<PruningLimit>) {
        *self.pruning_limit.lock() = limit;
    }

    pub(crate) fn get_pruning_limit(&self) -> Option<PruningLimit> {
        *self.pruning_limit.lock()
    }

    /// Records whether the node lacks a part of a ceremony that it needs, and whose blocks are pruned.
    pub fn set_ceremony_damage(&self, is_damaged: bool) {
        self.lacks_ceremony.store(is_damaged, SeqCst);
    }

    /// Whether that holds, or the start of an epoch is known to be damaged.
    pub fn has_damaged_files(&self) -> bool {
        self.lacks_ceremony.load(SeqCst) || self.reader.find_damaged_epoch().is_some()
    }

    pub(crate) fn ensure_retained(&self, height: Height) -> Result<()> {
        let earliest_height = self.reader.get_earliest_height();
        if height < earliest_height { Err(ApiError::from_pruning(earliest_height)) } else { Ok(()) }
    }

    pub fn set_change_status(&self, status: &CeremonyStatus) {
        #[derive(Serialize)]
        struct Answer<'a> {
            chain_id: Hash,
            #[serde(flatten)]
            status: &'a CeremonyStatus,
        }
        let mut json = Vec::new();
        append_json(&mut json, &Answer { chain_id: self.genesis.chain_id, status });
        *self.change_status.lock() = Some(json.into());
    }

    pub(crate) fn get_change_status(&self) -> Option<Bytes> {
        self.change_status.lock().clone()
    }

    /// Panics unless `block` is at the height after the preliminary height.
    pub fn publish_preliminary(&self, block: Arc<Block>, preliminary: Aggregate) {
        let (height, header, block_hash) = (block.header.get_height(), block.header.clone(), block.hash);
        let next_slot_time_ms = self.genesis.get_slot_time_ms(header.slot.saturating_add(1));
        let chain_time = ChainTime {
            slot_time_ms: self.genesis.get_slot_time_ms(header.slot),
            published_at: Instant::now(),
        };
        let finality = Arc::new(RecentFinality {
            preliminary: Finality { header, block_hash, preliminary, full: None, saved: None },
            full: OnceLock::new(),
            events: Default::default(),
        });
        self.advance_level(Level::Preliminary, height, |chain| {
            let previous = chain.get_height(Level::Preliminary);
            assert_eq!(height, previous + 1, "preliminary heights must be consecutive");
            (chain.next_slot_time_ms, chain.chain_time) = (next_slot_time_ms, Some(chain_time));
            chain.finalities.push_back(finality);
            chain.blocks.push_back(block);
        });
    }

    /// Panics unless `height` follows the full height and is preliminary.
    pub fn publish_full(&self, height: Height, full: FullCertificate) {
        let block = self.get_recent_block(height);
        self.advance_level(Level::Full, height, |chain| {
            assert_eq!(height, chain.get_height(Level::Full) + 1, "full heights must be consecutive");
            let finality =
                chain.get_entry(&chain.finalities, height).expect("a full height must be preliminary");
            finality.full.get_or_init(|| full);
        });
        if let Some((application, counters)) =
            self.get_application().zip(block.and_then(|block| block.commitments.application))
        {
            application.set_progress(counters.into());
        }
    }

    /// From now on, `application` learns of each full block.
    pub(crate) fn attach_application(&self, application: &Arc<Application>) {
        self.application.set(Arc::downgrade(application)).expect("a node has one application");
    }

    pub(crate) fn is_execution_stalled(&self) -> bool {
        self.chain.lock().blocks.back().is_some_and(|block| block.commitments.is_execution_stalled())
    }

    fn get_application(&self) -> Option<Arc<Application>> {
        self.application.get()?.upgrade()
    }

    /// Panics if `saved` is below the saved height or above the full height.
    pub fn publish_saved(&self, saved: SavedCertificate) {
        self.advance_level(Level::Saved, saved.get_height(), |chain| {
            let range = chain.get_height(Level::Saved)..=chain.get_height(Level::Full);
            assert!(
                range.contains(&saved.get_height()),
                "saved height {} is outside {range:?}",
                saved.get_height()
            );
            chain.saved = Some(saved);
        });
    }

    /// Call it before any certificate of the epoch is published, and at the start for the latest stored epoch.
    pub fn publish_epoch(&self, start: Arc<EpochStart>) {
        let validator_index = self.chain.lock().validator_index;
        self.publish_epoch_with_index(start, validator_index);
    }

    /// Also sets the index, so that no status has the new epoch with the old index.
    pub fn publish_epoch_with_index(&self, start: Arc<EpochStart>, validator_index: Option<ValidatorIndex>) {
        let (stored_epoch, mut chain) = (self.reader.get_epoch(), self.chain.lock());
        chain.validator_index = validator_index;
        chain.epoch_starts.retain(|start| start.info.epoch > stored_epoch);
        chain.epoch_info = start.info.clone();
        // The health is that of the previous set until the next `set_health`, and shows no vote in this one.
        chain.health.down_validators = ValidatorIndex::iter_all(start.info.members.len()).collect();
        chain.health.quorum_margin = chain.health.quorum_margin.min(0);
        self.clock.set_max_delay_ms(start.info.parameters.max_delay_ms);
        chain.epoch_starts.push(start);
        drop(chain);
        // The next block may need the votes of joiners, which wait for this start on their replication streams.
        self.notify_all_levels();
    }

    /// `None` makes the role that of a follower.
    pub fn set_validator_index(&self, validator_index: Option<ValidatorIndex>) {
        let mut chain = self.chain.lock();
        let was_follower = std::mem::replace(&mut chain.validator_index, validator_index).is_none();
        // A follower's health says nothing about the vote log or the quorum.
        if was_follower && validator_index.is_some() {
            chain.health_updated_at = None;
        }
    }

    pub fn get_epoch_info(&self) -> Arc<EpochInfo> {
        self.chain.lock().epoch_info.clone()
    }

    /// Call it after the heights that `health` vouches for are published. It allocates only if `health` changed.
    ///
    /// From `ready_until` on, `ready` is reported as `no_quorum`, also if the protocol thread is paused or blocked.
    pub fn set_health(&self, health: &Health, ready_until: SteadyInstant) {
        let mut chain = self.chain.lock();
        let needs_timer = ready_until < chain.ready_until || chain.ready_until <= SteadyInstant::now();
        let must_notify = chain.health.not_ready_reason != health.not_ready_reason
            || (health.not_ready_reason.is_none() && needs_timer);
        if chain.health != *health {
            chain.health = health.clone();
        }
        (chain.ready_until, chain.health_updated_at) = (ready_until, Some(Instant::now()));
        drop(chain);
        if must_notify {
            self.notify_all_levels();
        }
    }

    /// From now on the state is `syncing`, whatever the protocol reports.
    pub fn begin_shutdown(&self) {
        self.chain.lock().is_shutting_down = true;
        self.notify_all_levels();
    }

    /// Shifts the clock against which expiry times are checked, as an injected fault.
    pub fn set_clock_offset_us(&self, offset_us: i64) {
        self.clock.set_offset_us(offset_us);
    }

    pub fn get_status(&self) -> Status {
        self.get_progress_and_status().1
    }

    /// Both describe the same instant.
    pub(crate) fn get_progress_and_status(&self) -> (Progress, Status) {
        let application = self.get_application().map(|application| application.get_summary());
        let (earliest_height, is_archive) = (self.reader.get_earliest_height().0, self.reader.is_archive());
        let damaged_ranges = if is_archive { self.reader.get_damaged_ranges() } else { Vec::new() };
        let intact_height = damaged_ranges.first().map_or(u64::MAX, |heights| heights.start().0 - 1);
        let chain = self.chain.lock();
        let (progress, health) = (chain.get_progress(), &chain.health);
        let [preliminary_height, full_height, saved_height] = progress.heights.map(|height| height.0);
        let is_blocked = chain.health_updated_at.is_none_or(|time| time.elapsed() > MAX_MARGIN_AGE);
        // Readiness, which has its own expiry, shows a quorum and no more.
        let is_outdated = is_blocked && progress.state != State::Ready;
        let (max_margin, down_validators) = match is_outdated {
            true => (-1, (0..chain.epoch_info.members.len() as u32).collect()),
            false => (
                if is_blocked { 0 } else { i64::MAX },
                health.down_validators.iter().map(|index| index.0).collect(),
            ),
        };
        let mut status = Status {
            index: chain.validator_index.map_or(u32::MAX, |index| index.0),
            role: chain.validator_index.map_or(Role::Follower, |_| Role::Validator),
            epoch: chain.epoch_info.epoch.0,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            state: progress.state,
            voting: health.is_voting && !chain.is_shutting_down && !is_outdated,
            preliminary_height,
            full_height,
            saved_height,
            earliest_height,
            archive: is_archive,
            archived_height: if is_archive { saved_height.min(intact_height) } else { 0 },
            archive_process_id: is_archive.then_some(self.process_id),
            chain_id: Some(self.genesis.chain_id),
            not_ready_reason: progress.not_ready_reason,
            down_validators,
            quorum_margin: Some(health.quorum_margin.min(max_margin)),
            clock_error_ms: if chain.is_health_expired() { 0 } else { health.clock_error_ms },
            vote_log: chain.health_updated_at.map(|_| health.vote_log),
            drain: health.drain,
            application,
        };
        if status.role == Role::Follower {
            (status.down_validators, status.quorum_margin, status.vote_log) = Default::default();
        }
        (progress, status)
    }

    /// Applies `update`, raises the height of `level`, and evicts the heights that storage now serves.
    fn advance_level(&self, level: Level, height: Height, update: impl FnOnce(&mut Chain)) {
        let tip_height = self.reader.get_tip_height();
        let mut chain = self.chain.lock();
        update(&mut chain);
        let previous = std::mem::replace(&mut chain.heights[level as usize], height);
        let Health { not_ready_reason, clock_error_ms, .. } = chain.health;
        if not_ready_reason.is_none() && clock_error_ms == 0 && self.clock.is_plausible(chain.chain_time) {
            let heights = (previous + 1).iter_through(height);
            for finality in heights.filter_map(|height| chain.get_entry(&chain.finalities, height)) {
                let slot_time_ms = self.genesis.get_slot_time_ms(finality.preliminary.header.slot);
                self.latencies.record_latency(&self.clock, level, slot_time_ms);
            }
        }
        let stored_height = tip_height.min(chain.get_height(Level::Full));
        let unstored_count = chain.get_height(Level::Preliminary).distance_from(stored_height);
        keep_newest(&mut chain.finalities, unstored_count + RECENT_FINALITY_COUNT);
        let evicted_blocks = keep_newest(&mut chain.blocks, unstored_count + RECENT_BLOCK_COUNT);
        drop(chain);
        self.notify_listeners(level);
        evicted_blocks.iter().for_each(|block| self.recent_ids.insert_block(block));
    }

    fn has_listeners(&self, level: Level) -> bool {
        self.listener_counts[level as usize].load(SeqCst) > 0
    }

    fn notify_listeners(&self, level: Level) {
        if self.has_listeners(level) {
            self.published[level as usize].notify_one();
        }
    }

    fn notify_all_levels(&self) {
        Level::ALL.into_iter().for_each(|level| self.notify_listeners(level));
    }

    /// A listener must be added before it reads the progress, whose lock then orders it before any publication.
    pub(crate) fn add_listener(&self, level: Level) -> ListenerGuard {
        let listener_count = self.listener_counts[level as usize].clone();
        if listener_count.fetch_add(1, SeqCst) == 0 {
            // Starts the timer of `wait_for_change`.
            self.notify_listeners(level);
        }
        ListenerGuard { listener_count }
    }

    /// While there are listeners, returns when the height of `level` or the state may have changed. That includes
    /// the expiry of readiness, which no thread signals, once for each deadline. Only one task may wait for each level.
    pub(crate) async fn wait_for_change(&self, level: Level, reported_expiry: &mut Option<SteadyInstant>) {
        let (published, ready_until) =
            (self.published[level as usize].notified(), self.chain.lock().ready_until);
        if self.has_listeners(level) && *reported_expiry != Some(ready_until) {
            let result = timeout(ready_until.duration_since(SteadyInstant::now()), published).await;
            // The timer follows the slewed clock, so it can fire before `ready_until`.
            *reported_expiry =
                (result.is_err() && ready_until <= SteadyInstant::now()).then_some(ready_until);
        } else {
            published.await;
        }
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

    /// Returns the block of a published `height`. It may read from storage.
    pub(crate) fn load_block(&self, height: Height) -> Result<Arc<Block>> {
        match self.get_recent_block(height) {
            Some(block) => Ok(block),
            None => Ok(require_stored(height, self.reader.read_final(height))?.block),
        }
    }

    /// As [`Self::load_block`], for the header and the body. It relies on the log's checksums, and hashes nothing.
    pub(crate) fn load_body(&self, height: Height) -> Result<(Header, Bytes)> {
        if let Some(block) = self.get_recent_block(height) {
            return Ok((block.header.clone(), block.body.to_bytes()));
        }
        let encoded = Bytes::from(require_stored(height, self.reader.read_final_encoded(height))?);
        let mut remaining = &encoded[..];
        let (header, _metadata, length): (Header, Vec<u8>, u32) =
            borsh::BorshDeserialize::deserialize(&mut remaining).expect("a stored block has a body");
        Ok((header, encoded.slice_ref(&remaining[..length as usize])))
    }

    /// Returns the start of a published `epoch` above 0. It may read from storage.
    pub(crate) fn load_epoch_start(&self, epoch: Epoch) -> Result<Arc<EpochStart>> {
        let recent = self.chain.lock().epoch_starts.iter().find(|start| start.info.epoch == epoch).cloned();
        recent.or_else(|| self.reader.read_epoch_start(epoch).ok()?.map(Arc::new)).ok_or_else(|| {
            ErrorCode::Syncing
                .with_message(format!("epoch {epoch} is unreadable until it is repaired from peers"))
        })
    }

    /// Returns the start of the epoch of [`Self::get_epoch_info`], unless that is epoch 0.
    pub fn get_epoch_start(&self) -> Option<Arc<EpochStart>> {
        self.chain.lock().epoch_starts.last().cloned()
    }

    pub fn get_saved(&self) -> Option<SavedCertificate> {
        self.chain.lock().saved.clone()
    }

    /// Returns the header of a published `height`. It may read from storage.
    pub(crate) fn load_header(&self, height: Height) -> Result<Header> {
        match self.get_recent_finality(height) {
            Some(recent) => Ok(recent.preliminary.header.clone()),
            None => Ok(require_stored(height, self.reader.read_finality(height))?.header),
        }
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

    /// Fails instead of reporting a miss while the index lacks a block up to the preliminary height of `progress`.
    pub(crate) fn find_transaction(
        &self,
        progress: &Progress,
        id: &Hash,
        expires_at_ms: Option<u64>,
    ) -> Result<Lookup> {
        let index = self.transaction_index.read();
        let height = expires_at_ms
            .map_or_else(|| index.find_height(id), |expires_at_ms| index.get_height(id, expires_at_ms));
        let evicted_expiries = self.genesis.genesis_time_ms..index.get_oldest_expiry_ms();
        if let Some(height) = height {
            Ok(Lookup::Found(height))
        } else if expires_at_ms.is_some_and(|expires_at_ms| evicted_expiries.contains(&expires_at_ms)) {
            Ok(Lookup::Evicted)
        } else if index.is_complete_through(progress.get_height(Level::Preliminary)) {
            Ok(Lookup::Absent)
        } else {
            progress.ensure_ready().and(Err(NotReadyReason::DamagedBlocks.into()))
        }
    }
}

/// Converts the result of a storage read at a published `height`. A failure is never `not_found`.
pub(crate) fn require_stored<T>(height: Height, result: tiercert_storage::Result<Option<T>>) -> Result<T> {
    if let Err(tiercert_storage::Error::Pruned { earliest_height, .. }) = result {
        return Err(ApiError::from_pruning(earliest_height));
    }
    let value = result.inspect_err(|error| tracing::debug!(%height, %error, "a storage read failed"));
    value.ok().flatten().ok_or_else(|| {
        ErrorCode::Syncing
            .with_message(format!("height {height} is unreadable until it is repaired from peers"))
    })
}

/// Returns the removed items.
fn keep_newest<T>(queue: &mut VecDeque<T>, count: u64) -> Vec<T> {
    queue.drain(..queue.len().saturating_sub(count as usize)).collect()
}
