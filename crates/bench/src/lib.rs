//! The benchmark harness: it runs a scenario on real validator processes and records what clients see.
//!
//! [`run_scenario`] records a [`history`]. [`summarize`] and [`check_promises`] are pure functions of the
//! histories of all hosts, so one host and many are judged alike, during the run or later.
//!
//! Every `_us` time in this crate counts microseconds from the end of the warm-up, on host 0's clock.

#![forbid(unsafe_code)]

mod analysis;
mod applied_faults;
mod audit;
mod batches;
mod check;
mod connectivity;
mod coordination;
mod error;
pub mod history;
mod hosts;
mod membership;
mod outages;
mod output;
mod output_directory;
mod parallel;
mod plan;
mod recording;
mod run;
mod run_set;
pub mod scenario;
mod schedule;
pub mod sweep;
mod time;

pub use analysis::{summarize, write_summary};
pub use audit::audit_run;
pub use check::{check_promises, list_unverified_promises};
pub use coordination::Distribution;
pub use error::InputError;
pub use hosts::Host;
pub use output::format_summary;
pub use output_directory::OutputDirectory;
pub use recording::Recording;
pub use run::{DkgResult, RunOptions, RunOutcome, Session, SessionOptions, run_dkg, run_scenario};
pub use run_set::read_run_set;
