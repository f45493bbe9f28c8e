//! What passes between a follower and its driver.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tiercert_types::{
    Aggregate, Block, EpochStart, FinalBlock, FullCertificate, Genesis, Hash, Height, PeerId, Record,
    SavedCertificate, TransactionIndex,
    replication::{NonceReceipt, StreamRequest},
};

use crate::interface::SyncId;

pub struct FollowerSetup {
    pub genesis: Arc<Genesis>,
    /// The latest stored epoch that is readable, unless that is epoch 0.
    pub epoch_start: Option<Arc<EpochStart>>,
    pub tip: Option<FinalBlock>,
    pub saved: Option<SavedCertificate>,
    /// Holds the stored blocks from `TransactionIndex::get_first_height` on. The follower adds to it.
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    /// At least 1. The first upstream is used first.
    pub upstream_count: usize,
    /// The last sync that this process has requested in any role.
    pub last_sync_id: SyncId,
    /// The follower stops at the start of the next epoch that lists this id.
    pub own_id: Option<PeerId>,
    /// The secret from which the nonces derive. It must be random for each process.
    pub nonce_secret: [u8; 32],
}

#[derive(Debug)]
pub enum FollowerInput {
    /// The next bytes of the latest [`FollowerOutput::OpenStream`].
    StreamBytes(Bytes),
    /// That stream has failed or ended, for this reason.
    StreamClosed(String),
    /// The answer to a [`FollowerOutput::SendNonce`], or `None` after an error or a timeout.
    NonceAnswer { upstream: usize, nonce: Hash, receipt: Option<NonceReceipt> },
    /// This sync and all earlier ones have completed.
    Synced(SyncId),
}

#[derive(Debug)]
pub enum FollowerOutput {
    /// Close any earlier stream, and discard its unread bytes.
    OpenStream {
        upstream: usize,
        request: StreamRequest,
    },
    CloseStream,
    SendNonce {
        upstream: usize,
        nonce: Hash,
    },
    Append(Record),
    Sync(SyncId),
    /// The three levels are emitted as by a validator: see [`crate::Output`].
    Preliminary {
        block: Arc<Block>,
        aggregate: Aggregate,
    },
    Full {
        height: Height,
        certificate: FullCertificate,
    },
    Saved(SavedCertificate),
    /// Emitted after the `Full` of the previous epoch's last block, and before any certificate of the new epoch.
    EpochStart(Arc<EpochStart>),
}
