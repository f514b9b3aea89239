//! A follower's links to the validators and the archives.
//!
//! All that needs none of the follower's state is done before it gets its input. A few threads read the sockets,
//! decode frames and hash bodies (`dialer`), and two check records (`checking`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tallyline_protocol::wire::{self, FromValidator, ToValidator};
use tallyline_protocol::{Network, Timestamp, ValidatorIndex, ValidatorSet};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::archive_links::ArchiveLinks;
use super::checking::Checkers;
use super::dialer::{self, Arrivals, Dialer, QUEUED_RECORDS, QUEUED_REPLIES, Reply, Session};
use crate::follow::{self, Follower};
use crate::timing::BATCH_INTERVAL;

/// The validators' links are dealt out to this many threads. One can hash about 400,000 payments a second.
const LINK_THREADS: usize = 3;

/// Links to every validator and archive, which reconnect by themselves until this is dropped.
#[derive(Debug)]
pub struct Links {
    peers: Vec<Peer>,
    archives: ArchiveLinks,
    pub(super) arrivals: Arc<Arrivals>,
    started: (Instant, Timestamp),
    last_turn: Instant,
    checkers: Checkers,
    gathering: Duration,
    _dialing: Vec<oneshot::Sender<()>>,
}

#[derive(Debug)]
struct Peer {
    sessions: mpsc::Receiver<Session>,
    session: Option<Session>,
}

impl Links {
    /// Starts connecting, on threads of its own. It takes the follower's options, so that both have one identity. An archive with that link key is left out.
    pub fn start(network: &Arc<Network>, options: &crate::Options) -> Self {
        let identity = options.identity.as_ref();
        let (arrivals, mut dialers) = (Arc::<Arrivals>::default(), <[Vec<_>; LINK_THREADS]>::default());
        let peer = |(validator, _): (ValidatorIndex, _)| {
            let (opened, sessions) = mpsc::channel(1);
            let (network, identity, arrivals) = (network.clone(), identity.cloned(), arrivals.clone());
            let dialer = Arc::new(Dialer { network, validator, identity, opened, arrivals });
            dialers[validator.as_usize() % LINK_THREADS].push(dialer.run());
            Peer { sessions, session: None }
        };
        let peers = network.validators().map(peer).collect();
        let (now, checkers) = (Instant::now(), Checkers::start(network, &arrivals));
        let spawn = |dialers| {
            let arrivals = arrivals.clone();
            dialer::spawn("reader-links", move || arrivals.gather(), dialers)
        };
        let _dialing = dialers.into_iter().filter(|some| !some.is_empty()).map(spawn).collect();
        Self {
            peers,
            archives: ArchiveLinks::start(network, identity, &arrivals),
            arrivals,
            started: (now, SystemClock.now()),
            last_turn: now,
            checkers,
            gathering: options.gathering,
            _dialing,
        }
    }

    /// From now on an archive that `listing` removes is not called, and one that it adds is.
    pub fn follow_listing(&mut self, mut listing: watch::Receiver<Arc<Network>>) {
        listing.mark_changed();
        self.archives.listing = Some(listing);
    }

    /// The numbers by which the follower knows the archives that are listed now.
    pub(super) fn archives(&self) -> BTreeSet<usize> {
        self.archives.taken_seats()
    }

    /// The time to give the follower. It started as the wall clock's, and never steps.
    pub fn now(&self) -> Timestamp {
        self.started.1 + self.started.0.elapsed()
    }

    /// Sends what `follower` has to send, waits until there is input or a tick has passed, and gives it the
    /// input. Returns the time for the `handle_timeout` that must come next. Cancel-safe.
    pub async fn turn(&mut self, follower: &mut Follower) -> Timestamp {
        self.flush(follower);
        // Under load the deadlines below have passed already, and the runtime's other tasks must still get to run.
        tokio::task::yield_now().await;
        // A turn takes only so much of each link, so a backlog needs short ones.
        let gathering = if follower.is_catching_up() { BATCH_INTERVAL } else { self.gathering };
        self.arrivals.gathering_us.store(gathering.as_micros() as u64, Ordering::Relaxed);
        sleep_until(self.last_turn + gathering).await;
        _ = timeout_at(self.last_turn + Follower::TICK, self.arrivals.signal.notified()).await;
        self.last_turn = Instant::now();
        let now = self.now();
        for (validator, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            peer.deliver(validator, follower, now);
        }
        self.archives.deliver(follower, now);
        self.checkers.exchange(follower, now);
        now
    }

    /// Sends one message to several validators, encoding it once. One whose link is down or full does not get it.
    pub fn broadcast(&self, to: ValidatorSet, message: &ToValidator) {
        let frame = wire::encode(message);
        for session in to.iter().filter_map(|validator| self.peers[validator.as_usize()].session.as_ref()) {
            _ = session.requests.outbox.try_push(frame.clone());
        }
    }

    /// Sends what `follower` has to send. [`Self::turn`] does so too.
    pub fn flush(&mut self, follower: &mut Follower) {
        self.archives.flush(follower);
        while let Some((validator, message)) = follower.poll_transmit() {
            let Some(session) = &self.peers[validator.as_usize()].session else { continue };
            let for_log = matches!(message, ToValidator::Greeting(_) | ToValidator::Follow(_));
            let outbox = if for_log { &session.log.outbox } else { &session.requests.outbox };
            if let ToValidator::GetBodies(roots) = &message {
                session.owed.fetch_add(roots.len(), Ordering::Relaxed);
            }
            // The follower finds out what has been dropped, and asks again.
            _ = outbox.try_push(wire::encode(&message));
        }
    }
}

impl Peer {
    fn deliver(&mut self, validator: ValidatorIndex, follower: &mut Follower, now: Timestamp) {
        if let Ok(session) = self.sessions.try_recv() {
            self.session = Some(session);
            follower.handle_connected(validator, now);
        }
        let Some(Session { log, requests, .. }) = &mut self.session else { return };
        let closed = log.inbox.is_closed();
        for reply in std::iter::from_fn(|| requests.inbox.poll()).take(QUEUED_REPLIES) {
            match reply {
                Reply::Bundle(bundle) => {
                    follower.handle_bundle(follow::Peer::Validator(validator), bundle, now)
                }
                Reply::Other(
                    FromValidator::Welcome { .. } | FromValidator::Record(_) | FromValidator::Pruned(_),
                ) => {}
                Reply::Other(message) => follower.handle_message(validator, message, now),
            }
        }
        for _ in 0..QUEUED_RECORDS {
            let ready = follower.wants_records(validator) || !follower.progress(validator).connected;
            let Some(message) = ready.then(|| log.inbox.poll()).flatten() else { break };
            follower.handle_message(validator, message, now);
        }
        if closed {
            self.session = None;
            follower.handle_disconnected(validator);
        }
    }
}
