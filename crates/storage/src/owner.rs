//! Identifies the node that a data directory or a floor file belongs to, in a way that no epoch changes.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{ByteArray, Genesis, PublicKey, ValidatorIndex};

/// These tags replace the validator index of format version 1, which never reaches them.
const FOLLOWER_TAG: u32 = u32::MAX;
const JOINER_TAG: u32 = u32::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The validator with this index in the genesis, whatever its index in a later epoch is.
    GenesisValidator(ValidatorIndex),
    /// A node whose vote key begins with these bytes, and is not in the genesis.
    Joiner(ByteArray<16>),
    /// A node without keys. Any other owner can take over its directory, with a lost vote log.
    Follower,
}

impl Owner {
    pub fn from_vote_key(genesis: &Genesis, vote_key: &PublicKey) -> Self {
        match genesis.validators.iter().position(|validator| validator.vote_key == *vote_key) {
            Some(index) => Self::GenesisValidator(ValidatorIndex::from_usize(index)),
            None => Self::Joiner(ByteArray(*vote_key.0.first_chunk().expect("a key exceeds its prefix"))),
        }
    }
}

impl From<ValidatorIndex> for Owner {
    fn from(genesis_index: ValidatorIndex) -> Self {
        Self::GenesisValidator(genesis_index)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::GenesisValidator(index) => write!(formatter, "validator {index} of the genesis"),
            Self::Joiner(prefix) => write!(formatter, "the validator whose vote key begins with {prefix}"),
            Self::Follower => write!(formatter, "a follower without keys"),
        }
    }
}

impl BorshSerialize for Owner {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::GenesisValidator(index) => index.0.serialize(writer),
            Self::Joiner(prefix) => (JOINER_TAG, prefix).serialize(writer),
            Self::Follower => FOLLOWER_TAG.serialize(writer),
        }
    }
}

impl BorshDeserialize for Owner {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u32::deserialize_reader(reader)? {
            FOLLOWER_TAG => Self::Follower,
            JOINER_TAG => Self::Joiner(ByteArray::deserialize_reader(reader)?),
            index => Self::GenesisValidator(ValidatorIndex(index)),
        })
    }
}
