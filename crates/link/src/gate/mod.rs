//! The gate of every port that speaks TLS: a handshake begins only when the work that has begun leaves time for it.
//!
//! A handshake is over half of what a payment costs a gateway. A server that began one for every caller could spend all its time on
//! callers whom it then cannot serve, and would meanwhile be as silent as one that hangs. So calls wait here, and one whose turn does not
//! come soon gets an alert that means "busy". Nothing here ends a handshake that has begun.
//!
//! In an overload most calls are refused. So that is done on a thread of its own, with bare sockets, and in a few system calls.

mod queue;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::AlertDescription;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::queue::FEW_CALLS;
pub use self::queue::{Call, CallQueue};
use crate::{slots, tcp, version};

/// A record with the fatal alert `internal_error`, which TLS has for a server that is short of resources. A bare hang-up would not
/// do, since that is also what a proxy does for a server that is dead.
const BUSY: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];
/// How many handshakes begin at once, for each of the runtime's threads.
const TURNS_A_THREAD: usize = 2;
/// The most calls that wait, and their share of this process's descriptors.
const MAX_WAITING: usize = 4096;
const DESCRIPTORS_PERCENT: u64 = 3;
/// How often waiting calls are looked at. A hello follows its connection within that time.
const TICK: Duration = Duration::from_millis(5);
const MAX_HELLO_BYTES: usize = 4 << 10;

type Caller = (TcpStream, SocketAddr);

/// A listening socket that yields calls as fast as the runtime that takes them gets through its work. Dropping it frees the port at once.
#[derive(Debug)]
pub struct Gate(Arc<Shared>);

/// Takes a [`Gate`]'s calls.
#[derive(Debug)]
pub struct Turns {
    shared: Arc<Shared>,
    taken: usize,
}

#[derive(Debug)]
struct Shared {
    /// The runtime watches it as a stream, since as a listener it would have every call watched too.
    listener: Mutex<Option<tokio::net::TcpStream>>,
    queue: Mutex<CallQueue<Caller>>,
    called: Notify,
    closed: CancellationToken,
}

/// What the gate's thread keeps.
struct Keeper {
    shared: Arc<Shared>,
    capacity: usize,
    opened: Instant,
    /// The calls of the last tick whose hellos had not come, each with its time.
    unheard: VecDeque<(Duration, Caller)>,
    hello: [u8; MAX_HELLO_BYTES],
}

impl Gate {
    /// Takes over a listening socket. It calls `count` for each connection, whatever becomes of that.
    pub fn open(listener: tokio::net::TcpListener, count: fn()) -> io::Result<Self> {
        Self::with_room_for(slots::descriptors(DESCRIPTORS_PERCENT).clamp(1, MAX_WAITING), listener, count)
    }

    pub(crate) fn with_room_for(
        capacity: usize,
        listener: tokio::net::TcpListener,
        count: fn(),
    ) -> io::Result<Self> {
        let (listener, (report, started)) = (listener.into_std()?, std::sync::mpsc::channel());
        let shared = Arc::new(Shared {
            listener: Mutex::default(),
            queue: Mutex::default(),
            called: Notify::new(),
            closed: CancellationToken::new(),
        });
        let gate = Self(shared.clone());
        let run = move || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let _there = runtime.enter();
            *shared.listener.lock() = Some(tokio::net::TcpStream::from_std(OwnedFd::from(listener).into())?);
            let _unless_the_opener_has_gone = report.send(());
            let (closed, opened) = (shared.closed.clone(), Instant::now());
            let keeper =
                Keeper { shared, capacity, opened, unheard: VecDeque::new(), hello: [0; MAX_HELLO_BYTES] };
            io::Result::Ok(runtime.block_on(closed.run_until_cancelled(keeper.run(count))))
        };
        let thread = std::thread::Builder::new().name("gate".into()).spawn(run)?;
        if started.recv().is_err() {
            thread.join().expect("the gate's thread does not panic")?;
        }
        Ok(gate)
    }

    /// The way to its calls, for one task. Once the gate has been dropped, none comes.
    pub fn turns(&self) -> Turns {
        Turns { shared: self.0.clone(), taken: 0 }
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.0.listener.lock().take();
        self.0.closed.cancel();
    }
}

impl Turns {
    /// The next call whose handshake may begin. Cancel-safe.
    pub async fn next(&mut self) -> io::Result<(tokio::net::TcpStream, SocketAddr)> {
        if self.taken >= TURNS_A_THREAD * Handle::current().metrics().num_workers() {
            // The runtime comes back here only when it has done its other work, or a good share of it. That sets the pace.
            yield_now().await;
            self.taken = 0;
        }
        loop {
            let turn = self.shared.queue.lock().poll_turn();
            if let Some((socket, address)) = turn {
                self.taken += 1;
                socket.set_nonblocking(true)?;
                return Ok((tokio::net::TcpStream::from_std(socket)?, address));
            }
            self.shared.called.notified().await;
        }
    }
}

impl Keeper {
    async fn run(mut self, count: fn()) {
        loop {
            let waiting = self.shared.queue.lock().len() + self.unheard.len();
            let may_accept = waiting < self.capacity || waiting > FEW_CALLS;
            tokio::select! {
                biased;
                accepted = poll_fn(|context| self.shared.poll_accept(context)), if may_accept => match accepted {
                    Ok(caller) => {
                        count();
                        self.take(caller, waiting);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept");
                        sleep(tcp::ACCEPT_PAUSE).await;
                    }
                },
                () = async { sleep(TICK).await }, if !may_accept || waiting > FEW_CALLS || !self.unheard.is_empty() => {}
            }
            self.sweep();
        }
    }

    /// While few are `waiting`, every call gets its turn, and its kind does not matter.
    fn take(&mut self, caller: Caller, waiting: usize) {
        match if waiting < FEW_CALLS / 2 { Some(Call::New) } else { self.kind_of(&caller.0) } {
            Some(call) => self.line_up(caller, call),
            None if self.unheard.len() >= self.capacity / 2 => self.line_up(caller, Call::New),
            None => self.unheard.push_back((self.opened.elapsed(), caller)),
        }
    }

    fn line_up(&self, caller: Caller, call: Call) {
        self.shared.queue.lock().handle_call(self.opened.elapsed(), caller.1.ip(), call, caller);
        self.shared.called.notify_one();
    }

    /// What the caller's hello says of it, if that has come whole.
    fn kind_of(&mut self, socket: &TcpStream) -> Option<Call> {
        let bytes = socket.set_nonblocking(true).and_then(|()| socket.peek(&mut self.hello)).ok()?;
        let ([_, _, _, high, low], rest) = self.hello[..bytes].split_first_chunk()?;
        let hello = rest.get(..u16::from_be_bytes([*high, *low]).into())?;
        let is_marked = hello
            .windows(version::RETURNING.len())
            .any(|it| it[0] == version::RETURNING[0] && it == version::RETURNING);
        Some(if is_marked { Call::Returning } else { Call::New })
    }

    fn sweep(&mut self) {
        let now = self.opened.elapsed();
        while let Some((_, caller)) = self.unheard.pop_front_if(|it| it.0 + TICK <= now) {
            let call = self.kind_of(&caller.0).unwrap_or(Call::New);
            self.line_up(caller, call);
        }
        let room = self.capacity.saturating_sub(self.unheard.len());
        for (socket, _) in std::iter::from_fn(|| self.shared.queue.lock().poll_refusal(now, room)) {
            refuse(socket, &mut self.hello);
        }
    }
}

impl Shared {
    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<Caller>> {
        let Some(listener) = &*self.listener.lock() else { return Poll::Pending };
        loop {
            ready!(listener.poll_read_ready(context))?;
            match listener.try_io(Interest::READABLE, || SockRef::from(listener).accept()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                accepted => {
                    let (socket, address) = accepted?;
                    return Poll::Ready(Ok((
                        socket.into(),
                        address.as_socket().expect("it listens for TCP"),
                    )));
                }
            }
        }
    }
}

/// The hello is read first, since closing a socket with bytes unread resets it, and the caller might never see the alert.
fn refuse(mut socket: TcpStream, hello: &mut [u8]) {
    if socket.set_nonblocking(true).is_ok() {
        let _best_effort = (socket.read(hello), socket.write(&BUSY));
    }
}

/// Tells a caller that has passed the gate, and for whom there is no place, that the server is busy.
pub fn turn_away(socket: tokio::net::TcpStream) {
    socket.into_std().into_iter().for_each(|socket| refuse(socket, &mut [0; MAX_HELLO_BYTES]));
}

/// Whether a handshake failed because the server's gate refused the call. `error` may be that of any client that uses rustls.
pub fn is_refusal_at_gate(error: &(dyn std::error::Error + 'static)) -> bool {
    match error.downcast_ref::<io::Error>().and_then(io::Error::get_ref) {
        Some(inner) => is_refusal_at_gate(inner),
        None => {
            error.downcast_ref() == Some(&rustls::Error::AlertReceived(AlertDescription::InternalError))
                || error.source().is_some_and(is_refusal_at_gate)
        }
    }
}
