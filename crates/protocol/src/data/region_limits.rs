//! Keeps blocks small enough for a region with slow links, also if no quorum needs it.
//!
//! ```text
//! reporters of each region --BlockLimit, CatchUpLimit--> next proposers --Proposal::region_limit--> entry validators
//! ```

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{ValidatorIndex, View};

use super::capacity::Capacity;
use crate::{
    chain::Chain,
    message::{Message, RegionLimit, VerifiedMessage, VerifiedProposal},
    overlay::{context::Context, outbox::Outbox},
};

/// A region has at least this many reporters, or all its validators.
const MIN_REPORTER_COUNT: usize = 8;
/// A smaller region limits no block.
const MIN_REGION_PERCENT: usize = 10;
/// A report goes to the proposers of this many views, since its sender may be behind.
const REPORTED_VIEW_COUNT: u64 = 3;
const REPORT_LIFETIME_SLOTS: u64 = REPORTED_VIEW_COUNT + 2;
/// Likewise in a catch-up, where the sender learns of new views only between two stored blocks.
const CATCH_UP_VIEW_COUNT: u64 = 16;
const CATCH_UP_LIFETIME_SLOTS: u64 = CATCH_UP_VIEW_COUNT + 2;
/// The `body_bytes` of a report that withdraws the earlier ones.
const UNLIMITED_BYTES: u32 = u32::MAX;
const PROPOSAL_COUNT: usize = 5;
/// A proposer sends each byte about this many times.
const SLOW_PROPOSER_DIVISOR: usize = 3;

/// The forwarders of `region`, which are connected to the proposers, and their substitutes.
fn list_reporters(region: usize, context: &Context) -> Vec<ValidatorIndex> {
    let (topology, roles) = (&context.config.topology, context.get_current_roles());
    let orders = roles.shards.iter().map(|shard| &shard.combiners);
    let orders = Vec::from_iter(orders.filter(|order| topology.get_region(order[0]) == region));
    let count = topology.get_combiner_count().max(MIN_REPORTER_COUNT.div_ceil(orders.len()));
    orders.iter().flat_map(|order| order.iter().take(count)).copied().collect()
}

/// The usual duration of a view.
pub fn get_view_period_us(context: &Context) -> u64 {
    context.timeouts.block_interval_us.max(3 * context.timeouts.delay_us)
}

/// Sends `report` to the proposers of the next `view_count` views, if this validator is a reporter.
fn send_report(
    report: VerifiedMessage,
    view_count: u64,
    chain: &Chain,
    context: &Context,
    outbox: &mut Outbox,
) {
    let config = &context.config;
    if config.topology.region_count > 1 && list_reporters(config.region, context).contains(&config.index) {
        let proposers = (0..view_count).map(|offset| chain.get_proposer(chain.get_view() + offset));
        outbox.send(proposers, report);
    }
}

/// Reports that this validator's link keeps up with blocks of `limit` bytes.
pub fn report_limit(limit: usize, chain: &Chain, context: &Context, outbox: &mut Outbox) {
    // A catch-up needs the link too.
    let body_bytes = if chain.get_windows().is_lagging() { limit / 4 } else { limit } as u32;
    send_report(Message::BlockLimit { body_bytes }, REPORTED_VIEW_COUNT, chain, context, outbox);
}

/// Reports that this validator's catch-up needs blocks of at most `limit` bytes. `None` withdraws that.
pub fn report_catch_up_limit(limit: Option<usize>, chain: &Chain, context: &Context, outbox: &mut Outbox) {
    let report = Message::CatchUpLimit {
        body_bytes: limit.and_then(|limit| limit.try_into().ok()).unwrap_or(UNLIMITED_BYTES),
    };
    send_report(report, CATCH_UP_VIEW_COUNT, chain, context, outbox);
}

fn get_bounded_bytes(limit: Option<RegionLimit>, capacity: &Capacity) -> usize {
    limit.map_or(usize::MAX, |limit| capacity.get_min_region_limit().max(limit.body_bytes as usize))
}

#[derive(Default)]
pub struct RegionLimits {
    /// The latest report of each validator, and the monotonic time at which it expires.
    reports: BTreeMap<ValidatorIndex, (u32, u64)>,
    catch_up_reports: BTreeMap<ValidatorIndex, (u32, u64)>,
    /// The limits in the latest proposals, the latest first.
    proposed: VecDeque<(View, Option<RegionLimit>)>,
    /// A proposal without a limit counts as the highest.
    median: Option<RegionLimit>,
}

impl RegionLimits {
    pub fn record_report(&mut self, sender: ValidatorIndex, body_bytes: u32, context: &Context) {
        let expires_at_us = context.get_deadline_us(REPORT_LIFETIME_SLOTS * get_view_period_us(context));
        self.reports.insert(sender, (body_bytes, expires_at_us));
    }

    pub fn record_catch_up_report(&mut self, sender: ValidatorIndex, body_bytes: u32, context: &Context) {
        let expires_at_us = context.get_deadline_us(CATCH_UP_LIFETIME_SLOTS * get_view_period_us(context));
        self.catch_up_reports.insert(sender, (body_bytes, expires_at_us));
    }

    /// The lowest limit that `reporter` asks for at `now_us`.
    fn get_reported_bytes(&self, reporter: ValidatorIndex, now_us: u64) -> Option<u32> {
        let reports = [&self.reports, &self.catch_up_reports].map(|reports| reports.get(&reporter));
        let limits = reports.into_iter().flatten().filter(|report| now_us < report.1).map(|report| report.0);
        limits.min().filter(|&body_bytes| body_bytes != UNLIMITED_BYTES)
    }

    /// The limit for this validator's proposal. What slows all regions is part of its own estimate instead.
    pub fn find_limit(&self, capacity: &Capacity, context: &Context) -> Option<RegionLimit> {
        let own_limit = capacity.get_link_limit().unwrap_or(usize::MAX);
        self.find_reported_limit(context).filter(|limit| 2 * (limit.body_bytes as usize) < own_limit)
    }

    /// The size of this validator's block.
    pub fn compute_own_limit(&self, capacity: &Capacity, context: &Context) -> usize {
        let divisor = self.get_size_divisor(context.config.region);
        let limit = if divisor > 1 { self.median } else { self.find_limit(capacity, context) };
        capacity.get_own_limit().min(get_bounded_bytes(limit, capacity) / divisor)
    }

    /// Lowers `limit` as the latest proposers did.
    pub fn apply_proposed_limit(&self, limit: usize, capacity: &Capacity) -> usize {
        limit.min(get_bounded_bytes(self.median, capacity))
    }

    /// By how much the blocks of `region` are smaller than the others.
    pub fn get_size_divisor(&self, region: usize) -> usize {
        let is_slow = self.median.is_some_and(|limit| limit.region as usize == region);
        if is_slow { SLOW_PROPOSER_DIVISOR } else { 1 }
    }

    /// Returns the least limit that over two thirds of a region's reporters ask for.
    fn find_reported_limit(&self, context: &Context) -> Option<RegionLimit> {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        let find_limit = |region| {
            let reporters = list_reporters(region, context);
            let mut limits = Vec::from_iter(
                reporters.iter().filter_map(|&reporter| self.get_reported_bytes(reporter, now_us)),
            );
            limits.sort_unstable();
            limits
                .get(reporters.len() * 2 / 3)
                .map(|&body_bytes| RegionLimit { body_bytes, region: region as u32 })
        };
        let is_large = |&region: &usize| {
            config.topology.regions[region].len() * 100 >= MIN_REGION_PERCENT * config.validator_count
        };
        (0..config.topology.region_count).filter(is_large).filter_map(find_limit).min()
    }

    pub fn record_proposal(&mut self, proposal: &VerifiedProposal) {
        let view = proposal.header.get_view();
        if self.proposed.front().is_none_or(|latest| latest.0 < view) {
            self.proposed.truncate(PROPOSAL_COUNT - 1);
            self.proposed.push_front((view, proposal.region_limit));
            let mut limits = Vec::from_iter(self.proposed.iter().filter_map(|(_, limit)| *limit));
            limits.sort_unstable();
            self.median = limits.get(PROPOSAL_COUNT / 2).copied();
        }
    }
}
