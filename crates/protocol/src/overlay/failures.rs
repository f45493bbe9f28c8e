//! The one failure state: why this validator avoids a peer. It is local, and nobody is excluded for good.

use std::collections::BTreeMap;

use tiercert_types::{Bitmap, ValidatorIndex, development::Statistics};

use crate::{config::Config, timeouts::FAILURE_US, topology::Topology};

/// In the order in which failed peers are still used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// It did not do in time what other holders of its role did.
    Late,
    /// A certificate did not return through it. This ends if that certificate was only slow.
    Withholding,
    /// It passed on invalid data. Its input is verified before any use.
    Invalid,
    /// A certificate that followed a timeout lacks it, although its shard signed. Any message or vote ends this.
    Absent,
    /// It did not answer a probe that others answered. Any message from it ends this.
    Silent,
    /// The transport cannot connect to it.
    Unreachable,
}

pub struct Failures {
    own_index: ValidatorIndex,
    now_us: u64,
    /// Differs between validators, so that they do not all try a failed peer again in the same view.
    pub duration_us: u64,
    unreachable: Bitmap,
    absent: Bitmap,
    absence_expiry_us: u64,
    /// The expiry of every other failure.
    expiries_us: BTreeMap<(ValidatorIndex, Failure), u64>,
    invalid_input_counts: BTreeMap<u32, u64>,
    revision: u64,
}

impl Failures {
    pub fn new(config: &Config) -> Self {
        Self {
            own_index: config.index,
            now_us: 0,
            duration_us: FAILURE_US + FAILURE_US * u64::from(config.index.0) / config.validator_count as u64,
            unreachable: Bitmap::new(config.validator_count),
            absent: Bitmap::new(config.validator_count),
            absence_expiry_us: 0,
            expiries_us: BTreeMap::new(),
            invalid_input_counts: BTreeMap::new(),
            revision: 0,
        }
    }

    pub(super) fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    /// Grows whenever a failure begins, or ends before its expiry.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn set_reachable(&mut self, peer: ValidatorIndex, is_reachable: bool) {
        self.revision += u64::from(is_reachable == self.is_unreachable(peer));
        if is_reachable {
            self.revision += u64::from(self.absent.contains(peer));
            self.absent.remove(peer);
            self.unreachable.remove(peer);
            self.remove(peer, Failure::Silent);
        } else {
            self.unreachable.insert(peer);
        }
    }

    /// Takes the t or more `signers` of a certificate. It lists only the fastest shards, but if it `follows_timeout`,
    /// all running members of those had time to vote. So one certificate reveals a mass failure in all regions.
    pub fn observe_signers(&mut self, signers: &Bitmap, follows_timeout: bool, topology: &Topology) {
        let mut absent = self.absent.clone();
        if self.now_us >= self.absence_expiry_us {
            absent = Bitmap::new(topology.validator_count);
        }
        if follows_timeout {
            let shards = topology.shards.iter().map(|shard| &shard.members);
            let present = shards.filter(|members| members.iter().any(|&member| signers.contains(member)));
            present.flatten().for_each(|&member| absent.insert(member));
            self.absence_expiry_us = self.now_us + self.duration_us;
        }
        absent.subtract(signers);
        absent.remove(self.own_index);
        self.revision += u64::from(absent != self.absent);
        self.absent = absent;
    }

    pub fn get_absent(&self) -> &Bitmap {
        &self.absent
    }

    pub fn insert(&mut self, peer: ValidatorIndex, failure: Failure, duration_us: u64) {
        if peer != self.own_index {
            self.revision += u64::from(!self.contains(peer, failure));
            let expiry_us = self.expiries_us.entry((peer, failure)).or_default();
            *expiry_us = (self.now_us + duration_us).max(*expiry_us);
        }
    }

    pub fn remove(&mut self, peer: ValidatorIndex, failure: Failure) {
        self.revision += u64::from(self.expiries_us.remove(&(peer, failure)).is_some());
    }

    pub fn contains(&self, peer: ValidatorIndex, failure: Failure) -> bool {
        self.expiries_us.get(&(peer, failure)).is_some_and(|&expiry_us| expiry_us > self.now_us)
    }

    /// Returns the most severe failure of `peer`.
    pub fn get_failure(&self, peer: ValidatorIndex) -> Option<Failure> {
        if self.is_unreachable(peer) {
            return Some(Failure::Unreachable);
        }
        let mut failures = self.expiries_us.range((peer, Failure::Late)..(peer, Failure::Unreachable));
        let failure =
            failures.rfind(|(_, expiry_us)| **expiry_us > self.now_us).map(|((_, failure), _)| *failure);
        failure.max(self.absent.contains(peer).then_some(Failure::Absent))
    }

    /// Whether `peer` is used only as a last resort.
    pub fn is_avoided(&self, peer: ValidatorIndex) -> bool {
        self.get_failure(peer).is_some()
    }

    pub fn is_suspected(&self, peer: ValidatorIndex) -> bool {
        self.contains(peer, Failure::Invalid)
    }

    /// Whether `peer` is silent or unreachable.
    pub fn is_down(&self, peer: ValidatorIndex) -> bool {
        self.get_failure(peer) >= Some(Failure::Silent)
    }

    pub fn is_unreachable(&self, peer: ValidatorIndex) -> bool {
        self.unreachable.contains(peer)
    }

    pub fn count_invalid_input(&mut self, peer: ValidatorIndex) {
        *self.invalid_input_counts.entry(peer.0).or_default() += 1;
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.invalid_input_counts = self.invalid_input_counts.clone();
        statistics.blamed = self.invalid_input_counts.keys().copied().collect();
    }
}
