//! Measures the CPU time, memory and delay accuracy of the transport: `cargo bench -p tiercert-network`.
//!
//! One hub and its peers run on one thread over loopback, so every CPU figure covers both ends and the kernel.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/transport/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use bytes::Bytes;
use fixture::{Cluster, get_id};
use rustix::time::{ClockId, clock_gettime};
use tiercert_network::Priority;

const PEER_COUNT: u32 = 99;

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn get_heap_bytes() -> usize {
    // SAFETY: mallinfo2 takes no argument and only reads the allocator's counters.
    unsafe { libc::mallinfo2().uordblks }
}

/// Drives the hub and one peer until the peer has `message_count` messages, and discards them.
fn deliver_messages(cluster: &mut Cluster, peer: u32, message_count: usize) {
    while cluster.nodes[peer as usize].messages.len() < message_count {
        cluster.nodes[0].drain_events();
        cluster.nodes[peer as usize].drain_events();
    }
    cluster.nodes[peer as usize].messages = Vec::new();
}

/// Returns the CPU time per message, in total and inside the hub's calls to send.
fn measure_fan_out(cluster: &mut Cluster, payload_bytes: usize, batch_size: u32) -> (Duration, Duration) {
    const ROUNDS: u32 = 20;
    let payload = Bytes::from(vec![1; payload_bytes]);
    let priority = if payload_bytes > 5000 { Priority::Bulk } else { Priority::Control };
    let (start, mut send_time) = (get_cpu_time(), Duration::ZERO);
    for _ in 0..ROUNDS {
        let send_start = get_cpu_time();
        for peer in 1..=PEER_COUNT {
            (0..batch_size)
                .for_each(|_| cluster.nodes[0].network.enqueue(get_id(peer), payload.clone(), priority));
            cluster.nodes[0].network.flush();
        }
        send_time += get_cpu_time() - send_start;
        (1..=PEER_COUNT).for_each(|peer| deliver_messages(cluster, peer, batch_size as usize));
    }
    let message_count = ROUNDS * PEER_COUNT * batch_size;
    ((get_cpu_time() - start) / message_count, send_time / message_count)
}

fn measure_costs(use_datagrams: bool) {
    println!("use_datagrams = {use_datagrams}");
    let mut cluster = Cluster::new(PEER_COUNT + 1);
    cluster.genesis.validators[0].region = "hub".into();
    for index in 0..=PEER_COUNT {
        cluster.start_node_with(index, |config| config.use_datagrams = use_datagrams);
    }
    let (start, heap_bytes) = (get_cpu_time(), get_heap_bytes());
    let print_memory = |label| {
        let bytes = (get_heap_bytes() - heap_bytes) / (2 * PEER_COUNT as usize);
        println!("heap per idle connection end, {label}: {bytes} bytes");
    };
    (1..=PEER_COUNT).for_each(|peer| cluster.send_control(0, peer, "request"));
    for _ in 0..2 {
        cluster.nodes.iter_mut().for_each(fixture::Node::drain_events);
    }
    (1..=PEER_COUNT).for_each(|peer| deliver_messages(&mut cluster, peer, 1));
    while use_datagrams && cluster.get_statistics(0).datagram_paths < PEER_COUNT.into() {
        cluster.nodes.iter_mut().for_each(fixture::Node::drain_events);
    }
    println!("connection setup: {:?} of CPU", (get_cpu_time() - start) / PEER_COUNT);
    print_memory("after setup");
    cluster.nodes[0].network.set_persistent_peers(&Vec::from_iter((1..=PEER_COUNT).map(get_id)));
    for (payload_bytes, batch_size) in [(300, 1), (300, 4), (17_000, 1)] {
        let (total, send) = measure_fan_out(&mut cluster, payload_bytes, batch_size);
        println!("{payload_bytes} bytes, {batch_size} per flush: {total:?} of CPU each, {send:?} in send");
    }
    print_memory("after large messages");
}

async fn measure_delay() {
    const DELAY: Duration = Duration::from_millis(5);
    let mut cluster = Cluster::new(2);
    cluster.start_node_with(0, |config| {
        config.shaping.region_delays_ms = [("odd".into(), DELAY.as_secs_f64() * 1e3)].into()
    });
    cluster.start_node(1);
    cluster.connect_nodes(0, 1).await;
    let [sender, receiver] = &mut cluster.nodes[..] else { unreachable!("two nodes were started") };
    let mut excess = Vec::new();
    let cpu_start = get_cpu_time();
    for _ in 0..500 {
        let start = Instant::now();
        sender.network.send(get_id(1), "timed".into(), Priority::Control);
        tokio::select! {
            event = sender.network.next_event() => panic!("unexpected {event:?}"),
            _ = receiver.network.next_event() => {}
        }
        excess.push(start.elapsed().checked_sub(DELAY).expect("no message is early"));
    }
    excess.sort();
    let cpu_time = (get_cpu_time() - cpu_start) / 500;
    println!(
        "delivery after the due time: p50 {:?}, p99 {:?}; {cpu_time:?} of CPU each",
        excess[249], excess[494]
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    [false, true].into_iter().for_each(measure_costs);
    measure_delay().await;
}
