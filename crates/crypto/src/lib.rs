//! Aggregate and threshold BLS signatures, and certificate verification.

mod scheme;

pub use scheme::{Aggregation, CheckMethod, CheckedShare, Claim, Scheme, Share};
