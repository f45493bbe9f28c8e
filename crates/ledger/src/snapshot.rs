//! A state as chunks of accounts, and its restoration from the chunks of untrusted peers.

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_application::abci::messages::Snapshot;
use tiercert_types::Hash;

use crate::{
    state::State,
    transfer::{Account, AccountKey, encode_value},
    tree::Accounts,
};

pub(crate) const SNAPSHOT_FORMAT: u32 = 1;
/// 768 KiB. Every node must cut the same chunks, so another value needs another format.
const CHUNK_ACCOUNT_COUNT: usize = 16_384;
/// It bounds the memory that a false offer can use, and allows 67 million accounts.
const MAX_CHUNK_COUNT: usize = 4096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateHeader {
    pub chain_id: Hash,
    pub height: u64,
    pub app_hash: Hash,
}

impl StateHeader {
    pub fn new(state: &State) -> Self {
        Self { chain_id: state.chain_id, height: state.height, app_hash: state.compute_app_hash() }
    }

    /// Returns the state with `accounts`, unless its hash differs from `app_hash`.
    pub fn build_state(&self, accounts: &Accounts) -> Option<State> {
        Some(State::new(self.chain_id, self.height, accounts))
            .filter(|state| state.compute_app_hash() == self.app_hash)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub header: StateHeader,
    pub chunk_hashes: Vec<Hash>,
}

impl Manifest {
    pub fn describe_snapshot(&self) -> Snapshot {
        let metadata = encode_value(self);
        Snapshot {
            height: self.header.height,
            format: SNAPSHOT_FORMAT,
            chunks: self.chunk_hashes.len() as u32,
            hash: Hash::compute(&[&metadata]).0.to_vec().into(),
            metadata: metadata.into(),
        }
    }
}

/// A state without accounts has one empty chunk.
pub(crate) fn iter_chunks(state: &State) -> impl Iterator<Item = Vec<u8>> {
    let mut accounts = state.tree.iter_accounts();
    (0..).map_while(move |index| {
        let chunk = Vec::from_iter(accounts.by_ref().take(CHUNK_ACCOUNT_COUNT));
        (index == 0 || !chunk.is_empty()).then(|| encode_value(&chunk))
    })
}

pub(crate) fn decode_chunk(chunk: &[u8]) -> Option<Vec<(AccountKey, Account)>> {
    borsh::from_slice::<Vec<_>>(chunk).ok().filter(|accounts| accounts.len() <= CHUNK_ACCOUNT_COUNT)
}

pub(crate) struct Restoration {
    manifest: Manifest,
    next_index: usize,
    accounts: Accounts,
}

pub(crate) enum ChunkOutcome {
    Accepted,
    Complete(State),
    OutOfOrder,
    /// The chunk does not match the manifest, so its sender is at fault.
    InvalidChunk,
    /// The chunks match the manifest, but are not the certified state.
    InvalidSnapshot,
}

impl Restoration {
    /// Returns `None` unless `snapshot` claims `certified_app_hash`, which is the only trusted input.
    pub fn start(snapshot: &Snapshot, certified_app_hash: &[u8]) -> Option<Self> {
        let manifest: Manifest = borsh::from_slice(&snapshot.metadata).ok()?;
        let is_consistent = manifest.describe_snapshot() == *snapshot
            && manifest.header.app_hash.0 == certified_app_hash
            && (1..=MAX_CHUNK_COUNT).contains(&manifest.chunk_hashes.len());
        is_consistent.then(|| Self { manifest, next_index: 0, accounts: Accounts::new() })
    }

    pub fn add_chunk(&mut self, index: usize, chunk: &[u8]) -> ChunkOutcome {
        let Manifest { header, chunk_hashes } = &self.manifest;
        if index != self.next_index || index >= chunk_hashes.len() {
            return ChunkOutcome::OutOfOrder;
        }
        if Hash::compute(&[chunk]) != chunk_hashes[index] {
            return ChunkOutcome::InvalidChunk;
        }
        let Some(accounts) = decode_chunk(chunk) else { return ChunkOutcome::InvalidSnapshot };
        self.accounts.extend(accounts);
        self.next_index += 1;
        if self.next_index < chunk_hashes.len() {
            return ChunkOutcome::Accepted;
        }
        header
            .build_state(&std::mem::take(&mut self.accounts))
            .map_or(ChunkOutcome::InvalidSnapshot, ChunkOutcome::Complete)
    }
}
