//! The rate of bulk messages to a peer whose link is much slower than those of the others.
//!
//! The pacer of the process follows the median peer, so its bursts overflow the queue of such a link. The peer would lose
//! most live blocks, and never end a catch-up, although its link carries several times the payload.

use std::time::{Duration, Instant};

use super::path_rate::get_idle_time;

/// A receiver is slow below this fraction of the median capacity.
const MAX_CAPACITY_FRACTION: f64 = 0.25;
/// Several relays send to it at once, so each uses this fraction of its link.
const RATE_FRACTION: f64 = 0.5;
/// On a slower link, too few packets of a train arrive between two acknowledgements for a report.
const MIN_REPORTED_RATE: f64 = 400e3;
/// Paced trains do not show the capacity, so it is measured anew after this time.
const LIMIT_LIFETIME: Duration = Duration::from_secs(60);

pub struct SlowReceiver {
    /// The peer's latest reports. The highest counts, since jitter and the pacing of stored blocks lower them.
    reports: [u32; 8],
    /// The rate in bytes a second, and its expiry.
    limit: Option<(f64, Instant)>,
    /// When everything sent so far has left at that rate.
    pub idle_at: Instant,
}

impl SlowReceiver {
    pub fn new(now: Instant) -> Self {
        Self { reports: [0; _], limit: None, idle_at: now }
    }

    pub fn get_rate(&self, now: Instant) -> Option<f64> {
        self.limit.filter(|&(_, expires_at)| now < expires_at).map(|(rate, _)| rate)
    }

    pub fn has_report(&self) -> bool {
        self.reports[0] > 0
    }

    pub fn record_report(&mut self, bytes_per_second: u32, now: Instant) {
        if self.get_rate(now).is_none() {
            self.reports.rotate_right(1);
            self.reports[0] = bytes_per_second;
        }
    }

    /// Takes more than random loss of bulk messages. `capacity` is what the median peer reports.
    pub fn record_loss(&mut self, capacity: f64, now: Instant) {
        let link_rate = f64::from(self.reports.into_iter().max().unwrap_or(0)).max(MIN_REPORTED_RATE);
        if self.get_rate(now).is_none() && link_rate < MAX_CAPACITY_FRACTION * capacity {
            self.limit = Some((RATE_FRACTION * link_rate, now + LIMIT_LIFETIME));
        }
    }

    pub fn charge_bytes(&mut self, byte_count: usize, rate: f64, now: Instant) {
        self.idle_at = get_idle_time(self.idle_at, byte_count, rate, now);
    }
}
