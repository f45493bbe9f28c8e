//! A settlement ledger: the example of an ABCI application.
//!
//! Read `transfer` and `state` for the rules, and then `ledger` for the ABCI calls. A wallet needs [`Transfer::sign`]
//! and [`AccountProof::verify`].

#![forbid(unsafe_code)]

mod genesis;
mod ledger;
mod server;
mod signature;
mod signature_cache;
mod snapshot;
mod state;
mod store;
mod transfer;
mod tree;

pub use genesis::{GenesisAccount, GenesisState};
pub use ledger::{ACCOUNT_PATH, Ledger};
pub use server::serve_ledger;
pub use state::AccountProof;
pub use store::Store;
pub use transfer::{Account, AccountKey, Rejection, Transfer};
