//! Runs floods, and requires that false reports do not delay the full certificates.

use std::collections::BTreeMap;

use tiercert_types::Level;

use crate::{Delivery, Flood, MILLISECOND, Property, SECOND, Simulation, Traffic, Violation};

/// The time in which the validators adapt to the start or the end of a flood.
const SETTLING_US: u64 = 2 * SECOND;
const MEASURED_US: u64 = 5 * SECOND;
const MAX_ADDED_DELAY_US: u64 = 25 * MILLISECOND;

impl Simulation {
    /// Replaces any earlier flood. It is independent of the [`Tactics`](crate::Tactics).
    pub fn start_flood(&mut self, flood: Flood, duration_us: u64) {
        let end_us = self.now_us.saturating_add(duration_us);
        self.get_current_mut().adversary.start_flood(flood, end_us);
    }

    /// Returns the shortest time from a preliminary to a full certificate, as the mean over the correct validators.
    /// Longer ones depend on the proposer and the roles.
    fn measure_merge_delay_us(&mut self) -> Result<u64, Violation> {
        self.run_for(SETTLING_US)?;
        let first_index = self.deliveries.len();
        self.run_for(MEASURED_US)?;
        let (mut preliminary_times_us, mut delays_us) = (BTreeMap::new(), BTreeMap::new());
        for &Delivery { time_us, process, level, height } in &self.deliveries[first_index..] {
            if level == Level::Preliminary {
                preliminary_times_us.insert((process, height), time_us);
            } else if level == Level::Full
                && let Some(start_us) = preliminary_times_us.get(&(process, height))
            {
                let delay_us = delays_us.entry(process).or_insert(MEASURED_US);
                *delay_us = (time_us - start_us).min(*delay_us);
            }
        }
        Ok(delays_us.values().sum::<u64>().checked_div(delays_us.len() as u64).unwrap_or(MEASURED_US))
    }

    /// Returns how much longer merges take during false reports than both before and after.
    pub fn measure_false_report_delay_us(&mut self) -> Result<u64, Violation> {
        // A false report matters only if its sender then ignores the request, so it does in all three periods.
        let (correct, byzantine): (Vec<_>, Vec<_>) =
            (0..self.processes.len()).partition(|&process| self.is_correct(process));
        self.drop_traffic(&byzantine, &correct, &[Traffic::Merging], 3 * (SETTLING_US + MEASURED_US));
        self.measure_flood_delay_us(Flood::FalseReports)
    }

    /// Returns how much longer merges take during `flood` than both before and after.
    pub fn measure_flood_delay_us(&mut self, flood: Flood) -> Result<u64, Violation> {
        let before_us = self.measure_merge_delay_us()?;
        self.start_flood(flood, SETTLING_US + MEASURED_US);
        let during_us = self.measure_merge_delay_us()?;
        let after_us = self.measure_merge_delay_us()?;
        Ok(during_us.saturating_sub(before_us.max(after_us)))
    }

    /// Runs `flood` under the checker. For false reports, it also compares the merges with those before and after.
    pub fn require_flood_tolerance(&mut self, flood: Flood) -> Result<(), Violation> {
        // The other floods get their senders ignored, which may cost as much time as their silence.
        if flood != Flood::FalseReports {
            self.start_flood(flood, SETTLING_US + MEASURED_US);
            return self.run_for(SETTLING_US + MEASURED_US);
        }
        let added_us = self.measure_false_report_delay_us()?;
        if added_us > MAX_ADDED_DELAY_US {
            self.get_current_mut()
                .checker
                .report(Property::Latency, format!("false reports add {added_us} us to a merge"));
        }
        self.run_for(0)
    }
}
