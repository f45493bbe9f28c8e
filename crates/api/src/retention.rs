//! What a node that prunes tells the API.

use tiercert_types::{CeremonyBlock, Epoch, Height};

/// Why a node keeps blocks that `retain_blocks` would let it delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PruningLimit {
    /// Too few of the listed archives have shown that they hold those blocks.
    Archives,
    /// Its snapshots or its `retain_height` need them.
    Application,
    /// A change is in progress, or the ceremony of the present shares is not copied yet.
    Ceremony,
}

impl PruningLimit {
    pub const ALL: [Self; 3] = [Self::Archives, Self::Application, Self::Ceremony];
}

/// The state of ceremonies that a node without their blocks needs. Both reads block.
pub trait CeremonyStore: Send + Sync {
    /// Returns the latest checkpoint of `epoch` in Borsh, if the node has one.
    fn load_checkpoint(&self, epoch: Epoch) -> Option<Vec<u8>>;
    /// Returns the node's copy for a pruned `height`, if it has one.
    fn load_block(&self, height: Height) -> Option<CeremonyBlock>;
}
