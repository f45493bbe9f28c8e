//! Offline verification of finality objects and transaction proofs, on `blst` alone.

use std::slice;

use blstrs::{G1Affine, G2Affine};
use tiercert_types::{
    Aggregate, Bitmap, Epoch, Finality, Genesis, Hash, Level, PublicKey, Statement, TransactionProof,
    get_fault_bound, get_threshold, merkle,
};

use crate::{
    Claim, Error, VerifyError,
    curve::{decode_key, decode_signature},
    epoch_keys::EpochKeys,
    equation::{Equation, verify_equations},
    message::{Domain, StatementHasher},
};

/// Checks the header against `block_hash`, and returns the commit statement.
fn check_header(finality: &Finality) -> Result<Statement, VerifyError> {
    if finality.header.compute_hash() != finality.block_hash {
        return Err(VerifyError::BlockHashMismatch);
    }
    if finality.header.get_epoch() != Epoch::ZERO {
        return Err(VerifyError::UnsupportedEpoch(finality.header.epoch));
    }
    Ok(Statement::Commit { height: finality.header.get_height(), block_hash: finality.block_hash })
}

fn check_audit_path(proof: &TransactionProof) -> Result<(), VerifyError> {
    let header = &proof.finality.header;
    merkle::verify_path(
        &proof.id,
        proof.index,
        header.transaction_count,
        &proof.path,
        &header.transactions_root,
    )
    .then_some(())
    .ok_or(VerifyError::InvalidAuditPath(proof.index))
}

/// Verifies the threshold signature alone, with no knowledge of the validators.
pub struct GroupVerifier {
    hasher: StatementHasher,
    group_key: G2Affine,
}

impl GroupVerifier {
    pub fn new(group_key: PublicKey, chain_id: Hash) -> Result<Self, Error> {
        let group_key = decode_key(&group_key).ok_or(Error::InvalidGroupKey)?;
        Ok(Self { hasher: StatementHasher::new(chain_id, Epoch::ZERO), group_key })
    }

    fn build_equation(&self, statement: &Statement, signature: G1Affine) -> Equation {
        let message = self.hasher.hash_statement(Domain::Group, statement);
        Equation { signature, message, key: self.group_key }
    }

    /// Verifies the header and `full.signature`, and ignores the other parts. The result is always level full.
    pub fn verify_finality(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        if least == Level::Saved {
            return Err(VerifyError::SavedRequiresGenesis);
        }
        let statement = check_header(finality)?;
        let Some(full) = &finality.full else {
            return Err(VerifyError::InsufficientLevel { actual: Level::Preliminary, least: Level::Full });
        };
        match decode_signature(&full.signature) {
            Some(signature) if verify_equations(&[self.build_equation(&statement, signature)]) => {
                Ok(Level::Full)
            }
            _ => Err(VerifyError::InvalidSignature(Level::Full)),
        }
    }

    pub fn verify_transaction(&self, proof: &TransactionProof, least: Level) -> Result<Level, VerifyError> {
        check_audit_path(proof)?;
        self.verify_finality(&proof.finality, least)
    }
}

/// Verifies every level against a genesis.
///
/// The genesis is the root of trust: [`crate::verify_possession`] checks its vote keys once, when it is made.
/// They are decoded on first use, so keep a verifier for repeated calls.
pub struct Verifier {
    keys: EpochKeys,
}

impl Verifier {
    /// Fails if `genesis` is malformed, or does not match its `chain_id`.
    pub fn new(genesis: &Genesis) -> Result<Self, Error> {
        let Genesis { version, threshold, validators, .. } = genesis;
        let reject = |cause: String| Err(Error::InvalidGenesis(cause));
        if *version != Genesis::VERSION {
            return reject(format!("version is {version}, but only {} is supported", Genesis::VERSION));
        }
        if validators.is_empty() || genesis.block_interval_ms == 0 {
            return reject("validators must not be empty, and block_interval_ms must not be 0".into());
        }
        let (count, expected) = (validators.len(), get_threshold(validators.len()));
        if *threshold != expected {
            return reject(format!("threshold is {threshold}, but {count} validators require {expected}"));
        }
        for (index, validator) in validators.iter().enumerate() {
            if validator.index as usize != index {
                return reject(format!("validators[{index}] has index {}", validator.index));
            }
        }
        let vote_keys = validators.iter().map(|validator| validator.vote_key).collect();
        let keys = EpochKeys::new(genesis.chain_id, Epoch::ZERO, &genesis.group_key, vote_keys)?;
        genesis.check_chain_id().map_err(|error| Error::InvalidGenesis(error.to_string()))?;
        Ok(Self { keys })
    }

    /// Whether all `claims` hold in epoch 0.
    pub fn verify_claims(&self, claims: &[Claim<'_>]) -> bool {
        self.keys.verify_claims(claims)
    }

    fn check_quorum(&self, level: Level, signers: &Bitmap) -> Result<(), VerifyError> {
        let (validator_count, count) = (self.keys.vote_keys.get_count(), signers.count());
        if !signers.is_valid_for(validator_count) {
            return Err(VerifyError::InvalidBitmap { level, validator_count });
        }
        let required = match level {
            Level::Preliminary | Level::Full => get_threshold(validator_count),
            Level::Saved => get_fault_bound(validator_count) + 1,
        };
        if count < required { Err(VerifyError::TooFewSigners { level, count, required }) } else { Ok(()) }
    }

    /// Verifies every part that is present, and returns the level that they prove, which is at least `least`.
    pub fn verify_finality(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        let commit = check_header(finality)?;
        self.check_quorum(Level::Preliminary, &finality.preliminary.signers)?;
        let mut claims = vec![Claim::Aggregate(&commit, &finality.preliminary)];
        if let Some(full) = &finality.full {
            self.check_quorum(Level::Full, &full.contributors)?;
            claims.push(Claim::Group(&commit, &full.signature));
        }
        let (store, store_votes);
        if let Some(saved) = &finality.saved {
            let height = finality.header.height;
            if finality.full.is_none() {
                return Err(VerifyError::SavedWithoutFull);
            }
            if saved.height < height {
                return Err(VerifyError::SavedBelowHeight { saved_height: saved.height, height });
            }
            self.check_quorum(Level::Saved, &saved.signers)?;
            store = Statement::Store { height: saved.get_height() };
            store_votes = Aggregate { signers: saved.signers.clone(), signature: saved.signature };
            claims.push(Claim::Aggregate(&store, &store_votes));
        }
        let actual = Level::ALL[claims.len() - 1];
        if actual < least {
            return Err(VerifyError::InsufficientLevel { actual, least });
        }
        if self.verify_claims(&claims) {
            return Ok(actual);
        }
        let invalid_index = claims.iter().position(|claim| !self.verify_claims(slice::from_ref(claim)));
        Err(VerifyError::InvalidSignature(invalid_index.map_or(actual, |index| Level::ALL[index])))
    }

    pub fn verify_transaction(&self, proof: &TransactionProof, least: Level) -> Result<Level, VerifyError> {
        check_audit_path(proof)?;
        self.verify_finality(&proof.finality, least)
    }
}
