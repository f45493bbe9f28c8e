//! The payload of a batch: the gas of its transactions, unless none has any, and then the transactions.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tiercert_types::{Block, Hash, Transaction};

/// The `gas_wanted` of a list of transactions, as their entry validators claim it. It is empty if all are 0.
pub fn collect_gas_amounts(amounts: impl Iterator<Item = u64> + Clone) -> Vec<u64> {
    if amounts.clone().any(|gas| gas > 0) { amounts.collect() } else { Vec::new() }
}

pub fn encode_payload(entries: Vec<(Transaction, u64)>) -> Bytes {
    let gas_amounts = collect_gas_amounts(entries.iter().map(|(_, gas)| *gas));
    let transactions = Vec::from_iter(entries.into_iter().map(|(transaction, _)| transaction));
    let mut payload = borsh::to_vec(&gas_amounts).expect("encoding into a vector cannot fail");
    payload.extend_from_slice(&Block::encode_transactions(&transactions));
    payload.into()
}

/// All validators ignore the same malformed end.
pub fn decode_payload(payload: &Bytes) -> (Vec<(Hash, Transaction)>, Vec<u64>) {
    let mut remaining = &payload[..];
    let Ok(gas_amounts) = Vec::deserialize(&mut remaining) else { return Default::default() };
    let entries = payload.slice(payload.len() - remaining.len()..);
    let transactions = Block::decode_transactions(&entries);
    (transactions.map(|transaction| (transaction.compute_id(), transaction)).collect(), gas_amounts)
}
