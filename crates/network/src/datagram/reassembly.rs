//! Received data until its delivery: the fragments of incomplete batches, and the messages of complete ones.
//!
//! The sender frees what is acknowledged, so a batch is admitted or refused as a whole: its first fragment reserves the
//! memory for all. Concurrent batches could otherwise fill the limit with none complete. A refused batch comes over TCP.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;

use super::{
    batch::{BatchId, DeliveredBatches, Messages},
    coding::{Codecs, Fragment, Layout},
};
use crate::peer_slot::PeerSlot;

/// The memory of a stored fragment: its whole packet, and its share of the map of shards.
const FRAGMENT_COST_BYTES: usize = 1312;
/// The memory of a batch besides its fragments: its map entry, and the first node of its map of shards.
const BATCH_COST_BYTES: usize = 736;
/// At a limit, an incomplete batch without a new fragment for this time is dropped. A running sender has left it to TCP.
const MAX_BATCH_IDLE_TIME: Duration = Duration::from_secs(30);

/// The memory that a batch is charged from its first fragment to its delivery.
#[derive(Clone, Copy)]
struct Reservation {
    byte_count: usize,
    /// The part of `byte_count` that comes from the peer's own share of the last quarter: all or nothing.
    private_bytes: usize,
}

/// The sum of reservations.
#[derive(Default)]
struct Usage {
    byte_count: usize,
    private_bytes: usize,
}

impl Usage {
    fn add_reservation(&mut self, reservation: Reservation) {
        self.byte_count += reservation.byte_count;
        self.private_bytes += reservation.private_bytes;
    }

    fn remove_reservation(&mut self, reservation: Reservation) {
        self.byte_count -= reservation.byte_count;
        self.private_bytes -= reservation.private_bytes;
    }
}

struct PartialBatch {
    layout: Layout,
    reservation: Reservation,
    updated_at: Instant,
    /// By fragment index. A group holds at most `data_count` of them.
    shards: BTreeMap<usize, Bytes>,
}

#[derive(Default)]
struct PeerState {
    delivered: DeliveredBatches,
    batches: BTreeMap<BatchId, PartialBatch>,
    complete_batches: VecDeque<(Messages, Reservation)>,
    usage: Usage,
}

#[derive(Default)]
pub struct Reassembly {
    peers: HashMap<PeerSlot, PeerState>,
    /// The peers with a complete batch, in the order of their turns.
    ready_peers: VecDeque<PeerSlot>,
    usage: Usage,
    pub max_bytes: usize,
    next_expiry: Option<Instant>,
}

impl Reassembly {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.usage.byte_count
    }

    /// Returns whether the batch of `fragment` is delivered or has a reservation, which this makes if the limits allow.
    ///
    /// One peer gets at most a quarter of `max_bytes`. The last quarter is divided equally among the paths, so that the
    /// small batches of a peer also pass while its large ones help to fill the rest.
    pub fn admit_fragment(
        &mut self,
        peer: PeerSlot,
        &Fragment { id, layout, .. }: &Fragment,
        path_count: usize,
        now: Instant,
    ) -> bool {
        let state = self.peers.entry(peer).or_default();
        if state.batches.contains_key(&id) || state.delivered.contains(id) {
            return true;
        }
        let quarter_bytes = self.max_bytes / 4;
        let byte_count = BATCH_COST_BYTES + layout.group_count * layout.data_count * FRAGMENT_COST_BYTES;
        let is_shared = self.usage.byte_count - self.usage.private_bytes + byte_count <= 3 * quarter_bytes;
        let has_space = (is_shared || state.usage.private_bytes + byte_count <= quarter_bytes / path_count)
            && state.usage.byte_count + byte_count <= quarter_bytes
            && self.usage.byte_count + byte_count <= self.max_bytes;
        if has_space {
            let reservation =
                Reservation { byte_count, private_bytes: if is_shared { 0 } else { byte_count } };
            state.usage.add_reservation(reservation);
            self.usage.add_reservation(reservation);
            state
                .batches
                .insert(id, PartialBatch { layout, reservation, updated_at: now, shards: BTreeMap::new() });
        } else if self.next_expiry <= Some(now) {
            self.next_expiry = Some(now + MAX_BATCH_IDLE_TIME / 4);
            for peer in Vec::from_iter(self.peers.keys().copied()) {
                self.remove_batches(peer, |batch| now >= batch.updated_at + MAX_BATCH_IDLE_TIME);
            }
        }
        has_space
    }

    /// Requires `admit_fragment`.
    pub fn add_fragment(&mut self, peer: PeerSlot, fragment: Fragment, codecs: &mut Codecs, now: Instant) {
        let Fragment { id, layout, index, shard } = fragment;
        let state = self.peers.entry(peer).or_default();
        let Some(batch) = state.batches.get_mut(&id) else { return };
        let start = index - index % layout.get_group_length();
        if batch.layout != layout
            || batch.shards.range(start..start + layout.get_group_length()).count() == layout.data_count
            || batch.shards.insert(index, shard).is_some()
        {
            return;
        }
        batch.updated_at = now;
        if batch.shards.len() == layout.group_count * layout.data_count {
            if state.complete_batches.is_empty() {
                self.ready_peers.push_back(peer);
            }
            let messages = Messages::new(codecs.decode_body(layout, &batch.shards));
            state.complete_batches.push_back((messages, batch.reservation));
            state.batches.remove(&id);
            state.delivered.insert(id);
        }
    }

    pub fn count_ready_peers(&self) -> usize {
        self.ready_peers.len()
    }

    /// Gives the next peer its turn. Returns `None` if no peer is ready, or if that peer's batch is malformed.
    pub fn take_message(&mut self) -> Option<(PeerSlot, Bytes)> {
        let peer = self.ready_peers.pop_front()?;
        let state = self.peers.entry(peer).or_default();
        let message = state.complete_batches.front_mut().and_then(|(messages, _)| messages.next());
        if let Some((_, reservation)) =
            state.complete_batches.pop_front_if(|(messages, _)| messages.is_empty())
        {
            state.usage.remove_reservation(reservation);
            self.usage.remove_reservation(reservation);
        }
        if state.complete_batches.is_empty() {
            state.complete_batches.shrink_to(4);
        } else {
            self.ready_peers.push_back(peer);
        }
        Some((peer, message?))
    }

    /// Frees the fragments of a batch that came over TCP, and returns whether this is its first delivery.
    pub fn finish_batch(&mut self, peer: PeerSlot, id: BatchId) -> bool {
        let state = self.peers.entry(peer).or_default();
        if let Some(batch) = state.batches.remove(&id) {
            state.usage.remove_reservation(batch.reservation);
            self.usage.remove_reservation(batch.reservation);
        }
        state.delivered.insert(id)
    }

    /// Frees all fragments from `peer`.
    pub fn clear_peer(&mut self, peer: PeerSlot) {
        self.remove_batches(peer, |_| true);
    }

    /// Also frees the undelivered messages from `peer`, and the record of its delivered batches.
    pub fn remove_peer(&mut self, peer: PeerSlot) {
        if let Some(PeerState { usage: Usage { byte_count, private_bytes }, .. }) = self.peers.remove(&peer) {
            self.usage.remove_reservation(Reservation { byte_count, private_bytes });
            self.ready_peers.retain(|&other| other != peer);
        }
    }

    fn remove_batches(&mut self, peer: PeerSlot, condition: impl Fn(&PartialBatch) -> bool) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        for (_, batch) in state.batches.extract_if(.., |_, batch| condition(batch)) {
            state.usage.remove_reservation(batch.reservation);
            self.usage.remove_reservation(batch.reservation);
        }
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
        peer: usize,
        bytes: Bytes,
        codecs: &mut Codecs,
    ) -> Option<Bytes> {
        let (peer, now) = (PeerSlot(peer), Instant::now());
        let fragment = Fragment::decode(bytes)
            .filter(|fragment| reassembly.admit_fragment(peer, fragment, PATH_COUNT, now))?;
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
        let batch_bytes = BATCH_COST_BYTES + 2 * FRAGMENT_COST_BYTES;
        let max_bytes = 80 * batch_bytes;
        let (mut reassembly, mut codecs) = (Reassembly::new(max_bytes), Codecs::default());
        let datagrams = encode_message(&[7; 2000], 0, &mut codecs);
        add_datagram(&mut reassembly, 0, datagrams[0].clone(), &mut codecs);
        for (peer, sequence) in (1..6).flat_map(|peer| (0..100).map(move |sequence| (peer, sequence))) {
            let (bytes, previous_bytes) =
                (encode_message(&[0; 2000], sequence, &mut codecs).remove(0), reassembly.get_byte_count());
            add_datagram(&mut reassembly, peer, bytes, &mut codecs);
            let limit = max_bytes.min(batch_bytes + peer * max_bytes / 4);
            assert!((previous_bytes..=limit).contains(&reassembly.get_byte_count()));
        }
        assert_eq!(
            add_datagram(&mut reassembly, 0, datagrams[2].clone(), &mut codecs).unwrap(),
            vec![7; 2000]
        );
        reassembly.clear_peer(PeerSlot(5));
        let fragment = Fragment::decode(encode_message(&[0; 2000], 100, &mut codecs).remove(0)).unwrap();
        let expiry = Instant::now() + MAX_BATCH_IDLE_TIME;
        assert!(!reassembly.admit_fragment(PeerSlot(1), &fragment, PATH_COUNT, expiry));
        assert_eq!(reassembly.get_byte_count(), 0);
    }

    #[test]
    fn a_batch_that_still_receives_fragments_does_not_expire() {
        let (mut reassembly, mut codecs) = (Reassembly::new(40_000), Codecs::default());
        let (peer, mut now) = (PeerSlot(0), Instant::now());
        let oversized = Fragment::decode(encode_message(&[0; 20_000], 1, &mut codecs).remove(0)).unwrap();
        for bytes in encode_message(&[7; 5000], 0, &mut codecs) {
            let fragment = Fragment::decode(bytes).unwrap();
            assert!(!reassembly.admit_fragment(peer, &oversized, PATH_COUNT, now));
            assert!(reassembly.admit_fragment(peer, &fragment, PATH_COUNT, now));
            reassembly.add_fragment(peer, fragment, &mut codecs, now);
            now += MAX_BATCH_IDLE_TIME * 3 / 4;
        }
        assert_eq!(reassembly.take_message().unwrap().1, vec![7; 5000]);
    }

    #[test]
    fn a_small_batch_passes_while_large_ones_fill_the_shared_memory() {
        let (mut reassembly, mut codecs) = (Reassembly::new(1 << 20), Codecs::default());
        for (peer, sequence) in (0..6).flat_map(|peer| (0..2).map(move |sequence| (peer, sequence))) {
            let bytes = encode_message(&[0; 56_000], sequence, &mut codecs).remove(0);
            add_datagram(&mut reassembly, peer, bytes, &mut codecs);
        }
        let mut datagrams = encode_message(&[7; 30_000], 2, &mut codecs).into_iter();
        assert!(reassembly.get_byte_count() + 30_000 > 3 << 18);
        assert!(datagrams.any(|bytes| add_datagram(&mut reassembly, 0, bytes, &mut codecs).is_some()));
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
