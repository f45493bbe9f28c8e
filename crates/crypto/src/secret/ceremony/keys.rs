//! The uses of a vote secret in a ceremony: signing its messages, and decrypting its dealings.

use blstrs::Scalar;
use tiercert_types::{Hash, PublicKey};

use super::proof::{Proof, Relation, create_proof, decode_scalar, hash_to_scalar, verify_proof};
use crate::{
    curve::decode_key,
    erasure::call_and_erase,
    secret::{SecretScalar, ShareSecret, VoteSecret},
};

/// The secret of the key to which dealers encrypt a validator's values.
#[derive(Debug)]
pub struct DecryptionSecret(pub(super) SecretScalar);

fn sign_with(secret: &Scalar, context: &Hash) -> Proof {
    create_proof(secret, context, &[Relation::for_secret(secret)])
}

fn verify_with(key: &PublicKey, context: &Hash, proof: &Proof) -> bool {
    decode_key(key).is_some_and(|key| verify_proof(proof, context, &[Relation::for_key(key)]))
}

fn get_signature_context(digest: &Hash) -> Hash {
    Hash::compute(&[b"tiercert/v1/ceremony/signature", &digest.0])
}

fn get_possession_context(vote_key: &PublicKey) -> Hash {
    Hash::compute(&[b"tiercert/v1/ceremony/possession", &vote_key.0])
}

/// Verifies the result of [`VoteSecret::sign_digest`].
pub fn verify_digest(vote_key: &PublicKey, digest: &Hash, signature: &Proof) -> bool {
    verify_with(vote_key, &get_signature_context(digest), signature)
}

/// Verifies the result of [`VoteSecret::prove_encryption_key`].
pub fn verify_encryption_key(vote_key: &PublicKey, encryption_key: &PublicKey, proof: &Proof) -> bool {
    verify_with(encryption_key, &get_possession_context(vote_key), proof)
}

impl VoteSecret {
    /// Returns a Schnorr signature, whose verification needs no pairing.
    pub fn sign_digest(&self, digest: &Hash) -> Proof {
        call_and_erase(|| sign_with(&self.0.to_scalar(), &get_signature_context(digest)))
    }

    pub fn get_encryption_key(&self) -> PublicKey {
        call_and_erase(|| self.derive_encryption_secret().get_public_key())
    }

    /// Proves possession of the encryption key. The proof is valid beside this vote key alone.
    pub fn prove_encryption_key(&self) -> Proof {
        let context = get_possession_context(&self.get_public_key());
        call_and_erase(|| sign_with(&self.derive_encryption_secret().to_scalar(), &context))
    }

    /// Returns the secret of `key`, if that is this validator's encryption key or its vote key.
    pub fn find_decryption_secret(&self, key: &PublicKey) -> Option<DecryptionSecret> {
        call_and_erase(|| {
            let candidates = [self.derive_encryption_secret(), self.0.clone()];
            candidates.into_iter().find(|secret| secret.get_public_key() == *key).map(DecryptionSecret)
        })
    }

    /// Encrypts `share` for storage beside public data.
    pub fn seal_share(&self, share: &ShareSecret) -> Vec<[u8; 32]> {
        let seal_point = |point: &SecretScalar| {
            (point.to_scalar() + self.derive_pad(&point.get_public_key())).to_bytes_be()
        };
        call_and_erase(|| share.0.iter().map(seal_point).collect())
    }

    /// Returns `None` unless `sealed` is the result of [`Self::seal_share`] for the share with `share_keys`.
    pub fn open_share(&self, sealed: &[[u8; 32]], share_keys: &[PublicKey]) -> Option<ShareSecret> {
        let open_point = |(index, key): (usize, &PublicKey)| {
            let point = SecretScalar::new(decode_scalar(sealed.get(index)?)? - self.derive_pad(key));
            (point.get_public_key() == *key).then_some(point)
        };
        call_and_erase(|| {
            share_keys.iter().enumerate().map(open_point).collect::<Option<_>>().map(ShareSecret)
        })
    }

    /// A `share_key` has one secret, so no pad encrypts two values.
    fn derive_pad(&self, share_key: &PublicKey) -> Scalar {
        hash_to_scalar(&[b"tiercert/v1/ceremony/sealed-share", self.as_bytes(), &share_key.0])
    }

    fn derive_encryption_secret(&self) -> SecretScalar {
        SecretScalar::new(hash_to_scalar(&[b"tiercert/v1/ceremony/encryption-key", self.as_bytes()]))
    }
}
