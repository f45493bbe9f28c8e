//! The bound on the time between two final blocks.

use tiercert_types::Level;

use crate::{MILLISECOND, Property, SECOND, Simulation, Violation};

const MAX_GAP_US: u64 = 10 * SECOND;
/// No schedule keeps an adversary from choosing consecutive turns. Each one beyond this many may add a view.
const MAX_RUN_LENGTH: usize = 5;
const FAULTY_VIEW_US: u64 = 1500 * MILLISECOND;

impl Simulation {
    /// Runs for `duration_us`, and returns the longest time in which no new height got its full certificate.
    pub fn measure_max_gap_us(&mut self, duration_us: u64) -> Result<u64, Violation> {
        let (mut last_us, first_index) = (self.now_us, self.deliveries.len());
        let (mut height, mut max_gap_us) = (self.get_chain().len() as u64, 0);
        self.run_for(duration_us)?;
        for delivery in &self.deliveries[first_index..] {
            if delivery.level == Level::Full && delivery.height.0 > height {
                max_gap_us = max_gap_us.max(delivery.time_us.saturating_sub(last_us));
                (height, last_us) = (delivery.height.0, delivery.time_us);
            }
        }
        Ok(max_gap_us.max(self.now_us.saturating_sub(last_us)))
    }

    /// Runs for `duration_us`. The bound holds on a reliable network, with slots of at most 500 ms.
    pub fn require_short_gaps(&mut self, duration_us: u64) -> Result<(), Violation> {
        let order = self.get_current().keys.compute_proposer_order().repeat(2);
        let runs = order.split(|proposer| !self.config.byzantine.contains(proposer));
        let excess_count = runs.map(<[_]>::len).max().unwrap_or(0).saturating_sub(MAX_RUN_LENGTH);
        let gap_us = self.measure_max_gap_us(duration_us)?;
        if gap_us > MAX_GAP_US + excess_count as u64 * FAULTY_VIEW_US {
            self.get_current_mut()
                .checker
                .report(Property::Gap, format!("no block became final for {} ms", gap_us / MILLISECOND));
        }
        self.run_for(0)
    }
}
