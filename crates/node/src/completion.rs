//! What the `combine`, `history` and `scrub` threads report to the event loop.

use bytes::Bytes;
use tiercert_protocol::Input;
use tiercert_types::ValidatorIndex;

pub enum Completion {
    Input(Input),
    /// A damaged block that is readable again, as an encoded message.
    ReadableBlock(Bytes),
    /// A stored block, as an encoded message.
    FinalBlock {
        recipient: ValidatorIndex,
        bytes: Bytes,
    },
}
