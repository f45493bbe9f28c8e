//! Sets of validators.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ValidatorIndex;

/// A validator index as [`Bitmap`] accepts it: a [`ValidatorIndex`], or the `u32` of the client interface.
pub trait BitmapIndex {
    fn to_bit_index(self) -> usize;
}

impl BitmapIndex for u32 {
    fn to_bit_index(self) -> usize {
        self as usize
    }
}

impl BitmapIndex for ValidatorIndex {
    fn to_bit_index(self) -> usize {
        self.as_usize()
    }
}

/// Validator `i` is bit `i % 8` (least significant first) of byte `i / 8`.
///
/// A decoded bitmap has any length: call [`Bitmap::is_valid_for`] before trusting it.
#[derive(
    Clone,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Bitmap(#[serde(with = "const_hex::serde::no_prefix")] Vec<u8>);

impl Bitmap {
    /// Returns the empty set over `validator_count` validators.
    pub fn new(validator_count: usize) -> Self {
        Self(vec![0; validator_count.div_ceil(8)])
    }

    /// Returns the set of all `validator_count` validators.
    pub fn full(validator_count: usize) -> Self {
        Self::from_indices(validator_count, ValidatorIndex::iter_all(validator_count))
    }

    pub fn from_indices(validator_count: usize, indices: impl IntoIterator<Item = impl BitmapIndex>) -> Self {
        let mut bitmap = Self::new(validator_count);
        indices.into_iter().for_each(|index| bitmap.insert(index));
        bitmap
    }

    /// Whether the length is exactly `ceil(validator_count / 8)` bytes and no padding bit is set.
    pub fn is_valid_for(&self, validator_count: usize) -> bool {
        self.0.len() == validator_count.div_ceil(8)
            && (validator_count..self.0.len() * 8).all(|index| !self.contains(index as u32))
    }

    pub fn contains(&self, index: impl BitmapIndex) -> bool {
        let index = index.to_bit_index();
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Panics if `index` is out of range.
    pub fn insert(&mut self, index: impl BitmapIndex) {
        let index = index.to_bit_index();
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// Panics if `index` is out of range.
    pub fn remove(&mut self, index: impl BitmapIndex) {
        let index = index.to_bit_index();
        self.0[index / 8] &= !(1 << (index % 8));
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    /// Iterates over the members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.0.iter().enumerate().filter(|(_, byte)| **byte != 0).flat_map(|(offset, &byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| offset as u32 * 8 + bit)
        })
    }

    /// As [`Bitmap::iter`], with typed indices.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.iter().map(ValidatorIndex)
    }

    pub fn union_with(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other)| *byte |= other);
    }

    pub fn intersect_with(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other)| *byte &= other);
    }

    pub fn subtract(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other)| *byte &= !other);
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(byte, other)| byte & other == 0)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(byte, other)| byte & !other == 0)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Bitmap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
