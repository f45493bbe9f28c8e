//! What the `combine`, `history` and `scrub` threads report to the event loop.

use bytes::Bytes;
use tiercert_protocol::Input;
use tiercert_types::{Epoch, PeerId};

pub enum Completion {
    Input(Input<PeerId>),
    /// An encoded `Message::Final` with a block of this node whose read error has ended.
    ReadableBlock(Bytes),
    /// A stored block, as an encoded message.
    FinalBlock {
        recipient: PeerId,
        epoch: Epoch,
        bytes: Bytes,
    },
}
