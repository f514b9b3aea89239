//! The gate of every port that speaks TLS: a handshake begins only when the work that has begun leaves time for it.
//!
//! A handshake is over half of what a payment costs a gateway. A server that began one for every caller could spend all its time on
//! callers whom it then cannot serve, and would meanwhile be as silent as one that hangs. So a call waits here after its hello, which costs
//! little to read. If its turn does not come soon, it gets an alert that means "busy". Nothing here ends a handshake that has begun.

mod queue;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::AlertDescription;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinSet, yield_now};
use tokio::time::Instant;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

pub use self::queue::{Call, CallQueue};
use crate::version;

/// A record with the fatal alert `internal_error`, which TLS has for a server that is short of resources. A bare hang-up would not
/// do, since that is also what a proxy does for a server that is dead.
pub(crate) const BUSY: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];
/// How many handshakes begin at once, for each of the runtime's threads.
const TURNS_A_THREAD: usize = 2;

/// Decides when each call's handshake begins, by how busy the runtime is on which it was made.
#[derive(Debug)]
pub struct Gate {
    shared: Arc<Shared>,
    _usher: JoinSet<()>,
}

#[derive(Debug)]
struct Shared {
    /// A caller is refused by dropping its sender.
    queue: Mutex<CallQueue<oneshot::Sender<()>>>,
    called: Notify,
    opened: Instant,
}

impl Gate {
    /// A gate for the handshakes that `runtime` runs.
    pub fn on(runtime: &Handle) -> Self {
        let shared =
            Arc::new(Shared { queue: Mutex::default(), called: Notify::new(), opened: Instant::now() });
        let mut usher = JoinSet::new();
        usher.spawn_on(shared.clone().usher(TURNS_A_THREAD * runtime.metrics().num_workers()), runtime);
        Self { shared, _usher: usher }
    }

    /// Reads a caller's hello, and waits for its turn. If it is refused, it has been told so.
    pub async fn pass<S>(&self, stream: S, address: IpAddr) -> io::Result<StartHandshake<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let mut started = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let is_marked =
            started.client_hello().alpn().is_some_and(|mut it| it.any(|it| it == version::RETURNING));
        let call = if is_marked { Call::Returning } else { Call::New };
        let (caller, turn) = oneshot::channel();
        self.shared.queue.lock().handle_call(self.shared.opened.elapsed(), address, call, caller);
        self.shared.called.notify_one();
        if turn.await.is_ok() {
            return Ok(started);
        }
        started.io.write_all(&BUSY).await?;
        Err(io::Error::other("the server has no time for a handshake"))
    }
}

impl Shared {
    async fn usher(self: Arc<Self>, turns_at_once: usize) {
        loop {
            while self.queue.lock().is_empty() {
                self.called.notified().await;
            }
            {
                let (mut queue, now) = (self.queue.lock(), self.opened.elapsed());
                for caller in std::iter::from_fn(|| queue.poll_turn()).take(turns_at_once) {
                    let _unless_it_has_gone = caller.send(());
                }
                while queue.poll_refusal(now).is_some() {}
            }
            // The runtime comes back here only when it has done its other work, or a good share of it. That sets the pace.
            yield_now().await;
        }
    }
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
