//! The change of the validator set that the final blocks show to be ready.

use std::sync::Arc;

use tiercert_types::{EpochInfo, Hash, Height};

/// A proposer ends the epoch only this many blocks after the change became ready. Each node evaluates the ceremony on
/// another thread, and a voter that has not finished would defer the last block.
const NOTICE_BLOCK_COUNT: u64 = 4;
/// From the height of a last block to that of the next attempt, in case it fails. The last entry repeats. A failure costs a
/// view's timeout, and recurs while more than f voters do not know the change.
const RETRY_BLOCK_COUNTS: [u64; 4] = [1, 4, 16, 48];

#[derive(Clone, Debug)]
pub struct NextEpoch {
    info: Arc<EpochInfo>,
    hash: Hash,
    ready_height: Height,
    /// The last blocks that this validator has voted for, apart from those below `retry_height`.
    attempt_count: usize,
    /// This validator proposes regular blocks below it.
    retry_height: Height,
}

impl NextEpoch {
    /// The final blocks up to `ready_height` must determine `info`.
    pub fn new(info: Arc<EpochInfo>, ready_height: Height) -> Self {
        Self { hash: info.compute_hash(), info, ready_height, attempt_count: 0, retry_height: Height::ZERO }
    }

    pub fn get_info(&self) -> &Arc<EpochInfo> {
        &self.info
    }

    pub(crate) fn get_hash(&self) -> Hash {
        self.hash
    }

    /// Whether this validator's proposal for `height` is a last block.
    pub(crate) fn is_due(&self, root_height: Height, height: Height) -> bool {
        root_height >= self.ready_height + NOTICE_BLOCK_COUNT && height >= self.retry_height
    }

    /// Notes a valid last block at `height`. A proposal extends it with a closing block unless it has failed, so the backoff
    /// applies only then. A faulty proposer cannot prolong the backoff, and the jitter keeps it from getting every attempt.
    pub(crate) fn record_attempt(&mut self, height: Height) {
        if height >= self.retry_height.max(self.ready_height + NOTICE_BLOCK_COUNT) {
            let block_count = RETRY_BLOCK_COUNTS[self.attempt_count.min(RETRY_BLOCK_COUNTS.len() - 1)];
            let random_byte = Hash::compute(&[&self.hash.0, &height.0.to_le_bytes()]).0[0];
            self.retry_height = height + block_count + u64::from(random_byte) % block_count.div_ceil(2);
            self.attempt_count += 1;
        }
    }
}
