//! The fault schedule of a campaign. Each seed enables only some kinds, so that no kind always masks another.

use rand::{RngExt, seq::SliceRandom};
use tiercert_types::{Height, development::Faults};

use super::{Campaign, pick};
use crate::{
    Conditions, DiskFault, DropRule, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation,
    SourceTactic, Tactics, Traffic, Violation,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Partition,
    DropTraffic,
    Degrade,
    Crash,
    CrashAll,
    Pause,
    ReplaceDisk,
    DamageBlock,
    SlowProcess,
    ClockJump,
    Flood,
}

pub(super) const FAULTS: [Fault; 11] = [
    Fault::Partition,
    Fault::DropTraffic,
    Fault::Degrade,
    Fault::Crash,
    Fault::CrashAll,
    Fault::Pause,
    Fault::ReplaceDisk,
    Fault::DamageBlock,
    Fault::SlowProcess,
    Fault::ClockJump,
    Fault::Flood,
];

/// Those that leave disks and clocks alone, and so need no bound on the faulty members of each set.
pub(super) const TRANSIENT_FAULTS: [Fault; 6] =
    [Fault::Partition, Fault::DropTraffic, Fault::Degrade, Fault::Crash, Fault::Pause, Fault::SlowProcess];

impl Campaign {
    pub(super) fn configure_processes(&mut self) {
        let forge_probability = pick(&mut self.rng, &[0.0, 0.0, 0.0, 0.02]);
        for process in 0..self.simulation.processes.len() {
            let rng = &mut self.rng;
            let faults = match self.simulation.is_correct(process) {
                true => {
                    Faults { forge_probability, stale_probability: forge_probability, ..Faults::default() }
                }
                false => Faults {
                    forge_probability: pick(rng, &[0.0, 0.0, 0.3, 1.0]),
                    stale_probability: pick(rng, &[0.0, 0.0, 0.3]),
                    equivocate: rng.random(),
                    corrupt_combine: rng.random_bool(0.3),
                    withhold: rng.random_bool(0.2),
                    inflate_activity: rng.random_bool(0.3),
                    ..Faults::default()
                },
            };
            self.simulation.processes[process].clock_offset_us = rng.random_range(-10_000..=10_000);
            self.log(format_args!("process {process}: {faults:?}"));
            self.simulation.set_faults(process, faults);
        }
        use ProposalTactic::*;
        let tactics = Tactics {
            assembles_certificates: self.rng.random_bool(0.7),
            withholds_preliminary: self.rng.random_bool(0.3),
            proposals: match self.rng.random_range(0..31) {
                _ if self.has_application() && self.rng.random() => FalseExecutions,
                0..6 => Correct,
                6 => FullBlock,
                7..16 => Variants,
                16 => FabricatedParents,
                17 | 18 => ClaimedViews,
                19 => SteeredSchedule,
                20 | 21 => InconsistentParity,
                22..26 => FalseRoles,
                26 => Equivocation,
                27..30 => Colluding,
                _ => Withheld,
            },
            holds_group_secret: self.rng.random_bool(0.1),
            sources: match self.rng.random_bool(0.3) {
                true => pick(&mut self.rng, &SourceTactic::FAULTY),
                false => SourceTactic::Correct,
            },
            floods_proposers: false,
            fills_pools: self.rng.random_bool(0.1),
            attaches_forged_proofs: self.rng.random_bool(0.1),
            forges_stripes: self.rng.random_bool(0.1),
            misroutes_stripes: self.rng.random_bool(0.1),
            forges_relayed_shares: self.rng.random_bool(0.1),
            forges_execution_votes: self.has_application() && self.rng.random_bool(0.3),
            falsifies_delays: self.rng.random_bool(0.3),
            sends_probes: self.rng.random_bool(0.05),
            omits_voters: self.rng.random_bool(0.15),
            requests_merges: self.rng.random_bool(0.1),
            falsifies_recovery: self.rng.random(),
            mutation_probability: pick(&mut self.rng, &[0.0, 0.0, 0.2]),
            flood_count: pick(&mut self.rng, &[0, 0, 1, 4]),
        };
        self.log(format_args!("{tactics:?}"));
        self.simulation.set_tactics(tactics);
    }

    pub(super) fn inject_faults(&mut self, faults: &[Fault]) -> Result<(), Violation> {
        let mut enabled: Vec<_> = faults.iter().copied().filter(|_| self.rng.random_bool(0.45)).collect();
        enabled.push(if self.exceeds_fault_bound { Fault::ReplaceDisk } else { Fault::DropTraffic });
        let time_scale = (self.simulation.config.block_interval_ms / 2000).max(1);
        let max_gap_us =
            time_scale * pick(&mut self.rng, &[200 * MILLISECOND, 600 * MILLISECOND, 2 * SECOND]);
        let span_us = time_scale
            * if self.rng.random_bool(0.03) {
                40 * SECOND
            } else {
                self.rng.random_range(2 * SECOND..10 * SECOND)
            };
        let end_us = self.simulation.get_time_us() + span_us;
        while self.simulation.get_time_us() < end_us {
            let gap_us = self.rng.random_range(0..max_gap_us);
            self.run_for(gap_us)?;
            self.submit_transactions();
            if self.has_application() && self.rng.random() {
                self.disturb_applications();
            }
            let fault = pick(&mut self.rng, &enabled);
            let max_duration_us = pick(&mut self.rng, &[span_us / 200, span_us / 8, span_us / 4, span_us]);
            let duration_us = self.rng.random_range(0..max_duration_us);
            self.apply_fault(fault, duration_us);
        }
        Ok(())
    }

    /// Runs the simulation, and ends each fault when it is due.
    pub(super) fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let end_us = self.simulation.get_time_us() + duration_us;
        while let Some(entry) = self.undos.first_entry().filter(|entry| *entry.key() <= end_us) {
            let (time_us, undo) = entry.remove_entry();
            self.run_until(time_us)?;
            undo(&mut self.simulation);
        }
        self.run_until(end_us)
    }

    fn run_until(&mut self, end_us: u64) -> Result<(), Violation> {
        while let Some(clients) =
            self.clients.as_mut().filter(|clients| !clients.is_paused && clients.step_at_us < end_us)
        {
            self.simulation.run_for(clients.step_at_us.saturating_sub(self.simulation.get_time_us()))?;
            clients.submit_step(&mut self.simulation);
        }
        self.simulation.run_for(end_us - self.simulation.get_time_us())
    }

    /// Submits a new transaction that may expire soon, and an earlier one again.
    pub(super) fn submit_transactions(&mut self) {
        let (payload_bytes, lifetime_ms) =
            (self.rng.random_range(0..600), pick(&mut self.rng, &[300, 2000, 60_000]));
        self.transactions.push(self.simulation.create_transaction(payload_bytes, lifetime_ms));
        for index in [self.transactions.len() - 1, self.rng.random_range(0..self.transactions.len())] {
            let process = self.rng.random_range(0..self.simulation.processes.len());
            self.simulation.submit(process, &self.transactions[index]);
        }
    }

    /// Returns one process, about f of them, or about half.
    pub(super) fn draw_group(&mut self) -> Vec<ProcessId> {
        let mut processes = self.list_processes(|_, _| true);
        processes.shuffle(&mut self.rng);
        let sizes = [1, self.fault_bound, self.fault_bound + 1, processes.len() / 2];
        processes.truncate(pick(&mut self.rng, &sizes));
        processes
    }

    pub(super) fn defer(&mut self, delay_us: u64, undo: impl FnOnce(&mut Simulation) + 'static) {
        let first_us = self.simulation.get_time_us() + delay_us;
        let time_us =
            (first_us..).find(|time_us| !self.undos.contains_key(time_us)).expect("undos is finite");
        self.undos.insert(time_us, Box::new(undo));
    }

    pub(super) fn crash_for(&mut self, process: ProcessId, duration_us: u64) {
        self.simulation.crash(process);
        self.defer(duration_us, move |simulation| simulation.start(process));
    }

    pub(super) fn crash(&mut self, processes: Vec<ProcessId>, max_duration_us: u64) {
        for process in processes {
            let duration_us = self.rng.random_range(0..=max_duration_us);
            self.crash_for(process, duration_us);
        }
    }

    /// The height up to which every correct validator stores every block undamaged.
    pub(super) fn get_common_height(&self) -> Height {
        let correct = self.list_processes(Simulation::is_correct).into_iter();
        correct.map(|process| self.simulation.get_stored_height(process)).min().unwrap_or(Height::ZERO)
    }

    /// Whether at most f validators are faulty if `process` is.
    pub(super) fn is_within_fault_bound(&self, process: ProcessId) -> bool {
        let validator_count = self.simulation.config.regions.len();
        let faulty = self
            .list_processes(|simulation, process| process < validator_count && simulation.is_faulty(process));
        faulty.len() < self.fault_bound || self.simulation.is_faulty(process)
    }

    fn apply_fault(&mut self, fault: Fault, duration_us: u64) {
        let (group, all) = (self.draw_group(), self.list_processes(|_, _| true));
        let (process, now_us) = (group[0], self.simulation.get_time_us());
        self.log(format_args!("{fault:?} on {group:?} for {duration_us} us"));
        let common_height = self.get_common_height();
        let (simulation, rng) = (&mut self.simulation, &mut self.rng);
        match fault {
            Fault::Partition => simulation.partition(&group, rng.random_bool(0.3), duration_us),
            Fault::DropTraffic => {
                let traffic = Traffic::ALL.into_iter().filter(|_| rng.random_bool(0.2)).collect();
                let mut draw_side = || if rng.random() { all.clone() } else { group.clone() };
                let (senders, recipients) =
                    if now_us % 2 == 0 { (all.clone(), draw_side()) } else { (draw_side(), all.clone()) };
                let rule = DropRule { senders, recipients, traffic, until_us: now_us + duration_us };
                self.log(format_args!("{rule:?}"));
                self.simulation.network.drop_rules.push(rule);
            }
            Fault::Degrade => {
                simulation.network.conditions = Conditions {
                    loss_probability: pick(rng, &[0.0, 0.05, 0.3]),
                    duplicate_probability: pick(rng, &[0.0, 0.2]),
                    hold_probability: pick(rng, &[0.05, 0.5, 1.0]),
                    max_hold_us: pick(rng, &[20 * MILLISECOND, 500 * MILLISECOND, 3 * SECOND]),
                };
                self.defer(duration_us, |simulation| simulation.network.conditions = Conditions::default());
            }
            Fault::Flood => {
                let flood = self.draw_flood();
                self.simulation.start_flood(flood, duration_us.min(10 * SECOND));
            }
            Fault::Crash => self.crash(group, duration_us),
            Fault::CrashAll => self.crash(all, duration_us / 4),
            Fault::Pause => {
                simulation.pause(process);
                self.defer(duration_us, move |simulation| simulation.resume(process));
            }
            Fault::ReplaceDisk => self.replace_disk(process, duration_us),
            Fault::DamageBlock => {
                if common_height > Height::ZERO && simulation.is_correct(process) {
                    simulation.damage_block(process, Height(rng.random_range(1..=common_height.0)));
                }
            }
            Fault::SlowProcess if let Some(index) = simulation.get_host_index(process) => {
                let host = &mut simulation.hosts[index];
                match rng.random_range(0..4) {
                    0 => host.cpu_slowdown = pick(rng, &[1.0, 5.0, 30.0]),
                    1 => host.disk_slowdown = pick(rng, &[1.0, 50.0, 500.0]),
                    2 => host.cpu_stalled_until_us = host.cpu_stalled_until_us.max(now_us + duration_us),
                    _ => host.disk_stalled_until_us = host.disk_stalled_until_us.max(now_us + duration_us),
                }
            }
            Fault::SlowProcess => {
                for process in group {
                    let durations_us = [4 * MILLISECOND, 100 * MILLISECOND, SECOND];
                    simulation.processes[process].max_sync_us = pick(rng, &durations_us);
                    simulation.processes[process].max_job_us = pick(rng, &durations_us);
                }
            }
            Fault::ClockJump => {
                // If t clocks agreed on a distant time, the chain would follow them, and wait for it later.
                let max_offset_us =
                    if process < self.fault_bound { 5 * 3600 * SECOND } else { SECOND } as i64;
                let offset_us = rng.random_range(-max_offset_us..=max_offset_us);
                simulation.processes[process].clock_offset_us = offset_us;
                self.slow_clocks.extend((offset_us < 0).then_some(simulation.processes[process].node));
                self.defer(duration_us, move |simulation| simulation.processes[process].clock_offset_us = 0);
            }
        }
    }

    fn replace_disk(&mut self, process: ProcessId, duration_us: u64) {
        let is_within_bound = self.is_within_fault_bound(process);
        let fault = match self.rng.random_range(0..3) {
            _ if self.exceeds_fault_bound => DiskFault::Empty,
            0 if is_within_bound => DiskFault::Empty,
            1 if is_within_bound => self.restore_fault,
            _ => return self.simulation.back_up_disk(process),
        };
        self.log(format_args!("{fault:?} disk on process {process}"));
        self.simulation.replace_disk(process, fault);
        self.crash(vec![process], duration_us / 4);
    }
}
