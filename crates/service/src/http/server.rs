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
use tallyline_link::{Gate, Slot, Slots, Turns, tcp};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use super::HttpConfig;
use super::certificate::Certificate;
use super::guard::{BodyLimit, Guard, MAX_BODY_BYTES};
use super::traffic::count_connection;
use crate::Shutdown;

/// How long a client may take over a handshake, or be unreachable.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a connection may go without a whole request's headers. A balancer answers 502 if a node closes one just as it is used,
/// so the node must outwait it. Most wait 60 s, and some 10 minutes. While the server is full, an idle one gives way much sooner.
const IDLE: Duration = Duration::from_secs(75);
const PROXY_IDLE: Duration = Duration::from_secs(620);
/// How long requests in progress get at a stop. Live streams never end by themselves, so this is short.
const GRACE: Duration = Duration::from_secs(1);
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// A bound port. A node binds before it starts, so that it fails early.
pub struct Server {
    config: HttpConfig,
    listener: TcpListener,
    certificate: Option<Arc<Certificate>>,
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
        let certificate =
            config.tls.clone().map(Certificate::load).transpose().map_err(io::Error::other)?.map(Arc::new);
        let listener = tcp::listen(config.listen)?;
        // Each connection inherits these.
        tcp::tune(&listener, PATIENCE)?;
        tcp::hold_little(&listener, MAX_BUFFER_BYTES)?;
        config.listen = listener.local_addr()?;
        Ok(Self {
            config,
            listener,
            certificate,
            max_body_bytes: Box::new(|_| MAX_BODY_BYTES),
            slots: Slots::new,
        })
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
        // The caller may be the main thread, which is no worker. There each connection would wake two more threads.
        AbortOnDropHandle::new(tokio::spawn(self.accept(routes, shutdown))).await?
    }

    async fn accept(self, routes: Router, shutdown: Shutdown) -> io::Result<()> {
        let guard =
            Arc::new(Guard::new(routes, &self.config, self.max_body_bytes, self.certificate.clone())?);
        let _renewals = (self.certificate.clone())
            .map(|it| AbortOnDropHandle::new(tokio::spawn(async move { it.follow_renewals().await })));
        let slots = (self.slots)(self.config.max_connections);
        let mut port = match self.certificate {
            Some(_) => Gate::open(self.listener, count_connection)
                .map(|gate| Port::Gated { turns: gate.turns(), _gate: gate })?,
            None => Port::Plain(self.listener),
        };
        let mut connections = JoinSet::new();
        while let Some(accepted) = shutdown.until(port.accept()).await {
            while connections.try_join_next().is_some() {}
            let Ok((socket, client)) = accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept"))
            else {
                sleep(tcp::ACCEPT_PAUSE).await;
                continue;
            };
            let (slot, idle) = if self.config.proxies.contains(client.ip()) {
                (slots.take_for_proxy(client.ip()), PROXY_IDLE)
            } else {
                (guard.members.take(client.ip()).or_else(|| slots.take(client.ip())), IDLE)
            };
            let Some(slot) = slot.map(Arc::new) else {
                if self.certificate.is_some() {
                    tallyline_link::turn_away(socket);
                }
                continue;
            };
            let connection =
                Connection { client, slot, idle, guard: guard.clone(), shutdown: shutdown.child() };
            let tls = self.certificate.as_deref().map(Certificate::acceptor);
            connections.spawn(async move {
                tokio::select! {
                    () = connection.slot.lost() => {}
                    outcome = connection.run(socket, tls) => if let Err(error) = outcome {
                        tracing::debug!(%client, %error, "an HTTP connection failed");
                    },
                }
            });
        }
        drop(port);
        let _cut_short = timeout(GRACE, connections.join_all()).await;
        Ok(())
    }
}

/// Without TLS a call costs no more than its refusal would, and needs no gate.
enum Port {
    Plain(TcpListener),
    Gated { turns: Turns, _gate: Gate },
}

impl Port {
    async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        match self {
            Self::Plain(listener) => listener.accept().await.inspect(|_| count_connection()),
            Self::Gated { turns, .. } => turns.next().await,
        }
    }
}

struct Connection {
    client: SocketAddr,
    slot: Arc<Slot>,
    idle: Duration,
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
                .header_read_timeout(self.idle)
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
