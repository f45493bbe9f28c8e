//! `keygen`, `genesis`, `init` and `set-address`: the setup of a network whose operators keep their own keys.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    time::SystemTime,
};

use clap::Args;
use serde::Serialize;
use serde_json::json;
use tiercert_config::{
    AddressChange, ApplicationConfig, ApplicationGenesisFile, CONFIG_FILE, ChainSettings, EntryLabels,
    FollowerOptions, GENESIS_FILE, InitOptions, Initialization, ROSTER_ENTRY_FILE,
};
use tiercert_dkg::RegionMargin;
use tiercert_types::{Epoch, Genesis, Parameters};

use crate::{
    exit::BadInput,
    output::{print_json, print_line},
};

#[derive(Args)]
pub struct KeygenArguments {
    /// The validator's directory. It receives vote.key, transport.key and the public roster-entry.toml.
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// The name shared by validators that are close to each other.
    #[arg(long)]
    region: String,
    /// The address at which the other validators reach this one.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The operator's name, which the other operators see in a change of the validator set.
    #[arg(long)]
    name: Option<String>,
    /// Keep the keys in DIR, and only replace roster-entry.toml.
    #[arg(long)]
    keep_keys: bool,
    /// Print the roster entry as JSON.
    #[arg(long)]
    json: bool,
}

/// The options of `genesis` and `dkg`.
#[derive(Args)]
pub struct ChainArguments {
    /// Roster entries, one or more per file. Their order sets the validators' indices. A directory stands for its .toml
    /// files in byte order.
    #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
    pub roster: Vec<PathBuf>,
    /// The Unix time of slot 0 [default: now, or for `dkg` the end of the ceremony].
    #[arg(long, value_name = "MS")]
    genesis_time_ms: Option<u64>,
    /// The time between slots.
    #[arg(long, default_value_t = 500, value_name = "MS")]
    block_interval_ms: u64,
    /// The points in each threshold share. More points add cost, and no security; see `calibrate`.
    #[arg(long, default_value_t = 1, value_name = "POINTS")]
    share_width: usize,
    /// The longest expected one-way delay between two validators. All timeouts derive from it.
    #[arg(long, default_value_t = Parameters::default().max_delay_ms, value_name = "MS")]
    max_delay_ms: u64,
    /// The CometBFT genesis of the ABCI application that every node runs. A chain cannot add one later.
    #[arg(long, value_name = "FILE")]
    pub application_genesis: Option<PathBuf>,
    /// Let nodes with `archives` delete all but this many recent blocks, at least those of 200 s [default: keep all].
    #[arg(long, value_name = "COUNT")]
    retain_blocks: Option<u64>,
    /// Allow baseline modes, emulated delays and fault injection through the HTTP API.
    #[arg(long)]
    development: bool,
}

impl ChainArguments {
    pub fn create_settings(&self, default_time_ms: u64) -> anyhow::Result<ChainSettings> {
        let application =
            self.application_genesis.as_deref().map(ApplicationGenesisFile::read).transpose()?;
        let parameters = Parameters { max_delay_ms: self.max_delay_ms, ..Parameters::default() };
        let parameters =
            application.iter().try_fold(parameters, |parameters, file| file.limit_parameters(parameters))?;
        Ok(ChainSettings {
            application: application.map(|file| file.build_settings()),
            retain_blocks: self.retain_blocks,
            genesis_time_ms: self.genesis_time_ms.unwrap_or(default_time_ms),
            block_interval_ms: self.block_interval_ms,
            share_width: self.share_width,
            development: self.development,
            parameters,
        })
    }
}

#[derive(Args)]
pub struct GenesisArguments {
    #[command(flatten)]
    chain: ChainArguments,
    /// The directory that receives genesis.json and the secret shares/share-INDEX.key.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct InitArguments {
    /// The node's directory, with any keys from `keygen`. It receives config.toml, genesis.json and any share.key.
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// The chain's genesis.json, from the dealer or from another operator.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// This validator's share from the dealer.
    #[arg(long, value_name = "FILE", required_unless_present = "upstreams")]
    share: Option<PathBuf>,
    /// Instead of --share: set up a follower of the nodes with these API URLs, the nearest first.
    #[arg(long = "upstream", num_args = 1.., value_name = "URL", conflicts_with = "share")]
    upstreams: Vec<String>,
    /// With --upstream: set up a validator of the genesis that has no share.key, because it missed `dkg` or lost the file.
    #[arg(long, requires = "upstreams")]
    without_share: bool,
    /// On a chain with an application: the file that `dkg` or `genesis` was given.
    #[arg(long, value_name = "FILE")]
    application_genesis: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArguments,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

/// The options of `init` and `dkg`.
#[derive(Args)]
pub struct NodeArguments {
    /// The directory for votes, blocks, and an application's state and results [default: DIR/data].
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The address that the peer listener binds [default: the port of the validator's genesis address].
    #[arg(long, value_name = "IP:PORT")]
    pub listen_address: Option<SocketAddr>,
    /// The address that the HTTP API binds [default: 127.0.0.1:8600].
    #[arg(long, value_name = "IP:PORT")]
    pub api_address: Option<SocketAddr>,
    /// Mark the data directory to keep every block, so that other nodes may prune.
    #[arg(long)]
    pub archive: bool,
    #[command(flatten)]
    pub application: ApplicationArguments,
}

#[derive(Args)]
pub struct ApplicationArguments {
    /// Where the application listens: tcp://HOST:PORT, or unix://PATH relative to DIR [default: unix://app.sock].
    #[arg(long, value_name = "ADDRESS", requires = "application_genesis")]
    application_address: Option<String>,
    /// Run the application as a child of the node. {address}, {port} and {directory} are replaced.
    #[arg(long, value_name = "COMMAND", requires = "application_genesis")]
    application_command: Option<String>,
}

impl ApplicationArguments {
    pub fn into_config(self, genesis: Option<PathBuf>) -> Option<ApplicationConfig> {
        let default = ApplicationConfig::default();
        Some(ApplicationConfig {
            genesis: genesis?,
            address: self.application_address.unwrap_or(default.address),
            command: self.application_command,
            ..default
        })
    }
}

#[derive(Args)]
pub struct SetAddressArguments {
    /// This validator's config.toml.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The validator whose address changes.
    #[arg(long)]
    index: u32,
    /// The epoch to which --index refers. The command fails unless it is the node's latest [default: the present one].
    #[arg(long)]
    epoch: Option<u64>,
    /// Its new address.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// On that validator itself, the address that the peer listener binds [default: the port of --address].
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

/// Who gets one share.
#[derive(Serialize)]
struct Operator {
    index: usize,
    share: String,
    roster: String,
    address: String,
    region: String,
}

pub fn run_keygen(arguments: KeygenArguments) -> anyhow::Result<()> {
    let name = arguments.name.as_deref().unwrap_or_default();
    let labels = EntryLabels { name, region: &arguments.region, address: &arguments.address };
    let entry = if arguments.keep_keys {
        tiercert_config::rewrite_roster_entry(&arguments.dir, labels)?
    } else {
        tiercert_config::generate_keys(&arguments.dir, labels)?
    };
    if arguments.json {
        return print_json(&entry);
    }
    let entry_path = arguments.dir.join(ROSTER_ENTRY_FILE);
    print_line(format_args!(
        "Send {} to the other operators. Keep the .key files secret.",
        entry_path.display()
    ))
}

fn warn_of_large_regions(genesis: &Genesis) {
    let margins =
        RegionMargin::compute_all(genesis.validators.iter().map(|validator| validator.region.as_str()));
    margins.iter().filter_map(RegionMargin::format_warning).for_each(|warning| tracing::warn!("{warning}"));
}

pub fn run_genesis(arguments: GenesisArguments) -> anyhow::Result<()> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let settings = arguments.chain.create_settings(now_ms)?;
    let (mut roster, mut roster_paths) = (Vec::new(), Vec::new());
    let paths = tiercert_config::list_roster_files(&arguments.chain.roster)?;
    for path in &paths {
        roster.extend(tiercert_config::read_roster(std::slice::from_ref(path))?);
        roster_paths.resize(roster.len(), path);
    }
    let (genesis, shares) = tiercert_config::create_genesis(roster, settings, None)?;
    let share_directory = tiercert_config::write_dealing(&arguments.out, &genesis, shares)?;
    warn_of_large_regions(&genesis);
    let (genesis_path, validator_count) = (arguments.out.join(GENESIS_FILE), genesis.validators.len());
    let entries = genesis.validators.iter().zip(roster_paths).enumerate();
    let operators = entries.map(|(index, (validator, roster_path))| Operator {
        index,
        share: share_directory.join(format!("share-{index}.key")).display().to_string(),
        roster: roster_path.display().to_string(),
        address: validator.address.clone(),
        region: validator.region.clone(),
    });
    if arguments.json {
        return print_json(&json!({
            "genesis": genesis_path.to_string_lossy(),
            "shares": share_directory.to_string_lossy(),
            "chain_id": genesis.chain_id,
            "group_key": genesis.group_key,
            "validators": validator_count,
            "threshold": genesis.threshold,
            "operators": Vec::from_iter(operators),
        }));
    }
    print_line(format_args!(
        "Chain {}: {validator_count} validators, threshold {}.\nPublish {}.\n\
         Send each share to its operator alone, then delete {}:{}",
        genesis.chain_id,
        genesis.threshold,
        genesis_path.display(),
        share_directory.display(),
        String::from_iter(operators.map(|Operator { index, share, roster, address, region }| {
            format!("\n  {share}: validator {index} at {address} in {region}, from {roster}")
        }))
    ))
}

pub fn run_init(arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments {
        dir,
        genesis,
        share,
        upstreams,
        without_share,
        application_genesis,
        node: NodeArguments { data_dir, listen_address, api_address, archive, application },
        json,
    } = arguments;
    let application = application.into_config(application_genesis);
    let Some(share) = share else {
        let options = FollowerOptions {
            directory: dir,
            genesis,
            upstreams,
            is_without_share: without_share,
            data_dir,
            listen_address,
            api_address,
            application,
        };
        return initialize_follower(&options, archive, json);
    };
    let options =
        InitOptions { directory: dir, genesis, share, data_dir, listen_address, api_address, application };
    report_initialization(
        &options.directory,
        &tiercert_config::initialize_validator(&options)?,
        archive,
        json,
    )
}

pub fn report_initialization(
    directory: &Path,
    result: &Initialization,
    archive: bool,
    json: bool,
) -> anyhow::Result<()> {
    let config_path = directory.join(CONFIG_FILE);
    if archive {
        tiercert_config::mark_archive(&config_path)?;
    }
    if !result.is_first_log_written {
        tracing::warn!(
            "the share was initialized before, so no first vote log was written: unless {} is its data \
             directory, the validator recovers from its peers before it votes",
            result.config.data_dir.display()
        );
    }
    if json {
        return print_json(&json!({
            "index": result.index,
            "chain_id": result.config.chain_id,
            "config": config_path.to_string_lossy(),
            "first_log_written": result.is_first_log_written,
        }));
    }
    print_line(format_args!(
        "Validator {} of chain {} is initialized.\nBack up the keys in {}, and delete every other copy of the share.\n\
         Start it with: tiercert node --config {}",
        result.index,
        result.config.chain_id,
        directory.display(),
        config_path.display()
    ))
}

fn initialize_follower(options: &FollowerOptions, is_archive: bool, json: bool) -> anyhow::Result<()> {
    tiercert_client::Endpoints::new(&options.upstreams, tiercert_client::Options::default())
        .map_err(crate::exit::BadInput::wrap)?;
    let chain_id = tiercert_config::initialize_follower(options)?.chain_id;
    let config_path = options.directory.join(CONFIG_FILE);
    if is_archive {
        tiercert_config::mark_archive(&config_path)?;
    }
    if json {
        return print_json(&json!({ "chain_id": chain_id, "config": config_path.to_string_lossy() }));
    }
    print_line(format_args!(
        "A {} of chain {chain_id} is initialized.\nStart it with: tiercert node --config {}",
        if options.is_without_share { "validator without a share" } else { "follower" },
        config_path.display()
    ))
}

/// Fails if a peer shows that an index of the present epoch may name another validator in the stored one.
fn check_stored_epoch(config_path: &Path) -> anyhow::Result<()> {
    let config = tiercert_config::NodeConfig::read(config_path)?;
    let genesis = tiercert_config::read_genesis(&config.genesis)?;
    let stored = tiercert_config::read_stored_epoch(&config, &genesis)?;
    match tiercert_node::fetch_peer_epoch(&config, &genesis, &stored)? {
        Some(peer_epoch) if peer_epoch > stored.epoch => Err(BadInput::wrap(anyhow::anyhow!(
            "this node's latest epoch is {0}, but a peer is in epoch {peer_epoch}. Let the node catch up first, or pass \
             --epoch {0} and the --index of that epoch",
            stored.epoch
        ))),
        _ => Ok(()),
    }
}

pub fn run_set_address(arguments: SetAddressArguments) -> anyhow::Result<()> {
    let SetAddressArguments { config, index, epoch, address, listen_address, json } = arguments;
    if epoch.is_none() {
        check_stored_epoch(&config)?;
    }
    let AddressChange { epoch, old_address, listen_address } =
        tiercert_config::change_address(&config, epoch.map(Epoch), index, &address, listen_address)?;
    if json {
        return print_json(&json!({
            "index": index,
            "epoch": epoch,
            "old_address": old_address,
            "address": address,
            "listen_address": listen_address,
        }));
    }
    let (name, file) = match epoch.0 {
        0 => (index.to_string(), "genesis.json.addresses, genesis"),
        _ => (format!("{index} of epoch {epoch}"), "genesis.json.addresses"),
    };
    let listener = listen_address.map_or(String::new(), |address| format!(", and listens on {address}"));
    print_line(format_args!(
        "Validator {name} has the address {address} in place of {old_address}{listener}.\n\
         Restart this validator to apply that, and back up its {file} and configuration again."
    ))
}
