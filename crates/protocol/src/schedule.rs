//! Blocks with their decoded metadata, from which proposers and roles follow.

use std::sync::Arc;

pub use tiercert_consensus::Metadata;
use tiercert_types::{ApplicationCounters, Block, Commitments, Header};

use crate::config::Config;

/// The most aggregates that prove the validators that one block makes active.
pub const MAX_EVIDENCE_COUNT: usize = 3;
/// How many views ahead connections are opened for a role.
pub const CONNECT_AHEAD_VIEWS: u64 = 5;

/// Stands for the parent of the epoch's first block, with all validators active: `last_block` of the previous epoch, or
/// the genesis. It does not match its header, so it is never sent or stored.
pub fn build_epoch_root(last_block: Option<&Block>, config: &Config) -> Arc<Block> {
    let metadata = Metadata::for_genesis(config.validator_count);
    let application = match last_block {
        Some(last_block) => last_block.commitments.application,
        None => {
            config.initial_app_height.map(|height| ApplicationCounters::for_genesis(config.chain_id, height))
        }
    };
    let commitments = Commitments { application, ..Commitments::default() };
    let mut block = Block::seal(Header::default(), metadata.encode(&commitments), []);
    block.hash = config.chain_id;
    if let Some(last_block) = last_block {
        (block.header, block.hash) = (last_block.header.clone(), last_block.hash);
    }
    Arc::new(block)
}

/// A block of the tree with its decoded metadata, as the parent of later blocks.
pub struct Parent {
    pub block: Arc<Block>,
    pub metadata: Metadata,
}

impl Parent {
    /// Panics unless a correct validator has found `block` valid.
    pub fn new(block: &Arc<Block>, config: &Config) -> Self {
        let metadata =
            config.schedule.decode_metadata(&block.metadata).expect("a valid block has valid metadata");
        Self { block: block.clone(), metadata }
    }
}
