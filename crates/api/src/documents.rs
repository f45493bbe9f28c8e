//! Responses that can be megabytes long: blocks and the genesis.
//!
//! A reader holds an offset and one small chunk, never the document. Documents are in a cache that their readers
//! share, and one that was evicted is serialized again. So a reader that stalls takes no memory from the others.
//! See `journal/slow-clients.md`.

use std::{collections::HashMap, io, sync::Arc, time::Instant};

use axum::body::Body;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tiercert_types::{Hash, Header, Height, Transaction};
use utoipa::ToSchema;

use crate::{error::Result, jobs::JobQueue, ledger::Ledger};

const CHUNK_BYTES: usize = 16 << 10;

/// A final block.
#[derive(Serialize, ToSchema)]
#[schema(as = Block)]
pub(crate) struct BlockDocument {
    header: Header,
    block_hash: Hash,
    transactions: Vec<Transaction>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum DocumentKey {
    Genesis,
    Block(Height),
}

struct Entry {
    reader_count: usize,
    /// Empty until it is serialized, and after its eviction.
    json: Bytes,
    read_at: Instant,
}

pub(crate) struct Documents {
    ledger: Arc<Ledger>,
    /// The cache holds at most this, or else a single document.
    max_bytes: usize,
    jobs: JobQueue,
    /// The documents that have a reader.
    entries: Mutex<HashMap<DocumentKey, Entry>>,
}

pub(crate) fn append_json(buffer: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(buffer, value).expect("response types have no fallible serializer");
}

fn serialize_document(ledger: &Ledger, key: DocumentKey) -> Result<Bytes> {
    let mut json = Vec::new();
    match key {
        DocumentKey::Genesis => append_json(&mut json, &ledger.genesis),
        DocumentKey::Block(height) => {
            let block = ledger.load_block(height)?;
            // An upper bound, so that the buffer is never reallocated.
            json.reserve(1024 + 2 * block.body.len() + 32 * block.transaction_ids.len());
            let (header, transactions) = (block.header.clone(), block.get_transactions());
            append_json(&mut json, &BlockDocument { header, block_hash: block.hash, transactions });
        }
    }
    Ok(json.into())
}

fn sum_cached_bytes(entries: &HashMap<DocumentKey, Entry>) -> usize {
    entries.values().map(|entry| entry.json.len()).sum()
}

impl Documents {
    pub fn new(ledger: Arc<Ledger>, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { ledger, max_bytes, jobs: JobQueue::new(), entries: Mutex::default() })
    }

    pub fn get_cached_bytes(&self) -> usize {
        sum_cached_bytes(&self.entries.lock())
    }

    /// Returns the length and the JSON of a document. A block's height must be published.
    pub async fn open_document(self: &Arc<Self>, key: DocumentKey) -> Result<(usize, Body)> {
        let reader = Reader::new(self.clone(), key);
        let json = self.load_json(key).await?;
        let length = json.len();
        if length <= CHUNK_BYTES {
            return Ok((length, json.into()));
        }
        let chunks = futures::stream::try_unfold((reader, 0), move |(reader, offset)| async move {
            if offset == length {
                return Ok(None);
            }
            // The failure closes the connection or resets the stream, before the declared length.
            let json = reader.documents.load_json(key).await.map_err(io::Error::other)?;
            let end = length.min(offset + CHUNK_BYTES);
            io::Result::Ok(Some((Bytes::copy_from_slice(&json[offset..end]), (reader, end))))
        });
        Ok((length, Body::from_stream(chunks)))
    }

    async fn load_json(self: &Arc<Self>, key: DocumentKey) -> Result<Bytes> {
        if let Some(json) = self.get_cached_json(key) {
            return Ok(json);
        }
        let documents = self.clone();
        let job = move || match documents.get_cached_json(key) {
            Some(json) => Ok(json),
            None => {
                serialize_document(&documents.ledger, key).inspect(|json| documents.insert_json(key, json))
            }
        };
        self.jobs.run_job(job).await
    }

    fn get_cached_json(&self, key: DocumentKey) -> Option<Bytes> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&key).filter(|entry| !entry.json.is_empty())?;
        entry.read_at = Instant::now();
        Some(entry.json.clone())
    }

    /// Evicts the least recently read documents as needed.
    fn insert_json(&self, key: DocumentKey, json: &Bytes) {
        let mut entries = self.entries.lock();
        if json.len() <= CHUNK_BYTES || !entries.contains_key(&key) {
            return;
        }
        while sum_cached_bytes(&entries) + json.len() > self.max_bytes {
            let cached = entries.values_mut().filter(|entry| !entry.json.is_empty());
            let Some(oldest) = cached.min_by_key(|entry| entry.read_at) else { break };
            oldest.json = Bytes::new();
        }
        entries.entry(key).and_modify(|entry| (entry.json, entry.read_at) = (json.clone(), Instant::now()));
    }
}

/// Keeps the entry of `key` until it is dropped.
struct Reader {
    documents: Arc<Documents>,
    key: DocumentKey,
}

impl Reader {
    fn new(documents: Arc<Documents>, key: DocumentKey) -> Self {
        let entry = Entry { reader_count: 0, json: Bytes::new(), read_at: Instant::now() };
        documents.entries.lock().entry(key).or_insert(entry).reader_count += 1;
        Self { documents, key }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut entries = self.documents.entries.lock();
        let entry = entries.get_mut(&self.key).expect("a reader keeps its entry");
        entry.reader_count -= 1;
        if entry.reader_count == 0 {
            entries.remove(&self.key);
        }
    }
}
