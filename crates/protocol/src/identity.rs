//! What a validator is given once: its chain, the validator set of the epoch, and its own keys.

use std::sync::Arc;

use tiercert_consensus::SlotSchedule;
use tiercert_crypto::Scheme;
use tiercert_types::{Epoch, Genesis, Hash, Parameters, ValidatorIndex};

/// What stays the same in every epoch.
#[derive(Clone, Copy, Debug)]
pub struct ChainIdentity {
    pub chain_id: Hash,
    pub slots: SlotSchedule,
}

#[derive(Clone, Debug)]
pub struct Member {
    pub region: String,
    pub host: String,
}

/// The validators of one epoch, and the settings on which they agree. Their public keys are in the [`Scheme`].
#[derive(Clone, Debug)]
pub struct ValidatorSet {
    pub epoch: Epoch,
    /// By validator index.
    pub members: Vec<Member>,
    pub threshold: usize,
    pub share_width: usize,
    pub parameters: Parameters,
}

pub struct NodeIdentity {
    pub index: ValidatorIndex,
    pub scheme: Arc<dyn Scheme>,
}

impl From<&Genesis> for ChainIdentity {
    fn from(genesis: &Genesis) -> Self {
        let slots =
            SlotSchedule { origin_ms: genesis.genesis_time_ms, interval_ms: genesis.block_interval_ms };
        Self { chain_id: genesis.chain_id, slots }
    }
}

impl From<&Genesis> for ValidatorSet {
    fn from(genesis: &Genesis) -> Self {
        let members = genesis.validators.iter().map(|validator| Member {
            region: validator.region.clone(),
            host: validator.get_initial_host().into(),
        });
        Self {
            epoch: Epoch::ZERO,
            members: members.collect(),
            threshold: genesis.threshold,
            share_width: genesis.share_width,
            parameters: genesis.parameters.clone(),
        }
    }
}
