//! The results of benchmark runs.

pub mod results;
