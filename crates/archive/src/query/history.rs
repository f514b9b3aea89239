//! Lists of payments: an account's history, those with one reference, and the stream of what an account is paid.

use std::fmt;
use std::str::FromStr;

use tallyline_api::archive::{History, Incoming};
use tallyline_protocol::{Account, Fate, Format, Offset, Payment, PaymentId, Terms};

use super::QueryContext;
use crate::address::Location;
use crate::cursor::{BadCursor, Cursor, Runs, parse_pair};
use crate::disk::{Direction, Search, Table, account_tag, line_tag, search_tag};
use crate::error::{Error, Result};

/// Each has a receipt of its own, which bounds what a slow stream holds to about a megabyte.
const STREAM_PAYMENTS: usize = 32;

/// A page ends early once it has read this much, which takes about a tenth of a second.
const PAGE_WORK: usize = 1 << 16;
/// How far a search by reference looks for what is in one payment's way.
const MAX_RIVAL_ROWS: usize = 1024;

/// The last two words of the highest key that a page of outgoing payments may have. For confirmed payments, which are
/// listed in the journal's order, it is a run and the highest location in that run's journal.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct HistoryCursor(u64, u64);

impl QueryContext<'_> {
    /// The valid payments seen from an account that end `above` a point, highest range first. With no point, those of
    /// format 1 are among them.
    pub fn outgoing(
        &mut self,
        payer: &Account,
        above: Option<Offset>,
        from: HistoryCursor,
        limit: usize,
    ) -> Result<History> {
        let unconfirmed_horizon = self.store.recall.read().unconfirmed_horizon();
        let (lowest, mut horizon, mut rows) =
            (above.unwrap_or_default().0.saturating_add(1), self.horizon, Vec::new());
        for format in [Format::Two].into_iter().chain(above.is_none().then_some(Format::One)) {
            let tag = line_tag(payer, format);
            let range = [tag, lowest, 0]..=[tag, from.0, from.1];
            rows.extend(self.store.index.outgoing.scan(range, Direction::Descending, limit + 1)?);
        }
        rows.sort_by_key(|&([_, end, id], _)| std::cmp::Reverse((end, id)));
        let (mut payments, mut unread) = (Vec::new(), rows.iter());
        for (_, listed) in unread.by_ref().take(limit) {
            let terms = self.payment(listed.location)?.terms;
            if let Some(known) = self.find(terms.id(&self.store.network))?.filter(|_| terms.payer == *payer) {
                let judged = self.judge(&known)?;
                horizon = horizon.max(self.may_have_forgotten(&known, &judged).then_some(terms.issued_at));
                payments.push(self.status(&known, &judged));
            }
            if self.work >= PAGE_WORK {
                break;
            }
        }
        let next = unread.next().map(|&([_, end, id], _)| HistoryCursor(end, id).to_string());
        Ok(History {
            payments,
            next,
            caught_up_to: self.caught_up_to,
            horizon,
            unconfirmed_horizon,
            fresh: false,
        })
    }

    /// The confirmed payments to an account, newest first.
    pub fn incoming(&mut self, payee: &Account, from: HistoryCursor, limit: usize) -> Result<History> {
        let is_match = |terms: &Terms| terms.payee == *payee;
        self.confirmed(&self.store.index.incoming, account_tag(payee), is_match, from, limit)
    }

    /// The confirmed payments of one list by reference, the last issued first, and the ids of those that are undecided.
    ///
    /// The logs that the archive holds need not be those of a payment's
    /// voters, so they show only that every earlier payment has been *seen*. A page is therefore caught up no further than
    /// the time from which a pending payment on it can have had a receipt. A dead one holds up nothing.
    ///
    /// No long search is made here. Such a payment counts as pending until the writer's own search has ruled it out.
    pub fn with_reference(
        &mut self,
        search: Search,
        from: HistoryCursor,
        limit: usize,
    ) -> Result<(History, Vec<PaymentId>)> {
        self.max_rows = self.max_rows.min(MAX_RIVAL_ROWS);
        let tag = search_tag(&search);
        let horizon = self.horizon.max(self.store.recall.read().horizons.get(&tag).copied());
        let (range, mut caught_up_to) = ([tag, 0, 0]..=[tag, from.0, from.1], self.caught_up_to);
        let rows = self.store.index.references.scan(range, Direction::Descending, limit + 1)?;
        let (mut payments, mut undecided, mut unread) = (Vec::new(), Vec::new(), rows.iter());
        for &(_, location) in unread.by_ref().take(limit) {
            let terms = self.payment(location)?.terms;
            if search.finds(&terms)
                && let Some(known) = self.find(terms.id(&self.store.network))?
            {
                let fate = match self.judge(&known) {
                    Err(Error::LongSearch) => Fate::Pending,
                    judged => judged?.fate,
                };
                undecided.extend(matches!(fate, Fate::Pending | Fate::Contested).then_some(known.id));
                match fate {
                    Fate::Confirmed => payments.push(self.own_status(&known)),
                    Fate::Pending => caught_up_to = caught_up_to.min(self.earliest_receipt(&known)),
                    Fate::Contested | Fate::Dead => {}
                }
            }
            if self.work >= PAGE_WORK {
                break;
            }
        }
        let next = unread.next().map(|&([_, issued_at, id], _)| HistoryCursor(issued_at, id).to_string());
        Ok((
            History { payments, next, caught_up_to, horizon, unconfirmed_horizon: None, fresh: false },
            undecided,
        ))
    }

    /// A page of the payments that a table lists under `tag`. Those that do not match only share the tag.
    fn confirmed(
        &mut self,
        table: &Table<2, Option<PaymentId>>,
        tag: u64,
        is_match: impl Fn(&Terms) -> bool,
        from: HistoryCursor,
        limit: usize,
    ) -> Result<History> {
        let horizon = self.horizon.max(self.store.recall.read().horizons.get(&tag).copied());
        let rows = table.scan([tag, 0]..=[tag, from.1], Direction::Descending, limit + 1)?;
        let (mut payments, mut unread) = (Vec::new(), rows.iter());
        for &([_, location], _) in unread.by_ref().take(limit) {
            let payment = self.announced(Location(location))?;
            if is_match(&payment.terms) {
                let known = self.with_votes(payment)?;
                payments.push(self.own_status(&known));
            }
            if self.work >= PAGE_WORK {
                break;
            }
        }
        let run = self.store.summary.read().runs.current();
        let next = unread.next().map(|&([_, location], _)| HistoryCursor(run, location).to_string());
        Ok(History {
            payments,
            next,
            caught_up_to: self.announced_up_to,
            horizon,
            unconfirmed_horizon: None,
            fresh: false,
        })
    }

    /// The next confirmed payments to an account, oldest first, and the cursor to go on from, if there may be more. Deposits are
    /// left out, since they are no takings.
    pub fn stream(&mut self, payee: &Account, cursor: Cursor) -> Result<(Vec<Incoming>, Option<Cursor>)> {
        let (tag, unlisted) = (account_tag(payee), self.store.unlisted(cursor)?);
        let range = [tag, unlisted.from.0]..=[tag, unlisted.end.0 - 1];
        let rows = self.store.index.incoming.scan(range, Direction::Ascending, STREAM_PAYMENTS)?;
        let (mut payments, mut last) = (Vec::new(), None);
        for ([_, location], _) in rows {
            let cursor = *last.insert(unlisted.cursor(Location(location).next()));
            let payment = self.announced(Location(location))?;
            if payment.terms.payee == *payee && payment.terms.payer != Account::treasury(payee.bank) {
                let known = self.with_votes(payment)?;
                let proof = self.receipt(&known)?;
                payments.push(Incoming { id: known.id, cursor: cursor.to_string(), proof });
            }
        }
        Ok((payments, last))
    }

    /// The payment at a location of an outcome.
    fn announced(&mut self, location: Location) -> Result<Payment> {
        self.payment(self.store.outcome(location.address())?.bundle.location(location.index()))
    }
}

impl HistoryCursor {
    /// Whether a list of confirmed payments can go on from here. A journal that was filled again has another order.
    pub fn fits(self, runs: &Runs) -> bool {
        self == Self::default() || runs.agrees(self.0, Location(self.1))
    }
}

impl Default for HistoryCursor {
    fn default() -> Self {
        Self(u64::MAX, u64::MAX)
    }
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.0, self.1)
    }
}

impl FromStr for HistoryCursor {
    type Err = BadCursor;
    fn from_str(text: &str) -> std::result::Result<Self, BadCursor> {
        parse_pair(text).map(|(first, second)| Self(first, second))
    }
}
