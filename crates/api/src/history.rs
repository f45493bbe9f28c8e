//! Finality objects and audit paths by height, from memory or from storage.
//!
//! Callers check that the height is published. Storage reads and work on large blocks run on blocking threads,
//! one block at a time, which bounds their memory. Certificates have a queue of their own, so that they do not wait
//! behind block reads.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tiercert_types::{Epoch, EpochProof, Finality, Hash, Height, Level, merkle};
use tokio::sync::OnceCell;

use crate::{
    budget::Budget,
    error::{ErrorCode, Result},
    jobs::{JobQueue, MAX_READ_DELAY},
    ledger::{Ledger, require_stored},
};

const MAX_QUEUED_READS: usize = 1024;
const CACHED_TREE_COUNT: usize = 4;
/// About 25 MB of trees. A larger tree is cached alone.
const MAX_CACHED_LEAF_COUNT: usize = 256 << 10;
/// The largest tree that is built on the HTTP thread: a fraction of a millisecond of hashing.
const MAX_INLINE_LEAF_COUNT: usize = 1024;
/// This many paths of the newest requested block are computed from the block itself, which costs less than a tree.
const MAX_DIRECT_PATH_COUNT: usize = 24;
/// The most ids that are scanned on the HTTP thread for one such path.
const MAX_SCANNED_LEAF_COUNT: usize = 32 << 10;

struct ProofTree {
    tree: merkle::Tree,
    sorted_ids: Vec<(Hash, u32)>,
}

impl ProofTree {
    fn new(ids: &[Hash]) -> Self {
        let mut sorted_ids: Vec<_> = ids.iter().copied().zip(0..).collect();
        sorted_ids.sort_unstable();
        Self { tree: merkle::Tree::new(ids), sorted_ids }
    }

    fn find_path(&self, id: &Hash) -> Option<(u32, Vec<Hash>)> {
        let position = self.sorted_ids.binary_search_by(|(candidate, _)| candidate.cmp(id)).ok()?;
        let index = self.sorted_ids[position].1;
        Some((index, self.tree.get_path(index as usize)))
    }
}

pub(crate) struct History {
    ledger: Arc<Ledger>,
    queued_reads: Arc<Budget>,
    block_jobs: JobQueue,
    finality_jobs: JobQueue,
    /// Trees of blocks in memory, which waits are about to need.
    tree_jobs: JobQueue,
    /// The least recently used tree is first.
    trees: Mutex<VecDeque<(Height, Arc<OnceCell<ProofTree>>)>>,
    /// The newest height for which a path was requested, and the number of those requests.
    direct_paths: Mutex<(Height, usize)>,
    /// That of the newest requested epoch, which all clients need at once.
    epoch_proof: Mutex<(Epoch, Arc<OnceCell<EpochProof>>)>,
}

impl History {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self {
            ledger,
            queued_reads: Budget::new("queued storage reads", MAX_QUEUED_READS),
            block_jobs: JobQueue::new("proof reads"),
            finality_jobs: JobQueue::new("finality reads"),
            tree_jobs: JobQueue::new("proof trees"),
            trees: Mutex::default(),
            direct_paths: Mutex::default(),
            epoch_proof: Mutex::default(),
        }
    }

    pub async fn get_finality(&self, height: Height, level: Level) -> Result<Finality> {
        if let Some(recent) = self.ledger.get_recent_finality(height) {
            return Ok(self.ledger.convert_to_level(recent.get_finality(), level));
        }
        let (_reservation, ledger) = (self.queued_reads.reserve(1)?, self.ledger.clone());
        self.finality_jobs.run_job_within(MAX_READ_DELAY, move || read_finality(&ledger, height, level)).await
    }

    /// The proof hashes all share keys of `epoch`, which costs as much as a block.
    pub async fn get_epoch_proof(&self, epoch: Epoch) -> Result<EpochProof> {
        let cell = match &mut *self.epoch_proof.lock() {
            (cached_epoch, _) if epoch < *cached_epoch => Arc::default(),
            (cached_epoch, cell) => {
                if std::mem::replace(cached_epoch, epoch) < epoch {
                    *cell = Arc::default();
                }
                cell.clone()
            }
        };
        let load_proof = async || {
            let (_reservation, ledger) = (self.queued_reads.reserve(1)?, self.ledger.clone());
            let job = move || Ok(ledger.load_epoch_start(epoch)?.to_proof());
            self.block_jobs.run_job_within(MAX_READ_DELAY, job).await
        };
        cell.get_or_try_init(load_proof).await.cloned()
    }

    /// Returns the index and the audit path of `id` in the block at `height`.
    pub async fn get_audit_path(&self, height: Height, id: &Hash) -> Result<(u32, Vec<Hash>)> {
        let path = match (self.ledger.get_recent_block(height), self.ledger.recent_ids.find_ids(height)) {
            (Some(block), _) if self.admit_direct_path(height, &block.transaction_ids) => {
                block.find_audit_path(id)
            }
            (None, Some(ids)) if self.admit_direct_path(height, ids.get_ids()) => ids.find_audit_path(id),
            _ => {
                let cell = self.get_tree_cell(height);
                let tree = cell.get_or_try_init(|| self.build_tree(height)).await?;
                self.evict_large_trees();
                tree.find_path(id)
            }
        };
        path.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!("the block at height {height} has no transaction {id}"))
        })
    }

    fn admit_direct_path(&self, height: Height, ids: &[Hash]) -> bool {
        let (newest_height, request_count) = &mut *self.direct_paths.lock();
        if height > *newest_height {
            (*newest_height, *request_count) = (height, 0);
        }
        *request_count += 1;
        *request_count <= MAX_DIRECT_PATH_COUNT && ids.len() <= MAX_SCANNED_LEAF_COUNT
    }

    fn get_tree_cell(&self, height: Height) -> Arc<OnceCell<ProofTree>> {
        let mut trees = self.trees.lock();
        let position = trees.iter().position(|(cached_height, _)| *cached_height == height);
        let cell = position.and_then(|position| trees.remove(position)).unwrap_or_default().1;
        if trees.len() == CACHED_TREE_COUNT {
            trees.pop_front();
        }
        trees.push_back((height, cell.clone()));
        cell
    }

    fn evict_large_trees(&self) {
        let mut trees = self.trees.lock();
        let get_leaf_count = |cell: &OnceCell<ProofTree>| cell.get().map_or(0, |tree| tree.sorted_ids.len());
        while trees.len() > 1
            && trees.iter().map(|(_, cell)| get_leaf_count(cell)).sum::<usize>() > MAX_CACHED_LEAF_COUNT
        {
            trees.pop_front();
        }
    }

    async fn build_tree(&self, height: Height) -> Result<ProofTree> {
        match self.ledger.get_recent_block(height) {
            Some(block) if block.transaction_ids.len() <= MAX_INLINE_LEAF_COUNT => {
                Ok(ProofTree::new(&block.transaction_ids))
            }
            Some(block) => self.tree_jobs.run_job(move || Ok(ProofTree::new(&block.transaction_ids))).await,
            None if let Some(ids) = self.ledger.recent_ids.find_ids(height) => {
                self.tree_jobs.run_job(move || Ok(ProofTree::new(ids.get_ids()))).await
            }
            None => {
                let (_reservation, ledger) = (self.queued_reads.reserve(1)?, self.ledger.clone());
                let job = move || Ok(ProofTree::new(&ledger.load_block(height)?.transaction_ids));
                self.block_jobs.run_job_within(MAX_READ_DELAY, job).await
            }
        }
    }
}

/// Reads from storage a `height` that has reached `level`.
pub(crate) fn read_finality(ledger: &Ledger, height: Height, level: Level) -> Result<Finality> {
    Ok(ledger.convert_to_level(require_stored(height, ledger.reader.read_finality(height))?, level))
}
