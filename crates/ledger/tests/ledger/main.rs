//! The ledger through its ABCI calls, and as a process.

mod process;
mod rules;
mod storage;
mod support;
