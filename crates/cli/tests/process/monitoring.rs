//! The log lines and metrics that tell an operator about a fault. `peer_identity.rs` and `readiness.rs` check
//! those for another genesis, a duplicate key and a wrong clock.

use tiercert_types::{NotReadyReason, development::Faults};

use crate::support::{TestCluster, wait_for_status};

#[test]
fn the_wait_for_the_genesis_time_is_logged_and_exported() {
    let mut cluster = TestCluster::spawn_with(4, |spec| spec.genesis_time_ms += 3_600_000);
    for index in 0..4 {
        wait_for_status(&cluster.get_api_url(index), |status| {
            status.not_ready_reason == Some(NotReadyReason::BeforeGenesis)
        });
    }
    assert!(cluster.wait_for_log_line("waiting for the genesis time").contains("genesis_time_ms"));
    cluster.wait_for_metric("tiercert_genesis_wait_seconds", 3000.0..=3600.0);
    (0..4).for_each(|index| cluster.set_clock_offset(index, 3600));
    cluster.wait_until_saving();
    cluster.wait_for_metric("tiercert_genesis_wait_seconds", ..=0.0);
}

#[test]
fn a_sender_of_invalid_shares_is_named_in_the_log_and_the_metrics() {
    let cluster = TestCluster::start_with(4, |spec| {
        spec.validators[1].faults = Faults { forge_probability: 1.0, ..Faults::default() }
    });
    assert!(cluster.wait_for_log_line("sent an invalid threshold share").contains("sender=1"));
    cluster.wait_for_metric("tiercert_invalid_shares_total{validator=\"1\"}", 1.0..);
}

#[test]
fn transports_a_fallback_to_tcp_and_other_parameters_are_exported() {
    let mut cluster = TestCluster::start_with(4, |spec| spec.validators[3].region = r#"a"\b"#.into());
    let build_series = |name, label| format!(r#"tiercert_{name}{{peer_region="a\"\\b",{label}}}"#);
    cluster.wait_for_metric(&build_series("connected_peers", "transport=\"udp\""), 1.0..=1.0);
    cluster.wait_for_metric(&build_series("peer_round_trip_seconds", "statistic=\"median\""), 1e-6..10.0);

    let mut genesis = cluster.get_genesis().clone();
    genesis.parameters.max_block_bytes /= 2;
    tiercert_config::replace_json(&cluster.processes.get_layout().get_genesis_path(), &genesis).unwrap();
    let _process = cluster.restart_in_shell(3, "export TIERCERT_DISABLE_DATAGRAMS=1");
    cluster.wait_for_metric("tiercert_other_parameters{validator=\"3\"}", 1.0..);
    cluster.wait_for_metric("tiercert_tcp_fallback{validator=\"3\"}", 1.0..);
    cluster.wait_for_metric(&build_series("connected_peers", "transport=\"tcp\""), 1.0..=1.0);
}

#[test]
fn down_validators_the_margin_a_lost_quorum_and_its_return_are_logged_and_exported() {
    let mut cluster = TestCluster::start(4);
    let api_url = cluster.get_api_url(0);
    let wait_for_down_validators = |cluster: &TestCluster, expected: &[u32]| {
        let margin = 1 - expected.len() as i64;
        wait_for_status(&api_url, |status| {
            status.down_validators == expected && status.quorum_margin == Some(margin)
        });
        cluster.wait_for_metric("tiercert_quorum_margin", margin as f64..=margin as f64);
        for index in expected {
            cluster.wait_for_metric(&format!("tiercert_validator_down{{validator=\"{index}\"}}"), 1.0..);
        }
    };
    wait_for_down_validators(&cluster, &[]);
    cluster.processes.kill(&[3]);
    wait_for_down_validators(&cluster, &[3]);
    cluster.wait_for_log_line("the quorum margin is 0");
    cluster.processes.kill(&[2]);
    wait_for_down_validators(&cluster, &[2, 3]);
    cluster.wait_for_log_line("the quorum is lost");
    cluster.wait_for_metric("tiercert_quorum_losses_total", 1.0..);
    cluster.wait_for_log_line("too few validators answer for a quorum");

    cluster.restart(&[2, 3]);
    cluster.wait_until_saving();
    cluster.wait_for_log_line("the quorum has returned");
    cluster.wait_for_metric("tiercert_quorum_recoveries_total", 1.0..);
    wait_for_down_validators(&cluster, &[]);
}
