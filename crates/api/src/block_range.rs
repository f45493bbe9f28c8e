//! Consecutive blocks, as a JSON array or in binary.
//!
//! It joins the documents of single blocks, so a slow reader holds no more memory than one of those does. A failure
//! after the first block only ends the array, and the client's next request gets the error.

use std::{collections::VecDeque, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tiercert_types::Height;
use tokio::task::JoinHandle;

use crate::{
    block_layout::BlockFormat,
    documents::{DocumentKey, Documents},
    error::Result,
};

/// No block but the first takes a response above this, so the limit of a client for one block holds for a range too.
const MAX_RANGE_BYTES: usize = 8 << 20;
/// With this many reads ahead, their thread never waits for the response.
const PREFETCH_COUNT: usize = 2;
/// Reading ahead of a larger document could evict that from the cache.
const MAX_PREFETCH_BYTES: usize = 1 << 20;

struct RangeReader {
    documents: Arc<Documents>,
    format: BlockFormat,
    /// The heights whose read has not started.
    next_height: Height,
    last_height: Height,
    /// Each is a task, because a read that is no longer polled would block the queue of all reads.
    reads: VecDeque<JoinHandle<Result<(usize, Body)>>>,
    total_bytes: usize,
}

impl RangeReader {
    fn start_reads(&mut self, read_count: usize) {
        while self.reads.len() < read_count && self.next_height <= self.last_height {
            let (documents, key) =
                (self.documents.clone(), DocumentKey::Block(self.next_height, self.format));
            self.reads.push_back(tokio::spawn(async move { documents.open_document(key).await }));
            self.next_height += 1;
        }
    }

    /// Accounts for a document of `length` bytes and its separator. Returns whether another may follow.
    fn add_document(&mut self, length: usize) -> bool {
        self.total_bytes += length + 1;
        if length <= MAX_PREFETCH_BYTES {
            self.start_reads(PREFETCH_COUNT);
        }
        self.total_bytes < MAX_RANGE_BYTES
    }

    async fn take_document(&mut self) -> Option<Body> {
        if self.total_bytes >= MAX_RANGE_BYTES {
            return None;
        }
        self.start_reads(1);
        let (length, body) = self.reads.pop_front()?.await.ok()?.ok()?;
        self.add_document(length).then_some(body)
    }
}

impl Drop for RangeReader {
    fn drop(&mut self) {
        self.reads.iter().for_each(JoinHandle::abort);
    }
}

/// Returns the blocks from `first_height` on, up to at most `last_height`. Both must be published.
pub(crate) async fn open_block_range(
    documents: &Arc<Documents>,
    first_height: Height,
    last_height: Height,
    format: BlockFormat,
) -> Result<Body> {
    let (length, first) = documents.open_document(DocumentKey::Block(first_height, format)).await?;
    let (documents, next_height) = (documents.clone(), first_height + 1);
    let mut reader =
        RangeReader { documents, format, next_height, last_height, reads: VecDeque::new(), total_bytes: 0 };
    reader.add_document(length);
    let others = stream::unfold(reader, |mut reader| async { Some((reader.take_document().await?, reader)) });
    let write_text =
        move |text: &'static str| stream::iter((format == BlockFormat::Json).then(|| Ok(Bytes::from(text))));
    let others = others.flat_map(move |body| write_text(",").chain(body.into_data_stream()));
    Ok(Body::from_stream(
        write_text("[").chain(first.into_data_stream()).chain(others).chain(write_text("]")),
    ))
}
