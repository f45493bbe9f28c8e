//! Faulty and absent dealers, and complaints.

use tiercert_dkg::{
    Change, ChunkKind, FaultKind, ShareError, Step,
    testing::{Cluster, Defect},
};

use crate::{
    FIRST_NEW_INDEX, assert_next_epoch_certifies, assert_stalls_in, collect_node_chunks, list_awaited_nodes,
    list_faults, list_kinds, publish_faulty_dealings, start_resharing,
};

#[test]
fn f_dealers_with_any_defect_are_excluded() {
    for index in [7, FIRST_NEW_INDEX + 19] {
        for (defect, expected) in [
            (Defect::WrongPlaintext { index, offset: 1 }, FaultKind::WrongValue),
            (Defect::OversizedPlaintext { index }, FaultKind::WrongValue),
            (Defect::OutsideSubgroup { index }, FaultKind::WrongValue),
            (Defect::WrongDegree { index, offset: 1 }, FaultKind::WrongPolynomial),
            (Defect::WrongConstant, FaultKind::WrongPolynomial),
            (Defect::OutsideCurve { index }, FaultKind::MalformedDealing),
        ] {
            let mut cluster = start_resharing(None);
            publish_faulty_dealings(&mut cluster, &[defect; 2]);
            cluster.run_until(Step::Ready);
            assert_eq!(list_faults(&cluster), [(0, expected), (1, expected)], "{defect:?}");
            assert_next_epoch_certifies(&mut cluster);
        }
    }
}

#[test]
fn the_bisection_finds_exactly_the_invalid_dealings_of_a_new_group_key() {
    let mut cluster = Cluster::new(19, 1, 19);
    cluster.start_change(&Change { new_group_key: true, ..cluster.create_change(0..19) });
    cluster.run_until(Step::Deal);
    for (dealer, defect) in [(1, Defect::WrongConstant), (4, Defect::WrongDegree { index: 18, offset: -1 })] {
        cluster.append_chunks(&cluster.get_forger(dealer).create_dealing(Some(defect)));
    }
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster), [1, 4].map(|dealer| (dealer, FaultKind::WrongPolynomial)));
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn the_sum_exposes_a_commitment_outside_the_subgroup_whose_receiver_is_absent() {
    let mut cluster = start_resharing(Some(9));
    cluster.nodes[2].is_online = false;
    publish_faulty_dealings(&mut cluster, &[Defect::OutsideSubgroup { index: FIRST_NEW_INDEX }]);
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster), [(0, FaultKind::WrongPolynomial)]);
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_receiver_complains_about_errors_that_cancel_and_attests_only_after_the_exclusions() {
    let mut cluster = start_resharing(None);
    publish_faulty_dealings(&mut cluster, &[1, -1].map(|offset| Defect::WrongPlaintext { index: 4, offset }));
    cluster.run_until(Step::Attest);
    let complaints = collect_node_chunks(&mut cluster, 2);
    assert_eq!(list_kinds(&complaints), [ChunkKind::Complaint; 2]);
    cluster.append_chunks(&complaints);
    assert_eq!(list_kinds(&collect_node_chunks(&mut cluster, 2)), [ChunkKind::Attestation]);
    assert!(!list_kinds(&cluster.collect_chunks()).contains(&ChunkKind::Fragment), "no dealing is replaced");
}

#[test]
fn a_late_complaint_names_the_dealer_and_its_sender_neither_masks_nor_signs() {
    let mut cluster = start_resharing(Some(9));
    cluster.nodes[2].is_online = false;
    publish_faulty_dealings(&mut cluster, &[1, -1].map(|offset| Defect::WrongPlaintext { index: 4, offset }));
    cluster.run_until(Step::Mask);
    let complaints = collect_node_chunks(&mut cluster, 2);
    assert_eq!(list_kinds(&complaints), [ChunkKind::Complaint; 2]);
    cluster.append_chunks(&complaints);
    assert_eq!(collect_node_chunks(&mut cluster, 2), []);
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster), [0, 1].map(|dealer| (dealer, FaultKind::DeniedShare)));
    assert_eq!(cluster.get_change_status().share_margin, Some(9 - 7));
    let result = cluster.nodes[2].participant.derive_share(&cluster.ceremony);
    assert!(matches!(result, Err(ShareError::Denied { dealers }) if dealers.len() == 2));

    // The faulty dealers have left, so the next resharing supplies the share.
    cluster.enter_next_epoch();
    cluster.nodes[2].is_online = true;
    cluster.start_change(&Change { refresh_shares: true, ..cluster.create_change(2..12) });
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_false_complaint_excludes_no_dealer_and_ends_the_complaints_of_its_sender() {
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Attest);
    // Node 6 decrypts with its vote key, and node 11 with its encryption key.
    for (node, is_key_wrong) in [(5, false), (6, true), (10, false), (11, true)] {
        cluster.append_chunks(&[cluster.get_forger(node).create_complaint(0, is_key_wrong)]);
        assert!(
            !cluster.ceremony.get_filter().is_needed(&cluster.get_forger(node).create_complaint(1, false))
        );
    }
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster), [5, 6, 10, 11].map(|node| (node, FaultKind::FalseComplaint)));
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_copy_of_another_dealers_dealing_is_never_decrypted() {
    let mut cluster = start_resharing(None);
    let original = cluster.get_forger(1).create_dealing(None);
    let copy = Vec::from_iter(original.iter().map(|chunk| cluster.get_forger(0).adopt_chunk(chunk)));
    cluster.append_chunks(&[original, copy].concat());
    cluster.run_until(Step::Attest);
    assert_eq!(list_faults(&cluster), [(0, FaultKind::MalformedDealing)]);
    assert!(!list_kinds(&cluster.collect_chunks()).contains(&ChunkKind::Complaint));
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn no_dealing_serves_two_changes() {
    let mut cluster = start_resharing(None);
    let (dealing, own_manifest) =
        (cluster.get_forger(0).create_dealing(None), collect_node_chunks(&mut cluster, 1));
    cluster.start_change(&cluster.create_change(2..12));
    cluster.run_until(Step::Deal);
    assert!(dealing.iter().all(|chunk| !cluster.ceremony.get_filter().is_needed(chunk)));
    assert_ne!(collect_node_chunks(&mut cluster, 1), [cluster.get_forger(1).adopt_chunk(&own_manifest[0])]);
    cluster
        .append_chunks(&Vec::from_iter(dealing.iter().map(|chunk| cluster.get_forger(0).adopt_chunk(chunk))));
    cluster.run_until(Step::Ready);
    assert_eq!(list_faults(&cluster), [(0, FaultKind::MalformedDealing)]);
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn f_dealings_never_suffice() {
    let mut cluster = start_resharing(None);
    cluster.nodes[2..7].iter_mut().for_each(|node| node.is_online = false);
    assert_stalls_in(&mut cluster, Step::Deal);
    assert_eq!(
        (cluster.get_change_status().missing_count, list_awaited_nodes(&cluster)),
        (1, vec![2, 3, 4, 5])
    );
    for node in [0, 8] {
        let manifest = &cluster.get_forger(node).create_dealing(None)[0];
        assert!(!cluster.ceremony.get_filter().is_needed(manifest), "node {node} has dealt, or is a joiner");
    }
}

#[test]
fn a_timeout_asks_further_dealers_in_place_of_absent_and_incomplete_ones() {
    let mut cluster = start_resharing(None);
    assert_eq!(list_awaited_nodes(&cluster), [0, 1, 2, 3]);
    assert!(!cluster.ceremony.get_filter().is_needed(&cluster.get_forger(4).create_dealing(None)[0]));
    cluster.nodes[..2].iter_mut().for_each(|node| node.is_online = false);
    let mut manifest_count = 0;
    while cluster.get_change_status().step == Step::Deal {
        let manifest = cluster.get_forger(0).create_dealing(None).remove(0);
        manifest_count += usize::from(cluster.ceremony.get_filter().is_needed(&manifest));
        let chunks = [vec![manifest], cluster.collect_chunks()].concat();
        cluster.append_chunks(&chunks);
        assert!(cluster.blocks.len() < 50, "new manifests must not postpone the timeout");
    }
    assert_eq!(manifest_count, 4);
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_change_fails_if_all_dealers_are_excluded_and_a_later_one_succeeds() {
    let mut cluster = start_resharing(None);
    publish_faulty_dealings(&mut cluster, &[Defect::WrongConstant; 3]);
    assert_stalls_in(&mut cluster, Step::Failed);
    assert!(cluster.get_change_status().failure.unwrap().contains("all f+1 dealers"));
    cluster.start_change(&cluster.create_change(2..12));
    assert_next_epoch_certifies(&mut cluster);
}
