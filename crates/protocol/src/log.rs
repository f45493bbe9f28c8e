//! The validator's end of its log: what is appended, and how much of that is durable.

use std::collections::VecDeque;

use tiercert_types::{Height, Record};

use crate::interface::{Output, SyncId};

/// A sync is requested at the latest after this many bytes of final blocks.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Log {
    outputs: VecDeque<Output>,
    requested_sync: SyncId,
    completed_sync: SyncId,
    /// The bytes of final blocks that each outstanding sync covers, and their last height. The oldest is first.
    syncs: VecDeque<(usize, Height)>,
    appended_bytes: usize,
    appended_height: Height,
    synced_height: Height,
}

impl Log {
    pub fn new(tip_height: Height) -> Self {
        Self { appended_height: tip_height, synced_height: tip_height, ..Self::default() }
    }

    pub fn append(&mut self, record: Record) {
        if let Record::Final(stored) = &record {
            self.appended_bytes += stored.block.body.len();
            self.appended_height = self.appended_height.max(stored.block.header.get_height());
        }
        self.outputs.push_back(Output::Append(record));
        if self.appended_bytes >= SYNC_INTERVAL_BYTES {
            self.request_sync();
        }
    }

    pub fn request_sync(&mut self) -> SyncId {
        self.requested_sync += 1;
        self.syncs.push_back((std::mem::take(&mut self.appended_bytes), self.appended_height));
        self.outputs.push_back(Output::Sync(self.requested_sync));
        self.requested_sync
    }

    /// The sync that will cover the records that are appended now.
    pub fn get_next_sync(&self) -> SyncId {
        self.requested_sync + 1
    }

    pub fn handle_synced(&mut self, sync_id: SyncId) {
        while self.completed_sync < sync_id
            && let Some((_, height)) = self.syncs.pop_front()
        {
            (self.completed_sync, self.synced_height) = (self.completed_sync + 1, height);
        }
    }

    pub fn is_syncing(&self) -> bool {
        self.completed_sync < self.requested_sync
    }

    /// Whether a requested sync waits behind another.
    pub fn has_queued_sync(&self) -> bool {
        self.completed_sync + 1 < self.requested_sync
    }

    pub fn is_synced(&self, sync_id: SyncId) -> bool {
        sync_id <= self.completed_sync
    }

    /// The bytes of final blocks that wait for a requested sync.
    pub fn get_syncing_bytes(&self) -> usize {
        self.syncs.iter().map(|(byte_count, _)| byte_count).sum()
    }

    /// The height up to which all final blocks are durable.
    pub fn get_synced_height(&self) -> Height {
        self.synced_height
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
