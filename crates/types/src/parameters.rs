//! The settings on which validators agree, and their JSON in a genesis.
//!
//! Clients up to 0.4.0 reject an unknown key in `parameters`, and ignore one beside it. So a genesis writes later
//! parameters into `extended_parameters`, and only if they differ from their defaults. It reads them from either section.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, Serializer};

use crate::development::CombineMode;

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
        max_transactions_per_second,
    } = *parameters;
    let default = Parameters::default();
    let extended = ExtendedParameters {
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
        let (Self { max_transactions_per_second }, default) = (self, Parameters::default());
        merge_parameter(
            "max_transactions_per_second",
            &mut parameters.max_transactions_per_second,
            max_transactions_per_second,
            default.max_transactions_per_second,
        )?;
        Ok(parameters)
    }
}
