//! An operator who drains validators before stopping them, and a record of what clients see meanwhile.

use tiercert_sim::{MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::{DrainError, NotReadyReason};

use crate::support::*;

const SAMPLE_INTERVAL_US: u64 = 20 * MILLISECOND;
/// Longer than any drain of these tests.
const DRAIN_TIMEOUT_US: u64 = 1000 * SECOND;

pub struct Operator {
    pub simulation: Simulation,
    /// Runs before each sample, for faults and loads that change with time.
    pub apply_conditions: Box<dyn FnMut(&mut Simulation)>,
    /// By process, for how long it has refused clients while it was running and not drained.
    refusal_times_us: Vec<u64>,
}

impl Operator {
    pub fn new(simulation: Simulation) -> Self {
        let refusal_times_us = vec![0; simulation.processes.len()];
        Self { simulation, apply_conditions: Box::new(|_| {}), refusal_times_us }
    }

    pub fn run_for(&mut self, duration_us: u64) -> TestResult {
        for _ in 0..duration_us / SAMPLE_INTERVAL_US {
            (self.apply_conditions)(&mut self.simulation);
            self.simulation.run_for(SAMPLE_INTERVAL_US)?;
            for (process, time_us) in self.refusal_times_us.iter_mut().enumerate() {
                let validator = self.simulation.get_validator(process);
                let reason = validator.and_then(|validator| validator.get_health().not_ready_reason);
                if reason.is_some_and(|reason| reason != NotReadyReason::Drained) {
                    *time_us += SAMPLE_INTERVAL_US;
                }
            }
        }
        Ok(())
    }

    /// Returns for how long each process has refused clients since the last call.
    pub fn take_refusal_times_us(&mut self) -> Vec<u64> {
        std::mem::replace(&mut self.refusal_times_us, vec![0; self.simulation.processes.len()])
    }

    pub fn take_max_refusal_ms(&mut self) -> u64 {
        self.take_refusal_times_us().into_iter().fold(0, u64::max) / MILLISECOND
    }

    /// Runs until the drain of each of `processes` has ended.
    pub fn wait_for_results(
        &mut self,
        processes: &[ProcessId],
    ) -> Result<Vec<Result<(), DrainError>>, Violation> {
        for _ in 0..DRAIN_TIMEOUT_US / SAMPLE_INTERVAL_US {
            self.run_for(SAMPLE_INTERVAL_US)?;
            let get_result = |&process| self.simulation.get_validator(process).unwrap().get_drain_result();
            if let Some(results) = processes.iter().map(get_result).collect() {
                return Ok(results);
            }
        }
        panic!("the drains of {processes:?} have not ended\n{}", self.simulation.describe_processes());
    }

    pub fn drain_validator(&mut self, process: ProcessId) -> Result<Result<(), DrainError>, Violation> {
        self.simulation.start_drain(process);
        Ok(self.wait_for_results(&[process])?[0])
    }
}
