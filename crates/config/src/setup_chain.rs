//! The files of `dkg`: a short-lived chain with a public group secret, on which the first key ceremony runs.
//!
//! The roster and the settings determine its chain id, so only operators with the same ones can connect. Its only change
//! creates a new group key. The t vote signatures on its last block therefore also fix the resulting genesis.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tiercert_crypto::{ShareSecret, deal_from_seed, run_and_erase_stack};
use tiercert_dkg::{ApprovedChange, Change};
use tiercert_types::{EpochInfo, EpochStart, Genesis, Hash, Parameters};

use crate::{
    CONFIG_FILE, ChainSettings, Error, GENESIS_FILE, InitOptions, Initialization, Keys, NodeConfig, Result,
    RosterEntry,
    address::derive_listen_address,
    ceremony::{draft_genesis, set_threshold_keys},
    file::{check_absent, encode_json},
    keys::{SHARE_KEY_FILE, ShareFile, TRANSPORT_KEY_FILE, VOTE_KEY_FILE},
    leftovers::{SETUP_ID_LENGTH, SETUP_PREFIX, erase_leftovers},
    replace_json,
    setup::{initialize_with_share, install_genesis, prepare_config, write_files},
};

/// A longer interval of the real chain would only prolong the ceremony.
const MAX_BLOCK_INTERVAL_MS: u64 = 500;
/// Exists once this directory's node has seen a recent block in which the change had not started.
const FRESHNESS_FILE: &str = "fresh";
const RESULT_GENESIS_FILE: &str = "result.json";

pub struct SetupChainOptions {
    pub roster: Vec<RosterEntry>,
    /// With the `genesis_time_ms` 0, the real chain begins at the end of the ceremony.
    pub settings: ChainSettings,
    pub min_attestations: Option<usize>,
    /// Only changes the id of the setup chain.
    pub attempt: u32,
    /// Its `genesis` and `share` are ignored.
    pub init: InitOptions,
}

pub struct SetupChain {
    pub config_path: PathBuf,
    /// Its paths are resolved.
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub approved_change: ApprovedChange,
    /// The real genesis, without its threshold keys.
    draft: Genesis,
    init: InitOptions,
}

impl SetupChain {
    /// Checks all options, and creates the directory of the setup chain in `init.directory`, or resumes it.
    pub fn prepare(options: SetupChainOptions) -> Result<Self> {
        run_and_erase_stack(|| Self::check_and_install(options))
    }

    fn check_and_install(
        SetupChainOptions { roster, settings, min_attestations, attempt, init }: SetupChainOptions,
    ) -> Result<Self> {
        if [CONFIG_FILE, SHARE_KEY_FILE].iter().all(|name| init.directory.join(name).exists()) {
            // An earlier run may have been interrupted after it had installed its result.
            erase_leftovers(&init.directory)?;
        }
        check_absent(&init.directory.join(CONFIG_FILE))?;
        let vote_path = init.directory.join(VOTE_KEY_FILE);
        let keys = Keys::read(&vote_path, &init.directory.join(TRANSPORT_KEY_FILE))?;
        let (vote_key, transport_key) =
            (keys.vote_secret.get_public_key(), keys.transport_secret.get_public_key());
        let index = roster
            .iter()
            .position(|entry| (entry.vote_key, entry.transport_key) == (vote_key, transport_key));
        let index = index.ok_or_else(|| {
            Error::reject_file(&vote_path, "no entry of the roster has this operator's keys")
        })?;
        let draft = draft_genesis(&roster, settings)?;
        let data_directory = init.directory.join(prepare_config(&init, &draft, index as u32)?.data_dir);

        let inputs = encode_json(&(&draft, &roster, min_attestations, attempt));
        let seed = Hash::compute(&[b"tiercert/v1/setup-chain", inputs.as_bytes()]);
        let mut dealing = deal_from_seed(roster.len(), 1, &seed.0);
        let mut genesis = Genesis {
            genesis_time_ms: 0,
            block_interval_ms: draft.block_interval_ms.min(MAX_BLOCK_INTERVAL_MS),
            share_width: 1,
            development: false,
            parameters: Parameters { max_delay_ms: draft.parameters.max_delay_ms, ..Parameters::default() },
            application: None,
            retain_blocks: None,
            ..draft.clone()
        };
        set_threshold_keys(&mut genesis, dealing.group_key, dealing.share_keys);
        let current = EpochInfo::from(&genesis);
        let change = Change {
            new_group_key: true,
            share_width: draft.share_width,
            min_attestations,
            roster,
            ..Change::new(genesis.chain_id, &current, 1)
        };
        let approved_change = ApprovedChange::sign(change, &genesis, &current, &keys.vote_secret)
            .map_err(|error| Error::Invalid(error.to_string()))?;

        let directory = init.directory.join(format!("{SETUP_PREFIX}{:.SETUP_ID_LENGTH$}", genesis.chain_id));
        let config_path = directory.join(CONFIG_FILE);
        // `install_result` writes its genesis first, and can be repeated. Before that, nothing may be in its way.
        if !directory.join(RESULT_GENESIS_FILE).exists() {
            [GENESIS_FILE, SHARE_KEY_FILE]
                .iter()
                .try_for_each(|name| check_absent(&init.directory.join(name)))?;
            tiercert_storage::check_initializable(&data_directory)?;
        }
        let listen_address =
            init.listen_address.unwrap_or_else(|| derive_listen_address(&genesis.validators[index].address));
        let mut config = create_config(index as u32, genesis.chain_id, listen_address);
        config.api.address = init.api_address.unwrap_or(config.api.address);
        if config_path.exists() {
            // The addresses may differ from those of the interrupted run.
            crate::replace_public_file(&config_path, config.render_toml()?.as_bytes())?;
        } else {
            let (chain_id, share_secret) = (genesis.chain_id, dealing.share_secrets.swap_remove(index));
            let is_first = !directory.join(SHARE_KEY_FILE).exists();
            install_genesis(&directory.join(GENESIS_FILE), &genesis)?;
            let share = ShareFile { chain_id, index: index as u32, is_initialized: false, share_secret };
            write_files(&directory, &config, share, is_first)?;
        }
        let config = config.resolve_paths(&directory);
        Ok(Self { config_path, config, genesis: Arc::new(genesis), approved_change, draft, init })
    }

    /// Records that the ceremony is not that of an earlier run. It must precede this operator's approval.
    pub fn record_freshness(&self) -> Result<()> {
        crate::replace_public_file(&self.config_path.with_file_name(FRESHNESS_FILE), &[])
    }

    pub fn has_recorded_freshness(&self) -> bool {
        self.config_path.with_file_name(FRESHNESS_FILE).exists()
    }

    /// Returns the result of the ceremony, once the node has stored it.
    pub fn read_result(&self) -> Result<Option<EpochStart>> {
        Ok(tiercert_storage::read_latest_epoch_start(&self.config.data_dir, self.config.chain_id)?)
    }

    /// Does what `init` does, with the genesis that `result` determines, and then removes the stopped setup chain.
    pub fn install_result(self, result: &EpochStart, share_secret: ShareSecret) -> Result<Initialization> {
        let (mut genesis, directory) = (self.draft, self.config_path.parent().unwrap_or(Path::new("")));
        if genesis.genesis_time_ms == 0 {
            genesis.genesis_time_ms = self.genesis.get_slot_time_ms(result.last_header.slot);
        }
        let share_keys = result.info.members.iter().map(|member| member.share_keys.clone());
        set_threshold_keys(&mut genesis, result.info.group_key, share_keys.collect());
        let genesis_path = directory.join(RESULT_GENESIS_FILE);
        replace_json(&genesis_path, &genesis)?;
        let index = self.config.index.expect("the setup chain lists this operator");
        let share = ShareFile { chain_id: genesis.chain_id, index, is_initialized: false, share_secret };
        let options = InitOptions { genesis: genesis_path, share: directory.to_owned(), ..self.init };
        let initialization = initialize_with_share(&options, || Ok(share))?;
        erase_leftovers(&options.directory)?;
        Ok(initialization)
    }
}

/// The keys stay in the parent directory, and the floor file of the real chain must not name this one.
fn create_config(index: u32, chain_id: Hash, listen_address: SocketAddr) -> NodeConfig {
    NodeConfig {
        vote_key: Some(Path::new("..").join(VOTE_KEY_FILE)),
        transport_key: Some(Path::new("..").join(TRANSPORT_KEY_FILE)),
        floor_file: Some("floor".into()),
        ..NodeConfig::new(index, chain_id, listen_address)
    }
}
