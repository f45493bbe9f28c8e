//! Splits the content of a change, or a dealing, into fragments that a list of hashes authenticates.

use std::sync::Arc;

use borsh::BorshSerialize;
use bytes::Bytes;
use tiercert_crypto::ceremony::EVALUATION_BYTES;
use tiercert_types::Hash;

/// About 32 KiB, so that the smallest block holds several fragments. No evaluation spans two.
pub const EVALUATIONS_PER_FRAGMENT: usize = 146;
pub const FRAGMENT_BYTES: usize = EVALUATIONS_PER_FRAGMENT * EVALUATION_BYTES;

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into a vector cannot fail")
}

/// The length prefix of `purpose` separates the domains.
pub fn hash_value(purpose: &str, value: &impl BorshSerialize) -> Hash {
    Hash::compute(&[b"tiercert/v1/change/", &encode_value(&(purpose, value))])
}

pub struct Fragments {
    bytes: Bytes,
    pub hashes: Arc<[Hash]>,
}

impl Fragments {
    pub fn new(bytes: Vec<u8>) -> Self {
        let hashes = bytes.chunks(FRAGMENT_BYTES).map(|fragment| Hash::compute(&[fragment])).collect();
        Self { bytes: bytes.into(), hashes }
    }

    /// Iterates over each fragment with its index.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Bytes)> {
        (0..).zip(self.bytes.chunks(FRAGMENT_BYTES).map(|fragment| self.bytes.slice_ref(fragment)))
    }
}

pub fn is_listed_fragment(hashes: &[Hash], index: u32, bytes: &[u8]) -> bool {
    hashes.get(index as usize) == Some(&Hash::compute(&[bytes]))
}
