//! Opening a stand-alone wallet's connection, with TLS if its server's URL asks for that.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rustls::SignatureScheme::{ECDSA_NISTP256_SHA256, ECDSA_NISTP384_SHA384, RSA_PSS_SHA256};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, Error};
use tallyline_link::verify_tls13_only;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub struct Dialer(TlsConnector);

/// A phone checks a certificate on its own processor. That costs the gateway nothing, so the fleet leaves it out.
#[derive(Debug)]
struct Unchecked;

impl Dialer {
    /// It resumes no session, and offers a post-quantum key share as browsers do, so each handshake is the dearest usual one.
    pub fn new() -> Self {
        let mut provider = aws_lc_rs::default_provider();
        provider.kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Unchecked))
            .with_no_client_auth();
        config.resumption = Resumption::disabled();
        Self(Arc::new(config).into())
    }

    pub async fn dial(&self, addresses: &[SocketAddr], has_tls: bool) -> io::Result<Stream> {
        let socket = TcpStream::connect(addresses).await?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        if !has_tls {
            return Ok(Either::Left(socket));
        }
        Ok(Either::Right(Box::new(self.0.connect(socket.peer_addr()?.ip().into(), socket).await?)))
    }
}

impl ServerCertVerifier for Unchecked {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    verify_tls13_only!([ECDSA_NISTP256_SHA256, ECDSA_NISTP384_SHA384, RSA_PSS_SHA256], |_, _, _| Ok(
        HandshakeSignatureValid::assertion()
    ));
}
