//! The fragments of incomplete batches, bounded for each peer and in all.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tiercert_types::ValidatorIndex;

use super::{
    batch::{BatchId, DeliveredBatches},
    coding::{Codecs, Fragment, Layout},
};

/// The memory of a stored fragment: its whole packet, and its share of the maps.
const FRAGMENT_COST_BYTES: usize = 2048;

struct PartialBatch {
    layout: Layout,
    /// By fragment index. A group holds at most `data_count` of them.
    shards: BTreeMap<usize, Bytes>,
}

#[derive(Default)]
struct PeerState {
    delivered: DeliveredBatches,
    batches: BTreeMap<BatchId, PartialBatch>,
    byte_count: usize,
}

pub struct Reassembly {
    peers: HashMap<ValidatorIndex, PeerState>,
    byte_count: usize,
    max_peer_bytes: usize,
    max_bytes: usize,
}

impl Reassembly {
    pub fn new(max_peer_bytes: usize, max_bytes: usize) -> Self {
        Self { peers: HashMap::new(), byte_count: 0, max_peer_bytes, max_bytes }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the body of the batch that `fragment` completes.
    pub fn add_fragment(
        &mut self,
        peer: ValidatorIndex,
        fragment: Fragment,
        codecs: &mut Codecs,
    ) -> Option<Bytes> {
        let Fragment { id, layout, index, shard } = fragment;
        let state = self.peers.entry(peer).or_default();
        if state.delivered.contains(id) {
            return None;
        }
        let batch = state.batches.entry(id).or_insert(PartialBatch { layout, shards: BTreeMap::new() });
        let start = index - index % layout.get_group_length();
        if batch.layout != layout
            || batch.shards.range(start..start + layout.get_group_length()).count() == layout.data_count
            || batch.shards.insert(index, shard).is_some()
        {
            return None;
        }
        state.byte_count += FRAGMENT_COST_BYTES;
        self.byte_count += FRAGMENT_COST_BYTES;
        if batch.shards.len() == layout.group_count * layout.data_count {
            let body = codecs.decode_body(layout, &batch.shards);
            return self.finish_batch(peer, id).then_some(body);
        }
        if state.byte_count > self.max_peer_bytes {
            self.remove_oldest(peer);
        } else if self.byte_count > self.max_bytes {
            let (&largest, _) = self.peers.iter().max_by_key(|(_, state)| state.byte_count)?;
            self.remove_oldest(largest);
        }
        None
    }

    /// Frees the fragments of a batch, and returns whether this is its first delivery.
    pub fn finish_batch(&mut self, peer: ValidatorIndex, id: BatchId) -> bool {
        self.remove_batch(peer, id).delivered.insert(id)
    }

    /// Frees all fragments from `peer`.
    pub fn clear_peer(&mut self, peer: ValidatorIndex) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.batches.clear();
            self.byte_count -= std::mem::take(&mut state.byte_count);
        }
    }

    fn remove_oldest(&mut self, peer: ValidatorIndex) {
        if let Some(&id) = self.peers[&peer].batches.keys().next() {
            self.remove_batch(peer, id);
        }
    }

    fn remove_batch(&mut self, peer: ValidatorIndex, id: BatchId) -> &mut PeerState {
        let state = self.peers.entry(peer).or_default();
        let byte_count =
            state.batches.remove(&id).map_or(0, |batch| batch.shards.len() * FRAGMENT_COST_BYTES);
        state.byte_count -= byte_count;
        self.byte_count -= byte_count;
        state
    }
}
