//! Decides which transactions of clients to accept: as many as the next blocks will take from this validator.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use super::usage::Usage;
use crate::{
    config::Config,
    message::Message,
    overlay::{context::Context, outbox::Outbox},
};

/// Under overload, an accepted transaction waits for about this many blocks, or for [`BACKLOG_US`] if that is longer.
const BACKLOG_BLOCK_COUNT: u64 = 8;
const BACKLOG_US: u64 = 4_000_000;
/// The equal parts of k successive clients add up to ln(k) windows, so the exemption is for this fraction of one.
const LIGHT_CLIENT_DIVISOR: usize = 8;

/// The encoded bytes of the accepted transactions that are not final.
pub struct Backlog {
    pub total_bytes: usize,
    /// Those of the submitting client.
    pub client_bytes: usize,
    pub client_count: usize,
    /// Those of the client that has the most.
    pub heaviest_bytes: usize,
}

impl Backlog {
    /// Beyond `window`, a client is served below its equal part of it, up to a second bound. Heavy clients can keep the
    /// backlog at that bound, so one that stays far below its part is exempt.
    pub fn has_room(&self, size: usize, window: usize) -> bool {
        let equal_bytes = window / (self.client_count + usize::from(self.client_bytes == 0));
        let is_within_bound = self.total_bytes < window
            || self.total_bytes + size <= window * 5 / 4
            || self.total_bytes == self.heaviest_bytes;
        self.total_bytes == 0
            || self.total_bytes + size <= window
            || (self.client_bytes < equal_bytes && is_within_bound)
            || self.client_bytes + size <= equal_bytes / LIGHT_CLIENT_DIVISOR
    }
}

/// The claims of this shard's validators to the unused space of the blocks. Until the next block, only they tell a
/// burst at one validator from one at all.
#[derive(Default)]
pub struct Claims {
    /// The monotonic time at which each other member's claim ends.
    ends_at_us: BTreeMap<ValidatorIndex, u64>,
    pub is_own_due: bool,
    own_renewal_at_us: u64,
}

/// By then the blocks show what a validator has accepted.
fn get_claim_lifetime_us(context: &Context) -> u64 {
    context.timeouts.inclusion_us
}

impl Claims {
    pub fn record_claim(&mut self, sender: ValidatorIndex, context: &Context) {
        if context.config.is_shard_member(sender) {
            self.ends_at_us.insert(sender, context.get_deadline_us(get_claim_lifetime_us(context)));
        }
    }

    pub fn make_own_claim(&mut self, context: &Context) {
        self.is_own_due |= self.own_renewal_at_us <= context.now.monotonic_us;
    }

    pub fn send_own_claim(&mut self, context: &Context, outbox: &mut Outbox) {
        if std::mem::take(&mut self.is_own_due) {
            self.own_renewal_at_us = context.get_deadline_us(get_claim_lifetime_us(context) / 2);
            let members = context.config.get_shard_members().iter().copied();
            outbox.send(members.filter(|&member| member != context.config.index), Message::SpaceClaim);
        }
    }

    /// With this validator. If half of the shard claims, which faulty members rarely can alone, so do the other shards.
    pub fn estimate_claimant_count(&self, context: &Context) -> usize {
        let peer_count =
            self.ends_at_us.values().filter(|&&end_us| context.now.monotonic_us < end_us).count();
        let shard_size = context.config.get_shard_members().len();
        let represented_count =
            if 2 * peer_count >= shard_size { context.config.validator_count } else { shard_size };
        (1 + peer_count) * represented_count / shard_size
    }
}

/// The backlog up to which a transaction is accepted.
pub struct Window {
    pub total_bytes: usize,
    /// The part that needs no claim to unused space.
    pub unclaimed_bytes: usize,
}

/// For a transaction that expires after `lifetime_us`, if a full block has `limit` bytes and the latest ones have up to
/// `used_bytes`. Several claimants count on blocks of `shared_limit` bytes. No block ever exceeds `max_bytes`.
pub fn compute_window(
    usage: &Usage,
    ([limit, shared_limit, max_bytes], used_bytes): ([usize; 3], usize),
    lifetime_us: u64,
    (config, claimant_count): (&Config, usize),
) -> Window {
    let period_us = usage.get_period_us();
    let horizon_us = (lifetime_us * 2 / 3).min((BACKLOG_BLOCK_COUNT * period_us).max(BACKLOG_US));
    let scale_to_horizon =
        |block_bytes: usize| (block_bytes as u64 * horizon_us.max(period_us) / period_us) as usize;
    // The validators' estimates of `limit` differ.
    let unused_bytes = (limit.saturating_sub(used_bytes * 3 / 2) / 2).max(usage.scale_idle_part(limit));
    let claimed_bytes =
        unused_bytes.min(if claimant_count > 1 { shared_limit * 5 / 4 / claimant_count } else { limit });
    let own_bytes = usage.scale_local_part(shared_limit).max(shared_limit / config.validator_count);
    // Claims do not leave a shard, so all shards may accept a burst at once, and again until a block shows it.
    let block_count = (lifetime_us / 2 / period_us).max(1) as usize;
    let max_claimed_bytes = max_bytes * block_count / config.topology.shards.len();
    Window {
        total_bytes: scale_to_horizon(own_bytes).max(scale_to_horizon(claimed_bytes).min(max_claimed_bytes)),
        unclaimed_bytes: scale_to_horizon(own_bytes),
    }
}

/// The bytes that a forwarder offers to one proposer: a quarter more than its part of a full block of `limit` bytes.
/// All forwarders send to one link, so they share the unused space like the validators that claim it.
pub fn compute_quota(usage: &Usage, limit: usize, claimant_count: usize, config: &Config) -> usize {
    let forwarder_count = (config.validator_count * config.topology.get_combiner_count())
        .div_ceil(config.get_shard_members().len());
    let used_bytes = usage.get_peak_bytes(|block| block.body_bytes);
    let own_bytes =
        limit * usage.get_peak_bytes(|block| block.offered_bytes) / used_bytes.max(limit * 2 / 3).max(1);
    let rival_count = (forwarder_count * claimant_count / config.validator_count).max(1);
    let unused_bytes = limit.saturating_sub(used_bytes * 3 / 2);
    (own_bytes + unused_bytes / rival_count).max(limit / forwarder_count).max(1) * 5 / 4
}
