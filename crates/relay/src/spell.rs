//! A time for which a relay holds back. It is brief at first, since the trouble may be over. If it is needed again
//! soon after its end, it was the holding back that had stopped the trouble, and the next is long.

use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::options::ms;

const RELAPSE: Duration = ms(5000);
const LONG: Duration = ms(60_000);

#[derive(Debug)]
pub(crate) struct Spell {
    brief: Duration,
    length: Duration,
    until: Option<Timestamp>,
}

impl Spell {
    pub fn new(brief: Duration) -> Self {
        Self { brief, length: brief, until: None }
    }

    pub fn is_on(&self, now: Timestamp) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// The trouble has been seen, for the first time or again.
    pub fn renew(&mut self, now: Timestamp) {
        self.length = match self.until {
            Some(until) if now < until => self.length,
            Some(until) if now < until + RELAPSE => LONG,
            _ => self.brief,
        };
        self.until = Some(now + self.length);
    }

    /// Keeps it from ending for a brief while.
    pub fn prolong(&mut self, now: Timestamp) {
        self.until = self.until.max(Some(now + self.brief));
    }
}
