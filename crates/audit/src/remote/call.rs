//! A link that blocks, and that gives up on a peer which goes quiet.

use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_link::{Receiver, Sender};
use tallyline_protocol::{Body, BundleRoot, PublicKey, SecretKey, wire};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::error::Fault;
use crate::source::Wanted;

/// How long a peer may take over one message.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long it may take over the bodies of one request, however they trickle in. Those that have come by then are kept.
const BODIES_PATIENCE: Duration = Duration::from_secs(30);
/// A busy archive keeps a question for 5 s before it hangs up, so these take about as long.
const MOST_RETRIES: usize = 5;

/// Who makes the calls. A bare runtime is a stranger.
#[derive(Clone, Debug)]
pub struct Caller {
    /// It must have worker threads.
    pub runtime: Handle,
    /// The link key for which a closed network gives whole bodies.
    pub identity: Option<SecretKey>,
}

impl From<Handle> for Caller {
    fn from(runtime: Handle) -> Self {
        Self { runtime, identity: None }
    }
}

pub(super) struct Call {
    runtime: Handle,
    peer: String,
    receiver: Receiver,
    sender: Sender,
    /// While it owes bodies, until when they are waited for.
    bodies_due: Option<Instant>,
    has_hung_up: bool,
}

impl Call {
    pub fn open(
        Caller { runtime, identity }: &Caller,
        name: &str,
        address: &str,
        key: &PublicKey,
    ) -> Result<Self, Fault> {
        let peer = format!("{name} at {address}");
        let link =
            runtime.block_on(tallyline_link::connect(address, key, identity.as_ref(), wire::MAX_FRAME_BYTES));
        let (receiver, sender) = link.map_err(|error| blame(&peer, error))?.split();
        Ok(Self { runtime: runtime.clone(), peer, receiver, sender, bodies_due: None, has_hung_up: false })
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<(), Fault> {
        wait(&self.runtime, Instant::now() + PATIENCE, self.sender.send(message))
            .map_err(|error| blame(&self.peer, error))
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Fault> {
        let deadline = self.bodies_due.unwrap_or_else(|| Instant::now() + PATIENCE);
        let message = wait(&self.runtime, deadline, self.receiver.next_unless_silent(PATIENCE));
        self.has_hung_up = matches!(
            message,
            Err(tallyline_link::Error::Closed
                | tallyline_link::Error::Farewell { retry: tallyline_protocol::Retry::Later, .. })
        );
        let is_overdue = self.bodies_due.is_some_and(|due| Instant::now() >= due);
        message.map_err(|error| if is_overdue { Fault::TooSlow } else { blame(&self.peer, error) })
    }

    /// Receives one body for each of `wanted`, in order, or as many as come before the call fails, if any do. `receive` knows the
    /// peer's kind of message.
    pub fn receive_bodies(
        &mut self,
        wanted: &[Wanted],
        mut receive: impl FnMut(&mut Self) -> Result<Option<(BundleRoot, Option<Body>)>, Fault>,
    ) -> Result<Vec<Option<Body>>, Fault> {
        self.bodies_due = Some(Instant::now() + BODIES_PATIENCE);
        let mut bodies = Vec::new();
        for wanted in wanted {
            match receive(self) {
                Ok(Some((root, body))) if root == wanted.bundle => bodies.push(body),
                Ok(_) => return Err(self.unexpected()),
                Err(fault) if bodies.iter().all(Option::is_none) => return Err(fault),
                Err(_) => return Ok(bodies),
            }
        }
        self.bodies_due = None;
        Ok(bodies)
    }

    /// For a message that does not answer what was asked.
    pub fn unexpected(&self) -> Fault {
        blame(&self.peer, "it answered a question that was not asked")
    }
}

/// Runs `exchange` on the call in `slot`, opening one if need be. A call that fails or still owes bodies is dropped. There is a
/// second try if it was lying idle, and a few if the peer hangs up, which is how an archive says that it is busy.
pub(super) fn reuse<T>(
    slot: &mut Option<Call>,
    open: impl Fn() -> Result<Call, Fault>,
    exchange: impl Fn(&mut Call) -> Result<T, Fault>,
) -> Result<T, Fault> {
    let was_idle = slot.is_some();
    let mut call = slot.take().map_or_else(&open, Ok)?;
    let mut answer = exchange(&mut call);
    let began = Instant::now();
    for retry in 0..MOST_RETRIES {
        let may_pass = call.has_hung_up || (was_idle && retry == 0);
        if answer.is_ok() || !may_pass || began.elapsed() > BODIES_PATIENCE {
            break;
        }
        drop(call);
        call = open()?;
        answer = exchange(&mut call);
    }
    answer.inspect(|_| *slot = call.bodies_due.is_none().then_some(call))
}

fn wait<T>(
    runtime: &Handle,
    deadline: Instant,
    work: impl Future<Output = tallyline_link::Result<T>>,
) -> tallyline_link::Result<T> {
    runtime
        .block_on(async { timeout_at(deadline, work).await })
        .unwrap_or(Err(tallyline_link::Error::TimedOut))
}

fn blame(peer: &str, reason: impl Display) -> Fault {
    Fault::Unavailable(format!("{peer}: {reason}"))
}
