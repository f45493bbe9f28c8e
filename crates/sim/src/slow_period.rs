//! However long delays and pauses were, the timeouts must be short again soon after their end.

use tiercert_types::{Level, State};

use crate::{MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};

/// The longest view timeout, which is 13.5 s, then a round of skip votes and the blocks that make a validator ready.
const MAX_RECOVERY_US: u64 = 25 * SECOND;
/// A catch-up gets hundreds of small blocks in a round trip.
const FETCH_US_PER_BLOCK: u64 = 5 * MILLISECOND;
/// Long enough for one timer to fire between two pauses.
const RUN_US: u64 = 50 * MILLISECOND;

impl Simulation {
    /// Pauses `processes` `pause_count` times in succession. They miss all messages of that time.
    pub fn pause_repeatedly(
        &mut self,
        processes: &[ProcessId],
        pause_count: usize,
        pause_us: u64,
    ) -> Result<(), Violation> {
        let all = Vec::from_iter(0..self.processes.len());
        self.drop_traffic(
            &all,
            processes,
            &Traffic::ALL,
            pause_count as u64 * (pause_us + RUN_US) - pause_us,
        );
        for _ in 0..pause_count {
            self.run_for(RUN_US)?;
            processes.iter().for_each(|&process| self.pause(process));
            self.run_for(pause_us)?;
            processes.iter().for_each(|&process| self.resume(process));
        }
        Ok(())
    }

    /// Requires that all of `processes` save a new block and are ready, within a fixed time plus that of fetching
    /// the blocks that they lack. Returns the time that took.
    pub fn require_recovery(&mut self, processes: &[ProcessId]) -> Result<u64, Violation> {
        let heights = processes.iter().map(|&process| self.get_height(process, Level::Full).0);
        let missed_count = self.get_chain().len() as u64 - heights.min().unwrap_or(0);
        let timeout_us = MAX_RECOVERY_US + missed_count * FETCH_US_PER_BLOCK;
        let saved_us = self.wait_for_new_block(processes, Level::Saved, timeout_us)?;
        let ready_us = self.wait_until(
            "all are ready after the slow period",
            timeout_us.saturating_sub(saved_us),
            |simulation| processes.iter().all(|&process| simulation.get_state(process) == Some(State::Ready)),
        )?;
        Ok(saved_us + ready_us)
    }
}
