//! The nodes that the network admits although no adjacent epoch lists them.

use std::{collections::HashSet, net::SocketAddr};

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
    /// Takes an `ended` epoch, which is later than those that it took before.
    pub fn record_leavers(&mut self, ended: &EpochInfo, current: &EpochInfo) {
        let mut known_ids = HashSet::<_>::from_iter(current.members.iter().map(Member::get_peer_id));
        let members = ended.members.iter().chain(&self.former_members);
        let leavers = members.filter(|member| known_ids.insert(member.get_peer_id()));
        let strip_share_keys = |member: &Member| Member { share_keys: Vec::new(), ..member.clone() };
        self.former_members =
            leavers.take(current.members.len().max(MIN_FORMER_COUNT)).map(strip_share_keys).collect();
    }

    /// Adds one of the `callers` at random. At the limit it replaces the oldest guest, so that none can keep its place.
    pub fn add_guest(&mut self, mut callers: Vec<(PeerId, SocketAddr)>) {
        callers.shuffle(&mut rand::rng());
        if let Some((id, address)) = callers.pop() {
            let name = "an unlisted node".into();
            self.guests.insert(0, PeerInfo { id, name, address: address.to_string(), region: String::new() });
            self.guests.truncate(MAX_GUEST_COUNT);
        }
    }

    pub fn is_guest(&self, peer: PeerId) -> bool {
        self.guests.iter().any(|guest| guest.id == peer)
    }
}
