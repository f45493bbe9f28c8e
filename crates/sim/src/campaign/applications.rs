//! Campaigns on a chain with an application, whose processes are slow, dead or of another version.

use rand::RngExt;
use tiercert_types::{Level, MAX_UNCERTIFIED_COUNT};

use super::{Campaign, faults::FAULTS, pick};
use crate::{ApplicationBehavior, MILLISECOND, Simulation, Violation};

impl Campaign {
    /// Restarts the applications of a random group with a random behavior, which lasts until their next restart.
    pub(super) fn disturb_applications(&mut self) {
        let behavior = ApplicationBehavior {
            is_running: self.rng.random_bool(0.8),
            execution_us: pick(&mut self.rng, &[1, 10, 10, 400, 3000]) * MILLISECOND,
            transaction_us: pick(&mut self.rng, &[0, 0, 300]) * MILLISECOND,
            max_block_gas: pick(&mut self.rng, &[None, Some(600)]),
            version: pick(&mut self.rng, &[0, 0, 1, 2]),
        };
        let group = self.draw_group();
        self.log(format_args!("{behavior:?} on {group:?}"));
        group.into_iter().for_each(|process| self.simulation.restart_application(process, behavior));
    }

    /// A result of another version may be certified after a repair, which then has to be repeated.
    pub(super) fn repair_applications(&mut self) -> Result<(), Violation> {
        let (timeout_us, simulation) = (self.get_progress_timeout_us(), &mut self.simulation);
        for _ in 0..=MAX_UNCERTIFIED_COUNT {
            (0..simulation.processes.len()).for_each(|process| simulation.restore_application(process));
            let count_results = |simulation: &Simulation| simulation.iter_certified_executions().count();
            let result_count = count_results(simulation);
            simulation.wait_until("a result is certified", timeout_us, |simulation| {
                count_results(simulation) > result_count
            })?;
        }
        Ok(())
    }

    /// Finality must resume whatever the applications do, and results once the applications are repaired.
    pub(super) fn run_with_applications(&mut self) -> Result<(), Violation> {
        self.configure_processes();
        self.inject_faults(&FAULTS)?;
        if !self.exceeds_fault_bound {
            self.end_faults()?;
            let (running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
            self.simulation.wait_for_new_block(&running, Level::Saved, timeout_us)?;
            self.repair_applications()?;
            self.require_progress()?;
        }
        self.simulation.finish()
    }
}
