//! When a bank that has just started may call itself up to date.
//!
//! Nothing proves that a feed has ended, and a liar can say so at once. So the bank waits for every archive that
//! it can reach. A liar can as well go on for ever, so that wait is bounded. Being wrong is safe: an allowance
//! that is too low is raised when the honest feed arrives.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tallyline_protocol::PublicKey;

/// How long the other feeds are waited for, once one has ended.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct CatchUp {
    awaited: BTreeSet<PublicKey>,
    first_end: Option<Instant>,
}

impl CatchUp {
    pub fn new(archives: impl Iterator<Item = PublicKey>) -> Self {
        Self { awaited: archives.collect(), first_end: None }
    }

    /// An archive's feed has been taken to its end.
    pub fn handle_end(&mut self, archive: &PublicKey, now: Instant) {
        self.awaited.remove(archive);
        self.first_end.get_or_insert(now);
    }

    /// An archive is down, or has sent what proves nothing.
    pub fn handle_failure(&mut self, archive: &PublicKey) {
        self.awaited.remove(archive);
    }

    pub fn is_done(&self, now: Instant) -> bool {
        self.first_end.is_some_and(|ended| self.awaited.is_empty() || now >= ended + PATIENCE)
    }
}
