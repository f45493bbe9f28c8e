//! One dealing: its creation, its decryption by a receiver, and the proof that it cheats a receiver.

use std::collections::BTreeMap;

use blstrs::{G2Affine, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::Group;
use rand::CryptoRng;
use tiercert_types::{ByteArray, Hash, PublicKey};
use zeroize::Zeroizing;

use super::{
    keys::DecryptionSecret,
    layout::{COMMITMENT_BYTES, EVALUATION_BYTES, Evaluation, Layout},
    proof::{Proof, Relation, create_proof, decode_scalar, verify_proof},
};
use crate::{
    curve::decode_key,
    erasure::call_and_erase,
    polynomial::{Coefficient, draw_polynomial, iter_values},
    secret::{SecretScalar, derive_generator, get_system_generator},
};

/// A validator of either set.
#[derive(Clone, Debug)]
pub struct Receiver {
    pub key: PublicKey,
    /// The result of [`Layout::list_indices`].
    pub indices: Vec<usize>,
}

#[derive(Clone, Copy)]
pub struct DealingRequest<'a> {
    /// A digest of the chain, the change and the dealer. Every proof and ciphertext is bound to it.
    pub context: Hash,
    pub layout: Layout,
    pub receivers: &'a [Receiver],
}

/// The commitment to r and the ephemeral encryption key of a dealing, each with a proof of knowledge.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingKeys {
    pub constant: PublicKey,
    pub constant_proof: Proof,
    pub ephemeral_key: PublicKey,
    pub ephemeral_proof: Proof,
}

/// Only these keys can decrypt. A complaint about a copied ephemeral key would expose the original's values.
#[derive(Clone, Debug)]
pub struct VerifiedDealingKeys {
    context: Hash,
    pub(super) constant: G2Affine,
    ephemeral_key: G2Affine,
}

/// A receiver's values of one dealing, by their index in the layout. Each matches its commitment.
#[derive(Debug)]
pub struct Values(pub(super) BTreeMap<usize, SecretScalar>);

/// Reveals the key of one receiver's ciphertexts in one dealing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub shared_key: PublicKey,
    pub proof: Proof,
}

/// The secret inputs of a dealing.
pub(super) struct Plaintext {
    pub constant: Scalar,
    pub ephemeral_secret: Scalar,
    pub values: Zeroizing<Vec<Coefficient>>,
}

fn derive_context(purpose: &str, context: &Hash) -> Hash {
    Hash::compute(&[b"tiercert/v1/ceremony/", purpose.as_bytes(), &context.0])
}

fn commit_value(value: &Scalar) -> [u8; COMMITMENT_BYTES] {
    (G2Projective::generator() * value).to_uncompressed()
}

/// Hashed ElGamal between one dealer and one receiver. The commitments authenticate the plaintexts.
struct Cipher(Hash);

impl Cipher {
    fn new(context: &Hash, receiver_key: &G2Affine, shared_key: &G2Affine) -> Self {
        let keys = [receiver_key, shared_key].map(G2Affine::to_compressed);
        Self(Hash::compute(&[b"tiercert/v1/ceremony/cipher", &context.0, keys.as_flattened()]))
    }

    /// Encrypts or decrypts the value of the evaluation at `index`.
    fn apply_keystream(&self, index: usize, text: &[u8]) -> [u8; 32] {
        let keystream = Hash::compute(&[&self.0.0, &(index as u64).to_be_bytes()]);
        std::array::from_fn(|offset| text[offset] ^ keystream.0[offset])
    }
}

impl DealingRequest<'_> {
    /// Returns the keys and the evaluations of a new dealing, and erases its secrets. Returns `None` if the key of
    /// a receiver is invalid. A `seed` determines the secrets, so only a simulation may pass one.
    pub fn create_dealing(&self, seed: Option<&[u8; 32]>) -> Option<(DealingKeys, Vec<u8>)> {
        call_and_erase(|| self.encrypt_plaintext(&self.draw_plaintext(seed)))
    }

    pub(super) fn draw_plaintext(&self, seed: Option<&[u8; 32]>) -> Plaintext {
        match seed.map(|seed| Hash::compute(&[seed, &self.context.0])) {
            Some(seed) => self.draw_with_generator(&mut derive_generator("ceremony", &seed.0)),
            None => self.draw_with_generator(&mut get_system_generator()),
        }
    }

    fn draw_with_generator(&self, generator: &mut impl CryptoRng) -> Plaintext {
        let constant = Scalar::random(generator);
        // A vector that grows would leave a copy in the freed block.
        let mut values = Zeroizing::new(Vec::with_capacity(self.layout.count_evaluations()));
        for sharing in self.layout.iter_sharings() {
            let mut polynomial = draw_polynomial(sharing.count_coefficients(), generator);
            polynomial[0] = Coefficient(constant);
            values.extend(iter_values(&polynomial, 1).take(sharing.count_evaluations()).map(Coefficient));
        }
        Plaintext { constant, ephemeral_secret: Scalar::random(generator), values }
    }

    pub(super) fn encrypt_plaintext(&self, plaintext: &Plaintext) -> Option<(DealingKeys, Vec<u8>)> {
        let mut evaluations = vec![[0; EVALUATION_BYTES]; plaintext.values.len()];
        for receiver in self.receivers {
            let key = decode_key(&receiver.key)?;
            let cipher = Cipher::new(&self.context, &key, &(key * plaintext.ephemeral_secret).into());
            for &index in &receiver.indices {
                let value = &plaintext.values[index].0;
                let (commitment, ciphertext) = evaluations[index].split_at_mut(COMMITMENT_BYTES);
                commitment.copy_from_slice(&commit_value(value));
                ciphertext.copy_from_slice(&cipher.apply_keystream(index, &value.to_bytes_be()));
            }
        }
        let prove_secret = |purpose: &str, secret: &Scalar| {
            let relation = Relation::for_secret(secret);
            let proof = create_proof(secret, &derive_context(purpose, &self.context), &[relation]);
            (ByteArray(relation.image.to_compressed()), proof)
        };
        let (constant, constant_proof) = prove_secret("constant", &plaintext.constant);
        let (ephemeral_key, ephemeral_proof) = prove_secret("ephemeral", &plaintext.ephemeral_secret);
        Some((
            DealingKeys { constant, constant_proof, ephemeral_key, ephemeral_proof },
            evaluations.into_flattened(),
        ))
    }
}

impl DealingKeys {
    /// Checks that both keys are in the prime-order subgroup, and that the dealer of `context` knows their secrets.
    pub fn verify_proofs(&self, context: Hash) -> Option<VerifiedDealingKeys> {
        let verify_key = |purpose: &str, key: &PublicKey, proof: &Proof| {
            let context = derive_context(purpose, &context);
            decode_key(key).filter(|key| verify_proof(proof, &context, &[Relation::for_key(*key)]))
        };
        Some(VerifiedDealingKeys {
            context,
            constant: verify_key("constant", &self.constant, &self.constant_proof)?,
            ephemeral_key: verify_key("ephemeral", &self.ephemeral_key, &self.ephemeral_proof)?,
        })
    }
}

impl VerifiedDealingKeys {
    /// Returns the values of one receiver's `evaluations`, or a complaint if any differs from its commitment.
    pub fn decrypt_values(
        &self,
        secret: &DecryptionSecret,
        evaluations: &[Evaluation],
    ) -> Result<Values, Box<Complaint>> {
        let values = call_and_erase(|| self.open_evaluations(&self.compute_relations(secret), evaluations));
        values.ok_or_else(|| Box::new(self.create_complaint(secret)))
    }

    /// Publishing the result exposes the receiver's values of this dealing.
    pub fn create_complaint(&self, secret: &DecryptionSecret) -> Complaint {
        call_and_erase(|| {
            let relations = self.compute_relations(secret);
            let proof =
                create_proof(&secret.0.to_scalar(), &derive_context("complaint", &self.context), &relations);
            Complaint { shared_key: ByteArray(relations[1].image.to_compressed()), proof }
        })
    }

    /// Whether `complaint` proves that one of the `evaluations` for `receiver_key` differs from its commitment.
    pub fn verify_complaint(
        &self,
        receiver_key: &PublicKey,
        complaint: &Complaint,
        evaluations: &[Evaluation],
    ) -> bool {
        let [Some(key), Some(shared_key)] = [receiver_key, &complaint.shared_key].map(decode_key) else {
            return false;
        };
        let relations = [Relation::for_key(key), Relation { base: self.ephemeral_key, image: shared_key }];
        verify_proof(&complaint.proof, &derive_context("complaint", &self.context), &relations)
            && self.open_evaluations(&relations, evaluations).is_none()
    }

    /// The images are the receiver's key and the shared key.
    fn compute_relations(&self, secret: &DecryptionSecret) -> [Relation; 2] {
        let (secret, base) = (secret.0.to_scalar(), self.ephemeral_key);
        [Relation::for_secret(&secret), Relation { base, image: (base * secret).into() }]
    }

    fn open_evaluations(&self, [own, shared]: &[Relation; 2], evaluations: &[Evaluation]) -> Option<Values> {
        let cipher = Cipher::new(&self.context, &own.image, &shared.image);
        let open_evaluation = |Evaluation { index, bytes }: &Evaluation| {
            let (commitment, ciphertext) = bytes.split_at(COMMITMENT_BYTES);
            let value = decode_scalar(&cipher.apply_keystream(*index, ciphertext))?;
            (commit_value(&value) == commitment).then(|| (*index, SecretScalar::new(value)))
        };
        evaluations.iter().map(open_evaluation).collect::<Option<_>>().map(Values)
    }
}
