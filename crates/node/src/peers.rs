//! Translates between the protocol's validator indices and the network's peer ids.

use std::collections::HashMap;

use tiercert_types::{EpochInfo, Member, PeerId, ValidatorIndex};

/// The members of one epoch.
pub struct PeerDirectory {
    ids: Vec<PeerId>,
    indices: HashMap<PeerId, ValidatorIndex>,
}

impl PeerDirectory {
    pub fn new(info: &EpochInfo) -> Self {
        let ids = Vec::from_iter(info.members.iter().map(Member::get_peer_id));
        Self { indices: ids.iter().copied().zip(ValidatorIndex::iter_all(ids.len())).collect(), ids }
    }

    pub fn find_index(&self, id: PeerId) -> Option<ValidatorIndex> {
        self.indices.get(&id).copied()
    }

    /// Omits an index that no member has.
    pub fn list_ids(&self, indices: impl IntoIterator<Item = ValidatorIndex>) -> Vec<PeerId> {
        indices.into_iter().filter_map(|index| self.ids.get(index.as_usize()).copied()).collect()
    }

    /// Returns the indices of the members among `ids`, ascending.
    pub fn list_indices(&self, ids: &[PeerId]) -> Vec<u32> {
        let mut indices = Vec::from_iter(ids.iter().filter_map(|&id| Some(self.find_index(id)?.0)));
        indices.sort_unstable();
        indices
    }
}
