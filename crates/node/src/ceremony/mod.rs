//! The `ceremony` thread: it evaluates the changes of the validator set in the final blocks, and takes part in them.

mod approvals;
mod blocks;
mod epochs;
mod files;
mod mailbox;
mod runner;

use std::{sync::Arc, task::Waker};

use anyhow::Result;
use tiercert_crypto::{ShareSecret, VoteSecret};
use tiercert_dkg::{ApprovedChange, Chunk};
use tiercert_protocol::{CeremonyUpdate, NextEpoch};
use tiercert_types::{Block, DrainError, Epoch, EpochInfo};
use tokio::sync::oneshot;

pub use self::{
    blocks::attach_stored_blocks,
    epochs::{find_dealing_epoch, read_epoch},
    files::CeremonyFiles,
    mailbox::NodeCondition,
    runner::Resources,
};
use self::{mailbox::Mailbox, runner::run_ceremonies};
use crate::{control::Response, next_peers::Connections, threads::spawn_thread};

/// A dealing takes seconds of CPU time, and must not delay a vote on a busy machine.
const NICE_INCREMENT: i32 = 5;

/// The thread ends with the process. It writes every file atomically.
#[derive(Clone)]
pub struct CeremonyThread {
    mailbox: Arc<Mailbox>,
    files: Arc<CeremonyFiles>,
}

impl CeremonyThread {
    /// `waker` announces an update or the next epoch.
    pub fn start(resources: Resources, waker: Waker) -> Result<Self> {
        let mailbox = Arc::new(Mailbox::new(waker));
        let thread = Self { mailbox: mailbox.clone(), files: resources.files.clone() };
        spawn_thread("ceremony", move || {
            // SAFETY: `nice` has no precondition. On Linux it affects only the calling thread.
            unsafe { libc::nice(NICE_INCREMENT) };
            run_ceremonies(&resources, &mailbox)
        })?;
        Ok(thread)
    }

    /// Takes each block that becomes final, in order.
    pub fn publish_block(&self, block: &Block, condition: NodeCondition) {
        self.mailbox.push_block(block, condition);
    }

    /// `reply` follows once the approval is stored, and for a replacement once it is final.
    pub fn submit_approval(&self, approved: Box<ApprovedChange>, reply: oneshot::Sender<Response>) {
        if let Some((_, reply)) = self.mailbox.modify_state(|state| state.approval.replace((approved, reply)))
        {
            let _ = reply.send(Err("another approval has replaced this one".into()));
        }
    }

    pub fn take_update(&self) -> Option<Box<CeremonyUpdate>> {
        let mut state = self.mailbox.state.lock();
        let update = state.update.take()?;
        state.has_attested |= update.own_chunks.iter().any(Chunk::is_attestation_for_new_set);
        Some(update)
    }

    /// Replaces [`Self::take_update`] on a follower that may be about to stop, and so must not attest.
    pub fn discard_update(&self) {
        self.mailbox.state.lock().update = None;
    }

    /// Returns the epoch after `current`, once its change is ready and its share is stored.
    pub fn find_next_epoch(&self, current: Epoch) -> Option<NextEpoch> {
        self.mailbox
            .state
            .lock()
            .next_epoch
            .as_ref()
            .filter(|next| next.get_info().epoch == current + 1)
            .cloned()
    }

    /// Whether the thread has written its last checkpoint of `epoch`.
    pub fn has_finished_epoch(&self, epoch: Epoch) -> bool {
        self.mailbox.state.lock().derived_epoch > Some(epoch)
    }

    /// Returns the epoch after `current` as the running change lists it, without its new threshold keys.
    pub fn find_draft(&self, current: Epoch) -> Option<Arc<EpochInfo>> {
        self.mailbox.state.lock().draft.clone().filter(|draft| draft.epoch == current + 1)
    }

    /// Takes the connections to the set of `draft`, unless another change has replaced that.
    pub fn set_connections(&self, draft: &Arc<EpochInfo>, connections: Connections) {
        let mut state = self.mailbox.state.lock();
        if state.draft.as_ref().is_some_and(|latest| Arc::ptr_eq(latest, draft)) {
            state.connections = connections;
        }
    }

    /// Fails until this process knows whether an earlier one has attested.
    pub fn check_replay(&self) -> Result<(), DrainError> {
        let state = self.mailbox.state.lock();
        match state.has_replayed || self.files.secrets.read().is_none() {
            true => Ok(()),
            false => Err(DrainError::CeremonyReplay),
        }
    }

    /// Fails if a running change counts on this follower, which can run no trial. After a success, the caller must
    /// discard the updates.
    pub fn check_follower_stop(&self) -> Result<(), DrainError> {
        self.check_replay()?;
        match self.mailbox.state.lock().has_attested {
            true => Err(DrainError::AttestedFollower),
            false => Ok(()),
        }
    }

    /// Returns `None` on a follower without keys, and once the keys are erased.
    pub fn get_vote_secret(&self) -> Option<VoteSecret> {
        self.files.get_vote_secret()
    }

    /// Returns this node's share in the epoch `info`, if that is stored.
    pub fn read_share(&self, info: &EpochInfo) -> Option<ShareSecret> {
        self.files.read_share(info)
    }

    /// Returns this node's share in the epoch `info`, whose preceding blocks must be stored or published.
    ///
    /// If the share is not derived yet, this waits for the thread, unless that lacks a block or its disk fails.
    pub fn wait_for_share(&self, info: &EpochInfo) -> Option<ShareSecret> {
        self.files.read_share(info).or_else(|| {
            let mut state = self.mailbox.state.lock();
            // The cause may have been repaired since, so only the thread's next attempt counts.
            state.is_failing = false;
            self.mailbox
                .changed
                .wait_while(&mut state, |state| state.derived_epoch < Some(info.epoch) && !state.is_failing);
            drop(state);
            self.files.read_share(info)
        })
    }
}
