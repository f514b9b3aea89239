//! A few links to one peer, which many threads share. Each question takes whichever is free.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::call::Call;
use crate::error::Fault;

/// A listener lets one listed key have no more.
const LINKS: usize = 8;

pub(super) struct SharedCalls {
    free: Mutex<Vec<Option<Call>>>,
    returned: Condvar,
    /// Held by whoever is next, so that nobody takes turn after turn while others wait.
    queue: Mutex<()>,
}

impl SharedCalls {
    pub fn new() -> Self {
        let free = Mutex::new((0..LINKS).map(|_| None).collect());
        Self { free, returned: Condvar::new(), queue: Mutex::new(()) }
    }

    /// Fails with [`Fault::TooSlow`] if no link comes free within `patience`.
    pub fn take_turn<T>(
        &self,
        patience: Duration,
        turn: impl FnOnce(&mut Option<Call>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let mut slot = {
            let (began, _next) = (Instant::now(), self.queue.try_lock_for(patience).ok_or(Fault::TooSlow)?);
            let (mut free, left) = (self.free.lock(), patience.saturating_sub(began.elapsed()));
            self.returned.wait_while_for(&mut free, |free| free.is_empty(), left);
            free.pop().ok_or(Fault::TooSlow)?
        };
        let outcome = turn(&mut slot);
        self.free.lock().push(slot);
        self.returned.notify_one();
        outcome
    }
}
