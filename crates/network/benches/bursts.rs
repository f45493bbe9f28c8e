//! Measures the delivery of a proposer's bursts as datagrams: `cargo bench -p tiercert-network --bench bursts`.
//!
//! Every 500 ms, one message goes to each of 12 peers, through a relay with a one-way delay of 150 ms. The sender
//! and all receivers share one thread, so the times include the CPU time of both ends. What falls back to TCP
//! bypasses the relay's delay and bottleneck.

#![allow(dead_code, reason = "the tests use the rest of their modules")]

#[path = "../tests/transport/fixture.rs"]
mod fixture;
#[path = "../tests/transport/relay.rs"]
mod relay;

use std::time::{Duration, Instant};

use fixture::Cluster;
use relay::{Conditions, Relay, start_relayed};
use tiercert_network::Priority;
use tiercert_types::ValidatorIndex;

const PEER_COUNT: usize = 12;
const DELAY: Duration = Duration::from_millis(150);
const INTERVAL: Duration = Duration::from_millis(500);
const BURST_COUNT: usize = 16;

/// Prints for each burst the time until its last message arrived, less the delay.
async fn measure_bursts(cluster: &mut Cluster, relay: &Relay, message_bytes: usize) {
    let count_packets = || {
        relay
            .link
            .lock()
            .map(|link| [link.packet_count, link.overflow_count, link.return_packet_count])
            .unwrap()
    };
    let (start, previous_counts) = (Instant::now(), count_packets());
    let (mut sent_count, mut arrived_counts, mut times_ms) = (0, [0; BURST_COUNT], [0; BURST_COUNT]);
    while arrived_counts != [PEER_COUNT; BURST_COUNT] && start.elapsed() < 3 * INTERVAL * BURST_COUNT as u32 {
        let burst_at = start + INTERVAL * sent_count as u32;
        if sent_count < BURST_COUNT && Instant::now() >= burst_at {
            for peer in (1..).step_by(2).take(PEER_COUNT).map(ValidatorIndex) {
                cluster.nodes[0].network.enqueue(
                    peer,
                    vec![sent_count as u8; message_bytes].into(),
                    Priority::Bulk,
                );
            }
            sent_count += 1;
        }
        for node in &mut cluster.nodes {
            node.drain_events();
            for burst in node.messages.drain(..).map(|(_, bytes)| bytes[0]) {
                arrived_counts[usize::from(burst)] += 1;
                times_ms[usize::from(burst)] =
                    start.elapsed().saturating_sub(INTERVAL * burst.into() + DELAY).as_millis();
            }
        }
        tokio::task::yield_now().await;
    }
    let counts = count_packets();
    let [sent, overflowed, returned] = [0, 1, 2].map(|index| counts[index] - previous_counts[index]);
    let (missing, fallbacks) = (
        PEER_COUNT * BURST_COUNT - arrived_counts.iter().sum::<usize>(),
        cluster.get_statistics(0).datagram_fallbacks,
    );
    println!(
        "  {times_ms:?} ms\n  {sent} packets, {overflowed} overflowed, {returned} returned; {fallbacks} fallbacks, {missing} missing"
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let fast = Conditions { delay: DELAY, loss_rate: 0.01, ..Conditions::default() };
    for (message_bytes, queue_bytes) in
        [(17_000, None), (170_000, None), (17_000, Some(64_000)), (50_000, Some(256_000))]
    {
        let bottleneck = queue_bytes.map(|queue_bytes| (5e6, queue_bytes));
        let (mut cluster, relay) =
            start_relayed(2 * PEER_COUNT as u32, Conditions { bottleneck, ..fast }).await;
        println!("{PEER_COUNT} messages of {message_bytes} bytes, 1% loss, bottleneck {bottleneck:?}");
        measure_bursts(&mut cluster, &relay, message_bytes).await;
        if bottleneck.is_some() {
            println!("  then without the bottleneck");
            relay.set_conditions(fast);
            measure_bursts(&mut cluster, &relay, message_bytes).await;
        }
    }
}
