//! What `sync-state` reads of a ceremony from another node. The first byte selects a checkpoint or a block.

use std::sync::Arc;

use tiercert_dkg::{Ceremony, Checkpoint, testing::Cluster};
use tiercert_types::{BlockKind, CeremonyBlock, Commitments, Epoch, EpochInfo, Genesis, Hash, Header};

use super::Target;

pub struct StateSyncTarget {
    genesis: Arc<Genesis>,
    current: Arc<EpochInfo>,
    checkpoint: Checkpoint,
    change_id: Hash,
    block: CeremonyBlock,
}

impl StateSyncTarget {
    pub fn new() -> Self {
        let mut cluster = Cluster::new(4, 1, 5);
        cluster.start_change(&cluster.create_change(1..5));
        let (header, system_data) = cluster.blocks[0].clone();
        let metadata = Commitments::new(BlockKind::Regular, &system_data).encode_metadata(&());
        let (_, metadata_hash) = Commitments::decode_metadata(&metadata, Epoch::ZERO).unwrap();
        Self {
            genesis: cluster.genesis.clone(),
            current: cluster.ceremony.get_current_epoch().clone(),
            checkpoint: cluster.ceremony.get_checkpoint().clone(),
            change_id: cluster.get_change_status().change_id,
            block: CeremonyBlock { header: Header { metadata_hash, ..header }, metadata, system_data },
        }
    }

    fn check_checkpoint(&self, checkpoint: Checkpoint) -> bool {
        let Self { genesis, current, change_id, .. } = self;
        let is_valid = checkpoint.verify_approvals(&genesis.chain_id, current);
        if is_valid {
            let status = Ceremony::new(genesis, current.clone(), checkpoint).get_status();
            assert!(status.change.is_none_or(|change| change.change_id == *change_id));
        }
        is_valid
    }

    fn check_block(&self, block: CeremonyBlock) -> bool {
        let is_valid = block.matches_hash(&self.block.header.compute_hash());
        assert_eq!(is_valid, block == self.block);
        is_valid
    }
}

impl Target for StateSyncTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let checkpoint = &self.checkpoint;
        vec![borsh::to_vec(&(0u8, checkpoint)).unwrap(), borsh::to_vec(&(1u8, &self.block)).unwrap()]
    }

    fn run_input(&self, input: &[u8]) -> bool {
        match input.split_first() {
            Some((0, bytes)) => {
                borsh::from_slice(bytes).is_ok_and(|checkpoint| self.check_checkpoint(checkpoint))
            }
            Some((_, bytes)) => borsh::from_slice(bytes).is_ok_and(|block| self.check_block(block)),
            None => false,
        }
    }
}
