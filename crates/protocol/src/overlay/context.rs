//! What every part of a validator reads: the time, the timeouts, the roles, and which peers have failed.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use tiercert_types::{Bitmap, Certificate, Statement, ValidatorIndex, View};

use super::{
    backoff::{Backoff, RetryKind},
    delays::RegionDelays,
    failures::Failures,
    roles::{RoleCache, Roles},
};
use crate::{
    config::Config,
    schedule::Metadata,
    time::{Time, Timers},
    timeouts::Timeouts,
};

/// The fallback collectors and coordinators that serve at one time.
pub const COLLECTOR_COUNT: usize = 2;

pub struct Context {
    pub config: Arc<Config>,
    pub now: Time,
    pub timeouts: Timeouts,
    pub failures: Failures,
    pub delays: RegionDelays,
    roles: RoleCache,
    seed: u64,
    repeat_before_us: u64,
}

impl Context {
    pub fn new(config: Arc<Config>, seed: u64) -> Self {
        Self {
            now: Time::default(),
            timeouts: Timeouts::new(&config),
            failures: Failures::new(config.validator_count),
            delays: RegionDelays::new(config.region, config.topology.region_count),
            roles: RoleCache::new(config.topology.clone()),
            seed,
            repeat_before_us: 0,
            config,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.failures.set_time(now.monotonic_us);
    }

    /// Returns the monotonic time `delay_us` from now.
    pub fn get_deadline_us(&self, delay_us: u64) -> u64 {
        self.now.monotonic_us + delay_us
    }

    pub fn poll_retry(&self, retry: &mut Backoff, kind: RetryKind, timers: &mut Timers) -> Option<u32> {
        let timeouts = &self.timeouts;
        let (timeout_us, is_growing) = match kind {
            RetryKind::Vote | RetryKind::Report => (timeouts.hedge_us, false),
            RetryKind::Share => (timeouts.hedge_us, true),
            RetryKind::Pull => (timeouts.pull_us, true),
            RetryKind::Transaction => (timeouts.get_transaction_us(), true),
        };
        retry.repeat_if_before(self.repeat_before_us);
        let attempt = retry.poll(timeout_us, timers)?;
        if !is_growing {
            retry.reschedule(timers.start(timeout_us));
        }
        Some(attempt)
    }

    pub fn get_roles(&self, view: View) -> Arc<Roles> {
        self.roles.get(view)
    }

    pub fn get_current_roles(&self) -> Arc<Roles> {
        self.roles.get_current()
    }

    /// The roles of `view` once they are drawn from `report` without the silent validators, if many are then replaced.
    pub fn predict_roles(&self, view: View, report: &Bitmap) -> Option<Arc<Roles>> {
        let running = report.iter_validators().filter(|&validator| !self.failures.is_silent(validator));
        let (active, validator_count) = (&self.roles.get(view).active, self.config.validator_count);
        let running = Bitmap::from_indices(validator_count, running);
        (running.count() + validator_count / 16 < active.count()).then(|| self.roles.draw(view, &running))
    }

    /// Makes `view` the current view, with the roles of the `latest` prepared block.
    pub fn update_roles(&mut self, view: View, latest: &Metadata) {
        self.roles.update(view, latest.get_active());
    }

    /// Notes a new certificate. `is_hedged` tells whether this validator had to repeat its vote.
    pub fn observe_certificate(&mut self, certificate: &Certificate, is_hedged: bool) {
        if matches!(certificate.statement, Statement::Store { .. }) {
            return;
        }
        let (now_us, roles, detector) =
            (self.now.monotonic_us, self.roles.get_current(), &mut self.failures.detector);
        if is_hedged && !self.timeouts.is_stretched() {
            detector.observe_hedge(now_us);
        }
        if detector.observe_certificate(certificate, (&roles.active, &self.config.topology), now_us) {
            self.repeat_before_us = now_us;
        }
    }

    /// Whether a vote or share of `validator` is worth a short wait.
    pub fn is_expected(&self, validator: ValidatorIndex, roles: &Roles) -> bool {
        roles.active.contains(validator) && !self.failures.is_silent(validator)
    }

    /// Notes the time from a vote to its certificate on the primary path.
    pub fn observe_latency(&mut self, latency_us: u64) {
        self.timeouts.observe_latency(latency_us);
    }

    fn prefers_signers(&self) -> bool {
        self.failures.detector.prefers_signers(self.now.monotonic_us)
    }

    /// Whether so few validators are active that a rejected vote or share may be needed.
    pub fn has_thin_margin(&self) -> bool {
        let spare_count = self.get_current_roles().active.count().saturating_sub(self.config.threshold);
        spare_count < 3 + self.config.validator_count / 10
    }

    /// Returns a generator that depends only on the time and on `salt`.
    pub fn create_rng(&self, salt: u32) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.seed ^ self.now.monotonic_us ^ u64::from(salt) << 48)
    }

    /// Returns the first `count` `candidates`, cyclically from `start`. Unreachable and suspected ones come last.
    pub fn select(&self, candidates: &[ValidatorIndex], start: usize, count: usize) -> Vec<ValidatorIndex> {
        self.select_for_attempt(candidates, start, count, 0)
    }

    /// As [`Context::select`], and adds the avoided ones that it passes over, on which other validators may rely.
    pub fn select_with_avoided(
        &self,
        candidates: &[ValidatorIndex],
        start: usize,
        count: usize,
    ) -> Vec<ValidatorIndex> {
        let regular = candidates.iter().copied().cycle().skip(start).take(count);
        self.select(candidates, start, count).into_iter().chain(regular).collect()
    }

    /// Odd hedges prefer recent signers. Even ones never do, since a signer may withhold.
    pub fn select_for_attempt(
        &self,
        candidates: &[ValidatorIndex],
        start: usize,
        count: usize,
        attempt: u32,
    ) -> Vec<ValidatorIndex> {
        let prefers_signers = attempt % 2 == 1 || (attempt == 0 && self.prefers_signers());
        let mut peers = candidates.to_vec();
        peers.rotate_left(start % candidates.len());
        peers.sort_by_key(|&peer| {
            (
                self.failures.is_avoided(peer),
                prefers_signers && !self.failures.detector.is_latest_signer(peer),
            )
        });
        peers.truncate(count);
        peers
    }

    /// The aggregators of all regions, remote ones first. A hedge includes the standby ones.
    pub fn select_aggregators(&self, roles: &Roles, is_hedge: bool) -> Vec<ValidatorIndex> {
        let regions =
            (1..=roles.regions.len()).map(|offset| (self.config.region + offset) % roles.regions.len());
        let aggregators = regions.map(|region| &roles.regions[region].aggregators);
        aggregators
            .flat_map(|all| {
                if is_hedge {
                    all.clone()
                } else {
                    self.select_with_avoided(all, 0, self.config.topology.redundancy)
                }
            })
            .collect()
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
        let (local, remote): (Vec<_>, Vec<_>) = signers
            .iter_validators()
            .filter(is_usable)
            .partition(|&peer| self.config.topology.get_region(peer) == self.config.region);
        if local.is_empty() { remote } else { local }.choose(&mut self.create_rng(0)).copied()
    }

    /// Widens with each `attempt`, from the shard's combiners over the aggregators to any validator.
    pub fn select_pull_peer(&self, attempt: u32) -> ValidatorIndex {
        let (roles, Config { index, shard, region, topology, .. }) =
            (self.get_current_roles(), &*self.config);
        let is_inner = roles.is_combiner(*index) || roles.is_aggregator(*index);
        let mut candidates: Vec<_> = match attempt {
            0 if !is_inner => roles.iter_combiners(*shard).collect(),
            0 | 2 if is_inner => roles.iter_all_aggregators().collect(),
            1 | 3 => {
                let shards = (0..roles.shards.len())
                    .filter(|other| topology.shards[*other].region == *region && other != shard);
                let combiners = shards.flat_map(|shard| roles.iter_combiners(shard));
                combiners.chain(roles.iter_aggregators(*region)).collect()
            }
            _ if attempt.is_multiple_of(2) => self.config.get_shard_members().to_vec(),
            _ => Vec::new(),
        };
        candidates.retain(|peer| peer != index && !self.failures.is_avoided(*peer));
        let is_signer = |peer: &ValidatorIndex| self.failures.detector.is_latest_signer(*peer);
        if self.prefers_signers() && candidates.iter().any(is_signer) {
            candidates.retain(is_signer);
        }
        if candidates.is_empty() {
            let offset = self.create_rng(attempt).random_range(1..self.config.validator_count.max(2));
            return ValidatorIndex::from_usize((index.as_usize() + offset) % self.config.validator_count);
        }
        candidates[self.create_rng(attempt).random_range(0..candidates.len())]
    }
}
