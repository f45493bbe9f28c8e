//! What other threads and tasks report to the event loop.

use bytes::Bytes;
use tiercert_network::Priority;
use tiercert_protocol::JobResult;
use tiercert_types::{Epoch, PeerId, Record};

pub enum Completion {
    /// `first_epoch` is the one in which the job's worker started. The result may outlast that worker's role.
    JobFinished { first_epoch: Epoch, result: JobResult },
    /// An encoded `Message::Final` with a block of this node whose read error has ended.
    ReadableBlock(Bytes),
    /// A stored block, as an encoded message.
    FinalBlock { recipient: PeerId, epoch: Epoch, bytes: Bytes },
    /// A message of the gateway.
    Packet { recipient: PeerId, bytes: Bytes, priority: Priority },
    /// A verified copy of a damaged block or epoch.
    Repair(Record),
    /// Whether the validator has stored no block for a second. It repeats while that holds.
    Stall { is_stalled: bool },
    /// An upstream has proved that this epoch has ended.
    EpochEnded(Epoch),
}
