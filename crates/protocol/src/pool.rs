//! Holds transactions until they are final, and forwards them towards the next proposer.
//!
//! ```text
//! entry validator -> shard combiner -> aggregator of its region -> next proposer
//! ```
//!
//! The aggregator offers a transaction to each proposer in turn until a block holds it. The entry validator
//! retries along other paths, and in the end sends directly.

use std::collections::{BTreeMap, HashMap, HashSet};

use tiercert_types::{Block, Hash, MAX_PAYLOAD_BYTES, Refusal, State, Transaction, ValidatorIndex, View};

use crate::{
    Hop, Message, Validator,
    chain::{collect_transaction_ids, is_includable},
    context::Context,
    timeouts::{DIRECT_ATTEMPT, FORWARD_INTERVAL_US, REMOTE_OFFER_INTERVAL_US},
};

/// The memory of an entry beyond its payload.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// How long an entry validator waits for finality before it sends a transaction again.
const RETRY_US: u64 = 1_600_000;
/// How long a transaction of another entry validator is kept.
const REMOTE_LIFETIME_US: u64 = 5_000_000;
/// When the oldest local transaction has waited this long, only a small backlog is accepted.
const OVERLOAD_AGE_US: u64 = 3_000_000;
const OVERLOAD_BYTES: usize = 16 << 10;
const MAX_MESSAGE_BYTES: usize = 128 << 10;

/// Why a validator holds a transaction. A higher duty includes the lower ones' use in its own blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Propose,
    Offer,
    Entry,
}

struct Entry {
    id: Hash,
    transaction: Transaction,
    received_at_us: u64,
    is_local: bool,
    is_offered: bool,
    attempt: u32,
    retry_at_us: u64,
}

impl Entry {
    fn get_size(&self) -> usize {
        self.transaction.payload.len() + ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Pool {
    /// In order of arrival.
    entries: BTreeMap<u64, Entry>,
    sequence_numbers: HashMap<Hash, u64>,
    next_sequence_number: u64,
    total_bytes: usize,
    local_bytes: usize,
    oldest_local_us: Option<u64>,
    unsent_local: Vec<u64>,
    unsent_offers: Vec<u64>,
    /// The view and proposer to which all offers were last sent.
    target: Option<(View, ValidatorIndex)>,
    forward_at_us: u64,
    offer_at_us: u64,
    scan_at_us: u64,
}

fn send_in_batches<'a>(
    context: &mut Context,
    recipients: &[ValidatorIndex],
    transactions: impl Iterator<Item = &'a Transaction>,
    (attempt, hop): (u32, Hop),
) {
    let mut transactions = transactions.peekable();
    while transactions.peek().is_some() {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some(transaction) = transactions.next_if(|_| batch_bytes < MAX_MESSAGE_BYTES) {
            batch_bytes += transaction.get_encoded_size();
            batch.push(transaction.clone());
        }
        context.send(recipients.iter().copied(), Message::Transactions { transactions: batch, attempt, hop });
    }
}

impl Pool {
    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    fn insert(&mut self, context: &Context, id: Hash, transaction: Transaction, duty: Duty) {
        let now_us = context.now.monotonic_us;
        let number = *self.sequence_numbers.entry(id).or_insert(self.next_sequence_number);
        self.next_sequence_number += 1;
        let entry = self.entries.entry(number).or_insert_with(|| {
            self.total_bytes += transaction.payload.len() + ENTRY_OVERHEAD_BYTES;
            Entry {
                id,
                transaction,
                received_at_us: now_us,
                is_local: false,
                is_offered: false,
                attempt: 0,
                retry_at_us: 0,
            }
        });
        if duty == Duty::Entry && !std::mem::replace(&mut entry.is_local, true) {
            entry.retry_at_us = now_us + RETRY_US;
            self.local_bytes += entry.get_size();
            self.unsent_local.push(number);
        }
        if duty == Duty::Offer && !std::mem::replace(&mut entry.is_offered, true) {
            self.unsent_offers.push(number);
        }
    }

    /// Removes the transactions of the final `block`, the expired ones, and old ones of other validators.
    pub fn remove_final(&mut self, context: &Context, block: &Block, slot_time_ms: u64) {
        if self.entries.is_empty() {
            return;
        }
        for number in block.transaction_ids.iter().filter_map(|id| self.sequence_numbers.remove(id)) {
            self.entries.remove(&number);
        }
        (self.total_bytes, self.local_bytes, self.oldest_local_us) = (0, 0, None);
        self.entries.retain(|_, entry| {
            let is_kept = entry.transaction.expires_at_ms > slot_time_ms
                && (entry.is_local || entry.received_at_us + REMOTE_LIFETIME_US > context.now.monotonic_us);
            if !is_kept {
                self.sequence_numbers.remove(&entry.id);
                return false;
            }
            self.total_bytes += entry.get_size();
            if entry.is_local {
                self.local_bytes += entry.get_size();
                self.oldest_local_us.get_or_insert(entry.received_at_us);
            }
            true
        });
        if self.entries.is_empty() {
            self.sequence_numbers = HashMap::new();
        }
    }

    /// Chooses the oldest transactions that fit into a block at `slot_time_ms` and are not `included`.
    pub fn select(
        &self,
        context: &Context,
        slot_time_ms: u64,
        included: &HashSet<&Hash>,
    ) -> Vec<&Transaction> {
        let mut free_bytes = context.genesis.parameters.max_block_bytes;
        let entries = self.entries.values().filter(|entry| {
            is_includable(entry.transaction.expires_at_ms, slot_time_ms) && !included.contains(&entry.id)
        });
        let fitting = entries.map(|entry| &entry.transaction).take_while(|transaction| {
            free_bytes
                .checked_sub(transaction.get_encoded_size())
                .inspect(|&rest| free_bytes = rest)
                .is_some()
        });
        fitting.collect()
    }
}

impl Validator {
    /// Accepts a client's transaction, whose size and expiry the caller has checked.
    pub fn submit(&mut self, id: Hash, transaction: Transaction) -> Result<(), Refusal> {
        match self.get_state() {
            State::Ready => {}
            State::Syncing => return Err(Refusal::Syncing),
            State::NoQuorum => return Err(Refusal::NoQuorum),
        }
        if self.chain.transaction_index.read().get_height(&id, transaction.expires_at_ms).is_some() {
            return Ok(());
        }
        let (pool, now_us) = (&self.pool, self.context.now.monotonic_us);
        let is_slow =
            pool.oldest_local_us.is_some_and(|received_at_us| received_at_us + OVERLOAD_AGE_US < now_us);
        let max_bytes =
            if is_slow { OVERLOAD_BYTES } else { 2 * self.context.genesis.parameters.max_block_bytes };
        if pool.local_bytes >= max_bytes || self.is_backlog_full() {
            return Err(Refusal::Overloaded);
        }
        self.pool.insert(&self.context, id, transaction, Duty::Entry);
        Ok(())
    }

    pub(crate) fn handle_transactions(
        &mut self,
        sender: ValidatorIndex,
        transactions: Vec<Transaction>,
        attempt: u32,
        hop: Hop,
    ) {
        let context = &mut self.context;
        if hop == Hop::Shard {
            if context.topology.get_shard(sender) == context.get_shard() {
                let (roles, redundancy) = (context.roles.get_current(), context.topology.redundancy);
                let rank = context.get_shard() % redundancy + attempt as usize;
                let aggregator = context.select(&roles.regions[context.get_region()].aggregators, rank, 1);
                context.send(aggregator, Message::Transactions { transactions, attempt, hop: Hop::Region });
            }
            return;
        }
        let duty = if hop == Hop::Direct { Duty::Propose } else { Duty::Offer };
        let index = self.chain.transaction_index.read();
        for transaction in
            transactions.into_iter().filter(|transaction| transaction.payload.len() <= MAX_PAYLOAD_BYTES)
        {
            if self.pool.total_bytes - self.pool.local_bytes >= 4 * context.genesis.parameters.max_block_bytes
            {
                break;
            }
            let id = transaction.compute_id();
            if index.get_height(&id, transaction.expires_at_ms).is_none() {
                self.pool.insert(context, id, transaction, duty);
            }
        }
    }

    /// The first view whose proposal has not been seen, with the block that it is expected to extend.
    fn get_next_proposal(&self) -> (View, Hash) {
        let view = self.chain.get_view();
        let mut blocks = self.chain.blocks.values();
        match blocks.find(|pending| pending.is_candidate && pending.block.header.get_view() == view) {
            Some(pending) => (view + 1, pending.block.hash),
            None => (view, self.chain.get_latest_link().hash),
        }
    }

    pub(crate) fn forward_transactions(&mut self) {
        if self.pool.entries.is_empty() {
            return;
        }
        let (view, parent_hash) = self.get_next_proposal();
        let parent = self.chain.get_link(&parent_hash).expect("the expected parent is held");
        let proposer = parent.get_proposer(&self.context.topology, view);
        let (pool, context) = (&mut self.pool, &mut self.context);

        if pool.target.replace((view, proposer)) != Some((view, proposer))
            && pool.entries.values().any(|entry| entry.is_offered)
        {
            let branch = self.chain.collect_branch(parent_hash).ok().flatten().unwrap_or_default();
            let included = collect_transaction_ids(&branch);
            let mut free_bytes = context.genesis.parameters.max_block_bytes as isize / 2;
            let offers =
                pool.entries.iter().filter(|(_, entry)| entry.is_offered && !included.contains(&entry.id));
            let offers = offers.take_while(|(_, entry)| {
                let has_room = free_bytes > 0;
                free_bytes -= entry.transaction.get_encoded_size() as isize;
                has_room
            });
            pool.unsent_offers = offers.map(|(&number, _)| number).collect();
        }
        if pool.local_bytes > 0 && context.now.monotonic_us >= pool.scan_at_us {
            pool.scan_at_us = context.now.monotonic_us + RETRY_US / 8;
            for (&number, entry) in pool.entries.iter_mut().filter(|(_, entry)| entry.is_local) {
                if entry.retry_at_us <= context.now.monotonic_us {
                    entry.attempt += 1;
                    entry.retry_at_us = context.now.monotonic_us + RETRY_US * entry.attempt.min(3) as u64;
                    pool.unsent_local.push(number);
                }
            }
        }
        if !pool.unsent_offers.is_empty() && context.is_due(pool.offer_at_us) {
            let is_local = context.topology.get_region(proposer) == context.get_region();
            pool.offer_at_us = context.now.monotonic_us
                + if is_local { FORWARD_INTERVAL_US } else { REMOTE_OFFER_INTERVAL_US };
            let offers = pool.unsent_offers.drain(..).filter_map(|number| pool.entries.get(&number));
            send_in_batches(context, &[proposer], offers.map(|entry| &entry.transaction), (0, Hop::Direct));
        }
        if pool.unsent_local.is_empty() || !context.is_due(pool.forward_at_us) {
            return;
        }
        pool.forward_at_us = context.now.monotonic_us + FORWARD_INTERVAL_US;
        let mut by_attempt = BTreeMap::<u32, Vec<&Transaction>>::new();
        for entry in pool.unsent_local.drain(..).filter_map(|number| pool.entries.get(&number)) {
            by_attempt.entry(entry.attempt).or_default().push(&entry.transaction);
        }
        let roles = context.roles.get_current();
        for (attempt, transactions) in by_attempt {
            let combiner = context.select(&roles.shards[context.get_shard()].combiners, attempt as usize, 1);
            send_in_batches(context, &combiner, transactions.iter().copied(), (attempt, Hop::Shard));
            if attempt >= DIRECT_ATTEMPT {
                let proposer = parent.get_proposer(&context.topology, view + 1);
                send_in_batches(context, &[proposer], transactions.into_iter(), (attempt, Hop::Direct));
            }
        }
    }
}
