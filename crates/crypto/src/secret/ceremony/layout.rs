//! The order of the evaluations in a dealing.

use std::ops::Range;

use tiercert_types::{ValidatorIndex, get_threshold};

/// A commitment is uncompressed, because a decompression would cost 30 times its addition to the sum.
pub(super) const COMMITMENT_BYTES: usize = 192;
/// A commitment and a ciphertext.
pub const EVALUATION_BYTES: usize = COMMITMENT_BYTES + 32;

/// One evaluation of a dealing, as published.
#[derive(Clone, Debug)]
pub struct Evaluation {
    /// The position in the [`Layout`].
    pub index: usize,
    pub bytes: [u8; EVALUATION_BYTES],
}

/// The dimensions of one polynomial and its shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    pub validator_count: usize,
    pub share_width: usize,
}

impl Sharing {
    pub(super) fn count_evaluations(self) -> usize {
        self.validator_count * self.share_width
    }

    pub(super) fn count_coefficients(self) -> usize {
        get_threshold(self.validator_count) * self.share_width
    }

    fn get_range(self, offset: usize, validator: ValidatorIndex) -> Range<usize> {
        let start = offset + validator.as_usize() * self.share_width;
        start..start + self.share_width
    }
}

/// A dealing lists the values of A at 1, 2, ..., and then those of B.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// `None` for a new group key, which needs no A.
    pub old: Option<Sharing>,
    pub new: Sharing,
}

impl Layout {
    pub fn count_evaluations(&self) -> usize {
        self.count_old_evaluations() + self.new.count_evaluations()
    }

    /// Returns the indices of the evaluations for a validator with the given index in each set.
    pub fn list_indices(&self, old: Option<ValidatorIndex>, new: Option<ValidatorIndex>) -> Vec<usize> {
        let old_range = self.old.zip(old).map(|(sharing, index)| sharing.get_range(0, index));
        let new_range = new.map(|index| self.new.get_range(self.count_old_evaluations(), index));
        old_range.into_iter().chain(new_range).flatten().collect()
    }

    pub(super) fn count_old_evaluations(&self) -> usize {
        self.old.map_or(0, Sharing::count_evaluations)
    }

    pub(super) fn iter_sharings(&self) -> impl Iterator<Item = Sharing> {
        self.old.into_iter().chain([self.new])
    }
}
