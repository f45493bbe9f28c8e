//! Blocks, finality objects and audit paths by height, from memory or from storage.
//!
//! Callers check that the height is published. Storage reads and work on large blocks run on blocking threads,
//! one block at a time, which bounds their memory. Certificates have a queue of their own, so that a stream's
//! replay does not wait behind block reads.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tiercert_types::{Block, Finality, Hash, Header, Height, Level, Transaction, merkle};
use tokio::sync::{OnceCell, Semaphore};
use utoipa::ToSchema;

use crate::{
    Ledger,
    budget::{Budget, Reservation, attach_guard},
    error::{ErrorCode, Result},
};

const MAX_QUEUED_READS: usize = 1024;
const CACHED_TREE_COUNT: usize = 4;
/// The largest tree that is built on the HTTP thread: a fraction of a millisecond of hashing.
const MAX_INLINE_LEAF_COUNT: usize = 1024;
/// Documents up to this size do not count against `max_response_bytes`.
const SMALL_DOCUMENT_BYTES: usize = 16 << 10;

/// A final block.
#[derive(Serialize, ToSchema)]
#[schema(as = Block)]
pub(crate) struct BlockDocument {
    header: Header,
    block_hash: Hash,
    transactions: Vec<Transaction>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DocumentKey {
    Genesis,
    Block(Height),
}

/// A serialized response that all of its concurrent readers share.
struct Document {
    key: DocumentKey,
    json: Bytes,
    _reservation: Reservation,
}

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

/// Runs blocking jobs one at a time, in order of arrival.
struct JobQueue(Arc<Semaphore>);

impl JobQueue {
    fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // The job owns the permit, because it keeps running if its request is cancelled.
        let permit = self.0.clone().acquire_owned().await;
        let handle = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job()
        });
        handle.await.map_err(|error| ErrorCode::Syncing.with_message(format!("the read failed: {error}")))?
    }
}

pub(crate) struct History {
    ledger: Arc<Ledger>,
    response_bytes: Arc<Budget>,
    queued_reads: Arc<Budget>,
    block_jobs: JobQueue,
    finality_jobs: JobQueue,
    /// Trees of blocks in memory, which waits are about to need.
    tree_jobs: JobQueue,
    /// The least recently used tree is first.
    trees: Mutex<VecDeque<(Height, Arc<OnceCell<ProofTree>>)>>,
    documents: Arc<Mutex<Vec<Weak<Document>>>>,
}

/// Converts the result of a storage read at a published `height`.
fn require_stored<T>(
    height: Height,
    result: std::result::Result<Option<T>, tiercert_storage::Error>,
) -> Result<T> {
    result
        .inspect_err(|error| tracing::debug!(%height, %error, "a storage read failed"))
        .ok()
        .flatten()
        .ok_or_else(|| {
            ErrorCode::Syncing
                .with_message(format!("height {height} is unreadable until it is repaired from peers"))
        })
}

fn load_block(ledger: &Ledger, height: Height) -> Result<Arc<Block>> {
    match ledger.get_recent_block(height) {
        Some(block) => Ok(block),
        None => Ok(require_stored(height, ledger.reader.read_final(height))?.block),
    }
}

fn serialize_document(ledger: &Ledger, key: DocumentKey) -> Result<Vec<u8>> {
    let mut json = Vec::new();
    match key {
        DocumentKey::Genesis => append_json(&mut json, &ledger.genesis),
        DocumentKey::Block(height) => {
            let block = load_block(ledger, height)?;
            // An upper bound, so that the buffer is never reallocated.
            json.reserve(1024 + 2 * block.body.len() + 32 * block.transaction_ids.len());
            let (header, transactions) = (block.header.clone(), block.get_transactions());
            append_json(&mut json, &BlockDocument { header, block_hash: block.hash, transactions });
        }
    }
    Ok(json)
}

pub(crate) fn append_json(buffer: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(buffer, value).expect("response types have no fallible serializer");
}

impl History {
    pub fn new(ledger: Arc<Ledger>, response_bytes: Arc<Budget>) -> Self {
        Self {
            ledger,
            response_bytes,
            queued_reads: Budget::new("queued storage reads", MAX_QUEUED_READS),
            block_jobs: JobQueue::new(),
            finality_jobs: JobQueue::new(),
            tree_jobs: JobQueue::new(),
            trees: Mutex::default(),
            documents: Arc::default(),
        }
    }

    pub async fn get_finality(&self, height: Height, level: Level) -> Result<Finality> {
        if let Some(recent) = self.ledger.get_recent_finality(height) {
            return Ok(self.ledger.convert_to_level(recent.get_finality(), level));
        }
        let _reservation = self.queued_reads.reserve(1)?;
        Ok(self.read_finalities(height..=height, level).await?.remove(0))
    }

    /// Reads the longest readable prefix of the stored `heights`. Fails if that is empty.
    pub async fn read_finalities(
        &self,
        heights: RangeInclusive<Height>,
        level: Level,
    ) -> Result<Vec<Finality>> {
        let ledger = self.ledger.clone();
        let job = move || {
            let mut finalities = Vec::new();
            for height in heights.start().iter_through(*heights.end()) {
                match require_stored(height, ledger.reader.read_finality(height)) {
                    Ok(finality) => finalities.push(ledger.convert_to_level(finality, level)),
                    Err(error) if finalities.is_empty() => return Err(error),
                    Err(_) => break,
                }
            }
            Ok(finalities)
        };
        self.finality_jobs.run_job(job).await
    }

    /// Returns the JSON of a document that can be megabytes long.
    pub async fn get_document(&self, key: DocumentKey) -> Result<Bytes> {
        let _reservation = self.queued_reads.reserve(1)?;
        let (ledger, documents, budget) =
            (self.ledger.clone(), self.documents.clone(), self.response_bytes.clone());
        let job = move || {
            // Only block jobs take this lock, and they run one at a time.
            let mut documents = documents.lock();
            documents.retain(|document| document.strong_count() > 0);
            if let Some(shared) =
                documents.iter().filter_map(Weak::upgrade).find(|document| document.key == key)
            {
                return Ok(attach_guard(shared.json.clone(), shared));
            }
            let json = Bytes::from(serialize_document(&ledger, key)?);
            if json.len() <= SMALL_DOCUMENT_BYTES {
                return Ok(json);
            }
            // A document above the whole budget is served alone, rather than never.
            let reservation = budget.reserve(json.len().min(budget.get_capacity()))?;
            let document = Arc::new(Document { key, json: json.clone(), _reservation: reservation });
            documents.push(Arc::downgrade(&document));
            Ok(attach_guard(json, document))
        };
        self.block_jobs.run_job(job).await
    }

    /// Returns the index and the audit path of `id` in the block at `height`.
    pub async fn get_audit_path(&self, height: Height, id: &Hash) -> Result<(u32, Vec<Hash>)> {
        let cell = self.get_tree_cell(height);
        cell.get_or_try_init(|| self.build_tree(height)).await?.find_path(id).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!("the block at height {height} has no transaction {id}"))
        })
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

    async fn build_tree(&self, height: Height) -> Result<ProofTree> {
        match self.ledger.get_recent_block(height) {
            Some(block) if block.transaction_ids.len() <= MAX_INLINE_LEAF_COUNT => {
                Ok(ProofTree::new(&block.transaction_ids))
            }
            Some(block) => self.tree_jobs.run_job(move || Ok(ProofTree::new(&block.transaction_ids))).await,
            None => {
                let (_reservation, ledger) = (self.queued_reads.reserve(1)?, self.ledger.clone());
                let job = move || Ok(ProofTree::new(&load_block(&ledger, height)?.transaction_ids));
                self.block_jobs.run_job(job).await
            }
        }
    }
}
