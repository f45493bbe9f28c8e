//! Prepares this host's part of the cluster: the addresses, the resource check and the files.

use std::{
    cell::Cell,
    fs::{self, File},
    io,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use tiercert_config::APPLICATION_GENESIS_FILE;
use tiercert_crypto::ceremony::EVALUATION_BYTES;
use tiercert_devnet::{
    ApplicationSpec, ClusterSpec, Layout, PortRange, ValidatorSpec, check_resources, prepare,
};
use tiercert_types::{Hash, get_fault_bound};

use super::{
    concurrency::map_concurrently, disk_faults::empty_directory, link_proxies::count_proxy_ports,
    transfers::Accounts,
};
use crate::{coordination::Distribution, error::InputError, plan::Plan, scenario::FaultKind};

/// What a block occupies besides its transactions: header, metadata, certificates, votes and padding.
const BLOCK_OVERHEAD_BYTES: f64 = 8192.0;
const TRANSACTION_OVERHEAD_BYTES: f64 = 12.0;
/// A validator's log reserves space for up to 128 writes ahead, and the largest writes hold about two blocks.
const RESERVED_BLOCK_COUNT: f64 = 256.0;
const MAX_RESERVED_BYTES: f64 = (16 << 20) as f64;
/// A node that prunes keeps the blocks of this time, and four segments beyond them.
const MIN_RETENTION_MS: f64 = 200_000.0;
const PRUNING_LAG_BYTES: f64 = (256 << 20) as f64;
/// Descriptors for everything but the connections to validators.
const SPARE_DESCRIPTORS: usize = 512;
/// Exists in the cluster's directory once its files are complete and durable.
const PREPARED_FILE: &str = "prepared";

/// Holds the secret that the hosts have shared, for a restart of this host.
const SECRET_FILE: &str = "secret.json";

pub(super) struct Endpoints {
    pub spec: ClusterSpec,
    /// The `host:port` of the API of each validator and follower.
    pub api_addresses: Vec<String>,
    /// `None` unless the run needs the proxies that delay its followers' connections.
    pub proxy_port: Option<u16>,
    _ports: Option<PortRange>,
}

impl Endpoints {
    pub fn reserve_local(plan: &Plan, base_port: Option<u16>) -> anyhow::Result<Self> {
        let validator_count = plan.iter_validators().len();
        let follower_offsets = 2 * validator_count..2 * validator_count + plan.iter_followers().len();
        let application_port_count = count_application_ports(plan);
        let (proxy_offset, proxy_port_count) =
            (follower_offsets.end + application_port_count, count_proxy_ports(plan));
        let ports = PortRange::reserve(proxy_offset + proxy_port_count, base_port)?;
        let proxy_port = (proxy_port_count > 0).then(|| ports.get_port(proxy_offset));
        let application_port = (application_port_count > 0).then(|| ports.get_port(follower_offsets.end));
        let regions = plan.rosters.regions.iter().map(|&region| plan.scenario.regions[region].name.clone());
        let mut spec = plan.scenario.configure_cluster(ClusterSpec::new_local(regions.collect(), &ports));
        spec.set_rosters(plan.rosters.members.clone(), &spec.list_local_api_urls());
        spec.application = build_application(plan, application_port);
        spec.add_local_followers(follower_offsets.map(|offset| ports.get_port(offset)));
        let addresses = spec.validators.iter().map(|validator| validator.api_address);
        let addresses = addresses.chain(spec.followers.iter().map(|follower| follower.api_address));
        let api_addresses = addresses.map(|address| address.to_string()).collect();
        Ok(Self { spec, api_addresses, proxy_port, _ports: Some(ports) })
    }

    /// Returns a validator's address on each other host, or else the address at which validator 0 reaches another.
    pub fn list_route_targets(&self, plan: &Plan, own_host: usize) -> Vec<SocketAddr> {
        let get_api_address = |validator: u32| self.api_addresses[validator as usize].parse().ok();
        let other_hosts = (0..plan.get_host_count()).filter(|&host| host != own_host);
        let remote = Vec::from_iter(
            other_hosts.filter_map(|host| get_api_address(*plan.list_host_validators(host).first()?)),
        );
        if plan.scenario.network.is_emulated() {
            vec![self.spec.get_emulated_address(0, 1)]
        } else if remote.is_empty() {
            get_api_address(0).into_iter().collect()
        } else {
            remote
        }
    }

    /// The caller sets the spec's genesis time, share width and seed.
    pub fn assign_distributed(plan: &Plan, distribution: &Distribution) -> anyhow::Result<Self> {
        let hosts = &distribution.hosts;
        let (mut validators, mut follower_addresses, mut api_addresses) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut last_ports: Vec<u16> = hosts.iter().map(|host| host.base_port).collect();
        for placement in &plan.placements {
            let (index, host) = (placement.host, &hosts[placement.host]);
            let peer_port = last_ports[index].checked_add(2).ok_or_else(|| {
                InputError(format!("key `hosts[{index}].base_port`: {} leaves too few ports", host.base_port))
            })?;
            last_ports[index] = peer_port;
            api_addresses.push(
                SocketAddr::new(distribution.get_control_address(index).ip(), peer_port - 1).to_string(),
            );
            let api_address = distribution.get_bind_address(index, peer_port - 1);
            if validators.len() == plan.iter_validators().len() {
                follower_addresses.push(api_address);
                continue;
            }
            validators.push(ValidatorSpec {
                region: host.region.clone(),
                peer_address: format!("{}:{peer_port}", host.address),
                listen_address: distribution.get_bind_address(index, peer_port),
                api_address,
                faults: Default::default(),
                upstreams: Vec::new(),
            });
        }
        let mut spec = plan.scenario.configure_cluster(ClusterSpec::new(validators));
        spec.set_rosters(plan.rosters.members.clone(), &api_addresses);
        spec.add_followers(follower_addresses, &api_addresses);
        let (last_port, port_count) = (last_ports[distribution.host], count_application_ports(plan));
        ensure!(
            usize::from(last_port) + port_count + count_proxy_ports(plan) <= usize::from(u16::MAX),
            InputError(format!(
                "key `hosts[{}].base_port`: it leaves too few ports for the application and the proxies",
                distribution.host
            ))
        );
        spec.application = build_application(plan, (port_count > 0).then(|| last_port + 1));
        let proxy_port = (count_proxy_ports(plan) > 0).then(|| last_port + port_count as u16 + 1);
        Ok(Self { spec, api_addresses, proxy_port, _ports: None })
    }
}

/// The application of node i listens on the first of these ports plus i.
fn count_application_ports(plan: &Plan) -> usize {
    let needs_ports = plan
        .scenario
        .application
        .iter()
        .any(|application| ApplicationSpec::needs_ports(&application.command));
    if needs_ports { plan.get_node_count() } else { 0 }
}

fn build_application(plan: &Plan, base_port: Option<u16>) -> Option<ApplicationSpec> {
    Some(ApplicationSpec { base_port, ..plan.scenario.get_application_spec()? })
}

/// Returns what the f+1 dealings of each change occupy in a node's log, with the incomplete ones.
fn estimate_ceremony_bytes(plan: &Plan, share_width: usize) -> f64 {
    let evaluation_counts = plan
        .rosters
        .members
        .array_windows()
        .map(|[old, new]| (get_fault_bound(old.len()) + 1) * (old.len() + new.len()) * share_width);
    (evaluation_counts.sum::<usize>() * EVALUATION_BYTES) as f64 * 1.05
}

/// Returns what the log of a node that is no archive may grow to. An application or a fault can hold its pruning back.
fn estimate_retained_bytes(plan: &Plan, block_bytes: f64) -> f64 {
    let scenario = &plan.scenario;
    let is_unhindered = scenario.application.is_none() && scenario.faults.is_empty();
    scenario.retain_blocks.filter(|_| is_unhindered).map_or(f64::INFINITY, |count| {
        let block_count = (count as f64).max(MIN_RETENTION_MS / scenario.block_interval_ms as f64);
        block_count * block_bytes * 1.125 + PRUNING_LAG_BYTES
    })
}

/// The validators' files. Dropping it deletes them, unless they are to be kept.
pub(super) struct ClusterDirectory {
    path: PathBuf,
    is_kept: bool,
    /// False until this process uses the files. A second start of a running host fails before that.
    is_owned: Cell<bool>,
}

impl ClusterDirectory {
    /// The name is the same for each start of one host in one run, and differs between runs.
    pub fn new(parent: &Path, run_id: u64, host: usize, is_kept: bool) -> Self {
        Self {
            path: parent.join(format!("cluster-{run_id:016x}-{host}")),
            is_kept,
            is_owned: Cell::new(false),
        }
    }

    pub fn is_prepared(&self) -> bool {
        self.path.join(PREPARED_FILE).exists()
    }

    /// Returns its path.
    pub fn create_empty(&self) -> io::Result<&Path> {
        self.is_owned.set(true);
        fs::create_dir_all(&self.path)
            .and_then(|()| empty_directory(&self.path))
            .map(|()| self.path.as_path())
    }

    pub fn read_secret(&self) -> anyhow::Result<Hash> {
        Ok(tiercert_config::read_json(&self.path.join(SECRET_FILE))?)
    }

    /// Refuses a run that this machine cannot hold. Each node that does not prune stores every block.
    pub fn check_capacity(&self, plan: &Plan, host: usize, share_width: usize) -> anyhow::Result<()> {
        let (scenario, load) = (&plan.scenario, &plan.scenario.load);
        let (run_s, validator_count) = (scenario.get_run_s(), plan.iter_validators().len());
        let get_stored_bytes = |payload_bytes| payload_bytes + TRANSACTION_OVERHEAD_BYTES;
        let batch_bytes_per_s = load.compute_batch_rate(get_stored_bytes);
        let offered_bytes = load.estimate_total(run_s, get_stored_bytes) + run_s * batch_bytes_per_s;
        // Every validator receives each block through its emulated link.
        let link_mbit_s = scenario.network.validator_mbit_s.filter(|_| scenario.network.is_emulated());
        let stored_bytes =
            link_mbit_s.map_or(offered_bytes, |mbit_s| offered_bytes.min(mbit_s * run_s * 125e3));
        let block_count = run_s * 1e3 / scenario.block_interval_ms as f64;
        let chain_bytes =
            stored_bytes + block_count * BLOCK_OVERHEAD_BYTES + estimate_ceremony_bytes(plan, share_width);
        let peak_block_bytes = (load.estimate_peak_rate(get_stored_bytes) + batch_bytes_per_s)
            * scenario.block_interval_ms as f64
            / 1e3
            + BLOCK_OVERHEAD_BYTES;
        let reserved_bytes = MAX_RESERVED_BYTES.min(RESERVED_BLOCK_COUNT * peak_block_bytes);
        let rollbacks = plan.faults.iter().filter(|fault| fault.spec.kind == FaultKind::RollbackDisk);
        let backups = rollbacks.flat_map(|fault| &fault.targets);
        let backup_count = backups.filter(|&&target| plan.get_placement(target).host == host).count();
        let local_count = plan.list_host_nodes(host).len();
        let archive_count =
            plan.iter_archives().filter(|&node| plan.get_placement(node).host == host).count();
        let retained_bytes = chain_bytes.min(estimate_retained_bytes(plan, peak_block_bytes));
        let disk_bytes = match self.is_prepared() {
            true => 0.0,
            false => {
                reserved_bytes * local_count as f64
                    + chain_bytes * archive_count as f64
                    + retained_bytes * (local_count - archive_count + backup_count) as f64
            }
        };
        check_resources(&self.path, validator_count, local_count, disk_bytes as u64).context(
            "cannot run the scenario (disk space grows with duration_s and load; --data-dir moves it)",
        )?;

        let client_count = plan
            .iter_validators()
            .filter(|&validator| plan.get_placement(validator).client_host == host)
            .count();
        let subscriber_count = load.subscribers * client_count / validator_count;
        let required_count =
            (subscriber_count + 2 * validator_count + local_count + SPARE_DESCRIPTORS) as u64;
        let limit = tiercert_devnet::raise_descriptor_limit();
        ensure!(
            required_count <= limit,
            "the harness needs {required_count} file descriptors, and may open {limit}: raise `ulimit -Hn` or \
             lower load.subscribers"
        );
        Ok(())
    }

    /// Writes the files of `host`, or reads those that an earlier start in the same run has written.
    ///
    /// With `has_run_before`, a new directory replaces a lost one, so its validators get no first vote log.
    pub fn open_layout(
        &self,
        plan: &Plan,
        spec: &ClusterSpec,
        accounts: Option<&Accounts>,
        host: usize,
        has_run_before: bool,
    ) -> anyhow::Result<Layout> {
        self.is_owned.set(true);
        let nodes = plan.list_host_nodes(host);
        if self.is_prepared() {
            tracing::info!("resuming from {}", self.path.display());
            return Ok(Layout::read(&self.path, spec, &nodes)?);
        }
        if has_run_before {
            tracing::warn!(
                "--start-at has passed, so this host's validators start as if they had lost their disks"
            );
        }
        let write_layout = || {
            self.create_empty()?;
            let mut spec = spec.clone();
            if let Some((application, accounts)) = spec.application.as_mut().zip(accounts) {
                let path = application.genesis.insert(self.path.join(APPLICATION_GENESIS_FILE));
                fs::write(path, accounts.encode_genesis()?)?;
            }
            let layout = prepare(&self.path, &spec, &nodes)?;
            for local in layout.validators.values().filter(|local| has_run_before && local.data_dir.exists())
            {
                empty_directory(&local.data_dir)?;
            }
            anyhow::Ok(layout)
        };
        write_layout().with_context(|| format!("cannot prepare {}", self.path.display()))
    }

    /// Makes the files and `secret` durable, so that this host can resume the run after a power loss.
    pub fn mark_prepared(&self, secret: Option<Hash>) -> anyhow::Result<()> {
        let write_files = || {
            if let Some(secret) = secret {
                let file = File::options()
                    .write(true)
                    .create_new(true)
                    .mode(0o600)
                    .open(self.path.join(SECRET_FILE))?;
                serde_json::to_writer(file, &secret)?;
            }
            let directory = File::open(&self.path)?;
            rustix::fs::syncfs(&directory)?;
            File::create(self.path.join(PREPARED_FILE))?;
            directory.sync_all()
        };
        write_files().with_context(|| format!("cannot sync {}", self.path.display()))
    }

    /// Deletes the validators' directories concurrently, since each deletion mostly waits for the disk.
    fn delete_files(&self) -> io::Result<()> {
        let list_entries =
            |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
        let directories = Vec::from_iter(list_entries(self.path.clone()).flat_map(list_entries));
        // The last call reports whatever these leave behind.
        map_concurrently(&directories, Duration::ZERO, |path| fs::remove_dir_all(path));
        fs::remove_dir_all(&self.path)
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        if !self.is_owned.get() {
            return;
        }
        if self.is_kept {
            tracing::info!("the validators' data and logs are kept in {}", self.path.display());
        } else if let Some(error) = self.delete_files().err().filter(|_| self.path.exists()) {
            tracing::warn!("cannot delete {}: {error}", self.path.display());
        }
    }
}
