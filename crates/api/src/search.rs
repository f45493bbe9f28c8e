//! Finds a transaction that has left the transaction index, in the blocks whose slots its expiry allows.

use std::sync::Arc;

use tiercert_types::{Hash, Height, MAX_BLOCK_EXPIRY_MS};
use tokio::time::Instant;

use crate::{
    error::{ErrorCode, Result},
    jobs::JobQueue,
    ledger::{Ledger, require_stored},
};

/// At each this many blocks, a search has the disk read this far ahead. It would otherwise wait for each block in turn.
const PREFETCH_BLOCK_COUNT: u64 = 8;
const PREFETCH_BYTES: u64 = 4 << 20;

pub(crate) struct Search {
    ledger: Arc<Ledger>,
    jobs: JobQueue,
}

impl Search {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, jobs: JobQueue::new("searches") }
    }

    /// Returns `None` only if it has read every block up to the published `last_height` that can hold `id`.
    ///
    /// It reads a logarithmic number of headers, and the blocks of 125 s. Dropping the future ends the search.
    /// It is queued for at most half of the time until `deadline`, or else all searches would start too late to finish.
    pub async fn find_height(
        &self,
        id: Hash,
        expires_at_ms: u64,
        last_height: Height,
        deadline: Instant,
    ) -> Result<Option<Height>> {
        let request = Arc::new(());
        let (ledger, weak_request) = (self.ledger.clone(), Arc::downgrade(&request));
        let job = move || {
            let earliest_time_ms = expires_at_ms.saturating_sub(MAX_BLOCK_EXPIRY_MS);
            let first_height = find_first_height(&ledger, earliest_time_ms, last_height)?;
            let slot_count = MAX_BLOCK_EXPIRY_MS / ledger.genesis.block_interval_ms + 1;
            // The block before `first_height` shows that no earlier one can hold the transaction.
            let mut result = ledger.ensure_retained((first_height - 1).max(Height(1))).map(|()| None);
            for height in first_height.iter_through(last_height).take(slot_count as usize) {
                if weak_request.strong_count() == 0 {
                    return Err(ErrorCode::Timeout.with_message("the search was cancelled"));
                }
                if height.distance_from(first_height) % PREFETCH_BLOCK_COUNT == 0 {
                    ledger.reader.prefetch_after(height, PREFETCH_BYTES);
                }
                let is_found = match ledger.load_header(height) {
                    Ok(header) if ledger.genesis.get_slot_time_ms(header.slot) > expires_at_ms => break,
                    Ok(header) if header.transaction_count == 0 => Ok(false),
                    Ok(_) => contains_transaction(&ledger, height, &id, expires_at_ms),
                    Err(error) => Err(error),
                };
                match is_found {
                    Ok(true) => return Ok(Some(height)),
                    Ok(false) => {}
                    // A later block may still hold the transaction.
                    Err(error) => result = Err(error),
                }
            }
            result
        };
        self.jobs.run_job_within(deadline.saturating_duration_since(Instant::now()) / 2, job).await
    }
}

/// Returns the first height whose slot is at or after `time_ms`, or the height after `last_height`.
fn find_first_height(ledger: &Ledger, time_ms: u64, last_height: Height) -> Result<Height> {
    let (mut low, mut high) = (ledger.reader.get_earliest_height(), last_height + 1);
    while low < high {
        let middle = low + high.distance_from(low) / 2;
        if ledger.genesis.get_slot_time_ms(ledger.load_header(middle)?.slot) < time_ms {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    Ok(low)
}

fn contains_transaction(ledger: &Ledger, height: Height, id: &Hash, expires_at_ms: u64) -> Result<bool> {
    if ledger.get_recent_block(height).is_none() {
        // Decoding hashes every transaction. A body holds each expiry in big-endian, so most blocks need none.
        let encoded = require_stored(height, ledger.reader.read_final_encoded(height))?;
        if memchr::memmem::find(&encoded, &expires_at_ms.to_be_bytes()).is_none() {
            return Ok(false);
        }
    }
    Ok(ledger.load_block(height)?.transaction_ids.contains(id))
}
