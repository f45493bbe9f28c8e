//! What every part of a validator reads: the time, the timeouts, the roles, and which peers have failed.

use std::{cell::RefCell, sync::Arc};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use tiercert_types::{Bitmap, Hash, ValidatorIndex, View};

use super::{
    delays::RegionDelays,
    failures::{Failure, Failures},
    roles::{RoleCache, Roles},
    round_trip::ShortestRoundTrip,
};
use crate::{
    config::Config, nonce::NonceKey, nonce_relay::NonceRelay, schedule::Metadata,
    staleness::get_nonce_wait_us, time::Time, timeouts::Timeouts,
};

/// The fallback collectors and coordinators that serve at one time.
pub const COLLECTOR_COUNT: usize = 2;

pub struct Context {
    pub config: Arc<Config>,
    pub now: Time,
    /// By how much the wall clock is shown to be ahead of the cluster's time.
    pub clock_error_us: i64,
    /// Issues the nonces that show blocks to be recent.
    pub nonce_key: NonceKey,
    /// Every part issues nonces through a shared reference.
    pub nonce_relay: RefCell<NonceRelay>,
    pub timeouts: Timeouts,
    pub failures: Failures,
    pub delays: RegionDelays,
    pub shortest_round_trip: ShortestRoundTrip,
    /// When the last message came from any peer, and from one of this region.
    pub heard_at_us: u64,
    pub region_heard_at_us: u64,
    /// Likewise from one that shares this validator's host.
    host_heard_at_us: u64,
    /// The nearest peer that answers while this region does not.
    gateway: Option<ValidatorIndex>,
    roles: RoleCache,
    seed: u64,
}

impl Context {
    pub fn new(config: Arc<Config>, seed: u64) -> Self {
        Self {
            now: Time::default(),
            clock_error_us: 0,
            nonce_key: NonceKey(Hash::compute(&[b"tiercert/nonce-key", &seed.to_be_bytes()]).0),
            nonce_relay: RefCell::new(NonceRelay::new(get_nonce_wait_us(&config.parameters))),
            timeouts: Timeouts::new(&config),
            failures: Failures::new(&config),
            delays: RegionDelays::new(config.region, config.topology.region_count),
            shortest_round_trip: ShortestRoundTrip::default(),
            heard_at_us: 0,
            region_heard_at_us: 0,
            host_heard_at_us: 0,
            gateway: None,
            roles: RoleCache::new(config.topology.clone()),
            seed,
            config,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.failures.set_time(now.monotonic_us);
    }

    /// The time with a corrected wall clock. Peers can influence it, so no vote may depend on it.
    pub fn get_cluster_time(&self) -> Time {
        Time { wall_us: self.now.wall_us.saturating_sub_signed(self.clock_error_us), ..self.now }
    }

    /// Returns the monotonic time `delay_us` from now.
    pub fn get_deadline_us(&self, delay_us: u64) -> u64 {
        self.now.monotonic_us + delay_us
    }

    /// Returns a new nonce, joined with those of this validator's followers.
    pub fn issue_nonce(&self) -> Hash {
        let now_us = self.now.monotonic_us;
        self.nonce_relay.borrow_mut().join_nonces(self.nonce_key.issue_nonce(now_us), now_us)
    }

    pub fn get_roles(&self, view: View) -> Arc<Roles> {
        self.roles.get(view)
    }

    pub fn get_current_roles(&self) -> Arc<Roles> {
        self.roles.get_current()
    }

    /// Makes `view` the current view, with the roles of the `latest` prepared block.
    pub fn update_roles(&mut self, view: View, latest: &Metadata) {
        if view > self.roles.get_view() {
            self.timeouts.enter_view(self.now.monotonic_us);
        }
        self.roles.update(view, latest.get_active());
    }

    pub fn observe_message(&mut self, sender: ValidatorIndex) {
        if sender == self.config.index {
            return;
        }
        self.failures.set_reachable(sender, true);
        self.heard_at_us = self.now.monotonic_us;
        if self.config.is_region_member(sender) {
            (self.region_heard_at_us, self.gateway) = (self.heard_at_us, None);
        }
        if self.config.shares_host(sender) {
            self.host_heard_at_us = self.heard_at_us;
        }
    }

    /// Whether only other hosts have sent messages lately, although the relays of this one pass on every block.
    pub fn is_host_silent(&self) -> bool {
        self.host_heard_at_us + self.timeouts.staleness_us < self.heard_at_us
    }

    /// Takes a `peer` that has answered a probe while this region has not.
    pub fn offer_gateway(&mut self, peer: ValidatorIndex) {
        let is_remote = !self.config.is_region_member(peer);
        if is_remote && self.gateway.is_none_or(|gateway| self.failures.is_avoided(gateway)) {
            // It has not been asked for the proposal yet.
            (self.gateway, self.heard_at_us) = (Some(peer), self.region_heard_at_us);
        }
    }

    /// Whether only other regions can serve this validator.
    pub fn is_isolated(&self) -> bool {
        let candidates = &self.get_current_roles().regions[self.config.region].aggregators;
        self.gateway.is_some()
            || (*candidates != [self.config.index]
                && candidates.iter().all(|&peer| peer == self.config.index || self.failures.is_down(peer)))
    }

    /// The time between two pulls. No relay serves a validator behind a gateway, and the quorum may need its vote.
    pub fn get_pull_us(&self) -> u64 {
        if self.gateway.is_some() { self.timeouts.local_us } else { self.timeouts.pull_us }
    }

    /// Whether a vote or share of `validator` is worth a short wait.
    pub fn is_expected(&self, validator: ValidatorIndex, roles: &Roles) -> bool {
        roles.active.contains(validator) && self.failures.get_failure(validator) < Some(Failure::Absent)
    }

    /// Whether so few validators are active that a rejected vote or share may be needed.
    pub fn has_thin_margin(&self) -> bool {
        let mut voters = self.get_current_roles().active.clone();
        voters.subtract(self.failures.get_absent());
        let spare_count = voters.count().saturating_sub(self.config.threshold);
        spare_count < 3 + self.config.validator_count / 10
    }

    /// Returns a generator that depends only on the time and on `salt`.
    pub fn create_rng(&self, salt: u32) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.seed ^ self.now.monotonic_us ^ u64::from(salt) << 48)
    }

    /// Returns the first `count` `candidates`, cyclically from `start`. Failed ones come last.
    pub fn select(&self, candidates: &[ValidatorIndex], start: usize, count: usize) -> Vec<ValidatorIndex> {
        let mut peers = candidates.to_vec();
        peers.rotate_left(start % candidates.len());
        if peers.iter().take(count).any(|&peer| self.failures.is_avoided(peer)) {
            peers.sort_by_cached_key(|&peer| self.failures.get_failure(peer));
        }
        peers.truncate(count);
        peers
    }

    /// Returns `count` validators that rotate through the whole set with the wall clock.
    ///
    /// They keep what they receive, so senders whose clocks disagree still meet at each of them in the end.
    pub fn select_fallback_peers(&self, count: usize) -> Vec<ValidatorIndex> {
        let order = &self.config.topology.proposer_order;
        let start = (self.now.wall_us / self.timeouts.fallback_term_us) as usize % order.len();
        (0..count).map(|offset| order[(start + offset * order.len() / count) % order.len()]).collect()
    }

    /// Returns one of the `signers` of a certificate, of this region if possible. Unlike a neighbour, which may lack
    /// the block like its whole region, a correct signer holds it.
    pub fn select_signer(&self, signers: &Bitmap) -> Option<ValidatorIndex> {
        let is_usable =
            |peer: &ValidatorIndex| *peer != self.config.index && !self.failures.is_avoided(*peer);
        let (local, remote): (Vec<_>, Vec<_>) =
            signers.iter_validators().filter(is_usable).partition(|&peer| self.config.is_region_member(peer));
        if local.is_empty() { remote } else { local }.choose(&mut self.create_rng(0)).copied()
    }

    /// Widens with each `attempt`: from the candidates above this validator, to which it is connected, to any peer.
    pub fn select_pull_peer(&self, attempt: u32) -> ValidatorIndex {
        let (roles, Config { index, shard, region, .. }) = (self.get_current_roles(), &*self.config);
        let mut candidates: Vec<_> = match attempt {
            _ if self.gateway.is_some() && attempt % 4 < 3 => Vec::from_iter(self.gateway),
            0..3 if roles.get_aggregator_rank(*index).is_some() || self.is_isolated() => {
                roles.iter_all_aggregators().collect()
            }
            0..3 if roles.is_combiner(*index) => roles.regions[*region].aggregators.clone(),
            0 => roles.iter_combiners(*shard).collect(),
            3 => self.config.topology.regions[*region].clone(),
            _ if attempt < 3 || attempt.is_multiple_of(2) => self.config.get_shard_members().to_vec(),
            _ => Vec::new(),
        };
        candidates.retain(|peer| peer != index && !self.failures.is_avoided(*peer));
        let (mut rng, validator_count) = (self.create_rng(attempt), self.config.validator_count);
        candidates.choose(&mut rng).copied().unwrap_or_else(|| {
            let offset = rng.random_range(1..validator_count.max(2));
            ValidatorIndex::from_usize((index.as_usize() + offset) % validator_count)
        })
    }
}
