//! Reads one page of results at a minimum rate.

use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use tiercert_client::Failure;
use tiercert_types::replication::ResultsPage;
use tokio::time::{Instant, timeout_at};

/// The timeout starts again after each `PROGRESS_BYTES`, which allows a link of 0.6 Mbit/s.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_BYTES: usize = 2 << 20;

/// Returns the unverified blocks within about `max_bytes`, and the `app_height` of the one that exceeds them.
pub async fn read_page(
    mut chunks: BoxStream<'_, Result<Bytes, Failure>>,
    max_bytes: usize,
) -> Result<(ResultsPage, Option<u64>)> {
    let (mut bytes, mut deadline) = (Vec::new(), Instant::now() + PROGRESS_TIMEOUT);
    while bytes.len() <= max_bytes
        && let Some(chunk) = timeout_at(deadline, chunks.next()).await?
    {
        let progress_count = bytes.len() / PROGRESS_BYTES;
        bytes.extend_from_slice(&chunk?);
        if bytes.len() / PROGRESS_BYTES > progress_count {
            deadline = Instant::now() + PROGRESS_TIMEOUT;
        }
    }
    let (mut remaining, mut blocks) = (&bytes[..], ResultsPage::new());
    for _ in 0..u32::deserialize(&mut remaining)? {
        let app_height = u64::deserialize(&mut remaining)?;
        match BorshDeserialize::deserialize(&mut remaining) {
            Ok(results) => blocks.push((app_height, results)),
            Err(_) if bytes.len() > max_bytes => return Ok((blocks, Some(app_height))),
            Err(error) => return Err(error.into()),
        }
    }
    ensure!(remaining.is_empty(), "the page has {} bytes after its last block", remaining.len());
    Ok((blocks, None))
}

#[cfg(test)]
mod tests {
    use tiercert_types::TransactionResult;

    use super::*;

    fn build_page() -> ResultsPage {
        let build_results =
            |byte_count| vec![TransactionResult { data: vec![1; byte_count], ..Default::default() }];
        vec![(3, build_results(10)), (4, build_results(8 << 20))]
    }

    /// Each MiB takes `delay`.
    fn stream_page(delay: Duration) -> BoxStream<'static, Result<Bytes, Failure>> {
        let chunks =
            Vec::from_iter(borsh::to_vec(&build_page()).unwrap().chunks(1 << 20).map(Bytes::copy_from_slice));
        let delay_chunk = move |chunk| async move {
            tokio::time::sleep(delay).await;
            Ok(chunk)
        };
        futures::stream::iter(chunks).then(delay_chunk).boxed()
    }

    #[tokio::test(start_paused = true)]
    async fn an_oversized_page_yields_its_small_blocks_and_the_height_of_the_large_one() {
        let (blocks, large_height) = read_page(stream_page(Duration::ZERO), 4 << 20).await.unwrap();
        assert_eq!((&blocks[..], large_height), (&build_page()[..1], Some(4)));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_rate_limits_the_duration_of_a_page() {
        assert!(
            read_page(stream_page(PROGRESS_TIMEOUT / 3), usize::MAX).await.unwrap() == (build_page(), None)
        );
        assert!(read_page(stream_page(PROGRESS_TIMEOUT * 2 / 3), usize::MAX).await.is_err());
    }
}
