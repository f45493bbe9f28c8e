//! The validator as a state machine without I/O, threads or a clock.
//!
//! A driver passes each [`Input`] to [`Validator::handle`], then calls [`Validator::advance`] until it
//! returns `false`. After each call it executes, in order, what [`Validator::take_output`] yields. It calls
//! `advance` again at [`Validator::get_deadline_us`]. The node and the simulator are such drivers.
//!
//! The driver guarantees that the sender of each message is authenticated, and that it reports
//! [`Input::Synced`] only after every record appended before that [`Output::Sync`] is durable. Messages may
//! be lost, repeated and reordered. The voting rules are numbered in `consensus.rs`.

mod ballots;
mod certificates;
mod chain;
mod combine;
mod consensus;
mod context;
mod deferral;
mod faults;
mod finality;
mod freshness;
mod interface;
mod message;
mod overlay;
mod pool;
mod presigning;
mod proposer;
mod pull;
mod quorum_watch;
mod recovery;
mod reputation;
mod schedule;
mod timeouts;
mod validator;

pub use combine::job::{Job, JobResult};
pub use interface::{Input, Output, Setup, SyncId, Time};
pub use message::{
    Answer, Attestation, Condition, Hop, MergeRequest, Message, Progress, Proposal, RecoveryResponse, Subject,
};
pub use validator::Validator;
