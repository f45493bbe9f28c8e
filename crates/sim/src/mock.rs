//! A fast, insecure [`Scheme`] with the algebra of the real one.
//!
//! A group element is an integer modulo the prime 2^61 - 1, stored in the first 8 bytes of a point, and a
//! signature is `secret * hash(statement)`. Sums, Lagrange interpolation, forged points and sets of t-1
//! shares therefore behave as in BLS. A point with any other byte set does not decode.

use std::sync::Arc;

use rand::{Rng, RngExt};
use tiercert_crypto::{Aggregation, CheckMethod, CheckedShare, Claim, Hint, Scheme, Share};
use tiercert_types::{
    Aggregate, Bitmap, ByteArray, Hash, Signature, Statement, TransportSignature, ValidatorIndex,
};

const MODULUS: u64 = (1 << 61) - 1;

fn add(left: u64, right: u64) -> u64 {
    (left + right) % MODULUS
}

fn multiply(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    add(product as u64 & MODULUS, (product >> 61) as u64)
}

/// Returns `value^(MODULUS - 2)`.
fn invert(value: u64) -> u64 {
    (0..61).rev().fold(1, |power, bit| {
        let square = multiply(power, power);
        if (MODULUS - 2) >> bit & 1 == 1 { multiply(square, value) } else { square }
    })
}

fn encode_point<const N: usize>(value: u64) -> ByteArray<N> {
    let mut point = ByteArray::default();
    point.0[..8].copy_from_slice(&value.to_le_bytes());
    point
}

/// Returns `None` for a non-canonical encoding and for the identity.
fn decode_point<const N: usize>(point: &ByteArray<N>) -> Option<u64> {
    let value = u64::from_le_bytes(*point.0.first_chunk()?);
    ((1..MODULUS).contains(&value) && encode_point(value) == *point).then_some(value)
}

/// Maps words to a non-zero field element, with the SplitMix64 finalizer.
fn hash_words(words: impl IntoIterator<Item = u64>) -> u64 {
    let digest = words.into_iter().fold(0u64, |state, word| {
        let mixed = (state ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    });
    digest % (MODULUS - 1) + 1
}

fn hash_digest(tag: u64, number: u64, digest: &Hash) -> u64 {
    hash_words(
        [tag, number].into_iter().chain(digest.0.as_chunks().0.iter().copied().map(u64::from_le_bytes)),
    )
}

fn hash_statement(statement: &Statement) -> u64 {
    match statement {
        Statement::Prepare { view, block_hash } => hash_digest(1, view.0, block_hash),
        Statement::Skip { view } => hash_words([2, view.0]),
        Statement::Commit { height, block_hash } => hash_digest(3, height.0, block_hash),
        Statement::Store { height } => hash_words([4, height.0]),
        Statement::Close { view, height, block_hash } => {
            hash_digest(9, hash_words([view.0, height.0]), block_hash)
        }
    }
}

/// The secrets of all validators. Verification reads them in place of public keys.
#[derive(Clone)]
struct Secrets {
    threshold: usize,
    share_width: usize,
    votes: Vec<u64>,
    group: u64,
    /// The polynomial at `1..=validator_count * share_width`.
    points: Vec<u64>,
}

pub struct MockScheme {
    secrets: Arc<Secrets>,
    index: ValidatorIndex,
}

impl MockScheme {
    /// Returns the scheme of each validator, with shares of one polynomial of degree `share_width * threshold - 1`.
    pub fn deal(
        validator_count: usize,
        threshold: usize,
        share_width: usize,
        rng: &mut impl Rng,
    ) -> Vec<Self> {
        let mut draw = |count| (0..count).map(|_| rng.random_range(1..MODULUS)).collect::<Vec<_>>();
        let (votes, coefficients) = (draw(validator_count), draw(share_width * threshold));
        let evaluate = |x| coefficients.iter().rev().fold(0, |sum, &term| add(multiply(sum, x), term));
        let points = (1..=(validator_count * share_width) as u64).map(evaluate).collect();
        let secrets = Arc::new(Secrets { threshold, share_width, votes, group: coefficients[0], points });
        ValidatorIndex::iter_all(validator_count)
            .map(|index| Self { secrets: secrets.clone(), index })
            .collect()
    }

    /// Replaces the vote key of `second` in all `schemes` by the negative of that of `first`.
    pub fn negate_vote_key(schemes: &mut [Self], [first, second]: [ValidatorIndex; 2]) {
        let mut secrets = Secrets::clone(&schemes[0].secrets);
        secrets.votes[second] = MODULUS - secrets.votes[first];
        let secrets = Arc::new(secrets);
        schemes.iter_mut().for_each(|scheme| scheme.secrets = secrets.clone());
    }

    /// The x coordinates of the points of `validator`.
    fn get_coordinates(&self, validator: ValidatorIndex) -> std::ops::Range<u64> {
        let (validator, width) = (u64::from(validator.0), self.secrets.share_width as u64);
        validator * width + 1..(validator + 1) * width + 1
    }

    fn compute_share<const N: usize>(
        &self,
        validator: ValidatorIndex,
        statement: &Statement,
    ) -> Option<Vec<ByteArray<N>>> {
        let base = hash_statement(statement);
        let sign = |x: u64| Some(encode_point(multiply(*self.secrets.points.get(x as usize - 1)?, base)));
        self.get_coordinates(validator).map(sign).collect()
    }

    fn compute_proposal_signature(
        &self,
        proposer: ValidatorIndex,
        digest: &Hash,
    ) -> Option<TransportSignature> {
        Some(encode_point(hash_digest(5, *self.secrets.votes.get(proposer.as_usize())?, digest)))
    }

    fn verify_aggregate(&self, base: u64, aggregate: &Aggregate) -> bool {
        let Secrets { votes, .. } = &*self.secrets;
        let compute_key =
            || aggregate.signers.iter_validators().fold(0, |sum, signer| add(sum, votes[signer]));
        aggregate.signers.is_valid_for(votes.len())
            && decode_point(&aggregate.signature) == Some(multiply(compute_key(), base))
    }

    fn aggregate_parts(&self, base: u64, parts: &[&Aggregate]) -> Aggregation {
        let sum = self.add_aggregates(parts.iter().copied());
        if sum.as_ref().is_some_and(|sum| self.verify_aggregate(base, sum)) {
            return Aggregation { aggregate: sum, invalid_parts: Vec::new() };
        }
        let (valid_parts, invalid_parts): (Vec<_>, Vec<_>) =
            (0..parts.len()).partition(|&index| self.verify_aggregate(base, parts[index]));
        Aggregation {
            aggregate: self.add_aggregates(valid_parts.iter().map(|&index| parts[index])),
            invalid_parts,
        }
    }

    fn add_aggregates<'a>(&self, parts: impl Iterator<Item = &'a Aggregate> + Clone) -> Option<Aggregate> {
        let mut signers = Bitmap::new(self.secrets.votes.len());
        for part in parts.clone() {
            if !part.signers.is_valid_for(self.secrets.votes.len()) || part.signers.is_empty() {
                return None;
            }
            assert!(signers.is_disjoint(&part.signers), "Scheme::aggregate requires disjoint signer sets");
            signers.union_with(&part.signers);
        }
        let signature = self.add_signatures(&parts.map(|part| part.signature).collect::<Vec<_>>())?;
        (!self.is_identity(&signature)).then_some(Aggregate { signers, signature })
    }
}

impl Scheme for MockScheme {
    fn sign_vote(&self, statement: &Statement) -> Signature {
        encode_point(multiply(self.secrets.votes[self.index], hash_statement(statement)))
    }

    fn sign_share(&self, statement: &Statement) -> Share {
        Share(self.compute_share(self.index, statement).expect("index is a validator"))
    }

    fn sign_digest(&self, digest: &Hash) -> TransportSignature {
        self.compute_proposal_signature(self.index, digest).expect("index is a validator")
    }

    fn verify_digest(&self, signer: ValidatorIndex, digest: &Hash, signature: &TransportSignature) -> bool {
        self.compute_proposal_signature(signer, digest) == Some(*signature)
    }

    fn verify(&self, claims: &[Claim<'_>]) -> bool {
        claims.iter().all(|claim| match claim {
            Claim::Aggregate(statement, aggregate) => {
                self.verify_aggregate(hash_statement(statement), aggregate)
            }
            Claim::Group(statement, signature) => {
                decode_point(signature) == Some(multiply(self.secrets.group, hash_statement(statement)))
            }
        })
    }

    fn verify_with_hint(&self, claim: Claim<'_>, _: Option<&Hint>) -> bool {
        self.verify(&[claim])
    }

    fn compute_hint(&self, _: Claim<'_>) -> Option<Hint> {
        Some(Hint { preimage: ByteArray([0; _]), root: ByteArray([0; _]) })
    }

    fn aggregate(&self, statement: &Statement, parts: &[&Aggregate]) -> Aggregation {
        self.aggregate_parts(hash_statement(statement), parts)
    }

    fn sign_answer(&self, digest: &Hash) -> Signature {
        encode_point(multiply(self.secrets.votes[self.index], hash_digest(6, 0, digest)))
    }

    fn aggregate_answers(&self, digest: &Hash, parts: &[&Aggregate]) -> Aggregation {
        self.aggregate_parts(hash_digest(6, 0, digest), parts)
    }

    fn add_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        let sum = signatures.iter().try_fold(0, |sum, signature| Some(add(sum, decode_point(signature)?)))?;
        (!signatures.is_empty()).then(|| encode_point(sum))
    }

    fn is_identity(&self, signature: &Signature) -> bool {
        *signature == encode_point(0)
    }

    fn check_shares(
        &self,
        statement: &Statement,
        shares: &[(ValidatorIndex, Share)],
        _method: CheckMethod,
    ) -> Vec<Option<CheckedShare>> {
        let check = |(validator, share): &(ValidatorIndex, Share)| {
            (self.compute_share(*validator, statement)? == share.0).then(|| self.decode_unchecked(share))?
        };
        shares.iter().map(check).collect()
    }

    fn recheck_shares(&self, statement: &Statement, shares: &[(ValidatorIndex, CheckedShare)]) -> Vec<bool> {
        let check = |(validator, share): &(_, CheckedShare)| {
            self.compute_share(*validator, statement).is_some_and(|expected| expected == share.0)
        };
        shares.iter().map(check).collect()
    }

    fn merge_shares(
        &self,
        contributors: &Bitmap,
        shares: &[(ValidatorIndex, CheckedShare)],
    ) -> Option<Signature> {
        let Secrets { threshold, share_width, votes, .. } = &*self.secrets;
        if !contributors.is_valid_for(votes.len()) || contributors.count() != *threshold || shares.is_empty()
        {
            return None;
        }
        let coordinates: Vec<u64> =
            contributors.iter_validators().flat_map(|index| self.get_coordinates(index)).collect();
        // The sum is kept as a fraction, so that it needs a single inversion.
        let (mut numerator, mut denominator) = (0, 1);
        let mut unused = contributors.clone();
        for (validator, share) in shares {
            if !unused.contains(*validator) || share.0.len() != *share_width {
                return None;
            }
            unused.remove(*validator);
            for (x, point) in self.get_coordinates(*validator).zip(&share.0) {
                let (mut term, mut divisor) = (decode_point(point)?, 1);
                for &other in coordinates.iter().filter(|&&other| other != x) {
                    (term, divisor) = (multiply(term, other), multiply(divisor, add(other, MODULUS - x)));
                }
                numerator = add(multiply(numerator, divisor), multiply(term, denominator));
                denominator = multiply(denominator, divisor);
            }
        }
        Some(encode_point(multiply(numerator, invert(denominator))))
    }

    fn verify_partial_sum(
        &self,
        statement: &Statement,
        contributors: &Bitmap,
        part: &Bitmap,
        sum: &Signature,
    ) -> bool {
        let compute = |validator| Some((validator, CheckedShare(self.compute_share(validator, statement)?)));
        let shares: Option<Vec<_>> = part.iter_validators().map(compute).collect();
        part.is_subset(contributors)
            && shares.and_then(|shares| self.merge_shares(contributors, &shares)) == Some(*sum)
    }

    fn decode_unchecked(&self, share: &Share) -> Option<CheckedShare> {
        let points: Option<Vec<_>> =
            share.0.iter().map(|point| decode_point(point).map(encode_point)).collect();
        points.filter(|points| points.len() == self.secrets.share_width).map(CheckedShare)
    }
}
