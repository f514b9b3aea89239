//! When a bank that has just started begins to answer.
//!
//! Nothing proves that a feed has ended, and a liar can say so at once. So the bank waits for a majority of the archives, or else
//! for every feed that it can reach. A liar can as well go on for ever, so that wait is bounded. Answering too soon is safe, since each answer has a horizon unless a
//! [poll](super::polls) shows that the books are complete.
//!
//! An outage of every archive stops no payment, so nor does it keep a bank that has restarted from answering. It makes no difference
//! whether they are dead, hang or refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tallyline_protocol::{PublicKey, Timestamp};

use super::bookmark::Reach;

/// How long the other feeds are waited for, once one of credits has ended, and how long for any at all while none brings a page.
const PATIENCE: Duration = Duration::from_secs(10);

/// Which of an archive's two feeds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Credits,
    Exceptions,
}

impl Kind {
    pub fn route(self) -> &'static str {
        match self {
            Self::Credits => "feed",
            Self::Exceptions => "exceptions",
        }
    }
}

/// An archive's key, and which of its feeds.
pub type FeedName = (PublicKey, Kind);

pub struct CatchUp {
    /// The feeds that have not ended, and whether each is down.
    awaited: BTreeMap<FeedName, bool>,
    /// How each of the others last ended.
    ended: BTreeMap<FeedName, Reach>,
    /// When the first feed of credits ended.
    first_end: Option<Instant>,
    /// When a feed last brought a page without ending, or else the start.
    last_answer: Instant,
}

impl CatchUp {
    pub fn new(archives: impl Iterator<Item = PublicKey>, now: Instant) -> Self {
        let feeds =
            archives.flat_map(|archive| [Kind::Credits, Kind::Exceptions].map(|kind| (archive, kind)));
        Self {
            awaited: feeds.map(|feed| (feed, false)).collect(),
            ended: BTreeMap::new(),
            first_end: None,
            last_answer: now,
        }
    }

    /// From now on these are the archives. One that is new is awaited only if none of the others has been read, since the bank has
    /// otherwise caught up by the list that was in effect.
    pub fn handle_listing(&mut self, archives: &[PublicKey], now: Instant) {
        self.awaited.retain(|feed, _| archives.contains(&feed.0));
        self.ended.retain(|feed, _| archives.contains(&feed.0));
        if self.ended.is_empty() {
            *self = Self::new(archives.iter().copied(), now);
        }
    }

    /// A feed has been taken to its end.
    pub fn handle_end(&mut self, feed: FeedName, reach: Reach, now: Instant) {
        self.awaited.remove(&feed);
        self.ended.insert(feed, reach);
        self.first_end = self.first_end.or((feed.1 == Kind::Credits).then_some(now));
    }

    /// A feed has brought a page, and has more.
    pub fn handle_answer(&mut self, feed: FeedName, now: Instant) {
        self.last_answer = now;
        self.awaited.entry(feed).and_modify(|is_down| *is_down = false);
    }

    /// A feed is down, or has sent what proves nothing.
    pub fn handle_failure(&mut self, feed: FeedName) {
        self.awaited.entry(feed).and_modify(|is_down| *is_down = true);
    }

    /// Whether a feed has last ended with no horizon, and no sooner than `time`.
    pub fn is_whole(&self, feed: FeedName, time: Timestamp) -> bool {
        self.ended.get(&feed).is_some_and(|reach| reach.horizon.is_none() && reach.caught_up_to >= time)
    }

    /// Feeds that are down are waited for only while no other claims to have every credit.
    pub fn is_done(&self, now: Instant) -> bool {
        let has_whole = self.ended.iter().any(|(feed, it)| feed.1 == Kind::Credits && it.horizon.is_none());
        let is_read = |archive| {
            self.is_whole((archive, Kind::Credits), Timestamp::ZERO)
                && self.ended.contains_key(&(archive, Kind::Exceptions))
        };
        let archives = BTreeSet::from_iter(self.awaited.keys().chain(self.ended.keys()).map(|feed| feed.0));
        let has_most = 2 * archives.iter().filter(|&&it| is_read(it)).count() > archives.len();
        has_most
            || self.awaited.values().all(|&is_down| is_down && has_whole)
            || now >= self.first_end.unwrap_or(self.last_answer) + PATIENCE
    }

    /// The latest horizon with which any feed has last ended.
    pub fn horizon(&self) -> Option<Timestamp> {
        self.ended.values().filter_map(|reach| reach.horizon).max()
    }
}
