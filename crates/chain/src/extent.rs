//! What the two copies tell each other of themselves.

use serde::{Deserialize, Serialize};
use tallyline_protocol::Sequence;

/// Which entries a copy holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The oldest.
    pub first: Sequence,
    /// The one after the newest.
    pub next: Sequence,
    /// The log is known to have reached this once. A copy that ends sooner is only partly resynced.
    pub owed: Sequence,
    /// Rises each time that the two copies are found equal, and before any new entry is made. Where they
    /// differ, it says which of them has gone back in time.
    pub term: u64,
}

impl Extent {
    /// Whether the copy holds nothing.
    pub fn is_empty(&self) -> bool {
        self.first == self.next
    }

    /// The sequence number after the newest entry, or zero if there is none.
    pub fn reach(&self) -> Sequence {
        if self.is_empty() { Sequence(0) } else { self.next }
    }
}
