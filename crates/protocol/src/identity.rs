//! What a validator is given: its chain, its keys in each epoch, and access to the epochs that have ended.

use std::sync::Arc;

use tiercert_consensus::SlotSchedule;
use tiercert_crypto::Scheme;
use tiercert_types::{Epoch, EpochInfo, EpochStart, Genesis, Hash, ValidatorIndex};

use crate::message::FullProof;

/// What stays the same in every epoch.
#[derive(Clone, Copy, Debug)]
pub struct ChainIdentity {
    pub chain_id: Hash,
    pub slots: SlotSchedule,
    /// `None` on a chain without an application.
    pub initial_app_height: Option<u64>,
    /// A smaller set follows the rules of a set of this size. Only the simulator raises it above 0, to test those rules cheaply.
    pub min_rule_size: usize,
}

/// This node as a member of one epoch.
#[derive(Clone)]
pub struct NodeIdentity {
    pub index: ValidatorIndex,
    pub scheme: Arc<dyn Scheme>,
}

/// What the driver keeps across epochs. The methods are called rarely, and may read from the disk.
pub trait EpochSource: Send + Sync {
    /// Returns `None` unless `info` lists the keys of this node.
    fn find_identity(&self, info: &Arc<EpochInfo>) -> Option<NodeIdentity>;

    /// Returns the stored start of `epoch`, if it is readable.
    fn read_start(&self, epoch: Epoch) -> Option<Arc<EpochStart>>;

    /// Whether both certificates of `proof` are valid in the ended `epoch` and at one of its heights, or
    /// `None` if its keys are unreadable.
    fn verify_proof(&self, epoch: Epoch, proof: &FullProof) -> Option<bool>;
}

impl From<&Genesis> for ChainIdentity {
    fn from(genesis: &Genesis) -> Self {
        let slots =
            SlotSchedule { origin_ms: genesis.genesis_time_ms, interval_ms: genesis.block_interval_ms };
        let initial_app_height = genesis.application.as_ref().map(|application| application.initial_height);
        Self { chain_id: genesis.chain_id, slots, initial_app_height, min_rule_size: 0 }
    }
}
