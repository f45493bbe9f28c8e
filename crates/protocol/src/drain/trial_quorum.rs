//! Checks that a trial has passed with a quorum of validators that surveys reach.
//!
//! A validator that misses whole kinds of messages can vote in most views, and stall the chain in an order of roles that
//! the trial has not met. Surveys carry the latest certificates, so one that gets them does not stay behind. Only that
//! validator can tell: the results of a draining one may lack peers behind a slow path. A faulty one excludes only itself.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{Bitmap, DrainError, ValidatorIndex};

#[derive(Default)]
pub struct TrialQuorum {
    /// Of the prepare proofs of the trial, each with the monotonic time of its latest one.
    signers: BTreeMap<ValidatorIndex, u64>,
    /// The peers that have reported that they get no surveys.
    unreliable_peers: BTreeSet<ValidatorIndex>,
}

impl TrialQuorum {
    pub fn record_signers(&mut self, signers: &Bitmap, now_us: u64) {
        self.signers.extend(signers.iter_validators().map(|signer| (signer, now_us)));
    }

    pub fn has_signed_since(&self, peer: ValidatorIndex, time_us: u64) -> bool {
        self.signers.get(&peer).is_some_and(|&signed_at_us| signed_at_us >= time_us)
    }

    pub fn record_unreliable_peer(&mut self, peer: ValidatorIndex) {
        self.unreliable_peers.insert(peer);
    }

    pub fn check_signers(&self, threshold: usize) -> Result<(), DrainError> {
        let (unreliable, reliable): (Vec<_>, Vec<_>) =
            self.signers.keys().partition(|signer| self.unreliable_peers.contains(signer));
        match unreliable.first() {
            Some(&peer) if reliable.len() < threshold => Err(DrainError::UnreliablePeer { peer }),
            _ => Ok(()),
        }
    }
}
