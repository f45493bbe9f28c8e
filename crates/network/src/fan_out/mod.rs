//! Paces the bulk messages to all peers of this validator's region. It is free of I/O and of the clock.
//!
//! Each TCP connection has its own congestion window, so a stripe for 15 peers would reach the link at once. A full
//! queue then drops the ends of messages, and votes, which TCP repairs only after a timeout of 200 ms. So the
//! connections share one window, and take turns. See `journal/slow-links.md`.
//!
//! Stored blocks have a second window, and take a turn for each part. TCP alone would fill the queue with them. In the first
//! window, a peer with a slow link would hold back the stripes for all others.

mod window;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub use self::window::Progress;
use self::window::Window;
use crate::{Priority, datagram::DatagramTransport, peer_slot::PeerSlot};

/// A smaller message needs no turn, and is not counted.
pub const MIN_COUNTED_BYTES: usize = 4 << 10;
/// The kernel signals no acknowledgement, so the connections are polled while peers wait.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The priorities that each have a [`FanOut`].
pub const PACED_PRIORITIES: [Priority; 2] = [Priority::Bulk, Priority::Stored];

/// One [`FanOut`] for each of [`PACED_PRIORITIES`].
pub struct FanOuts([FanOut; 2]);

impl FanOuts {
    pub fn new(now: Instant) -> Self {
        Self(PACED_PRIORITIES.map(|priority| FanOut::new(priority, now)))
    }

    pub fn get_mut(&mut self, priority: Priority) -> &mut FanOut {
        &mut self.0[usize::from(priority == Priority::Stored)]
    }

    pub fn remove_peer(&mut self, peer: PeerSlot) {
        self.0.iter_mut().for_each(|fan_out| fan_out.waiters.retain(|&(waiter, _)| waiter != peer));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.0.iter().filter_map(FanOut::get_deadline).min()
    }
}

pub struct FanOut {
    priority: Priority,
    window: Window,
    /// The peers that wait for a turn, each at most once, with the due time of its message.
    waiters: VecDeque<(PeerSlot, Instant)>,
    poll_at: Instant,
}

impl FanOut {
    fn new(priority: Priority, now: Instant) -> Self {
        Self { priority, window: Window::new(now), waiters: VecDeque::new(), poll_at: now }
    }

    /// Returns whether the message to `peer` that is `due` may be written now. Otherwise `take_turn` returns `peer` later.
    pub fn request_turn(
        &mut self,
        (peer, due): (PeerSlot, Instant),
        read_progress: impl FnMut(usize) -> Option<Progress>,
        datagrams: &DatagramTransport,
        now: Instant,
    ) -> bool {
        if self.waiters.is_empty() {
            // No round waits for a stored block, so that window can grow from its least size.
            if self.priority == Priority::Bulk {
                self.window.assume_capacity(datagrams.get_capacity());
            }
            if self.window.needs_update(now) {
                self.window.update_flights(read_progress, false, now);
            }
            if self.is_link_available(due, datagrams, now) {
                return true;
            }
            self.poll_at = now + POLL_INTERVAL;
        }
        if self.waiters.iter().all(|(waiter, _)| *waiter != peer) {
            self.waiters.push_back((peer, due));
        }
        false
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.waiters.front().map(|_| self.poll_at)
    }

    /// Returns whether the deadline had passed. The caller then serves `take_turn` until it returns `None`.
    pub fn poll_connections(
        &mut self,
        read_progress: impl FnMut(usize) -> Option<Progress>,
        now: Instant,
    ) -> bool {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.window.update_flights(read_progress, true, now);
            self.poll_at = now + POLL_INTERVAL;
        }
        is_due
    }

    /// Returns the next peer that may be written to.
    pub fn take_turn(&mut self, datagrams: &DatagramTransport, now: Instant) -> Option<PeerSlot> {
        let &(_, due) = self.waiters.front()?;
        self.is_link_available(due, datagrams, now).then(|| self.waiters.pop_front())?.map(|(peer, _)| peer)
    }

    pub fn record_write(
        &mut self,
        connection_id: usize,
        byte_count: usize,
        datagrams: &mut DatagramTransport,
        now: Instant,
    ) {
        if byte_count >= MIN_COUNTED_BYTES {
            self.window.record_write(connection_id, byte_count, now);
            if self.is_link_shared(datagrams, now) {
                datagrams.charge_stream_bytes(byte_count, now);
            }
        }
    }

    fn is_link_shared(&self, datagrams: &DatagramTransport, now: Instant) -> bool {
        datagrams.get_congested_rate(now).is_some_and(|rate| self.window.may_limit_rate(rate))
    }

    /// Where TCP and datagrams have one bottleneck, their bulk messages leave in one order.
    fn is_link_available(&self, due: Instant, datagrams: &DatagramTransport, now: Instant) -> bool {
        !(self.is_link_shared(datagrams, now) && datagrams.has_bulk_due_by(due)) && self.window.has_room()
    }
}
