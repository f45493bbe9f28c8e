//! Kills, divergence and crashing blocks, with an application that checks the order of its calls.

use std::{fs, thread, time::SystemTime};

use serde_json::{Value, json};
use tiercert_types::{ApplicationState, Level, SKIPPED_CODE, State, Transaction};

use super::cluster::{ApplicationCluster, FOLLOWER, build_transaction};
use crate::support::*;

const CALLS: [&str; 8] =
    ["InitChain", "Info", "CheckTx", "Recheck", "FinalizeBlock", "Commit", "Query", "Flush"];

impl ApplicationCluster {
    /// Checks that every application has committed each block once, with the same requests, through a new block.
    #[track_caller]
    fn assert_equal_histories(&self) {
        self.wait_until_ready();
        let proof = self.execute_transaction(0, &build_transaction("last"), Level::Saved);
        let block_count = proof.execution.app_height as usize;
        for index in 0..=FOLLOWER {
            let read_blocks = || fs::read_to_string(self.get_path(index, "application/blocks")).ok();
            let blocks =
                wait_for("the block", || read_blocks().filter(|text| text.lines().count() > block_count));
            // The hash covers all earlier requests.
            let (count, hash) =
                (proof.execution.transaction_count, const_hex::encode(&proof.execution.app_hash));
            assert_eq!(blocks.lines().nth(block_count - 1).unwrap(), format!("{block_count} {count} {hash}"));
            let violations = fs::read_to_string(self.get_path(index, "application/violations"));
            assert_eq!(violations.unwrap_or_default(), "", "at node {index}");
        }
    }

    /// Sends a submission and a query to node `index`, which may die meanwhile.
    fn provoke_calls(&self, index: u32) {
        let payload = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos().to_string();
        let query = json!({"path": "", "data": ""});
        for (path, body) in [("/v1/transactions", create_transaction(&payload)), ("/v1/query", query)] {
            let _ = try_send_request(&self.get_url(index, path), Some(&body));
        }
    }

    /// Kills the application of validator 1, or the validator itself, at each stage of every call.
    fn kill_at_each_call(mut self, kills_node: bool) {
        let kill_path = self.get_path(1, "application/kill");
        if kills_node {
            // A confined application cannot signal its node.
            let path = self.get_path(1, "config.toml");
            let text = fs::read_to_string(&path)
                .unwrap()
                .replace("[application]\n", "[application]\nconfine = false\n");
            fs::write(path, text).unwrap();
        }
        for (call, stage) in CALLS.into_iter().flat_map(|call| [(call, "before"), (call, "after")]) {
            // Only a new process gets a handshake. A new node also has the shortest delay between restarts.
            self.cluster.processes.kill(&[1]);
            fs::write(self.get_path(1, "application.disabled"), "").unwrap();
            self.cluster.restart(&[1]);
            wait_for_status(&self.cluster.get_api_url(1), |_| true);
            if call == "InitChain" {
                fs::remove_file(self.get_path(1, "application/blocks")).unwrap();
            }
            let pid = if kills_node { self.cluster.processes.get_pid(1).unwrap() } else { 0 };
            fs::write(&kill_path, format!("{stage} {call} {pid}")).unwrap();
            fs::remove_file(self.get_path(1, "application.disabled")).unwrap();
            wait_for(&format!("the kill {stage} {call}"), || {
                self.provoke_calls(1);
                (!kill_path.exists()).then_some(())
            });
            if kills_node {
                wait_for("the exit", || self.cluster.processes.poll_exit());
                self.cluster.restart(&[1]);
            }
            let transaction = build_transaction(&format!("{stage} {call}"));
            self.wait_for_state(1, ApplicationState::Ready);
            assert_eq!(self.execute_transaction(1, &transaction, Level::Full).result.code, 0);
        }
        self.assert_equal_histories();
    }

    fn fetch_certified_app_height(&self) -> u64 {
        wait_for_status(&self.cluster.get_api_url(0), |_| true).application.unwrap().certified_app_height
    }

    /// Waits for 20 more saved blocks.
    #[track_caller]
    fn assert_finality_continues(&self) {
        let api_url = self.cluster.get_api_url(0);
        let saved_height = wait_for_status(&api_url, |_| true).saved_height;
        wait_for_status(&api_url, |status| status.saved_height >= saved_height + 20);
    }

    #[track_caller]
    fn finalize_transaction(&self, transaction: &Transaction) -> Value {
        let (status, body) =
            self.send_with_retries(0, "/v1/transactions?wait=saved", Some(&json!(transaction)));
        assert_eq!(status, 200, "{body}");
        body
    }
}

#[test]
fn each_block_is_committed_once_after_a_kill_of_the_application_at_each_call() {
    ApplicationCluster::start_test_application(-1).kill_at_each_call(false);
}

#[test]
fn each_block_is_committed_once_after_a_kill_of_the_node_at_each_call() {
    ApplicationCluster::start_test_application(-1).kill_at_each_call(true);
}

#[test]
fn diverged_nodes_serve_no_result_of_their_own_and_recover_with_their_data_directory() {
    let mut nodes = ApplicationCluster::start_test_application(-1);
    let diverging = [1, FOLLOWER];
    for index in diverging {
        fs::write(nodes.get_path(index, "application/diverge"), "").unwrap();
        nodes.wait_for_state(index, ApplicationState::Diverged);
    }
    let transaction = build_transaction("fail");
    let proof = nodes.execute_transaction(0, &transaction, Level::Saved);
    assert_eq!(proof.result.code, 1);
    let result_path = format!("/v1/blocks/{}/results/{}", proof.execution.height, proof.result.id);
    for index in diverging {
        let (api_url, height) = (nodes.cluster.get_api_url(index), proof.execution.finality.header.height);
        wait_for_status(&api_url, |status| status.saved_height >= height);
        for (path, body) in [
            (&*result_path, None),
            ("/health/ready", None),
            ("/v1/query", Some(json!({"path": "", "data": ""}))),
            ("/v1/query", Some(json!({"path": "", "data": "", "app_height": 1}))),
        ] {
            assert_eq!(send_request(&nodes.get_url(index, path), body.as_ref()).0, 503, "{path}");
        }
        let log = nodes.read_log(index);
        let app_height = log.split("diverged at app_height ").nth(1).unwrap().split(':').next().unwrap();
        let certified = fetch_json(&nodes.get_url(0, &format!("/v1/executions/{app_height}")));
        let blocks = fs::read_to_string(nodes.get_path(index, "application/blocks")).unwrap();
        let own_block = blocks.lines().nth(app_height.parse::<usize>().unwrap() - 1);
        // A follower may learn the certified hash first, and then never commits its own.
        let own_hash = own_block.map_or("", |line| line.rsplit(' ').next().unwrap());
        assert!(log.contains(own_hash) && log.contains(certified["app_hash"].as_str().unwrap()), "{log}");
    }

    // Finality now needs the votes of the diverged validator, and no result has a quorum.
    nodes.cluster.processes.kill(&[2]);
    nodes.assert_finality_continues();
    let certified_app_height = nodes.fetch_certified_app_height();
    nodes.assert_finality_continues();
    assert_eq!(nodes.fetch_certified_app_height(), certified_app_height);
    // It follows more than `MAX_UNCERTIFIED_COUNT` blocks without a new result.
    let unexecuted_height = wait_for_status(&nodes.cluster.get_api_url(0), |_| true).saved_height;

    nodes.cluster.processes.kill(&diverging);
    diverging.iter().for_each(|&index| fs::remove_dir_all(nodes.get_path(index, "application")).unwrap());
    nodes.cluster.restart(&diverging);
    nodes.execute_transaction(0, &build_transaction("needs validator 1"), Level::Saved);
    for suffix in [String::new(), format!("/{}", proof.result.id)] {
        let path = format!("/v1/blocks/{unexecuted_height}/results{suffix}");
        let (status, body) = nodes.send_with_retries(0, &path, None);
        let message = format!("the block at height {unexecuted_height} is empty and is never executed");
        assert_eq!((status, &body["error"]["message"]), (404, &json!(message)));
    }
    for index in diverging {
        nodes.wait_for_state(index, ApplicationState::Ready);
        nodes.verify_result(nodes.send_with_retries(index, &result_path, None), &transaction, Level::Full);
    }
    nodes.cluster.restart(&[2]);
    nodes.assert_equal_histories();
}

#[test]
fn node_with_keys_refuses_queries_and_names_the_setting() {
    let mut nodes = ApplicationCluster::start_test_application(-1);
    nodes.cluster.processes.kill(&[1]);
    let path = nodes.get_path(1, "config.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("serve_queries = true\n", "")).unwrap();
    nodes.cluster.restart(&[1]);
    nodes.wait_for_state(1, ApplicationState::Ready);
    let (status, body) = nodes.send_with_retries(1, "/v1/query", Some(&json!({"path": "", "data": ""})));
    // A leaver and a joiner are followers, so the message must not blame the role.
    let message = body["error"]["message"].as_str().unwrap();
    assert!(status == 403 && message.contains("vote_key") && !message.contains("follower"), "{body}");
}

#[test]
fn lost_data_directory_repeats_no_block_and_loses_no_result() {
    let mut nodes = ApplicationCluster::start_test_application(-1);
    let transaction = build_transaction("first");
    let proof = nodes.execute_transaction(FOLLOWER, &transaction, Level::Saved);
    nodes.execute_transaction(1, &transaction, Level::Saved);
    nodes.cluster.processes.kill(&[1, FOLLOWER]);
    [1, FOLLOWER].iter().for_each(|&index| fs::remove_dir_all(nodes.get_path(index, "data")).unwrap());
    nodes.cluster.restart(&[1, FOLLOWER]);
    nodes.assert_equal_histories();
    let path = format!("/v1/blocks/{}/results/{}", proof.execution.height, proof.result.id);
    for index in [1, FOLLOWER] {
        nodes.verify_result(nodes.send_with_retries(index, &path, None), &transaction, Level::Full);
    }
}

#[test]
fn lost_and_damaged_results_are_fetched_while_one_node_has_them() {
    let mut nodes = ApplicationCluster::start_test_application(-1);
    let transaction = build_transaction("old");
    let proof = nodes.execute_transaction(0, &transaction, Level::Saved);
    let path = format!("/v1/blocks/{}/results/{}", proof.execution.height, proof.result.id);
    (0..=FOLLOWER).for_each(|index| drop(nodes.execute_transaction(index, &transaction, Level::Saved)));

    // Only validator 3 keeps the result. The index of validator 2 still lists it.
    nodes.cluster.processes.kill_all();
    [0, 1, FOLLOWER].iter().for_each(|&index| fs::remove_dir_all(nodes.get_path(index, "results")).unwrap());
    let segment_path = nodes.get_path(2, &format!("results/{:020}.results1", 0));
    let mut segment = fs::read(&segment_path).unwrap();
    let offset = segment.windows(32).position(|bytes| bytes == proof.result.id.0).unwrap();
    segment[offset] ^= 1;
    fs::write(segment_path, segment).unwrap();
    // An application above the certified height would wait for its lost results, which three others must then certify.
    for index in [0, 1] {
        let blocks_path = nodes.get_path(index, "application/blocks");
        let blocks = fs::read_to_string(&blocks_path).unwrap();
        let certified = blocks.split_inclusive('\n').take(proof.execution.app_height as usize);
        fs::write(blocks_path, String::from_iter(certified)).unwrap();
    }
    nodes.cluster.restart(&[0, 1, 2, 3, FOLLOWER]);

    // No client has asked for the result before its last original is gone.
    wait_for("the repair", || nodes.read_log(0).contains("fetched the results of").then_some(()));
    nodes.cluster.processes.kill(&[3]);
    for index in [0, 1, 2, FOLLOWER] {
        let fetched =
            nodes.verify_result(nodes.send_with_retries(index, &path, None), &transaction, Level::Full);
        assert_eq!(fetched.result.unverified.info, "omitted: fetched from another node");
    }
    for app_heights in ["x".into(), "1,".into(), ["1"; 65].join(",")] {
        assert_eq!(
            send_request(&nodes.get_url(0, &format!("/v1/replication/results/{app_heights}")), None).0,
            400
        );
    }
}

#[test]
fn resent_transaction_that_becomes_final_during_its_check_is_not_rejected() {
    // The transaction must become final within the 8 blocks for which the application stays ready.
    let nodes = ApplicationCluster::start_test_application_with(-1, |spec| spec.block_interval_ms = 700);
    let (transaction, marker) = (build_transaction("resent"), nodes.get_path(1, "application/delaying"));
    let (url, body) = (nodes.get_url(1, "/v1/transactions?wait=full&timeout_ms=60000"), json!(transaction));
    fs::write(nodes.get_path(1, "application/delay"), "").unwrap();
    let resend = thread::spawn(move || send_request(&url, Some(&body)));
    wait_for("the check", || marker.exists().then_some(()));
    let height = nodes.finalize_transaction(&transaction)["finality"]["header"]["height"].as_u64().unwrap();
    wait_for_status(&nodes.cluster.get_api_url(1), |status| status.full_height >= height);
    // The check holds back every Commit, until the application is not ready and its waiting submissions are refused.
    let (status, proof) = resend.join().unwrap();
    fs::remove_file(marker).unwrap();
    assert_eq!((status, &proof["id"]), (200, &json!(transaction.compute_id())), "{proof}");
}

#[test]
fn block_that_crashes_every_application_delays_no_finality_and_can_be_skipped() {
    let mut nodes = ApplicationCluster::start_test_application(-1);
    let transaction = build_transaction("crash");
    nodes.finalize_transaction(&transaction);
    nodes.assert_finality_continues();
    let app_height = nodes.fetch_certified_app_height() + 1;
    assert!(nodes.read_log(0).contains(&format!("at app_height {app_height}, ")));

    let mut genesis = nodes.cluster.get_genesis().clone();
    genesis.application.as_mut().unwrap().skip_heights.push(app_height);
    fs::write(nodes.cluster.processes.get_layout().get_genesis_path(), json!(genesis).to_string()).unwrap();
    for index in 0..=FOLLOWER {
        nodes.cluster.processes.kill(&[index]);
        nodes.cluster.restart(&[index]);
        wait_for_status(&nodes.cluster.get_api_url(index), |status| status.state == State::Ready);
    }
    nodes.wait_until_ready();
    for index in 0..=FOLLOWER {
        assert_eq!(nodes.execute_transaction(index, &transaction, Level::Full).result.code, SKIPPED_CODE);
    }
    nodes.assert_equal_histories();
}
