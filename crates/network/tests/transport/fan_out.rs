//! A relay's stripe for the 15 other validators of its region, on virtual time.

use std::time::Duration;

use tiercert_network::{
    Priority,
    testing::{ExcessPolicy, Path, Topology, VirtualNetwork},
};

const PEER_COUNT: usize = 15;

/// Each burst takes the link 100 ms, which is twice its queue.
#[test]
fn bursts_fill_the_link_and_not_its_queue() {
    for (mbit_s, delay_us) in [(10, 100), (100, 100), (100, 2000), (400, 100)] {
        let topology = Topology {
            node_regions: vec![0; 1 + PEER_COUNT],
            paths: vec![vec![Path { delay: Duration::from_micros(delay_us), ..Path::default() }]],
            node_mbit_s: vec![Some(mbit_s as f64)],
            excess_policy: ExcessPolicy::Queue(Duration::from_millis(50)),
            mtu: 1500,
            congestion_control: String::new(),
        };
        let mut network = VirtualNetwork::new(topology, 0);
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
