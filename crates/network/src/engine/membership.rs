//! Changes of the peer set and of the settings at run time.

use std::time::Instant;

use foldhash::{HashMap, HashSet};
use socket2::SockRef;

use super::{Engine, Peer, Timer, accepting};
use crate::{
    EpochSettings, PeerInfo,
    control::Control,
    limits::{Limits, Timeouts},
    peer_slot::PeerSlot,
    socket,
};

impl Engine {
    pub fn set_peers(&mut self, peers: &[PeerInfo]) {
        // The last messages to a removed peer still leave, as far as the sockets accept them.
        self.flush();
        let mut entries = HashMap::from_iter(peers.iter().map(|info| (info.id, info)));
        self.source_handshake_limit = accepting::compute_source_limit(entries.values().copied());
        self.resolver.set_peer_count(entries.len());
        if let Some(info) = entries.remove(&self.id) {
            let previous = self.own_info.replace(info.clone());
            if previous.is_none_or(|previous| previous.address != info.address) {
                self.check_own_address(&info.address);
            }
        }
        let removed =
            self.slots.extract_if(|id, _| !entries.contains_key(id)).map(|(_, peer)| peer).collect();
        self.remove_peers(&removed);
        for info in peers.iter().filter_map(|info| entries.remove(&info.id)) {
            let peer = self.slots.get(&info.id).copied().unwrap_or_else(|| self.add_peer(info));
            self.update_peer(peer, info);
        }
        self.bind_datagrams();
        self.admit_listed_connections();
        self.flush();
    }

    fn add_peer(&mut self, info: &PeerInfo) -> PeerSlot {
        let peer = PeerSlot(self.peers.insert(Peer::new(info.clone())));
        self.slots.insert(info.id, peer);
        self.queues.add_peer(peer);
        peer
    }

    fn update_peer(&mut self, peer: PeerSlot, info: &PeerInfo) {
        let is_cross_region = self.own_info.as_ref().is_none_or(|own| own.region != info.region);
        let state = &mut self.peers[peer];
        let has_moved =
            (&state.info.address, &state.info.fallback_address) != (&info.address, &info.fallback_address);
        state.info.clone_from(info);
        state.injected_delay = self.shaper.get_region_delay(&info.region);
        if std::mem::replace(&mut state.is_cross_region, is_cross_region) != is_cross_region {
            // A connection gets its datagram path when it opens.
            state.connections.clone().into_iter().for_each(|id| self.close_connection(id));
        }
        if has_moved {
            self.dial_new_address(peer);
        }
    }

    /// Requires that `slots` no longer has the peers.
    fn remove_peers(&mut self, removed: &HashSet<PeerSlot>) {
        for &peer in removed {
            let Peer { connections, attempts, .. } = &self.peers[peer];
            for id in [&connections[..], attempts].concat() {
                self.remove_connection(id, None);
            }
            self.drop_queue(peer);
            self.datagrams.remove_peer(peer);
            self.fan_outs.remove_peer(peer);
            self.peers.remove(peer.0);
        }
        self.peers_to_write.retain(|peer| !removed.contains(peer));
        self.timers.retain(
            |(_, timer)| !matches!(timer, Timer::Release(peer) | Timer::Dial(peer) if removed.contains(peer)),
        );
        self.events.retain(|event| self.slots.contains_key(&event.get_peer()));
    }

    pub fn set_settings(&mut self, settings: EpochSettings) {
        self.limits = Limits::new(settings.usual_message_bytes, self.limits.message_bytes);
        self.queues.max_lane_bytes = self.limits.lane_bytes;
        self.datagrams.set_limits(self.limits);
        self.timeouts = Timeouts::new(settings.max_delay_ms);
        let streams = self.connections.iter().map(|(_, connection)| SockRef::from(&connection.stream));
        for socket in streams.chain([SockRef::from(&self.listener)]) {
            if let Err(error) = socket::set_timeouts(&socket, &self.timeouts) {
                tracing::debug!(%error, "cannot change the timeouts of a socket");
            }
        }
        self.schedule_sweep(Instant::now());
        self.parameters = settings.parameters;
        for id in Vec::from_iter(self.connections.iter().map(|(id, _)| id)) {
            self.connections[id].queue_control(Control::Parameters(self.parameters));
            if let Some(peer) = self.connections[id].peer {
                self.compare_parameters(id, peer);
                self.schedule_write(peer);
            }
        }
    }
}
