//! A bank's feed: the outcomes that concern it, in journal order, with their proofs.

use foldhash::HashSet;
use tallyline_protocol::{BankIndex, Extract, Place, Terms, wire};
use tallyline_service::api::archive::FeedPage;
use tallyline_service::api::text::Base64;

use super::{Inquiry, Parcel};
use crate::address::{Address, Spot};
use crate::cursor::Cursor;
use crate::disk::Direction;
use crate::error::Result;
use crate::holdings::Holdings;
use crate::tally::{Ballot, Tally};

/// A page ends at whichever of these it reaches first, which keeps it to a few megabytes.
const MAX_OUTCOMES_SCANNED: usize = 4096;
const MAX_RECORDS: usize = 4096;
const MAX_PAYMENTS: usize = 4096;
const MAX_PROOF_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Page {
    records: HashSet<Address>,
    payments: Vec<(Terms, Vec<Place>)>,
    proofs: Vec<Base64>,
    proof_bytes: usize,
}

impl Holdings {
    /// From where a cursor resumes, up to the end of what may be served.
    pub fn unread(&self, cursor: Cursor) -> (Spot, Spot) {
        let summary = self.summary.read();
        (summary.runs.resume(cursor, summary.end), summary.end.spot(0))
    }

    pub fn cursor(&self, spot: Spot) -> Cursor {
        self.summary.read().runs.cursor(spot)
    }

    /// The cursor after all that has been announced so far.
    pub fn newest_cursor(&self) -> Cursor {
        let summary = self.summary.read();
        summary.runs.cursor(summary.end.spot(0))
    }
}

impl Inquiry<'_> {
    /// The page after `cursor`, and whether there is anything on it.
    pub fn feed(&mut self, bank: BankIndex, cursor: Cursor) -> Result<(FeedPage, bool)> {
        let (from, end) = self.holdings.unread(cursor);
        let mut page = Page::default();
        let next = self.fill(&mut page, bank, from, end)?;
        let has_news = !page.payments.is_empty() || !page.proofs.is_empty();
        let mut records = Vec::from_iter(page.records);
        records.sort_unstable();
        let records =
            records.into_iter().map(|address| self.holdings.record(address)).collect::<Result<_>>()?;
        let page = FeedPage {
            cursor: self.holdings.cursor(next).to_string(),
            more: next < end,
            caught_up_to: self.caught_up_to,
            horizon: self.horizon,
            extract: Base64(wire::encode(&Extract { records, payments: page.payments })),
            proofs: page.proofs,
        };
        Ok((page, has_news))
    }

    /// Returns the first spot that it did not get to.
    fn fill(&mut self, page: &mut Page, bank: BankIndex, from: Spot, end: Spot) -> Result<Spot> {
        let range = [from.address().0]..=[end.address().0 - 1];
        let rows =
            self.holdings.index.outcomes.scan(range, Direction::Ascending, MAX_OUTCOMES_SCANNED + 1)?;
        for ([address], _) in
            rows.iter().take(MAX_OUTCOMES_SCANNED).filter(|(_, banks)| banks.contains(&bank))
        {
            if let Some(stopped) = self.add_outcome(page, bank, Address(*address), from)? {
                return Ok(stopped);
            }
        }
        Ok(rows.get(MAX_OUTCOMES_SCANNED).map_or(end, |([address], _)| Address(*address).spot(0)))
    }

    /// Returns where it stopped, if the page filled up.
    fn add_outcome(
        &mut self,
        page: &mut Page,
        bank: BankIndex,
        address: Address,
        from: Spot,
    ) -> Result<Option<Spot>> {
        let outcome = self.holdings.outcome(address)?;
        let (parcel, tally) = (self.parcel(outcome.bundle)?, self.tally(outcome.bundle)?);
        let mut backing = Backing::new(&tally);
        for (index, payment) in
            parcel.payments().iter().enumerate().filter(|(index, _)| address.spot(*index) >= from)
        {
            if page.is_full() {
                return Ok(Some(address.spot(index)));
            }
            let terms = payment.terms;
            if outcome.dead.contains(index) && terms.payer.bank == bank {
                let dossier = self.dossier_of(*payment)?;
                let rivals = self.rivals(&dossier)?;
                page.add_proof(self.death(&dossier, &rivals)?);
            } else if outcome.confirmed.contains(index) && terms.payee.bank == bank {
                let is_plain = !matches!(*parcel, Parcel::Imported(_)) && !terms.is_self_payment();
                if is_plain && backing.add_quorum(index, self.quorum.size(), &mut page.records) {
                    page.payments.push((terms, vec![self.bundle(outcome.bundle)?.place(index)]));
                } else {
                    let dossier = self.dossier_of(*payment)?;
                    page.add_proof(self.receipt(&dossier)?);
                }
            }
        }
        Ok(None)
    }
}

impl Page {
    fn is_full(&self) -> bool {
        self.records.len() >= MAX_RECORDS
            || self.payments.len() >= MAX_PAYMENTS
            || self.proof_bytes >= MAX_PROOF_BYTES
    }

    fn add_proof(&mut self, proof: Base64) {
        self.proof_bytes += proof.0.len();
        self.proofs.push(proof);
    }
}

/// Chooses the records that back a bundle's payments. It prefers the same validators for every bundle, so that
/// neighbouring bundles share their records.
struct Backing<'a> {
    /// Each with whether its record is on the page.
    ballots: Vec<(&'a Ballot, bool)>,
    /// How many of those on the page leave nothing out.
    whole: usize,
}

impl<'a> Backing<'a> {
    fn new(tally: &'a Tally) -> Self {
        let mut ballots: Vec<_> = tally.ballots().iter().map(|ballot| (ballot, false)).collect();
        ballots.sort_by_key(|(ballot, _)| ballot.validator);
        Self { ballots, whole: 0 }
    }

    /// Adds the records of a quorum for one payment, unless it has none in this bundle alone.
    fn add_quorum(&mut self, index: usize, needed: usize, records: &mut HashSet<Address>) -> bool {
        if self.whole >= needed {
            return true;
        }
        if self.ballots.iter().filter(|(ballot, _)| ballot.covers(index)).count() < needed {
            return false;
        }
        for (ballot, added) in self.ballots.iter_mut().filter(|(ballot, _)| ballot.covers(index)).take(needed)
        {
            if !std::mem::replace(added, true) {
                records.insert(ballot.source);
                self.whole += usize::from(ballot.exclusions.is_empty());
            }
        }
        true
    }
}
