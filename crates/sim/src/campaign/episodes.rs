//! Faults that take several steps or a long time, which independent short faults would rarely form.

use rand::{RngExt, seq::SliceRandom};
use tiercert_types::{Height, Level, Parameters};

use super::{Campaign, faults::FAULTS, pick};
use crate::{DiskFault, MILLISECOND, ProcessId, SECOND, Tactics, Traffic, Violation};

const COMMIT_TRAFFIC: [Traffic; 2] = [Traffic::CommitVotes, Traffic::Shares];
const VIEW_VOTE_TRAFFIC: [Traffic; 2] = [Traffic::PrepareVotes, Traffic::SkipVotes];
const PROOF_TRAFFIC: [Traffic; 2] = [Traffic::PrepareProofs, Traffic::SkipProofs];

#[derive(Clone, Copy, Debug)]
enum Episode {
    LongOutage,
    SlowDisks,
    DiskFaultSequence,
    CatchUpBeforeEvidence,
    StaggeredPartition,
    DamageAtRestart,
    WrongClock,
    SlowClockAndLinks,
    SmallerBlocks,
}

impl Campaign {
    pub(super) fn run_episode(&mut self) -> Result<(), Violation> {
        let validator_count = self.simulation.config.regions.len();
        let allows_disk_faults = self.simulation.config.byzantine.len() < self.fault_bound;
        let episode = match self.rng.random_range(0..100) {
            _ if allows_disk_faults && self.rng.random_bool(0.1) => Episode::CatchUpBeforeEvidence,
            _ if allows_disk_faults && self.rng.random_bool(0.6) => Episode::DiskFaultSequence,
            0..30 if validator_count <= 13 => Episode::LongOutage,
            30..32 if validator_count <= 5 => Episode::SlowDisks,
            ..52 => Episode::StaggeredPartition,
            52..70 => Episode::DamageAtRestart,
            70..80 => Episode::WrongClock,
            80..92 => Episode::SlowClockAndLinks,
            _ => Episode::SmallerBlocks,
        };
        self.log(format_args!("{episode:?}"));
        match episode {
            Episode::LongOutage => self.run_long_outage(),
            Episode::SlowDisks => self.run_slow_disks(),
            Episode::DiskFaultSequence => {
                (0..self.rng.random_range(2..=6)).try_for_each(|_| self.run_disk_fault())
            }
            Episode::CatchUpBeforeEvidence => self.run_catch_up_before_evidence(),
            Episode::StaggeredPartition => self.run_staggered_partition(),
            Episode::DamageAtRestart => self.run_damage_at_restart(),
            Episode::WrongClock => self.run_wrong_clock(),
            Episode::SlowClockAndLinks => self.run_slow_clock_and_links(),
            Episode::SmallerBlocks => self.run_smaller_blocks(),
        }
    }

    /// Restores disks that their validators know to be copies, alone or among other faults, and then requires progress.
    pub(super) fn restore_copies(&mut self) -> Result<(), Violation> {
        self.start_all(Tactics::default())?;
        self.configure_processes();
        self.restore_fault = DiskFault::Copy;
        for _ in 0..self.rng.random_range(1..=3) {
            self.run_disk_fault()?;
            if self.rng.random_bool(0.3) {
                self.inject_faults(&FAULTS)?;
            }
        }
        self.end_faults()?;
        self.require_progress()
    }

    fn run_for_up_to(&mut self, max_duration_us: u64) -> Result<(), Violation> {
        let duration_us = self.rng.random_range(0..max_duration_us);
        self.run_for(duration_us)
    }

    /// Submits `transaction_count` transactions in each of `step_count` equal parts of `duration_us`.
    fn run_with_load(
        &mut self,
        duration_us: u64,
        step_count: u64,
        transaction_count: usize,
    ) -> Result<(), Violation> {
        (0..step_count).try_for_each(|_| {
            (0..transaction_count).for_each(|_| self.submit_transactions());
            self.run_for(duration_us / step_count)
        })
    }

    fn draw_correct_process(&mut self) -> ProcessId {
        let correct = self.list_processes(|simulation, process| simulation.is_correct(process));
        pick(&mut self.rng, &correct)
    }

    /// The lengths in slots exceed, in turn, the windows of heights, of traces, of roles and of the transaction
    /// index, and the cap on proofs.
    fn run_long_outage(&mut self) -> Result<(), Violation> {
        let slot_count = match self.rng.random_range(0..200) {
            0 if self.simulation.processes.len() <= 5 => 5000,
            ..20 => 450,
            20..140 => 100,
            _ => 50,
        };
        let duration_us =
            slot_count * self.simulation.config.block_interval_ms.clamp(250, 2000) * MILLISECOND;
        let (group, all) = (self.draw_group(), self.list_processes(|_, _| true));
        let byzantine = self.list_processes(|simulation, process| !simulation.is_correct(process));
        let kind =
            if !byzantine.is_empty() && self.rng.random_bool(0.3) { 1 } else { self.rng.random_range(0..7) };
        self.log(format_args!("outage {kind} on {group:?} for {duration_us} us"));
        match kind {
            0 => self.simulation.drop_traffic(&all, &all, &COMMIT_TRAFFIC, duration_us),
            1 => {
                self.simulation.drop_traffic(&byzantine, &all, &COMMIT_TRAFFIC, duration_us);
                self.simulation.drop_traffic(&all, &byzantine, &COMMIT_TRAFFIC, duration_us);
                self.crash_for(group[0], duration_us);
            }
            2 | 3 => {
                let traffic = [pick(&mut self.rng, &Traffic::ALL), pick(&mut self.rng, &Traffic::ALL)];
                self.log(format_args!("{traffic:?}"));
                self.simulation.drop_traffic(
                    &all,
                    if kind == 2 { &all } else { &group },
                    &traffic,
                    duration_us,
                );
            }
            4 => self.simulation.partition(&group, self.rng.random_bool(0.3), duration_us),
            5 => group.into_iter().for_each(|process| self.crash_for(process, duration_us)),
            _ => {
                self.simulation.pause(group[0]);
                self.defer(duration_us, move |simulation| simulation.resume(group[0]));
            }
        }
        self.run_with_load(duration_us, 10, 1)?;
        if self.rng.random_bool(0.3) {
            self.crash(all, SECOND);
        }
        Ok(())
    }

    /// Syncs outlast the longest view timeout, so most views are both prepared and skipped.
    fn run_slow_disks(&mut self) -> Result<(), Violation> {
        let max_sync_us = pick(&mut self.rng, &[5, 15, 30]) * SECOND;
        self.simulation.processes.iter_mut().for_each(|process| process.max_sync_us = max_sync_us);
        self.run_with_load(60 * max_sync_us, 10, 1)
    }

    /// Copies disks at a random time. Later it restores one, often with a vote that few peers can know of.
    fn run_disk_fault(&mut self) -> Result<(), Violation> {
        let (victim, all) = (self.draw_correct_process(), self.list_processes(|_, _| true));
        for &process in &all {
            if self.rng.random() {
                self.simulation.back_up_disk(process);
            }
        }
        self.run_with_load(SECOND, 2, 1)?;
        self.run_for_up_to(3 * SECOND)?;
        if self.rng.random() {
            let others = self.list_processes(|_, process| process != victim);
            let duration_us = self.rng.random_range(0..3 * SECOND);
            self.simulation.drop_traffic(&all, &others, &PROOF_TRAFFIC, duration_us);
            self.simulation.drop_traffic(&all, &others, &VIEW_VOTE_TRAFFIC, duration_us);
            self.run_for_up_to(duration_us + 1)?;
        }
        if !self.is_within_fault_bound(victim) {
            return Ok(());
        }
        let fault = pick(&mut self.rng, &[self.restore_fault, self.restore_fault, DiskFault::Empty]);
        self.log(format_args!("{fault:?} disk on process {victim}"));
        self.simulation.replace_disk(victim, fault);
        if self.rng.random_bool(0.3) {
            // The validator then catches up before any answer shows that its log is old.
            let duration_us = self.rng.random_range(0..3 * SECOND);
            self.simulation.drop_traffic(&all, &[victim], &[Traffic::Recovery], duration_us);
        }
        let stopped = if self.rng.random() { all } else { vec![victim] };
        let max_duration_us = pick(&mut self.rng, &[0, SECOND]);
        self.crash(stopped, max_duration_us);
        self.run_for_up_to(3 * SECOND)?;
        if self.simulation.is_faulty(victim) && self.rng.random() {
            // After a resumption, only another start obtains a floor.
            self.crash(vec![victim], 0);
            self.run_for(3 * SECOND)?;
        }
        Ok(())
    }

    /// Restores an old disk in a stalled cluster. Only a store vote shows that it is old, and that arrives after the
    /// validator has fetched the missing blocks.
    fn run_catch_up_before_evidence(&mut self) -> Result<(), Violation> {
        let (victim, all) = (self.draw_correct_process(), self.list_processes(|_, _| true));
        self.undo_faults();
        self.simulation.back_up_disk(victim);
        let mut withheld = Traffic::ALL.to_vec();
        withheld.retain(|traffic| {
            ![Traffic::StoreVotes, Traffic::SavedCertificates, Traffic::Other].contains(traffic)
        });
        self.simulation.drop_traffic(&[victim], &all, &withheld, 6 * SECOND);
        // Most saved certificates then need the store vote of `victim`.
        let others = self.list_processes(|_, process| process != victim);
        self.simulation.drop_traffic(&others, &others, &[Traffic::StoreVotes], 17 * SECOND);
        self.run_for(5 * SECOND)?;
        if !self.is_within_fault_bound(victim) {
            return Ok(());
        }
        self.simulation.drop_traffic(&all, &all, &VIEW_VOTE_TRAFFIC, 12 * SECOND);
        self.run_for(SECOND)?;
        self.log(format_args!("Old disk on process {victim}"));
        self.simulation.replace_disk(victim, DiskFault::Old);
        self.simulation.drop_traffic(&all, &[victim], &[Traffic::Recovery], 5 * SECOND);
        self.simulation.start(victim);
        self.run_for(11 * SECOND)
    }

    /// Cuts off fewer than t validators one after another, and later connects them only to each other.
    fn run_staggered_partition(&mut self) -> Result<(), Violation> {
        let mut group = self.list_processes(|simulation, process| simulation.is_correct(process));
        group.shuffle(&mut self.rng);
        group.truncate(self.rng.random_range(2..=self.fault_bound.clamp(2, 4)));
        for &process in &group {
            self.log(format_args!("process {process} is cut off"));
            self.simulation.partition(&[process], false, u64::MAX);
            self.run_for_up_to(4 * SECOND)?;
        }
        self.run_for_up_to(8 * SECOND)?;
        self.log(format_args!("{group:?} reach each other"));
        self.simulation.network.drop_rules.clear();
        self.simulation.partition(&group, false, 4 * SECOND);
        self.run_with_load(4 * SECOND, 4, 1)
    }

    /// Damages recent blocks of a stopped validator. Their repair may be delayed.
    fn run_damage_at_restart(&mut self) -> Result<(), Violation> {
        self.run_with_load(3 * SECOND, 6, 2)?;
        let (victim, all) = (self.draw_correct_process(), self.list_processes(|_, _| true));
        self.simulation.crash(victim);
        let tip_height = self.simulation.get_stored_height(victim);
        if tip_height > Height::ZERO && tip_height == self.get_common_height() && self.rng.random() {
            let height = tip_height.saturating_sub(self.rng.random_range(0..4)).max(Height(1));
            self.log(format_args!("process {victim} has a damaged tip from height {height}"));
            self.simulation.damage_tip(victim, height);
            if self.rng.random() {
                self.crash(all.clone(), SECOND);
            }
        }
        let common_height = self.get_common_height();
        for height in Height(1).iter_through(common_height).rev().take(8) {
            if self.rng.random() {
                self.simulation.damage_block(victim, height);
            }
        }
        self.log(format_args!("process {victim} has damaged blocks up to height {common_height}"));
        let duration_us = self.rng.random_range(0..6 * SECOND);
        self.simulation.drop_traffic(&all, &[victim], &[Traffic::Blocks], duration_us);
        self.simulation.start(victim);
        self.run_with_load(duration_us, 4, 1)
    }

    fn run_wrong_clock(&mut self) -> Result<(), Violation> {
        let process = self.rng.random_range(0..self.fault_bound);
        let offset_us = pick(&mut self.rng, &[-5 * 3600, -60, -6, -2, 3, 6, 60, 5 * 3600]) * SECOND as i64;
        self.log(format_args!("process {process} has the clock offset {offset_us} us"));
        self.simulation.processes[process].clock_offset_us = offset_us;
        self.defer(6 * SECOND, move |simulation| simulation.processes[process].clock_offset_us = 0);
        self.run_with_load(6 * SECOND, 6, 1)
    }

    /// Delays all that a validator receives by as much as its clock is behind, so that old blocks look recent. The
    /// lag begins as a step or as a ramp, and the validator may restart under it.
    fn run_slow_clock_and_links(&mut self) -> Result<(), Violation> {
        let victim = self.draw_correct_process();
        let mut unreliable = self.slow_clocks.clone();
        unreliable.extend(&self.simulation.config.byzantine);
        unreliable.remove(&self.simulation.processes[victim].node);
        // The promise assumes that at most f peers are Byzantine or have a slow clock.
        if unreliable.len() > self.fault_bound {
            return Ok(());
        }
        self.undo_faults();
        let (lag_us, step_count) =
            (self.rng.random_range(3 * SECOND..6 * SECOND), pick(&mut self.rng, &[1, 1, 40]));
        self.log(format_args!("process {victim} lags by {lag_us} us after {step_count} steps"));
        for step in 1..=step_count {
            self.simulation.set_lag(victim, lag_us * step / step_count);
            self.run_for(SECOND / 2)?;
        }
        if self.rng.random_bool(0.3) {
            self.crash(vec![victim], 0);
        }
        self.run_with_load(3 * lag_us, 6, 1)?;
        self.simulation.set_lag(victim, 0);
        self.run_for(lag_us)
    }

    /// Lowers `max_block_bytes` while a validator lacks larger blocks, which may not be final yet.
    fn run_smaller_blocks(&mut self) -> Result<(), Violation> {
        let (absent, all) = (self.draw_correct_process(), self.list_processes(|_, _| true));
        self.simulation.crash(absent);
        if self.rng.random() {
            self.simulation.drop_traffic(&all, &all, &COMMIT_TRAFFIC, 2 * SECOND);
        }
        self.run_with_load(2 * SECOND, 4, 20)?;
        let parameters =
            Parameters { max_block_bytes: 2048, ..self.simulation.get_genesis().parameters.clone() };
        self.log(format_args!(
            "{parameters:?} at height {}",
            self.simulation.get_height(all[0], Level::Full)
        ));
        self.simulation.change_parameters(parameters);
        self.crash(all, SECOND);
        self.run_for(SECOND)
    }
}
