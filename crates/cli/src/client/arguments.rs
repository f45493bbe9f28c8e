//! Arguments that several client commands share.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use clap::Args;
use serde::Deserialize;
use tiercert_client::{Client, Endpoints, Genesis, Options, Verifier};
use tiercert_config::{VALIDATOR_COUNTS, read_client_genesis, read_json};
use tiercert_types::MAX_PAYLOAD_BYTES;

use crate::{exit::BadInput, stdio::lock_stdin};

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// The genesis to verify against. An endpoint's own genesis is never used.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A validator's API URL. Repeat it, or separate URLs by commas, for failover in that order.
    #[arg(long = "endpoint", value_name = "URL", required_unless_present = "cluster")]
    endpoints: Vec<String>,
    /// A devnet's directory or its cluster.json. It adds every validator as an endpoint, and the
    /// genesis.json beside it is the default for --genesis.
    #[arg(long, value_name = "PATH")]
    cluster: Option<PathBuf>,
    /// Verify the handover of every epoch, and skip none. Use it if epoch 8 still has the group key of a dealer.
    #[arg(long)]
    require_every_handover: bool,
}

impl ConnectionArguments {
    fn get_cluster_path(&self) -> Option<PathBuf> {
        self.cluster.as_ref().map(|path| if path.is_dir() { path.join("cluster.json") } else { path.clone() })
    }

    pub fn has_endpoints(&self) -> bool {
        self.cluster.is_some() || !self.endpoints.is_empty()
    }

    pub fn read_urls(&self) -> anyhow::Result<Vec<String>> {
        #[derive(Deserialize)]
        struct ClusterFile {
            validators: Vec<Validator>,
        }
        #[derive(Deserialize)]
        struct Validator {
            api_url: String,
        }
        let mut urls = Vec::new();
        for list in &self.endpoints {
            // Splitting within a password or a path would turn its parts into hosts, which messages name.
            let has_path = |url: &str| {
                url.split_once("://").is_some_and(|(_, rest)| rest.trim_end_matches('/').contains('/'))
            };
            let is_ambiguous = |(previous, url): (&str, &str)| {
                !url.contains("://") && (url.contains('@') || has_path(previous))
            };
            if list.split(',').zip(list.split(',').skip(1)).any(is_ambiguous) {
                return Err(BadInput::wrap(anyhow!(
                    "--endpoint is ambiguous: write a comma in a password or a path as %2C, and give each URL its scheme"
                )));
            }
            urls.extend(list.split(',').map(str::to_owned));
        }
        if let Some(path) = self.get_cluster_path() {
            let cluster: ClusterFile = read_json(&path).map_err(BadInput::wrap)?;
            let (count, max_count) = (cluster.validators.len(), *VALIDATOR_COUNTS.end());
            if count > max_count {
                let error =
                    anyhow!("{} lists {count} validators, and the limit is {max_count}", path.display());
                return Err(BadInput::wrap(error));
            }
            urls.extend(cluster.validators.into_iter().map(|validator| validator.api_url));
        }
        Ok(urls)
    }

    pub fn read_genesis(&self) -> anyhow::Result<Genesis> {
        let path =
            self.genesis.clone().or(self.get_cluster_path().map(|path| path.with_file_name("genesis.json")));
        let path =
            path.ok_or_else(|| BadInput::wrap(anyhow!("--genesis FILE is required to verify responses")))?;
        read_client_genesis(&path).map_err(BadInput::wrap)
    }

    pub fn create_client(&self) -> anyhow::Result<Client> {
        let client = Client::new(self.read_genesis()?, self.read_urls()?, Options::default())
            .map_err(BadInput::wrap)?;
        self.configure_verifier(client.get_verifier());
        Ok(client)
    }

    pub fn configure_verifier(&self, verifier: &Verifier) {
        if self.require_every_handover {
            verifier.require_every_handover();
        }
    }

    /// With `--genesis`, the endpoints must serve its chain.
    pub fn create_endpoints(&self, options: Options) -> anyhow::Result<Endpoints> {
        let endpoints = Endpoints::new(self.read_urls()?, options).map_err(BadInput::wrap)?;
        match self.genesis {
            Some(_) => Ok(endpoints.with_chain_id(self.read_genesis()?.chain_id)),
            None => Ok(endpoints),
        }
    }
}

#[derive(Args)]
#[group(id = "payload_source", multiple = false)]
pub struct PayloadArguments {
    /// The transaction's payload, as hex.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    payload: Option<Bytes>,
    /// The payload, as UTF-8 text.
    #[arg(long)]
    text: Option<String>,
    /// The payload, as the exact bytes of a file, or of standard input for "-". The limit is 64 KiB.
    #[arg(long, value_name = "FILE")]
    payload_file: Option<PathBuf>,
}

pub fn parse_hex(text: &str) -> Result<Bytes, String> {
    const_hex::decode(text).map(Bytes::from).map_err(|error| format!("{error}; use --text for text"))
}

impl PayloadArguments {
    pub fn read_payload(&self) -> anyhow::Result<Option<Bytes>> {
        let payload = match (&self.payload_file, &self.text) {
            (Some(path), _) => Some(read_input(path, MAX_PAYLOAD_BYTES).map_err(BadInput::wrap)?.into()),
            (_, Some(text)) => Some(text.clone().into()),
            _ => self.payload.clone(),
        };
        match payload.as_ref().map_or(0, Bytes::len) {
            ..=MAX_PAYLOAD_BYTES => Ok(payload),
            byte_count => Err(BadInput::wrap(tiercert_client::Error::PayloadTooLarge(byte_count))),
        }
    }
}

/// Reads a file, or standard input for `-`, and refuses more than `max_bytes`.
pub fn read_input(path: &Path, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let (mut bytes, limit) = (Vec::new(), max_bytes as u64 + 1);
    if path == "-" {
        lock_stdin().take(limit).read_to_end(&mut bytes)
    } else {
        File::open(path).and_then(|file| file.take(limit).read_to_end(&mut bytes))
    }
    .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() <= max_bytes, "{} exceeds the limit of {max_bytes} bytes", path.display());
    Ok(bytes)
}

/// The options of `epoch approve` and `epoch force approve`.
#[derive(Args)]
pub struct ApproveArguments {
    /// The file from `propose`.
    pub file: PathBuf,
    /// The config.toml of the running validator.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Only check the file and print its summary.
    #[arg(long)]
    pub dry_run: bool,
    /// Print the summary as JSON.
    #[arg(long)]
    pub json: bool,
}
