//! The HTTP API of a validator, as `docs/http-api.md` describes it.
//!
//! The protocol thread publishes finality to a [`Ledger`] and receives [`Command`]s. [`serve`] runs on
//! another thread and does all work whose cost depends on clients, so no client can delay a vote.

#![forbid(unsafe_code)]

mod budget;
mod command;
mod connection;
mod error;
mod history;
mod ledger;
mod metrics;
mod routes;
mod server;
mod state;
mod stream;
mod waits;

pub use command::Command;
pub use ledger::Ledger;
pub use server::serve;
pub use tiercert_types::Limits;
