//! The part of a block that a ceremony reads, which nodes keep after they have pruned the block.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Block, Commitments, Hash, Header};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CeremonyBlock {
    pub header: Header,
    pub metadata: Bytes,
    pub system_data: Bytes,
}

impl From<&Block> for CeremonyBlock {
    fn from(block: &Block) -> Self {
        Self {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            system_data: block.get_system_data(),
        }
    }
}

impl CeremonyBlock {
    /// Whether all of it belongs to the block with `block_hash`.
    pub fn matches_hash(&self, block_hash: &Hash) -> bool {
        let system_hash = Commitments::new(Default::default(), &self.system_data).system_hash;
        self.header.compute_hash() == *block_hash
            && Commitments::decode_metadata(&self.metadata, self.header.get_epoch()).is_some_and(
                |(commitments, hash)| {
                    hash == self.header.metadata_hash && commitments.system_hash == system_hash
                },
            )
    }
}
