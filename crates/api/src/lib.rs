//! The HTTP API of a validator, as `docs/http-api.md` describes it.
//!
//! The protocol thread publishes finality to a [`Ledger`] and receives [`Command`]s. [`serve`] runs on
//! other threads and does all work whose cost depends on clients, so no client can delay a vote.

#![forbid(unsafe_code)]

mod application;
mod block_layout;
mod block_range;
mod browser;
mod budget;
mod client_budget;
mod clock;
mod command;
mod connection;
mod descriptors;
mod documents;
mod error;
mod forwarded;
mod frame_filter;
mod history;
mod hpack;
mod http2;
mod jobs;
mod json;
mod latencies;
mod ledger;
mod memory;
mod metrics;
mod nonces;
mod open_submissions;
mod passed_ids;
mod progress;
mod recent_ids;
mod replay;
mod replication;
mod replication_frames;
mod responses;
mod retention;
mod routes;
mod search;
mod server;
mod socket;
mod state;
mod steady_clock;
mod stream;
mod submission;
mod threads;
mod uploads;
mod waits;

pub use application::ApplicationHost;
pub use command::{Command, Outcomes};
pub use descriptors::{DescriptorBudget, Descriptors};
pub use ledger::Ledger;
pub use retention::{CeremonyStore, PruningLimit};
pub use server::serve;
pub use steady_clock::SteadyInstant;
pub use threads::build_runtime;
pub use tiercert_types::{Limits, Outcome, Submission};
