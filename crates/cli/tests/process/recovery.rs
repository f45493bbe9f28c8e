//! Crashes and the loss of the quorum.

use std::{fs, thread, time::Duration};

use serde_json::json;
use tiercert_types::{Level, State};

use crate::support::{
    TestCluster, assert_retained, create_transaction, fetch_json, finalize_transaction, send_request,
    wait_for_status,
};

#[test]
fn killing_every_validator_loses_nothing_that_a_client_saw() {
    let mut cluster = TestCluster::start(7);
    let indices = cluster.processes.get_running_indices();
    let mut proofs = Vec::new();
    for (level, index) in Level::ALL.into_iter().zip([0, 3, 6]) {
        proofs.push(finalize_transaction(
            cluster.get_genesis(),
            &cluster.get_api_url(index),
            level.as_str(),
            level,
        ));
        cluster.processes.kill(&indices);
        cluster.restart(&indices);
        cluster.wait_until_saving();
        for &index in &indices {
            proofs.iter().for_each(|proof| assert_retained(&cluster.get_api_url(index), proof));
        }
    }
    let (api_url, mut parent_hash) = (cluster.get_api_url(1), json!(cluster.get_genesis().chain_id));
    let mut transaction_count = 0;
    for height in 1..=wait_for_status(&api_url, |_| true).full_height {
        let finality = fetch_json(&format!("{api_url}/v1/finality/{height}"));
        assert_eq!(finality["header"]["parent_hash"], parent_hash);
        parent_hash = finality["block_hash"].clone();
        transaction_count += finality["header"]["transaction_count"].as_u64().unwrap();
    }
    assert_eq!(transaction_count, 3);
}

/// With n = 8, t = 6 differs from 2f + 1 = 5, so a wrong quorum size fails one half of the test.
#[test]
fn exactly_t_validators_finalize_and_one_fewer_refuse_until_the_quorum_returns() {
    let mut cluster = TestCluster::start(8);
    let (api_url, survivors) = (cluster.get_api_url(0), [0, 2, 3, 5, 6, 7]);
    cluster.processes.kill(&[1, 4]);
    let proof = finalize_transaction(cluster.get_genesis(), &api_url, "with t", Level::Saved);
    assert_eq!(Vec::from_iter(proof.finality.preliminary.signers.iter()), survivors);
    assert_eq!(Vec::from_iter(proof.finality.full.as_ref().unwrap().contributors.iter()), survivors);

    cluster.processes.kill(&[7]);
    let read_highest_height = || {
        let wait_for_stall =
            |&index| wait_for_status(&cluster.get_api_url(index), |status| status.state == State::NoQuorum);
        survivors[..5].iter().map(wait_for_stall).map(|status| status.preliminary_height).max()
    };
    let stalled_height = read_highest_height();
    for (path, body) in [("transactions", Some(create_transaction("refused"))), ("finality/latest", None)] {
        let (code, response) = send_request(&format!("{api_url}/v1/{path}"), body.as_ref());
        assert_eq!((code, &response["error"]["code"]), (503, &json!("no_quorum")));
    }
    assert_retained(&api_url, &proof);
    thread::sleep(Duration::from_secs(2));
    assert_eq!(read_highest_height(), stalled_height);

    // The validator that returns has been down the longest, and must catch up first.
    cluster.restart(&[1]);
    let later_proof = finalize_transaction(cluster.get_genesis(), &api_url, "recovered", Level::Saved);
    assert!(later_proof.finality.preliminary.signers.contains(1));
    assert_retained(&cluster.get_api_url(1), &proof);
}

#[test]
fn a_rolling_restart_and_a_restore_from_an_old_backup_lose_nothing() {
    let mut cluster = TestCluster::start(4);
    let data_directory = cluster.processes.get_layout().validators[&0].data_dir.clone();
    let backup_directory = data_directory.with_file_name("backup");
    cluster.processes.kill(&[0]);
    fs::create_dir(&backup_directory).unwrap();
    for entry in fs::read_dir(&data_directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), backup_directory.join(entry.file_name())).unwrap();
    }
    let mut proofs = Vec::new();
    // Each transaction needs the votes of the validator that returned last.
    for (returning, leaving) in [(0, 1), (1, 2), (2, 3), (3, 0), (0, 1)] {
        if proofs.len() == 4 {
            fs::remove_dir_all(&data_directory).unwrap();
            fs::rename(&backup_directory, &data_directory).unwrap();
        }
        cluster.restart(&[returning]);
        let api_url = cluster.get_api_url(returning);
        wait_for_status(&api_url, |status| status.state == State::Ready);
        cluster.processes.kill(&[leaving]);
        proofs.push(finalize_transaction(
            cluster.get_genesis(),
            &api_url,
            &proofs.len().to_string(),
            Level::Saved,
        ));
        proofs.iter().for_each(|proof| assert_retained(&api_url, proof));
    }
}

#[test]
fn a_saved_certificate_survives_a_kill_before_the_next_block() {
    let mut cluster = TestCluster::start_with(4, |spec| spec.block_interval_ms = 4000);
    let api_url = cluster.get_api_url(0);
    let earlier_height = wait_for_status(&api_url, |_| true).saved_height;
    let saved_height = wait_for_status(&api_url, |status| status.saved_height > earlier_height).saved_height;
    // The log's thread may be in a slow sync.
    thread::sleep(Duration::from_secs(2));
    cluster.processes.kill(&[0, 1, 2, 3]);
    cluster.restart(&[0]);
    assert!(wait_for_status(&api_url, |_| true).saved_height >= saved_height);
}

/// Without a handler, the signal would kill this process, and be discarded for process 1 of a container.
#[test]
fn sigterm_is_handled_before_the_configuration_is_read() {
    let mut cluster = TestCluster::spawn_with(4, |_| {});
    cluster.processes.kill(&[0, 1, 2, 3]);
    let config_path = &cluster.processes.get_layout().validators[&0].config;
    let fifo_path = config_path.with_extension("fifo");
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let mut process = cluster.workspace.spawn(&format!("node --config {}", fifo_path.display()));
    let mut fifo = std::fs::File::create(&fifo_path).unwrap();
    process.send_signal(rustix::process::Signal::TERM);
    std::io::Write::write_all(&mut fifo, &std::fs::read(config_path).unwrap()).unwrap();
    drop(fifo);
    process.assert_exit(0, "");
}
