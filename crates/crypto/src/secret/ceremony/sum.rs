//! The sum of the dealings: its check, the masks, and the new keys and shares.

use std::collections::BTreeMap;

use blstrs::{G2Affine, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::{CurveAffine, Group};
use tiercert_types::{Bitmap, ByteArray, Hash, PublicKey, ValidatorIndex};

use super::{
    dealing::{Values, VerifiedDealingKeys},
    layout::{EVALUATION_BYTES, Layout, Sharing},
    proof::{decode_scalar, hash_to_scalar},
};
use crate::{
    curve::{BulkPoint, Scalars, decode_trusted_key, normalize_keys},
    erasure::call_and_erase,
    lagrange::Interpolator,
    secret::{SecretScalar, ShareSecret},
};

/// The commitments of one dealing in the order of its layout, and then that to r. They are points of the curve.
pub struct Commitments(Vec<G2Affine>);

impl Commitments {
    /// Returns `None` if a commitment is not an uncompressed finite point of the curve.
    pub fn decode(keys: &VerifiedDealingKeys, evaluations: &[u8]) -> Option<Self> {
        const FLAG_BITS: u8 = 0xe0;
        let decode_point = |evaluation: &[u8; EVALUATION_BYTES]| {
            let bytes = evaluation.first_chunk().filter(|bytes| bytes[0] & FLAG_BITS == 0)?;
            G2Affine::from_uncompressed_unchecked(bytes).into_option()
        };
        let points = evaluations.as_chunks().0.iter().map(decode_point);
        points.chain([Some(keys.constant)]).collect::<Option<_>>().map(Self)
    }
}

/// A sum of [`Commitments`].
pub struct CommitmentSum {
    layout: Layout,
    points: Vec<G2Projective>,
}

impl CommitmentSum {
    pub fn new(layout: Layout) -> Self {
        Self { layout, points: vec![G2Projective::identity(); layout.count_evaluations() + 1] }
    }

    pub fn add_dealing(&mut self, commitments: &Commitments) {
        self.points.iter_mut().zip(&commitments.0).for_each(|(sum, point)| *sum += point);
    }

    pub fn subtract_dealing(&mut self, commitments: &Commitments) {
        self.points.iter_mut().zip(&commitments.0).for_each(|(sum, point)| *sum -= point);
    }

    /// Checks subgroup membership, and then the degree of each polynomial with the common constant term.
    ///
    /// `digest` must cover exactly the summed dealings. Faulty dealers that knew the challenge before they chose a
    /// subset of their dealings could search for a subset whose errors cancel under it.
    pub fn check_polynomials(&self, digest: &Hash) -> Option<CheckedSum> {
        let mut points = normalize_points(&self.points);
        if !points.iter().all(|point| point.is_torsion_free().into()) {
            return None;
        }
        let constant = points.pop().expect("the constant is the last point");
        let challenge = hash_to_scalar(&[b"tiercert/v1/ceremony/degree", &digest.0]);
        let (old_points, new_points) = points.split_at(self.layout.count_old_evaluations());
        let is_valid = |sharing, points| has_valid_degree(sharing, &constant, points, challenge);
        let is_old_valid = self.layout.old.is_none_or(|sharing| is_valid(sharing, old_points));
        (is_old_valid && is_valid(self.layout.new, new_points)).then_some(CheckedSum {
            layout: self.layout,
            constant,
            points,
        })
    }
}

/// As `normalize_keys`, but a point may be the identity.
fn normalize_points(points: &[G2Projective]) -> Vec<G2Affine> {
    let is_finite = |point: &G2Projective| !bool::from(point.is_identity());
    let finite_points =
        points.iter().map(|point| if is_finite(point) { *point } else { G2Projective::generator() });
    let pairs = normalize_keys(&Vec::from_iter(finite_points)).into_iter().zip(points);
    pairs.map(|(affine, point)| if is_finite(point) { affine } else { G2Affine::identity() }).collect()
}

/// Whether `constant` and `points` are the values at 0 to N of a polynomial with the k coefficients of `sharing`.
///
/// Then its product with (x - challenge)^(N - k) has a degree below N, so the N-th finite difference is zero. Those
/// powers span the dual code, so any other values pass for at most N - k challenges.
fn has_valid_degree(sharing: Sharing, constant: &G2Affine, points: &[G2Affine], challenge: Scalar) -> bool {
    let exponent = (points.len() - sharing.count_coefficients()) as u64;
    let interpolator = Interpolator::new(sharing.validator_count, sharing.share_width);
    let weights = interpolator.iter_difference_weights().zip(0u64..);
    let codeword = weights.map(|(weight, x)| weight * (Scalar::from(x) - challenge).pow_vartime([exponent]));
    let terms = [constant].into_iter().chain(points).zip(codeword);
    let (points, scalars): (Vec<&G2Affine>, Vec<Scalar>) =
        terms.filter(|(point, _)| (!point.is_identity()).into()).unzip();
    G2Affine::multiply_all(points, &Scalars::from_field(scalars)).is_identity().into()
}

/// The values S(x) + A(x) at the points of one old validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mask(pub Vec<ByteArray<32>>);

/// The public value m = s + r.
#[derive(Clone, Copy, Debug)]
pub struct MaskedSecret(Scalar);

#[derive(Clone, Debug)]
pub struct NewKeys {
    pub group_key: PublicKey,
    /// By index in the new set.
    pub share_keys: Vec<Vec<PublicKey>>,
}

/// Commitments to polynomials A and B of the right degrees, with a common constant term.
pub struct CheckedSum {
    layout: Layout,
    constant: G2Affine,
    points: Vec<G2Affine>,
}

fn add_values(dealings: &[&Values], index: usize) -> Scalar {
    dealings.iter().map(|values| values.0[&index].to_scalar()).sum()
}

impl CheckedSum {
    /// Returns `None` if a key would be the identity, which no verifier accepts.
    pub fn derive_keys(&self, old_group_key: &PublicKey) -> Option<NewKeys> {
        let encode_key =
            |point: &G2Affine| bool::from(!point.is_identity()).then(|| ByteArray(point.to_compressed()));
        let new_points = &self.points[self.layout.count_old_evaluations()..];
        let (group_key, points) = if self.layout.old.is_some() {
            let masked_key = self.compute_masked_key(old_group_key)?;
            (
                *old_group_key,
                normalize_points(&Vec::from_iter(new_points.iter().map(|point| masked_key - point))),
            )
        } else {
            (encode_key(&self.constant)?, new_points.to_vec())
        };
        let shares = points.chunks(self.layout.new.share_width);
        let share_keys =
            shares.map(|points| points.iter().map(encode_key).collect()).collect::<Option<_>>()?;
        Some(NewKeys { group_key, share_keys })
    }

    /// `dealings` are the values of old validator `index` in each summed dealing.
    pub fn create_mask(&self, index: ValidatorIndex, share: &ShareSecret, dealings: &[&Values]) -> Mask {
        assert!(!dealings.is_empty(), "a mask without dealings would publish the share");
        let mask_point = |(index, point): (usize, &SecretScalar)| {
            ByteArray((point.to_scalar() + add_values(dealings, index)).to_bytes_be())
        };
        let indices = self.layout.list_indices(Some(index), None);
        call_and_erase(|| Mask(indices.into_iter().zip(&share.0).map(mask_point).collect()))
    }

    pub fn verify_mask(&self, index: ValidatorIndex, share_keys: &[PublicKey], mask: &Mask) -> bool {
        let indices = self.layout.list_indices(Some(index), None);
        let verify_point = |((index, key), value): ((&usize, &PublicKey), &ByteArray<32>)| {
            let operands = decode_trusted_key(key).zip(decode_scalar(&value.0));
            operands.is_some_and(|(key, value)| {
                G2Projective::generator() * value - key == self.points[*index].into()
            })
        };
        [mask.0.len(), share_keys.len()] == [indices.len(); 2]
            && indices.iter().zip(share_keys).zip(&mask.0).all(verify_point)
    }

    /// Interpolates t verified `masks`. Returns `None` if the old share keys do not determine `group_key`.
    pub fn combine_masks(
        &self,
        group_key: &PublicKey,
        masks: &BTreeMap<ValidatorIndex, Mask>,
    ) -> Option<MaskedSecret> {
        let Sharing { validator_count, share_width } = self.layout.old?;
        let senders = Bitmap::from_indices(validator_count, masks.keys().copied());
        let weights = Interpolator::new(validator_count, share_width)
            .compute_coefficients(&senders, masks.keys().copied());
        let terms = masks.values().flat_map(|mask| &mask.0).zip(weights);
        let value: Scalar =
            terms.map(|(value, weight)| Some(decode_scalar(&value.0)? * weight)).sum::<Option<_>>()?;
        (G2Projective::generator() * value == self.compute_masked_key(group_key)?)
            .then_some(MaskedSecret(value))
    }

    /// `dealings` are the values of new validator `index` in each summed dealing. A new group key has no
    /// `masked_secret`.
    pub fn derive_share(
        &self,
        index: ValidatorIndex,
        masked_secret: Option<MaskedSecret>,
        dealings: &[&Values],
    ) -> ShareSecret {
        let derive_point = |index: usize| {
            let value = add_values(dealings, index);
            SecretScalar::new(masked_secret.map_or(value, |masked_secret| masked_secret.0 - value))
        };
        let indices = self.layout.list_indices(None, Some(index));
        call_and_erase(|| ShareSecret(indices.into_iter().map(derive_point).collect()))
    }

    fn compute_masked_key(&self, group_key: &PublicKey) -> Option<G2Projective> {
        Some(G2Projective::from(decode_trusted_key(group_key)?) + self.constant)
    }
}
