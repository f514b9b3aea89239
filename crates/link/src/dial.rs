//! Reaching a peer, and finding it again soon after the path to it has lost packets.
//!
//! TCP doubles its wait after each loss, so a connection stays silent for seconds after the path is mended. A new one works at
//! once. But a peer that is only slow, overloaded or paused is silent too, and replacing its link would add to its work. Its
//! kernel tells the two apart, since that takes a connection whatever the process does.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::names::resolve;

/// How long a peer's machine may stay silent before the link fails, and how long a handshake may take.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
/// Longer than most round trips. An attempt to connect that takes longer is joined by another.
const INTERVAL: Duration = Duration::from_millis(200);
/// In the last of so many intervals, the kernel repeats the first attempt. They are counted and not timed, so that a stall of this
/// process does not pass for a loss.
const INTERVALS_TO_KERNEL_RETRY: usize = 5;
/// Shorter than the kernel's later retries, so that a healed partition is soon found by a fresh attempt.
const MAX_INTERVALS: usize = 10;
/// How many calls must fail before a peer counts as lost. Time alone does not show that, since this process may have stalled.
const FAILURES_OF_A_LOST_PEER: usize = 3;
/// How long a link has to come back by itself, once a new connection has got through.
const GRACE: Duration = Duration::from_millis(100);

/// What the two halves of a link have done.
#[derive(Debug, Default)]
pub(crate) struct Activity {
    reads: AtomicU64,
    /// Whether something has been written since the last read.
    is_waiting: AtomicBool,
    /// Whether the owner is reading, and the peer should speak unasked.
    is_listening: AtomicBool,
    /// Notified when either flag changes. An idle link needs no timer until then.
    changed: Notify,
}

impl Activity {
    pub(crate) fn handle_read(&self) {
        self.reads.fetch_add(1, Ordering::Relaxed);
        self.is_waiting.store(false, Ordering::Relaxed);
    }

    pub(crate) fn handle_write(&self) {
        self.is_waiting.store(true, Ordering::Relaxed);
        self.changed.notify_one();
    }

    pub(crate) fn set_listening(&self, is_listening: bool) {
        self.is_listening.store(is_listening, Ordering::Relaxed);
        self.changed.notify_one();
    }

    /// Returns once the peer should say something.
    async fn expects_peer(&self) {
        while !self.is_waiting.load(Ordering::Relaxed) && !self.is_listening.load(Ordering::Relaxed) {
            self.changed.notified().await;
        }
    }

    pub(crate) fn reads(&self) -> u64 {
        self.reads.load(Ordering::Relaxed)
    }
}

/// Connects to `host:port`, at whichever of the host's addresses takes it first.
pub(crate) async fn reach(address: &str) -> io::Result<TcpStream> {
    race(resolve(address).await?).await
}

/// Happy Eyeballs (RFC 8305): the two families take turns, and an address is tried once the last has failed or had its interval.
pub(crate) async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|&(turn, _)| turn);
    let (mut untried, mut attempts) = (ranked.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::new(ErrorKind::NotFound, "the host has no address");
    loop {
        attempts.extend(untried.next().map(|(_, address)| dial(address)));
        tokio::select! {
            ended = attempts.next() => match ended {
                Some((Ok(socket), _)) => return Ok(socket),
                Some((Err(error), _)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(INTERVAL), if untried.len() > 0 => {}
        }
    }
}

/// Connects to one address, and says whether an attempt was lost.
///
/// The first attempt is kept, for a peer that is far away. Each later one replaces the last, so this holds two sockets at most.
async fn dial(address: SocketAddr) -> (io::Result<TcpStream>, bool) {
    let mut first = pin!(TcpStream::connect(address));
    for interval in 1..=MAX_INTERVALS {
        tokio::select! {
            biased;
            outcome = &mut first => return (outcome, interval >= INTERVALS_TO_KERNEL_RETRY),
            outcome = TcpStream::connect(address), if interval > 1 => return (outcome, true),
            () = sleep(INTERVAL) => {}
        }
    }
    (Err(ErrorKind::TimedOut.into()), true)
}

/// See [`crate::Link::stranded`].
pub(crate) async fn stranded(activity: &Activity, peer: SocketAddr) {
    loop {
        sleep(INTERVAL).await;
        activity.expects_peer().await;
        let reads = activity.reads();
        let is_silent = || activity.reads() == reads;
        sleep(2 * INTERVAL).await;
        let (mut was_cut, mut failures, began) = (false, 0, Instant::now());
        while is_silent() {
            let (outcome, was_lost) = dial(peer).await;
            let is_cut = outcome.is_err_and(|error| is_unreachable(&error));
            was_cut |= was_lost || is_cut;
            failures += usize::from(is_cut);
            if !is_cut || (failures >= FAILURES_OF_A_LOST_PEER && began.elapsed() >= PATIENCE) {
                break;
            }
            sleep(INTERVAL).await;
        }
        sleep(GRACE).await;
        if was_cut && is_silent() {
            return;
        }
        // A slow peer is called again only now and then, in case its machine has gone since.
        let reached = Instant::now();
        while is_silent() && reached.elapsed() < PATIENCE {
            sleep(INTERVAL).await;
        }
    }
}

/// See [`crate::Link::unanswered_for`].
pub(crate) async fn unanswered_for(activity: &Activity, patience: Duration) {
    let (mut reads, mut waited) = (activity.reads(), Duration::ZERO);
    while waited <= patience {
        sleep(INTERVAL).await;
        let is_silent = std::mem::replace(&mut reads, activity.reads()) == reads;
        waited = if is_silent && activity.is_waiting.load(Ordering::Relaxed) {
            waited + INTERVAL
        } else {
            Duration::ZERO
        };
    }
}

fn is_unreachable(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | ConnectionRefused)
}
