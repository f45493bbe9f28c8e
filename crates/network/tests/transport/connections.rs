//! Delivery, and the life cycle of connections.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tiercert_network::{Event, Priority};

use crate::fixture::{Cluster, MAX_MESSAGE_BYTES, get_id};

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_and_one_connection_serves_both_directions() {
    let mut cluster = Cluster::start_all(2);
    let sizes = [0, 1, 16_380, 65_531, 65_532, 65_533, 0, 125_000, MAX_MESSAGE_BYTES, 7];
    let expected = sizes.map(|size| (0..size).map(|_| rand::random::<u8>()).collect::<Bytes>());
    expected.iter().for_each(|bytes| cluster.nodes[0].network.send(get_id(1), bytes.clone(), Priority::Bulk));
    cluster.wait_for_messages(1, sizes.len()).await;
    assert!(cluster.get_payloads(1) == expected);
    cluster.send_control(1, 0, "answer");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!(cluster.nodes[0].messages, [(get_id(1), "answer".into())]);
    for node in &cluster.nodes {
        let statistics = node.network.get_statistics();
        assert_eq!((statistics.handshakes, statistics.buffered_bytes), (1, 0));
    }
}

#[tokio::test]
async fn simultaneous_dials_lose_no_message_and_leave_one_connection() {
    let mut cluster = Cluster::start_all(2);
    cluster.nodes[0].network.set_persistent_peers(&[get_id(1)]);
    cluster.nodes[1].network.set_persistent_peers(&[get_id(0)]);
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
}

#[tokio::test]
async fn reachability_is_reported_on_change_and_old_messages_are_not_replayed() {
    let mut cluster = Cluster::new(2);
    cluster.start_node(0);
    cluster.nodes[0].network.set_persistent_peers(&[get_id(1)]);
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
        [Event::Unreachable(get_id(1)), Event::Reachable(get_id(1)), Event::Unreachable(get_id(1))]
    );
}

#[tokio::test]
async fn idle_connections_close_unless_one_side_is_persistent() {
    let mut cluster = Cluster::start_all(3);
    cluster.send_control(0, 1, "on demand");
    cluster.send_control(0, 2, "kept by the acceptor");
    cluster.run_until(|cluster| cluster.count_connections() == [2, 1, 1]).await;
    cluster.nodes[2].network.set_persistent_peers(&[get_id(0)]);
    cluster.run_until(|cluster| cluster.count_connections() == [1, 0, 1]).await;
    let before = cluster.nodes[2].network.get_statistics();
    cluster.run_for(1500).await;
    assert_eq!(cluster.nodes[2].network.get_statistics(), before, "no heartbeat and no reconnection");
    assert_eq!(before.handshakes, 1);
    cluster.nodes.iter().for_each(|node| node.network.set_recurring_idle_timeout(Duration::from_secs(6)));
    let start = Instant::now();
    cluster.nodes[2].network.set_persistent_peers(&[]);
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0, 0]).await;
    assert!(
        start.elapsed() >= Duration::from_secs(6),
        "a formerly persistent connection has the longer timeout"
    );
    assert!(cluster.nodes.iter().all(|node| node.reachability.is_empty()));
}

#[tokio::test]
async fn send_reaches_the_socket_at_once_and_flush_coalesces() {
    const FRAME_BYTES: u64 = 4 + 5;
    const RECORD_OVERHEAD_BYTES: u64 = 22;
    let mut cluster = Cluster::start_all(3);
    cluster.connect_nodes(0, 1).await;
    cluster.connect_nodes(2, 0).await;
    cluster.nodes[0].is_paused = true;
    let before = cluster.get_statistics(0);
    cluster.send_control(0, 2, "alone");
    (0..3).for_each(|_| cluster.nodes[0].network.enqueue(get_id(1), "batch".into(), Priority::Control));
    cluster.nodes[0].network.flush();
    cluster.wait_for_messages(1, 3).await;
    cluster.wait_for_messages(2, 1).await;
    let after = cluster.get_statistics(0);
    assert_eq!(after.bytes_sent - before.bytes_sent, 4 * FRAME_BYTES + 2 * RECORD_OVERHEAD_BYTES);
    let cross_region_bytes = after.cross_region_bytes_sent - before.cross_region_bytes_sent;
    assert_eq!(cross_region_bytes, 3 * FRAME_BYTES + RECORD_OVERHEAD_BYTES);
}

#[tokio::test]
async fn a_message_that_crosses_an_idle_close_is_not_lost() {
    let mut cluster = Cluster::start_all(2);
    cluster.send_control(0, 1, "first");
    cluster.wait_for_messages(1, 1).await;
    cluster.nodes[1].is_paused = true;
    let bytes_sent = cluster.get_statistics(0).bytes_sent;
    cluster.run_until(|cluster| cluster.get_statistics(0).bytes_sent > bytes_sent).await;
    // Validator 0 has written close_notify, which validator 1 has not read.
    cluster.send_control(1, 0, "crossing");
    cluster.send_control(0, 1, "after the close");
    cluster.nodes[1].is_paused = false;
    cluster.wait_for_messages(0, 1).await;
    cluster.wait_for_messages(1, 2).await;
    assert_eq!(cluster.get_payloads(0), ["crossing"]);
    assert_eq!(cluster.get_payloads(1), ["first", "after the close"]);
    assert_eq!(cluster.get_statistics(0).handshakes, 2);
}

#[tokio::test]
async fn a_restarted_peer_gets_the_next_message_while_its_old_connection_is_still_open() {
    for (restarted, other) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start_all(2);
        cluster.connect_nodes(other as usize, restarted).await;
        cluster.nodes[restarted as usize].is_paused = true;
        cluster.start_twin(restarted);
        cluster.send_control(2, other, "request");
        cluster.wait_for_messages(other as usize, 1).await;
        cluster.send_control(other as usize, restarted, "answer");
        cluster.wait_for_messages(2, 1).await;
        assert_eq!(cluster.get_payloads(2), ["answer"]);
    }
}

#[tokio::test]
async fn twins_keep_stable_connections() {
    for (twin, other) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start_all(2);
        cluster.start_twin(twin);
        cluster.nodes[other as usize].network.set_persistent_peers(&[get_id(twin)]);
        for node_index in [twin as usize, 2] {
            cluster.nodes[node_index].network.set_persistent_peers(&[get_id(other)]);
            cluster.send_control(node_index, other, "from a twin");
        }
        cluster.wait_for_messages(other as usize, 2).await;
        cluster.run_for(4000).await;
        let statistics = cluster.get_statistics(other as usize);
        assert!(statistics.connections == 2 && statistics.handshakes <= 4, "{statistics:?}");
    }
}

#[tokio::test]
async fn many_holders_of_one_key_get_bounded_connections_and_back_off() {
    let mut cluster = Cluster::start_all(2);
    (0..7).for_each(|_| cluster.start_twin(1));
    cluster.nodes[1..].iter().for_each(|node| node.network.set_persistent_peers(&[get_id(0)]));
    let start = Instant::now();
    cluster.run_until(|cluster| cluster.get_statistics(0).handshakes > 8).await;
    cluster.run_for(2000).await;
    let statistics = cluster.get_statistics(0);
    // Each of the 8 dials 6 times while its backoff grows, then once in 750 ms.
    let max_handshakes = 8 * (6 + start.elapsed().as_millis() as u64 / 750);
    assert!(statistics.connections <= 4 && statistics.handshakes <= max_handshakes, "{statistics:?}");
}

#[tokio::test]
async fn host_names_resolve_and_an_invalid_address_is_unreachable() {
    let mut cluster = Cluster::new(3);
    // An abbreviated IPv4 address needs the resolver as a name does, but no name server and no IPv6 port.
    cluster.genesis.validators[1].address = format!("127.1:{}", cluster.get_address(1).port());
    cluster.genesis.validators[2].address = "address without a port".into();
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.send_control(0, 1, "by name");
    cluster.send_control(0, 2, "lost");
    cluster.wait_for_messages(1, 1).await;
    cluster.run_until(|cluster| !cluster.nodes[0].reachability.is_empty()).await;
    assert_eq!(cluster.nodes[0].reachability, [Event::Unreachable(get_id(2))]);
}

#[tokio::test]
async fn every_validator_reaches_every_other_at_once() {
    const COUNT: u32 = 12;
    let mut cluster = Cluster::start_all(COUNT);
    for from in 0..COUNT {
        (0..COUNT).for_each(|to| cluster.send_control(from as usize, to, from.to_string()));
    }
    for index in 0..COUNT {
        cluster.wait_for_messages(index as usize, COUNT as usize - 1).await;
        let mut messages = cluster.nodes[index as usize].messages.clone();
        messages.sort();
        let senders = (0..COUNT).filter(|&from| from != index);
        assert_eq!(messages, senders.map(|from| (get_id(from), from.to_string().into())).collect::<Vec<_>>());
    }
}
