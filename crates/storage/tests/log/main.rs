//! Tests of the log through its public API and its files.

mod crashes;
mod damage;
mod fixtures;
mod impossible_values;
mod operation;
mod read_errors;
mod space;
mod test_log;
