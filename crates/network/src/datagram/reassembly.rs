//! The fragments of incomplete batches, bounded for each peer and in all.

use std::collections::BTreeMap;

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
    peers: BTreeMap<ValidatorIndex, PeerState>,
    byte_count: usize,
    max_peer_bytes: usize,
    max_bytes: usize,
}

impl Reassembly {
    pub fn new(max_peer_bytes: usize, max_bytes: usize) -> Self {
        Self { peers: BTreeMap::new(), byte_count: 0, max_peer_bytes, max_bytes }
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

#[cfg(test)]
mod tests {
    use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;
    use crate::datagram::batch::MAX_BODY_BYTES;

    fn encode_body(body: &[u8], sequence: u64, codecs: &mut Codecs) -> Vec<Bytes> {
        let (id, layout) = (BatchId { instance_id: 1, sequence }, Layout::choose(body.len()));
        let shards = (0..layout.group_count).flat_map(|index| codecs.encode_group(layout, body, index));
        shards
            .enumerate()
            .map(|(index, shard)| {
                let mut bytes = Vec::new();
                Fragment { id, layout, index, shard }.encode(&mut bytes);
                bytes.into()
            })
            .collect()
    }

    fn add_datagram(
        reassembly: &mut Reassembly,
        peer: u32,
        bytes: Bytes,
        codecs: &mut Codecs,
    ) -> Option<Bytes> {
        reassembly.add_fragment(ValidatorIndex(peer), Fragment::decode(bytes)?, codecs)
    }

    #[test]
    fn any_data_count_fragments_of_each_group_restore_the_body_once() {
        let (mut random, mut codecs) = (StdRng::seed_from_u64(1), Codecs::default());
        let mut reassembly = Reassembly::new(usize::MAX, usize::MAX);
        for (sequence, length) in (0..).zip((1..90_000).step_by(649).chain([MAX_BODY_BYTES])) {
            let (mut body, layout) = (vec![0; length], Layout::choose(length));
            random.fill_bytes(&mut body);
            let mut datagrams = Vec::new();
            for group in encode_body(&body, sequence, &mut codecs).chunks_mut(layout.get_group_length()) {
                group.shuffle(&mut random);
                datagrams.extend_from_slice(&group[..layout.data_count]);
            }
            datagrams.extend_from_within(..);
            datagrams.shuffle(&mut random);
            let bodies = datagrams
                .into_iter()
                .filter_map(|bytes| add_datagram(&mut reassembly, 0, bytes, &mut codecs));
            assert!(Vec::from_iter(bodies) == [body], "length {length}");
            assert_eq!(reassembly.get_byte_count(), 0);
        }
    }

    #[test]
    fn at_most_about_one_batch_in_1000_needs_a_repair_at_1_percent_loss() {
        let mut random = StdRng::seed_from_u64(1);
        for length in [100, 2500, 5000, 17_000, 50_000, 170_000] {
            let layout = Layout::choose(length);
            let mut is_group_lost = || {
                (0..layout.get_group_length()).filter(|_| random.random_bool(0.99)).count()
                    < layout.data_count
            };
            let failure_count =
                (0..50_000).filter(|_| (0..layout.group_count).any(|_| is_group_lost())).count();
            assert!(failure_count <= 70, "length {length}: {failure_count} of 50,000");
        }
    }

    #[test]
    fn incomplete_batches_are_bounded_and_evicted_from_the_largest_holder() {
        let (max_peer_bytes, max_bytes) = (20 * FRAGMENT_COST_BYTES, 50 * FRAGMENT_COST_BYTES);
        let (mut reassembly, mut codecs) = (Reassembly::new(max_peer_bytes, max_bytes), Codecs::default());
        let datagrams = encode_body(&[7; 2000], 0, &mut codecs);
        add_datagram(&mut reassembly, 0, datagrams[0].clone(), &mut codecs);
        for (peer, sequence) in (1..6).flat_map(|peer| (0..100).map(move |sequence| (peer, sequence))) {
            let bytes = encode_body(&[0; 2000], sequence, &mut codecs).remove(0);
            add_datagram(&mut reassembly, peer, bytes, &mut codecs);
            assert!(
                reassembly.get_byte_count()
                    <= max_bytes.min(FRAGMENT_COST_BYTES + peer as usize * max_peer_bytes)
            );
        }
        assert_eq!(
            add_datagram(&mut reassembly, 0, datagrams[2].clone(), &mut codecs).unwrap(),
            vec![7; 2000]
        );
        (1..6).for_each(|peer| reassembly.clear_peer(ValidatorIndex(peer)));
        assert_eq!(reassembly.get_byte_count(), 0);
    }

    #[test]
    fn corrupt_headers_stay_within_the_limit() {
        let (mut random, mut codecs) = (StdRng::seed_from_u64(1), Codecs::default());
        let mut reassembly = Reassembly::new(1 << 20, 1 << 20);
        for sequence in 0..3000 {
            for bytes in encode_body(&vec![1; random.random_range(1..8000)], sequence / 2, &mut codecs) {
                let mut bytes = bytes.to_vec();
                bytes[random.random_range(0..24)] ^= 1 << random.random_range(0..8);
                bytes.truncate(random.random_range(0..10_000));
                add_datagram(&mut reassembly, 0, bytes.into(), &mut codecs);
                assert!(reassembly.get_byte_count() <= 1 << 20);
            }
        }
    }
}
