//! The budget for the hedges of a validator whose timers are late.
//!
//! Late timers do not show whether a hedge is useful. Beside healthy hosts a certificate comes at once or needs a failover.
//! If all hosts are saturated it is only late, and each hedge delays it further. So hedges are prompt while progress repays
//! them, and each one beyond the budget doubles what lateness may add to their timeout. See `journal/repetition-budget.md`.

/// What a hedge repeats. Each kind has its own budget.
#[derive(Clone, Copy)]
pub enum Repetition {
    /// It costs a few messages and probes, as a late view does. Each view that ends in time repays a part.
    Vote,
    /// It costs a second check or merge, which may be most of a block's work. Each full certificate repays a part.
    Share,
}

struct Limits {
    /// The repayments for one hedge.
    price: u64,
    /// The hedges in a row that lengthen no timeout.
    burst_count: u64,
    max_backoff_level: u64,
}

impl Repetition {
    fn get_limits(self) -> Limits {
        match self {
            // The burst lasts for 6 s, since f failures at once may cost several views.
            Self::Vote => Limits { price: 2, burst_count: 8, max_backoff_level: 5 },
            Self::Share => Limits { price: 8, burst_count: 1, max_backoff_level: 4 },
        }
    }
}

#[derive(Clone, Copy)]
pub struct RepetitionBudget {
    /// By kind, the outstanding repayments.
    debts: [u64; 2],
    /// By kind, the monotonic time until which further hedges count as the same one.
    charged_until_us: [u64; 2],
}

impl Default for RepetitionBudget {
    /// Progress must first earn the burst, since validators that start together saturate their host.
    fn default() -> Self {
        let limits = [Repetition::Vote, Repetition::Share].map(Repetition::get_limits);
        Self { debts: limits.map(|limits| limits.price * limits.burst_count), charged_until_us: [0; 2] }
    }
}

impl RepetitionBudget {
    /// The hedges within `period_us` have one cause, and are charged once.
    pub fn charge_hedge(&mut self, kind: Repetition, now_us: u64, period_us: u64) {
        let (Limits { price, burst_count, max_backoff_level }, index) = (kind.get_limits(), kind as usize);
        if now_us >= self.charged_until_us[index] {
            self.charged_until_us[index] = now_us + period_us;
            self.debts[index] = (self.debts[index] + price).min(price * (burst_count + max_backoff_level));
        }
    }

    pub fn record_progress(&mut self, kind: Repetition) {
        self.debts[kind as usize] = self.debts[kind as usize].saturating_sub(1);
    }

    /// The number of unpaid hedges beyond the burst.
    pub fn get_backoff_level(&self, kind: Repetition) -> u64 {
        let Limits { price, burst_count, .. } = kind.get_limits();
        self.debts[kind as usize].div_ceil(price).saturating_sub(burst_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_level_grows_beyond_the_earned_burst_and_falls_with_progress() {
        let mut budget = RepetitionBudget::default();
        (0..100).for_each(|_| budget.record_progress(Repetition::Vote));
        let levels = Vec::from_iter((0..15).map(|period| {
            [0, 9]
                .into_iter()
                .for_each(|offset_us| budget.charge_hedge(Repetition::Vote, 10 * period + offset_us, 10));
            budget.get_backoff_level(Repetition::Vote)
        }));
        assert_eq!(levels, [0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 5, 5]);
        (0..10).for_each(|_| budget.record_progress(Repetition::Vote));
        assert_eq!([Repetition::Vote, Repetition::Share].map(|kind| budget.get_backoff_level(kind)), [0, 0]);
    }
}
