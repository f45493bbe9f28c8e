//! A change of the validator set and its key ceremony, as a state machine over final blocks.
//!
//! Operators sign a [`Change`], and a [`Submission`] publishes each approval. Every node feeds the system data of
//! each final block to a [`Ceremony`], which is deterministic and yields the next epoch. A member of either set also
//! runs a [`Participant`], which yields its [`Chunk`]s and its new share. Relays and proposers select chunks with a
//! [`ChunkFilter`].
//!
//! The crate has no clock, thread or socket, and opens no file. A call to a ceremony or a participant can take
//! seconds, so they belong on a worker thread. `docs/cryptography.md` describes the steps and their limits.

#![forbid(unsafe_code)]

mod approval;
mod ceremony;
mod change;
mod chunk;
mod dealers;
mod filter;
mod fragments;
mod next_set;
mod participant;
mod plan;
mod progress;
mod roster;
mod session;
mod status;
mod store;
mod submission;
mod summary;
#[cfg(feature = "testing")]
pub mod testing;

pub use approval::{Approval, ApprovedChange};
pub use ceremony::{Ceremony, Checkpoint};
pub use change::{Change, ChangeError, KeyAction};
pub use chunk::{
    Chunk, ChunkBatch, ChunkId, ChunkKind, MAX_CHUNK_BYTES, decode_system_data, encode_system_data,
};
pub use filter::ChunkFilter;
pub use fragments::FRAGMENT_BYTES;
pub use next_set::{NextMember, NextSet};
pub use participant::{Eligibility, Participant, ShareError};
pub use progress::{FaultKind, Step};
pub use roster::RosterEntry;
pub use status::{CeremonyStatus, ChangeStatus, Fault, PartyStatus, ProposalStatus};
pub use submission::Submission;
pub use summary::{ChangeSummary, Difference, MemberSummary, RegionMargin};
