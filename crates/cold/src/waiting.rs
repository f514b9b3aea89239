//! Who waits for cold storage, and for how long.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

/// The kind of error with which a call ends once its [`Stop`] is true.
pub const GIVEN_UP: ErrorKind = ErrorKind::ConnectionAborted;
/// A call that makes no progress for this long has failed.
pub(crate) const SILENCE: Duration = Duration::from_secs(10);
/// How often a waiting thread looks whether it should give up.
const POLL: Duration = Duration::from_millis(100);

/// Says whether the owner of a store is stopping.
pub type Stop = Arc<dyn Fn() -> bool + Send + Sync>;

struct Hurry {
    limit: Duration,
    may_wait: Box<dyn FnMut() -> bool>,
}

thread_local!(static HURRY: RefCell<Option<Hurry>> = const { RefCell::new(None) });

/// Does `work`, in which each call to cold storage first asks `may_wait`, takes `limit` at most, and is not tried again.
pub fn in_a_hurry<T>(
    limit: Duration,
    may_wait: impl FnMut() -> bool + 'static,
    work: impl FnOnce() -> T,
) -> T {
    struct Outer(Option<Hurry>);
    impl Drop for Outer {
        fn drop(&mut self) {
            HURRY.set(self.0.take());
        }
    }
    let _even_after_a_panic = Outer(HURRY.replace(Some(Hurry { limit, may_wait: Box::new(may_wait) })));
    work()
}

pub(crate) fn is_in_a_hurry() -> bool {
    HURRY.with_borrow(Option::is_some)
}

/// When this thread gives up on a call that it begins now, if ever.
pub(crate) fn deadline() -> io::Result<Option<Instant>> {
    let deadline = |Hurry { limit, may_wait }: &mut Hurry| {
        may_wait().then(|| Instant::now() + *limit).ok_or(io::Error::other("too many readers are waiting"))
    };
    HURRY.with_borrow_mut(|hurry| hurry.as_mut().map(deadline).transpose())
}

/// How many more polls a call may be silent for, or 0 once nobody waits for it. It counts polls and not time, so that a pause of this
/// process is not held against the storage.
#[derive(Clone)]
pub(crate) struct Pulse(Arc<AtomicU64>);

impl Pulse {
    pub fn new() -> Self {
        Self(Arc::new(polls_in(SILENCE).into()))
    }

    /// The call has made progress. It fails if the caller has left, so that a call which wakes up late changes nothing more.
    pub fn expect_within(&self, time: Duration) -> io::Result<()> {
        self.update(|_| polls_in(time)).then_some(()).ok_or_else(no_answer)
    }

    pub fn wait<T>(
        &self,
        reply: &Receiver<T>,
        deadline: Option<Instant>,
        stop: Option<&Stop>,
    ) -> io::Result<T> {
        let error = loop {
            match reply.recv_timeout(POLL) {
                Err(RecvTimeoutError::Timeout) => {}
                replied => return replied.map_err(io::Error::other),
            }
            if stop.is_some_and(|is_stopping| is_stopping()) {
                break given_up();
            }
            if deadline.is_some_and(|it| it <= Instant::now()) || !self.update(|left| left - 1) {
                break no_answer();
            }
        };
        self.0.store(0, Ordering::Relaxed);
        Err(error)
    }

    fn update(&self, next: impl Fn(u64) -> u64) -> bool {
        self.0
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| (left > 0).then(|| next(left)))
            .is_ok()
    }
}

fn polls_in(time: Duration) -> u64 {
    (time.as_millis() / POLL.as_millis()) as u64
}

pub(crate) fn given_up() -> io::Error {
    io::Error::new(GIVEN_UP, "stopped while waiting for cold storage")
}

pub(crate) fn no_answer() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it does not answer")
}
