//! The QUIC endpoint, configured for datagrams only, with its own congestion control turned off.
//!
//! quinn does not tell which datagrams were acknowledged. But it gives its congestion controller the send time of
//! each acknowledged packet, so every packet is sent with a unique time, which then identifies it.

use std::{
    any::Any,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionHandle, ConnectionId, Endpoint, EndpointConfig,
    RttEstimator, ServerConfig, TransportConfig,
    congestion::{Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

use super::{coding::PACKET_BYTES, socket::UdpSocket};
use crate::tls::TlsContext;

/// quinn neither blocks nor paces with a window above `u32::MAX`.
const UNLIMITED_WINDOW: u64 = 1 << 40;
/// What quinn allows for before it probes. It lowers this to the round-trip time, but not below 25 ms.
const MAX_ACK_DELAY: Duration = Duration::from_millis(200);
/// Datagrams are taken from quinn after each packet, and given to it one at a time.
const DATAGRAM_BUFFER_BYTES: usize = 16 << 10;

/// Collects the send times of acknowledged packets, for all connections.
#[derive(Clone, Default)]
struct AcknowledgementLog(Arc<Mutex<Vec<Instant>>>);

impl Controller for AcknowledgementLog {
    fn on_ack(&mut self, _now: Instant, sent: Instant, _bytes: u64, _is_limited: bool, _rtt: &RttEstimator) {
        self.0.lock().expect("no holder panics").push(sent);
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, _lost_bytes: u64) {
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        UNLIMITED_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        UNLIMITED_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for AcknowledgementLog {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

pub struct Quic {
    pub endpoint: Endpoint,
    pub socket: UdpSocket,
    pub bytes_sent: u64,
    client: ClientConfig,
    acknowledgements: AcknowledgementLog,
    last_sent_at: Instant,
    packet: Vec<u8>,
}

impl Quic {
    pub fn bind(address: SocketAddr, tls: &TlsContext, max_delay: Duration) -> io::Result<Self> {
        let acknowledgements = AcknowledgementLog::default();
        // An acknowledgement is always ready, and the path decides when to transmit it.
        let mut ack_frequency = AckFrequencyConfig::default();
        ack_frequency.ack_eliciting_threshold(0u8.into()).max_ack_delay(Some(MAX_ACK_DELAY));
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(0u8.into())
            .max_concurrent_uni_streams(0u8.into())
            .max_idle_timeout(None)
            // The handshake is repeated after three times this estimate.
            .initial_rtt(max_delay.max(Duration::from_millis(50)))
            // The handshake is padded to `min_mtu`, so a path with a smaller MTU never opens.
            .initial_mtu(PACKET_BYTES as u16)
            .min_mtu(PACKET_BYTES as u16)
            .mtu_discovery_config(None)
            .ack_frequency_config(Some(ack_frequency))
            .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
            .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
            .congestion_controller_factory(Arc::new(acknowledgements.clone()));
        let transport = Arc::new(transport);

        let (client, server) = tls.get_configs();
        let mut client =
            ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).map_err(io::Error::other)?));
        client.transport_config(transport.clone());
        let mut server = ServerConfig::with_crypto(Arc::new(
            QuicServerConfig::try_from(server).map_err(io::Error::other)?,
        ));
        server.transport_config(transport).incoming_buffer_size(0);
        Ok(Self {
            endpoint: Endpoint::new(Arc::new(EndpointConfig::default()), Some(Arc::new(server)), false, None),
            socket: UdpSocket::bind(address)?,
            bytes_sent: 0,
            client,
            acknowledgements,
            last_sent_at: Instant::now(),
            packet: Vec::new(),
        })
    }

    /// Starts a handshake whose first packet has `token` as its destination connection id.
    pub fn connect(
        &mut self,
        address: SocketAddr,
        token: ConnectionId,
    ) -> Option<(ConnectionHandle, Connection)> {
        let mut config = self.client.clone();
        config.initial_dst_cid_provider(Arc::new(move || token));
        // The key identifies the server. An IP address as its name suppresses the SNI extension.
        self.endpoint.connect(Instant::now(), config, self.socket.convert_address(address), "0.0.0.0").ok()
    }

    /// Queues all packets of `connection` for the socket, and returns the unique send time of the last one.
    pub fn transmit_packets(&mut self, connection: &mut Connection, now: Instant) -> Instant {
        loop {
            let sent_at = now.max(self.last_sent_at + Duration::from_nanos(1));
            self.packet.clear();
            let Some(transmit) = connection.poll_transmit(sent_at, 1, &mut self.packet) else {
                return self.last_sent_at;
            };
            self.last_sent_at = sent_at;
            self.bytes_sent += transmit.size as u64;
            self.socket.push_packet(transmit.destination, transmit.src_ip, &self.packet[..transmit.size]);
        }
    }

    /// Returns the send times of the packets acknowledged since the last call, ascending.
    pub fn take_acknowledgements(&self) -> Vec<Instant> {
        std::mem::take(&mut self.acknowledgements.0.lock().expect("no holder panics"))
    }
}
