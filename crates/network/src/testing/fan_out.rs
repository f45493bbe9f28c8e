//! Applies the [`FanOut`](crate::fan_out::FanOut) to the modelled streams.

use bytes::Bytes;

use super::{
    VirtualNetwork, VirtualNode,
    stream::{Frame, Stream},
};
use crate::{Priority, fan_out::MIN_COUNTED_BYTES, peer_slot::PeerSlot};

impl VirtualNetwork {
    pub(super) fn send_over_stream(&mut self, from: usize, to: usize, message: Bytes, priority: Priority) {
        let regions = &self.links.topology.node_regions;
        if priority != Priority::Bulk || regions[from] != regions[to] {
            return self.send_frame(from, to, Frame::Message(message), priority);
        }
        self.nodes[from].held_messages.entry(to).or_default().push_back((self.now, message));
        self.write_held_messages(from, to, false);
    }

    fn write_held_messages(&mut self, from: usize, to: usize, mut has_turn: bool) {
        let (peer, now) = (PeerSlot(to), self.now);
        while let VirtualNode { transport, streams, fan_out, held_messages, .. } = &mut self.nodes[from]
            && let Some((_, message)) = held_messages.entry(to).or_default().pop_front_if(|(due, message)| {
                let read_progress = |id| streams.get_mut(&id).map(Stream::take_progress);
                message.len() < MIN_COUNTED_BYTES
                    || std::mem::take(&mut has_turn)
                    || fan_out.request_turn((peer, *due), read_progress, transport, now)
            })
        {
            fan_out.record_write(to, message.len(), transport, now);
            self.send_frame(from, to, Frame::Message(message), Priority::Bulk);
        }
    }

    pub(super) fn resume_fan_out(&mut self, node: usize) {
        let VirtualNode { streams, fan_out, .. } = &mut self.nodes[node];
        let is_due = fan_out.poll_connections(|id| streams.get_mut(&id).map(Stream::take_progress), self.now);
        while is_due
            && let VirtualNode { transport, fan_out, .. } = &mut self.nodes[node]
            && let Some(peer) = fan_out.take_turn(transport, self.now)
        {
            self.write_held_messages(node, peer.0, true);
        }
    }
}
