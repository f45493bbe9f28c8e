//! The TLS client of a validator, through which the fuzzer sends frames that `Network` itself never would.

use std::{net::Ipv4Addr, sync::Arc};

use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider,
        ring::{self, sign::any_eddsa_type},
    },
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    sign::CertifiedKey,
};
use tiercert_crypto::TransportSecret;
use tiercert_types::Hash;

/// The DER that precedes an Ed25519 seed in a PKCS #8 document (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct TlsClient(Arc<ClientConfig>);

impl TlsClient {
    pub fn new(secret: &TransportSecret, chain_id: &Hash) -> Self {
        let key =
            any_eddsa_type(&PrivatePkcs8KeyDer::from([SEED_PREFIX, secret.as_bytes()].concat())).unwrap();
        let key = CertifiedKey::new(vec![key.public_key().unwrap().to_vec().into()], key);
        #[allow(deprecated, reason = "the transport has no post-quantum key exchange")]
        let provider = CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() };
        let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyServer))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::new(key))));
        // The server selects its own protocol version.
        config.alpn_protocols =
            (1..=8).map(|version| format!("tiercert/{version}/{chain_id}").into()).collect();
        Self(Arc::new(config))
    }

    pub fn create_connection(&self) -> ClientConnection {
        let mut connection = ClientConnection::new(self.0.clone(), Ipv4Addr::LOCALHOST.into()).unwrap();
        connection.set_buffer_limit(None);
        connection
    }
}

/// The server runs in this process, so its key needs no verification.
#[derive(Debug)]
struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
