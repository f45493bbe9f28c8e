//! Reads and validates a genesis.

use std::path::Path;

use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::Deserialize;
use tiercert_crypto::{find_invalid_keys, verify_possession};
use tiercert_types::{
    ChainIdError, Genesis, GenesisCoverage, GenesisValidator, PublicKey, Signature, TransportKey,
    get_threshold,
    rules::{
        Check, check_location, check_parameters, check_range, check_region_count, check_retention,
        check_set_size, check_unique,
    },
};

use crate::{
    Error, Result, application::check_application_settings, file::read_json_and_unknown_keys, read_json,
};

pub const GENESIS_FILE: &str = "genesis.json";
/// The end of the year 9999.
const MAX_GENESIS_TIME_MS: u64 = 253_402_300_799_999;

/// Reads a genesis in which every validator has an address, and checks the ranges and the uniqueness of its fields.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    let (genesis, unknown_keys) = read_any_genesis(path)?;
    if let Some(key) = unknown_keys.first() {
        return Err(Error::reject_file(
            path,
            format!("unknown key {key:.80}: a node would run without that setting"),
        ));
    }
    if genesis.validators.iter().any(|validator| validator.digest.is_some()) {
        let cause =
            "this is a compact genesis, for clients: a node needs the validators' addresses and share_keys";
        return Err(Error::reject_file(path, cause));
    }
    Ok(genesis)
}

/// Reads a genesis that may be compact, and checks its `chain_id`.
pub fn read_client_genesis(path: &Path) -> Result<Genesis> {
    // A client keeps working when a later release adds a key.
    let (genesis, _) = read_any_genesis(path)?;
    genesis.check_chain_id().map_err(|cause| Error::reject_file(path, cause))?;
    Ok(genesis)
}

/// Also returns the unknown keys.
fn read_any_genesis(path: &Path) -> Result<(Genesis, Vec<String>)> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let (genesis, unknown_keys) = read_json_and_unknown_keys(path).map_err(|error| {
        // Another version may have other fields, and then the version is the cause to report.
        let version_check = read_json(path).map(|Versioned { version }| check_version(version));
        version_check.ok().and_then(Check::err).map_or(error, |cause| Error::reject_file(path, cause))
    })?;
    check_genesis(&genesis).map_err(|cause| Error::reject_file(path, cause))?;
    Ok((genesis, unknown_keys))
}

pub(crate) fn check_genesis(genesis: &Genesis) -> Check {
    check_version(genesis.version)?;
    let validator_count = genesis.validators.len();
    check_set_size(validator_count, genesis.share_width)?;
    let threshold = get_threshold(validator_count);
    if genesis.threshold != threshold {
        return Err(format!(
            "threshold is {}, but must be n - f = {threshold} for {validator_count} validators",
            genesis.threshold
        ));
    }
    check_range("genesis_time_ms", genesis.genesis_time_ms, 0..=MAX_GENESIS_TIME_MS)?;
    check_range("block_interval_ms", genesis.block_interval_ms, 10..=60_000)?;
    check_parameters(&genesis.parameters, genesis.development)?;
    check_retention(genesis.retain_blocks, genesis.block_interval_ms, genesis.development)?;
    genesis.application.iter().try_for_each(check_application_settings)?;
    check_validators(&genesis.validators)
}

/// Checks that `chain_id` covers the rest of the genesis, so that equal ids imply equal keys.
pub(crate) fn check_chain_id(genesis: &Genesis) -> Check {
    match genesis.check_chain_id() {
        Ok(GenesisCoverage::Complete) => Ok(()),
        Err(error @ ChainIdError::Mismatch) => Err(error.to_string()),
        _ => Err("a node needs the transport_key and share_keys of every validator".into()),
    }
}

/// Verifies every proof of possession. It takes about 1 ms of CPU time per validator.
pub(crate) fn check_possession(genesis: &Genesis) -> Check {
    verify_possession(&list_possession_claims(genesis)?).map_err(|error| error.to_string())
}

pub(crate) fn list_possession_claims(
    genesis: &Genesis,
) -> std::result::Result<Vec<(PublicKey, Signature)>, String> {
    let get_claim = |validator: &GenesisValidator| match validator.proof_of_possession {
        Some(proof) => Ok((validator.vote_key, proof)),
        None => Err(format!("validator {} has no proof_of_possession", validator.index)),
    };
    genesis.validators.iter().map(get_claim).collect()
}

/// Checks that each transport key and share key is a point of prime order, as every generated key is.
pub(crate) fn check_public_keys(genesis: &Genesis) -> Check {
    for GenesisValidator { index, transport_key, .. } in &genesis.validators {
        check_transport_key(*index as usize, transport_key.as_ref())?;
    }
    let share_keys =
        Vec::from_iter(genesis.validators.iter().map(|validator| validator.share_keys.as_slice()));
    find_invalid_keys(&share_keys)
        .map_or(Ok(()), |index| Err(format!("the share_keys of validator {index} are not BLS public keys")))
}

pub(crate) fn check_transport_key(index: usize, key: Option<&TransportKey>) -> Check {
    let point = key.and_then(|key| CompressedEdwardsY(key.0).decompress());
    if !point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order()) {
        return Err(format!("the transport_key of validator {index} is not an Ed25519 public key"));
    }
    Ok(())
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
    let validators = validators.iter();
    check_unique("vote_key", validators.clone().map(|validator| Some(validator.vote_key)))?;
    check_unique("transport_key", validators.clone().map(|validator| validator.transport_key))?;
    let get_address = |validator: &GenesisValidator| {
        validator.digest.is_none().then(|| validator.address.to_ascii_lowercase())
    };
    check_unique("address", validators.clone().map(get_address))?;
    check_region_count(validators.map(|validator| validator.region.as_str()))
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
