//! Chooses the upstream that serves the stream, and a second one that gets nonces too.
//!
//! The stream moves to the second upstream once that one's receipts show it to be ahead. It moves to the next upstream
//! after a failure, and after a term in which the follower was neither ready nor catching up. It returns to an earlier
//! upstream of the list once that is ahead again.

use crate::time::Timers;

/// The delay before the next attempt, once every upstream has failed in a row.
const RETRY_DELAY_US: u64 = 250_000;
/// A follower that is behind keeps its upstream while that delivers this multiple of the chain's rate.
const MIN_CATCH_UP_RATIO: u64 = 2;
/// The bytes of one frame count as progress for this long, which is all that an endless frame gains an upstream. The time
/// doubles whenever it ends a stream, so that a large block crosses a slow link, until the follower is ready again.
const MIN_FRAME_TIMEOUT_US: u64 = 4_000_000;
const MAX_FRAME_TIMEOUT_US: u64 = 64_000_000;
/// The stream moves after this many blocks in a row that another upstream had much earlier.
const MAX_LATE_BLOCK_COUNT: usize = 8;
/// A stream ends once readiness has expired this often on it, as it does before each block of a lagging upstream.
const MAX_EXPIRY_COUNT: usize = 3;
/// After this long on one stream, an upstream that is earlier in the list needs only to be ahead at all. The time doubles
/// with each such return, since that upstream may serve receipts and withhold its stream.
const MIN_RETURN_DELAY_US: u64 = 30_000_000;
const MAX_RETURN_DELAY_US: u64 = 960_000_000;

pub struct Failover {
    pub upstream_count: usize,
    pub current: usize,
    /// Equal to `current` if there is no other upstream.
    pub second: usize,
    /// `None` while the stream is open.
    open_at_us: Option<u64>,
    opened_at_us: u64,
    late_block_count: usize,
    expiry_count: usize,
    return_delay_us: u64,
    /// When `second` last started again at the top of the list.
    second_reset_at_us: u64,
    /// The streams that have ended since the last progress.
    failure_count: usize,
    /// When the stream was opened, or last made progress.
    pub progress_at_us: u64,
    /// The same, without the progress of an incomplete frame.
    frame_start_us: u64,
    frame_timeout_us: u64,
    is_frame_overdue: bool,
    term_start_us: u64,
    /// The slot time of the tip at `term_start_us`.
    term_tip_time_ms: u64,
}

impl Failover {
    pub fn new(upstream_count: usize) -> Self {
        Self {
            upstream_count,
            current: 0,
            second: 1 % upstream_count,
            open_at_us: Some(0),
            opened_at_us: 0,
            late_block_count: 0,
            expiry_count: 0,
            return_delay_us: MIN_RETURN_DELAY_US,
            second_reset_at_us: 0,
            failure_count: 0,
            progress_at_us: 0,
            frame_start_us: 0,
            frame_timeout_us: MIN_FRAME_TIMEOUT_US,
            is_frame_overdue: false,
            term_start_us: 0,
            term_tip_time_ms: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open_at_us.is_none()
    }

    /// Returns whether a stream to `current` must be opened now.
    pub fn poll_open(&mut self, tip_time_ms: u64, timers: &mut Timers) -> bool {
        let is_due = self.open_at_us.take_if(|time_us| timers.poll(*time_us)).is_some();
        if is_due {
            (self.progress_at_us, self.frame_start_us) = (timers.now.monotonic_us, timers.now.monotonic_us);
            (self.opened_at_us, self.late_block_count, self.expiry_count) = (timers.now.monotonic_us, 0, 0);
            self.start_term(tip_time_ms, timers.now.monotonic_us);
        }
        is_due
    }

    /// The next stream is to `successor`, or else to the next upstream.
    pub fn close_stream(&mut self, successor: Option<usize>, now_us: u64) {
        self.failure_count += 1;
        if std::mem::take(&mut self.is_frame_overdue) {
            self.frame_timeout_us = MAX_FRAME_TIMEOUT_US.min(2 * self.frame_timeout_us);
        }
        let delay_us = if self.failure_count >= self.upstream_count { RETRY_DELAY_US } else { 0 };
        self.open_at_us = Some(now_us + delay_us);
        self.current = successor.unwrap_or((self.current + 1) % self.upstream_count);
        if self.second == self.current {
            self.replace_second();
        }
    }

    pub fn replace_second(&mut self) {
        let mut candidates = (1..=2).map(|offset| (self.second + offset) % self.upstream_count);
        self.second = candidates.find(|&candidate| candidate != self.current).unwrap_or(self.current);
    }

    /// Notes that the stream has delivered a new block or full certificate.
    pub fn record_progress(&mut self, now_us: u64) {
        (self.progress_at_us, self.frame_start_us) = (now_us, now_us);
        (self.failure_count, self.is_frame_overdue) = (0, false);
    }

    /// Notes that more of an incomplete frame has arrived.
    pub fn record_partial_frame(&mut self, tip_time_ms: u64, now_us: u64) {
        if now_us >= self.frame_start_us + self.frame_timeout_us {
            self.is_frame_overdue = true;
            return;
        }
        self.progress_at_us = now_us;
        // Only the first block of a term extends it, or a slow upstream would never be replaced.
        if tip_time_ms == self.term_tip_time_ms {
            self.term_start_us = now_us;
        }
    }

    /// Takes the time at which the second upstream proved that it had the block which has just arrived, if it did.
    /// Returns whether the stream must move to it.
    pub fn record_lead(&mut self, proven_at_us: Option<u64>, max_lag_us: u64, now_us: u64) -> bool {
        let proven_at_us = proven_at_us.filter(|_| self.second != self.current);
        let is_late =
            proven_at_us.is_some_and(|time_us| time_us.max(self.opened_at_us) + max_lag_us < now_us);
        let is_preferred = proven_at_us.is_some()
            && self.second < self.current
            && now_us >= self.opened_at_us + self.return_delay_us;
        self.late_block_count = if is_late || is_preferred { self.late_block_count + 1 } else { 0 };
        let must_move = self.late_block_count >= MAX_LATE_BLOCK_COUNT;
        if must_move && is_preferred {
            self.return_delay_us = MAX_RETURN_DELAY_US.min(2 * self.return_delay_us);
        }
        must_move
    }

    /// Notes that a recent block has been saved, and whether the previous one had expired.
    pub fn record_readiness(&mut self, has_expired: bool, tip_time_ms: u64, now_us: u64) {
        self.expiry_count += usize::from(has_expired);
        if self.current > 0 && now_us >= self.second_reset_at_us + MIN_RETURN_DELAY_US {
            (self.second, self.second_reset_at_us) = (0, now_us);
        }
        self.frame_timeout_us = MIN_FRAME_TIMEOUT_US;
        self.start_term(tip_time_ms, now_us);
    }

    pub fn has_expired_repeatedly(&self) -> bool {
        self.expiry_count >= MAX_EXPIRY_COUNT
    }

    fn start_term(&mut self, tip_time_ms: u64, now_us: u64) {
        (self.term_start_us, self.term_tip_time_ms) = (now_us, tip_time_ms);
    }

    /// Returns whether a term of `term_us` has ended with too little gain on the chain.
    pub fn poll_term(&mut self, term_us: u64, tip_time_ms: u64, timers: &mut Timers) -> bool {
        if !timers.poll(self.term_start_us + term_us) {
            return false;
        }
        let gain_us = tip_time_ms.saturating_sub(self.term_tip_time_ms).saturating_mul(1000);
        self.start_term(tip_time_ms, timers.now.monotonic_us);
        timers.start(term_us);
        gain_us < MIN_CATCH_UP_RATIO * term_us
    }
}
