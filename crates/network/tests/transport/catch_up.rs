//! Answers to a validator that catches up, which may hold blocks from before `max_block_bytes` was lowered.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use bytes::Bytes;
use tiercert_network::Priority;
use tiercert_types::{MAX_BLOCK_BYTES, ValidatorIndex};

use crate::fixture::Cluster;

const MIB: usize = 1 << 20;
const OVERHEAD_BYTES: usize = 256 << 10;
const LARGEST_BYTES: usize = MAX_BLOCK_BYTES + OVERHEAD_BYTES;

fn start_nodes(cluster: &mut Cluster, max_block_bytes: usize) {
    for index in 0..cluster.genesis.validators.len() as u32 {
        cluster.start_node_with(index, |config| {
            config.usual_message_bytes = max_block_bytes + OVERHEAD_BYTES;
            config.max_message_bytes = LARGEST_BYTES;
        });
    }
}

/// Lets every other validator send messages of `sizes` to validator 0 at once.
async fn assert_all_served(cluster: &mut Cluster, sizes: &[usize]) {
    let server_count = cluster.nodes.len() - 1;
    for node in &cluster.nodes[1..] {
        for (&size, byte) in sizes.iter().zip(1..) {
            node.network.enqueue(ValidatorIndex(0), vec![byte; size].into(), Priority::Bulk);
        }
        assert_eq!(node.network.get_statistics().dropped_messages, 0, "{sizes:?}");
    }
    cluster.wait_for_messages(0, server_count * sizes.len()).await;
    for server in 1..=server_count {
        let received = cluster.nodes[0].messages.iter().filter(|(from, _)| from.as_usize() == server);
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
            assert_all_served(&mut cluster, sizes).await;
        }
    }
}

/// Forwards one connection to `target`, at most 16 KiB every 25 ms. It stops for 4 s after the first MiB.
fn start_slow_link(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // The buffer takes all data, as a router's queue would, so that the sender's window stays open.
    let (address, (sender, chunks)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
    thread::spawn(move || {
        let (mut inbound, mut outbound) = (listener.accept().unwrap().0, TcpStream::connect(target).unwrap());
        let (mut answers, mut dialer) = (outbound.try_clone().unwrap(), inbound.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut answers, &mut dialer));
        thread::spawn(move || {
            let mut buffer = [0; 16 << 10];
            while let Ok(length @ 1..) = inbound.read(&mut buffer)
                && sender.send(buffer[..length].to_vec()).is_ok()
            {}
        });
        let mut byte_count = 0;
        for chunk in chunks {
            let is_stalled = byte_count < MIB && byte_count + chunk.len() >= MIB;
            thread::sleep(Duration::from_millis(if is_stalled { 4000 } else { 25 }));
            byte_count += chunk.len();
            if outbound.write_all(&chunk).is_err() {
                break;
            }
        }
    });
    address
}

#[tokio::test]
async fn four_answers_arrive_over_slow_links_that_stall_within_a_frame() {
    let mut cluster = Cluster::new(5);
    cluster.start_node(0);
    for index in 1..5 {
        cluster.genesis.validators[0].address = start_slow_link(cluster.get_address(0)).to_string();
        cluster.start_node(index);
    }
    assert_all_served(&mut cluster, &[2 * MIB, MIB]).await;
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
        cluster.nodes[node_index].network.send(
            ValidatorIndex(0),
            vec![0; LARGEST_BYTES].into(),
            Priority::Bulk,
        );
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
        cluster.nodes[0].network.enqueue(ValidatorIndex(to), vec![0; LARGEST_BYTES].into(), Priority::Bulk);
        assert!(cluster.get_statistics(0).buffered_bytes - receive_bytes <= 46 * MIB as u64);
    }
}
