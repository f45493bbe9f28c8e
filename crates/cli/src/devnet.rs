//! `devnet`: a local cluster in the foreground.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail};
use clap::Args;
use signal_hook::consts::SIGHUP;
use tiercert_bench::scenario::Scenario;
use tiercert_client::Height;
use tiercert_devnet::{
    ApplicationSpec, Cluster, ClusterSpec, DevnetDirectory, Error, Layout, MAX_FOLLOWER_COUNT, PortRange,
    check_resources, fetch_diagnostics, fetch_status, is_hangup_ignored,
};
use tiercert_types::{ApplicationState, State, Status, ValidatorIndex};
use tracing::{info, warn};

use crate::{
    exit::BadInput,
    interrupt::register_interrupt_flag,
    output::{print_json, print_line},
};

const DEFAULT_VALIDATOR_COUNT: usize = 10;
/// At 5 ms of CPU time per validator and 500 ms block, this many saturate a core.
const MAX_VALIDATORS_PER_CORE: usize = 100;
const START_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The first blocks each get a line. Later there is one per `PROGRESS_INTERVAL`.
const DETAILED_LINE_COUNT: usize = 5;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct DevnetArguments {
    /// The number of validators, from 4 to 4000 [default: that of DIR, else of the scenario, else 10].
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// The number of further nodes with keys, which follow the chain until `epoch propose` and `approve` add them. For
    /// indices and ports, N includes them [default: that of DIR, else 0].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(..=MAX_FOLLOWER_COUNT as i64))]
    joiners: Option<u16>,
    /// The number of followers. Follower j gets the index N+j and the API port P+2N+j [default: that of DIR, else of the scenario, else 0].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(..=MAX_FOLLOWER_COUNT as i64))]
    followers: Option<u16>,
    /// The ABCI application that each node runs as its child. {address}, {port} and {directory} are replaced.
    #[arg(long, value_name = "COMMAND")]
    application_command: Option<String>,
    /// The application's CometBFT genesis [default: one without app_state].
    #[arg(long, value_name = "FILE", requires = "application_command")]
    application_genesis: Option<PathBuf>,
    /// The directory of the chain. If it holds one already, that chain resumes.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Take the regions, delays, block interval, application and combine settings from this scenario.
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Validator i of N gets the API port P+i and the peer port P+N+i [default: any free range].
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Print the content of cluster.json as one line once blocks are being saved.
    #[arg(long)]
    json: bool,
}

pub fn run_devnet(arguments: DevnetArguments) -> anyhow::Result<()> {
    let is_interrupted = register_interrupt_flag()?;
    if !is_hangup_ignored() {
        signal_hook::flag::register(SIGHUP, is_interrupted.clone())?;
    }
    let scenario = read_scenario(&arguments).map_err(BadInput::wrap)?;
    let directory = DevnetDirectory::open(&arguments.dir)?;
    let stored_spec = directory.read_spec()?;
    if let Some(spec) = &stored_spec {
        check_resumption(&arguments, &scenario, spec).map_err(BadInput::wrap)?;
    }
    let joiner_count = usize::from(arguments.joiners.unwrap_or(0));
    let validator_count =
        stored_spec.as_ref().map_or(scenario.validators + joiner_count, |spec| spec.validators.len());
    let requested_count = arguments.followers.map_or(scenario.followers, usize::from);
    let follower_count = stored_spec.as_ref().map_or(requested_count, |spec| spec.followers.len());
    let node_count = validator_count + follower_count;
    check_resources(&arguments.dir, node_count, node_count, 0)?;
    let core_count = thread::available_parallelism()?.get();
    if validator_count > MAX_VALIDATORS_PER_CORE * core_count {
        warn!(
            "{core_count} cores are too few for {validator_count} validators to keep up: lower --validators"
        );
    }
    let base_port = stored_spec.as_ref().map_or(arguments.base_port, get_base_port);
    let requested_application = build_application(&arguments, &scenario);
    let mut application = stored_spec.as_ref().map_or(requested_application, |spec| spec.application.clone());
    let needs_ports =
        application.as_ref().is_some_and(|application| ApplicationSpec::needs_ports(&application.command));
    let node_port_count = 2 * validator_count + follower_count;
    let ports = PortRange::reserve(node_port_count + usize::from(needs_ports) * node_count, base_port)?;
    if let Some(application) = &mut application {
        application.base_port = needs_ports.then(|| ports.get_port(node_port_count));
    }
    let layout = if let Some(spec) = &stored_spec {
        info!("resuming the chain of {validator_count} validators in {}", arguments.dir.display());
        let layout = Layout::read(&arguments.dir, spec, &spec.get_indices())?;
        warn_about_copy(&layout);
        layout
    } else {
        let calibrate = || tiercert_crypto::calibrate(scenario.combine.share_cost_ms).share_width;
        let share_width = scenario.combine.share_width.unwrap_or_else(calibrate);
        info!(
            "creating {validator_count} validators with share width {share_width} in {}",
            arguments.dir.display()
        );
        let mut regions = scenario.assign_regions();
        regions.extend(scenario.regions.iter().cycle().take(joiner_count).map(|region| region.name.clone()));
        let mut spec = ClusterSpec { share_width, application, ..ClusterSpec::new_local(regions, &ports) };
        if joiner_count > 0 {
            let rosters = [scenario.validators, validator_count].map(|count| (0..count as u32).collect());
            spec.set_rosters(rosters.into(), &spec.list_local_api_urls());
        }
        spec.add_local_followers(
            (0..follower_count).map(|offset| ports.get_port(2 * validator_count + offset)),
        );
        directory.create_chain(&scenario.configure_cluster(spec))?
    };
    let mut cluster = Cluster::start(tiercert_devnet::RUNNING_EXECUTABLE.as_ref(), layout)?;
    let result = supervise_cluster(&mut cluster, arguments.json, &is_interrupted);
    info!("stopping the validators");
    let killed_indices = cluster.shut_down();
    if !killed_indices.is_empty() {
        warn!("{} validators did not stop on SIGINT in time, and were killed", killed_indices.len());
    }
    result
}

/// Checks the first validator's log. That validator reports any error in it.
fn warn_about_copy(layout: &Layout) {
    let log =
        tiercert_storage::open(&layout.validators[&0].data_dir, layout.genesis.chain_id, ValidatorIndex(0));
    if log.is_ok_and(|(.., state)| state.is_copy) {
        warn!(
            "the vote log of validator 0 is a copy. If {} was copied or moved as a whole, no block becomes final: stop \
             this command, and run `tiercert mark-current --config FILE` for each validators/*/config.toml in it",
            layout.directory.display()
        );
    }
}

fn read_scenario(arguments: &DevnetArguments) -> anyhow::Result<Scenario> {
    let allowed_counts = tiercert_config::VALIDATOR_COUNTS;
    if let Some(count) = arguments.validators.filter(|count| !allowed_counts.contains(count)) {
        bail!(
            "--validators is {count}, but must be from {} to {}",
            allowed_counts.start(),
            allowed_counts.end()
        );
    }
    let Some(path) = &arguments.scenario else {
        let validators = arguments.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT);
        return Ok(Scenario { validators, ..Scenario::default() });
    };
    let overrides = Vec::from_iter(arguments.validators.map(|count| format!("validators={count}")));
    let scenario = Scenario::read(path, &overrides)?;
    if !scenario.faults.is_empty() {
        warn!("devnet applies neither the faults nor the load of a scenario; `bench run` does");
    }
    if !scenario.changes.is_empty() {
        warn!(
            "devnet does not apply the changes of a scenario: use --joiners and `epoch propose`, or `bench run`"
        );
    }
    if scenario.network.is_emulated() {
        warn!("devnet injects the delays above TCP; only `bench run` applies network.emulate_packets");
    }
    Ok(scenario)
}

fn build_application(arguments: &DevnetArguments, scenario: &Scenario) -> Option<ApplicationSpec> {
    let Some(command) = arguments.application_command.clone() else { return scenario.get_application_spec() };
    Some(ApplicationSpec {
        genesis: arguments.application_genesis.clone(),
        command,
        base_port: None,
        is_unconfined: false,
    })
}

fn get_base_port(spec: &ClusterSpec) -> Option<u16> {
    spec.validators.first().map(|validator| validator.api_address.port())
}

fn is_same_application(
    requested: &ApplicationSpec,
    spec: &ClusterSpec,
    directory: &Path,
) -> anyhow::Result<bool> {
    let stored = tiercert_config::read_genesis(&directory.join(tiercert_config::GENESIS_FILE))?.application;
    let genesis_hash = requested.read_genesis()?.build_settings().genesis_hash;
    Ok(spec.application.as_ref().is_some_and(|application| application.command == requested.command)
        && stored.is_some_and(|stored| requested.genesis.is_none() || stored.genesis_hash == genesis_hash))
}

/// Refuses a flag that contradicts the chain in the directory.
fn check_resumption(
    arguments: &DevnetArguments,
    scenario: &Scenario,
    spec: &ClusterSpec,
) -> anyhow::Result<()> {
    let validator_count = spec.count_genesis_validators();
    let joiner_count = spec.validators.len() - validator_count;
    let is_count_given = arguments.validators.is_some() || arguments.scenario.is_some();
    let is_scenario_matching = spec.validators[..validator_count]
        .iter()
        .map(|validator| &validator.region)
        .eq(&scenario.assign_regions())
        && spec.network == scenario.network.get_injected_spec()
        && spec.parameters == scenario.parameters
        && spec.block_interval_ms == scenario.block_interval_ms
        && scenario.combine.share_width.is_none_or(|width| width == spec.share_width);
    let conflict = if is_count_given && scenario.validators != validator_count {
        format!("{validator_count} validators, not {}", scenario.validators)
    } else if let Some(count) = arguments.joiners.filter(|&count| usize::from(count) != joiner_count) {
        format!("{joiner_count} joiners, not {count}")
    } else if let Some(count) =
        arguments.followers.filter(|&count| usize::from(count) != spec.followers.len())
    {
        format!("{} followers, not {count}", spec.followers.len())
    } else if let Some((requested, stored)) = arguments.base_port.zip(get_base_port(spec))
        && requested != stored
    {
        format!("base port {stored}, not {requested}")
    } else if let Some(requested) = build_application(arguments, scenario)
        && !is_same_application(&requested, spec, &arguments.dir)?
    {
        "no application, or one with another command or genesis".to_owned()
    } else if arguments.scenario.is_some() && !is_scenario_matching {
        "other regions, delays or protocol settings than the scenario".to_owned()
    } else {
        return Ok(());
    };
    bail!(
        "the chain in {} has {conflict}: pass only --dir to resume it, or another --dir for a new chain",
        arguments.dir.display()
    )
}

/// Announces the cluster once it saves blocks, then logs its progress and every exit, until a signal.
fn supervise_cluster(cluster: &mut Cluster, json: bool, is_interrupted: &AtomicBool) -> anyhow::Result<()> {
    info!("waiting for a saved block");
    loop {
        match cluster.wait_until_saving(START_TIMEOUT, is_interrupted) {
            Ok(unready_indices) if unready_indices.is_empty() => break,
            Ok(unready_indices) => break warn_about_unready(cluster.get_layout(), &unready_indices),
            Err(Error::Interrupted) => return Ok(()),
            Err(Error::Exited(exit)) => {
                if cluster.get_running_indices().len() < cluster.get_layout().genesis.threshold {
                    return Err(anyhow!("{exit}")).context("too few validators are left to finalize");
                }
                warn!("{exit}");
            }
            Err(error) => return Err(error.into()),
        }
    }
    let manifest = cluster.write_manifest()?;
    let mut api_urls = manifest.validators.iter().map(|validator| &validator.api_url).cycle().peekable();
    match manifest.followers.iter().chain(&manifest.validators).find(|validator| validator.pid.is_some()) {
        Some(validator) if !json => print_instructions(cluster.get_layout(), &validator.api_url)?,
        _ => print_json(&manifest)?,
    }
    let mut progress = Progress::default();
    while !is_interrupted.load(Ordering::Relaxed) {
        while let Some(exit) = cluster.poll_exit() {
            warn!("{exit}");
        }
        if api_urls.peek().and_then(|api_url| progress.poll_validator(api_url)).is_none() {
            api_urls.next();
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// `indices` must not be empty.
fn warn_about_unready(layout: &Layout, indices: &[u32]) {
    let (index, node) = (indices[0], layout.get_node(indices[0]));
    let state = fetch_status(&node.api_url).and_then(|status| Some(status.application?.state));
    let cause = state.filter(|&state| state != ApplicationState::Ready);
    let cause = cause.map(|state| format!(", and the application of {index} {state}")).unwrap_or_default();
    warn!("validators {indices:?} are not ready yet{cause}: see {}", node.log.display());
}

fn print_instructions(layout: &Layout, api_url: &str) -> anyhow::Result<()> {
    let quote = |path: &Path| shlex::try_quote(&path.to_string_lossy()).map(String::from);
    let program = quote(&PathBuf::from(std::env::args_os().next().unwrap_or("tiercert".into())))?;
    let genesis = quote(&layout.get_genesis_path())?;
    let example = match layout.genesis.application {
        None => format!(
            r#"send a transaction and verify its proof:

  curl -s '{api_url}/v1/transactions?wait=full' -H 'content-type: application/json' \
    -d '{{"payload": "68656c6c6f", "expires_at_ms": '$(($(date +%s) + 60))'000}}' > proof.json
  {program} verify --genesis {genesis} proof.json
"#
        ),
        Some(_) => format!(
            r#"set PAYLOAD to a transaction of the application in hex, and prove its success:

  {program} submit --genesis {genesis} --endpoint {api_url} --payload "$PAYLOAD" --result --json > proof.json
  {program} verify --genesis {genesis} --result proof.json

A signed transaction may need the chain_id, which is {}.
"#,
            layout.genesis.chain_id
        ),
    };
    print_line(format_args!(
        "{} validators are saving blocks. Their URLs, pids and logs are listed in {}.\n\
         Ctrl-C stops them. In another terminal, {example}",
        layout.validators.len(),
        layout.get_manifest_path().display(),
    ))
}

#[derive(Default)]
struct Progress {
    state: Option<State>,
    line_count: usize,
    logged_height: Height,
    line_time: Option<Instant>,
}

impl Progress {
    /// Logs a change of the validator's state, and when its latest saved block reached each level.
    /// Returns `None` if the validator does not answer.
    fn poll_validator(&mut self, api_url: &str) -> Option<()> {
        let Status { index, state, saved_height, .. } = fetch_status(api_url)?;
        if self.state.replace(state).unwrap_or(State::Ready) != state {
            match state {
                State::Ready => info!("validator {index} is ready"),
                State::Syncing => info!("validator {index} is catching up"),
                State::NoQuorum => warn!("validator {index} cannot reach a quorum, so finality has stopped"),
            }
        }
        let may_log = self.line_count < DETAILED_LINE_COUNT
            || self.line_time.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL);
        if !may_log || saved_height <= self.logged_height {
            return Some(());
        }
        let traces = fetch_diagnostics(api_url)?.traces;
        if let Some(trace) = traces.iter().find(|trace| trace.height == saved_height)
            && let [Some(preliminary), Some(full), Some(saved)] =
                [trace.preliminary_us, trace.full_us, trace.saved_us].map(|time_us| Some(time_us? / 1000))
        {
            info!(
                "block {saved_height}: preliminary {preliminary} ms, full {full} ms, saved {saved} ms after its slot, at validator {index}"
            );
            (self.line_count, self.line_time) = (self.line_count + 1, Some(Instant::now()));
        }
        self.logged_height = saved_height;
        Some(())
    }
}
