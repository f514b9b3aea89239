//! How far accounts' lines are settled, without the proofs.
//!
//! Banks between them ask this about every payment, so a payment costs only its row in its payer's list. Whether it is confirmed is
//! read once for its whole bundle. Only a point that some unconfirmed payment claims is looked up in the journal.

use tallyline_api::archive::{Reached, SurveyedLine};
use tallyline_protocol::{Account, BankIndex, Offset, RangeSet};

use super::QueryContext;
use crate::address::Location;
use crate::disk::{Direction, account_tag};
use crate::error::Result;
use crate::tally::BundleTally;

/// A survey ends once it has read this much, which takes about a tenth of a second.
const SURVEY_WORK: usize = 1 << 16;
/// No line has more rows read in one survey, so a busy one leaves time for the others.
const LINE_ROWS: usize = 4096;
/// What a search of the index counts as, against one more row.
const ROWS_PER_SEARCH: usize = 16;
impl QueryContext<'_> {
    /// One answer for each line. Those that there was no time for ask for more.
    pub fn survey(&mut self, bank: BankIndex, lines: &[SurveyedLine]) -> Result<Vec<Reached>> {
        let reached = lines.iter().map(|line| self.survey_line(bank, line)).collect();
        // A confirmation's votes are in the summary before any tally shows it.
        self.read_up_to = self.read_up_to.max(self.store.summary.read().end);
        reached
    }

    fn survey_line(
        &mut self,
        bank: BankIndex,
        &SurveyedLine { key, from, until }: &SurveyedLine,
    ) -> Result<Reached> {
        if from >= until || self.work >= SURVEY_WORK {
            return Ok(Reached { to: from, more: from < until });
        }
        let (payer, mut to) = (Account { bank, key }, Offset(from));
        let (tag, mut spent, mut doubted) = (account_tag(&payer), Vec::new(), Vec::new());
        let wanted = [tag, from + 1, 0]..=[tag, until, u64::MAX];
        let rows = self.store.index.outgoing.scan(wanted, Direction::Ascending, LINE_ROWS)?;
        self.work += ROWS_PER_SEARCH + rows.len();
        let read_until = rows.get(LINE_ROWS - 1).map_or(until, |&([_, end, _], _)| end);
        for ([_, end, _], listed) in rows {
            if self.was_confirmed(listed.location)? { &mut spent } else { &mut doubted }
                .push(listed.claim(end).range);
        }
        // Another account could have this one's tag. Its row must not pass for that of a payment which is still open here.
        let doubted = RangeSet::from(doubted);
        let mut spent = spent.into_iter().filter(|&range| doubted.missing(range).eq([range])).peekable();
        let stop_at = self.work + LINE_ROWS;
        while to.0 < read_until && self.work < stop_at {
            if let Some(range) = spent.next_if(|range| range.start <= to) {
                to = to.max(range.end);
                continue;
            }
            self.work += 2 * ROWS_PER_SEARCH;
            let Some(end) = self.settled_past(&payer, to)? else {
                return Ok(Reached { to: to.0, more: false });
            };
            to = end;
        }
        Ok(Reached { to: to.0, more: to.0 < until })
    }

    fn was_confirmed(&mut self, copy: Location) -> Result<bool> {
        if let Some(was_confirmed) = self.store.known_confirmed.lock().get(copy) {
            return Ok(was_confirmed);
        }
        self.work += ROWS_PER_SEARCH;
        let tally = self.store.index.tally(copy.address(), BundleTally::clone)?;
        self.store.known_confirmed.lock().insert(copy.address(), &tally);
        Ok(tally.verdicts.confirmed.contains(copy.index()))
    }
}
