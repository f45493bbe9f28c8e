//! Who has contributed what to a running change, and which messages it still needs.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tiercert_types::Bitmap;

use crate::{
    change::KeyAction,
    chunk::{Envelope, Message, PartyIndex},
    dealers::Dealers,
    plan::Plan,
};

/// The steps of a change that t validators have approved, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// An approver publishes the change itself.
    Content,
    Deal,
    /// Each receiver complains or attests.
    Attest,
    Mask,
    Ready,
    /// Only a later change can proceed.
    Failed,
}

/// Misbehaviour that the chain proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A proof of knowledge is invalid, or a commitment is no point. The dealing is not counted.
    MalformedDealing,
    /// A complaint excluded the dealer.
    WrongValue,
    /// A complaint came after the freeze. The dealing stays, and the complainant has no share.
    DeniedShare,
    /// The check of the sum excluded the dealer.
    WrongPolynomial,
    /// The sender's further complaints are ignored.
    FalseComplaint,
    WrongMask,
}

/// Each bitmap is a set of parties.
#[derive(Clone)]
pub(crate) struct Progress {
    pub plan: Arc<Plan>,
    pub step: Step,
    pub dealers: Dealers,
    pub old_attesters: Bitmap,
    pub new_attesters: Bitmap,
    /// The senders of valid masks.
    pub mask_senders: Bitmap,
    /// The proposers of the blocks after the one that completed the dealings.
    pub proposers: Bitmap,
    pub faults: BTreeSet<(PartyIndex, FaultKind)>,
}

/// The distinct proposers that the freeze awaits while few attestations are missing. See `journal/key-ceremony.md`.
const SHORT_WAIT_PROPOSER_COUNT: usize = 32;

/// One of f+1 proposers is correct, and includes the pending complaints. If at most f'/8 parties are silent, the wait is
/// shorter. A censored party then counts as absent, and `min_attestations` bounds those in the new set.
fn count_required_proposers([old_fault_bound, new_fault_bound]: [usize; 2], silent_count: usize) -> usize {
    let max_count = if silent_count <= new_fault_bound / 8 { SHORT_WAIT_PROPOSER_COUNT } else { usize::MAX };
    max_count.min(old_fault_bound + 1)
}

impl Progress {
    pub fn new(plan: Arc<Plan>) -> Self {
        let empty_set = Bitmap::new(plan.parties.len());
        Self {
            step: if plan.key_action == KeyAction::KeepShares { Step::Attest } else { Step::Deal },
            dealers: Dealers::default(),
            old_attesters: empty_set.clone(),
            new_attesters: empty_set.clone(),
            mask_senders: empty_set.clone(),
            proposers: empty_set,
            faults: BTreeSet::new(),
            plan,
        }
    }

    /// Whether the counted dealings are fixed. After the freeze, complaints and attestations change only the status.
    pub fn accepts_verdicts(&self) -> bool {
        matches!(self.step, Step::Attest | Step::Mask | Step::Ready)
    }

    pub fn is_needed(&self, &Envelope { session_id, sender, ref message }: &Envelope) -> bool {
        let Some(party) =
            self.plan.parties.get(sender as usize).filter(|_| session_id == self.plan.session_id)
        else {
            return false;
        };
        match *message {
            Message::Manifest { attempt, .. } => {
                let next_attempt =
                    self.plan.find_rank(sender).and_then(|rank| self.dealers.get_next_attempt(rank));
                self.step == Step::Deal && next_attempt == Some(attempt)
            }
            Message::Complaint { dealer, .. } => {
                self.accepts_verdicts()
                    && self.dealers.get_remaining(dealer).is_some()
                    && !self.faults.contains(&(self.plan.get_dealer(dealer).0, FaultKind::DeniedShare))
                    && !self.faults.contains(&(sender, FaultKind::FalseComplaint))
            }
            Message::Attestation { is_for_new_set: true } => {
                self.accepts_verdicts() && party.new_index.is_some() && !self.new_attesters.contains(sender)
            }
            Message::Attestation { is_for_new_set: false } => {
                self.accepts_verdicts() && party.old_index.is_some() && !self.old_attesters.contains(sender)
            }
            Message::Mask(_) => self.needs_mask(sender),
        }
    }

    pub fn needs_mask(&self, party: PartyIndex) -> bool {
        self.step == Step::Mask
            && self.plan.parties[party as usize].old_index.is_some()
            && !self.mask_senders.contains(party)
            && !self.faults.contains(&(party, FaultKind::WrongMask))
    }

    /// Whether `party` has attested for each of its sets.
    pub fn has_attested(&self, party: PartyIndex) -> bool {
        let is_in_new_set = self.plan.parties[party as usize].new_index.is_some();
        if is_in_new_set { self.new_attesters.contains(party) } else { self.old_attesters.contains(party) }
    }

    /// Returns how many more distinct proposers must pass before a missing attestation stops delaying the freeze.
    pub fn count_missing_proposers(&self) -> usize {
        if self.plan.key_action == KeyAction::KeepShares {
            return 0;
        }
        let silent_count = self.plan.iter_parties().filter(|&party| !self.has_attested(party)).count();
        let fault_bounds = [self.plan.current.get_fault_bound(), self.plan.draft.get_fault_bound()];
        count_required_proposers(fault_bounds, silent_count).saturating_sub(self.proposers.count())
    }

    pub fn can_freeze(&self) -> bool {
        self.plan.iter_parties().all(|party| self.has_attested(party))
            || (self.count_missing_proposers() == 0
                && self.old_attesters.count() >= self.plan.current.get_threshold()
                && self.new_attesters.count() >= self.plan.min_attestations)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_set_with_few_silent_parties_awaits_fewer_than_f_plus_1_proposers() {
        let cases = [([166, 333], 41), ([166, 333], 42), ([166, 7], 1), ([31, 333], 1), ([1, 1], 1)];
        let counts =
            cases.map(|(fault_bounds, silent_count)| count_required_proposers(fault_bounds, silent_count));
        assert_eq!(counts, [32, 167, 167, 32, 2]);
    }
}
