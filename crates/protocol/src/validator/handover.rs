//! Ends the instance of one epoch, and passes to the next what belongs to the process.

use std::sync::Arc;

use rand::RngExt;
use tiercert_types::{ClientId, DurableState, EpochInfo, EpochStart, Transaction};

use super::Validator;
use crate::{
    identity::{ChainIdentity, NodeIdentity},
    interface::{Setup, Start, SyncId},
    time::Time,
};

impl Validator {
    /// Returns the start of the next epoch, once the last block of this one is synced with both certificates.
    pub(crate) fn find_next_start(&self) -> Option<EpochStart> {
        (self.log.get_synced_height() == self.chain.get_full_height())
            .then(|| self.chain.find_next_start())?
    }

    /// Returns the id of a sync that the caller passes to the driver.
    pub(crate) fn reserve_sync(&mut self) -> SyncId {
        self.log.reserve_sync()
    }

    /// The transactions of this validator's clients that are not final, in order of arrival.
    pub(crate) fn list_accepted_transactions(&self) -> Vec<(Transaction, ClientId)> {
        self.transactions.list_accepted()
    }

    /// Returns the instance of the epoch `info`, which [`Validator::find_next_start`] has named.
    pub(crate) fn continue_in(self, info: Arc<EpochInfo>, node: NodeIdentity, now: Time) -> Self {
        let recovery = self.agreement.get_voter().get_recovery();
        let setup = Setup {
            chain: ChainIdentity {
                chain_id: self.config.chain_id,
                slots: self.config.slots,
                initial_app_height: self.config.initial_app_height,
            },
            start: if self.freshness.is_own_nonce_final() { Start::FirstProcess } else { Start::Restart },
            durable_state: DurableState {
                is_lost: recovery.is_log_lost(),
                is_copy: !recovery.can_resume(),
                epoch: info.epoch,
                tip: self.chain.get_tip(),
                ..DurableState::default()
            },
            info,
            epochs: self.verifier.get_epochs(),
            transaction_index: self.chain.share_transaction_index(),
            unindexed_heights: Vec::new(),
            seed: self.context.create_rng(0).random(),
        };
        let mut next = Self::with_log(setup, node, self.log, now);
        next.chain.continue_from(self.chain);
        next.transactions.continue_from(&self.transactions, &next.context);
        next.context.nonce_key = self.context.nonce_key;
        next.executions = self.executions.enter_epoch();
        next.freshness = self.freshness.enter_epoch();
        (next.readiness, next.health, next.traces) = (self.readiness, self.health, self.traces);
        (next.shutdown, next.drain) = (self.shutdown, self.drain.enter_epoch(&mut next.outbox));
        next
    }
}
