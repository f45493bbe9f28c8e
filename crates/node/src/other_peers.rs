//! The nodes that the network admits although no adjacent epoch lists them.

use std::{collections::HashSet, net::SocketAddr, sync::Arc};

use rand::seq::SliceRandom;
use tiercert_network::PeerInfo;
use tiercert_types::{EpochInfo, Member, PeerId};

/// As many former members as the present set has stay admitted, and at least this many.
const MIN_FORMER_COUNT: usize = 64;
const MAX_GUEST_COUNT: usize = 4;

#[derive(Default)]
pub struct OtherPeers {
    /// The leavers of earlier epochs, the latest first. They, and the followers behind them, may have no other upstream.
    pub former_members: Vec<Member>,
    /// Unknown nodes that have dialled this node while it stores no block. They may be the members
    /// of a later epoch. They get no service, and only their answers to the gateway are read.
    pub guests: Vec<PeerInfo>,
}

impl OtherPeers {
    /// Takes `ended_epochs`, the latest first, which are later than those that it took before. It stops at a full list.
    pub fn record_leavers(
        &mut self,
        ended_epochs: impl IntoIterator<Item = Arc<EpochInfo>>,
        current: &EpochInfo,
    ) {
        let mut known_ids = HashSet::<_>::from_iter(current.members.iter().map(Member::get_peer_id));
        let mut list_unknown = |members: &[Member]| {
            let unknown = members.iter().filter(|member| known_ids.insert(member.get_peer_id()));
            Vec::from_iter(unknown.map(|member| Member { share_keys: Vec::new(), ..member.clone() }))
        };
        let max_count = current.members.len().max(MIN_FORMER_COUNT);
        let mut leavers = Vec::from_iter(
            ended_epochs.into_iter().flat_map(|ended| list_unknown(&ended.members)).take(max_count),
        );
        leavers.extend(list_unknown(&self.former_members));
        leavers.truncate(max_count);
        self.former_members = leavers;
    }

    /// Adds one of the `callers` at random. At the limit it replaces the oldest guest, so that none can keep its place.
    pub fn add_guest(&mut self, mut callers: Vec<(PeerId, SocketAddr)>) {
        callers.shuffle(&mut rand::rng());
        if let Some((id, address)) = callers.pop() {
            let name = "an unlisted node".into();
            self.guests.insert(
                0,
                PeerInfo {
                    id,
                    name,
                    address: address.to_string(),
                    fallback_address: None,
                    region: String::new(),
                },
            );
            self.guests.truncate(MAX_GUEST_COUNT);
        }
    }

    pub fn is_guest(&self, peer: PeerId) -> bool {
        self.guests.iter().any(|guest| guest.id == peer)
    }
}
