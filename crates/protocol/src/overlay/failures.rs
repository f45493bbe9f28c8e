//! What is known of each peer, and limits on the work that it can cause. Nobody is excluded for good.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{Bitmap, ValidatorIndex, development::Statistics};

use super::detector::FailureDetector;

/// How long a peer that sent invalid input in a role is used only as a last resort.
const FAULT_SUSPICION_US: u64 = 120_000_000;
/// Likewise for a peer that was late or relayed invalid votes, which a correct one can do.
const BRIEF_SUSPICION_US: u64 = 4_000_000;
/// How long after many validators failed the roles have changed, and their new holders are connected.
const FAILOVER_US: u64 = 5_000_000;
/// The least time between two failovers, since faulty peers can disconnect at will.
const FAILOVER_INTERVAL_US: u64 = 30_000_000;
/// This many peers that become unreachable within [`FAILOVER_US`] are many.
const MASS_DISCONNECTION_COUNT: usize = 3;

#[derive(Default)]
struct Peer {
    suspected_until_us: u64,
    late_until_us: u64,
    /// For how long it was last avoided as late.
    lateness_us: u64,
    invalid_input_count: u64,
}

pub struct Failures {
    now_us: u64,
    unreachable: Bitmap,
    /// When the last peers became unreachable, the latest first.
    disconnection_times_us: VecDeque<u64>,
    failover_at_us: Option<u64>,
    pub(super) detector: FailureDetector,
    /// Only the peers that have failed or made a request.
    peers: BTreeMap<ValidatorIndex, Peer>,
}

impl Failures {
    pub fn new(validator_count: usize) -> Self {
        Self {
            now_us: 0,
            unreachable: Bitmap::new(validator_count),
            disconnection_times_us: VecDeque::new(),
            failover_at_us: None,
            detector: FailureDetector::new(validator_count),
            peers: BTreeMap::new(),
        }
    }

    pub(super) fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
    }

    pub fn set_reachable(&mut self, peer: ValidatorIndex, is_reachable: bool) {
        if !is_reachable && !self.is_unreachable(peer) {
            let times_us = &mut self.disconnection_times_us;
            times_us.truncate(MASS_DISCONNECTION_COUNT - 1);
            times_us.push_front(self.now_us);
            if times_us
                .get(MASS_DISCONNECTION_COUNT - 1)
                .is_some_and(|time_us| time_us + FAILOVER_US > self.now_us)
                && self.failover_at_us.is_none_or(|time_us| time_us + FAILOVER_INTERVAL_US <= self.now_us)
            {
                self.failover_at_us = Some(self.now_us);
            }
        }
        if is_reachable { self.unreachable.remove(peer) } else { self.unreachable.insert(peer) }
    }

    /// Whether many validators have failed so recently that views are slow for that reason. Absence from certificates
    /// does not count, because blocks that are too large cause it too.
    pub fn is_failing_over(&self) -> bool {
        self.failover_at_us.is_some_and(|time_us| self.now_us < time_us + FAILOVER_US)
    }

    pub fn is_unreachable(&self, peer: ValidatorIndex) -> bool {
        self.unreachable.contains(peer)
    }

    pub fn get_unreachable(&self) -> &Bitmap {
        &self.unreachable
    }

    /// Records that `peer` signed something invalid.
    pub fn blame_signer(&mut self, peer: ValidatorIndex) {
        let entry = self.peers.entry(peer).or_default();

        entry.invalid_input_count += 1;
    }

    /// Records that `peer` passed on something invalid that a correct validator would have verified.
    pub fn blame_relay(&mut self, peer: ValidatorIndex) {
        if !self.is_suspected(peer) {
            tracing::warn!(%peer, "a validator passed on invalid data: it is avoided for two minutes");
        }
        self.blame_signer(peer);
        self.peers.entry(peer).or_default().suspected_until_us = self.now_us + FAULT_SUSPICION_US;
    }

    /// Distrusts `peer` for a moment. It passed on something invalid, which it need not have verified.
    pub fn suspect(&mut self, peer: ValidatorIndex) {
        let until_us = &mut self.peers.entry(peer).or_default().suspected_until_us;
        *until_us = (self.now_us + BRIEF_SUSPICION_US).max(*until_us);
    }

    /// Avoids `peer` for a moment, and for longer if it is late again soon after that. Its input stays trusted, since
    /// verifying it would add to the overload that may be the cause.
    pub fn report_late(&mut self, peer: ValidatorIndex) {
        let Peer { late_until_us, lateness_us, .. } = self.peers.entry(peer).or_default();
        if *late_until_us <= self.now_us {
            let is_repeated = self.now_us < *late_until_us + *lateness_us / 2;
            *lateness_us =
                if is_repeated { (8 * *lateness_us).min(FAULT_SUSPICION_US) } else { BRIEF_SUSPICION_US };
            *late_until_us = self.now_us + *lateness_us;
        }
    }

    pub fn is_late(&self, peer: ValidatorIndex) -> bool {
        self.peers.get(&peer).is_some_and(|entry| entry.late_until_us > self.now_us)
    }

    pub fn is_suspected(&self, peer: ValidatorIndex) -> bool {
        self.peers.get(&peer).is_some_and(|entry| entry.suspected_until_us > self.now_us)
    }

    /// Whether `peer` has not voted since many validators fell silent.
    pub fn is_silent(&self, peer: ValidatorIndex) -> bool {
        self.detector.is_silent(peer, self.now_us)
    }

    /// Whether the certificates show many silent validators that may still hold roles.
    pub fn has_silent_validators(&self) -> bool {
        self.detector.has_mass_failure(self.now_us)
    }

    /// As [`Failures::has_silent_validators`], or skips and hedges suggest it.
    pub fn has_mass_failure(&self) -> bool {
        self.has_silent_validators() || self.detector.prefers_signers(self.now_us)
    }

    /// Whether `peer` is used only as a last resort.
    pub fn is_avoided(&self, peer: ValidatorIndex) -> bool {
        self.is_unreachable(peer) || self.is_silent(peer) || self.is_late(peer) || self.is_suspected(peer)
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        let counts = self.peers.iter().map(|(peer, entry)| (peer.0, entry.invalid_input_count));
        statistics.invalid_input_counts = counts.filter(|(_, count)| *count > 0).collect();
        statistics.blamed = statistics.invalid_input_counts.keys().copied().collect();
    }
}
