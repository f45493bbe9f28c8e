//! Posts a joiner's chunks of the key ceremony to its upstreams.

use std::{collections::BTreeSet, time::Duration};

use tiercert_dkg::{Chunk, ChunkBatch, ChunkId};
use tiercert_protocol::CeremonyUpdate;
use tiercert_types::Height;

use crate::upstreams::Upstreams;

/// After this many blocks, the chunks that are not final go to the next upstream.
const TIMEOUT_BLOCK_COUNT: u64 = 12;
const POST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ChunkSender {
    sent_ids: BTreeSet<ChunkId>,
    due_height: Height,
    /// The offset from the present upstream.
    pub timeout_count: usize,
}

impl ChunkSender {
    pub fn select_batches(
        &mut self,
        CeremonyUpdate { filter, mut own_chunks, .. }: CeremonyUpdate,
    ) -> Vec<ChunkBatch> {
        let previous_ids =
            std::mem::replace(&mut self.sent_ids, own_chunks.iter().map(Chunk::get_id).collect());
        if previous_ids.is_disjoint(&self.sent_ids) {
            (self.due_height, self.timeout_count) = (filter.get_height() + TIMEOUT_BLOCK_COUNT, 0);
        } else if self.due_height <= filter.get_height() {
            (self.due_height, self.timeout_count) =
                (filter.get_height() + TIMEOUT_BLOCK_COUNT, self.timeout_count + 1);
        } else {
            own_chunks.retain(|chunk| !previous_ids.contains(&chunk.get_id()));
        }
        filter.split_into_batches(own_chunks)
    }
}

pub async fn post_batch(upstreams: &Upstreams, upstream: usize, batch: ChunkBatch) {
    if let Err(failure) = upstreams.post_chunks(upstream, &batch, POST_TIMEOUT).await {
        tracing::debug!(upstream, %failure, "an upstream did not accept chunks of the key ceremony");
    }
}
