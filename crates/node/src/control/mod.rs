//! The channel through which an operator's command reaches the running validator.
//!
//! It is a Unix socket in Linux's abstract namespace. A socket file would outlast a crash, and break the tools that copy
//! a data directory. At each start the validator writes random tokens to a file that only its user can read. They name
//! the socket and authenticate both sides, so the permissions of that file decide who may send a command.
//!
//! A connection carries one request and one response, each a line of JSON. Closing it early abandons the request.

mod client;
mod server;
mod tokens;
mod wire;

pub use client::send_request;
pub(crate) use server::{ControlCommand, ControlServer};
pub use wire::{Request, Response};
