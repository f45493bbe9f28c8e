//! One forwarder thread: it reads the packets of its source nodes, and holds each until it is due.
//!
//! A packet's times follow from the time at which it was read, so a late thread adds its lateness only once.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
};
use tun_rs::SyncDevice;

use crate::{
    address::translate_packet,
    links::{DropCause, Links, Stage, Transit},
};

/// The most packets that a thread reads, or advances, before it turns to the other job.
const BATCH_SIZE: usize = 64;
/// What one thread may hold. At a delay of 150 ms that is 14 Gbit/s.
const MAX_HELD_BYTES: usize = 256 << 20;
/// The longest time until an idle thread notices that it should stop.
const MAX_IDLE_TIME: Duration = Duration::from_millis(50);

/// What the forwarders did since the statistics were last taken.
#[derive(Clone, Debug)]
pub struct Statistics {
    /// All packets that the nodes sent, and their IP bytes.
    pub packet_count: u64,
    pub byte_count: u64,
    /// Packets that got onto a path between two regions.
    pub cross_region_packet_count: u64,
    /// Packets that a path's `loss_probability` or `udp_mtu` dropped.
    pub random_drop_count: u64,
    /// Packets that the full queue or the policer of an emulated link dropped.
    pub queue_drop_count: u64,
    /// Packets that were dropped only because the emulator could not keep up.
    pub overrun_drop_count: u64,
    /// For each delivered packet, the microseconds that the emulator added unasked.
    pub lateness_us: Histogram<u64>,
}

impl Default for Statistics {
    fn default() -> Self {
        Self {
            packet_count: 0,
            byte_count: 0,
            cross_region_packet_count: 0,
            random_drop_count: 0,
            queue_drop_count: 0,
            overrun_drop_count: 0,
            lateness_us: Histogram::new_with_max(1 << 32, 2).expect("the bounds are valid"),
        }
    }
}

impl Statistics {
    pub fn add_counts(&mut self, other: &Self) {
        self.packet_count += other.packet_count;
        self.byte_count += other.byte_count;
        self.cross_region_packet_count += other.cross_region_packet_count;
        self.random_drop_count += other.random_drop_count;
        self.queue_drop_count += other.queue_drop_count;
        self.overrun_drop_count += other.overrun_drop_count;
        self.lateness_us += &other.lateness_us;
    }
}

pub(crate) struct Shared {
    pub links: Links,
    /// Node `i` sends and receives through the device `i % devices.len()`, which has the thread of that index.
    pub devices: Vec<SyncDevice>,
    pub statistics: Vec<Mutex<Statistics>>,
    pub is_stopped: AtomicBool,
}

/// Ordered by the first two fields.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due_time: Instant,
    sequence_number: u64,
    transit: Transit,
    /// The time from `empty_time` until the packet was read, which bounds its wait in the device.
    read_lateness: Duration,
    bytes: Box<[u8]>,
}

pub(crate) struct Forwarder<'a> {
    shared: &'a Shared,
    device: &'a SyncDevice,
    held_packets: BinaryHeap<Reverse<Packet>>,
    held_bytes: usize,
    sequence_number: u64,
    /// When the device was last found empty, or a wait for it ended.
    empty_time: Instant,
    buffer: Vec<u8>,
}

impl Forwarder<'_> {
    /// Serves the device with `index` until the emulator stops.
    pub fn run(shared: Arc<Shared>, index: usize) -> io::Result<()> {
        // A forwarder that waits for a core delays many nodes. Without the privilege, its lateness shows that.
        let _ = rustix::process::setpriority_process(None, -15);
        let mut forwarder = Forwarder {
            shared: &shared,
            device: &shared.devices[index],
            held_packets: BinaryHeap::new(),
            held_bytes: 0,
            sequence_number: 0,
            empty_time: Instant::now(),
            buffer: vec![0; usize::from(shared.links.topology.mtu)],
        };
        while !shared.is_stopped.load(Ordering::Relaxed) {
            let mut statistics = shared.statistics[index].lock();
            let is_drained = forwarder.read_packets(&mut statistics)?;
            forwarder.release_due_packets(&mut statistics);
            drop(statistics);
            if is_drained {
                forwarder.wait_for_work()?;
            }
        }
        Ok(())
    }

    fn wait_for_work(&mut self) -> io::Result<()> {
        let next_time = self.held_packets.peek().map(|packet| packet.0.due_time);
        let timeout = next_time.map_or(MAX_IDLE_TIME, |time| MAX_IDLE_TIME.min(time - Instant::now()));
        if timeout.is_zero() {
            return Ok(());
        }
        let timeout = Timespec::try_from(timeout).expect("the timeout is short");
        match poll(&mut [PollFd::new(self.device, PollFlags::IN)], Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => self.empty_time = Instant::now(),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns whether the device is empty afterwards.
    fn read_packets(&mut self, statistics: &mut Statistics) -> io::Result<bool> {
        let node_count = self.shared.links.topology.node_regions.len();
        for _ in 0..BATCH_SIZE {
            let length = match self.device.recv(&mut self.buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.empty_time = Instant::now();
                    return Ok(true);
                }
                result => result?,
            };
            let (due_time, bytes) = (Instant::now(), &mut self.buffer[..length]);
            let read_lateness = due_time - self.empty_time;
            let Some(transit) = translate_packet(bytes, node_count) else { continue };
            statistics.packet_count += 1;
            statistics.byte_count += length as u64;
            if self.held_bytes > MAX_HELD_BYTES {
                statistics.overrun_drop_count += 1;
                continue;
            }
            self.sequence_number += 1;
            let (sequence_number, bytes) = (self.sequence_number, Box::from(&*bytes));
            let packet = Packet { due_time, sequence_number, transit, read_lateness, bytes };
            if let Some(packet) = self.advance_packet(packet, due_time, statistics) {
                self.hold_packet(packet);
            }
        }
        Ok(false)
    }

    fn hold_packet(&mut self, packet: Packet) {
        self.held_bytes += size_of::<Packet>() + packet.bytes.len();
        self.held_packets.push(Reverse(packet));
    }

    fn release_due_packets(&mut self, statistics: &mut Statistics) {
        for _ in 0..BATCH_SIZE {
            let now = Instant::now();
            if self.held_packets.peek().is_none_or(|packet| packet.0.due_time > now) {
                return;
            }
            let Reverse(packet) = self.held_packets.pop().expect("the heap has a due packet");
            self.held_bytes -= size_of::<Packet>() + packet.bytes.len();
            if let Some(packet) = self.advance_packet(packet, now, statistics) {
                self.hold_packet(packet);
            }
        }
    }

    /// Passes `packet` through its stages until one takes time, and returns it unless it was dropped or delivered.
    fn advance_packet(
        &mut self,
        mut packet: Packet,
        now: Instant,
        statistics: &mut Statistics,
    ) -> Option<Packet> {
        let Packet { due_time: time, transit: Transit { source, destination, .. }, .. } = packet;
        let Shared { links, devices, .. } = self.shared;
        let is_cross_region = links.topology.node_regions[source] != links.topology.node_regions[destination];
        while packet.due_time == time {
            let stage = packet.transit.stage;
            if stage == Stage::Destination {
                // The route back to the source leads to this device, as reverse path filtering demands.
                match devices[destination % devices.len()].send(&packet.bytes) {
                    Ok(_) => {
                        let lateness = now - time + packet.read_lateness;
                        statistics.lateness_us.saturating_record(lateness.as_micros() as u64);
                    }
                    Err(_) => statistics.overrun_drop_count += 1,
                }
                return None;
            }
            let result = links.pass_stage(&mut packet.transit, time, &mut rand::rng());
            let is_excess = result == Err(DropCause::Excess);
            statistics.queue_drop_count += u64::from(is_excess);
            statistics.random_drop_count += u64::from(result == Err(DropCause::Loss));
            statistics.cross_region_packet_count +=
                u64::from(is_cross_region && stage == Stage::Path && !is_excess);
            packet.due_time = result.ok()?;
        }
        Some(packet)
    }
}
