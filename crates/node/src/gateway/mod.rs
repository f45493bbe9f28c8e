//! Carries a follower's requests over the peer network.
//!
//! A roster has no URLs, so a validator that leaves knows no upstream. The members of the next epoch still admit it as a
//! peer, and each passes its requests to the own HTTP API. No answer is trusted, as with any upstream.

mod client;
mod server;

pub use self::{client::GatewayClient, server::GatewayServer};
