//! The server's side: accepts sockets, runs their handshakes, and gives a slot to whoever finishes one.
//!
//! Handshakes have threads of their own, so a flood of them takes those threads and nothing from the links that are
//! open. They begin when the [`Gate`] lets them. A client that connects and says nothing costs only a place among the pending
//! handshakes. When those are full a newcomer is refused, unless another network has far more, or its own address has such a client. A slot is given only once the client's key is known, and each listed key
//! has slots of its own, so no number of strangers can keep it out.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::ServerConfig;
use tallyline_protocol::{HEARTBEAT, PublicKey, SecretKey};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::dial::PATIENCE;
use crate::link::buffered;
use crate::roll::Roll;
use crate::{Error, Gate, Link, Members, Result, Slot, Slots, Turns, VERSION, tcp, tls, turn_away, version};

const MAX_STRANGERS: usize = 4096;
/// A gateway's strangers are wallets, which keep their links while they wait for an outage to end.
const MAX_WALLETS: usize = 16_384;
/// What a stranger may send in a round trip where the heavy senders are listed: 3,500 payments a second at 80 ms.
const STRANGER_WINDOW_BYTES: usize = 64 << 10;
/// The same where nobody is listed, and so the heavy senders are strangers too.
const OPEN_WINDOW_BYTES: usize = 512 << 10;
/// Three heartbeats, so no link that follows a log is idle. A wallet that finds every slot idle waits this
/// long for a slot, and must still be paid within its second.
const STRANGER_IDLE: Duration = HEARTBEAT.saturating_mul(3);
const MAX_GREETING_BYTES: usize = 4 << 10;
/// Enough for 10,000 calls a second from phones that are 400 ms away.
const MAX_PENDING_HANDSHAKES: usize = 4096;
/// Beside those, for addresses from which listed keys have called.
const MEMBERS_HANDSHAKES: usize = 64;
/// Where every payer makes a new link, handshakes may take one core in so many.
const CORES_A_HANDSHAKE_THREAD: usize = 4;

/// Whom a listener lets in.
#[derive(Clone, Debug)]
pub struct AccessList {
    /// The keys that always get a link.
    pub listed: Vec<PublicKey>,
    /// How many links all others may have together.
    pub strangers: usize,
}

/// A listening socket that yields authenticated links. Their user ends each one when it is [`Link::evicted`].
#[derive(Debug)]
pub struct Listener {
    address: SocketAddr,
    _gate: Gate,
    roll: Arc<Mutex<Roll>>,
    room_for_strangers: usize,
    links: tokio::sync::Mutex<mpsc::Receiver<Link>>,
    _stops_the_thread: oneshot::Sender<()>,
}

static SOCKETS_ACCEPTED: AtomicU64 = AtomicU64::new(0);

struct Acceptor {
    tls: Arc<ServerConfig>,
    members: Members,
    max_frame: usize,
    roll: Arc<Mutex<Roll>>,
    strangers: Slots,
    window_bytes: usize,
    /// The runtime that will use the links, and so should be the one to watch their sockets.
    home: Handle,
    links: mpsc::Sender<Link>,
}

impl Listener {
    /// Listens on `address` as `identity`, for anyone. Its links refuse frames over `max_frame` bytes.
    pub async fn bind(address: SocketAddr, identity: &SecretKey, max_frame: usize) -> Result<Self> {
        Self::bind_for(
            AccessList { listed: Vec::new(), strangers: MAX_STRANGERS },
            address,
            identity,
            max_frame,
        )
        .await
    }

    /// [`Self::bind`] for a server of wallets, which has more threads for handshakes. The `listed` keys always get a link.
    pub async fn bind_reserving(
        listed: Vec<PublicKey>,
        address: SocketAddr,
        identity: &SecretKey,
        max_frame: usize,
    ) -> Result<Self> {
        let anyone = AccessList { listed, strangers: MAX_WALLETS };
        let threads = std::thread::available_parallelism()?.get() / CORES_A_HANDSHAKE_THREAD;
        Self::open(anyone, OPEN_WINDOW_BYTES, threads, address, identity, max_frame).await
    }

    /// [`Self::bind`], for those that `access_list` lets in.
    pub async fn bind_for(
        access_list: AccessList,
        address: SocketAddr,
        identity: &SecretKey,
        max_frame: usize,
    ) -> Result<Self> {
        let window_bytes =
            if access_list.listed.is_empty() { OPEN_WINDOW_BYTES } else { STRANGER_WINDOW_BYTES };
        Self::open(access_list, window_bytes, 1, address, identity, max_frame).await
    }

    async fn open(
        access_list: AccessList,
        window_bytes: usize,
        threads: usize,
        address: SocketAddr,
        identity: &SecretKey,
        max_frame: usize,
    ) -> Result<Self> {
        let (links, accepted) = mpsc::channel(MAX_PENDING_HANDSHAKES);
        let roll = Arc::<Mutex<Roll>>::default();
        roll.lock().relist(access_list.listed);
        let (stop, stopped) = oneshot::channel();
        let thread = start_threads(threads, stopped).await?;
        let acceptor = Arc::new(Acceptor {
            tls: tls::server(identity),
            members: Members::new(MEMBERS_HANDSHAKES),
            max_frame,
            roll: roll.clone(),
            strangers: Slots::within_descriptors(access_list.strangers, 25, STRANGER_IDLE),
            window_bytes,
            home: Handle::current(),
            links,
        });
        let socket = tcp::listen(address)?;
        let address = socket.local_addr()?;
        let gate = Gate::open(socket, || _ = SOCKETS_ACCEPTED.fetch_add(1, Relaxed))?;
        let room_for_strangers = acceptor.strangers.room().0;
        thread.spawn(accept_sockets(gate.turns(), acceptor));
        Ok(Self {
            address,
            _gate: gate,
            roll,
            room_for_strangers,
            links: accepted.into(),
            _stops_the_thread: stop,
        })
    }

    /// How many connections all of this process's listeners have accepted, whatever became of their handshakes.
    pub fn sockets_accepted() -> u64 {
        SOCKETS_ACCEPTED.load(Relaxed)
    }

    /// The address in use, with the port that the system chose if it was asked to.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// How many links those that are not listed may have together.
    pub fn room_for_strangers(&self) -> usize {
        self.room_for_strangers
    }

    /// Replaces the listed keys. One that joins or leaves the list loses its links, and is served as what it now is when it dials again.
    pub fn relist(&self, listed: Vec<PublicKey>) {
        self.roll.lock().relist(listed);
    }

    /// Has the links of some keys [`Link::evicted`].
    pub fn hang_up_on(&self, is_unwanted: impl Fn(&PublicKey) -> bool) {
        self.roll.lock().hang_up_on(is_unwanted);
    }

    /// The next client to finish its handshake. Cancel-safe.
    pub async fn accept(&self) -> Link {
        self.links.lock().await.recv().await.expect("the accepting task lives as long as the listener")
    }
}

async fn start_threads(count: usize, stopped: oneshot::Receiver<()>) -> io::Result<Handle> {
    let (report, started) = oneshot::channel();
    let mut runtime = if count > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let run =
        move || match runtime.worker_threads(count.max(1)).thread_name("handshakes").enable_all().build() {
            Ok(runtime) => drop((report.send(Ok(runtime.handle().clone())), runtime.block_on(stopped))),
            Err(error) => drop(report.send(Err(error))),
        };
    std::thread::Builder::new().name("handshakes".into()).spawn(run)?;
    started.await.map_err(io::Error::other)?
}

async fn accept_sockets(mut turns: Turns, acceptor: Arc<Acceptor>) {
    let pending = Slots::for_handshakes(MAX_PENDING_HANDSHAKES);
    loop {
        let (socket, address) = match turns.next().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                sleep(tcp::ACCEPT_PAUSE).await;
                continue;
            }
        };
        let Some(place) = pending.take(address.ip()).or_else(|| acceptor.members.take(address.ip())) else {
            turn_away(socket);
            continue;
        };
        let acceptor = acceptor.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = place.lost() => {}
                outcome = acceptor.admit(socket, address, &place) => if let Err(error) = outcome {
                    tracing::debug!(%address, %error, "did not let a client in");
                },
            }
        });
    }
}

impl Acceptor {
    async fn admit(&self, socket: TcpStream, address: SocketAddr, place: &Slot) -> Result<()> {
        let handshake = async {
            place.set_mute(true);
            let started = LazyConfigAcceptor::new(Default::default(), socket).await?;
            place.set_mute(false);
            // In a crowd, clients give up while they wait for their turn. Their handshakes would keep the queue long.
            if tcp::has_hung_up(&started.io) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            tcp::tune(&started.io, PATIENCE)?;
            // Only now, so that a client that says nothing costs no buffer.
            let started = StartHandshake::from_parts(started.accepted, buffered(started.io));
            let offered = started.client_hello().alpn().and_then(|mut names| names.find_map(version::parse));
            io::Result::Ok((
                offered.unwrap_or(version::WITHOUT_ALPN),
                started.into_stream(self.tls.clone()).await?,
            ))
        };
        let (client, mut stream) = timeout(PATIENCE, handshake).await.map_err(|_| Error::TimedOut)??;
        if client != VERSION {
            let refusal = Error::Version { client, server: VERSION };
            version::warn(address, &refusal);
            let (mut receiver, sender) = Link::new(stream.into(), address, MAX_GREETING_BYTES).split();
            sender.hang_up(&refusal).await;
            // Closing a socket with the client's greeting unread would reset it, and the client might never see the farewell.
            let _best_effort = timeout(PATIENCE, receiver.frame()).await;
            return Err(refusal);
        }
        let (socket, session) = stream.get_ref();
        let key = session.peer_certificates().and_then(<[_]>::first).and_then(tls::public_key);
        let Some(slot) = self.take_slot(key, socket.get_ref(), address)? else {
            Link::new(stream.into(), address, self.max_frame).split().1.hang_up(&Error::NoSlot).await;
            return Err(Error::NoSlot);
        };
        self.send_home(stream.get_mut().0.get_mut())?;
        let link = Link::new(stream.into(), address, self.max_frame);
        self.links.send(link.with_slot(slot)).await.map_err(|_| Error::Closed)
    }

    fn take_slot(
        &self,
        key: Option<PublicKey>,
        socket: &TcpStream,
        address: SocketAddr,
    ) -> Result<Option<Slot>> {
        let mut roll = self.roll.lock();
        let slot = match key.and_then(|key| roll.slots_of(&key)) {
            // A listed key has its own slots wherever it calls from, so any fixed address will do.
            Some(slots) => {
                self.members.note(address.ip());
                slots.take(Ipv4Addr::LOCALHOST.into())
            }
            None => {
                tcp::hold_little(socket, self.window_bytes)?;
                self.strangers.take(address.ip())
            }
        };
        Ok(slot.inspect(|slot| key.into_iter().for_each(|key| roll.handle_link(key, slot))))
    }

    /// Only after the handshake, since the home runtime may be blocked on a disk for longer than one may take.
    fn send_home(&self, socket: &mut TcpStream) -> io::Result<()> {
        let _home = self.home.enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}
