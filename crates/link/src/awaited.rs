//! Keeping a link's slot while its client waits for the server.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{InUse, Slot};

/// See [`crate::Link::awaited`].
#[derive(Debug)]
pub struct Awaited {
    slot: Option<Arc<Slot>>,
    answers: Mutex<(usize, Option<InUse>)>,
}

impl Awaited {
    pub(crate) fn new(slot: Option<Arc<Slot>>) -> Self {
        Self { slot, answers: Mutex::default() }
    }

    /// The client has asked for so many more answers. A stream is one that is never given in full.
    pub fn add(&self, answers: usize) {
        self.change(|count| count.saturating_add(answers));
    }

    /// So many answers are ready, or will never come.
    pub fn remove(&self, answers: usize) {
        self.change(|count| count.saturating_sub(answers));
    }

    fn change(&self, change: impl FnOnce(usize) -> usize) {
        let (count, in_use) = &mut *self.answers.lock();
        *count = change(*count);
        *in_use = self.slot.as_ref().filter(|_| *count > 0).map(Slot::in_use);
    }
}
