//! Offline verification of finality objects and transaction proofs, on `blst` alone.

mod epochs;
mod handover;
mod results;

use std::sync::atomic::{AtomicBool, Ordering};

use blstrs::G2Affine;
use parking_lot::Mutex;
use tiercert_types::{
    Aggregate, Bitmap, Epoch, Finality, Genesis, GenesisCoverage, Hash, Level, PublicKey, SavedCertificate,
    Statement, TransactionProof, get_fault_bound, get_threshold, merkle,
};

use self::epochs::{EpochTable, KnownEpoch};
pub use self::results::ResultVerifier;
use crate::{
    Claim, Error, VerifyError,
    curve::{decode_key, decode_signature},
    epoch_keys::EpochKeys,
    equation::{Equation, verify_equations},
    message::{Domain, hash_message},
};

fn check_chain_id(genesis: &Genesis) -> Result<GenesisCoverage, Error> {
    genesis.check_chain_id().map_err(|error| Error::InvalidGenesis(error.to_string()))
}

/// Checks the header against `block_hash`, and returns the commit statement.
fn check_header(finality: &Finality) -> Result<Statement, VerifyError> {
    if finality.header.compute_hash() != finality.block_hash {
        return Err(VerifyError::BlockHashMismatch);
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

/// Verifies the threshold signature alone, with no knowledge of the validators. It accepts every epoch that has
/// its group key.
pub struct GroupVerifier {
    chain_id: Hash,
    group_key: G2Affine,
}

impl GroupVerifier {
    pub fn new(group_key: PublicKey, chain_id: Hash) -> Result<Self, Error> {
        let group_key = decode_key(&group_key).ok_or(Error::InvalidGroupKey)?;
        Ok(Self { chain_id, group_key })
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
        let message =
            hash_message(Domain::Group, &statement.encode(&self.chain_id, finality.header.get_epoch()));
        match decode_signature(&full.signature) {
            Some(signature) if verify_equations(&[Equation { signature, message, key: self.group_key }]) => {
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

fn check_quorum(keys: &EpochKeys, level: Level, signers: &Bitmap) -> Result<(), VerifyError> {
    let (validator_count, count) = (keys.vote_keys.get_count(), signers.count());
    if !signers.is_valid_for(validator_count) {
        return Err(VerifyError::InvalidBitmap { level, validator_count });
    }
    let required = match level {
        Level::Preliminary | Level::Full => get_threshold(validator_count),
        Level::Saved => get_fault_bound(validator_count) + 1,
    };
    if count < required { Err(VerifyError::TooFewSigners { level, count, required }) } else { Ok(()) }
}

/// Checks all of one certificate but its equation.
fn build_equation(
    keys: &EpochKeys,
    level: Level,
    signers: &Bitmap,
    claim: &Claim<'_>,
) -> Result<Equation, VerifyError> {
    check_quorum(keys, level, signers)?;
    let equation =
        decode_signature(&claim.get_signature()).and_then(|signature| keys.build_equation(claim, signature));
    equation.ok_or(VerifyError::InvalidSignature(level))
}

/// Verifies every level against a genesis, and against the epochs that [`Self::add_epoch`] has installed.
///
/// The genesis is the root of trust: [`crate::verify_possession`] checks its vote keys once, when it is made.
/// They are decoded on first use, so keep a verifier for repeated calls.
///
/// Invariant: a level is returned only if it rests on a key that the chain id covers or that the caller has supplied.
/// So a compact genesis proves only level full in epoch 0, until [`Self::check_vote_keys`] has succeeded. With
/// [`Self::require_every_handover`] the group key alone proves nothing, so it then proves no level and no handover.
pub struct Verifier {
    epochs: Mutex<EpochTable>,
    /// The vote keys of a compact genesis, in the order of the indices. Otherwise empty.
    compact_vote_keys: Vec<PublicKey>,
    has_unchecked_vote_keys: AtomicBool,
    may_skip_handovers: AtomicBool,
}

impl Verifier {
    /// Fails if `genesis` is malformed, does not match its `chain_id`, or lacks an input of that digest.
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
        let vote_keys = Vec::from_iter(validators.iter().map(|validator| validator.vote_key));
        let mut verifier = Self::from_trusted_keys(genesis.chain_id, &genesis.group_key, vote_keys.clone())?;
        if check_chain_id(genesis)? == GenesisCoverage::Compact {
            (verifier.compact_vote_keys, verifier.has_unchecked_vote_keys) = (vote_keys, true.into());
        }
        Ok(verifier)
    }

    /// Creates a verifier of the keys of epoch 0. As with [`GroupVerifier::new`], the caller vouches for them.
    pub fn from_trusted_keys(
        chain_id: Hash,
        group_key: &PublicKey,
        vote_keys: Vec<PublicKey>,
    ) -> Result<Self, Error> {
        let keys = EpochKeys::new(chain_id, Epoch::ZERO, group_key, vote_keys)?;
        Ok(Self {
            may_skip_handovers: true.into(),
            ..Self::from_table(EpochTable::new(chain_id, Epoch::ZERO, 1, keys))
        })
    }

    fn from_table(table: EpochTable) -> Self {
        Self {
            epochs: Mutex::new(table),
            compact_vote_keys: Vec::new(),
            has_unchecked_vote_keys: false.into(),
            may_skip_handovers: false.into(),
        }
    }

    /// Whether the genesis is compact, and [`Self::check_vote_keys`] has not succeeded yet.
    pub fn has_unchecked_vote_keys(&self) -> bool {
        self.has_unchecked_vote_keys.load(Ordering::Relaxed)
    }

    /// Whether every proof and every handover needs [`Self::check_vote_keys`] first.
    pub fn requires_complete_genesis(&self) -> bool {
        self.has_unchecked_vote_keys() && !self.may_skip_handovers.load(Ordering::Relaxed)
    }

    /// Whether proving `least` with `finality` needs [`Self::check_vote_keys`] first.
    pub fn needs_vote_key_check(&self, finality: &Finality, least: Level) -> bool {
        self.has_unchecked_vote_keys() && self.get_provable_level(finality).is_none_or(|level| level < least)
    }

    /// Authenticates the vote keys of a compact genesis with the `complete` one, which may come from anywhere.
    pub fn check_vote_keys(&self, complete: &Genesis) -> Result<(), Error> {
        let reject = |cause: &str| Err(Error::InvalidGenesis(cause.into()));
        if complete.chain_id != self.epochs.lock().chain_id
            || check_chain_id(complete)? != GenesisCoverage::Complete
        {
            return reject("expected the complete genesis of this chain_id");
        }
        let vote_keys = complete.validators.iter().map(|validator| &validator.vote_key);
        if self.has_unchecked_vote_keys() && !vote_keys.eq(&self.compact_vote_keys) {
            return reject("the vote keys of the compact genesis are not those that chain_id covers");
        }
        self.has_unchecked_vote_keys.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn has_checked_vote_keys(&self, epoch: Epoch) -> bool {
        epoch > Epoch::ZERO || !self.has_unchecked_vote_keys()
    }

    /// Returns the highest level of `finality` that rests on an authenticated key. It verifies nothing.
    fn get_provable_level(&self, finality: &Finality) -> Option<Level> {
        match finality {
            _ if self.requires_complete_genesis() => None,
            Finality { saved: Some(saved), .. } if self.has_checked_vote_keys(saved.epoch) => {
                Some(Level::Saved)
            }
            Finality { full: Some(_), .. } => Some(Level::Full),
            _ => self.has_checked_vote_keys(finality.header.get_epoch()).then_some(Level::Preliminary),
        }
    }

    /// Whether all `claims` hold in epoch 0.
    pub fn verify_claims(&self, claims: &[Claim<'_>]) -> bool {
        self.verify_epoch_claims(Epoch::ZERO, claims)
    }

    /// Whether the keys of `epoch` are authenticated, and all `claims` hold in it. The caller checks their heights and signer counts.
    pub fn verify_epoch_claims(&self, epoch: Epoch, claims: &[Claim<'_>]) -> bool {
        self.has_checked_vote_keys(epoch)
            && self.get_epoch(epoch).is_ok_and(|epoch| epoch.keys.verify_claims(claims))
    }

    fn get_epoch(&self, epoch: Epoch) -> Result<KnownEpoch, VerifyError> {
        self.epochs.lock().get_epoch(epoch)
    }

    pub fn get_validator_count(&self, epoch: Epoch) -> Result<usize, VerifyError> {
        Ok(self.get_epoch(epoch)?.keys.vote_keys.get_count())
    }

    /// Verifies every part that is present, and returns the level that they prove, which is at least `least`.
    pub fn verify_finality(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        let Finality { header, preliminary, .. } = finality;
        let (commit, height) = (check_header(finality)?, header.height);
        let KnownEpoch { keys, heights } = self.get_epoch(header.get_epoch())?;
        if !heights.contains(&height) {
            return Err(VerifyError::HeightOutsideEpoch { height, epoch: header.epoch });
        }
        let claim = Claim::Aggregate(&commit, preliminary);
        let mut equations = vec![build_equation(&keys, Level::Preliminary, &preliminary.signers, &claim)?];
        if let Some(full) = &finality.full {
            let claim = Claim::Group(&commit, &full.signature);
            equations.push(build_equation(&keys, Level::Full, &full.contributors, &claim)?);
        }
        if let Some(saved) = &finality.saved {
            if finality.full.is_none() {
                return Err(VerifyError::SavedWithoutFull);
            }
            if saved.height < height {
                return Err(VerifyError::SavedBelowHeight { saved_height: saved.height, height });
            }
            equations.push(self.build_saved_equation(saved)?);
        }
        let actual = Level::ALL[equations.len() - 1];
        if actual < least {
            return Err(VerifyError::InsufficientLevel { actual, least });
        }
        if verify_equations(&equations) {
            let proved = self.get_provable_level(finality).filter(|&level| level >= least);
            return proved.ok_or(VerifyError::UncheckedVoteKeys(least));
        }
        let invalid_index = equations.iter().position(|&equation| !verify_equations(&[equation]));
        Err(VerifyError::InvalidSignature(invalid_index.map_or(actual, |index| Level::ALL[index])))
    }

    /// Verifies that every block up to `saved.height` is saved.
    pub fn verify_saved(&self, saved: &SavedCertificate) -> Result<(), VerifyError> {
        if !self.has_checked_vote_keys(saved.epoch) {
            return Err(VerifyError::UncheckedVoteKeys(Level::Saved));
        }
        let is_valid = verify_equations(&[self.build_saved_equation(saved)?]);
        is_valid.then_some(()).ok_or(VerifyError::InvalidSignature(Level::Saved))
    }

    fn build_saved_equation(&self, saved: &SavedCertificate) -> Result<Equation, VerifyError> {
        let KnownEpoch { keys, heights } = self.get_epoch(saved.epoch)?;
        // A new set casts its first store votes for the last block of the previous epoch.
        if !(heights.start() - 1..=*heights.end()).contains(&saved.height) {
            return Err(VerifyError::HeightOutsideEpoch { height: saved.height, epoch: saved.epoch.0 });
        }
        let statement = Statement::Store { height: saved.get_height() };
        let votes = Aggregate { signers: saved.signers.clone(), signature: saved.signature };
        build_equation(&keys, Level::Saved, &saved.signers, &Claim::Aggregate(&statement, &votes))
    }

    pub fn verify_transaction(&self, proof: &TransactionProof, least: Level) -> Result<Level, VerifyError> {
        check_audit_path(proof)?;
        self.verify_finality(&proof.finality, least)
    }
}
