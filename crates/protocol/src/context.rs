//! What every part of the validator needs: identity, time, roles and the output queue.

use std::{collections::VecDeque, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_types::{
    Bitmap, Genesis, Record, Slot, Statement, ValidatorIndex,
    development::{CombineMode, Statistics},
};

use crate::{
    Message, Output, Setup, SyncId, Time,
    faults::FaultInjector,
    overlay::{roles::RoleCache, standby::Standby, topology::Topology},
    presigning::Presigning,
    reputation::{LIE_SUSPICION_US, Reputation},
    timeouts::{FALLBACK_TERM_US, Timeouts},
};

pub struct Context {
    pub genesis: Arc<Genesis>,
    pub topology: Arc<Topology>,
    pub index: ValidatorIndex,
    pub scheme: Arc<dyn Scheme>,
    pub timeouts: Timeouts,
    pub now: Time,
    pub roles: RoleCache,
    pub unreachable: Bitmap,
    pub presigning: Presigning,
    /// The signers of the latest certificate of t votes.
    pub recent_signers: Bitmap,
    pub reputation: Reputation,
    pub standby: Standby,
    pub statistics: Statistics,
    pub injector: FaultInjector,
    pub rng: ChaCha8Rng,
    pub outputs: VecDeque<Output>,
    /// Messages that the validator sent to itself in another role.
    pub loopback: VecDeque<Message>,
    pub deadline_us: u64,
    requested_sync: SyncId,
    pub completed_sync: SyncId,
}

impl Context {
    pub fn new(setup: &Setup, now: Time) -> Self {
        let topology = Arc::new(Topology::new(&setup.genesis));
        let mut rng = ChaCha8Rng::seed_from_u64(setup.seed);
        Self {
            genesis: setup.genesis.clone(),
            index: setup.index,
            scheme: setup.scheme.clone(),
            timeouts: Timeouts::new(&setup.genesis),
            now,
            roles: RoleCache::new(topology.clone()),
            unreachable: Bitmap::new(topology.validator_count),
            recent_signers: Bitmap::new(topology.validator_count),
            topology,
            presigning: Presigning::default(),
            reputation: Reputation::default(),
            standby: Standby::default(),
            statistics: Statistics::default(),
            injector: FaultInjector::new(rng.random()),
            rng,
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            deadline_us: now.monotonic_us,
            requested_sync: 0,
            completed_sync: 0,
        }
    }

    /// Whether `deadline_us` has passed. If not, the driver is asked to advance the validator by then.
    pub fn is_due(&mut self, deadline_us: u64) -> bool {
        let is_due = deadline_us <= self.now.monotonic_us;
        if !is_due {
            self.deadline_us = self.deadline_us.min(deadline_us);
        }
        is_due
    }

    /// Returns the monotonic time `delay_us` from now, and asks to be advanced by then.
    pub fn start_timer(&mut self, delay_us: u64) -> u64 {
        let deadline_us = self.now.monotonic_us + delay_us;
        self.deadline_us = self.deadline_us.min(deadline_us);
        deadline_us
    }

    /// Returns the monotonic time at which the wall clock shows the time of `slot`, or 0 if that is earlier.
    pub fn get_slot_deadline_us(&self, slot: Slot) -> u64 {
        let slot_time_us = self.genesis.get_slot_time_ms(slot).saturating_mul(1000).min(u64::MAX / 2);
        (self.now.monotonic_us + slot_time_us).saturating_sub(self.now.wall_us)
    }

    pub fn send(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: Message) {
        let Some(message) = self.injector.apply(self.index, &*self.scheme, &mut self.statistics, message)
        else {
            return;
        };
        let mut seen = Bitmap::new(self.topology.validator_count);
        let mut peers = Vec::new();
        for recipient in recipients {
            if !seen.contains(recipient) && recipient != self.index {
                peers.push(recipient);
            }
            seen.insert(recipient);
        }
        if seen.contains(self.index) {
            self.loopback.push_back(message.clone());
        }
        if !peers.is_empty() {
            self.outputs.push_back(Output::Send { recipients: peers, message });
        }
    }

    pub fn append(&mut self, record: Record) {
        self.outputs.push_back(Output::Append(record));
    }

    pub fn request_sync(&mut self) -> SyncId {
        self.requested_sync += 1;
        self.outputs.push_back(Output::Sync(self.requested_sync));
        self.requested_sync
    }

    /// Records that `peer` sent an invalid vote or share of its own.
    pub fn blame_signer(&mut self, peer: ValidatorIndex) {
        self.reputation.failures.try_acquire(peer, self.now.monotonic_us);
        if let Err(position) = self.statistics.blamed.binary_search(&peer.0) {
            self.statistics.blamed.insert(position, peer.0);
        }
    }

    /// Records that `peer` passed on something invalid that a correct validator would have verified.
    pub fn blame_relay(&mut self, peer: ValidatorIndex) {
        self.blame_signer(peer);
        self.reputation.suspect(peer, self.now.monotonic_us + LIE_SUSPICION_US);
    }

    pub fn is_suspected(&self, peer: ValidatorIndex) -> bool {
        self.reputation.is_suspected(peer, self.now.monotonic_us)
    }

    /// Whether `peer` is used only as a last resort.
    pub fn is_avoided(&self, peer: ValidatorIndex) -> bool {
        self.unreachable.contains(peer) || self.is_suspected(peer)
    }

    /// Whether an expensive request of `peer` is within its rate limit.
    pub fn admit_request(&mut self, peer: ValidatorIndex) -> bool {
        self.reputation.requests.try_acquire(peer, self.now.monotonic_us)
    }

    /// Returns the first `count` `candidates`, cyclically from `start`. Unreachable and suspected ones come last.
    pub fn select(&self, candidates: &[ValidatorIndex], start: usize, count: usize) -> Vec<ValidatorIndex> {
        self.select_for_attempt(candidates, start, count, 0)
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
            (self.is_avoided(peer), prefers_signers && !self.recent_signers.contains(peer))
        });
        peers.truncate(count);
        peers
    }

    /// Returns `count` validators that rotate through the whole set with the wall clock.
    ///
    /// They keep what they receive, so senders whose clocks disagree still meet at each of them in the end.
    pub fn get_fallback_peers(&self, count: usize) -> Vec<ValidatorIndex> {
        let order = &self.topology.proposer_order;
        let start = (self.now.wall_us / FALLBACK_TERM_US) as usize % order.len();
        (0..count).map(|offset| order[(start + offset * order.len() / count) % order.len()]).collect()
    }

    /// Blames `signer` for an invalid vote or share, and requests it again if few validators are active.
    ///
    /// The requests end with the failure limit, which loopback messages are otherwise exempt from.
    pub fn reject_vote(&mut self, signer: ValidatorIndex, statement: Statement, is_share: bool) {
        self.blame_signer(signer);
        let spare_count = self.roles.get_current().active.count().saturating_sub(self.genesis.threshold);
        if spare_count < 3 + self.topology.validator_count / 10
            && !self.reputation.failures.is_exhausted(signer, self.now.monotonic_us)
        {
            self.send([signer], Message::ResendRequest { statement, is_share });
        }
    }

    pub fn is_serial_baseline(&self) -> bool {
        self.genesis.parameters.combine_mode == CombineMode::Serial
    }

    pub fn get_shard(&self) -> usize {
        self.topology.get_shard(self.index)
    }

    pub fn get_region(&self) -> usize {
        self.topology.get_region(self.index)
    }
}
