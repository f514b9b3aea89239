//! How many requests the stand-alone wallets may have under way.
//!
//! Real wallets have sockets of their own, so the backlog of an outage must neither use up this machine's nor keep a new
//! payment waiting for one.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::PROMISED;
use tallyline_protocol::wire::Attempt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// For payments in their first second. With the backlog's and the idle ones, they fit in 20,000 open files.
const FOR_NEW: usize = 8000;
const FOR_BACKLOG: usize = 6000;

pub struct Sockets {
    new: Arc<Semaphore>,
    backlog: Arc<Semaphore>,
}

impl Sockets {
    pub fn new() -> Self {
        Self { new: Semaphore::new(FOR_NEW).into(), backlog: Semaphore::new(FOR_BACKLOG).into() }
    }

    /// Waits for room for a payment of this age. It keeps its place among the new ones only while it is new.
    pub async fn take_at(&self, age: Duration) -> OwnedSemaphorePermit {
        if age < PROMISED
            && let Ok(taken) = tokio::time::timeout(PROMISED - age, self.take(Attempt::First)).await
        {
            return taken;
        }
        self.take(Attempt::Backlog).await
    }

    /// Keeps a `socket` for a request that is marked so, and returns only if that must be given up. One that a gateway holds past its
    /// second needs a socket of the backlog's.
    pub async fn keep(&self, mut socket: OwnedSemaphorePermit, attempt: Attempt) {
        if attempt == Attempt::First && Arc::ptr_eq(socket.semaphore(), &self.new) {
            tokio::time::sleep(PROMISED).await;
            let Ok(other) = self.backlog.clone().try_acquire_owned() else { return };
            drop(std::mem::replace(&mut socket, other));
        }
        std::future::pending().await
    }

    /// Waits for room for one more request.
    pub async fn take(&self, attempt: Attempt) -> OwnedSemaphorePermit {
        let taken = tokio::select! {
            biased;
            taken = self.new.clone().acquire_owned(), if attempt != Attempt::Backlog => taken,
            taken = self.backlog.clone().acquire_owned() => taken,
        };
        taken.expect("they are never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_new_payment_that_finds_no_socket_does_not_queue_behind_the_backlog() {
        let sockets = Sockets::new();
        let take = |_| sockets.take(Attempt::First).now_or_never().unwrap();
        let mut taken: Vec<_> = (0..FOR_NEW + FOR_BACKLOG).map(take).collect();
        let (mut old, mut new) = (pin!(sockets.take(Attempt::Backlog)), pin!(sockets.take(Attempt::First)));
        assert!(old.as_mut().now_or_never().is_none() && new.as_mut().now_or_never().is_none());
        drop(taken.remove(0));
        assert!(old.now_or_never().is_none() && new.now_or_never().is_some());
    }
}
