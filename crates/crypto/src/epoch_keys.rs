//! The public keys of one epoch, and the pairing equations of the signatures under them.

use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;
use tiercert_types::{Bitmap, Epoch, Hash, PublicKey, Signature};

use crate::{
    Claim, Error,
    curve::decode_key,
    equation::{Equation, verify_equations},
    message::{Domain, StatementHasher},
    possession::check_distinct,
    serial::decode_each_point,
    vote_keys::VoteKeys,
};

const FORM_BITS: u8 = 0xc0;
const COMPRESSED_FINITE_FORM: u8 = 0x80;

pub struct EpochKeys {
    pub hasher: StatementHasher,
    pub group_key: G2Affine,
    pub vote_keys: VoteKeys,
}

impl EpochKeys {
    /// The proofs of possession of `vote_keys` must have been verified.
    pub fn new(
        chain_id: Hash,
        epoch: Epoch,
        group_key: &PublicKey,
        vote_keys: Vec<PublicKey>,
    ) -> Result<Self, Error> {
        if let Some(index) = vote_keys.iter().position(|key| key.0[0] & FORM_BITS != COMPRESSED_FINITE_FORM) {
            return Err(Error::InvalidVoteKey(index));
        }
        check_distinct(vote_keys.iter())?;
        Ok(Self {
            hasher: StatementHasher::new(chain_id, epoch),
            group_key: decode_key(group_key).ok_or(Error::InvalidGroupKey)?,
            vote_keys: VoteKeys::new(vote_keys.into_iter()),
        })
    }

    pub fn build_equation(&self, claim: &Claim<'_>, signature: G1Affine) -> Option<Equation> {
        Some(match claim {
            Claim::Group(statement, _) => Equation {
                signature,
                key: self.group_key,
                message: self.hasher.hash_statement(Domain::Group, statement),
            },
            Claim::Aggregate(statement, aggregate) => {
                let message = self.hasher.hash_statement(Domain::Vote, statement);
                self.build_vote_equation(&aggregate.signers, message, signature)?
            }
        })
    }

    pub fn build_vote_equation(
        &self,
        signers: &Bitmap,
        message: G1Affine,
        signature: G1Affine,
    ) -> Option<Equation> {
        let key = G2Affine::from(self.vote_keys.add_keys(signers)?);
        bool::from(!key.is_identity()).then_some(Equation { signature, message, key })
    }

    /// Returns `None` if a claim is malformed. `decode` rejects the identity and points outside the subgroup.
    pub fn build_equations(
        &self,
        claims: &[Claim<'_>],
        decode: impl FnOnce(&[Signature]) -> Vec<Option<G1Affine>>,
    ) -> Option<Vec<Equation>> {
        let signatures = decode(&claims.iter().map(Claim::get_signature).collect::<Vec<_>>());
        claims
            .iter()
            .zip(signatures)
            .map(|(claim, signature)| self.build_equation(claim, signature?))
            .collect()
    }

    /// Whether all `claims` hold, by one Miller loop and one final exponentiation.
    pub fn verify_claims(&self, claims: &[Claim<'_>]) -> bool {
        self.build_equations(claims, decode_each_point).is_some_and(|equations| verify_equations(&equations))
    }
}
