//! Changes of the validator set on real processes, with crashes, absent validators and lost disks.

mod addresses;
mod approvals;
pub mod chain;
mod dkg;
mod procedures;
mod proposals;
mod pruning;
mod roles;

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
};

use tiercert_dkg::Step;
use tiercert_types::{DrainState, Role};

use self::chain::Chain;
use crate::{
    drain::run_undisturbed_trial,
    overload::subscribe_to_finality,
    probes::fetch_metric,
    support::{EXECUTABLE, fetch_json, wait_for, wait_for_status},
};

fn list_files(chain: &Chain, node: usize, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(chain.get_path(node, "data")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
}

#[track_caller]
fn wait_for_erasure(chain: &Chain, node: usize) {
    chain.wait_until_ready(node, Role::Follower);
    wait_for("the erasure of the vote key", || (!chain.get_path(node, "vote.key").exists()).then_some(()));
    assert!(!chain.get_path(node, "share.key").exists() && list_files(chain, node, "share").is_empty());
}

/// Replaces all validators under load, and checks that no transaction is lost. Returns the chain only if a leaver had a
/// pending transaction at the handover, which depends on the timing of the senders.
fn replace_validators_under_load() -> Option<Chain> {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5, 6, 7]);
    chain.kill_nodes(&[3]);
    let submissions = Chain::submit_during(&[0, 1, 2].map(|node| chain.get_url(node)), || {
        chain.change_members(&[4, 5, 6, 7], "");
        (0..3).for_each(|node| wait_for_erasure(&chain, node));
    });
    chain.assert_included_once(4, &submissions);
    (0..3).any(|node| !chain.read_log(node).contains("pending_transactions=0")).then_some(chain)
}

#[test]
fn replaced_validators_lose_no_transaction_follow_the_chain_and_erase_their_keys() {
    let mut chain = (0..5)
        .find_map(|_| replace_validators_under_load())
        .expect("no leaver had a pending transaction in 5 handovers");

    // Of the nodes that validator 3 knows, only a leaver runs, which has restarted without its vote key.
    chain.kill_nodes(&[0, 1, 2]);
    chain.run_program("cp shares/share-0.key node-0/share.key");
    chain.spawn_nodes(&[0, 3]);
    wait_for("the repeated erasure", || (!chain.get_path(0, "share.key").exists()).then_some(()));
    wait_for_erasure(&chain, 3);
    [0, 3].into_iter().for_each(|node| chain.save_transaction(node));
    assert!((4..8).all(|node| chain.get_path(node, "vote.key").exists()));
}

#[test]
fn joiner_and_leaver_stay_ready_through_their_change_of_role() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4]);
    chain.wait_until_ready(4, Role::Follower);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    // A node that is not ready ends its streams.
    let streams = [0, 4].map(|node| {
        agent.get(format!("{}/v1/finality/stream?level=full", chain.get_url(node))).call().unwrap()
    });
    chain.change_members(&[4, 1, 2, 3], "");
    for stream in streams {
        let lines = BufReader::new(stream.into_body().into_reader()).lines().map(Result::unwrap);
        assert_eq!(lines.filter(|line| line.contains(r#""epoch":1"#)).take(20).count(), 20);
    }
}

#[test]
fn leaver_keeps_its_keys_until_the_new_set_has_saved_a_block() {
    let mut chain = Chain::start();
    // Three joiners attest and then lose their only upstream. The fourth cannot save a block alone.
    chain.start_joiners_behind(&[4, 5, 6], &[3]);
    chain.generate_keys(7, "");
    chain.approve_change(&[4, 5, 6, 7], "");
    chain.wait_for_missing_attestations(1);
    chain.kill_nodes(&[3]);
    chain.start_joiners(&[7]);
    (0..3)
        .for_each(|node| drop(wait_for_status(&chain.get_url(node), |status| status.role == Role::Follower)));
    chain.wait_for_change(0, |status| status.epoch.0 == 1 && status.change.is_none());
    chain.kill_nodes(&[0, 1, 2, 4, 5, 6]);
    assert!((0..4).all(|node| chain.get_path(node, "vote.key").exists()));

    // Only one leaver returns, and the three joiners get the last block from it.
    (4..7).for_each(|node| {
        chain.edit_file(node, "config.toml", |text| text.replace(&chain.get_url(3), &chain.get_url(2)))
    });
    chain.spawn_nodes(&[2, 4, 5, 6]);
    chain.wait_for_next_epoch(&[4, 5, 6, 7]);
    wait_for_erasure(&chain, 2);
}

#[test]
fn absent_validator_derives_its_share_after_three_epochs_from_an_old_and_an_empty_disk() {
    let (mut chain, members) = (Chain::start(), [0, 1, 2, 3]);
    chain.kill_nodes(&[3]);
    chain.run_program("cp -a node-3/data backup");
    for options in ["--new-group-key", "--set share_width=2", "--set max_delay_ms=120"] {
        chain.change_members(&members, &format!("{options} --set min_attestations=3"));
    }
    let get_group_key =
        |epoch: u64| fetch_json(&format!("{}/v1/epochs/{epoch}", chain.get_url(0)))["group_key"].clone();
    let genesis = fetch_json(&format!("{}/v1/genesis", chain.get_url(0)));
    assert!(get_group_key(1) != genesis["group_key"] && get_group_key(1) == get_group_key(3));

    for disk_commands in [&[][..], &["rm -r node-3/data", "cp -a backup node-3/data"], &["rm -r node-3/data"]]
    {
        disk_commands.iter().for_each(|command| chain.run_program(command));
        chain.spawn_nodes(&[3]);
        chain.wait_for_members();
        chain.assert_share_is_used(3);
        chain.kill_nodes(&[3]);
    }
}

#[test]
fn change_outlasts_a_crash_of_all_nodes_at_each_step_and_applies_once() {
    let (mut chain, nodes) = (Chain::start(), [0, 1, 2, 3, 4]);
    chain.start_joiners(&[4]);
    chain.wait_until_ready(4, Role::Follower);
    chain.approve_change(&nodes, "");
    for step in [Step::Content, Step::Deal, Step::Attest, Step::Mask, Step::Ready] {
        chain.wait_for_change(0, |status| {
            status.epoch.0 == 1
                || status.change.as_ref().is_some_and(|change| change.step as u8 >= step as u8)
        });
        chain.kill_nodes(&nodes);
        chain.spawn_nodes(&nodes);
    }
    wait_for_status(&chain.get_url(0), |status| status.epoch == 1);
    chain.kill_nodes(&nodes);
    chain.spawn_nodes(&nodes);
    chain.wait_for_next_epoch(&nodes);
    chain.assert_share_is_used(4);

    // Every index changes, and the leaver has an upstream URL.
    chain.change_members(&[3, 2, 1, 0], "");
    wait_for_erasure(&chain, 4);
    chain.kill_nodes(&nodes);
    chain.spawn_nodes(&nodes);
    chain.start_joiners(&[5]);
    chain.wait_for_members();
    chain.change_members(&[5, 0, 1, 2, 3], "");
    assert!(chain.wait_for_change(0, |_| true).change.is_none());
    chain.save_transaction(5);
}

#[test]
fn chain_runs_on_with_a_stalled_change_until_a_later_one_replaces_it() {
    let mut chain = Chain::start();
    chain.generate_keys(4, "");
    chain.approve_change(&[0, 1, 2, 3, 4], "");
    chain.wait_for_missing_attestations(1);
    (0..4).for_each(|node| chain.save_transaction(node));
    chain.wait_for_members();

    // The replacement rotates both keys of validator 0, whose share is lost.
    chain.kill_nodes(&[0]);
    chain.start_joiners(&[5]);
    chain.change_members(&[5, 1, 2, 3], "");
    chain.assert_share_is_used(5);
}

#[test]
fn change_waits_while_joiners_and_validators_cannot_connect() {
    let (mut chain, nodes) = (Chain::start(), [0, 1, 2, 3, 4, 5, 6]);
    chain.start_joiners(&[4, 5, 6]);
    chain.kill_nodes(&[4, 5, 6]);
    // The joiners listen on other ports than their entries name, and dial the validators at unused ones.
    let genesis = fs::read_to_string(chain.get_path(4, "genesis.json")).unwrap();
    for node in 4..7 {
        let (listed, actual) = (chain.get_peer_address(node), chain.get_peer_address(node + 3));
        chain.edit_file(node, "config.toml", |text| text.replace(&listed, &actual));
        let replace_port = |text: String, index| {
            text.replace(&chain.get_peer_address(index), &chain.get_api_address(index + 7))
        };
        chain.edit_file(node, "genesis.json", |text| (0..4).fold(text, replace_port));
    }
    chain.spawn_nodes(&[4, 5, 6]);
    chain.approve_change(&nodes, "");
    let status = chain.wait_for_missing_attestations(7);
    chain.wait_for_change(0, |later| later.height > status.height + 15);
    chain.wait_for_missing_attestations(7);

    chain.kill_nodes(&[4, 5, 6]);
    for node in 4..7 {
        let (listed, actual) = (chain.get_peer_address(node), chain.get_peer_address(node + 3));
        chain.edit_file(node, "config.toml", |text| text.replace(&actual, &listed));
        chain.edit_file(node, "genesis.json", |_| genesis.clone());
    }
    chain.spawn_nodes(&[4, 5, 6]);
    chain.wait_for_next_epoch(&nodes);
}

#[test]
fn change_waits_for_the_application_of_a_joiner() {
    let (mut chain, nodes) = (Chain::new(), [0, 1, 2, 3, 4]);
    let application_genesis = r#"{"chain_id": "ledger", "app_state": {"accounts": []}}"#;
    fs::write(chain.workspace.get_path("app.json"), application_genesis).unwrap();
    chain.create_genesis("--application-genesis app.json");
    chain.generate_keys(4, "");
    let command = format!("{EXECUTABLE}-ledger serve --address {{address}} --directory {{directory}}");
    for node in 0..4 {
        chain.initialize_node(
            node,
            &format!("--application-genesis app.json --share shares/share-{node}.key"),
        );
        chain.set_application_command(node, &command);
    }
    chain.initialize_node(4, &format!("--application-genesis app.json --upstream {}", chain.get_url(0)));
    chain.spawn_nodes(&nodes);
    chain.wait_for_members();
    chain.approve_change(&nodes, "");
    let status = chain.wait_for_missing_attestations(1);
    chain.wait_for_change(4, |later| later.height > status.height + 15);
    chain.wait_for_missing_attestations(1);

    chain.kill_nodes(&[4]);
    chain.set_application_command(4, &command);
    chain.spawn_nodes(&[4]);
    chain.wait_for_next_epoch(&nodes);
}

#[test]
fn set_address_resumes_a_chain_whose_validators_have_all_moved_after_a_change() {
    let (mut chain, members) = (Chain::start(), [3, 2, 1, 0]);
    chain.change_members(&members, "");
    chain.kill_nodes(&members);
    for (node, index) in members.into_iter().flat_map(|node| (0..4).map(move |index| (node, index))) {
        let address = chain.get_peer_address(4 + index);
        let output = chain.workspace.run(&format!(
            "set-address --config node-{node}/config.toml --index {index} --address {address}"
        ));
        assert_eq!(output.contains("listens on"), members[index] == node, "{output}");
    }
    chain.spawn_nodes(&members);
    chain.wait_for_members();
    // This roster still has the old addresses.
    chain.change_members(&[0, 1, 2, 3], "");
    chain.save_transaction(0);
}

#[test]
fn validator_replaces_its_transport_key_and_its_lost_share_of_the_genesis() {
    let (mut chain, members) = (Chain::start(), [0, 1, 2, 3]);
    chain.kill_nodes(&[3]);
    chain.generate_keys(4, "");
    chain.run_program("mv node-4/transport.key node-3/transport.key");
    chain.run_program("rm node-3/share.key");
    chain.generate_keys(3, "--keep-keys");
    chain.workspace.spawn("node --config node-3/config.toml").assert_exit(2, "share.key");

    chain.edit_file(3, "config.toml", |text| format!("upstreams = ['{}']\n{text}", chain.get_url(1)));
    chain.spawn_nodes(&[3]);
    chain.wait_until_ready(3, Role::Follower);
    chain.members.pop();
    chain.workspace.run(&format!("epoch status {}", chain.format_connection(3)));
    chain.change_members(&members, "--refresh-shares");
    chain.assert_share_is_used(3);
}

#[test]
fn validator_whose_known_peers_have_all_left_follows_an_upstream_into_its_epoch() {
    let mut chain = Chain::start();
    chain.kill_nodes(&[3]);
    chain.start_joiners(&[4, 5, 6]);
    chain.change_members(&[3, 4, 5, 6], "--set min_attestations=3");
    chain.kill_nodes(&[0, 1, 2]);
    // No member can dial it at this port.
    let (listed, actual) = (chain.get_peer_address(3), chain.get_peer_address(7));
    chain.edit_file(3, "config.toml", |text| {
        format!("upstreams = ['{}']\n{}", chain.get_url(4), text.replace(&listed, &actual))
    });
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.assert_share_is_used(3);
}

#[test]
fn validator_with_an_empty_disk_learns_the_chain_from_unknown_members_that_dial_it() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5, 6]);
    chain.change_members(&[3, 4, 5, 6], "");
    chain.change_members(&[6, 5, 4, 3], "");
    // Validator 0 left two epochs ago, and has no upstream URL.
    chain.wait_until_ready(0, Role::Follower);
    chain.save_transaction(0);

    chain.kill_nodes(&[0, 1, 2, 3]);
    chain.run_program("rm -r node-3/data");
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.assert_share_is_used(3);
}

#[test]
fn joiner_with_an_empty_disk_and_stopped_upstreams_learns_the_chain_from_its_peers() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5, 6, 7]);
    chain.change_members(&[3, 4, 5, 6], "");
    // Validator 7 is in no epoch before this one, and no member of the genesis remains.
    chain.change_members(&[7, 4, 5, 6], "");
    chain.wait_until_ready(3, Role::Follower);
    let mut drain = run_undisturbed_trial(|| chain.workspace.spawn("drain --config node-3/config.toml"));
    drain.assert_exit(0, "");
    assert!(drain.read_stdout().contains("may be stopped"));
    assert!(!chain.read_log(4).contains("down_validators=[0, 2, 3]"), "{}", chain.read_log(4));
    chain.kill_nodes(&[0, 1, 2, 3, 7]);
    chain.run_program("rm -r node-7/data");
    chain.spawn_nodes(&[7]);
    chain.wait_for_members();
    chain.assert_share_is_used(7);
}

#[test]
fn damaged_starts_of_an_earlier_and_the_present_epoch_are_fetched_from_peers() {
    let (mut chain, members) = (Chain::start(), [0, 1, 2, 3]);
    chain.change_members(&members, "--refresh-shares");
    chain.change_members(&members, "--set max_delay_ms=120");
    for epoch in [1, 2] {
        chain.kill_nodes(&[3]);
        let path = chain.get_path(3, &format!("data/{epoch:010}.epoch"));
        let content = fs::read(&path).unwrap();
        fs::write(&path, &content[..content.len() / 2]).unwrap();
        if epoch == 2 {
            // The share can be derived only after the repair.
            chain.run_program("find node-3/data -name *.share -delete");
        }
        chain.spawn_nodes(&[3]);
        // The certificates of a peer's copy may have other signers.
        wait_for("the repair", || fs::read(&path).ok().filter(|repaired| repaired.len() == content.len()));
        chain.wait_for_members();
        let [expected, actual] =
            [0, 3].map(|node| fetch_json(&format!("{}/v1/epochs/{epoch}", chain.get_url(node))));
        assert_eq!(actual["validator_data_hash"], expected["validator_data_hash"]);
    }
    chain.assert_share_is_used(3);
}

#[test]
fn drained_validator_stays_drained_in_the_next_epoch() {
    let mut chain = Chain::start();
    run_undisturbed_trial(|| chain.workspace.spawn("drain --config node-3/config.toml")).assert_exit(0, "");
    chain.approve_change(&[3, 0, 1, 2], "--set min_attestations=3");
    let status = wait_for_status(&chain.get_url(3), |status| status.epoch == 1 && status.index == 0);
    wait_for_status(&chain.get_url(3), |later| later.full_height > status.full_height + 3);
    let status = wait_for_status(&chain.get_url(3), |_| true);
    assert_eq!((status.drain, status.voting), (Some(DrainState::Drained), false));
    chain.workspace.run("drain --config node-3/config.toml --undo");
    chain.wait_for_next_epoch(&[3, 0, 1, 2]);
}

/// The archive holds what the commands and the four validators of release 0.4.0 wrote, and a saved proof.
#[test]
fn chain_of_release_0_4_0_opens_and_doubles_under_a_subscriber() {
    let mut chain = Chain::new();
    chain.run_program(concat!("tar -xzf ", env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/chain-0.4.0.tar.gz"));
    for node in 0..4 {
        let config = format!("--config node-{node}/config.toml");
        for index in 0..4 {
            let address = chain.get_peer_address(index);
            chain.workspace.run(&format!("set-address {config} --index {index} --address {address}"));
        }
        chain.workspace.run(&format!("mark-current {config}"));
        let (peer_address, api_address) = (chain.get_peer_address(node), chain.get_api_address(node));
        chain.edit_file(node, "config.toml", |text| {
            text.replace(&format!("127.0.0.1:860{node}"), &api_address)
        });
        chain.edit_file(node, "roster-entry.toml", |text| {
            text.replace(&format!("127.0.0.1:960{node}"), &peer_address)
        });
    }
    chain.run_program("cp node-0/genesis.json genesis.json");
    chain.spawn_nodes(&[0, 1, 2, 3]);
    chain.wait_for_members();
    let connection = chain.format_connection(0);
    let subscriber =
        chain.workspace.spawn(&format!("watch --json --level saved --from-height 1 {connection}"));
    chain.start_joiners(&[4, 5, 6, 7]);
    chain.change_members(&[0, 1, 2, 3, 4, 5, 6, 7], "");
    chain.assert_share_is_used(7);
    wait_for("a block of epoch 1", || subscriber.read_stdout().contains(r#""epoch":1"#).then_some(()));
    chain.workspace.run("verify proof.json --genesis genesis.json --level saved");
    let proof = serde_json::from_slice(&fs::read(chain.workspace.get_path("proof.json")).unwrap()).unwrap();
    crate::support::assert_retained(&chain.get_url(7), &proof);
}

#[test]
fn validator_with_an_empty_disk_needs_no_key_that_a_change_has_replaced() {
    let mut chain = Chain::start();
    chain.change_members(&[0, 1, 2, 3], "--refresh-shares");
    chain.kill_nodes(&[3]);
    chain.run_program("rm -r node-3/share.key node-3/data");
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.assert_share_is_used(3);
}

#[test]
fn quorum_of_the_genesis_with_empty_disks_learns_the_present_epoch() {
    let (mut chain, lost_nodes) = (Chain::start(), [0, 1, 2]);
    chain.start_joiners(&[4]);
    chain.change_members(&[0, 1, 2, 4], "");
    chain.kill_nodes(&[0, 1, 2, 3, 4]);
    chain.run_program("rm -r node-0/data node-1/data node-2/data");
    chain.spawn_nodes(&lost_nodes);
    for node in lost_nodes {
        wait_for("the halt in epoch 0", || chain.read_log(node).contains("finality is halted").then_some(()));
    }
    chain.spawn_nodes(&[4]);
    lost_nodes
        .into_iter()
        .for_each(|node| _ = wait_for_status(&chain.get_url(node), |status| status.epoch == 1));
}

#[test]
fn joiner_takes_its_descriptors_from_the_clients() {
    let mut chain = Chain::start();
    let url = chain.get_url(3);
    let _subscribers = Vec::from_iter((0..100).map(|_| subscribe_to_finality(&url)));
    chain.set_descriptor_limit(3, 2 * 4 + 128 + 100);
    chain.generate_keys(4, "");
    chain.approve_change(&[0, 1, 2, 3, 4], "");
    wait_for("the lower limit", || {
        (fetch_metric(&url, "tiercert_http_max_connections")? == 98.0).then_some(())
    });
    wait_for("the eviction", || (fetch_metric(&url, "tiercert_http_connections")? <= 98.0).then_some(()));
}
