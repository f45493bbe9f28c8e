//! What validators sign, and the certificates that their signatures form.

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Bitmap, Block, Epoch, Hash, Header, Height, Signature, View};

/// The subject of a vote. Each kind has its own domain tag, so no signature serves as another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Prepare {
        view: View,
        block_hash: Hash,
    },
    Skip {
        view: View,
    },
    Commit {
        height: Height,
        block_hash: Hash,
    },
    Store {
        height: Height,
    },
    /// Replaces the commit vote for the closing block of `view`. It names the last block from which that one descends.
    Close {
        view: View,
        height: Height,
        block_hash: Hash,
    },
}

impl Statement {
    /// Returns the bytes that the validators of `epoch` sign.
    pub fn encode(&self, chain_id: &Hash, epoch: Epoch) -> Vec<u8> {
        let (tag, numbers, block_hash): (&[u8], &[u64], &[u8]) = match self {
            Self::Prepare { view, block_hash } => (b"tiercert/v1/prepare", &[view.0], &block_hash.0),
            Self::Skip { view } => (b"tiercert/v1/skip", &[view.0], &[]),
            Self::Commit { height, block_hash } => (b"tiercert/v1/commit", &[height.0], &block_hash.0),
            Self::Store { height } => (b"tiercert/v1/store", &[height.0], &[]),
            Self::Close { view, height, block_hash } => {
                (b"tiercert/v1/close", &[view.0, height.0], &block_hash.0)
            }
        };
        let mut bytes = [tag, &chain_id.0, &epoch.0.to_be_bytes()].concat();
        bytes.extend(numbers.iter().flat_map(|number| number.to_be_bytes()));
        bytes.extend(block_hash);
        bytes
    }

    /// The view of a prepare or skip statement.
    pub fn get_view(&self) -> Option<View> {
        match self {
            Self::Prepare { view, .. } | Self::Skip { view } => Some(*view),
            Self::Commit { .. } | Self::Store { .. } | Self::Close { .. } => None,
        }
    }
}

/// The sum of the vote-key signatures of `signers` on one statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Aggregate {
    pub signers: Bitmap,
    pub signature: Signature,
}

/// An aggregate with its statement. With a quorum of prepare or skip votes it is called a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    pub aggregate: Aggregate,
}

/// The group key's signature on a commit statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FullCertificate {
    /// The validators whose shares were merged. The signature proves their number, not their identity.
    pub contributors: Bitmap,
    pub signature: Signature,
}

/// At least f+1 store votes of the validators of `epoch`. It covers every block up to `height`, of any epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedCertificate {
    pub epoch: Epoch,
    pub height: u64,
    pub signers: Bitmap,
    pub signature: Signature,
}

impl SavedCertificate {
    pub fn get_height(&self) -> Height {
        Height(self.height)
    }
}

/// A block with both of its certificates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    pub block: Arc<Block>,
    pub preliminary: Aggregate,
    pub full: FullCertificate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Preliminary,
    #[default]
    Full,
    Saved,
}

impl Level {
    pub const ALL: [Self; 3] = [Self::Preliminary, Self::Full, Self::Saved];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Preliminary => "preliminary",
            Self::Full => "full",
            Self::Saved => "saved",
        }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Level {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let level = Self::ALL.into_iter().find(|level| level.as_str() == text);
        level.ok_or_else(|| format!("level must be preliminary, full or saved, not {text:?}"))
    }
}

/// The finality object of the HTTP API, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(from = "FinalityJson", into = "FinalityJson")]
pub struct Finality {
    pub header: Header,
    pub block_hash: Hash,
    pub preliminary: Aggregate,
    pub full: Option<FullCertificate>,
    #[cfg_attr(feature = "openapi", schema(value_type = Option<SavedJson>))]
    pub saved: Option<SavedCertificate>,
}

impl Finality {
    /// Returns the latest epoch whose keys a verifier of this object needs.
    pub fn get_latest_epoch(&self) -> Epoch {
        self.saved.iter().map(|saved| saved.epoch).fold(self.header.get_epoch(), Epoch::max)
    }
}

/// At least f+1 store votes. It covers every block up to `height`.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(as = SavedCertificate))]
struct SavedJson {
    /// The epoch of the signers, if it differs from the header's.
    #[serde(skip_serializing_if = "Option::is_none")]
    epoch: Option<u64>,
    height: u64,
    signers: Bitmap,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Finality")]
struct FinalityJson {
    header: Header,
    block_hash: Hash,
    preliminary: Aggregate,
    #[serde(skip_serializing_if = "Option::is_none")]
    full: Option<FullCertificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    saved: Option<SavedJson>,
}

impl From<FinalityJson> for Finality {
    fn from(FinalityJson { header, block_hash, preliminary, full, saved }: FinalityJson) -> Self {
        let saved = saved.map(|SavedJson { epoch, height, signers, signature }| SavedCertificate {
            epoch: Epoch(epoch.unwrap_or(header.epoch)),
            height,
            signers,
            signature,
        });
        Self { header, block_hash, preliminary, full, saved }
    }
}

impl From<Finality> for FinalityJson {
    fn from(Finality { header, block_hash, preliminary, full, saved }: Finality) -> Self {
        let saved = saved.map(|SavedCertificate { epoch, height, signers, signature }| SavedJson {
            epoch: Some(epoch.0).filter(|&epoch| epoch != header.epoch),
            height,
            signers,
            signature,
        });
        Self { header, block_hash, preliminary, full, saved }
    }
}

/// A transaction's RFC 6962 audit path in a final block, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TransactionProof {
    pub id: Hash,
    pub index: u32,
    pub path: Vec<Hash>,
    pub finality: Finality,
}
