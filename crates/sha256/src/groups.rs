//! Divides messages into the groups that are hashed together.

use crate::{
    avx512::{LANE_COUNT, LaneHasher, MIN_USED_LANES},
    padding::{Block, count_blocks, write_padded},
    sha_extensions::PairHasher,
    single::hash_message,
};

/// A message of at most this many blocks waits for others with the same number, so that all end in the same round.
const MAX_MATCHED_BLOCK_COUNT: usize = 16;
/// This many longer messages are sorted by their length together.
const WINDOW_LENGTH: usize = 256;

/// The parts of a message, after the index of its digest.
type Message<'a, const PART_COUNT: usize> = (usize, [&'a [u8]; PART_COUNT]);

pub struct Hashers {
    lane_hasher: Option<LaneHasher>,
    pair_hasher: Option<PairHasher>,
}

impl Hashers {
    pub fn detect() -> Self {
        Self { lane_hasher: LaneHasher::detect(), pair_hasher: PairHasher::detect() }
    }

    #[cfg(test)]
    pub fn list_without_lanes() -> [Self; 2] {
        [PairHasher::detect(), None].map(|pair_hasher| Self { lane_hasher: None, pair_hasher })
    }

    pub fn hash_messages<'a, const PART_COUNT: usize>(
        &mut self,
        messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
    ) -> Vec<[u8; 32]> {
        let mut digests = Vec::with_capacity(messages.size_hint().0);
        // By the number of blocks, from 1 on. The last has the longer messages.
        let mut queues = [const { Vec::new() }; MAX_MATCHED_BLOCK_COUNT + 1];
        for parts in messages {
            let class = (count_blocks(&parts) - 1).min(MAX_MATCHED_BLOCK_COUNT);
            let queue = &mut queues[class];
            queue.push((digests.len(), parts));
            digests.push([0; 32]);
            if class < MAX_MATCHED_BLOCK_COUNT && queue.len() == LANE_COUNT {
                self.hash_group(queue, &mut digests);
                queue.clear();
            } else if queue.len() == WINDOW_LENGTH {
                self.hash_sorted(std::mem::take(queue), &mut digests);
            }
        }
        self.hash_sorted(queues.concat(), &mut digests);
        digests
    }

    fn hash_sorted<const PART_COUNT: usize>(
        &mut self,
        mut messages: Vec<Message<PART_COUNT>>,
        digests: &mut [[u8; 32]],
    ) {
        messages.sort_unstable_by_key(|(_, parts)| count_blocks(parts));
        messages.chunks(LANE_COUNT).for_each(|group| self.hash_group(group, digests));
    }

    fn hash_group<const PART_COUNT: usize>(
        &mut self,
        group: &[Message<PART_COUNT>],
        digests: &mut [[u8; 32]],
    ) {
        let inputs = group.iter().map(|(_, parts)| parts);
        if let Some(lanes) = self.lane_hasher.as_mut().and_then(|hasher| hasher.hash_group(inputs)) {
            return group.iter().zip(lanes).for_each(|((index, _), digest)| digests[*index] = digest);
        }
        for pair in group.chunks(2) {
            if let (Some(hasher), [first, second]) = (&mut self.pair_hasher, pair) {
                [digests[first.0], digests[second.0]] = hasher.hash_pair([&first.1, &second.1]);
            } else {
                pair.iter().for_each(|(index, parts)| digests[*index] = hash_message(parts));
            }
        }
    }

    /// All messages have the same padding, so it is written once.
    pub fn hash_nodes<'a, const CHILD_COUNT: usize>(
        &self,
        prefix: u8,
        mut nodes: impl Iterator<Item = [&'a [u8; 32]; CHILD_COUNT]>,
    ) -> Vec<[u8; 32]> {
        const { assert!(matches!(CHILD_COUNT, 1 | 2), "a node must have one block for each child") };
        let length = 1 + 32 * CHILD_COUNT;
        let mut padded: [Block; CHILD_COUNT] = [[0; _]; _];
        write_padded(&[&[prefix], [[0; 32]; CHILD_COUNT].as_flattened()], &mut padded);
        let (mut group, mut digests) = ([padded; LANE_COUNT], Vec::with_capacity(nodes.size_hint().0));
        loop {
            let mut count = 0;
            for (blocks, children) in group.iter_mut().zip(&mut nodes) {
                let (slots, _) = blocks.as_flattened_mut()[1..length].as_chunks_mut();
                slots.iter_mut().zip(children).for_each(|(slot, child)| *slot = *child);
                count += 1;
            }
            if let Some(hasher) = self.lane_hasher.as_ref().filter(|_| count >= MIN_USED_LANES) {
                digests.extend_from_slice(&hasher.hash_blocks(&group)[..count]);
            } else {
                for pair in group[..count].chunks(2) {
                    if let (Some(hasher), [first, second]) = (&self.pair_hasher, pair) {
                        digests.extend(hasher.hash_blocks([first, second]));
                    } else {
                        digests.extend(
                            pair.iter().map(|blocks| hash_message(&[&blocks.as_flattened()[..length]])),
                        );
                    }
                }
            }
            if count < LANE_COUNT {
                return digests;
            }
        }
    }
}
