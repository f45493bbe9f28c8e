//! A relay between validator 0 and the others, which impairs their UDP packets and passes TCP unchanged.

use std::{
    collections::BTreeMap,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Mutex, Weak},
    thread,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{Cluster, get_id, reserve_port};

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub loss_rate: f64,
    pub duplicate_rate: f64,
    /// Uniform for each packet, so it reorders them.
    pub jitter: Duration,
    /// Drops the packets to validator 0, which include the acknowledgements of what it sends.
    pub is_return_blocked: bool,
}

#[derive(Default)]
pub struct Link {
    pub conditions: Conditions,
    /// The packets from validator 0.
    pub packet_count: usize,
}

pub struct Relay {
    pub link: Arc<Mutex<Link>>,
    _reservations: Vec<Socket>,
}

impl Relay {
    /// Replaces the genesis addresses of all validators but 0, which must be the one that dials.
    pub fn insert(cluster: &mut Cluster, conditions: Conditions) -> Self {
        let (mut reservations, mut routes) = (Vec::new(), Vec::new());
        for index in 1..cluster.genesis.validators.len() {
            let ((reservation, address), target) = (reserve_port(), cluster.get_address(index as u32));
            cluster.genesis.validators[index].address = address.to_string();
            let listener = std::net::TcpListener::bind(address).unwrap();
            listener.set_nonblocking(true).unwrap();
            tokio::spawn(forward_connections(TcpListener::from_std(listener).unwrap(), target));
            let socket = UdpSocket::bind(address).unwrap();
            socket.set_nonblocking(true).unwrap();
            SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
            routes.push((socket, target));
            reservations.push(reservation);
        }
        let link = Arc::new(Mutex::new(Link { conditions, ..Link::default() }));
        let (weak_link, origin) = (Arc::downgrade(&link), cluster.get_address(0));
        thread::spawn(move || forward_packets(&weak_link, origin, &routes));
        Self { link, _reservations: reservations }
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.link.lock().unwrap().conditions = conditions;
    }
}

pub fn start_node(cluster: &mut Cluster, index: u32) {
    cluster.start_node_with(index, |config| config.use_datagrams = true);
}

pub async fn wait_for_paths(cluster: &mut Cluster, path_count: u64) {
    let count_paths = |cluster: &Cluster| -> u64 {
        (0..cluster.nodes.len()).map(|index| cluster.get_statistics(index).datagram_paths).sum()
    };
    cluster.run_until(|cluster| count_paths(cluster) == 2 * path_count).await;
}

/// Starts all validators, and connects validator 0 to the others through a relay.
pub async fn start_relayed(validator_count: u32, conditions: Conditions) -> (Cluster, Relay) {
    let mut cluster = Cluster::new(validator_count);
    let relay = Relay::insert(&mut cluster, Conditions::default());
    (0..validator_count).for_each(|index| start_node(&mut cluster, index));
    cluster.nodes[0].network.set_persistent_peers(&Vec::from_iter((1..validator_count).map(get_id)));
    wait_for_paths(&mut cluster, (validator_count / 2).into()).await;
    relay.set_conditions(conditions);
    (cluster, relay)
}

async fn forward_connections(listener: TcpListener, target: SocketAddr) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        tokio::spawn(async move {
            let mut outbound = TcpStream::connect(target).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
        });
    }
}

/// Runs until the relay is dropped.
fn forward_packets(link: &Weak<Mutex<Link>>, origin: SocketAddr, routes: &[(UdpSocket, SocketAddr)]) {
    let (mut random, mut buffer) = (StdRng::seed_from_u64(1), [0; 2048]);
    let (mut packets, mut packet_id) = (BTreeMap::new(), 0);
    while let Some(link) = link.upgrade() {
        let mut link = link.lock().unwrap();
        let conditions = link.conditions;
        for (socket, target) in routes {
            while let Ok((length, source)) = socket.recv_from(&mut buffer) {
                let is_outbound = source == origin;
                link.packet_count += usize::from(is_outbound);
                if random.random_bool(conditions.loss_rate) || (!is_outbound && conditions.is_return_blocked)
                {
                    continue;
                }
                for _ in 0..=u8::from(random.random_bool(conditions.duplicate_rate)) {
                    let due = Instant::now() + conditions.jitter.mul_f64(random.random());
                    let destination = if is_outbound { *target } else { origin };
                    packet_id += 1;
                    packets.insert((due, packet_id), (socket, destination, buffer[..length].to_vec()));
                }
            }
        }
        drop(link);
        while let Some(entry) = packets.first_entry().filter(|entry| entry.key().0 <= Instant::now()) {
            let (socket, destination, bytes) = entry.remove();
            socket.send_to(&bytes, destination).unwrap();
        }
        thread::sleep(Duration::from_micros(100));
    }
}
