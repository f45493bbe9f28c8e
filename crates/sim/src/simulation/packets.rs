//! Interleaves the packet-level network with the event queue.

use std::{rc::Rc, time::Duration};

use tiercert_network::testing::Arrival;

use super::{Event, Simulation};
use crate::{MILLISECOND, network::Packet};

impl Simulation {
    /// Runs `packet_network` until a message arrives, at most until `end_us`, and returns whether one did.
    pub(super) fn run_packet_network(&mut self, end_us: u64) -> bool {
        let Some(network) = &mut self.network.packet_network else { return false };
        while network.arrivals.is_empty() {
            if !network.run_step(Duration::from_micros(end_us)) {
                return false;
            }
        }
        for (time, from, to, Arrival::Datagram(bytes) | Arrival::Stream(bytes)) in
            std::mem::take(&mut network.arrivals)
        {
            let (sender, packet) = (&self.processes[from], Rc::new(Packet::decode(bytes).0));
            let time_us = time.as_micros() as u64 + sender.faults.delay_ms * MILLISECOND;
            self.schedule(time_us, to, Event::Message { sender: sender.node, packet });
        }
        true
    }
}
