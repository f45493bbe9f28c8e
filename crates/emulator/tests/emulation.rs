//! The emulator on real sockets. Every bound on time is one that a slow machine cannot break.

use std::{
    fs::File,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use libtest_mimic::{Arguments, Trial};
use rustix::{
    io::Errno,
    net::sockopt::{self, Ipv4PathMtuDiscovery},
};
use tiercert_emulator::{
    Emulator, ExcessPolicy, LOCAL_ADDRESS, Path, Statistics, Topology, enter_namespace, get_peer_address,
};

const TIMEOUT: Duration = Duration::from_secs(30);
/// With its UDP and IP headers, such a datagram takes 10 ms at `MBIT_S`.
const PAYLOAD_BYTES: usize = 1222;
const MBIT_S: Option<f64> = Some(1.0);
const PACKET_TIME: Duration = Duration::from_millis(10);

/// Nodes 0 and 1 are in one region, and 2 and 3 in another, at the end of `path`.
fn create_topology(path: Path) -> Topology {
    Topology {
        node_regions: vec![0, 0, 1, 1],
        paths: vec![vec![Path::default(), path], vec![path, Path::default()]],
        node_mbit_s: vec![None; 2],
        excess_policy: ExcessPolicy::Queue(Duration::from_secs(1)),
        mtu: 1500,
        congestion_control: "cubic".into(),
    }
}

/// An emulator, with a UDP socket for each node.
struct Network {
    emulator: Emulator,
    sockets: [UdpSocket; 4],
}

impl Network {
    fn start(topology: Topology) -> Self {
        let emulator = Emulator::start(topology).unwrap();
        let sockets = [(); 4].map(|()| UdpSocket::bind((LOCAL_ADDRESS, 0)).unwrap());
        sockets.iter().for_each(|socket| socket.set_read_timeout(Some(TIMEOUT)).unwrap());
        Self { emulator, sockets }
    }

    fn get_address(&self, source: usize, destination: usize) -> SocketAddr {
        (get_peer_address(source, destination), self.sockets[destination].local_addr().unwrap().port()).into()
    }

    /// Sends `count` datagrams, each filled with its index.
    fn send_datagrams(&self, source: usize, destination: usize, count: u8, length: usize) {
        for index in 0..count {
            self.sockets[source]
                .send_to(&vec![index; length], self.get_address(source, destination))
                .unwrap();
        }
    }

    fn receive_datagram(&self, node: usize) -> (Vec<u8>, SocketAddr) {
        let mut buffer = vec![0; 1 << 16];
        let (length, sender) = self.sockets[node].recv_from(&mut buffer).unwrap();
        (buffer[..length].to_vec(), sender)
    }

    /// Waits until `packet_count` packets are delivered or dropped, and returns the statistics.
    fn wait_for_packets(&mut self, packet_count: u64) -> Statistics {
        let (mut total, start_time) = (Statistics::default(), Instant::now());
        while total.lateness_us.len() + total.random_drop_count + total.queue_drop_count < packet_count {
            assert!(start_time.elapsed() < TIMEOUT, "{total:?}");
            thread::sleep(Duration::from_millis(1));
            total.add_counts(&self.emulator.take_statistics().unwrap());
        }
        assert_eq!((total.packet_count, total.overrun_drop_count), (packet_count, 0));
        total
    }
}

fn datagrams_are_delayed_in_order_and_come_from_the_address_of_their_sender() {
    let delay = Duration::from_millis(60);
    let network = Network::start(create_topology(Path { delay, jitter: delay, ..Path::default() }));
    for (source, destination) in [(0, 3), (3, 0)] {
        let start_time = Instant::now();
        network.send_datagrams(source, destination, 50, 10);
        for index in 0..50 {
            let expected = (vec![index; 10], network.get_address(destination, source));
            assert_eq!(network.receive_datagram(destination), expected);
            assert!(start_time.elapsed() >= delay);
        }
    }
}

fn delay_and_loss_apply_only_between_regions() {
    let path = Path { delay: 2 * TIMEOUT, loss_probability: 1.0, ..Path::default() };
    let mut network = Network::start(create_topology(path));
    network.send_datagrams(0, 2, 5, 10);
    network.send_datagrams(0, 1, 3, 10);
    let statistics = network.wait_for_packets(8);
    assert_eq!((statistics.cross_region_packet_count, statistics.random_drop_count), (5, 5));
    assert_eq!(network.receive_datagram(1).0, [0; 10]);
}

fn loss_drops_its_share_of_the_packets() {
    let mut network = Network::start(create_topology(Path { loss_probability: 0.25, ..Path::default() }));
    network.sockets[2].set_nonblocking(true).unwrap();
    let mut drop_count = 0;
    for _ in 0..20 {
        network.send_datagrams(0, 2, 100, 10);
        let reported_count = network.wait_for_packets(100).random_drop_count;
        let received_count = std::iter::from_fn(|| network.sockets[2].recv(&mut [0; 10]).ok()).count();
        assert!(received_count as u64 + reported_count <= 100);
        drop_count += reported_count;
    }
    // The expected count is 500, with a standard deviation of 19.
    assert!((380..620).contains(&drop_count), "{drop_count}");
}

fn datagram_above_the_mtu_is_fragmented_or_refused() {
    let mut network = Network::start(Topology { mtu: 1280, ..create_topology(Path::default()) });
    network.send_datagrams(0, 2, 1, 3000);
    assert_eq!(network.receive_datagram(2).0.len(), 3000);
    network.wait_for_packets(3);
    let (socket, address) = (&network.sockets[0], network.get_address(0, 2));
    sockopt::set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::DO).unwrap();
    assert!(socket.send_to(&[0; 1252], address).is_ok());
    assert_eq!(Errno::from_io_error(&socket.send_to(&[0; 1253], address).unwrap_err()), Some(Errno::MSGSIZE));
}

fn flows_share_the_rate_of_an_uplink_a_downlink_and_a_path() {
    let node_limited = Topology { node_mbit_s: vec![MBIT_S; 2], ..create_topology(Path::default()) };
    let path_limited = create_topology(Path { mbit_s: MBIT_S, ..Path::default() });
    for (topology, flows) in [
        (&node_limited, [(0, 1), (0, 2)]),
        (&node_limited, [(0, 2), (1, 2)]),
        (&path_limited, [(0, 2), (1, 3)]),
    ] {
        let (network, start_time) = (Network::start(topology.clone()), Instant::now());
        for (source, destination) in flows {
            network.send_datagrams(source, destination, 10, PAYLOAD_BYTES);
        }
        flows.repeat(10).into_iter().for_each(|(_, destination)| drop(network.receive_datagram(destination)));
        assert!(start_time.elapsed() >= 20 * PACKET_TIME, "{flows:?}");
    }
}

fn full_queue_drops_the_excess() {
    let (excess_policy, topology) = (ExcessPolicy::Queue(10 * PACKET_TIME), create_topology(Path::default()));
    let mut network = Network::start(Topology { node_mbit_s: vec![MBIT_S; 2], excess_policy, ..topology });
    network.send_datagrams(0, 2, 250, PAYLOAD_BYTES);
    // The first ten fit. All would fit only if the burst took over 2.4 s.
    let drop_count = network.wait_for_packets(250).queue_drop_count;
    assert!((1..=240).contains(&drop_count), "{drop_count}");
}

fn tcp_recovers_from_loss_with_the_chosen_congestion_control() {
    for algorithm in ["cubic", "reno"] {
        let path = Path { delay: Duration::from_millis(1), loss_probability: 0.02, ..Path::default() };
        let topology = Topology { congestion_control: algorithm.into(), ..create_topology(path) };
        let mut emulator = Emulator::start(topology).unwrap();
        let listener = TcpListener::bind((LOCAL_ADDRESS, 0)).unwrap();
        let mut sender =
            TcpStream::connect((get_peer_address(1, 2), listener.local_addr().unwrap().port())).unwrap();
        let (mut receiver, address) = listener.accept().unwrap();
        assert_eq!(address.ip(), get_peer_address(2, 1));
        assert_eq!(
            [&sender, &receiver].map(|stream| sockopt::tcp_congestion(stream).unwrap()),
            [algorithm; 2]
        );
        let (sent, mut received) =
            (Vec::from_iter((0..1_500_000).map(|index| (index % 251) as u8)), Vec::new());
        let sent_copy = sent.clone();
        thread::spawn(move || sender.write_all(&sent_copy).unwrap());
        receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
        receiver.read_to_end(&mut received).unwrap();
        let statistics = emulator.take_statistics().unwrap();
        assert!(received == sent && statistics.packet_count > 1000 && statistics.random_drop_count > 0);
    }
}

fn a_scheduled_change_applies_from_its_time_on() {
    let [lossless, lossy] =
        [0.0, 1.0].map(|loss_probability| create_topology(Path { loss_probability, ..Path::default() }));
    let mut network = Network::start(lossless.clone());
    network
        .emulator
        .schedule_changes(vec![(Instant::now(), lossy), (Instant::now() + 2 * TIMEOUT, lossless)]);
    network.send_datagrams(0, 2, 5, 10);
    assert_eq!(network.wait_for_packets(5).random_drop_count, 5);
}

fn unknown_congestion_control_is_refused() {
    let topology = Topology { congestion_control: "missing".into(), ..create_topology(Path::default()) };
    assert!(Emulator::start(topology).err().unwrap().to_string().contains("congestion control \"missing\""));
}

fn main() {
    let support = enter_namespace().and_then(|()| Ok(File::options().write(true).open("/dev/net/tun")?));
    if let Err(error) = &support {
        eprintln!(
            "skipping the emulator's tests, which need a network namespace and /dev/net/tun: {error:#}"
        );
    }
    macro_rules! list_trials {
        ($($test:ident)*) => {
            vec![$(Trial::test(stringify!($test), || {
                $test();
                Ok(())
            }).with_ignored_flag(support.is_err())),*]
        };
    }
    let trials = list_trials!(
        datagrams_are_delayed_in_order_and_come_from_the_address_of_their_sender
        delay_and_loss_apply_only_between_regions
        loss_drops_its_share_of_the_packets
        datagram_above_the_mtu_is_fragmented_or_refused
        flows_share_the_rate_of_an_uplink_a_downlink_and_a_path
        full_queue_drops_the_excess
        a_scheduled_change_applies_from_its_time_on
        unknown_congestion_control_is_refused
        // This must be last: its closed sockets can still send, and a later emulator would count those packets.
        tcp_recovers_from_loss_with_the_chosen_congestion_control
    );
    // A namespace holds one emulator at a time.
    libtest_mimic::run(&Arguments { test_threads: Some(1), ..Arguments::from_args() }, trials).exit();
}
