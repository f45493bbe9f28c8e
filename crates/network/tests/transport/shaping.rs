//! Injected delay and faults. Only lower bounds on time are asserted; `benches/transport.rs` measures the rest.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tiercert_network::Priority;
use tiercert_types::development::Shaping;

use crate::fixture::{Cluster, get_id};

/// Starts three validators, of which validator 0 has `shaping`.
fn start_shaped(shaping: Shaping) -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.start_node_with(0, |config| config.shaping = shaping);
    (1..3).for_each(|index| cluster.start_node(index));
    cluster
}

async fn measure_delivery(cluster: &mut Cluster, to: u32) -> Duration {
    let message_count = cluster.nodes[to as usize].messages.len();
    let start = Instant::now();
    cluster.send_control(0, to, "timed");
    cluster.wait_for_messages(to as usize, message_count + 1).await;
    start.elapsed()
}

#[tokio::test]
async fn delay_follows_the_region_and_setup_pays_its_round_trips() {
    let region_delays_ms = [("odd".into(), 150.0), ("even".into(), 10.5)].into();
    let mut cluster = start_shaped(Shaping { region_delays_ms, ..Shaping::default() });
    for (to, delay) in [(1, Duration::from_millis(150)), (2, Duration::from_micros(10_500))] {
        assert!(measure_delivery(&mut cluster, to).await >= 5 * delay);
        assert!(measure_delivery(&mut cluster, to).await >= delay);
    }
    cluster.nodes[0].network.set_faults(&[], 100);
    assert!(measure_delivery(&mut cluster, 1).await >= Duration::from_millis(250));
    assert_eq!(cluster.nodes[0].reachability, []);
}

#[tokio::test]
async fn jitter_delays_messages_and_keeps_their_order() {
    let mut cluster = start_shaped(Shaping { jitter_ms: 100.0, ..Shaping::default() });
    cluster.connect_nodes(0, 1).await;
    let expected: Vec<Bytes> = (0..300).map(|index| index.to_string().into()).collect();
    let start = Instant::now();
    expected.iter().for_each(|bytes| cluster.send_control(0, 1, bytes.clone()));
    cluster.wait_for_messages(1, expected.len()).await;
    // All 300 draws are below 80 ms with a probability under 1e-29.
    assert!(start.elapsed() >= Duration::from_millis(80));
    assert_eq!(cluster.get_payloads(1), expected);
}

#[tokio::test]
async fn the_rate_cap_covers_all_peers_together_and_control_overtakes_bulk() {
    let mut cluster = start_shaped(Shaping { mbit_s: Some(8.0), ..Shaping::default() });
    let start = Instant::now();
    for to in [2, 1] {
        cluster.nodes[0].network.send(get_id(to), vec![0; 250_000].into(), Priority::Bulk);
    }
    cluster.send_control(0, 1, "vote");
    cluster.wait_for_messages(1, 2).await;
    assert!(start.elapsed() >= Duration::from_millis(500));
    assert_eq!(cluster.get_payloads(1)[0], "vote");
}

#[tokio::test]
async fn a_blocked_peer_gets_nothing_and_stays_reachable() {
    let mut cluster = Cluster::start_all(2);
    cluster.nodes[0].network.set_faults(&[get_id(1), get_id(99)], 0);
    cluster.send_control(0, 1, "blocked");
    cluster.send_control(1, 0, "other direction");
    cluster.wait_for_messages(0, 1).await;
    cluster.send_control(0, 1, "blocked on an open connection");
    cluster.nodes[0].network.set_faults(&[], 0);
    cluster.send_control(0, 1, "healed");
    cluster.wait_for_messages(1, 1).await;
    assert_eq!(cluster.get_payloads(1), ["healed"]);
    assert_eq!(cluster.nodes[0].reachability, []);
}
