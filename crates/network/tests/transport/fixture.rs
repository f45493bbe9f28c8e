//! A genesis on reserved loopback ports, and networks that are driven together on one thread.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::LazyLock,
    time::{Duration, Instant},
};

use bytes::Bytes;
use ring::signature::{Ed25519KeyPair, KeyPair};
use socket2::{Domain, Socket, Type};
use tiercert_network::{
    EpochSettings, Event, Network, NetworkConfig, NetworkStatistics, PeerInfo, Priority,
    SUPPORTED_PROTOCOL_VERSIONS,
};
use tiercert_types::{ByteArray, EpochInfo, Genesis, GenesisValidator, PeerId};

pub const MAX_MESSAGE_BYTES: usize = 2 << 20;
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Ascending, so that the order of the indices decides each tie-break.
static KEYS: LazyLock<Vec<(PeerId, [u8; 32])>> = LazyLock::new(|| {
    let mut keys = Vec::from_iter((0..=u8::MAX).map(|byte| {
        let pair = Ed25519KeyPair::from_seed_unchecked(&[byte; 32]).unwrap();
        (PeerId(ByteArray(pair.public_key().as_ref().try_into().unwrap())), [byte; 32])
    }));
    keys.sort();
    keys
});

pub fn get_id(index: u32) -> PeerId {
    KEYS[index as usize].0
}

/// Returns a bound socket that refuses connections, and lets a listener bind the same port. That port is free on every
/// address of both families, since some tests listen on others than the returned one.
pub fn reserve_port() -> (Socket, SocketAddr) {
    let bind_wildcard = |host: IpAddr| {
        let address = SocketAddr::new(host, 0);
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if host.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into()).map(|()| socket)
    };
    let socket = bind_wildcard(Ipv6Addr::UNSPECIFIED.into())
        .or_else(|_| bind_wildcard(Ipv4Addr::UNSPECIFIED.into()))
        .unwrap();
    socket.set_reuse_address(true).unwrap();
    let port = socket.local_addr().unwrap().as_socket().unwrap().port();
    (socket, (Ipv4Addr::LOCALHOST, port).into())
}

pub struct Node {
    pub network: Network,
    pub messages: Vec<(PeerId, Bytes)>,
    pub reachability: Vec<Event>,
    /// A paused node is not driven, like a stopped process.
    pub is_paused: bool,
}

impl Node {
    fn record_event(&mut self, event: Event) {
        match event {
            Event::Message { from, bytes } => self.messages.push((from, bytes)),
            event => self.reachability.push(event),
        }
    }

    pub fn drain_events(&mut self) {
        while let Some(event) = self.network.try_next_event() {
            self.record_event(event);
        }
    }
}

pub struct Cluster {
    pub genesis: Genesis,
    /// In the order of their start.
    pub nodes: Vec<Node>,
    reservations: Vec<(Socket, SocketAddr)>,
}

impl Cluster {
    /// Validators with an even index are in region `even`, the others in `odd`. None is started.
    pub fn new(validator_count: u32) -> Self {
        let reservations: Vec<_> = (0..validator_count).map(|_| reserve_port()).collect();
        let validators = (0..).zip(&reservations).map(|(index, (_, address))| GenesisValidator {
            index,
            region: if index % 2 == 0 { "even" } else { "odd" }.into(),
            address: address.to_string(),
            vote_key: ByteArray::default(),
            proof_of_possession: None,
            transport_key: Some(get_id(index).0),
            share_keys: Vec::new(),
            initial_host: None,
            digest: None,
        });
        let genesis = Genesis {
            version: Genesis::VERSION,
            chain_id: ByteArray([7; 32]),
            genesis_time_ms: 0,
            block_interval_ms: 500,
            threshold: tiercert_types::get_threshold(reservations.len()),
            share_width: 1,
            group_key: ByteArray::default(),
            development: true,
            parameters: Default::default(),
            application: None,
            retain_blocks: None,
            validators: validators.collect(),
        };
        Self { genesis, nodes: Vec::new(), reservations }
    }

    pub fn start_all(validator_count: u32) -> Self {
        let mut cluster = Self::new(validator_count);
        (0..validator_count).for_each(|index| cluster.start_node(index));
        cluster
    }

    pub fn get_address(&self, index: u32) -> SocketAddr {
        self.reservations[index as usize].1
    }

    pub fn create_config(&self, index: u32) -> NetworkConfig {
        NetworkConfig {
            chain_id: self.genesis.chain_id,
            transport_seed: KEYS[index as usize].1,
            listen_address: self.get_address(index),
            protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
            max_message_bytes: MAX_MESSAGE_BYTES,
            settings: EpochSettings::new(&EpochInfo::from(&self.genesis), MAX_MESSAGE_BYTES),
            shaping: Default::default(),
            use_datagrams: false,
        }
    }

    /// Starts validator `index` on an address that no peer dials.
    pub fn start_twin(&mut self, index: u32) {
        self.start_node_with(index, |config| config.listen_address.set_port(0));
    }

    pub fn start_node(&mut self, index: u32) {
        self.start_node_with(index, |_| {});
    }

    pub fn start_node_with(&mut self, index: u32, modify: impl FnOnce(&mut NetworkConfig)) {
        let mut config = self.create_config(index);
        modify(&mut config);
        let mut network = Network::start(config).unwrap();
        network.set_peers(&self.list_peers());
        self.nodes.push(Node { network, messages: Vec::new(), reachability: Vec::new(), is_paused: false });
    }

    /// Starts validator `index` with a genesis that only it has.
    pub fn start_node_with_genesis(&mut self, index: u32, modify: impl FnOnce(&mut Genesis)) {
        let original = self.genesis.clone();
        modify(&mut self.genesis);
        self.start_node(index);
        self.genesis = original;
    }

    pub fn list_peers(&self) -> Vec<PeerInfo> {
        PeerInfo::list_members(&EpochInfo::from(&self.genesis))
    }

    pub fn send_control(&self, node_index: usize, to: u32, payload: impl Into<Bytes>) {
        self.nodes[node_index].network.send(get_id(to), payload.into(), Priority::Control);
    }

    pub fn get_payloads(&self, node_index: usize) -> Vec<Bytes> {
        self.nodes[node_index].messages.iter().map(|(_, bytes)| bytes.clone()).collect()
    }

    pub fn get_statistics(&self, node_index: usize) -> NetworkStatistics {
        self.nodes[node_index].network.get_statistics()
    }

    /// Connects two nodes, and makes `to` persistent for `node_index`.
    pub async fn connect_nodes(&mut self, node_index: usize, to: u32) {
        let total = self.count_connections().iter().sum::<u64>();
        self.nodes[node_index].network.set_persistent_peers(&[get_id(to)]);
        self.run_until(|cluster| cluster.count_connections().iter().sum::<u64>() >= total + 2).await;
    }

    pub fn count_connections(&self) -> Vec<u64> {
        self.nodes.iter().map(|node| node.network.get_statistics().connections).collect()
    }

    /// Drives all nodes until one has an event, or for 5 ms.
    pub async fn run_step(&mut self) {
        let running = self.nodes.iter_mut().filter(|node| !node.is_paused).map(|node| {
            Box::pin(async {
                let event = node.network.next_event().await;
                node.record_event(event);
            })
        });
        let _ = tokio::time::timeout(Duration::from_millis(5), futures::future::select_all(running)).await;
        self.nodes.iter_mut().filter(|node| !node.is_paused).for_each(Node::drain_events);
    }

    pub async fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(start.elapsed() < TEST_TIMEOUT, "the condition did not hold within {TEST_TIMEOUT:?}");
            self.run_step().await;
        }
    }

    pub async fn run_for(&mut self, duration_ms: u64) {
        let end = Instant::now() + Duration::from_millis(duration_ms);
        self.run_until(|_| Instant::now() >= end).await;
    }

    pub async fn wait_for_messages(&mut self, node_index: usize, message_count: usize) {
        self.run_until(|cluster| cluster.nodes[node_index].messages.len() >= message_count).await;
    }
}
