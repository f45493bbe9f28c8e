//! Bounded memory, priorities and fairness.

use std::{
    env,
    fs::File,
    io::Read,
    net::{SocketAddr, TcpListener},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use rustix::process::{Resource, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use tiercert_network::{Event, Priority};
use tokio::io::AsyncReadExt;

use crate::{
    authentication::{is_closed, open_stream},
    fixture::{Cluster, MAX_MESSAGE_BYTES, get_id},
};

const LANE_BYTES: u64 = 4 << 20;
const TOTAL_BYTES: u64 = 16 << 20;

async fn start_star(validator_count: u32) -> Cluster {
    let mut cluster = Cluster::start_all(validator_count);
    for index in 1..validator_count {
        cluster.connect_nodes(index as usize, 0).await;
    }
    cluster
}

#[tokio::test]
async fn an_oversized_message_is_refused_by_sender_and_receiver() {
    let mut cluster = Cluster::new(2);
    cluster.start_node(0);
    cluster.start_node_with(1, |config| config.max_message_bytes = 100);
    cluster.send_control(1, 0, vec![0; 101]);
    assert_eq!(cluster.get_statistics(1).dropped_messages, 1);
    cluster.send_control(0, 1, vec![0; 100]);
    cluster.send_control(0, 1, vec![0; 101]);
    cluster.run_until(|cluster| cluster.get_statistics(1).handshakes == 2).await;
    assert_eq!(cluster.get_payloads(1), [vec![0; 100]]);
    assert_eq!(cluster.get_payloads(0).len(), 0);
}

#[tokio::test]
async fn control_overtakes_a_full_bulk_queue() {
    let mut cluster = start_star(2).await;
    (0..200).for_each(|_| cluster.nodes[0].network.send(get_id(1), vec![0; 50_000].into(), Priority::Bulk));
    let statistics = cluster.get_statistics(0);
    assert!(statistics.dropped_messages > 0 && statistics.buffered_bytes <= LANE_BYTES, "{statistics:?}");
    cluster.send_control(0, 1, "vote");
    cluster.wait_for_messages(1, 201 - statistics.dropped_messages as usize).await;
    let payloads = cluster.get_payloads(1);
    let overtaken_count = payloads.iter().rev().position(|bytes| bytes == "vote").unwrap();
    assert!(overtaken_count >= 80, "{overtaken_count}");
}

#[tokio::test]
async fn peers_that_never_read_cost_bounded_memory_and_block_nobody() {
    let mut cluster = start_star(10).await;
    cluster.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
    for round in 1..=40 {
        for to in 1..10 {
            cluster.nodes[0].network.send(get_id(to), vec![0; 200_000].into(), Priority::Bulk);
            assert!(cluster.get_statistics(0).buffered_bytes <= TOTAL_BYTES);
        }
        cluster.wait_for_messages(1, round).await;
    }
    assert!(cluster.get_statistics(0).dropped_messages > 0);
}

#[tokio::test]
async fn a_payload_that_is_fanned_out_is_charged_once() {
    let mut cluster = start_star(13).await;
    let block = Bytes::from(vec![1; MAX_MESSAGE_BYTES]);
    (1..13).for_each(|to| cluster.nodes[0].network.enqueue(get_id(to), block.clone(), Priority::Bulk));
    assert!(cluster.get_statistics(0).buffered_bytes < 2 * MAX_MESSAGE_BYTES as u64);
    cluster.run_until(|cluster| cluster.nodes[1..].iter().all(|node| node.messages.len() == 1)).await;
    assert_eq!(cluster.get_statistics(0).buffered_bytes, 0);
}

#[tokio::test]
async fn a_flooding_peer_starves_nobody_and_gets_backpressure() {
    let mut cluster = start_star(3).await;
    (0..20_000).for_each(|_| cluster.nodes[1].network.enqueue(get_id(0), "flood".into(), Priority::Control));
    cluster.nodes[1].network.flush();
    cluster.send_control(2, 0, "vote");
    // Both sockets are readable before the receiver runs.
    std::thread::sleep(std::time::Duration::from_millis(100));
    let mut senders = Vec::new();
    for _ in 0..4 {
        let Event::Message { from, .. } = cluster.nodes[0].network.next_event().await else {
            panic!("expected a message")
        };
        senders.push(from);
    }
    assert!(senders.contains(&get_id(2)), "{senders:?}");
    assert!(cluster.get_statistics(0).buffered_bytes <= 32 << 10);
    cluster.wait_for_messages(0, 20_001 - senders.len()).await;
}

/// Passes only the first `byte_count` bytes of each connection to `target`, and counts the connections that have sent those.
/// A paused sender would not do, since one write may put a whole frame into the kernel.
async fn forward_prefixes(
    listener: tokio::net::TcpListener,
    target: SocketAddr,
    byte_count: u64,
    prefix_count: Arc<AtomicUsize>,
) {
    while let Ok((inbound, _)) = listener.accept().await {
        let prefix_count = prefix_count.clone();
        tokio::spawn(async move {
            let (requests, mut to_dialler) = inbound.into_split();
            let (mut responses, mut to_target) = tokio::net::TcpStream::connect(target).await?.into_split();
            let mut prefix = requests.take(byte_count);
            let forward_prefix = async {
                let copied_bytes = tokio::io::copy(&mut prefix, &mut to_target).await?;
                Ok(prefix_count.fetch_add(usize::from(copied_bytes == byte_count), Relaxed))
            };
            tokio::try_join!(forward_prefix, tokio::io::copy(&mut responses, &mut to_dialler))
        });
    }
}

#[tokio::test]
async fn incomplete_frames_cost_bounded_memory_and_block_nobody() {
    let (mut cluster, prefix_count) = (Cluster::new(14), Arc::<AtomicUsize>::default());
    (0..2).for_each(|index| cluster.start_node(index));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.genesis.validators[0].address = listener.local_addr().unwrap().to_string();
    tokio::spawn(forward_prefixes(listener, cluster.get_address(0), 2_000_000, prefix_count.clone()));
    (2..14).for_each(|index| cluster.start_node(index));
    for node_index in 1..14 {
        cluster.connect_nodes(node_index, 0).await;
    }
    for node_index in 2..14 {
        cluster.send_control(node_index, 0, vec![0; MAX_MESSAGE_BYTES]);
        cluster.run_until(|_| prefix_count.load(Relaxed) == node_index - 1).await;
        cluster.nodes[node_index].is_paused = true;
        cluster.run_step().await;
        assert!(cluster.get_statistics(0).buffered_bytes <= TOTAL_BYTES);
    }
    assert!(cluster.get_statistics(0).connections < 13, "the limit was reached");
    cluster.send_control(1, 0, vec![1; MAX_MESSAGE_BYTES]);
    cluster.run_until(|cluster| cluster.nodes[0].messages.iter().any(|(from, _)| *from == get_id(1))).await;
}

/// Runs the calling test in a process of its own, and returns its output. Returns `None` in that process.
fn run_in_own_process() -> Option<String> {
    const MARKER: &str = "TIERCERT_TEST_IN_OWN_PROCESS";
    if env::var_os(MARKER).is_some() {
        return None;
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let mut command = Command::new(env::current_exe().unwrap());
    let output = command.args(["--exact", &name, "--show-output"]).env(MARKER, "1").output();
    Some(String::from_utf8(output.unwrap().stdout).unwrap())
}

/// Runs the calling test in a process of its own, and returns true in that process.
pub fn enter_own_process() -> bool {
    run_in_own_process().inspect(|stdout| assert!(stdout.contains("1 passed"), "{stdout}")).is_none()
}

/// Returns the previous limit.
fn set_descriptor_limit(descriptor_count: u64) -> u64 {
    let mut limit = getrlimit(Resource::Nofile);
    let previous = limit.current.replace(descriptor_count).unwrap();
    setrlimit(Resource::Nofile, limit).unwrap();
    previous
}

/// Starts validator 0 with a limit of 16 connections of each kind, and the others with the default.
fn start_with_low_limit(validator_count: u32) -> Cluster {
    let mut cluster = Cluster::new(validator_count);
    let previous = set_descriptor_limit(4 * 16);
    cluster.start_node(0);
    set_descriptor_limit(previous);
    (1..validator_count).for_each(|index| cluster.start_node(index));
    cluster
}

#[tokio::test]
async fn unauthenticated_connections_are_capped_and_lock_nobody_out() {
    if !enter_own_process() {
        return;
    }
    let mut cluster = start_with_low_limit(2);
    let streams: Vec<_> = (0..100).map(|_| open_stream(&cluster, b"\x16")).collect();
    cluster.send_control(1, 0, "valid");
    cluster.wait_for_messages(0, 1).await;
    assert!(streams.iter().filter(|stream| !is_closed(stream)).count() <= 16);
    assert_eq!(cluster.nodes[1].reachability, []);
}

/// Returns the ClientHello with which node 1 dials validator 2, which must not be running.
async fn capture_client_hello(cluster: &mut Cluster) -> Vec<u8> {
    let listener = TcpListener::bind(cluster.get_address(2)).unwrap();
    let reader = std::thread::spawn(move || {
        let mut streams = listener.incoming().map(Result::unwrap);
        let read_hello = |mut stream: std::net::TcpStream| {
            let mut bytes = vec![0; 2048];
            let length = stream.read(&mut bytes).ok().filter(|&length| length > 0)?;
            Some(bytes[..length].to_vec())
        };
        streams.find_map(read_hello).unwrap()
    });
    cluster.nodes[1].network.set_persistent_peers(&[get_id(2)]);
    cluster.run_until(|_| reader.is_finished()).await;
    cluster.nodes[1].network.set_persistent_peers(&[]);
    reader.join().unwrap()
}

/// A peer dials behind 250 handshakes that never finish. With a grace period of 2 s for each 16, those take 30 s.
async fn assert_delivery_behind_unfinished_handshakes(get_source: fn(u8) -> [u8; 4]) {
    let mut cluster = start_with_low_limit(3);
    cluster.nodes.pop();
    let hello = capture_client_hello(&mut cluster).await;
    let start_handshake = |index: u8| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((get_source(index), 0)).into()).unwrap();
        socket.connect(&cluster.get_address(0).into()).unwrap();
        assert_eq!(socket.send(&hello).unwrap(), hello.len());
        socket
    };
    let _sockets = Vec::from_iter((0..250).map(start_handshake));
    cluster.send_control(1, 0, "valid");
    let has_failed =
        |cluster: &Cluster| cluster.nodes[1].reachability.contains(&Event::Unreachable(get_id(0)));
    cluster.run_until(|cluster| has_failed(cluster) || !cluster.nodes[0].messages.is_empty()).await;
    assert!(!has_failed(&cluster), "the dial timed out behind unfinished handshakes");
}

#[tokio::test]
async fn unfinished_handshakes_of_one_source_lock_nobody_out() {
    if enter_own_process() {
        assert_delivery_behind_unfinished_handshakes(|_| [127, 0, 1, 1]).await;
    }
}

#[tokio::test]
async fn unfinished_handshakes_of_many_sources_lock_nobody_out() {
    if enter_own_process() {
        assert_delivery_behind_unfinished_handshakes(|index| [127, 0, 1, 1 + index]).await;
    }
}

#[tokio::test]
async fn unfinished_handshakes_from_the_address_of_a_validator_lock_nobody_out() {
    if enter_own_process() {
        assert_delivery_behind_unfinished_handshakes(|_| [127, 0, 0, 1]).await;
    }
}

#[tokio::test]
async fn more_dialers_than_the_limit_all_deliver_and_idle_connections_are_evicted() {
    if !enter_own_process() {
        return;
    }
    let mut cluster = start_with_low_limit(31);
    cluster.connect_nodes(0, 1).await;
    (2..31).for_each(|node_index| cluster.send_control(node_index, 0, "request"));
    cluster.wait_for_messages(0, 29).await;
    cluster.run_for(500).await;
    assert!(cluster.get_statistics(0).connections <= 1 + 16, "{:?}", cluster.get_statistics(0));
    assert_eq!(cluster.get_statistics(1).handshakes, 1, "the persistent connection is not evicted");
}

#[tokio::test]
async fn descriptor_exhaustion_is_survived() {
    if !enter_own_process() {
        return;
    }
    let mut cluster = Cluster::start_all(3);
    set_descriptor_limit(128);
    cluster.send_control(1, 0, "accepted later");
    let files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    cluster.nodes[2].network.set_persistent_peers(&[get_id(0)]);
    cluster.run_for(300).await;
    assert_eq!(cluster.count_connections(), [0, 0, 0]);
    drop(files);
    cluster.wait_for_messages(0, 1).await;
    cluster.run_until(|cluster| cluster.count_connections()[2] == 1).await;
}
