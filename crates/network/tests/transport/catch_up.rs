//! Answers to a validator that catches up, which may hold blocks from before `max_block_bytes` was lowered.

use bytes::Bytes;
use tiercert_network::Priority;
use tiercert_types::MAX_BLOCK_BYTES;

use crate::fixture::{Cluster, get_id};

const MIB: usize = 1 << 20;
const OVERHEAD_BYTES: usize = 256 << 10;
const LARGEST_BYTES: usize = MAX_BLOCK_BYTES + OVERHEAD_BYTES;

fn start_nodes(cluster: &mut Cluster, max_block_bytes: usize) {
    for index in 0..cluster.genesis.validators.len() as u32 {
        cluster.start_node_with(index, |config| {
            config.settings.usual_message_bytes = max_block_bytes + OVERHEAD_BYTES;
            config.max_message_bytes = LARGEST_BYTES;
        });
    }
}

/// Lets every other validator send messages of `sizes` to validator 0 at once.
fn send_answers(cluster: &Cluster, sizes: &[usize]) {
    for node in &cluster.nodes[1..] {
        for (&size, byte) in sizes.iter().zip(1..) {
            node.network.enqueue(get_id(0), vec![byte; size].into(), Priority::Bulk);
        }
        assert_eq!(node.network.get_statistics().dropped_messages, 0, "{sizes:?}");
    }
}

async fn assert_answers_arrive(cluster: &mut Cluster, sizes: &[usize]) {
    let server_count = cluster.nodes.len() - 1;
    cluster.wait_for_messages(0, server_count * sizes.len()).await;
    for server in 1..=server_count {
        let received = cluster.nodes[0].messages.iter().filter(|(from, _)| *from == get_id(server as u32));
        let expected = sizes.iter().zip(1..).map(|(&size, byte)| Bytes::from(vec![byte; size]));
        assert!(received.map(|(_, bytes)| bytes.clone()).eq(expected));
        assert_eq!(cluster.get_statistics(server).handshakes, 1, "no reset for {sizes:?}");
    }
    assert_eq!(cluster.get_statistics(0).buffered_bytes, 0);
}

#[tokio::test]
async fn four_answers_at_once_arrive_whatever_the_size_of_their_last_block() {
    for max_block_bytes in [128 << 10, 2 * MIB] {
        for sizes in [
            &[128 << 10; 24][..],
            &[2 * MIB, MIB - 1, 2 * MIB + OVERHEAD_BYTES],
            &[2 * MIB, MIB - 1, LARGEST_BYTES, 50_000],
        ] {
            let mut cluster = Cluster::new(5);
            start_nodes(&mut cluster, max_block_bytes);
            send_answers(&cluster, sizes);
            assert_answers_arrive(&mut cluster, sizes).await;
        }
    }
}

async fn assert_stalled_sender_is_not_idle() {
    let mut cluster = Cluster::new(2);
    start_nodes(&mut cluster, 2 * MIB);
    send_answers(&cluster, &[LARGEST_BYTES]);
    while cluster.get_statistics(0).buffered_bytes < MIB as u64 {
        cluster.nodes.iter_mut().for_each(|node| drop(node.network.try_next_event()));
    }
    cluster.nodes[1].is_paused = true;
    cluster.run_for(4000).await;
    assert!(cluster.nodes[0].messages.is_empty());
    cluster.nodes[1].is_paused = false;
    assert_answers_arrive(&mut cluster, &[LARGEST_BYTES]).await;
}

async fn assert_slow_uplinks_deliver() {
    let (mut cluster, sizes) = (Cluster::new(5), [2 * MIB, MIB - 1, 2 * MIB]);
    (0..5).for_each(|index| cluster.start_node_with(index, |config| config.shaping.mbit_s = Some(8.0)));
    send_answers(&cluster, &sizes);
    assert_answers_arrive(&mut cluster, &sizes).await;
}

/// The answers exceed the receive buffers of the kernel, so the senders see a closed window.
async fn assert_stalled_receiver_is_not_reset() {
    let (mut cluster, sizes) = (Cluster::new(5), [2 * MIB, LARGEST_BYTES]);
    start_nodes(&mut cluster, 2 * MIB);
    for node_index in 1..5 {
        cluster.connect_nodes(node_index, 0).await;
    }
    send_answers(&cluster, &sizes);
    cluster.nodes[0].is_paused = true;
    cluster.run_for(6000).await;
    cluster.nodes[0].is_paused = false;
    assert_answers_arrive(&mut cluster, &sizes).await;
}

#[tokio::test]
async fn messages_of_the_largest_size_cost_bounded_memory_on_both_sides() {
    let mut cluster = Cluster::new(11);
    start_nodes(&mut cluster, 2 * MIB);
    for index in 1..11 {
        cluster.connect_nodes(index, 0).await;
    }
    for node_index in 1..11 {
        let limit = cluster.get_statistics(node_index).bytes_sent + 9 * MIB as u64;
        cluster.nodes[node_index].network.send(get_id(0), vec![0; LARGEST_BYTES].into(), Priority::Bulk);
        // One call writes no more than the socket takes, so the frame stays incomplete.
        while cluster.get_statistics(node_index).bytes_sent < limit {
            cluster.nodes[0].drain_events();
            cluster.nodes[node_index].network.try_next_event();
            assert!(cluster.get_statistics(0).buffered_bytes <= 74 * MIB as u64);
        }
        cluster.nodes[node_index].is_paused = true;
    }
    cluster.run_for(100).await;
    let receive_bytes = cluster.get_statistics(0).buffered_bytes;
    assert!(cluster.get_statistics(0).connections < 10 && receive_bytes <= 74 * MIB as u64);
    for to in (1..11).chain(1..11) {
        cluster.nodes[0].network.enqueue(get_id(to), vec![0; LARGEST_BYTES].into(), Priority::Bulk);
        assert!(cluster.get_statistics(0).buffered_bytes - receive_bytes <= 46 * MIB as u64);
    }
}

/// These cases mostly wait, so they share one test thread.
#[tokio::test]
async fn answers_survive_slow_uplinks_a_stalled_sender_and_a_stalled_receiver() {
    tokio::join!(
        assert_slow_uplinks_deliver(),
        assert_stalled_sender_is_not_idle(),
        assert_stalled_receiver_is_not_reset()
    );
}

#[tokio::test]
async fn only_bulk_messages_to_another_region_are_dropped_for_a_starved_stored_block() {
    const BULK_COUNT: usize = 250;
    for (to, is_cross_region) in [(1, true), (2, false)] {
        let mut cluster = Cluster::new(3);
        start_nodes(&mut cluster, 8 * MIB);
        cluster.connect_nodes(0, to).await;
        cluster.nodes[to as usize].is_paused = true;
        let network = &cluster.nodes[0].network;
        (0..BULK_COUNT).for_each(|_| network.enqueue(get_id(to), vec![0; 64 << 10].into(), Priority::Bulk));
        network.enqueue(get_id(to), Bytes::from_static(b"stored"), Priority::Stored);
        cluster.run_step().await;
        cluster.run_for(1200).await;
        cluster.nodes[to as usize].is_paused = false;
        cluster.run_until(|cluster| cluster.get_payloads(to as usize).contains(&"stored".into())).await;
        let dropped_count = cluster.get_statistics(0).dropped_messages as usize;
        assert_eq!(dropped_count > 0, is_cross_region);
        assert_eq!(cluster.get_payloads(to as usize).len() + dropped_count, BULK_COUNT + 1);
    }
}

#[tokio::test]
async fn bulk_backlog_is_dropped_on_request_and_later_messages_arrive() {
    const BULK_COUNT: usize = 250;
    let mut cluster = Cluster::new(3);
    start_nodes(&mut cluster, 8 * MIB);
    cluster.connect_nodes(0, 1).await;
    cluster.nodes[1].is_paused = true;
    let network = &cluster.nodes[0].network;
    (0..BULK_COUNT).for_each(|_| network.enqueue(get_id(1), vec![0; 64 << 10].into(), Priority::Bulk));
    cluster.run_step().await;
    cluster.nodes[0].network.drop_bulk_backlog(get_id(1));
    cluster.nodes[1].is_paused = false;
    cluster.run_until(|cluster| cluster.get_statistics(0).dropped_messages > 0).await;
    for payload in ["first", "second"] {
        cluster.nodes[0].network.enqueue(get_id(1), payload.into(), Priority::Bulk);
    }
    cluster.run_until(|cluster| cluster.get_payloads(1).contains(&"second".into())).await;
    let dropped_count = cluster.get_statistics(0).dropped_messages as usize;
    assert!(cluster.get_payloads(1).contains(&"first".into()));
    assert_eq!(cluster.get_payloads(1).len() + dropped_count, BULK_COUNT + 2);
}
