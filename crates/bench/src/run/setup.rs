//! Prepares this host's part of the cluster: addresses, the clock, the resource check and the files.

use std::{
    cell::Cell,
    fs::{self, File},
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, bail, ensure};
use tiercert_devnet::{ClusterSpec, Layout, PortRange, ValidatorSpec, check_resources, prepare};
use tiercert_types::Hash;

use super::{
    clock::Clock,
    control::{Channel, ControlPort},
    disk_faults::empty_directory,
};
use crate::{
    error::InputError,
    hosts::{Distribution, Host},
    plan::Plan,
};

/// On several hosts the genesis time is this long before the warm-up, and no validator starts earlier.
const MAX_STARTUP_MS: u64 = 90_000;
/// What a block occupies besides its transactions: header, metadata, certificates, votes and padding.
const BLOCK_OVERHEAD_BYTES: f64 = 8192.0;
const TRANSACTION_OVERHEAD_BYTES: f64 = 12.0;
const GENESIS_ENTRY_BYTES: f64 = 2048.0;
/// Descriptors for everything but the connections to validators.
const SPARE_DESCRIPTORS: usize = 512;
/// Exists in the cluster's directory once its files are complete and durable.
const PREPARED_FILE: &str = "prepared";

/// Holds the secret that the hosts have shared, for a restart of this host.
const SECRET_FILE: &str = "secret.json";
/// How often host 0 asks the other hosts for the secret before it draws one.
const SECRET_REQUEST_COUNT: u32 = 8;

pub(super) struct Endpoints {
    pub spec: ClusterSpec,
    /// The `host:port` of each validator's API.
    pub api_addresses: Vec<String>,
    pub clock: Arc<Clock>,
    /// The secret that the hosts have shared, unless the user gave one.
    pub secret: Option<Hash>,
    _ports: Option<PortRange>,
}

impl Endpoints {
    pub fn reserve_local(plan: &Plan) -> anyhow::Result<Self> {
        let ports = PortRange::reserve(2 * plan.scenario.validators, None)?;
        let spec =
            plan.scenario.configure_cluster(ClusterSpec::new_local(plan.scenario.assign_regions(), &ports));
        let api_addresses =
            spec.validators.iter().map(|validator| validator.api_address.to_string()).collect();
        Ok(Self { spec, api_addresses, clock: Arc::default(), secret: None, _ports: Some(ports) })
    }

    /// Returns a validator's address on each other host, or else the address at which validator 0 reaches another.
    pub fn list_route_targets(&self, plan: &Plan, own_host: usize) -> Vec<SocketAddr> {
        let get_api_address = |validator: u32| self.api_addresses[validator as usize].parse().ok();
        let other_hosts = (0..plan.get_host_count()).filter(|&host| host != own_host);
        let remote = Vec::from_iter(
            other_hosts.filter_map(|host| get_api_address(plan.list_host_validators(host)[0])),
        );
        if plan.scenario.network.is_emulated() {
            vec![self.spec.get_emulated_address(0, 1)]
        } else if remote.is_empty() {
            get_api_address(0).into_iter().collect()
        } else {
            remote
        }
    }

    pub fn assign_distributed(
        plan: &Plan,
        distribution: &Distribution,
        directory: &ClusterDirectory,
        is_interrupted: &AtomicBool,
    ) -> anyhow::Result<Self> {
        let Distribution { ref hosts, host: own_host, start_time_ms, .. } = *distribution;
        let addresses: Vec<IpAddr> = hosts.iter().map(resolve_host).collect::<Result<_, _>>()?;
        // A listed address may be translated and so not bindable, unless it is a loopback one.
        let is_loopback = addresses.iter().all(IpAddr::is_loopback);
        let get_bind_address =
            |host: usize| if is_loopback { addresses[host] } else { Ipv4Addr::UNSPECIFIED.into() };
        let (mut validators, mut api_addresses) = (Vec::new(), Vec::new());
        let mut last_ports: Vec<u16> = hosts.iter().map(|host| host.base_port).collect();
        for placement in &plan.placements {
            let (index, host) = (placement.host, &hosts[placement.host]);
            let peer_port = last_ports[index].checked_add(2).ok_or_else(|| {
                InputError(format!("key `hosts[{index}].base_port`: {} leaves too few ports", host.base_port))
            })?;
            last_ports[index] = peer_port;
            api_addresses.push(SocketAddr::new(addresses[index], peer_port - 1).to_string());
            validators.push(ValidatorSpec {
                region: host.region.clone(),
                peer_address: format!("{}:{peer_port}", host.address),
                listen_address: SocketAddr::new(get_bind_address(index), peer_port),
                api_address: SocketAddr::new(get_bind_address(index), peer_port - 1),
                faults: Default::default(),
            });
        }
        let run_id = distribution.compute_run_id(plan.scenario.seed);
        let control_address = SocketAddr::new(get_bind_address(own_host), hosts[own_host].base_port);
        let socket =
            UdpSocket::bind(control_address).with_context(|| format!("cannot bind UDP {control_address}"))?;
        let get_control_address = |host: usize| SocketAddr::new(addresses[host], hosts[host].base_port);
        let peers = (0..hosts.len()).filter(|&host| host != own_host).map(get_control_address);
        let port = ControlPort::new(socket, run_id, peers.collect())?;
        let secret = match distribution.secret {
            Some(secret) => secret,
            None if directory.is_prepared() => tiercert_config::read_json(&directory.path.join(SECRET_FILE))?,
            None => obtain_secret(&port, plan, distribution, is_interrupted)?,
        };
        let channel = Channel::new(port, secret, distribution.secret.is_none());
        let clock = Clock::start(channel, (own_host != 0).then(|| get_control_address(0)));
        let seed = u128::from_be_bytes(Hash::compute(&[&secret.0, &run_id.to_be_bytes()]).0.as_chunks().0[0]);
        let spec = ClusterSpec {
            genesis_time_ms: start_time_ms.saturating_sub(MAX_STARTUP_MS),
            block_interval_ms: plan.scenario.block_interval_ms,
            share_width: 1,
            parameters: plan.scenario.parameters.clone(),
            network: plan.scenario.network.get_injected_spec(),
            api_limits: Default::default(),
            seed: Some(seed),
            validators,
        };
        let secret = Some(secret).filter(|_| distribution.secret.is_none());
        Ok(Self { spec, api_addresses, clock, secret, _ports: None })
    }
}

/// Asks the other hosts for the secret. Host 0 draws it if none of them has it, as at the first start.
fn obtain_secret(
    port: &ControlPort,
    plan: &Plan,
    distribution: &Distribution,
    is_interrupted: &AtomicBool,
) -> anyhow::Result<Hash> {
    for request_count in 1.. {
        if let Some(secret) = port.fetch_secret() {
            return Ok(secret);
        }
        ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
        match request_count {
            _ if distribution.is_over(&plan.scenario) => break,
            SECRET_REQUEST_COUNT if distribution.host == 0 => {
                return Ok(Hash::compute(&[&rand::random::<[u8; 32]>()]));
            }
            SECRET_REQUEST_COUNT => tracing::info!("waiting for host 0 to send the secret of the run"),
            _ => {}
        }
    }
    bail!(
        "no host sent the secret of the run: host 0 must be running with the same seed and --start-at, and see this \
         host's UDP datagrams come from its address in the hosts file. Otherwise set TIERCERT_RUN_SECRET on every host"
    )
}

fn resolve_host(host: &Host) -> Result<IpAddr, InputError> {
    let addresses = (host.address.as_str(), 0).to_socket_addrs().into_iter().flatten();
    let address = addresses.map(|address| address.ip()).find(IpAddr::is_ipv4);
    address.ok_or_else(|| InputError(format!("host {:?} has no IPv4 address", host.address)))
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

    /// Refuses a run that this machine cannot hold. Each validator stores every block.
    pub fn check_capacity(&self, plan: &Plan, host: usize) -> anyhow::Result<()> {
        let (scenario, load) = (&plan.scenario, &plan.scenario.load);
        let run_s = scenario.get_run_s();
        let offered_bytes =
            load.estimate_total(run_s, |payload_bytes| payload_bytes + TRANSACTION_OVERHEAD_BYTES);
        // Every validator receives each block through its emulated link, and has its own genesis.
        let (link_mbit_s, genesis_bytes) = match scenario.network.is_emulated() {
            true => (scenario.network.validator_mbit_s, scenario.validators as f64 * GENESIS_ENTRY_BYTES),
            false => (None, 0.0),
        };
        let stored_bytes =
            link_mbit_s.map_or(offered_bytes, |mbit_s| offered_bytes.min(mbit_s * run_s * 125e3));
        let block_count = run_s * 1e3 / scenario.block_interval_ms as f64;
        let chain_bytes = genesis_bytes + stored_bytes + block_count * BLOCK_OVERHEAD_BYTES;
        let local_count = plan.list_host_validators(host).len();
        let disk_bytes = if self.is_prepared() { 0.0 } else { chain_bytes * local_count as f64 };
        check_resources(&self.path, scenario.validators, local_count, disk_bytes as u64).context(
            "cannot run the scenario (disk space grows with duration_s and load; --data-dir moves it)",
        )?;

        let client_count = plan.placements.iter().filter(|placement| placement.client_host == host).count();
        let subscriber_count = load.subscribers * client_count / scenario.validators;
        let required_count =
            (subscriber_count + 2 * scenario.validators + local_count + SPARE_DESCRIPTORS) as u64;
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
        secret: Option<Hash>,
        host: usize,
        has_run_before: bool,
    ) -> anyhow::Result<Layout> {
        self.is_owned.set(true);
        let validators = plan.list_host_validators(host);
        if self.is_prepared() {
            tracing::info!("resuming from {}", self.path.display());
            return Ok(Layout::read(&self.path, spec, &validators)?);
        }
        if has_run_before {
            tracing::warn!(
                "--start-at has passed, so this host's validators start as if they had lost their disks"
            );
        }
        let write_layout = || {
            fs::create_dir_all(&self.path)?;
            empty_directory(&self.path)?;
            let layout = prepare(&self.path, spec, &validators)?;
            for local in layout.validators.values().filter(|_| has_run_before) {
                empty_directory(&local.data_dir)?;
            }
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
            directory.sync_all()?;
            anyhow::Ok(layout)
        };
        write_layout().with_context(|| format!("cannot prepare {}", self.path.display()))
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        if !self.is_owned.get() {
            return;
        }
        if self.is_kept {
            tracing::info!("the validators' data and logs are kept in {}", self.path.display());
        } else if let Some(error) = fs::remove_dir_all(&self.path).err().filter(|_| self.path.exists()) {
            tracing::warn!("cannot delete {}: {error}", self.path.display());
        }
    }
}
