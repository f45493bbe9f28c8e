//! The [`Scheme`] of a validator, on BLS12-381 and Ed25519.
//!
//! Its checks and merges of public points use vector instructions where the processor has them. The submodules are
//! private, so that nothing else in the crate can reach that code.

mod aggregation;
#[cfg_attr(not(target_arch = "x86_64"), path = "avx2/unsupported.rs")]
mod avx2;
mod bulk;
mod hint;
#[cfg_attr(not(target_arch = "x86_64"), path = "ifma/unsupported.rs")]
mod ifma;
mod pairing;
mod search;
mod share_check;
#[cfg(target_arch = "x86_64")]
mod vector;

use std::sync::{Arc, OnceLock};

use blstrs::{G1Affine, G2Affine, Scalar};
use ring::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use tiercert_types::{
    Aggregate, Bitmap, ByteArray, EpochInfo, Hash, Signature, Statement, TransportSignature, ValidatorIndex,
    development::CombineMode,
};

pub use self::search::SearchMethod;
use self::{
    aggregation::aggregate_parts,
    bulk::{
        decode_signatures, decode_trusted_keys, decompress_points, keep_valid_signatures, multiply_points,
    },
    pairing::{EquationChecker, Residual},
    share_check::{DecodedShare, ShareChecker},
};
use crate::{
    Aggregation, CheckMethod, CheckedShare, Claim, Error, Hint, MAX_SHARE_WIDTH, Scheme, Share, ShareSecret,
    TransportSecret, VoteSecret,
    curve::{BulkPoint, Scalars, decode_uncompressed, decompress_point, encode_signature},
    epoch_keys::EpochKeys,
    lagrange::Interpolator,
    message::{Domain, hash_message},
    serial::{decode_each_point, multiply_each_point},
};

pub struct BlsScheme {
    chain_id: Hash,
    info: Arc<EpochInfo>,
    keys: EpochKeys,
    equation_checker: EquationChecker,
    checker: ShareChecker,
    interpolator: OnceLock<Interpolator>,
    vote_secret: VoteSecret,
    share_secret: OnceLock<ShareSecret>,
    transport_key_pair: Ed25519KeyPair,
}

fn encode_checked(points: &[G1Affine]) -> CheckedShare {
    CheckedShare(points.iter().map(|point| ByteArray(point.to_uncompressed())).collect())
}

/// Checks the fields that a validator needs and a client does not.
fn check_validator_fields(info: &EpochInfo) -> Result<(), String> {
    let width = info.share_width;
    if !(1..=MAX_SHARE_WIDTH).contains(&width) {
        return Err(format!("share_width is {width}, but must be 1 to {MAX_SHARE_WIDTH}"));
    }
    info.members.iter().enumerate().try_for_each(|(index, member)| match member.share_keys.len() {
        _ if member.transport_key == ByteArray::default() => {
            Err(format!("validator {index} has no transport_key"))
        }
        count if count != width => Err(format!("validator {index} has {count} share_keys, expected {width}")),
        _ => Ok(()),
    })
}

impl BlsScheme {
    /// Every signature is bound to `chain_id` and the epoch of `info`. Fails if `info` is malformed, or if a secret does
    /// not match the member at `index`.
    pub fn new(
        chain_id: Hash,
        info: Arc<EpochInfo>,
        index: ValidatorIndex,
        vote_secret: VoteSecret,
        share_secret: impl Into<Option<ShareSecret>>,
        transport_secret: &TransportSecret,
    ) -> Result<Self, Error> {
        let vote_keys = info.members.iter().map(|member| member.vote_key).collect();
        let keys = EpochKeys::new(chain_id, info.epoch, &info.group_key, vote_keys)?;
        check_validator_fields(&info).map_err(Error::InvalidGenesis)?;
        let (index, validator_count) = (index.as_usize(), info.members.len());
        let member = info.members.get(index).ok_or(Error::UnknownValidator { index, validator_count })?;
        for (field, is_matching) in [
            ("vote_key", member.vote_key == vote_secret.get_public_key()),
            ("transport_key", member.transport_key == transport_secret.get_public_key()),
        ] {
            if !is_matching {
                return Err(Error::SecretMismatch { field, index });
            }
        }
        let scheme = Self {
            equation_checker: EquationChecker::new(keys.group_key),
            checker: ShareChecker::new(info.clone()),
            chain_id,
            info,
            keys,
            interpolator: OnceLock::new(),
            vote_secret,
            share_secret: OnceLock::new(),
            transport_key_pair: transport_secret.to_key_pair(),
        };
        share_secret.into().map_or(Ok(()), |share| scheme.set_share(index, share))?;
        Ok(scheme)
    }

    /// Adds the share of the own `index` to a scheme that lacks it.
    pub fn set_share(&self, index: usize, share_secret: ShareSecret) -> Result<(), Error> {
        let member = &self.info.members[index];
        if member.vote_key != self.vote_secret.get_public_key()
            || member.share_keys != share_secret.get_public_keys()
        {
            return Err(Error::SecretMismatch { field: "share_keys", index });
        }
        self.share_secret.get_or_init(|| share_secret);
        Ok(())
    }

    /// As [`Scheme::check_shares`] with [`CheckMethod::Batch`], but with a fixed search method if one is given.
    pub fn check_shares_with_search(
        &self,
        statement: &Statement,
        shares: &[(ValidatorIndex, Share)],
        method: Option<SearchMethod>,
    ) -> Vec<Option<CheckedShare>> {
        let decoded = self.decode_shares(shares, |share| &share.0, decode_signatures);
        self.keep_valid(statement, decoded, |message, shares| {
            self.checker.check_batch(message, shares, method)
        })
    }

    /// As [`Scheme::aggregate`], with the given search method.
    pub fn aggregate_with_search(
        &self,
        statement: &Statement,
        parts: &[&Aggregate],
        method: SearchMethod,
    ) -> Aggregation {
        aggregate_parts(
            &self.get_keys().vote_keys,
            self.hash_statement(Domain::Vote, statement),
            parts,
            method,
        )
    }

    /// Computes now what the first certificates would otherwise wait for.
    pub fn precompute_tables(&self) {
        self.get_keys();
        self.get_interpolator();
    }

    fn get_interpolator(&self) -> &Interpolator {
        self.interpolator.get_or_init(|| Interpolator::new(self.info.members.len(), self.info.share_width))
    }

    fn get_keys(&self) -> &EpochKeys {
        self.keys.vote_keys.decode_with(decode_trusted_keys);
        &self.keys
    }

    fn hash_statement(&self, domain: Domain, statement: &Statement) -> G1Affine {
        self.keys.hasher.hash_statement(domain, statement)
    }

    /// Binds `digest` to the epoch. Views of closing blocks recur in the next epoch, and indices change their owners.
    fn encode_digest(&self, digest: &Hash) -> Vec<u8> {
        [&b"tiercert/v1/digest"[..], &self.chain_id.0, &self.info.epoch.0.to_be_bytes(), &digest.0].concat()
    }

    /// Decodes the points of all shares of the right width with one call of `decode_points`.
    fn decode_shares<S, P: Clone>(
        &self,
        shares: &[(ValidatorIndex, S)],
        get_points: impl Fn(&S) -> &[P],
        decode_points: impl FnOnce(&[P]) -> Vec<Option<G1Affine>>,
    ) -> Vec<Option<DecodedShare>> {
        let width = self.info.share_width;
        let is_well_formed = |(validator, share): &&(ValidatorIndex, S)| {
            get_points(share).len() == width && self.checker.get_share_keys(*validator).is_some()
        };
        let encoded: Vec<P> =
            shares.iter().filter(is_well_formed).flat_map(|(_, share)| get_points(share)).cloned().collect();
        let points = decode_points(&encoded);
        let mut rows = points.chunks(width);
        let assemble_share = |share| {
            let (validator, _) = Some(share).filter(is_well_formed)?;
            Some(DecodedShare {
                validator: *validator,
                points: rows.next()?.iter().copied().collect::<Option<_>>()?,
            })
        };
        shares.iter().map(assemble_share).collect()
    }

    /// Runs `check` on the shares that have decoded, and returns the checked form of those that pass.
    fn keep_valid(
        &self,
        statement: &Statement,
        decoded: Vec<Option<DecodedShare>>,
        check: impl FnOnce(&G1Affine, &[&DecodedShare]) -> Vec<bool>,
    ) -> Vec<Option<CheckedShare>> {
        let message = self.hash_statement(Domain::Group, statement);
        let mut verdicts = check(&message, &decoded.iter().flatten().collect::<Vec<_>>()).into_iter();
        let encode_if_valid = |share: Option<DecodedShare>| {
            share.filter(|_| verdicts.next() == Some(true)).map(|share| encode_checked(&share.points))
        };
        decoded.into_iter().map(encode_if_valid).collect()
    }

    /// Returns `None` unless `members` are distinct and among the exactly t `contributors`.
    fn compute_coefficients(&self, contributors: &Bitmap, members: &[ValidatorIndex]) -> Option<Vec<Scalar>> {
        let validator_count = self.info.members.len();
        let is_well_formed = contributors.is_valid_for(validator_count)
            && contributors.count() == self.info.get_threshold()
            && members.iter().all(|&member| contributors.contains(member))
            && Bitmap::from_indices(validator_count, members.iter().copied()).count() == members.len();
        is_well_formed
            .then(|| self.get_interpolator().compute_coefficients(contributors, members.iter().copied()))
    }

    fn compute_partial_key(&self, contributors: &Bitmap, part: &Bitmap) -> Option<G2Affine> {
        let members: Vec<_> = part.is_subset(contributors).then(|| part.iter_validators().collect())?;
        let scalars = Scalars::from_field(self.compute_coefficients(contributors, &members)?);
        let keys: Option<Vec<_>> =
            members.iter().map(|&member| self.checker.get_share_keys(member)).collect();
        Some(G2Affine::multiply_all(keys?.into_iter().flatten(), &scalars).into())
    }
}

impl Scheme for BlsScheme {
    fn sign_vote(&self, statement: &Statement) -> Signature {
        self.vote_secret.0.sign_point(&self.hash_statement(Domain::Vote, statement))
    }

    fn has_share(&self) -> bool {
        self.share_secret.get().is_some()
    }

    fn sign_share(&self, statement: &Statement) -> Share {
        let sign = |secret: &ShareSecret| secret.sign_point(&self.hash_statement(Domain::Group, statement));
        self.share_secret.get().map_or(Share(Vec::new()), sign)
    }

    fn sign_digest(&self, digest: &Hash) -> TransportSignature {
        let signature = self.transport_key_pair.sign(&self.encode_digest(digest));
        ByteArray(signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }

    fn verify_digest(&self, signer: ValidatorIndex, digest: &Hash, signature: &TransportSignature) -> bool {
        let key = self.info.members.get(signer.as_usize()).map(|member| member.transport_key);
        key.is_some_and(|key| {
            UnparsedPublicKey::new(&ED25519, key.0).verify(&self.encode_digest(digest), &signature.0).is_ok()
        })
    }

    fn verify(&self, claims: &[Claim<'_>]) -> bool {
        let equations = self.get_keys().build_equations(claims, decode_signatures);
        equations.is_some_and(|equations| self.equation_checker.verify_equations(&equations))
    }

    fn verify_with_hint(&self, claim: Claim<'_>, hint: Option<&Hint>) -> bool {
        let decoded =
            hint.and_then(|hint| Some((hint::decode_signature(&claim.get_signature(), hint)?, hint)));
        let Some((signature, hint)) = decoded else { return self.verify(&[claim]) };
        self.get_keys().build_equation(&claim, signature).is_some_and(|equation| {
            let value = self.equation_checker.run_miller_loop(&equation, Some(&hint::decode_root(hint)));
            // The root leaves the result of the final exponentiation unchanged.
            hint::is_trivial(&value) || Residual::from_miller_value(value).is_one()
        })
    }

    fn compute_hint(&self, claim: Claim<'_>) -> Option<Hint> {
        let signature = decompress_point(&claim.get_signature())?;
        let equation = self.get_keys().build_equation(&claim, signature)?;
        Some(hint::compute_hint(&signature, &self.equation_checker.run_miller_loop(&equation, None)))
    }

    fn aggregate(&self, statement: &Statement, parts: &[&Aggregate]) -> Aggregation {
        self.aggregate_with_search(statement, parts, SearchMethod::Exponent)
    }

    fn sign_answer(&self, digest: &Hash) -> Signature {
        self.vote_secret.0.sign_point(&hash_message(Domain::Answer, &self.encode_digest(digest)))
    }

    fn aggregate_answers(&self, digest: &Hash, parts: &[&Aggregate]) -> Aggregation {
        let message = hash_message(Domain::Answer, &self.encode_digest(digest));
        aggregate_parts(&self.get_keys().vote_keys, message, parts, SearchMethod::Exponent)
    }

    fn add_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        let points: Option<Vec<_>> = decompress_points(signatures).into_iter().collect();
        Some(encode_signature(G1Affine::add_all(&points?)))
    }

    fn is_identity(&self, signature: &Signature) -> bool {
        *signature == encode_signature(G1Affine::default())
    }

    fn check_shares(
        &self,
        statement: &Statement,
        shares: &[(ValidatorIndex, Share)],
        method: CheckMethod,
    ) -> Vec<Option<CheckedShare>> {
        match method {
            CheckMethod::Batch => self.check_shares_with_search(statement, shares, None),
            CheckMethod::Individual => {
                let decoded = self.decode_shares(shares, |share| &share.0, decode_each_point);
                self.keep_valid(statement, decoded, |message, shares| {
                    self.checker.check_individually(message, shares)
                })
            }
            CheckMethod::NaiveRetry => {
                let decoded = self.decode_shares(shares, |share| &share.0, decode_signatures);
                self.keep_valid(statement, decoded, |message, shares| {
                    self.checker.check_with_naive_retry(message, shares)
                })
            }
        }
    }

    fn recheck_shares(&self, statement: &Statement, shares: &[(ValidatorIndex, CheckedShare)]) -> Vec<bool> {
        let decode_points =
            |points: &[_]| keep_valid_signatures(points.iter().map(decode_uncompressed).collect());
        let decoded = self.decode_shares(shares, |share| &share.0, decode_points);
        let checked = self.keep_valid(statement, decoded, |message, shares| {
            self.checker.check_batch(message, shares, None)
        });
        checked.iter().map(Option::is_some).collect()
    }

    fn merge_shares(
        &self,
        contributors: &Bitmap,
        shares: &[(ValidatorIndex, CheckedShare)],
    ) -> Option<Signature> {
        if shares.iter().any(|(_, share)| share.0.len() != self.info.share_width) {
            return None;
        }
        let members: Vec<_> = shares.iter().map(|(validator, _)| *validator).collect();
        let coefficients = self.compute_coefficients(contributors, &members)?;
        let points: Vec<_> =
            shares.iter().flat_map(|(_, share)| &share.0).map(decode_uncompressed).collect::<Option<_>>()?;
        Some(encode_signature(match self.info.parameters.combine_mode {
            // These modes take no discount from batching, so a share costs what `calibrate` measures.
            CombineMode::Individual | CombineMode::Serial => multiply_each_point(&points, &coefficients),
            CombineMode::Batch | CombineMode::NaiveRetry => {
                multiply_points(&points, &Scalars::from_field(coefficients))
            }
        }))
    }

    fn verify_partial_sum(
        &self,
        statement: &Statement,
        contributors: &Bitmap,
        part: &Bitmap,
        sum: &Signature,
    ) -> bool {
        decompress_point(sum).filter(|sum| sum.is_torsion_free().into()).is_some_and(|sum| {
            let message = self.hash_statement(Domain::Group, statement);
            let key = self.compute_partial_key(contributors, part);
            key.is_some_and(|key| Residual::compute(&sum, &message, &key).is_one())
        })
    }

    fn decode_unchecked(&self, share: &Share) -> Option<CheckedShare> {
        let points: Option<Vec<_>> = decompress_points(&share.0).into_iter().collect();
        Some(encode_checked(&points?))
    }
}
