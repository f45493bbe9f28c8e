//! What must hold once the faults have ended.

use rand::{RngExt, seq::SliceRandom};
use tiercert_types::{Height, Level, State, development::Faults};

use super::{Campaign, pick};
use crate::{MILLISECOND, ProcessId, Property, ProposalTactic, SECOND, Simulation, Tactics, Violation};

/// The 3 s until a refusal, after 2 s in which votes from before the partition may still form certificates.
const REFUSAL_TIMEOUT_US: u64 = 5 * SECOND;

/// With longer slots, a transaction may expire during the turns of a few faulty proposers.
const MAX_SHORT_INTERVAL_MS: u64 = 2000;

impl Campaign {
    pub(super) fn end_faults(&mut self) {
        std::mem::take(&mut self.undos).into_values().for_each(|undo| undo(&mut self.simulation));
        self.simulation.network.drop_rules.clear();
        for process in &mut self.simulation.processes {
            (process.max_sync_us, process.max_job_us) = (4 * MILLISECOND, 4 * MILLISECOND);
        }
        self.log(format_args!("the faults end"));
        if self.rng.random_bool(0.6) {
            self.silence_byzantine_validators();
        }
        // Validators that are merely down may use up the rest of the fault bound.
        if self.rng.random_bool(0.3) {
            let faulty_count =
                self.list_processes(Simulation::is_faulty).len() - self.simulation.config.twins.len();
            let mut candidates = self.list_processes(|simulation, process| !simulation.is_faulty(process));
            candidates.shuffle(&mut self.rng);
            for &process in &candidates[..self.fault_bound - faulty_count] {
                self.log(format_args!("process {process} stays down"));
                self.simulation.crash(process);
            }
        }
    }

    fn silence_byzantine_validators(&mut self) {
        self.log(format_args!("the Byzantine validators fall silent"));
        self.simulation.set_tactics(Tactics::default());
        for process in self.list_processes(|simulation, process| !simulation.is_correct(process)) {
            self.simulation.pause(process);
        }
    }

    /// Each of f consecutive faulty proposers may cost the longest view timeout.
    fn get_progress_timeout_us(&self) -> u64 {
        let fault_bound = self.fault_bound as u64;
        (60 + 15 * fault_bound) * SECOND
            + (8 + 2 * fault_bound)
                * self.simulation.config.block_interval_ms.saturating_sub(500)
                * MILLISECOND
    }

    fn list_running(&self) -> Vec<ProcessId> {
        self.list_processes(|simulation, process| {
            simulation.is_correct(process) && simulation.get_state(process).is_some()
        })
    }

    pub(super) fn require_progress(&mut self) -> Result<(), Violation> {
        let (running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
        let (entry, simulation) = (pick(&mut self.rng, &running), &mut self.simulation);
        let shown_height = simulation.get_chain().len() as u64;
        simulation.wait_for_new_block(&running, Level::Saved, timeout_us)?;
        simulation.wait_until(
            "all are ready, and store every block that was shown",
            timeout_us,
            |simulation| {
                running.iter().all(|&process| {
                    simulation.get_state(process) == Some(State::Ready)
                        && simulation.get_stored_height(process) >= Height(shown_height)
                })
            },
        )?;
        let transaction = simulation.create_transaction(100, 120_000);
        if simulation.config.block_interval_ms <= MAX_SHORT_INTERVAL_MS
            && simulation.submit(entry, &transaction) == Some(Ok(()))
        {
            let id = transaction.compute_id();
            simulation.wait_until("an accepted transaction is final", timeout_us, |simulation| {
                simulation.is_included(&id)
            })?;
        }
        Ok(())
    }

    /// Starts all validators. The Byzantine ones perform their roles, and censor in all other ways.
    pub(super) fn require_inclusion(&mut self) -> Result<(), Violation> {
        let has_long_slots = self.simulation.config.block_interval_ms > MAX_SHORT_INTERVAL_MS;
        let tactics = if has_long_slots {
            Tactics { proposals: ProposalTactic::SteeredSchedule, ..Tactics::default() }
        } else {
            Tactics {
                fills_pools: self.rng.random(),
                proposals: pick(
                    &mut self.rng,
                    &[ProposalTactic::Correct, ProposalTactic::ClaimedViews, ProposalTactic::SteeredSchedule],
                ),
                ..Tactics::default()
            }
        };
        self.log(format_args!("all validators run, with {tactics:?}"));
        let (correct, timeout_us) =
            (self.list_processes(Simulation::is_correct), self.get_progress_timeout_us());
        let simulation = &mut self.simulation;
        for process in 0..simulation.processes.len() {
            simulation.start(process);
            simulation.resume(process);
            simulation.set_faults(process, Faults::default());
        }
        simulation.set_tactics(tactics);
        simulation.wait_for_new_block(&correct, Level::Saved, timeout_us)?;
        if has_long_slots {
            return simulation.require_fair_schedule();
        }
        let cycle_us =
            simulation.processes.len().min(20) as u64 * simulation.config.block_interval_ms * MILLISECOND;
        simulation.run_for(3 * SECOND + cycle_us)?;
        simulation.require_inclusion(&correct[..correct.len().min(8)])
    }

    /// P5: splits the validators so that no t of them reach each other, and heals the split.
    pub(super) fn require_refusal(&mut self) -> Result<(), Violation> {
        self.silence_byzantine_validators();
        // Messages that were held back or injected earlier arrive within this time.
        self.simulation.run_for(3 * SECOND)?;
        let (mut running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
        running.shuffle(&mut self.rng);
        let simulation = &mut self.simulation;
        let threshold = simulation.config.regions.len() - self.fault_bound;
        let group = &running[..self.rng.random_range(running.len() + 1 - threshold..threshold)];
        simulation.partition(group, false, u64::MAX);
        let last_slot = (simulation.get_time_us() / MILLISECOND + 50) / simulation.config.block_interval_ms;
        simulation.run_for(
            REFUSAL_TIMEOUT_US + simulation.config.block_interval_ms.saturating_sub(500) * MILLISECOND,
        )?;
        for _ in 0..6 {
            let transaction = simulation.create_transaction(10, 60_000);
            let accepting =
                running.iter().find(|&&process| simulation.submit(process, &transaction) == Some(Ok(())));
            if accepting.is_some()
                || simulation.get_chain().last().is_some_and(|block| block.header.slot > last_slot)
            {
                simulation.checker.report(
                    Property::P5,
                    format!("process {accepting:?} serves, or the chain grows, without a quorum"),
                );
            }
            simulation.run_for(SECOND / 2)?;
        }
        simulation.network.drop_rules.clear();
        simulation.wait_for_new_block(&running, Level::Saved, timeout_us).map(drop)
    }
}
