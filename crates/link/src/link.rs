//! One established connection, and how a client makes it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use tallyline_protocol::{PublicKey, SecretKey};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, TlsStream};

use crate::dial::{self, Activity, PATIENCE, reach};
use crate::tls::Stream;
use crate::{
    Awaited, Call, Error, Receiver, Result, Sender, Slot, VERSION, is_refusal_at_gate, sender, tcp, tls,
    version,
};

/// rustls reads 4 kB at a time, so without a buffer beneath it a bundle would cost several system calls.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// An authenticated connection. [`Link::split`] it to use it.
#[derive(Debug)]
pub struct Link {
    peer: Option<PublicKey>,
    peer_address: SocketAddr,
    stream: Stream,
    max_frame: usize,
    slot: Option<Arc<Slot>>,
    activity: Arc<Activity>,
}

/// Connects to `address` (`host:port`), which must prove that it holds `expect`.
///
/// With an `identity` the server learns who is calling. Frames over `max_frame` bytes will be refused on receipt.
pub async fn connect(
    address: &str,
    expect: &PublicKey,
    identity: Option<&SecretKey>,
    max_frame: usize,
) -> Result<Link> {
    connect_as(VERSION, address, Some(expect), identity, max_frame).await
}

/// [`connect`] anonymously as this kind of `call`, and calls `reached` once the peer's machine has taken the call, before the handshake.
pub async fn connect_telling(
    address: &str,
    expect: &PublicKey,
    max_frame: usize,
    call: Call,
    reached: impl FnOnce(),
) -> Result<Link> {
    open((VERSION, call), address, (Some(expect), None), max_frame, reached).await
}

/// Connects anonymously to whoever answers at `address`. It is only for a public question whose answer proves itself.
pub async fn connect_to_anyone(address: &str, max_frame: usize) -> Result<Link> {
    connect_as(VERSION, address, None, None, max_frame).await
}

pub(crate) async fn connect_as(
    own_version: u32,
    address: &str,
    expect: Option<&PublicKey>,
    identity: Option<&SecretKey>,
    max_frame: usize,
) -> Result<Link> {
    open((own_version, Call::New), address, (expect, identity), max_frame, || {}).await
}

async fn open(
    (own_version, call): (u32, Call),
    address: &str,
    (expect, identity): (Option<&PublicKey>, Option<&SecretKey>),
    max_frame: usize,
    reached: impl FnOnce(),
) -> Result<Link> {
    // Set up TLS before dialling. The first set-up in a process is slow, and the server's deadline runs from the connection.
    let mut config = tls::client(expect, identity, own_version);
    if call == Call::Returning {
        Arc::make_mut(&mut config).alpn_protocols.push(version::RETURNING.to_vec());
    }
    let connector = TlsConnector::from(config);
    let socket = reach(address).await.map_err(|error| match error.kind() {
        io::ErrorKind::TimedOut => Error::TimedOut,
        _ => Error::Io(error),
    })?;
    reached();
    let peer_address = socket.peer_addr()?;
    let name = ServerName::from(peer_address.ip());
    tcp::tune(&socket, PATIENCE)?;
    let handshake = connector.connect(name, buffered(socket));
    let stream = timeout(PATIENCE, handshake).await.map_err(|_| Error::TimedOut)?.map_err(explain)?;
    let server_version =
        stream.get_ref().1.alpn_protocol().map_or(Some(version::WITHOUT_ALPN), version::parse);
    let link = Link::new(stream.into(), peer_address, max_frame);
    let refusal = match server_version {
        Some(server) if server == own_version => return Ok(link),
        Some(server) => Error::Version { client: own_version, server },
        None => match timeout(PATIENCE, link.split().0.frame()).await.map_err(|_| Error::TimedOut)? {
            Err(farewell) => farewell,
            Ok(_) => Error::Malformed("a server of another version must send a farewell".to_owned()),
        },
    };
    version::warn(peer_address, &refusal);
    Err(refusal)
}

/// Whether anything takes a connection at `address`. The machine of a process that hangs still does.
pub async fn is_in_reach(address: &str) -> bool {
    reach(address).await.is_ok()
}

pub(crate) fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(READ_BUFFER_BYTES, socket)
}

fn explain(error: io::Error) -> Error {
    if is_refusal_at_gate(&error) {
        return Error::Busy;
    }
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>());
    if cause == Some(&tls::WRONG_KEY) { Error::WrongKey } else { Error::Io(error) }
}

impl Link {
    pub(crate) fn new(mut stream: Stream, peer_address: SocketAddr, max_frame: usize) -> Self {
        // Room to encrypt all that a sender gathers, so that it leaves in one system call.
        let limit = Some(4 * sender::GATHER_BYTES);
        match &mut stream {
            TlsStream::Client(client) => client.get_mut().1.set_buffer_limit(limit),
            TlsStream::Server(server) => server.get_mut().1.set_buffer_limit(limit),
        }
        let peer = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).and_then(tls::public_key);
        Self { peer, peer_address, stream, max_frame, slot: None, activity: Arc::default() }
    }

    pub(crate) fn with_slot(self, slot: Slot) -> Self {
        Self { slot: Some(slot.into()), ..self }
    }

    fn socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

    /// Waits until the listener has given this link's slot to another, and returns the reason to hang up with.
    pub fn evicted(&self) -> impl Future<Output = Error> + use<> {
        let lost = self.slot.as_deref().map(Slot::lost);
        async {
            match lost {
                Some(lost) => lost.await,
                None => std::future::pending().await,
            }
            Error::NoSlot
        }
    }

    /// Waits until a new link would do better than this one, which the caller has dialled and goes on reading.
    ///
    /// That is when the peer has not answered, its machine has been out of reach since, and it is now in reach again or has
    /// stayed out of reach for 5 s. A peer that is slow or paused keeps its link. It also has the link [fail if it is forgotten](Self::fail_if_forgotten).
    pub fn stranded(&self) -> impl Future<Output = Error> + use<> {
        self.fail_if_forgotten();
        let (activity, peer) = (self.activity.clone(), self.peer_address);
        async move {
            dial::stranded(&activity, peer).await;
            Error::TimedOut
        }
    }

    /// Makes the link fail once the peer's machine has taken none of what was sent for 5 s, as when a firewall has forgotten the
    /// connection. So does it if the peer's buffers stay full for that long. It is for a client that dials again, and loses nothing by that.
    pub fn fail_if_forgotten(&self) {
        let _fails_only_if_the_link_has = tcp::fail_unless_taken(self.socket(), PATIENCE);
    }

    /// Waits until something has been sent and nothing has come back for `patience`. It takes the place of [`Self::stranded`]
    /// where even a busy peer answers at once.
    pub fn unanswered_for(&self, patience: Duration) -> impl Future<Output = Error> + use<> {
        let activity = self.activity.clone();
        async move {
            dial::unanswered_for(&activity, patience).await;
            Error::TimedOut
        }
    }

    /// Has the kernel probe a quiet peer only after half a minute. It is for links that are many, and that their client watches itself.
    pub fn probing_seldom(self) -> Self {
        let _fails_only_if_the_link_has = tcp::tune(self.socket(), 12 * PATIENCE);
        self
    }

    /// A count of the answers that the client waits for, which its server keeps. The link is not idle while there are any.
    pub fn awaited(&self) -> Awaited {
        Awaited::new(self.slot.clone())
    }

    /// The key that the peer proved it holds, or `None` for an anonymous client.
    pub fn peer(&self) -> Option<PublicKey> {
        self.peer
    }

    /// Where the peer is.
    pub fn peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// The two directions, which may go to different tasks. The socket closes when both are dropped.
    pub fn split(self) -> (Receiver, Sender) {
        let (read, write) = tokio::io::split(self.stream);
        let mut receiver = Receiver::new(read, self.max_frame);
        receiver.activity = self.activity.clone();
        receiver.slot = self.slot.clone();
        let mut sender = Sender::new(write, self.activity);
        sender.slot = self.slot;
        (receiver, sender)
    }
}
