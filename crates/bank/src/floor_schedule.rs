//! When a bank raises an account's floor, so that validators can forget its holes and later votes.
//!
//! The payments that the bank has verified say which floor it may aim for. But validators vote on nothing below a floor. So the bank
//! first *surveys* the account: it asks the archives how far they hold a receipt or a release for every point. The floor that this
//! allows is raised `floor_age_s` later. Nothing here is saved, since a floor that stays low costs only memory at the validators.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_poll::reached_by_majority;
use tallyline_protocol::{Claim, Kind, Offset, PublicKey, REVOKING_FROM, Range, highest_floor};

/// An account is surveyed this long after it was active, when its payments have ended.
const SURVEY_AFTER: Duration = Duration::from_secs(600);
/// The survey also covers what it has paid meanwhile, unless its last payment is newer than this.
const SETTLING: Duration = Duration::from_secs(60);

/// The accounts that have been active since the bank started. Times are on any steady clock.
#[derive(Debug)]
pub struct Floors {
    age: Duration,
    watched: BTreeMap<PublicKey, Watch>,
    /// Soonest first. An account is in at most one of the two.
    to_survey: VecDeque<(Duration, PublicKey)>,
    to_raise: VecDeque<(Duration, PublicKey)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Watch {
    /// Its confirmed transfer that knew most.
    last: Option<Claim>,
    /// The best aim so far, and since when.
    best: Aim,
    best_at: Duration,
    /// The aim that waits for its survey or its raise.
    under_way: Option<Aim>,
    /// How far the surveys for that one have got.
    filed: Offset,
    /// Validators may hold later votes until they are shown a floor as high as this.
    disputed_until: Offset,
}

/// A floor, and how far the archives must hold every proof for it.
#[derive(Clone, Copy, Debug, Default)]
struct Aim {
    floor: Offset,
    needs: Offset,
}

/// An account's new floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Raise {
    /// The account.
    pub account: PublicKey,
    /// Its floor.
    pub floor: Offset,
    /// Whether validators may hold later votes for it. The bank then sends them the floor itself, since the holder may be idle.
    pub had_a_dispute: bool,
}

impl Floors {
    /// A floor rises this `age` after the survey that allows it. No other wait is longer than that.
    pub fn new(age: Duration) -> Self {
        let (watched, to_survey, to_raise) = Default::default();
        Self { age, watched, to_survey, to_raise }
    }

    /// The bank has verified the receipt of an account's payment.
    pub fn handle_confirmed(&mut self, now: Duration, account: PublicKey, claim: Claim) {
        if claim.kind != Kind::Transfer {
            return;
        }
        let watch = self.watched.entry(account).or_default();
        let last = watch.last.get_or_insert(claim);
        let needs = last.range.end.max(claim.range.end);
        let floor = highest_floor([*last, claim], needs);
        if claim.known > last.known {
            *last = claim;
        }
        if floor > watch.best.floor {
            (watch.best, watch.best_at) = (Aim { floor, needs }, now);
            if watch.under_way.is_none() {
                watch.under_way = Some(watch.best);
                self.to_survey.push_back((now + SURVEY_AFTER.min(self.age), account));
            }
        }
    }

    /// A payment has died on this range, or a cancel has split.
    pub fn handle_dispute(&mut self, account: PublicKey, range: Range) {
        if range.start < REVOKING_FROM {
            let until = &mut self.watched.entry(account).or_default().disputed_until;
            *until = range.end.max(*until);
        }
    }

    /// The next account to survey, and the points to ask about. Each must be followed by [`Self::handle_survey`].
    pub fn poll_survey(&mut self, now: Duration) -> Option<(PublicKey, Range)> {
        let (_, account) = self.to_survey.pop_front_if(|(due, _)| *due <= now)?;
        let Watch { best, best_at, under_way, filed, .. } = self.watched[&account];
        let aim =
            if best_at + SETTLING.min(self.age) <= now { best } else { under_way.expect("it was queued") };
        Some((account, Range { start: filed, end: aim.needs }))
    }

    /// A survey that began at `from` has ended. `filed` says for each listed archive how far it holds every point's proof. A
    /// majority's word counts, so a minority can neither raise a floor nor hold it down.
    pub fn handle_survey(&mut self, now: Duration, account: PublicKey, from: Offset, filed: Vec<Offset>) {
        let filed = reached_by_majority(filed).unwrap_or_default();
        let watch = self.watched.get_mut(&account).expect("it was polled");
        let allowed = [watch.best].into_iter().chain(watch.under_way).find(|aim| aim.needs <= filed);
        if allowed.is_none() && filed > from {
            watch.filed = filed;
            self.to_survey.push_front((now, account));
        } else {
            (watch.under_way, watch.filed) = (allowed, Offset(0));
            self.to_raise.extend(allowed.map(|_| (now + self.age, account)));
        }
    }

    /// The next floor that is due.
    pub fn poll_raise(&mut self, now: Duration) -> Option<Raise> {
        let (_, account) = self.to_raise.pop_front_if(|(due, _)| *due <= now)?;
        let watch = self.watched.get_mut(&account).expect("it was queued");
        let Aim { floor, .. } = watch.under_way.take().expect("it was queued");
        if watch.best.floor > floor {
            watch.under_way = Some(watch.best);
            self.to_survey.push_back((now + SURVEY_AFTER.min(self.age), account));
        }
        let had_a_dispute = watch.disputed_until > Offset(0);
        if watch.disputed_until <= floor {
            watch.disputed_until = Offset(0);
        }
        Some(Raise { account, floor, had_a_dispute })
    }
}
