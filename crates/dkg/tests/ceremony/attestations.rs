//! Absent and unprepared members, and the freeze.

use tiercert_dkg::{
    Change, ChangeSummary, Eligibility, FaultKind, Step, encode_system_data,
    testing::{Cluster, Defect, ELIGIBLE},
};
use tiercert_types::Header;

use crate::{
    FIRST_NEW_INDEX, assert_next_epoch_certifies, assert_stalls_in, list_awaited_nodes, list_faults,
    publish_faulty_dealings, start_resharing,
};

#[test]
fn absent_members_of_the_genesis_and_absent_joiners_get_their_shares() {
    let mut cluster = start_resharing(Some(7));
    for node in [5, 6, 11] {
        cluster.nodes[node].is_online = false;
    }
    cluster.run_until(Step::Ready);
    assert_eq!(cluster.get_change_status().share_margin, Some(0));
    cluster.nodes[5].is_online = true;
    cluster.run_blocks(1);
    assert_eq!(cluster.get_change_status().share_margin, Some(1));
    assert_next_epoch_certifies(&mut cluster);
}

/// With a denied share, f' faulty members that withhold theirs would stop the full certificates.
#[test]
fn the_default_minimum_leaves_no_member_without_its_share() {
    let mut cluster = Cluster::new(4, 1, 13);
    cluster.nodes[12].is_online = false;
    let change = cluster.create_change(0..13);
    cluster.start_change(&change);
    cluster.run_until(Step::Deal);
    publish_faulty_dealings(&mut cluster, &[Defect::WrongPlaintext { index: 4 + 12, offset: 1 }]);
    assert_stalls_in(&mut cluster, Step::Attest);
    assert_eq!((cluster.get_change_status().missing_count, list_awaited_nodes(&cluster)), (1, vec![12]));
    let has_warning = |change: &Change| {
        let warnings = ChangeSummary::new(change, cluster.ceremony.get_current_epoch()).list_warnings();
        warnings.iter().any(|warning| warning.contains("survive only 3 faults, not f = 4"))
    };
    assert!(has_warning(&Change { min_attestations: Some(12), ..change.clone() }) && !has_warning(&change));
    cluster.nodes[12].is_online = true;
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_change_that_keeps_the_shares_tolerates_a_quarter_of_the_fault_bound_by_default() {
    let mut cluster = Cluster::new(13, 1, 13);
    cluster.nodes[11..].iter_mut().for_each(|node| node.is_online = false);
    cluster.start_change(&cluster.create_change(0..13));
    assert_stalls_in(&mut cluster, Step::Attest);
    assert_eq!((cluster.get_change_status().missing_count, list_awaited_nodes(&cluster)), (1, vec![11, 12]));
    cluster.nodes[11].is_online = true;
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn an_attestation_counts_only_for_the_sets_of_its_sender() {
    for absent_nodes in [&[0, 1, 2][..], &[8, 9, 10, 11]] {
        let mut cluster = start_resharing(Some(7));
        cluster.run_until(Step::Attest);
        absent_nodes.iter().for_each(|&node| cluster.nodes[node].is_online = false);
        let chunks =
            [cluster.get_forger(0).create_attestation(true), cluster.get_forger(7).create_attestation(false)];
        cluster.append_chunks(&chunks);
        assert_stalls_in(&mut cluster, Step::Attest);
    }
}

#[test]
fn an_unprepared_member_attests_only_for_the_old_set() {
    for eligibility in [
        Eligibility { has_history: false, ..ELIGIBLE },
        Eligibility { has_current_log: false, ..ELIGIBLE },
        Eligibility { has_connections: false, ..ELIGIBLE },
        Eligibility { protocol_versions: &[5], ..ELIGIBLE },
    ] {
        let mut cluster = Cluster::new(4, 1, 7);
        cluster.nodes[3].is_online = false;
        cluster.nodes[0].eligibility = eligibility;
        let change = Change { protocol_version: 6, ..cluster.create_change([0, 4, 5, 6]) };
        cluster.start_change(&change);
        assert_stalls_in(&mut cluster, Step::Attest);
        assert_eq!(list_awaited_nodes(&cluster), [0, 3]);
        cluster.start_change(&Change { sequence: 2, min_attestations: Some(3), ..change });
        assert_next_epoch_certifies(&mut cluster);
    }
}

#[test]
fn f_proposers_cannot_freeze_the_dealings_by_censoring_a_complaint() {
    let mut cluster = start_resharing(Some(7));
    publish_faulty_dealings(&mut cluster, &[Defect::WrongPlaintext { index: FIRST_NEW_INDEX, offset: 1 }]);
    cluster.run_until(Step::Attest);
    cluster.nodes[2].is_online = false;
    for proposer in [0, 1].repeat(20) {
        let system_data = encode_system_data(&cluster.collect_chunks(), usize::MAX);
        cluster.append_block(Header { proposer, ..cluster.create_header() }, system_data);
    }
    let status = cluster.get_change_status();
    assert_eq!((status.step, status.missing_count, status.missing_proposer_count), (Step::Attest, 0, 1));
    cluster.nodes[2].is_online = true;
    let system_data = encode_system_data(&cluster.collect_chunks(), usize::MAX);
    cluster.append_block(Header { proposer: 2, ..cluster.create_header() }, system_data);
    assert_eq!(list_faults(&cluster), [(0, FaultKind::WrongValue)]);
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn the_freeze_needs_no_further_proposer_once_all_have_attested() {
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Attest);
    cluster.run_blocks(1);
    assert_eq!(cluster.get_change_status().step, Step::Mask);
}
