//! This host's validator and follower processes, kept in the state that the active faults demand.
//!
//! That state is recomputed from all active faults after each change, so faults may overlap in any way and
//! survive restarts. Counters are read before a process is killed or paused.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use parking_lot::Mutex;
use tiercert_devnet::{Cluster, Exit, Layout, LocalNode, fetch_diagnostics, put_faults, reset_maxima};
use tiercert_types::{
    PublicKey,
    development::{Diagnostics, Faults, KeyPrefix, get_key_prefix},
};

use super::{
    concurrency::map_concurrently, network_meter::NetworkMeter, sampler::Sampler, system::read_process,
};
use crate::{
    connectivity::{Connectivity, Effect, MAX_CLOCK_ERROR_US},
    membership::Membership,
    plan::Plan,
    scenario::{Direction, Fault, FaultKind},
};

pub(super) struct Validators {
    pub cluster: Cluster,
    pub membership: Arc<Mutex<Membership>>,
    pub sampler: Sampler,
    /// It owns the emulator, if any, which must run for as long as the processes do.
    pub network_meter: NetworkMeter,
    /// The sorted targets of each active fault, by its index in the scenario.
    pub active_faults: BTreeMap<usize, Vec<u32>>,
    /// The correction of this host's clock that the validators apply.
    pub clock_offset_us: i64,
    plan: Arc<Plan>,
    /// By validator.
    key_prefixes: Vec<KeyPrefix>,
    /// Validators to spawn once no fault keeps them dead. One that exits by itself is not among them.
    killed: BTreeSet<u32>,
    paused: BTreeSet<u32>,
    /// The faults that each process is known to have.
    applied_faults: BTreeMap<u32, Faults>,
    /// Whether a running process has not confirmed its faults.
    pub has_unconfirmed_faults: bool,
    /// The processes that had ended by themselves when a fault was to kill them.
    pub unrecorded_exits: Vec<Exit>,
}

impl Validators {
    /// `cluster` has no process yet. The first [`Self::apply_faults`] spawns them.
    pub fn new(plan: Arc<Plan>, cluster: Cluster, network_meter: NetworkMeter) -> Self {
        let layout = cluster.get_layout();
        let membership = Membership::new(&layout.genesis, &list_joiner_keys(layout));
        let key_prefixes =
            plan.iter_validators().map(|node| get_key_prefix(&layout.get_roster_entry(node).transport_key));
        Self {
            key_prefixes: key_prefixes.collect(),
            membership: Arc::new(Mutex::new(membership)),
            killed: layout.get_indices().into_iter().collect(),
            cluster,
            sampler: Sampler::default(),
            network_meter,
            active_faults: BTreeMap::new(),
            clock_offset_us: 0,
            plan,
            paused: BTreeSet::new(),
            applied_faults: BTreeMap::new(),
            has_unconfirmed_faults: false,
            unrecorded_exits: Vec::new(),
        }
    }

    pub fn get_local(&self, validator: u32) -> Option<&LocalNode> {
        self.cluster.get_layout().find_node(validator)
    }

    pub fn is_responsive(&self, validator: u32) -> bool {
        self.cluster.get_pid(validator).is_some() && !self.paused.contains(&validator)
    }

    pub fn list_responsive(&self) -> Vec<u32> {
        self.select_local(|validator| self.is_responsive(validator))
    }

    /// Returns the local nodes that no fault entitles to refuse requests.
    pub fn list_serving(&self) -> Vec<u32> {
        let slow_nodes = self
            .iter_active()
            .flat_map(|(fault, targets)| self.plan.list_unready_slow_targets(fault, targets));
        let mut connectivity = self.compute_connectivity_without(slow_nodes.collect());
        let skewed = self.iter_active().filter(|(fault, _)| fault.kind == FaultKind::ClockSkew);
        for &node in skewed.flat_map(|(_, targets)| targets) {
            connectivity.quorum_side_flags[node as usize] &= !self.has_wrong_clock(node);
        }
        connectivity
            .exclude_nodes_without_upstream(&self.plan.upstreams, self.membership.lock().get_latest_set());
        self.select_local(|node| connectivity.quorum_side_flags[node as usize])
    }

    /// Applies the active faults, and the exits on this host.
    pub fn compute_connectivity(&self) -> Connectivity {
        self.compute_connectivity_without(Vec::new())
    }

    fn compute_connectivity_without(&self, mut halted_nodes: Vec<u32>) -> Connectivity {
        halted_nodes.extend(self.select_local(|validator| self.cluster.get_pid(validator).is_none()));
        let effects =
            self.iter_active().filter_map(|(fault, targets)| Some((Effect::from_fault(fault)?, targets)));
        Connectivity::compute(
            self.plan.get_node_count(),
            self.membership.lock().get_latest_set(),
            effects.chain([(Effect::Halt, &halted_nodes[..])]),
        )
    }

    /// Whether an injected clock error entitles `validator` to refuse requests.
    pub fn has_wrong_clock(&self, validator: u32) -> bool {
        (self.compute_faults(validator).clock_offset_us - self.clock_offset_us).abs() > MAX_CLOCK_ERROR_US
    }

    pub fn apply_faults(&mut self) -> anyhow::Result<()> {
        let is_dead = |validator| self.has_fault(validator, FaultKind::kills_process);
        let is_paused = |validator| self.has_fault(validator, |kind| kind == FaultKind::Pause);
        let to_kill = self.select_local(|validator| is_dead(validator) && !self.killed.contains(&validator));
        let to_spawn = self.select_local(|validator| !is_dead(validator) && self.killed.contains(&validator));
        let to_pause = self.select_local(|validator| !is_dead(validator) && is_paused(validator));
        let to_resume =
            self.select_local(|validator| self.paused.contains(&validator) && !is_paused(validator));

        if self.sampler.is_measuring {
            self.take_readings(&[&to_kill[..], &to_pause].concat(), Duration::ZERO);
        }
        let changes_pids = !to_kill.is_empty() || !to_spawn.is_empty();
        let is_graceful = |validator: &u32| !self.has_fault(*validator, FaultKind::sends_sigkill);
        let to_terminate = Vec::from_iter(to_kill.iter().copied().filter(is_graceful));
        // A validator may still be shutting down when another fault kills it, or when it is due to restart.
        let abrupt = self.select_local(|validator| !is_graceful(&validator));
        self.cluster.terminate(&to_terminate);
        self.unrecorded_exits.extend(self.cluster.kill(&[&abrupt[..], &to_spawn].concat()));
        self.killed.extend(to_kill);
        let configured_faults = map_concurrently(&to_spawn, Duration::ZERO, |&validator| {
            let (path, faults) =
                (&self.cluster.get_layout().get_node(validator).config, self.compute_faults(validator));
            write_faults(path, &faults).with_context(|| format!("cannot update {}", path.display()))?;
            anyhow::Ok((validator, faults))
        });
        let configured_faults = configured_faults.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        self.cluster.spawn_all(&to_spawn)?;
        for (validator, faults) in configured_faults {
            self.sampler.reset_readings(validator);
            self.applied_faults.insert(validator, faults);
            self.killed.remove(&validator);
        }
        self.cluster.pause(&to_pause);
        self.cluster.resume(&to_resume);
        self.paused = to_pause.into_iter().collect();
        self.send_changed_faults();
        if changes_pids {
            self.cluster.write_manifest()?;
        }
        Ok(())
    }

    /// Reads the counters of those of `validators` that have a process here, and returns their diagnostics, with
    /// node indices. It omits the followers.
    pub fn take_readings(&mut self, validators: &[u32], spacing: Duration) -> Vec<(u32, Diagnostics)> {
        // Every validator is read just before the measured window, so its maxima cover only that.
        let fetch = if self.sampler.is_measuring { fetch_diagnostics } else { reset_maxima };
        let readings = map_concurrently(validators, spacing, |&validator| {
            let (pid, local) =
                (self.cluster.get_pid(validator)?, self.cluster.get_layout().validators.get(&validator)?);
            let diagnostics = self.is_responsive(validator).then(|| fetch(&local.api_url)).flatten();
            Some((validator, Instant::now(), read_process(pid)?, diagnostics))
        });
        let mut results = Vec::new();
        for (validator, time, process, diagnostics) in readings.into_iter().flatten() {
            self.sampler.add_process_reading(validator, time, process);
            if let Some(diagnostics) =
                diagnostics.and_then(|reading| self.membership.lock().translate_diagnostics(reading))
            {
                self.sampler.add_statistics(validator, &diagnostics.statistics);
                let final_traces = diagnostics.traces.iter().filter(|trace| trace.preliminary_us.is_some());
                if let Some(height) = final_traces.map(|trace| trace.height).max() {
                    self.sampler.add_height(validator, height);
                }
                results.push((validator, diagnostics));
            }
        }
        results
    }

    fn send_changed_faults(&mut self) {
        let responsive = self.list_responsive().into_iter();
        let mut changes: Vec<_> =
            responsive.map(|validator| (validator, self.compute_faults(validator))).collect();
        changes.retain(|(validator, faults)| self.applied_faults.get(validator) != Some(faults));
        let confirmed = map_concurrently(&changes, Duration::ZERO, |change @ (validator, faults)| {
            put_faults(&self.cluster.get_layout().get_node(*validator).api_url, faults)
                .then(|| change.clone())
        });
        self.has_unconfirmed_faults = confirmed.contains(&None);
        for (validator, _) in &changes {
            self.applied_faults.remove(validator);
        }
        self.applied_faults.extend(confirmed.into_iter().flatten());
    }

    fn select_local(&self, is_selected: impl Fn(u32) -> bool) -> Vec<u32> {
        self.cluster
            .get_layout()
            .get_indices()
            .into_iter()
            .filter(|&validator| is_selected(validator))
            .collect()
    }

    fn iter_active(&self) -> impl Iterator<Item = (&Fault, &[u32])> {
        self.active_faults.iter().map(|(&fault, targets)| (&self.plan.faults[fault].spec, &targets[..]))
    }

    fn has_fault(&self, validator: u32, has_kind: impl Fn(FaultKind) -> bool) -> bool {
        self.iter_active()
            .any(|(fault, targets)| has_kind(fault.kind) && targets.binary_search(&validator).is_ok())
    }

    fn compute_faults(&self, validator: u32) -> Faults {
        let mut faults = Faults { clock_offset_us: self.clock_offset_us, ..Faults::default() };
        let mut blocked_nodes = BTreeSet::<u32>::new();
        for (fault, targets) in self.iter_active() {
            let is_target = |validator: &u32| targets.binary_search(validator).is_ok();
            let (direction, probability) =
                (fault.direction.unwrap_or_default(), fault.probability.unwrap_or(1.0));
            match (fault.kind, is_target(&validator)) {
                (kind, false) if kind.is_partition() && direction != Direction::Outbound => {
                    blocked_nodes.extend(targets)
                }
                (kind, true) if kind.is_partition() && direction != Direction::Inbound => {
                    blocked_nodes.extend(self.plan.iter_validators().filter(|peer| !is_target(peer)))
                }
                (FaultKind::Slow, true) => faults.delay_ms += fault.delay_ms.unwrap_or(0),
                (FaultKind::ClockSkew, true) => faults.clock_offset_us += fault.offset_ms.unwrap_or(0) * 1000,
                (FaultKind::ForgeShares, true) => {
                    faults.forge_probability = faults.forge_probability.max(probability)
                }
                (FaultKind::StaleShares, true) => {
                    faults.stale_probability = faults.stale_probability.max(probability)
                }
                (FaultKind::Equivocate, true) => faults.equivocate = true,
                (FaultKind::CorruptCombine, true) => faults.corrupt_combine = true,
                (FaultKind::Withhold, true) => faults.withhold = true,
                (FaultKind::InflateActivity, true) => faults.inflate_activity = true,
                _ => {}
            }
        }
        faults.blocked_keys =
            blocked_nodes.into_iter().map(|node| self.key_prefixes[node as usize]).collect();
        faults
    }
}

pub(super) fn list_joiner_keys(layout: &Layout) -> BTreeMap<u32, PublicKey> {
    layout.joiners.iter().map(|(&node, entry)| (node, entry.vote_key)).collect()
}

/// Sets `development.faults` in the configuration at `path`, atomically and durably.
fn write_faults(path: &Path, faults: &Faults) -> anyhow::Result<()> {
    let mut config: tiercert_config::NodeConfig = tiercert_config::read_toml(path)?;
    if config.development.faults != *faults {
        config.development.faults = faults.clone();
        let temporary_path = path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(toml::to_string(&config)?.as_bytes())?;
        file.sync_data()?;
        fs::rename(temporary_path, path)?;
    }
    Ok(())
}
