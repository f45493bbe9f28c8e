//! Decides when the timeouts of a starved host are short although its timers are late.
//!
//! Late timers lengthen all timeouts, since a repetition only adds to the load of a saturated host. But if views were timely
//! at the same lateness, that lateness does not explain a stall, and peers have probably failed. The timeouts then omit it until
//! views are timely again. That time is paid from a budget that only timely views refill, so a cluster that is slow as a whole
//! has none. See `journal/repetition-budget.md`.

/// The budget lasts for at most this many block intervals.
const MAX_INTERVAL_COUNT: u64 = 32;
/// A timely view adds this multiple of its duration.
const REFILL_FACTOR: u64 = 2;
/// The weight of the latest view in the mean duration is the inverse of this.
const MEAN_VIEW_COUNT: u64 = 8;
/// A view counts in that mean with at most this many block intervals.
const MAX_SAMPLE_INTERVAL_COUNT: u64 = 4;
/// The lateness must have lasted for this many timely views. The first views of a sudden overload are timely too.
const MIN_LATE_VIEW_COUNT: u64 = 8;

#[derive(Clone, Copy)]
pub struct FailoverBudget {
    block_interval_us: u64,
    /// By how much a view may exceed the usual duration before it counts as stalled.
    tolerance_us: u64,
    entered_at_us: u64,
    mean_view_us: u64,
    /// What the lateness of timers made of `hedge_us` in the last timely view.
    timely_hedge_us: u64,
    /// The timely views since the last one without a `late_hedge_us`.
    late_view_count: u64,
    /// As of `entered_at_us`.
    remaining_us: u64,
    /// Whether a view has stalled since the last timely one.
    has_stalled: bool,
}

impl FailoverBudget {
    pub fn new(block_interval_us: u64, tolerance_us: u64) -> Self {
        Self {
            block_interval_us,
            tolerance_us,
            entered_at_us: 0,
            mean_view_us: block_interval_us,
            timely_hedge_us: 0,
            late_view_count: 0,
            remaining_us: 0,
            has_stalled: false,
        }
    }

    /// Takes over the measurements of the `previous` epoch.
    pub fn continue_from(&mut self, previous: &Self) {
        *self =
            Self { block_interval_us: self.block_interval_us, tolerance_us: self.tolerance_us, ..*previous };
    }

    /// The monotonic time from which the current view counts as stalled.
    pub fn get_stall_time_us(&self) -> u64 {
        self.entered_at_us + self.mean_view_us.max(self.block_interval_us) + self.tolerance_us
    }

    /// Takes the start of a view. `late_hedge_us` is what the lateness of timers now makes of `hedge_us`, or 0 if that is little.
    pub fn enter_view(&mut self, now_us: u64, late_hedge_us: u64) {
        let (interval_us, is_stalled) = (self.block_interval_us, now_us >= self.get_stall_time_us());
        let elapsed_us = now_us - std::mem::replace(&mut self.entered_at_us, now_us);
        let sample_us = elapsed_us.min(MAX_SAMPLE_INTERVAL_COUNT * interval_us);
        self.mean_view_us = ((MEAN_VIEW_COUNT - 1) * self.mean_view_us + sample_us) / MEAN_VIEW_COUNT;
        self.has_stalled |= is_stalled;
        if self.has_stalled {
            self.remaining_us = self.remaining_us.saturating_sub(elapsed_us);
        }
        if !is_stalled && 4 * self.mean_view_us <= 5 * interval_us {
            let remaining_us = self.remaining_us + REFILL_FACTOR * elapsed_us;
            self.remaining_us = remaining_us.min(MAX_INTERVAL_COUNT * interval_us);
            self.late_view_count = if late_hedge_us > 0 { self.late_view_count + 1 } else { 0 };
            self.timely_hedge_us =
                if self.late_view_count >= MIN_LATE_VIEW_COUNT { late_hedge_us } else { 0 };
            self.has_stalled = false;
        }
    }

    /// Has stalls shorten nothing until the next timely view, after a pause of this process.
    pub fn clear_lateness(&mut self) {
        self.timely_hedge_us = 0;
    }

    /// The `late_hedge_us` that the timeouts need not allow for at `now_us`, or 0.
    pub fn get_omitted_hedge_us(&self, now_us: u64) -> u64 {
        let is_stalled = self.has_stalled || now_us >= self.get_stall_time_us();
        if is_stalled && now_us < self.entered_at_us + self.remaining_us { self.timely_hedge_us } else { 0 }
    }

    /// The `late_hedge_us` that a stall of the current view would omit, or 0.
    pub fn predict_omitted_hedge_us(&self) -> u64 {
        self.get_omitted_hedge_us(self.get_stall_time_us())
    }
}
