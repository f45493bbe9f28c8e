//! What follows from an approved change and the current epoch: the parties, and the layout of a dealing.

use std::sync::Arc;

use tiercert_crypto::ceremony::{EVALUATION_BYTES, Layout, Receiver};
use tiercert_types::{EpochInfo, Hash, Member, PublicKey, ValidatorIndex};

use crate::{
    approval::Proposal,
    change::{Change, KeyAction},
    chunk::{PartyIndex, Rank},
    fragments::{FRAGMENT_BYTES, hash_value},
};

/// A validator of the old set, the new set or both.
#[derive(Clone, Copy)]
pub struct Party {
    pub old_index: Option<ValidatorIndex>,
    pub new_index: Option<ValidatorIndex>,
}

pub struct Plan {
    pub change_id: Hash,
    /// Every message of a party is bound to it. It covers the change, its approvals and the chain's history, so a message
    /// from another run of a setup chain with the same id counts for nothing.
    pub session_id: Hash,
    pub current: Arc<EpochInfo>,
    /// The next epoch, with the threshold keys of the current one.
    pub draft: EpochInfo,
    pub key_action: KeyAction,
    pub min_attestations: usize,
    /// By [`PartyIndex`].
    pub parties: Vec<Party>,
    /// By [`Rank`]. The latest approvers come first, because they are the most likely to be running.
    pub dealers: Vec<ValidatorIndex>,
    layout: Option<Layout>,
}

impl Plan {
    pub fn new(change: &Change, proposal: &Proposal, session_id: Hash, current: Arc<EpochInfo>) -> Self {
        let old_indices = ValidatorIndex::iter_all(current.members.len());
        let mut parties = Vec::from_iter(
            old_indices.clone().map(|index| Party { old_index: Some(index), new_index: None }),
        );
        for (old_index, new_index) in change.list_old_indices(&current).into_iter().zip(0..) {
            let new_index = Some(ValidatorIndex(new_index));
            match old_index {
                Some(index) => parties[index].new_index = new_index,
                None => parties.push(Party { old_index, new_index }),
            }
        }
        let other_dealers = old_indices.filter(|index| !proposal.approvers.contains(index));
        Self {
            change_id: proposal.change_id,
            session_id,
            draft: change.draft_next_epoch(&current),
            key_action: change.get_key_action(&current),
            min_attestations: change.get_min_attestations(&current),
            parties,
            dealers: proposal.approvers.iter().rev().copied().chain(other_dealers).collect(),
            layout: change.get_layout(&current),
            current,
        }
    }

    pub fn iter_parties(&self) -> impl Iterator<Item = PartyIndex> + use<> {
        0..self.parties.len() as PartyIndex
    }

    /// Returns the party as a member of the new set, or else of the old one.
    pub fn get_member(&self, party: PartyIndex) -> &Member {
        match self.parties[party as usize].new_index {
            Some(index) => &self.draft.members[index],
            None => &self.current.members[party as usize],
        }
    }

    pub fn find_party(&self, vote_key: &PublicKey) -> Option<PartyIndex> {
        self.iter_parties().find(|&party| self.get_member(party).vote_key == *vote_key)
    }

    pub fn get_dealer(&self, rank: Rank) -> ValidatorIndex {
        self.dealers[rank as usize]
    }

    pub fn find_rank(&self, party: PartyIndex) -> Option<Rank> {
        self.dealers.iter().position(|dealer| dealer.0 == party).map(|rank| rank as Rank)
    }

    /// One of f+1 dealers is correct.
    pub fn get_required_dealing_count(&self) -> usize {
        self.current.get_fault_bound() + 1
    }

    pub fn get_layout(&self) -> Layout {
        self.layout.expect("a change that keeps the shares has no dealing")
    }

    /// A member without an encryption key receives under its vote key, so that it gets a share even if it is absent.
    pub fn get_receiver(&self, party: PartyIndex) -> Receiver {
        let (Party { old_index, new_index }, member) = (self.parties[party as usize], self.get_member(party));
        let key = member.encryption_key.unwrap_or(member.vote_key);
        Receiver { key, indices: self.get_layout().list_indices(old_index, new_index) }
    }

    pub fn get_dealing_context(&self, dealer: PartyIndex) -> Hash {
        hash_value("dealing", &(self.session_id, dealer))
    }

    pub fn get_dealing_size(&self) -> usize {
        self.get_layout().count_evaluations() * EVALUATION_BYTES
    }

    pub fn get_fragment_count(&self) -> usize {
        self.get_dealing_size().div_ceil(FRAGMENT_BYTES)
    }

    /// Returns 0 for an `index` past the end of a dealing.
    pub fn get_fragment_size(&self, index: u32) -> usize {
        self.get_dealing_size().saturating_sub(index as usize * FRAGMENT_BYTES).min(FRAGMENT_BYTES)
    }
}
