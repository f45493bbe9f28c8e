//! The genesis: the root of trust of a chain.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, PublicKey, Signature, Slot, TransportKey, development::CombineMode};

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
    #[serde(default)]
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

/// How transactions reach the voters. `journal/data-path-designs.md` compares the choices.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DataPath {
    /// The proposer sends the whole body, whose size follows estimates of the links and disks.
    #[default]
    Estimates,
    /// Each region sends batches ahead of the block, as fast as a quorum acknowledges them. That doubles the payload
    /// of a limited link, and keeps the order of each client. It is off because it costs more CPU, and misses limits of
    /// the simulator's tests with slow links and faulty relays. Turn it on for more than 10,000 transactions a second
    /// among at most 120 validators.
    Lanes,
    /// The proposer sends the whole body, whose size follows the duration of the latest views. That shortens the rounds
    /// behind one slow link or disk. It is off because it refuses loads that fit. Turn it on only to compare it with `Lanes`.
    Feedback,
}

/// Protocol settings on which all validators agree. None of them affects safety.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub combine_mode: CombineMode,
    pub max_block_bytes: usize,
    /// The most validators in one shard.
    pub shard_size: usize,
    /// The number of combiners per shard, and of aggregators per region, that work without a hedge.
    pub redundancy: usize,
    /// The body size per stripe of a proposal. A value of `max_block_bytes` sends whole blocks. The default
    /// keeps a stripe's message within the first window of an idle TCP connection.
    pub stripe_bytes: usize,
    /// Merges once, under one coordinator, instead of mirroring the shares to every region. That saves 40% of the
    /// traffic between regions, and is off because it adds about 200 ms to the full certificate. Turn it on if
    /// that traffic costs more. See `journal/merge-scope.md`.
    pub global_merge: bool,
    /// The longest expected one-way delay between two validators. All timeouts derive from it.
    pub max_delay_ms: u64,
    pub data_path: DataPath,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            combine_mode: CombineMode::Batch,
            max_block_bytes: 8 << 20,
            shard_size: 32,
            redundancy: 2,
            stripe_bytes: 12 << 10,
            global_merge: false,
            max_delay_ms: 150,
            data_path: DataPath::default(),
        }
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
