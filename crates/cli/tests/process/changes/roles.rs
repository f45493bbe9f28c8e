//! Joiners and leavers, and what a process takes along when it changes its role.

use std::{fs, thread, time::Duration};

use rustix::process::Signal;
use tiercert_types::{DrainState, Role, VoteLogState};

use super::{chain::Chain, list_files, wait_for_erasure};
use crate::{
    forwarding::{assert_final_order, submit_until_accepted},
    support::{fetch_json, wait_for, wait_for_status},
};

#[track_caller]
fn assert_drained_validator(chain: &Chain, node: usize) {
    let url = chain.get_url(node);
    let first = wait_for_status(&url, |status| (status.epoch, status.role) == (1, Role::Validator));
    let status = wait_for_status(&url, |later| later.full_height > first.full_height + 3);
    assert_eq!((status.drain, status.voting), (Some(DrainState::Drained), false));
}

#[test]
fn client_keeps_its_order_at_a_node_that_joins_and_leaves() {
    let mut chain = Chain::start();
    chain.start_joiners_behind(&[4], &[0]);
    let url = chain.get_url(4);
    chain.wait_until_ready(4, Role::Follower);
    let payloads = thread::scope(|scope| {
        let changes = scope.spawn(|| {
            chain.change_members(&[0, 1, 2, 3, 4], "");
            chain.change_members(&[0, 1, 2, 3], "");
            chain.wait_until_ready(4, Role::Follower);
        });
        let numbers = (0..).take_while(|_| !changes.is_finished());
        Vec::from_iter(numbers.map(|number: u32| {
            thread::sleep(Duration::from_millis(2));
            submit_until_accepted(&url, &number.to_string())
        }))
    });
    assert_final_order(&url, &payloads);
}

#[test]
fn drain_that_outlasts_the_epoch_of_a_leaver_waits_for_its_transactions() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4]);
    chain.change_members(&[0, 1, 2, 3, 4], "");
    let url = chain.get_url(4);
    let mut saved_height = 0;
    let submissions = Chain::submit_during(std::slice::from_ref(&url), || {
        let mut command = chain.workspace.spawn("drain --config node-4/config.toml");
        chain.approve_change(&[0, 1, 2, 3], "");
        // On a busy machine, the trial may fail before the handover.
        if !wait_for("the drain", || command.poll_exit()).success() {
            chain.workspace.run_until_success("drain --config node-4/config.toml");
        }
        saved_height = wait_for_status(&url, |_| true).saved_height;
    });
    for id in submissions.accepted_ids {
        let proof = fetch_json(&format!("{url}/v1/transactions/{id}"));
        assert!(proof["finality"]["header"]["height"].as_u64().unwrap() <= saved_height);
    }
    let status = wait_for_status(&url, |status| status.role == Role::Follower && status.drain.is_some());
    assert_eq!(status.drain, Some(DrainState::Drained));
}

#[test]
fn drained_follower_does_not_attest_and_becomes_a_drained_validator() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4]);
    chain.wait_until_ready(4, Role::Follower);
    chain.workspace.run_until_success("drain --config node-4/config.toml");
    chain.approve_change(&[0, 1, 2, 3, 4], "");
    let status = chain.wait_for_missing_attestations(1);
    chain.wait_for_change(4, |later| later.height > status.height + 15);
    chain.wait_for_missing_attestations(1);

    chain.approve_change(&[0, 1, 2, 3, 4], "--set min_attestations=4");
    assert_drained_validator(&chain, 4);
    chain.workspace.run("drain --config node-4/config.toml --undo");
    chain.wait_for_next_epoch(&[0, 1, 2, 3, 4]);
}

#[test]
fn drained_validator_that_learns_of_a_handover_from_an_upstream_stays_drained() {
    let mut chain = Chain::start();
    chain.start_joiners_behind(&[4, 5, 6], &[0]);
    chain.kill_nodes(&[3]);
    chain.edit_file(3, "config.toml", |text| format!("upstreams = ['{}']\n{text}", chain.get_url(4)));
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.workspace.run_until_success("drain --config node-3/config.toml");
    chain.send_signal(3, Signal::STOP);
    chain.approve_change(&[3, 4, 5, 6], "--set min_attestations=3");
    wait_for_status(&chain.get_url(4), |status| status.epoch == 1 && status.voting);
    chain.kill_nodes(&[0, 1, 2]);
    chain.send_signal(3, Signal::CONT);
    assert_drained_validator(&chain, 3);
}

#[test]
fn leaver_fails_over_to_a_validator_that_has_joined_since() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5]);
    chain.change_members(&[1, 2, 3, 4], "");
    chain.wait_until_ready(0, Role::Follower);
    // The joiner is the last of the leaver's five peers.
    chain.change_members(&[1, 2, 3, 4, 5], "");
    let height = chain.wait_until_ready(0, Role::Follower).full_height;
    chain.send_signal(0, Signal::STOP);
    let height = wait_for_status(&chain.get_url(5), |status| status.full_height > height + 20).full_height;
    chain.kill_nodes(&[1, 2, 3, 4]);
    chain.send_signal(0, Signal::CONT);
    wait_for_status(&chain.get_url(0), |status| status.full_height >= height);
}

#[test]
fn restarted_validators_admit_a_leaver_of_17_epochs_ago() {
    let (mut chain, members) = (Chain::new(), [1, 2, 3, 4]);
    chain.create_genesis("--block-interval-ms 100");
    (0..4).for_each(|node| chain.initialize_node(node, &format!("--share shares/share-{node}.key")));
    chain.spawn_nodes(&[0, 1, 2, 3]);
    chain.start_joiners(&[4]);
    chain.wait_for_members();
    (0..18)
        .for_each(|number| chain.change_members(&members, &format!("--set max_delay_ms={}", 151 + number)));
    chain.kill_nodes(&[0, 1, 2, 3, 4]);
    chain.spawn_nodes(&[0, 1, 2, 3, 4]);
    chain.wait_until_ready(0, Role::Follower);
}

#[test]
fn running_validator_takes_a_share_that_is_stored_late_and_ends_the_halt() {
    let mut chain = Chain::start();
    chain.change_members(&[0, 1, 2, 3], "--refresh-shares");
    chain.kill_nodes(&[3]);
    // A directory in its place keeps the share from being read, and from being stored again.
    let [path] = &list_files(&chain, 3, "share")[..] else { panic!("expected one share file") };
    let backup_path = chain.workspace.get_path("backup.share");
    fs::rename(path, &backup_path).unwrap();
    fs::create_dir(path).unwrap();
    chain.spawn_nodes(&[3]);
    chain.wait_until_ready(3, Role::Validator);
    assert!(chain.read_log(3).contains("has no threshold share"));
    chain.kill_nodes(&[0]);
    wait_for_status(&chain.get_url(1), |status| status.preliminary_height > status.full_height + 3);

    fs::remove_dir(path).unwrap();
    fs::rename(&backup_path, path).unwrap();
    let height = wait_for_status(&chain.get_url(1), |_| true).preliminary_height;
    wait_for_status(&chain.get_url(1), |status| status.saved_height > height);
}

#[test]
fn leaver_starts_again_after_init_has_replaced_its_configuration() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4]);
    chain.change_members(&[4, 1, 2, 3], "");
    wait_for_erasure(&chain, 0);
    chain.kill_nodes(&[0]);
    chain.run_program("rm node-0/config.toml");
    chain.initialize_node(0, &format!("--upstream {}", chain.get_url(1)));
    chain.spawn_nodes(&[0]);
    chain.wait_until_ready(0, Role::Follower);
}

#[test]
fn validator_that_has_started_without_its_disk_and_its_share_starts_again() {
    let mut chain = Chain::start();
    chain.kill_nodes(&[3]);
    chain.run_program("rm -r node-3/data node-3/share.key");
    for _ in 0..2 {
        chain.spawn_nodes(&[3]);
        wait_for_status(&chain.get_url(3), |status| status.vote_log == Some(VoteLogState::Confirmed));
        chain.stop_node(3);
    }
}
