//! The validator's end of its log: what is appended, and how much of that is durable.

use std::collections::VecDeque;

use tiercert_types::{Height, Record, Vote, VoteKind};

use crate::{
    interface::{Output, SyncId},
    time::Timers,
};

/// A sync is requested at the latest after this many bytes of final blocks.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;
/// With group commit, a vote waits for a pending final block for at most this part of `max_wait_us`: 50 ms with syncs of
/// 500 ms. A block that misses the sync of the vote is saved a whole view later.
const VOTE_WAIT_DIVISOR: u64 = 16;
/// After this many missed deadlines, votes do not wait until a final block meets one again.
const MAX_MISSED_WAIT_COUNT: u32 = 4;

#[derive(Default)]
pub struct Log {
    outputs: VecDeque<Output>,
    requested_sync: SyncId,
    completed_sync: SyncId,
    /// The last sync that was passed to the driver. A later request is deferred.
    issued_sync: SyncId,
    /// Whether `issued_sync` waits behind a running sync. The driver merges all that do.
    is_issued_sync_queued: bool,
    /// Whether a request is deferred until [`Log::poll_deferred_sync`] or a prepare or skip vote issues it.
    is_deferring: bool,
    /// The sync that covers the last prepare or skip vote, and when it completed.
    view_vote_sync: SyncId,
    view_vote_synced_at_us: Option<u64>,
    /// The height of the last block that was appended for a vote.
    proposal_height: Height,
    /// The `proposal_height` of the last wait for a final block, and the end of that wait while it lasts.
    wait_height: Height,
    wait_deadline_us: Option<u64>,
    /// The number of consecutive final blocks that have missed that deadline.
    missed_wait_count: u32,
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
        if let Record::Block(block) = &record {
            self.proposal_height = block.header.get_height();
        }
        if let Record::Vote(Vote { kind: VoteKind::Prepare(_) | VoteKind::Skip, .. }) = record {
            (self.view_vote_sync, self.view_vote_synced_at_us) = (self.get_next_sync(), None);
        }
        self.outputs.push_back(Output::Append(record));
        if self.appended_bytes >= SYNC_INTERVAL_BYTES {
            self.request_sync();
        }
    }

    pub fn request_sync(&mut self) -> SyncId {
        self.requested_sync += 1;
        self.syncs.push_back((std::mem::take(&mut self.appended_bytes), self.appended_height));
        let is_vote_due = self.issued_sync < self.view_vote_sync && !self.should_await_final_block();
        if !self.is_deferring || is_vote_due || self.is_issued_sync_queued {
            self.issue_sync();
        }
        self.requested_sync
    }

    /// As [`Log::request_sync`], but the caller passes the sync to the driver. All outputs must have been taken.
    pub fn reserve_sync(&mut self) -> SyncId {
        self.is_deferring = false;
        let sync_id = self.request_sync();
        self.outputs.clear();
        sync_id
    }

    fn issue_sync(&mut self) {
        (self.is_issued_sync_queued, self.issued_sync) = (self.is_disk_busy(), self.requested_sync);
        self.outputs.push_back(Output::Sync(self.requested_sync));
    }

    /// Whether the next final block is the grandparent of the latest proposal. Its shares left with the prepare votes for
    /// the parent, so its full certificate follows the proposal closely.
    fn is_final_block_pending(&self) -> bool {
        self.appended_height + 3 == self.proposal_height
    }

    fn should_await_final_block(&self) -> bool {
        self.is_final_block_pending() && self.missed_wait_count < MAX_MISSED_WAIT_COUNT
    }

    fn poll_final_block_wait(&mut self, wait_us: u64, timers: &mut Timers) {
        let is_pending = self.is_deferring && self.is_final_block_pending();
        if is_pending
            && std::mem::replace(&mut self.wait_height, self.proposal_height) != self.proposal_height
        {
            self.wait_deadline_us = Some(timers.now.monotonic_us + wait_us);
        }
        if self.wait_deadline_us.take_if(|deadline_us| !is_pending || timers.poll(*deadline_us)).is_some() {
            self.missed_wait_count = if is_pending { self.missed_wait_count.saturating_add(1) } else { 0 };
        }
    }

    fn has_deferred_sync(&self) -> bool {
        self.requested_sync > self.issued_sync
    }

    /// Group commit: while `is_proposal_due`, other records wait for the sync of the next prepare or skip vote, until
    /// `max_wait_us` after that of the last one. Otherwise the vote would wait for theirs, and each view would take two syncs.
    pub fn poll_deferred_sync(&mut self, max_wait_us: u64, is_proposal_due: bool, timers: &mut Timers) {
        self.is_deferring = max_wait_us > 0;
        if self.is_synced(self.view_vote_sync) {
            self.view_vote_synced_at_us.get_or_insert(timers.now.monotonic_us);
        }
        self.poll_final_block_wait(max_wait_us / VOTE_WAIT_DIVISOR, timers);
        if !self.has_deferred_sync() {
            return;
        }
        let is_due = if self.issued_sync < self.view_vote_sync {
            self.wait_deadline_us.is_none() || !self.should_await_final_block()
        } else {
            !is_proposal_due
                || self.view_vote_synced_at_us.is_some_and(|time_us| timers.poll(time_us + max_wait_us))
        };
        if is_due || !self.is_deferring {
            self.issue_sync();
        }
    }

    /// The sync that will cover the records that are appended now.
    pub fn get_next_sync(&self) -> SyncId {
        self.requested_sync + 1
    }

    pub fn handle_synced(&mut self, sync_id: SyncId) {
        self.is_issued_sync_queued = false;
        while self.completed_sync < sync_id
            && let Some((_, height)) = self.syncs.pop_front()
        {
            (self.completed_sync, self.synced_height) = (self.completed_sync + 1, height);
        }
    }

    pub fn is_syncing(&self) -> bool {
        self.completed_sync < self.requested_sync
    }

    /// Unlike [`Log::is_syncing`], this excludes a deferred request.
    pub fn is_disk_busy(&self) -> bool {
        self.completed_sync < self.issued_sync
    }

    /// Whether a requested sync is deferred, or waits behind another.
    pub fn has_queued_sync(&self) -> bool {
        self.has_deferred_sync() || self.is_issued_sync_queued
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
