//! Point encodings, sums and multi-scalar multiplication on top of `blst`.

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::PrimeField;
use group::{CurveAffine, Group};
use tiercert_types::{ByteArray, PublicKey, Signature};
use zeroize::Zeroizing;

/// The absolute value of the curve parameter z.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

/// In the target group, the conjugate is the inverse.
pub fn conjugate(mut value: blst_fp12) -> blst_fp12 {
    // SAFETY: the pointer is valid.
    unsafe { blst::blst_fp12_conjugate(&mut value) };
    value
}

/// Returns zero for zero.
pub fn invert(value: &blst_fp12) -> blst_fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: the pointers are valid.
    unsafe { blst::blst_fp12_inverse(&mut inverse, value) };
    inverse
}

/// Raises to the power `p^count`, for a `count` of 1 to 3.
pub fn apply_frobenius(value: &blst_fp12, count: usize) -> blst_fp12 {
    assert!((1..=3).contains(&count), "count is {count}, but must be 1 to 3");
    let mut image = blst_fp12::default();
    // SAFETY: the pointers are valid, and `count` is within the function's tables.
    unsafe { blst::blst_fp12_frobenius_map(&mut image, value, count) };
    image
}

/// Decodes a point of the curve, which may be the identity or outside the subgroup.
pub fn decompress_point(signature: &Signature) -> Option<G1Affine> {
    G1Affine::from_compressed_unchecked(&signature.0).into()
}

/// Decodes an uncompressed point of the curve other than the identity. It may be outside the subgroup.
pub fn decode_uncompressed(bytes: &ByteArray<96>) -> Option<G1Affine> {
    const FLAG_BITS: u8 = 0xe0;
    Option::from(G1Affine::from_uncompressed_unchecked(&bytes.0)).filter(|_| bytes.0[0] & FLAG_BITS == 0)
}

/// Whether `point` is in the prime-order subgroup and is not the identity.
pub fn is_valid_signature(point: &G1Affine) -> bool {
    (!point.is_identity() & point.is_torsion_free()).into()
}

pub fn decode_signature(signature: &Signature) -> Option<G1Affine> {
    decompress_point(signature).filter(is_valid_signature)
}

pub fn encode_signature(point: impl Into<G1Affine>) -> Signature {
    ByteArray(point.into().to_compressed())
}

/// Decodes a key of the genesis, which is the root of trust, without a subgroup check.
pub fn decode_trusted_key(key: &PublicKey) -> Option<G2Affine> {
    let point: G2Affine = Option::from(G2Affine::from_compressed_unchecked(&key.0))?;
    bool::from(!point.is_identity()).then_some(point)
}

pub fn decode_key(key: &PublicKey) -> Option<G2Affine> {
    decode_trusted_key(key).filter(|point| point.is_torsion_free().into())
}

pub fn compute_public_key(secret: &Scalar) -> PublicKey {
    ByteArray((G2Projective::generator() * secret).to_compressed())
}

/// Little-endian scalars of a common bit length: Lagrange coefficients or the weights of a batch, never keys.
pub struct Scalars {
    bytes: Zeroizing<Vec<u8>>,
    pub bit_count: usize,
}

impl Scalars {
    fn new<const N: usize>(scalars: impl Iterator<Item = [u8; N]>, bit_count: usize) -> Self {
        Self { bytes: Zeroizing::new(scalars.flatten().collect()), bit_count }
    }

    pub fn from_coefficients(coefficients: impl IntoIterator<Item = u128>) -> Self {
        Self::new(coefficients.into_iter().map(u128::to_le_bytes), 128)
    }

    pub fn from_field(scalars: impl IntoIterator<Item = Scalar>) -> Self {
        Self::new(scalars.into_iter().map(|scalar| scalar.to_bytes_le()), Scalar::NUM_BITS as usize)
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.bit_count.div_ceil(8))
    }

    /// Multiplies each of `points` by its scalar, in constant time.
    pub fn multiply_each(&self, points: &[G1Affine]) -> Vec<G1Projective> {
        let multiply = |(point, scalar): (&G1Affine, &[u8])| {
            let (point, mut product) = (G1Projective::from(point), G1Projective::identity());
            // SAFETY: the pointers are valid, and `scalar` has at least `bit_count` bits.
            unsafe { blst::blst_p1_mult(product.as_mut(), point.as_ref(), scalar.as_ptr(), self.bit_count) };
            product
        };
        points.iter().zip(self.iter()).map(multiply).collect()
    }

    pub fn split_rows(&self, row_length: usize) -> impl Iterator<Item = Self> {
        let rows = self.bytes.chunks(row_length * self.bit_count.div_ceil(8));
        rows.map(|row| Self { bytes: Zeroizing::new(row.to_vec()), bit_count: self.bit_count })
    }
}

/// Bulk operations on affine points. Both return the identity for no points.
pub trait BulkPoint: Sized {
    type Projective;

    /// Adds `points` in affine form, with one field inversion per level of the sum tree.
    fn add_all<'a>(points: impl IntoIterator<Item = &'a Self>) -> Self::Projective
    where
        Self: 'a;

    /// Returns the sum of the products of `points`, none of which is the identity, and `scalars`.
    fn multiply_all<'a>(points: impl IntoIterator<Item = &'a Self>, scalars: &Scalars) -> Self::Projective
    where
        Self: 'a;
}

macro_rules! implement_bulk_point {
    ($affine:ty, $projective:ty, $raw:ty) => {
        impl BulkPoint for $affine {
            type Projective = $projective;

            fn add_all<'a>(points: impl IntoIterator<Item = &'a Self>) -> $projective {
                let points: Vec<$raw> = points.into_iter().map(|point| *point.as_ref()).collect();
                let mut sum = <$projective>::identity();
                if !points.is_empty() {
                    *sum.as_mut() = points.add();
                }
                sum
            }

            fn multiply_all<'a>(
                points: impl IntoIterator<Item = &'a Self>,
                scalars: &Scalars,
            ) -> $projective {
                let points: Vec<$raw> = points.into_iter().map(|point| *point.as_ref()).collect();
                assert_eq!(scalars.iter().count(), points.len());
                let mut sum = <$projective>::identity();
                if !points.is_empty() {
                    *sum.as_mut() = points.mult(&scalars.bytes, scalars.bit_count);
                }
                sum
            }
        }
    };
}

implement_bulk_point!(G1Affine, G1Projective, blst_p1_affine);
implement_bulk_point!(G2Affine, G2Projective, blst_p2_affine);

/// Converts `points`, none of which is the identity, to affine form with one field inversion.
pub fn normalize_keys(points: &[G2Projective]) -> Vec<G2Affine> {
    let points: Vec<blst::blst_p2> = points.iter().map(|point| *point.as_ref()).collect();
    let convert = |raw: &blst_p2_affine| {
        let mut point = G2Affine::identity();
        *point.as_mut() = *raw;
        point
    };
    blst::p2_affines::from(&points).as_slice().iter().map(convert).collect()
}
