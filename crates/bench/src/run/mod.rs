//! Runs one host's part of a scenario, and records its history.

mod batch_load;
mod changes;
mod concurrency;
mod context;
mod disk_faults;
mod dkg;
pub(crate) mod emulation;
mod fixed_start;
mod kill_audit;
mod link_proxies;
mod load;
mod load_partition;
mod measurement;
mod monitor;
mod network_meter;
mod observer;
mod pause_detector;
mod prober;
mod sampler;
mod session;
mod setup;
mod step_detector;
mod subscriber;
pub(crate) mod system;
mod timeline;
mod transfers;
mod validators;
mod warnings;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use tiercert_devnet::{Cluster, fetch_status};
use tiercert_report::{
    Failure,
    results::{Startup, Summary, Violation},
    write_run,
};
use tiercert_types::{Genesis, Hash, Level};
use tokio::runtime::Runtime;

use self::{
    context::Context,
    measurement::measure_run,
    network_meter::NetworkMeter,
    setup::{ClusterDirectory, Endpoints},
    step_detector::StepDetector,
    timeline::get_reading_lead_us,
    transfers::Accounts,
    validators::Validators,
};
use crate::{
    analysis::summarize,
    audit::audit_disks,
    check::{describe_crash, is_level_bounded},
    connectivity::Reachability,
    coordination::Clock,
    history::{Event, Header, Recorder, get_history_path},
    output_directory::OutputDirectory,
    plan::Plan,
    recording::Recording,
    scenario::Scenario,
    time::{convert_to_seconds, convert_to_us},
};
pub use dkg::{DkgResult, run_dkg};
pub use session::{Session, SessionOptions};

/// With a fixed start time, the genesis time is this long before the warm-up, and no validator starts earlier.
const MAX_STARTUP_MS: u64 = 90_000;
/// The time that observers get before the warm-up, to decode the keys and verify the first blocks.
const OBSERVER_LEAD_US: i64 = 1_000_000;
/// In `serial` mode, the time after the launch from which a run starts without saved blocks.
const SERIAL_SAVE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest sleep between two checks for an interrupt.
const TICK: Duration = Duration::from_millis(50);

pub struct RunOptions<'a> {
    pub output_directory: &'a Path,
    /// Where the directory of the validators' files is created.
    pub data_directory: &'a Path,
    pub keeps_data: bool,
}

pub enum RunOutcome {
    /// The results, on a host that [collects](Session::collects_histories) all histories.
    Summary(Box<Summary>),
    /// The path of this host's history, on any other.
    History(PathBuf),
}

/// Runs this host's part of `scenario`. No process outlives the call.
///
/// On a host that collects the histories, the output directory has a failure record from the launch until it has
/// the results, so that a report also learns of a run whose harness was killed.
pub fn run_scenario(
    session: &mut Session,
    scenario: &Scenario,
    options: &RunOptions,
) -> anyhow::Result<RunOutcome> {
    let (directory, is_collector) = (options.output_directory, session.collects_histories());
    session.coordinator.begin_run(directory);
    let mut lock = None;
    let mut run_and_deliver = || {
        let run = PreparedRun::create(session, scenario, options)?;
        let chain_id = run.validators.cluster.get_layout().genesis.chain_id;
        lock = Some(OutputDirectory::lock_for_run(directory, run.directory_id, chain_id)?);
        if is_collector {
            describe_failure(scenario, "it has not finished").write(directory)?;
        }
        let path = run.record_history(session, options)?;
        session.coordinator.send_history(&path).with_context(|| format!("cannot read {}", path.display()))?;
        session.wait_for_hosts().map(|_| (path, chain_id))
    };
    let result = run_and_deliver().inspect_err(|error| session.coordinator.report_failure(error));
    if !is_collector {
        return Ok(RunOutcome::History(result?.0));
    }
    let write_results = |(path, chain_id): (PathBuf, Hash)| {
        let other_paths = (1..session.list_hosts().len()).map(|host| get_history_path(directory, host, 0));
        let recording = Recording::read(&Vec::from_iter(other_paths.chain([path])), u64::MAX)?;
        ensure!(
            recording.get_header().genesis.chain_id == chain_id,
            "another run has replaced the history in {}",
            directory.display()
        );
        let summary = summarize(&recording);
        write_run(directory, &summary).and_then(|()| Failure::delete(directory))?;
        Ok(RunOutcome::Summary(Box::new(summary)))
    };
    result.and_then(write_results).inspect_err(|error| {
        if lock.is_some() {
            // If this fails, the first record remains.
            let _ = describe_error(scenario, error).write(directory);
        }
    })
}

/// No history shows a validator that crashed during the start, so the record has that violation. A validator that
/// exits with an error there, as for a port in use, has not crashed.
pub(crate) fn describe_error(scenario: &Scenario, error: &anyhow::Error) -> Failure {
    let crash = match error.downcast_ref() {
        Some(tiercert_devnet::Error::Exited(exit)) if exit.status.code().is_none() => {
            describe_crash(exit.index, &exit.status.to_string(), "the start")
        }
        _ => None,
    };
    let violations =
        Vec::from_iter(crash.map(|message| Violation { promise: "availability".into(), message }));
    Failure { violations, ..describe_failure(scenario, &format!("{error:#}")) }
}

pub(crate) fn describe_failure(scenario: &Scenario, message: &str) -> Failure {
    let (validators, mode) = (scenario.validators, scenario.combine.mode);
    Failure {
        name: scenario.name.clone(),
        validators,
        mode,
        seed: Some(scenario.seed),
        message: message.into(),
        violations: Vec::new(),
    }
}

/// A cluster whose files are written. The fields are dropped in order: the processes before their files and ports.
struct PreparedRun {
    validators: Validators,
    _link_proxies: Option<Runtime>,
    _directory: ClusterDirectory,
    endpoints: Endpoints,
    plan: Arc<Plan>,
    accounts: Option<Accounts>,
    clock: Arc<Clock>,
    /// It is equal on the hosts of this run, and differs between runs.
    directory_id: u64,
    /// `None` unless this host joins a run in progress.
    join_time_us: Option<i64>,
}

impl PreparedRun {
    fn create(session: &mut Session, scenario: &Scenario, options: &RunOptions) -> anyhow::Result<Self> {
        let (plan, host) = (Arc::new(Plan::new(scenario.clone(), session.list_hosts())?), session.get_host());
        let share_width = session.select_share_width(scenario);
        let share_width = session.agree_on_maximum(share_width)?;
        let (start_time_ms, agreed_time_ms) =
            (session.get_start_time_ms(), session.wait_for_hosts()? as u64 / 1000);
        let run_id = compute_run_id(scenario.seed, start_time_ms.unwrap_or(agreed_time_ms));
        let distribution = session.options.distribution.as_ref();
        let directory_id = distribution.map_or_else(rand::random, |_| run_id);
        let directory = ClusterDirectory::new(options.data_directory, directory_id, host, options.keeps_data);
        let mut endpoints = match distribution {
            None => Endpoints::reserve_local(&plan, session.options.base_port)?,
            Some(distribution) => Endpoints::assign_distributed(&plan, distribution)?,
        };
        let (mut shared, mut stored_secret) = (session.shared.clone(), None);
        if let Some(distribution) = distribution.filter(|_| start_time_ms.is_some()) {
            fixed_start::check_settings(&plan, distribution)?;
            if distribution.has_started() && !directory.is_prepared() {
                fixed_start::find_running_cluster(&plan, host, &endpoints.api_addresses)?;
            }
            let (secret, clock) = fixed_start::join_run(session, distribution, &plan, &directory, run_id)?;
            (shared, stored_secret) =
                (Some((secret, clock)), distribution.secret.is_none().then_some(secret));
        }
        let (secret, clock) = shared.unzip();
        let (spec, clock) = (&mut endpoints.spec, clock.unwrap_or_default());
        spec.share_width = share_width;
        spec.genesis_time_ms =
            start_time_ms.map_or(agreed_time_ms, |time_ms| time_ms.saturating_sub(MAX_STARTUP_MS));
        spec.seed = secret.map(|secret| derive_cluster_seed(&secret, run_id));
        let emulator = scenario.network.is_emulated().then(|| emulation::start_emulator(&plan, spec));
        let network_meter =
            NetworkMeter::new(endpoints.list_route_targets(&plan, host), emulator.transpose()?);

        let late_us = start_time_ms.map(|time_ms| clock.get_unix_time_us() - time_ms as i64 * 1000);
        let join_time_us =
            late_us.filter(|&late_us| late_us > 0).map(|late_us| late_us - convert_to_us(scenario.warmup_s));
        directory.check_capacity(&plan, host, share_width)?;
        let link_proxies = (endpoints.proxy_port)
            .map(|port| {
                link_proxies::start_link_proxies(
                    &plan,
                    host,
                    port,
                    &endpoints.api_addresses,
                    &mut endpoints.spec,
                )
            })
            .transpose()?;
        let accounts = (!scenario.load.kind.is_random()).then(|| Accounts::new(&plan, host));
        let layout =
            directory.open_layout(&plan, &endpoints.spec, accounts.as_ref(), host, join_time_us.is_some())?;
        if start_time_ms.is_some() && !directory.is_prepared() {
            directory.mark_prepared(stored_secret)?;
        }
        let cluster = Cluster::new(&session.options.executable, layout);
        let mut validators = Validators::new(plan.clone(), cluster, network_meter);
        let active_faults =
            plan.faults.iter().enumerate().filter(|(_, planned)| planned.is_active_at(join_time_us));
        validators.active_faults =
            active_faults.map(|(fault, planned)| (fault, planned.targets.clone())).collect();
        Ok(Self {
            validators,
            _link_proxies: link_proxies,
            _directory: directory,
            endpoints,
            plan,
            accounts,
            clock,
            directory_id,
            join_time_us,
        })
    }

    /// Launches the validators, measures them and audits their disks. Returns the path of the history.
    fn record_history(mut self, session: &mut Session, options: &RunOptions) -> anyhow::Result<PathBuf> {
        let (plan, host, layout) =
            (self.plan.clone(), session.get_host(), self.validators.cluster.get_layout());
        let (genesis, client_genesis) = (strip_genesis(layout.genesis.clone()), layout.genesis.to_compact());
        let joiner_keys = validators::list_joiner_keys(layout);
        let data_directories = layout
            .validators
            .iter()
            .chain(&layout.followers)
            .map(|(&index, local)| (index, local.data_dir.clone()))
            .collect();
        wait_until(session, &self.clock, self.endpoints.spec.genesis_time_ms as i64 * 1000)?;
        let step_detector = StepDetector::new(&self.clock);
        let (start_time_us, startup) = self.launch_validators(session)?;
        let elapsed_us =
            start_time_us + convert_to_us(plan.scenario.warmup_s) - genesis.genesis_time_ms as i64 * 1000;
        let header = Header {
            id: None,
            scenario: plan.scenario.clone(),
            hosts: plan.hosts.clone(),
            host,
            first_slot: (elapsed_us.max(0) as u64).div_ceil(genesis.block_interval_ms * 1000),
            has_joined_late: self.join_time_us.is_some(),
            join_time_us: self.join_time_us,
            serial_share_cost_ms: genesis.share_width as f64 * session.measure_point_cost_ms(&plan.scenario),
            genesis,
            joiner_keys,
            hardware: system::read_hardware(),
            data_directories,
            build: Some(session.build.clone()),
            startup,
        };
        // With a fixed start time, nothing has confirmed that the chain runs.
        let requires_stored_block =
            startup.is_none() && self.expects_blocks() && !self.may_lack_saved_blocks();
        let (recorder, writer) = Recorder::start(options.output_directory, &header)?;
        let context = Arc::new(Context {
            plan,
            host,
            genesis: Arc::new(client_genesis),
            membership: self.validators.membership.clone(),
            api_addresses: self.endpoints.api_addresses.clone(),
            clock: self.clock.clone(),
            origin_us: header.genesis.get_slot_time_ms(header.first_slot) as i64 * 1000,
            recorder,
            accounts: self.accounts.take(),
            final_transactions: Default::default(),
        });
        let measure_and_audit = || {
            measure_run(session, &context, &mut self.validators, self.join_time_us, step_detector, || {
                writer.is_finished()
            })?;
            // The last barrier reports a lost host, after the remaining ones have delivered their histories.
            session.wait_for_hosts().map(drop).or_else(|_| session.check_abort())?;
            for exit in self.validators.cluster.kill_all() {
                timeline::record_unexpected_exit(&context, &exit);
            }
            self.validators.cluster.write_manifest()?;
            audit_disks(&header, &context.recorder, false)
                .inspect(|_| context.recorder.record(Event::Finished))
        };
        let result = measure_and_audit();
        drop(context);
        let (history_path, tip_height) = (writer.join().expect("the writer does not panic")?, result?);
        ensure!(
            tip_height > 0 || !requires_stored_block,
            "no validator of this host has stored a block: the cluster did not start, or this host cannot reach it \
             (--keep-data keeps the logs)"
        );
        Ok(history_path)
    }

    /// Returns the Unix time at which the warm-up starts, and how long the cluster took to start.
    fn launch_validators(&mut self, session: &mut Session) -> anyhow::Result<(i64, Option<Startup>)> {
        if session.get_host() != 0 && session.shared.is_some() {
            self.clock.wait_for_samples()?;
        }
        session.wait_for_hosts()?;
        let launch_time = Instant::now();
        self.validators.clock_offset_us = self.clock.get_offset_us();
        let local_count = self.validators.cluster.get_layout().validators.len();
        tracing::info!("starting {local_count} validators");
        self.validators.apply_faults()?;
        self.validators.cluster.write_manifest()?;
        if let Some(start_time_ms) = session.get_start_time_ms() {
            return Ok((start_time_ms as i64 * 1000, None));
        }
        let startup = if self.expects_blocks() { self.wait_until_ready(session, launch_time)? } else { None };
        let max_local_count =
            (0..self.plan.get_host_count()).map(|host| self.plan.list_host_validators(host).len());
        let reading_lead_us = get_reading_lead_us(max_local_count.fold(0, usize::max))
            - convert_to_us(self.plan.scenario.warmup_s);
        Ok((session.wait_for_hosts()? + OBSERVER_LEAD_US + reading_lead_us.max(0), startup))
    }

    fn may_lack_saved_blocks(&self) -> bool {
        !is_level_bounded(&self.plan.scenario, Level::Saved)
            && self.plan.faults.iter().any(|fault| fault.start_us.is_none())
    }

    /// Whether the active faults let a validator of this host receive from a quorum.
    fn expects_blocks(&self) -> bool {
        let reachabilities = self.validators.compute_connectivity().reachabilities;
        let is_connected = |&validator: &u32| reachabilities[validator as usize] == Reachability::Connected;
        self.validators.list_responsive().iter().any(is_connected)
    }

    /// Returns `None` if the chain runs without saved blocks, as it does in `serial` mode while its combiner is faulty.
    fn wait_until_ready(
        &mut self,
        session: &mut Session,
        launch_time: Instant,
    ) -> anyhow::Result<Option<Startup>> {
        let (timeout, may_lack_saved_blocks) =
            (session.options.startup_timeout, self.may_lack_saved_blocks());
        let nodes = self.validators.list_responsive().into_iter();
        let urls = Vec::from_iter(
            nodes.map(|node| self.validators.cluster.get_layout().get_node(node).api_url.clone()),
        );
        let mut urls = urls.iter().cycle();
        let mut is_running_unsaved = || {
            may_lack_saved_blocks
                && launch_time.elapsed() > SERIAL_SAVE_TIMEOUT.min(timeout / 2)
                && (urls.next().and_then(|url| fetch_status(url))).is_some_and(|status| {
                    status.preliminary_height > 1 && status.saved_height + 1 < status.preliminary_height
                })
        };
        let result = self
            .validators
            .cluster
            .measure_startup(timeout, || session.check_abort().is_err() || is_running_unsaved());
        session.check_abort()?;
        if matches!(result, Err(tiercert_devnet::Error::Interrupted)) {
            tracing::warn!(
                "the chain runs, but saves no blocks: a fault has hit the only combiner of `serial` mode"
            );
            return Ok(None);
        }
        let (first_saved_time, unready) =
            result.context("the cluster did not start (--keep-data keeps its logs)")?;
        let startup = Startup {
            first_saved_block_s: (first_saved_time - launch_time).as_secs_f64(),
            ready_s: launch_time.elapsed().as_secs_f64(),
            unready_count: unready.len(),
        };
        tracing::info!(
            "saving blocks after {:.1} s, with {} validators not ready after {:.1} s",
            startup.first_saved_block_s,
            startup.unready_count,
            startup.ready_s
        );
        Ok(Some(startup))
    }
}

/// Returns a public number that is equal on all hosts of one run.
fn compute_run_id(seed: u64, time_ms: u64) -> u64 {
    u64::from_be_bytes(Hash::compute(&[&seed.to_be_bytes(), &time_ms.to_be_bytes()]).0.as_chunks().0[0])
}

fn derive_cluster_seed(secret: &Hash, run_id: u64) -> u128 {
    u128::from_be_bytes(Hash::compute(&[&secret.0, &run_id.to_be_bytes()]).0.as_chunks().0[0])
}

fn strip_genesis(mut genesis: Genesis) -> Genesis {
    for validator in &mut genesis.validators {
        (validator.proof_of_possession, validator.transport_key, validator.share_keys) =
            (None, None, Vec::new());
    }
    genesis
}

fn wait_until(session: &mut Session, clock: &Clock, unix_time_us: i64) -> anyhow::Result<()> {
    let wait_us = unix_time_us - clock.get_unix_time_us();
    if wait_us > 0 {
        tracing::info!("the validators start in {:.0} s", convert_to_seconds(wait_us));
    }
    while clock.get_unix_time_us() < unix_time_us {
        session.check_abort()?;
        thread::sleep(TICK);
    }
    Ok(())
}
