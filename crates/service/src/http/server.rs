//! Accepting HTTP connections, and ending them at a stop.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::HeaderMap;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tallyline_link::{Slot, Slots, tcp};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::guard::{BodyLimit, Guard, MAX_BODY_BYTES};
use super::{HttpConfig, TlsFiles};
use crate::{ConfigError, Shutdown, read_private};

/// How long a client may take over a handshake or a request's headers, sit idle, or be unreachable.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long requests in progress get at a stop. Live streams never end by themselves, so this is short.
const GRACE: Duration = Duration::from_secs(1);
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// A bound port. A node binds before it starts, so that it fails early.
pub struct Server {
    config: HttpConfig,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    max_body_bytes: BodyLimit,
    slots: fn(usize) -> Slots,
}

impl Server {
    /// Binds the port and reads the TLS files.
    pub async fn bind(mut config: HttpConfig) -> io::Result<Self> {
        if config.max_connections == 0 {
            return Err(io::Error::other(
                "`max_connections` is 0, so no client could connect; remove it for the default",
            ));
        }
        let tls = config.tls.as_ref().map(acceptor).transpose().map_err(io::Error::other)?;
        let listener = tcp::listen(config.listen)?;
        // Each connection inherits these.
        tcp::tune(&listener, PATIENCE)?;
        tcp::hold_little(&listener, MAX_BUFFER_BYTES)?;
        config.listen = listener.local_addr()?;
        Ok(Self { config, listener, tls, max_body_bytes: Box::new(|_| MAX_BODY_BYTES), slots: Slots::new })
    }

    /// For a node that has a route whose requests may be longer than the usual limit.
    pub fn allowing_bodies_of(self, bytes: usize) -> Self {
        self.allowing_some_bodies_of(bytes, |_| true)
    }

    /// The same, but only for requests whose headers show that they come from a client who is trusted with that much memory.
    pub fn allowing_some_bodies_of(
        self,
        bytes: usize,
        is_trusted: impl Fn(&HeaderMap) -> bool + Send + Sync + 'static,
    ) -> Self {
        let usual = self.max_body_bytes;
        let limit =
            move |headers: &HeaderMap| usual(headers).max(if is_trusted(headers) { bytes } else { 0 });
        Self { max_body_bytes: Box::new(limit), ..self }
    }

    /// For a node with no disk and few links, whose clients may have nearly all of its descriptors.
    pub fn keeping_no_files(self) -> Self {
        Self { slots: Slots::in_most_descriptors, ..self }
    }

    /// The address in use.
    pub fn local_addr(&self) -> SocketAddr {
        self.config.listen
    }

    /// Serves `routes` until `shutdown`. Handlers may extract `ConnectInfo<SocketAddr>`.
    pub async fn serve(self, routes: Router, shutdown: Shutdown) -> io::Result<()> {
        let guard = Arc::new(Guard::new(routes, &self.config, self.max_body_bytes)?);
        let slots = (self.slots)(self.config.max_connections);
        let mut connections = JoinSet::new();
        while let Some(accepted) = shutdown.until(self.listener.accept()).await {
            while connections.try_join_next().is_some() {}
            let Ok((socket, client)) = accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept"))
            else {
                sleep(tcp::ACCEPT_PAUSE).await;
                continue;
            };
            super::traffic::count_connection();
            let Some(slot) = slots.take(client.ip()).map(Arc::new) else { continue };
            let connection = Connection { client, slot, guard: guard.clone(), shutdown: shutdown.child() };
            let tls = self.tls.clone();
            connections.spawn(async move {
                tokio::select! {
                    () = connection.slot.lost() => {}
                    outcome = connection.run(socket, tls) => if let Err(error) = outcome {
                        tracing::debug!(%client, %error, "an HTTP connection failed");
                    },
                }
            });
        }
        drop(self.listener);
        let _cut_short = timeout(GRACE, connections.join_all()).await;
        Ok(())
    }
}

struct Connection {
    client: SocketAddr,
    slot: Arc<Slot>,
    guard: Arc<Guard>,
    shutdown: Shutdown,
}

impl Connection {
    async fn run(self, socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        match tls {
            Some(tls) => self.answer(timeout(PATIENCE, tls.accept(socket)).await??).await,
            None => self.answer(socket).await,
        }
        .map_err(io::Error::other)
    }

    async fn answer(self, stream: impl AsyncRead + AsyncWrite + Unpin) -> hyper::Result<()> {
        let service = service_fn(|request: hyper::Request<Incoming>| {
            self.slot.touch();
            self.guard.answer(self.client, &self.slot, request.map(Body::new))
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(PATIENCE)
                .max_buf_size(MAX_BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), service)
        );
        if let Some(ended) = self.shutdown.until(connection.as_mut()).await {
            return ended;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

fn acceptor(files: &TlsFiles) -> Result<TlsAcceptor, ConfigError> {
    let chain =
        CertificateDer::pem_file_iter(&files.certificate).and_then(Iterator::collect).map_err(|error| {
            match error {
                pem::Error::Io(error) => ConfigError::new(&files.certificate, error),
                // The parser's own error would quote the offending line, and this file may hold the key too.
                _ => ConfigError::new(&files.certificate, "not a PEM certificate chain"),
            }
        })?;
    let key = PrivateKeyDer::from_pem_slice(read_private(&files.key)?.as_bytes())
        .map_err(|_| ConfigError::new(&files.key, "not a PEM private key"))?;
    // Most processors have instructions for SHA-256, and few for the SHA-384 that goes with AES-256. It is a tenth of a handshake.
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|it| it.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| ConfigError::new(&files.certificate, error))?;
    config.ignore_client_order = true;
    // The cache holds a few hundred sessions, so a busy server could resume none. Tickets would only cost each client a packet.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}
