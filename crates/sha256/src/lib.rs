//! SHA-256 of many messages at once: 16 in vector lanes where the processor has AVX-512, two with its SHA instructions, and
//! with `sha2` otherwise.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod padding;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;

use sha2::{Digest, Sha256};

/// This many messages are sorted by their length together, so that those of one group end in the same round.
#[cfg(target_arch = "x86_64")]
const WINDOW_LENGTH: usize = 256;

/// Returns the digest of the concatenation of `parts`.
pub fn hash_message(parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// Returns [`hash_message`] of each of `messages`.
#[cfg(not(target_arch = "x86_64"))]
pub fn hash_messages<'a, const PART_COUNT: usize>(
    messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
) -> Vec<[u8; 32]> {
    messages.map(|parts| hash_message(&parts)).collect()
}

/// Returns [`hash_message`] of each of `messages`.
#[cfg(target_arch = "x86_64")]
pub fn hash_messages<'a, const PART_COUNT: usize>(
    messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
) -> Vec<[u8; 32]> {
    hash_with(messages, avx512::LaneHasher::detect(), sha_extensions::PairHasher::detect())
}

#[cfg(target_arch = "x86_64")]
fn hash_with<'a, const PART_COUNT: usize>(
    mut messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
    mut lane_hasher: Option<avx512::LaneHasher>,
    mut pair_hasher: Option<sha_extensions::PairHasher>,
) -> Vec<[u8; 32]> {
    let mut digests = Vec::with_capacity(messages.size_hint().0);
    let (mut window, mut keys) = (Vec::new(), Vec::new());
    loop {
        window.clear();
        window.extend(messages.by_ref().take(WINDOW_LENGTH));
        if window.is_empty() {
            return digests;
        }
        // The number of blocks and the index, as one integer.
        keys.clear();
        keys.extend(
            window
                .iter()
                .enumerate()
                .map(|(index, parts)| padding::count_blocks(parts) * WINDOW_LENGTH + index),
        );
        keys.sort_unstable();
        let first_index = digests.len();
        digests.resize(first_index + window.len(), [0; 32]);
        let outputs = &mut digests[first_index..];
        for group in keys.chunks(avx512::LANE_COUNT) {
            let inputs = group.iter().map(|key| &window[key % WINDOW_LENGTH]);
            if let Some(lanes) = lane_hasher.as_mut().and_then(|hasher| hasher.hash_group(inputs)) {
                group.iter().zip(lanes).for_each(|(key, digest)| outputs[key % WINDOW_LENGTH] = digest);
                continue;
            }
            for pair in group.chunks(2) {
                if let (Some(hasher), &[first, second]) = (&mut pair_hasher, pair) {
                    let (first, second) = (first % WINDOW_LENGTH, second % WINDOW_LENGTH);
                    [outputs[first], outputs[second]] = hasher.hash_pair([&window[first], &window[second]]);
                } else {
                    for index in pair.iter().map(|key| key % WINDOW_LENGTH) {
                        outputs[index] = hash_message(&window[index]);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_match_sha2_for_all_paddings_and_mixed_lengths() {
        let data = Vec::from_iter((0..4096_u32).flat_map(|index| hash_message(&[&index.to_be_bytes()])));
        for base_length in (0..300).chain([4000, 65_536]) {
            for (count, length_step) in [(0, 0), (1, 0), (16, 0), (27, 1), (35, 13), (32, 700), (530, 9)] {
                let messages = Vec::from_iter((0..count).map(|index| {
                    let message = &data[index..][..base_length + index * 7 % 16 * length_step];
                    <[_; 2]>::from(message.split_at(message.len().min(index)))
                }));
                let expected = Vec::from_iter(messages.iter().map(|parts| hash_message(parts)));
                let description = format!("{count} from length {base_length}");
                assert_eq!(hash_messages(messages.iter().copied()), expected, "{description}");
                #[cfg(target_arch = "x86_64")]
                for pair_hasher in [sha_extensions::PairHasher::detect(), None] {
                    assert_eq!(
                        hash_with(messages.iter().copied(), None, pair_hasher),
                        expected,
                        "{description}"
                    );
                }
            }
        }
    }
}
