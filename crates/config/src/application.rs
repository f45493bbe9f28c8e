//! The `[application]` table, and the application's own genesis.

use std::{
    env,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiercert_application::{ApplicationCommand, ApplicationGenesis, Confinement, Options, abci::Address};
use tiercert_types::{
    Genesis, GenesisApplication, Parameters,
    rules::{Check, MIN_BLOCK_BYTES, check_range},
};

use crate::{
    Error, Result,
    file::{PUBLIC_MODE, create_file},
    keys::VOTE_KEY_FILE,
    read_text,
};

pub const APPLICATION_GENESIS_FILE: &str = "app.json";
/// The first marks the keys of a node, and the second its data directory.
const NODE_FILE_NAMES: [&str; 4] = [VOTE_KEY_FILE, "control.token", "first.log", "active.log"];
/// It holds a few million accounts.
const MAX_GENESIS_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApplicationConfig {
    pub genesis: PathBuf,
    /// `tcp://HOST:PORT` or `unix://PATH`.
    pub address: String,
    /// Without it, a supervisor runs the application.
    pub command: Option<String>,
    /// The value of `{directory}` in `command`.
    pub state_dir: PathBuf,
    /// Only an execution yields its results, so they must last as long as the application's state.
    pub results_dir: PathBuf,
    /// The default is what the application declares.
    pub max_pending_checks: Option<usize>,
    /// The default is true exactly on a node without keys.
    pub serve_queries: Option<bool>,
    /// False lets `command` read the node's keys. It is for a command that changes to another user by itself.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub confine: bool,
    /// What `command` must not access. `NodeConfig::read` sets it.
    #[serde(skip)]
    pub confinement: Confinement,
}

impl Default for ApplicationConfig {
    fn default() -> Self {
        Self {
            genesis: APPLICATION_GENESIS_FILE.into(),
            address: "unix://app.sock".into(),
            command: None,
            state_dir: "application".into(),
            results_dir: "results".into(),
            max_pending_checks: None,
            serve_queries: None,
            confine: true,
            confinement: Confinement::default(),
        }
    }
}

/// An application's genesis file, which is a CometBFT genesis.
pub struct ApplicationGenesisFile {
    pub text: String,
    genesis: ApplicationGenesis,
}

impl ApplicationGenesisFile {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(read_text(path, MAX_GENESIS_BYTES)?).map_err(|cause| Error::reject_file(path, cause))
    }

    pub fn parse(text: String) -> std::result::Result<Self, String> {
        let genesis = ApplicationGenesis::parse(&text).map_err(|error| error.to_string())?;
        Ok(Self { text, genesis })
    }

    /// Returns the `parameters` of a new chain, whose blocks stay within `consensus_params.block.max_bytes`.
    pub fn limit_parameters(&self, parameters: Parameters) -> Result<Parameters> {
        let max_bytes = self.genesis.get_max_block_bytes().unwrap_or(usize::MAX);
        if max_bytes < MIN_BLOCK_BYTES {
            return Err(Error::Invalid(format!(
                "the application's consensus_params.block.max_bytes is {max_bytes}, expected -1 or at least \
                 {MIN_BLOCK_BYTES}, the least max_block_bytes"
            )));
        }
        Ok(Parameters { max_block_bytes: parameters.max_block_bytes.min(max_bytes), ..parameters })
    }

    /// Returns the `application` object of a new chain's genesis.
    pub fn build_settings(&self) -> GenesisApplication {
        GenesisApplication {
            genesis_hash: self.genesis.compute_hash(),
            initial_height: self.genesis.get_initial_height(),
            max_block_gas: self.genesis.get_max_block_gas(),
            skip_heights: Vec::new(),
        }
    }
}

pub(crate) fn check_application_settings(settings: &GenesisApplication) -> Check {
    check_range("application.initial_height", settings.initial_height, 1..=i64::MAX as u64)
}

/// Reads the file at `path`, which must be the one that `settings` names.
fn read_matching_genesis(path: &Path, settings: &GenesisApplication) -> Result<ApplicationGenesisFile> {
    let file = ApplicationGenesisFile::read(path)?;
    let (actual, expected) = (file.genesis.compute_hash(), settings.genesis_hash);
    if actual != expected {
        let cause = format!("its hash is {actual}, but the chain's application.genesis_hash is {expected}");
        return Err(Error::reject_file(path, cause));
    }
    Ok(file)
}

impl ApplicationConfig {
    pub(crate) fn resolve_address(&mut self, directory: &Path) {
        if let Some(path) = self.address.strip_prefix("unix://").filter(|path| !path.is_empty()) {
            self.address = format!("unix://{}", directory.join(path).display());
        }
    }

    /// Both growing directories move together, so that the loss of a disk leaves no state without its results. They stay
    /// in the node's `directory` if a lost configuration has used either there.
    pub(crate) fn use_data_disk(&mut self, directory: &Path, data_directory: &Path) {
        let paths = [&mut self.state_dir, &mut self.results_dir];
        if paths.iter().all(|path| !directory.join(path).is_dir()) {
            paths.into_iter().for_each(|path| *path = data_directory.join(&*path));
        }
    }

    fn parse_process(&self) -> std::result::Result<(Address, Option<ApplicationCommand>), String> {
        let address =
            self.address.parse::<Address>().map_err(|error| format!("application.address: {error}"))?;
        let parse_command = |template| ApplicationCommand::parse(template, &address, &self.state_dir);
        let command = self.command.as_deref().map(parse_command).transpose();
        Ok((address, command.map_err(|error| format!("application.command: {error}"))?))
    }

    /// Checks that a node has the table `config` exactly if `genesis` has an application.
    pub(crate) fn check(config: Option<&Self>, genesis: &Genesis) -> Check {
        match (config, &genesis.application) {
            (None, None) => Ok(()),
            (Some(_), None) => Err("the genesis has no application, so a node cannot have one".into()),
            (None, Some(_)) => {
                Err("the genesis has an application, so a node needs the table [application], which \
                                    `tiercert init --application-genesis FILE` writes"
                    .into())
            }
            (Some(config), Some(_)) => {
                config.parse_process()?;
                config.max_pending_checks.map_or(Ok(()), |count| {
                    check_range("application.max_pending_checks", count, 1..=Options::MAX_PENDING_CHECKS)
                })
            }
        }
    }

    /// Copies the application's genesis into the node's `directory`, and makes `self` refer to the copy.
    pub(crate) fn install_genesis(&mut self, directory: &Path, genesis: &Genesis) -> Result<()> {
        let settings = genesis.application.as_ref().expect("the configuration is checked");
        let (file, path) =
            (read_matching_genesis(&self.genesis, settings)?, directory.join(APPLICATION_GENESIS_FILE));
        self.genesis = APPLICATION_GENESIS_FILE.into();
        match path.exists() {
            true => read_matching_genesis(&path, settings).map(drop),
            false => create_file(&path, &file.text, PUBLIC_MODE),
        }
    }

    /// Both lists are files of the node, resolved as the paths of `self` are.
    pub(crate) fn protect_paths(&mut self, private_paths: Vec<PathBuf>, mut read_only_paths: Vec<PathBuf>) {
        let own_paths = [&self.genesis, &self.results_dir].into_iter();
        read_only_paths.extend(own_paths.filter(|path| !path.starts_with(&self.state_dir)).cloned());
        self.confinement = Confinement {
            private_paths,
            node_file_names: NODE_FILE_NAMES.into(),
            read_only_paths,
            is_required: true,
        };
    }

    fn complete_confinement(&self, genesis: &Genesis) -> Confinement {
        let mut confinement = Confinement { is_required: !genesis.development, ..self.confinement.clone() };
        assert!(!confinement.private_paths.is_empty(), "the configuration is not from NodeConfig::read");
        confinement.read_only_paths.extend(env::current_exe());
        confinement
    }

    /// Reads the application's genesis. `self` must be of a loaded node with `genesis`.
    pub fn load_options(&self, genesis: &Genesis) -> Result<Options> {
        let settings = genesis.application.clone().expect("the configuration is checked");
        let (address, command) = self.parse_process().map_err(Error::Invalid)?;
        let confinement = self.confine.then(|| self.complete_confinement(genesis));
        let command = command.map(|command| command.with_confinement(confinement));
        let application_genesis = read_matching_genesis(&self.genesis, &settings)?.genesis;
        let max_block_bytes = genesis.parameters.max_block_bytes;
        if let Some(max_bytes) =
            application_genesis.get_max_block_bytes().filter(|&bytes| bytes < max_block_bytes)
        {
            tracing::warn!(
                "the application's consensus_params.block.max_bytes is {max_bytes}, and is not enforced: the genesis has a \
                 max_block_bytes of {max_block_bytes}, which a change can lower"
            );
        }
        Ok(Options {
            chain_id: genesis.chain_id,
            genesis_time_ms: genesis.genesis_time_ms,
            genesis: application_genesis,
            settings,
            address,
            command,
            results_directory: self.results_dir.clone(),
            max_pending_checks: self.max_pending_checks,
            response_timeout: Options::DEFAULT_RESPONSE_TIMEOUT,
        })
    }
}
