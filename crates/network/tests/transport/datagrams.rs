//! The datagram path between regions. Validators with an odd index are in another region than validator 0.

use std::{
    net::{Ipv6Addr, UdpSocket},
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tiercert_network::{Event, Priority};
use tiercert_types::development::Shaping;

use crate::{
    diagnosis::Log,
    fixture::{Cluster, MAX_MESSAGE_BYTES, get_id},
    limits::enter_own_process,
    relay::{Conditions, Relay, start_node, start_relayed, wait_for_paths},
};

fn create_payload(seed: usize, byte_count: usize) -> Bytes {
    let mut bytes = vec![0; byte_count];
    StdRng::seed_from_u64(seed as u64).fill_bytes(&mut bytes);
    bytes.into()
}

/// Sends a message of each size, and checks that each arrives exactly once.
async fn check_delivery(cluster: &mut Cluster, from: usize, to: usize, sizes: &[usize]) {
    cluster.nodes[to].messages.clear();
    let mut expected: Vec<_> =
        sizes.iter().enumerate().map(|(seed, &size)| create_payload(seed, size)).collect();
    for bytes in &expected {
        let priority = if bytes.len() > 5000 { Priority::Bulk } else { Priority::Control };
        cluster.nodes[from].network.send(get_id(to as u32), bytes.clone(), priority);
    }
    cluster.wait_for_messages(to, expected.len()).await;
    cluster.run_until(|cluster| cluster.get_statistics(from).buffered_bytes == 0).await;
    cluster.run_for(30).await;
    let mut actual = cluster.get_payloads(to);
    actual.sort();
    expected.sort();
    assert!(actual == expected, "{} messages arrived, expected {}", actual.len(), expected.len());
}

#[tokio::test]
async fn control_and_bulk_between_regions_are_datagrams_and_the_rest_is_tcp() {
    let (mut cluster, _relay) = start_relayed(3, Conditions::default()).await;
    let sizes = [0, 1, 1173, 1174, 5000, 37_660, 37_661, 170_000];
    for (from, to) in [(0, 1), (1, 0), (0, 2)] {
        check_delivery(&mut cluster, from, to, &sizes).await;
    }
    cluster.nodes[0].network.send(get_id(1), "stored".into(), Priority::Stored);
    cluster.wait_for_messages(1, sizes.len() + 1).await;
    let counts = [0, 1, 2].map(|index| cluster.get_statistics(index).datagram_messages_received as usize);
    assert_eq!(counts, [sizes.len(), sizes.len(), 0]);
    let statistics = cluster.get_statistics(1);
    assert!(statistics.cross_region_bytes_sent > sizes.iter().sum::<usize>() as u64);
    assert!(statistics.bytes_sent >= statistics.cross_region_bytes_sent);
    check_delivery(&mut cluster, 0, 1, &[MAX_MESSAGE_BYTES - 20, MAX_MESSAGE_BYTES]).await;
}

#[tokio::test]
async fn each_message_arrives_once_despite_loss_reordering_and_duplication() {
    let jitter = Duration::from_millis(3);
    let (mut cluster, relay) = start_relayed(2, Conditions::default()).await;
    for loss_rate in [0.01, 0.1, 0.5] {
        // The previous `loss_rate` may have made the path prefer TCP, which the relay does not impair.
        relay.set_conditions(Conditions::default());
        wait_for_paths(&mut cluster, 1).await;
        relay.set_conditions(Conditions { loss_rate, duplicate_rate: 0.05, jitter, ..Conditions::default() });
        check_delivery(&mut cluster, 0, 1, &[100, 3000, 20_000].repeat(30)).await;
    }
    assert!(cluster.get_statistics(0).datagram_fallbacks > 0);
    assert_eq!(cluster.get_statistics(1).buffered_bytes, 0);
}

#[tokio::test]
async fn parity_restores_messages_without_any_feedback() {
    let conditions = Conditions { loss_rate: 0.01, is_return_blocked: true, ..Conditions::default() };
    let (mut cluster, relay) = start_relayed(2, conditions).await;
    for seed in 0..100 {
        cluster.nodes[0].network.send(get_id(1), create_payload(seed, 15_000), Priority::Bulk);
        // The sender is not driven until it receives, so it repairs nothing.
        while relay.link.lock().unwrap().packet_count < 14 * (seed + 1) {
            cluster.nodes[0].network.flush();
        }
        cluster.nodes[1].drain_events();
    }
    cluster.nodes[0].is_paused = true;
    // Without parity, 11 messages would be lost on average.
    cluster.wait_for_messages(1, 98).await;
    assert_eq!(cluster.get_statistics(0).datagram_fallbacks, 0);
}

#[tokio::test]
async fn a_message_whose_acknowledgement_is_lost_is_not_delivered_again() {
    let conditions = Conditions { is_return_blocked: true, ..Conditions::default() };
    let (mut cluster, _relay) = start_relayed(2, conditions).await;
    check_delivery(&mut cluster, 0, 1, &[100, 20_000]).await;
    assert_eq!(cluster.get_statistics(0).datagram_fallbacks, 2);
}

#[tokio::test]
async fn a_path_that_stops_answering_yields_to_tcp_and_resumes() {
    let (mut cluster, relay) = start_relayed(2, Conditions { loss_rate: 1.0, ..Conditions::default() }).await;
    check_delivery(&mut cluster, 0, 1, &[100, 20_000]).await;
    assert_eq!(cluster.get_statistics(0).datagram_paths, 0);
    check_delivery(&mut cluster, 0, 1, &[200]).await;
    assert_eq!(cluster.get_statistics(0).datagram_fallbacks, 2);
    relay.set_conditions(Conditions::default());
    wait_for_paths(&mut cluster, 1).await;
    check_delivery(&mut cluster, 0, 1, &[300]).await;
    assert_eq!(cluster.get_statistics(1).datagram_messages_received, 1);
    assert_eq!(cluster.nodes[0].reachability, []);
}

#[tokio::test]
async fn blocked_udp_is_logged_once_and_messages_go_over_tcp() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(2));
    let _relay = Relay::insert(&mut cluster, Conditions { loss_rate: 1.0, ..Conditions::default() });
    (0..2).for_each(|index| start_node(&mut cluster, index));
    let start = Instant::now();
    while log.count_lines("") == 0 || start.elapsed() < Duration::from_secs(8) {
        assert!(start.elapsed() < Duration::from_secs(30), "no warning was logged");
        check_delivery(&mut cluster, 0, 1, &[100, 20_000]).await;
    }
    let expected = format!("validator 1 at {} answers no datagrams", cluster.genesis.validators[1].address);
    assert_eq!((log.count_lines(&expected), log.count_lines("")), (1, 1));
}

#[tokio::test]
async fn a_paused_peer_is_not_logged_as_blocked_udp() {
    let log = Log::capture();
    let (mut cluster, _relay) = start_relayed(2, Conditions::default()).await;
    cluster.nodes[1].is_paused = true;
    cluster.send_control(0, 1, "unanswered");
    cluster.run_for(8000).await;
    cluster.nodes[1].is_paused = false;
    cluster.wait_for_messages(1, 1).await;
    wait_for_paths(&mut cluster, 1).await;
    assert_eq!(log.count_lines(""), 0);
}

#[tokio::test]
async fn an_occupied_udp_port_is_logged_and_messages_go_over_tcp() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(2));
    let _occupant = UdpSocket::bind(cluster.get_address(1)).unwrap();
    (0..2).for_each(|index| start_node(&mut cluster, index));
    for (from, to) in [(0, 1), (1, 0)] {
        check_delivery(&mut cluster, from, to, &[100, 20_000]).await;
    }
    assert_eq!(log.count_lines(&format!("cannot bind UDP {}", cluster.get_address(1))), 1);
}

#[tokio::test]
async fn a_restarted_peer_gets_a_new_path_and_its_messages_are_no_duplicates() {
    // Until its `exec`, the child of a concurrent test would keep the stopped node's listener open.
    if !enter_own_process() {
        return;
    }
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    cluster.connect_nodes(0, 1).await;
    for restart_count in 1..=2 {
        wait_for_paths(&mut cluster, 1).await;
        for (from, to) in [(0, 1), (1, 0)] {
            check_delivery(&mut cluster, from, to, &[100]).await;
        }
        assert_eq!(cluster.get_statistics(0).datagram_messages_received, restart_count);
        cluster.nodes.pop();
        start_node(&mut cluster, 1);
        cluster.send_control(0, 1, "sent on the stale path");
        cluster.wait_for_messages(1, 1).await;
    }
    cluster.nodes.pop();
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
    assert_eq!(cluster.get_statistics(0).datagram_paths, 0);
}

#[tokio::test]
async fn a_dual_stack_validator_has_paths_with_ipv4_peers_in_both_directions() {
    let mut cluster = Cluster::new(4);
    cluster.start_node_with(0, |config| {
        config.use_datagrams = true;
        config.listen_address.set_ip(Ipv6Addr::UNSPECIFIED.into());
    });
    (1..4).for_each(|index| start_node(&mut cluster, index));
    cluster.connect_nodes(0, 1).await;
    cluster.connect_nodes(3, 0).await;
    wait_for_paths(&mut cluster, 2).await;
    for (from, to) in [(0, 1), (1, 0), (0, 3), (3, 0)] {
        check_delivery(&mut cluster, from, to, &[20_000]).await;
    }
    assert_eq!([0, 1, 3].map(|index| cluster.get_statistics(index).datagram_messages_received), [2, 1, 1]);
}

#[tokio::test]
async fn an_idle_path_sends_nothing_between_keepalives() {
    let (mut cluster, _relay) = start_relayed(2, Conditions::default()).await;
    check_delivery(&mut cluster, 0, 1, &[100, 20_000]).await;
    cluster.run_for(1000).await;
    let before = [0, 1].map(|index| cluster.get_statistics(index));
    cluster.run_for(2000).await;
    assert_eq!([0, 1].map(|index| cluster.get_statistics(index)), before);
}

#[tokio::test]
async fn datagrams_keep_an_on_demand_connection_open() {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    for _ in 0..8 {
        check_delivery(&mut cluster, 0, 1, &[100]).await;
        cluster.run_for(500).await;
    }
    assert_eq!(cluster.get_statistics(0).handshakes, 1);
    assert!(cluster.get_statistics(1).datagram_messages_received > 0);
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0]).await;
    wait_for_paths(&mut cluster, 0).await;
}

#[tokio::test]
async fn a_datagram_that_crosses_an_idle_close_is_not_lost() {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    cluster.send_control(0, 1, "opens the connection");
    wait_for_paths(&mut cluster, 1).await;
    cluster.wait_for_messages(1, 1).await;
    cluster.nodes[0].network.set_faults(&[], 4500);
    let start = Instant::now();
    check_delivery(&mut cluster, 0, 1, &[100, 20_000]).await;
    assert!(start.elapsed() >= Duration::from_millis(4500));
    assert_eq!(cluster.get_statistics(0).datagram_fallbacks, 2);
}

#[tokio::test]
async fn faults_and_the_rate_cap_apply_to_datagrams() {
    let mut cluster = Cluster::new(2);
    cluster.start_node_with(0, |config| {
        config.use_datagrams = true;
        config.shaping = Shaping { mbit_s: Some(8.0), ..Shaping::default() };
    });
    start_node(&mut cluster, 1);
    cluster.connect_nodes(0, 1).await;
    wait_for_paths(&mut cluster, 1).await;
    cluster.nodes[0].network.set_faults(&[get_id(1)], 0);
    cluster.send_control(0, 1, "blocked");
    for (delay_ms, size) in [(200, 100), (0, 200_000)] {
        cluster.nodes[0].network.set_faults(&[], delay_ms);
        let (start, message_count) = (Instant::now(), cluster.nodes[1].messages.len());
        cluster.send_control(0, 1, create_payload(0, size));
        cluster.wait_for_messages(1, message_count + 1).await;
        assert!(start.elapsed() >= Duration::from_millis(200));
    }
    assert_eq!(cluster.get_statistics(1).datagram_messages_received, 2);
}

#[tokio::test]
async fn control_leaves_before_bulk_and_one_flush_shares_packets() {
    let (mut cluster, relay) = start_relayed(2, Conditions::default()).await;
    cluster.run_for(100).await;
    let packet_count = relay.link.lock().unwrap().packet_count;
    let (bulk, control) = ([1, 2].map(|seed| create_payload(seed, 2000)), vec![create_payload(0, 20); 50]);
    let network = &cluster.nodes[0].network;
    bulk.iter().for_each(|bytes| network.enqueue(get_id(1), bytes.clone(), Priority::Bulk));
    control.iter().for_each(|bytes| network.enqueue(get_id(1), bytes.clone(), Priority::Control));
    cluster.wait_for_messages(1, 52).await;
    assert_eq!(cluster.get_payloads(1), [&control[..], &bulk].concat());
    assert!(relay.link.lock().unwrap().packet_count - packet_count < 25);
}

#[tokio::test]
async fn unacknowledged_messages_are_bounded() {
    let (cluster, _relay) = start_relayed(2, Conditions { loss_rate: 1.0, ..Conditions::default() }).await;
    for _ in 0..400 {
        cluster.nodes[0].network.enqueue(get_id(1), vec![0; 100_000].into(), Priority::Bulk);
    }
    let statistics = cluster.get_statistics(0);
    assert!(statistics.buffered_bytes <= 4 * MAX_MESSAGE_BYTES as u64, "{statistics:?}");
    assert!(statistics.dropped_messages > 300);
}

#[tokio::test]
async fn a_probe_without_a_tcp_connection_gets_no_answer() {
    // The stranger's port receives a real first packet, whose tag belongs to another validator's connection.
    let mut cluster = Cluster::new(4);
    let stranger = UdpSocket::bind(cluster.get_address(3)).unwrap();
    (0..2).for_each(|index| start_node(&mut cluster, index));
    cluster.start_node(3);
    cluster.connect_nodes(0, 3).await;
    let mut packet = [0; 2048];
    let length = stranger.recv(&mut packet).unwrap();
    for index in 0..1000 {
        let bytes = if index % 2 == 0 { &packet[..length] } else { &create_payload(index, index)[..] };
        stranger.send_to(bytes, cluster.get_address(1)).unwrap();
        cluster.nodes[1].drain_events();
    }
    cluster.run_for(100).await;
    assert_eq!(cluster.get_statistics(1), Default::default());
    cluster.connect_nodes(0, 1).await;
    wait_for_paths(&mut cluster, 1).await;
}
