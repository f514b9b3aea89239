//! TLS 1.3 with Ed25519 raw public keys (RFC 7250).
//!
//! A peer's key is believed only because rustls has checked that key's signature over the handshake. A client
//! also requires the key to be the pinned one, before it sends a byte of its own. Sessions are never resumed, so
//! every link proves its keys afresh.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tallyline_protocol::{PublicKey, SecretKey};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

/// The DER that precedes the 32 bytes of an Ed25519 public key, and of a seed (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// What the handshake fails with when the server's key is not the pinned one.
pub(crate) const WRONG_KEY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    // A client offers a share of the first classical group too. That of X25519 is part of the hybrid one, and so costs nothing.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
    let provider = CryptoProvider { cipher_suites, kx_groups, ..aws_lc_rs::default_provider() };
    // A process's first random byte costs some 75 ms of CPU, which must not count against a handshake's deadline.
    provider.secure_random.fill(&mut [0]).expect("the system has randomness");
    Arc::new(provider)
});

pub(crate) fn client(
    expect: Option<&PublicKey>,
    identity: Option<&SecretKey>,
    version: u32,
) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServer(expect.copied())))
        .with_client_cert_resolver(Arc::new(ClientIdentity(identity.map(certified))));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config.alpn_protocols = crate::version::names(version);
    Arc::new(config)
}

pub(crate) fn server(identity: &SecretKey) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyClient))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(identity))));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = crate::version::names(crate::VERSION);
    Arc::new(config)
}

/// The key in what a peer presented, if it is an Ed25519 key.
pub(crate) fn public_key(presented: &CertificateDer<'_>) -> Option<PublicKey> {
    presented.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(PublicKey)
}

pub(crate) fn certified(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &key.seed()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&secret).expect("every seed is an Ed25519 key");
    Arc::new(CertifiedKey::new(vec![[PUBLIC_PREFIX, &key.public().0].concat().into()], signer))
}

/// Writes the methods for signatures of a rustls verifier that knows only TLS 1.3, from its `schemes` and its `check` of a
/// transcript, a certificate and a signature.
#[macro_export]
macro_rules! verify_tls13_only {
    ($schemes:expr, $check:expr) => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &::rustls::pki_types::CertificateDer<'_>,
            _: &::rustls::DigitallySignedStruct,
        ) -> Result<::rustls::client::danger::HandshakeSignatureValid, ::rustls::Error> {
            Err(::rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            transcript: &[u8],
            presented: &::rustls::pki_types::CertificateDer<'_>,
            signature: &::rustls::DigitallySignedStruct,
        ) -> Result<::rustls::client::danger::HandshakeSignatureValid, ::rustls::Error> {
            $check(transcript, presented, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<::rustls::SignatureScheme> {
            $schemes.to_vec()
        }
    };
}

fn check_signature(
    transcript: &[u8],
    presented: &CertificateDer<'_>,
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = SubjectPublicKeyInfoDer::from(presented.as_ref());
    verify_tls13_signature_with_raw_key(
        transcript,
        &key,
        signature,
        &PROVIDER.signature_verification_algorithms,
    )
}

/// The handshake checks that both verifiers share, which rustls asks for through two unrelated traits.
macro_rules! require_ed25519_raw_keys {
    () => {
        verify_tls13_only!([SignatureScheme::ED25519], check_signature);

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServer(Option<PublicKey>);

impl ServerCertVerifier for PinnedServer {
    require_ed25519_raw_keys!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if public_key(presented).is_some_and(|key| self.0.is_none_or(|pinned| pinned == key)) {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(WRONG_KEY)
        }
    }
}

/// Lets in any key, or none. What a key may do is for the server to decide, from [`crate::Link::peer`].
#[derive(Debug)]
struct AnyClient;

impl ClientCertVerifier for AnyClient {
    require_ed25519_raw_keys!();

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        public_key(presented)
            .map(|_| ClientCertVerified::assertion())
            .ok_or(CertificateError::BadEncoding.into())
    }
}

/// An anonymous client still has to negotiate raw keys, and then presents none.
#[derive(Debug)]
struct ClientIdentity(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for ClientIdentity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}
