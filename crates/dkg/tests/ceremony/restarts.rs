//! Restarts, the recovery of a share, and local failures.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use tiercert_dkg::{
    Approval, Ceremony, Change, Checkpoint, ChunkKind, FRAGMENT_BYTES, Participant, ShareError, Step,
    encode_system_data,
    testing::{Cluster, Defect, ELIGIBLE},
};
use tiercert_types::{Epoch, Height};

use crate::{
    assert_next_epoch_certifies, collect_node_chunks, list_faults, list_kinds, publish_faulty_dealings,
    start_resharing,
};

fn restart_all(cluster: &mut Cluster) {
    let checkpoint = borsh::from_slice(&borsh::to_vec(cluster.ceremony.get_checkpoint()).unwrap()).unwrap();
    let ceremony = cluster.replay_from(checkpoint);
    assert_eq!(ceremony.get_status(), cluster.ceremony.get_status());
    assert_eq!(ceremony.get_next_epoch(), cluster.ceremony.get_next_epoch());
    assert_eq!(ceremony.get_ready_height(), cluster.ceremony.get_ready_height());
    cluster.ceremony = ceremony;
    cluster.nodes.iter_mut().for_each(|node| node.restart_participant());
}

#[test]
fn a_change_survives_a_restart_of_all_validators_after_any_chunk() {
    for chunk_count in 0..100 {
        let mut cluster = Cluster::new(4, 1, 5);
        // A dealing then has two fragments.
        cluster.start_change(&Change { share_width: 37, ..cluster.create_change(1..5) });
        for _ in 0..chunk_count {
            let chunks = cluster.collect_chunks();
            cluster.append_chunks(&chunks[..1]);
        }
        let step = cluster.get_change_status().step;
        restart_all(&mut cluster);
        cluster.run_until(Step::Ready);
        assert_eq!(list_faults(&cluster), []);
        assert!(
            cluster.nodes[1..]
                .iter_mut()
                .all(|node| node.participant.derive_share(&cluster.ceremony).is_ok())
        );
        if step == Step::Ready {
            return;
        }
    }
    panic!("the change needs 100 chunks or more");
}

#[test]
fn a_restarted_dealer_replaces_the_delayed_manifest_of_its_earlier_process() {
    let mut cluster = start_resharing(None);
    let earlier_dealing = cluster.get_forger(0).create_dealing(None);
    let manifest = collect_node_chunks(&mut cluster, 0);
    assert_eq!(collect_node_chunks(&mut cluster, 0), manifest, "a chunk repeats until it is final");
    cluster.append_chunks(&earlier_dealing[..1]);
    let manifest = collect_node_chunks(&mut cluster, 0);
    assert_eq!(list_kinds(&manifest), [ChunkKind::Manifest]);
    cluster.append_chunks(&[manifest, earlier_dealing].concat());
    let fragments = collect_node_chunks(&mut cluster, 0);
    assert_eq!(list_kinds(&fragments), [ChunkKind::Fragment]);
    cluster.append_chunks(&fragments);
    assert_eq!(cluster.get_change_status().missing_count, 2);
}

#[test]
fn the_vote_key_and_the_chain_recover_each_share() {
    let mut cluster = start_resharing(None);
    publish_faulty_dealings(&mut cluster, &[Defect::WrongConstant, Defect::OversizedPlaintext { index: 5 }]);
    cluster.run_until(Step::Ready);
    let ceremony = cluster.replay_from(Checkpoint::new(Epoch::ZERO, Height(1)));
    for (node, member) in cluster.nodes[2..].iter().zip(&cluster.ceremony.get_next_epoch().unwrap().members) {
        let share = Participant::new(node.vote_secret.clone(), None).derive_share(&ceremony).unwrap();
        assert_eq!(share.get_public_keys(), member.share_keys);
    }
}

#[test]
fn pending_approvals_need_no_replay() {
    let mut cluster = Cluster::new(4, 1, 5);
    let change = cluster.create_change(0..5);
    for node in 0..3 {
        cluster.submissions.push(cluster.get_forger(node).approve_unchecked(&change));
        cluster.run_blocks(1);
        assert_eq!(cluster.ceremony.get_checkpoint().next_height, cluster.ceremony.get_next_height());
        restart_all(&mut cluster);
    }
    assert_next_epoch_certifies(&mut cluster);
}

/// Replays the blocks of `cluster` into a ceremony that reads its dealings through `edit_system_data`.
fn replay_with_stored_blocks(
    cluster: &Cluster,
    max_cached_bytes: usize,
    edit_system_data: impl Fn(Bytes) -> Bytes + Send + Sync + 'static,
) -> Ceremony {
    let (blocks, current) = (cluster.blocks.clone(), cluster.ceremony.get_current_epoch().clone());
    let mut ceremony = Ceremony::new(&cluster.genesis, current, Checkpoint::new(Epoch::ZERO, Height(1)))
        .with_stored_blocks(max_cached_bytes, move |height| {
            Ok(edit_system_data(blocks[height.0 as usize - 1].1.clone()))
        });
    for (header, system_data) in &cluster.blocks {
        ceremony.apply_block(header, system_data).unwrap();
    }
    ceremony
}

#[test]
fn stored_blocks_yield_the_same_exclusions_and_shares_with_any_cache_size() {
    let mut cluster = Cluster::new(7, 1, 12);
    // A dealing then has two fragments.
    cluster.start_change(&Change { share_width: 15, ..cluster.create_change(2..12) });
    cluster.run_until(Step::Deal);
    let abandoned_attempt = cluster.get_forger(2).create_dealing(None);
    cluster.append_chunks(&abandoned_attempt[..2]);
    publish_faulty_dealings(&mut cluster, &[Defect::WrongConstant, Defect::OversizedPlaintext { index: 5 }]);
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster).len(), 2);
    for max_cached_bytes in [0, 3 * FRAGMENT_BYTES, Ceremony::CACHED_BYTES] {
        let has_read = Arc::new(AtomicBool::new(false));
        let read_flag = has_read.clone();
        let ceremony = replay_with_stored_blocks(&cluster, max_cached_bytes, move |system_data| {
            read_flag.store(true, Ordering::Relaxed);
            system_data
        });
        assert_eq!(ceremony.get_status(), cluster.ceremony.get_status());
        assert_eq!(ceremony.get_next_epoch(), cluster.ceremony.get_next_epoch());
        for node in &cluster.nodes[2..] {
            Participant::new(node.vote_secret.clone(), None).derive_share(&ceremony).unwrap();
        }
        assert_eq!(has_read.load(Ordering::Relaxed), max_cached_bytes < Ceremony::CACHED_BYTES);
    }
}

#[test]
fn a_damaged_block_stops_its_node_and_selects_no_other_outcome() {
    let mut cluster = Cluster::new(7, 2, 12);
    cluster.start_change(&cluster.create_change(2..12));
    cluster.run_until(Step::Deal);
    publish_faulty_dealings(&mut cluster, &[Defect::WrongConstant]);
    cluster.run_until(Step::Attest);
    let (header, system_data) =
        (cluster.create_header(), encode_system_data(&cluster.collect_chunks(), usize::MAX));
    let is_damaged = Arc::new(AtomicBool::new(false));
    let damage_flag = is_damaged.clone();
    cluster.ceremony = replay_with_stored_blocks(&cluster, 0, move |system_data| {
        // A block with fragments ends with a ciphertext, so all its chunks still decode.
        let mut bytes = Vec::from(system_data);
        *bytes.last_mut().unwrap() ^= u8::from(damage_flag.load(Ordering::Relaxed));
        bytes.into()
    });
    is_damaged.store(true, Ordering::Relaxed);

    let mut participant = Participant::new(cluster.nodes[11].vote_secret.clone(), None);
    assert!(
        participant.collect_chunks(&cluster.ceremony, &ELIGIBLE).unwrap_err().to_string().contains("damaged")
    );
    assert!(cluster.ceremony.apply_block(&header, &system_data).is_err());
    assert!(cluster.ceremony.apply_block(&header, &[]).unwrap_err().to_string().contains("a failed read"));
    assert!(matches!(participant.derive_share(&cluster.ceremony), Err(ShareError::Read(_))));

    cluster.ceremony = cluster.replay_from(cluster.ceremony.get_checkpoint().clone());
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn checkpoint_of_another_node_verifies_only_with_its_signed_approvals() {
    let mut cluster = Cluster::new(4, 1, 5);
    cluster.start_change(&cluster.create_change(1..5));
    let (checkpoint, current) = (cluster.ceremony.get_checkpoint(), cluster.ceremony.get_current_epoch());
    assert!(
        checkpoint.has_started_change() && checkpoint.verify_approvals(&cluster.genesis.chain_id, current)
    );
    let bytes = borsh::to_vec(checkpoint).unwrap();
    // Nothing signs `next_height`, which follows the epoch.
    for index in (0..8).chain(16..bytes.len()) {
        let mut edited = bytes.clone();
        edited[index] ^= 1;
        let edited = borsh::from_slice::<Checkpoint>(&edited);
        assert!(
            !edited.is_ok_and(|edited| edited.verify_approvals(&cluster.genesis.chain_id, current)),
            "{index}"
        );
    }
}

/// Asserts that a validator whose `checkpoint` passes verification sends nothing that counts in the ceremony of `cluster`.
#[track_caller]
fn assert_checkpoint_yields_no_mask(cluster: &Cluster, checkpoint: &Checkpoint) {
    assert!(checkpoint.verify_approvals(&cluster.genesis.chain_id, cluster.ceremony.get_current_epoch()));
    assert_eq!(cluster.get_change_status().step, Step::Mask);
    let (ceremony, node) = (cluster.replay_from(checkpoint.clone()), &cluster.nodes[6]);
    let mut participant = Participant::new(node.vote_secret.clone(), node.share.clone());
    let chunks = participant.collect_chunks(&ceremony, &ELIGIBLE).unwrap();
    assert_eq!((ceremony.get_status().change.unwrap().step, list_kinds(&chunks)), (Step::Deal, vec![]));
}

/// The order of the approvals is that of the dealers. With ranks 2 and 4 swapped, the fragments of dealer 2 do not count,
/// and those of the spare dealer 3 do. Masks with three different sums can reveal a share.
#[test]
fn a_checkpoint_with_reordered_approvals_yields_no_mask_with_other_dealings() {
    let mut liar = Cluster::new(7, 2, 12);
    let change = liar.create_change(2..12);
    let submissions = [2, 3, 4, 1, 0].map(|node| liar.get_forger(node).approve_unchecked(&change));
    let approvals = submissions.iter().flat_map(|submission| submission.collect_chunks(&liar.ceremony));
    liar.append_chunks(&Vec::from_iter(approvals));
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Mask);
    assert_checkpoint_yields_no_mask(&cluster, liar.ceremony.get_checkpoint());
}

/// The pending approvals decide which forged approval is needed, and so ends the evaluation of its block.
#[test]
fn a_checkpoint_with_another_approval_yields_no_mask() {
    let mut cluster = start_resharing(None);
    let mut bytes = borsh::to_vec(cluster.ceremony.get_checkpoint()).unwrap();
    let later = cluster.get_forger(5).approve_unchecked(&cluster.create_change(0..12));
    let Approval { change_id, sequence, validator, signature, .. } = later.get_approval().clone();
    let proposals = vec![(change_id, sequence, vec![validator], vec![signature])];
    // The empty list of proposals follows the epoch, `next_height` and `started_sequence`.
    bytes.splice(24..28, borsh::to_vec(&proposals).unwrap());
    cluster.run_until(Step::Mask);
    assert_checkpoint_yields_no_mask(&cluster, &borsh::from_slice(&bytes).unwrap());
}

/// Whoever later obtains a dealer's keys and files must not be able to repeat its dealing.
#[test]
fn nothing_that_a_dealer_stores_determines_its_dealing() {
    let mut cluster = start_resharing(None);
    let [first, second] = [(); 2].map(|()| {
        cluster.nodes[0].restart_participant();
        collect_node_chunks(&mut cluster, 0)
    });
    assert_eq!([list_kinds(&first), list_kinds(&second)], [[ChunkKind::Manifest]; 2]);
    assert_ne!(first, second);
}
