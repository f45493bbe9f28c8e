//! One connection to a `Network` that this process starts on loopback.
//!
//! The first byte selects who sends the rest: a client without a key, whose bytes go into the handshake, or an
//! authenticated peer, whose chunks are encrypted. Each such chunk is the logarithm of its number of repetitions,
//! and plaintext.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use socket2::{Domain, SockRef, Socket, Type};
use tiercert_crypto::testing::TestChain;
use tiercert_network::{EpochSettings, Event, Network, NetworkConfig, PeerInfo, SUPPORTED_PROTOCOL_VERSIONS};
use tiercert_types::{EpochInfo, Genesis, PeerId, ValidatorIndex};
use tokio::runtime::{Builder, Runtime};

use super::Target;
use crate::{
    chunks::{join_chunks, split_chunks},
    tls_client::TlsClient,
};

const UNKNOWN_CLIENT: u8 = 0;
const AUTHENTICATED_PEER: u8 = 1;
const SENDER: ValidatorIndex = ValidatorIndex(1);
const MAX_MESSAGE_BYTES: usize = 600 << 10;
const MAX_STREAM_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

pub struct TransportTarget {
    runtime: Runtime,
    genesis: Arc<Genesis>,
    transport_seed: [u8; 32],
    client: TlsClient,
    /// They hold the ports of the receiver and of all its peers, so that no other program gets any traffic.
    reservations: [Socket; 2],
}

/// The client's socket. Wherever it would block, it drives the receiver.
struct Link {
    socket: TcpStream,
    receiver: Network,
    sender_id: PeerId,
    messages: Vec<Bytes>,
}

impl Link {
    fn drive_receiver(&mut self) {
        while let Some(event) = self.receiver.try_next_event() {
            if let Event::Message { from, bytes } = event {
                assert_eq!(from, self.sender_id);
                self.messages.push(bytes);
            }
        }
        let buffered_bytes = self.receiver.get_statistics().buffered_bytes;
        assert!(buffered_bytes <= 2 * MAX_MESSAGE_BYTES as u64, "buffered_bytes is {buffered_bytes}");
    }

    fn retry_operation(&mut self, mut run: impl FnMut(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            self.drive_receiver();
            match run(&self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
        }
    }

    /// Ends the stream, and waits until the receiver has closed the connection. Returns its number of handshakes.
    fn close_connection(&mut self) -> u64 {
        let _ = self.socket.shutdown(Shutdown::Write);
        let _ = io::copy(self, &mut io::sink());
        while self.receiver.get_statistics().connections > 0 {
            self.drive_receiver();
        }
        self.drive_receiver();
        let statistics = self.receiver.get_statistics();
        assert_eq!(statistics.buffered_bytes, 0);
        statistics.handshakes
    }
}

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_operation(|mut socket| socket.read(buffer))
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_operation(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn reserve_port() -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket
}

fn get_address(socket: &Socket) -> SocketAddr {
    socket.local_addr().unwrap().as_socket().unwrap()
}

fn encode_frame(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_be_bytes(), message].concat()
}

/// Every frame before the first control frame must be delivered exactly, and any later message must be in `stream`.
fn check_messages(mut stream: &[u8], messages: &[Bytes]) {
    let mut messages = messages.iter();
    while let Some((header, rest)) = stream.split_first_chunk()
        && let length @ ..=MAX_MESSAGE_BYTES = u32::from_be_bytes(*header) as usize
    {
        let Some((expected, rest)) = rest.split_at_checked(length) else {
            return assert_eq!(messages.len(), 0);
        };
        assert_eq!(messages.next().map(|message| &message[..]), Some(expected));
        stream = rest;
    }
    for message in messages {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        let frame = encode_frame(message);
        stream = &stream[memchr::memmem::find(stream, &frame).expect("the message was sent") + frame.len()..];
    }
}

impl TransportTarget {
    pub fn new() -> Self {
        let (chain, reservations) = (TestChain::new(4, 1), [reserve_port(), reserve_port()]);
        let mut genesis = Genesis::clone(&chain.genesis);
        for (index, validator) in genesis.validators.iter_mut().enumerate() {
            validator.address = get_address(&reservations[index.min(1)]).to_string();
        }
        Self {
            runtime: Builder::new_current_thread().enable_io().build().unwrap(),
            transport_seed: *chain.transport_secrets[0].as_bytes(),
            client: TlsClient::new(&chain.transport_secrets[SENDER], &genesis.chain_id),
            genesis: Arc::new(genesis),
            reservations,
        }
    }

    fn open_link(&self) -> Link {
        let listen_address = get_address(&self.reservations[0]);
        let epoch = EpochInfo::from(&*self.genesis);
        let config = NetworkConfig {
            chain_id: self.genesis.chain_id,
            transport_seed: self.transport_seed,
            listen_address,
            protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
            max_message_bytes: MAX_MESSAGE_BYTES,
            settings: EpochSettings::new(&epoch, MAX_MESSAGE_BYTES),
            shaping: Default::default(),
            use_datagrams: false,
        };
        // `block_on` also makes the runtime free the registrations of earlier receivers.
        let mut receiver = self.runtime.block_on(async {
            tokio::task::yield_now().await;
            Network::start(config).unwrap()
        });
        receiver.set_peers(&PeerInfo::list_members(&epoch));
        let socket = TcpStream::connect(listen_address).unwrap();
        socket.set_nonblocking(true).and_then(|()| socket.set_nodelay(true)).unwrap();
        SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
        Link { socket, receiver, sender_id: epoch.members[SENDER].get_peer_id(), messages: Vec::new() }
    }

    /// No recorded bytes complete a handshake, because each has new ephemeral keys. Returns whether one began.
    fn send_handshake(&self, records: &[u8]) -> bool {
        let mut link = self.open_link();
        let _ = link.write_all(records).and_then(|()| link.socket.shutdown(Shutdown::Write));
        let mut record_type = [0];
        let _ = link.read_exact(&mut record_type);
        assert_eq!((link.close_connection(), link.messages.len()), (0, 0));
        record_type == [u8::from(rustls::ContentType::Handshake)]
    }

    fn send_stream(&self, input: &[u8]) -> bool {
        let (mut link, mut connection, mut stream) =
            (self.open_link(), self.client.create_connection(), Vec::new());
        connection.complete_io(&mut link).unwrap();
        for (exponent, bytes) in split_chunks(input).filter_map(<[u8]>::split_first) {
            let max_count = (MAX_STREAM_BYTES - stream.len()) / bytes.len().max(1);
            let plaintext = bytes.repeat(max_count.min(1 << (exponent % 20)));
            connection.writer().write_all(&plaintext).unwrap();
            stream.extend(plaintext);
        }
        connection.send_close_notify();
        while connection.wants_write() && connection.write_tls(&mut link).is_ok() {}
        assert_eq!(link.close_connection(), 1);
        check_messages(&stream, &link.messages);
        !link.messages.is_empty()
    }
}

impl Target for TransportTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let mut client_hello = vec![UNKNOWN_CLIENT];
        self.client.create_connection().write_tls(&mut client_hello).unwrap();
        let small_frame = [vec![0], encode_frame(b"message")].concat();
        let large_frame = [&[0], &(1u32 << 19).to_be_bytes()[..]].concat();
        let create_control_frame = |kind| [vec![0, 0xff, kind, 0, 80], vec![0; 80]].concat();
        let streams = (0..=8).map(|kind| vec![small_frame.clone(), create_control_frame(kind)]);
        let streams = streams.chain([vec![large_frame, vec![19, 1], small_frame.clone()]]);
        streams
            .map(|chunks| [vec![AUTHENTICATED_PEER], join_chunks(chunks)].concat())
            .chain([client_hello])
            .collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        match input.split_first() {
            Some((&UNKNOWN_CLIENT, records)) => self.send_handshake(records),
            Some((&AUTHENTICATED_PEER, chunks)) => self.send_stream(chunks),
            _ => false,
        }
    }
}
