//! The errors of key setup and of proof verification.

use tiercert_types::{Level, ResultProofError};

/// An invalid genesis, roster or secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("invalid genesis: {0}")]
    InvalidGenesis(String),
    #[error("group_key is not a valid BLS12-381 public key")]
    InvalidGroupKey,
    #[error("the vote_key of validator {0} is not a valid BLS12-381 public key")]
    InvalidVoteKey(usize),
    #[error("validators {0} and {1} have the same vote_key")]
    DuplicateVoteKey(usize, usize),
    #[error("the proof_of_possession of validator {0} does not verify against its vote_key")]
    InvalidPossession(usize),
    #[error("the secret is not a non-zero BLS12-381 scalar in canonical form")]
    InvalidSecret,
    #[error("validator index {index} is out of range: the genesis has {validator_count} validators")]
    UnknownValidator { index: usize, validator_count: usize },
    #[error("the secret key does not match the {field} of validator {index} in the genesis")]
    SecretMismatch { field: &'static str, index: usize },
}

/// Why a finality object or a transaction proof is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("block_hash is not the hash of the header")]
    BlockHashMismatch,
    #[error("the validators of epoch {0} are unknown: the proof of each handover up to it is required")]
    UnknownEpoch(u64),
    #[error("height {height} is outside epoch {epoch}")]
    HeightOutsideEpoch { height: u64, epoch: u64 },
    #[error("a block of epoch {header_epoch} cannot install epoch {epoch}")]
    NonConsecutiveEpoch { epoch: u64, header_epoch: u64 },
    #[error("the metadata_hash of the last block does not commit to the next epoch")]
    UncommittedEpoch,
    #[error("the next epoch has invalid keys: {0}")]
    InvalidEpochKeys(Error),
    #[error("another handover to epoch {0} has been verified: more than f validators are faulty")]
    ConflictingEpoch(u64),
    #[error("the proof has level {actual}, but at least level {least} is required")]
    InsufficientLevel { actual: Level, least: Level },
    #[error("the proof has a saved certificate but no full certificate")]
    SavedWithoutFull,
    #[error("the bitmap of the {level} certificate is not a set of {validator_count} validators")]
    InvalidBitmap { level: Level, validator_count: usize },
    #[error("the {level} certificate has {count} signers, but at least {required} are required")]
    TooFewSigners { level: Level, count: usize, required: usize },
    #[error("saved.height {saved_height} is below the block's height {height}")]
    SavedBelowHeight { saved_height: u64, height: u64 },
    #[error("the signature of the {0} certificate is invalid")]
    InvalidSignature(Level),
    #[error("level saved cannot be verified with the group key alone: it requires the genesis")]
    SavedRequiresGenesis,
    #[error(
        "level {0} of epoch 0 rests on vote keys that chain_id does not cover in a compact genesis: use the complete \
         genesis, an endpoint, or level full without requiring every handover"
    )]
    UncheckedVoteKeys(Level),
    #[error("the audit path does not prove the transaction id at index {0} under transactions_root")]
    InvalidAuditPath(u32),
    #[error(transparent)]
    InvalidResult(#[from] ResultProofError),
    #[error("the transaction has failed with code {0}")]
    ExecutionFailed(u32),
}
