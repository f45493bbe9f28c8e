//! Decides which chunks a ceremony accepts. Relays, proposers and the ceremony itself apply the same rules.

use std::sync::Arc;

use tiercert_crypto::ceremony::verify_digest;
use tiercert_types::{Epoch, EpochInfo, Hash, Height};

use crate::{
    approval::Approvals,
    change::compute_change_id,
    chunk::{Body, Chunk, ChunkBatch},
    fragments::{FRAGMENT_BYTES, is_listed_fragment},
    progress::{Progress, Step},
};

/// The fragments of an approved change that are final so far.
#[derive(Clone, Default)]
pub(crate) struct PartialContent {
    pub change_id: Hash,
    /// 0 until the first fragment.
    pub fragment_count: usize,
    pub fragments: std::collections::BTreeMap<u32, bytes::Bytes>,
}

impl PartialContent {
    pub fn is_complete(&self) -> bool {
        self.fragment_count > 0 && self.fragments.len() == self.fragment_count
    }
}

/// A snapshot of a ceremony, for another thread. An outdated one can refuse a chunk, which its sender then repeats.
#[derive(Clone)]
pub struct ChunkFilter {
    pub(crate) chain_id: Hash,
    pub(crate) current: Arc<EpochInfo>,
    pub(crate) next_height: Height,
    pub(crate) approvals: Approvals,
    /// Present in [`Step::Content`].
    pub(crate) content: Option<PartialContent>,
    /// Present after [`Step::Content`], if the change is valid.
    pub(crate) progress: Option<Progress>,
}

impl ChunkFilter {
    /// Whether the ceremony would use `chunk` if it is authentic. It computes no hash and verifies no signature.
    pub fn is_needed(&self, chunk: &Chunk) -> bool {
        match &*chunk.0 {
            Body::Approval(approval) => {
                let min_sequence = self.approvals.get_min_sequence(approval.validator);
                let max_sequence = self.approvals.get_max_sequence(self.current.get_fault_bound());
                approval.epoch == self.current.epoch
                    && !self.is_ready()
                    && (min_sequence..=max_sequence).contains(&approval.sequence)
            }
            Body::Content { change_id, index, .. } => self.content.as_ref().is_some_and(|content| {
                content.change_id == *change_id && !content.fragments.contains_key(index)
            }),
            Body::Signed { envelope, .. } => {
                self.progress.as_ref().is_some_and(|progress| progress.is_needed(envelope))
            }
            Body::Fragment { manifest_digest, dealer, index, .. } => {
                self.progress.as_ref().is_some_and(|progress| {
                    progress.step == Step::Deal
                        && progress.dealers.is_fragment_missing(*dealer, manifest_digest, *index)
                })
            }
        }
    }

    /// Whether a needed `chunk` comes from its stated sender. That costs one hash of a fragment, or one signature
    /// verification.
    ///
    /// A proposer must check it: the ceremony ignores a block's chunks from the first needed one that fails.
    pub fn is_authentic(&self, chunk: &Chunk) -> bool {
        match (&*chunk.0, &self.progress) {
            (Body::Approval(approval), _) => approval.verify_signature(&self.chain_id, &self.current),
            (Body::Content { change_id, hashes, index, bytes }, _) => {
                compute_change_id(hashes) == *change_id && is_listed_fragment(hashes, *index, bytes)
            }
            (Body::Signed { envelope, signature }, Some(Progress { plan, .. })) => {
                (envelope.sender as usize) < plan.parties.len()
                    && verify_digest(
                        &plan.get_member(envelope.sender).vote_key,
                        &envelope.compute_digest(),
                        signature,
                    )
            }
            (Body::Fragment { dealer, index, bytes, .. }, Some(Progress { plan, dealers, .. })) => {
                let manifest = dealers.get_manifest(*dealer);
                bytes.len() == plan.get_fragment_size(*index)
                    && manifest
                        .is_some_and(|manifest| is_listed_fragment(&manifest.fragment_hashes, *index, bytes))
            }
            (Body::Signed { .. } | Body::Fragment { .. }, None) => false,
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.current.epoch
    }

    /// Returns the height of the last block that the filter reflects.
    pub fn get_height(&self) -> Height {
        self.next_height.saturating_sub(1)
    }

    /// Iterates over the missing bytes, in whole fragments, of each dealer that is publishing them and has not timed out.
    pub fn iter_missing_bytes(&self) -> impl Iterator<Item = usize> {
        let counts = self.progress.iter().flat_map(|progress| progress.dealers.iter_missing_counts());
        counts.map(|count| count * FRAGMENT_BYTES)
    }

    /// Groups `chunks`, which this filter needs, for sending.
    pub fn split_into_batches(&self, chunks: Vec<Chunk>) -> Vec<ChunkBatch> {
        // Before a change starts, a recipient's filter advances only with approvals.
        let height = if self.approvals.started_sequence == 0 { Height::ZERO } else { self.get_height() };
        let (mut batches, mut free_bytes) = (Vec::<ChunkBatch>::new(), 0);
        for chunk in chunks {
            if chunk.get_encoded_size() > free_bytes {
                batches.push(ChunkBatch { height, chunks: Vec::new() });
                free_bytes = ChunkBatch::MAX_BYTES - ChunkBatch::HEADER_BYTES;
            }
            free_bytes = free_bytes.saturating_sub(chunk.get_encoded_size());
            batches.last_mut().expect("a batch was added").chunks.push(chunk);
        }
        batches
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.progress.as_ref().is_some_and(|progress| progress.step == Step::Ready)
    }
}
