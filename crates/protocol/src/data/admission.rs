//! Holds the submissions for which the lane has no credit yet, and refuses those that get none in time.
//!
//! A waiting transaction is neither accepted nor sent. So an overload delays the answer, and never an accepted transaction.

use std::collections::VecDeque;

use tiercert_types::{ClientId, Refusal};

use super::{
    fair_queue::FairQueue,
    pool::{Entry, Pool},
    recent_bytes::RecentBytes,
    reserve::fits_reserve,
};
use crate::{execution::Work, interface::Ticket, overlay::context::Context, time::Timers};

/// A submission waits for this fraction of its lifetime, within the next bounds. The upper one lets an idle lane open its
/// window for a burst, and is below the timeout of a follower's request.
const LIFETIME_DIVISOR: u64 = 3;
const MIN_WAIT_US: u64 = 250_000;
const MAX_WAIT_US: u64 = 2_000_000;
/// For this long after a refusal, no more waits than was accepted in as long. The excess is refused at once.
const OVERLOAD_US: u64 = 1_000_000;
/// The least time between two searches for timeouts.
const SCAN_INTERVAL_US: u64 = 20_000;
/// The memory, in multiples of `max_block_bytes`. Its last block is for clients with less than an equal part.
const BLOCK_COUNT: usize = 4;
/// The memory of a waiting transaction beyond its encoding.
const OVERHEAD_BYTES: usize = 112;

pub type Decision = (Ticket, Result<(), Refusal>);

struct Submission {
    entry: Entry,
    ticket: Ticket,
    timeout_at_us: u64,
    is_light: bool,
    /// Its weight, if that is small and its client had less than an equal part of the pool and this queue together.
    reserve_weight: Option<usize>,
}

#[derive(Default)]
pub struct AdmissionQueue {
    submissions: FairQueue<ClientId, Submission>,
    decisions: VecDeque<Decision>,
    /// The memory that the transactions of the last `OVERLOAD_US` would take here.
    accepted_bytes: RecentBytes,
    /// Monotonic times.
    overloaded_until_us: u64,
    scan_at_us: u64,
}

fn get_memory_bytes(entry: &Entry) -> usize {
    entry.transaction.get_encoded_size() + OVERHEAD_BYTES
}

fn compute_wait_us(lifetime_us: u64, ticket: Ticket) -> u64 {
    (lifetime_us / LIFETIME_DIVISOR).min(MAX_WAIT_US.saturating_sub(ticket.waited_us)).max(MIN_WAIT_US)
}

impl AdmissionQueue {
    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty()
    }

    /// Whether a submission has lately been refused for lack of credit.
    pub fn is_overloaded(&self, context: &Context) -> bool {
        context.now.monotonic_us < self.overloaded_until_us
    }

    pub fn record_accepted(&mut self, entry: &Entry, context: &Context) {
        self.accepted_bytes.add_bytes(get_memory_bytes(entry), OVERLOAD_US, context);
    }

    /// The submissions of a client with a small part of `pool` precede those of the others.
    pub fn defer_submission(
        &mut self,
        (entry, weight): (Entry, usize),
        ticket: Ticket,
        pool: &Pool,
        context: &Context,
    ) -> Result<(), Refusal> {
        let is_overloaded = self.is_overloaded(context);
        let (client, size, queue) = (entry.client, get_memory_bytes(&entry), &mut self.submissions);
        let (client_bytes, block_bytes) =
            (queue.get_flow_bytes(client), context.config.parameters.max_block_bytes);
        let scaled_bytes = client_bytes * queue.get_flow_count();
        let (is_light, is_heavy) =
            (pool.is_light(&entry, client_bytes), scaled_bytes >= queue.get_total_bytes());
        let (pooled_bytes, other_count) = pool.measure_client(client);
        let is_below_share = (pooled_bytes + client_bytes + size)
            * (other_count + 1).max(queue.get_flow_count()).max(2)
            < pool.get_encoded_bytes() + queue.get_total_bytes();
        let reserve_weight = Some(weight).filter(|_| is_below_share && fits_reserve(weight, client_bytes));
        let is_exempt = is_light || reserve_weight.is_some();
        if queue.get_total_bytes() >= (BLOCK_COUNT - usize::from(is_heavy)) * block_bytes
            || (is_overloaded && !is_exempt && scaled_bytes > self.accepted_bytes.sum_bytes(context))
        {
            self.overloaded_until_us = context.get_deadline_us(OVERLOAD_US);
            return Err(Refusal::Overloaded);
        }
        let timeout_at_us = context.get_deadline_us(compute_wait_us(entry.get_lifetime_us(context), ticket));
        self.scan_at_us = if queue.is_empty() { timeout_at_us } else { self.scan_at_us.min(timeout_at_us) };
        queue.push(client, size, Submission { entry, ticket, timeout_at_us, is_light, reserve_weight });
        if is_light {
            queue.prioritize_flow(client);
        }
        Ok(())
    }

    /// Returns the next submission, for which the caller must [`record_decision`](Self::record_decision). The clients
    /// get equal parts of the gas of `max_work` too.
    pub fn take_submission(&mut self, max_work: Work, context: &Context) -> Option<(Entry, Ticket)> {
        while let Some((client, Submission { entry, ticket, timeout_at_us, reserve_weight, .. })) =
            self.submissions.pop()
        {
            if self.submissions.get_head(client).is_some_and(|next| next.is_light) {
                self.submissions.prioritize_flow(client);
            }
            let block_bytes = context.config.parameters.max_block_bytes;
            self.submissions
                .charge_flow(client, max_work.convert_gas_to_bytes(entry.gas_wanted, block_bytes));
            if context.now.monotonic_us < timeout_at_us || reserve_weight.is_some() {
                return Some((entry, ticket));
            }
            self.record_decision(client, (ticket, Err(Refusal::Overloaded)), context);
        }
        None
    }

    /// A refusal also applies to the later submissions of `client`, which may depend on this one, as by its nonce.
    pub fn record_decision(&mut self, client: ClientId, decision: Decision, context: &Context) {
        self.decisions.push_back(decision);
        if let (_, Err(refusal)) = decision {
            self.refuse_client(client, refusal, context);
        }
    }

    pub fn refuse_client(&mut self, client: ClientId, refusal: Refusal, context: &Context) {
        let refused = self.submissions.remove_flow(client);
        self.decisions.extend(refused.map(|submission| (submission.ticket, Err(refusal))));
        if refusal == Refusal::Overloaded {
            self.overloaded_until_us = context.get_deadline_us(OVERLOAD_US);
        }
    }

    pub fn refuse_all(&mut self, refusal: Refusal, context: &Context) {
        for client in Vec::from_iter(self.submissions.iter_heads().map(|(client, _)| client)) {
            self.refuse_client(client, refusal, context);
        }
    }

    /// Returns the clients whose first submission has timed out. The caller must take or refuse those that have.
    pub fn list_overdue_clients(&mut self, context: &Context, timers: &mut Timers) -> Vec<ClientId> {
        if self.is_empty() || !timers.poll(self.scan_at_us) {
            return Vec::new();
        }
        let now_us = context.now.monotonic_us;
        let iter_timeouts =
            || self.submissions.iter_heads().map(|(client, head)| (client, head.timeout_at_us));
        let clients =
            iter_timeouts().filter(|&(_, time_us)| time_us <= now_us).map(|(client, _)| client).collect();
        let next_us = iter_timeouts().map(|(_, time_us)| time_us).min().expect("the queue is not empty");
        self.scan_at_us = next_us.max(now_us + SCAN_INTERVAL_US);
        timers.wake_at(self.scan_at_us);
        clients
    }

    /// Returns the first submission of `client` if that has timed out, and its weight if the reserve may take it.
    pub fn get_overdue_entry(&self, client: ClientId, context: &Context) -> Option<(&Entry, Option<usize>)> {
        let head = self
            .submissions
            .get_head(client)
            .filter(|head| head.timeout_at_us <= context.now.monotonic_us)?;
        Some((&head.entry, head.reserve_weight))
    }

    /// As [`Self::take_submission`], for a `client` that has one.
    pub fn take_head(&mut self, client: ClientId) -> (Entry, Ticket) {
        let Submission { entry, ticket, .. } =
            self.submissions.pop_flow(client).expect("client has a submission");
        (entry, ticket)
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_waits_at_the_node_shorten_the_wait_for_admission() {
        let compute = |waited_us| compute_wait_us(60_000_000, Ticket { request_id: 0, index: 0, waited_us });
        assert_eq!([0, 1_200_000, 8_000_000].map(compute), [2_000_000, 800_000, MIN_WAIT_US]);
    }
}
