//! Exhaustive searches of the voting rules, the restart rule and the schedule.
//!
//! The adversary controls the network, all timeouts and all proposals. A vote is enabled as soon as the
//! proofs that allow it exist, and a validator enters a view at the moment when it votes there. Votes of rule 5
//! are omitted, because they only certify ancestors of a certified block.
//!
//! | Module | Job |
//! |---|---|
//! | `replica` | The decisions of one validator, which the models share |
//! | `chain` | P1 and deadlock freedom on whole chains, for a few views and faults |
//! | `window` | No conflicting quorums and deadlock freedom, for any number of views and faults |
//! | `handover` | P1 and progress across two epochs, with regular and forced handovers |
//! | `conformance` | `tiercert-consensus` makes exactly the decisions of `replica` |
//! | `schedule` | Progress under the real proposer schedule, with a timely network |

mod chain;
mod conformance;
mod handover;
mod replica;
mod schedule;
mod search;
mod votes;
mod window;

pub use chain::ChainModel;
pub use conformance::ConformanceModel;
pub use handover::HandoverModel;
pub use replica::Weakening;
pub use schedule::ScheduleModel;
pub use search::{AGREEMENT, CONFORMANCE, DEADLOCK_FREEDOM, NO_CONFLICT, Outcome, PROGRESS, check_model};
pub use window::{Conflict, WindowModel};
