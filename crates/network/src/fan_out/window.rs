//! The bound on the unacknowledged bytes of all connections together.
//!
//! It starts from the capacity that the datagrams have measured, and adapts once a write has waited or segments were
//! lost. It then grows to the bytes that were both written and acknowledged within one period, and shrinks while they
//! take over two. That keeps the link busy and its queue short.

use std::time::{Duration, Instant};

const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_REDUCED_WINDOW_BYTES: usize = 256 << 10;
/// A period is this time and two round trips.
const QUEUE_TIME: Duration = Duration::from_millis(10);
/// Longer than a period, because jitter lowers the capacity that datagrams measure.
const INITIAL_QUEUE_TIME: Duration = Duration::from_millis(30);
/// A connection leaves the window after this many periods without an acknowledgement.
const STALL_PERIOD_COUNT: u32 = 3;
/// A window of more than this multiple of the datagrams' rate shows that their bottleneck lies beyond the link.
const MAX_SHARED_RATE_RATIO: f64 = 8.0;
/// Fewer retransmissions on one connection are probes or random loss.
const MIN_OVERFLOW_SEGMENT_COUNT: u32 = 4;

/// What the kernel reports of one connection.
pub struct Progress {
    pub unacknowledged_bytes: usize,
    /// Since the last report.
    pub retransmitted_segment_count: u32,
    pub round_trip: Duration,
}

struct Flight {
    connection_id: usize,
    byte_count: usize,
    written_at: Instant,
    progress_at: Instant,
}

pub struct Window {
    window_bytes: usize,
    is_measured: bool,
    flights: Vec<Flight>,
    min_round_trip: Option<Duration>,
    period_start: Instant,
    period_bytes: usize,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            window_bytes: MIN_WINDOW_BYTES,
            is_measured: false,
            flights: Vec::new(),
            min_round_trip: None,
            period_start: now,
            period_bytes: 0,
        }
    }

    fn get_period(&self) -> Duration {
        QUEUE_TIME + 2 * self.min_round_trip.unwrap_or_default()
    }

    pub fn assume_capacity(&mut self, bytes_per_second: f64) {
        if !self.is_measured {
            self.window_bytes =
                ((bytes_per_second * INITIAL_QUEUE_TIME.as_secs_f64()) as usize).max(MIN_WINDOW_BYTES);
        }
    }

    /// Whether this link may be why congestion has lowered the datagrams to `bytes_per_second`.
    pub fn may_limit_rate(&self, bytes_per_second: f64) -> bool {
        self.window_bytes as f64 <= MAX_SHARED_RATE_RATIO * bytes_per_second * self.get_period().as_secs_f64()
    }

    pub fn has_room(&self) -> bool {
        self.flights.iter().map(|flight| flight.byte_count).sum::<usize>() < self.window_bytes
    }

    /// Whether `update_flights` should precede the next write.
    pub fn needs_update(&self, now: Instant) -> bool {
        let timeout = STALL_PERIOD_COUNT * self.get_period();
        !self.has_room() || self.flights.first().is_some_and(|flight| now - flight.progress_at >= timeout)
    }

    pub fn record_write(&mut self, connection_id: usize, byte_count: usize, now: Instant) {
        if now - self.period_start > self.get_period() {
            (self.period_start, self.period_bytes) = (now, 0);
        }
        let previous = self.flights.extract_if(.., |flight| flight.connection_id == connection_id).next();
        let (previous_bytes, progress_at) =
            previous.map_or((0, now), |flight| (flight.byte_count, flight.progress_at));
        self.flights.push(Flight {
            connection_id,
            byte_count: previous_bytes + byte_count,
            written_at: now,
            progress_at,
        });
    }

    /// `read_progress` returns `None` for a closed connection. `has_waited` says that a write has waited since the last call.
    pub fn update_flights(
        &mut self,
        mut read_progress: impl FnMut(usize) -> Option<Progress>,
        has_waited: bool,
        now: Instant,
    ) {
        let (period, was_full, mut has_overflowed) = (self.get_period(), !self.has_room(), false);
        self.flights.retain_mut(|flight| {
            let Some(progress) = read_progress(flight.connection_id) else { return false };
            has_overflowed |= progress.retransmitted_segment_count >= MIN_OVERFLOW_SEGMENT_COUNT;
            self.min_round_trip = self.min_round_trip.into_iter().chain([progress.round_trip]).min();
            let acknowledged_bytes = flight.byte_count.saturating_sub(progress.unacknowledged_bytes);
            if acknowledged_bytes > 0 {
                (flight.byte_count, flight.progress_at) = (progress.unacknowledged_bytes, now);
            }
            if flight.written_at >= self.period_start && now - self.period_start <= period {
                self.period_bytes += acknowledged_bytes;
                self.window_bytes = self.window_bytes.max(self.period_bytes);
            }
            flight.byte_count > 0 && now - flight.progress_at < STALL_PERIOD_COUNT * period
        });
        if has_overflowed {
            self.window_bytes = (self.window_bytes / 2).clamp(MIN_WINDOW_BYTES, MAX_REDUCED_WINDOW_BYTES);
            (self.is_measured, self.period_bytes) = (true, 0);
        } else if has_waited && was_full && self.flights.is_empty() {
            // The link has been idle, because it is fast or because this process polls late.
            self.window_bytes += self.window_bytes / 2;
        } else if has_waited
            && self.flights.first().is_some_and(|flight| now - flight.written_at > 2 * period)
        {
            self.window_bytes = (self.window_bytes - self.window_bytes / 8).max(MIN_WINDOW_BYTES);
        }
        self.is_measured |= has_waited;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report_bytes(unacknowledged_bytes: usize) -> impl Fn(usize) -> Option<Progress> {
        move |_| {
            Some(Progress {
                unacknowledged_bytes,
                retransmitted_segment_count: 0,
                round_trip: Duration::ZERO,
            })
        }
    }

    #[test]
    fn silent_peer_leaves_the_window() {
        let start = Instant::now();
        let mut window = Window::new(start);
        window.record_write(0, 1 << 20, start);
        for (elapsed_ms, has_room) in [(29, false), (30, true)] {
            window.update_flights(report_bytes(1 << 20), true, start + Duration::from_millis(elapsed_ms));
            assert_eq!(window.has_room(), has_room);
        }
    }

    #[test]
    fn window_grows_on_a_fast_link_however_late_the_polls_are() {
        for poll_interval in [2, 50].map(Duration::from_millis) {
            let mut now = Instant::now();
            let mut window = Window::new(now);
            for _ in 0..12 {
                window.record_write(0, window.window_bytes, now);
                now += poll_interval;
                window.update_flights(report_bytes(0), true, now);
            }
            assert!(window.window_bytes > 1 << 20, "{} at {poll_interval:?}", window.window_bytes);
        }
    }
}
