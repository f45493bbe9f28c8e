//! Changes without faults.

use tiercert_crypto::TransportSecret;
use tiercert_dkg::{Change, ChunkKind, KeyAction, ShareError, Step, decode_system_data, testing::Cluster};
use tiercert_types::{Epoch, EpochInfo, PublicKey};

use crate::{assert_next_epoch_certifies, start_resharing};

fn list_share_keys(info: &EpochInfo) -> Vec<PublicKey> {
    info.members.iter().flat_map(|member| member.share_keys.clone()).collect()
}

fn has_chunk(cluster: &Cluster, kind: ChunkKind) -> bool {
    cluster
        .blocks
        .iter()
        .flat_map(|(_, data)| decode_system_data(data))
        .any(|chunk| chunk.get_id().kind == kind)
}

#[test]
fn each_change_of_the_vote_keys_or_the_width_gives_new_shares_of_the_same_group_key() {
    let mut cluster = Cluster::new(5, 1, 14);
    cluster.nodes[1].entry = cluster.nodes[1].entry.clone().sign_with(&cluster.nodes[1].vote_secret);
    let doubled = Vec::from_iter(0..10);
    for (roster, share_width) in [
        (&doubled[..], 1),
        (&[0, 2, 3, 4, 9], 1),
        // Node 1 returns at another index.
        (&[0, 2, 3, 4, 9, 1], 1),
        (&[1, 9, 4, 3, 2, 0], 1),
        (&[1, 9, 4, 3, 2, 0], 30),
        (&[10, 11, 12, 13], 2),
    ] {
        let previous = cluster.ceremony.get_current_epoch().clone();
        let change = Change { share_width, ..cluster.create_change(roster.iter().copied()) };
        change.validate(&cluster.genesis, &previous).unwrap();
        cluster.start_change(&change);
        assert_next_epoch_certifies(&mut cluster);
        let current = cluster.ceremony.get_current_epoch();
        assert_eq!((current.epoch, current.group_key), (previous.epoch + 1, cluster.genesis.group_key));
        assert!(
            current
                .members
                .iter()
                .map(|member| member.vote_key)
                .eq(change.roster.iter().map(|entry| entry.vote_key))
        );
        assert!(list_share_keys(current).iter().all(|key| !list_share_keys(&previous).contains(key)));
    }
}

#[test]
fn a_change_of_addresses_transport_keys_parameters_and_version_keeps_the_shares() {
    let mut cluster = Cluster::new(4, 2, 4);
    let (mut change, mut expected) = (cluster.create_change(0..4), EpochInfo::from(&*cluster.genesis));
    cluster.nodes[1].transport_secret = TransportSecret::from_seed(&[1; 32]);
    let (entry, member) = (&mut change.roster[1], &mut expected.members[1]);
    [entry.transport_key, member.transport_key] = [cluster.nodes[1].transport_secret.get_public_key(); 2];
    [entry.address, member.address, member.host] =
        ["[2001:db8::1]:1", "[2001:db8::1]:1", "[2001:db8::1]"].map(String::from);
    [change.parameters.shard_size, expected.parameters.shard_size] = [8; 2];
    [change.protocol_version, expected.protocol_version] = [6; 2];
    expected.epoch = Epoch(1);
    cluster.start_change(&change);
    assert_next_epoch_certifies(&mut cluster);
    assert_eq!(**cluster.ceremony.get_current_epoch(), expected);
    assert!(has_chunk(&cluster, ChunkKind::Attestation) && !has_chunk(&cluster, ChunkKind::Manifest));
}

#[test]
fn a_refresh_supplies_a_lost_dealt_share() {
    let mut cluster = Cluster::new(4, 1, 4);
    cluster.nodes[0].share = None;
    cluster.nodes[0].restart_participant();
    cluster.start_change(&cluster.create_change(0..4));
    cluster.run_until(Step::Ready);
    let result = cluster.nodes[0].participant.derive_share(&cluster.ceremony);
    assert!(matches!(result, Err(ShareError::MissingOldShare)));
    cluster.enter_next_epoch();
    cluster.start_change(&Change { refresh_shares: true, ..cluster.create_change(0..4) });
    assert_next_epoch_certifies(&mut cluster);
}

#[test]
fn a_new_group_key_needs_no_old_share() {
    let mut cluster = Cluster::new(4, 2, 7);
    for node in &mut cluster.nodes {
        node.share = None;
        node.restart_participant();
    }
    cluster.start_change(&Change { new_group_key: true, ..cluster.create_change(1..7) });
    cluster.run_until(Step::Ready);
    assert_eq!(cluster.get_change_status().key_action, Some(KeyAction::NewGroupKey));
    assert_next_epoch_certifies(&mut cluster);
    let group_key = cluster.ceremony.get_current_epoch().group_key;
    assert!(group_key != cluster.genesis.group_key && !has_chunk(&cluster, ChunkKind::Mask));
    cluster.start_change(&cluster.create_change(2..7));
    assert_next_epoch_certifies(&mut cluster);
    assert_eq!(cluster.ceremony.get_current_epoch().group_key, group_key);
}

#[test]
fn a_member_keeps_the_name_and_the_encryption_key_that_its_entry_omits() {
    let mut cluster = start_resharing(None);
    cluster.enter_next_epoch();
    let mut change = Change::new(cluster.genesis.chain_id, cluster.ceremony.get_current_epoch(), 1);
    change.roster[9].name.clear();
    change.refresh_shares = true;
    change.validate(&cluster.genesis, cluster.ceremony.get_current_epoch()).unwrap();
    cluster.start_change(&change);
    assert_next_epoch_certifies(&mut cluster);
    let (member, entry) = (&cluster.ceremony.get_current_epoch().members[9], &cluster.nodes[11].entry);
    assert_eq!((&member.name, member.encryption_key), (&entry.name, entry.encryption_key));
    assert_ne!(member.encryption_key.unwrap(), member.vote_key);
}

#[test]
fn only_a_new_member_gets_a_share_and_only_once_the_change_is_ready() {
    let mut cluster = start_resharing(None);
    cluster.run_until(Step::Mask);
    assert!(cluster.ceremony.get_next_epoch().is_none());
    assert!(matches!(
        cluster.nodes[5].participant.derive_share(&cluster.ceremony),
        Err(ShareError::NotReady)
    ));
    cluster.run_until(Step::Ready);
    assert_eq!(cluster.ceremony.get_ready_height().unwrap().0, cluster.blocks.len() as u64);
    assert!(matches!(
        cluster.nodes[0].participant.derive_share(&cluster.ceremony),
        Err(ShareError::NotMember)
    ));
    assert!(cluster.collect_chunks().is_empty() && cluster.submissions.is_empty());
}
