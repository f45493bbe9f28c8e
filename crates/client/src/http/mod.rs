//! The asynchronous client of the HTTP API. It needs a tokio runtime.

mod application;
mod batch;
mod block;
mod block_range;
mod change;
mod client;
mod clock;
mod download;
mod endpoints;
mod epoch_download;
mod epochs;
mod error;
mod event_stream;
mod follow;
mod lag;
mod liveness;
mod options;
mod outcome;
mod overload;
mod race;
mod redaction;
mod replication;
mod state_sync;
mod submit;
mod timing;
mod transport;

pub use batch::{BatchResults, ForwardError, split_batches};
pub use block::{MAX_BLOCK_JSON_BYTES, VerifiedBlock};
pub use block_range::{BlockRange, BlockReader};
pub use client::Client;
pub use endpoints::{Endpoints, Served};
pub use error::{EndpointError, Error, Failure};
pub use follow::{FollowEvent, Follower, Start, draw_refusal_delay};
pub use options::Options;
pub use outcome::Outcome;
pub use submit::create_transaction;
