//! Reads and validates a genesis.

use std::{collections::HashMap, fmt::Display, net::SocketAddr, ops::RangeInclusive, path::Path};

use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::Deserialize;
use tiercert_crypto::{MAX_SHARE_WIDTH, find_invalid_keys, verify_possession};
use tiercert_types::{
    Genesis, GenesisCoverage, GenesisValidator, MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES, Parameters, get_threshold,
};

use crate::{Error, Result, read_json};

pub const GENESIS_FILE: &str = "genesis.json";
/// Fewer than 4 validators tolerate no fault.
pub const VALIDATOR_COUNTS: RangeInclusive<usize> = 4..=4000;
/// It keeps a genesis below the size limit for files.
const MAX_SHARE_KEY_COUNT: usize = 256_000;
const MAX_REGION_COUNT: usize = 32;
const MAX_REGION_BYTES: usize = 64;
/// The end of the year 9999.
const MAX_GENESIS_TIME_MS: u64 = 253_402_300_799_999;

/// `Err` holds the reason for a refusal.
pub(crate) type Check = std::result::Result<(), String>;

/// Reads a genesis in which every validator has an address, and checks the ranges and the uniqueness of its fields.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    let genesis = read_any_genesis(path)?;
    if genesis.validators.iter().any(|validator| validator.digest.is_some()) {
        let cause =
            "this is a compact genesis, for clients: a node needs the validators' addresses and share_keys";
        return Err(Error::reject_file(path, cause));
    }
    Ok(genesis)
}

/// Reads a genesis that may be compact, and checks its `chain_id` if it has all inputs of that digest.
pub fn read_client_genesis(path: &Path) -> Result<Genesis> {
    let genesis = read_any_genesis(path)?;
    genesis.check_chain_id().map_err(|cause| Error::reject_file(path, cause))?;
    Ok(genesis)
}

fn read_any_genesis(path: &Path) -> Result<Genesis> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let genesis: Genesis = read_json(path).map_err(|error| {
        // Another version may have other fields, and then the version is the cause to report.
        let version_check = read_json(path).map(|Versioned { version }| check_version(version));
        version_check.ok().and_then(Check::err).map_or(error, |cause| Error::reject_file(path, cause))
    })?;
    check_genesis(&genesis).map_err(|cause| Error::reject_file(path, cause))?;
    Ok(genesis)
}

pub(crate) fn check_genesis(genesis: &Genesis) -> Check {
    check_version(genesis.version)?;
    let validator_count = genesis.validators.len();
    check_range("the number of validators", validator_count, VALIDATOR_COUNTS)?;
    let threshold = get_threshold(validator_count);
    if genesis.threshold != threshold {
        return Err(format!(
            "threshold is {}, but must be n - f = {threshold} for {validator_count} validators",
            genesis.threshold
        ));
    }
    check_range("genesis_time_ms", genesis.genesis_time_ms, 0..=MAX_GENESIS_TIME_MS)?;
    check_range("block_interval_ms", genesis.block_interval_ms, 10..=60_000)?;
    check_range("share_width", genesis.share_width, 1..=MAX_SHARE_WIDTH)?;
    let share_key_count = validator_count * genesis.share_width;
    check_range("share_width times the number of validators", share_key_count, 1..=MAX_SHARE_KEY_COUNT)?;
    check_parameters(&genesis.parameters, genesis.development)?;
    check_validators(&genesis.validators)
}

/// Checks that `chain_id` covers the rest of the genesis, so that equal ids imply equal keys.
pub(crate) fn check_chain_id(genesis: &Genesis) -> Check {
    match genesis.check_chain_id().map_err(|error| error.to_string())? {
        GenesisCoverage::Complete => Ok(()),
        _ => Err("a node needs the transport_key and share_keys of every validator".into()),
    }
}

/// Verifies every proof of possession. It takes about 1 ms of CPU time per validator.
pub(crate) fn check_possession(genesis: &Genesis) -> Check {
    let get_claim = |validator: &GenesisValidator| match validator.proof_of_possession {
        Some(proof) => Ok((validator.vote_key, proof)),
        None => Err(format!("validator {} has no proof_of_possession", validator.index)),
    };
    let claims = genesis.validators.iter().map(get_claim).collect::<std::result::Result<Vec<_>, _>>()?;
    verify_possession(&claims).map_err(|error| error.to_string())
}

/// Checks that each transport key and share key is a point of prime order, as every generated key is.
pub(crate) fn check_public_keys(genesis: &Genesis) -> Check {
    for GenesisValidator { index, transport_key, .. } in &genesis.validators {
        let point = transport_key.and_then(|key| CompressedEdwardsY(key.0).decompress());
        if !point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order()) {
            return Err(format!("the transport_key of validator {index} is not an Ed25519 public key"));
        }
    }
    let share_keys =
        Vec::from_iter(genesis.validators.iter().map(|validator| validator.share_keys.as_slice()));
    find_invalid_keys(&share_keys)
        .map_or(Ok(()), |index| Err(format!("the share_keys of validator {index} are not BLS public keys")))
}

pub(crate) fn check_range<T: PartialOrd + Display>(name: &str, value: T, range: RangeInclusive<T>) -> Check {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!("{name} is {value}, but must be from {} to {}", range.start(), range.end()))
}

/// Checks the part of a validator's entry that its operator chooses.
pub(crate) fn check_location(region: &str, address: &str) -> Check {
    if !(1..=MAX_REGION_BYTES).contains(&region.len())
        || region.contains(char::is_control)
        || region.trim() != region
    {
        return Err(format!(
            "region {region:?} must have 1 to {MAX_REGION_BYTES} bytes, no control character and no surrounding space"
        ));
    }
    match parse_port(address) {
        Some(_) => Ok(()),
        None => Err(format!("address {address:?} must be a HOST:PORT to which peers can connect")),
    }
}

/// Returns the port of a `host:port` that can be a connection's destination.
pub(crate) fn parse_port(address: &str) -> Option<u16> {
    let port = if let Ok(socket_address) = address.parse::<SocketAddr>() {
        (!socket_address.ip().is_unspecified()).then_some(socket_address.port())
    } else {
        let (host, port) = address.split_once(':')?;
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        port.parse().ok().filter(|_| (1..=253).contains(&host.len()) && host.bytes().all(is_host_byte))
    };
    port.filter(|&port| port != 0)
}

fn check_version(version: u32) -> Check {
    let supported = Genesis::VERSION;
    match version.cmp(&supported) {
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Less => Err(format!("version is {version}, expected {supported}")),
        std::cmp::Ordering::Greater => Err(format!(
            "version {version} is newer than the supported version {supported}: upgrade tiercert"
        )),
    }
}

fn check_parameters(parameters: &Parameters, is_development: bool) -> Check {
    if parameters.combine_mode.is_baseline() && !is_development {
        return Err(
            "parameters.combine_mode is a baseline mode, which requires `development` to be true".into()
        );
    }
    check_range(
        "parameters.max_block_bytes",
        parameters.max_block_bytes,
        2 * MAX_PAYLOAD_BYTES..=MAX_BLOCK_BYTES,
    )?;
    check_range("parameters.stripe_bytes", parameters.stripe_bytes, 1024..=MAX_BLOCK_BYTES)?;
    check_range("parameters.shard_size", parameters.shard_size, 2..=256)?;
    check_range("parameters.redundancy", parameters.redundancy, 1..=8)?;
    check_range("parameters.max_delay_ms", parameters.max_delay_ms, 1..=10_000)
}

fn check_validators(validators: &[GenesisValidator]) -> Check {
    for (index, validator) in validators.iter().enumerate() {
        if validator.index as usize != index {
            return Err(format!("validators[{index}].index is {}, but must be {index}", validator.index));
        }
        if validator.digest.is_none() {
            check_location(&validator.region, &validator.address)
                .map_err(|cause| format!("validator {index}: {cause}"))?;
        }
    }
    check_unique("vote_key", validators, |validator| Some(&validator.vote_key))?;
    check_unique("transport_key", validators, |validator| validator.transport_key.as_ref())?;
    check_unique("address", validators, |validator| {
        validator.digest.is_none().then(|| validator.address.to_ascii_lowercase())
    })?;
    let regions: std::collections::HashSet<_> =
        validators.iter().map(|validator| &validator.region).collect();
    check_range("the number of regions", regions.len(), 1..=MAX_REGION_COUNT)
}

fn check_unique<'a, T: std::hash::Hash + Eq>(
    field: &str,
    validators: &'a [GenesisValidator],
    get_value: impl Fn(&'a GenesisValidator) -> Option<T>,
) -> Check {
    let mut indices = HashMap::with_capacity(validators.len());
    for validator in validators {
        if let Some(first_index) =
            get_value(validator).and_then(|value| indices.insert(value, validator.index))
        {
            return Err(format!("validators {first_index} and {} have the same {field}", validator.index));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;

    use super::*;

    #[test]
    fn share_key_that_is_no_point_is_refused() {
        let mut genesis = Genesis::clone(&TestChain::new(4, 2).genesis);
        assert_eq!(check_public_keys(&genesis), Ok(()));
        genesis.validators[2].share_keys[1].0[50] ^= 1;
        assert!(check_public_keys(&genesis).unwrap_err().contains("share_keys of validator 2"));
    }
}
