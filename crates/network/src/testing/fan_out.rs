//! Applies the [`FanOut`](crate::fan_out::FanOut) to the modelled streams.

use bytes::Bytes;

use super::{
    VirtualNetwork, VirtualNode,
    stream::{Frame, Stream},
};
use crate::{
    Priority,
    fan_out::{MIN_COUNTED_BYTES, PACED_PRIORITIES},
    peer_slot::PeerSlot,
    session::BATCH_BYTES,
};

fn split_into_parts(message: Bytes) -> impl Iterator<Item = Frame> {
    (0..message.len().max(1)).step_by(BATCH_BYTES).map(move |start| {
        let remaining_bytes = message.len() - start;
        let message = (remaining_bytes <= BATCH_BYTES).then(|| message.clone());
        Frame::Part { byte_count: remaining_bytes.min(BATCH_BYTES), message }
    })
}

impl VirtualNetwork {
    pub(super) fn send_over_stream(&mut self, from: usize, to: usize, message: Bytes, priority: Priority) {
        let (regions, now) = (&self.links.topology.node_regions, self.now);
        if priority == Priority::Control || regions[from] != regions[to] {
            return self.send_frame(from, to, Frame::Message(message), priority);
        }
        let held = self.nodes[from].held_frames.entry((to, priority as usize)).or_default();
        match priority {
            Priority::Stored => held.extend(split_into_parts(message).map(|part| (now, part))),
            _ => held.push_back((now, Frame::Message(message))),
        }
        self.write_held_frames((from, to), priority, false);
    }

    fn write_held_frames(&mut self, (from, to): (usize, usize), priority: Priority, mut has_turn: bool) {
        let (peer, now) = (PeerSlot(to), self.now);
        while let VirtualNode { transport, streams, fan_outs, held_frames, .. } = &mut self.nodes[from]
            && let held = held_frames.entry((to, priority as usize)).or_default()
            && let Some((_, frame)) = held.pop_front_if(|(due, frame)| {
                let read_progress = |id| streams.get_mut(&id).map(Stream::take_progress);
                let due = if priority == Priority::Stored { now } else { *due };
                frame.get_payload_bytes() < MIN_COUNTED_BYTES
                    || std::mem::take(&mut has_turn)
                    || fan_outs.get_mut(priority).request_turn((peer, due), read_progress, transport, now)
            })
        {
            fan_outs.get_mut(priority).record_write(to, frame.get_payload_bytes(), transport, now);
            self.send_frame(from, to, frame, priority);
        }
    }

    pub(super) fn resume_fan_out(&mut self, node: usize) {
        for priority in PACED_PRIORITIES {
            let VirtualNode { streams, fan_outs, .. } = &mut self.nodes[node];
            let read_progress = |id| streams.get_mut(&id).map(Stream::take_progress);
            let is_due = fan_outs.get_mut(priority).poll_connections(read_progress, self.now);
            while is_due
                && let VirtualNode { transport, fan_outs, .. } = &mut self.nodes[node]
                && let Some(peer) = fan_outs.get_mut(priority).take_turn(transport, self.now)
            {
                self.write_held_frames((node, peer.0), priority, true);
            }
        }
    }
}
