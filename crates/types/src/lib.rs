//! The data that validators, clients and the harness share, with its binary and JSON encodings.
//!
//! This crate performs no I/O and verifies no signature.

#![forbid(unsafe_code)]

pub mod batch;
mod bitmap;
mod block;
mod body;
mod byte_array;
mod ceremony_block;
mod certificate;
mod chain_id;
mod commitments;
pub mod development;
mod drain;
mod entry_list;
mod epoch;
mod forced_handover;
mod genesis;
mod identifiers;
mod limits;
pub mod merkle;
mod nonce;
#[cfg(feature = "openapi")]
mod openapi;
mod parameters;
mod query;
mod record;
pub mod replication;
mod result;
pub mod rules;
mod snapshot;
mod status;
mod submission;
mod transaction;
mod transaction_index;

pub use bitmap::{Bitmap, BitmapIndex};
pub use block::{Block, BlockError, BlockIds, Header, PartialBody};
pub use body::BlockBody;
pub use byte_array::{ByteArray, Hash, PublicKey, Signature, TransportKey, TransportSignature};
pub use ceremony_block::CeremonyBlock;
pub use certificate::{
    Aggregate, Certificate, FinalBlock, Finality, FullCertificate, Level, SavedCertificate, Statement,
    TransactionProof,
};
pub use chain_id::{ChainIdError, GenesisCoverage};
pub use commitments::{
    ApplicationCounters, BlockKind, Commitments, Execution, ExecutionVote, MAX_UNCERTIFIED_COUNT,
    compute_metadata_hash,
};
pub use drain::{DrainError, DrainState};
pub use entry_list::{EntryList, EntryRun};
pub use epoch::{
    EncryptionKey, EpochInfo, EpochProof, EpochStart, FIRST_PROTOCOL_VERSION, HandoverEvidence, Member,
    PeerId,
};
pub use forced_handover::{
    APPROVAL_VIEW, ForceApproval, ForceData, ForceReport, ForceStatement, ForceSummary, LoggedReport,
    ReportedBranch,
};
pub use genesis::{
    Genesis, GenesisApplication, GenesisValidator, MAX_BLOCK_BYTES, get_fault_bound, get_threshold,
};
pub use identifiers::{Epoch, Height, Slot, ValidatorIndex, View};
pub use limits::Limits;
pub use nonce::{NoncePath, NonceTree};
pub use parameters::Parameters;
pub use query::{ProofOperation, Query, QueryResponse};
pub use record::{DurableState, Record, Vote, VoteKind};
pub use result::{
    ApplicationEvent, EventAttribute, ExecutionProof, MAX_APP_HASH_BYTES, ResultProof, ResultProofError,
    SKIPPED_CODE, SUCCESS_CODE, TransactionResult, UnverifiedResult, build_results_tree,
};
pub use snapshot::SnapshotInfo;
pub use status::{
    ApplicationState, ApplicationStatus, Health, NotReadyReason, Refusal, Role, State, Status, VoteLogState,
};
pub use submission::{Outcome, Submission};
pub use transaction::{
    ClientId, ENTRY_HEADER_BYTES, MAX_BLOCK_EXPIRY_MS, MAX_PAYLOAD_BYTES, MAX_SUBMISSION_EXPIRY_MS,
    Transaction, compute_transaction_id,
};
pub use transaction_index::{IdHasher, TransactionIndex};
