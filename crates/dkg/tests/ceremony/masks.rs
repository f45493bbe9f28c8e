//! Wrong and missing masks, and what the chain reveals.

use tiercert_dkg::{
    ChunkKind, FaultKind, ShareError, Step,
    testing::{Cluster, Defect},
};
use tiercert_types::Hash;

use crate::{
    assert_next_epoch_certifies, assert_stalls_in, collect_node_chunks, list_awaited_nodes, list_faults,
    list_kinds, publish_faulty_dealings, start_resharing,
};

#[test]
fn wrong_masks_name_their_senders_and_do_not_count() {
    for values in [&[[1; 32]; 2][..], &[[0xff; 32]; 2], &[], &[[1; 32]; 3]] {
        let mut cluster = start_resharing(None);
        cluster.run_until(Step::Mask);
        let foreign_mask = collect_node_chunks(&mut cluster, 2).remove(0);
        let [first, second, joiner] = [0, 1, 7].map(|node| cluster.get_forger(node));
        cluster.append_chunks(&[
            first.create_mask(values),
            second.adopt_chunk(&foreign_mask),
            joiner.create_mask(values),
        ]);
        assert_eq!(list_faults(&cluster), [0, 1].map(|node| (node, FaultKind::WrongMask)));
        assert_eq!(
            (cluster.get_change_status().missing_count, list_awaited_nodes(&cluster)),
            (5, vec![2, 3, 4, 5, 6])
        );
        assert_next_epoch_certifies(&mut cluster);
    }
}

#[test]
fn no_mask_is_sent_or_accepted_before_the_freeze() {
    let mut cluster = start_resharing(None);
    while cluster.get_change_status().step != Step::Mask {
        assert!(!list_kinds(&cluster.collect_chunks()).contains(&ChunkKind::Mask));
        assert!(!cluster.ceremony.get_filter().is_needed(&cluster.get_forger(0).create_mask(&[])));
        cluster.run_blocks(1);
        assert!(cluster.blocks.len() < 10);
    }
}

#[test]
fn a_change_that_is_replaced_while_masks_are_sent_is_listed_as_exposed() {
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Mask);
    cluster.nodes[..3].iter_mut().for_each(|node| node.is_online = false);
    assert_stalls_in(&mut cluster, Step::Mask);
    let change_id = cluster.get_change_status().change_id;
    cluster.nodes[2].is_online = true;
    cluster.start_change(&cluster.create_change(2..9));
    assert_eq!(
        cluster.replay_from(cluster.ceremony.get_checkpoint().clone()).get_status().exposed_changes,
        [change_id]
    );
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_share_of_an_earlier_epoch_is_neither_masked_nor_kept() {
    let mut cluster = start_resharing(None);
    let stale_share = cluster.nodes[2].share.clone();
    cluster.enter_next_epoch();
    cluster.nodes[2].share = stale_share;
    cluster.nodes[2].restart_participant();
    cluster.start_change(&cluster.create_change(2..9));
    cluster.run_until(Step::Mask);
    assert_eq!(collect_node_chunks(&mut cluster, 2), []);
    cluster.start_change(&cluster.create_change(2..12));
    cluster.run_until(Step::Ready);
    assert!(matches!(
        cluster.nodes[2].participant.derive_share(&cluster.ceremony),
        Err(ShareError::MissingOldShare)
    ));
}

fn list_share_points(cluster: &Cluster) -> Vec<Hash> {
    let shares = cluster.nodes.iter().filter_map(|node| node.share.as_ref());
    shares
        .flat_map(|share| serde_json::from_str::<Vec<Hash>>(&serde_json::to_string(share).unwrap()).unwrap())
        .collect()
}

#[test]
fn the_chain_holds_no_share_of_a_complainant_or_an_absent_validator() {
    let mut cluster = start_resharing(Some(9));
    let old_points = list_share_points(&cluster);
    cluster.nodes[6].is_online = false;
    publish_faulty_dealings(&mut cluster, &[Defect::WrongPlaintext { index: 4, offset: 1 }; 2]);
    cluster.enter_next_epoch();
    let points = [old_points, list_share_points(&cluster)].concat();
    assert_eq!(points.len(), 2 * (7 + 10));
    for (_, system_data) in &cluster.blocks {
        assert!(system_data.windows(32).all(|window| points.iter().all(|point| point.0 != window)));
    }
}
