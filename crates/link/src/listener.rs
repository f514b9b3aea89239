//! The server's side: accepts sockets and runs their handshakes side by side.
//!
//! A client that connects and says nothing costs only a place among the pending handshakes, and when those
//! are full the oldest gives way. So a crowd of silent clients cannot keep out one that is prompt.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use tallyline_protocol::SecretKey;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::link::{HANDSHAKE_TIMEOUT, prepare};
use crate::{Link, Result, Seat, Seats, tcp, tls};

const MAX_LINKS: usize = 4096;
const MAX_PENDING_HANDSHAKES: usize = 512;

/// Shared with the accepting task, so that dropping the listener frees the port at once.
type Socket = Arc<Mutex<Option<TcpListener>>>;

/// A listening socket that yields authenticated links.
#[derive(Debug)]
pub struct Listener {
    address: SocketAddr,
    socket: Socket,
    links: tokio::sync::Mutex<mpsc::Receiver<Link>>,
    _accepting: AbortOnDropHandle<()>,
}

impl Listener {
    /// Listens on `address` as `identity`. Its links refuse frames over `max_frame` bytes.
    pub async fn bind(address: SocketAddr, identity: &SecretKey, max_frame: usize) -> Result<Self> {
        let socket = tcp::listen(address)?;
        let address = socket.local_addr()?;
        let socket = Arc::new(Mutex::new(Some(socket)));
        let (links, accepted) = mpsc::channel(MAX_PENDING_HANDSHAKES);
        let handshake = Handshake { acceptor: tls::server(identity).into(), max_frame, links };
        let accepting = AbortOnDropHandle::new(tokio::spawn(accept_sockets(socket.clone(), handshake)));
        Ok(Self { address, socket, links: accepted.into(), _accepting: accepting })
    }

    /// The address in use, with the port that the system chose if it was asked to.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// The next client to finish its handshake. Cancel-safe.
    pub async fn accept(&self) -> Link {
        self.links.lock().await.recv().await.expect("the accepting task lives as long as the listener")
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.socket.lock().take();
    }
}

async fn accept_sockets(listener: Socket, handshake: Handshake) {
    let seats = Seats::new(MAX_LINKS);
    let mut pending: VecDeque<AbortOnDropHandle<()>> = VecDeque::new();
    loop {
        let accepted = poll_fn(|cx| listener.lock().as_ref().map_or(Poll::Pending, |it| it.poll_accept(cx)));
        let (socket, address) = match accepted.await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                sleep(tcp::ACCEPT_PAUSE).await;
                continue;
            }
        };
        let Some(seat) = seats.take(address.ip()) else {
            tracing::debug!(%address, "refused a link: too many are open");
            continue;
        };
        pending.retain(|handshake| !handshake.is_finished());
        if pending.len() == MAX_PENDING_HANDSHAKES {
            pending.pop_front();
        }
        let handshake = handshake.clone();
        pending.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = handshake.run(socket, address, seat).await {
                tracing::debug!(%address, %error, "a handshake failed");
            }
        })));
    }
}

#[derive(Clone)]
struct Handshake {
    acceptor: TlsAcceptor,
    max_frame: usize,
    links: mpsc::Sender<Link>,
}

impl Handshake {
    async fn run(self, socket: TcpStream, address: SocketAddr, seat: Seat) -> io::Result<()> {
        let stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(prepare(socket)?)).await??;
        let link = Link::new(stream.into(), address, self.max_frame, Some(seat));
        self.links.send(link).await.map_err(|_| io::Error::other("the listener has closed"))
    }
}
