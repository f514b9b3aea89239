//! When a bank raises an account's floor, so that validators can forget its holes and later votes.
//!
//! Validators vote on nothing below a floor. So the bank first *surveys* the account: it asks the archives how far they hold a
//! receipt or a release for every point. The floor that this allows is raised [`FLOOR_AGE`] later. Nothing here is saved, since a
//! floor that stays low costs only memory at the validators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{Claim, FLOOR_AGE, Offset, PublicKey, highest_floor};

/// An account is surveyed this long after it was active, when its payments have ended.
const SURVEY_AFTER: Duration = Duration::from_secs(600);
/// Beyond so many accounts, one must wait until it is active again. Those with a dispute have as much room again.
const MOST_WATCHED: usize = 1 << 17;

/// The accounts whose floors may be about to rise. Times are on any steady clock.
#[derive(Debug, Default)]
pub struct Floors {
    watched: BTreeMap<PublicKey, Watch>,
    due: BTreeSet<(Duration, PublicKey)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Watch {
    had_a_dispute: bool,
    /// What the last survey allows.
    floor: Option<Offset>,
}

/// What to do for one account: raise its floor if there is one to raise, and survey it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloorStep {
    /// The account.
    pub account: PublicKey,
    /// Its new floor.
    pub raise_to: Option<Offset>,
    /// Whether validators may hold later votes for it. The bank then sends them the floor itself, since the holder may be idle.
    pub had_a_dispute: bool,
}

impl Floors {
    /// An account has paid, or has had a payment die or a cancel split.
    pub fn handle_activity(&mut self, now: Duration, account: PublicKey, is_a_dispute: bool) {
        if let Some(watch) = self.watched.get_mut(&account) {
            watch.had_a_dispute |= is_a_dispute;
        } else if self.watched.len() < MOST_WATCHED << usize::from(is_a_dispute) {
            self.watched.insert(account, Watch { had_a_dispute: is_a_dispute, floor: None });
            self.due.insert((now + SURVEY_AFTER, account));
        }
    }

    /// The next step that is due. Each must be followed by [`Self::handle_survey`].
    pub fn poll(&mut self, now: Duration) -> Option<FloorStep> {
        self.due.first().filter(|(due, _)| *due <= now)?;
        let (_, account) = self.due.pop_first()?;
        let Watch { had_a_dispute, floor } = self.watched[&account];
        Some(FloorStep { account, raise_to: floor, had_a_dispute })
    }

    /// A survey has ended, with the `floor` that it allows if that is above the present one.
    pub fn handle_survey(&mut self, now: Duration, account: PublicKey, floor: Option<Offset>) {
        if floor.is_some() {
            self.watched.entry(account).or_default().floor = floor;
            self.due.insert((now + FLOOR_AGE, account));
        } else {
            self.watched.remove(&account);
        }
    }
}

/// The floor that a survey allows. `filed` says for each listed archive how far it holds every point's proof, and `confirmed` are
/// payments whose receipts the bank has verified. A majority's word counts, so a minority can neither raise a floor nor hold it down.
pub fn surveyed_floor(mut filed: Vec<Offset>, confirmed: impl IntoIterator<Item = Claim>) -> Offset {
    filed.sort_unstable();
    highest_floor(confirmed, filed.get(filed.len().saturating_sub(1) / 2).copied().unwrap_or_default())
}
