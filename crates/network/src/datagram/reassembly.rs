//! Received data until its delivery: the fragments of incomplete batches, and the messages of complete ones.
//!
//! The sender frees what is acknowledged, so at a limit the new fragment is refused, and its batch comes over TCP.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use tiercert_types::ValidatorIndex;

use super::{
    batch::{BatchId, DeliveredBatches, Messages},
    coding::{Codecs, Fragment, Layout},
};

/// The memory of a stored fragment: its whole packet, and its share of the maps.
const FRAGMENT_COST_BYTES: usize = 2048;
/// At a limit, an incomplete batch of this age is dropped. A running sender has long left it to TCP.
const MAX_BATCH_AGE: Duration = Duration::from_secs(30);

struct PartialBatch {
    layout: Layout,
    started_at: Instant,
    /// By fragment index. A group holds at most `data_count` of them.
    shards: BTreeMap<usize, Bytes>,
}

impl PartialBatch {
    fn get_cost_bytes(&self) -> usize {
        self.shards.len() * FRAGMENT_COST_BYTES
    }
}

#[derive(Default)]
struct PeerState {
    delivered: DeliveredBatches,
    batches: BTreeMap<BatchId, PartialBatch>,
    /// Each with its cost in bytes.
    complete_batches: VecDeque<(Messages, usize)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct Reassembly {
    peers: HashMap<ValidatorIndex, PeerState>,
    /// The peers with a complete batch, in the order of their turns.
    ready_peers: VecDeque<ValidatorIndex>,
    byte_count: usize,
    max_bytes: usize,
    next_expiry: Option<Instant>,
}

impl Reassembly {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// One peer gets at most a quarter of `max_bytes`. The last quarter is divided equally among the paths.
    pub fn admit_fragment(&mut self, peer: ValidatorIndex, path_count: usize, now: Instant) -> bool {
        let (quarter_bytes, total_bytes) = (self.max_bytes / 4, self.byte_count + FRAGMENT_COST_BYTES);
        let max_peer_bytes =
            if total_bytes <= 3 * quarter_bytes { quarter_bytes } else { quarter_bytes / path_count };
        let peer_bytes = self.peers.get(&peer).map_or(0, |state| state.byte_count) + FRAGMENT_COST_BYTES;
        let has_space = peer_bytes <= max_peer_bytes && total_bytes <= self.max_bytes;
        if !has_space && self.next_expiry <= Some(now) {
            self.next_expiry = Some(now + MAX_BATCH_AGE / 4);
            for peer in Vec::from_iter(self.peers.keys().copied()) {
                self.remove_batches(peer, |batch| now >= batch.started_at + MAX_BATCH_AGE);
            }
        }
        has_space
    }

    /// Requires `admit_fragment`.
    pub fn add_fragment(
        &mut self,
        peer: ValidatorIndex,
        fragment: Fragment,
        codecs: &mut Codecs,
        now: Instant,
    ) {
        let Fragment { id, layout, index, shard } = fragment;
        let state = self.peers.entry(peer).or_default();
        if state.delivered.contains(id) {
            return;
        }
        let batch = state.batches.entry(id).or_insert(PartialBatch {
            layout,
            started_at: now,
            shards: BTreeMap::new(),
        });
        let start = index - index % layout.get_group_length();
        if batch.layout != layout
            || batch.shards.range(start..start + layout.get_group_length()).count() == layout.data_count
            || batch.shards.insert(index, shard).is_some()
        {
            return;
        }
        state.byte_count += FRAGMENT_COST_BYTES;
        self.byte_count += FRAGMENT_COST_BYTES;
        if batch.shards.len() == layout.group_count * layout.data_count {
            if state.complete_batches.is_empty() {
                self.ready_peers.push_back(peer);
            }
            let messages = Messages::new(codecs.decode_body(layout, &batch.shards));
            state.complete_batches.push_back((messages, batch.get_cost_bytes()));
            state.batches.remove(&id);
            state.delivered.insert(id);
        }
    }

    pub fn count_ready_peers(&self) -> usize {
        self.ready_peers.len()
    }

    /// Gives the next peer its turn. Returns `None` if no peer is ready, or if that peer's batch is malformed.
    pub fn take_message(&mut self) -> Option<(ValidatorIndex, Bytes)> {
        let peer = self.ready_peers.pop_front()?;
        let state = self.peers.entry(peer).or_default();
        let message = state.complete_batches.front_mut().and_then(|(messages, _)| messages.next());
        if let Some((_, cost_bytes)) =
            state.complete_batches.pop_front_if(|(messages, _)| messages.is_empty())
        {
            state.byte_count -= cost_bytes;
            self.byte_count -= cost_bytes;
        }
        if state.complete_batches.is_empty() {
            state.complete_batches.shrink_to(4);
        } else {
            self.ready_peers.push_back(peer);
        }
        Some((peer, message?))
    }

    /// Frees the fragments of a batch that came over TCP, and returns whether this is its first delivery.
    pub fn finish_batch(&mut self, peer: ValidatorIndex, id: BatchId) -> bool {
        let state = self.peers.entry(peer).or_default();
        let byte_count = state.batches.remove(&id).map_or(0, |batch| batch.get_cost_bytes());
        state.byte_count -= byte_count;
        self.byte_count -= byte_count;
        state.delivered.insert(id)
    }

    /// Frees all fragments from `peer`.
    pub fn clear_peer(&mut self, peer: ValidatorIndex) {
        self.remove_batches(peer, |_| true);
    }

    fn remove_batches(&mut self, peer: ValidatorIndex, condition: impl Fn(&PartialBatch) -> bool) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let removed = state.batches.extract_if(.., |_, batch| condition(batch));
        let byte_count: usize = removed.map(|(_, batch)| batch.get_cost_bytes()).sum();
        state.byte_count -= byte_count;
        self.byte_count -= byte_count;
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;
    use crate::datagram::batch::{LENGTH_BYTES, MAX_BODY_BYTES, append_message};

    const PATH_COUNT: usize = 6;

    fn encode_message(message: &[u8], sequence: u64, codecs: &mut Codecs) -> Vec<Bytes> {
        let mut body = Vec::new();
        append_message(&mut body, message);
        let (id, layout) = (BatchId { instance_id: 1, sequence }, Layout::choose(body.len()));
        let shards = (0..layout.group_count).flat_map(|index| codecs.encode_group(layout, &body, index));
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
        let (peer, now) = (ValidatorIndex(peer), Instant::now());
        let fragment =
            Fragment::decode(bytes).filter(|_| reassembly.admit_fragment(peer, PATH_COUNT, now))?;
        reassembly.add_fragment(peer, fragment, codecs, now);
        Some(reassembly.take_message()?.1)
    }

    #[test]
    fn any_data_count_fragments_of_each_group_restore_the_body_once() {
        let (mut random, mut codecs) = (StdRng::seed_from_u64(1), Codecs::default());
        let mut reassembly = Reassembly::new(usize::MAX);
        for (sequence, length) in (0..).zip((LENGTH_BYTES..90_000).step_by(649).chain([MAX_BODY_BYTES])) {
            let (mut body, layout) = (vec![0; length - LENGTH_BYTES], Layout::choose(length));
            random.fill_bytes(&mut body);
            let mut datagrams = Vec::new();
            for group in encode_message(&body, sequence, &mut codecs).chunks_mut(layout.get_group_length()) {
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
    fn incomplete_batches_are_bounded_and_only_old_ones_are_dropped() {
        let max_bytes = 80 * FRAGMENT_COST_BYTES;
        let (mut reassembly, mut codecs) = (Reassembly::new(max_bytes), Codecs::default());
        let datagrams = encode_message(&[7; 2000], 0, &mut codecs);
        add_datagram(&mut reassembly, 0, datagrams[0].clone(), &mut codecs);
        for (peer, sequence) in (1..6).flat_map(|peer| (0..100).map(move |sequence| (peer, sequence))) {
            let (bytes, previous_bytes) =
                (encode_message(&[0; 2000], sequence, &mut codecs).remove(0), reassembly.get_byte_count());
            add_datagram(&mut reassembly, peer, bytes, &mut codecs);
            let limit = max_bytes.min(FRAGMENT_COST_BYTES + peer as usize * max_bytes / 4);
            assert!((previous_bytes..=limit).contains(&reassembly.get_byte_count()));
        }
        assert_eq!(
            add_datagram(&mut reassembly, 0, datagrams[2].clone(), &mut codecs).unwrap(),
            vec![7; 2000]
        );
        reassembly.clear_peer(ValidatorIndex(5));
        assert!(!reassembly.admit_fragment(ValidatorIndex(1), PATH_COUNT, Instant::now() + MAX_BATCH_AGE));
        assert_eq!(reassembly.get_byte_count(), 0);
    }

    #[test]
    fn corrupt_headers_stay_within_the_limit() {
        let (mut random, mut codecs) = (StdRng::seed_from_u64(1), Codecs::default());
        let mut reassembly = Reassembly::new(1 << 20);
        for sequence in 0..3000 {
            for bytes in encode_message(&vec![1; random.random_range(1..8000)], sequence / 2, &mut codecs) {
                let mut bytes = bytes.to_vec();
                bytes[random.random_range(0..24)] ^= 1 << random.random_range(0..8);
                bytes.truncate(random.random_range(0..10_000));
                add_datagram(&mut reassembly, 0, bytes.into(), &mut codecs);
                assert!(reassembly.get_byte_count() <= 1 << 20);
            }
        }
    }
}
