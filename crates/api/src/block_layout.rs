//! The document of a block, cut into parts, each of which can be serialized again from a small range of the stored body.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiercert_types::{Block, ENTRY_HEADER_BYTES, Hash, Header, Height, Transaction};
use utoipa::ToSchema;

use crate::{error::Result, json::append_json, ledger::Ledger};

/// A part ends with the transaction that takes it to this many bytes of the body.
const PART_BYTES: usize = 32 << 10;
/// Ends the array of transactions, and the document.
const JSON_SUFFIX: &[u8] = b"]}";

/// In `binary`, a block is its header in Borsh, the length of its transactions as a little-endian `u32`, and those as
/// in a binary batch.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BlockFormat {
    #[default]
    Json,
    Binary,
}

/// A final block.
#[derive(Serialize, ToSchema)]
#[schema(as = Block)]
pub(crate) struct BlockDocument {
    header: Header,
    block_hash: Hash,
    transactions: Vec<Transaction>,
}

struct Part {
    offset: usize,
    body_range: Range<usize>,
    /// As in storage, it detects damage of the disk.
    body_checksum: u32,
}

pub(crate) struct BlockLayout {
    height: Height,
    format: BlockFormat,
    /// The bytes before the first transaction.
    prefix: Vec<u8>,
    body_length: usize,
    entries_length: usize,
    /// Never empty.
    parts: Vec<Part>,
}

/// Writes the JSON of a [`Transaction`]. Serde would spend most of its time scanning the hex for escapes.
fn append_transaction(json: &mut Vec<u8>, payload: &[u8], expires_at_ms: u64) {
    json.extend_from_slice(br#"{"payload":""#);
    let start = json.len();
    json.resize(start + 2 * payload.len(), 0);
    const_hex::encode_to_slice(payload, &mut json[start..]).expect("the buffer has two digits for each byte");
    json.extend_from_slice(br#"","expires_at_ms":"#);
    append_json(json, &expires_at_ms);
    json.push(b'}');
}

impl BlockLayout {
    /// Also returns the whole document.
    pub fn new(header: Header, body: &[u8], format: BlockFormat) -> (Self, Bytes) {
        let iter_sizes =
            || Block::decode_entries(body).map(|(payload, _)| ENTRY_HEADER_BYTES + payload.len());
        let (height, body_length, entries_length) =
            (header.get_height(), body.len(), iter_sizes().sum::<usize>());
        // The capacity is an upper bound, so that the buffer is never reallocated.
        let (prefix, capacity) = match format {
            BlockFormat::Json => {
                let capacity = 1024 + 2 * entries_length + 32 * header.transaction_count as usize;
                let (mut prefix, block_hash) = (Vec::new(), header.compute_hash());
                append_json(&mut prefix, &BlockDocument { header, block_hash, transactions: Vec::new() });
                prefix.truncate(prefix.len() - JSON_SUFFIX.len());
                (prefix, capacity)
            }
            BlockFormat::Binary => {
                let prefix =
                    borsh::to_vec(&(header, entries_length as u32)).expect("a Vec accepts any write");
                (prefix, 1024 + entries_length)
            }
        };
        let mut layout = Self { height, format, prefix, body_length, entries_length, parts: Vec::new() };
        let (mut bytes, mut sizes) = (Vec::with_capacity(capacity), iter_sizes());
        let mut end = 0;
        while layout.parts.is_empty() || end < entries_length {
            let start = end;
            while end - start < PART_BYTES
                && let Some(size) = sizes.next()
            {
                end += size;
            }
            let entries = &body[start..end];
            let part =
                Part { offset: bytes.len(), body_range: start..end, body_checksum: crc32fast::hash(entries) };
            layout.append_part(&mut bytes, &part, entries);
            layout.parts.push(part);
        }
        (layout, bytes.into())
    }

    fn append_part(&self, bytes: &mut Vec<u8>, part: &Part, entries: &[u8]) {
        let is_first = part.body_range.start == 0;
        if is_first {
            bytes.extend_from_slice(&self.prefix);
        }
        if self.format == BlockFormat::Binary {
            return bytes.extend_from_slice(entries);
        }
        for (index, (payload, expires_at_ms)) in Block::decode_entries(entries).enumerate() {
            if index > 0 || !is_first {
                bytes.push(b',');
            }
            append_transaction(bytes, payload, expires_at_ms);
        }
        if part.body_range.end == self.entries_length {
            bytes.extend_from_slice(JSON_SUFFIX);
        }
    }

    /// Returns the document from `offset` to the end of its part. It may read from storage.
    pub fn load_part(&self, ledger: &Ledger, offset: usize) -> Result<Bytes> {
        let part = &self.parts[self.parts.partition_point(|part| part.offset <= offset) - 1];
        let stored =
            ledger.reader.read_unverified_body(self.height, self.body_length, part.body_range.clone());
        let entries: Bytes = match stored.filter(|entries| crc32fast::hash(entries) == part.body_checksum) {
            Some(entries) => entries.into(),
            // The block is not stored yet, or this read records its damage.
            None => ledger.load_body(self.height)?.1.slice(part.body_range.clone()),
        };
        let mut bytes = Vec::new();
        self.append_part(&mut bytes, part, &entries);
        Ok(Bytes::from(bytes).slice(offset - part.offset..))
    }
}
