//! SHA-256 of many messages at once: 16 in vector lanes where the processor has AVX-512, two with its SHA instructions, and
//! with `sha2` otherwise.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod padding;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;

use sha2::{Digest, Sha256};

#[cfg(target_arch = "x86_64")]
const GROUP_SIZE: usize = avx512::LANE_COUNT;
#[cfg(not(target_arch = "x86_64"))]
const GROUP_SIZE: usize = 1;

/// Returns the digest of the concatenation of `parts`.
pub fn hash_message(parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// Returns [`hash_message`] of each of `messages`.
pub fn hash_messages<'a, const PART_COUNT: usize>(
    mut messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
) -> Vec<[u8; 32]> {
    let (mut digests, mut group) = (Vec::with_capacity(messages.size_hint().0), Vec::new());
    #[cfg(target_arch = "x86_64")]
    let (mut hasher, mut pair_hasher) = (avx512::LaneHasher::detect(), sha_extensions::PairHasher::detect());
    loop {
        group.clear();
        group.extend(messages.by_ref().take(GROUP_SIZE));
        if group.is_empty() {
            return digests;
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(lanes) = hasher.as_mut().and_then(|hasher| hasher.hash_group(&group)) {
            digests.extend_from_slice(&lanes[..group.len()]);
            continue;
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(hasher) = &mut pair_hasher {
            let (pairs, unpaired) = group.as_chunks();
            pairs.iter().for_each(|pair| digests.extend(hasher.hash_pair(pair)));
            digests.extend(unpaired.iter().map(|parts| hash_message(parts)));
            continue;
        }
        digests.extend(group.iter().map(|parts| hash_message(parts)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_match_sha2_for_all_paddings_and_mixed_lengths() {
        let data = Vec::from_iter((0..4096_u32).flat_map(|index| hash_message(&[&index.to_be_bytes()])));
        for base_length in (0..300).chain([4000, 65_536]) {
            for (count, length_step) in [(0, 0), (1, 0), (16, 0), (27, 1), (35, 13), (32, 700)] {
                let messages = Vec::from_iter((0..count).map(|index| {
                    let message = &data[index..][..base_length + index * 7 % 16 * length_step];
                    <[_; 2]>::from(message.split_at(message.len().min(index)))
                }));
                let expected = Vec::from_iter(messages.iter().map(|parts| hash_message(parts)));
                assert_eq!(
                    hash_messages(messages.into_iter()),
                    expected,
                    "{count} from length {base_length}"
                );
            }
        }
    }
}
