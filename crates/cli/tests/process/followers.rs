//! Followers on real processes.

use std::{fs, io::Read, net::TcpListener, os::unix::fs::FileExt};

use rustix::process::Signal;
use serde_json::Value;
use tiercert_devnet::PortRange;
use tiercert_types::{Level, Role, State};

use crate::{
    drain::run_undisturbed_trial,
    probes::fetch_metric,
    support::{
        ClusterSlot, Process, TestCluster, Workspace, assert_retained, create_transaction,
        finalize_transaction, send_request, wait_for, wait_for_status,
    },
};

pub struct TestFollower {
    pub process: Process,
    pub api_url: String,
    _port: PortRange,
}

/// Sets a follower up in the directory `name`, as an operator does, and starts it.
pub fn start_follower(cluster: &TestCluster, name: &str, upstreams: &[String]) -> TestFollower {
    start_follower_on(cluster, name, upstreams, PortRange::reserve(1, None).unwrap())
}

pub fn start_follower_on(
    cluster: &TestCluster,
    name: &str,
    upstreams: &[String],
    port: PortRange,
) -> TestFollower {
    let (address, upstreams) = (format!("127.0.0.1:{}", port.get_port(0)), upstreams.join(" "));
    cluster.workspace.run(&format!(
        "init --dir {name} --genesis genesis.json --api-address {address} --upstream {upstreams}"
    ));
    let process = cluster.workspace.spawn(&format!("node --config {name}/config.toml"));
    TestFollower { process, api_url: format!("http://{address}"), _port: port }
}

#[test]
fn follower_of_a_follower_serves_clients_fails_over_and_refuses_without_a_quorum() {
    let mut cluster = TestCluster::start(4);
    let early_proof = cluster.save_transaction(0, "before the followers");
    let first = start_follower(&cluster, "first", &[0, 1].map(|index| cluster.get_api_url(index)));
    let peer_port = PortRange::reserve(1, None).unwrap();
    cluster
        .workspace
        .run(&format!("keygen --dir second --region east --address 127.0.0.1:{}", peer_port.get_port(0)));
    let second = start_follower(&cluster, "second", std::slice::from_ref(&first.api_url));
    let api_url = &second.api_url;
    assert_retained(api_url, &early_proof);
    finalize_transaction(cluster.get_genesis(), api_url, "through two followers", Level::Saved);
    let status = wait_for_status(api_url, |status| status.state == State::Ready);
    assert_eq!((status.role, status.voting, status.quorum_margin), (Role::Follower, false, None));
    assert!(cluster.workspace.run(&format!("status --endpoint {api_url}")).contains("  follower  "));
    let mut drain = run_undisturbed_trial(|| cluster.workspace.spawn("drain --config second/config.toml"));
    drain.assert_exit(0, "");
    assert!(drain.read_stdout().contains("is a follower"));
    cluster.workspace.run("drain --config second/config.toml --undo");

    cluster.processes.pause(&[0]);
    wait_for("a failover", || fetch_metric(&first.api_url, "tiercert_upstream_current{upstream=\"1\"}"));
    let proof = finalize_transaction(cluster.get_genesis(), api_url, "after the failover", Level::Saved);

    cluster.processes.kill(&[2]);
    wait_for_status(&cluster.get_api_url(1), |status| status.state == State::NoQuorum);
    wait_for_status(api_url, |status| status.state == State::NoQuorum);
    for path in ["finality/latest", "blocks/1000000", &format!("transactions/{}", "00".repeat(32))] {
        assert_eq!(send_request(&format!("{api_url}/v1/{path}"), None).0, 503, "{path}");
    }
    assert_eq!(
        send_request(&format!("{api_url}/v1/transactions"), Some(&create_transaction("refused"))).0,
        503
    );
    assert_retained(api_url, &proof);
    cluster.processes.resume(&[0]);
    finalize_transaction(cluster.get_genesis(), api_url, "after the outage", Level::Saved);
}

#[test]
fn follower_keeps_saved_blocks_across_a_crash_and_repairs_damaged_ones() {
    let cluster = TestCluster::start(4);
    let mut follower = start_follower(&cluster, "follower", &[cluster.get_api_url(0)]);
    let (api_url, payload) = (&follower.api_url, "a payload that gets damaged");
    let damaged_proof = finalize_transaction(cluster.get_genesis(), api_url, payload, Level::Saved);
    let proof = finalize_transaction(cluster.get_genesis(), api_url, "intact", Level::Saved);
    follower.process.send_signal(Signal::KILL);
    wait_for("the exit", || follower.process.poll_exit());
    cluster.processes.pause(&[0]);
    follower.process = cluster.workspace.spawn("node --config follower/config.toml");
    assert_retained(api_url, &proof);
    assert_ne!(wait_for_status(api_url, |_| true).state, State::Ready);
    follower.process.send_signal(Signal::TERM);
    follower.process.assert_exit(0, "");

    let path = cluster.workspace.get_path("follower/data/active.log");
    let offset =
        fs::read(&path).unwrap().windows(payload.len()).position(|bytes| bytes == payload.as_bytes());
    fs::File::options().write(true).open(&path).unwrap().write_all_at(b"A", offset.unwrap() as u64).unwrap();
    cluster.processes.resume(&[0]);
    follower.process = cluster.workspace.spawn("node --config follower/config.toml");
    wait_for_status(api_url, |status| status.state == State::Ready);
    wait_for("the repair", || (fetch_metric(api_url, "tiercert_damaged_heights")? == 0.0).then_some(()));
    assert!(follower.process.read_stderr().contains("damaged"));
    assert_retained(api_url, &damaged_proof);
    assert_eq!(send_request(&format!("{api_url}/v1/transactions/{}", damaged_proof.id), None).0, 200);
}

#[test]
fn follower_logs_and_redials_a_silent_upstream_without_showing_its_password() {
    let (cluster, listener) = (TestCluster::spawn_with(4, |_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    let upstream = format!("http://user:secret@{}", listener.local_addr().unwrap());
    let follower = start_follower(&cluster, "follower", &[upstream]);
    let mut streams = Vec::new();
    listener.set_nonblocking(true).unwrap();
    wait_for("a second stream", || {
        let (mut connection, mut method) = (listener.accept().ok()?.0, [0; 4]);
        connection.read_exact(&mut method).ok()?;
        streams.extend((&method == b"GET ").then_some(connection));
        (streams.len() == 2).then_some(())
    });
    wait_for_status(&follower.api_url, |status| status.state == State::NoQuorum);
    let log = wait_for("a warning", || {
        Some(follower.process.read_stderr()).filter(|log| log.contains("an upstream has failed"))
    });
    assert!(!log.contains("secret"), "{log}");
}

#[test]
fn init_refuses_a_follower_with_an_invalid_url_or_a_validators_keys() {
    let cluster = TestCluster::spawn_with(4, |_| {});
    let workspace = &cluster.workspace;
    fs::create_dir(workspace.get_path("keys")).unwrap();
    for name in ["vote.key", "transport.key"] {
        fs::copy(workspace.get_path("validators/0").join(name), workspace.get_path("keys").join(name))
            .unwrap();
    }
    for (arguments, expected_message) in [
        ("--dir new --upstream ftp://127.0.0.1", "http or https"),
        ("--dir new --upstream 127.0.0.1:1 --listen-address 127.0.0.1:2", "only for a node with keys"),
        ("--dir new --upstream 127.0.0.1:1 --share share.key", "cannot be used with"),
        ("--dir keys --upstream 127.0.0.1:1", "key of validator 0"),
        ("--dir validators/0 --upstream 127.0.0.1:1", "config.toml"),
    ] {
        workspace.spawn(&format!("init --genesis genesis.json {arguments}")).assert_exit(2, expected_message);
    }
    assert!(!workspace.get_path("new").exists());
}

#[test]
fn devnet_runs_followers() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut devnet = workspace.spawn("devnet --validators 4 --followers 2 --json");
    let manifest: Value = wait_for("the manifest", || serde_json::from_str(&devnet.read_stdout()).ok());
    let genesis = tiercert_config::read_genesis(&workspace.get_path("devnet/genesis.json")).unwrap();
    let api_url = manifest["followers"][1]["api_url"].as_str().unwrap();
    assert_eq!(wait_for_status(api_url, |_| true).role, Role::Follower);
    finalize_transaction(&genesis, api_url, "hello", Level::Saved);
    devnet.send_signal(Signal::INT);
    devnet.assert_exit(0, "");
    workspace.spawn("devnet --followers 3").assert_exit(2, "2 followers, not 3");
}
