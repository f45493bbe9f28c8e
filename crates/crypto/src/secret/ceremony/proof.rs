//! Schnorr proofs of knowledge of a discrete logarithm, with the Fiat-Shamir transform.
//!
//! With one relation, a proof is a signature on its context. With two, it is a Chaum-Pedersen proof of equal
//! logarithms. Every point must be in the prime-order subgroup.

use blstrs::{G2Affine, G2Projective, Scalar};
use ff::Field;
use group::CurveAffine;
use tiercert_types::{ByteArray, Hash};

/// The challenge and the response, as big-endian scalars.
pub type Proof = ByteArray<64>;

/// The claim that `image` is `base` times the secret.
#[derive(Clone, Copy)]
pub(super) struct Relation {
    pub base: G2Affine,
    pub image: G2Affine,
}

impl Relation {
    pub fn for_key(key: G2Affine) -> Self {
        Self { base: G2Affine::generator(), image: key }
    }

    pub fn for_secret(secret: &Scalar) -> Self {
        Self::for_key((G2Affine::generator() * secret).into())
    }
}

/// Reduces 512 bits that follow from `parts`, so that the result has no usable bias.
pub(super) fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let seed = Hash::compute(parts);
    let bytes = [0, 1].map(|counter| Hash::compute(&[&seed.0, &[counter]]).0);
    let radix = Scalar::from(1 << 32).square();
    let words = bytes.as_flattened().as_chunks().0.iter();
    words.fold(Scalar::ZERO, |value, word| value * radix + Scalar::from(u64::from_be_bytes(*word)))
}

pub(super) fn decode_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    Scalar::from_bytes_be(bytes).into()
}

fn hash_claim(context: &Hash, relations: &[Relation]) -> Hash {
    let points = relations.iter().flat_map(|relation| [relation.base, relation.image]);
    let encodings = Vec::from_iter(points.map(|point| point.to_compressed()));
    Hash::compute(&[b"tiercert/v1/proof/claim", &context.0, encodings.as_flattened()])
}

fn compute_challenge(claim: &Hash, commitments: impl Iterator<Item = G2Projective>) -> Scalar {
    let encodings = Vec::from_iter(commitments.map(|point| point.to_compressed()));
    hash_to_scalar(&[b"tiercert/v1/proof/challenge", &claim.0, encodings.as_flattened()])
}

/// The nonce follows from the secret and from every input of the challenge, so no nonce meets two challenges.
pub(super) fn create_proof(secret: &Scalar, context: &Hash, relations: &[Relation]) -> Proof {
    let claim = hash_claim(context, relations);
    let nonce = hash_to_scalar(&[b"tiercert/v1/proof/nonce", &secret.to_bytes_be(), &claim.0]);
    let challenge = compute_challenge(&claim, relations.iter().map(|relation| relation.base * nonce));
    let scalars = [challenge, nonce + challenge * secret].map(|scalar| scalar.to_bytes_be());
    ByteArray(scalars.as_flattened().try_into().expect("two scalars have 64 bytes"))
}

pub(super) fn verify_proof(proof: &Proof, context: &Hash, relations: &[Relation]) -> bool {
    let [Some(challenge), Some(response)] = [0, 1].map(|index| decode_scalar(&proof.0.as_chunks().0[index]))
    else {
        return false;
    };
    let commitments = relations.iter().map(|relation| relation.base * response - relation.image * challenge);
    compute_challenge(&hash_claim(context, relations), commitments) == challenge
}
