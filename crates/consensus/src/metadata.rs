//! The content of a block's metadata, and its five encodings.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::{Bitmap, Commitments, Hash};

/// The length of the cursor, with which the two unversioned forms start.
const CURSOR_BYTES: usize = 12;
const REDRAWS_BYTES: usize = 16;

/// Version 5 has a prefix of its own, and versions 3 and 4 start with their number. The others are known by their length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MetadataVersion {
    /// A cursor, the report, the parent's report and a list of proposers.
    V1 = 1,
    /// As version 1, followed by the redraws of roles.
    V2 = 2,
    /// As version 4, without `nonce_root`.
    V3 = 3,
    V4 = 4,
    /// As version 4, after the [`Commitments`].
    V5 = 5,
}

impl MetadataVersion {
    /// `bitmap_bytes` is the length of a [`Bitmap`] over all validators.
    pub(crate) fn detect(bytes: &[u8], bitmap_bytes: usize) -> Option<Self> {
        if Commitments::split_metadata(bytes).is_some() {
            return Some(Self::V5);
        }
        match bytes.len().checked_sub(CURSOR_BYTES + 3 * (size_of::<u32>() + bitmap_bytes)) {
            Some(0) => Some(Self::V1),
            Some(REDRAWS_BYTES) => Some(Self::V2),
            _ => [Self::V3, Self::V4].into_iter().find(|&version| bytes.first() == Some(&(version as u8))),
        }
    }
}

/// It repeats what the schedule needs of the block's ancestors, because a validator restarts from one final block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    /// At least t validators that voted promptly in the last views.
    pub report: Bitmap,
    pub parent_report: Bitmap,
    pub grandparent_report: Bitmap,
    /// The candidates for proposer that were passed over up to this block, less one for each block.
    pub pass_count: u8,
    pub parent_pass_count: u8,
    /// The Merkle root of the nonces that had reached the proposer. Any value is valid.
    pub nonce_root: Hash,
}

impl Metadata {
    /// That of the root of any epoch, in which all validators are active.
    pub fn for_genesis(validator_count: usize) -> Self {
        Self::from_reports(Bitmap::full(validator_count), Bitmap::full(validator_count))
    }

    fn from_reports(report: Bitmap, parent_report: Bitmap) -> Self {
        let grandparent_report = parent_report.clone();
        let (pass_count, parent_pass_count, nonce_root) = Default::default();
        Self { report, parent_report, grandparent_report, pass_count, parent_pass_count, nonce_root }
    }

    /// Accepts every version. Returns `None` unless each report lists at least `threshold` validators.
    pub fn decode(bytes: &[u8], validator_count: usize, threshold: usize) -> Option<Self> {
        let metadata = match MetadataVersion::detect(bytes, validator_count.div_ceil(8))? {
            MetadataVersion::V1 | MetadataVersion::V2 => {
                let (report, parent_report) =
                    BorshDeserialize::deserialize(&mut &bytes[CURSOR_BYTES..]).ok()?;
                Self::from_reports(report, parent_report)
            }
            MetadataVersion::V3 => borsh::from_slice(&[&bytes[1..], &Hash::default().0].concat()).ok()?,
            MetadataVersion::V4 => borsh::from_slice(&bytes[1..]).ok()?,
            MetadataVersion::V5 => borsh::from_slice(Commitments::split_metadata(bytes)?.1).ok()?,
        };
        [&metadata.report, &metadata.parent_report, &metadata.grandparent_report]
            .iter()
            .all(|report| report.is_valid_for(validator_count) && report.count() >= threshold)
            .then_some(metadata)
    }

    pub fn encode(&self, commitments: &Commitments) -> Bytes {
        commitments.encode_metadata(self)
    }

    /// The validators from which proposers and roles are drawn. One block alone cannot remove a validator.
    pub fn get_active(&self) -> Bitmap {
        let mut active = self.report.clone();
        active.union_with(&self.parent_report);
        active
    }
}
