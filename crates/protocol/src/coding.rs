//! Cuts a block body into stripes with a systematic Reed-Solomon code over GF(2^8).
//!
//! The data stripes come first and hold the body itself. A large body has several *segments*, each with its
//! own parity. A relay can then pass on its stripe of one while the proposer uploads the next.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_erasure::ReedSolomon;
use tiercert_types::{ByteArray, Hash, Parameters, PartialBody};

/// In one segment.
pub const MAX_DATA_STRIPE_COUNT: usize = 16;
/// Likewise, with the parity. A region has one relay for each.
pub const MAX_STRIPE_COUNT: usize = MAX_DATA_STRIPE_COUNT + MAX_DATA_STRIPE_COUNT / 2;
/// A validator gets at least this many stripes, each with the header and from another relay, so that it learns of a
/// block although relays fail.
const MIN_STRIPE_COUNT: usize = 3;
/// A body up to this size is copied, and not cut.
pub const MAX_COPIED_BYTES: usize = 1024;
const MIN_PARITY_COUNT: usize = MAX_STRIPE_COUNT - MAX_DATA_STRIPE_COUNT;
/// The most stripes for each data stripe, unless the body is copied. It bounds the memory of a faulty proposal.
const MAX_EXPANSION_FACTOR: usize = 1 + MIN_STRIPE_COUNT;
const MAX_SEGMENT_COUNT: usize = 4;
/// The parity is computed from this many bytes of each stripe at a time, which stay in the processor's cache.
const COLUMN_BYTES: usize = 4096;

/// A set of stripe indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StripeSet(u128);

impl StripeSet {
    pub fn below(end: usize) -> Self {
        Self((1 << end) - 1)
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..(u128::BITS - self.0.leading_zeros()) as usize).filter(move |&index| self.contains(index))
    }
}

impl FromIterator<usize> for StripeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        Self(indices.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

impl BitOr for StripeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for StripeSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for StripeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for StripeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// How a body was cut. The proposer signs it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StripeLayout {
    pub body_bytes: u32,
    pub data_count: u8,
    pub hashes: Vec<Hash>,
}

/// The stripes are authentic, but they are not the encoding of one body.
#[derive(Debug, PartialEq, Eq)]
pub struct InconsistentStripes;

fn build_codec(data_count: usize, stripe_count: usize) -> ReedSolomon {
    ReedSolomon::new(data_count, stripe_count - data_count).expect("there are 1 to 255 stripes of each kind")
}

/// Shares the memory of `body`, unless the stripe extends beyond its end and is padded with zeros.
fn cut_stripe(body: &Bytes, index: usize, stripe_bytes: usize) -> Bytes {
    let [start, end] = [index, index + 1].map(|index| body.len().min(index * stripe_bytes));
    match stripe_bytes - (end - start) {
        0 => body.slice(start..end),
        padding_bytes => [&body[start..end], &vec![0; padding_bytes]].concat().into(),
    }
}

fn compute_parity(codec: &ReedSolomon, data: &[Bytes]) -> Vec<Vec<u8>> {
    let stripe_bytes = data[0].len();
    let mut parity =
        Vec::from_iter((0..codec.parity_shard_count()).map(|_| Vec::with_capacity(stripe_bytes)));
    for start in (0..stripe_bytes).step_by(COLUMN_BYTES) {
        let end = stripe_bytes.min(start + COLUMN_BYTES);
        let inputs = Vec::from_iter(data.iter().map(|stripe| &stripe[start..end]));
        parity.iter_mut().for_each(|stripe| stripe.resize(end, 0));
        let mut outputs = Vec::from_iter(parity.iter_mut().map(|stripe| &mut stripe[start..]));
        codec.encode_sep(&inputs, &mut outputs).expect("the stripes have one size");
    }
    parity
}

fn choose_data_count(body_bytes: usize, parameters: &Parameters) -> usize {
    let is_whole = parameters.stripe_bytes >= parameters.max_block_bytes;
    if is_whole || body_bytes <= MAX_COPIED_BYTES.min(parameters.stripe_bytes) {
        return 1;
    }
    // Each message lists the hashes of all stripes, so further segments have stripes of at least three times the size.
    let stripe_count = body_bytes.div_ceil(parameters.stripe_bytes);
    let segment_count = (stripe_count / (3 * MAX_DATA_STRIPE_COUNT)).clamp(1, MAX_SEGMENT_COUNT);
    segment_count * stripe_count.clamp(MIN_STRIPE_COUNT, MAX_DATA_STRIPE_COUNT)
}

impl StripeLayout {
    /// BLAKE3 hashes the chunks of one stripe in vector lanes, which SHA-256 cannot. No client sees these hashes.
    pub fn hash_stripe(stripe: &[u8]) -> Hash {
        ByteArray(blake3::hash(stripe).into())
    }

    pub fn new(body: &[u8], data_count: usize, stripes: &[Bytes]) -> Self {
        let hashes = stripes.iter().map(|stripe| Self::hash_stripe(stripe)).collect();
        Self { body_bytes: body.len() as u32, data_count: data_count as u8, hashes }
    }

    /// A body of few stripes leaves the links idle, so it gets up to twice as much parity. Parity helps only on further
    /// relays, so there is at most one such stripe for each of the `region_size` validators of a region.
    pub fn encode(body: &Bytes, parameters: &Parameters, region_size: usize) -> (Self, Vec<Bytes>) {
        let data_count = choose_data_count(body.len(), parameters);
        let width = data_count.min(MAX_DATA_STRIPE_COUNT);
        let parity_count = (2 * width).clamp(MIN_PARITY_COUNT, MAX_STRIPE_COUNT - width);
        if data_count == 1 {
            let copy_count = if body.len() <= MAX_COPIED_BYTES { parity_count } else { MIN_STRIPE_COUNT };
            let stripes = vec![body.clone(); 1 + copy_count.min(region_size)];
            return (Self::new(body, 1, &stripes), stripes);
        }

        Self::encode_stripes(body, data_count, parity_count.min(region_size))
    }

    /// Likewise for a batch, which may fill the links. It has half as much parity as data, at most one stripe for each further relay, and few enough data stripes to give
    /// each of `relay_count` relays the same number, since each message lists the hashes of all.
    pub fn encode_batch(
        body: &Bytes,
        parameters: &Parameters,
        relay_count: Option<usize>,
    ) -> (Self, Vec<Bytes>) {
        let max_count = choose_data_count(body.len(), parameters).min(MAX_DATA_STRIPE_COUNT);
        if max_count == 1 {
            return Self::encode(body, parameters, relay_count.unwrap_or(MAX_STRIPE_COUNT));
        }
        let min_count = max_count.div_ceil(3).max(MIN_STRIPE_COUNT);
        let data_count = min_count.next_multiple_of(relay_count.unwrap_or(max_count)).min(max_count);
        let max_parity_count = relay_count.map_or(data_count, |count| (count - 1).max(1));
        Self::encode_stripes(body, data_count, data_count.div_ceil(2).min(max_parity_count))
    }

    /// Adds `parity_count` stripes to each segment.
    fn encode_stripes(body: &Bytes, data_count: usize, parity_count: usize) -> (Self, Vec<Bytes>) {
        let (width, stripe_bytes) = (data_count.min(MAX_DATA_STRIPE_COUNT), body.len().div_ceil(data_count));
        let mut stripes = Vec::from_iter((0..data_count).map(|index| cut_stripe(body, index, stripe_bytes)));
        let codec = build_codec(width, width + parity_count);
        let parity = Vec::from_iter(stripes.chunks(width).flat_map(|data| compute_parity(&codec, data)));
        stripes.extend(parity.into_iter().map(Bytes::from));
        (Self::new(body, data_count, &stripes), stripes)
    }

    /// Returns the data stripes of `body`, if they are those of this layout.
    pub fn cut_data_stripes(&self, body: &Bytes) -> Option<Vec<(u8, Bytes)>> {
        let stripes = (0..self.data_count).map(|index| {
            let stripe = cut_stripe(body, index.into(), self.get_stripe_bytes());
            self.matches_stripe(index.into(), &stripe).then_some((index, stripe))
        });
        stripes.collect()
    }

    pub fn is_well_formed(&self) -> bool {
        let segment_count = self.count_segments();
        (1..=self.hashes.len()).contains(&self.get_data_count())
            && segment_count <= MAX_SEGMENT_COUNT
            && (segment_count == 1 || self.get_data_count().is_multiple_of(MAX_DATA_STRIPE_COUNT))
            && self.hashes.len().is_multiple_of(segment_count)
            && self.hashes.len() <= segment_count * MAX_STRIPE_COUNT
            && (self.is_copied() || self.hashes.len() <= MAX_EXPANSION_FACTOR * self.get_data_count())
            && (self.data_count == 1 || self.body_bytes > 0)
    }

    /// Whether the stripes are small enough to relay. Correct proposers differ while `stripe_bytes` is being changed.
    pub fn is_relayable(&self, parameters: &Parameters) -> bool {
        self.body_bytes as usize <= MAX_COPIED_BYTES
            || 3 * self.get_data_count()
                >= choose_data_count(self.body_bytes as usize, parameters).min(MAX_DATA_STRIPE_COUNT)
    }

    pub fn get_data_count(&self) -> usize {
        self.data_count.into()
    }

    pub fn count_segments(&self) -> usize {
        self.get_data_count().div_ceil(MAX_DATA_STRIPE_COUNT)
    }

    /// The numbers of data stripes and of parity stripes in one segment.
    pub fn get_segment_shape(&self) -> (usize, usize) {
        let (data_count, segment_count) = (self.get_data_count(), self.count_segments());
        (data_count / segment_count, (self.hashes.len() - data_count) / segment_count)
    }

    /// The position of stripe `index` in its segment, which decides its relays.
    pub fn get_position(&self, index: usize) -> usize {
        let (width, parity_count) = self.get_segment_shape();
        index.checked_sub(self.get_data_count()).map_or(index % width, |offset| width + offset % parity_count)
    }

    pub fn iter_segments(&self) -> impl Iterator<Item = StripeSet> {
        let (width, parity_count) = self.get_segment_shape();
        let get_range = |start, count| StripeSet::below(start + count) - StripeSet::below(start);
        (0..self.count_segments()).map(move |segment| {
            get_range(segment * width, width)
                | get_range(self.get_data_count() + segment * parity_count, parity_count)
        })
    }

    /// The number of stripes that restore the body together with the `held` ones.
    pub fn count_needed(&self, held: StripeSet) -> usize {
        self.iter_segments()
            .map(|segment| self.get_segment_shape().0.saturating_sub((segment & held).count()))
            .sum()
    }

    pub fn get_stripe_bytes(&self) -> usize {
        (self.body_bytes as usize).div_ceil(self.get_data_count())
    }

    /// Whether the body is small, and each stripe is a copy of it.
    pub fn is_copied(&self) -> bool {
        self.data_count == 1 && self.body_bytes as usize <= MAX_COPIED_BYTES
    }

    /// The stripes below this index go to every validator, and the others only to the relays of the regions.
    pub fn get_spread_count(&self) -> usize {
        if self.is_copied() { MIN_STRIPE_COUNT.min(self.hashes.len()) } else { self.get_data_count() }
    }

    pub fn matches_stripe(&self, index: usize, stripe: &[u8]) -> bool {
        stripe.len() == self.get_stripe_bytes() && Self::hash_stripe(stripe) == self.hashes[index]
    }

    /// Appends to `body` the data stripes that follow it without a gap.
    pub fn extend_body(&self, body: &mut PartialBody, stripes: &[Option<Bytes>]) {
        let start = body.get_length().div_ceil(self.get_stripe_bytes().max(1));
        for stripe in stripes[start..self.get_data_count()].iter().map_while(Option::as_ref) {
            body.append(stripe, self.body_bytes as usize);
        }
    }

    /// Replaces the stripes without padding by slices of `body`, so that the data is held once.
    pub fn share_body(&self, body: &Bytes, stripes: &mut [Option<Bytes>]) {
        for (stripe, bytes) in stripes.iter_mut().zip(body.chunks_exact(self.get_stripe_bytes().max(1))) {
            *stripe = Some(body.slice_ref(bytes));
        }
    }

    /// Fills in the stripes that are spread, from enough authentic `stripes`.
    pub fn restore_stripes(&self, stripes: &mut [Option<Bytes>]) -> Result<(), InconsistentStripes> {
        let data_count = self.get_data_count();
        let missing: Vec<_> = (0..data_count).filter(|&index| stripes[index].is_none()).collect();
        let (width, mut data) = (self.get_segment_shape().0, Vec::new());
        for segment in self.iter_segments() {
            let held = Vec::from_iter(segment.iter().map(|index| stripes[index].clone()));
            if width == 1 || held[..width].iter().all(Option::is_some) {
                data.extend(held.into_iter().flatten().take(width));
                continue;
            }
            let mut restored =
                Vec::from_iter(held.iter().map(|stripe| stripe.as_deref().map(<[u8]>::to_vec)));
            build_codec(width, held.len())
                .reconstruct_data(&mut restored)
                .expect("enough stripes of one size are held");
            data.extend(restored.into_iter().take(width).flatten().map(Bytes::from));
        }
        if !missing.iter().all(|&index| self.matches_stripe(index, &data[index])) {
            return Err(InconsistentStripes);
        }
        stripes.iter_mut().zip(data).for_each(|(stripe, bytes)| *stripe = Some(bytes));
        for index in
            (data_count..self.get_spread_count()).filter(|&index| self.hashes[index] == self.hashes[0])
        {
            stripes[index] = stripes[0].clone();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_body(length: usize) -> Bytes {
        (0..length).map(|offset| (offset * 31 % 251) as u8).collect()
    }

    fn keep_stripes(stripes: &[Bytes], mask: u128) -> Vec<Option<Bytes>> {
        stripes
            .iter()
            .enumerate()
            .map(|(index, stripe)| (mask >> index & 1 == 1).then(|| stripe.clone()))
            .collect()
    }

    fn decode_body(
        layout: &StripeLayout,
        stripes: &mut [Option<Bytes>],
    ) -> Result<Bytes, InconsistentStripes> {
        layout.restore_stripes(stripes)?;
        let data = stripes[..layout.get_data_count()].iter().flat_map(|stripe| stripe.clone().unwrap());
        Ok(data.take(layout.body_bytes as usize).collect())
    }

    #[test]
    fn every_subset_of_data_count_stripes_restores_the_body() {
        let parameters = Parameters { stripe_bytes: 1024, ..Parameters::default() };
        for length in [0, 1, 1024, 1025, 5000, 9001] {
            let body = build_body(length);
            let (layout, stripes) = StripeLayout::encode(&body, &parameters, 4);
            assert!(layout.is_well_formed());
            for mask in
                (0..1u128 << stripes.len()).filter(|mask| mask.count_ones() == u32::from(layout.data_count))
            {
                let mut held = keep_stripes(&stripes, mask);
                assert_eq!(
                    decode_body(&layout, &mut held).as_ref(),
                    Ok(&body),
                    "{length} bytes, stripes {mask:b}"
                );
                assert!(
                    (0..layout.get_data_count()).all(|index| held[index].as_ref() == Some(&stripes[index]))
                );
            }
        }
    }

    #[test]
    fn each_segment_is_restored_from_its_own_parity() {
        let (body, parameters) =
            (build_body(150_001), Parameters { stripe_bytes: 1024, ..Parameters::default() });
        let (layout, stripes) = StripeLayout::encode(&body, &parameters, 5);
        assert!(layout.is_well_formed() && layout.count_segments() == 3);
        let held = StripeSet::from_iter((0..stripes.len()).filter(|&index| layout.get_position(index) >= 5));
        let moved = (held - StripeSet::from_iter([21])) | StripeSet::from_iter([0]);
        assert_eq!([held, moved].map(|held| layout.count_needed(held)), [0, 1]);
        assert_eq!(decode_body(&layout, &mut keep_stripes(&stripes, held.0)), Ok(body));
    }

    #[test]
    fn every_encoded_layout_is_well_formed() {
        for stripe_bytes in [128, 1024, Parameters::default().max_block_bytes] {
            for length in (0..40_000).step_by(205) {
                let parameters = Parameters { stripe_bytes, ..Parameters::default() };
                let (layout, _) = StripeLayout::encode(&build_body(length), &parameters, 1000);
                assert!(layout.is_well_formed(), "{length} bytes in stripes of {stripe_bytes}");
            }
        }
    }

    #[test]
    fn wrong_parity_never_yields_a_stripe() {
        for length in [100, 5000] {
            let body = build_body(length);
            let (layout, mut stripes) = StripeLayout::encode(&body, &Parameters::default(), 4);
            let data_count = layout.get_data_count();
            stripes[data_count] = vec![1; layout.get_stripe_bytes()].into();
            let layout = StripeLayout::new(&body, data_count, &stripes);
            let mut held = keep_stripes(&stripes, ((1 << data_count) - 1) << 1);
            assert_eq!((decode_body(&layout, &mut held), &held[0]), (Err(InconsistentStripes), &None));
        }
    }
}
