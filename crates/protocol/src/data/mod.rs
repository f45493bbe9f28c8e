//! The path of the payload: transactions on their way to a proposer, and blocks on their way from it.

mod admission;
mod arrivals;
mod assembly;
mod batching;
mod capacity;
mod disk_rate;
mod feedback;
mod forwarding;
mod lanes;
mod offers;
mod pool;
mod proposals;
mod pulls;
mod region_limits;
mod sealing;
mod sources;
mod transactions;
mod tree;
mod upload;
mod usage;

pub use self::{
    forwarding::select_forwarder,
    proposals::{Arrival, Proposals, is_scheduled},
    region_limits::{get_view_period_us, report_catch_up_limit},
    sealing::seal_block,
    transactions::Transactions,
};
