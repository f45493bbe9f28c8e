//! Silent packet loss, produced by a socket filter on the test's own sockets.

use std::{fs, net::SocketAddr, os::fd::BorrowedFd, time::Instant};

use socket2::{SockFilter, SockRef, Type};
use tiercert_network::Event;

use crate::{
    fixture::{Cluster, get_id},
    relay::{start_node, wait_for_paths},
};

fn set_packet_loss(address: SocketAddr, is_dropping: bool) {
    for socket_type in [Type::STREAM, Type::DGRAM] {
        set_packet_loss_by_type(address, socket_type, is_dropping);
    }
}

/// Drops or admits every packet for this process's sockets at `address`: a listener and what it accepted, or the
/// UDP socket.
fn set_packet_loss_by_type(address: SocketAddr, socket_type: Type, is_dropping: bool) {
    const BPF_RETURN: u16 = 6;
    let filter = [SockFilter::new(BPF_RETURN, 0, 0, if is_dropping { 0 } else { u32::MAX })];
    for entry in fs::read_dir("/proc/self/fd").unwrap() {
        let number = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: a descriptor that another test closes is only passed to getsockname, which then fails. Those
        // at `address` belong to the calling test's thread.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let socket = SockRef::from(&descriptor);
        if socket.local_addr().is_ok_and(|local| local.as_socket() == Some(address))
            && socket.r#type().unwrap() == socket_type
        {
            socket.attach_filter(&filter).unwrap();
        }
    }
}

#[tokio::test]
async fn a_silent_partition_is_reported_and_traffic_resumes_after_it() {
    let mut cluster = Cluster::start_all(2);
    cluster.connect_nodes(0, 1).await;
    set_packet_loss(cluster.get_address(1), true);
    let start = Instant::now();
    cluster.send_control(0, 1, "lost");
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
    println!("detection: {:?}", start.elapsed());
    cluster.run_for(rand::random_range(0..3000)).await;

    set_packet_loss(cluster.get_address(1), false);
    let start = Instant::now();
    cluster.run_until(|cluster| cluster.nodes[0].reachability.len() == 2).await;
    cluster.send_control(0, 1, "healed");
    cluster.wait_for_messages(1, 1).await;
    println!("recovery: {:?}", start.elapsed());
    cluster.send_control(1, 0, "answer");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!(cluster.get_payloads(1), ["healed"]);
    assert_eq!(cluster.nodes[0].reachability, [Event::Unreachable(get_id(1)), Event::Reachable(get_id(1))]);
    cluster.run_until(|cluster| cluster.count_connections() == [1, 1]).await;
}

#[tokio::test]
async fn a_peer_that_is_descheduled_keeps_its_connection() {
    let mut cluster = Cluster::start_all(2);
    cluster.connect_nodes(0, 1).await;
    cluster.nodes[1].is_paused = true;
    cluster.send_control(0, 1, "read late");
    cluster.run_for(4000).await;
    cluster.nodes[1].is_paused = false;
    cluster.wait_for_messages(1, 1).await;
    assert_eq!(cluster.get_statistics(0).handshakes, 1);
    assert_eq!(cluster.nodes[0].reachability, []);
}

async fn assert_idle_partition_is_noticed() {
    let mut cluster = Cluster::start_all(2);
    cluster.connect_nodes(0, 1).await;
    cluster.run_for(500).await;
    set_packet_loss(cluster.get_address(1), true);
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0]).await;
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
}

/// Each of three peers is silent for less than one allowed round trip: after a SYN, a ClientHello or a message.
async fn assert_longest_delay_is_tolerated() {
    let mut cluster = Cluster::new(4);
    cluster.genesis.parameters.max_delay_ms = 10_000;
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.connect_nodes(0, 3).await;
    cluster.nodes[2].is_paused = true;
    [1, 3].into_iter().for_each(|index| set_packet_loss(cluster.get_address(index), true));
    (1..4).for_each(|to| cluster.send_control(0, to, "delayed"));
    cluster.run_for(4000).await;
    [1, 3].into_iter().for_each(|index| set_packet_loss(cluster.get_address(index), false));
    cluster.run_for(7000).await;
    cluster.nodes[2].is_paused = false;
    assert_eq!(cluster.nodes[0].reachability, []);
    for node_index in 1..4 {
        cluster.wait_for_messages(node_index, 1).await;
    }
    assert_eq!(cluster.get_statistics(0).handshakes, 3);
}

/// Sends a message every 100 ms until `end_ms` after `start`. Returns their number.
async fn send_votes_until(cluster: &mut Cluster, start: Instant, end_ms: u128) -> usize {
    let mut message_count = 0;
    while start.elapsed().as_millis() < end_ms {
        cluster.send_control(0, 1, "vote");
        message_count += 1;
        cluster.run_for(100).await;
    }
    message_count
}

/// Returns whether either end of an established stream to `address` has bytes in its send queue.
fn has_unacknowledged_data(address: SocketAddr) -> bool {
    const ESTABLISHED: &str = "01";
    let port = format!(":{:04X}", address.port());
    fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
        let [_, local, remote, state, queues, ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return false;
        };
        (local.ends_with(&port) || remote.ends_with(&port))
            && state == ESTABLISHED
            && !queues.starts_with("00000000:")
    })
}

/// Drops TCP for 1.4 s, around the time at which it probes a stream that has been idle since it opened. Returns the
/// number of messages sent, or `None` if the test's thread ran so late that the outage missed that probe, or was long,
/// or that an overdue datagram started a race over the stream.
async fn run_short_outage() -> Option<(Cluster, usize)> {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    let dialed_at = Instant::now();
    cluster.connect_nodes(0, 1).await;
    let start = Instant::now();
    wait_for_paths(&mut cluster, 1).await;
    let mut message_count = send_votes_until(&mut cluster, start, 9500).await;
    set_packet_loss_by_type(cluster.get_address(1), Type::STREAM, true);
    let covers_probe = dialed_at.elapsed().as_millis() < 10_000;
    message_count += send_votes_until(&mut cluster, start, 10_900).await;
    let is_idle = !has_unacknowledged_data(cluster.get_address(1));
    set_packet_loss_by_type(cluster.get_address(1), Type::STREAM, false);
    if !covers_probe || !is_idle || start.elapsed().as_millis() >= 11_900 {
        return None;
    }
    message_count += send_votes_until(&mut cluster, start, 13_000).await;
    Some((cluster, message_count))
}

async fn assert_path_in_use_survives_a_short_outage_but_not_a_partition() {
    let mut outcome = None;
    for _ in 0..10 {
        outcome = run_short_outage().await;
        if outcome.is_some() {
            break;
        }
    }
    let (mut cluster, message_count) = outcome.expect("10 outages were off schedule");
    cluster.wait_for_messages(1, message_count).await;
    let statistics = [0, 1].map(|index| cluster.get_statistics(index));
    assert_eq!(
        (cluster.nodes[1].messages.len(), statistics[0].handshakes),
        (message_count, 1),
        "{statistics:?}"
    );
    set_packet_loss(cluster.get_address(1), true);
    cluster.send_control(0, 1, "lost");
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
}

/// These cases mostly wait, so they share one test thread.
#[tokio::test]
async fn keepalive_finds_a_silent_peer_and_timeouts_follow_max_delay_ms() {
    tokio::join!(
        assert_idle_partition_is_noticed(),
        assert_longest_delay_is_tolerated(),
        assert_path_in_use_survives_a_short_outage_but_not_a_partition()
    );
}
