//! Tests of the log through its public API and its files.

mod copies;
mod crashes;
mod damage;
mod epochs;
mod fixtures;
mod forced_handover;
mod foreign_files;
mod fragments;
mod impossible_values;
mod operation;
mod owners;
mod power_cuts;
mod pruning;
mod read_errors;
mod releases;
mod scrub;
mod space;
mod syncs;
mod test_log;
mod transient_errors;
