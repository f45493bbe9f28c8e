//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). A handshake proves which key the other side holds.
//! The engine decides whether that key is in the peer set.
//!
//! The ALPN protocol name holds the protocol version and the chain id, so that both are part of the signed
//! transcript. There is no resumption: every connection proves possession of both keys.

use std::{
    io,
    net::Ipv4Addr,
    sync::{Arc, Mutex},
};

use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, ServerConfig, ServerConnection, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring as provider},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ClientHello, NoServerSessionStorage, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tiercert_types::{ByteArray, PeerId};
use zeroize::Zeroizing;

use crate::{
    Error,
    alpn::{ProtocolName, SupportedNames},
};

/// The DER that precedes the 32 bytes of an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes an Ed25519 seed in a PKCS #8 document (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct TlsContext {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pub own_id: PeerId,
    pub names: SupportedNames,
    server_key: Arc<ServerKey>,
}

/// Why the two sides of a handshake have no protocol name in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// The other side has this name.
    Name(ProtocolName),
    /// The server knows none of the offered names, and TLS does not tell its own.
    Refused,
}

/// Provides the server's key. rustls shows a ClientHello nowhere else, so it also records the offered name.
#[derive(Debug)]
struct ServerKey {
    key: Arc<CertifiedKey>,
    /// From the last ClientHello. rustls refuses a name in the same call in which it resolves the key.
    offered_name: Mutex<Option<ProtocolName>>,
}

impl ResolvesServerCert for ServerKey {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let name = hello.alpn().and_then(|mut names| names.find_map(ProtocolName::parse));
        *self.offered_name.lock().expect("no holder panics") = name;
        Some(self.key.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl TlsContext {
    pub fn new(names: SupportedNames, seed: &[u8; 32]) -> Result<Self, Error> {
        let document = Zeroizing::new([SEED_PREFIX, seed].concat());
        let signing_key = provider::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&document[..]))?;
        let public_key = signing_key.public_key().expect("an Ed25519 key has a public key").to_vec();
        let own_id = decode_key(&public_key)?;
        let key = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, and peers exchange no secrets")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(KeyVerifier))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = names.encode_client_names();
        client.resumption = Resumption::disabled();

        let server_key = Arc::new(ServerKey { key, offered_name: Mutex::default() });
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(KeyVerifier))
            .with_cert_resolver(server_key.clone());
        server.alpn_protocols = names.encode_server_names();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server), own_id, names, server_key })
    }

    pub fn create_client(&self) -> io::Result<Connection> {
        // The key identifies the server. An IP address as its name suppresses the SNI extension.
        let name = ServerName::IpAddress(Ipv4Addr::UNSPECIFIED.into());
        Ok(ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?.into())
    }

    pub fn create_server(&self) -> io::Result<Connection> {
        Ok(ServerConnection::new(self.server.clone()).map_err(io::Error::other)?.into())
    }

    /// Returns the protocol version of a completed handshake.
    pub fn get_version(&self, connection: &Connection) -> io::Result<u32> {
        // rustls accepts a peer that offers no name, and a name that was listed only for diagnosis.
        match connection.alpn_protocol().and_then(ProtocolName::parse) {
            Some(name) if self.names.contains(name) => Ok(name.version),
            _ => Err(io::Error::other("the peer negotiated no supported ALPN protocol")),
        }
    }

    /// Returns the key at the other end of a completed handshake.
    pub fn identify_peer(&self, connection: &Connection) -> io::Result<PeerId> {
        self.get_version(connection)?;
        let key = connection.peer_certificates().and_then(<[_]>::first);
        let key = key.ok_or_else(|| io::Error::other("the peer presented no key"))?;
        decode_key(key).map_err(io::Error::other)
    }

    /// Examines a handshake that has just failed with `error`, before any other connection is read.
    pub fn find_mismatch(&self, connection: &Connection, error: &io::Error) -> Option<Mismatch> {
        let name = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                return matches!(connection, Connection::Client(_)).then_some(Mismatch::Refused);
            }
            Some(rustls::Error::NoApplicationProtocol) => {
                *self.server_key.offered_name.lock().expect("no holder panics")
            }
            _ => connection.alpn_protocol().and_then(ProtocolName::parse),
        };
        name.filter(|&name| !self.names.contains(name)).map(Mismatch::Name)
    }
}

/// Accepts every Ed25519 key whose holder has signed the handshake.
#[derive(Debug)]
struct KeyVerifier;

type Verdict<T> = Result<T, rustls::Error>;

fn decode_key(key: &[u8]) -> Verdict<PeerId> {
    let bytes = key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    Ok(PeerId(ByteArray(bytes.ok_or(CertificateError::BadEncoding)?)))
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer,
            _signed: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            let key = UnparsedPublicKey::new(&ED25519, decode_key(key)?.0.0);
            if signed.scheme != SignatureScheme::ED25519 || key.verify(message, signed.signature()).is_err() {
                return Err(CertificateError::BadSignature.into());
            }
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        decode_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        decode_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustls::server::AlwaysResolvesServerRawPublicKeys;
    use tiercert_types::Hash;

    use super::*;
    use crate::{
        alpn::PROTOCOL_VERSION,
        session::{Frame, Session},
    };

    fn create_context(index: u8) -> TlsContext {
        let names = SupportedNames::new(Hash::default(), vec![PROTOCOL_VERSION]).unwrap();
        TlsContext::new(names, &[index; 32]).unwrap()
    }

    /// Returns validator 2's signing key with validator 1's public key.
    fn create_mismatched_key() -> Arc<CertifiedKey> {
        let [owner, signer] = [1, 2].map(|index| {
            create_context(index)
                .client
                .client_auth_cert_resolver
                .resolve(&[], &[SignatureScheme::ED25519])
                .unwrap()
        });
        Arc::new(CertifiedKey::new(owner.cert.clone(), signer.key.clone()))
    }

    /// `ends` are the client, which sends the even flights, and the server.
    fn send_flight(ends: &mut [Connection; 2], flight: usize) -> io::Result<()> {
        let mut bytes = Vec::new();
        ends[flight % 2].write_tls(&mut bytes)?;
        let receiver = &mut ends[1 - flight % 2];
        receiver.read_tls(&mut &bytes[..])?;
        receiver.process_new_packets().map(drop).map_err(io::Error::other)
    }

    /// Returns the key that the server identifies.
    fn run_handshake(client: &TlsContext, server: &TlsContext) -> Result<PeerId, String> {
        let mut ends = [client.create_client().unwrap(), server.create_server().unwrap()];
        (0..3).try_for_each(|flight| send_flight(&mut ends, flight)).map_err(|error| error.to_string())?;
        assert!(ends.iter().all(|end| !end.is_handshaking()));
        assert!(!ends[1].wants_write(), "the server sends no ticket");
        server.identify_peer(&ends[1]).map_err(|error| error.to_string())
    }

    #[test]
    fn a_public_key_without_its_secret_is_rejected_on_both_sides() {
        let (honest, mut other) = (create_context(0), create_context(2));
        assert_eq!(run_handshake(&other, &honest), Ok(other.own_id));
        Arc::make_mut(&mut other.client).client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(create_mismatched_key()));
        Arc::make_mut(&mut other.server).cert_resolver =
            Arc::new(AlwaysResolvesServerRawPublicKeys::new(create_mismatched_key()));
        assert!(run_handshake(&other, &honest).unwrap_err().contains("BadSignature"));
        assert!(run_handshake(&honest, &other).unwrap_err().contains("BadSignature"));
    }

    #[test]
    fn the_previous_version_is_refused_and_identified_in_both_directions() {
        let (current, mut previous) = (create_context(0), create_context(1));
        let names = vec![format!("tiercert/1/{}", Hash::default()).into_bytes()];
        Arc::make_mut(&mut previous.client).alpn_protocols = names.clone();
        Arc::make_mut(&mut previous.server).alpn_protocols = names;
        let expected = Some(Mismatch::Name(ProtocolName { version: 1, chain_id: Hash::default() }));

        let mut ends = [previous.create_client().unwrap(), current.create_server().unwrap()];
        let error = send_flight(&mut ends, 0).unwrap_err();
        assert_eq!(current.find_mismatch(&ends[1], &error), expected);

        let mut ends = [current.create_client().unwrap(), previous.create_server().unwrap()];
        (0..2).for_each(|flight| send_flight(&mut ends, flight).unwrap());
        let error = current.identify_peer(&ends[0]).unwrap_err();
        assert_eq!(current.find_mismatch(&ends[0], &error), expected);
    }

    #[test]
    fn a_client_without_alpn_is_rejected() {
        let mut client = create_context(1);
        Arc::make_mut(&mut client.client).alpn_protocols.clear();
        assert!(run_handshake(&client, &create_context(0)).unwrap_err().contains("ALPN"));
    }

    #[test]
    fn frames_after_a_control_frame_of_an_unknown_kind_are_returned() {
        let mut ends =
            [create_context(0).create_client().unwrap(), create_context(1).create_server().unwrap()];
        (0..3).for_each(|flight| send_flight(&mut ends, flight).unwrap());
        let ([mut sender, mut session], mut records) = (ends.map(Session::new), Vec::new());
        sender.tls.writer().write_all(b"\xff\xc8\x00\x05later\x00\x00\x00\x07message").unwrap();
        sender.write_socket(&mut records).unwrap();
        session.read_socket(&mut &records[..], &mut [0; 100]).unwrap();
        assert!(matches!(session.take_frame(100), Ok(Some(Frame::Unknown))));
        assert!(
            matches!(session.take_frame(100), Ok(Some(Frame::Payload(payload))) if payload.bytes == "message")
        );
        assert_eq!(session.get_buffered_bytes(), 0);
    }
}
