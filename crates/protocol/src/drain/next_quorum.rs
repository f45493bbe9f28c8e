//! Checks that a running change leaves the next set a quorum without this validator.
//!
//! An attestation never expires, so a change can end the epoch after an attester has stopped. Invariant: at least t' of
//! the attesters are not drained. A silent validator does not attest, and the trial that began last counts every other
//! drained attester as absent. A stalled change thus still permits `min_attestations - t'` stops.
//!
//! Results and saved blocks need t' votes too, so an attester without a ready application or with damage is absent.

use tiercert_dkg::{NextMember, NextSet};
use tiercert_types::{DrainError, Height, PeerId, ValidatorIndex};

use crate::{interface::CeremonyUpdate, recovery::VotingAbility};

pub struct NextQuorum {
    next_set: NextSet,
    /// That of the last block that `next_set` reflects.
    height: Height,
    unreachable_peers: Vec<PeerId>,
}

impl NextQuorum {
    /// Returns `None` unless a change is running.
    pub fn from_update(CeremonyUpdate { filter, unreachable_peers, .. }: &CeremonyUpdate) -> Option<Self> {
        let next_set = filter.find_next_set()?;
        Some(Self { next_set, height: filter.get_height(), unreachable_peers: unreachable_peers.clone() })
    }

    /// The attestations that were sent before the trial are final at `settled_height`. While the ceremony is below it,
    /// any member may have attested. `get_ability` returns what a peer has shown since the trial began.
    pub fn check_attesters(
        &self,
        own_index: ValidatorIndex,
        settled_height: Height,
        get_ability: impl Fn(ValidatorIndex) -> VotingAbility,
    ) -> Result<(), DrainError> {
        let NextSet { ref members, min_attestations, threshold } = self.next_set;
        let may_have_attested = |member: &&NextMember| member.has_attested || self.height < settled_height;
        let attesters = members.iter().filter(may_have_attested);
        if attesters.clone().all(|member| member.present_index != Some(own_index)) {
            return Ok(());
        }
        let is_absent = |member: &&NextMember| match member.present_index {
            Some(index) => index == own_index || get_ability(index) != VotingAbility::Everything,
            None => self.unreachable_peers.contains(&member.peer_id),
        };
        // Unlike a joiner, a present member attests without a ready application, so it can supply a missing attestation.
        let non_attesters = members.iter().filter(|member| !may_have_attested(member));
        let blocks_only_count = non_attesters
            .filter(|member| member.present_index.map(&get_ability) == Some(VotingAbility::BlocksOnly))
            .count();
        let attester_count = (min_attestations.saturating_sub(blocks_only_count))
            .max(members.iter().filter(|member| member.has_attested).count());
        let running_count = attester_count.saturating_sub(attesters.filter(is_absent).count());
        match running_count >= threshold {
            true => Ok(()),
            false => Err(DrainError::NextQuorumAtRisk { running_count, threshold }),
        }
    }
}
