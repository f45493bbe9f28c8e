//! Stripes and stored blocks for the 15 other validators of a region, on virtual time.

use std::time::Duration;

use tiercert_network::{
    Priority,
    testing::{ExcessPolicy, Path, Topology, VirtualNetwork},
};

const PEER_COUNT: usize = 15;

fn create_network(mbit_s: usize, delay_us: u64, queue_ms: u64) -> VirtualNetwork {
    let topology = Topology {
        node_regions: vec![0; 1 + PEER_COUNT],
        paths: vec![vec![Path { delay: Duration::from_micros(delay_us), ..Path::default() }]],
        node_mbit_s: vec![Some(mbit_s as f64)],
        excess_policy: ExcessPolicy::Queue(Duration::from_millis(queue_ms)),
        mtu: 1500,
        congestion_control: String::new(),
    };
    VirtualNetwork::new(topology, 0)
}

/// Three peers each get an answer of 3 MB, which takes the link 2.5 s. A fourth gets a vote every 10 ms.
#[test]
fn stored_blocks_fill_the_link_and_not_its_queue() {
    let mut network = create_network(30, 100, 100);
    for peer in (1..=3).cycle().take(12) {
        network.send_message(Duration::ZERO, (0, peer), vec![0; 750_000].into(), Priority::Stored);
    }
    let send_times = Vec::from_iter((0..250).map(|index| Duration::from_millis(10 * index)));
    for &time in &send_times {
        network.send_message(time, (0, 4), vec![0; 200].into(), Priority::Control);
    }
    network.run_until(Duration::from_secs(3));
    let (votes, blocks): (Vec<_>, Vec<_>) = network.arrivals.iter().partition(|arrival| arrival.2 == 4);
    let max_delay = votes.iter().zip(send_times).map(|(vote, sent_at)| vote.0 - sent_at).max().unwrap();
    assert_eq!((votes.len(), blocks.len(), network.segment_drop_count), (250, 12, 0));
    assert!(max_delay < Duration::from_millis(40), "a vote took {max_delay:?}");
}

/// Each burst takes the link 100 ms, which is twice its queue.
#[test]
fn bursts_fill_the_link_and_not_its_queue() {
    for (mbit_s, delay_us) in [(10, 100), (100, 100), (100, 2000), (400, 100)] {
        let mut network = create_network(mbit_s, delay_us, 50);
        for burst_index in 0..12 {
            let (start, previous_drop_count) = (network.get_time(), network.segment_drop_count);
            for peer in 1..=PEER_COUNT {
                network.send_message(start, (0, peer), vec![0; 790 * mbit_s].into(), Priority::Bulk);
            }
            network.run_until(start + Duration::from_millis(500));
            let arrivals = std::mem::take(&mut network.arrivals);
            let (duration, drop_count) =
                (arrivals[PEER_COUNT - 1].0 - start, network.segment_drop_count - previous_drop_count);
            // One region has no datagrams, so the first bursts must find the rate.
            assert!(
                burst_index < 4 || (drop_count == 0 && duration < Duration::from_millis(125)),
                "burst {burst_index} at {mbit_s} Mbit/s and {delay_us} us took {duration:?} with {drop_count} drops"
            );
        }
    }
}
