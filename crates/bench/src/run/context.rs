//! What all tasks of a run share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tiercert_client::{Client, EndpointError, Failure, Height, Options};
use tiercert_types::{Epoch, Genesis, Transaction};
use tokio::runtime::{Builder, Runtime};

use super::transfers::Accounts;
use crate::{
    coordination::Clock,
    history::{Event, FinalTransaction, Recorder},
    membership::Membership,
    plan::Plan,
};

pub(super) struct Context {
    pub plan: Arc<Plan>,
    pub host: usize,
    pub genesis: Arc<Genesis>,
    /// With the epochs that this host's observers have verified.
    pub membership: Arc<Mutex<Membership>>,
    /// The `host:port` of the API of each validator and follower.
    pub api_addresses: Vec<String>,
    pub clock: Arc<Clock>,
    /// The Unix time of the end of the warm-up.
    pub origin_us: i64,
    pub recorder: Recorder,
    /// `None` unless the load consists of ledger transfers.
    pub accounts: Option<Accounts>,
    /// One proven transaction of each recent height, for probes to ask about.
    pub final_transactions: Mutex<BTreeMap<Height, (FinalTransaction, Transaction)>>,
}

impl Context {
    pub fn get_time_us(&self) -> i64 {
        self.clock.get_unix_time_us() - self.origin_us
    }

    pub fn get_slot_time_us(&self, slot: u64) -> i64 {
        (self.genesis.get_slot_time_ms(slot) as i64).saturating_mul(1000).saturating_sub(self.origin_us)
    }

    /// Returns the time left until `time_us`, or zero.
    pub fn get_duration_until(&self, time_us: i64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.get_time_us()).max(0) as u64)
    }

    pub async fn sleep_until(&self, time_us: i64) {
        while self.get_time_us() < time_us {
            tokio::time::sleep(self.get_duration_until(time_us)).await;
        }
    }

    /// Returns a client with a certificate cache and connections of its own.
    pub fn create_client(&self, options: Options) -> anyhow::Result<Client> {
        Ok(Client::new(self.genesis.clone(), &self.api_addresses, options)?)
    }

    /// Returns a client that shares the cache and connections of `client`, and uses only `validators`.
    pub fn select_endpoints(&self, client: &Client, validators: &[u32]) -> Client {
        let addresses = validators.iter().map(|&validator| &self.api_addresses[validator as usize]);
        client.with_endpoints(addresses).expect("create_client has accepted every address")
    }

    /// Returns `validator` or, once it has left the set, the member of its region to which its clients move.
    pub fn replace_leaver(&self, validator: u32) -> u32 {
        if self.plan.scenario.changes.is_empty() {
            return validator;
        }
        let membership = self.membership.lock();
        if !membership.has_left(validator) {
            return validator;
        }
        let epoch = (membership.get_latest_epoch().0 as usize).min(self.plan.scenario.changes.len());
        let members = self.plan.list_members(epoch, self.plan.get_placement(validator).region);
        members[validator as usize % members.len()]
    }

    pub fn get_expiry_us(&self, transaction: &Transaction) -> i64 {
        transaction.expires_at_ms as i64 * 1000 - self.origin_us
    }

    pub fn add_final_transaction(&self, height: Height, transaction: &Transaction) {
        let (known, time_us) =
            (FinalTransaction { height, expires_us: self.get_expiry_us(transaction) }, self.get_time_us());
        let mut transactions = self.final_transactions.lock();
        transactions.retain(|_, (known, _)| known.is_retained_at(time_us));
        transactions.entry(height).or_insert_with(|| (known, transaction.clone()));
    }

    pub fn draw_final_transaction(&self) -> Option<(FinalTransaction, Transaction)> {
        self.final_transactions.lock().values().choose(&mut rand::rng()).cloned()
    }

    /// Records the handovers that `client` has verified, and no other client of this host.
    pub fn record_epochs(&self, client: &Client) {
        for proof in client.get_verifier().get_epoch_proofs(Epoch::MAX) {
            let mut membership = self.membership.lock();
            // The analysis reports an error from the recorded proof.
            if membership.add_epoch(&proof).unwrap_or(true) {
                self.recorder.record(Event::Epoch(Box::new((*proof).clone())));
            }
        }
    }

    /// Records `error` if a validator sent an invalid answer. No injected fault makes an API do that.
    pub fn record_invalid_response(&self, error: &EndpointError) {
        if matches!(error.failure, Failure::Invalid(_)) {
            self.recorder.record(Event::InvalidResponse(error.to_string()));
        }
    }
}

/// Starts a thread that runs nothing but the tasks spawned on the result. Dropping it cancels those.
pub(super) fn start_runtime(name: &str) -> anyhow::Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()?)
}
