//! Times `dkg` among the validators of a scenario, and then checks that its result runs a chain.

use std::{
    fs::{self, File},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tiercert_config::{GENESIS_FILE, install_keys, read_genesis, write_roster};
use tiercert_devnet::{Cluster, ClusterSpec, Layout, check_resources, spawn_child};
use tiercert_types::Hash;

use super::{
    RunOptions, Session, TICK, compute_run_id, derive_cluster_seed,
    setup::{ClusterDirectory, Endpoints},
};
use crate::{
    error::InputError,
    plan::Plan,
    scenario::{Expect, Fault, Scenario},
};

const ROSTER_FILE: &str = "roster.toml";
const LOG_FILE: &str = "dkg.log";

#[derive(Debug, Serialize)]
pub struct DkgResult {
    pub validators: usize,
    pub absent_count: usize,
    pub share_width: usize,
    pub chain_id: Hash,
    /// From the start of the commands until the last one has ended.
    pub duration_s: f64,
}

/// The commands of this host, by validator. Dropping it kills them, and with them their nodes.
struct Commands(Vec<(u32, Child)>);

impl Drop for Commands {
    fn drop(&mut self) {
        for (_, child) in &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Runs this host's part. The validators that a fault halts from the start are absent.
pub fn run_dkg(
    session: &mut Session,
    scenario: &Scenario,
    options: &RunOptions,
) -> anyhow::Result<DkgResult> {
    session.coordinator.begin_run(options.output_directory);
    measure_dkg(session, scenario, options).inspect_err(|error| session.coordinator.report_failure(error))
}

fn measure_dkg(
    session: &mut Session,
    scenario: &Scenario,
    options: &RunOptions,
) -> anyhow::Result<DkgResult> {
    check_supported_keys(scenario)?;
    let (plan, host) = (Plan::new(scenario.clone(), session.list_hosts())?, session.get_host());
    let share_width = session.select_share_width(scenario);
    let share_width = session.agree_on_maximum(share_width)?;
    let run_id = compute_run_id(scenario.seed, session.wait_for_hosts()? as u64 / 1000);
    let mut endpoints = match &session.options.distribution {
        None => Endpoints::reserve_local(&plan, session.options.base_port)?,
        Some(distribution) => Endpoints::assign_distributed(&plan, distribution)?,
    };
    let spec = &mut endpoints.spec;
    spec.share_width = share_width;
    spec.seed = session.shared.as_ref().map(|(secret, _)| derive_cluster_seed(secret, run_id));
    let is_present = |validator: &u32| !plan.is_halted_at(*validator, None);
    let present_count = plan.iter_validators().filter(is_present).count();
    let local_indices = Vec::from_iter(plan.list_host_validators(host).into_iter().filter(is_present));
    ensure!(!local_indices.is_empty(), InputError(format!("host {host} has no validator that is present")));

    let directory = ClusterDirectory::new(options.data_directory, run_id, host, options.keeps_data);
    let path = directory.create_empty()?;
    let disk_bytes = estimate_disk_bytes(scenario.validators, share_width) * local_indices.len() as u64;
    check_resources(path, scenario.validators, local_indices.len(), disk_bytes)?;
    let keys =
        Vec::from_par_iter((0..spec.validators.len()).into_par_iter().map(|index| spec.derive_keys(index)));
    let roster = keys.par_iter().zip(&spec.validators).map(|(keys, validator)| {
        keys.sign_entry(keys.create_roster_entry(&validator.region, &validator.peer_address))
    });
    write_roster(&path.join(ROSTER_FILE), roster.collect())?;
    for &index in &local_indices {
        install_keys(&Layout::get_validator_directory(path, index), &keys[index as usize])?;
    }

    session.wait_for_hosts()?;
    tracing::info!("starting `dkg` for {} validators", local_indices.len());
    let (start_time, mut commands) = (Instant::now(), Commands(Vec::new()));
    for &index in &local_indices {
        let command = build_command(&session.options.executable, path, spec, index, present_count)?;
        commands.0.push((index, spawn_child(command).context("cannot start `dkg`")?));
    }
    let result = wait_for_commands(session, &mut commands, path, start_time);
    let duration_ms = start_time.elapsed().as_millis() as usize;
    let get_path = |index, name| Layout::get_validator_directory(path, index).join(name);
    fs::create_dir_all(options.output_directory)?;
    fs::copy(get_path(local_indices[0], LOG_FILE), options.output_directory.join(format!("dkg-{host}.log")))?;
    let duration_s = result.and_then(|()| session.agree_on_maximum(duration_ms))? as f64 / 1e3;
    tracing::info!(
        "`dkg` took {:.1} s on this host, and {duration_s:.1} s on the slowest",
        duration_ms as f64 / 1e3
    );

    // A validator with another genesis cannot connect, and so is never ready.
    let genesis = read_genesis(&get_path(local_indices[0], GENESIS_FILE))?;
    let (chain_id, layout) =
        (genesis.chain_id, Layout::new(path, spec, genesis, Default::default(), &local_indices)?);
    let mut cluster = Cluster::start(&session.options.executable, layout)?;
    let startup = cluster.measure_startup(session.options.startup_timeout, || session.check_abort().is_err());
    session.check_abort()?;
    let (_, unready) = startup.context("the chain from `dkg` did not start (--keep-data keeps its logs)")?;
    ensure!(unready.is_empty(), "validators {unready:?} of the chain from `dkg` are not ready");
    session.wait_for_hosts()?;
    let (validators, absent_count) = (scenario.validators, scenario.validators - present_count);
    Ok(DkgResult { validators, absent_count, share_width, chain_id, duration_s })
}

/// Refuses a scenario with a key that would have no effect or no outcome.
fn check_supported_keys(scenario: &Scenario) -> anyhow::Result<()> {
    let Scenario { changes, application, network, expect, faults, .. } = scenario;
    ensure!(
        changes.is_empty()
            && scenario.count_keyless_nodes() == 0
            && application.is_none()
            && !network.is_emulated(),
        InputError(
            "`bench dkg` supports no changes, followers, archives, application or emulated packets".into()
        )
    );
    ensure!(
        *expect == Expect::default(),
        InputError(
            "key `expect`: `bench dkg` measures none of these limits. Pass --set 'expect={}' to drop them"
                .into()
        )
    );
    let is_absence =
        |fault: &Fault| fault.kind.halts_process() && fault.at_s.is_none() && fault.duration_s.is_none();
    if let Some(index) = faults.iter().position(|fault| !is_absence(fault)) {
        bail!(InputError(format!(
            "key `faults[{index}]`: `bench dkg` applies only faults that halt their targets, without `at_s` and `duration_s`"
        )));
    }
    Ok(())
}

/// Returns what the dealings occupy in one validator's log.
fn estimate_disk_bytes(validator_count: usize, share_width: usize) -> u64 {
    let evaluation_count =
        (tiercert_types::get_fault_bound(validator_count) + 1) * validator_count * share_width;
    (evaluation_count * tiercert_crypto::ceremony::EVALUATION_BYTES) as u64
}

fn build_command(
    executable: &Path,
    cluster_directory: &Path,
    spec: &ClusterSpec,
    index: u32,
    present_count: usize,
) -> anyhow::Result<Command> {
    let (directory, validator) =
        (Layout::get_validator_directory(cluster_directory, index), &spec.validators[index as usize]);
    let mut command = Command::new(executable);
    command.args(["dkg", "--dir"]).arg(&directory).arg("--roster").arg(cluster_directory.join(ROSTER_FILE));
    command.args([
        format!("--block-interval-ms={}", spec.block_interval_ms),
        format!("--share-width={}", spec.share_width),
        format!("--max-delay-ms={}", spec.parameters.max_delay_ms),
        format!("--min-attestations={present_count}"),
        format!("--listen-address={}", validator.listen_address),
        format!("--api-address={}", validator.api_address),
    ]);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(directory.join(LOG_FILE))?);
    Ok(command)
}

fn wait_for_commands(
    session: &mut Session,
    commands: &mut Commands,
    cluster_directory: &Path,
    start_time: Instant,
) -> anyhow::Result<()> {
    while let Some((index, child)) = commands.0.last_mut() {
        session.check_abort()?;
        let timeout = session.options.startup_timeout;
        ensure!(
            start_time.elapsed() < timeout,
            "`dkg` has not ended after {timeout:?}: see --startup-timeout-s"
        );
        let Some(status) = child.try_wait()? else {
            thread::sleep(TICK);
            continue;
        };
        let log =
            fs::read_to_string(Layout::get_validator_directory(cluster_directory, *index).join(LOG_FILE))?;
        let last_line = log.lines().next_back().unwrap_or_default();
        ensure!(status.success(), "`dkg` of validator {index} has ended with {status}: {last_line}");
        commands.0.pop();
    }
    Ok(())
}
