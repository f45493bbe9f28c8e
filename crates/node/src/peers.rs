//! Translates between the protocol's validator indices and the network's peer ids.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use tiercert_network::PeerInfo;
use tiercert_types::{
    EpochInfo, Member, PeerId, ValidatorIndex,
    development::{Faults, get_key_prefix},
};

use crate::peer_addresses::PeerAddresses;

/// The members of one epoch.
pub struct PeerDirectory {
    ids: Vec<PeerId>,
    indices: HashMap<PeerId, ValidatorIndex>,
    /// Those of the adjacent epochs included.
    admitted_ids: Vec<PeerId>,
}

impl PeerDirectory {
    pub fn new(info: &EpochInfo) -> Self {
        let ids = Vec::from_iter(info.members.iter().map(Member::get_peer_id));
        Self {
            indices: ids.iter().copied().zip(ValidatorIndex::iter_all(ids.len())).collect(),
            ids,
            admitted_ids: Vec::new(),
        }
    }

    /// Returns the members of `epochs`, with the addresses at which this node reaches them.
    pub fn admit_members<'a>(
        &mut self,
        epochs: impl Iterator<Item = &'a Arc<EpochInfo>>,
        addresses: &PeerAddresses,
    ) -> Vec<PeerInfo> {
        let peers = Vec::from_iter(epochs.flat_map(|info| addresses.list_members(info)));
        self.admitted_ids = peers.iter().map(|peer| peer.id).collect();
        peers
    }

    pub fn list_blocked_ids(&self, faults: &Faults) -> Vec<PeerId> {
        let prefixes = HashSet::<_>::from_iter(&faults.blocked_keys);
        let mut ids = self.list_ids(faults.blocked_peers.iter().copied().map(ValidatorIndex));
        ids.extend(self.admitted_ids.iter().filter(|id| prefixes.contains(&get_key_prefix(&id.0))));
        ids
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
