//! Finds the dealings of one change again. They can exceed a validator's memory, so it keeps only the latest fragments,
//! and reads the others from their blocks.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use bytes::Bytes;
use tiercert_crypto::ceremony::{Commitments, Evaluation};
use tiercert_types::Height;

use crate::{
    chunk::{Body, PartyIndex, Rank, decode_system_data},
    dealers::VerifiedManifest,
    fragments::{EVALUATIONS_PER_FRAGMENT, FRAGMENT_BYTES, is_listed_fragment},
    plan::Plan,
};

/// The stored blocks of a node.
#[derive(Clone)]
pub(crate) struct BlockSource {
    pub max_cached_bytes: usize,
    pub read_system_data: Arc<dyn Fn(Height) -> io::Result<Bytes> + Send + Sync>,
}

/// The rank of a dealer, and the index of its fragment.
type FragmentKey = (Rank, u32);

/// Every read is checked against the manifest, so damage is an error of this node, and never a dealer's fault.
pub(crate) struct DealingStore {
    plan: Arc<Plan>,
    /// Without it, every fragment stays cached.
    source: Option<BlockSource>,
    /// The height of each fragment, and its bytes while they are cached.
    fragments: BTreeMap<FragmentKey, (Height, Option<Bytes>)>,
    /// Oldest first.
    cached_keys: VecDeque<FragmentKey>,
}

impl DealingStore {
    pub fn new(plan: Arc<Plan>, source: Option<BlockSource>) -> Self {
        Self { plan, source, fragments: BTreeMap::new(), cached_keys: VecDeque::new() }
    }

    /// Replaces the fragment with the same `key` from the dealer's earlier attempt.
    pub fn insert_fragment(&mut self, key: FragmentKey, height: Height, bytes: Bytes) {
        self.fragments.insert(key, (height, Some(bytes)));
        self.cached_keys.push_back(key);
        let max_bytes = self.source.as_ref().map_or(usize::MAX, |source| source.max_cached_bytes);
        if self.cached_keys.len() > max_bytes / FRAGMENT_BYTES
            && let Some(key) = self.cached_keys.pop_front()
        {
            self.fragments.entry(key).and_modify(|(_, bytes)| *bytes = None);
        }
    }

    /// Returns `None` if a commitment is malformed.
    pub fn read_commitments(
        &self,
        rank: Rank,
        manifest: &VerifiedManifest,
    ) -> io::Result<Option<Commitments>> {
        let (mut bytes, mut last_block) = (Vec::with_capacity(self.plan.get_dealing_size()), None);
        for index in 0..self.plan.get_fragment_count() as u32 {
            bytes.extend_from_slice(&self.read_fragment((rank, index), manifest, &mut last_block)?);
        }
        Ok(Commitments::decode(&manifest.keys, &bytes))
    }

    pub fn read_evaluations(
        &self,
        rank: Rank,
        manifest: &VerifiedManifest,
        receiver: PartyIndex,
    ) -> io::Result<Vec<Evaluation>> {
        let get_fragment_index = |index: &usize| (index / EVALUATIONS_PER_FRAGMENT) as u32;
        let indices = self.plan.get_receiver(receiver).indices;
        let (mut evaluations, mut last_block) = (Vec::new(), None);
        for indices in
            indices.chunk_by(|first, second| get_fragment_index(first) == get_fragment_index(second))
        {
            let fragment =
                self.read_fragment((rank, get_fragment_index(&indices[0])), manifest, &mut last_block)?;
            let get_bytes = |index: usize| fragment.as_chunks().0[index % EVALUATIONS_PER_FRAGMENT];
            evaluations.extend(indices.iter().map(|&index| Evaluation { index, bytes: get_bytes(index) }));
        }
        Ok(evaluations)
    }

    /// `last_block` keeps the system data that was read last, since consecutive fragments often share a block.
    fn read_fragment(
        &self,
        (rank, index): FragmentKey,
        manifest: &VerifiedManifest,
        last_block: &mut Option<(Height, Bytes)>,
    ) -> io::Result<Bytes> {
        let is_listed = |bytes: &Bytes| is_listed_fragment(&manifest.fragment_hashes, index, bytes);
        let (height, cached) = self.fragments[&(rank, index)].clone();
        let fragment = match self.source.as_ref().filter(|_| cached.is_none()) {
            None => cached.filter(is_listed),
            Some(source) => {
                let system_data = match last_block.take() {
                    Some((last_height, system_data)) if last_height == height => system_data,
                    _ => (source.read_system_data)(height)?,
                };
                iter_fragments(&last_block.insert((height, system_data)).1, (rank, index)).find(is_listed)
            }
        };
        fragment.ok_or_else(|| {
            let dealer = self.plan.get_dealer(rank);
            let cause = format!(
                "fragment {index} of the dealing of validator {dealer} at height {height} is damaged"
            );
            io::Error::new(io::ErrorKind::InvalidData, cause)
        })
    }
}

/// A faulty proposer can include several fragments with one `key`.
fn iter_fragments(system_data: &[u8], key: FragmentKey) -> impl Iterator<Item = Bytes> {
    decode_system_data(system_data).filter_map(move |chunk| match &*chunk.0 {
        Body::Fragment { dealer, index, bytes, .. } if (*dealer, *index) == key => Some(bytes.clone()),
        _ => None,
    })
}
