//! Episodes with wrong clocks in a cluster that is otherwise healthy.

use rand::RngExt;
use tiercert_types::State;

use super::{Campaign, pick};
use crate::{MILLISECOND, ProcessId, Property, SECOND, Simulation, Violation};

impl Campaign {
    /// Runs before any other fault.
    pub(super) fn run_clock_episode(&mut self) -> Result<(), Violation> {
        let config = &self.simulation.config;
        if !config.byzantine.is_empty() || config.block_interval_ms > 2000 {
            return Ok(());
        }
        let victim = self.rng.random_range(0..config.regions.len());
        match self.rng.random_range(0..30) {
            0 | 1 => self.run_corrected_clocks(victim),
            2 => self.run_leading_clock(victim),
            _ => Ok(()),
        }
    }

    /// All clocks start behind. All but that of `victim` are corrected, at once or in steps, and what it receives is
    /// delayed by as much, at the same time or later.
    fn run_corrected_clocks(&mut self, victim: ProcessId) -> Result<(), Violation> {
        let lag_us = self.rng.random_range(4 * SECOND..8 * SECOND);
        let (step_count, gap_us) = pick(&mut self.rng, &[(1, 0), (1, 3 * SECOND), (20, 0)]);
        self.log(format_args!(
            "all clocks lag by {lag_us} us, and only that of process {victim} after {step_count} steps"
        ));
        let set_clocks = |simulation: &mut Simulation, correction_us: u64| {
            for (index, process) in simulation.processes.iter_mut().enumerate() {
                process.clock_offset_us =
                    if index == victim { 0 } else { correction_us as i64 } - lag_us as i64;
            }
        };
        set_clocks(&mut self.simulation, 0);
        self.run_for(lag_us + 3 * SECOND)?;
        for correction_us in (1..=step_count).map(|step| lag_us * step / step_count) {
            set_clocks(&mut self.simulation, correction_us);
            self.run_for(gap_us)?;
            self.simulation.set_lag(victim, correction_us);
            set_clocks(&mut self.simulation, correction_us);
            self.run_for(SECOND / 2)?;
        }
        self.run_for(2 * lag_us)?;
        self.simulation.set_lag(victim, 0);
        self.run_for(lag_us)
    }

    /// A validator whose clock is up to 2 s ahead stays ready, or reports the error.
    fn run_leading_clock(&mut self, victim: ProcessId) -> Result<(), Violation> {
        let lead_us = self.rng.random_range(1500 * MILLISECOND..=2 * SECOND);
        self.log(format_args!("process {victim} has the clock offset {lead_us} us"));
        self.run_for(5 * SECOND)?;
        self.simulation.processes[victim].clock_offset_us = lead_us as i64;
        for _ in 0..40 {
            self.run_for(130 * MILLISECOND)?;
            let refusing = self
                .list_processes(|simulation, process| simulation.get_state(process) != Some(State::Ready));
            let error_ms =
                self.simulation.get_validator(victim).map(|validator| validator.get_health().clock_error_ms);
            if refusing == [victim] && error_ms == Some(0) {
                let detail =
                    format!("process {victim} refuses with a clock {lead_us} us ahead, and reports no error");
                self.simulation.get_current_mut().checker.report(Property::Clock, detail);
            }
        }
        self.simulation.processes[victim].clock_offset_us = 0;
        Ok(())
    }
}
