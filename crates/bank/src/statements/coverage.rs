//! Which periods are complete: those for which the bank has every payment that most of the archives have.
//!
//! An archive's `caught_up_to` is no later than its past-perfect time, so no payment that it has yet to see can get an earlier
//! timestamp. Any one archive may lie about that, so a majority must say it, as for the expiry of a request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tallyline_poll::{Answer, Need, Poll, Unknown, Verdict, Why, reached_by_majority};
use tallyline_protocol::{PublicKey, Timestamp};

/// Time for the payments that were on their way to get their last votes, or to end in a later round.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Coverage {
    archives: BTreeMap<PublicKey, Feeds>,
}

/// How far one archive's two feeds were taken when they last ended.
#[derive(Clone, Copy, Debug, Default)]
struct Feeds {
    credits: Timestamp,
    exceptions: Timestamp,
    /// That of the credits, which covers the payments among the exceptions too.
    horizon: Option<Timestamp>,
}

impl Feeds {
    fn read_until(&self) -> Timestamp {
        self.credits.min(self.exceptions)
    }
}

impl Coverage {
    pub fn new(archives: impl Iterator<Item = PublicKey>) -> Self {
        Self { archives: archives.map(|archive| (archive, Feeds::default())).collect() }
    }

    /// From now on these are the archives.
    pub fn handle_listing(&mut self, archives: &[PublicKey]) {
        self.archives =
            archives.iter().map(|&it| (it, self.archives.get(&it).copied().unwrap_or_default())).collect();
    }

    /// An archive's feed of credits is on the bank's disks, to its end.
    pub fn handle_credits(
        &mut self,
        archive: PublicKey,
        caught_up_to: Timestamp,
        horizon: Option<Timestamp>,
    ) {
        self.archives.entry(archive).and_modify(|it| (it.credits, it.horizon) = (caught_up_to, horizon));
    }

    /// The same for its exceptions.
    pub fn handle_exceptions(&mut self, archive: PublicKey, caught_up_to: Timestamp) {
        self.archives.entry(archive).and_modify(|it| it.exceptions = caught_up_to);
    }

    /// The time up to which both feeds of a majority of the archives have been read.
    pub fn read_until(&self) -> Timestamp {
        reached_by_majority(self.archives.values().map(Feeds::read_until)).unwrap_or_default()
    }

    /// No period that ends later is complete.
    pub fn complete_until(&self) -> Timestamp {
        self.read_until() - GRACE
    }

    /// Fails, with the reason, unless the period is complete.
    pub fn check(&self, period: &Range<Timestamp>) -> Result<(), String> {
        let covered = |it: &Feeds| tallyline_poll::Coverage::new(it.horizon, it.read_until(), false);
        let answers = self.archives.values().map(|it| Ok(Answer::Nothing(covered(it))));
        let verdict: Verdict = Poll::judge(Need::since(period.start).until(period.end + GRACE), answers);
        match (verdict, self.archives.values().filter_map(|feeds| feeds.horizon).max()) {
            (Verdict::Absent(_), _) => Ok(()),
            (Verdict::Unknown(Unknown { why: Why::Lost, .. }), Some(horizon)) => Err(format!(
                "archives may lack payments that were issued by the time {horizon}; ask for a period that begins later"
            )),
            _ => Err("the bank has not yet read a majority of the archives to beyond its end".to_owned()),
        }
    }
}
