//! When a bank that has just started may call itself up to date.
//!
//! Nothing proves that a feed has ended, and a liar can say so at once. So the bank waits for every archive that
//! it can reach. A liar can as well go on for ever, so that wait is bounded. Being wrong is safe: an allowance
//! that is too low is raised when the honest feed arrives, and until then every answer has a horizon.
//!
//! A feed that ends with a horizon admits that it may lack payments, so any other is waited for much longer. That
//! wait is bounded too, since the history may be gone for good. The bank then states the horizon in its answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tallyline_protocol::{MAX_ISSUED_AHEAD, PublicKey, Timestamp};

use super::bookmark::Reach;

/// How long the other feeds are waited for once a whole one has ended, and until then how long one that is down.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long an archive that answers is waited for, once a feed has ended with a horizon.
const PATIENCE_FOR_HISTORY: Duration = Duration::from_secs(600);

pub struct CatchUp {
    /// The archives whose feeds have not ended, and since when each has been down.
    awaited: BTreeMap<PublicKey, Option<Instant>>,
    /// How each of the others last ended.
    ended: BTreeMap<PublicKey, Reach>,
    first_end: Option<Instant>,
    first_whole_end: Option<Instant>,
}

impl CatchUp {
    pub fn new(archives: impl Iterator<Item = PublicKey>) -> Self {
        let awaited = archives.map(|archive| (archive, None)).collect();
        Self { awaited, ended: BTreeMap::new(), first_end: None, first_whole_end: None }
    }

    /// An archive's feed has been taken to its end.
    pub fn handle_end(&mut self, archive: &PublicKey, reach: Reach, now: Instant) {
        self.awaited.remove(archive);
        self.ended.insert(*archive, reach);
        self.first_end.get_or_insert(now);
        if reach.horizon.is_none() {
            self.first_whole_end.get_or_insert(now);
        }
    }

    /// An archive is up, and may have more.
    pub fn handle_answer(&mut self, archive: &PublicKey) {
        self.awaited.entry(*archive).and_modify(|down_since| *down_since = None);
    }

    /// An archive is down, or has sent what proves nothing.
    pub fn handle_failure(&mut self, archive: &PublicKey, now: Instant) {
        self.awaited.entry(*archive).and_modify(|down_since| *down_since = down_since.or(Some(now)));
    }

    /// Whether some archive's feed has never ended, or has ended short of `time`.
    pub fn awaits_any(&self, time: Timestamp) -> bool {
        !self.awaited.is_empty() || self.ended.values().any(|reach| reach.caught_up_to < time)
    }

    pub fn is_done(&self, now: Instant) -> bool {
        let all_down_for =
            |time| self.awaited.values().all(|down| down.is_some_and(|since| now >= since + time));
        match (self.first_whole_end, self.first_end) {
            (Some(ended), _) => all_down_for(Duration::ZERO) || now >= ended + PATIENCE,
            (None, Some(ended)) => all_down_for(PATIENCE) || now >= ended + PATIENCE_FOR_HISTORY,
            (None, None) => self.awaited.is_empty(),
        }
    }

    /// The horizon of the feed that has got furthest, lowered by each other feed that reaches past the end of its hole.
    /// A feed that was whole when its archive went away says nothing of what was lost afterwards.
    pub fn horizon(&self) -> Option<Timestamp> {
        let mut feeds: Vec<_> = self.ended.values().collect();
        feeds.sort_by_key(|reach| Reverse(reach.caught_up_to));
        feeds.iter().fold(feeds.first()?.horizon, |horizon, reach| {
            let covers = horizon <= Some(reach.caught_up_to + MAX_ISSUED_AHEAD);
            if covers { horizon.min(reach.horizon) } else { horizon }
        })
    }
}
