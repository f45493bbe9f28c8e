//! The commands of a forced handover.

use tiercert_protocol::{ForceError, Validator};
use tiercert_types::{ForceReport, ForceStatement, ForceSummary};

use super::Simulation;
use crate::ProcessId;

impl Simulation {
    fn run_command<T>(&mut self, process: ProcessId, command: impl FnOnce(&mut Validator) -> T) -> T {
        // A real validator has just advanced, so it knows the time.
        self.advance(process);
        let result = self
            .get_instance(process)
            .call(|supervisor| command(supervisor.get_validator_mut().expect("process is a validator")));
        self.execute_outputs(process);
        self.schedule_wake(self.now_us, process);
        result
    }

    /// As `epoch force report` does. [`Self::get_report`] has a result after the next sync.
    pub fn request_report(&mut self, process: ProcessId) -> Result<(), ForceError> {
        self.run_command(process, Validator::stop_voting)
    }

    pub fn get_report(&self, process: ProcessId) -> Option<ForceReport> {
        self.get_validator(process)?.build_report()
    }

    /// As `epoch force approve` does.
    pub fn approve_statement(
        &mut self,
        process: ProcessId,
        statement: &ForceStatement,
    ) -> Result<ForceSummary, ForceError> {
        let summary = self.run_command(process, |validator| validator.approve_statement(statement))?;
        if !summary.completes_change && summary.epoch.0 as usize == self.get_epoch() {
            self.add_forced_epoch();
        }
        Ok(summary)
    }
}
