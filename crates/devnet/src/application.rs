//! The application that every node of a development cluster runs as its child.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiercert_config::{APPLICATION_GENESIS_FILE, ApplicationConfig, ApplicationGenesisFile};

use crate::Result;

const DEFAULT_GENESIS: &str = "{\"chain_id\": \"devnet\"}\n";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApplicationSpec {
    /// The file that the setup copies. Without it, the application's genesis has no `app_state`.
    pub genesis: Option<PathBuf>,
    pub command: String,
    /// If set, the application of node i listens on this loopback port plus i, instead of a Unix socket.
    pub base_port: Option<u16>,
    /// Whether the application may access the nodes' files, which a benchmark's temporary keys allow.
    #[serde(default)]
    pub is_unconfined: bool,
}

impl ApplicationSpec {
    pub fn needs_ports(command: &str) -> bool {
        command.contains("{port}")
    }

    pub fn read_genesis(&self) -> Result<ApplicationGenesisFile> {
        Ok(match &self.genesis {
            Some(path) => ApplicationGenesisFile::read(path)?,
            None => ApplicationGenesisFile::parse(DEFAULT_GENESIS.into()).expect("DEFAULT_GENESIS is valid"),
        })
    }

    pub(crate) fn build_config(&self, index: u32) -> ApplicationConfig {
        let default = ApplicationConfig::default();
        let tcp_address = self.base_port.map(|port| format!("tcp://127.0.0.1:{}", u32::from(port) + index));
        ApplicationConfig {
            genesis: Path::new("../..").join(APPLICATION_GENESIS_FILE),
            address: tcp_address.unwrap_or(default.address),
            command: Some(self.command.clone()),
            serve_queries: Some(true),
            confine: !self.is_unconfined,
            ..default
        }
    }
}
