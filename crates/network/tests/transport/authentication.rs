//! Peers that must get nothing, and invalid configurations.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
};

use tiercert_network::{Event, Network, NetworkConfig};
use tiercert_types::ByteArray;

use crate::fixture::{Cluster, get_id};

/// Lets validator 0 and the node at the address of validator 1 send to each other.
async fn assert_no_delivery(mut cluster: Cluster) {
    cluster.send_control(0, 1, "for the member");
    cluster.send_control(1, 0, "from the outsider");
    cluster
        .run_until(|cluster| {
            cluster
                .nodes
                .iter()
                .all(|node| !node.reachability.is_empty() || node.network.get_statistics().handshakes > 0)
        })
        .await;
    cluster.run_for(200).await;
    assert!(cluster.nodes.iter().all(|node| node.messages.is_empty()));
    assert_eq!(cluster.nodes[0].reachability, [Event::Unreachable(get_id(1))]);
    assert_eq!(cluster.get_statistics(0).handshakes, 0);
}

#[tokio::test]
async fn a_key_outside_the_genesis_exchanges_no_message() {
    let mut cluster = Cluster::new(3);
    cluster.start_node_with_genesis(0, |genesis| genesis.validators.truncate(2));
    let address = cluster.get_address(1);
    cluster.start_node_with(2, |config| config.listen_address = address);
    assert_no_delivery(cluster).await;
}

#[tokio::test]
async fn a_validator_of_another_chain_exchanges_no_message() {
    let mut cluster = Cluster::new(3);
    cluster.start_node(0);
    cluster.start_node_with(1, |config| config.chain_id = ByteArray([8; 32]));
    assert_no_delivery(cluster).await;
}

#[tokio::test]
async fn a_validator_at_the_address_of_another_does_not_get_its_messages() {
    let mut cluster = Cluster::new(3);
    let address = cluster.get_address(1);
    cluster.start_node(0);
    cluster.start_node_with(2, |config| config.listen_address = address);
    cluster.send_control(0, 1, "for validator 1");
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
    cluster.run_for(100).await;
    assert_eq!(cluster.get_payloads(1).len(), 0);
}

pub fn open_stream(cluster: &Cluster, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.get_address(0)).unwrap();
    stream.write_all(bytes).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream
}

pub fn is_closed(mut stream: &TcpStream) -> bool {
    !stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[tokio::test]
async fn random_bytes_and_stalled_handshakes_are_disconnected() {
    let mut cluster = Cluster::start_all(2);
    let prefixes: [&[u8]; 3] = [b"", b"\x16\x03\x01", b"\x16\x03\x01\x00\x40\x01\x00\x00\x3c\x03\x03"];
    let mut streams = vec![open_stream(&cluster, b"\x16")];
    for index in 0..90 {
        let mut bytes = prefixes[index % 3].to_vec();
        bytes.extend((0..rand::random_range(1..5000)).map(|_| rand::random::<u8>()));
        streams.push(open_stream(&cluster, &bytes));
    }
    cluster.send_control(1, 0, "valid");
    cluster.wait_for_messages(0, 1).await;
    cluster.run_until(|_| streams.iter().all(is_closed)).await;
    assert_eq!(cluster.nodes[0].messages, [(get_id(1), "valid".into())]);
    assert_eq!(cluster.get_statistics(0).handshakes, 1);
}

#[tokio::test]
async fn an_invalid_configuration_gets_an_error_that_names_the_cause() {
    let cluster = Cluster::start_all(2);
    let assert_error = |expected: &str, modify: fn(&mut NetworkConfig)| {
        let mut config = cluster.create_config(0);
        modify(&mut config);
        let message = Network::start(config).err().expect("the start fails").to_string();
        assert!(message.contains(expected), "{message}");
    };
    assert_error("cannot listen for peers on 127.0.0.1", |_| {});
    assert_error("protocol_versions is []", |config| config.protocol_versions.clear());
    assert_error("jitter_ms", |config| config.shaping.jitter_ms = f64::NAN);
    assert_error("mbit_s", |config| config.shaping.mbit_s = Some(0.0));
    assert_error("max_message_bytes", |config| config.max_message_bytes = usize::MAX);
}
