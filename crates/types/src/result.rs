//! The results of executed transactions, and the proofs that tie them to a final block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Commitments, Execution, Finality, Hash, Height, compute_metadata_hash, merkle};

pub const MAX_APP_HASH_BYTES: usize = 128;
/// The only code that means success.
pub const SUCCESS_CODE: u32 = 0;
/// The code of every transaction at a height in `skip_heights`.
pub const SKIPPED_CODE: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TransactionResult {
    pub id: Hash,
    pub code: u32,
    #[serde(with = "decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^-?[0-9]+$"))]
    pub gas_wanted: i64,
    #[serde(with = "decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^-?[0-9]+$"))]
    pub gas_used: i64,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub data: Vec<u8>,
    #[serde(default)]
    pub unverified: UnverifiedResult,
}

/// The fields that no hash covers. They may differ between nodes, and a node can forge them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnverifiedResult {
    pub log: String,
    pub info: String,
    pub codespace: String,
    pub events: Vec<ApplicationEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ApplicationEvent {
    #[serde(rename = "type")]
    pub kind: String,
    pub attributes: Vec<EventAttribute>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EventAttribute {
    pub key: String,
    pub value: String,
    pub index: bool,
}

impl TransactionResult {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&[
            b"tiercert/v1/result",
            &self.id.0,
            &self.code.to_be_bytes(),
            &self.gas_wanted.to_be_bytes(),
            &self.gas_used.to_be_bytes(),
            &Hash::compute(&[&self.data]).0,
        ])
    }
}

/// Returns the tree whose root is the `results_root` of a block with `results`.
pub fn build_results_tree(results: &[TransactionResult]) -> merkle::Tree {
    merkle::Tree::new(&Vec::from_iter(results.iter().map(TransactionResult::compute_hash)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResultProofError {
    #[error("the result is that of transaction {actual}, expected {expected}")]
    OtherTransaction { expected: Hash, actual: Hash },
    #[error("path does not lead from the result to results_root")]
    InvalidPath,
    #[error("execution_hashes lacks the hash of the execution")]
    UnlistedExecution,
    #[error("execution_hashes, protocol_hash and next_epoch_hash do not match metadata_hash")]
    MetadataMismatch,
}

/// An execution, and the later block that certifies it. It is not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ExecutionProof {
    pub app_height: u64,
    /// The height of the executed block.
    pub height: u64,
    pub transaction_count: u32,
    pub results_root: Hash,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub app_hash: Vec<u8>,
    /// This and the following fields are those of the certifying block.
    pub protocol_hash: Hash,
    pub next_epoch_hash: Hash,
    pub execution_hashes: Vec<Hash>,
    pub finality: Finality,
}

impl ExecutionProof {
    /// Returns `None` unless the block with `metadata` and `finality` certifies `app_height`.
    pub fn build(metadata: &[u8], finality: Finality, app_height: u64) -> Option<Self> {
        let (commitments, _) = Commitments::split_metadata(metadata)?;
        let execution = commitments.executions.iter().find(|execution| execution.app_height == app_height)?;
        Some(Self {
            app_height,
            height: execution.height.0,
            transaction_count: execution.transaction_count,
            results_root: execution.results_root,
            app_hash: execution.app_hash.to_vec(),
            protocol_hash: Hash::compute(&[metadata]),
            next_epoch_hash: commitments.get_next_epoch_hash().unwrap_or_default(),
            execution_hashes: commitments.compute_execution_hashes(),
            finality,
        })
    }

    pub fn get_execution(&self) -> Execution {
        Execution {
            app_height: self.app_height,
            height: Height(self.height),
            transaction_count: self.transaction_count,
            results_root: self.results_root,
            app_hash: self.app_hash.clone().into(),
        }
    }

    /// Checks that the header in `finality` commits to the execution. The caller must also verify `finality`.
    pub fn check_hashes(&self) -> Result<(), ResultProofError> {
        if !self.execution_hashes.contains(&self.get_execution().compute_hash()) {
            return Err(ResultProofError::UnlistedExecution);
        }
        let metadata_hash =
            compute_metadata_hash(&self.protocol_hash, &self.next_epoch_hash, &self.execution_hashes);
        if metadata_hash != self.finality.header.metadata_hash {
            return Err(ResultProofError::MetadataMismatch);
        }
        Ok(())
    }
}

/// A result's RFC 6962 audit path in a certified execution. It is not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ResultProof {
    #[serde(flatten)]
    pub result: TransactionResult,
    pub index: u32,
    pub path: Vec<Hash>,
    pub execution: ExecutionProof,
}

impl ResultProof {
    /// Checks that the header in `execution.finality` commits to this result of `transaction_id`.
    ///
    /// The caller must compute `transaction_id` from the payload, verify `execution.finality`, and compare
    /// `result.code` with [`SUCCESS_CODE`].
    pub fn check_hashes(&self, transaction_id: &Hash) -> Result<(), ResultProofError> {
        let Self { result, index, path, execution } = self;
        if result.id != *transaction_id {
            return Err(ResultProofError::OtherTransaction { expected: *transaction_id, actual: result.id });
        }
        let leaf = result.compute_hash();
        if !merkle::verify_path(&leaf, *index, execution.transaction_count, path, &execution.results_root) {
            return Err(ResultProofError::InvalidPath);
        }
        execution.check_hashes()
    }
}

/// An integer as a decimal string, because JavaScript rounds numbers above 2^53.
mod decimal {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
