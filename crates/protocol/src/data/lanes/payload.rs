//! The payload of a batch: the gas of its transactions, unless none has any, and then the transactions.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tiercert_types::{Block, EntryList};

use crate::{execution::Work, message::LaneEntry};

pub fn encode_payload(entries: &[LaneEntry]) -> Bytes {
    let has_gas = entries.iter().any(|entry| entry.gas > 0);
    let gas_amounts = Vec::from_iter(entries.iter().filter(|_| has_gas).map(|entry| entry.gas));
    let mut payload = borsh::to_vec(&gas_amounts).expect("encoding into a vector cannot fail");
    Block::append_transactions(&mut payload, entries.iter().map(|entry| &entry.transaction));
    payload.into()
}

/// Returns the number of the first `entries` whose payload has at least `payload_bytes`.
pub fn count_encoded_entries(entries: &[LaneEntry], payload_bytes: usize) -> Option<usize> {
    let (mut byte_count, mut has_gas) = (size_of::<u32>(), false);
    (1..).zip(entries).find_map(|(count, entry)| {
        (byte_count, has_gas) = (byte_count + entry.transaction.get_encoded_size(), has_gas || entry.gas > 0);
        (byte_count + usize::from(has_gas) * count * size_of::<u64>() >= payload_bytes).then_some(count)
    })
}

pub struct Payload {
    pub entries: EntryList,
    /// Empty if no transaction has gas.
    gas_amounts: Vec<u64>,
}

impl Payload {
    /// All validators ignore the same malformed end.
    pub fn decode(bytes: &Bytes) -> Self {
        let mut remaining = &bytes[..];
        let Ok(mut gas_amounts) = Vec::<u64>::deserialize(&mut remaining) else {
            return Self { entries: EntryList::decode(Bytes::new()), gas_amounts: Vec::new() };
        };
        let entries = EntryList::decode_from(bytes.clone(), bytes.len() - remaining.len());
        gas_amounts.truncate(entries.get_ids().len());
        Self { entries, gas_amounts }
    }

    pub fn get_length(&self) -> usize {
        self.entries.get_ids().len()
    }

    pub fn get_gas(&self, index: usize) -> u64 {
        self.gas_amounts.get(index).copied().unwrap_or(0)
    }

    pub fn get_entry(&self, index: usize) -> LaneEntry {
        LaneEntry { transaction: self.entries.get_transaction(index), gas: self.get_gas(index) }
    }

    /// The work of the entries from `first_index` on.
    pub fn sum_work(&self, first_index: usize) -> Work {
        Work {
            transaction_count: (self.get_length() - first_index) as u64,
            gas: self.gas_amounts.iter().skip(first_index).copied().fold(0, u64::saturating_add),
        }
    }
}
