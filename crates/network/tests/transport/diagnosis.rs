//! The log lines and counters for peers that are set up wrongly.

use std::{
    fs,
    time::{Duration, Instant},
};

use tempfile::NamedTempFile;
use tiercert_types::{ByteArray, Hash, PeerId};
use tracing::{Level, subscriber::DefaultGuard};

use crate::fixture::{Cluster, get_id, reserve_port};

/// The warnings of the calling thread, which drives all of a test's networks.
pub struct Log {
    file: NamedTempFile,
    _guard: DefaultGuard,
}

impl Log {
    pub fn capture() -> Self {
        let file = NamedTempFile::new().unwrap();
        let builder = tracing_subscriber::fmt().with_max_level(Level::WARN);
        let subscriber = builder.with_writer(file.reopen().unwrap()).finish();
        Self { file, _guard: tracing::subscriber::set_default(subscriber) }
    }

    pub fn count_lines(&self, text: &str) -> usize {
        fs::read_to_string(&self.file).unwrap().lines().filter(|line| line.contains(text)).count()
    }
}

fn get_duplicates(cluster: &Cluster, node_index: usize) -> Vec<PeerId> {
    cluster.get_statistics(node_index).duplicate_key_peers
}

#[tokio::test]
async fn another_chain_is_counted_on_both_sides_and_logged_once() {
    let (log, mut cluster, other_id): (_, _, Hash) = (Log::capture(), Cluster::new(2), ByteArray([8; 32]));
    cluster.start_node(0);
    cluster.start_node_with(1, |config| config.chain_id = other_id);
    cluster.nodes[1].network.set_persistent_peers(&[get_id(0)]);
    cluster
        .run_until(|cluster| (0..2).all(|index| cluster.get_statistics(index).foreign_chain_handshakes >= 3))
        .await;
    let chain_id = cluster.genesis.chain_id;
    assert_eq!(
        log.count_lines(&format!("another genesis: its chain id is {other_id}, expected {chain_id}")),
        1
    );
    assert_eq!(
        log.count_lines(&format!("validator 0, runs another genesis: it refuses the chain id {other_id}")),
        1
    );
    assert_eq!(log.count_lines(""), 2);
}

#[tokio::test]
async fn other_parameters_are_logged_by_name_and_do_not_stop_delivery() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(3));
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.start_node_with_genesis(2, |genesis| genesis.parameters.shard_size = 16);
    cluster.send_control(1, 0, "same");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!(log.count_lines(""), 0);
    cluster.send_control(2, 0, "different");
    cluster.wait_for_messages(0, 2).await;
    assert_eq!(log.count_lines("validator 2 has other `parameters`"), 1);
    assert_eq!(log.count_lines("finality: shard_size is 16 there and 32 here"), 1);
}

#[tokio::test]
async fn other_initial_hosts_are_logged_and_a_moved_validator_is_not() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(4));
    cluster.start_node(0);
    cluster.start_node_with_genesis(1, |genesis| {
        genesis.validators[3].replace_address("127.0.0.9:1");
    });
    cluster.start_node_with_genesis(2, |genesis| {
        genesis.validators[3].address = "127.0.0.9:1".into();
    });
    cluster.send_control(1, 0, "moved");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!(log.count_lines(""), 0);
    cluster.send_control(2, 0, "edited");
    cluster.wait_for_messages(0, 2).await;
    assert_eq!(log.count_lines("validator 2 has other `parameters`"), 1);
    assert!(log.count_lines("the digest of the initial hosts is") > 0);
}

#[tokio::test]
async fn one_key_in_two_processes_is_reported_until_one_stops() {
    for (twin, other) in [(0, 1), (1, 0)] {
        let (log, mut cluster) = (Log::capture(), Cluster::start_all(2));
        cluster.start_twin(twin);
        cluster.nodes[other as usize].network.set_persistent_peers(&[get_id(twin)]);
        for node_index in [twin as usize, 2] {
            cluster.nodes[node_index].network.set_persistent_peers(&[get_id(other)]);
        }
        cluster.run_until(|cluster| get_duplicates(cluster, other as usize) == [get_id(twin)]).await;
        assert_eq!(log.count_lines(&format!("the key of validator {twin} is in use by two processes")), 1);
        cluster.nodes.pop();
        cluster.run_until(|cluster| get_duplicates(cluster, other as usize).is_empty()).await;
    }
}

#[tokio::test]
async fn a_restart_with_an_open_connection_and_unread_messages_is_no_duplicate() {
    let (log, mut cluster) = (Log::capture(), Cluster::start_all(2));
    cluster.connect_nodes(1, 0).await;
    // As after a power loss, the old process sends nothing more, and its connection stays open.
    (0..5000).for_each(|_| cluster.send_control(1, 0, "old"));
    cluster.nodes[1].is_paused = true;
    cluster.start_twin(1);
    cluster.send_control(2, 0, "new");
    cluster.wait_for_messages(0, 5001).await;
    cluster.run_for(300).await;
    assert_eq!(cluster.get_statistics(0).connections, 2);
    assert_eq!((get_duplicates(&cluster, 0), log.count_lines("")), (vec![], 0));

    cluster.nodes[1].is_paused = false;
    cluster.run_until(|cluster| !get_duplicates(cluster, 0).is_empty()).await;
}

#[tokio::test]
async fn simultaneous_dials_are_no_duplicate() {
    const COUNT: u32 = 8;
    let (log, mut cluster) = (Log::capture(), Cluster::start_all(COUNT));
    for from in 0..COUNT {
        (0..COUNT).filter(|&to| to != from).for_each(|to| cluster.send_control(from as usize, to, "both"));
    }
    for node_index in 0..COUNT as usize {
        cluster.wait_for_messages(node_index, COUNT as usize - 1).await;
    }
    cluster.run_for(200).await;
    assert_eq!(log.count_lines(""), 0);
}

#[tokio::test]
async fn of_two_processes_with_one_key_both_are_told_and_the_one_at_the_address_gets_the_messages() {
    for (twin, other) in [(0, 1), (1, 0)] {
        let (listed, copy) = (twin as usize, 2);
        // Each pair has the node that dials and its target.
        let [to_listed, from_listed, from_copy] = [(other as usize, twin), (listed, other), (copy, other)];
        for dials in [[to_listed, from_copy], [from_listed, from_copy], [from_copy, from_listed]] {
            let (log, mut cluster) = (Log::capture(), Cluster::start_all(2));
            cluster.start_twin(twin);
            for (node_index, to) in dials {
                cluster.nodes[node_index].network.set_persistent_peers(&[get_id(to)]);
                cluster.run_until(|cluster| cluster.get_statistics(node_index).handshakes > 0).await;
            }
            cluster
                .run_until(|_| log.count_lines("this validator's key is in use by two processes") == 2)
                .await;
            cluster.run_for(300).await;
            cluster.send_control(other as usize, twin, "for the listed process");
            cluster.run_until(|cluster| cluster.nodes.iter().any(|node| !node.messages.is_empty())).await;
            assert_eq!(cluster.get_payloads(listed), ["for the listed process"], "{dials:?}");
            assert!(cluster.get_statistics(other as usize).handshakes <= 3);

            cluster.nodes.swap_remove(listed);
            cluster.run_until(|cluster| cluster.count_connections() == [1, 1]).await;
            cluster.send_control(other as usize, twin, "for the remaining process");
            cluster.wait_for_messages(listed, 1).await;
        }
    }
}

/// Lets node 0 dial validator 1, and requires that its only warning is late and contains `expected`.
async fn assert_dial_warning(mut cluster: Cluster, expected: &str) {
    const TIMEOUT: Duration = Duration::from_millis(300);
    let (log, start) = (Log::capture(), Instant::now());
    cluster.nodes[0].network.set_dial_warning_timeout(TIMEOUT);
    cluster.nodes[0].network.set_persistent_peers(&[get_id(1)]);
    cluster.run_until(|_| log.count_lines("dials to validator 1 at") > 0).await;
    assert!(start.elapsed() >= TIMEOUT);
    assert_eq!((log.count_lines(expected), log.count_lines("")), (1, 1), "{expected}");
}

#[tokio::test]
async fn another_key_at_the_address_of_a_peer_is_logged() {
    for (member_count, expected) in [(3, "the key of validator 2"), (2, "the unlisted key")] {
        let mut cluster = Cluster::new(3);
        let address = cluster.get_address(1);
        cluster.start_node_with_genesis(0, |genesis| genesis.validators.truncate(member_count));
        cluster.start_node_with(2, |config| config.listen_address = address);
        assert_dial_warning(cluster, &format!("has another transport key: {expected}")).await;
    }
}

#[tokio::test]
async fn a_peer_that_keeps_refusing_the_own_key_is_logged() {
    let mut cluster = Cluster::start_all(2);
    cluster.nodes[1].network.set_peers(&[]);
    assert_dial_warning(cluster, "does not admit this validator's transport key").await;
}

#[tokio::test]
async fn each_kind_of_wrong_address_is_logged() {
    let (_reservation, closed_address) = reserve_port();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let foreign_address = listener.local_addr().unwrap();
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    for (address, expected) in [
        (None, "this validator's own key"),
        (Some("absent.test:1".into()), "host name does not resolve"),
        (Some(closed_address.to_string()), "no peer at all is connected"),
        (Some(foreign_address.to_string()), "completes no TLS handshake"),
    ] {
        let mut cluster = Cluster::new(2);
        cluster.genesis.validators[1].address = address.unwrap_or(cluster.get_address(0).to_string());
        cluster.start_node(0);
        assert_dial_warning(cluster, expected).await;
    }
}
