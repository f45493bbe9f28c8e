//! Admits transactions, and moves them towards a proposer until they are final.
//!
//! ```text
//! entry validator -> a forwarder in its shard -> next proposer
//! ```

use std::sync::Arc;

use tiercert_consensus::is_includable;
use tiercert_types::{
    Block, ClientId, Hash, MAX_BLOCK_EXPIRY_MS, Refusal, Transaction, ValidatorIndex, View,
};

use super::{
    admission::{Claims, Window, compute_quota, compute_window},
    arrivals::Arrivals,
    batching::BlockRate,
    capacity::Capacity,
    forwarding::Forwarding,
    lanes::Lanes,
    offers::{Forecast, Offers},
    pool::{Entry, Offer, PendingIds, Pool, Selection, select_entries},
    proposals::{Arrival, Proposals},
    region_limits::{RegionLimits, report_limit},
    usage::{BlockUsage, Usage},
};
use crate::{
    chain::Chain,
    config::Config,
    execution::Work,
    keys::{Signer, Verifier},
    message::{Hop, RegionLimit},
    overlay::{context::Context, links::Links, outbox::Outbox},
    timeouts::Timeouts,
};

/// The memory for the transactions of clients, and again for those of peers, in multiples of `max_block_bytes`.
const POOL_BLOCK_COUNT: usize = 8;
/// A peer's transaction is held for this many times `inclusion_us`, which outlasts its first repetition.
const RETENTION_FACTOR: u64 = 4;

pub struct Transactions {
    config: Arc<Config>,
    /// It replaces all that follows, apart from `pool` and the rate of the own disk.
    pub lanes: Option<Lanes>,
    /// What the application allows for one block. Only the lanes apply it.
    pub max_work: Work,
    pool: Pool,
    pub arrivals: Arrivals,
    pub capacity: Capacity,
    pub region_limits: RegionLimits,
    pub claims: Claims,
    /// The monotonic time until which the last refusal shows an overload.
    overloaded_until_us: u64,
    usage: Usage,
    /// The current view, and the monotonic time at which it was entered.
    entered: (View, u64),
    forwarding: Forwarding,
    pub offers: Offers,
}

impl Transactions {
    pub fn new(signer: Signer, verifier: Verifier, context: &Context) -> Self {
        let config = context.config.clone();
        Self {
            lanes: Some(Lanes::new(signer, verifier, context)),
            max_work: Work::UNLIMITED,
            pool: Pool::new(config.index, POOL_BLOCK_COUNT * config.parameters.max_block_bytes),
            arrivals: Arrivals::default(),
            capacity: Capacity::new(&config),
            region_limits: RegionLimits::default(),
            claims: Claims::default(),
            overloaded_until_us: 0,
            usage: Usage::new(Timeouts::new(&config)),
            entered: Default::default(),
            forwarding: Forwarding::default(),
            offers: Offers::default(),
            config,
        }
    }

    /// The transactions of this validator's clients, in order of arrival.
    pub fn list_accepted(&self) -> Vec<(Transaction, ClientId)> {
        let accepted = self.pool.iter().filter(|(_, entry)| entry.sender == self.config.index);
        accepted.map(|(_, entry)| (entry.transaction.clone(), ClientId(entry.flow))).collect()
    }

    /// Sends again what this validator accepted in the `previous` epoch. The other entry validators do the same.
    pub fn continue_from(&mut self, previous: &Self, context: &Context) {
        let clock_us = self.usage.get_inclusion_clock_us(context.now.monotonic_us);
        self.max_work = previous.max_work;
        for (_, held) in previous.pool.iter().filter(|(_, entry)| entry.sender == previous.config.index) {
            let entry =
                Entry::new(held.id, held.transaction.clone(), (self.config.index, held.flow), clock_us);
            self.accept_entry(Entry { gas_wanted: held.gas_wanted, ..entry }, context);
        }
    }

    fn accept_entry(&mut self, entry: Entry, context: &Context) {
        let (entry_id, entry) = self.pool.insert(entry);
        match &mut self.lanes {
            Some(lanes) => lanes.intake.add_entry(entry_id, entry),
            None => self.forwarding.add((entry_id, entry), context),
        }
    }

    /// The peers to which transactions need open connections.
    pub fn list_peers(&self, chain: &Chain, context: &Context) -> Vec<ValidatorIndex> {
        match &self.lanes {
            Some(lanes) => lanes.list_peers(chain, context),
            None => self.offers.list_peers(chain, context),
        }
    }

    pub fn evict_transaction(&mut self, id: &Hash) {
        self.pool.remove(id);
    }

    pub fn get_count(&self) -> usize {
        self.pool.get_length()
    }

    /// Whether a transaction of this validator's clients is neither final nor expired.
    pub fn has_local_entries(&self) -> bool {
        self.pool.has_local_entries()
    }

    pub fn find_region_limit(&self, context: &Context) -> Option<RegionLimit> {
        self.region_limits.find_limit(&self.capacity, context)
    }

    fn apply_region_limit(&self, limit: usize) -> usize {
        self.region_limits.apply_proposed_limit(limit, &self.capacity)
    }

    fn find_stall_limit(&self, chain: &Chain, context: &Context) -> usize {
        self.arrivals
            .find_stall(self.capacity.get_limit(), chain, context)
            .map_or(usize::MAX, |_| self.capacity.get_stall_limit())
    }

    /// The backlog up to which a transaction of `size` bytes is accepted.
    fn compute_window(&self, size: usize, lifetime_us: u64, context: &Context) -> Window {
        let delivered_bytes = self.usage.get_peak_bytes(|block| block.body_bytes);
        let used_bytes = delivered_bytes.max(self.arrivals.latest_body_bytes);
        // A block holds whole transactions.
        let max_count = self.config.get_max_transaction_count();
        let max_bytes = max_count.min(self.config.parameters.max_block_bytes / size) * size;
        let [limit, mut shared_limit] = [self.capacity.predict_limit(), self.capacity.predict_shared_limit()]
            .map(|limit| {
                self.apply_region_limit(used_bytes.clamp(limit, 2 * limit))
                    .max(delivered_bytes)
                    .min(max_bytes)
            });
        // Under overload, the parts that all validators expect add up to more than a block.
        if context.now.monotonic_us < self.overloaded_until_us
            && let Some(mean_bytes) = self.usage.get_saturated_bytes(max_bytes)
        {
            shared_limit = shared_limit.min(mean_bytes * 5 / 8);
        }
        let load_bytes =
            self.usage.get_peak_load_bytes((self.arrivals.latest_slot, self.arrivals.latest_body_bytes));
        let claimants = (context, self.claims.estimate_claimant_count(context));
        compute_window(
            &self.usage,
            ([limit, shared_limit, self.capacity.get_limit().max(delivered_bytes), max_bytes], load_bytes),
            (size, lifetime_us),
            claimants,
        )
    }

    /// The lane shows the backlog of the other entry validators, and the pool what has not reached a batch.
    fn has_execution_room(&self, is_client_idle: bool) -> bool {
        let mut backlogs = self.lanes.iter().map(Lanes::sum_open_work).chain([self.pool.get_local_work()]);
        self.max_work == Work::UNLIMITED
            || backlogs.all(|backlog| backlog.has_room(self.max_work, is_client_idle))
    }

    /// Accepts a client's transaction, at a validator that is ready.
    pub fn submit(
        &mut self,
        (id, transaction): (Hash, Transaction),
        gas_wanted: u64,
        client: ClientId,
        chain: &Chain,
        context: &Context,
    ) -> Result<(), Refusal> {
        if chain.read_transaction_index().get_height(&id, transaction.expires_at_ms).is_some()
            || self.pool.is_local(&id)
        {
            return Ok(());
        }
        let (config, size, backlog) =
            (&self.config, transaction.get_encoded_size(), self.pool.get_backlog(client));
        let lifetime_us = (-context.now.get_age_us(transaction.expires_at_ms)).max(0) as u64;
        // The last block of the memory is for clients with less than an equal part of the backlog.
        let is_heavy = backlog.client_bytes * backlog.client_count >= backlog.total_bytes;
        let max_bytes = (POOL_BLOCK_COUNT - usize::from(is_heavy)) * config.parameters.max_block_bytes;
        let window = match &mut self.lanes {
            Some(lanes) => lanes.intake.allowance.compute_window(size, lifetime_us, &self.claims, context),
            None => self.compute_window(size, lifetime_us, context),
        };
        let is_open = self.pool.get_bytes(config.index) < max_bytes
            && !chain.get_windows().is_backlog_full()
            && self.has_execution_room(backlog.client_bytes == 0);
        let Some(room) = backlog.find_room(size, &window).filter(|_| is_open) else {
            self.overloaded_until_us = context.get_deadline_us(2 * context.timeouts.inclusion_us);
            return Err(Refusal::Overloaded);
        };
        if backlog.total_bytes > window.unclaimed_bytes {
            self.claims.make_own_claim(context);
        }
        let clock_us = self.usage.get_inclusion_clock_us(context.now.monotonic_us);
        let gas_wanted = if self.max_work.gas == u64::MAX { 0 } else { gas_wanted };
        let entry =
            Entry { room, gas_wanted, ..Entry::new(id, transaction, (config.index, client.0), clock_us) };
        self.accept_entry(entry, context);
        Ok(())
    }

    /// Whether transactions that arrive at `hop` change nothing that is due before the present deadline.
    pub fn defers_transactions(&self, hop: Hop) -> bool {
        hop == Hop::Direct || self.offers.has_due()
    }

    /// Likewise for a submission.
    pub fn defers_submissions(&self) -> bool {
        let has_unsent =
            self.lanes.as_ref().map_or(self.forwarding.has_unsent(), |lanes| lanes.intake.has_unsent());
        has_unsent && self.pool.has_local_entries() && !self.claims.is_own_due
    }

    /// Returns the price of the transactions of `sender` that have proved useless since its last message.
    pub fn handle_transactions(
        &mut self,
        (sender, hop): (ValidatorIndex, Hop),
        transactions: Vec<(u16, Transaction)>,
        chain: &Chain,
        context: &Context,
    ) -> u64 {
        let (slots, now) = (&self.config.slots, context.now);
        let first_ms = slots.get_time_ms(chain.get_tree().get_root().header.slot + 1);
        let last_ms = slots.get_time_ms(chain.get_latest().block.header.slot + 1).max(now.wall_us / 1000);
        let (index, clock_us) =
            (chain.read_transaction_index(), self.usage.get_inclusion_clock_us(now.monotonic_us));
        let mut has_room = self.lanes.is_none();
        for (flow_label, transaction) in transactions {
            has_room = has_room && self.pool.has_room_for(sender);
            if has_room
                && (first_ms..=last_ms + MAX_BLOCK_EXPIRY_MS).contains(&transaction.expires_at_ms)
                && let id = transaction.compute_id()
                && index.get_height(&id, transaction.expires_at_ms).is_none()
            {
                let held =
                    self.pool.insert(Entry::new(id, transaction, (sender, flow_label.into()), clock_us));
                if hop != Hop::Direct {
                    self.offers.add(held);
                }
            } else {
                self.pool.record_waste(sender, &transaction);
            }
        }
        self.pool.take_waste_us(sender)
    }

    fn record_usage(&mut self, block: &Block, context: &Context) {
        if self.lanes.is_some() || !self.usage.is_new(block.header.slot) {
            return;
        }
        let mut usage =
            BlockUsage { slot: block.header.slot, body_bytes: block.body.len(), ..Default::default() };
        for entry in self.pool.iter_included(block) {
            let size = entry.transaction.get_encoded_size();
            usage.local_bytes += if entry.sender == self.config.index { size } else { 0 };
            usage.offered_bytes += if matches!(entry.offer, Some(Offer::Sent(..))) { size } else { 0 };
        }
        let limit = self.apply_region_limit(self.capacity.get_limit());
        self.usage.record_block(usage, limit, context.now.monotonic_us);
    }

    /// Removes the transactions of the final `block`, the expired ones, and old ones of other validators.
    pub fn remove_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        if let Some(lanes) = &mut self.lanes {
            lanes.record_final(block, chain, context);
        }
        let (now_us, own_index) = (context.now.monotonic_us, self.config.index);
        self.arrivals.record_certificate(block.header.get_view(), now_us);
        self.record_usage(block, context);
        if self.pool.get_length() > 0 {
            block.transaction_ids.iter().for_each(|id| self.pool.remove(id));
            let slot_time_ms = self.config.slots.get_time_ms(block.header.slot);
            let retention_us = RETENTION_FACTOR * context.timeouts.inclusion_us;
            let oldest_us = self.usage.get_inclusion_clock_us(now_us).saturating_sub(retention_us);
            self.pool.retain(|entry| {
                entry.transaction.expires_at_ms > slot_time_ms
                    && (entry.sender == own_index || entry.received_at_us >= oldest_us)
            });
        }
    }

    /// Returns the body size of a full block of this validator.
    pub fn compute_block_limit(&self, chain: &Chain, context: &Context) -> usize {
        self.region_limits
            .compute_own_limit(&self.capacity, context)
            .min(self.find_stall_limit(chain, context))
    }

    /// Chooses the transactions of a child of `parent` at `slot_time_ms`, such that the block is valid.
    pub fn select(
        &self,
        parent: &Block,
        slot_time_ms: u64,
        reserved_bytes: usize,
        chain: &Chain,
        context: &Context,
    ) -> Selection<'_> {
        if let Some(lanes) = &self.lanes {
            let max_bytes = self.config.parameters.max_block_bytes - reserved_bytes;
            return lanes.select_transactions(
                parent,
                slot_time_ms,
                (max_bytes, self.max_work),
                chain,
                context,
            );
        }
        let (pending_ids, index) = (PendingIds::new(chain, parent.hash), chain.read_transaction_index());
        let eligible = self.pool.iter().filter(|(_, Entry { id, transaction, .. })| {
            is_includable(transaction.expires_at_ms, slot_time_ms)
                && !pending_ids.contains(id)
                && index.get_height(id, transaction.expires_at_ms).is_none()
        });
        let (Config { topology, parameters, .. }, roles) = (&*self.config, context.get_current_roles());
        // A combiner sends for its whole shard.
        let get_weight = |sender| match roles.is_combiner(sender) && sender != self.config.index {
            true => topology.shards[topology.get_shard(sender)].members.len(),
            false => 1,
        };
        let limit = self.compute_block_limit(chain, context);
        let mut entries = select_entries(eligible, limit - reserved_bytes.min(limit / 2), get_weight);
        let mut body_bytes = reserved_bytes;
        let fitting = entries.iter().take_while(|(_, entry)| {
            body_bytes += entry.transaction.get_encoded_size();
            body_bytes <= parameters.max_block_bytes
        });
        entries.truncate(fitting.take(self.config.get_max_transaction_count()).count());
        entries.sort_unstable_by_key(|(entry_id, _)| *entry_id);
        Selection {
            entries: entries.into_iter().map(|(_, entry)| (entry.id, &entry.transaction)).collect(),
            parts: Vec::new(),
        }
    }

    /// Tells the peers what this validator's disk and link take.
    pub fn report_capacity(
        &mut self,
        is_voter: bool,
        is_voting: bool,
        links: &Links,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let disk_rate = &mut self.capacity.disk_rate;
        match &mut self.lanes {
            Some(lanes) if is_voting => {
                lanes.acknowledge_batches(disk_rate.get_latest_bytes_per_ms(), context, outbox)
            }
            Some(_) => {}
            None => disk_rate.poll(is_voter, links, context, outbox),
        }
    }

    /// The proposal of the current view is due at `due_at_us`, and `valid_block` is its block, if this validator has
    /// found it valid.
    pub fn poll(
        &mut self,
        (due_at_us, valid_block): (u64, Option<&Arc<Block>>),
        proposals: &Proposals,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(lanes) = &mut self.lanes {
            self.claims.send_own_claim(context, outbox);
            return lanes.poll(&self.pool, self.max_work, chain, context, outbox);
        }
        let (view, now_us, timeouts) = (chain.get_view(), context.now.monotonic_us, &context.timeouts);
        while let Some(delivery) =
            self.arrivals.take_delivery((due_at_us, self.capacity.get_limit()), proposals, chain, context)
        {
            self.capacity.record_delivery(delivery, self.arrivals.get_vote_round_us());
        }
        self.claims.send_own_claim(context, outbox);
        proposals
            .iter_proposals(view - 1)
            .chain(proposals.iter_proposals(view))
            .for_each(|proposal| self.region_limits.record_proposal(proposal));
        let limit = self.apply_region_limit(self.capacity.predict_next_limit());
        let stall_limit = self.find_stall_limit(chain, context);
        self.record_usage(&chain.get_latest().block, context);
        let Self {
            config,
            pool,
            arrivals,
            capacity,
            region_limits,
            claims,
            usage,
            entered,
            forwarding,
            offers,
            ..
        } = self;
        if entered.0 != view {
            *entered = (view, now_us);
            if let Some(link_limit) = capacity.get_link_limit()
                && link_limit < config.parameters.max_block_bytes / 2
            {
                report_limit(link_limit, chain, context, outbox);
            }
        }
        if pool.get_length() == 0 && !offers.has_due() {
            return;
        }
        let parent = valid_block.unwrap_or(&chain.get_latest().block);
        let (pending_ids, period_us) = (PendingIds::new(chain, parent.hash), usage.get_period_us());
        let slot_age_us =
            context.get_cluster_time().get_age_us(config.slots.get_time_ms(parent.header.slot + 1));
        let slot_us = now_us.saturating_add_signed(arrivals.sealing_offset_us - slot_age_us);
        let open_view = view + u64::from(valid_block.is_some());
        // A block that was sealed longer ago would have been seen.
        let sealed_at_us = slot_us.max(now_us.saturating_sub(timeouts.delay_us));
        let forecast = Forecast { open_view, sealed_at_us, period_us };
        // The network has just delivered those blocks, even if they reached this validator late.
        let limit = usage.get_peak_bytes(|block| block.body_bytes).clamp(limit, 2 * limit);
        let limit = limit.min(stall_limit);
        let rate = BlockRate { limit, period_us: period_us.min(timeouts.body_us) };

        let clock_us = usage.get_inclusion_clock_us(now_us);
        forwarding.queue_repetitions(clock_us, (pool, &pending_ids), context, &mut outbox.timers);
        let timing = (rate, forecast.get_slack_us(context), clock_us);
        for entry_id in forwarding.send_due(timing, (pool, &pending_ids), context, outbox) {
            pool.get_entry_mut(entry_id).into_iter().for_each(|entry| offers.add((entry_id, entry)));
        }
        // The next proposer seals at once if this view is skipped, so it must have the transactions by then.
        let is_overdue = offers.has_offered(view)
            && proposals.get_arrival(view) == Arrival::Nothing
            && outbox.timers.poll(slot_us.max(entered.1) + timeouts.hedge_us * 2 / 3);
        offers.scan_entries((open_view, is_overdue), pool, &pending_ids, chain);
        let quota = compute_quota(usage, limit, claims.estimate_claimant_count(context), config);
        let get_quota =
            |proposer| quota.div_ceil(region_limits.get_size_divisor(config.topology.get_region(proposer)));
        offers.send_due((get_quota, rate.period_us, forecast), pool, chain, context, outbox);
    }
}
