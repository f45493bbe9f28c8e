//! The base field in four lanes: 14 signed limbs of 28 bits, with Montgomery reduction by R = 2^392.
//!
//! A limb is the low 32 bits of its lane. The *weight* of an element bounds its limbs in units of 2^27: a loaded or
//! reduced element has weight 1, and a sum has the sum of the weights. A factor's weight must be below 8, so that the
//! sum of two limbs fits in 32 bits.
//!
//! R exceeds 2,500 p, and the reduction of T lies between T / R and T / R + p. Values must stay within 1,000 p.

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use blst::blst_fp;

use crate::bls_scheme::vector::MODULUS;

pub const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 14;
const HALF_LIMB_COUNT: usize = LIMB_COUNT / 2;
const LIMB_BITS: usize = 28;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const LIMB_BOUND: i64 = 1 << (LIMB_BITS - 1);
/// -1/p modulo 2^28.
const NEGATED_INVERSE: i64 = 0xffc_fffd;
/// AVX2 has no arithmetic shift of 64 bits. So 2^63 is added to a column, and its carry is too large by this much.
const CARRY_BIAS: i64 = 1 << (63 - LIMB_BITS);
const COLUMN_BIAS: i64 = i64::MIN.wrapping_sub(CARRY_BIAS);

static MODULUS_HALVES: [Half; 2] = {
    let (mut halves, mut index) = ([[ZERO_VECTOR; _]; _], 0);
    while index < LIMB_COUNT {
        let (word, shift) = (index * LIMB_BITS / 64, index * LIMB_BITS % 64);
        let high = if word < 5 { MODULUS[word + 1] } else { 0 };
        let limb = (((high as u128) << 64 | MODULUS[word] as u128) >> shift) as i64 & LIMB_MASK;
        halves[index / HALF_LIMB_COUNT][index % HALF_LIMB_COUNT] = broadcast_value(limb);
        index += 1;
    }
    halves
};

#[inline(always)]
const fn broadcast_value(value: i64) -> __m256i {
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute([value; LANE_COUNT]) }
}

const ZERO_VECTOR: __m256i = broadcast_value(0);

/// Repeats the statements for each index of an element or of a half, so that the columns of a product stay in registers.
macro_rules! for_each_limb {
    (|$index:ident| $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13)
    };
    (half, |$index:ident| $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6)
    };
    ($index:ident, $body:block, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body
        })*
    }};
}

type Half = [__m256i; HALF_LIMB_COUNT];

/// The low limbs, the high limbs and their sums: the operands of one level of Karatsuba multiplication.
#[derive(Clone, Copy)]
pub struct Element([Half; 3]);

/// The product of one lane of the first element, at the given index, with each lane of the second.
pub type Term<'a> = (&'a Element, usize, &'a Element);

impl Element {
    pub const ZERO: Self = Self([[ZERO_VECTOR; _]; _]);

    /// Takes the words of `values` as they are. Their Montgomery form has 2^384, so this divides each value by 2^8.
    #[target_feature(enable = "avx2")]
    pub fn load_scaled(&mut self, values: [&blst_fp; LANE_COUNT]) {
        let gather_word = |index: usize| {
            let [a, b, c, d] = values.map(|value| value.l.get(index).map_or(0, |word| word.cast_signed()));
            _mm256_setr_epi64x(a, b, c, d)
        };
        let mut columns = [ZERO_VECTOR; LIMB_COUNT];
        for_each_limb!(|index| {
            let (word, shift) = (index * LIMB_BITS / 64, (index * LIMB_BITS % 64) as i64);
            let low = _mm256_srlv_epi64(gather_word(word), broadcast_value(shift));
            let high = _mm256_sllv_epi64(gather_word(word + 1), broadcast_value(64 - shift));
            columns[index] = _mm256_and_si256(_mm256_or_si256(low, high), broadcast_value(LIMB_MASK));
        });
        self.propagate_carries(&columns);
    }

    /// Returns the lanes divided by 2^384.
    #[target_feature(enable = "avx2")]
    pub fn store_scaled(&self) -> [blst_fp; LANE_COUNT] {
        let [mut integer_one, mut reduced] = [Self::ZERO; 2];
        [integer_one.0[0][0], integer_one.0[2][0]] = [broadcast_value(1); 2];
        // The product's absolute value is below R, so the result is in [0, p].
        reduced.set_sum(&[(&integer_one, 0, self)], None);
        std::array::from_fn(|lane| {
            let mut sums = [0; 7];
            for index in 0..LIMB_COUNT {
                let limb = get_limb(&reduced.get_vectors()[index], lane);
                sums[index * LIMB_BITS / 64] += i128::from(limb) << (index * LIMB_BITS % 64);
            }
            let [mut value, mut canonical] = [blst_fp::default(); 2];
            for (index, word) in value.l.iter_mut().enumerate() {
                *word = sums[index] as u64;
                sums[index + 1] += sums[index] >> 64;
            }
            // SAFETY: the pointers are valid. The addition subtracts p if it can.
            unsafe { blst::blst_fp_add(&mut canonical, &value, &blst_fp::default()) };
            canonical
        })
    }

    /// A linear function of the lanes is computed by applying it to each of these.
    #[inline(always)]
    pub fn get_vectors(&self) -> &[__m256i] {
        self.0.as_flattened()
    }

    #[inline(always)]
    pub fn get_vectors_mut(&mut self) -> &mut [__m256i] {
        self.0.as_flattened_mut()
    }

    /// Sets `self` to the value of the signed 64-bit `columns`, with weight 1.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn propagate_carries(&mut self, columns: &[__m256i; LIMB_COUNT]) {
        let mut carry = broadcast_value(CARRY_BIAS);
        for (limb, column) in self.get_vectors_mut().iter_mut().zip(columns) {
            let biased = _mm256_add_epi64(*column, broadcast_value(COLUMN_BIAS + LIMB_BOUND));
            let column = _mm256_add_epi64(biased, carry);
            carry = _mm256_srli_epi64::<28>(column);
            let low_bits = _mm256_and_si256(column, broadcast_value(LIMB_MASK));
            *limb = _mm256_sub_epi32(low_bits, broadcast_value(LIMB_BOUND));
        }
        for index in 0..HALF_LIMB_COUNT {
            self.0[2][index] = _mm256_add_epi32(self.0[0][index], self.0[1][index]);
        }
    }

    /// Sets `self` to the reduced sum of `terms`, plus `addend`.
    ///
    /// The products of the terms' weights may sum to 32. A column is then below 14 (32 * 2^54 + 2^56) + 2^36 < 2^63.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn set_sum(&mut self, terms: &[Term], addend: Option<&Self>) {
        let (low, high, sums) =
            (&multiply_halves(terms, 0), &multiply_halves(terms, 1), &multiply_halves(terms, 2));
        // A column of `sums` may wrap, which the subtractions undo.
        let get_column = |index: usize| {
            let select =
                |columns: &[_], offset| *columns.get(index.wrapping_sub(offset)).unwrap_or(&ZERO_VECTOR);
            let outer = _mm256_add_epi64(select(low, 0), select(high, LIMB_COUNT));
            let excess = _mm256_add_epi64(select(low, HALF_LIMB_COUNT), select(high, HALF_LIMB_COUNT));
            _mm256_add_epi64(outer, _mm256_sub_epi64(select(sums, HALF_LIMB_COUNT), excess))
        };
        let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
        for_each_limb!(|index| {
            let bias = if index == 0 { i64::MIN } else { COLUMN_BIAS };
            columns[index] = _mm256_add_epi64(get_column(index), broadcast_value(bias));
        });
        // Each row adds the multiple of p that clears one limb.
        for_each_limb!(|row| {
            let factor = _mm256_mul_epu32(columns[row], broadcast_value(NEGATED_INVERSE));
            let factor = _mm256_and_si256(factor, broadcast_value(LIMB_MASK));
            accumulate_row(&mut columns[row..], factor, &MODULUS_HALVES[0]);
            columns[row + 1] = _mm256_add_epi64(columns[row + 1], _mm256_srli_epi64::<28>(columns[row]));
            accumulate_row(&mut columns[row + HALF_LIMB_COUNT..], factor, &MODULUS_HALVES[1]);
            columns[row + LIMB_COUNT] = get_column(row + LIMB_COUNT);
        });
        let columns: &mut [_; LIMB_COUNT] = columns.last_chunk_mut().expect("a product has 28 columns");
        columns[0] = _mm256_sub_epi64(columns[0], broadcast_value(CARRY_BIAS));
        if let Some(Self([low, high, _])) = addend {
            accumulate_row(columns, broadcast_value(1), low);
            accumulate_row(&mut columns[HALF_LIMB_COUNT..], broadcast_value(1), high);
        }
        self.propagate_carries(columns);
    }
}

/// Adds the products of `limb` and `half` to the first seven `columns`.
///
/// With intrinsics the compiler keeps `half` in registers, and spills the columns instead.
#[inline]
#[target_feature(enable = "avx2")]
fn accumulate_row(columns: &mut [__m256i], limb: __m256i, half: &Half) {
    // SAFETY: the instructions are of AVX2, and read only the seven vectors of `half`.
    unsafe {
        asm!(
            "vpmuldq {product}, {limb}, [{half} + 0]; vpaddq {0}, {0}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 32]; vpaddq {1}, {1}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 64]; vpaddq {2}, {2}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 96]; vpaddq {3}, {3}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 128]; vpaddq {4}, {4}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 160]; vpaddq {5}, {5}, {product}",
            "vpmuldq {product}, {limb}, [{half} + 192]; vpaddq {6}, {6}, {product}",
            inout(ymm_reg) columns[0],
            inout(ymm_reg) columns[1],
            inout(ymm_reg) columns[2],
            inout(ymm_reg) columns[3],
            inout(ymm_reg) columns[4],
            inout(ymm_reg) columns[5],
            inout(ymm_reg) columns[6],
            limb = in(ymm_reg) limb,
            half = in(reg) half,
            product = out(ymm_reg) _,
            options(readonly, nostack, preserves_flags),
        );
    }
}

#[inline(always)]
fn get_limb(vector: &__m256i, lane: usize) -> i32 {
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute::<&__m256i, &[[i32; 2]; LANE_COUNT]>(vector)[lane % LANE_COUNT][0] }
}

/// Returns the columns of the sum of `terms`, restricted to the [`Half`] at index `half` of each factor.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn multiply_halves(terms: &[Term], half: usize) -> [__m256i; LIMB_COUNT - 1] {
    let mut columns = [ZERO_VECTOR; _];
    for (left, lane, right) in terms {
        for_each_limb!(half, |row| {
            let limb = _mm256_set1_epi32(get_limb(&left.0[half][row], *lane));
            accumulate_row(&mut columns[row..], limb, &right.0[half]);
        });
    }
    columns
}
