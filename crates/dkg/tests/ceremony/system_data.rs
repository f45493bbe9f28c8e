//! Faulty proposers, and the stability of the encoding.

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_dkg::{
    Ceremony, Checkpoint, MAX_CHUNK_BYTES, Step, decode_system_data, encode_system_data,
    testing::{Cluster, Defect, Forger},
};
use tiercert_types::{Epoch, EpochInfo, Hash, Header, Height};

use crate::{
    assert_next_epoch_certifies, list_awaited_nodes, list_faults, publish_faulty_dealings, start_resharing,
};

/// Has a chunk of each kind.
fn run_change_with_complaint() -> Cluster {
    let mut cluster = start_resharing(None);
    publish_faulty_dealings(&mut cluster, &[Defect::OversizedPlaintext { index: 5 }, Defect::WrongConstant]);
    cluster.run_until(Step::Ready);
    cluster
}

#[test]
fn the_filter_passes_no_chunk_with_a_changed_byte() {
    let cluster = run_change_with_complaint();
    let current = cluster.ceremony.get_current_epoch().clone();
    let mut ceremony = Ceremony::new(&cluster.genesis, current, Checkpoint::new(Epoch::ZERO, Height(1)));
    let mut kinds = std::collections::BTreeSet::new();
    for (header, system_data) in &cluster.blocks {
        let filter = ceremony.get_filter();
        let is_accepted = |chunk: &_| filter.is_needed(chunk) && filter.is_authentic(chunk);
        for chunk in decode_system_data(system_data)
            .filter(|chunk| is_accepted(chunk) && kinds.insert(chunk.get_id().kind))
        {
            let original = encode_system_data([&chunk], MAX_CHUNK_BYTES);
            for offset in (0..original.len()).filter(|offset| *offset < 500 || offset % 97 == 0) {
                let mut bytes = original.to_vec();
                bytes[offset] ^= 1;
                assert!(
                    !decode_system_data(&bytes).any(|chunk| is_accepted(&chunk)),
                    "{chunk:?}, byte {offset}"
                );
            }
        }
        ceremony.apply_block(header, system_data).unwrap();
    }
    assert_eq!(kinds.len(), 7);
}

#[test]
fn proposers_that_corrupt_reorder_repeat_and_drop_chunks_blame_nobody() {
    for seed in 0..8 {
        let (mut cluster, mut generator) = (start_resharing(None), ChaCha8Rng::seed_from_u64(seed));
        let mut known_chunks = Vec::new();
        while cluster.get_change_status().step != Step::Ready {
            known_chunks.extend(cluster.collect_chunks());
            known_chunks.shuffle(&mut generator);
            known_chunks.truncate(30);
            let mut bytes = encode_system_data(known_chunks.iter().take(10), usize::MAX).to_vec();
            let offset = generator.random_range(0..bytes.len());
            match generator.random_range(0..3) {
                0 => bytes[offset] = generator.random(),
                1 => bytes.truncate(offset),
                _ => generator.fill(&mut bytes[offset..]),
            }
            cluster.append_block(cluster.create_header(), bytes.into());
            assert!(cluster.blocks.len() < 300, "seed {seed}");
        }
        assert_eq!(list_faults(&cluster), [], "seed {seed}");
        assert_next_epoch_certifies(&mut cluster);
    }
}

/// Two runs of `dkg` with the same inputs have one chain id, and so one change id.
#[test]
fn no_message_of_an_earlier_run_of_the_chain_counts() {
    let mut first = start_resharing(None);
    first.run_until(Step::Ready);
    let mut second = Cluster::new(7, 2, 12);
    for (header, system_data) in &first.blocks {
        second.append_block(Header { slot: header.slot + 1, ..header.clone() }, system_data.clone());
    }
    let status = second.get_change_status();
    assert_eq!(status.change_id, first.get_change_status().change_id);
    assert_eq!((status.step, status.missing_count), (Step::Deal, 3));
    second.run_until(Step::Attest);
    for (_, system_data) in &first.blocks {
        second.append_block(second.create_header(), system_data.clone());
    }
    assert_eq!((list_awaited_nodes(&second).len(), list_faults(&second)), (12, Vec::new()));
    assert_next_epoch_certifies(&mut second);
}

#[test]
fn a_block_costs_at_most_one_failed_verification() {
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Attest);
    let [first, last] = [2, 4].map(|node| cluster.get_forger(node).create_attestation(true));
    let forged = Forger { party: 3, ..cluster.get_forger(2) }.create_attestation(true);
    cluster.append_chunks(&[first, forged, last]);
    assert_eq!(list_awaited_nodes(&cluster)[..4], [0, 1, 3, 4]);
}

#[test]
fn an_oversized_chunk_does_not_decode_and_a_small_one_fills_the_remaining_capacity() {
    let cluster = start_resharing(None);
    let [large, small] =
        [MAX_CHUNK_BYTES / 32, 1].map(|count| cluster.get_forger(0).create_mask(&vec![[0; 32]; count]));
    assert_eq!(decode_system_data(&encode_system_data([&large], usize::MAX)).count(), 0);
    let system_data = encode_system_data([&large, &small, &small], 2 * small.get_encoded_size() - 1);
    assert_eq!(Vec::from_iter(decode_system_data(&system_data)), [small]);
}

#[test]
fn local_edits_of_the_genesis_do_not_affect_the_next_epoch() {
    let cluster = run_change_with_complaint();
    let mut current = EpochInfo::from(&*cluster.genesis);
    (current.members[3].address, current.members[3].host) = ("moved:1".into(), "moved".into());
    current.parameters.max_delay_ms = 1;
    let mut ceremony =
        Ceremony::new(&cluster.genesis, current.into(), Checkpoint::new(Epoch::ZERO, Height(1)));
    cluster
        .blocks
        .iter()
        .for_each(|(header, system_data)| ceremony.apply_block(header, system_data).unwrap());
    assert_eq!(ceremony.get_next_epoch(), cluster.ceremony.get_next_epoch());
}

/// Every later release must replay a stored ceremony, or its shares cannot be recovered.
#[test]
fn the_encoding_of_a_ceremony_is_stable() {
    let cluster = run_change_with_complaint();
    let digest =
        Hash::compute(&Vec::from_iter(cluster.blocks.iter().map(|(_, system_data)| &system_data[..])));
    assert_eq!(
        digest.to_string(),
        "8fc19842ec487db28ea62f2d987f378df52c1287fd8869387960f99b0d545ad1",
        "a released encoding of a chunk, a Change or its Parameters must keep decoding"
    );
}
