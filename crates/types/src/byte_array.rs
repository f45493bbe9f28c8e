//! Fixed-size byte strings, written as lowercase hex in text.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// `N` bytes. Parsing accepts upper case and a `0x` prefix.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ByteArray<const N: usize>(#[serde(with = "const_hex::serde::no_prefix")] pub [u8; N]);

/// A SHA-256 digest.
pub type Hash = ByteArray<32>;
/// A compressed G1 point, not yet validated.
pub type Signature = ByteArray<48>;
/// A compressed G2 point, not yet validated.
pub type PublicKey = ByteArray<96>;
/// An Ed25519 public key, which authenticates a validator's connections and proposals.
pub type TransportKey = ByteArray<32>;
/// An Ed25519 signature by a transport key.
pub type TransportSignature = ByteArray<64>;

impl Hash {
    /// Returns the SHA-256 digest of the concatenation of `parts`.
    pub fn compute(parts: &[&[u8]]) -> Self {
        Self(tiercert_sha256::hash_message(parts))
    }

    /// Returns [`Hash::compute`] of each of `messages`, in less time.
    pub(crate) fn compute_all<'a, const N: usize>(
        messages: impl Iterator<Item = [&'a [u8]; N]>,
    ) -> Vec<Self> {
        tiercert_sha256::hash_messages(messages).into_iter().map(Self).collect()
    }
}

impl<const N: usize> std::hash::Hash for ByteArray<N> {
    /// Hashers inline integers, whereas a slice costs them a call and its length.
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        let (words, remainder) = self.0.as_chunks();
        words.iter().for_each(|word| hasher.write_u128(u128::from_le_bytes(*word)));
        remainder.iter().for_each(|&byte| hasher.write_u8(byte));
    }
}

impl<const N: usize> Default for ByteArray<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> fmt::Display for ByteArray<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&const_hex::encode(self.0))
    }
}

impl<const N: usize> fmt::Debug for ByteArray<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.12}")
    }
}

impl<const N: usize> FromStr for ByteArray<N> {
    type Err = const_hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const_hex::decode_to_array(text).map(Self)
    }
}
