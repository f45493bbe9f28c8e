//! The log lines and counters for peers that are set up wrongly.

use std::{fs, sync::Arc};

use tempfile::NamedTempFile;
use tiercert_types::{ByteArray, Hash, ValidatorIndex};
use tracing::{Level, subscriber::DefaultGuard};

use crate::fixture::Cluster;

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

fn get_duplicates(cluster: &Cluster, node_index: usize) -> Vec<ValidatorIndex> {
    cluster.get_statistics(node_index).duplicate_key_validators
}

#[tokio::test]
async fn another_chain_is_counted_on_both_sides_and_logged_once() {
    let (log, mut cluster, other_id): (_, _, Hash) = (Log::capture(), Cluster::new(2), ByteArray([8; 32]));
    cluster.start_node(0);
    cluster.start_node_with(1, |config| Arc::make_mut(&mut config.genesis).chain_id = other_id);
    cluster.nodes[1].network.set_persistent_peers(&[ValidatorIndex(0)]);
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
    cluster.start_node_with(2, |config| Arc::make_mut(&mut config.genesis).parameters.shard_size = 16);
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
    cluster.start_node_with(1, |config| {
        Arc::make_mut(&mut config.genesis).validators[3].replace_address("127.0.0.9:1");
    });
    cluster.start_node_with(2, |config| {
        Arc::make_mut(&mut config.genesis).validators[3].address = "127.0.0.9:1".into();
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
        cluster.nodes[other as usize].network.set_persistent_peers(&[ValidatorIndex(twin)]);
        for node_index in [twin as usize, 2] {
            cluster.nodes[node_index].network.set_persistent_peers(&[ValidatorIndex(other)]);
        }
        cluster.run_until(|cluster| get_duplicates(cluster, other as usize) == [ValidatorIndex(twin)]).await;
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
