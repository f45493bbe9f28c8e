//! Connects to the next validator set while a change runs, so that no epoch begins behind a firewall.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tiercert_api::Ledger;
use tiercert_network::Network;
use tiercert_storage::Reader;
use tiercert_types::{ApplicationState, EpochInfo, Member, PeerId, Role, ValidatorIndex};

/// In a larger set, a node connects to a sample of this size.
const MAX_PEER_COUNT: usize = 40;
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond a round trip. With the interval, it is well below the trial of a drain.
const PING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Connections {
    /// Whether this node has reached enough of the next set.
    pub has_reached_quorum: bool,
    /// The sample and the other joiners that did not answer at the last ping. Only a drain pings, so otherwise it has all.
    pub unreachable_peers: Arc<[PeerId]>,
}

pub struct NodeState {
    /// Whether the node could sign results and store votes. Only then does it answer pings.
    pub is_available: bool,
    /// Whether it is a validator that drains or is drained.
    pub is_draining: bool,
}

impl NodeState {
    pub fn read(ledger: &Ledger, reader: &Reader) -> Self {
        let status = ledger.get_status();
        Self {
            is_available: status.application.is_none_or(|status| status.state == ApplicationState::Ready)
                && !ledger.has_damaged_files()
                && reader.get_damaged_count() == 0,
            is_draining: status.role == Role::Validator && status.drain.is_some(),
        }
    }
}

pub struct NextPeers {
    pub draft: Arc<EpochInfo>,
    /// The sample, and then the other joiners. It is empty if the draft does not list this node.
    peers: Vec<PeerId>,
    sample_size: usize,
    /// A drain relies on each joiner that it counts, so its validator connects to all.
    is_draining: bool,
    /// Those of the sample that have been connected at some time.
    reached_peers: HashSet<PeerId>,
    unreachable_peers: Arc<[PeerId]>,
    required_count: usize,
    ping_at: Instant,
}

/// Returns evenly spaced distances in the roster. With each it has the opposite one, so both ends choose a connection.
fn list_distances(member_count: usize) -> Vec<usize> {
    if member_count <= MAX_PEER_COUNT + 1 {
        return Vec::from_iter(1..member_count);
    }
    let distances = (1..=MAX_PEER_COUNT / 2).map(|step| step * member_count / (MAX_PEER_COUNT + 1));
    distances.flat_map(|distance| [distance, member_count - distance]).collect()
}

impl NextPeers {
    pub fn new(own_index: Option<ValidatorIndex>, draft: Arc<EpochInfo>, current: &EpochInfo) -> Self {
        let members = &draft.members;
        let list_peers = |index: ValidatorIndex| {
            let indices =
                list_distances(members.len()).into_iter().map(|distance| index.as_usize() + distance);
            Vec::from_iter(indices.map(|index| members[index % members.len()].get_peer_id()))
        };
        let mut peers = own_index.map(list_peers).unwrap_or_default();
        let sample_size = peers.len();
        // The absent validators, up to a third, can be more frequent in a sample.
        let is_sample = sample_size + 1 < members.len();
        let required_count = if is_sample { sample_size * 3 / 5 } else { draft.get_threshold() - 1 };
        if let Some(own_index) = own_index {
            let known_ids = current.members.iter().chain([&members[own_index]]).map(Member::get_peer_id);
            let known_ids = HashSet::<_>::from_iter(known_ids.chain(peers.iter().copied()));
            peers.extend(members.iter().map(Member::get_peer_id).filter(|id| !known_ids.contains(id)));
        }
        let (reached_peers, unreachable_peers, is_draining) = Default::default();
        let ping_at = Instant::now();
        Self {
            draft,
            peers,
            sample_size,
            is_draining,
            reached_peers,
            unreachable_peers,
            required_count,
            ping_at,
        }
    }

    /// Returns the peers to which this node keeps a connection.
    pub fn get_peers(&self) -> &[PeerId] {
        if self.is_draining { &self.peers } else { &self.peers[..self.sample_size] }
    }

    pub fn poll_connections(
        &mut self,
        network: &Network,
        read_state: impl FnOnce() -> NodeState,
    ) -> Connections {
        if self.ping_at <= Instant::now() {
            self.ping_at = Instant::now() + PING_INTERVAL;
            let NodeState { is_available, is_draining } = read_state();
            network.set_availability(is_available);
            self.is_draining = is_draining;
            let timeout = PING_TIMEOUT + Duration::from_millis(2 * self.draft.parameters.max_delay_ms);
            // Pings by every node would double the packets of a large chain throughout the change.
            let (pinged_peers, other_peers) =
                self.peers.split_at(if is_draining { self.peers.len() } else { 0 });
            let silent_peers = pinged_peers.iter().filter(|&&peer| !network.is_responsive(peer, timeout));
            self.unreachable_peers = silent_peers.chain(other_peers).copied().collect();
            pinged_peers.iter().for_each(|&peer| network.ping_peer(peer));
            network.flush();
        }
        // A connection suffices, so that a change can replace validators while applications are failing.
        if self.reached_peers.len() < self.required_count {
            let sample = self.peers[..self.sample_size].iter().copied();
            self.reached_peers.extend(sample.filter(|&peer| network.get_peer_versions(peer).is_some()));
        }
        let has_reached_quorum = self.reached_peers.len() >= self.required_count;
        Connections { has_reached_quorum, unreachable_peers: self.unreachable_peers.clone() }
    }
}

#[cfg(test)]
mod tests {
    use tiercert_network::{EpochSettings, NetworkConfig, SUPPORTED_PROTOCOL_VERSIONS};
    use tiercert_types::{ByteArray, Epoch};

    use super::*;

    fn create_epoch(member_count: u8) -> EpochInfo {
        let create_member = |index| Member { transport_key: ByteArray([index; 32]), ..Member::default() };
        EpochInfo {
            protocol_version: 0,
            epoch: Epoch::ZERO,
            share_width: 1,
            group_key: Default::default(),
            parameters: Default::default(),
            retain_blocks: None,
            members: (0..member_count).map(create_member).collect(),
        }
    }

    #[test]
    fn joiners_outside_the_sample_count_as_unreachable_and_a_drain_dials_them() {
        let (current, draft) = (create_epoch(50), Arc::new(create_epoch(100)));
        let network = Network::start(NetworkConfig {
            chain_id: Default::default(),
            transport_seed: [1; 32],
            listen_address: "127.0.0.1:0".parse().unwrap(),
            protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
            max_message_bytes: 1 << 20,
            settings: EpochSettings::new(&current, 1 << 20),
            shaping: Default::default(),
            use_datagrams: false,
        })
        .unwrap();
        let joiners = Vec::from_iter(draft.members[50..].iter().map(Member::get_peer_id));
        for is_draining in [false, true] {
            let mut next = NextPeers::new(Some(ValidatorIndex(0)), draft.clone(), &current);
            let connections =
                next.poll_connections(&network, || NodeState { is_available: true, is_draining });
            assert!(joiners.iter().all(|joiner| connections.unreachable_peers.contains(joiner)));
            assert_eq!(joiners.iter().all(|joiner| next.get_peers().contains(joiner)), is_draining);
        }
    }

    #[test]
    fn distances_are_distinct_and_symmetric() {
        for member_count in (4..100).chain([1000, 8000]) {
            let distances = HashSet::<_>::from_iter(list_distances(member_count));
            assert_eq!(distances.len(), MAX_PEER_COUNT.min(member_count - 1));
            assert!(
                distances
                    .iter()
                    .all(|distance| *distance > 0 && distances.contains(&(member_count - distance)))
            );
        }
    }
}
