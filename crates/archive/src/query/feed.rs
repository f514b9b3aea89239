//! A bank's two feeds, in journal order, with their proofs. Nothing is searched for here: each item takes O(n) reads.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use tallyline_api::archive::FeedPage;
use tallyline_api::text::Base64;
use tallyline_protocol::{BankIndex, Extract, Payment, Place, Record, Round, VoidVotes, wire};

use super::{Contents, QueryContext};
use crate::address::{Address, Location};
use crate::cursor::{Cursor, Unlisted};
use crate::disk::{Direction, Entry};
use crate::error::{Error, Result};
use crate::known_payment::Judgement;
use crate::store::Store;
use crate::tally::{BundleTally, HeldBallot};

/// A page ends at whichever of these it reaches first.
const MAX_OUTCOMES_SCANNED: usize = 4096;
const MAX_PAYMENTS: usize = 4096;
const PAGE_BYTES: usize = 3 << 20;
const MAX_PROOF_BYTES: usize = 1 << 20;
/// A payment whose records would be more than this goes as a receipt. So even in base64 a page is under 16 MiB, which a
/// bank will read.
const MAX_BACKING_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Page {
    records: BTreeMap<Address, Record>,
    payments: Vec<(Payment, Vec<Place>)>,
    proofs: Vec<Base64>,
    void: Vec<Base64>,
    extract_bytes: usize,
    proof_bytes: usize,
}

impl<'a> QueryContext<'a> {
    /// The page after `cursor`, and whether there is anything on it. The bank has read its exceptions up to `exceptions`.
    pub fn feed(&mut self, bank: BankIndex, cursor: Cursor, exceptions: Cursor) -> Result<(FeedPage, bool)> {
        let (unlisted, mut page) = (self.unlisted(bank, cursor, exceptions)?, Page::default());
        let next = self.fill(&mut page, bank, unlisted.from, unlisted.end)?;
        self.finish(page, unlisted.cursor(next), next < unlisted.end)
    }

    /// The same, with the payments only named.
    pub fn feed_of_ids(
        &mut self,
        bank: BankIndex,
        cursor: Cursor,
        exceptions: Cursor,
    ) -> Result<(FeedPage, bool)> {
        let unlisted @ Unlisted { from, end, .. } = self.unlisted(bank, cursor, exceptions)?;
        let (listed, next) = self.store.announced((from, end), |banks| banks.contains(&bank))?;
        let named = Vec::from_iter(listed.iter().filter(|it| !it.is_scattered).map(|it| it.id));
        let (page, _) = self.finish(Page::default(), unlisted.cursor(next), next < end)?;
        Ok((FeedPage { named: Some(Base64(wire::encode(&named))), ..page }, !named.is_empty()))
    }

    /// The same for the bank's exceptions. Each journal has its own votes for a void payment, so these cursors have no date.
    pub fn exceptions(&mut self, bank: BankIndex, cursor: Cursor) -> Result<(FeedPage, bool)> {
        self.raise_horizon(bank);
        self.horizon = self.horizon.max(self.store.recall.read().exceptions_horizon(bank));
        let ((from, end), bank, mut page) = (self.store.unread(cursor), bank.0.into(), Page::default());
        for row in self.store.index.exceptions.walk([bank, from.0]..=[bank, end.0 - 1]) {
            let location = Location(row?.0[1]);
            if page.is_full() {
                return self.finish(page, self.store.cursor(location), true);
            }
            self.add_exception(&mut page, location)?;
        }
        self.finish(page, self.store.cursor(end), false)
    }

    fn unlisted(&mut self, bank: BankIndex, cursor: Cursor, exceptions: Cursor) -> Result<Unlisted<'a>> {
        self.raise_horizon(bank);
        let (unlisted, (from, _)) = (self.store.unlisted(cursor)?, self.store.unread(exceptions));
        let unread = [bank.0.into(), from.0]..=[bank.0.into(), u64::MAX];
        let first = self.store.index.exceptions.scan(unread, Direction::Ascending, 1)?.pop();
        Ok(unlisted.lacking_from(first.map(|([_, location], ())| Location(location))))
    }

    /// It must come before the feed's end is read, so that a payment in doubt is either covered or before that end.
    fn raise_horizon(&mut self, bank: BankIndex) {
        self.horizon = self.horizon.max(self.store.recall.read().horizons.get(&bank.0.into()).copied());
    }

    fn add_exception(&mut self, page: &mut Page, location: Location) -> Result<()> {
        match self.store.journal.read(location.address())? {
            Entry::Outcome(outcome) => {
                let payment = self.payment(outcome.bundle.location(location.index()))?;
                let known = self.with_votes(payment)?;
                page.add_proof(self.receipt(&known)?);
            }
            Entry::Release(proof, _) => proof.voids.iter().for_each(|votes| page.add_void(votes)),
            other => {
                let report = other.void_report(location).ok_or(Error::DamagedIndex)?;
                let known = self.find_at(report.copy)?.ok_or(Error::DamagedIndex)?;
                let judged = Judgement::against(self, &known, &report.rivals)?;
                page.add_void(&self.void_votes(&known, &judged)?);
            }
        }
        Ok(())
    }

    fn finish(&self, page: Page, next: Cursor, more: bool) -> Result<(FeedPage, bool)> {
        let has_news = !page.payments.is_empty() || page.proof_bytes > 0;
        let records = page.records.into_values().collect();
        let page = FeedPage {
            cursor: next.to_string(),
            more,
            caught_up_to: self.announced_up_to,
            horizon: self.horizon,
            fresh: false,
            undecided: Vec::new(),
            extract: Base64(wire::encode(&Extract { records, payments: page.payments })),
            proofs: page.proofs,
            void: page.void,
            named: None,
        };
        Ok((page, has_news))
    }

    /// Returns the first location that it did not get to.
    fn fill(&mut self, page: &mut Page, bank: BankIndex, from: Location, end: Location) -> Result<Location> {
        let range = [from.address().0]..=[end.address().0 - 1];
        let rows = self.store.index.outcomes.scan(range, Direction::Ascending, MAX_OUTCOMES_SCANNED + 1)?;
        for ([address], _) in
            rows.iter().take(MAX_OUTCOMES_SCANNED).filter(|(_, banks)| banks.contains(&bank))
        {
            if let Some(stopped) = self.add_outcome(page, bank, Address(*address), from)? {
                return Ok(stopped);
            }
        }
        Ok(rows.get(MAX_OUTCOMES_SCANNED).map_or(end, |([address], _)| Address(*address).location(0)))
    }

    /// Returns where it stopped, if the page filled up.
    fn add_outcome(
        &mut self,
        page: &mut Page,
        bank: BankIndex,
        address: Address,
        from: Location,
    ) -> Result<Option<Location>> {
        let outcome = self.store.outcome(address)?;
        let (contents, tally) = (self.contents(outcome.bundle)?, self.tally(outcome.bundle)?);
        let mut backing = Backing::new(&tally);
        for (index, payment) in
            contents.payments().iter().enumerate().filter(|(index, _)| address.location(*index) >= from)
        {
            if page.is_full() {
                return Ok(Some(address.location(index)));
            }
            let terms = payment.terms;
            if !outcome.confirmed.contains(index)
                || outcome.scattered.contains(index)
                || (terms.payee.bank != bank && terms.payer.bank != bank)
            {
                continue;
            }
            let is_logged = !matches!(*contents, Contents::Imported(_));
            if let Some(ballots) = backing.more_for(index, self.quorum.size()).filter(|_| is_logged) {
                page.add_payment(
                    self.store,
                    ballots,
                    (*payment, vec![self.bundle(outcome.bundle)?.place(index)]),
                )?;
            } else {
                self.add_split(page, *payment)?;
            }
        }
        Ok(None)
    }

    /// Adds a payment whose quorum is in several bundles. It needs a receipt only if the logs lack some of its votes,
    /// or have them in records that are too large.
    fn add_split(&mut self, page: &mut Page, payment: Payment) -> Result<()> {
        let known = self.with_votes(payment)?;
        let mut logged = known.confirming(self.quorum);
        logged.retain(|stored| !stored.is_imported());
        // Prefer short votes, and then early ones. The payment was announced by the earliest, so those lie in few bundles.
        logged.sort_by_key(|stored| (stored.ballot.weight, stored.ballot.source));
        let quorum = logged.get(..self.quorum.size());
        let Some(quorum) = quorum.filter(|quorum| fit_a_page(quorum.iter().map(|stored| stored.ballot)))
        else {
            page.add_proof(self.receipt(&known)?);
            return Ok(());
        };
        let copies = BTreeSet::from_iter(quorum.iter().map(|stored| stored.location));
        let place = |location: Location| Ok(self.bundle(location.address())?.place(location.index()));
        let places = copies.into_iter().map(place).collect::<Result<_>>()?;
        page.add_payment(self.store, quorum.iter().map(|stored| stored.ballot), (payment, places))
    }
}

impl Page {
    fn is_full(&self) -> bool {
        self.extract_bytes + self.proof_bytes >= PAGE_BYTES
            || self.payments.len() >= MAX_PAYMENTS
            || self.proof_bytes >= MAX_PROOF_BYTES
    }

    fn add_payment<'a>(
        &mut self,
        store: &Store,
        ballots: impl IntoIterator<Item = &'a HeldBallot>,
        payment: (Payment, Vec<Place>),
    ) -> Result<()> {
        for ballot in ballots {
            if let btree_map::Entry::Vacant(slot) = self.records.entry(ballot.source) {
                self.extract_bytes += wire::encode(slot.insert(store.record(ballot.source)?)).len();
            }
        }
        self.extract_bytes += wire::encode(&payment).len();
        self.payments.push(payment);
        Ok(())
    }

    fn add_void(&mut self, votes: &VoidVotes) {
        let votes = wire::encode(votes);
        self.proof_bytes += votes.len();
        self.void.push(Base64(votes));
    }

    fn add_proof(&mut self, proof: Base64) {
        self.proof_bytes += proof.0.len();
        self.proofs.push(proof);
    }
}

fn fit_a_page<'a>(ballots: impl Iterator<Item = &'a HeldBallot>) -> bool {
    ballots.map(|ballot| (usize::from(ballot.weight) + 1) * HeldBallot::WEIGHT_BYTES).sum::<usize>()
        <= MAX_BACKING_BYTES
}

/// Chooses the records that back a bundle's payments. It prefers small ones, which no liar has padded, and then the same
/// validators for every bundle, so that neighbouring bundles share their records.
struct Backing<'a> {
    /// Each with whether its record is on the page.
    ballots: Vec<(&'a HeldBallot, bool)>,
    /// How many of those on the page leave nothing out.
    whole: usize,
}

impl<'a> Backing<'a> {
    fn new(tally: &'a BundleTally) -> Self {
        let first_round = tally.ballots().iter().filter(|ballot| ballot.round() == Round::FIRST);
        let mut ballots: Vec<_> = first_round.map(|ballot| (ballot, false)).collect();
        ballots.sort_by_key(|(ballot, _)| (ballot.weight, ballot.validator));
        Self { ballots, whole: 0 }
    }

    /// The ballots that the page still needs for one payment. `None` unless this bundle alone has a quorum for it that fits.
    fn more_for(&mut self, index: usize, needed: usize) -> Option<Vec<&'a HeldBallot>> {
        let mut more = Vec::new();
        if self.whole >= needed {
            return Some(more);
        }
        let quorum: Vec<_> = self
            .ballots
            .iter_mut()
            .filter(|(ballot, _)| ballot.is_first_round_yes(index))
            .take(needed)
            .collect();
        if quorum.len() < needed || !fit_a_page(quorum.iter().map(|(ballot, _)| *ballot)) {
            return None;
        }
        for (ballot, added) in quorum {
            if !std::mem::replace(added, true) {
                more.push(*ballot);
                self.whole += usize::from(ballot.exclusions().is_empty());
            }
        }
        Some(more)
    }
}
