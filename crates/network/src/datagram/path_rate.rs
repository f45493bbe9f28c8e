//! What the rates of a single path have in common. Rates are in bytes of UDP payload a second.

use std::time::{Duration, Instant};

use super::{congestion::TRAIN_LENGTH, packet::PACKET_BYTES};

/// A train takes at most this long at its rate, since a few whole trains would fill the queue of a slow link.
const MAX_TRAIN_TIME: Duration = Duration::from_millis(10);
/// A late timer may be made up for by this much.
const BURST_TIME: Duration = Duration::from_millis(2);

/// The packets that may leave back to back at `rate`.
pub fn get_train_length(rate: f64) -> usize {
    ((rate * MAX_TRAIN_TIME.as_secs_f64()) as usize / PACKET_BYTES).clamp(1, TRAIN_LENGTH)
}

/// Returns when `byte_count` bytes have left at `rate`, behind others that leave by `idle_at`.
pub fn get_idle_time(idle_at: Instant, byte_count: usize, rate: f64, now: Instant) -> Instant {
    idle_at.max(now - BURST_TIME) + Duration::from_secs_f64(byte_count as f64 / rate)
}
