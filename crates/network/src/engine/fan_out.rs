//! Applies the [`FanOut`](crate::fan_out::FanOut) to the connections.

use std::time::Instant;

use slab::Slab;

use super::{Connection, Engine, SocketId};
use crate::{
    fan_out::{MIN_COUNTED_BYTES, Progress},
    peer_slot::PeerSlot,
    socket,
};

fn read_progress(connections: &mut Slab<Connection>, id: SocketId) -> Option<Progress> {
    let Connection { stream, retransmitted_segment_count, .. } = connections.get_mut(id)?;
    let state = socket::read_tcp_state(stream)?;
    let previous_count = std::mem::replace(retransmitted_segment_count, state.retransmitted_segment_count);
    // A single segment may wait for a delayed acknowledgement, and none is in flight to a paused peer.
    let is_sending = state.unacknowledged_segment_count > 1 && state.retransmission_count == 0;
    Some(Progress {
        unacknowledged_bytes: if is_sending { socket::read_send_queue_bytes(stream)? } else { 0 },
        retransmitted_segment_count: state.retransmitted_segment_count.wrapping_sub(previous_count),
        round_trip: state.round_trip,
    })
}

impl Engine {
    /// Returns whether the next bulk message to `peer` may be written now. Otherwise `peer` gets a later turn.
    pub(super) fn acquire_fan_out_turn(&mut self, peer: PeerSlot, now: Instant) -> bool {
        let Some((due, MIN_COUNTED_BYTES..)) = self.queues.peek_bulk_message(peer, now) else { return true };
        let read_progress = |id| read_progress(&mut self.connections, id);
        self.peers[peer].is_cross_region
            || self.fan_out_turn.take() == Some(peer)
            || self.fan_out.request_turn((peer, due), read_progress, &self.datagrams, now)
    }

    pub(super) fn resume_fan_out(&mut self) {
        let now = Instant::now();
        if self.fan_out.poll_connections(|id| read_progress(&mut self.connections, id), now) {
            while let Some(peer) = self.fan_out.take_turn(&self.datagrams, now) {
                self.fan_out_turn = Some(peer);
                self.write_to_peer(peer);
            }
            self.fan_out_turn = None;
        }
    }
}
