//! The main loop of a run: it starts and ends faults and takes readings, each at its scheduled time.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::Arc,
    time::Duration,
};

use anyhow::Context as _;
use rayon::prelude::*;
use tiercert_client::Height;
use tiercert_devnet::{Exit, LocalNode};
use tiercert_report::results::UnexpectedExit;
use tiercert_types::{Epoch, development::Diagnostics};

use super::{
    context::Context,
    disk_faults::{create_backup, damage_recent_blocks, empty_directory, restore_backup},
    kill_audit::KillAudit,
    monitor::Monitor,
    prober::{ProbeMode, Prober},
    system::{HostReading, measure_disk_bytes, read_rss_bytes},
    validators::Validators,
};
use crate::{
    connectivity::{Connectivity, Reachability},
    history::Event,
    plan::Plan,
    scenario::{Fault, FaultKind, Role},
    time::{convert_to_seconds, convert_to_us},
};

/// The time between the readings of two validators at each end of the window, which keeps them from
/// disturbing a round.
const READING_SPACING: Duration = Duration::from_millis(1);
/// A starved validator may miss the timeout of a reading. Without the first one its totals would include its start, and
/// without the last one they would be 0.
const MAX_READING_ATTEMPT_COUNT: usize = 6;
const BACKUP_AGE_US: i64 = 5_500_000;
/// Diagnostics hold 64 heights. They are read every 20 slots, and a trace is given up after 32 heights.
const TRACE_INTERVAL_SLOTS: i64 = 20;
const MAX_TRACE_AGE: Height = 32;
/// The least change of the clock correction that is passed on to the validators.
const MIN_OFFSET_CHANGE_US: i64 = 500;
const LOG_TAIL_LINE_COUNT: usize = 12;

/// Steps of equal time run in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    EndFault(usize),
    StartFault(usize),
    BackUpDisks(usize),
    StartMeasuring,
    StopMeasuring,
    CollectTraces,
}

pub(super) struct Timeline<'a> {
    context: Arc<Context>,
    validators: &'a mut Validators,
    monitor: Monitor,
    prober: Prober,
    /// The followers, and the validators that a fault has put behind the chain at some time.
    lagging: BTreeSet<u32>,
    /// The epoch from whose members the modes of the probes follow.
    probed_epoch: Epoch,
    /// Those that may have been behind it since the last traces were collected. Their traces show their own delay
    /// or clock error, not a stage of the chain.
    untraced: BTreeSet<u32>,
    audits: Vec<KillAudit>,
    /// The remaining steps, the next one last.
    steps: Vec<(i64, Step)>,
    first_host_reading: HostReading,
    /// For each traced validator of this host, the height of the last recorded trace.
    traced_heights: BTreeMap<u32, Height>,
}

/// Returns how long before each end of the window the readings of `validator_count` validators begin.
pub(super) fn get_reading_lead_us(validator_count: usize) -> i64 {
    READING_SPACING.as_micros() as i64 * validator_count as i64 + 100_000
}

impl<'a> Timeline<'a> {
    /// `join_time_us` is `None` unless this host joins a run in progress, and then earlier faults are skipped.
    pub fn new(
        context: &Arc<Context>,
        validators: &'a mut Validators,
        join_time_us: Option<i64>,
    ) -> anyhow::Result<Self> {
        let (plan, scenario) = (&context.plan, &context.plan.scenario);
        let mut steps = Vec::new();
        for (fault, planned) in plan.faults.iter().enumerate() {
            steps.extend(planned.start_us.map(|time_us| (time_us, Step::StartFault(fault))));
            let earliest_end_us = planned.start_us.map_or(i64::MIN, |time_us| time_us + 1);
            steps.extend(planned.end_us.map(|time_us| (time_us.max(earliest_end_us), Step::EndFault(fault))));
            if planned.spec.kind == FaultKind::RollbackDisk {
                steps.extend(
                    planned.start_us.map(|time_us| (time_us - BACKUP_AGE_US, Step::BackUpDisks(fault))),
                );
            }
        }
        let interval_us = scenario.block_interval_ms as usize * 1000;
        let trace_times =
            (0..scenario.get_last_deadline_us()).step_by(TRACE_INTERVAL_SLOTS as usize * interval_us);
        steps.extend(trace_times.map(|time_us| (time_us + interval_us as i64 / 2, Step::CollectTraces)));
        steps.retain(|(time_us, _)| Some(*time_us) > join_time_us);
        let lead_us = get_reading_lead_us(validators.cluster.get_layout().validators.len());
        steps.push((-lead_us, Step::StartMeasuring));
        steps.push((convert_to_us(scenario.duration_s) - lead_us, Step::StopMeasuring));
        steps.sort_by(|left, right| right.cmp(left));

        for (&fault, targets) in &validators.active_faults {
            let (time_us, targets) = (plan.faults[fault].start_us, targets.clone());
            context.recorder.record(Event::FaultStarted { fault, time_us, targets });
        }
        let traced =
            list_traced_validators(plan).filter(|&validator| validators.get_local(validator).is_some());
        let mut timeline = Self {
            traced_heights: traced.map(|validator| (validator, 0)).collect(),
            context: context.clone(),
            validators,
            monitor: Monitor::start(context)?,
            prober: Prober::start(context)?,
            lagging: plan.iter_followers().collect(),
            probed_epoch: Epoch::ZERO,
            untraced: BTreeSet::new(),
            audits: Vec::new(),
            steps,
            first_host_reading: HostReading::read(),
        };
        timeline.update_probes();
        Ok(timeline)
    }

    pub fn get_next_time_us(&self) -> i64 {
        self.steps.last().map_or(i64::MAX, |(time_us, _)| *time_us)
    }

    /// Whether the readings are complete, no target of a fault is still expected to catch up, and no result is pending.
    pub fn is_settled(&self) -> bool {
        let last_deadline_us = self.context.plan.scenario.get_last_deadline_us();
        let is_optional =
            |&(time_us, step): &(i64, Step)| step == Step::CollectTraces || time_us > last_deadline_us;
        self.steps.iter().all(is_optional)
            && self.monitor.is_caught_up()
            && self.list_pending_results().is_empty()
    }

    fn list_pending_results(&self) -> Vec<u32> {
        self.monitor.list_unconfirmed_nodes(|| self.validators.list_serving())
    }

    pub fn run_due_steps(&mut self) -> anyhow::Result<()> {
        while let Some((due_us, step)) =
            self.steps.pop_if(|(time_us, _)| *time_us <= self.context.get_time_us())
        {
            match step {
                Step::StartFault(fault) => self.start_fault(fault)?,
                Step::EndFault(fault) => self.end_fault(fault)?,
                Step::BackUpDisks(fault) => {
                    let targets = &self.context.plan.faults[fault].targets;
                    self.change_disks(targets, |_, local| Ok(create_backup(local, fault)?))?
                }
                Step::StartMeasuring => {
                    let lateness = Duration::from_micros((self.context.get_time_us() - due_us).max(0) as u64);
                    self.first_host_reading = self.read_all_validators();
                    self.validators.sampler.is_measuring = true;
                    self.validators.network_meter.start_measuring(lateness)?;
                }
                Step::StopMeasuring => {
                    let usage = self.read_all_validators().compute_usage_since(self.first_host_reading);
                    self.context.recorder.record(Event::HostUsage(usage));
                    let usage = self.validators.network_meter.stop_measuring()?;
                    self.context.recorder.record(Event::NetworkUsage(Box::new(usage)));
                    for total in self.validators.sampler.take_totals() {
                        self.context.recorder.record(Event::ValidatorUsage(Box::new(total)));
                    }
                }
                Step::CollectTraces => {
                    self.collect_traces(false);
                    self.record_footprints();
                }
            }
        }
        Ok(())
    }

    pub fn record_exits(&mut self) {
        while let Some(exit) =
            self.validators.unrecorded_exits.pop().or_else(|| self.validators.cluster.poll_exit())
        {
            self.update_probes();
            record_unexpected_exit(&self.context, &exit);
        }
        self.record_shutdowns();
    }

    /// Records processes that have exited, passes the clock correction on, and repeats failed requests.
    pub fn supervise_validators(&mut self) -> anyhow::Result<()> {
        self.record_exits();
        if self.probed_epoch < self.context.membership.lock().get_latest_epoch() {
            self.update_probes();
        }
        let offset_us = self.context.clock.get_offset_us();
        if (offset_us - self.validators.clock_offset_us).abs() >= MIN_OFFSET_CHANGE_US {
            self.validators.clock_offset_us = offset_us;
        } else if !self.validators.has_unconfirmed_faults {
            return Ok(());
        }
        self.validators.apply_faults()
    }

    fn record_shutdowns(&mut self) {
        while let Some(exit) = self.validators.cluster.poll_termination() {
            match exit.is_orderly() {
                true => self
                    .context
                    .recorder
                    .record(Event::Shutdown { validator: exit.index, time_us: self.context.get_time_us() }),
                false => record_unexpected_exit(&self.context, &exit),
            }
        }
    }

    /// Records the state of the applications, and whatever the run has awaited in vain.
    pub fn record_final_states(&self) {
        self.monitor.record_pending_catch_ups();
        let nodes = self.list_pending_results();
        if !nodes.is_empty() {
            self.context.recorder.record(Event::PendingResults(nodes));
        }
        self.monitor.record_applications(&self.validators.list_responsive());
    }

    /// Records the new traces that are complete or too old to become so, or with `is_last` all new ones.
    pub fn collect_traces(&mut self, is_last: bool) {
        let traced: Vec<u32> = self.traced_heights.keys().copied().collect();
        let untraced = self.untraced.clone();
        if self.monitor.is_caught_up() {
            let (faults, active_faults) = (&self.context.plan.faults, &self.validators.active_faults);
            let delaying =
                active_faults.iter().filter(|(fault, _)| faults[**fault].spec.kind.requires_catch_up());
            self.untraced = delaying.flat_map(|(_, targets)| targets).copied().collect();
        }
        for (validator, Diagnostics { mut traces, .. }) in
            self.validators.take_readings(&traced, Duration::ZERO)
        {
            traces.sort_by_key(|trace| trace.height);
            let newest_height = traces.last().map_or(0, |trace| trace.height);
            let traced_height = self.traced_heights.entry(validator).or_default();
            for trace in traces {
                let is_complete =
                    is_last || trace.saved_us.is_some() || trace.height + MAX_TRACE_AGE < newest_height;
                if is_complete && trace.height > *traced_height {
                    *traced_height = trace.height;
                    if !untraced.contains(&validator) {
                        self.context.recorder.record(Event::Trace(Box::new(trace)));
                    }
                }
            }
        }
    }

    fn record_footprints(&self) {
        for node in self.traced_heights.keys().copied().chain(self.context.plan.iter_archives()) {
            if let Some(local) = self.validators.get_local(node)
                && let Some(rss_bytes) = self.validators.cluster.get_pid(node).and_then(read_rss_bytes)
            {
                let (time_us, disk_bytes) = (self.context.get_time_us(), measure_disk_bytes(&local.data_dir));
                self.context.recorder.record(Event::Footprint { node, time_us, disk_bytes, rss_bytes });
            }
        }
    }

    fn read_all_validators(&mut self) -> HostReading {
        let (host_reading, running) = (HostReading::read(), self.validators.cluster.get_running_indices());
        let mut readings = self.validators.take_readings(&running, READING_SPACING);
        let mut missing = self.list_responsive_validators();
        for attempt in 1..=MAX_READING_ATTEMPT_COUNT {
            missing.retain(|missing| !readings.iter().any(|(validator, _)| validator == missing));
            if attempt < MAX_READING_ATTEMPT_COUNT {
                readings.extend(self.validators.take_readings(&missing, READING_SPACING));
            }
        }
        if let missing_count @ 1.. = missing.len() {
            tracing::warn!("{missing_count} validators sent no diagnostics, so their counters are inexact");
        }
        readings
            .retain(|(validator, _)| self.context.membership.lock().get_latest_set().contains(*validator));
        if let Some((_, diagnostics)) = readings.pop() {
            self.context.recorder.record(Event::Roles(Box::new(diagnostics.roles)));
        }
        host_reading
    }

    fn list_responsive_validators(&self) -> Vec<u32> {
        let responsive = self.validators.list_responsive().into_iter();
        responsive.filter(|node| self.context.plan.iter_validators().contains(node)).collect()
    }

    fn start_fault(&mut self, fault: usize) -> anyhow::Result<()> {
        let context = self.context.clone();
        let Fault { kind, target, .. } = &context.plan.faults[fault].spec;
        let targets = match target.role {
            None | Some(Role::Observer) => context.plan.faults[fault].targets.clone(),
            Some(role) => self
                .find_role_holders(role, target.get_size(0, context.plan.rosters.get_reference_size(target))),
        };
        self.untraced.extend(targets.iter().filter(|_| kind.requires_catch_up()));
        let mut killed = self.validators.cluster.get_running_indices();
        killed.retain(|validator| kind.sends_sigkill() && targets.contains(validator));
        self.validators.active_faults.insert(fault, targets.clone());
        self.validators.apply_faults()?;
        self.record_exits();
        self.update_probes();
        let time_us = context.get_time_us();
        tracing::info!("{:.1} s: {kind} starts on {} validators", convert_to_seconds(time_us), targets.len());
        context.recorder.record(Event::FaultStarted { fault, time_us: Some(time_us), targets });
        self.start_audit(&killed, time_us);
        Ok(())
    }

    fn end_fault(&mut self, fault: usize) -> anyhow::Result<()> {
        let context = self.context.clone();
        let mut targets = self.validators.active_faults.remove(&fault).unwrap_or_default();
        let (planned, kind) = (&context.plan.faults[fault], context.plan.faults[fault].spec.kind);
        if kind.kills_process() {
            self.wait_for_audits()?;
            self.record_shutdowns();
        }
        self.change_disks(&targets, |validator, local| match kind {
            FaultKind::WipeDisk => Ok(empty_directory(&local.data_dir)?),
            FaultKind::RollbackDisk => Ok(restore_backup(local, fault)?),
            FaultKind::DamageDisk => {
                let owner = context.membership.lock().get_owner(validator);
                damage_recent_blocks(&local.data_dir, context.genesis.chain_id, owner)
            }
            _ => Ok(()),
        })?;
        let time_us = context.get_time_us();
        tracing::info!("{:.1} s: {kind} ends", convert_to_seconds(time_us));
        context.recorder.record(Event::FaultEnded { fault, time_us });
        self.validators.apply_faults()?;
        if planned.has_catch_up {
            self.lagging.extend(&targets);
            self.untraced.extend(&targets);
            targets.retain(|&target| !self.is_permanently_absent(target, planned.start_us));
            if !targets.is_empty() {
                targets.retain(|&target| self.validators.get_local(target).is_some());
                self.monitor.await_catch_up(fault, &targets, time_us);
            }
        }
        self.update_probes();
        Ok(())
    }

    /// Whether a fault without an end has kept `validator` from serving since `time_us` or earlier.
    fn is_permanently_absent(&self, validator: u32, time_us: Option<i64>) -> bool {
        self.validators.active_faults.iter().any(|(&fault, targets)| {
            let planned = &self.context.plan.faults[fault];
            let prevents_service = planned.spec.kind.halts_process()
                || !self.context.plan.list_unready_slow_targets(&planned.spec, &[validator]).is_empty()
                || (planned.spec.kind == FaultKind::ClockSkew && self.validators.has_wrong_clock(validator));
            prevents_service
                && planned.start_us <= time_us
                && planned.end_us.is_none()
                && targets.contains(&validator)
        })
    }

    /// Records in the background what the disks of `killed` hold, before a restart lets them catch up.
    fn start_audit(&mut self, killed: &[u32], time_us: i64) {
        let disks = killed.iter().filter_map(|&validator| {
            Some((validator, self.validators.get_local(validator)?.data_dir.clone()))
        });
        let has_quorum = self.validators.compute_connectivity().has_quorum;
        self.audits.push(KillAudit::start(self.context.clone(), disks.collect(), time_us, has_quorum));
    }

    /// An audit holds the lock on a data directory, so it must end before a restart.
    pub fn wait_for_audits(&mut self) -> anyhow::Result<()> {
        self.audits.drain(..).try_for_each(KillAudit::finish)
    }

    fn update_probes(&mut self) {
        self.probed_epoch = self.context.membership.lock().get_latest_epoch();
        let Connectivity { reachabilities, .. } = self.validators.compute_connectivity();
        let modes = self.validators.list_responsive().into_iter().map(|validator| {
            let is_cut_off = reachabilities[validator as usize] == Reachability::CutOff;
            if is_cut_off || self.validators.has_wrong_clock(validator) {
                self.lagging.insert(validator);
                return (validator, ProbeMode::Complete);
            }
            (
                validator,
                if self.lagging.contains(&validator) { ProbeMode::Frequent } else { ProbeMode::Background },
            )
        });
        self.prober.set_modes(&modes.collect());
    }

    fn change_disks(
        &self,
        targets: &[u32],
        change_disk: impl Fn(u32, &LocalNode) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let disks =
            targets.iter().filter_map(|&validator| Some((validator, self.validators.get_local(validator)?)));
        Vec::from_iter(disks).into_par_iter().try_for_each(|(validator, local)| {
            change_disk(validator, local)
                .with_context(|| format!("cannot apply a disk fault to {}", local.data_dir.display()))
        })
    }

    /// Returns up to `count` validators that hold `role`, sorted, as the most advanced of a few local
    /// validators sees them.
    fn find_role_holders(&mut self, role: Role, count: usize) -> Vec<u32> {
        let mut responsive = self.validators.list_responsive();
        responsive.retain(|&node| self.context.membership.lock().get_latest_set().contains(node));
        let sample: Vec<_> =
            responsive.iter().copied().step_by(responsive.len().div_ceil(3).max(1)).collect();
        let readings = self.validators.take_readings(&sample, Duration::ZERO).into_iter();
        let Some((_, Diagnostics { roles, traces, .. })) =
            readings.max_by_key(|(_, reading)| reading.roles.view)
        else {
            tracing::warn!("no validator reported its roles, so the fault has no target");
            return Vec::new();
        };
        let candidates = match role {
            Role::Leader => {
                // A proposer whose block is received but not yet prepared has had its turn.
                let has_proposed = traces.iter().max_by_key(|trace| trace.height).is_some_and(|trace| {
                    trace.prepared_us.is_none() && roles.proposers.first() == Some(&trace.proposer)
                });
                roles.proposers[usize::from(has_proposed)..].to_vec()
            }
            Role::Combiner => roles.combiners,
            Role::Aggregator => roles.aggregators,
            Role::Merger => roles.mergers,
            Role::Relay => roles.relays,
            Role::Observer => unreachable!("the plan draws these targets"),
        };
        let mut holders = Vec::new();
        for validator in candidates {
            let is_halted = self.context.plan.is_halted_at(validator, Some(self.context.get_time_us()));
            if holders.len() < count && !is_halted && !holders.contains(&validator) {
                holders.push(validator);
            }
        }
        holders.sort_unstable();
        holders
    }
}

pub(super) fn record_unexpected_exit(context: &Context, exit: &Exit) {
    tracing::warn!("{exit}");
    let log = String::from_utf8_lossy(&fs::read(&exit.log).unwrap_or_default()).into_owned();
    let lines: Vec<&str> = log.lines().collect();
    context.recorder.record(Event::Exit(Box::new(UnexpectedExit {
        validator: exit.index,
        time_s: convert_to_seconds(context.get_time_us()),
        status: exit.status.to_string(),
        log_tail: lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"),
    })));
}

/// Returns, for each observer, the validator that it follows when the window starts.
fn list_traced_validators(plan: &Plan) -> impl Iterator<Item = u32> {
    let is_running = |validator: &u32| !plan.is_halted_at(*validator, Some(0));
    plan.observers.iter().filter_map(move |observer| observer.validators.iter().copied().find(is_running))
}
