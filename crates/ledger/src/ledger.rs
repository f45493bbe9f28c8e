//! The ledger's answer to each ABCI call.
//!
//! A bad transaction or query gets a nonzero code. An `Err` means that the disk has failed or that the node has broken
//! the protocol, and ends the process.

use std::{
    num::NonZeroU64,
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use tiercert_application::abci::{
    ProofOp, ProofOps, Request, Response,
    messages::{
        self as abci, response_apply_snapshot_chunk::Result as ChunkResult,
        response_offer_snapshot::Result as OfferResult,
    },
};
use tiercert_types::ByteArray;

use crate::{
    genesis::GenesisState,
    signature_cache::SignatureCache,
    snapshot::{ChunkOutcome, Manifest, Restoration, SNAPSHOT_FORMAT},
    state::{Overlay, State},
    store::Store,
    transfer::{Rejection, encode_value},
    tree::{Accounts, Tree},
};

/// The path of the query whose `data` is an account's key.
pub const ACCOUNT_PATH: &str = "/account";
const PROOF_TYPE: &str = "tiercert-ledger/v1/account";
const CODESPACE: &str = "ledger";
/// Every transaction costs the same, so `max_block_gas` is a number of transfers.
const TRANSFER_GAS: i64 = 1;
/// The node sends this many checks at once, which lets all cores verify signatures. Commit waits for one such batch.
const MAX_PENDING_CHECKS: usize = 512;

/// What the consensus and snapshot connections have begun, and a crash may lose.
#[derive(Default)]
struct Uncommitted {
    genesis: Option<Accounts>,
    /// The state after FinalizeBlock, and the accounts that the block has changed.
    block: Option<(State, Accounts)>,
    restoration: Option<Restoration>,
    snapshot_writer: Option<JoinHandle<anyhow::Result<()>>>,
}

pub struct Ledger {
    store: Arc<Store>,
    snapshot_interval: NonZeroU64,
    /// The committed state as the base, with the transfers that CheckTx has accepted since. `None` before the first block.
    check_state: Mutex<Option<Overlay>>,
    uncommitted: Mutex<Uncommitted>,
    signatures: SignatureCache,
}

impl Ledger {
    /// The ledger takes a snapshot at the multiples of `snapshot_interval`, unless the previous one is still unfinished.
    pub fn open(store: Store, snapshot_interval: NonZeroU64) -> anyhow::Result<Self> {
        let check_state = Mutex::new(store.load_state(u64::MAX)?.map(Overlay::new));
        Ok(Self {
            store: Arc::new(store),
            snapshot_interval,
            check_state,
            uncommitted: Mutex::default(),
            signatures: SignatureCache::default(),
        })
    }

    /// Answers the `requests` of one connection in order. Other connections may call it concurrently.
    pub fn handle_requests(&self, requests: Vec<Request>) -> anyhow::Result<Vec<Response>> {
        let (mut responses, mut checks) = (Vec::new(), Vec::new());
        for request in requests {
            if let Request::CheckTx(check) = request {
                checks.push(check);
            } else {
                responses.extend(self.check_transfers(&std::mem::take(&mut checks)));
                responses.push(self.handle_request(request)?);
            }
        }
        responses.extend(self.check_transfers(&checks));
        Ok(responses)
    }

    fn handle_request(&self, request: Request) -> anyhow::Result<Response> {
        Ok(match request {
            Request::Echo(request) => Response::Echo(abci::ResponseEcho { message: request.message }),
            Request::Flush(_) => Response::Flush(abci::ResponseFlush {}),
            Request::Info(_) => Response::Info(self.get_info()),
            Request::InitChain(request) => Response::InitChain(self.init_chain(&request)?),
            Request::FinalizeBlock(request) => Response::FinalizeBlock(self.finalize_block(&request)?),
            Request::Commit(_) => Response::Commit(self.commit_block()?),
            Request::Query(request) => {
                Response::Query(self.query_account(&request).unwrap_or_else(|rejection| {
                    let abci::ExecTxResult { code, log, codespace, .. } = build_result(Err(rejection));
                    abci::ResponseQuery { code, log, codespace, ..Default::default() }
                }))
            }
            Request::ListSnapshots(_) => Response::ListSnapshots(abci::ResponseListSnapshots {
                snapshots: self.store.list_manifests()?.iter().map(Manifest::describe_snapshot).collect(),
            }),
            Request::LoadSnapshotChunk(request) => Response::LoadSnapshotChunk(self.load_chunk(&request)?),
            Request::OfferSnapshot(request) => Response::OfferSnapshot(abci::ResponseOfferSnapshot {
                result: self.offer_snapshot(request)?.into(),
            }),
            Request::ApplySnapshotChunk(request) => Response::ApplySnapshotChunk(self.apply_chunk(request)?),
            _ => bail!("the calls for proposals and vote extensions are not supported"),
        })
    }

    fn get_committed_state(&self) -> Option<State> {
        self.check_state.lock().as_ref().map(|overlay| overlay.base.clone())
    }

    /// Also resets the state of CheckTx. The node then rechecks its pending transfers.
    fn set_committed_state(&self, state: State) {
        let previous = self.check_state.lock().replace(Overlay::new(state));
        // The node sends no check until Commit returns, and freeing the replaced nodes of the tree takes long.
        rayon::spawn(|| drop(previous));
    }

    fn get_info(&self) -> abci::ResponseInfo {
        let state = self.get_committed_state();
        abci::ResponseInfo {
            data:
                serde_json::json!({"name": env!("CARGO_PKG_NAME"), "max_pending_checks": MAX_PENDING_CHECKS})
                    .to_string(),
            version: env!("CARGO_PKG_VERSION").into(),
            app_version: 1,
            last_block_height: state.as_ref().map_or(0, |state| state.height as i64),
            last_block_app_hash: state
                .map(|state| state.compute_app_hash().0.to_vec().into())
                .unwrap_or_default(),
        }
    }

    /// It stores nothing, since the node repeats InitChain after any crash before the first Commit.
    fn init_chain(&self, request: &abci::RequestInitChain) -> anyhow::Result<abci::ResponseInitChain> {
        ensure!(self.get_committed_state().is_none(), "InitChain arrived after a committed block");
        let genesis = GenesisState::parse(&request.app_state_bytes)?;
        self.uncommitted.lock().genesis = Some(genesis.build_accounts()?);
        Ok(abci::ResponseInitChain::default())
    }

    /// CheckTx only keeps useless transfers out of blocks. A faulty proposer can bypass it.
    fn check_transfers(&self, requests: &[abci::RequestCheckTx]) -> Vec<Response> {
        if requests.is_empty() {
            return Vec::new();
        }
        let Some(State { chain_id, .. }) = self.get_committed_state() else {
            return vec![build_check_response(Err(Rejection::NotStarted)); requests.len()];
        };
        let payloads = Vec::from_iter(requests.iter().map(|request| &request.tx[..]));
        let transfers = self.signatures.verify_payloads(&payloads, &chain_id, true);
        let mut check_state = self.check_state.lock();
        let overlay = check_state.as_mut().expect("a committed state is only replaced");
        let outcomes = overlay.load_transfers(transfers).into_iter().map(|transfer| {
            let transfer = transfer?;
            // A refused transfer reaches no block, so it must not use up its nonce here.
            overlay.check_transfer(&transfer)?;
            overlay.apply_transfer(&transfer)
        });
        outcomes.map(build_check_response).collect()
    }

    /// The payloads are arbitrary bytes, and the response depends on nothing but them and the committed state.
    fn finalize_block(
        &self,
        request: &abci::RequestFinalizeBlock,
    ) -> anyhow::Result<abci::ResponseFinalizeBlock> {
        let mut uncommitted = self.uncommitted.lock();
        // tiercert passes its chain id in this field.
        let chain_id = ByteArray(
            request.next_validators_hash[..].try_into().context("next_validators_hash is no chain id")?,
        );
        ensure!(request.height > 0, "FinalizeBlock has height {}, expected at least 1", request.height);
        let parent_height = request.height as u64 - 1;
        let mut overlay = match self.get_committed_state() {
            Some(state) => Overlay::new(state),
            None => Overlay {
                base: State { chain_id, height: parent_height, tree: Tree::Empty },
                changes: uncommitted
                    .genesis
                    .take()
                    .context("the first FinalizeBlock arrived without InitChain")?,
            },
        };
        let base = &overlay.base;
        ensure!(
            base.chain_id == chain_id,
            "the block is of chain {chain_id}, and the state of chain {}",
            base.chain_id
        );
        ensure!(
            base.height == parent_height,
            "FinalizeBlock has height {}, expected {}",
            request.height,
            base.height + 1
        );

        let payloads = Vec::from_iter(request.txs.iter().map(|payload| &payload[..]));
        // Within the thread pool, the parallel steps follow each other without waking this thread between them.
        let (tx_results, state) = rayon::scope(|_| {
            // The signatures take most of the time, and do not depend on the order.
            let transfers =
                overlay.load_transfers(self.signatures.verify_payloads(&payloads, &chain_id, false));
            let outcomes = transfers.into_iter().map(|transfer| overlay.apply_transfer(&transfer?));
            (outcomes.map(build_result).collect(), overlay.build_state())
        });
        let app_hash = state.compute_app_hash().0.to_vec().into();
        uncommitted.block = Some((state, overlay.changes));
        Ok(abci::ResponseFinalizeBlock { tx_results, app_hash, ..Default::default() })
    }

    fn commit_block(&self) -> anyhow::Result<abci::ResponseCommit> {
        let mut uncommitted = self.uncommitted.lock();
        let (state, changes) = uncommitted.block.take().context("Commit arrived without FinalizeBlock")?;
        self.store.write_block(&state, &changes, self.get_committed_state().is_none())?;
        self.set_committed_state(state.clone());

        if let Some(writer) = uncommitted.snapshot_writer.take_if(|writer| writer.is_finished()) {
            writer.join().expect("the snapshot writer does not panic").context("cannot write a snapshot")?;
        }
        if state.height % self.snapshot_interval == 0 && uncommitted.snapshot_writer.is_none() {
            let store = self.store.clone();
            uncommitted.snapshot_writer = Some(thread::spawn(move || store.write_snapshot(&state)));
        }
        Ok(abci::ResponseCommit { retain_height: self.store.find_retain_height()? as i64 })
    }

    fn query_account(&self, request: &abci::RequestQuery) -> Result<abci::ResponseQuery, Rejection> {
        let (ACCOUNT_PATH, Ok(key)) = (&*request.path, request.data[..].try_into().map(ByteArray)) else {
            return Err(Rejection::UnknownQuery);
        };
        let state = self.get_committed_state().ok_or(Rejection::NotStarted)?;
        if request.height != 0 && request.height != state.height as i64 {
            return Err(Rejection::UnavailableHeight(state.height));
        }
        let build_operation = || ProofOp {
            r#type: PROOF_TYPE.into(),
            key: key.0.into(),
            data: encode_value(&state.build_proof(&key)),
        };
        Ok(abci::ResponseQuery {
            key: request.data.clone(),
            value: encode_value(&state.tree.get_account(&key)).into(),
            proof_ops: request.prove.then(|| ProofOps { ops: vec![build_operation()] }),
            height: state.height as i64,
            ..Default::default()
        })
    }

    fn load_chunk(
        &self,
        request: &abci::RequestLoadSnapshotChunk,
    ) -> anyhow::Result<abci::ResponseLoadSnapshotChunk> {
        let chunk = self
            .store
            .read_chunk(request.height, request.chunk)?
            .filter(|_| request.format == SNAPSHOT_FORMAT);
        Ok(abci::ResponseLoadSnapshotChunk { chunk: chunk.unwrap_or_default().into() })
    }

    fn offer_snapshot(&self, request: abci::RequestOfferSnapshot) -> anyhow::Result<OfferResult> {
        let restoration = &mut self.uncommitted.lock().restoration;
        *restoration = None;
        Ok(match request.snapshot {
            _ if self.get_committed_state().is_some() => OfferResult::Abort,
            Some(snapshot) if snapshot.format != SNAPSHOT_FORMAT => OfferResult::RejectFormat,
            snapshot => {
                let file = self.store.create_temporary_file()?;
                *restoration =
                    snapshot.and_then(|snapshot| Restoration::start(&snapshot, &request.app_hash, file));
                if restoration.is_some() { OfferResult::Accept } else { OfferResult::Reject }
            }
        })
    }

    fn apply_chunk(
        &self,
        request: abci::RequestApplySnapshotChunk,
    ) -> anyhow::Result<abci::ResponseApplySnapshotChunk> {
        let mut uncommitted = self.uncommitted.lock();
        ensure!(self.get_committed_state().is_none(), "ApplySnapshotChunk arrived after a committed state");
        let restoration = uncommitted
            .restoration
            .as_mut()
            .context("ApplySnapshotChunk arrived without an accepted offer")?;
        let mut response = abci::ResponseApplySnapshotChunk::default();
        let outcome = restoration.add_chunk(request.index as usize, &request.chunk);
        let result = match outcome.context("cannot keep the chunks of a snapshot on the disk")? {
            ChunkOutcome::Accepted => ChunkResult::Accept,
            ChunkOutcome::Complete(state) => {
                self.store.write_snapshot(&state)?;
                self.set_committed_state(state);
                *uncommitted = Uncommitted::default();
                ChunkResult::Accept
            }
            ChunkOutcome::OutOfOrder => ChunkResult::RetrySnapshot,
            ChunkOutcome::InvalidChunk => {
                response.refetch_chunks.push(request.index);
                response.reject_senders.push(request.sender);
                ChunkResult::Retry
            }
            ChunkOutcome::InvalidSnapshot => ChunkResult::RejectSnapshot,
        };
        response.set_result(result);
        Ok(response)
    }
}

impl Drop for Ledger {
    /// Waits until the store is closed. A failed snapshot loses no committed state.
    fn drop(&mut self) {
        let _ = self.uncommitted.get_mut().snapshot_writer.take().map(JoinHandle::join);
    }
}

fn build_result(outcome: Result<(), Rejection>) -> abci::ExecTxResult {
    let success =
        abci::ExecTxResult { gas_wanted: TRANSFER_GAS, gas_used: TRANSFER_GAS, ..Default::default() };
    let Err(rejection) = outcome else { return success };
    abci::ExecTxResult {
        code: rejection.get_code(),
        log: rejection.to_string(),
        codespace: CODESPACE.into(),
        ..success
    }
}

fn build_check_response(outcome: Result<(), Rejection>) -> Response {
    let abci::ExecTxResult { code, log, codespace, gas_wanted, .. } = build_result(outcome);
    Response::CheckTx(abci::ResponseCheckTx { code, log, codespace, gas_wanted, ..Default::default() })
}
