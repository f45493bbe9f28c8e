//! What all runs of one command share: the other hosts, the clock, the build and the calibration.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tiercert_crypto::{estimate_share_width, measure_share_cost, select_width};
use tiercert_report::results::Build;
use tiercert_types::Hash;

use super::{emulation, system::read_hardware, warnings::list_warnings};
use crate::{
    coordination::{Channel, Clock, Coordinator, Distribution, join_hosts},
    error::InputError,
    hosts::Host,
    plan::Plan,
    scenario::Scenario,
};

pub struct SessionOptions {
    /// The `tiercert` binary, which runs the validators. The path must name the same file during the whole session.
    pub executable: PathBuf,
    /// The commit from which `executable` was built, if that is known.
    pub commit: Option<String>,
    pub distribution: Option<Distribution>,
    /// The first port of a cluster on one machine. `None` selects free ports.
    pub base_port: Option<u16>,
    /// How long a cluster may take to save its first block.
    pub startup_timeout: Duration,
    /// Once it is set, a run stops its processes, deletes their files and fails.
    pub is_interrupted: Arc<AtomicBool>,
}

pub struct Session {
    pub(crate) options: SessionOptions,
    pub(crate) build: Build,
    /// It has no other host on one machine, and with a fixed start time.
    pub(crate) coordinator: Coordinator,
    /// The secret and the clock that the hosts share, if they are connected.
    pub(crate) shared: Option<(Hash, Arc<Clock>)>,
    /// The serial cost of a share of width 1 on this host, once it is measured.
    point_cost_ms: Option<f64>,
}

impl Session {
    /// Checks that the hosts can run `scenarios`, which differ only in their size, mode and seed. Without a fixed
    /// start time, it then waits until all hosts have joined with the same build and scenarios.
    ///
    /// With `network.emulate_packets`, the process must not have started a thread, and it stays in a network
    /// namespace of its own.
    pub fn open(options: SessionOptions, scenarios: &[Scenario]) -> anyhow::Result<Self> {
        let first = scenarios.first().context("a session needs a scenario")?;
        ensure!(
            options.distribution.is_none() || !first.network.is_emulated(),
            InputError(
                "`network.emulate_packets` works on one machine only: with --hosts, pass --set \
                 network.inject=false, and let the real network apply the scenario's delays and loss"
                    .into()
            )
        );
        emulation::prepare_process(first)?;
        let build = describe_build(&options.executable, options.commit.clone())?;
        let coordinator = Coordinator::create_standalone();
        let mut session = Self { options, build, coordinator, shared: None, point_cost_ms: None };
        let plans = scenarios.iter().map(|scenario| Plan::new(scenario.clone(), session.list_hosts()));
        let plans = plans.collect::<Result<Vec<_>, _>>()?;
        for warning in list_warnings(&plans, session.get_host(), read_hardware().core_count) {
            tracing::warn!("{warning}");
        }
        let SessionOptions { distribution, is_interrupted, .. } = &session.options;
        if let Some(distribution) = distribution.as_ref().filter(|own| own.start_time_ms.is_none()) {
            let describe_run = |run: &Scenario| json!({ "validators": run.validators, "mode": run.combine.mode, "seed": run.seed });
            let settings = json!({
                "build": session.build,
                "hosts": distribution.hosts,
                "scenario": first,
                "subsequent_runs": Value::from_iter(scenarios[1..].iter().map(describe_run)),
            });
            let (coordinator, secret) = join_hosts(distribution, &settings, is_interrupted)?;
            let clock =
                distribution.start_clock(Channel::new(distribution.bind_control_port(0)?, secret, false));
            (session.coordinator, session.shared) = (coordinator, Some((secret, clock)));
        }
        Ok(session)
    }

    /// Whether this host gets the histories of all hosts.
    pub fn collects_histories(&self) -> bool {
        self.get_host() == 0 && self.get_start_time_ms().is_none()
    }

    pub(crate) fn get_host(&self) -> usize {
        self.options.distribution.as_ref().map_or(0, |distribution| distribution.host)
    }

    /// Returns an empty list on one machine.
    pub(crate) fn list_hosts(&self) -> Vec<Host> {
        self.options.distribution.as_ref().map_or(Vec::new(), |distribution| distribution.hosts.clone())
    }

    pub(crate) fn get_start_time_ms(&self) -> Option<u64> {
        self.options.distribution.as_ref()?.start_time_ms
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.options.is_interrupted.load(Ordering::Relaxed)
    }

    /// Fails after an interrupt, or a failure of the current run on another host.
    pub(crate) fn check_abort(&mut self) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted(), "interrupted");
        self.coordinator.process_messages()
    }

    /// Waits for all hosts, and returns the Unix time in microseconds at which the last one arrived.
    pub(crate) fn wait_for_hosts(&mut self) -> anyhow::Result<i64> {
        Ok(self.coordinator.pass_barrier(0, &self.options.is_interrupted)?.time_us)
    }

    /// Waits for all hosts, and returns the greatest `value` of any.
    pub(crate) fn agree_on_maximum(&mut self, value: usize) -> anyhow::Result<usize> {
        Ok(self.coordinator.pass_barrier(value as u64, &self.options.is_interrupted)?.max_value as usize)
    }

    /// Waits for all hosts, and returns for each of `flags` whether any host has set it. Only one host may set any.
    pub(crate) fn agree_on_flags(&mut self, flags: &[bool]) -> anyhow::Result<Vec<bool>> {
        let mut agreed_flags = Vec::new();
        for chunk in flags.chunks(u32::BITS as usize) {
            let mask =
                self.agree_on_maximum(chunk.iter().rfold(0, |mask, &flag| mask << 1 | usize::from(flag)))?;
            agreed_flags.extend((0..chunk.len()).map(|index| mask >> index & 1 == 1));
        }
        Ok(agreed_flags)
    }

    /// Returns the serial cost of a share of width 1. Only the first call measures it.
    pub(crate) fn measure_point_cost_ms(&mut self, scenario: &Scenario) -> f64 {
        let width =
            scenario.combine.share_width.unwrap_or(estimate_share_width(scenario.combine.share_cost_ms));
        *self.point_cost_ms.get_or_insert_with(|| measure_share_cost(width) / width as f64)
    }

    /// Returns the width that `scenario` sets, or else the least that has its share cost on this host.
    pub(crate) fn select_share_width(&mut self, scenario: &Scenario) -> usize {
        let calibration = select_width(scenario.combine.share_cost_ms, self.measure_point_cost_ms(scenario));
        scenario.combine.share_width.unwrap_or(calibration.share_width)
    }
}

fn describe_build(executable: &Path, commit: Option<String>) -> anyhow::Result<Build> {
    let bytes = fs::read(executable).with_context(|| format!("cannot read {}", executable.display()))?;
    Ok(Build {
        version: env!("CARGO_PKG_VERSION").into(),
        commit,
        executable_sha256: Hash::compute(&[&bytes]),
    })
}
