//! Ends the instance of one epoch, and passes to the next what belongs to the process.

use std::sync::Arc;

use rand::RngExt;
use tiercert_types::{DurableState, EpochStart, Record};

use super::Validator;
use crate::{
    drain::Drain,
    identity::{ChainIdentity, NodeIdentity},
    interface::{Setup, Start, SyncId},
    process_state::{DrainStatus, ProcessState},
    staleness::{ReadinessBound, get_saved_lifetime_us},
    time::Time,
};

impl Validator {
    /// Returns the start of the next epoch, once the last block of this one is synced with both certificates.
    pub(crate) fn find_next_start(&self) -> Option<EpochStart> {
        (self.log.get_synced_height() == self.chain.get_full_height())
            .then(|| self.chain.find_next_start(&self.info))?
    }

    pub fn get_drain_status(&self) -> DrainStatus {
        self.drain.get_status()
    }

    fn get_saved_lifetime_us(&self) -> u64 {
        get_saved_lifetime_us(self.config.slots.interval_ms, &self.config.parameters)
    }

    /// The instance must not advance afterwards.
    pub fn take_process_state(&mut self) -> ProcessState {
        let is_ready = self.readiness.get_health().not_ready_reason.is_none();
        let until_us = if is_ready { self.get_ready_until_us() } else { 0 };
        ProcessState {
            drain: self.drain.get_status(),
            pool: std::mem::take(&mut self.transactions.pool),
            readiness: ReadinessBound { until_us, lifetime_us: self.get_saved_lifetime_us() },
        }
    }

    /// The instance must not have advanced yet, so that its first stream starts with the oldest transaction of `pool`.
    pub fn restore_process_state(&mut self, ProcessState { drain, pool, readiness }: ProcessState) {
        self.drain = Drain::enter_epoch(drain, &mut self.outbox);
        self.transactions.pool = pool;
        // A validator's bound on its preliminary height is the shorter one.
        let lifetime_us = self.get_saved_lifetime_us() - 8000 * self.config.parameters.max_delay_ms;
        self.readiness.inherited_until_us = readiness.get_until_us(lifetime_us);
    }

    /// A saved certificate is delivered without a further effect, so one can remain after [`Validator::advance`].
    pub(crate) fn has_undelivered_output(&self) -> bool {
        self.chain.has_output()
    }

    /// Returns the id of a sync that the caller passes to the driver.
    pub(crate) fn reserve_sync(&mut self) -> SyncId {
        self.log.reserve_sync()
    }

    /// Returns the instance of the epoch that begins at the result of [`Validator::find_next_start`].
    pub(crate) fn continue_in(mut self, start: Arc<EpochStart>, node: NodeIdentity, now: Time) -> Self {
        let process_state = self.take_process_state();
        let recovery = self.agreement.get_voter().get_recovery();
        let mut durable_state = DurableState {
            is_lost: recovery.is_log_lost(),
            is_copy: recovery.is_log_copy(),
            epoch: self.config.epoch,
            tip: self.chain.get_tip(),
            report: recovery.get_report(),
            ..DurableState::default()
        };
        durable_state.apply(&Record::EpochStart(start.clone()));
        let setup = Setup {
            chain: ChainIdentity {
                chain_id: self.config.chain_id,
                slots: self.config.slots,
                initial_app_height: self.config.initial_app_height,
                min_rule_size: self.config.min_rule_size,
            },
            start: if self.freshness.is_own_nonce_final() { Start::FirstProcess } else { Start::Restart },
            durable_state,
            info: start.info.clone(),
            epochs: self.verifier.get_epochs(),
            transaction_index: self.chain.share_transaction_index(),
            unindexed_heights: Vec::new(),
            seed: self.context.create_rng(0).random(),
        };
        let mut next = Self::with_log(setup, node, self.log, now);
        next.chain.continue_from(self.chain);
        next.context.timeouts.continue_from(&self.context.timeouts);
        next.transactions.continue_from(self.transactions);
        next.context.nonce_key = self.context.nonce_key;
        let lifetime_us = next.context.nonce_relay.get_mut().lifetime_us;
        next.context.nonce_relay = self.context.nonce_relay;
        next.context.nonce_relay.get_mut().lifetime_us = lifetime_us;
        next.executions = self.executions.enter_epoch();
        next.freshness = self.freshness.enter_epoch();
        (next.readiness, next.health, next.traces) = (self.readiness, self.health, self.traces);
        next.shutdown = self.shutdown;
        next.restore_process_state(process_state);
        next
    }
}
