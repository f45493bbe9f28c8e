//! The keys of this node, and the epochs that its log holds.

use std::sync::Arc;

use tiercert_protocol::{EpochSource, FullProof, NodeIdentity};
use tiercert_storage::Reader;
use tiercert_types::{Epoch, EpochInfo, EpochStart};

/// The node has keys only for the genesis, and tells the protocol of no change. So no epoch ends.
pub struct StoredEpochs {
    pub identity: NodeIdentity,
    pub reader: Reader,
}

impl EpochSource for StoredEpochs {
    fn find_identity(&self, info: &Arc<EpochInfo>) -> Option<NodeIdentity> {
        (info.epoch == Epoch::ZERO).then(|| self.identity.clone())
    }

    fn read_start(&self, epoch: Epoch) -> Option<Arc<EpochStart>> {
        self.reader.read_epoch_start(epoch).ok().flatten().map(Arc::new)
    }

    fn verify_proof(&self, _: Epoch, _: &FullProof) -> Option<bool> {
        None
    }
}
