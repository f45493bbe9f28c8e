//! The JSON of a block, cut into parts, each of which can be serialized again from a small range of the stored body.

use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;
use tiercert_types::{Block, ENTRY_HEADER_BYTES, Hash, Header, Height, Transaction};
use utoipa::ToSchema;

use crate::{error::Result, json::append_json, ledger::Ledger};

/// A part ends with the transaction that takes it to this many bytes of the body.
const PART_BYTES: usize = 32 << 10;
/// Ends the array of transactions, and the document.
const JSON_SUFFIX: &[u8] = b"]}";

/// A final block.
#[derive(Serialize, ToSchema)]
#[schema(as = Block)]
pub(crate) struct BlockDocument {
    header: Header,
    block_hash: Hash,
    transactions: Vec<Transaction>,
}

struct Part {
    json_offset: usize,
    body_range: Range<usize>,
    /// As in storage, it detects damage of the disk.
    body_checksum: u32,
}

pub(crate) struct BlockLayout {
    height: Height,
    /// The JSON before the first transaction.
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
    /// Also returns the whole JSON.
    pub fn new(block: &Block) -> (Self, Bytes) {
        let mut prefix = Vec::new();
        let document =
            BlockDocument { header: block.header.clone(), block_hash: block.hash, transactions: Vec::new() };
        append_json(&mut prefix, &document);
        prefix.truncate(prefix.len() - JSON_SUFFIX.len());
        let (height, body_length) = (block.header.get_height(), block.body.len());
        let entries_length = block.get_entries_length();
        let mut layout = Self { height, prefix, body_length, entries_length, parts: Vec::new() };
        // An upper bound, so that the buffer is never reallocated.
        let mut json = Vec::with_capacity(1024 + 2 * entries_length + 32 * block.transaction_ids.len());
        let mut sizes = block.iter_entries().map(|(payload, _)| ENTRY_HEADER_BYTES + payload.len());
        let mut end = 0;
        while layout.parts.is_empty() || end < entries_length {
            let start = end;
            while end - start < PART_BYTES
                && let Some(size) = sizes.next()
            {
                end += size;
            }
            let entries = &block.body[start..end];
            let part = Part {
                json_offset: json.len(),
                body_range: start..end,
                body_checksum: crc32fast::hash(entries),
            };
            layout.append_part(&mut json, &part, entries);
            layout.parts.push(part);
        }
        (layout, json.into())
    }

    fn append_part(&self, json: &mut Vec<u8>, part: &Part, entries: &[u8]) {
        let is_first = part.body_range.start == 0;
        if is_first {
            json.extend_from_slice(&self.prefix);
        }
        for (index, (payload, expires_at_ms)) in Block::decode_entries(entries).enumerate() {
            if index > 0 || !is_first {
                json.push(b',');
            }
            append_transaction(json, payload, expires_at_ms);
        }
        if part.body_range.end == self.entries_length {
            json.extend_from_slice(JSON_SUFFIX);
        }
    }

    /// Returns the JSON from `json_offset` to the end of its part. It may read from storage.
    pub fn load_json(&self, ledger: &Ledger, json_offset: usize) -> Result<Bytes> {
        let part = &self.parts[self.parts.partition_point(|part| part.json_offset <= json_offset) - 1];
        let stored =
            ledger.reader.read_unverified_body(self.height, self.body_length, part.body_range.clone());
        let entries: Bytes = match stored.filter(|entries| crc32fast::hash(entries) == part.body_checksum) {
            Some(entries) => entries.into(),
            // The block is not stored yet, or this read records its damage.
            None => ledger.load_block(self.height)?.body.slice(part.body_range.clone()),
        };
        let mut json = Vec::new();
        self.append_part(&mut json, part, &entries);
        Ok(Bytes::from(json).slice(json_offset - part.json_offset..))
    }
}
