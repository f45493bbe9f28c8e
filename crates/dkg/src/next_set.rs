//! The members of the next set whose attestations a running change counts on.

use tiercert_types::{PeerId, PublicKey, ValidatorIndex};

use crate::{filter::ChunkFilter, progress::Step};

pub struct NextMember {
    pub vote_key: PublicKey,
    pub peer_id: PeerId,
    /// `None` if the present epoch does not list `peer_id` with this vote key, so that the node is a follower.
    pub present_index: Option<ValidatorIndex>,
    /// Whether its attestation for the next set is final. An attestation never expires.
    pub has_attested: bool,
}

pub struct NextSet {
    pub members: Vec<NextMember>,
    /// The change becomes ready only with this many attestations, which is at least `threshold`.
    pub min_attestations: usize,
    pub threshold: usize,
}

impl ChunkFilter {
    /// Returns `None` unless a change is running and has valid content.
    pub fn find_next_set(&self) -> Option<NextSet> {
        let progress = self.progress.as_ref().filter(|progress| progress.step != Step::Failed)?;
        let plan = &progress.plan;
        let members = plan.iter_parties().zip(&plan.parties).filter_map(|(party_index, party)| {
            let member = &plan.draft.members[party.new_index?];
            let peer_id = member.get_peer_id();
            Some(NextMember {
                vote_key: member.vote_key,
                peer_id,
                present_index: party
                    .old_index
                    .filter(|&index| plan.current.members[index].get_peer_id() == peer_id),
                has_attested: progress.new_attesters.contains(party_index),
            })
        });
        Some(NextSet {
            members: members.collect(),
            min_attestations: plan.min_attestations,
            threshold: plan.draft.get_threshold(),
        })
    }
}
