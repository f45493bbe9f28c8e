//! Connects to the next validator set while a change runs, so that no epoch begins behind a firewall.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tiercert_api::Ledger;
use tiercert_network::Network;
use tiercert_types::{ApplicationState, EpochInfo, PeerId, ValidatorIndex};

/// In a larger set, a node connects to a sample of this size.
const MAX_PEER_COUNT: usize = 40;
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond a round trip. With the interval, it is well below the trial of a drain.
const PING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Connections {
    /// Whether this node has reached enough of the next set.
    pub has_reached_quorum: bool,
    /// The peers that it dials, and that do not answer now. A peer whose application is not ready does not answer.
    pub unreachable_peers: Vec<PeerId>,
}

pub struct NextPeers {
    pub draft: Arc<EpochInfo>,
    /// Empty if the draft does not list this node.
    pub peers: Vec<PeerId>,
    /// Those of `peers` that have been connected at some time.
    reached_peers: HashSet<PeerId>,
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
    pub fn new(own_index: Option<ValidatorIndex>, draft: Arc<EpochInfo>) -> Self {
        let members = &draft.members;
        let list_peers = |index: ValidatorIndex| {
            let indices =
                list_distances(members.len()).into_iter().map(|distance| index.as_usize() + distance);
            Vec::from_iter(indices.map(|index| members[index % members.len()].get_peer_id()))
        };
        let peers = own_index.map(list_peers).unwrap_or_default();
        // The absent validators, up to a third, can be more frequent in a sample.
        let is_sample = peers.len() + 1 < members.len();
        let required_count = if is_sample { peers.len() * 3 / 5 } else { draft.get_threshold() - 1 };
        Self { draft, peers, reached_peers: HashSet::new(), required_count, ping_at: Instant::now() }
    }

    pub fn poll_connections(&mut self, network: &Network, ledger: &Ledger) -> Connections {
        if self.ping_at <= Instant::now() {
            self.ping_at = Instant::now() + PING_INTERVAL;
            let application = ledger.get_status().application;
            network
                .set_availability(application.is_none_or(|status| status.state == ApplicationState::Ready));
            self.peers.iter().for_each(|&peer| network.ping_peer(peer));
            network.flush();
        }
        let timeout = PING_TIMEOUT + Duration::from_millis(2 * self.draft.parameters.max_delay_ms);
        let peers = self.peers.iter().copied();
        let unreachable_peers = peers.clone().filter(|&peer| !network.is_responsive(peer, timeout)).collect();
        // A connection suffices, so that a change can replace validators while applications are failing.
        self.reached_peers.extend(peers.filter(|&peer| network.get_peer_versions(peer).is_some()));
        Connections { has_reached_quorum: self.reached_peers.len() >= self.required_count, unreachable_peers }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
