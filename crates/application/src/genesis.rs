//! The application's genesis: a CometBFT genesis file, of which InitChain gets a part.

use std::fmt;

use base64::{Engine, prelude::BASE64_STANDARD};
use prost::Message;
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;
use tendermint_proto::{
    google::protobuf::{Duration, Timestamp},
    v0_38::{
        abci::{RequestInitChain, ResponseInitChain, ValidatorUpdate},
        crypto::{PublicKey, public_key::Sum},
        types,
    },
};
use tiercert_types::Hash;

/// CometBFT's limit.
const MAX_CHAIN_ID_BYTES: usize = 50;
/// A JSON number above 2^53 is rounded in JavaScript. Half of that range remains for the chain.
const MAX_INITIAL_HEIGHT: i64 = 1 << 52;
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("not a CometBFT genesis: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("{key} is {value}, expected {expected}")]
    InvalidValue { key: &'static str, value: String, expected: &'static str },
}

fn reject_value<T>(
    key: &'static str,
    value: impl fmt::Debug,
    expected: &'static str,
) -> Result<T, GenesisError> {
    Err(GenesisError::InvalidValue { key, value: format!("{:.80}", format!("{value:?}")), expected })
}

#[derive(Clone, Debug, PartialEq)]
pub struct ApplicationGenesis {
    /// Without the time, which is the chain's.
    request: RequestInitChain,
}

impl ApplicationGenesis {
    /// An absent parameter has CometBFT's default. Keys that InitChain does not carry are ignored.
    pub fn parse(text: &str) -> Result<Self, GenesisError> {
        let file: GenesisFile = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        if !(1..=MAX_CHAIN_ID_BYTES).contains(&file.chain_id.len()) {
            return reject_value("chain_id", file.chain_id, "1 to 50 bytes");
        }
        if !(0..=MAX_INITIAL_HEIGHT).contains(&file.initial_height.0) {
            return reject_value("initial_height", file.initial_height.0, "0 to 2^52");
        }
        if file.consensus.is_some() {
            let expected =
                "its `params` as the top-level key `consensus_params`, and its `validators` beside that";
            return reject_value("consensus", format_args!("a section of the Cosmos SDK"), expected);
        }
        let validators = file.validators.into_iter().flatten().map(Validator::convert_to_update);
        let request = RequestInitChain {
            time: None,
            chain_id: file.chain_id,
            consensus_params: Some(file.consensus_params.unwrap_or_default().convert_to_message()?),
            validators: validators.collect::<Result<_, _>>()?,
            app_state_bytes: file.app_state.map(remove_whitespace).unwrap_or_default().into(),
            initial_height: file.initial_height.0.max(1),
        };
        Ok(Self { request })
    }

    /// Returns the `genesis_hash` of the chain's genesis. It covers exactly what InitChain gets from the file, so
    /// indentation and line endings do not change it.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&[b"tiercert/v1/application-genesis", &self.request.encode_to_vec()])
    }

    /// Returns the `app_height` of the first application block.
    pub fn get_initial_height(&self) -> u64 {
        self.request.initial_height as u64
    }

    /// Returns `consensus_params.block.max_gas`, or `None` if there is no limit.
    pub fn get_max_block_gas(&self) -> Option<u64> {
        self.request.consensus_params.as_ref()?.block?.max_gas.try_into().ok()
    }

    /// Returns `consensus_params.block.max_bytes`, or `None` if there is no limit.
    pub fn get_max_block_bytes(&self) -> Option<usize> {
        self.request.consensus_params.as_ref()?.block?.max_bytes.try_into().ok()
    }

    /// Returns the fields in which an application's `response` to InitChain asks for other values than the genesis has.
    pub(crate) fn list_updated_fields(&self, response: &ResponseInitChain) -> Vec<&'static str> {
        fn is_updated<T: PartialEq>(returned: &Option<T>, given: &Option<T>) -> bool {
            returned.is_some() && returned != given
        }
        let (validators, given) =
            (&self.request.validators, self.request.consensus_params.clone().unwrap_or_default());
        let returned = response.consensus_params.clone().unwrap_or_default();
        let fields = [
            ("validators", !response.validators.is_empty() && response.validators != *validators),
            ("consensus_params.block", is_updated(&returned.block, &given.block)),
            ("consensus_params.evidence", is_updated(&returned.evidence, &given.evidence)),
            ("consensus_params.validator", is_updated(&returned.validator, &given.validator)),
            ("consensus_params.version", is_updated(&returned.version, &given.version)),
            ("consensus_params.abci", is_updated(&returned.abci, &given.abci)),
        ];
        fields.into_iter().filter_map(|(name, is_updated)| is_updated.then_some(name)).collect()
    }

    pub(crate) fn build_request(&self, genesis_time_ms: u64) -> RequestInitChain {
        RequestInitChain { time: Some(convert_to_timestamp(genesis_time_ms)), ..self.request.clone() }
    }
}

pub(crate) fn convert_to_timestamp(unix_time_ms: u64) -> Timestamp {
    Timestamp { seconds: (unix_time_ms / 1000) as i64, nanos: (unix_time_ms % 1000) as i32 * 1_000_000 }
}

/// Keeps the order of keys and the digits of numbers, which parsing `json` into a value would change.
fn remove_whitespace(json: &RawValue) -> Vec<u8> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_significant = |&byte: &u8| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_in_string || !byte.is_ascii_whitespace()
    };
    json.get().bytes().filter(is_significant).collect()
}

/// CometBFT writes 64-bit integers as strings. A number is accepted too.
#[derive(Default)]
struct Integer(i64);

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        let describe_error = |_| de::Error::custom(format!("{text:.80} is not a 64-bit integer"));
        text.trim_matches('"').parse().map(Self).map_err(describe_error)
    }
}

#[derive(Deserialize)]
struct GenesisFile<'a> {
    chain_id: String,
    #[serde(default)]
    initial_height: Integer,
    consensus_params: Option<ConsensusParams>,
    consensus: Option<de::IgnoredAny>,
    validators: Option<Vec<Validator>>,
    #[serde(borrow)]
    app_state: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Validator {
    pub_key: TypedKey,
    power: Integer,
}

#[derive(Deserialize)]
struct TypedKey {
    r#type: String,
    value: String,
}

impl Validator {
    fn convert_to_update(self) -> Result<ValidatorUpdate, GenesisError> {
        let Self { pub_key, power: Integer(power) } = self;
        let bytes = BASE64_STANDARD.decode(&pub_key.value).unwrap_or_default();
        let sum = match (&*pub_key.r#type, bytes.len()) {
            ("tendermint/PubKeyEd25519", 32) => Sum::Ed25519(bytes),
            ("tendermint/PubKeySecp256k1", 33) => Sum::Secp256k1(bytes),
            _ => {
                let expected =
                    "a tendermint/PubKeyEd25519 of 32 bytes or a tendermint/PubKeySecp256k1 of 33, in base64";
                return reject_value("a validator's pub_key", [pub_key.r#type, pub_key.value], expected);
            }
        };
        if power <= 0 {
            return reject_value("a validator's power", power, "a positive number");
        }
        Ok(ValidatorUpdate { pub_key: Some(PublicKey { sum: Some(sum) }), power })
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ConsensusParams {
    block: BlockParams,
    evidence: EvidenceParams,
    validator: ValidatorParams,
    version: VersionParams,
    abci: AbciParams,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockParams {
    max_bytes: Option<Integer>,
    max_gas: Option<Integer>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceParams {
    max_age_num_blocks: Option<Integer>,
    /// In nanoseconds.
    max_age_duration: Option<Integer>,
    max_bytes: Option<Integer>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct ValidatorParams {
    pub_key_types: Option<Vec<String>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct VersionParams {
    app: Integer,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AbciParams {
    vote_extensions_enable_height: Integer,
}

impl ConsensusParams {
    /// Every group is present, because some applications fail without one.
    fn convert_to_message(self) -> Result<types::ConsensusParams, GenesisError> {
        let Self { block, evidence, validator, version, abci } = self;
        let Integer(height) = abci.vote_extensions_enable_height;
        if height != 0 {
            return reject_value(
                "abci.vote_extensions_enable_height",
                height,
                "0: vote extensions are not supported",
            );
        }
        let get_limit = |key, value: Option<Integer>, default| match value.map_or(default, |value| value.0) {
            value @ -1.. => Ok(value),
            value => reject_value(key, value, "at least -1"),
        };
        let get_count = |key, value: Option<Integer>, default| match value.map_or(default, |value| value.0) {
            value @ 0.. => Ok(value),
            value => reject_value(key, value, "at least 0"),
        };
        let max_age_ns = get_count(
            "evidence.max_age_duration",
            evidence.max_age_duration,
            48 * 3600 * NANOSECONDS_PER_SECOND,
        )?;
        Ok(types::ConsensusParams {
            block: Some(types::BlockParams {
                max_bytes: get_limit("block.max_bytes", block.max_bytes, 21 << 20)?,
                max_gas: get_limit("block.max_gas", block.max_gas, -1)?,
            }),
            evidence: Some(types::EvidenceParams {
                max_age_num_blocks: get_count(
                    "evidence.max_age_num_blocks",
                    evidence.max_age_num_blocks,
                    100_000,
                )?,
                max_age_duration: Some(Duration {
                    seconds: max_age_ns / NANOSECONDS_PER_SECOND,
                    nanos: (max_age_ns % NANOSECONDS_PER_SECOND) as i32,
                }),
                max_bytes: get_count("evidence.max_bytes", evidence.max_bytes, 1 << 20)?,
            }),
            validator: Some(types::ValidatorParams {
                pub_key_types: validator.pub_key_types.unwrap_or_else(|| vec!["ed25519".into()]),
            }),
            version: Some(types::VersionParams {
                app: get_count("version.app", Some(version.app), 0)? as u64,
            }),
            abci: Some(types::AbciParams::default()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_values_that_init_chain_changes_count_as_updates() {
        let genesis = ApplicationGenesis::parse(r#"{"chain_id": "a"}"#).unwrap();
        let mut response = ResponseInitChain::default();
        assert!(genesis.list_updated_fields(&response).is_empty());
        response.consensus_params = genesis.request.consensus_params.clone();
        assert!(genesis.list_updated_fields(&response).is_empty());
        response.consensus_params.as_mut().unwrap().block.as_mut().unwrap().max_gas = 5;
        response.validators.push(ValidatorUpdate::default());
        assert_eq!(genesis.list_updated_fields(&response), ["validators", "consensus_params.block"]);
    }
}
