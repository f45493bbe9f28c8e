//! Tests of a real server on a free port, with real storage and real certificates.

mod batches;
mod browser;
mod chain;
mod client;
mod clocks;
mod frames;
mod limits;
mod lookups;
mod monitoring;
mod openapi;
mod outcomes;
mod replication;
mod retries;
mod settings;
mod shared_connections;
mod stalled_clients;
mod streams;
mod transactions;
mod validator;
