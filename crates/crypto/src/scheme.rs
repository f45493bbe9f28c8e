//! The cryptographic operations of one validator, as the protocol uses them.

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{
    Aggregate, Bitmap, ByteArray, Hash, Signature, Statement, TransportSignature, ValidatorIndex,
};

/// A validator's threshold share as it sends it: `share_width` compressed points.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share(pub Vec<Signature>);

/// A share as its checker mirrors it: uncompressed, which saves each merger a square root per point.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckedShare(pub Vec<ByteArray<96>>);

/// Untrusted values that shorten the verification of one signature, and never change its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hint {
    /// A point that becomes the signature when its cofactor is cleared.
    pub preimage: ByteArray<96>,
    /// A root of the value of the Miller loop.
    pub root: ByteArray<288>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckMethod {
    /// One pairing check for the batch, and a search if that fails.
    Batch,
    /// The whole serial cost for each point: decode, subgroup check and a pairing check of its own.
    Individual,
    /// Baseline: a failed batch is repeated with one share left out at a time, then checked share by share.
    NaiveRetry,
}

/// The result of [`Scheme::aggregate`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregation {
    /// The verified sum of all parts but the invalid ones, or `None` if no part is left.
    pub aggregate: Option<Aggregate>,
    /// The indices of the parts that are invalid by themselves. A valid part is never listed.
    pub invalid_parts: Vec<usize>,
}

/// A signature to verify.
#[derive(Clone, Copy, Debug)]
pub enum Claim<'a> {
    /// A non-empty set of vote keys signed the statement. The caller checks the number of signers.
    Aggregate(&'a Statement, &'a Aggregate),
    /// The group key signed the statement.
    Group(&'a Statement, &'a Signature),
}

impl Claim<'_> {
    pub fn get_signature(&self) -> Signature {
        match self {
            Self::Aggregate(_, aggregate) => aggregate.signature,
            Self::Group(_, signature) => **signature,
        }
    }
}

/// Every method accepts arbitrary bytes, lengths and bitmaps from peers, and never panics on them.
pub trait Scheme: Send + Sync {
    fn sign_vote(&self, statement: &Statement) -> Signature;

    /// A validator without a share still votes. The result of its [`Scheme::sign_share`] is invalid.
    fn has_share(&self) -> bool {
        true
    }

    fn sign_share(&self, statement: &Statement) -> Share;

    /// Signs with the transport key. `digest` must include a domain tag.
    fn sign_digest(&self, digest: &Hash) -> TransportSignature;

    fn verify_digest(&self, signer: ValidatorIndex, digest: &Hash, signature: &TransportSignature) -> bool;

    /// Whether all `claims` hold. Several claims cost less together than apart.
    fn verify(&self, claims: &[Claim<'_>]) -> bool;

    /// Whether `claim` holds, whatever `hint` is. With the result of [`Scheme::compute_hint`] it costs less.
    fn verify_with_hint(&self, claim: Claim<'_>, hint: Option<&Hint>) -> bool;

    /// Costs more than a verification. Returns `None` for a malformed `claim`, and a useless hint for a false one.
    fn compute_hint(&self, claim: Claim<'_>) -> Option<Hint>;

    /// Adds `parts`, whose signer sets are disjoint, verifies the sum, and searches it if that fails.
    fn aggregate(&self, statement: &Statement, parts: &[&Aggregate]) -> Aggregation;

    /// Signs a survey answer with the vote key, under a domain tag that no vote has.
    fn sign_answer(&self, digest: &Hash) -> Signature;

    /// As [`Scheme::aggregate`], for the signatures of [`Scheme::sign_answer`].
    fn aggregate_answers(&self, digest: &Hash, parts: &[&Aggregate]) -> Aggregation;

    /// Adds points without verifying them. Returns `None` if one does not decode.
    fn add_signatures(&self, signatures: &[Signature]) -> Option<Signature>;

    /// Whether `signature` is the identity, which never verifies. It is the sum of valid votes whose keys cancel.
    fn is_identity(&self, signature: &Signature) -> bool;

    /// Returns, for each of the `shares` of distinct validators, its checked form or `None` if it is invalid.
    fn check_shares(
        &self,
        statement: &Statement,
        shares: &[(ValidatorIndex, Share)],
        method: CheckMethod,
    ) -> Vec<Option<CheckedShare>>;

    /// Returns whether each mirrored share is valid, subgroup checks included.
    fn recheck_shares(&self, statement: &Statement, shares: &[(ValidatorIndex, CheckedShare)]) -> Vec<bool>;

    /// Returns the partial sum of `shares`, a subset of the exactly t `contributors`, with the Lagrange
    /// coefficients of that set. Returns `None` for malformed input.
    fn merge_shares(
        &self,
        contributors: &Bitmap,
        shares: &[(ValidatorIndex, CheckedShare)],
    ) -> Option<Signature>;

    /// Whether `sum` is the partial sum of the validators in `part`, by their share keys.
    fn verify_partial_sum(
        &self,
        statement: &Statement,
        contributors: &Bitmap,
        part: &Bitmap,
        sum: &Signature,
    ) -> bool;

    /// For injected faults: converts `share` to the mirrored form without verifying it.
    fn decode_unchecked(&self, share: &Share) -> Option<CheckedShare>;
}
