//! The safety core: which votes a validator may sign. It has no topology, cryptography, timers or peers.
//!
//! | Module | Job |
//! |---|---|
//! | `voter` | Rules 1 to 5 and durability. The only source of permission to sign |
//! | `validity` | Which blocks may get a prepare vote |
//! | `execution` | Which results of an application a block may certify |
//! | `schedule`, `metadata` | The proposer of each view, and the part of a block from which it follows |
//! | `recovery` | The restart rule: from which view on the voter may vote |
//! | `block_tree` | The blocks and verified certificates on which the rules are evaluated |
//!
//! A caller that delivers events in any order, at any time or never can cost progress, but not safety. It
//! must guarantee only that its [`Verify`] implementations are sound, that [`Event::Synced`],
//! [`Event::Stored`] and the fields of a [`Validation`] are true, that the answers which a [`RecoveryEvent`] counts are
//! fresh, and that it reports each root and each vote of its own that a peer shows.

#![forbid(unsafe_code)]

mod block_tree;
mod execution;
mod metadata;
mod permit;
mod recovery;
mod schedule;
mod slots;
mod validity;
mod verified;
mod voter;

pub use block_tree::{BlockId, BlockTree, Missing};
pub use execution::advance_counters;
pub use metadata::Metadata;
pub use permit::{ProposalPermit, ReportPermit, SharePermit, VotePermit};
pub use recovery::{FLOOR_DISTANCE, Phase, Recovery, RecoveryEvent};
pub use schedule::{REPORT_VIEW_COUNT, Schedule, compute_proposer_order};
pub use slots::SlotSchedule;
pub use validity::{
    CLOCK_SKEW_MS, MAX_PENDING_DEPTH, ProposalError, ValidBlock, Validation, Violation, find_parent,
    get_pending_depth, is_includable, is_recent_evidence,
};
pub use verified::{Verified, Verify};
pub use voter::{Action, Event, Voter, can_conflict};
