//! The encoding of a block's metadata, independent of the protocol's own type.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::Bitmap;

/// The highest age, in views or heights, of the votes that may make a validator active.
pub const MAX_EVIDENCE_AGE: u64 = 8;
/// Roles that a block draws anew begin this many views after it.
pub const REDRAW_LEAD_VIEWS: u64 = 5;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub position: u64,
    pub debt: u32,
    pub report: Bitmap,
    pub parent_report: Bitmap,
    pub proposers: Bitmap,
    pub redraw_count: u64,
    pub redraw_view: u64,
}

impl Metadata {
    pub fn for_genesis(validator_count: usize) -> Self {
        let all = Bitmap::full(validator_count);
        Self {
            position: 0,
            debt: 0,
            report: all.clone(),
            parent_report: all.clone(),
            proposers: all,
            redraw_count: 0,
            redraw_view: 0,
        }
    }

    /// The first release wrote no redraw fields. They are then 0.
    pub fn decode(bytes: &[u8]) -> Self {
        Self::deserialize(&mut &[bytes, &[0; 16]].concat()[..]).expect("the protocol accepted the metadata")
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self).expect("encoding into a vector cannot fail").into()
    }
}
