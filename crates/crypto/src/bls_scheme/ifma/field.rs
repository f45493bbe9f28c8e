//! The base field in eight lanes: eight limbs of 52 bits, in Montgomery form with R = 2^416.
//!
//! R exceeds the modulus p by 35 bits, so additions need no reduction. The bounds, per lane:
//!
//! | Type | Value | Limbs |
//! |---|---|---|
//! | [`Element`] from a reduction | above -p/16, below 17p/16 | below 2^52 |
//! | [`Element`] in general | an integer combination of those, with absolute coefficients that sum to at most 2^10 | signed, below 2^62 |
//! | [`Operand`] | positive, below 2^13 p | below 2^52 |
//! | [`Product`] | at most 32 products of operands, added or subtracted | signed, below 2^62 |
//!
//! No operation branches on a value or indexes memory by one.

use std::{arch::x86_64::*, mem::transmute, sync::LazyLock};

use blst::blst_fp;

use crate::bls_scheme::vector::MODULUS;

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 8;
const LIMB_BITS: usize = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

const MODULUS_LIMBS: [u64; LIMB_COUNT] = split_words(&MODULUS);
/// -1/p modulo 2^52.
const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd & LIMB_MASK;

/// 2^384, 2^416 and 2^448 modulo p. `blst` has the Montgomery form with 2^384.
static POWERS_OF_TWO: LazyLock<[[u64; LIMB_COUNT]; 3]> = LazyLock::new(|| {
    [[1, 0, 0, 0, 0, 0], [1 << 32, 0, 0, 0, 0, 0], [0, 1, 0, 0, 0, 0]].map(|words: [u64; 6]| {
        let mut value = blst_fp::default();
        // SAFETY: `words` has the six elements that the function reads.
        unsafe { blst::blst_fp_from_uint64(&mut value, words.as_ptr()) };
        split_words(&value.l)
    })
});

#[inline(always)]
const fn split_words(words: &[u64; 6]) -> [u64; LIMB_COUNT] {
    let (mut limbs, mut index) = ([0; LIMB_COUNT], 0);
    while index < LIMB_COUNT {
        let (word, shift) = (index * LIMB_BITS / 64, index * LIMB_BITS % 64);
        let high = if word < 5 { words[word + 1] } else { 0 };
        limbs[index] = (((high as u128) << 64 | words[word] as u128) >> shift) as u64 & LIMB_MASK;
        index += 1;
    }
    limbs
}

fn join_limbs(limbs: [u64; LIMB_COUNT]) -> [u64; 6] {
    let mut words = [0; 7];
    for (index, limb) in limbs.into_iter().enumerate() {
        let (word, shifted) = (index * LIMB_BITS / 64, u128::from(limb) << (index * LIMB_BITS % 64));
        words[word] |= shifted as u64;
        words[word + 1] |= (shifted >> 64) as u64;
    }
    std::array::from_fn(|index| words[index])
}

#[inline(always)]
pub const fn create_vector(lanes: [u64; LANE_COUNT]) -> __m512i {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute(lanes) }
}

const ZERO_VECTOR: __m512i = create_vector([0; LANE_COUNT]);

/// Builds an array of vectors, in a form that the compiler unrolls.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut limbs = [ZERO_VECTOR; _];
        #[allow(clippy::needless_range_loop)]
        for $index in 0..limbs.len() {
            limbs[$index] = $limb;
        }
        limbs
    }};
}

/// Repeats the statements for each limb index, so that the columns of a product stay in registers.
macro_rules! for_each_limb {
    (|$index:ident| $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident, $body:block, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body
        })*
    }};
}

#[derive(Clone, Copy)]
pub struct Element([__m512i; LIMB_COUNT]);

#[derive(Clone, Copy)]
pub struct Operand([__m512i; LIMB_COUNT]);

#[derive(Clone, Copy)]
pub struct Product([__m512i; 2 * LIMB_COUNT]);

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn propagate_carries(mut limbs: [__m512i; LIMB_COUNT]) -> [__m512i; LIMB_COUNT] {
    for index in 0..LIMB_COUNT - 1 {
        limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], _mm512_srai_epi64::<52>(limbs[index]));
        limbs[index] = _mm512_and_si512(limbs[index], create_vector([LIMB_MASK; _]));
    }
    limbs
}

impl Element {
    pub const ZERO: Self = Self([ZERO_VECTOR; _]);

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn get_one() -> Self {
        Self(Operand::from_limbs(&POWERS_OF_TWO[1]).0)
    }

    /// Takes the words of `values` as they are, which divides each value by 2^32. Missing lanes are zero.
    #[inline]
    pub fn load_scaled(values: impl IntoIterator<Item = blst_fp>) -> Self {
        let mut limbs = [[0; LANE_COUNT]; LIMB_COUNT];
        for (lane, value) in values.into_iter().enumerate() {
            for (lanes, limb) in limbs.iter_mut().zip(split_words(&value.l)) {
                lanes[lane] = limb;
            }
        }
        Self(limbs.map(create_vector))
    }

    /// Missing lanes are zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn load(values: impl IntoIterator<Item = blst_fp>) -> Self {
        Self::load_scaled(values).carry().multiply(&Operand::from_limbs(&POWERS_OF_TWO[2]))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn store(&self) -> [blst_fp; LANE_COUNT] {
        let reduced = self.carry().multiply(&Operand::from_limbs(&POWERS_OF_TWO[0]));
        // SAFETY: both types are 512 bytes of plain integers.
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = unsafe { transmute(reduced.0) };
        std::array::from_fn(|lane| {
            let (value, mut canonical) =
                (blst_fp { l: join_limbs(limbs.map(|lanes| lanes[lane])) }, blst_fp::default());
            // SAFETY: the pointers are valid. `value` is in [0, 2p), and the addition subtracts p if it can.
            unsafe { blst::blst_fp_add(&mut canonical, &value, &blst_fp::default()) };
            canonical
        })
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_sub_epi64(self.0[index], other.0[index])))
    }

    /// Multiplies by `2^BITS`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn shift_left<const BITS: u32>(&self) -> Self {
        Self(map_limbs!(|index| _mm512_slli_epi64::<BITS>(self.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn triple(&self) -> Self {
        self.shift_left::<1>().add(self)
    }

    /// Lane k of the result is lane `indices[k]`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn permute(&self, indices: __m512i) -> Self {
        Self(map_limbs!(|index| _mm512_permutexvar_epi64(indices, self.0[index])))
    }

    /// Exchanges limbs and lanes, so that vector k holds the limbs of lane k.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn transpose(&self) -> [__m512i; LANE_COUNT] {
        let indices = [[0, 8, 1, 9, 2, 10, 3, 11], [4, 12, 5, 13, 6, 14, 7, 15]].map(create_vector);
        let mut rows = self.0;
        for _ in 0..LANE_COUNT.ilog2() {
            rows = map_limbs!(|row| _mm512_permutex2var_epi64(
                rows[row / 2],
                indices[row % 2],
                rows[row / 2 + 4]
            ));
        }
        rows
    }

    /// The inverse of [`Element::transpose`].
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn from_transposed(lanes: [__m512i; LANE_COUNT]) -> Self {
        Self(Self(lanes).transpose())
    }

    /// Replaces the lanes in `mask` by those of `other`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index])))
    }

    /// Negates the lanes in `mask`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn negate(&self, mask: u8) -> Self {
        self.blend(mask, &Self::ZERO.subtract(self))
    }

    /// Adds 2^12 p, which makes the value positive, and propagates the carries.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn carry(&self) -> Operand {
        const OFFSET: [u64; LIMB_COUNT] = {
            let (mut limbs, mut index) = ([0; LIMB_COUNT], 0);
            while index < LIMB_COUNT {
                let low_bits = if index == 0 { 0 } else { MODULUS_LIMBS[index - 1] >> (LIMB_BITS - 12) };
                limbs[index] = (MODULUS_LIMBS[index] << 12 | low_bits) & LIMB_MASK;
                index += 1;
            }
            limbs
        };
        Operand(propagate_carries(self.add(&Self(Operand::from_limbs(&OFFSET).0)).0))
    }

    /// Returns the same residue within the bounds of a reduction.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn reduce(&self) -> Self {
        self.carry().multiply(&Operand::from_limbs(&POWERS_OF_TWO[1]))
    }
}

impl Operand {
    pub const ZERO: Self = Self([ZERO_VECTOR; _]);

    #[inline]
    fn from_limbs(limbs: &[u64; LIMB_COUNT]) -> Self {
        Self(map_limbs!(|index| create_vector([limbs[index]; _])))
    }

    /// Lane k of the result is lane `indices[k]` of the 16 lanes of `self` and `other`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn permute(&self, other: &Self, indices: __m512i) -> Self {
        Self(map_limbs!(|index| _mm512_permutex2var_epi64(self.0[index], indices, other.0[index])))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Element {
        let mut product = Product::ZERO;
        product.accumulate(self, other);
        product.reduce()
    }

    /// Needs 36 limb products instead of 64.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square(&self) -> Element {
        let mut product = Product::ZERO;
        for_each_limb!(|row| {
            for column in row + 1..LIMB_COUNT {
                product.accumulate_limbs(row + column, self.0[row], self.0[column]);
            }
        });
        product = product.double();
        for_each_limb!(|row| { product.accumulate_limbs(2 * row, self.0[row], self.0[row]) });
        product.reduce()
    }
}

/// Returns `a * b + c * d`, with one reduction.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn add_products(a: &Operand, b: &Operand, c: &Operand, d: &Operand) -> Element {
    let mut product = Product::ZERO;
    for (left, right) in [(a, b), (c, d)] {
        product.accumulate(left, right);
    }
    product.reduce()
}

impl Product {
    pub const ZERO: Self = Self([ZERO_VECTOR; _]);

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn accumulate_limbs(&mut self, column: usize, left: __m512i, right: __m512i) {
        self.0[column] = _mm512_madd52lo_epu64(self.0[column], left, right);
        self.0[column + 1] = _mm512_madd52hi_epu64(self.0[column + 1], left, right);
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn accumulate(&mut self, left: &Operand, right: &Operand) {
        for_each_limb!(|row| {
            for column in 0..LIMB_COUNT {
                self.accumulate_limbs(row + column, left.0[row], right.0[column]);
            }
        });
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_sub_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn double(&self) -> Self {
        Self(map_limbs!(|index| _mm512_slli_epi64::<1>(self.0[index])))
    }

    /// Applies `combine`, which must be linear, to each column of `products`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn combine_columns(
        products: &[Self; 3],
        combine: impl Fn([__m512i; 3]) -> [__m512i; 2],
    ) -> [Self; 2] {
        let ([first, second, third], mut results) = (products, [Self::ZERO; 2]);
        for column in 0..2 * LIMB_COUNT {
            [results[0].0[column], results[1].0[column]] =
                combine([first.0[column], second.0[column], third.0[column]]);
        }
        results
    }

    /// The Montgomery reduction: adds the multiple of p that clears the low eight limbs, and drops them.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn reduce(mut self) -> Element {
        let modulus = Operand::from_limbs(&MODULUS_LIMBS);
        for_each_limb!(|row| {
            let factor = _mm512_madd52lo_epu64(ZERO_VECTOR, self.0[row], create_vector([NEGATED_INVERSE; _]));
            for column in 0..LIMB_COUNT {
                self.accumulate_limbs(row + column, factor, modulus.0[column]);
            }
            self.0[row + 1] = _mm512_add_epi64(self.0[row + 1], _mm512_srai_epi64::<52>(self.0[row]));
        });
        Element(propagate_carries(map_limbs!(|index| self.0[LIMB_COUNT + index])))
    }
}
