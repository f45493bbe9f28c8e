//! Secret keys. They serialize as hex, are zeroized on drop, and never appear in `Debug` output.
//!
//! No scalar leaves this module, and every multiplication by one is the constant-time multiplication of `blst`.
//! Each use erases the stack below it, so that dropping a key removes its last copy from a running process.

pub mod ceremony;

use std::fmt;

use blstrs::{G1Affine, Scalar};
use ff::Field;
use rand::{CryptoRng, RngExt, SeedableRng, rand_core::UnwrapErr, rngs::SysRng};
use rand_chacha::ChaCha20Rng;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use tiercert_types::{ByteArray, Hash, PublicKey, Signature, TransportKey};
use zeroize::Zeroize;

use crate::{
    Error, Share,
    curve::{compute_public_key, encode_signature},
    erasure::multiply_and_erase,
    message::{Domain, hash_message},
};

/// Returns the kernel's generator. That of `rand::rng()` keeps a seed from which its past output follows.
pub(crate) fn get_system_generator() -> impl CryptoRng {
    UnwrapErr(SysRng)
}

/// Returns a generator that depends on `seed` and `purpose`, so that one seed yields independent keys.
pub(crate) fn derive_generator(purpose: &str, seed: &[u8; 32]) -> ChaCha20Rng {
    ChaCha20Rng::from_seed(Hash::compute(&[b"tiercert/v1/seed/", purpose.as_bytes(), seed]).0)
}

/// Boxed, so that neither a move nor the growth of a vector leaves a copy.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
struct SecretBytes(Box<ByteArray<32>>);

impl SecretBytes {
    fn new(bytes: [u8; 32]) -> Self {
        Self(Box::new(ByteArray(bytes)))
    }
}

impl Drop for SecretBytes {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

impl fmt::Debug for SecretBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// A non-zero scalar in canonical big-endian form.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "SecretBytes")]
pub(crate) struct SecretScalar(SecretBytes);

impl TryFrom<SecretBytes> for SecretScalar {
    type Error = Error;

    fn try_from(bytes: SecretBytes) -> Result<Self, Error> {
        let is_valid = Scalar::from_bytes_be(&bytes.0.0).into_option().is_some_and(|s| s != Scalar::ZERO);
        is_valid.then_some(Self(bytes)).ok_or(Error::InvalidSecret)
    }
}

impl SecretScalar {
    pub(crate) fn new(scalar: Scalar) -> Self {
        Self(SecretBytes::new(scalar.to_bytes_be()))
    }

    pub(crate) fn generate(generator: &mut impl CryptoRng) -> Self {
        Self::new(Scalar::random(generator))
    }

    fn to_scalar(&self) -> Scalar {
        Scalar::from_bytes_be(&self.0.0.0).expect("the constructors accept only canonical scalars")
    }

    #[cfg(feature = "testing")]
    pub(crate) fn expose_scalar(&self) -> Scalar {
        self.to_scalar()
    }

    pub(crate) fn get_public_key(&self) -> PublicKey {
        multiply_and_erase(|| compute_public_key(&self.to_scalar()))
    }

    pub(crate) fn sign_point(&self, message: &G1Affine) -> Signature {
        multiply_and_erase(|| encode_signature(message * self.to_scalar()))
    }
}

/// The BLS key with which a validator signs votes. It is independent of the threshold shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VoteSecret(pub(crate) SecretScalar);

impl VoteSecret {
    pub fn generate() -> Self {
        Self(SecretScalar::generate(&mut get_system_generator()))
    }

    /// Derives the key from `seed`, for development networks. Each validator needs its own seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SecretScalar::generate(&mut derive_generator("vote", seed)))
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self, Error> {
        SecretBytes::new(bytes).try_into().map(Self)
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0.0.0
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    pub fn prove_possession(&self) -> Signature {
        self.0.sign_point(&hash_message(Domain::Possession, &self.get_public_key().0))
    }
}

/// The Ed25519 seed with which a validator authenticates its connections and proposals.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TransportSecret(SecretBytes);

impl TransportSecret {
    pub fn generate() -> Self {
        Self::from_bytes(get_system_generator().random())
    }

    /// Derives the key from `seed`, for development networks. Each validator needs its own seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::from_bytes(derive_generator("transport", seed).get_seed())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(SecretBytes::new(bytes))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0.0
    }

    pub fn get_public_key(&self) -> TransportKey {
        let key_pair = self.to_key_pair();
        ByteArray(key_pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    pub(crate) fn to_key_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(self.as_bytes()).expect("any 32 bytes are an Ed25519 seed")
    }
}

/// A validator's `share_width` evaluations of the dealer's polynomial. It serializes as a list of hex strings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShareSecret(pub(crate) Vec<SecretScalar>);

impl ShareSecret {
    pub fn get_public_keys(&self) -> Vec<PublicKey> {
        self.0.iter().map(SecretScalar::get_public_key).collect()
    }

    pub(crate) fn sign_point(&self, message: &G1Affine) -> Share {
        Share(self.0.iter().map(|secret| secret.sign_point(message)).collect())
    }
}
