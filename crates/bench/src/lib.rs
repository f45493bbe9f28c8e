//! The benchmark harness: it runs a scenario on real validator processes and records what clients see.
//!
//! [`run_scenario`] only records a [`history`]. [`summarize`] and [`check_promises`] are pure functions of the
//! histories of all hosts, so one host and many are judged alike, during the run or later.
//!
//! Every `_us` time in this crate counts microseconds from the end of the warm-up, on host 0's clock.

mod analysis;
mod audit;
mod check;
pub mod history;
mod hosts;
mod output;
mod plan;
mod recording;
mod run;
pub mod scenario;
mod schedule;
pub mod sweep;

pub use analysis::summarize;
pub use audit::audit_run;
pub use check::check_promises;
pub use hosts::{Host, read_hosts};
pub use output::format_summary;
pub use recording::Recording;
pub use run::{Distribution, RunOptions, run_scenario};

/// An error whose cause is in the user's arguments or files.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InputError(String);

fn convert_to_us(seconds: f64) -> i64 {
    (seconds * 1e6).round() as i64
}

fn convert_to_seconds(microseconds: i64) -> f64 {
    microseconds as f64 / 1e6
}

fn convert_to_ms(microseconds: i64) -> f64 {
    microseconds as f64 / 1e3
}
