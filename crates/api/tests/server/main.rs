//! Tests of a real server on a free port, with real storage and real certificates.

mod chain;
mod client;
mod limits;
mod monitoring;
mod openapi;
mod streams;
mod transactions;
mod validator;
