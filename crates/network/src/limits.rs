//! The byte limits, which follow the message sizes, and the timeouts, which follow `max_delay_ms`.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};

const MIN_LANE_BYTES: usize = 4 << 20;
/// The number of full lanes that all send queues together, or all receive buffers, can hold.
const TOTAL_LANE_COUNT: usize = 4;
/// The number of messages of the largest size for which the send queues have additional space.
const LARGEST_SENT_COUNT: usize = 2;
/// The same for the receive buffers. A validator that catches up asks this many peers at once.
const LARGEST_RECEIVED_COUNT: usize = 4;
/// The one-way delay that the shortest timeouts allow for.
const BASE_DELAY_MS: u64 = 150;

#[derive(Clone, Copy)]
pub struct Limits {
    pub message_bytes: usize,
    /// For the messages of one priority to one peer, besides one large message.
    pub lane_bytes: usize,
    pub send_bytes: usize,
    pub receive_bytes: usize,
    /// For all unacknowledged batches of the datagram paths, and again for all fragments of incomplete ones.
    pub datagram_bytes: usize,
    /// For unauthenticated connections, and again for open ones that neither side keeps.
    pub connection_count: usize,
}

impl Limits {
    pub fn new(usual_message_bytes: usize, max_message_bytes: usize) -> Self {
        let lane_bytes = (2 * usual_message_bytes.min(max_message_bytes)).max(MIN_LANE_BYTES);
        let excess_bytes = max_message_bytes.saturating_sub(lane_bytes / 2);
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            message_bytes: max_message_bytes,
            lane_bytes,
            send_bytes: TOTAL_LANE_COUNT * lane_bytes + LARGEST_SENT_COUNT * excess_bytes,
            receive_bytes: TOTAL_LANE_COUNT * lane_bytes + LARGEST_RECEIVED_COUNT * excess_bytes,
            datagram_bytes: TOTAL_LANE_COUNT * lane_bytes,
            connection_count: (descriptor_limit / 4).min(512) as usize,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Timeouts {
    pub connect: Duration,
    /// Long, because giving up on a peer that is only overloaded would add to its load.
    pub handshake: Duration,
    /// The age from which an unfinished handshake gives way to a new connection, at the limit of those.
    pub handshake_grace: Duration,
    /// How long a connection from a key outside the peer set waits for a change of that set. Two nodes learn of a change
    /// from the same block, and so within a few message delays and a sync of each other.
    pub unlisted: Duration,
    /// For an on-demand connection.
    pub idle: Duration,
    /// For one that was persistent, or was reopened within this time.
    pub recurring_idle: Duration,
    pub close: Duration,
    /// A connection is reset if its data stays unacknowledged for this long. It allows two
    /// retransmissions, and at the base delay stops the exponential backoff before its gaps exceed about 1 s.
    pub acknowledgement: Duration,
    /// The same during a large transfer, which itself fills the queues of a slow link, or the window of a peer
    /// that waits for its disk. A reset would discard that transfer. It is also the receiver's idle timeout
    /// within a frame.
    pub transfer: Duration,
    /// The silence after which the kernel sends a keepalive probe.
    pub keepalive: Duration,
    /// How long the dials to a peer fail for one cause before that is logged. A restart or a change of the peer set
    /// takes less.
    pub dial_warning: Duration,
}

impl Timeouts {
    pub fn new(max_delay_ms: u64) -> Self {
        let extra_round_trip_ms = 2 * max_delay_ms.saturating_sub(BASE_DELAY_MS);
        let extend_timeout = |base_ms: u64, round_trip_count: u64| {
            Duration::from_millis(base_ms + round_trip_count * extra_round_trip_ms)
        };
        Self {
            connect: extend_timeout(1500, 2),
            handshake: extend_timeout(10_000, 4),
            handshake_grace: extend_timeout(2000, 2),
            unlisted: extend_timeout(2000, 2),
            idle: extend_timeout(3000, 8),
            recurring_idle: extend_timeout(60_000, 8),
            close: extend_timeout(10_000, 8),
            acknowledgement: extend_timeout(2500, 6),
            transfer: extend_timeout(15_000, 6),
            keepalive: extend_timeout(10_000, 2),
            dial_warning: extend_timeout(10_000, 4),
        }
    }
}
