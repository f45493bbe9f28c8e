//! Delivery, and the life cycle of connections.

use bytes::Bytes;
use tiercert_network::{Event, Priority};

use crate::fixture::{Cluster, MAX_MESSAGE_BYTES};

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_and_one_connection_serves_both_directions() {
    let mut cluster = Cluster::start_all(2);
    let sizes = [0, 1, 16_380, 65_531, 65_532, 65_533, 0, 125_000, MAX_MESSAGE_BYTES, 7];
    let expected = sizes.map(|size| (0..size).map(|_| rand::random::<u8>()).collect::<Bytes>());
    expected.iter().for_each(|bytes| cluster.nodes[0].network.send(1, bytes.clone(), Priority::Bulk));
    cluster.wait_for_messages(1, sizes.len()).await;
    assert!(cluster.get_payloads(1) == expected);
    cluster.send_control(1, 0, "answer");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!(cluster.nodes[0].messages, [(1, "answer".into())]);
    for node in &cluster.nodes {
        let statistics = node.network.get_statistics();
        assert_eq!((statistics.handshakes, statistics.buffered_bytes), (1, 0));
    }
}

#[tokio::test]
async fn simultaneous_dials_lose_no_message_and_leave_one_connection() {
    let mut cluster = Cluster::start_all(2);
    cluster.nodes[0].network.set_persistent_peers(&[1]);
    cluster.nodes[1].network.set_persistent_peers(&[0]);
    let expected: Vec<Bytes> = (0..50).map(|index| vec![index; 70_000].into()).collect();
    for bytes in &expected {
        cluster.send_control(0, 1, bytes.clone());
        cluster.send_control(1, 0, bytes.clone());
        cluster.run_step().await;
    }
    for node_index in 0..2 {
        cluster.wait_for_messages(node_index, expected.len()).await;
        let mut payloads = cluster.get_payloads(node_index);
        payloads.sort();
        assert!(payloads == expected);
    }
    cluster.run_until(|cluster| cluster.count_connections() == [1, 1]).await;
    assert_eq!(cluster.nodes[0].network.get_statistics().handshakes, 2);
}

#[tokio::test]
async fn reachability_is_reported_on_change_and_old_messages_are_not_replayed() {
    let mut cluster = Cluster::new(2);
    cluster.start_node(0);
    cluster.nodes[0].network.set_persistent_peers(&[1]);
    cluster.send_control(0, 1, "old");
    cluster.run_for(500).await;
    cluster.start_node(1);
    cluster.run_until(|cluster| cluster.count_connections() == [1, 1]).await;
    cluster.send_control(0, 1, "new");
    cluster.wait_for_messages(1, 1).await;
    assert_eq!(cluster.get_payloads(1), ["new"]);
    cluster.nodes.pop();
    cluster.run_until(|cluster| cluster.nodes[0].reachability.len() >= 3).await;
    assert_eq!(
        cluster.nodes[0].reachability,
        [Event::Unreachable(1), Event::Reachable(1), Event::Unreachable(1)]
    );
}

#[tokio::test]
async fn idle_connections_close_unless_one_side_is_persistent() {
    let mut cluster = Cluster::start_all(3);
    cluster.send_control(0, 1, "on demand");
    cluster.send_control(0, 2, "kept by the acceptor");
    cluster.run_until(|cluster| cluster.count_connections() == [2, 1, 1]).await;
    cluster.nodes[2].network.set_persistent_peers(&[0]);
    cluster.run_until(|cluster| cluster.count_connections() == [1, 0, 1]).await;
    let before = cluster.nodes[2].network.get_statistics();
    cluster.run_for(1500).await;
    assert_eq!(cluster.nodes[2].network.get_statistics(), before, "no heartbeat and no reconnection");
    assert_eq!(before.handshakes, 1);
    cluster.nodes[2].network.set_persistent_peers(&[]);
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0, 0]).await;
    assert!(cluster.nodes.iter().all(|node| node.reachability.is_empty()));
}
