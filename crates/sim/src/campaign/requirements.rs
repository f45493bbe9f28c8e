//! What must hold once the faults have ended.

use rand::{RngExt, seq::SliceRandom};
use tiercert_protocol::{MAX_ANSWER_BYTES, Message};
use tiercert_types::{Height, Level, State, development::Faults};

use super::{Campaign, pick};
use crate::{
    Config, Host, MILLISECOND, ProcessId, Property, ProposalTactic, SECOND, Simulation, Tactics, Traffic,
    Violation,
};

/// The 3 s until a refusal, after 2 s in which votes from before the partition may still form certificates.
const REFUSAL_TIMEOUT_US: u64 = 5 * SECOND;

/// With longer slots, a transaction may expire during the turns of a few faulty proposers.
const MAX_SHORT_INTERVAL_MS: u64 = 2000;

const CATCH_UP_PAYLOAD_BYTES: usize = 60_000;
const CATCH_UP_TRANSACTION_COUNT: usize = 640;
const LINK_BYTES_PER_SECOND: u64 = 100_000;
/// The longest time until a validator that catches up gets a block over idle links.
const MAX_CATCH_UP_STALL_US: u64 = 7 * SECOND;
/// Likewise after peers acknowledged requests and sent nothing, which looks like a slow link.
const MAX_ACKNOWLEDGED_STALL_US: u64 = 60 * SECOND;

/// Whether a few turns outlast a transaction, and the Byzantine validators can hold the three consecutive turns from
/// which they pass further ones to each other.
pub(super) fn allows_schedule_capture(config: &Config) -> bool {
    config.byzantine.len() >= 3 && config.block_interval_ms > MAX_SHORT_INTERVAL_MS
}

impl Campaign {
    /// Ends every fault that has a duration.
    pub(super) fn undo_faults(&mut self) {
        std::mem::take(&mut self.undos).into_values().for_each(|undo| undo(&mut self.simulation));
        self.simulation.network.drop_rules.clear();
    }

    /// Ends every fault that has a duration, and makes all processes and hosts fast again.
    pub(super) fn restore_cluster(&mut self) -> Result<(), Violation> {
        // A stall cannot be cancelled, since the events after it are already scheduled.
        let stall_end_us = self.simulation.hosts.iter().map(Host::get_stall_end_us).max().unwrap_or(0);
        self.run_for(stall_end_us.saturating_sub(self.simulation.get_time_us()))?;
        self.undo_faults();
        for process in &mut self.simulation.processes {
            (process.max_sync_us, process.max_job_us) = (4 * MILLISECOND, 4 * MILLISECOND);
        }
        for host in &mut self.simulation.hosts {
            (host.cpu_slowdown, host.disk_slowdown) = (1.0, 1.0);
        }
        self.log(format_args!("the faults end"));
        Ok(())
    }

    pub(super) fn end_faults(&mut self) -> Result<(), Violation> {
        self.restore_cluster()?;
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
        Ok(())
    }

    fn silence_byzantine_validators(&mut self) {
        self.log(format_args!("the Byzantine validators fall silent"));
        self.simulation.set_tactics(Tactics::default());
        for process in self.list_processes(|simulation, process| !simulation.is_correct(process)) {
            self.simulation.pause(process);
        }
    }

    /// Each of f consecutive faulty proposers may cost the longest view timeout.
    pub(super) fn get_progress_timeout_us(&self) -> u64 {
        let fault_bound = self.fault_bound as u64;
        (60 + 15 * fault_bound) * SECOND
            + (8 + 2 * fault_bound)
                * self.simulation.config.block_interval_ms.saturating_sub(500)
                * MILLISECOND
    }

    pub(super) fn list_running(&self) -> Vec<ProcessId> {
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
            // A deferred submission may still be refused.
            simulation.wait_until("an accepted transaction is final", timeout_us, |simulation| {
                simulation.is_included(&id) || simulation.is_refused_late(entry, id)
            })?;
        }
        Ok(())
    }

    /// Starts all validators, which deviate only by `tactics`. Returns the correct ones once they save a new block.
    pub(super) fn start_all(&mut self, tactics: Tactics) -> Result<Vec<ProcessId>, Violation> {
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
        Ok(correct)
    }

    /// Whether [`Campaign::require_catch_up`] takes few blocks, and each key runs in one process.
    pub(super) fn allows_catch_up(&self) -> bool {
        let Config { regions, twins, block_interval_ms, .. } = &self.simulation.config;
        regions.len() <= 5
            && twins.is_empty()
            && *block_interval_ms <= 500
            && self.simulation.get_genesis().parameters.max_block_bytes > CATCH_UP_PAYLOAD_BYTES
    }

    /// Withholds the history from a validator that hears every new block, until it lacks more than it may buffer.
    /// Then it must fetch that history faster than one link allows, and without a stall, while the pool still fills blocks.
    pub(super) fn require_catch_up(&mut self) -> Result<(), Violation> {
        let mut correct = self.start_all(Tactics::default())?;
        correct.shuffle(&mut self.rng);
        let (lagging, entry, all) = (correct[0], correct[1], self.list_processes(|_, _| true));
        self.log(format_args!("process {lagging} falls behind"));
        let simulation = &mut self.simulation;
        let first_index = simulation.get_chain().len();
        let mut max_stall_us = MAX_ACKNOWLEDGED_STALL_US;
        if self.rng.random_bool(0.7) {
            simulation.network.filter =
                Some(Box::new(|message| !matches!(message, Message::FinalAcknowledgement { .. })));
            max_stall_us = MAX_CATCH_UP_STALL_US;
        }
        simulation.drop_traffic(&all, &[lagging], &[Traffic::Blocks], u64::MAX);
        simulation.drop_traffic(&all, &[lagging], &[Traffic::Proposals], 5 * SECOND);
        for _ in 0..CATCH_UP_TRANSACTION_COUNT {
            let transaction = simulation.create_transaction(CATCH_UP_PAYLOAD_BYTES, 60_000);
            simulation.submit(entry, &transaction);
            simulation.run_for(simulation.config.block_interval_ms * MILLISECOND)?;
        }
        let height = simulation.get_height(entry, Level::Full);
        let missing = simulation.get_chain()[first_index..].iter();
        let missing_bytes: u64 = missing.map(|block| block.body.len() as u64).sum();
        simulation.network.drop_rules.clear();
        simulation.network.filter = None;
        simulation.network.bulk_bytes_per_second = Some(LINK_BYTES_PER_SECOND);
        let deadline_us =
            simulation.get_time_us() + max_stall_us + missing_bytes * SECOND / LINK_BYTES_PER_SECOND * 3 / 4;
        let mut timeout_us = max_stall_us;
        while let previous_height = simulation.get_height(lagging, Level::Full)
            && previous_height < height
        {
            simulation.wait_until("the lagging validator gets its next block", timeout_us, |simulation| {
                simulation.get_height(lagging, Level::Full) > previous_height
            })?;
            // A later request may wait behind one whole answer on its link.
            timeout_us = (max_stall_us + MAX_ANSWER_BYTES as u64 * SECOND / LINK_BYTES_PER_SECOND)
                .min(deadline_us.saturating_sub(simulation.get_time_us()));
        }
        simulation.network.bulk_bytes_per_second = None;
        simulation.wait_for_new_block(&correct, Level::Saved, 60 * SECOND).map(drop)
    }

    /// Pauses or delays any number of validators, and then requires that all are soon ready.
    pub(super) fn require_recovery(&mut self) -> Result<(), Violation> {
        let correct = self.start_all(Tactics::default())?;
        let mut slow = correct.clone();
        slow.shuffle(&mut self.rng);
        slow.truncate(self.rng.random_range(1..=correct.len()));
        let (count, duration_us) = (self.rng.random_range(1..=5), pick(&mut self.rng, &[2, 15, 60]) * SECOND);
        if self.rng.random() {
            self.log(format_args!("processes {slow:?} pause {count} times for {duration_us} us"));
            self.simulation.pause_repeatedly(&slow, count, duration_us)?;
        } else {
            self.log(format_args!(
                "processes {slow:?} send {duration_us} us late, for {count} times as long"
            ));
            for (delay_us, period_us) in [(duration_us, count as u64 * duration_us), (0, 0)] {
                let faults = Faults { delay_ms: delay_us / MILLISECOND, ..Faults::default() };
                slow.iter().for_each(|&process| self.simulation.set_faults(process, faults.clone()));
                self.simulation.run_for(period_us)?;
            }
        }
        self.log(format_args!("the slow period ends"));
        self.simulation.require_recovery(&correct).map(drop)
    }

    /// The Byzantine validators perform their roles, and censor in all other ways.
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
        let correct = self.start_all(tactics)?;
        let simulation = &mut self.simulation;
        if has_long_slots {
            return simulation.require_fair_schedule();
        }
        let cycle_us =
            simulation.processes.len().min(20) as u64 * simulation.config.block_interval_ms * MILLISECOND;
        simulation.run_for(3 * SECOND + cycle_us)?;
        simulation.require_inclusion(&correct[..correct.len().min(8)])
    }

    /// The Byzantine validators perform their roles, and flood the others.
    pub(super) fn require_flood_tolerance(&mut self) -> Result<(), Violation> {
        if self.simulation.config.byzantine.is_empty() || self.simulation.config.block_interval_ms > 500 {
            return Ok(());
        }
        self.start_all(Tactics::default())?;
        let flood = self.draw_flood();
        self.simulation.require_flood_tolerance(flood)
    }

    /// The Byzantine proposers collude, once the timeouts have shrunk after the earlier faults.
    pub(super) fn require_short_gaps(&mut self) -> Result<(), Violation> {
        self.start_all(Tactics::default())?;
        self.simulation.run_for(10 * SECOND)?;
        self.log(format_args!("the Byzantine proposers collude"));
        self.simulation.set_tactics(Tactics { proposals: ProposalTactic::Colluding, ..Tactics::default() });
        self.simulation.require_short_gaps(60 * SECOND)
    }

    /// P5: splits the validators so that no t of them reach each other, and heals the split. If `is_one_way`,
    /// messages still pass from the next proposer to the first group, and from both to the second.
    pub(super) fn require_refusal(&mut self, is_one_way: bool) -> Result<(), Violation> {
        self.silence_byzantine_validators();
        // Messages that were held back or injected earlier arrive within this time.
        self.simulation.run_for(3 * SECOND)?;
        let (mut running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
        running.shuffle(&mut self.rng);
        let simulation = &mut self.simulation;
        let threshold = simulation.config.regions.len() - self.fault_bound;
        let group_size = self.rng.random_range(running.len() + 1 - threshold..threshold);
        if is_one_way {
            let validator = simulation.get_validator(running[0]).expect("the process is running");
            let proposer = validator.get_diagnostics().roles.proposers[0] as ProcessId;
            running.sort_by_key(|&process| process != proposer);
            let (sources, receivers) = running.split_at((group_size + 1).min(running.len()));
            simulation.drop_traffic(&running[1..], &running[..1], &Traffic::ALL, u64::MAX);
            simulation.drop_traffic(receivers, sources, &Traffic::ALL, u64::MAX);
        } else {
            simulation.partition(&running[..group_size], false, u64::MAX);
        }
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
                simulation.get_current_mut().checker.report(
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
