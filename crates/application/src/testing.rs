//! A node whose chain is in memory, for the tests and benchmarks of applications.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_types::{
    Block, ByteArray, ClientId, Execution, GenesisApplication, Hash, Header, Outcome, Submission, Transaction,
};
use tokio::sync::oneshot;

pub use crate::results_log::{Record, ResultsLog};
use crate::{
    abci::Address,
    error::CheckError,
    genesis::ApplicationGenesis,
    handle::Application,
    interface::{ApplicationBlock, Node, Options, Origin, Progress, ReadError},
    request::SubmissionResult,
    status::Status,
};

pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
pub const BLOCK_INTERVAL_MS: u64 = 500;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the options for an application without a command, whose socket and results are in `directory`.
pub fn create_options(directory: &Path, genesis_text: &str) -> Options {
    let genesis = ApplicationGenesis::parse(genesis_text).expect("genesis_text is valid");
    Options {
        chain_id: ByteArray([7; 32]),
        genesis_time_ms: GENESIS_TIME_MS,
        settings: GenesisApplication {
            genesis_hash: genesis.compute_hash(),
            initial_height: genesis.get_initial_height(),
            max_block_gas: genesis.get_max_block_gas(),
            skip_heights: Vec::new(),
        },
        genesis,
        address: Address::Unix(directory.join("application.sock")),
        command: None,
        results_directory: directory.join("results"),
        max_pending_checks: None,
        response_timeout: Options::DEFAULT_RESPONSE_TIMEOUT,
    }
}

/// Returns a transaction that never expires.
pub fn create_transaction(payload: impl AsRef<[u8]>) -> Transaction {
    Transaction { payload: Bytes::copy_from_slice(payload.as_ref()), expires_at_ms: u64::MAX }
}

/// Runs `future` on this thread. Returns `None` after `timeout`.
pub fn run_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
    runtime.block_on(async { tokio::time::timeout(timeout, future).await.ok() })
}

/// Runs `future` on this thread, and panics after a minute.
pub fn run_future<T>(future: impl Future<Output = T>) -> T {
    run_with_timeout(WAIT_TIMEOUT, future).expect("the future completes within the timeout")
}

pub type PoolRequest = (Vec<Submission>, oneshot::Sender<Vec<Outcome>>);

/// `blocks` and `executions` have `app_height` as their key.
#[derive(Default)]
pub struct MemoryChain {
    pub blocks: Mutex<BTreeMap<u64, Result<ApplicationBlock, ReadError>>>,
    pub executions: Mutex<BTreeMap<u64, Execution>>,
    pub evicted_ids: Mutex<Vec<Hash>>,
    /// The `gas_wanted` of each transaction that the pool has accepted at once.
    gas_by_id: Mutex<HashMap<Hash, u64>>,
    /// For the next start. The default is so long that no pause of a test fills the mempool.
    pub block_interval: Mutex<Option<Duration>>,
    /// While it is set, it gets the submissions in place of the pool.
    pub pool: Mutex<Option<mpsc::Sender<PoolRequest>>>,
}

impl Node for MemoryChain {
    fn read_block(&self, app_height: u64) -> Result<ApplicationBlock, ReadError> {
        self.blocks.lock()[&app_height].clone()
    }

    fn read_certified_execution(&self, app_height: u64) -> Result<Execution, ReadError> {
        Ok(self.executions.lock()[&app_height].clone())
    }

    fn get_block_interval(&self) -> Duration {
        self.block_interval.lock().unwrap_or(WAIT_TIMEOUT)
    }

    fn submit_transactions(
        &self,
        submissions: Vec<Submission>,
        _: Origin,
    ) -> oneshot::Receiver<Vec<Outcome>> {
        let (reply, outcomes) = oneshot::channel();
        match &*self.pool.lock() {
            Some(pool) => drop(pool.send((submissions, reply))),
            None => {
                self.gas_by_id.lock().extend(submissions.iter().map(|own| (own.id, own.gas_wanted)));
                drop(reply.send(vec![Outcome::Accepted; submissions.len()]));
            }
        }
        outcomes
    }

    fn evict_transaction(&self, id: Hash) {
        self.evicted_ids.lock().push(id);
    }
}

impl MemoryChain {
    fn get_progress(&self, options: &Options) -> Progress {
        let base_height = options.genesis.get_initial_height() - 1;
        Progress {
            stored_app_height: base_height + self.blocks.lock().len() as u64,
            certified_app_height: base_height + self.executions.lock().len() as u64,
        }
    }
}

pub struct TestNode {
    pub application: Application,
    pub chain: Arc<MemoryChain>,
    pub options: Options,
}

impl TestNode {
    pub fn start(options: Options, chain: Arc<MemoryChain>) -> Self {
        let application = Application::start(options.clone(), chain.clone(), chain.get_progress(&options));
        Self { application: application.expect("the options are valid"), chain, options }
    }

    /// Stops the node, calls `while_stopped`, and starts the node again on the same chain.
    pub fn restart(self, while_stopped: impl FnOnce(&mut Options)) -> Self {
        let Self { application, chain, mut options } = self;
        drop(application);
        while_stopped(&mut options);
        Self::start(options, chain)
    }

    /// Call it after a direct change of `chain`.
    pub fn report_progress(&self) {
        self.application.set_progress(self.chain.get_progress(&self.options));
    }

    /// Returns the new block's `app_height`.
    pub fn store_block(&self, transactions: &[Transaction]) -> u64 {
        let height = self.chain.blocks.lock().len() as u64 + 1;
        let app_height = self.options.genesis.get_initial_height() + height - 1;
        let block =
            Block::seal(Header { height, slot: height, ..Header::default() }, Bytes::new(), transactions);
        let input = ApplicationBlock {
            block: Arc::new(block),
            slot_time_ms: GENESIS_TIME_MS + height * BLOCK_INTERVAL_MS,
            proposer_key: ByteArray([9; 32]),
        };
        self.chain.blocks.lock().insert(app_height, Ok(input));
        self.report_progress();
        app_height
    }

    /// Waits until the application has executed every stored block.
    pub fn wait_until_executed(&self) -> Status {
        self.wait_until(|status| status.is_ready() && status.app_height == status.progress.stored_app_height)
    }

    /// Certifies this node's executions of all stored blocks.
    pub fn certify_blocks(&self) {
        let status = self.wait_until_executed();
        self.chain
            .executions
            .lock()
            .extend(status.votes.into_iter().map(|vote| (vote.execution.app_height, vote.execution)));
        self.report_progress();
        self.wait_until(|later| later.has_verified(status.app_height));
    }

    pub fn wait_until(&self, condition: impl FnMut(&Status) -> bool) -> Status {
        let mut receiver = self.application.subscribe_to_status();
        let status = run_with_timeout(WAIT_TIMEOUT, async {
            receiver.wait_for(condition).await.as_deref().ok().cloned()
        });
        status.flatten().unwrap_or_else(|| panic!("timeout at {:?}", self.application.get_status()))
    }

    /// Returns the receiver of the results.
    pub fn start_request(
        &self,
        client: u64,
        transactions: &[Transaction],
        min_slot_time_ms: u64,
    ) -> oneshot::Receiver<Vec<SubmissionResult>> {
        let submissions = transactions.iter().cloned().map(|transaction| Submission {
            id: transaction.compute_id(),
            transaction,
            gas_wanted: 0,
        });
        let origin = Origin { client: ClientId(client), ..Origin::default() };
        self.application.submit_transactions(submissions.collect(), origin, min_slot_time_ms)
    }

    /// Returns a function that waits for the `gas_wanted` with which the pool has accepted `transaction`.
    pub fn start_check(&self, transaction: &Transaction) -> impl FnOnce() -> Result<u64, CheckError> + use<> {
        let results = self.start_request(0, std::slice::from_ref(transaction), 0);
        let (id, chain) = (transaction.compute_id(), self.chain.clone());
        move || {
            let outcome = run_future(results).expect("the request has a reply").remove(0)?;
            assert_eq!(outcome, Outcome::Accepted);
            Ok(chain.gas_by_id.lock()[&id])
        }
    }

    pub fn check_transaction(&self, transaction: &Transaction) -> Result<u64, CheckError> {
        self.start_check(transaction)()
    }
}
