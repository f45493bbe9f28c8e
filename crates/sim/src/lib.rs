//! Verification of the protocol: a model checker for its rules, and a deterministic simulator for its code.
//!
//! A [`Simulation`] drives the validators of `tiercert-protocol` from one seeded event queue, so a seed
//! determines the whole run. The checker sees what they send, write and deliver, and shares no logic with
//! them. [`campaign`] derives a cluster and a fault schedule from a seed.

#![forbid(unsafe_code)]

mod adversary;
pub mod campaign;
mod checker;
pub mod comparison;
mod config;
mod control;
mod correct_views;
mod costs;
mod disk;
mod flooding;
mod gaps;
mod heap;
mod inclusion;
mod metadata;
pub mod mock;
pub mod model;
mod network;
mod property;
mod simulation;
mod slow_period;
mod usage;

pub use adversary::{ProposalTactic, SourceTactic, Tactics, floods::Flood, mutation::mutate_bytes};
pub use config::{Config, HostConfig};
pub use disk::DiskFault;
pub use heap::HeapUsage;
pub use network::{Conditions, DropRule, Traffic};
pub use property::{Property, Violation};
pub use simulation::{ApplicationBehavior, Delivery, Host, Process, Simulation};
pub use usage::{Counters, Usage};

/// Identifies a node in all epochs: its index in the genesis, or for a joiner a number above those. Its index in a later
/// epoch may be any other.
pub type NodeId = tiercert_types::ValidatorIndex;
/// The [`NodeId`], or for the second process of a twin a number above all of those.
pub type ProcessId = usize;

pub const MILLISECOND: u64 = 1000;
pub const SECOND: u64 = 1_000_000;
