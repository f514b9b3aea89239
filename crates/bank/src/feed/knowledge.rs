//! How far a bank's books are complete. Every answer that is read from them needs a [`Knowledge`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tallyline_protocol::{PublicKey, Timestamp};
use tallyline_service::Problem;

use super::catch_up::{FeedName, Kind};

/// A healthy feed ends every two seconds even when idle, validators' clocks may be two more apart, and an archive restarts in a few.
const STALE_AFTER: Duration = Duration::from_secs(10);

/// How far the books were complete at one moment. Take it before reading them: they only grow, so an answer then never claims to
/// be more complete than it is.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Knowledge {
    /// They may lack payments that were issued by this time.
    pub horizon: Option<Timestamp>,
    /// Whether there is a horizon, and only the feeds of exceptions gave it.
    pub horizon_spares_credits: bool,
    /// See [`Coverage::read_until`](crate::statements::Coverage::read_until).
    pub read_until: Timestamp,
    /// Fails while they lack orders that the operator is to repeat.
    pub(super) restored: Result<(), &'static str>,
    /// Whether most archives have been read up to the present.
    pub(super) is_current: bool,
}

impl Knowledge {
    /// Fails after a skip, until the operator has repeated every order.
    pub fn check_restored(&self) -> Result<(), Problem> {
        self.restored.map_err(|reason| Problem::unavailable("catching_up", reason))
    }

    /// Fails unless most archives have been read up to the present.
    pub fn check_current(&self) -> Result<(), Problem> {
        let reason = "the bank cannot tell yet, since it has not read most of the archives up to the present";
        self.is_current.then_some(()).ok_or_else(|| Problem::unavailable("catching_up", reason))
    }

    /// The answer in place of a `refusal` that rests on what the books do not show.
    pub fn deny(&self, refusal: Problem) -> Problem {
        match (self.check_restored().and(self.check_current()), self.horizon) {
            (Err(problem), _) => problem,
            (_, Some(horizon)) => refusal.with("horizon", horizon),
            (_, None) => refusal,
        }
    }
}

/// For each feed, the past-perfect time with which it last ended, and when that last rose.
#[derive(Default)]
pub(super) struct Freshness(BTreeMap<FeedName, (Timestamp, Instant)>);

impl Freshness {
    pub fn handle_end(&mut self, feed: FeedName, caught_up_to: Timestamp, now: Instant) {
        let (last, rose_at) = self.0.entry(feed).or_insert((caught_up_to, now));
        if std::mem::replace(last, caught_up_to) < caught_up_to {
            *rose_at = now;
        }
    }

    /// From now on only these archives count.
    pub fn handle_listing(&mut self, archives: &[PublicKey]) {
        self.0.retain(|feed, _| archives.contains(&feed.0));
    }

    /// How many archives have all these feeds near `date`, and still rising. The bank's clock may have stopped, so both are asked.
    pub fn archives(&self, kinds: &[Kind], date: Timestamp, now: Instant) -> usize {
        let is_fresh = |feed| {
            (self.0.get(&feed))
                .is_some_and(|&(last, rose_at)| date.since(last).max(now - rose_at) < STALE_AFTER)
        };
        let archives = self.0.keys().filter(|feed| feed.1 == Kind::Credits);
        archives.filter(|(archive, _)| kinds.iter().all(|&kind| is_fresh((*archive, kind)))).count()
    }
}
