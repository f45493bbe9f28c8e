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
/// A longer wait needs this lifetime for each [`BACKLOG_US`]. The ratio is nearly 4, since the predicted limit may be twice
/// the true one, and only half of a full block goes to the transactions that expire first.
const BACKLOG_LIFETIME_US: u64 = 15_000_000;
/// Until blocks have measured a burst, their predicted rate counts for this fraction of the lifetime.
const PREDICTED_LIFETIME_DIVISOR: u64 = 10;
/// Whatever the lifetime is, the second bound spans at most this percentage of the window's time at the measured rate, and
/// the next one at the predicted rate. Other validators can take most of the blocks at any moment.
const MAX_MEASURED_PERCENT: u64 = 200;
const MAX_PREDICTED_PERCENT: u64 = 150;
/// The reserve for light clients is this fraction of the window.
const RESERVE_DIVISOR: usize = 8;

/// The encoded bytes of the accepted transactions that are not final.
pub struct Backlog {
    pub total_bytes: usize,
    /// Those of the submitting client.
    pub client_bytes: usize,
    pub client_count: usize,
    /// Those that were accepted as [`Room::Reserve`].
    pub reserve_bytes: usize,
}

/// The part of the backlog that takes a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Regular,
    /// It has its own account, so light clients are served even after the estimates have fallen below the backlog.
    Reserve,
}

impl Backlog {
    /// Invariant, for any number of clients: an admission leaves the backlog within `window.drained_bytes`, or within
    /// `window.total_bytes` and one transaction, or else leaves the reserve within its limit.
    pub fn find_room(&self, size: usize, window: &Window) -> Option<Room> {
        let client_count = self.client_count + usize::from(self.client_bytes == 0);
        let is_below_equal_part = self.client_bytes * client_count < window.total_bytes;
        // Small transactions never leave room for a large one within the window.
        let extended_bytes = window.drained_bytes.max(window.total_bytes + size - 1);
        let max_bytes = if is_below_equal_part { extended_bytes } else { window.total_bytes };
        if self.total_bytes == 0 || self.total_bytes + size <= max_bytes {
            return Some(Room::Regular);
        }
        let reserve_bytes = (self.reserve_bytes + size).max((self.client_bytes + size) * client_count);
        (reserve_bytes <= window.total_bytes / RESERVE_DIVISOR).then_some(Room::Reserve)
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
        self.estimate_claimant_count_among(context.config.validator_count, context)
    }

    /// Likewise among `validator_count` validators that include this shard.
    pub fn estimate_claimant_count_among(&self, validator_count: usize, context: &Context) -> usize {
        let peer_count =
            self.ends_at_us.values().filter(|&&end_us| context.now.monotonic_us < end_us).count();
        let shard_size = context.config.get_shard_members().len();
        let represented_count = if 2 * peer_count >= shard_size { validator_count } else { shard_size };
        (1 + peer_count) * represented_count / shard_size
    }
}

/// The backlog up to which a transaction is accepted.
pub struct Window {
    pub total_bytes: usize,
    /// The part that needs no claim to unused space.
    pub unclaimed_bytes: usize,
    /// What the blocks take from this validator in half of the lifetime, at their measured rate, or in a tenth of it
    /// at the predicted one, up to [`MAX_MEASURED_PERCENT`] and [`MAX_PREDICTED_PERCENT`].
    pub drained_bytes: usize,
}

/// For a transaction of `size` bytes that expires after `lifetime_us`, if a full block has `limit` bytes and the latest ones have up to
/// `used_bytes`. Several claimants count on blocks of `shared_limit` bytes. Both are predictions from `measured_limit`.
/// No block ever exceeds `max_bytes`.
pub fn compute_window(
    usage: &Usage,
    ([limit, shared_limit, measured_limit, max_bytes], used_bytes): ([usize; 4], usize),
    (size, lifetime_us): (usize, u64),
    (context, claimant_count): (&Context, usize),
) -> Window {
    let (config, period_us) = (&context.config, usage.get_period_us());
    // Without any backlog a transaction is pending for up to `inclusion_us`, so a shorter horizon costs throughput.
    let max_horizon_us = (lifetime_us * BACKLOG_US / BACKLOG_LIFETIME_US)
        .max(context.timeouts.inclusion_us.min(lifetime_us * 2 / 5))
        .max(BACKLOG_US.min(lifetime_us * 2 / 3));
    // Where every view overruns its slot, the wait for the next block and its round both grow, and neither is backlog.
    let overrun_us = 2 * (period_us - context.timeouts.block_interval_us);
    let max_horizon_us = max_horizon_us.max((max_horizon_us + overrun_us).min(lifetime_us * 2 / 5));
    let horizon_us = max_horizon_us.min((BACKLOG_BLOCK_COUNT * period_us).max(BACKLOG_US));
    // At long intervals, a limit above the measured one counts only for the first blocks.
    let predicted_us = context.timeouts.inclusion_us.max(BACKLOG_US).min(horizon_us);
    let [limit, shared_limit] = [limit, shared_limit].map(|limit| {
        ((limit as u64 * predicted_us.max(1) / horizon_us.max(1)) as usize).max(measured_limit.min(limit))
    });
    let scale_to_horizon =
        |block_bytes: usize| block_bytes.max((block_bytes as u64 * horizon_us / period_us) as usize);
    // The validators' estimates of `limit` differ.
    let unused_bytes = (limit.saturating_sub(used_bytes * 3 / 2) / 2).max(usage.scale_idle_part(limit));
    let claimed_bytes =
        unused_bytes.min(if claimant_count > 1 { shared_limit * 5 / 4 / claimant_count } else { limit });
    let own_bytes = usage.scale_local_part(shared_limit).max(shared_limit / config.validator_count);
    // Claims do not leave a shard, so all shards may accept a burst at once, and again until a block shows it.
    let block_count = (lifetime_us / 2 / period_us).max(1) as usize;
    let max_claimed_bytes = max_bytes * block_count / config.topology.shards.len();
    let total_bytes = scale_to_horizon(own_bytes).max(scale_to_horizon(claimed_bytes).min(max_claimed_bytes));
    let predicted_bytes = (total_bytes as u64 * (lifetime_us / PREDICTED_LIFETIME_DIVISOR)
        / horizon_us.max(period_us))
    .min(total_bytes as u64 * MAX_PREDICTED_PERCENT / 100);
    let measured_bytes = usage
        .predict_local_bytes(lifetime_us / 2, size)
        .min(usage.predict_local_bytes(horizon_us * MAX_MEASURED_PERCENT / 100, 0));
    Window {
        total_bytes,
        unclaimed_bytes: scale_to_horizon(own_bytes),
        drained_bytes: measured_bytes.max(predicted_bytes as usize),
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

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Window = Window { total_bytes: 80_000, unclaimed_bytes: 0, drained_bytes: 200_000 };

    #[test]
    fn no_number_of_clients_exceeds_the_drained_bytes_and_the_reserve() {
        let mut backlog = Backlog { total_bytes: 0, client_bytes: 0, client_count: 0, reserve_bytes: 0 };
        for _ in 0..100_000 {
            while let Some(room) = backlog.find_room(10, &WINDOW) {
                backlog.client_count += usize::from(backlog.client_bytes == 0);
                backlog.client_bytes += 10;
                backlog.total_bytes += 10;
                backlog.reserve_bytes += if room == Room::Reserve { 10 } else { 0 };
            }
            backlog.client_bytes = 0;
        }
        assert_eq!((backlog.total_bytes, backlog.reserve_bytes), (210_000, 10_000));
    }

    #[test]
    fn one_transaction_of_an_idle_client_may_cross_the_window() {
        let rooms = [79_999, 80_000].map(|total_bytes| {
            let backlog = Backlog { total_bytes, client_bytes: 0, client_count: 80, reserve_bytes: 0 };
            backlog.find_room(65_000, &Window { drained_bytes: 0, ..WINDOW })
        });
        assert_eq!(rooms, [Some(Room::Regular), None]);
    }

    #[test]
    fn light_client_is_served_after_the_estimates_have_fallen() {
        let backlog =
            Backlog { total_bytes: 900_000, client_bytes: 500, client_count: 10, reserve_bytes: 500 };
        assert_eq!([500, 501].map(|size| backlog.find_room(size, &WINDOW)), [Some(Room::Reserve), None]);
    }
}
