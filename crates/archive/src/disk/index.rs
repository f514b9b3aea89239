//! The index: every way from a question to an address in the journal.
//!
//! Ids, accounts and references are cut to 64-bit tags. That only narrows a search: whoever follows a row reads the payment
//! and compares it in full, so a collision costs a read and never a wrong answer.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tallyline_api::delivery::Audience;
use tallyline_cold::TieredDisk;
use tallyline_protocol::{
    Account, Amount, BankIndex, BundleRoot, Claim, Domain, Format, Kind, Offset, Payment, PaymentId, Quorum,
    Record, Run, SealHeader, Sequence, Stamp, Tally, Terms, Timestamp, ValidatorIndex, ValidatorSet, Vote,
    wire,
};
use tallyline_store::File;

use super::logs::Logs;
use super::losses::Losses;
use super::table::{Layered, Table, Value};
use super::{Checkpoint, Direction, Outcome, Search, VoidReport};
use crate::address::{Address, Bitmap, Location, without};
use crate::cold::Cold;
use crate::dates::Date;
use crate::error::{Error, Result};
use crate::tally::{BundleTally, HeldBallot, News, Trust};

pub(crate) const TABLES: u8 = 24;
const TALLIES: u8 = 0;
const ROOTS: u8 = 1;
/// What a checkpoint starts with. An index that has another is built again. Raise the number whenever a key, a value, the
/// checkpoint, or the rule for which rows exist changes.
const LAYOUT: &[u8] = b"archive index 11\n";

#[cfg(test)]
thread_local! {
    pub(crate) static COPIES_WALKED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

pub(crate) struct Index {
    disk: Arc<tallyline_store::Index>,
    /// Its folder, if that has cold storage behind it.
    pub tier: Option<Arc<TieredDisk>>,
    /// Root → the bundle.
    roots: Table<4, Address>,
    /// Bundle → its stamps so far.
    tallies: Table<1, BundleTally>,
    logs: Logs,
    /// Validator, a record from another branch of its log.
    pub branches: Table<2, ()>,
    /// Id, location in a bundle where it has a vote. A review removes those that only repeat votes.
    voted: Table<2, ()>,
    /// Id, location in a bundle where it was listed before it had a vote. A payer can make any number of these.
    unvoted: Table<2, ()>,
    /// Id, the first report of its death.
    deaths: Table<2, ()>,
    /// Validator and sequence number, or validator and time; a hash of the vote → where it waits for its log.
    awaited: [Table<3, Address>; 2],
    /// Id, an entry with such votes for the payment.
    awaited_for: Table<2, ()>,
    /// Bank, location in an outcome or a report.
    pub exceptions: Table<2, ()>,
    /// Payer, end of the range, id → what the payment claims, and any location that holds it. Anyone can make
    /// copies of a payment, so they share a row. A payer who finds two ids with one tag hides only a payment of its own.
    /// A payment that may be forged waits for its check: see [`BundleTally::add_all`].
    pub outgoing: Table<3, Listed>,
    /// Payer, end of a range, an entry that was handed in and releases it → the range's start.
    pub releases: Table<3, Offset>,
    /// Payee, location in the outcome that confirms the payment → its id, if the payee's tills get it.
    pub incoming: Table<2, Option<PaymentId>>,
    /// [`Search`], `issued_at`, id → any location that holds the payment. It is listed from its first vote, so a search
    /// also meets what is pending, and unlisted while it is [ruled out](Self::rule_out). A payment with no reference has no row.
    pub references: Table<3, Location>,
    /// Id → a valid copy of the payment, if it has ever been ruled out.
    once_ruled_out: Table<1, Location>,
    /// Outcome → the banks whose feeds show it.
    pub outcomes: Table<1, Vec<BankIndex>>,
    /// The bundles that were open when the review queue had no room for them, and have not been seen to be closed since.
    pub parked: Table<1, ()>,
    pub losses: Losses,
    /// The entries that other archives copy, since no log may show them: receipts, awaited votes and evidence.
    pub imported: Table<1, ()>,
    /// Root; an imported receipt that has votes on that bundle, with its payment's position in the bundle.
    named: Table<5, ()>,
    /// Date → the entry with which the journal's front reached it.
    pub fronts: Table<1, Address>,
}

/// A payment in its payer's list. Its numbers are kept as differences, which are short.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Listed {
    amount: Amount,
    /// From its `known` to its offset.
    unknown: Amount,
    run: Option<Run>,
    kind: Kind,
    pub location: Location,
}

impl Listed {
    /// What it claims, if its range has this end.
    pub fn claim(&self, end: u64) -> Claim {
        let start = end.saturating_sub(self.amount.0);
        let range = tallyline_protocol::Range { start: Offset(start), end: Offset(end) };
        Claim { range, known: Offset(start.saturating_sub(self.unknown.0)), run: self.run, kind: self.kind }
    }
}

/// A bundle that has got stamps, with what [`BundleTally::add_all`] said.
pub(crate) type Stamped = (Address, News);

/// A bundle's payments, for any thread to read.
pub(crate) trait Payments: Send + Sync + 'static {
    /// The terms at a position that exists.
    fn terms(&self, index: usize) -> &Terms;
    /// The id there, which may have to be hashed.
    fn id(&self, index: usize) -> PaymentId;
}

/// What another archive can be asked for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Name {
    Bundle(BundleRoot),
    Record(ValidatorIndex, Sequence),
    /// The notice that stands in for a bundle of that record.
    Lost(ValidatorIndex, Sequence, BundleRoot),
}

pub(crate) fn account_tag(account: &Account) -> u64 {
    words(&Domain::Account.hash(account).0)[0]
}

/// An account has a line for each format, and payments on different lines have nothing to do with each other.
pub(crate) fn line_tag(account: &Account, format: Format) -> u64 {
    account_tag(account) ^ u64::from(format == Format::One)
}

pub(crate) fn search_tag(search: &Search) -> u64 {
    words(&Domain::Payment.hash(&search.list()).0)[0]
}

pub(crate) fn id_tag(id: &PaymentId) -> u64 {
    words(&id.0)[0]
}

/// Only rows of one validator and sequence number are told apart by this.
fn awaited_keys(stored @ (_, vote): &(BundleRoot, Vote)) -> [[u64; 3]; 2] {
    let tag = words(&Domain::Vote.hash(stored).0)[0];
    [vote.sequence.0, vote.timestamp.0].map(|due| [vote.validator.0.into(), due, tag])
}

fn outgoing_key(terms: &Terms, id: &PaymentId) -> [u64; 3] {
    [line_tag(&terms.payer, terms.format), terms.range().end.0, id_tag(id)]
}

fn reference_keys(terms: &Terms, id: &PaymentId) -> impl Iterator<Item = [u64; 3]> + use<> {
    let (issued_at, id) = (terms.issued_at.0, id_tag(id));
    Search::of(terms).map(move |search| [search_tag(&search), issued_at, id])
}

/// Leaves it to another thread to make the `rows` of the payments at these positions.
fn defer<const N: usize, V: Value, R: IntoIterator<Item = ([u64; N], V)>>(
    table: &Table<N, V>,
    payments: &Arc<impl Payments>,
    positions: &Bitmap,
    rows: impl Fn(usize, &Terms, &PaymentId) -> R + Send + 'static,
) {
    if positions.is_empty() {
        return;
    }
    let (payments, positions) = (payments.clone(), positions.clone());
    let rows_at = move |index| rows(index, payments.terms(index), &payments.id(index));
    table.defer(move || positions.iter().flat_map(rows_at).collect());
}

fn locations(table: &Table<2, ()>, tag: u64) -> impl Iterator<Item = Result<Location>> {
    table.walk([tag, 0]..=[tag, u64::MAX]).map(|row| row.map(|([_, location], ())| Location(location)))
}

fn words(hash: &[u8; 32]) -> [u64; 4] {
    std::array::from_fn(|word| u64::from_be_bytes(hash.as_chunks().0[word]))
}

impl Index {
    /// Durably leaves `folder` with an empty index that has no checkpoint.
    pub fn erase(folder: &Path) -> Result<()> {
        Self::create(folder, &Cold::default()).map(drop)
    }

    /// Makes an empty index, durably, in place of whatever is in `folder`.
    pub fn create(folder: &Path, cold: &Cold) -> Result<Self> {
        tallyline_cold::forget(folder)?;
        let (disk, tier) = cold.index_disk(folder)?;
        Ok(Self::new(tallyline_store::Index::create(disk, TABLES)?, tier))
    }

    /// The index in `folder` and the checkpoint that it shows, unless there has been none of this [`LAYOUT`].
    pub fn open(folder: &Path, cold: &Cold) -> Result<Option<(Self, Checkpoint)>> {
        if tallyline_cold::is_cold(folder) && !tallyline_cold::is_list_whole(folder)? {
            return Err(Error::DamagedIndex);
        }
        let (disk, tier) = cold.index_disk(folder)?;
        if disk.list()?.is_empty() {
            return Ok(None);
        }
        let index = Self::new(tallyline_store::Index::open(disk, TABLES)?, tier);
        Ok(index.checkpoint().map(|checkpoint| (index, checkpoint)))
    }

    /// The checkpoint that is on the disk now.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.disk.view().note().strip_prefix(LAYOUT).and_then(|note| wire::decode(note).ok())
    }

    /// Has a thread fetch the files that are only in cold storage. Small ones come first. Of the large, the writer searches those of
    /// `roots` for each new bundle, and only a question about an old payment reads those of `tallies`.
    pub fn fetch_soon(&self) -> Result<()> {
        let Some(tier) = &self.tier else { return Ok(()) };
        let (mut names, stored) = (tier.cold(), tier.stored());
        let [roots, tallies] = [ROOTS, TALLIES].map(|table| self.disk.view().files_of(table));
        names.sort_by_key(|name| {
            let pieces = stored.get(name).map_or(0, |file| file.hashes().len());
            (pieces > 1, !roots.contains(name), tallies.contains(name), pieces)
        });
        Ok(tier.fetch_soon(names)?)
    }

    /// See [`tallyline_store::Index::files`].
    pub fn files(&self) -> Result<Vec<(String, Arc<dyn File>)>> {
        Ok(self.disk.files()?)
    }

    fn new(disk: tallyline_store::Index, tier: Option<Arc<TieredDisk>>) -> Self {
        let disk = Arc::new(disk);
        Self {
            tallies: Table::new(&disk, TALLIES),
            roots: Table::new(&disk, ROOTS),
            logs: Logs::new(&disk, 2),
            branches: Table::new(&disk, 22),
            voted: Table::new(&disk, 3),
            unvoted: Table::new(&disk, 4),
            deaths: Table::new(&disk, 5),
            awaited: [Table::new(&disk, 6), Table::new(&disk, 7)],
            awaited_for: Table::new(&disk, 19),
            exceptions: Table::new(&disk, 8),
            outgoing: Table::new(&disk, 9),
            releases: Table::new(&disk, 21),
            incoming: Table::new(&disk, 10),
            outcomes: Table::new(&disk, 11),
            parked: Table::new(&disk, 12),
            losses: Losses::new(&disk, [13, 14, 15]),
            references: Table::new(&disk, 16),
            once_ruled_out: Table::new(&disk, 20),
            imported: Table::new(&disk, 17),
            named: Table::new(&disk, 18),
            fronts: Table::new(&disk, 23),
            disk,
            tier,
        }
    }

    pub fn bundle(&self, root: &BundleRoot) -> Result<Option<Address>> {
        self.roots.get(words(&root.0))
    }

    /// Every bundle, and then every log's records in order, each with its address.
    pub fn names(&self) -> impl Iterator<Item = Result<(Name, Address)>> {
        let bundle = |(words, address): ([u64; 4], _)| {
            let root = std::array::from_fn(|byte| words[byte / 8].to_be_bytes()[byte % 8]);
            (Name::Bundle(BundleRoot(root)), address)
        };
        let record = |(validator, sequence, address)| (Name::Record(validator, sequence), address);
        let bundles = self.roots.walk([0; 4]..=[u64::MAX; 4]).map(move |row| row.map(bundle));
        bundles.chain(self.logs.all().map(move |row| row.map(record)))
    }

    pub fn tally<T>(&self, bundle: Address, look: impl FnOnce(&BundleTally) -> T) -> Result<T> {
        self.tallies.inspect([bundle.0], look)?.ok_or(Error::DamagedIndex)
    }

    /// The tallies of the bundles and receipts at these addresses.
    pub fn tallies_in(
        &self,
        addresses: Range<Address>,
    ) -> impl Iterator<Item = Result<(Address, BundleTally)>> {
        let rows = self.tallies.walk([addresses.start.0]..=[addresses.end.0 - 1]);
        rows.map(|row| row.map(|([address], tally)| (Address(address), tally)))
    }

    /// Every location at which a payment whose id has this tag has a vote.
    pub fn voted(&self, tag: u64) -> impl Iterator<Item = Result<Location>> {
        locations(&self.voted, tag)
    }

    /// The votes there.
    pub fn votes(&self, tag: u64) -> Result<Tally> {
        let mut votes = Tally::default();
        for copy in self.voted(tag) {
            let copy = copy?;
            self.tally(copy.address(), |tally| {
                tally.count_into(&mut votes, copy.index(), ValidatorSet::default())
            })?;
        }
        Ok(votes)
    }

    /// The other locations that may hold it.
    pub fn unvoted(&self, id: &PaymentId) -> impl Iterator<Item = Result<Location>> + use<'_> {
        locations(&self.unvoted, id_tag(id))
    }

    /// The reports that may be of its death, each with its position if the report is of a whole bundle.
    pub fn deaths(&self, id: &PaymentId) -> impl Iterator<Item = Result<Location>> + use<'_> {
        locations(&self.deaths, id_tag(id))
    }

    pub fn is_awaited(&self, vote: &(BundleRoot, Vote)) -> Result<bool> {
        Ok(self.awaited[0].get(awaited_keys(vote)[0])?.is_some())
    }

    /// The entries that may have awaited votes for a payment.
    pub fn awaited_for(&self, id: &PaymentId) -> impl Iterator<Item = Result<Address>> + use<'_> {
        locations(&self.awaited_for, id_tag(id)).map(|location| location.map(Location::address))
    }

    /// The entries with a vote of `validator` that its log passes, by number or by time, in going from `from` to `to`.
    pub fn awaited(
        &self,
        validator: ValidatorIndex,
        from: (Sequence, Timestamp),
        to: (Sequence, Timestamp),
    ) -> Result<BTreeSet<Address>> {
        let (validator, spans) = (validator.0.into(), [(from.0.0, to.0.0), (from.1.0, to.1.0)]);
        let passed = self.awaited.iter().zip(spans).filter(|(_, (from, to))| from < to);
        let rows = passed
            .flat_map(|(table, (from, to))| table.walk([validator, from, 0]..=[validator, to - 1, u64::MAX]));
        rows.map(|row| Ok(row?.1)).collect()
    }

    /// Up to `limit` consecutive records of a validator.
    pub fn log(&self, validator: ValidatorIndex, from: Sequence, limit: usize) -> Result<Vec<Address>> {
        let held = self.logs.from(validator, from, limit)?.into_iter().zip(from.0..=u64::MAX);
        Ok(held.map_while(|((held, address), next)| (held.0 == next).then_some(address)).collect())
    }

    /// The same, across holes.
    pub fn records_from(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        limit: usize,
    ) -> Result<Vec<Address>> {
        Ok(self.logs.from(validator, from, limit)?.into_iter().map(|(_, address)| address).collect())
    }

    /// A validator's first record from `from` on. It is a later one if `from` lies in a hole.
    pub fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>> {
        Ok(self.record_from(validator, from)?.map(|(held, _)| held))
    }

    /// The same, with its address.
    pub fn record_from(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
    ) -> Result<Option<(Sequence, Address)>> {
        Ok(self.logs.from(validator, from, 1)?.pop())
    }

    /// Where the front reached this date, if it has. All that is announced before that was confirmed earlier.
    pub fn first_dated(&self, date: Date) -> Result<Option<Address>> {
        Ok(self.fronts.scan([date.0]..=[u64::MAX], Direction::Ascending, 1)?.pop().map(|(_, first)| first))
    }

    /// How many tallies are held in memory for the next checkpoint. A late stamp brings a whole one back.
    pub fn changed_tallies(&self) -> usize {
        self.tallies.changed()
    }

    pub fn add_root(&self, root: &BundleRoot, bundle: Address) {
        self.roots.insert([(words(&root.0), bundle)]);
    }

    /// Notes an imported receipt, and the places that it has votes on.
    pub fn add_imported(&self, receipt: Address, places: impl Iterator<Item = (BundleRoot, usize)>) {
        self.imported.insert([([receipt.0], ())]);
        self.named.insert(places.map(|(root, position)| {
            let [a, b, c, d] = words(&root.0);
            ([a, b, c, d, receipt.location(position).0], ())
        }));
    }

    /// Notes a release that was handed in. Its bank gets it among the exceptions.
    pub fn add_release(&self, release: Address, payer: &Account, points: &[tallyline_protocol::Range]) {
        self.imported.insert([([release.0], ())]);
        self.exceptions.insert([([payer.bank.0.into(), release.location(0).0], ())]);
        self.releases
            .insert(points.iter().map(|range| ([account_tag(payer), range.end.0, release.0], range.start)));
    }

    pub fn await_logs(&self, bundle: Address, payments: &Bitmap) -> Result<()> {
        self.tallies.update([bundle.0], |tally| tally.verdicts.awaits_logs.unite(payments))
    }

    pub fn mark_logged(&self, bundle: Address, logged: &Bitmap) -> Result<()> {
        self.tallies.update([bundle.0], |BundleTally { verdicts, .. }| {
            verdicts.awaits_logs = without(&verdicts.awaits_logs, logged);
        })
    }

    /// See [`BundleTally::note_logged`]. A receipt's votes are in no log.
    pub fn note_logged(&self, bundle: Address, quorum: Quorum, forkers: ValidatorSet) -> Result<()> {
        let is_receipt =
            |tally: &BundleTally| tally.ballots().first().is_some_and(|ballot| ballot.source == bundle);
        if self.tally(bundle, |tally| tally.verdicts.awaits_logs.is_empty() || is_receipt(tally))? {
            return Ok(());
        }
        self.tallies.update([bundle.0], |tally| tally.note_logged(quorum, forkers))
    }

    /// Marks the payments of a new bundle that were announced from their receipts, before the bundle came.
    pub fn mark_announced(&self, root: &BundleRoot, bundle: Address) -> Result<()> {
        let [a, b, c, d] = words(&root.0);
        for row in self.named.walk([a, b, c, d, 0]..=[a, b, c, d, u64::MAX]) {
            let named = Location(row?.0[4]);
            self.mark_like(named.address(), bundle.location(named.index()))?;
        }
        Ok(())
    }

    /// Marks a copy as announced, if this imported receipt of its payment is.
    pub fn mark_like(&self, receipt: Address, copy: Location) -> Result<()> {
        if self.tally(receipt, |receipt| receipt.verdicts.confirmed.contains(0))? {
            self.tallies.update([copy.address().0], |tally| tally.verdicts.confirmed.insert(copy.index()))?;
        }
        Ok(())
    }

    pub fn add_tally(&self, bundle: Address, tally: BundleTally) {
        self.tallies.insert([([bundle.0], tally)]);
    }

    /// Lets payments be found by id, and then by payer, so that whoever finds one by its payer finds its votes.
    pub fn add_payments(&self, &(bundle, ref news): &Stamped, payments: impl Payments) {
        let payments = Arc::new(payments);
        for (table, positions) in [(&self.voted, &news.voted), (&self.unvoted, &news.unvoted)] {
            defer(table, &payments, positions, move |index, _, id| {
                [([id_tag(id), bundle.location(index).0], ())]
            });
        }
        defer(&self.outgoing, &payments, &news.listed, move |index, terms, id| {
            let (unknown, location) =
                (Amount(terms.offset.0.saturating_sub(terms.known.0)), bundle.location(index));
            let listed =
                Listed { amount: terms.amount, unknown, run: terms.run, kind: terms.kind(), location };
            [(outgoing_key(terms, id), listed)]
        });
        defer(&self.references, &payments, &news.searchable, move |index, terms, id| {
            reference_keys(terms, id).map(move |key| (key, bundle.location(index)))
        });
    }

    /// The work of making deferred rows, in like shares for as many threads. Each says whether it found any.
    pub const SETTLERS: [fn(&Self) -> bool; 4] = [
        |index| index.voted.settle() | index.unvoted.settle() | index.incoming.settle(),
        |index| index.outgoing.settle(),
        |index| index.references.settle(),
        |index| index.deaths.settle() | index.once_ruled_out.settle(),
    ];

    pub fn mark_checked(&self, bundle: Address, forged: &Bitmap) -> Result<Stamped> {
        Ok((bundle, self.tallies.update([bundle.0], |tally| tally.mark_checked(forged))?))
    }

    /// Takes a payment out of reviews and searches, and returns the bundles that have it. Only a new vote on it can change
    /// what they would find, and any new vote, in any copy, lists it again: by that copy's tally, or else by [`Self::list_again`].
    pub fn rule_out(
        &self,
        quorum: Quorum,
        reviewed: Location,
        terms: &Terms,
        id: &PaymentId,
    ) -> Result<Vec<Address>> {
        let copies = self.voted(id_tag(id)).collect::<Result<Vec<_>>>()?;
        let mut valid = None;
        for copy in &copies {
            let is_valid = self.tallies.update([copy.address().0], |tally| {
                tally.verdicts.dead_alone =
                    without(&tally.verdicts.dead_alone, &Bitmap::from_iter([copy.index()]));
                // A known forgery is in no search, and stays open until its voters have been accused.
                if tally.forged().is_none_or(|forged| !forged.contains(copy.index())) {
                    tally.verdicts.ruled_out.insert(copy.index());
                }
                tally
                    .forged()
                    .map_or_else(|| tally.is_vouched_for(quorum), |forged| !forged.contains(copy.index()))
            })?;
            valid = valid.or(is_valid.then_some(*copy));
        }
        self.once_ruled_out.insert([([id_tag(id)], valid.unwrap_or(reviewed))]);
        reference_keys(terms, id).try_for_each(|key| self.references.remove(key))?;
        Ok(copies.into_iter().map(Location::address).collect())
    }

    /// Takes a vote in a [doubtful](News::doubtful) copy. If the payment was ever ruled out, it is valid, and is listed again.
    /// Then this returns the bundle whose review can decide it.
    pub fn list_again(&self, copy: Location, terms: &Terms, id: &PaymentId) -> Result<Option<Address>> {
        let rows = self.once_ruled_out.scan([id_tag(id)]..=[id_tag(id)], Direction::Ascending, 1)?;
        let Some(&(_, reviewed)) = rows.first() else { return Ok(None) };
        self.references.scatter(reference_keys(terms, id).map(|key| (key, copy)).collect::<Vec<_>>());
        self.tallies.update([reviewed.address().0], |BundleTally { verdicts, .. }| {
            for marks in [&mut verdicts.ruled_out, &mut verdicts.dead_alone] {
                *marks = without(marks, &Bitmap::from_iter([reviewed.index()]));
            }
        })?;
        Ok(Some(reviewed.address()))
    }

    /// Unlists forged copies of one payment. Its row by payer stays for as long as any other copy may be valid, and its rows by
    /// reference if that copy has a vote.
    pub fn remove_forgeries(&self, copies: &[Location], terms: &Terms, id: &PaymentId) -> Result<()> {
        let key = outgoing_key(terms, id);
        if self.outgoing.scan(key..=key, Direction::Ascending, 1)?.is_empty() {
            return Ok(());
        }
        copies.iter().try_for_each(|copy| self.unvoted.remove([id_tag(id), copy.0]))?;
        if self.are_all_forged(self.voted(id_tag(id)))? {
            reference_keys(terms, id).try_for_each(|key| self.references.remove(key))?;
            if self.are_all_forged(self.unvoted(id))? {
                self.outgoing.remove(key)?;
            }
        }
        Ok(())
    }

    fn are_all_forged(&self, copies: impl Iterator<Item = Result<Location>>) -> Result<bool> {
        for other in copies {
            #[cfg(test)]
            COPIES_WALKED.set(COPIES_WALKED.get() + 1);
            let other = other?;
            let is_forged = |tally: &BundleTally| tally.forged().is_some_and(|it| it.contains(other.index()));
            if !self.tally(other.address(), is_forged)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn add_awaited(&self, address: Address, id: &PaymentId, votes: &[(BundleRoot, Vote)]) {
        self.imported.insert([([address.0], ())]);
        self.awaited_for.scatter([([id_tag(id), address.location(0).0], ())]);
        for keys in votes.iter().map(awaited_keys) {
            self.awaited.iter().zip(keys).for_each(|(table, key)| table.insert([(key, address)]));
        }
    }

    pub fn add_void(
        &self,
        address: Address,
        report: &VoidReport,
        id: &PaymentId,
        terms: &Terms,
    ) -> Result<()> {
        self.deaths.scatter(report.is_first.then(|| ([id_tag(id), address.location(0).0], ())));
        // The line of format 1 is closed, and has no releases.
        if terms.kind() != Kind::Old {
            self.exceptions.insert([([terms.payer.bank.0.into(), address.location(0).0], ())]);
        }
        for copy in self.voted(id_tag(id)) {
            let copy = copy?;
            self.tallies.update([copy.address().0], |BundleTally { verdicts, .. }| {
                verdicts.reported.insert(copy.index());
                verdicts.has_had_reports = true;
            })?;
        }
        Ok(())
    }

    /// Does what [`Self::add_void`] and [`Self::rule_out`] do, for payments of one bundle that have no other copy.
    pub fn add_deaths(
        &self,
        report: Address,
        bundle: Address,
        dead: &Bitmap,
        payments: impl Payments,
    ) -> Result<()> {
        self.tallies.update([bundle.0], |BundleTally { verdicts, .. }| {
            for marks in [&mut verdicts.reported, &mut verdicts.ruled_out, &mut verdicts.dead_alone] {
                marks.unite(dead);
            }
            verdicts.has_had_reports = true;
        })?;
        let (payments, dead) = (Arc::new(payments), dead.clone());
        defer(&self.deaths, &payments, &dead, move |index, _, id| {
            [([id_tag(id), report.location(index).0], ())]
        });
        defer(&self.once_ruled_out, &payments, &dead, move |index, _, id| {
            [([id_tag(id)], bundle.location(index))]
        });
        let bank = |index| payments.terms(index).payer.bank.0.into();
        self.exceptions.insert(dead.iter().map(|index| ([bank(index), report.location(index).0], ())));
        self.references.defer_hiding(move || {
            dead.iter().flat_map(|index| reference_keys(payments.terms(index), &payments.id(index))).collect()
        });
        Ok(())
    }

    /// A bundle gets many stamps at a time, so they are gathered by bundle first. Returns those bundles.
    pub fn add_records(&self, records: &[(Address, &Record)], trust: Trust) -> Result<Vec<Stamped>> {
        let mut gathered = HashMap::<&BundleRoot, Vec<HeldBallot>>::default();
        for &(source, record @ Record { seal, stamps }) in records {
            let weight = HeldBallot::weight_of(record);
            let SealHeader { validator, timestamp, .. } = seal.header;
            for Stamp { bundle, ballot } in stamps {
                let ballot = HeldBallot { validator, source, timestamp, weight, said: ballot.clone() };
                gathered
                    .entry(bundle)
                    .or_insert_with(|| Vec::with_capacity(records.len().min(32)))
                    .push(ballot);
            }
        }
        let mut bundles = Vec::with_capacity(gathered.len());
        for (root, mut ballots) in gathered {
            let bundle = self.bundle(root)?;
            // A stamp that comes before its bundle has a notice, and waits for [`Self::add_late_stamps`].
            for early in ballots.extract_if(.., |ballot| bundle.is_none_or(|bundle| ballot.source < bundle)) {
                let (_, record) =
                    records.iter().find(|(source, _)| *source == early.source).expect("it is its source");
                if !self.losses.contains(early.validator, record.seal.header.sequence, root)? {
                    return Err(Error::DamagedIndex);
                }
            }
            if let Some(bundle) = bundle.filter(|_| !ballots.is_empty()) {
                bundles.push(self.add_ballots(bundle, ballots, trust)?);
            }
        }
        for &(address, Record { seal, .. }) in records {
            self.logs.add(seal.header.validator, seal.header.sequence, address)?;
        }
        Ok(bundles)
    }

    /// Counts a record's stamps on one bundle: one that its validator had lost, or any if the record is of another branch.
    pub fn add_late_stamps(
        &self,
        (bundle, root): (Address, &BundleRoot),
        source: Address,
        record: &Record,
        trust: Trust,
    ) -> Result<Stamped> {
        let SealHeader { validator, timestamp, .. } = record.seal.header;
        let weight = HeldBallot::weight_of(record);
        let ballot =
            |stamp: &Stamp| HeldBallot { validator, source, timestamp, weight, said: stamp.ballot.clone() };
        self.add_ballots(
            bundle,
            record.stamps.iter().filter(|stamp| stamp.bundle == *root).map(ballot).collect(),
            trust,
        )
    }

    fn add_ballots(&self, bundle: Address, ballots: Vec<HeldBallot>, trust: Trust) -> Result<Stamped> {
        Ok((bundle, self.tallies.update([bundle.0], |tally| tally.add_all(ballots, trust))?))
    }

    /// `payments` are those of the outcome's bundle. Returns the tags of the accounts that were paid.
    pub fn add_outcome(
        &self,
        address: Address,
        outcome: &Outcome,
        payments: &[Payment],
        id: impl Fn(usize) -> PaymentId,
    ) -> Result<Vec<u64>> {
        self.tallies.update([outcome.bundle.0], |tally| {
            tally.verdicts.confirmed.unite(&outcome.confirmed);
            tally.verdicts.invalid.unite(&outcome.invalid);
            tally.verdicts.suspect = without(&tally.verdicts.suspect, &outcome.examined);
        })?;
        for copy in &outcome.copies {
            self.tallies.update([copy.address().0], |tally| tally.verdicts.confirmed.insert(copy.index()))?;
        }
        for (id, repeats) in &outcome.repeats {
            for copy in repeats {
                self.voted.remove([id_tag(id), copy.0])?;
                self.tallies.update([copy.address().0], |tally| tally.set_aside(copy.index()))?;
            }
        }
        let payees = || outcome.confirmed.iter().map(|index| payments[index].terms.payee);
        let tags: Vec<_> = payees().map(|payee| account_tag(&payee)).collect();
        let row = |(index, &tag): (usize, _)| {
            let terms = &payments[index].terms;
            ([tag, address.location(index).0], Audience::Account(terms.payee).gets(terms).then(|| id(index)))
        };
        let rows: Vec<_> = outcome.confirmed.iter().zip(&tags).map(row).collect();
        self.incoming.defer(|| rows);
        let banks_of = |index: usize| [payments[index].terms.payer.bank, payments[index].terms.payee.bank];
        let exceptions = |index| banks_of(index).map(|bank| ([bank.0.into(), address.location(index).0], ()));
        self.exceptions.insert(outcome.scattered.iter().flat_map(exceptions));
        let banks: BTreeSet<_> = outcome.confirmed.iter().flat_map(banks_of).collect();
        self.outcomes.insert((!banks.is_empty()).then(|| ([address.0], banks.into_iter().collect())));
        Ok(tags)
    }

    /// See [`Layered::freeze`].
    pub fn freeze(&self) {
        self.tables().into_iter().for_each(Layered::freeze);
    }

    /// Makes the rows that were set aside durable together with their checkpoint, and frees their memory.
    pub fn save(&self, checkpoint: &Checkpoint) -> Result<()> {
        let mut load = self.disk.load()?;
        self.tables().into_iter().try_for_each(|table| table.add_frozen(&mut load))?;
        load.commit(&[LAYOUT, &wire::encode(checkpoint)].concat())?;
        self.tables().into_iter().for_each(Layered::drop_frozen);
        Ok(())
    }

    fn tables(&self) -> [&dyn Layered; TABLES as usize] {
        let [notices, lost_stamps, lost_votes] = self.losses.tables();
        [
            notices,
            lost_stamps,
            lost_votes,
            &self.roots,
            self.logs.table(),
            &self.branches,
            &self.voted,
            &self.unvoted,
            &self.deaths,
            &self.awaited[0],
            &self.awaited[1],
            &self.awaited_for,
            &self.outgoing,
            &self.releases,
            &self.incoming,
            &self.references,
            &self.once_ruled_out,
            &self.outcomes,
            &self.exceptions,
            &self.parked,
            &self.imported,
            &self.named,
            &self.fronts,
            &self.tallies,
        ]
    }
}
