//! The settings on which validators agree, and their JSON in a genesis.
//!
//! Clients up to 0.4.0 reject an unknown key in `parameters`, and ignore one beside it. So a genesis writes later
//! parameters into `extended_parameters`, and only if they differ from their defaults. It reads them from either section.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, Serializer};

use crate::development::CombineMode;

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
    /// Each region orders its transactions, and sends a large load ahead of the block, as fast as a quorum acknowledges
    /// it. That doubles the payload of a limited link, keeps rounds short behind a slow link or disk, and keeps the order of
    /// each client. It is off because a slow region that no quorum needs then falls behind, which tests of the simulator
    /// forbid. Turn it on if the order matters, or for more than 10,000 transactions a second.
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
    /// A block holds at most what this allows in one block interval. It bounds the transaction index, whose entries
    /// cost the same however small their transactions are.
    pub max_transactions_per_second: u64,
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
            max_transactions_per_second: 64_000,
        }
    }
}

/// The parameters that every release knows.
#[derive(Serialize)]
struct BaseParameters {
    combine_mode: CombineMode,
    max_block_bytes: usize,
    shard_size: usize,
    redundancy: usize,
    stripe_bytes: usize,
    global_merge: bool,
    max_delay_ms: u64,
}

/// The parameters that clients up to 0.4.0 do not know.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub(crate) struct ExtendedParameters {
    #[serde(skip_serializing_if = "Option::is_none")]
    data_path: Option<DataPath>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_transactions_per_second: Option<u64>,
}

/// The keys that a genesis writes its parameters to.
#[derive(Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub(crate) struct ParameterSections {
    #[cfg_attr(feature = "openapi", schema(value_type = Parameters))]
    parameters: BaseParameters,
    #[serde(skip_serializing_if = "Option::is_none")]
    extended_parameters: Option<ExtendedParameters>,
}

pub(crate) fn serialize_parameters<S: Serializer>(
    parameters: &Parameters,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let Parameters {
        combine_mode,
        max_block_bytes,
        shard_size,
        redundancy,
        stripe_bytes,
        global_merge,
        max_delay_ms,
        data_path,
        max_transactions_per_second,
    } = *parameters;
    let default = Parameters::default();
    let extended = ExtendedParameters {
        data_path: Some(data_path).filter(|value| *value != default.data_path),
        max_transactions_per_second: Some(max_transactions_per_second)
            .filter(|value| *value != default.max_transactions_per_second),
    };
    let sections = ParameterSections {
        parameters: BaseParameters {
            combine_mode,
            max_block_bytes,
            shard_size,
            redundancy,
            stripe_bytes,
            global_merge,
            max_delay_ms,
        },
        extended_parameters: Some(extended).filter(|extended| *extended != ExtendedParameters::default()),
    };
    sections.serialize(serializer)
}

fn merge_parameter<T: PartialEq>(
    name: &str,
    value: &mut T,
    extended: Option<T>,
    default: T,
) -> Result<(), String> {
    let Some(extended) = extended else { return Ok(()) };
    if *value != default && *value != extended {
        return Err(format!("parameters.{name} differs from extended_parameters.{name}: remove the former"));
    }
    *value = extended;
    Ok(())
}

impl ExtendedParameters {
    pub fn merge_into(self, mut parameters: Parameters) -> Result<Parameters, String> {
        let (Self { data_path, max_transactions_per_second }, default) = (self, Parameters::default());
        merge_parameter("data_path", &mut parameters.data_path, data_path, default.data_path)?;
        merge_parameter(
            "max_transactions_per_second",
            &mut parameters.max_transactions_per_second,
            max_transactions_per_second,
            default.max_transactions_per_second,
        )?;
        Ok(parameters)
    }
}
