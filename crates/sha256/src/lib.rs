//! SHA-256 of many messages at once: 16 in vector lanes where the processor has AVX-512, two with its SHA instructions, and
//! with `sha2` otherwise.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod groups;
#[cfg(target_arch = "x86_64")]
mod padding;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;
mod single;

pub use single::hash_message;

/// Returns [`hash_message`] of each of `messages`.
pub fn hash_messages<'a, const PART_COUNT: usize>(
    messages: impl Iterator<Item = [&'a [u8]; PART_COUNT]>,
) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    return groups::Hashers::detect().hash_messages(messages);
    #[cfg(not(target_arch = "x86_64"))]
    messages.map(|parts| hash_message(&parts)).collect()
}

/// Likewise for the nodes of a Merkle tree: each message is `prefix` and one or two digests.
pub fn hash_nodes<'a, const CHILD_COUNT: usize>(
    prefix: u8,
    nodes: impl Iterator<Item = [&'a [u8; 32]; CHILD_COUNT]>,
) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    return groups::Hashers::detect().hash_nodes(prefix, nodes);
    #[cfg(not(target_arch = "x86_64"))]
    nodes.map(|children| hash_message(&[&[prefix], children.map(|child| *child).as_flattened()])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_digests(count: u32) -> Vec<[u8; 32]> {
        Vec::from_iter((0..count).map(|index| hash_message(&[&index.to_be_bytes()])))
    }

    #[test]
    fn digests_match_sha2_for_all_paddings_and_mixed_lengths() {
        let data = create_digests(4096).concat();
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
                for mut hashers in groups::Hashers::list_without_lanes() {
                    assert_eq!(hashers.hash_messages(messages.iter().copied()), expected, "{description}");
                }
            }
        }
    }

    fn check_nodes<const CHILD_COUNT: usize>(digests: &[[u8; 32]]) {
        let nodes = digests.as_chunks::<CHILD_COUNT>().0;
        let expected = Vec::from_iter(nodes.iter().map(|node| hash_message(&[&[9], node.as_flattened()])));
        assert_eq!(hash_nodes(9, nodes.iter().map(<[_; _]>::each_ref)), expected);
        #[cfg(target_arch = "x86_64")]
        for hashers in groups::Hashers::list_without_lanes() {
            assert_eq!(hashers.hash_nodes(9, nodes.iter().map(<[_; _]>::each_ref)), expected);
        }
    }

    #[test]
    fn digests_of_nodes_match_sha2_for_any_count() {
        for count in 0..100 {
            check_nodes::<1>(&create_digests(count));
            check_nodes::<2>(&create_digests(count));
        }
    }
}
