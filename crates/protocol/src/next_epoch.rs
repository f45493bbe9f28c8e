//! The change of the validator set that the final blocks show to be ready.

use std::sync::Arc;

use tiercert_types::{EpochInfo, Hash, Height};

/// A proposer ends the epoch only this many blocks after the change became ready. Each node evaluates the ceremony on
/// another thread, and a voter that has not finished would defer the last block.
const NOTICE_BLOCK_COUNT: u64 = 4;

#[derive(Clone, Debug)]
pub struct NextEpoch {
    info: Arc<EpochInfo>,
    hash: Hash,
    ready_height: Height,
}

impl NextEpoch {
    /// The final blocks up to `ready_height` must determine `info`.
    pub fn new(info: Arc<EpochInfo>, ready_height: Height) -> Self {
        Self { hash: info.compute_hash(), info, ready_height }
    }

    pub fn get_info(&self) -> &Arc<EpochInfo> {
        &self.info
    }

    pub(crate) fn get_hash(&self) -> Hash {
        self.hash
    }

    pub(crate) fn is_due(&self, root_height: Height) -> bool {
        root_height >= self.ready_height + NOTICE_BLOCK_COUNT
    }
}
