//! Admits transactions, and moves them towards a proposer until they are final.
//!
//! ```text
//! entry validator -> shard combiner -> aggregator of its region -> next proposer
//! ```

use std::sync::Arc;

use tiercert_consensus::is_includable;
use tiercert_types::{Block, ClientId, Hash, MAX_BLOCK_EXPIRY_MS, Refusal, Transaction, ValidatorIndex};

use super::{
    admission::Admission,
    capacity::Capacity,
    forwarding::Forwarder,
    offers::{Offers, collect_pending_ids},
    pool::{Entry, Offer, Pool},
};
use crate::{
    chain::Chain,
    config::Config,
    message::Hop,
    overlay::{context::Context, outbox::Outbox},
    schedule::Parent,
};

/// The memory for the transactions of clients, and for those of peers, in multiples of `max_block_bytes`.
const LOCAL_BLOCK_COUNT: usize = 6;
const REMOTE_BLOCK_COUNT: usize = 8;
/// A peer's transaction is held for this many times `inclusion_us`, which outlasts its first repetition.
const RETENTION_FACTOR: u64 = 6;

pub struct Transactions {
    config: Arc<Config>,
    pool: Pool,
    pub capacity: Capacity,
    admission: Admission,
    forwarder: Forwarder,
    offers: Offers,
}

impl Transactions {
    pub fn new(config: Arc<Config>) -> Self {
        let (max_block_bytes, capacity) = (config.parameters.max_block_bytes, Capacity::new(&config));
        Self {
            pool: Pool::new(config.index, REMOTE_BLOCK_COUNT * max_block_bytes),
            admission: Admission::new(&config, capacity.get_initial_limit()),
            forwarder: Forwarder::default(),
            offers: Offers::default(),
            capacity,
            config,
        }
    }

    pub fn get_count(&self) -> usize {
        self.pool.get_length()
    }

    /// Accepts a client's transaction, at a validator that is ready.
    pub fn submit(
        &mut self,
        (id, transaction): (Hash, Transaction),
        client: ClientId,
        chain: &Chain,
        context: &Context,
    ) -> Result<(), Refusal> {
        if chain.read_transaction_index().get_height(&id, transaction.expires_at_ms).is_some()
            || self.pool.is_local(&id)
        {
            return Ok(());
        }
        let (now, own_index, backlog) = (context.now, self.config.index, self.pool.get_backlog(client));
        let lifetime_us = (-now.get_age_us(transaction.expires_at_ms)).max(0) as u64;
        let period_us = self.capacity.get_period_us(&context.timeouts);
        let (used_bytes, max_bytes) =
            (self.pool.get_bytes(own_index), LOCAL_BLOCK_COUNT * self.config.parameters.max_block_bytes);
        // The last sixth of the memory is for clients with less than an equal part of the backlog.
        let is_light = backlog.client_bytes * backlog.client_count < backlog.total_bytes;
        if used_bytes >= (if is_light { max_bytes } else { max_bytes * 5 / 6 })
            || chain.get_windows().is_backlog_full()
            || !self.admission.is_admitted(
                transaction.get_encoded_size(),
                backlog,
                self.capacity.get_limit(),
                (lifetime_us, period_us),
            )
        {
            return Err(Refusal::Overloaded);
        }
        let entry = Entry::new(id, transaction, (own_index, client.0), now.monotonic_us);
        self.forwarder.add_local(self.pool.insert(entry), context);
        Ok(())
    }

    pub fn handle_transactions(
        &mut self,
        sender: ValidatorIndex,
        mut transactions: Vec<Transaction>,
        (origin, path, hop): (ValidatorIndex, u32, Hop),
        chain: &Chain,
        context: &Context,
    ) {
        let (config, now) = (&self.config, context.now);
        let first_ms = config.slots.get_time_ms(chain.get_tree().get_root().header.slot + 1);
        let last_ms =
            config.slots.get_time_ms(chain.get_latest().block.header.slot + 1).max(now.wall_us / 1000);
        transactions.retain(|transaction| {
            (first_ms..=last_ms + MAX_BLOCK_EXPIRY_MS).contains(&transaction.expires_at_ms)
        });
        let index = chain.read_transaction_index();
        for transaction in transactions {
            if !self.pool.has_room_for(sender) {
                break;
            }
            let id = transaction.compute_id();
            if index.get_height(&id, transaction.expires_at_ms).is_none() {
                let held = self.pool.insert(Entry::new(
                    id,
                    transaction,
                    (sender, origin.0.into()),
                    now.monotonic_us,
                ));
                match hop {
                    // A peer must not redirect a local transaction, which is forwarded anyway.
                    Hop::Shard if held.1.sender != config.index => {
                        self.forwarder.add_relayed(held, sender, path)
                    }
                    Hop::Region => self.offers.add(held),
                    Hop::Shard | Hop::Direct => {}
                }
            }
        }
    }

    /// Removes the transactions of the final `block`, the expired ones, and old ones of other validators.
    pub fn remove_final(&mut self, block: &Block, context: &Context) {
        let (now_us, own_index) = (context.now.monotonic_us, self.config.index);
        let (mut local_bytes, mut offered_bytes) = (0, 0);
        if self.pool.get_length() > 0 {
            for entry in block.transaction_ids.iter().filter_map(|id| self.pool.remove(id)) {
                let size = entry.transaction.get_encoded_size();
                local_bytes += if entry.sender == own_index { size } else { 0 };
                offered_bytes += if matches!(entry.offer, Some(Offer::Sent(..))) { size } else { 0 };
            }
            let slot_time_ms = self.config.slots.get_time_ms(block.header.slot);
            let oldest_us = now_us.saturating_sub(RETENTION_FACTOR * context.timeouts.inclusion_us);
            self.pool.retain(|entry| {
                entry.transaction.expires_at_ms > slot_time_ms
                    && (entry.sender == own_index || entry.received_at_us >= oldest_us)
            });
        }
        let is_overdue = self
            .pool
            .get_oldest_local()
            .is_some_and(|oldest| oldest.received_at_us + context.timeouts.inclusion_us * 3 / 4 < now_us);
        self.admission.record_block(block, local_bytes, is_overdue);
        self.offers.record_block(block, offered_bytes);
    }

    /// Chooses the transactions of a child of `parent` at `slot_time_ms`, such that the block is valid.
    pub fn select(&self, parent: &Block, slot_time_ms: u64, chain: &Chain) -> Vec<&Transaction> {
        let (pending_ids, index) = (collect_pending_ids(chain, parent.hash), chain.read_transaction_index());
        let eligible = self.pool.iter().filter(|(_, Entry { id, transaction, .. })| {
            is_includable(transaction.expires_at_ms, slot_time_ms)
                && !pending_ids.contains(id)
                && index.get_height(id, transaction.expires_at_ms).is_none()
        });
        let (limit, max_bytes) = (self.capacity.get_own_limit(), self.config.parameters.max_block_bytes);
        let mut entry_ids = self.pool.select(eligible.map(|(entry_id, _)| entry_id), limit, max_bytes);
        entry_ids.sort_unstable();
        self.pool.iter_transactions(&entry_ids).collect()
    }

    /// `valid_block` is the current view's block, if this validator has found it valid.
    pub fn poll(
        &mut self,
        valid_block: Option<&Arc<Block>>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let Self { config, pool, capacity, admission, forwarder, offers } = self;
        if pool.get_length() == 0 {
            return;
        }
        let valid_parent = valid_block.map(|block| Parent::new(block, config));
        let parent = valid_parent.as_ref().unwrap_or(chain.get_latest());
        let (open_view, limit) = (chain.get_view() + u64::from(valid_block.is_some()), capacity.get_limit());
        forwarder.queue_repetitions(admission.is_congested(limit), pool, context, outbox);
        // The network has just delivered that block, even if it reached this validator late.
        let limit = limit.max(chain.get_latest().block.body.len());
        let (later_proposer, period_us) =
            (chain.get_proposer(open_view + 1), capacity.get_period_us(&context.timeouts));
        for entry_id in forwarder.send_due((limit, period_us), later_proposer, pool, context, outbox) {
            pool.get_entry_mut(entry_id).into_iter().for_each(|entry| offers.add((entry_id, entry)));
        }
        offers.scan_entries((parent, open_view), pool, chain);
        offers.send_due((parent, open_view), limit, pool, chain, context, outbox);
    }
}
