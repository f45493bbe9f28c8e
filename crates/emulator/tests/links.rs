//! The link model on virtual time.

use std::time::{Duration, Instant};

use rand::{SeedableRng, rngs::StdRng};
use tiercert_emulator::{ExcessPolicy, Links, Path, Stage, Topology, Transit};

const PACKET_COUNT: u32 = 100_000;
const PACKET_INTERVAL: Duration = Duration::from_micros(100);

fn create_topology(path: Path) -> Topology {
    Topology {
        node_regions: vec![0, 1],
        paths: vec![vec![path; 2]; 2],
        node_mbit_s: vec![None; 2],
        excess_policy: ExcessPolicy::Policer { bucket_bytes: 125_000 },
        mtu: 1500,
        congestion_control: String::new(),
    }
}

/// Sends 100 Mbit/s in packets of 1,250 bytes from node 0 to node 1. Returns each one's delay, unless it is dropped.
fn measure_delays(topology: Topology, is_udp: bool) -> Vec<Option<Duration>> {
    let (links, mut random, origin) = (Links::new(topology), StdRng::seed_from_u64(1), Instant::now());
    let measure_delay = |index| {
        let mut transit =
            Transit { stage: Stage::Uplink, source: 0, destination: 1, byte_count: 1250, is_udp };
        let sent_at = origin + PACKET_INTERVAL * index;
        let arrival = (0..3).try_fold(sent_at, |time, _| links.pass_stage(&mut transit, time, &mut random));
        arrival.ok().map(|time| time - sent_at)
    };
    (0..PACKET_COUNT).map(measure_delay).collect()
}

#[test]
fn bursts_of_loss_have_the_given_rate_and_mean_length() {
    let path = Path { loss_probability: 0.05, loss_burst_length: Some(8.0), ..Path::default() };
    let delays = measure_delays(create_topology(path), true);
    let lost_count = delays.iter().filter(|delay| delay.is_none()).count();
    let burst_count = delays.split(Option::is_some).filter(|burst| !burst.is_empty()).count();
    assert!((4000..6000).contains(&lost_count) && (7..9).contains(&(lost_count / burst_count)));
}

#[test]
fn a_policer_of_one_region_passes_its_bucket_and_then_its_rate_without_delay() {
    let topology = Topology { node_mbit_s: vec![None, Some(50.0)], ..create_topology(Path::default()) };
    let delays = measure_delays(topology, true);
    assert_eq!(delays.iter().position(Option::is_none), Some(199));
    assert_eq!(Vec::from_iter(delays.into_iter().flatten()), [Duration::ZERO; 50_099]);
}

#[test]
fn reordering_changes_the_order_and_jitter_does_not() {
    let bound = Duration::from_millis(5);
    for (jitter, reordering, expected) in [(bound, Duration::ZERO, true), (Duration::ZERO, bound, false)] {
        let delays = measure_delays(create_topology(Path { jitter, reordering, ..Path::default() }), true);
        assert!(delays.iter().all(|delay| delay.unwrap() <= bound));
        let arrivals = (0..).zip(delays).map(|(index, delay)| PACKET_INTERVAL * index + delay.unwrap());
        assert_eq!(arrivals.is_sorted(), expected);
    }
}

#[test]
fn udp_delay_and_udp_mtu_do_not_apply_to_tcp() {
    let udp_delay = Duration::from_millis(300);
    for (mtu, is_udp, expected) in
        [(1250, true, Some(udp_delay)), (1249, true, None), (1249, false, Some(Duration::ZERO))]
    {
        let path = Path { udp_delay, udp_mtu: Some(mtu), ..Path::default() };
        assert_eq!(measure_delays(create_topology(path), is_udp)[0], expected);
    }
}
