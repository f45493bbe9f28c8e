//! Processes that are not a distinct validator of the genesis.

use std::fs;

use tiercert_devnet::{Cluster, ClusterSpec, PortRange, fetch_diagnostics, prepare};
use tiercert_types::State;

use crate::support::{EXECUTABLE, TestCluster, assert_retained, wait_for_status};

#[test]
fn two_processes_with_one_key_count_as_one_validator() {
    let mut cluster = TestCluster::start(4);
    let (validator, ports) =
        (cluster.processes.get_layout().validators[&0].clone(), PortRange::reserve(2, None).unwrap());
    let [peer_address, api_address] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.get_port(offset)));
    let twin_config = (fs::read_to_string(&validator.config).unwrap())
        .replace(&cluster.get_genesis().validators[0].address, &peer_address)
        .replace(validator.api_url.trim_start_matches("http://"), &api_address)
        .replace("data_dir = \"data\"", "data_dir = \"twin\"");
    fs::write(validator.config.with_file_name("twin.toml"), twin_config).unwrap();
    // Peers send to the twin only while the process at the listed address does not answer.
    cluster.processes.pause(&[0]);
    let twin = cluster.workspace.spawn("node --config validators/0/twin.toml");
    wait_for_status(&format!("http://{api_address}"), |status| status.voting);
    cluster.processes.resume(&[0]);
    let proof = cluster.save_transaction(1, "with twins");
    cluster.wait_for_metric("tiercert_duplicate_key{validator=\"0\"}", 1.0..);
    cluster.wait_for_log_line("is in use by two processes");
    wait_for_status(&cluster.get_api_url(0), |status| {
        status.state == State::Ready && status.preliminary_height > proof.finality.header.height
    });

    // Three processes remain, but only two keys.
    cluster.processes.kill(&[2, 3]);
    cluster.assert_stalled(1);

    drop(twin);
    cluster.restart(&[2, 3]);
    let later_proof = cluster.save_transaction(0, "without twins");
    for api_url in (0..4).map(|index| cluster.get_api_url(index)) {
        assert_retained(&api_url, &proof);
        assert_retained(&api_url, &later_proof);
    }
}

#[test]
fn a_validator_of_another_genesis_at_a_validators_address_gets_nothing_and_completes_no_quorum() {
    let mut cluster_spec = None;
    let mut cluster = TestCluster::start_with(4, |spec| cluster_spec = Some(spec.clone()));
    // The same addresses and settings, with other keys.
    let spec = ClusterSpec { seed: Some(1), ..cluster_spec.unwrap() };
    cluster.processes.kill(&[3]);
    let layout = prepare(&cluster.workspace.get_path("other-chain"), &spec, &[3]).unwrap();
    let _outsider = Cluster::start(EXECUTABLE.as_ref(), layout).unwrap();
    let outsider_url = cluster.get_api_url(3);
    wait_for_status(&outsider_url, |_| true);
    cluster.save_transaction(0, "beside an outsider");
    cluster.wait_for_metric("tiercert_foreign_chain_handshakes_total", 1.0..);
    cluster.wait_for_log_line("runs another genesis");

    cluster.processes.kill(&[2]);
    cluster.assert_stalled(0);
    let status = wait_for_status(&outsider_url, |_| true);
    assert_ne!(status.state, State::Ready);
    assert_eq!((status.voting, status.preliminary_height), (false, 0));
    assert_eq!(fetch_diagnostics(&outsider_url).unwrap().statistics.connections, 0);
}
