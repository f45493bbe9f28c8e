//! `dkg`: the first keys of a chain, without a dealer.

use std::{fs, io::Write, process::Command};

use serde_json::Value;
use tiercert_dkg::Step;

use super::chain::{Chain, format_roster};
use crate::support::{EXECUTABLE, Process, wait_for, wait_for_status};

fn create_operators() -> Chain {
    let chain = Chain::new();
    (0..4).for_each(|node| chain.generate_keys(node, &format!("--name bank-{node}")));
    chain
}

fn spawn_dkg(chain: &Chain, node: usize, options: &str) -> Process {
    let (address, roster) = (chain.get_api_address(node), format_roster(&[0, 1, 2, 3]));
    chain.workspace.spawn(&format!(
        "dkg --dir node-{node} --json --block-interval-ms 200 --api-address {address} {options} --roster{roster}"
    ))
}

#[track_caller]
fn wait_for_log_line(process: &Process, expected: &str) {
    wait_for(expected, || process.read_stderr().contains(expected).then_some(()));
}

#[test]
fn operators_get_one_genesis_although_one_first_has_other_options_and_one_crashes() {
    let mut chain = create_operators();
    let mut processes = Vec::from_iter((0..3).map(|node| spawn_dkg(&chain, node, "--share-width 2")));
    let mistaken = spawn_dkg(&chain, 3, "--share-width 3");
    wait_for_log_line(&processes[0], r#"step Attest, and waits for 1: validator 3 "bank-3" at "#);
    wait_for_log_line(&mistaken, "another genesis");
    drop((mistaken, processes.remove(1)));
    // Their nodes die with them.
    for node in [1, 3] {
        wait_for("a free port", || std::net::TcpListener::bind(chain.get_api_address(node)).ok());
        processes.push(spawn_dkg(&chain, node, "--share-width 2"));
    }
    processes.iter_mut().for_each(|process| process.assert_exit(0, ""));

    let genesis_texts =
        [0, 1, 2, 3].map(|node| fs::read_to_string(chain.get_path(node, "genesis.json")).unwrap());
    assert!(genesis_texts.iter().all(|text| *text == genesis_texts[0]));
    let [genesis, result] = [&genesis_texts[0], &processes[0].read_stdout()]
        .map(|text| serde_json::from_str::<Value>(text).unwrap());
    assert_eq!((&genesis["chain_id"], &genesis["share_width"]), (&result["chain_id"], &2.into()));
    let mut names = fs::read_dir(chain.get_path(0, "")).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!names.any(|name| name.to_string_lossy().starts_with("setup-")));
    // A run that is killed after it has written config.toml leaves these.
    chain.run_program("mkdir node-0/setup-0123abcd");
    chain.run_program("cp node-0/share.key node-0/.tmpShare1");
    spawn_dkg(&chain, 0, "--share-width 2").assert_exit(2, "config.toml already exists");
    assert!(["setup-0123abcd", ".tmpShare1"].iter().all(|name| !chain.get_path(0, name).exists()));

    chain.run_program("cp node-0/genesis.json genesis.json");
    chain.spawn_nodes(&[0, 1, 2, 3]);
    chain.wait_for_members();
    [0, 3].into_iter().for_each(|node| chain.assert_share_is_used(node));
}

/// No other operator runs, so a command that starts the ceremony never ends.
#[test]
fn directory_that_cannot_take_the_result_is_refused_before_the_ceremony() {
    let chain = create_operators();
    chain.run_program("touch file node-1/genesis.json");
    spawn_dkg(&chain, 0, "--data-dir file/data").assert_exit(1, "cannot create the directory");
    spawn_dkg(&chain, 1, "").assert_exit(2, "genesis.json already exists");
    chain.run_program("mkdir node-2/data");
    chain.run_program("touch node-2/data/active.log");
    spawn_dkg(&chain, 2, "").assert_exit(2, "node-2/data");
}

#[test]
fn operator_that_missed_the_ceremony_votes_and_gets_its_share_from_a_change() {
    let mut chain = create_operators();
    let mut processes = [0, 1, 2].map(|node| spawn_dkg(&chain, node, "--min-attestations 3"));
    processes.iter_mut().for_each(|process| process.assert_exit(0, ""));
    chain.run_program("cp node-0/genesis.json genesis.json");
    chain.initialize_node(3, &format!("--without-share --upstream {}", chain.get_url(0)));
    chain.spawn_nodes(&[0, 1, 2, 3]);
    chain.wait_for_members();
    wait_for_status(&chain.get_url(0), |status| {
        status.down_validators == [3] && status.quorum_margin == Some(0)
    });
    assert_eq!(wait_for_status(&chain.get_url(3), |_| true).down_validators.last(), Some(&3));
    chain.change_members(&[0, 1, 2, 3], "--refresh-shares");
    wait_for_status(&chain.get_url(0), |status| status.quorum_margin == Some(1));
    chain.assert_share_is_used(3);
}

#[test]
fn operators_wait_for_one_that_was_interrupted_after_its_attestation() {
    let chain = create_operators();
    let mut processes = Vec::from_iter((0..3).map(|node| spawn_dkg(&chain, node, "")));
    wait_for_log_line(&processes[0], r#"step Attest, and waits for 1: validator 3 "bank-3" at "#);
    // It has attested. The operator that starts last restores the quorum, and completes the ceremony.
    drop(processes.remove(2));
    processes.push(spawn_dkg(&chain, 3, ""));
    wait_for_log_line(&processes[0], r#"until these have its result: validator 2 "bank-2""#);
    // Release 0.5.0 left after 20 s, which are 100 blocks.
    let height = wait_for_status(&chain.get_url(0), |_| true).full_height;
    wait_for_status(&chain.get_url(0), |status| status.full_height > height + 110);
    processes.push(spawn_dkg(&chain, 2, ""));
    processes.iter_mut().for_each(|process| process.assert_exit(0, ""));
    assert!(chain.get_path(2, "share.key").exists());
}

/// The others last saw it down, and without an attestation.
#[test]
fn operators_wait_for_the_last_one_if_it_is_interrupted_after_its_attestation() {
    let chain = create_operators();
    let mut processes = Vec::from_iter((0..3).map(|node| spawn_dkg(&chain, node, "")));
    wait_for_log_line(&processes[0], r#"step Attest, and waits for 1: validator 3 "bank-3" at "#);
    let last = spawn_dkg(&chain, 3, "");
    wait_for("the last attestation", || {
        let is_attesting = chain
            .fetch_change(0)
            .and_then(|status| status.change)
            .is_some_and(|change| change.step == Step::Attest);
        (!is_attesting).then_some(())
    });
    drop(last);
    // On a slow machine, it has voted with the new keys before its interruption.
    wait_for("the end of the ceremony", || {
        let is_awaited = processes[0].read_stderr().contains(r#"until these have its result: validator 3"#);
        (is_awaited || processes[0].poll_exit().is_some()).then_some(())
    });
    wait_for("a free port", || std::net::TcpListener::bind(chain.get_api_address(3)).ok());
    processes.push(spawn_dkg(&chain, 3, ""));
    processes.iter_mut().for_each(|process| process.assert_exit(0, ""));
    assert!(chain.get_path(3, "share.key").exists());
}

/// To the new directory of operator 1, the running setup chain is the replay of an earlier run.
#[test]
fn operator_refuses_a_ceremony_that_its_key_approved_from_another_directory() {
    let chain = create_operators();
    let mut processes = Vec::from_iter((0..3).map(|node| spawn_dkg(&chain, node, "")));
    wait_for_log_line(&processes[1], "step Attest, and waits for 1");
    drop(processes.remove(1));
    wait_for("a free port", || std::net::TcpListener::bind(chain.get_api_address(1)).ok());
    chain.run_program("mv node-1 first-run");
    chain.run_program("mkdir node-1");
    chain.run_program("cp first-run/vote.key first-run/transport.key first-run/roster-entry.toml node-1");
    processes.push(spawn_dkg(&chain, 3, ""));
    let mut second_run = spawn_dkg(&chain, 1, "");
    second_run.assert_exit(1, "repeat `dkg` with another --attempt");
    assert!(!chain.get_path(1, "genesis.json").exists());

    let read_chain_id = |process: &Process| {
        wait_for("the id", || {
            Some(process.read_stderr().split_once("setup chain is ")?.1.get(..64)?.to_owned())
        })
    };
    assert_eq!(read_chain_id(&second_run), read_chain_id(&processes[0]));
    assert_ne!(read_chain_id(&spawn_dkg(&chain, 1, "--attempt 2")), read_chain_id(&second_run));
}

/// The namespace has no other node, and nothing listens at the proxy's port.
#[test]
fn operator_reaches_its_node_at_a_private_address_past_a_proxy() {
    let create_command = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--net", "--map-root-user", "sh", "-ec"]);
        command.arg(format!("ip link set lo up; ip address add 10.9.0.1/32 dev lo; {script}"));
        command
    };
    if !create_command("").status().is_ok_and(|status| status.success()) {
        // The test runner would hide the output of `eprintln!`.
        return std::io::stderr().write_all(b"skipped: cannot configure a network namespace\n").unwrap();
    }
    let (chain, roster) = (create_operators(), format_roster(&[0, 1, 2, 3]));
    let mut command = create_command(&format!(
        "exec {EXECUTABLE} dkg --dir node-0 --api-address 10.9.0.1:8600 --roster{roster}"
    ));
    command.env("http_proxy", "http://127.0.0.1:1").env("no_proxy", "localhost");
    wait_for_log_line(&chain.workspace.spawn_command(command), "the ceremony needs a quorum");
}

#[test]
fn operator_whose_keys_the_roster_lacks_is_refused() {
    let chain = create_operators();
    chain.generate_keys(4, "");
    spawn_dkg(&chain, 4, "").assert_exit(2, "no entry of the roster has this operator's keys");
}
