//! A chain without consensus, and faulty participants.

mod cluster;
mod forger;

pub use cluster::{Cluster, ELIGIBLE, Node};
pub use forger::Forger;
pub use tiercert_crypto::ceremony::Defect;
