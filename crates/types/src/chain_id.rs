//! The chain id: a digest of the genesis that every signed message contains.
//!
//! A valid certificate therefore authenticates each field of a genesis whose digest is its `chain_id`. The digest omits
//! the validators' addresses, `parameters`, `max_block_gas` and `skip_heights`, which operators may edit. A compact
//! genesis lacks inputs of its validators' digests, so nothing authenticates its vote keys.

use crate::{Genesis, GenesisValidator, Hash};

/// The part of a genesis that has been checked against its `chain_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenesisCoverage {
    /// The schedule and the group key are checked. A vote key beside a `digest` is not.
    Compact,
    /// Every key and region is checked too.
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainIdError {
    #[error("chain_id is not the digest of the genesis: only addresses and parameters may be edited")]
    Mismatch,
    #[error(
        "validator {0} has neither a digest nor its transport_key and share_keys, so chain_id cannot be checked: use \
         the validators' genesis, or the output of `tiercert compact-genesis`"
    )]
    MissingKeys(u32),
}

impl GenesisValidator {
    fn has_all_keys(&self) -> bool {
        self.transport_key.is_some() && !self.share_keys.is_empty()
    }

    /// Returns the digest of the region and the keys. The field `digest` counts only if a key is absent.
    pub fn compute_digest(&self) -> Hash {
        if let Some(digest) = self.digest.filter(|_| !self.has_all_keys()) {
            return digest;
        }
        let region = Hash::compute(&[self.region.as_bytes()]);
        let transport_key = self.transport_key.unwrap_or_default();
        let mut parts: Vec<&[u8]> = vec![&region.0, &self.vote_key.0, &transport_key.0];
        parts.extend(self.share_keys.iter().map(|key| key.0.as_slice()));
        Hash::compute(&parts)
    }
}

impl Genesis {
    /// Returns the `chain_id` that this genesis must have.
    pub fn compute_chain_id(&self) -> Hash {
        let numbers = [
            u64::from(self.version),
            self.genesis_time_ms,
            self.block_interval_ms,
            self.threshold as u64,
            self.share_width as u64,
            u64::from(self.development),
        ]
        .map(u64::to_be_bytes);
        let digests = Vec::from_iter(self.validators.iter().map(|validator| validator.compute_digest().0));
        let mut chain_id = Hash::compute(&[
            b"tiercert/v1/genesis",
            numbers.as_flattened(),
            &self.group_key.0,
            digests.as_flattened(),
        ]);
        if let Some(application) = &self.application {
            chain_id = Hash::compute(&[b"tiercert/v1/application", &chain_id.0, &application.genesis_hash.0]);
        }
        if let Some(block_count) = self.retain_blocks {
            chain_id = Hash::compute(&[b"tiercert/v1/retention", &chain_id.0, &block_count.to_be_bytes()]);
        }
        chain_id
    }

    /// Checks `chain_id`, and returns what that check covers. No content of the genesis skips the comparison.
    pub fn check_chain_id(&self) -> Result<GenesisCoverage, ChainIdError> {
        let mut coverage = GenesisCoverage::Complete;
        for validator in self.validators.iter().filter(|validator| !validator.has_all_keys()) {
            if validator.digest.is_none() {
                return Err(ChainIdError::MissingKeys(validator.index));
            }
            coverage = GenesisCoverage::Compact;
        }
        if self.compute_chain_id() == self.chain_id { Ok(coverage) } else { Err(ChainIdError::Mismatch) }
    }

    /// Returns the genesis for wallets, in which each validator has only its index, region, vote key and digest.
    pub fn to_compact(&self) -> Self {
        let compact_entry = |validator: &GenesisValidator| GenesisValidator {
            index: validator.index,
            region: validator.region.clone(),
            vote_key: validator.vote_key,
            digest: validator.has_all_keys().then(|| validator.compute_digest()).or(validator.digest),
            ..GenesisValidator::default()
        };
        Self {
            validators: self.validators.iter().map(compact_entry).collect(),
            parameters: self.parameters.clone(),
            application: self.application.clone(),
            ..*self
        }
    }
}
