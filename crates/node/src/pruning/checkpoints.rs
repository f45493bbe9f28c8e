//! Fetches the checkpoint of a ceremony from other nodes.
//!
//! No signature covers a checkpoint's height, or shows that it has every approval. Once its epoch has ended, a replay
//! verifies it. Until then, a node takes it only from its `archives`, if it lists any, and only if they agree.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tiercert_client::Endpoints;
use tiercert_dkg::Checkpoint;
use tiercert_types::{EpochInfo, Hash, Height};
use tokio::time::timeout;

/// A checkpoint has about 100 bytes for each approval.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns one node's checkpoint of the epoch `info`, with verified approvals.
pub async fn fetch_checkpoint(
    endpoints: &Endpoints,
    index: usize,
    (chain_id, info): (&Hash, &EpochInfo),
    is_plausible: impl AsyncFn(Height) -> bool,
) -> Result<Checkpoint> {
    let bytes = timeout(FETCH_TIMEOUT, endpoints.fetch_checkpoint(index, info.epoch)).await??;
    let checkpoint: Checkpoint = borsh::from_slice(&bytes)?;
    ensure!(checkpoint.verify_approvals(chain_id, info), "its checkpoint has an invalid approval");
    ensure!(
        is_plausible(checkpoint.next_height).await,
        "its checkpoint is at height {}",
        checkpoint.next_height
    );
    Ok(checkpoint)
}

/// Returns the earlier one, if both have the same content. It is then correct if either is, because a replay ignores
/// the approvals that it has already. Only a started change fixes the height.
pub fn merge_checkpoints(mut first: Checkpoint, mut second: Checkpoint) -> Option<Checkpoint> {
    if !first.has_started_change() {
        first.next_height = first.next_height.min(second.next_height);
        second.next_height = first.next_height;
    }
    (first == second).then_some(first)
}

/// Returns the checkpoint on which all of `endpoints` that have a valid one agree.
pub async fn fetch_agreed_checkpoint(
    endpoints: &Endpoints,
    chain: (&Hash, &EpochInfo),
    is_plausible: impl AsyncFn(Height) -> bool,
) -> Result<Checkpoint> {
    let requests =
        (0..endpoints.get_count()).map(|index| fetch_checkpoint(endpoints, index, chain, &is_plausible));
    let (mut agreed, mut failures) = (None, Vec::new());
    for (index, answer) in join_all(requests).await.into_iter().enumerate() {
        let url = endpoints.get_url(index);
        match answer {
            Ok(checkpoint) => {
                let merged = merge_checkpoints(agreed.unwrap_or_else(|| checkpoint.clone()), checkpoint);
                agreed =
                    Some(merged.with_context(|| format!("the checkpoint of {url} differs from another"))?);
            }
            Err(error) => failures.push(format!("{url}: {error:#}")),
        }
    }
    agreed.with_context(|| failures.join("; "))
}
