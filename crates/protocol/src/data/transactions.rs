//! Admits transactions, and forwards them towards the next proposer.
//!
//! ```text
//! entry validator -> shard combiner -> aggregator of its region -> next proposer
//! ```
//!
//! The aggregator offers a transaction to each proposer in turn until a block holds it. The entry validator
//! retries along other paths, and in the end sends directly.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use tiercert_consensus::is_includable;
use tiercert_types::{Block, Hash, MAX_BLOCK_EXPIRY_MS, Refusal, Transaction, ValidatorIndex, View};

use super::pool::{Entry, EntryId, Pool};
use crate::{
    chain::Chain,
    config::Config,
    message::{Hop, Message},
    overlay::{
        retry::{Retry, RetryKind},
        router::Router,
    },
    schedule::Parent,
    time::Timers,
};

/// The least time between two messages that forward transactions.
const FORWARD_INTERVAL_US: u64 = 5_000;
/// Likewise towards a proposer in another region. Its connection is new, and TCP allows it only ten packets
/// in the first round trip.
const REMOTE_OFFER_INTERVAL_US: u64 = 50_000;
/// How often the local transactions are scanned for due repetitions.
const SCAN_INTERVAL_US: u64 = 200_000;
/// From this attempt on, a transaction also goes straight to a proposer, where no peer shares its quota.
const DIRECT_ATTEMPT: u32 = 2;
/// What a validator accepts from clients while its oldest transaction is overdue.
const OVERLOAD_BYTES: usize = 16 << 10;
const MAX_BATCH_BYTES: usize = 128 << 10;
/// Charged for what this validator forwards to itself as a combiner. Its own index is charged for its clients.
const LOOPBACK_ACCOUNT: ValidatorIndex = ValidatorIndex(u32::MAX);

pub struct Transactions {
    config: Arc<Config>,
    pool: Pool,
    /// The local entries to forward, by attempt.
    unsent_local: BTreeMap<u32, Vec<EntryId>>,
    unsent_offers: Vec<EntryId>,
    /// The view and proposer to which all offers were last sent.
    target: Option<(View, ValidatorIndex)>,
    forward_at_us: u64,
    offer_at_us: u64,
    scan_at_us: u64,
}

fn collect_pending_ids(chain: &Chain, block_hash: Hash) -> HashSet<&Hash> {
    chain.get_tree().iter_branch(block_hash).flat_map(|block| &block.transaction_ids).collect()
}

impl Transactions {
    pub fn new(config: Arc<Config>) -> Self {
        Self {
            pool: Pool::new(config.index, 4 * config.parameters.max_block_bytes),
            config,
            unsent_local: BTreeMap::new(),
            unsent_offers: Vec::new(),
            target: None,
            forward_at_us: 0,
            offer_at_us: 0,
            scan_at_us: 0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.pool.get_length()
    }

    /// Accepts a client's transaction, at a validator that is ready.
    pub fn submit(
        &mut self,
        id: Hash,
        transaction: Transaction,
        chain: &Chain,
        router: &Router,
    ) -> Result<(), Refusal> {
        if chain.read_transaction_index().get_height(&id, transaction.expires_at_ms).is_some() {
            return Ok(());
        }
        let (now_us, timeouts, sender) =
            (router.get_time().monotonic_us, router.get_timeouts(), self.config.index);
        let is_slow = self
            .pool
            .get_oldest_local()
            .is_some_and(|oldest| oldest.received_at_us + 2 * timeouts.inclusion_us < now_us);
        let max_bytes = if is_slow { OVERLOAD_BYTES } else { 2 * self.config.parameters.max_block_bytes };
        let local_bytes = self.pool.get_bytes(sender);
        if local_bytes >= max_bytes || chain.get_windows().is_backlog_full() {
            return Err(Refusal::Overloaded);
        }
        let retry =
            Retry::repeating_at(now_us, now_us + RetryKind::Transaction.get_interval_us(0, &timeouts));
        let (entry_id, _) = self.pool.insert(Entry {
            id,
            transaction,
            received_at_us: now_us,
            sender,
            is_offered: false,
            retry,
        });
        if self.pool.get_bytes(sender) > local_bytes {
            self.unsent_local.entry(0).or_default().push(entry_id);
        }
        Ok(())
    }

    pub fn handle_transactions(
        &mut self,
        sender: ValidatorIndex,
        mut transactions: Vec<Transaction>,
        (attempt, hop): (u32, Hop),
        chain: &Chain,
        router: &mut Router,
    ) {
        let (config, now) = (&self.config, router.get_time());
        let first_ms = config.slots.get_time_ms(chain.get_tree().get_root().header.slot + 1);
        let last_ms =
            config.slots.get_time_ms(chain.get_latest().block.header.slot + 1).max(now.wall_us / 1000);
        transactions.retain(|transaction| {
            (first_ms..=last_ms + MAX_BLOCK_EXPIRY_MS).contains(&transaction.expires_at_ms)
        });
        if hop == Hop::Shard && !transactions.is_empty() {
            let rank = config.shard % config.topology.redundancy + attempt as usize;
            let aggregator =
                router.select(&router.get_current_roles().regions[config.region].aggregators, rank, 1);
            return router
                .send(aggregator, Message::Transactions { transactions, attempt, hop: Hop::Region });
        }
        let account = if sender == config.index { LOOPBACK_ACCOUNT } else { sender };
        let index = chain.read_transaction_index();
        for transaction in transactions {
            if !self.pool.has_room_for(account) {
                break;
            }
            let (id, received_at_us) = (transaction.compute_id(), now.monotonic_us);
            if index.get_height(&id, transaction.expires_at_ms).is_none() {
                let new = Entry {
                    id,
                    transaction,
                    received_at_us,
                    sender: account,
                    is_offered: false,
                    retry: Retry::default(),
                };
                let (entry_id, entry) = self.pool.insert(new);
                if hop != Hop::Direct && !std::mem::replace(&mut entry.is_offered, true) {
                    self.unsent_offers.push(entry_id);
                }
            }
        }
    }

    /// Removes the transactions of the final `block`, the expired ones, and old ones of other validators.
    pub fn remove_final(&mut self, block: &Block, router: &Router) {
        if self.pool.get_length() > 0 {
            block.transaction_ids.iter().for_each(|id| self.pool.remove(id));
            let slot_time_ms = self.config.slots.get_time_ms(block.header.slot);
            let oldest_us =
                router.get_time().monotonic_us.saturating_sub(3 * router.get_timeouts().inclusion_us);
            self.pool.retain(|entry| {
                entry.transaction.expires_at_ms > slot_time_ms
                    && (entry.sender == self.config.index || entry.received_at_us >= oldest_us)
            });
        }
    }

    /// Chooses the transactions of a child of `parent` at `slot_time_ms`, such that the block is valid.
    pub fn select(&self, parent: &Block, slot_time_ms: u64, chain: &Chain) -> Vec<&Transaction> {
        let (pending_ids, index) = (collect_pending_ids(chain, parent.hash), chain.read_transaction_index());
        let entry_ids =
            self.pool.select(self.config.parameters.max_block_bytes, |Entry { id, transaction, .. }| {
                is_includable(transaction.expires_at_ms, slot_time_ms)
                    && !pending_ids.contains(id)
                    && index.get_height(id, transaction.expires_at_ms).is_none()
            });
        self.iter_transactions(&entry_ids).collect()
    }

    fn iter_transactions<'a>(&'a self, entry_ids: &[EntryId]) -> impl Iterator<Item = &'a Transaction> {
        entry_ids.iter().filter_map(|&entry_id| Some(&self.pool.get_entry(entry_id)?.transaction))
    }

    fn send_in_batches(
        &self,
        recipients: &[ValidatorIndex],
        entry_ids: &[EntryId],
        (attempt, hop): (u32, Hop),
        router: &mut Router,
    ) {
        let mut remaining = self.iter_transactions(entry_ids).peekable();
        while remaining.peek().is_some() {
            let (mut transactions, mut batch_bytes) = (Vec::new(), 0);
            while let Some(transaction) = remaining.next_if(|_| batch_bytes < MAX_BATCH_BYTES) {
                batch_bytes += transaction.get_encoded_size();
                transactions.push(transaction.clone());
            }
            router.send(recipients.iter().copied(), Message::Transactions { transactions, attempt, hop });
        }
    }

    /// `valid_block` is the current view's block, if this validator has found it valid.
    pub fn poll(
        &mut self,
        valid_block: Option<&Arc<Block>>,
        chain: &Chain,
        router: &mut Router,
        timers: &mut Timers,
    ) {
        if self.pool.get_length() == 0 {
            (self.unsent_local, self.unsent_offers) = Default::default();
            return;
        }
        let valid_parent = valid_block.map(|block| Parent::new(block, &self.config));
        let parent = valid_parent.as_ref().unwrap_or(chain.get_latest());
        let view = chain.get_view() + u64::from(valid_block.is_some());
        self.send_offers(parent, view, chain, router, timers);
        self.send_local(parent.get_proposer(&self.config, view + 1), router, timers);
    }

    /// Offers transactions to the proposer of `view`, the first view whose block has not been seen.
    fn send_offers(
        &mut self,
        parent: &Parent,
        view: View,
        chain: &Chain,
        router: &mut Router,
        timers: &mut Timers,
    ) {
        let proposer = parent.get_proposer(&self.config, view);
        if self.target.replace((view, proposer)) != Some((view, proposer)) {
            let pending_ids = std::cell::LazyCell::new(|| collect_pending_ids(chain, parent.block.hash));
            let is_eligible = |entry: &Entry| entry.is_offered && !pending_ids.contains(&entry.id);
            self.unsent_offers = self
                .pool
                .select((self.config.parameters.max_block_bytes / 2).max(MAX_BATCH_BYTES), is_eligible);
        }
        if !self.unsent_offers.is_empty() && timers.poll(self.offer_at_us) {
            let is_local = self.config.topology.get_region(proposer) == self.config.region;
            self.offer_at_us =
                router.get_deadline_us(if is_local { FORWARD_INTERVAL_US } else { REMOTE_OFFER_INTERVAL_US });
            let entry_ids = std::mem::take(&mut self.unsent_offers);
            let recipient = Some(proposer).filter(|&proposer| proposer != self.config.index);
            self.send_in_batches(recipient.as_slice(), &entry_ids, (0, Hop::Direct), router);
        }
    }

    fn send_local(&mut self, later_proposer: ValidatorIndex, router: &mut Router, timers: &mut Timers) {
        if self.pool.get_bytes(self.config.index) > 0 && timers.poll(self.scan_at_us) {
            self.scan_at_us = timers.start(SCAN_INTERVAL_US);
            // The scans batch the repetitions, so an entry's own deadline requests no pass.
            let mut entry_timers = Timers::new(timers.now);
            for (entry_id, entry) in self.pool.iter_local_mut() {
                if let Some(attempt) =
                    router.poll_retry(&mut entry.retry, RetryKind::Transaction, &mut entry_timers)
                {
                    self.unsent_local.entry(attempt).or_default().push(entry_id);
                }
            }
        }
        if self.unsent_local.is_empty() || !timers.poll(self.forward_at_us) {
            return;
        }
        self.forward_at_us = router.get_deadline_us(FORWARD_INTERVAL_US);
        let roles = router.get_current_roles();
        for (attempt, entry_ids) in std::mem::take(&mut self.unsent_local) {
            let combiner = router.select(&roles.shards[self.config.shard].combiners, attempt as usize, 1);
            self.send_in_batches(&combiner, &entry_ids, (attempt, Hop::Shard), router);
            if attempt >= DIRECT_ATTEMPT {
                self.send_in_batches(&[later_proposer], &entry_ids, (attempt, Hop::Direct), router);
            }
        }
    }
}
