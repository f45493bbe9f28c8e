//! Reads certified results, and builds their proofs. All requests for one block share one read.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tiercert_application::{Application, CertifiedResults, Status};
use tiercert_types::{ExecutionProof, Hash, Height, IdHasher, Level, ResultProof};
use tokio::sync::OnceCell;

use super::{
    chain::{ApplicationChain, BlockMetadata},
    lost_results::LostResults,
};
use crate::{
    error::{ErrorCode, Result},
    history::History,
    jobs::{JobQueue, MAX_READ_DELAY},
    progress::Progress,
};

/// One block certifies at most 8 others, and their waiters hold the results themselves.
const CACHED_BLOCK_COUNT: usize = 8;
/// The application chooses the size of its results. The most recently used block stays cached at any size.
const MAX_CACHED_BYTES: usize = 256 << 20;
/// Clients accept 1 MiB beside the data, and JSON escapes a byte as at most six.
const MAX_UNVERIFIED_BYTES: usize = 64 << 10;

/// The block that certifies `app_height`.
pub(crate) struct Certification {
    app_height: u64,
    metadata: Arc<BlockMetadata>,
}

impl Certification {
    pub fn get_height(&self) -> Height {
        self.metadata.height
    }

    pub async fn build_proof(
        &self,
        level: Level,
        progress: Progress,
        history: &History,
    ) -> Result<ExecutionProof> {
        progress.ensure_reached(self.get_height(), level)?;
        let finality = history.get_finality(self.get_height(), level).await?;
        Ok(ExecutionProof::build(&self.metadata.bytes, finality, self.app_height)
            .expect("the block certifies app_height"))
    }
}

pub(crate) struct BlockResults {
    pub certified: CertifiedResults,
    pub certification: Certification,
    indices: HashMap<Hash, u32, IdHasher>,
    encoded_bytes: usize,
}

impl BlockResults {
    pub fn build_proof(&self, id: &Hash, execution: ExecutionProof) -> Result<ResultProof> {
        let (height, index) = (execution.height, self.indices.get(id));
        let mut proof =
            index.and_then(|&index| self.certified.build_proof(index, execution)).ok_or_else(|| {
                ErrorCode::NotFound
                    .with_message(format!("the block at height {height} has no transaction {id}"))
            })?;
        let unverified = &mut proof.result.unverified;
        if !borsh::object_length(unverified).is_ok_and(|length| length <= MAX_UNVERIFIED_BYTES) {
            *unverified = Default::default();
            unverified.info =
                format!("omitted above {MAX_UNVERIFIED_BYTES} bytes: see /v1/blocks/{height}/results");
        }
        Ok(proof)
    }
}

type ResultsCell = Arc<OnceCell<Arc<BlockResults>>>;

pub(crate) struct Results {
    application: Arc<Application>,
    chain: Arc<ApplicationChain>,
    jobs: JobQueue,
    pub(super) lost_results: Arc<LostResults>,
    /// By `app_height`. The least recently used entry is first.
    cache: Mutex<VecDeque<(u64, ResultsCell)>>,
}

impl Results {
    pub(super) fn new(application: Arc<Application>, chain: Arc<ApplicationChain>) -> Self {
        Self {
            application,
            chain,
            jobs: JobQueue::new("result reads"),
            lost_results: Arc::default(),
            cache: Mutex::default(),
        }
    }

    /// Returns the metadata of a published `height`.
    async fn get_metadata(&self, height: Height) -> Result<Arc<BlockMetadata>> {
        if let Some(metadata) = self.chain.get_cached_metadata(height) {
            return Ok(metadata);
        }
        let chain = self.chain.clone();
        self.jobs.run_job_within(MAX_READ_DELAY, move || chain.load_metadata(height)).await
    }

    /// Returns the highest `app_height` that a block at `level` certifies.
    pub async fn get_certified_app_height(&self, level: Level, progress: Progress) -> Result<u64> {
        let height = progress.get_height(level);
        progress.ensure_reached(height, level)?;
        let app_height = self.get_metadata(height).await?.counters.certified_app_height;
        // The application learns of a block just after its publication at level full.
        Ok(app_height.min(self.application.get_summary().certified_app_height))
    }

    fn ensure_certified(&self, app_height: u64, progress: Progress) -> Result<()> {
        let (first, last) =
            (self.chain.get_initial_height(), self.application.get_summary().certified_app_height);
        if app_height < first {
            return Err(ErrorCode::NotFound
                .with_message(format!("app_height {app_height} is below initial_height {first}")));
        }
        if app_height > last {
            return Err(progress.build_missing_error(format!(
                "app_height {app_height} is above certified_app_height {last}"
            )));
        }
        Ok(())
    }

    pub async fn find_certification(&self, app_height: u64, progress: Progress) -> Result<Certification> {
        self.ensure_certified(app_height, progress)?;
        let chain = self.chain.clone();
        let metadata =
            self.jobs.run_job_within(MAX_READ_DELAY, move || chain.find_certifying_block(app_height)).await?;
        Ok(Certification { app_height, metadata })
    }

    /// Returns once the block at the published `height` is executed and certified, or the application is not ready.
    pub async fn wait_for_results(&self, height: Height) -> Result<()> {
        let app_height = self.get_metadata(height).await?.counters.app_height;
        let is_decided = |status: &Status| {
            !status.is_ready() || status.app_height.min(status.progress.certified_app_height) >= app_height
        };
        self.application
            .subscribe_to_status()
            .wait_for(is_decided)
            .await
            .expect("the application has the sender");
        Ok(())
    }

    /// Returns the results of the block at `height`, which match its certified execution.
    pub async fn get_results(&self, height: Height, progress: Progress) -> Result<Arc<BlockResults>> {
        progress.ensure_reached(height, Level::Preliminary)?;
        let app_height = self.get_metadata(height).await?.counters.app_height;
        self.ensure_certified(app_height, progress)?;
        let (application, chain, lost_results) =
            (self.application.clone(), self.chain.clone(), self.lost_results.clone());
        let job = move || {
            let certification =
                Certification { app_height, metadata: chain.find_certifying_block(app_height)? };
            let certified = lost_results.read_results(&application, app_height).map_err(|error| {
                ErrorCode::Syncing.with_message(format!("app_height {app_height} is unavailable: {error}"))
            })?;
            let indices = certified.results.iter().map(|result| result.id).zip(0..).collect();
            let encoded_bytes = borsh::object_length(&(&certified.results, &certified.block_events))
                .expect("the results were decoded from this encoding");
            Ok(Arc::new(BlockResults { certified, certification, indices, encoded_bytes }))
        };
        let cell = self.get_cell(app_height);
        match cell.get_or_try_init(|| self.jobs.run_job_within(MAX_READ_DELAY, job)).await {
            Ok(results) if results.certified.execution.height == height => return Ok(results.clone()),
            Ok(_) => {}
            // The executed block is pruned, so only the parent shows that it is not this one.
            Err(error) if error.get_code() == ErrorCode::Pruned => {
                if self.get_metadata(height - 1).await?.counters.app_height != app_height {
                    return Err(error);
                }
            }
            Err(error) => return Err(error),
        }
        let message = format!("the block at height {height} is empty and is never executed");
        Err(ErrorCode::NotFound.with_message(message))
    }

    fn get_cell(&self, app_height: u64) -> ResultsCell {
        let mut cache = self.cache.lock();
        let position = cache.iter().position(|(cached_height, _)| *cached_height == app_height);
        let cell = position.and_then(|position| cache.remove(position)).unwrap_or_default().1;
        let count_bytes = |cache: &VecDeque<(u64, ResultsCell)>| {
            cache
                .iter()
                .filter_map(|(_, cell)| cell.get())
                .map(|results| results.encoded_bytes)
                .sum::<usize>()
        };
        while cache.len() == CACHED_BLOCK_COUNT || count_bytes(&cache) > MAX_CACHED_BYTES {
            cache.pop_front();
        }
        cache.push_back((app_height, cell.clone()));
        cell
    }
}
