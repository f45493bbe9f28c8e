//! The application's thread against a mock that checks the order of calls. The rules are those of the crate's documentation.

mod calls;
mod execution;
mod failures;
mod genesis;
mod mempool;
mod mock;
mod process;
mod restore;
mod socket;
mod submissions;
