//! Finds the blocks that an application executes, and those that certify its results.
//!
//! Both counters in the metadata only grow, so a search replaces an index on disk.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_application::{ApplicationBlock, Node, Origin, ReadError};
use tiercert_types::{
    ApplicationCounters, Commitments, Epoch, EpochInfo, Execution, Hash, Header, Height, Level, Outcome,
    Refusal, Submission,
};
use tokio::sync::{
    mpsc::{self, error::TrySendError},
    oneshot,
};

use crate::{
    command::Command,
    error::{ApiError, ErrorCode, Result},
    ledger::{Ledger, require_stored},
};

/// It covers the uncertified blocks and the probes of a few searches.
const CACHED_METADATA_COUNT: usize = 128;

pub(super) struct BlockMetadata {
    pub height: Height,
    pub bytes: Bytes,
    pub counters: ApplicationCounters,
    executions: Vec<Execution>,
}

pub(super) struct ApplicationChain {
    ledger: Arc<Ledger>,
    initial_height: u64,
    /// It does not keep the channel open, whose end shows that the HTTP server has stopped.
    commands: mpsc::WeakSender<Command>,
    /// The latest entry is first.
    metadata: Mutex<VecDeque<Arc<BlockMetadata>>>,
    /// That of the last block that was read.
    epoch_info: Mutex<Arc<EpochInfo>>,
}

impl ApplicationChain {
    pub fn new(ledger: Arc<Ledger>, initial_height: u64, commands: mpsc::WeakSender<Command>) -> Self {
        let epoch_info = Mutex::new(ledger.get_epoch_info());
        Self { ledger, initial_height, commands, metadata: Mutex::default(), epoch_info }
    }

    /// Returns those of the first block that is not pruned. It must be published.
    pub fn load_earliest_counters(&self) -> Result<ApplicationCounters> {
        Ok(self.load_metadata(self.ledger.reader.get_earliest_height())?.counters)
    }

    /// Only its parent shows that a block is the first with its `app_height`, so the earliest block counts only as height 1.
    pub fn find_first_retained_app_height(&self) -> Result<u64> {
        match self.ledger.reader.get_earliest_height() {
            Height(1) => Ok(self.initial_height),
            _ => Ok(self.load_earliest_counters()?.app_height + 1),
        }
    }

    pub fn get_initial_height(&self) -> u64 {
        self.initial_height
    }

    pub fn get_cached_metadata(&self, height: Height) -> Option<Arc<BlockMetadata>> {
        self.metadata.lock().iter().find(|metadata| metadata.height == height).cloned()
    }

    /// `height` must be published. This and the searches may read from storage.
    pub fn load_metadata(&self, height: Height) -> Result<Arc<BlockMetadata>> {
        if let Some(metadata) = self.get_cached_metadata(height) {
            return Ok(metadata);
        }
        let bytes = match self.ledger.get_recent_block(height) {
            Some(block) => block.metadata.to_vec(),
            None => {
                // Decoding the whole block would hash every transaction.
                let encoded = require_stored(height, self.ledger.reader.read_final_encoded(height))?;
                <(Header, Vec<u8>)>::deserialize(&mut &encoded[..]).expect("a stored block has metadata").1
            }
        };
        let Some((Commitments { application: Some(counters), executions, .. }, _)) =
            Commitments::split_metadata(&bytes)
        else {
            unreachable!("every final block of a chain with an application has counters");
        };
        let metadata = Arc::new(BlockMetadata { height, bytes: bytes.into(), counters, executions });
        let mut cache = self.metadata.lock();
        cache.truncate(CACHED_METADATA_COUNT - 1);
        cache.push_front(metadata.clone());
        Ok(metadata)
    }

    /// Returns the first full block that `is_reached`. No block below `low` may be, and the result is usually near it.
    fn find_first_block(
        &self,
        mut low: Height,
        is_reached: impl Fn(&ApplicationCounters) -> bool,
    ) -> Result<Arc<BlockMetadata>> {
        let (full_height, mut distance) = (self.ledger.get_progress().get_height(Level::Full), 0);
        let mut high = loop {
            if low > full_height {
                return Err(ErrorCode::Syncing.with_message(format!("height {low} is not full yet")));
            }
            let probe = self.load_metadata(full_height.min(low + distance / 2))?;
            if is_reached(&probe.counters) {
                break probe;
            }
            (low, distance) = (probe.height + 1, 2 * distance + 1);
        };
        while low < high.height {
            let probe = self.load_metadata(low + high.height.distance_from(low) / 2)?;
            if is_reached(&probe.counters) { high = probe } else { low = probe.height + 1 }
        }
        Ok(high)
    }

    /// A block adds at most one to `app_height`, so each known block below `app_height` bounds its height.
    fn compute_min_height(&self, app_height: u64) -> Height {
        let cache = self.metadata.lock();
        let earlier = cache.iter().filter(|metadata| metadata.counters.app_height < app_height);
        earlier
            .map(|metadata| metadata.height + (app_height - metadata.counters.app_height))
            .fold(Height(app_height.saturating_sub(self.initial_height) + 1), Height::max)
    }

    pub fn find_executed_height(&self, app_height: u64) -> Result<Height> {
        let is_reached = |counters: &ApplicationCounters| counters.app_height >= app_height;
        let (min_height, earliest_height) =
            (self.compute_min_height(app_height), self.ledger.reader.get_earliest_height());
        let height = self.find_first_block(min_height.max(earliest_height), is_reached)?.height;
        // A pruned block may be the first with `app_height`.
        match min_height < earliest_height && height == earliest_height {
            true => Err(ApiError::from_pruning(earliest_height)),
            false => Ok(height),
        }
    }

    pub fn find_certifying_block(&self, app_height: u64) -> Result<Arc<BlockMetadata>> {
        let low = self.find_executed_height(app_height)? + 1;
        self.find_first_block(low, |counters| counters.certified_app_height >= app_height)
    }

    fn load_epoch_info(&self, epoch: Epoch) -> Result<Arc<EpochInfo>> {
        let mut info = self.epoch_info.lock();
        if info.epoch != epoch {
            *info = match epoch {
                Epoch::ZERO => Arc::new(EpochInfo::from(&*self.ledger.genesis)),
                _ => self.ledger.load_epoch_start(epoch)?.info.clone(),
            };
        }
        Ok(info.clone())
    }

    fn load_application_block(&self, app_height: u64) -> Result<ApplicationBlock> {
        let block = self.ledger.load_block(self.find_executed_height(app_height)?)?;
        let info = self.load_epoch_info(block.header.get_epoch())?;
        Ok(ApplicationBlock {
            slot_time_ms: self.ledger.genesis.get_slot_time_ms(block.header.slot),
            proposer_key: info.members[block.header.get_proposer()].get_peer_id().0,
            block,
        })
    }
}

fn convert_read_error(error: ApiError) -> ReadError {
    match error.get_code() {
        ErrorCode::Pruned => ReadError::Pruned,
        _ => ReadError::Unavailable(error.to_string()),
    }
}

impl Node for ApplicationChain {
    fn read_block(&self, app_height: u64) -> std::result::Result<ApplicationBlock, ReadError> {
        self.load_application_block(app_height).map_err(convert_read_error)
    }

    fn read_certified_execution(&self, app_height: u64) -> std::result::Result<Execution, ReadError> {
        let block = self.find_certifying_block(app_height).map_err(convert_read_error)?;
        let execution = block.executions.iter().find(|execution| execution.app_height == app_height);
        execution
            .cloned()
            .ok_or_else(|| ReadError::Unavailable(format!("no block certifies app_height {app_height}")))
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.ledger.genesis.block_interval_ms)
    }

    fn submit_transactions(
        &self,
        submissions: Vec<Submission>,
        origin: Origin,
    ) -> oneshot::Receiver<Vec<Outcome>> {
        let (command, outcomes) = Command::build_submit(submissions, origin);
        let result = match self.commands.upgrade() {
            Some(commands) => commands.try_send(command),
            None => Err(TrySendError::Closed(command)),
        };
        if let Err(error) = result {
            let is_full = matches!(error, TrySendError::Full(_));
            let refusal = if is_full { Refusal::Overloaded } else { Refusal::Syncing };
            let Command::Submit { submissions, reply, .. } = error.into_inner() else {
                unreachable!("the error returns the command")
            };
            let _ = reply.send(vec![Outcome::Refused(refusal); submissions.len()]);
        }
        outcomes
    }

    fn evict_transaction(&self, id: Hash) {
        // If the queue is full, a block may include the transaction, as it may any copy that is already forwarded.
        let _ = self.commands.upgrade().map(|commands| commands.try_send(Command::Evict(id)).is_ok());
    }
}
