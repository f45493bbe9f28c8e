//! The validator as a state machine without I/O, threads or a clock.
//!
//! A driver passes each [`Input`] to [`Supervisor::handle`], then calls [`Supervisor::advance`] until it
//! returns `false`. After each call it executes, in order, what [`Supervisor::take_output`] yields. It calls
//! `advance` again at [`Supervisor::get_deadline_us`]. The node and the simulator are such drivers.
//!
//! The driver guarantees that the sender of each message is authenticated, and that it reports
//! [`Input::Synced`] only after every record appended before that [`Output::Sync`] is durable. Messages may
//! be lost, repeated and reordered.
//!
//! The safety rules are in `tiercert-consensus`. `docs/architecture.md` describes the parts of this crate.

#![forbid(unsafe_code)]

mod agreement;
mod budget;
mod chain;
mod coding;
mod config;
mod data;
mod drain;
mod endorsements;
mod execution;
pub mod follower;
mod forced_handover;
mod freshness;
mod identity;
mod ingress;
mod interface;
mod job;
mod keys;
mod log;
mod message;
mod next_epoch;
mod nonce;
mod nonce_relay;
mod overlay;
mod presigning;
mod process_state;
mod readiness;
mod recovery;
mod repair_waits;
mod routing;
mod schedule;
mod shutdown;
mod silence;
mod staleness;
mod supervisor;
mod sync;
mod sync_latency;
mod system_data;
mod threshold;
mod time;
mod timeouts;
mod topology;
mod traces;
mod validator;

pub use coding::{StripeLayout, StripeSet};
pub use data::{Entry, Pool};
pub use endorsements::CONFIRMED_MARKER;
pub use forced_handover::ForceError;
pub use identity::{ChainIdentity, EpochSource, NodeIdentity};
pub use interface::{
    Admission, ApplicationReport, CeremonyUpdate, ExecutionCost, Input, Output, Retention, Setup, Start,
    SyncId, Ticket,
};
pub use job::{Job, JobResult};
pub use message::{
    Acknowledgement, AnswerGroup, BatchHeader, BatchId, BatchStripes, BlockParts, Condition, Cut, CutPart,
    EvidenceRequest, Fact, FullProof, Hop, LaneEntry, LaneMessage, MAX_ANSWER_BYTES, MergeRequest, Message,
    NoncePath, Progress, Proposal, QueryReason, RecoveryResponse, RequestKind, Route, RoutedMessage, Scope,
    Segment, ShareRoute, SignedBatchHeader, SignedEvidence, SignedExecution, SurveyOptions, SurveyStep,
    Transit, VerifiedMessage,
};
pub use next_epoch::NextEpoch;
pub use process_state::{DrainStatus, ProcessState};
pub use staleness::{ReadinessBound, get_nonce_wait_us};
pub use supervisor::{Envelope, Standby, Supervisor};
pub use tiercert_consensus::BlockId;
pub use time::Time;
pub use timeouts::get_survey_period_us;
pub use validator::Validator;
