//! What authenticated peers can cause by packets that no correct one sends.

use bytes::BufMut;

use super::{packet::Content, *};

const PEER_COUNT: usize = 6;

struct Fixture {
    transport: DatagramTransport,
    ciphers: Vec<Cipher>,
    now: Instant,
}

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

impl Fixture {
    /// The transport has dialled all peers, and sent each the probes 0 and 1.
    fn new() -> Self {
        let now = Instant::now();
        let mut transport = DatagramTransport::new(0, Limits::new(1 << 20, 1 << 20), now);
        let add_peer = |peer| {
            let (secret, remote) = (rand::random(), get_address(1));
            transport.add_path(
                peer,
                PeerSlot(peer),
                &secret,
                Route { local: remote.ip(), remote },
                true,
                now,
            );
            Cipher::new(&secret, false)
        };
        let ciphers = (0..PEER_COUNT).map(add_peer).collect();
        let mut fixture = Self { transport, ciphers, now };
        fixture.advance_time(0);
        fixture
    }

    fn advance_time(&mut self, duration_ms: u64) -> Vec<Transmit> {
        self.now += Duration::from_millis(duration_ms);
        self.transport.run_timers(self.now, self.now);
        std::iter::from_fn(|| self.transport.take_transmit(self.now)).collect()
    }

    /// The packet comes from another port than the dialled one.
    fn receive_packet(
        &mut self,
        peer: usize,
        acknowledgement: Option<Acknowledgement>,
        content: Option<Content>,
    ) {
        let mut bytes = Vec::new();
        self.ciphers[peer].seal_packet(acknowledgement.as_ref(), content.as_ref(), &mut bytes);
        self.transport.handle_packet(get_address(2), &mut bytes, self.now, self.now);
    }

    /// `bits` covers the packet numbers 0 to 63.
    fn receive_acknowledgement(&mut self, peer: usize, newest_number: u64, bits: u64) {
        let mut frame = newest_number.to_be_bytes().to_vec();
        frame.put_bytes(0, 16);
        frame.put_u8(1);
        frame.put_u64(bits);
        self.receive_packet(peer, Acknowledgement::decode(&mut frame.into()), None);
    }

    fn try_send(&mut self, peer: usize, byte_count: usize, priority: Priority) -> bool {
        let is_accepted = self.transport.accepts_message(peer, priority, byte_count, self.now);
        if is_accepted {
            self.transport.enqueue(peer, &vec![0; byte_count], priority, self.now, self.now);
        }
        is_accepted
    }
}

#[test]
fn many_probes_get_one_reply_at_the_dialled_port_after_the_control_messages() {
    let mut fixture = Fixture::new();
    fixture.receive_acknowledgement(1, 1, 0b11);
    for _ in 0..1000 {
        fixture.receive_packet(0, None, Some(Content::Probe));
        fixture.transport.handle_stream_probe(0, fixture.now + Duration::from_secs(1));
    }
    assert!(fixture.try_send(1, 500, Priority::Control));
    let [message, reply] = &fixture.advance_time(0)[..] else { panic!("expected two transmits") };
    assert!(message.packet_bytes > 500 && reply.bytes.len() < 500);
    assert_eq!(reply.route.remote, get_address(1));
}

#[test]
fn acknowledging_a_number_that_was_never_sent_retains_no_packet() {
    let mut fixture = Fixture::new();
    fixture.receive_acknowledgement(0, u64::MAX, !1);
    assert!(fixture.try_send(0, 10_000, Priority::Bulk));
    fixture.advance_time(0);
    fixture.receive_acknowledgement(0, u64::MAX, !1);
    fixture.advance_time(50);
    assert!(!fixture.transport.has_batches(0));
}

#[test]
fn peers_that_answer_late_or_never_do_not_exhaust_the_budget_of_the_others() {
    let mut fixture = Fixture::new();
    fixture.receive_acknowledgement(0, 1, 0b11);
    fixture.advance_time(600_000);
    for peer in 1..PEER_COUNT {
        fixture.receive_acknowledgement(peer, 1, 0b11);
        while fixture.try_send(peer, 100_000, Priority::Control) {
            assert!(fixture.transport.batch_bytes <= fixture.transport.limits.datagram_bytes);
        }
    }
    assert!(fixture.try_send(0, 200_000, Priority::Bulk));
    (0..15).for_each(|_| drop(fixture.advance_time(1000)));
    assert_eq!(fixture.transport.get_round_trip(1, fixture.now), None);
}
