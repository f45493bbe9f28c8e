//! The part of a block's metadata that is read without knowing the validator set, and `metadata_hash`.
//!
//! Metadata of version 5 is [`VERSION_PREFIX`], the [`Commitments`], and then the fields of the schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Epoch, Hash, Height};

/// Versions 3 and 4 start with their number, and versions 1 and 2 with a little-endian counter far below this one.
const VERSION_PREFIX: [u8; 8] = [5, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
const METADATA_TAG: &[u8] = b"tiercert/v1/metadata";

/// The most application blocks whose results are not yet certified. It bounds the backlog after any outage.
pub const MAX_UNCERTIFIED_COUNT: u64 = 8;

/// The position of a block in its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum BlockKind {
    #[default]
    Regular,
    /// If it becomes final, it ends the epoch.
    Last { next_epoch_hash: Hash },
    /// An empty descendant of a last block in the same epoch. It serves to finalize that block, and is never final.
    Closing,
}

/// The outcome of executing one block in the application.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Execution {
    pub app_height: u64,
    pub height: Height,
    pub transaction_count: u32,
    pub results_root: Hash,
    pub app_hash: Bytes,
}

impl Execution {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&[
            b"tiercert/v1/execution",
            &self.app_height.to_be_bytes(),
            &self.height.0.to_be_bytes(),
            &self.transaction_count.to_be_bytes(),
            &self.results_root.0,
            &Hash::compute(&[&self.app_hash]).0,
        ])
    }
}

/// The subject of an execution vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionVote {
    /// The hash of the previous execution, or `chain_id` for the first.
    pub previous_hash: Hash,
    pub execution: Execution,
}

impl ExecutionVote {
    /// Returns the digest that a validator of `epoch` signs.
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch) -> Hash {
        Hash::compute(&[
            b"tiercert/v1/execute",
            &chain_id.0,
            &epoch.0.to_be_bytes(),
            &self.previous_hash.0,
            &self.execution.compute_hash().0,
        ])
    }
}

/// How far a block and its ancestors have ordered application blocks, and certified their results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ApplicationCounters {
    /// The first block with a given `app_height` is the one that the application executes.
    pub app_height: u64,
    pub certified_app_height: u64,
    /// The hash of the execution at `certified_app_height`.
    pub last_execution_hash: Hash,
}

impl ApplicationCounters {
    /// Those of the first block's parent. `initial_height` is at least 1.
    pub fn for_genesis(chain_id: Hash, initial_height: u64) -> Self {
        let app_height = initial_height - 1;
        Self { app_height, certified_app_height: app_height, last_execution_hash: chain_id }
    }

    pub fn get_uncertified_count(&self) -> u64 {
        self.app_height - self.certified_app_height
    }
}

/// A block with metadata before version 5 has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Commitments {
    pub kind: BlockKind,
    /// The digest of the block's system data, if it has any.
    pub system_hash: Option<Hash>,
    /// The results that this block certifies.
    pub executions: Vec<Execution>,
    /// Present exactly if the chain has an application.
    pub application: Option<ApplicationCounters>,
}

/// Returns the `metadata_hash` of version 5. `next_epoch_hash` is zero except in a last block.
pub fn compute_metadata_hash(
    protocol_hash: &Hash,
    next_epoch_hash: &Hash,
    execution_hashes: &[Hash],
) -> Hash {
    let mut parts = vec![METADATA_TAG, &protocol_hash.0, &next_epoch_hash.0];
    parts.extend(execution_hashes.iter().map(|hash| hash.0.as_slice()));
    Hash::compute(&parts)
}

impl Commitments {
    pub fn new(kind: BlockKind, system_data: &[u8]) -> Self {
        let system_hash = (!system_data.is_empty()).then(|| Hash::compute(&[system_data]));
        Self { kind, system_hash, ..Self::default() }
    }

    /// Returns metadata of version 5 that ends with `schedule_fields`.
    pub fn encode_metadata(&self, schedule_fields: &impl BorshSerialize) -> Bytes {
        borsh::to_vec(&(VERSION_PREFIX, self, schedule_fields))
            .expect("encoding into a vector cannot fail")
            .into()
    }

    /// Also returns the fields of the schedule. Returns `None` unless `metadata` has version 5.
    pub fn split_metadata(metadata: &[u8]) -> Option<(Self, &[u8])> {
        let mut remaining = metadata.strip_prefix(&VERSION_PREFIX)?;
        Some((Self::deserialize(&mut remaining).ok()?, remaining))
    }

    /// Also returns `metadata_hash`. Returns `None` if no block of `epoch` can have `metadata`.
    pub fn decode_metadata(metadata: &[u8], epoch: Epoch) -> Option<(Self, Hash)> {
        let protocol_hash = Hash::compute(&[metadata]);
        if !metadata.starts_with(&VERSION_PREFIX) {
            // With the tag, the preimage of a hash of version 5 would pass as other metadata of the same block.
            let is_possible = epoch == Epoch::ZERO && !metadata.starts_with(METADATA_TAG);
            return is_possible.then(|| (Self::default(), protocol_hash));
        }
        let (commitments, _) = Self::split_metadata(metadata)?;
        let next_epoch_hash = commitments.get_next_epoch_hash().unwrap_or_default();
        let hash =
            compute_metadata_hash(&protocol_hash, &next_epoch_hash, &commitments.compute_execution_hashes());
        Some((commitments, hash))
    }

    pub fn get_next_epoch_hash(&self) -> Option<Hash> {
        match self.kind {
            BlockKind::Last { next_epoch_hash } => Some(next_epoch_hash),
            BlockKind::Regular | BlockKind::Closing => None,
        }
    }

    /// Whether the block certifies nothing while the backlog is full. Submissions are then refused. Slow applications
    /// keep the backlog full for good, so each certified result admits submissions for one block.
    pub fn is_execution_stalled(&self) -> bool {
        self.executions.is_empty()
            && self
                .application
                .is_some_and(|counters| counters.get_uncertified_count() >= MAX_UNCERTIFIED_COUNT)
    }

    pub fn compute_execution_hashes(&self) -> Vec<Hash> {
        self.executions.iter().map(Execution::compute_hash).collect()
    }
}
