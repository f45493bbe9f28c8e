//! The genesis: the root of trust of a chain.

use serde::{Deserialize, Serialize};

use crate::{
    Hash, PublicKey, Signature, Slot, TransportKey,
    parameters::{ExtendedParameters, Parameters, serialize_parameters},
};

/// The highest allowed `max_block_bytes`. That parameter may be lowered, so a stored block can have this size.
pub const MAX_BLOCK_BYTES: usize = 16 << 20;

/// Returns f, the number of faulty validators that `validator_count` validators tolerate.
pub fn get_fault_bound(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// Returns t = n - f.
pub fn get_threshold(validator_count: usize) -> usize {
    validator_count - get_fault_bound(validator_count)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(try_from = "GenesisDocument")]
pub struct Genesis {
    pub version: u32,
    pub chain_id: Hash,
    pub genesis_time_ms: u64,
    pub block_interval_ms: u64,
    pub threshold: usize,
    pub share_width: usize,
    pub group_key: PublicKey,
    /// Whether baseline modes and injected faults are allowed.
    #[serde(default)]
    pub development: bool,
    #[serde(flatten, serialize_with = "serialize_parameters")]
    #[cfg_attr(feature = "openapi", schema(value_type = crate::parameters::ParameterSections))]
    pub parameters: Parameters,
    /// Absent on a chain that only orders transactions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub application: Option<GenesisApplication>,
    /// The number of recent blocks that every validator keeps. If absent, validators keep all blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retain_blocks: Option<u64>,
    pub validators: Vec<GenesisValidator>,
}

/// The settings of the application that executes the final blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GenesisApplication {
    /// The digest of the application's own genesis. The chain id covers only this field.
    pub genesis_hash: Hash,
    /// The first `app_height`. It repeats the application's genesis, against which each node checks it.
    #[serde(default = "GenesisApplication::get_default_initial_height")]
    pub initial_height: u64,
    /// The most gas of one block's transactions. If absent, there is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_block_gas: Option<u64>,
    /// The application heights that execute without their transactions.
    #[serde(default)]
    pub skip_heights: Vec<u64>,
}

impl Default for GenesisApplication {
    fn default() -> Self {
        Self {
            genesis_hash: Hash::default(),
            initial_height: Self::get_default_initial_height(),
            max_block_gas: None,
            skip_heights: Vec::new(),
        }
    }
}

impl GenesisApplication {
    fn get_default_initial_height() -> u64 {
        1
    }
}

/// A node needs the address and all keys. A compact genesis has only `index`, `region`, `vote_key` and `digest`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GenesisValidator {
    pub index: u32,
    pub region: String,
    /// `host:port` of the validator's peer listener.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub address: String,
    pub vote_key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof_of_possession: Option<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transport_key: Option<TransportKey>,
    /// The public key of each of the `share_width` points of the validator's share.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub share_keys: Vec<PublicKey>,
    /// The host that `address` had before the validator moved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_host: Option<String>,
    /// In a compact genesis, the digest of the region and the keys, which the chain id covers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<Hash>,
}

impl GenesisValidator {
    /// The address without its port.
    pub fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or("", |(host, _)| host)
    }

    /// The host by which shards, cells and roles are arranged. All validators must agree on it.
    pub fn get_initial_host(&self) -> &str {
        self.initial_host.as_deref().unwrap_or(self.get_host())
    }

    /// Returns the previous address. Operators apply a move at different times, so it keeps the initial host.
    pub fn replace_address(&mut self, address: &str) -> String {
        let initial_host = self.get_initial_host().to_owned();
        let previous_address = std::mem::replace(&mut self.address, address.to_owned());
        self.initial_host = (initial_host != self.get_host()).then_some(initial_host);
        previous_address
    }
}

/// `#[serde(flatten)]` would hide the key and the line of an error, so the fields of [`Genesis`] are repeated here.
#[derive(Deserialize)]
#[serde(expecting = "a genesis")]
struct GenesisDocument {
    version: u32,
    chain_id: Hash,
    genesis_time_ms: u64,
    block_interval_ms: u64,
    threshold: usize,
    share_width: usize,
    group_key: PublicKey,
    #[serde(default)]
    development: bool,
    #[serde(default)]
    parameters: Parameters,
    #[serde(default)]
    extended_parameters: ExtendedParameters,
    application: Option<GenesisApplication>,
    retain_blocks: Option<u64>,
    validators: Vec<GenesisValidator>,
}

impl TryFrom<GenesisDocument> for Genesis {
    type Error = String;

    fn try_from(document: GenesisDocument) -> Result<Self, String> {
        Ok(Self {
            version: document.version,
            chain_id: document.chain_id,
            genesis_time_ms: document.genesis_time_ms,
            block_interval_ms: document.block_interval_ms,
            threshold: document.threshold,
            share_width: document.share_width,
            group_key: document.group_key,
            development: document.development,
            parameters: document.extended_parameters.merge_into(document.parameters)?,
            application: document.application,
            retain_blocks: document.retain_blocks,
            validators: document.validators,
        })
    }
}

impl Genesis {
    pub const VERSION: u32 = 1;

    pub fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.validators.len())
    }

    /// Returns the scheduled time of `slot`, saturating at `u64::MAX`.
    pub fn get_slot_time_ms(&self, slot: Slot) -> u64 {
        slot.saturating_mul(self.block_interval_ms).saturating_add(self.genesis_time_ms)
    }

    /// Returns the last slot scheduled at or before `time_ms`, or 0 before the genesis time.
    pub fn get_slot_at(&self, time_ms: u64) -> Slot {
        time_ms.saturating_sub(self.genesis_time_ms) / self.block_interval_ms
    }
}
