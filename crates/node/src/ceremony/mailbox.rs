//! What the event loop and the `ceremony` thread exchange. Neither waits for the other's work.

use std::{collections::VecDeque, sync::Arc, task::Waker};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tiercert_dkg::ApprovedChange;
use tiercert_protocol::{CeremonyUpdate, NextEpoch};
use tiercert_types::{Block, Epoch, EpochInfo, Header, Health, NotReadyReason, VoteLogState};
use tokio::sync::oneshot;

use crate::{control::Response, next_peers::Connections};

/// The thread reads older blocks from the log.
const MAX_BLOCK_COUNT: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct NodeCondition {
    /// The node's blocks are recent.
    pub is_synced: bool,
    /// Its vote log is neither lost nor a copy.
    pub has_current_log: bool,
    /// The node is a follower, so `is_synced` rests on a saved block that covers one of its nonces.
    pub is_follower: bool,
}

impl From<&Health> for NodeCondition {
    fn from(health: &Health) -> Self {
        Self {
            is_synced: health.not_ready_reason != Some(NotReadyReason::CatchingUp),
            has_current_log: matches!(health.vote_log, VoteLogState::Confirmed | VoteLogState::Unconfirmed),
            is_follower: false,
        }
    }
}

#[derive(Default)]
pub struct State {
    /// The header and the system data of the latest final blocks.
    pub blocks: VecDeque<(Header, Bytes)>,
    pub condition: NodeCondition,
    pub approval: Option<(Box<ApprovedChange>, oneshot::Sender<Response>)>,
    pub update: Option<Box<CeremonyUpdate>>,
    pub next_epoch: Option<NextEpoch>,
    /// The next epoch of the running change, without its new threshold keys.
    pub draft: Option<Arc<EpochInfo>>,
    /// Those of the event loop to the members of `draft`.
    pub connections: Connections,
    /// Whether this node's attestation for the set of `draft` is final, or was part of an update that was taken.
    pub has_attested: bool,
    /// Whether the thread has evaluated a recent block since the start of the process.
    pub has_replayed: bool,
    /// The thread has stored every share that it can derive, up to this epoch.
    pub derived_epoch: Option<Epoch>,
    /// Whether the thread waits for a repair.
    pub is_failing: bool,
}

pub struct Mailbox {
    pub state: Mutex<State>,
    pub changed: Condvar,
    /// Wakes the event loop.
    pub waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), changed: Condvar::new(), waker }
    }

    pub fn modify_state<T>(&self, modify: impl FnOnce(&mut State) -> T) -> T {
        let result = modify(&mut self.state.lock());
        self.changed.notify_all();
        result
    }

    pub fn push_block(&self, block: &Block, condition: NodeCondition) {
        self.modify_state(|state| {
            if state.blocks.len() == MAX_BLOCK_COUNT {
                state.blocks.pop_front();
            }
            state.blocks.push_back((block.header.clone(), block.get_system_data()));
            state.condition = condition;
        });
    }
}
