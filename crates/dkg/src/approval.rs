//! Signed approvals, and their count.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tiercert_crypto::{
    VoteSecret,
    ceremony::{Proof, verify_digest},
};
use tiercert_types::{Epoch, EpochInfo, Genesis, Hash, ValidatorIndex};

use crate::{
    change::{Change, ChangeError},
    fragments::hash_value,
};

/// How far a sequence number may exceed the highest that f+1 validators have approved. Faulty validators alone can
/// therefore publish only this many approvals each, and cannot exhaust the numbers.
const SEQUENCE_WINDOW: u64 = 16;

/// One validator's signature on a change. It replaces that validator's approvals with a lower sequence number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub epoch: Epoch,
    pub sequence: u64,
    pub change_id: Hash,
    pub validator: ValidatorIndex,
    pub signature: Proof,
}

impl Approval {
    pub(crate) fn new(change: &Change, validator: ValidatorIndex, vote_secret: &VoteSecret) -> Self {
        let Change { epoch, sequence, .. } = *change;
        let unsigned =
            Self { epoch, sequence, change_id: change.compute_id(), validator, signature: Proof::default() };
        Self { signature: vote_secret.sign_digest(&unsigned.compute_digest(&change.chain_id)), ..unsigned }
    }

    pub(crate) fn verify_signature(&self, chain_id: &Hash, current: &EpochInfo) -> bool {
        let member = current.members.get(self.validator.as_usize());
        member.is_some_and(|member| {
            verify_digest(&member.vote_key, &self.compute_digest(chain_id), &self.signature)
        })
    }

    fn compute_digest(&self, chain_id: &Hash) -> Hash {
        hash_value("approval", &(chain_id, self.epoch, self.sequence, self.change_id))
    }
}

/// What an operator submits to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedChange {
    pub change: Change,
    pub approval: Approval,
}

impl ApprovedChange {
    /// Validates `change`, and approves it as the member of `current` with `vote_secret`.
    ///
    /// Any t approvals include one from this function, so the ceremony does not verify the roster's proofs again.
    pub fn sign(
        change: Change,
        genesis: &Genesis,
        current: &EpochInfo,
        vote_secret: &VoteSecret,
    ) -> Result<Self, ChangeError> {
        let approval = Self::sign_with_each(&change, genesis, current, &[vote_secret])?.remove(0);
        Ok(Self { change, approval })
    }

    /// As [`Self::sign`] for each of `vote_secrets`, with one validation.
    pub fn sign_with_each(
        change: &Change,
        genesis: &Genesis,
        current: &EpochInfo,
        vote_secrets: &[&VoteSecret],
    ) -> Result<Vec<Approval>, ChangeError> {
        change.validate(genesis, current)?;
        let sign_change = |vote_secret: &&VoteSecret| {
            let vote_key = vote_secret.get_public_key();
            let index =
                current.members.iter().position(|member| member.vote_key == vote_key).ok_or_else(|| {
                    ChangeError(format!(
                        "the vote key {vote_key:.12} belongs to no validator of epoch {}",
                        current.epoch
                    ))
                })?;
            Ok(Approval::new(change, ValidatorIndex::from_usize(index), vote_secret))
        };
        vote_secrets.iter().map(sign_change).collect()
    }
}

/// A change that some validators have approved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposal {
    pub change_id: Hash,
    pub sequence: u64,
    /// In the order of the chain.
    pub approvers: Vec<ValidatorIndex>,
    /// That of each approver, with which a node verifies the checkpoint of another.
    signatures: Vec<Proof>,
}

impl Proposal {
    /// Whether distinct members of `current` have made all the signatures.
    pub fn verify_signatures(&self, chain_id: &Hash, current: &EpochInfo) -> bool {
        let (epoch, change_id, sequence) = (current.epoch, self.change_id, self.sequence);
        BTreeSet::from_iter(&self.approvers).len() == self.signatures.len()
            && self.approvers.len() == self.signatures.len()
            && !self.approvers.is_empty()
            && self.approvers.iter().zip(&self.signatures).all(|(&validator, &signature)| {
                Approval { epoch, sequence, change_id, validator, signature }
                    .verify_signature(chain_id, current)
            })
    }
}

/// The latest approval of each validator since the last change started.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Approvals {
    /// That of the last change that started, or 0.
    pub started_sequence: u64,
    /// In descending order of sequence number. No validator is in two.
    pub proposals: Vec<Proposal>,
}

impl Approvals {
    pub fn find_proposal(&self, validator: ValidatorIndex) -> Option<&Proposal> {
        self.proposals.iter().find(|proposal| proposal.approvers.contains(&validator))
    }

    pub fn get_min_sequence(&self, validator: ValidatorIndex) -> u64 {
        self.find_proposal(validator)
            .map_or(self.started_sequence, |proposal| proposal.sequence)
            .saturating_add(1)
    }

    pub fn get_max_sequence(&self, fault_bound: usize) -> u64 {
        let mut sequences = self
            .proposals
            .iter()
            .flat_map(|proposal| std::iter::repeat_n(proposal.sequence, proposal.approvers.len()));
        sequences.nth(fault_bound).unwrap_or(self.started_sequence).saturating_add(SEQUENCE_WINDOW)
    }

    /// Returns the sequence number for a new change.
    pub fn get_next_sequence(&self, fault_bound: usize) -> u64 {
        let highest = self.proposals.first().map_or(self.started_sequence, |proposal| proposal.sequence);
        self.get_max_sequence(fault_bound).min(highest.saturating_add(1))
    }

    pub fn add_approval(&mut self, approval: &Approval) {
        let Approval { sequence, change_id, validator, signature, .. } = *approval;
        self.proposals.retain_mut(|proposal| {
            if let Some(position) = proposal.approvers.iter().position(|&approver| approver == validator) {
                proposal.approvers.remove(position);
                proposal.signatures.remove(position);
            }
            !proposal.approvers.is_empty()
        });
        let is_approved =
            |proposal: &&mut Proposal| (proposal.sequence, proposal.change_id) == (sequence, change_id);
        if let Some(proposal) = self.proposals.iter_mut().find(is_approved) {
            proposal.approvers.push(validator);
            proposal.signatures.push(signature);
        } else {
            let position = self.proposals.partition_point(|proposal| proposal.sequence >= sequence);
            let (approvers, signatures) = (vec![validator], vec![signature]);
            self.proposals.insert(position, Proposal { change_id, sequence, approvers, signatures });
        }
    }

    /// Returns the proposal with `threshold` approvals, if one exists, and then forgets all approvals.
    pub fn take_approved(&mut self, threshold: usize) -> Option<Proposal> {
        let proposal = self.proposals.iter().find(|proposal| proposal.approvers.len() >= threshold)?.clone();
        *self = Self { started_sequence: proposal.sequence, proposals: Vec::new() };
        Some(proposal)
    }
}
