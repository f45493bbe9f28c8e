//! The payload of a batch: the gas of its transactions, unless none has any, and then the transactions.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tiercert_types::{Block, Hash, Transaction};

use crate::message::LaneEntry;

pub fn encode_payload(entries: Vec<LaneEntry>) -> Bytes {
    let has_gas = entries.iter().any(|entry| entry.gas > 0);
    let gas_amounts = Vec::from_iter(entries.iter().filter(|_| has_gas).map(|entry| entry.gas));
    let transactions = Vec::from_iter(entries.into_iter().map(|entry| entry.transaction));
    let mut payload = borsh::to_vec(&gas_amounts).expect("encoding into a vector cannot fail");
    payload.extend_from_slice(&Block::encode_transactions(&transactions));
    payload.into()
}

/// Returns each entry with its id. All validators ignore the same malformed end.
pub fn decode_payload(payload: &Bytes) -> Vec<(Hash, LaneEntry)> {
    let mut remaining = &payload[..];
    let Ok(gas_amounts) = Vec::<u64>::deserialize(&mut remaining) else { return Vec::new() };
    let encoded = payload.slice(payload.len() - remaining.len()..);
    let entries =
        Block::decode_transactions(&encoded).zip(gas_amounts.into_iter().chain(std::iter::repeat(0)));
    let entries = Vec::from_iter(entries.map(|(transaction, gas)| LaneEntry { transaction, gas }));
    Transaction::compute_ids(entries.iter().map(|entry| &entry.transaction))
        .into_iter()
        .zip(entries)
        .collect()
}
