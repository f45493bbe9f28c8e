//! Invalid changes, and the file form of a change.

use tiercert_dkg::{ApprovedChange, Change, Step, testing::Cluster};
use tiercert_types::{Epoch, Genesis, Hash, development::CombineMode};

use crate::assert_next_epoch_certifies;

type Edit = fn(&mut Change);

/// Each applies to the roster of nodes 0 to 5, of which 4 and 5 are joiners.
const INVALID_FIELDS: [(Edit, &str); 15] = [
    (|change| change.roster.clear(), "the number of validators is 0"),
    (|change| change.roster.truncate(3), "the number of validators is 3"),
    (|change| change.roster.push(change.roster[1].clone()), "1 and 6 have the same vote_key"),
    (|change| change.roster[0].transport_key = change.roster[1].transport_key, "the same transport_key"),
    (|change| change.roster[0].address = change.roster[1].address.clone(), "the same address"),
    (|change| change.roster[0].address = "host".into(), "validator 0: address"),
    (|change| change.roster[0].region.clear(), "validator 0: region"),
    (|change| change.roster[0].name = "a\u{1b}[2J".into(), "validator 0: name"),
    (|change| change.roster[4].signature = None, "validator 4 is no present member"),
    (|change| change.roster[5].proof_of_possession = None, "validator 5 is no present member"),
    (|change| change.share_width = usize::MAX, "share_width is"),
    (|change| change.min_attestations = Some(4), "min_attestations is 4, but must be from 5 to 6"),
    (|change| change.min_attestations = Some(7), "min_attestations is 7"),
    (|change| change.parameters.shard_size = 0, "parameters.shard_size is 0"),
    (|change| change.protocol_version = 4, "protocol_version is 4"),
];

/// No correct validator approves these, so they never start.
const UNAPPROVABLE: [(Edit, &str); 8] = [
    (|change| change.chain_id = Hash::default(), "but this is chain"),
    (|change| change.epoch = Epoch(1), "the chain is in epoch 0"),
    (|change| change.sequence = 0, "sequence is 0"),
    (
        |change| change.roster[5].proof_of_possession = change.roster[4].proof_of_possession,
        "possession of validator 5",
    ),
    (
        |change| change.roster[5].encryption_key = change.roster[4].encryption_key,
        "validator 5: the signature",
    ),
    (|change| change.roster[5].address = "other:1".into(), "validator 5: the signature"),
    (|change| change.roster[5].name.clear(), "validator 5: the signature"),
    // Whoever edits the file would receive the share of a present member.
    (
        |change| change.roster[0].encryption_key = change.roster[4].encryption_key,
        "validator 0: encryption_key",
    ),
];

#[test]
fn an_approver_refuses_each_invalid_field_by_name() {
    let cluster = Cluster::new(4, 1, 6);
    for (edit_change, expected) in INVALID_FIELDS.into_iter().chain(UNAPPROVABLE) {
        let (mut change, current) = (cluster.create_change(0..6), cluster.ceremony.get_current_epoch());
        edit_change(&mut change);
        let error = ApprovedChange::sign(change, &cluster.genesis, current, &cluster.nodes[0].vote_secret)
            .unwrap_err();
        assert!(error.to_string().contains(expected), "expected {expected:?} in: {error}");
    }
}

#[test]
fn an_approved_invalid_change_fails_also_in_a_replay_and_a_later_one_succeeds() {
    let mut cluster = Cluster::new(4, 1, 6);
    for (edit_change, expected) in INVALID_FIELDS {
        let mut change = cluster.create_change(0..6);
        edit_change(&mut change);
        cluster.start_change(&change);
        cluster.run_until(Step::Failed);
        assert!(cluster.get_change_status().failure.unwrap().contains(expected));
        assert_eq!(
            cluster.replay_from(cluster.ceremony.get_checkpoint().clone()).get_status(),
            cluster.ceremony.get_status()
        );
        assert!(cluster.collect_chunks().is_empty());
    }
    cluster.start_change(&cluster.create_change(0..6));
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn only_a_development_chain_can_change_to_a_baseline_mode() {
    let cluster = Cluster::new(4, 1, 4);
    let (mut change, current) = (cluster.create_change(0..4), cluster.ceremony.get_current_epoch());
    change.parameters.combine_mode = CombineMode::Serial;
    change.validate(&cluster.genesis, current).unwrap();
    let production = Genesis { development: false, ..Genesis::clone(&cluster.genesis) };
    assert!(change.validate(&production, current).unwrap_err().to_string().contains("baseline mode"));
}

#[test]
fn a_dealing_whose_manifest_would_exceed_a_chunk_is_refused() {
    let cluster = Cluster::new(4, 1, 600);
    let change = Change { share_width: 256, ..cluster.create_change(0..600) };
    let error = change.validate(&cluster.genesis, cluster.ceremony.get_current_epoch()).unwrap_err();
    assert!(error.to_string().contains("lower share_width"), "{error}");
}

#[test]
fn the_json_form_keeps_the_id_and_refuses_an_unknown_field() {
    let change = Cluster::new(4, 1, 6).create_change(1..6);
    let text = serde_json::to_string_pretty(&change).unwrap();
    assert_eq!(serde_json::from_str::<Change>(&text).unwrap().compute_id(), change.compute_id());
    let error =
        serde_json::from_str::<Change>(&text.replace("min_attestations", "min_attestation")).unwrap_err();
    assert!(error.to_string().contains("unknown field `min_attestation`"));
}
