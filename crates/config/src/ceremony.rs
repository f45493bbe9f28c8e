//! The dealer's step: from a roster to a genesis and one share for each validator.
//!
//! The dealer is trusted. The group secret exists only inside `tiercert_crypto::deal`. Any t shares determine it, so
//! they too are erased once they are written.

use std::path::{Path, PathBuf};

use tiercert_crypto::{ShareSecret, deal, deal_from_seed, run_and_erase_stack};
use tiercert_types::rules::Check;
use tiercert_types::{
    Genesis, GenesisApplication, GenesisValidator, Hash, Parameters, PublicKey, get_threshold,
};

use crate::{
    Error, GENESIS_FILE, Result, RosterEntry,
    file::{PUBLIC_MODE, check_absent, create_file, create_unsynced_files, encode_json, write_with_one_sync},
    genesis::{check_genesis, check_possession, check_public_keys, list_possession_claims},
    keys::{ShareFile, disable_core_dumps, encode_secret},
    spelling::{check_address_spellings, check_new_address, check_region_spellings},
};

/// What the dealer chooses.
#[derive(Clone, Debug)]
pub struct ChainSettings {
    pub genesis_time_ms: u64,
    pub block_interval_ms: u64,
    pub share_width: usize,
    pub development: bool,
    pub parameters: Parameters,
    pub application: Option<GenesisApplication>,
    pub retain_blocks: Option<u64>,
}

/// Validates `roster` and `settings`, verifies the proofs of possession, and deals the shares. A validator's
/// index is its position in `roster`. `seed` determines the group secret, so only a development chain may have one.
/// It disables core dumps for the process.
pub fn create_genesis(
    roster: Vec<RosterEntry>,
    settings: ChainSettings,
    seed: Option<&[u8; 32]>,
) -> Result<(Genesis, Vec<ShareSecret>)> {
    assert!(seed.is_none() || settings.development, "a seeded dealing requires a development genesis");
    let mut genesis = draft_genesis(&roster, settings)?;
    check_possession(&genesis).and_then(|()| check_signatures(&roster)).map_err(Error::Invalid)?;
    disable_core_dumps();
    let dealing = match seed {
        Some(seed) => deal_from_seed(roster.len(), genesis.share_width, seed),
        None => deal(roster.len(), genesis.share_width),
    };
    set_threshold_keys(&mut genesis, dealing.group_key, dealing.share_keys);
    Ok((genesis, dealing.share_secrets))
}

/// Returns the checked genesis without its threshold keys and its chain id. It does not verify the entries'
/// proofs and signatures.
pub(crate) fn draft_genesis(roster: &[RosterEntry], settings: ChainSettings) -> Result<Genesis> {
    let ChainSettings {
        genesis_time_ms,
        block_interval_ms,
        share_width,
        development,
        parameters,
        application,
        retain_blocks,
    } = settings;
    let validator_count = roster.len();
    let validators = roster.iter().zip(0..).map(|(entry, index)| GenesisValidator {
        index,
        region: entry.region.clone(),
        address: entry.address.clone(),
        vote_key: entry.vote_key,
        proof_of_possession: entry.proof_of_possession,
        transport_key: Some(entry.transport_key),
        share_keys: Vec::new(),
        initial_host: None,
        digest: None,
    });
    let genesis = Genesis {
        version: Genesis::VERSION,
        chain_id: Hash::default(),
        genesis_time_ms,
        block_interval_ms,
        threshold: get_threshold(validator_count),
        share_width,
        group_key: PublicKey::default(),
        development,
        parameters,
        application,
        retain_blocks,
        validators: validators.collect(),
    };
    check_genesis(&genesis)
        .and_then(|()| check_spellings(&genesis.validators))
        .and_then(|()| list_possession_claims(&genesis).map(drop))
        .and_then(|()| check_public_keys(&genesis))
        .map_err(Error::Invalid)?;
    Ok(genesis)
}

/// Also computes the chain id.
pub(crate) fn set_threshold_keys(
    genesis: &mut Genesis,
    group_key: PublicKey,
    share_keys: Vec<Vec<PublicKey>>,
) {
    genesis.group_key = group_key;
    for (validator, share_keys) in genesis.validators.iter_mut().zip(share_keys) {
        validator.share_keys = share_keys;
    }
    genesis.chain_id = genesis.compute_chain_id();
}

fn check_signatures(roster: &[RosterEntry]) -> Check {
    roster.iter().enumerate().try_for_each(|(index, entry)| {
        entry.verify_signature().map_err(|cause| format!("validator {index}: {cause}"))
    })
}

fn check_spellings(validators: &[GenesisValidator]) -> Check {
    for GenesisValidator { index, address, .. } in validators {
        check_new_address(address).map_err(|cause| format!("validator {index}: {cause}"))?;
    }
    check_address_spellings(validators.iter().map(|validator| validator.address.as_str()))?;
    check_region_spellings(validators.iter().map(|validator| validator.region.as_str()))
}

/// Writes `shares/share-INDEX.key` for each validator into `directory`, and then `genesis.json`, whose presence
/// therefore marks a complete dealing. Returns the directory of the shares.
pub fn write_dealing(directory: &Path, genesis: &Genesis, shares: Vec<ShareSecret>) -> Result<PathBuf> {
    let (genesis_path, share_directory) = (directory.join(GENESIS_FILE), directory.join("shares"));
    check_absent(&genesis_path)?;
    check_absent(&share_directory)?;
    let encode_share = |(share_secret, index)| {
        let file = ShareFile { chain_id: genesis.chain_id, index, is_initialized: false, share_secret };
        (format!("share-{index}.key"), encode_secret(&file))
    };
    run_and_erase_stack(|| {
        let files = shares.into_iter().zip(0..).map(encode_share);
        write_with_one_sync(&share_directory, || create_unsynced_files(&share_directory, files))
    })?;
    create_file(&genesis_path, &encode_json(genesis), PUBLIC_MODE)?;
    Ok(share_directory)
}
