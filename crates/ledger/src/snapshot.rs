//! A state as chunks of accounts, and its restoration from the chunks of untrusted peers.
//!
//! Only the last chunk shows whether a snapshot is false. Until then the chunks wait in a file, so a false one takes no memory.

use std::{
    fs::File,
    io::{self, BufReader, Seek, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_application::abci::messages::Snapshot;
use tiercert_types::Hash;

use crate::{
    state::{State, compute_app_hash},
    transfer::{Account, AccountKey, encode_value},
    tree::{Accounts, compute_path, compute_sorted_root},
};

pub(crate) const SNAPSHOT_FORMAT: u32 = 1;
/// 768 KiB. Every node must cut the same chunks, so another value needs another format.
const CHUNK_ACCOUNT_COUNT: usize = 16_384;
/// It bounds the disk space that a false offer can use, to 3 GiB, and allows 67 million accounts.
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
    /// The chunks before `next_index`. It has no name, so it ends with the restoration or the process.
    file: File,
    /// That of the last account in `file`.
    last_path: Option<Hash>,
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
    pub fn start(snapshot: &Snapshot, certified_app_hash: &[u8], file: File) -> Option<Self> {
        let manifest: Manifest = borsh::from_slice(&snapshot.metadata).ok()?;
        let is_consistent = manifest.describe_snapshot() == *snapshot
            && manifest.header.app_hash.0 == certified_app_hash
            && (1..=MAX_CHUNK_COUNT).contains(&manifest.chunk_hashes.len());
        is_consistent.then_some(Self { manifest, next_index: 0, file, last_path: None })
    }

    pub fn add_chunk(&mut self, index: usize, chunk: &[u8]) -> io::Result<ChunkOutcome> {
        let Manifest { header, chunk_hashes } = &self.manifest;
        if index != self.next_index || index >= chunk_hashes.len() {
            return Ok(ChunkOutcome::OutOfOrder);
        }
        if Hash::compute(&[chunk]) != chunk_hashes[index] {
            return Ok(ChunkOutcome::InvalidChunk);
        }
        let is_ascending = |accounts: Vec<(AccountKey, Account)>| {
            accounts
                .iter()
                .map(|(key, _)| compute_path(key))
                .all(|path| self.last_path.replace(path) < Some(path))
        };
        if !decode_chunk(chunk).is_some_and(is_ascending) {
            return Ok(ChunkOutcome::InvalidSnapshot);
        }
        self.file.write_all(chunk)?;
        self.next_index += 1;
        if self.next_index < chunk_hashes.len() {
            return Ok(ChunkOutcome::Accepted);
        }
        let root = self.scan_accounts(|accounts| compute_sorted_root(accounts))?;
        if compute_app_hash(&header.chain_id, header.height, &root) != header.app_hash {
            return Ok(ChunkOutcome::InvalidSnapshot);
        }
        let accounts = self.scan_accounts(|accounts| Accounts::from_iter(accounts))?;
        Ok(header.build_state(&accounts).map_or(ChunkOutcome::InvalidSnapshot, ChunkOutcome::Complete))
    }

    /// Passes the accounts of `file` to `consume`, with one chunk in memory at a time.
    fn scan_accounts<T>(
        &self,
        consume: impl FnOnce(&mut dyn Iterator<Item = (AccountKey, Account)>) -> T,
    ) -> io::Result<T> {
        let (mut reader, mut status) = (BufReader::new(&self.file), Ok(()));
        reader.rewind()?;
        let read_chunk = |_| Vec::deserialize_reader(&mut reader).map_err(|error| status = Err(error)).ok();
        let result = consume(&mut (0..self.next_index).map_while(read_chunk).flatten());
        status.map(|()| result)
    }
}
