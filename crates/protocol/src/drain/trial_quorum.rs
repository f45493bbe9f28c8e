//! Checks that a trial has passed with a quorum of validators that surveys reach.
//!
//! A validator that misses whole kinds of messages can vote in most views, and stall the chain in an order of roles that
//! the trial has not met. Surveys carry the latest certificates, so one that gets them does not stay behind. Only that
//! validator can tell: the results of a draining one may lack peers behind a slow path. A faulty one excludes only itself.

use std::collections::BTreeSet;

use tiercert_types::{Bitmap, DrainError, ValidatorIndex};

#[derive(Default)]
pub struct TrialQuorum {
    /// Of the prepare proofs of the trial.
    signers: BTreeSet<ValidatorIndex>,
    /// The peers that have reported that they get no surveys.
    unreliable_peers: BTreeSet<ValidatorIndex>,
}

impl TrialQuorum {
    pub fn record_signers(&mut self, signers: &Bitmap) {
        self.signers.extend(signers.iter_validators());
    }

    pub fn record_unreliable_peer(&mut self, peer: ValidatorIndex) {
        self.unreliable_peers.insert(peer);
    }

    pub fn check_signers(&self, threshold: usize) -> Result<(), DrainError> {
        let reliable_count = self.signers.difference(&self.unreliable_peers).count();
        match self.signers.intersection(&self.unreliable_peers).next() {
            Some(&peer) if reliable_count < threshold => Err(DrainError::UnreliablePeer { peer }),
            _ => Ok(()),
        }
    }
}
