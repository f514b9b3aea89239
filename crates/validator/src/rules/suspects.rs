//! Letting an honest wallet past a flood of strangers' forgeries.
//!
//! Forgers run the strangers' budget into debt, and each of their links has a turn. So while there are any, small
//! bundles also have an express batch that waits for neither, and those from addresses with no forgery go first in
//! it. It is charged to the same budget, and is paced so that it takes half of it at most, even if it is all forged.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// How long a forgery is held against its address.
const MEMORY: Duration = Duration::from_secs(10);

/// Each entry has cost a check, so the budget bounds their number.
#[derive(Default)]
pub(super) struct Suspects {
    until: BTreeMap<IpAddr, Duration>,
    express_at: Duration,
}

impl Suspects {
    pub fn note_forgery(&mut self, address: IpAddr, uptime: Duration) {
        self.until.insert(address, uptime + MEMORY);
    }

    pub fn forget(&mut self, uptime: Duration) {
        self.until.retain(|_, until| uptime < *until);
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        self.until.contains_key(&address)
    }

    /// The uptime from which an express batch may go, if there is a need for them.
    pub fn express_at(&self) -> Option<Duration> {
        (!self.until.is_empty()).then_some(self.express_at)
    }

    /// An express batch has gone, which at worst will cost this much of the budget.
    pub fn note_express(&mut self, at_worst: Duration, uptime: Duration) {
        self.express_at = uptime + 2 * at_worst;
    }
}
