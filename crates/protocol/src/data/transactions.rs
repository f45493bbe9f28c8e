//! Accepts the transactions of clients as fast as their [lane](super::lanes) takes them, and holds them until they are final.

use tiercert_types::{Block, ClientId, Hash, Refusal};

use super::{
    admission::{AdmissionQueue, Decision},
    lanes::Lanes,
    pool::{Entry, Pool},
    reserve::Reserve,
};
use crate::{
    chain::Chain,
    execution::{Work, WorkLimits},
    interface::{Admission, Ticket},
    keys::{Signer, Verifier},
    overlay::{context::Context, outbox::Outbox},
};

/// The memory for accepted transactions, in multiples of `max_block_bytes`.
const POOL_BLOCK_COUNT: usize = 8;
/// The lifetime that a transaction needs if it has waited or arrives during an overload, relative to the latest time to finality.
const LIFETIME_PERCENT: u64 = 150;

pub struct Transactions {
    pub lanes: Lanes,
    /// What the application allows for one block.
    pub limits: WorkLimits,
    pub pool: Pool,
    queue: AdmissionQueue,
    reserve: Reserve,
}

impl Transactions {
    pub fn new(signer: Signer, verifier: Verifier, context: &Context) -> Self {
        let (lanes, (pool, queue, reserve)) = (Lanes::new(signer, verifier, context), Default::default());
        Self { lanes, limits: WorkLimits::UNLIMITED, pool, queue, reserve }
    }

    /// The pool moves with the [`ProcessState`](crate::ProcessState).
    pub fn continue_from(&mut self, previous: Self) {
        (self.limits, self.queue) = (previous.limits, previous.queue);
        self.lanes.continue_from(previous.lanes);
    }

    pub fn evict_transaction(&mut self, id: &Hash) {
        self.pool.remove(id);
    }

    /// The number of accepted transactions that are neither final nor expired.
    pub fn get_count(&self) -> usize {
        self.pool.get_length()
    }

    /// Returns whether `entry` is a copy of a pending or final transaction.
    fn accept_copy(&mut self, entry: &Entry, chain: &Chain) -> Result<bool, Refusal> {
        // ORDER: a leaver keeps a client's order only if its pool knows every transaction that it has accepted for that client.
        if !self.pool.has_room_for_resend(&entry.id, entry.client) {
            return Err(Refusal::Overloaded);
        }
        Ok(self.pool.record_resend(&entry.id, entry.client)
            || chain
                .read_transaction_index()
                .get_height(&entry.id, entry.transaction.expires_at_ms)
                .is_some())
    }

    /// Fails while the full certificates or the application are behind. A lane exceeds its part of the work only
    /// after the limit has fallen, or if its source does not pace it.
    fn check_backlogs(&self, client: ClientId, chain: &Chain, context: &Context) -> Result<(), Refusal> {
        let max_work = self.limits.expected;
        let has_room = |backlog: Work| {
            // The parts of all entry validators are one block together, so light clients leave each other room.
            let entry_count = context.config.topology.validator_count as u64;
            let share = Work {
                transaction_count: max_work.transaction_count / entry_count,
                gas: max_work.gas / entry_count,
            };
            backlog.has_room(max_work, self.pool.has_little_work(client, share))
        };
        let has_execution_room = max_work == Work::UNLIMITED || has_room(self.lanes.sum_open_work());
        if has_execution_room && !chain.get_windows().is_backlog_full() {
            Ok(())
        } else {
            Err(Refusal::Overloaded)
        }
    }

    /// Fails if `entry` would probably expire behind the accepted transactions.
    fn check_lifetime(&self, entry: &Entry, context: &Context) -> Result<(), Refusal> {
        let needed_us = self.lanes.intake.get_finality_us() * LIFETIME_PERCENT / 100;
        let is_sufficient = self.pool.get_length() == 0 || entry.get_lifetime_us(context) >= needed_us;
        if is_sufficient { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    /// Fails if the backlog of the lanes fills all blocks until the expiry of `entry`. Unlike the latest time to finality, that
    /// shows an overload at its start.
    fn check_expiry(&self, entry: &Entry, context: &Context) -> Result<(), Refusal> {
        let slot_time_ms = self.lanes.backlog.predict_slot_time_ms(
            &self.pool,
            self.lanes.intake.count_untaken(),
            self.limits.expected,
            context,
        );
        if slot_time_ms > Some(entry.transaction.expires_at_ms) { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    fn has_credit(&mut self, context: &Context) -> bool {
        self.pool.get_memory_bytes() < POOL_BLOCK_COUNT * context.config.parameters.max_block_bytes
            && self.pool.get_work().has_room(self.limits.paced, false)
            && self.lanes.intake.has_credit(context)
            && !self.lanes.backlog.is_rising_too_fast(context)
    }

    fn accept_entry(&mut self, entry: Entry, context: &Context) {
        self.queue.record_accepted(&entry, context);
        let pending = (&self.pool, self.lanes.intake.count_untaken());
        self.lanes.backlog.record_accepted(&entry, pending, self.limits.expected, context);
        let (entry_id, entry) = self.pool.insert(entry);
        self.lanes.intake.add_entry(entry_id, entry, context);
    }

    /// Takes a client's transaction, at a validator that is ready.
    pub fn submit(
        &mut self,
        mut entry: Entry,
        ticket: Ticket,
        chain: &Chain,
        context: &Context,
    ) -> Result<Admission, Refusal> {
        if self.accept_copy(&entry, chain)? {
            return Ok(Admission::Accepted);
        }
        self.check_backlogs(entry.client, chain, context)?;
        if self.limits.expected.gas == u64::MAX {
            entry.gas_wanted = 0;
        }
        if self.queue.is_overloaded(context) {
            self.check_lifetime(&entry, context)?;
        }
        if self.queue.is_empty() && self.has_credit(context) {
            self.check_expiry(&entry, context)?;
            self.accept_entry(entry, context);
            return Ok(Admission::Accepted);
        }
        let weight = self.lanes.intake.compute_weight(&entry, context);
        self.queue
            .defer_submission((entry, weight), ticket, &self.pool, context)
            .map(|()| Admission::Deferred)
    }

    /// Accepts or refuses a submission that has waited.
    fn decide_submission(&mut self, entry: Entry, ticket: Ticket, chain: &Chain, context: &Context) {
        let (client, copy_result) = (entry.client, self.accept_copy(&entry, chain));
        let is_new = copy_result == Ok(false);
        let result = if is_new {
            self.check_lifetime(&entry, context)
                .and(self.check_expiry(&entry, context))
                .and(self.check_backlogs(client, chain, context))
        } else {
            copy_result.map(drop)
        };
        if is_new && result.is_ok() {
            self.accept_entry(entry, context);
        }
        self.queue.record_decision(client, (ticket, result), context);
    }

    /// Refuses `client`, whose first submission has timed out, unless the reserve takes those that have.
    fn end_overdue_waits(&mut self, client: ClientId, chain: &Chain, context: &Context) {
        while let Some((entry, weight)) = self.queue.get_overdue_entry(client, context) {
            if !weight.is_some_and(|weight| self.reserve.insert_entry(entry.id, weight)) {
                return self.queue.refuse_client(client, Refusal::Overloaded, context);
            }
            let (entry, ticket) = self.queue.take_head(client);
            self.decide_submission(entry, ticket, chain, context);
        }
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.queue.take_decision()
    }

    /// Whether transactions wait to be sent, and whether any wait for credit. A submission that changes neither needs no pass.
    pub fn get_waiting_state(&self) -> [bool; 2] {
        [self.lanes.intake.has_unsent(), !self.queue.is_empty()]
    }

    /// Removes the transactions of the final `block`, and the expired ones.
    pub fn remove_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        self.lanes.record_final(block, chain, context);
        let previous_count = self.pool.get_length();
        if previous_count > 0 {
            block.transaction_ids.iter().for_each(|id| self.pool.remove(id));
        }
        self.lanes.backlog.record_final(
            block,
            previous_count - self.pool.get_length(),
            self.limits.expected,
            context,
        );
        self.pool.remove_expired(context.config.slots.get_time_ms(block.header.slot));
        self.reserve.release_entries(&self.pool);
    }

    /// The waiting submissions get the refusal in `readiness`, if it has one.
    pub fn poll(
        &mut self,
        readiness: Result<(), Refusal>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.lanes.intake.max_work = self.limits.paced;
        self.lanes.update_source(&self.pool, self.limits.expected, context, outbox);
        if let Err(refusal) = readiness {
            self.queue.refuse_all(refusal, context);
        }
        while self.has_credit(context)
            && let Some((entry, ticket)) = self.queue.take_submission(self.limits.expected, context)
        {
            self.decide_submission(entry, ticket, chain, context);
        }
        for client in self.queue.list_overdue_clients(context, &mut outbox.timers) {
            self.end_overdue_waits(client, chain, context);
        }
        if !self.queue.is_empty() {
            self.lanes.backlog.poll_rise(context, &mut outbox.timers);
        }
        self.lanes.poll(&self.pool, self.limits.paced, chain, context, outbox);
    }
}
