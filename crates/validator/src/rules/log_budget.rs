//! How much each archive may add to the log without a new round-0 yes.
//!
//! Dead payments cost nothing to make, and proposals can be sent again, so a lying archive could fill the disk with either. An honest
//! one needs room in proportion to the payments that the network carries, and a great deal at once after an outage. Noes and
//! proposals have a budget each, so that liars who keep an honest archive busy with dead payments cannot stop its proposals.

use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::{LONE_BYTES_PER_S, Round};

/// What an archive may save up in each budget: the bodies of over a million payments.
pub const ARCHIVE_LOG_BYTES: u64 = 384 << 20;

/// Each budget grows by one byte for this many that are logged with yeses.
const YES_BYTES_A_BYTE: u64 = 2;

pub(super) struct LogBudget {
    most_saved: u64,
    yes_bytes: u64,
    /// What each budget has been given since the start.
    earned: u64,
    /// By archive, and by whether the budget is for proposals: how much of `earned` is spent, or was too much to save.
    spent: HashMap<(u16, bool), u64>,
}

impl LogBudget {
    pub fn new(most_saved: u64) -> Self {
        Self { most_saved, yes_bytes: 0, earned: 0, spent: HashMap::default() }
    }

    pub fn handle_uptime(&mut self, uptime: Duration) {
        self.earned = uptime.as_millis() as u64 * LONE_BYTES_PER_S / 1000 + self.yes_bytes / YES_BYTES_A_BYTE;
    }

    pub fn handle_yeses(&mut self, bytes: usize) {
        self.yes_bytes += bytes as u64;
    }

    pub fn has_room(&self, archive: u16, round: Round) -> bool {
        let spent = self.spent.get(&(archive, round > Round::FIRST)).copied().unwrap_or(0);
        spent.saturating_sub(self.earned) <= self.most_saved
    }

    pub fn charge(&mut self, archive: u16, round: Round, bytes: usize) {
        let spent = self.spent.entry((archive, round > Round::FIRST)).or_default();
        *spent = self.earned.max(*spent) + bytes as u64;
    }
}
