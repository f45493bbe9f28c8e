//! The benchmark harness: it runs a scenario on real validator processes and records what clients see.

pub mod scenario;
