//! Responses that can be megabytes long: blocks and the genesis.
//!
//! A reader holds an offset and one small chunk, never the document. Documents are in a cache that their readers
//! share. Of a block that was evicted, only the part at the offset is serialized again. So a slow reader takes neither
//! memory nor time from the others. See `journal/slow-clients.md`.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Weak},
    time::Instant,
};

use axum::body::Body;
use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_types::{Genesis, Height};
use tokio::sync::OnceCell;

use crate::{
    block_layout::{BlockFormat, BlockLayout},
    error::Result,
    jobs::{JobQueue, MAX_READ_DELAY},
    json::append_json,
    ledger::Ledger,
};

const CHUNK_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum DocumentKey {
    Genesis,
    CompactGenesis,
    Block(Height, BlockFormat),
}

#[derive(Clone, Default)]
struct Document {
    bytes: Bytes,
    /// `None` for the genesis.
    layout: Option<Arc<BlockLayout>>,
}

struct Entry {
    reader_count: usize,
    /// Empty until it is serialized, and after its eviction.
    document: Document,
    read_at: Instant,
    first_read: Weak<OnceCell<Result<Document>>>,
}

pub(crate) struct Documents {
    ledger: Arc<Ledger>,
    /// The cache holds at most this, or else a single document.
    max_bytes: usize,
    jobs: JobQueue,
    /// Continues the responses whose document was evicted.
    part_jobs: JobQueue,
    /// The documents that have a reader.
    entries: Mutex<HashMap<DocumentKey, Entry>>,
}

fn serialize_document(ledger: &Ledger, key: DocumentKey) -> Result<Document> {
    let serialize_genesis = |genesis: &Genesis| {
        let mut bytes = Vec::new();
        append_json(&mut bytes, genesis);
        Document { bytes: bytes.into(), layout: None }
    };
    Ok(match key {
        DocumentKey::Genesis => serialize_genesis(&ledger.genesis),
        DocumentKey::CompactGenesis => serialize_genesis(&ledger.genesis.to_compact()),
        DocumentKey::Block(height, format) => {
            let (header, body) = ledger.load_body(height)?;
            let (layout, bytes) = BlockLayout::new(header, &body, format);
            Document { bytes, layout: Some(Arc::new(layout)) }
        }
    })
}

fn sum_cached_bytes(entries: &HashMap<DocumentKey, Entry>) -> usize {
    entries.values().map(|entry| entry.document.bytes.len()).sum()
}

impl Documents {
    pub fn new(ledger: Arc<Ledger>, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            ledger,
            max_bytes,
            jobs: JobQueue::new("block reads"),
            part_jobs: JobQueue::new("block parts"),
            entries: Mutex::default(),
        })
    }

    pub fn get_cached_bytes(&self) -> usize {
        sum_cached_bytes(&self.entries.lock())
    }

    /// Returns the length and the bytes of a document. A block's height must be published.
    pub async fn open_document(self: &Arc<Self>, key: DocumentKey) -> Result<(usize, Body)> {
        let reader = Reader::new(self.clone(), key);
        let load_document = async || match self.get_cached_document(key) {
            Some(document) => Ok(document),
            None => {
                let documents = self.clone();
                self.jobs.run_job_within(MAX_READ_DELAY, move || documents.load_document(key)).await
            }
        };
        let first_read = self.join_first_read(key);
        let Document { bytes, layout } = first_read.get_or_init(load_document).await.clone()?;
        let length = bytes.len();
        if length <= CHUNK_BYTES {
            return Ok((length, bytes.into()));
        }
        let chunks =
            futures::stream::try_unfold((reader, layout, 0), move |(reader, layout, offset)| async move {
                if offset == length {
                    return Ok(None);
                }
                // The failure closes the connection or resets the stream, before the declared length.
                let bytes = reader
                    .documents
                    .load_bytes(key, layout.clone(), offset)
                    .await
                    .map_err(io::Error::other)?;
                let chunk = Bytes::copy_from_slice(&bytes[..bytes.len().min(CHUNK_BYTES)]);
                let end = offset + chunk.len();
                io::Result::Ok(Some((chunk, (reader, layout, end))))
            });
        Ok((length, Body::from_stream(chunks)))
    }

    /// Readers that arrive together share one job, so that the queue's length reflects its work.
    fn join_first_read(&self, key: DocumentKey) -> Arc<OnceCell<Result<Document>>> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&key).expect("a reader keeps its entry");
        let first_read = entry.first_read.upgrade().unwrap_or_default();
        entry.first_read = Arc::downgrade(&first_read);
        first_read
    }

    /// Returns some of the bytes from `offset` on.
    async fn load_bytes(
        self: &Arc<Self>,
        key: DocumentKey,
        layout: Option<Arc<BlockLayout>>,
        offset: usize,
    ) -> Result<Bytes> {
        if let Some(document) = self.get_cached_document(key) {
            return Ok(document.bytes.slice(offset..));
        }
        let documents = self.clone();
        let job = move || match layout {
            Some(layout) => layout.load_part(&documents.ledger, offset),
            None => Ok(documents.load_document(key)?.bytes.slice(offset..)),
        };
        self.part_jobs.run_job(job).await
    }

    /// It may read from storage.
    fn load_document(&self, key: DocumentKey) -> Result<Document> {
        match self.get_cached_document(key) {
            Some(document) => Ok(document),
            None => {
                serialize_document(&self.ledger, key).inspect(|document| self.insert_document(key, document))
            }
        }
    }

    fn get_cached_document(&self, key: DocumentKey) -> Option<Document> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&key).filter(|entry| !entry.document.bytes.is_empty())?;
        entry.read_at = Instant::now();
        Some(entry.document.clone())
    }

    /// Evicts the least recently read documents as needed.
    fn insert_document(&self, key: DocumentKey, document: &Document) {
        let (mut entries, bytes) = (self.entries.lock(), &document.bytes);
        if bytes.len() <= CHUNK_BYTES || !entries.contains_key(&key) {
            return;
        }
        while sum_cached_bytes(&entries) + bytes.len() > self.max_bytes {
            let cached = entries.values_mut().filter(|entry| !entry.document.bytes.is_empty());
            let Some(oldest) = cached.min_by_key(|entry| entry.read_at) else { break };
            oldest.document = Document::default();
        }
        entries
            .entry(key)
            .and_modify(|entry| (entry.document, entry.read_at) = (document.clone(), Instant::now()));
    }
}

/// Keeps the entry of `key` until it is dropped.
struct Reader {
    documents: Arc<Documents>,
    key: DocumentKey,
}

impl Reader {
    fn new(documents: Arc<Documents>, key: DocumentKey) -> Self {
        let entry = Entry {
            reader_count: 0,
            document: Document::default(),
            read_at: Instant::now(),
            first_read: Weak::new(),
        };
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
