//! Dates: places in the history of confirmations that every archive understands.
//!
//! Archives hold different votes, and announce payments in different orders. So a date goes by the times that validators have signed. A
//! payment is *confirmed before* a date if it has α yeses of one round, of which at most n − α have that date or a later one. At least
//! 2α − n − β honest logs then have its yes before the date.
//!
//! - An archive *vouches* for a date once it has announced every such payment, whoever holds the votes. It must hold so many logs whole up to
//!   the date that one of those honest ones is among them, and every payment that it had seen by then must have ended. One that is
//!   confirmed late, by a log that was away or by a receipt, therefore holds the date back until it has been announced.
//! - A journal's *front* is the latest date of anything that it can have announced: of its logs, leaving out the n − α latest, and of the
//!   receipts that it has imported. All that it announced before its front reached a date was confirmed before that date.
//!
//! Whoever has read one journal as far as it vouched for a date can thus skip, in any other, all that lies before that date's front.
//!
//! A contested cancel counts as ended, though a validator that votes both ways can still confirm it. It pays nobody, and its wallet
//! hands the release to the bank, as it must if that vote is in no log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{MAX_ISSUED_AHEAD, Quorum, Receipt, Timestamp};

use crate::address::{Address, Location};
use crate::store::Store;

/// A reader that is further behind than so many dates keeps the one that it has.
const MAX_VOUCHED: usize = 1024;

/// A whole second of the validators' signed time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Date(pub u64);

/// The latest dates that this run has vouched for, each with where the journal then ended.
#[derive(Default)]
pub(crate) struct Vouched(VecDeque<(Location, Date)>);

impl Date {
    /// Nothing was confirmed before it.
    pub const NONE: Self = Self(0);

    pub fn of(time: Timestamp) -> Self {
        Self(time.0 / 1_000_000)
    }

    /// The date of a payment that has yeses at these times, or the front of logs with these heads.
    pub fn of_votes(quorum: Quorum, times: Vec<Timestamp>) -> Self {
        Self::reached_by(quorum.validators() - quorum.size() + 1, times)
    }

    pub fn of_receipt(quorum: Quorum, receipt: &Receipt) -> Self {
        Self::of_votes(quorum, receipt.0.votes().map(|vote| vote.timestamp).collect())
    }

    /// The date before which logs that are whole up to these times show every confirmed payment.
    pub fn seen_by(quorum: Quorum, times: Vec<Timestamp>) -> Self {
        Self::reached_by(2 * (quorum.validators() - quorum.size()) + quorum.byzantine() + 1, times)
    }

    fn reached_by(count: usize, mut times: Vec<Timestamp>) -> Self {
        times.len().checked_sub(count).map_or(Self::NONE, |at| Self::of(*times.select_nth_unstable(at).1))
    }
}

impl Vouched {
    pub fn push(&mut self, end: Address, date: Date) {
        self.0.push_back((end.location(0), date));
        self.0.drain(..self.0.len().saturating_sub(MAX_VOUCHED));
    }

    /// The latest date for one who has read up to `location`.
    pub fn at(&self, location: Location) -> Date {
        let passed = self.0.partition_point(|&(end, _)| end <= location);
        passed.checked_sub(1).map_or(Date::NONE, |last| self.0[last].1)
    }
}

impl Store {
    /// Whether a receipt is far ahead of the logs with which an empty journal is being filled. To import it would bring the front to the
    /// present, and every bank and till would read the rest of history again. Its holder keeps it, and the logs will most likely show it.
    pub fn is_too_early_for(&self, receipt: &Receipt) -> bool {
        let front = self.summary.read().front;
        self.journal.is_refilling()
            && !self.recall.read().sees_all
            && Date::of_receipt(self.network.quorum(), receipt).0 > front.0 + MAX_ISSUED_AHEAD.as_secs()
    }
}
