//! A proposer's bursts to 12 peers at 150 ms, on virtual time.

use std::time::Duration;

use tiercert_network::{
    Priority,
    testing::{Arrival, ExcessPolicy, Links, Path, Topology, VirtualNetwork},
};

const PEER_COUNT: usize = 12;
const DELAY: Duration = Duration::from_millis(150);
const INTERVAL: Duration = Duration::from_millis(500);

/// Runs `test` on three seeds. The MTU is 1,280, and all paths are open.
fn run_seeds(path: Path, test: impl Fn(&mut VirtualNetwork)) {
    for seed in 0..3 {
        let topology = Topology {
            node_regions: (0..=PEER_COUNT).map(|node| node.min(1)).collect(),
            paths: vec![vec![Path { delay: DELAY, udp_mtu: Some(1280), ..path }; 2]; 2],
            node_mbit_s: vec![None; 2],
            excess_policy: ExcessPolicy::Queue(Duration::from_millis(50)),
            mtu: 1280,
            congestion_control: String::new(),
        };
        let mut network = VirtualNetwork::new(topology, seed);
        network.run_until(Duration::from_secs(3));
        assert_eq!(network.get_statistics(0).datagram_paths, PEER_COUNT as u64);
        test(&mut network);
    }
}

fn change_paths(network: &mut VirtualNetwork, change: impl Fn(&mut Path)) {
    network.links.topology.paths.iter_mut().flatten().for_each(change);
}

#[derive(Debug)]
struct Measurement {
    /// The part of the messages that arrived as datagrams.
    datagram_fraction: f64,
    /// The 90th percentile of their latency, less `DELAY`.
    p90_ms: u128,
    max_ms: u128,
    drop_fraction: f64,
    repair_count: u64,
    fallback_count: u64,
}

/// Sends a message on each flow in every interval.
fn send_on_flows(
    network: &mut VirtualNetwork,
    flows: &[(usize, usize)],
    message_bytes: usize,
    burst_count: usize,
) -> Measurement {
    let before = network.get_statistics(flows[0].0);
    (network.packet_count, network.drop_count) = (0, 0);
    for _ in 0..burst_count {
        let mut message = network.get_time().as_millis().to_be_bytes().to_vec();
        message.resize(message_bytes, 0);
        for &(from, to) in flows {
            network.try_send(from, to, &message, Priority::Bulk);
        }
        network.run_until(network.get_time() + INTERVAL);
    }
    let mut latencies_ms = Vec::new();
    for (time, _, _, arrival) in network.arrivals.drain(..) {
        if let Arrival::Datagram(bytes) = arrival {
            latencies_ms
                .push((time - DELAY).as_millis() - u128::from_be_bytes(*bytes.first_chunk().unwrap()));
        }
    }
    latencies_ms.sort_unstable();
    let after = network.get_statistics(flows[0].0);
    let measurement = Measurement {
        datagram_fraction: latencies_ms.len() as f64 / (flows.len() * burst_count) as f64,
        p90_ms: latencies_ms.get(latencies_ms.len() * 9 / 10).copied().unwrap_or(u128::MAX),
        max_ms: latencies_ms.last().copied().unwrap_or(u128::MAX),
        drop_fraction: network.drop_count as f64 / network.packet_count as f64,
        repair_count: after.datagram_repairs - before.datagram_repairs,
        fallback_count: after.datagram_fallbacks - before.datagram_fallbacks,
    };
    println!("{measurement:?}, pacing at {} Mbit/s", after.pacing_bytes_per_second / 125_000);
    measurement
}

fn send_bursts(network: &mut VirtualNetwork, message_bytes: usize, burst_count: usize) -> Measurement {
    send_on_flows(
        network,
        &Vec::from_iter((1..=PEER_COUNT).map(|peer| (0, peer))),
        message_bytes,
        burst_count,
    )
}

#[test]
fn random_loss_and_bursts_of_loss_do_not_slow_a_burst() {
    for loss_burst_length in [None, Some(8.0)] {
        run_seeds(Path { loss_probability: 0.01, loss_burst_length, ..Path::default() }, |network| {
            let result = send_bursts(network, 17_000, 60);
            assert!(result.datagram_fraction > 0.95 && result.p90_ms <= 5);
        });
    }
}

#[test]
fn a_single_packet_waits_for_no_repair_at_the_usual_loss_rate() {
    run_seeds(Path { loss_probability: 0.001, ..Path::default() }, |network| {
        let result = send_bursts(network, 300, 400);
        assert_eq!((result.datagram_fraction, result.max_ms), (1.0, 0));
        // Only a lost acknowledgement causes a repetition, and a third of the packets are acknowledgements.
        assert!(result.repair_count < network.drop_count as u64);
    });
}

#[test]
fn reordering_is_not_loss() {
    for reordering_ms in [1, 5, 10] {
        run_seeds(Path { reordering: Duration::from_millis(reordering_ms), ..Path::default() }, |network| {
            assert_eq!(send_bursts(network, 50_000, 10).repair_count, 0);
            assert_eq!(network.get_statistics(0).pacing_bytes_per_second, 125_000_000);
        });
    }
}

#[test]
fn reordering_does_not_lower_the_rate_on_a_slow_link() {
    run_seeds(Path { reordering: Duration::from_millis(5), ..Path::default() }, |network| {
        network.links.topology.node_mbit_s[0] = Some(40.0);
        send_bursts(network, 42_000, 8);
        // The link needs 116 ms for a burst.
        let result = send_bursts(network, 42_000, 20);
        assert!(result.datagram_fraction == 1.0 && result.p90_ms < 125);
    });
}

#[test]
fn the_rate_settles_below_a_queue_or_a_policer_and_recovers_without_it() {
    let [short, long] = [10, 500].map(|time_ms| ExcessPolicy::Queue(Duration::from_millis(time_ms)));
    for policy in [short, long, ExcessPolicy::Policer { bucket_bytes: 64_000 }] {
        run_seeds(Path::default(), |network| {
            (network.links.topology.excess_policy, network.links.topology.node_mbit_s[0]) =
                (policy, Some(100.0));
            send_bursts(network, 42_000, 8);
            let result = send_bursts(network, 42_000, 40);
            assert!(result.datagram_fraction > 0.98 && result.drop_fraction < 0.03 && result.p90_ms < 150);
            network.links.topology.node_mbit_s[0] = None;
            send_bursts(network, 17_000, 40);
            assert!(send_bursts(network, 42_000, 1).p90_ms <= 5);
        });
    }
}

#[test]
fn sustained_overload_fills_the_link_with_little_loss() {
    for queue_ms in [50, 5000] {
        run_seeds(Path::default(), |network| {
            network.links.topology.excess_policy = ExcessPolicy::Queue(Duration::from_millis(queue_ms));
            network.links.topology.node_mbit_s[0] = Some(10.0);
            // With headers and parity, these bursts are twice the link's rate.
            send_bursts(network, 83_000, 20);
            let result = send_bursts(network, 83_000, 40);
            assert!(
                result.datagram_fraction > 0.75 / 2.0 && result.drop_fraction < 0.03 && result.p90_ms < 1000
            );
        });
    }
}

#[test]
fn delayed_blocked_or_truncating_udp_yields_to_tcp_until_it_is_repaired() {
    for (udp_delay, mtu) in [(2 * DELAY, 1280), (Duration::ZERO, 0), (Duration::ZERO, 1000)] {
        run_seeds(Path::default(), |network| {
            change_paths(network, |path| (path.udp_delay, path.udp_mtu) = (udp_delay, Some(mtu)));
            send_bursts(network, 17_000, 3);
            let result = send_bursts(network, 17_000, 120);
            assert_eq!((result.datagram_fraction, result.fallback_count), (0.0, 0));
            assert_eq!(network.count_fallback_paths(0), PEER_COUNT);
            change_paths(network, |path| (path.udp_delay, path.udp_mtu) = (Duration::ZERO, None));
            send_bursts(network, 100, 42);
            assert_eq!(send_bursts(network, 17_000, 1).datagram_fraction, 1.0);
            assert_eq!(network.count_fallback_paths(0), 0);
        });
    }
}

#[test]
fn udp_yields_to_tcp_if_its_delay_is_too_short_for_a_timeout() {
    run_seeds(Path::default(), |network| {
        send_bursts(network, 17_000, 2);
        network.links.topology.paths[0][1].udp_delay = Duration::from_millis(120);
        assert_eq!(send_bursts(network, 17_000, 44).repair_count, 0);
        assert_eq!(send_bursts(network, 17_000, 60).datagram_fraction, 0.0);
    });
}

#[test]
fn sustained_loss_moves_a_path_to_tcp_for_most_of_the_time() {
    run_seeds(Path::default(), |network| {
        network.links.topology.paths[0][1].loss_probability = 0.25;
        assert!(send_on_flows(network, &[(0, 1)], 50_000, 200).datagram_fraction < 0.25);
    });
}

#[test]
fn light_or_brief_loss_does_not_suspend_udp() {
    for (loss_probability, burst_count) in [(0.02, 6), (0.5, 1)] {
        run_seeds(Path::default(), |network| {
            network.links.topology.paths[0][1].loss_probability = loss_probability;
            send_on_flows(network, &[(0, 1)], 50_000, burst_count);
            network.links.topology.paths[0][1].loss_probability = 0.0;
            // The measurement starts 3 s after the first loss, and a suspension lasts 5 s.
            send_on_flows(network, &[(0, 1)], 50_000, 6 - burst_count);
            assert_eq!(send_on_flows(network, &[(0, 1)], 50_000, 10).datagram_fraction, 1.0);
        });
    }
}

#[test]
fn a_delay_of_both_transports_changes_neither_the_choice_nor_the_rate() {
    run_seeds(Path::default(), |network| {
        change_paths(network, |path| path.delay = 2 * DELAY);
        send_bursts(network, 17_000, 20);
        let result = send_bursts(network, 17_000, 40);
        assert!(result.datagram_fraction == 1.0 && result.repair_count == 0 && result.p90_ms <= 152);
    });
}

#[test]
fn a_nat_rebinding_costs_one_repair_in_either_direction() {
    for flow in [(0, 1), (1, 0)] {
        run_seeds(Path::default(), |network| {
            network.nodes[0].port += 1;
            assert!(send_on_flows(network, &[flow], 17_000, 4).repair_count <= 2);
            let result = send_on_flows(network, &[flow], 17_000, 10);
            assert!(result.datagram_fraction == 1.0 && result.repair_count == 0);
        });
    }
}

#[test]
fn an_idle_path_sends_one_keepalive_in_25_seconds() {
    run_seeds(Path::default(), |network| {
        network.packet_count = 0;
        network.run_until(network.get_time() + Duration::from_secs(100));
        assert_eq!(network.packet_count, 4 * PEER_COUNT);
    });
}

#[test]
fn a_keepalive_announces_a_new_port() {
    run_seeds(Path::default(), |network| {
        network.nodes[0].port += 1;
        network.run_until(network.get_time() + Duration::from_secs(28));
        let result = send_on_flows(network, &[(1, 0)], 17_000, 1);
        assert_eq!((result.datagram_fraction, result.repair_count), (1.0, 0));
    });
}

#[test]
fn a_paused_peer_costs_one_repetition_and_is_no_fallback() {
    run_seeds(Path::default(), |network| {
        network.nodes[1].paused_until = network.get_time() + 60 * INTERVAL;
        send_bursts(network, 17_000, 59);
        assert_eq!(network.count_fallback_paths(0), 0);
        send_bursts(network, 17_000, 2);
        assert_eq!(send_bursts(network, 17_000, 4).datagram_fraction, 1.0);
        let statistics = network.get_statistics(0);
        assert_eq!((statistics.datagram_repairs, statistics.datagram_fallbacks), (1, 0));
    });
}

/// The median peer is 200 times as fast, and the slow link's queue holds less than half of a message.
#[test]
fn bursts_to_a_single_slow_receiver_are_paced() {
    run_seeds(Path::default(), |network| {
        let topology = &mut network.links.topology;
        topology.node_regions.swap(0, 1);
        topology.node_mbit_s[0] = Some(5.0);
        send_bursts(network, 75_000, 20);
        let result = send_on_flows(network, &[(0, 1)], 75_000, 40);
        assert!(result.datagram_fraction > 0.95 && result.drop_fraction < 0.01);
    });
}

#[test]
fn stored_blocks_cross_a_lossy_path_as_datagrams() {
    run_seeds(Path { loss_probability: 0.01, ..Path::default() }, |network| {
        let block = vec![1; 2 << 20];
        for _ in 0..8 {
            assert!(network.try_send(0, 1, &block, Priority::Stored));
            network.run_until(network.get_time() + Duration::from_secs(5));
            assert!(matches!(&network.arrivals[..], [(.., Arrival::Datagram(bytes))] if *bytes == block));
            network.arrivals.clear();
        }
    });
}

/// Sends all blocks at once, and returns how many have arrived after `duration_s`.
fn send_stored_blocks(
    network: &mut VirtualNetwork,
    block_count: usize,
    block_bytes: usize,
    duration_s: u64,
) -> usize {
    let block = vec![1; block_bytes];
    assert!((0..block_count).all(|_| network.try_send(0, 1, &block, Priority::Stored)));
    network.run_until(network.get_time() + Duration::from_secs(duration_s));
    network.arrivals.len()
}

/// No lower rate avoids such loss. At the least rate, one of these blocks takes over 30 s.
#[test]
fn random_loss_does_not_starve_stored_blocks() {
    for loss_probability in [0.05, 0.08, 0.2] {
        run_seeds(Path::default(), |network| {
            change_paths(network, |path| path.loss_probability = loss_probability);
            assert_eq!(send_stored_blocks(network, 12, 1 << 20, 40), 12, "at a loss of {loss_probability}");
        });
    }
}

/// Together the blocks exceed the receiver's memory for fragments, and they arrive at the same pace.
#[test]
fn concurrent_stored_blocks_of_the_largest_size_all_arrive() {
    for (sender_count, min_datagram_count) in [(4, 4), (PEER_COUNT, 5)] {
        run_seeds(Path::default(), |network| {
            let block = vec![1; (8 << 20) - 4];
            assert!((1..=sender_count).all(|peer| network.try_send(peer, 0, &block, Priority::Stored)));
            network.run_until(network.get_time() + Duration::from_secs(20));
            let datagrams =
                network.arrivals.iter().filter(|(.., arrival)| matches!(arrival, Arrival::Datagram(_)));
            assert!(datagrams.count() >= min_datagram_count, "from {sender_count} senders");
            assert_eq!(network.arrivals.len(), sender_count);
        });
    }
}

/// The incomplete blocks of five paused senders hold the receiver's memory.
#[test]
fn a_refused_stored_block_goes_over_tcp() {
    run_seeds(Path::default(), |network| {
        let block = vec![1; 8 << 20];
        assert!((1..=5).all(|peer| network.try_send(peer, 0, &block, Priority::Stored)));
        network.run_until(network.get_time() + Duration::from_secs(1));
        let deadline = network.get_time() + Duration::from_secs(15);
        network.nodes[1..=5].iter_mut().for_each(|node| node.paused_until = 2 * deadline);
        assert!(network.try_send(6, 0, &block, Priority::Stored));
        network.run_until(deadline);
        assert!(matches!(&network.arrivals[..], [(_, 6, 0, Arrival::Stream(_))]));
    });
}

#[test]
fn two_full_stored_blocks_and_a_live_one_share_a_path() {
    run_seeds(Path::default(), |network| {
        send_stored_blocks(network, 2, 8 << 20, 0);
        assert!(network.try_send(0, 1, &vec![1; 2 << 20], Priority::Bulk));
        network.run_until(network.get_time() + Duration::from_secs(10));
        assert_eq!((network.arrivals.len(), network.get_statistics(0).datagram_fallbacks), (3, 0));
    });
}

#[test]
fn reordering_does_not_starve_stored_blocks() {
    run_seeds(Path::default(), |network| {
        change_paths(network, |path| path.reordering = DELAY);
        assert_eq!(send_stored_blocks(network, 12, 1 << 20, 30), 12);
        assert_eq!(network.get_statistics(0).datagram_fallbacks, 0);
    });
}

/// The datagrams alone would take over 50 s.
#[test]
fn stored_blocks_also_use_tcp_behind_a_policer_for_udp() {
    for (block_count, block_bytes) in [(2, 6 << 20), (12, 1 << 20), (600, 20 << 10)] {
        run_seeds(Path::default(), |network| {
            network.datagram_links = Some(Links::new(Topology {
                node_mbit_s: vec![None, Some(2.0)],
                excess_policy: ExcessPolicy::Policer { bucket_bytes: 64_000 },
                ..network.links.topology.clone()
            }));
            assert_eq!(send_stored_blocks(network, block_count, block_bytes, 20), block_count);
        });
    }
}

/// Applies `disturb` after the first second of a transfer that takes about 6 s without it.
fn check_disturbed_transfer(disturb: impl Fn(&mut VirtualNetwork)) {
    run_seeds(Path::default(), |network| {
        let deadline = network.get_time() + Duration::from_secs(10);
        send_stored_blocks(network, 12, 1 << 20, 1);
        disturb(network);
        network.run_until(deadline);
        assert_eq!(network.arrivals.len(), 12, "blocks after 10 s");
    });
}

#[test]
fn a_step_of_the_delay_does_not_starve_stored_blocks() {
    check_disturbed_transfer(|network| change_paths(network, |path| path.delay += Duration::from_millis(65)));
}

#[test]
fn brief_loss_at_the_start_does_not_slow_stored_blocks() {
    check_disturbed_transfer(|network| {
        network.links.topology.paths[0][1].loss_probability = 0.5;
        network.run_until(network.get_time() + Duration::from_secs(1));
        network.links.topology.paths[0][1].loss_probability = 0.0;
    });
}

#[test]
fn stored_blocks_stay_on_a_path_during_a_brief_outage() {
    run_seeds(Path::default(), |network| {
        send_stored_blocks(network, 12, 1 << 20, 1);
        change_paths(network, |path| path.loss_probability = 1.0);
        network.run_until(network.get_time() + Duration::from_secs(1));
        change_paths(network, |path| path.loss_probability = 0.0);
        network.run_until(network.get_time() + Duration::from_secs(9));
        assert_eq!((network.arrivals.len(), network.get_statistics(0).datagram_fallbacks), (12, 0));
    });
}

#[test]
fn stored_blocks_move_to_tcp_once_udp_stays_blocked() {
    run_seeds(Path::default(), |network| {
        send_stored_blocks(network, 12, 1 << 20, 1);
        change_paths(network, |path| path.udp_mtu = Some(0));
        network.run_until(network.get_time() + Duration::from_secs(10));
        assert_eq!(network.arrivals.len(), 12);
        assert!(!network.try_send(0, 1, &[1; 1 << 16], Priority::Stored));
    });
}
