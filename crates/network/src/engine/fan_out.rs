//! Applies the [`FanOut`](crate::fan_out::FanOut) to the connections.

use std::time::Instant;

use slab::Slab;

use super::{Connection, Engine, SocketId};
use crate::{
    Priority,
    fan_out::{MIN_COUNTED_BYTES, PACED_PRIORITIES, Progress},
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
    /// Returns the priority that may be written to `peer` now, beside control messages. If that holds back a message, `peer` gets a later turn.
    pub(super) fn acquire_fan_out_turn(&mut self, peer: PeerSlot, now: Instant) -> Priority {
        let Some((priority, due, byte_count)) = self.queues.peek_paced_message(peer, now) else {
            return Priority::Bulk;
        };
        let read_progress = |id| read_progress(&mut self.connections, id);
        let has_turn = byte_count < MIN_COUNTED_BYTES
            || self.peers[peer].is_cross_region
            || self.fan_out_turn.take() == Some((peer, priority))
            || self.fan_outs.get_mut(priority).request_turn((peer, due), read_progress, &self.datagrams, now);
        if has_turn { priority } else { Priority::Control }
    }

    pub(super) fn resume_fan_out(&mut self) {
        let now = Instant::now();
        for priority in PACED_PRIORITIES {
            let read_progress = |id| read_progress(&mut self.connections, id);
            if self.fan_outs.get_mut(priority).poll_connections(read_progress, now) {
                while let Some(peer) = self.fan_outs.get_mut(priority).take_turn(&self.datagrams, now) {
                    self.fan_out_turn = Some((peer, priority));
                    self.write_to_peer(peer);
                }
                self.fan_out_turn = None;
            }
        }
    }
}
