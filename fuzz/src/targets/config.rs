//! The files of an operator. The first byte selects a file of a valid directory, and the rest replaces its content.

use std::{
    fs,
    path::{Component, Path},
    sync::Arc,
};

use tempfile::TempDir;
use tiercert_config::{
    CONFIG_FILE, ChainSettings, GENESIS_FILE, Keys, NodeConfig, create_genesis, install_validator,
    load_validator, read_genesis, read_roster, replace_json,
};
use tiercert_crypto::{BlsScheme, Verifier, testing::TestChain};
use tiercert_types::{Finality, Genesis, Level, Parameters, ValidatorIndex};

use super::Target;

const ROSTER_FILE: &str = "roster.toml";
const FILE_NAMES: [&str; 6] =
    [GENESIS_FILE, CONFIG_FILE, ROSTER_FILE, "vote.key", "transport.key", "share.key"];
const SEED: [u8; 32] = [1; 32];
const DEVELOPMENT_TABLES: &str = "
[development.shaping]
region_delays_ms = { east = 20.0 }
jitter_ms = 1.5
mbit_s = 100.0
[development.faults]
blocked_peers = [1, 2]
delay_ms = 5
forge_probability = 0.5
";

pub struct ConfigTarget {
    directory: TempDir,
    /// The valid content of each of `FILE_NAMES`.
    contents: [Vec<u8>; FILE_NAMES.len()],
    chain: TestChain,
    finality: Finality,
}

fn create_settings() -> ChainSettings {
    let parameters = Parameters::default();
    ChainSettings {
        retain_blocks: None,
        application: None,
        genesis_time_ms: 1,
        block_interval_ms: 500,
        share_width: 2,
        development: true,
        parameters,
    }
}

impl ConfigTarget {
    pub fn new() -> Self {
        let (directory, chain) = (TempDir::new().unwrap(), TestChain::new(4, 2));
        let (path, keys) = (directory.path(), [0, 1, 2, 3].map(|index| Keys::from_seed(&[index; 32])));
        let addresses = ["127.0.0.1:1", "[::1]:2", "localhost:3", "host.invalid:4"];
        let roster =
            keys.iter().zip(addresses).map(|(keys, address)| keys.create_roster_entry("east", address));
        let roster = Vec::from_iter(roster);
        let roster_text = toml::to_string(&std::collections::BTreeMap::from([("validators", &roster)]));
        fs::write(path.join(ROSTER_FILE), roster_text.unwrap()).unwrap();
        let (genesis, mut shares) = create_genesis(roster, create_settings(), Some(&SEED)).unwrap();
        replace_json(&path.join(GENESIS_FILE), &genesis).unwrap();
        let config = NodeConfig::new(0, genesis.chain_id, addresses[0].parse().unwrap());
        install_validator(path, &config, &genesis, &keys[0], shares.remove(0)).unwrap();
        let contents = FILE_NAMES.map(|name| fs::read(path.join(name)).unwrap());
        let finality = chain.build_finality(&chain.build_final_block(None, 1, &[]));
        Self { directory, contents, chain, finality }
    }

    /// A client may pass a genesis to the library without `read_genesis`.
    fn use_unchecked_genesis(&self, genesis: Genesis) {
        let Ok(verifier) = Verifier::new(&genesis) else { return };
        let _ = verifier.verify_finality(&self.finality, Level::Saved);
        let TestChain { vote_secrets, share_secrets, transport_secrets, .. } = &self.chain;
        let (vote_secret, share_secret) = (vote_secrets[0].clone(), share_secrets[0].clone());
        let _ = BlsScheme::new(
            genesis.chain_id,
            Arc::new((&genesis).into()),
            ValidatorIndex(0),
            vote_secret,
            share_secret,
            &transport_secrets[0],
        );
    }

    /// A mutated configuration must not make the fuzzer open other files of this machine.
    fn is_inside_directory(&self, path: &Path) -> bool {
        path.starts_with(self.directory.path()) && !path.components().any(|part| part == Component::ParentDir)
    }

    fn load_files(&self, changed_name: &str, content: &[u8]) -> bool {
        let path = self.directory.path().join(changed_name);
        match changed_name {
            ROSTER_FILE => {
                let deal = |roster| create_genesis(roster, create_settings(), Some(&SEED));
                return read_roster(&[path]).and_then(deal).is_ok();
            }
            GENESIS_FILE => {
                serde_json::from_slice(content)
                    .into_iter()
                    .for_each(|genesis| self.use_unchecked_genesis(genesis));
                let Ok(genesis) = read_genesis(&path) else { return false };
                replace_json(&path, &genesis).unwrap();
                assert_eq!(read_genesis(&path).unwrap(), genesis);
                if genesis == *self.chain.genesis {
                    return true;
                }
            }
            CONFIG_FILE => {
                let Ok(config) = NodeConfig::read(&path) else { return false };
                let paths = [Some(config.genesis), config.vote_key, config.transport_key, config.share_key];
                if !paths.iter().flatten().all(|path| self.is_inside_directory(path)) {
                    return false;
                }
            }
            _ => {}
        }
        load_validator(&self.directory.path().join(CONFIG_FILE)).is_ok()
    }
}

impl Target for ConfigTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let mut seeds = Vec::from_iter(
            (0..).zip(&self.contents).map(|(index, content)| [&[index], &content[..]].concat()),
        );
        seeds.push([&[0], &serde_json::to_vec(&self.chain.genesis).unwrap()[..]].concat());
        let config = String::from_utf8(seeds[1].clone()).unwrap();
        seeds.push((config.replace("# max_", "max_") + DEVELOPMENT_TABLES).into());
        seeds
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Some((&selector, content)) = input.split_first() else { return false };
        let index = usize::from(selector) % FILE_NAMES.len();
        let path = self.directory.path().join(FILE_NAMES[index]);
        fs::write(&path, content).unwrap();
        let is_accepted = self.load_files(FILE_NAMES[index], content);
        fs::write(&path, &self.contents[index]).unwrap();
        is_accepted
    }
}
