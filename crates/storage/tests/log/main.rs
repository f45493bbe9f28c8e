//! Tests of the log through its public API and its files.

mod crashes;
mod damage;
mod fixtures;
mod operation;
mod test_log;
