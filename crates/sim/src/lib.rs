//! Verification of the protocol: a model checker for its rules, and a deterministic simulator for its code.

pub mod mock;
pub mod model;
