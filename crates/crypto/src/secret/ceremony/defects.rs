//! The dealings of faulty dealers, for tests.

use blstrs::{G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;

use super::{
    dealing::{DealingKeys, DealingRequest},
    layout::{COMMITMENT_BYTES, EVALUATION_BYTES},
};

/// An `index` is that of an evaluation in the layout.
#[derive(Clone, Copy, Debug)]
pub enum Defect {
    /// The plaintext exceeds the committed value by `offset`.
    WrongPlaintext {
        index: usize,
        offset: i64,
    },
    /// The plaintext is no canonical scalar.
    OversizedPlaintext {
        index: usize,
    },
    /// The value and its commitment agree, but exceed the polynomial by `offset`.
    WrongDegree {
        index: usize,
        offset: i64,
    },
    /// B is a valid polynomial with another constant term than r.
    WrongConstant,
    /// A point of order 13 is added to the commitment, which the degree check alone misses once in 13 times.
    OutsideSubgroup {
        index: usize,
    },
    OutsideCurve {
        index: usize,
    },
}

fn convert_offset(offset: i64) -> Scalar {
    let magnitude = Scalar::from(offset.unsigned_abs());
    if offset < 0 { -magnitude } else { magnitude }
}

/// Returns a point of order 13.
pub(super) fn find_torsion_point() -> G2Projective {
    /// The order of the curve divided by 13^2, in big-endian words.
    const MULTIPLIER: [u128; 6] = [
        0x0004005449cda731a7136c440a0c65b7,
        0x28ba1c1fa6b6708356f3b9bdc84396ca,
        0xb33907d71557a7d33677f5d45f7cedb8,
        0xcfdac10ff1fc5b48d6461e907737d78e,
        0x96568f2d18c750b4b3ca5c33c3fd8ff8,
        0xa70629888281914529f4e3380941cfdd,
    ];
    let decompress_abscissa = |abscissa: u8| {
        let mut bytes = [0; 96];
        [bytes[0], bytes[95]] = [0x80, abscissa];
        G2Affine::from_compressed_unchecked(&bytes).into_option()
    };
    let point = (1..=u8::MAX).find_map(decompress_abscissa).expect("half of all abscissas have a point");
    // The multiplication of `blst` is valid only within the subgroup.
    let bits = MULTIPLIER.into_iter().flat_map(|word| (0..128).rev().map(move |bit| word >> bit & 1));
    let product =
        bits.fold(
            G2Projective::identity(),
            |sum, bit| if bit == 1 { sum.double() + point } else { sum.double() },
        );
    assert!(bool::from(!product.is_identity() & [product; 13].iter().sum::<G2Projective>().is_identity()));
    product
}

impl DealingRequest<'_> {
    pub fn create_faulty_dealing(&self, defect: Defect) -> (DealingKeys, Vec<u8>) {
        let mut plaintext = self.draw_plaintext(Some(&[0xfa; 32]));
        let original_values = plaintext.values.clone();
        match defect {
            Defect::WrongPlaintext { index, offset } | Defect::WrongDegree { index, offset } => {
                plaintext.values[index].0 += convert_offset(offset);
            }
            Defect::WrongConstant => {
                let new_values = &mut plaintext.values[self.layout.count_old_evaluations()..];
                new_values.iter_mut().for_each(|value| value.0 += Scalar::ONE);
            }
            _ => {}
        }
        let (keys, mut bytes) = self.encrypt_plaintext(&plaintext).expect("the receivers have valid keys");
        let evaluations = bytes.as_chunks_mut::<EVALUATION_BYTES>().0;
        let mut replace_commitment = |index: usize, error: G2Projective| {
            let point = G2Projective::generator() * original_values[index].0 + error;
            evaluations[index][..COMMITMENT_BYTES].copy_from_slice(&point.to_uncompressed());
        };
        match defect {
            Defect::WrongPlaintext { index, .. } => replace_commitment(index, G2Projective::identity()),
            Defect::OutsideSubgroup { index } => replace_commitment(index, find_torsion_point()),
            Defect::OversizedPlaintext { index } => evaluations[index][COMMITMENT_BYTES] ^= 0x80,
            Defect::OutsideCurve { index } => evaluations[index][COMMITMENT_BYTES - 1] ^= 1,
            Defect::WrongDegree { .. } | Defect::WrongConstant => {}
        }
        (keys, bytes)
    }
}
