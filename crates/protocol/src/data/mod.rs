//! The path of the payload: transactions on their way to a proposer, and blocks on their way from it.

mod admission;
mod assembly;
mod fair_queue;
mod lanes;
mod pool;
mod proposals;
mod pulls;
mod recent_bytes;
mod reserve;
mod sealing;
mod sources;
mod transactions;
mod tree;
mod upload;
mod written_ahead;

pub use self::{
    pool::{Entry, Pool},
    proposals::{Arrival, Proposals, is_scheduled},
    sealing::seal_block,
    transactions::Transactions,
};
