//! One client's way in and out. A client that does not take its replies loses its session, and delays nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_protocol::wire::{Attempt, Forwarded, FromGateway};
use tallyline_protocol::{MAX_BUNDLE_PAYMENTS, Network, Payment};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::stopwatch::{Stopwatch, Stopwatches};
use crate::Client;
use crate::intake::Waiting;

/// Several seconds of replies for the busiest client.
const QUEUED_REPLIES: usize = 2048;
/// Once so many submissions wait, the relay is behind, and sessions take short turns. A payer who comes then waits for
/// one turn of each, and not for all that each has sent.
const LONG_QUEUE: usize = 32;
const SHORT_TURN_PAYMENTS: usize = 16;

/// Replies that are made together share a stopwatch, which so runs until the last of them is taken.
type Reply = (FromGateway, Arc<Stopwatch>);

/// What a session tells the relay's task. Payments are hashed before they get there.
pub(super) enum Submission {
    /// The task sets `is_echo` if none of them was new to it, and otherwise clears it.
    Copies {
        session: u64,
        copies: Vec<Waiting>,
        is_echo: Arc<AtomicBool>,
        since: Instant,
    },
    Forwarded {
        session: u64,
        copies: Vec<Waiting>,
    },
    Withdrawal(Client, Box<Payment>),
}

/// The ways to the relay's task. Sessions that only echo what others have sent queue apart, so a crowd of them delays nobody else.
#[derive(Debug)]
pub(super) struct Doors {
    pub network: Arc<Network>,
    pub submissions: mpsc::Sender<Submission>,
    pub echoes: mpsc::Sender<Submission>,
    pub stopwatches: Stopwatches,
}

/// The half of a session that takes payments.
#[derive(Clone, Debug)]
pub struct Submitter {
    pub(super) client: Client,
    pub(super) doors: Arc<Doors>,
    pub(super) is_echo: Arc<AtomicBool>,
}

/// Withdraws a session's payment when it is dropped, unless that has had its answer.
pub(super) struct Unanswered<'a>(pub &'a Submitter, pub Option<&'a Payment>);

/// The half of a session that yields a proof or a failure for each payment.
#[derive(Debug)]
pub struct Replies {
    session: u64,
    replies: mpsc::Receiver<Reply>,
    sessions: Sessions,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sessions(Arc<Mutex<Open>>);

#[derive(Debug, Default)]
struct Open {
    newest: u64,
    senders: HashMap<u64, mpsc::Sender<Reply>>,
}

impl Submission {
    /// In payments.
    pub fn cost(&self) -> usize {
        match self {
            Self::Copies { copies, .. } | Self::Forwarded { copies, .. } => copies.len().max(1),
            Self::Withdrawal(..) => 1,
        }
    }
}

impl Submitter {
    /// Whose payments these count as.
    pub fn origin(&self) -> crate::Origin {
        self.client.origin
    }

    /// Hands over payments. It never waits long: a relay that is full says so in a reply.
    pub async fn submit(&self, attempt: Attempt, payments: Vec<Payment>) {
        let mut payments = payments.into_iter();
        while payments.len() > 0 {
            // In pieces, so that one submission never keeps the relay from its validators for long.
            let (door, turn) = match self.is_echo.load(Relaxed) {
                true => (&self.doors.echoes, SHORT_TURN_PAYMENTS),
                false if self.doors.is_behind() => (&self.doors.submissions, SHORT_TURN_PAYMENTS),
                false => (&self.doors.submissions, MAX_BUNDLE_PAYMENTS),
            };
            let Client { session, origin } = self.client;
            let copy = |payment| Waiting::new(&self.doors.network, origin, attempt, payment);
            let copies = payments.by_ref().take(turn).map(copy).collect();
            let (is_echo, since) = (self.is_echo.clone(), Instant::now());
            let _runtime_has_stopped =
                door.send(Submission::Copies { session, copies, is_echo, since }).await;
        }
    }

    /// The same for one message of the gateway at place `edge` in the network file.
    pub async fn forward(&self, edge: usize, payments: Vec<Forwarded>) {
        let copies =
            payments.into_iter().map(|it| Waiting::forwarded(&self.doors.network, edge, it)).collect();
        let _runtime_has_stopped =
            self.doors.submissions.send(Submission::Forwarded { session: self.client.session, copies }).await;
    }
}

impl Doors {
    fn is_behind(&self) -> bool {
        self.submissions.max_capacity() - self.submissions.capacity() >= LONG_QUEUE
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(&payment) = self.1 {
            let _or_it_is_served_in_vain =
                self.0.doors.submissions.try_send(Submission::Withdrawal(self.0.client, payment.into()));
        }
    }
}

impl Replies {
    /// The next reply, or `None` once this session has fallen too far behind or the relay has stopped. Cancel-safe.
    pub async fn next(&mut self) -> Option<FromGateway> {
        self.replies.recv().await.map(|(reply, _)| reply)
    }

    /// The next reply, if one is ready.
    pub fn try_next(&mut self) -> Option<FromGateway> {
        self.replies.try_recv().ok().map(|(reply, _)| reply)
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        self.sessions.0.lock().senders.remove(&self.session);
    }
}

impl Sessions {
    pub fn open(&self) -> (u64, Replies) {
        let (sender, replies) = mpsc::channel(QUEUED_REPLIES);
        let mut open = self.0.lock();
        open.newest += 1;
        let session = open.newest;
        open.senders.insert(session, sender);
        (session, Replies { session, replies, sessions: self.clone() })
    }

    pub fn reply(&self, session: u64, reply: Reply) {
        let senders = &mut self.0.lock().senders;
        if senders.get(&session).is_some_and(|sender| sender.try_send(reply).is_err()) {
            senders.remove(&session);
        }
    }

    pub fn close_all(&self) {
        self.0.lock().senders.clear();
    }
}
