//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250), pinned to the genesis.
//!
//! The ALPN protocol name holds the protocol version and the chain id, so that both are part of the signed
//! transcript. There is no resumption: every connection proves possession of both keys.

use std::{collections::HashMap, io, net::Ipv4Addr, sync::Arc};

use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName,
    ServerConfig, ServerConnection, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring as provider},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tiercert_types::{Genesis, ValidatorIndex};
use zeroize::Zeroizing;

use crate::Error;

const PROTOCOL_VERSION: u32 = 1;
/// The DER that precedes the 32 bytes of an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes an Ed25519 seed in a PKCS #8 document (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct TlsContext {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    roster: Arc<Roster>,
}

impl TlsContext {
    pub fn new(genesis: &Genesis, index: ValidatorIndex, seed: &[u8; 32]) -> Result<Self, Error> {
        let document = Zeroizing::new([SEED_PREFIX, seed].concat());
        let signing_key = provider::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&document[..]))?;
        let public_key = signing_key.public_key().expect("an Ed25519 key has a public key").to_vec();

        let mut roster = Roster::new(genesis)?;
        if roster.indices.remove(&public_key[PUBLIC_KEY_PREFIX.len()..]) != Some(index) {
            return Err(Error::InvalidConfig(format!(
                "transport_seed does not match the transport_key of validator {index} in the genesis"
            )));
        }
        let roster = Arc::new(roster);
        let key = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
        let protocols = vec![format!("tiercert/{PROTOCOL_VERSION}/{}", genesis.chain_id).into_bytes()];
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, and peers exchange no secrets")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(roster.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(roster.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocols;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server), roster })
    }

    pub fn create_client(&self) -> io::Result<Connection> {
        // The key identifies the server. An IP address as its name suppresses the SNI extension.
        let name = ServerName::IpAddress(Ipv4Addr::UNSPECIFIED.into());
        Ok(ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?.into())
    }

    pub fn create_server(&self) -> io::Result<Connection> {
        Ok(ServerConnection::new(self.server.clone()).map_err(io::Error::other)?.into())
    }

    /// Returns the validator at the other end of a completed handshake.
    pub fn identify_peer(&self, connection: &Connection) -> io::Result<ValidatorIndex> {
        // rustls rejects a different protocol name, but accepts a peer that offers none.
        if connection.alpn_protocol().is_none() {
            return Err(io::Error::other("the peer negotiated no ALPN protocol"));
        }
        let key = connection.peer_certificates().and_then(<[_]>::first);
        let key = key.ok_or_else(|| io::Error::other("the peer presented no key"))?;
        self.roster.find_index(key).map_err(io::Error::other)
    }
}

/// The transport keys of the other validators.
#[derive(Debug)]
struct Roster {
    indices: HashMap<[u8; 32], ValidatorIndex>,
}

type Verdict<T> = Result<T, rustls::Error>;

impl Roster {
    fn new(genesis: &Genesis) -> Result<Self, Error> {
        let mut indices = HashMap::with_capacity(genesis.validators.len());
        for (index, validator) in (0..).zip(&genesis.validators) {
            let key = validator.transport_key.ok_or_else(|| {
                Error::InvalidConfig(format!("validator {index} has no transport_key in the genesis"))
            })?;
            if let Some(other) = indices.insert(key.0, index) {
                return Err(Error::InvalidConfig(format!(
                    "validators {other} and {index} have the same transport_key in the genesis"
                )));
            }
        }
        Ok(Self { indices })
    }

    fn find_index(&self, key: &CertificateDer) -> Verdict<ValidatorIndex> {
        Ok(*self.indices.get(decode_key(key)?).ok_or(CertificateError::UnknownIssuer)?)
    }
}

fn decode_key<'a>(key: &'a CertificateDer) -> Verdict<&'a [u8]> {
    Ok(key.strip_prefix(PUBLIC_KEY_PREFIX).ok_or(CertificateError::BadEncoding)?)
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
            let key = UnparsedPublicKey::new(&ED25519, decode_key(key)?);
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

impl ServerCertVerifier for Roster {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        self.find_index(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for Roster {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        self.find_index(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
