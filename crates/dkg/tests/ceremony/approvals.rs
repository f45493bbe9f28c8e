//! The start of a change, and its replacement.

use tiercert_dkg::{
    ApprovedChange, Change, ChunkKind, Step, Submission,
    testing::{Cluster, Forger},
};
use tiercert_types::{Hash, ValidatorIndex};

use crate::{assert_next_epoch_certifies, assert_stalls_in, list_kinds, start_resharing};

fn publish_approvals(cluster: &mut Cluster, change: &Change, nodes: &[usize]) {
    let submissions = nodes.iter().map(|&node| cluster.get_forger(node).approve_unchecked(change));
    let chunks =
        Vec::from_iter(submissions.flat_map(|submission| submission.collect_chunks(&cluster.ceremony)));
    cluster.append_chunks(&chunks);
}

/// Appends the system data of every earlier block again.
fn repeat_blocks(cluster: &mut Cluster) {
    for (_, system_data) in cluster.blocks.clone() {
        cluster.append_block(cluster.create_header(), system_data);
    }
}

#[test]
fn a_change_starts_with_the_latest_approvals_of_t_distinct_validators() {
    let mut cluster = Cluster::new(7, 1, 9);
    let (first, rival) = (cluster.create_change(0..8), cluster.create_change(0..9));
    publish_approvals(&mut cluster, &first, &[3, 0, 1, 2, 2, 2]);
    publish_approvals(&mut cluster, &rival, &[3, 4]);
    let second = cluster.create_change(1..8);
    publish_approvals(&mut cluster, &second, &[0]);
    publish_approvals(&mut cluster, &first, &[5]);
    repeat_blocks(&mut cluster);
    let status = cluster.ceremony.get_status();
    let approvers = status
        .proposals
        .iter()
        .map(|proposal| Vec::from_iter(proposal.approvers.iter().map(|index| index.0)));
    assert_eq!(Vec::from_iter(approvers), [vec![0], vec![1, 2, 3, 5], vec![4]]);
    assert_eq!((status.change, status.next_sequence), (None, 3));
    publish_approvals(&mut cluster, &first, &[6]);
    assert_eq!(cluster.get_change_status().change_id, first.compute_id());
}

#[test]
fn an_approval_by_another_key_or_for_another_chain_does_not_count() {
    let mut cluster = Cluster::new(4, 1, 5);
    let change = cluster.create_change(0..5);
    for party in [1, 4, u32::MAX] {
        let submission = Forger { party, ..cluster.get_forger(0) }.approve_unchecked(&change);
        cluster.append_chunks(&submission.collect_chunks(&cluster.ceremony));
    }
    publish_approvals(&mut cluster, &Change { chain_id: Hash::default(), ..change }, &[0, 1, 2]);
    let status = cluster.ceremony.get_status();
    assert_eq!((status.proposals, status.change), (vec![], None));
}

#[test]
fn f_validators_publish_a_bounded_number_of_approvals_and_block_no_change() {
    let mut cluster = Cluster::new(7, 1, 8);
    for sequence in (1..40).chain([u64::MAX]) {
        let change = Change { sequence, ..cluster.create_change(0..4) };
        publish_approvals(&mut cluster, &change, &[5, 6]);
    }
    assert_eq!(cluster.blocks.iter().filter(|(_, system_data)| !system_data.is_empty()).count(), 16);
    cluster.start_change(&cluster.create_change(0..8));
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_later_change_replaces_one_in_any_step_before_it_is_ready() {
    for step in [Step::Content, Step::Deal, Step::Attest, Step::Mask] {
        let mut cluster = Cluster::new(4, 1, 6);
        cluster.start_change(&cluster.create_change(0..5));
        cluster.run_until(step);
        let delayed_chunks = cluster.collect_chunks();
        cluster.start_change(&cluster.create_change(0..6));
        cluster.run_until(step);
        let status = cluster.get_change_status();
        cluster.append_chunks(&delayed_chunks);
        repeat_blocks(&mut cluster);
        let later_status = cluster.get_change_status();
        assert_eq!(
            (later_status.sequence, later_status.waiting_for, later_status.faults),
            (2, status.waiting_for, vec![])
        );
        assert_eq!(cluster.ceremony.get_status().exposed_changes.len(), usize::from(step == Step::Mask));
        assert_next_epoch_certifies(&mut cluster);
        assert_eq!(cluster.ceremony.get_current_epoch().members.len(), 6);
    }
}

#[test]
fn a_ready_change_is_never_replaced_and_applies_once() {
    let mut cluster = Cluster::new(4, 1, 5);
    cluster.start_change(&cluster.create_change(0..5));
    cluster.run_until(Step::Mask);
    let submissions =
        [0, 1, 2].map(|node| cluster.get_forger(node).approve_unchecked(&cluster.create_change(1..5)));
    let approvals = submissions.map(|submission| submission.collect_chunks(&cluster.ceremony)).concat();
    let masks = cluster.collect_chunks();
    cluster.append_chunks(&[approvals, masks].concat());
    let next_epoch = cluster.ceremony.get_next_epoch().unwrap();
    repeat_blocks(&mut cluster);
    assert_eq!(cluster.ceremony.get_next_epoch(), Some(next_epoch));
    cluster.enter_next_epoch();
    repeat_blocks(&mut cluster);
    let status = cluster.ceremony.get_status();
    assert_eq!((status.proposals, status.change), (vec![], None));
}

#[test]
fn few_approvers_send_the_content_and_any_one_suffices() {
    let mut cluster = Cluster::new(13, 1, 13);
    let change = cluster.create_change(0..12);
    cluster.start_change(&change);
    assert_eq!(list_kinds(&cluster.collect_chunks()), [ChunkKind::Content; 2]);
    cluster.submissions.clear();
    assert_stalls_in(&mut cluster, Step::Content);
    let current = cluster.ceremony.get_current_epoch();
    let approved =
        ApprovedChange::sign(change, &cluster.genesis, current, &cluster.nodes[12].vote_secret).unwrap();
    cluster.submissions.push(Submission::new(&approved, &cluster.ceremony).unwrap());
    cluster.run_until(Step::Deal);
    assert!(Submission::new(&approved, &cluster.ceremony).unwrap().is_finished(&cluster.ceremony));
}

#[test]
fn a_refused_submission_names_its_cause() {
    let mut cluster = start_resharing(None);
    let sign_change = |change: Change, node: usize| {
        ApprovedChange::sign(
            change,
            &cluster.genesis,
            cluster.ceremony.get_current_epoch(),
            &cluster.nodes[node].vote_secret,
        )
    };
    let change = cluster.create_change(0..8);
    assert!(sign_change(change.clone(), 7).unwrap_err().to_string().contains("no validator of epoch 0"));
    let outdated = sign_change(Change { sequence: 1, ..change.clone() }, 0).unwrap();
    let valid = sign_change(change, 0).unwrap();
    let (mut edited, mut renamed) = (valid.clone(), valid.clone());
    edited.change.share_width = 3;
    renamed.approval.validator = ValidatorIndex(1);
    let assert_refused = |cluster: &Cluster, approved: &ApprovedChange, expected: &str| {
        let message = Submission::new(approved, &cluster.ceremony).err().unwrap().to_string();
        assert!(message.contains(expected), "expected {expected:?} in: {message}");
    };
    assert_refused(&cluster, &outdated, "sequence is 1, but the next change needs 2");
    assert_refused(&cluster, &edited, "not the digest of the change");
    assert_refused(&cluster, &renamed, "no valid signature of validator 1");
    cluster.run_until(Step::Ready);
    assert_refused(&cluster, &valid, "another change is ready");
    cluster.enter_next_epoch();
    assert_refused(&cluster, &valid, "this node is in epoch 1");
}
