//! The safety core: which votes a validator may sign. It has no topology, cryptography, timers or peers.
//!
//! | Module | Job |
//! |---|---|
//! | `voter` | Rules 1 to 5, block validity and durability. The only source of permission to sign |
//! | `recovery` | The restart rule: from which view on the voter may vote |
//! | `block_tree` | The blocks and verified certificates on which the rules are evaluated |
//!
//! A caller that delivers events in any order, at any time or never can cost progress, but not safety. It
//! must guarantee only that its [`Verify`] implementations are sound, that [`Event::Synced`] is true, and
//! that the answers which a [`RecoveryEvent`] counts are fresh.

#![forbid(unsafe_code)]

mod block_tree;
mod permit;
mod recovery;
mod slots;
mod verified;
mod voter;

pub use block_tree::{BlockId, BlockTree, Missing};
pub use permit::{ProposalPermit, SharePermit, VotePermit};
pub use recovery::{FLOOR_DISTANCE, Phase, Recovery, RecoveryEvent};
pub use slots::SlotSchedule;
pub use verified::{Verified, Verify};
pub use voter::{
    Action, Event, ProposalError, ValidBlock, Voter, find_parent, is_includable, validate_block,
};
