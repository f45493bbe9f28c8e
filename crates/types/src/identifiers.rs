//! Distinct types for epochs, views, heights and validator indices, each encoded as its bare integer.

use std::{
    fmt,
    num::ParseIntError,
    ops::{Add, AddAssign, Index, IndexMut, Sub},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Defines a newtype over an integer. The `counter` form wraps `u64` and adds arithmetic with `u64` offsets.
macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    };
    ($(#[$attribute:meta])* counter $name:ident) => {
        define_identifier!($(#[$attribute])* $name(u64));

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);

            pub const fn saturating_add(self, offset: u64) -> Self {
                Self(self.0.saturating_add(offset))
            }

            pub const fn saturating_sub(self, offset: u64) -> Self {
                Self(self.0.saturating_sub(offset))
            }

            /// Returns `self - lower`, or 0 if `lower` is above `self`.
            pub const fn distance_from(self, lower: Self) -> u64 {
                self.0.saturating_sub(lower.0)
            }

            /// Iterates from `self` to `last`, inclusive.
            pub fn iter_through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..=last.0).map(Self)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, offset: u64) -> Self {
                Self(self.0 + offset)
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            fn sub(self, offset: u64) -> Self {
                Self(self.0 - offset)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, offset: u64) {
                self.0 += offset;
            }
        }
    };
}

define_identifier! {
    /// The sequence number of a validator set.
    counter Epoch
}

define_identifier! {
    /// A consensus view. The first view is 1, and view 0 stands for the genesis.
    counter View
}

define_identifier! {
    /// The position of a block in the chain. The first block has height 1.
    counter Height
}

define_identifier! {
    /// The index of a validator in the set of one epoch.
    ValidatorIndex(u32)
}

/// A scheduled block time: slot `s` is at `genesis_time_ms + s * block_interval_ms`.
pub type Slot = u64;

impl ValidatorIndex {
    pub const fn as_usize(self) -> usize {
        self.0 as usize
    }

    /// Panics if `index` exceeds `u32::MAX`.
    pub fn from_usize(index: usize) -> Self {
        Self(u32::try_from(index).expect("a validator index must fit in u32"))
    }

    /// Iterates over the indices below `validator_count` in ascending order.
    pub fn iter_all(
        validator_count: usize,
    ) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
        (0..validator_count).map(Self::from_usize)
    }
}

impl<T> Index<ValidatorIndex> for [T] {
    type Output = T;

    fn index(&self, index: ValidatorIndex) -> &T {
        &self[index.as_usize()]
    }
}

impl<T> IndexMut<ValidatorIndex> for [T] {
    fn index_mut(&mut self, index: ValidatorIndex) -> &mut T {
        &mut self[index.as_usize()]
    }
}

impl<T> Index<ValidatorIndex> for Vec<T> {
    type Output = T;

    fn index(&self, index: ValidatorIndex) -> &T {
        &self[index.as_usize()]
    }
}

impl<T> IndexMut<ValidatorIndex> for Vec<T> {
    fn index_mut(&mut self, index: ValidatorIndex) -> &mut T {
        &mut self[index.as_usize()]
    }
}
