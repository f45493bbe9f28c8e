//! Tells the processes that hold one key apart, and selects the one that gets the messages.
//!
//! Two instance ids on the connections of one peer do not show a duplicate key, because a connection can
//! outlast its process. So both are pinged. Two processes that each sent a hello before a ping, and a pong
//! after it, were both running at the time of that ping.
//!
//! The process at the peer's address then gets the messages, so that all nodes select the same one. While that is
//! unknown, the process that connected first gets them. Both are told, because neither can detect the other.

use std::{
    io,
    time::{Duration, Instant},
};

use tiercert_types::{Epoch, PeerId};

use super::{Connection, Engine, SocketId, Stage};
use crate::{
    control::{Control, DuplicateKeyReport, Hello},
    peer_slot::PeerSlot,
    settings::ParameterValues,
};

/// The number of every [`Engine::ping_peer`]. The pings that tell processes apart begin at 1, and are always answered.
const AVAILABILITY_PING: u64 = 0;
/// The number of its answer. Release 0.5.0 echoes every ping in any state, so an echo shows no availability.
const AVAILABILITY_PONG: u64 = u64::MAX;

/// What one connection has shown about the process at its other end.
#[derive(Default)]
pub struct Instance {
    pub id: Option<u64>,
    pub max_protocol_version: Option<u32>,
    pub parameters: Option<ParameterValues>,
    /// The number in the last pong.
    answered_ping: u64,
    /// Whether it was running at the same time as another instance.
    is_duplicate: bool,
    /// Whether that other instance gets the messages.
    pub is_excluded: bool,
}

impl Engine {
    pub(super) fn handle_hello(&mut self, id: SocketId, peer: PeerSlot, hello: Hello) -> io::Result<()> {
        let Connection { instance, is_dialed, .. } = &mut self.connections[id];
        if instance.id.replace(hello.instance_id).is_some() {
            return Err(io::Error::other("the peer sent a second hello"));
        }
        instance.max_protocol_version = Some(hello.max_protocol_version);
        if *is_dialed {
            self.peers[peer].listed_instance_id = instance.id;
            self.record_answered_dial(peer);
            for id in self.select_instances(peer, |instance| instance.id == Some(hello.instance_id)) {
                self.connections[id].instance.is_excluded = false;
            }
        }
        self.peers[peer].dial_failure = None;
        self.mark_reachable(peer);
        self.close_redundant_connections(peer, hello.instance_id);
        let ids = self.select_instances(peer, |_| true);
        if self.has_two_instances(&ids) {
            self.peers[peer].last_ping += 1;
            for id in ids {
                self.connections[id].queue_control(Control::Ping(self.peers[peer].last_ping));
            }
            self.schedule_write(peer);
        }
        Ok(())
    }

    /// After a simultaneous dial, the lower id closes the connection that it dialled. Of two dialled connections,
    /// the older is closed. Only connections to one process replace each other.
    fn close_redundant_connections(&mut self, peer: PeerSlot, instance_id: u64) {
        let ids = self.select_instances(peer, |instance| instance.id == Some(instance_id));
        let (mut dialed, accepted): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|&id| self.connections[id].is_dialed);
        if accepted.is_empty() || self.id > self.peers[peer].info.id {
            dialed.pop();
        }
        dialed.into_iter().for_each(|id| self.close_connection(id));
    }

    pub fn iter_peer_epochs(&self) -> impl Iterator<Item = (PeerId, Epoch)> {
        self.slots.iter().filter_map(|(&id, &peer)| {
            Some((id, self.connections[self.find_primary(peer)?].instance.parameters?.epoch))
        })
    }

    /// A peer without a connection misses the ping, so a new connection alone does not make it responsive.
    pub fn ping_peer(&mut self, id: PeerId) {
        let Some(&peer) = self.slots.get(&id) else { return };
        self.peers[peer].pinged_at.get_or_insert_with(Instant::now);
        let Some(connection) = self.find_primary(peer) else { return };
        self.connections[connection].queue_control(Control::Ping(AVAILABILITY_PING));
        self.schedule_write(peer);
    }

    pub fn is_responsive(&self, id: PeerId, timeout: Duration) -> bool {
        self.get_peer_versions(id).is_some()
            && self.peers[self.slots[&id]].pinged_at.is_none_or(|time| time.elapsed() < timeout)
    }

    pub(super) fn handle_ping(&mut self, id: SocketId, peer: PeerSlot, number: u64) {
        if self.is_available || number != AVAILABILITY_PING {
            let number = if number == AVAILABILITY_PING { AVAILABILITY_PONG } else { number };
            self.connections[id].queue_control(Control::Pong(number));
            self.schedule_write(peer);
        }
    }

    pub(super) fn handle_pong(&mut self, id: SocketId, peer: PeerSlot, number: u64) {
        if number == AVAILABILITY_PONG {
            self.peers[peer].pinged_at = None;
        }
        if matches!(number, AVAILABILITY_PING | AVAILABILITY_PONG) {
            return;
        }
        self.connections[id].instance.answered_ping = number;
        let last_ping = self.peers[peer].last_ping;
        let ids =
            self.select_instances(peer, |instance| last_ping > 0 && instance.answered_ping == last_ping);
        if !self.has_two_instances(&ids) {
            return;
        }
        let mut selected_id = self.peers[peer].listed_instance_id;
        if self.select_instances(peer, |instance| instance.id == selected_id).is_empty() {
            selected_id = self.connections[ids[0]].instance.id;
            self.peers[peer].needs_probe = true;
        }
        let processes = Vec::from_iter(
            ids.iter()
                .map(|&id| (self.connections[id].instance.id, self.connections[id].remote_address.ip())),
        );
        for &id in &ids {
            let connection = &mut self.connections[id];
            let is_excluded = connection.instance.id != selected_id;
            (connection.instance.is_duplicate, connection.instance.is_excluded) = (true, is_excluded);
            let other = processes.iter().find(|(instance_id, _)| *instance_id != connection.instance.id);
            let &(_, other_host) = other.expect("the connections have two instance ids");
            connection.queue_control(Control::DuplicateKey(DuplicateKeyReport { is_excluded, other_host }));
        }
        self.schedule_write(peer);
        self.warn_of_duplicate_key(peer, &ids);
    }

    /// Call it when `peer` has no primary and a dial has failed: an excluded process may be the only one left.
    pub(super) fn select_oldest_instance(&mut self, peer: PeerSlot) {
        if let Some(&id) = self.select_instances(peer, |_| true).first() {
            self.connections[id].instance.is_excluded = false;
            self.schedule_write(peer);
        }
    }

    pub(super) fn find_duplicate_keys(&self) -> Vec<PeerId> {
        self.list_ids(self.iter_peers().filter(|&peer| {
            self.has_two_instances(&self.select_instances(peer, |instance| instance.is_duplicate))
        }))
    }

    /// Returns the open connections of `peer` whose hello has arrived, and whose instance meets `condition`.
    fn select_instances(&self, peer: PeerSlot, condition: impl Fn(&Instance) -> bool) -> Vec<SocketId> {
        let is_selected = |&id: &SocketId| {
            let Connection { stage, instance, .. } = &self.connections[id];
            *stage == Stage::Open && instance.id.is_some() && condition(instance)
        };
        self.peers[peer].connections.iter().copied().filter(is_selected).collect()
    }

    fn has_two_instances(&self, ids: &[SocketId]) -> bool {
        ids.windows(2)
            .any(|pair| self.connections[pair[0]].instance.id != self.connections[pair[1]].instance.id)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tiercert_types::{EpochInfo, Member};

    use super::*;
    use crate::{EpochSettings, NetworkConfig, PeerInfo, SUPPORTED_PROTOCOL_VERSIONS};

    #[test]
    fn echo_of_release_0_5_0_does_not_answer_an_availability_ping() {
        let info = EpochInfo {
            protocol_version: 0,
            epoch: Epoch::ZERO,
            share_width: 1,
            group_key: Default::default(),
            parameters: Default::default(),
            retain_blocks: None,
            members: vec![Member::default(); 4],
        };
        let mut engine = Engine::new(NetworkConfig {
            chain_id: Default::default(),
            transport_seed: [1; 32],
            listen_address: "127.0.0.1:0".parse().unwrap(),
            protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
            max_message_bytes: 1 << 20,
            settings: EpochSettings::new(&info, 1 << 20),
            shaping: Default::default(),
            use_datagrams: false,
        })
        .unwrap();
        let (id, listener) = (info.members[0].get_peer_id(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let (name, region) = ("joiner".into(), "region".into());
        engine.set_peers(&[PeerInfo { id, name, address, fallback_address: None, region }]);
        let peer = engine.slots[&id];

        engine.ping_peer(id);
        for (number, is_answer) in [(AVAILABILITY_PING, false), (AVAILABILITY_PONG, true)] {
            engine.handle_pong(0, peer, number);
            assert_eq!(engine.peers[peer].pinged_at.is_none(), is_answer, "number {number}");
        }
    }
}
