//! The ABCI socket protocol.

mod address;
mod connection;
mod frame;
mod response;

pub use address::{Address, AddressError};
pub use connection::Connection;
pub use frame::{MAX_FRAME_BYTES, ProtocolError, append_frame, take_frame};
pub use tendermint_proto::v0_38::{
    abci::{self as messages, request::Value as Request, response::Value as Response},
    crypto::{ProofOp, ProofOps},
};
