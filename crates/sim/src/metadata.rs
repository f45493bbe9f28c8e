//! The encoding of a block's metadata, independent of the protocol's own type.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::{Bitmap, Commitments, Hash};

/// The highest age, in views or heights, of the votes that may make a validator active.
pub const MAX_EVIDENCE_AGE: u64 = 8;
const VERSION_PREFIX: [u8; 8] = [5, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub commitments: Commitments,
    pub report: Bitmap,
    pub parent_report: Bitmap,
    pub grandparent_report: Bitmap,
    pub pass_count: u8,
    pub parent_pass_count: u8,
    pub nonce_root: Hash,
}

impl Metadata {
    pub fn for_genesis(validator_count: usize) -> Self {
        Self::from_reports(Bitmap::full(validator_count), Bitmap::full(validator_count))
    }

    fn from_reports(report: Bitmap, parent_report: Bitmap) -> Self {
        let (grandparent_report, (pass_count, parent_pass_count, nonce_root)) =
            (parent_report.clone(), Default::default());
        Self {
            commitments: Commitments::default(),
            report,
            parent_report,
            grandparent_report,
            pass_count,
            parent_pass_count,
            nonce_root,
        }
    }

    /// The unversioned forms start with a cursor of 12 bytes, and version 3 lacks `nonce_root`.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let no_commitments =
            borsh::to_vec(&Commitments::default()).expect("encoding into a vector cannot fail");
        let fields = bytes
            .strip_prefix(&VERSION_PREFIX)
            .map_or_else(|| [&no_commitments, &bytes[1..]].concat(), Vec::from);
        let decode_version_3 = |_| borsh::from_slice(&[&fields[..], &Hash::default().0].concat());
        borsh::from_slice(&fields).or_else(decode_version_3).unwrap_or_else(|_| {
            let (_, report, parent_report): ([u8; 12], _, _) =
                BorshDeserialize::deserialize(&mut bytes).expect("the protocol accepted the metadata");
            Self::from_reports(report, parent_report)
        })
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(&(VERSION_PREFIX, self)).expect("encoding into a vector cannot fail").into()
    }
}
