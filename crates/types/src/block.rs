//! Block headers and bodies.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Hash, Height, MAX_PAYLOAD_BYTES, Slot, Transaction, ValidatorIndex, View, compute_transaction_id,
    merkle,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Header {
    pub epoch: u64,
    pub height: u64,
    pub view: u64,
    pub slot: Slot,
    pub proposer: u32,
    pub transaction_count: u32,
    pub parent_hash: Hash,
    pub transactions_root: Hash,
    pub metadata_hash: Hash,
}

impl Header {
    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch)
    }

    pub fn get_height(&self) -> Height {
        Height(self.height)
    }

    pub fn get_view(&self) -> View {
        View(self.view)
    }

    pub fn get_proposer(&self) -> ValidatorIndex {
        ValidatorIndex(self.proposer)
    }

    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&[
            b"tiercert/v1/block",
            &self.epoch.to_be_bytes(),
            &self.height.to_be_bytes(),
            &self.view.to_be_bytes(),
            &self.slot.to_be_bytes(),
            &self.proposer.to_be_bytes(),
            &self.transaction_count.to_be_bytes(),
            &self.parent_hash.0,
            &self.transactions_root.0,
            &self.metadata_hash.0,
        ])
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("the block body has a truncated or oversized transaction at index {0}")]
    MalformedBody(usize),
    #[error("the block body does not match transaction_count and transactions_root")]
    BodyMismatch,
    #[error("the block metadata does not match metadata_hash")]
    MetadataMismatch,
}

/// A block whose metadata and body match its header. Every constructor, decoding included, ensures that.
#[derive(Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Block {
    pub header: Header,
    pub hash: Hash,
    /// Protocol data that `metadata_hash` commits to.
    pub metadata: Bytes,
    /// The encoded transactions.
    pub body: Bytes,
    pub transaction_ids: Vec<Hash>,
}

/// Splits the first transaction off `body`, as `(payload, expires_at_ms)`.
fn take_entry<'a>(body: &mut &'a [u8]) -> Option<(&'a [u8], u64)> {
    let expires_at_ms = body.try_get_u64().ok()?;
    let length = body.try_get_u32().ok().filter(|&length| length as usize <= MAX_PAYLOAD_BYTES)?;
    Some((body.split_off(..length as usize)?, expires_at_ms))
}

impl Block {
    /// Builds a block, setting `transaction_count`, `transactions_root` and `metadata_hash` in `header`.
    pub fn seal<'a>(
        mut header: Header,
        metadata: Bytes,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Self {
        let (mut body, mut transaction_ids) = (Vec::new(), Vec::new());
        for transaction in transactions {
            body.put_u64(transaction.expires_at_ms);
            body.put_u32(transaction.payload.len() as u32);
            body.put_slice(&transaction.payload);
            transaction_ids.push(transaction.compute_id());
        }
        header.transaction_count = transaction_ids.len() as u32;
        header.transactions_root = merkle::compute_root(&transaction_ids);
        header.metadata_hash = Hash::compute(&[&metadata]);
        Self { hash: header.compute_hash(), header, metadata, body: body.into(), transaction_ids }
    }

    /// Checks `metadata` and `body` against `header`.
    pub fn from_parts(header: Header, metadata: Bytes, body: Bytes) -> Result<Self, BlockError> {
        if Hash::compute(&[&metadata]) != header.metadata_hash {
            return Err(BlockError::MetadataMismatch);
        }
        let (mut remaining, mut transaction_ids) = (&body[..], Vec::new());
        while !remaining.is_empty() {
            let (payload, expires_at_ms) =
                take_entry(&mut remaining).ok_or(BlockError::MalformedBody(transaction_ids.len()))?;
            transaction_ids.push(compute_transaction_id(payload, expires_at_ms));
        }
        if transaction_ids.len() != header.transaction_count as usize
            || merkle::compute_root(&transaction_ids) != header.transactions_root
        {
            return Err(BlockError::BodyMismatch);
        }
        Ok(Self { hash: header.compute_hash(), header, metadata, body, transaction_ids })
    }

    /// Iterates over `(payload, expires_at_ms)` without copying.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut remaining = &self.body[..];
        std::iter::from_fn(move || take_entry(&mut remaining))
    }

    /// Iterates over `(id, expires_at_ms)`.
    pub fn iter_expiries(&self) -> impl Iterator<Item = (&Hash, u64)> {
        self.transaction_ids.iter().zip(self.iter_entries().map(|(_, expires_at_ms)| expires_at_ms))
    }

    pub fn get_transactions(&self) -> Vec<Transaction> {
        self.iter_entries()
            .map(|(payload, expires_at_ms)| Transaction {
                payload: self.body.slice_ref(payload),
                expires_at_ms,
            })
            .collect()
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.header, &self.metadata[..], &self.body[..]), writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, metadata, body) = <(Header, Vec<u8>, Vec<u8>)>::deserialize_reader(reader)?;
        Self::from_parts(header, metadata.into(), body.into())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl std::fmt::Debug for Block {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Block({:?}, height {}, view {})", self.hash, self.header.height, self.header.view)
    }
}
