//! The public description of one validator.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tiercert_crypto::{
    VoteSecret,
    ceremony::{Proof, verify_digest, verify_encryption_key},
};
use tiercert_types::{
    EncryptionKey, Hash, Member, PublicKey, Signature, TransportKey,
    rules::{Check, check_label, check_location},
};

use crate::fragments::hash_value;

/// A joiner needs every field but `name`. A present member needs none of the optional ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterEntry {
    /// The operator's name.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    pub region: String,
    pub address: String,
    pub vote_key: PublicKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof_of_possession: Option<Signature>,
    pub transport_key: TransportKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub encryption_key: Option<EncryptionKey>,
    /// The proof of possession of `encryption_key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub encryption_proof: Option<Proof>,
    /// That of the vote key, on all other fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signature: Option<Proof>,
}

impl RosterEntry {
    /// Sets all fields that follow from `vote_secret`.
    pub fn sign_with(mut self, vote_secret: &VoteSecret) -> Self {
        self.vote_key = vote_secret.get_public_key();
        self.proof_of_possession = Some(vote_secret.prove_possession());
        self.encryption_key = Some(vote_secret.get_encryption_key());
        self.encryption_proof = Some(vote_secret.prove_encryption_key());
        self.signature = Some(vote_secret.sign_digest(&self.compute_digest()));
        self
    }

    /// Checks the fields that the operator chooses.
    pub fn check_labels(&self) -> Check {
        if !self.name.is_empty() {
            check_label("name", &self.name)?;
        }
        check_location(&self.region, &self.address)
    }

    /// Verifies `signature` and `encryption_proof`, unless the entry is unsigned and has no encryption key.
    pub fn verify_signature(&self) -> Check {
        match (&self.encryption_key, &self.encryption_proof, &self.signature) {
            (None, None, None) => Ok(()),
            (Some(key), Some(proof), Some(signature)) => {
                if !verify_digest(&self.vote_key, &self.compute_digest(), signature) {
                    Err("the signature does not match the entry: change it only with `keygen --keep-keys`"
                        .into())
                } else if !verify_encryption_key(&self.vote_key, key, proof) {
                    Err("the encryption_proof does not verify against the encryption_key".into())
                } else {
                    Ok(())
                }
            }
            _ => {
                Err("encryption_key, encryption_proof and signature must all be present, or all absent"
                    .into())
            }
        }
    }

    fn compute_digest(&self) -> Hash {
        hash_value("roster-entry", &Self { signature: None, ..self.clone() })
    }
}

impl From<&Member> for RosterEntry {
    fn from(member: &Member) -> Self {
        let Member { name, region, address, vote_key, transport_key, .. } = member.clone();
        Self { name, region, address, vote_key, transport_key, ..Self::default() }
    }
}
