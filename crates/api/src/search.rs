//! Finds transactions that have left the transaction index, in the blocks whose slots their expiries allow.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Weak},
};

use tiercert_types::{Block, ClientId, Hash, Height, MAX_BLOCK_EXPIRY_MS, Transaction};
use tokio::time::{Instant, timeout_at};

use crate::{
    error::{ErrorCode, Result},
    jobs::{JobQueue, REQUEST_CLIENT},
    ledger::Ledger,
};

/// At each this many blocks, a search has the disk read this far ahead. It would otherwise wait for each block in turn.
const PREFETCH_BLOCK_COUNT: u64 = 8;
const PREFETCH_BYTES: u64 = 4 << 20;

/// The id and the expiry of a transaction.
type Key = (Hash, u64);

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
    pub async fn find_height(
        &self,
        id: Hash,
        expires_at_ms: u64,
        last_height: Height,
        client: ClientId,
        deadline: Instant,
    ) -> Result<Option<Height>> {
        self.run_search(vec![(id, expires_at_ms)], last_height, client, deadline).await?.remove(0)
    }

    /// Likewise for each of `keys`. One search serves all whose expiries are within 125 s.
    pub async fn find_heights(
        &self,
        keys: &[Key],
        last_height: Height,
        client: ClientId,
        deadline: Instant,
    ) -> Vec<Result<Option<Height>>> {
        let mut indices = Vec::from_iter(0..keys.len());
        indices.sort_by_key(|&index| keys[index].1);
        let (mut heights, mut remaining) = (vec![Ok(None); keys.len()], &indices[..]);
        while let Some(&first) = remaining.first() {
            let length =
                remaining.partition_point(|&index| keys[index].1 - keys[first].1 <= MAX_BLOCK_EXPIRY_MS);
            let group = remaining[..length].iter().map(|&index| keys[index]).collect();
            let search = timeout_at(deadline, self.run_search(group, last_height, client, deadline)).await;
            let timeout = ErrorCode::Timeout
                .with_message("the search of old blocks did not end in time; the outcome is unknown");
            match search.unwrap_or(Err(timeout)) {
                Ok(results) => {
                    remaining.iter().zip(results).for_each(|(&index, result)| heights[index] = result)
                }
                Err(error) => {
                    remaining.iter().for_each(|&index| heights[index] = Err(error.clone()));
                    break;
                }
            }
            remaining = &remaining[length..];
        }
        heights
    }

    /// `keys` are sorted by expiry. The search is queued for at most half of the time until `deadline`, or else all
    /// searches would start too late to finish.
    async fn run_search(
        &self,
        keys: Vec<Key>,
        last_height: Height,
        client: ClientId,
        deadline: Instant,
    ) -> Result<Vec<Result<Option<Height>>>> {
        let max_delay = deadline.saturating_duration_since(Instant::now()) / 2;
        let request = Arc::new(());
        let (ledger, weak_request) = (self.ledger.clone(), Arc::downgrade(&request));
        let job = move || search_blocks(&ledger, &keys, last_height, &weak_request);
        REQUEST_CLIENT.scope(client, self.jobs.run_job_within(max_delay, job)).await
    }
}

/// It ends early once `request` is dropped.
fn search_blocks(
    ledger: &Ledger,
    keys: &[Key],
    last_height: Height,
    request: &Weak<()>,
) -> Result<Vec<Result<Option<Height>>>> {
    let (first_expiry_ms, last_expiry_ms) = (keys[0].1, keys[keys.len() - 1].1);
    let earliest_time_ms = first_expiry_ms.saturating_sub(MAX_BLOCK_EXPIRY_MS);
    let first_height = find_first_height(ledger, earliest_time_ms, last_height)?;
    let slot_count =
        (last_expiry_ms - first_expiry_ms + MAX_BLOCK_EXPIRY_MS) / ledger.genesis.block_interval_ms + 1;
    let (mut missing_ids, mut heights) =
        (HashSet::<_>::from_iter(keys.iter().map(|key| key.0)), HashMap::new());
    // The block before `first_height` shows that no earlier one can hold a transaction.
    let mut gap = ledger.ensure_retained((first_height - 1).max(Height(1))).err();
    // Each run of unread blocks, with the slot times of the blocks around it.
    let (mut gaps, mut previous_time_ms) = (Vec::new(), 0);
    for height in first_height.iter_through(last_height).take(slot_count as usize) {
        if request.strong_count() == 0 {
            return Err(ErrorCode::Timeout.with_message("the search was cancelled"));
        }
        if height.distance_from(first_height) % PREFETCH_BLOCK_COUNT == 0 {
            ledger.reader.prefetch_after(height, PREFETCH_BYTES);
        }
        let block = ledger.load_header(height).and_then(|header| {
            let time_ms = ledger.genesis.get_slot_time_ms(header.slot);
            let is_skipped = header.transaction_count == 0 || time_ms > last_expiry_ms;
            Ok((time_ms, if is_skipped { Vec::new() } else { list_ids(ledger, height, keys)? }))
        });
        // A later block may still hold a transaction.
        let Ok((time_ms, ids)) = block.map_err(|error| gap = Some(error)) else { continue };
        gaps.extend(gap.take().map(|error| (previous_time_ms, time_ms, error)));
        previous_time_ms = time_ms;
        heights.extend(ids.into_iter().filter(|id| missing_ids.remove(id)).map(|id| (id, height)));
        if time_ms > last_expiry_ms || missing_ids.is_empty() {
            break;
        }
    }
    gaps.extend(gap.map(|error| (previous_time_ms, u64::MAX, error)));
    let get_result = |(id, expires_at_ms): &Key| {
        if let Some(&height) = heights.get(id) {
            return Ok(Some(height));
        }
        let mut gaps = gaps.iter().filter(|(start_ms, end_ms, _)| {
            start_ms < expires_at_ms && expires_at_ms.saturating_sub(MAX_BLOCK_EXPIRY_MS) <= *end_ms
        });
        gaps.next_back().map_or(Ok(None), |(_, _, error)| Err(error.clone()))
    };
    Ok(keys.iter().map(get_result).collect())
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

/// Returns the ids of the transactions at `height` that have the expiry of one of `keys`. It hashes no others.
fn list_ids(ledger: &Ledger, height: Height, keys: &[Key]) -> Result<Vec<Hash>> {
    let (header, body) = ledger.load_body(height)?;
    let entries = Block::decode_entries(&body).take(header.transaction_count as usize);
    let entries = entries.filter(|(_, expiry)| keys.binary_search_by_key(expiry, |key| key.1).is_ok());
    let build_transaction =
        |(payload, expires_at_ms)| Transaction { payload: body.slice_ref(payload), expires_at_ms };
    Ok(Transaction::compute_ids(Vec::from_iter(entries.map(build_transaction)).iter()))
}
