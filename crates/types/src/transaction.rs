//! Transactions: opaque bytes with an expiry time.

use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Hash;

pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;
/// How far `expires_at_ms` may be ahead of the entry validator's clock.
pub const MAX_SUBMISSION_EXPIRY_MS: u64 = 120_000;
/// How far `expires_at_ms` may be ahead of the slot time of the block that holds the transaction.
pub const MAX_BLOCK_EXPIRY_MS: u64 = 125_000;
/// Each transaction in a body is `expires_at_ms:u64 | payload_length:u32 | payload`.
pub const ENTRY_HEADER_BYTES: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Transaction {
    #[serde(serialize_with = "const_hex::serde::no_prefix::serialize", deserialize_with = "decode_payload")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^(0x)?([0-9a-fA-F]{2})*$"))]
    pub payload: Bytes,
    pub expires_at_ms: u64,
}

/// Identifies the sender of a submission, among which a validator's share of the blocks is divided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u64);

impl From<IpAddr> for ClientId {
    /// An IPv6 host controls a whole /64. No routed prefix starts with 32 zero bits, so none equals an IPv4 address.
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        })
    }
}

impl From<ClientId> for IpAddr {
    /// Returns an address that converts back to `client`.
    fn from(client: ClientId) -> Self {
        match u32::try_from(client.0) {
            Ok(bits) => Self::V4(bits.into()),
            Err(_) => Self::V6((u128::from(client.0) << 64).into()),
        }
    }
}

fn decode_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    const_hex::deserialize::<D, Vec<u8>>(deserializer).map(Bytes::from)
}

/// Returns the message whose digest is the id. `expiry` is `expires_at_ms` in big-endian form.
pub(crate) fn encode_id_message<'a>(payload: &'a [u8], expiry: &'a [u8; 8]) -> [&'a [u8]; 3] {
    [b"tiercert/v1/transaction", expiry, payload]
}

pub fn compute_transaction_id(payload: &[u8], expires_at_ms: u64) -> Hash {
    Hash::compute(&encode_id_message(payload, &expires_at_ms.to_be_bytes()))
}

impl Transaction {
    pub fn compute_id(&self) -> Hash {
        compute_transaction_id(&self.payload, self.expires_at_ms)
    }

    /// As [`Transaction::compute_id`] for each, but with vector instructions where the processor has them.
    pub fn compute_ids<'a>(transactions: impl Iterator<Item = &'a Self>) -> Vec<Hash> {
        let entries =
            Vec::from_iter(transactions.map(|entry| (&entry.payload, entry.expires_at_ms.to_be_bytes())));
        Hash::compute_all(entries.iter().map(|(payload, expiry)| encode_id_message(payload, expiry)))
    }

    /// The number of bytes that the transaction occupies in a block body.
    pub fn get_encoded_size(&self) -> usize {
        ENTRY_HEADER_BYTES + self.payload.len()
    }
}
