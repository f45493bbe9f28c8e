//! Clients that submit without a pause, and the checks of what becomes of their transactions.

use std::collections::HashMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tiercert_types::{ClientId, Hash, Transaction};

use crate::{MILLISECOND, ProcessId, Property, SECOND, Simulation, Violation};

const STEP_US: u64 = 20 * MILLISECOND;
const LIFETIME_MS: u64 = 115_000;
/// Once the faults have ended, the backlog is final within this time.
const DRAIN_US: u64 = 60 * SECOND;

/// What one address has submitted to one run of a validator, without the immediate refusals.
struct Session {
    process: ProcessId,
    instance_id: u64,
    transactions: Vec<(Hash, Transaction)>,
}

impl Session {
    fn is_running(&self, simulation: &Simulation) -> bool {
        simulation.get_validator(self.process).is_some()
            && get_instance_id(simulation, self.process) == Some(self.instance_id)
    }

    fn iter_accepted(&self, simulation: &Simulation) -> impl Iterator<Item = &(Hash, Transaction)> {
        self.transactions.iter().filter(|(id, _)| simulation.find_late_refusal(self.process, *id).is_none())
    }
}

#[derive(Debug)]
pub(super) struct Client {
    pub process: ProcessId,
    pub payload_bytes: usize,
    pub bytes_per_second: u64,
    pub credit_bytes: i64,
    pub session_index: Option<usize>,
}

pub(super) struct Clients {
    pub clients: Vec<Client>,
    pub is_paused: bool,
    pub step_at_us: u64,
    /// The index of each is its [`ClientId`], less one.
    sessions: Vec<Session>,
    transaction_count: u32,
    /// The chance that a client resends its pending transactions from another address, in each step.
    resend_probability: f64,
    rng: ChaCha8Rng,
}

fn get_instance_id(simulation: &Simulation, process: ProcessId) -> Option<u64> {
    simulation.processes[process].instance.as_ref().map(|instance| instance.id)
}

impl Clients {
    pub fn new(clients: Vec<Client>, mut rng: ChaCha8Rng) -> Self {
        let resend_probability = if rng.random_bool(0.25) { 0.01 } else { 0.0 };
        Self {
            clients,
            is_paused: false,
            step_at_us: 0,
            sessions: Vec::new(),
            transaction_count: 0,
            resend_probability,
            rng,
        }
    }

    fn submit_transaction(
        &mut self,
        session_index: usize,
        transaction: Transaction,
        simulation: &mut Simulation,
    ) {
        let session = &mut self.sessions[session_index];
        if simulation.submit_as(ClientId(session_index as u64 + 1), session.process, &transaction)
            == Some(Ok(()))
        {
            session.transactions.push((transaction.compute_id(), transaction));
        }
    }

    /// Returns the session in which the client at `index` continues. After a restart of its validator, it gives up its
    /// pending transactions.
    fn select_session(&mut self, index: usize, simulation: &mut Simulation) -> Option<usize> {
        let Client { process, session_index, .. } = self.clients[index];
        let instance_id = get_instance_id(simulation, process)?;
        let current_index =
            session_index.filter(|&current| self.sessions[current].instance_id == instance_id);
        if current_index.is_some() && !self.rng.random_bool(self.resend_probability) {
            return current_index;
        }
        let accepted =
            current_index.into_iter().flat_map(|current| self.sessions[current].iter_accepted(simulation));
        let pending = Vec::from_iter(accepted.filter(|(id, _)| !simulation.is_included(id)).cloned());
        let new_index = self.sessions.len();
        self.sessions.push(Session { process, instance_id, transactions: Vec::new() });
        self.clients[index].session_index = Some(new_index);
        pending
            .into_iter()
            .for_each(|(_, transaction)| self.submit_transaction(new_index, transaction, simulation));
        Some(new_index)
    }

    /// Submits the transactions of [`STEP_US`].
    pub fn submit_step(&mut self, simulation: &mut Simulation) {
        self.step_at_us = simulation.get_time_us() + STEP_US;
        for index in 0..self.clients.len() {
            let Some(session_index) = self.select_session(index, simulation) else { continue };
            self.clients[index].credit_bytes +=
                (self.clients[index].bytes_per_second * STEP_US / SECOND) as i64;
            while self.clients[index].credit_bytes > 0 {
                self.transaction_count += 1;
                let mut payload = self.transaction_count.to_be_bytes().to_vec();
                payload.resize(self.clients[index].payload_bytes, 0);
                let transaction =
                    Transaction { payload: payload.into(), ..simulation.create_transaction(0, LIFETIME_MS) };
                self.clients[index].credit_bytes -= transaction.get_encoded_size() as i64;
                self.submit_transaction(session_index, transaction, simulation);
            }
        }
    }

    /// Waits for the accepted transactions that a running validator holds, unless they are about to expire.
    pub fn wait_for_inclusion(&self, simulation: &mut Simulation) -> Result<(), Violation> {
        let min_expiry_ms = simulation.create_transaction(0, DRAIN_US / MILLISECOND).expires_at_ms;
        let sessions = self.sessions.iter().filter(|session| session.is_running(simulation));
        let accepted = sessions.flat_map(|session| session.iter_accepted(simulation));
        let awaited = accepted.filter(|(_, transaction)| transaction.expires_at_ms > min_expiry_ms);
        let ids = Vec::from_iter(awaited.map(|&(id, _)| id).filter(|id| !simulation.is_included(id)));
        let is_drained = |simulation: &Simulation| ids.iter().rev().all(|id| simulation.is_included(id));
        simulation.wait_until("every accepted transaction is final", DRAIN_US, is_drained).map(drop)
    }

    /// No transaction may precede an earlier one of its session, unless that has expired.
    pub fn check_order(&self, simulation: &mut Simulation) -> Result<(), Violation> {
        let blocks = simulation.get_chain().iter();
        let final_ids = blocks.flat_map(|block| block.transaction_ids.iter().map(|id| (id, &block.header)));
        let positions: HashMap<_, _> =
            final_ids.enumerate().map(|(position, (id, header))| (id, (position, header))).collect();
        let find_inversion = |session: &Session| {
            // Among the earlier transactions, the last position and the latest expiry of one that no block has.
            let (mut last_position, mut max_expiry_ms) = (None, 0);
            for (id, transaction) in session.iter_accepted(simulation) {
                let Some(&(position, header)) = positions.get(id) else {
                    max_expiry_ms = max_expiry_ms.max(transaction.expires_at_ms);
                    continue;
                };
                if last_position.replace(position) > Some(position)
                    || max_expiry_ms >= simulation.get_genesis().get_slot_time_ms(header.slot)
                {
                    let (process, height) = (session.process, header.height);
                    return Some(format!(
                        "transaction {id:?} of process {process} overtakes an earlier one at height {height}"
                    ));
                }
            }
            None
        };
        if let Some(detail) = self.sessions.iter().find_map(find_inversion) {
            simulation.get_current_mut().checker.report(Property::Order, detail);
        }
        simulation.run_for(0)
    }
}
