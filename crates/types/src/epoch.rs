//! The validator set of an epoch, and the evidence with which one epoch installs the next.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Block, Epoch, FinalBlock, Finality, FullCertificate, Genesis, Hash, Header, Height,
    Parameters, PublicKey, TransportKey, ValidatorIndex, compute_metadata_hash, get_fault_bound,
    get_threshold,
};

/// The version of the peer protocol in epoch 0.
pub const FIRST_PROTOCOL_VERSION: u32 = 5;

/// The public key to which a ceremony encrypts a validator's share.
pub type EncryptionKey = PublicKey;

/// Identifies a node in every epoch, whatever its index is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeerId(pub TransportKey);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One validator of an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Member {
    /// The operator's name. It may be empty.
    pub name: String,
    pub region: String,
    /// `host:port` of the peer listener.
    pub address: String,
    /// The host by which shards, cells and roles are arranged.
    pub host: String,
    pub vote_key: PublicKey,
    pub transport_key: TransportKey,
    /// A validator of the genesis has none until a roster lists one. Dealers then encrypt to its vote key.
    pub encryption_key: Option<EncryptionKey>,
    /// The public key of each of the `share_width` points of the validator's share.
    pub share_keys: Vec<PublicKey>,
}

impl Member {
    pub fn get_peer_id(&self) -> PeerId {
        PeerId(self.transport_key)
    }
}

/// The validators of one epoch, and the settings on which they agree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EpochInfo {
    /// It is encoded first, because a later version may encode the other fields differently.
    pub protocol_version: u32,
    pub epoch: Epoch,
    pub share_width: usize,
    pub group_key: PublicKey,
    pub parameters: Parameters,
    /// The number of recent blocks that every validator keeps. If absent, validators keep all blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retain_blocks: Option<u64>,
    /// By validator index.
    pub members: Vec<Member>,
}

fn compute_epoch_hash<'a>(
    epoch: Epoch,
    group_key: &PublicKey,
    vote_keys: impl Iterator<Item = &'a PublicKey>,
    validator_data_hash: &Hash,
) -> Hash {
    let vote_keys_hash = Hash::compute(&Vec::from_iter(vote_keys.map(|key| key.0.as_slice())));
    Hash::compute(&[
        b"tiercert/v1/epoch",
        &epoch.0.to_be_bytes(),
        &group_key.0,
        &vote_keys_hash.0,
        &validator_data_hash.0,
    ])
}

impl EpochInfo {
    pub fn get_threshold(&self) -> usize {
        get_threshold(self.members.len())
    }

    pub fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.members.len())
    }

    pub fn find_index(&self, peer: PeerId) -> Option<ValidatorIndex> {
        self.members.iter().position(|member| member.get_peer_id() == peer).map(ValidatorIndex::from_usize)
    }

    /// The digest of the Borsh encoding. A client takes it as opaque.
    pub fn compute_data_hash(&self) -> Hash {
        Hash::compute(&[&borsh::to_vec(self).expect("encoding into a vector cannot fail")])
    }

    /// Returns the `next_epoch_hash` of the last block of the previous epoch.
    pub fn compute_hash(&self) -> Hash {
        let vote_keys = self.members.iter().map(|member| &member.vote_key);
        compute_epoch_hash(self.epoch, &self.group_key, vote_keys, &self.compute_data_hash())
    }
}

impl From<&Genesis> for EpochInfo {
    /// A transport key that `genesis` omits is all zeros.
    fn from(genesis: &Genesis) -> Self {
        let members = genesis.validators.iter().map(|validator| Member {
            name: String::new(),
            region: validator.region.clone(),
            address: validator.address.clone(),
            host: validator.get_initial_host().into(),
            vote_key: validator.vote_key,
            transport_key: validator.transport_key.unwrap_or_default(),
            encryption_key: None,
            share_keys: validator.share_keys.clone(),
        });
        Self {
            protocol_version: FIRST_PROTOCOL_VERSION,
            epoch: Epoch::ZERO,
            share_width: genesis.share_width,
            group_key: genesis.group_key,
            parameters: genesis.parameters.clone(),
            retain_blocks: genesis.retain_blocks,
            members: members.collect(),
        }
    }
}

/// Links the last block of an epoch to `next_epoch_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum HandoverEvidence {
    /// The other inputs of the block's `metadata_hash`. A forced last block has them too.
    Regular { protocol_hash: Hash, execution_hashes: Vec<Hash> },
}

impl HandoverEvidence {
    pub fn for_last_block(block: &Block) -> Self {
        Self::Regular {
            protocol_hash: Hash::compute(&[&block.metadata]),
            execution_hashes: block.commitments.compute_execution_hashes(),
        }
    }
}

/// What a client needs to follow one handover, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EpochProof {
    pub epoch: Epoch,
    pub group_key: PublicKey,
    /// By validator index.
    pub vote_keys: Vec<PublicKey>,
    pub validator_data_hash: Hash,
    /// That of the last block of the previous epoch.
    pub finality: Finality,
    pub handover: HandoverEvidence,
}

impl EpochProof {
    pub fn compute_epoch_hash(&self) -> Hash {
        compute_epoch_hash(self.epoch, &self.group_key, self.vote_keys.iter(), &self.validator_data_hash)
    }

    /// Whether the header of `finality` commits to this epoch.
    pub fn is_committed_by_header(&self) -> bool {
        let HandoverEvidence::Regular { protocol_hash, execution_hashes } = &self.handover;
        compute_metadata_hash(protocol_hash, &self.compute_epoch_hash(), execution_hashes)
            == self.finality.header.metadata_hash
    }
}

/// What a node stores of each epoch after the first. [`EpochStart::to_proof`] authenticates all of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochStart {
    pub info: Arc<EpochInfo>,
    /// The last block of the previous epoch, with both certificates.
    pub last_header: Header,
    pub preliminary: Aggregate,
    pub full: FullCertificate,
    pub handover: HandoverEvidence,
}

impl EpochStart {
    /// `last` must commit to `info`.
    pub fn new(info: Arc<EpochInfo>, last: &FinalBlock) -> Self {
        Self {
            info,
            last_header: last.block.header.clone(),
            preliminary: last.preliminary.clone(),
            full: last.full.clone(),
            handover: HandoverEvidence::for_last_block(&last.block),
        }
    }

    pub fn get_first_height(&self) -> Height {
        self.last_header.get_height().saturating_add(1)
    }

    pub fn to_proof(&self) -> EpochProof {
        EpochProof {
            epoch: self.info.epoch,
            group_key: self.info.group_key,
            vote_keys: self.info.members.iter().map(|member| member.vote_key).collect(),
            validator_data_hash: self.info.compute_data_hash(),
            finality: Finality {
                header: self.last_header.clone(),
                block_hash: self.last_header.compute_hash(),
                preliminary: self.preliminary.clone(),
                full: Some(self.full.clone()),
                saved: None,
            },
            handover: self.handover.clone(),
        }
    }
}
