//! The tree along which proposals and certificates go down and votes go up.
//!
//! ```text
//! validator -> shard combiners -> aggregators of every region -> shard combiners -> validator
//! ```
//!
//! No role is trusted or holds durable state. A validator acts in whatever role a message addresses, so
//! disagreement about roles costs only time.

pub mod activity;
pub mod aggregation;
pub mod roles;
pub mod standby;
pub mod stripes;
pub mod topology;
