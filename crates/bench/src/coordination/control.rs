//! The UDP port through which the hosts of a run share its secret and exchange timestamps.
//!
//! All keys of the cluster derive from the secret. A host sends it only to the addresses in the hosts file,
//! and accepts it only with the nonce of its own request. Timestamps carry a MAC under the secret.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use ring::hmac;
use tiercert_types::Hash;

const RECEIVE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_DATAGRAM_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum TimeMessage {
    Request { client_time_us: i64 },
    Response { client_time_us: i64, server_time_us: i64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Datagram {
    SecretRequest { nonce: u128 },
    SecretResponse { nonce: u128, secret: Hash },
    Time { message: TimeMessage, mac: [u8; 32] },
}

pub(crate) struct ControlPort {
    socket: UdpSocket,
    /// It is public, and only tells the datagrams of different runs apart.
    run_id: u64,
    /// The control ports of the other hosts.
    peers: Vec<SocketAddr>,
    nonce: u128,
}

impl ControlPort {
    pub fn new(socket: UdpSocket, run_id: u64, peers: Vec<SocketAddr>) -> io::Result<Self> {
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        Ok(Self { socket, run_id, peers, nonce: rand::random() })
    }

    /// Asks the other hosts for the secret once, and waits about 200 ms for an answer to any request so far.
    pub fn fetch_secret(&self) -> Option<Hash> {
        for &peer in &self.peers {
            self.send_datagram(&Datagram::SecretRequest { nonce: self.nonce }, peer);
        }
        let deadline = Instant::now() + RECEIVE_TIMEOUT;
        while Instant::now() < deadline {
            if let Some((Datagram::SecretResponse { nonce, secret }, _)) = self.receive_datagram()
                && nonce == self.nonce
            {
                return Some(secret);
            }
        }
        None
    }

    fn send_datagram(&self, datagram: &Datagram, peer: SocketAddr) {
        // The requester repeats a request whose datagrams are lost.
        let _ = self.socket.send_to(&encode_value(&(self.run_id, datagram)), peer);
    }

    fn receive_datagram(&self) -> Option<(Datagram, SocketAddr)> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let (length, peer) = self.socket.recv_from(&mut buffer).ok()?;
        let (run_id, datagram): (u64, _) = borsh::from_slice(&buffer[..length]).ok()?;
        (run_id == self.run_id).then_some((datagram, peer))
    }
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a Vec accepts any write")
}

/// A control port whose host knows the secret.
pub(crate) struct Channel {
    port: ControlPort,
    key: hmac::Key,
    /// `None` if every host has the secret from its user, so that it never crosses the network.
    shared_secret: Option<Hash>,
}

impl Channel {
    pub fn new(port: ControlPort, secret: Hash, shares_secret: bool) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.0);
        Self { port, key, shared_secret: shares_secret.then_some(secret) }
    }

    pub fn send_time(&self, message: TimeMessage, peer: SocketAddr) {
        let mac = hmac::sign(&self.key, &encode_value(&message));
        let mac = mac.as_ref().try_into().expect("HMAC-SHA-256 has 32 bytes");
        self.port.send_datagram(&Datagram::Time { message, mac }, peer);
    }

    /// Handles one datagram or timeout, and returns the datagram if it is an authentic time message.
    pub fn receive_time(&self) -> Option<(TimeMessage, SocketAddr)> {
        match self.port.receive_datagram()? {
            (Datagram::Time { message, mac }, peer) => {
                hmac::verify(&self.key, &encode_value(&message), &mac).ok().map(|()| (message, peer))
            }
            (Datagram::SecretRequest { nonce }, peer) if self.port.peers.contains(&peer) => {
                self.port
                    .send_datagram(&Datagram::SecretResponse { nonce, secret: self.shared_secret? }, peer);
                None
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_secret() -> Hash {
        Hash::compute(&[b"secret"])
    }

    /// Returns the ports of two hosts that list each other, and of an outsider that lists the first.
    fn bind_ports() -> [ControlPort; 3] {
        let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let mut peers = [1, 0, 0].map(|index: usize| sockets[index].local_addr().unwrap()).into_iter();
        sockets.map(|socket| ControlPort::new(socket, 1, vec![peers.next().unwrap()]).unwrap())
    }

    /// The first call queues a request, and the second reads the response to it.
    fn request_secret(requester: &ControlPort, holder: &Channel) -> Option<Hash> {
        assert_eq!(requester.fetch_secret(), None);
        (0..2).for_each(|_| assert_eq!(holder.receive_time(), None));
        requester.fetch_secret()
    }

    #[test]
    fn secret_is_sent_only_to_listed_hosts() {
        let [holder, host, outsider] = bind_ports();
        let holder = Channel::new(holder, create_secret(), true);
        assert_eq!(request_secret(&outsider, &holder), None);
        assert_eq!(request_secret(&host, &holder), Some(create_secret()));
    }

    #[test]
    fn secret_from_the_user_is_never_sent() {
        let [holder, host, _] = bind_ports();
        assert_eq!(request_secret(&host, &Channel::new(holder, create_secret(), false)), None);
    }

    #[test]
    fn secret_without_the_nonce_of_the_request_is_ignored() {
        let [host, _, outsider] = bind_ports();
        outsider.send_datagram(
            &Datagram::SecretResponse { nonce: 0, secret: create_secret() },
            outsider.peers[0],
        );
        assert_eq!(host.fetch_secret(), None);
    }

    #[test]
    fn time_message_under_another_secret_is_ignored() {
        let [receiver, host, outsider] = bind_ports();
        let (address, receiver) = (host.peers[0], Channel::new(receiver, create_secret(), true));
        let message = TimeMessage::Response { client_time_us: 1, server_time_us: 2 };
        for (port, secret, expected) in
            [(outsider, Hash::default(), None), (host, create_secret(), Some(message))]
        {
            Channel::new(port, secret, true).send_time(message, address);
            assert_eq!(receiver.receive_time().map(|(message, _)| message), expected);
        }
    }
}
