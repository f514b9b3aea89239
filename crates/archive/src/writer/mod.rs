//! The one writer: it journals what the follower brings, indexes it, and announces each payment's fate once.
//!
//! Almost every payment gets its quorum in round 0 inside one bundle, and is announced from that bundle's tally with no lookup.
//! That cannot announce it twice. Once a payment has α votes anywhere, α − β of them honest, no bundle without
//! those votes can reach α; and a payment that is announced any other way is marked, by the same journal entry, in
//! every held bundle that has some of those α votes. A bundle that comes after a receipt with votes on it is marked as it
//! comes. Later rounds change none of this, since a log has a validator's yes of round 0 before its later votes. Only a later
//! round's receipt can be ahead of that, and then each copy is marked as it gets its first vote.
//!
//! The rest are left to [`Writer::review`].

mod branches;
mod case;
mod cold_reads;
mod contradictions;
mod doubts;
mod ended_lots;
mod lots;
mod receipts;
mod recover;
mod replay;
mod review;
mod reviewing;
mod salvage;
mod searches;
#[cfg(test)]
mod tests;
mod thread;
mod vouching;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use foldhash::HashMap;
pub(crate) use receipts::with_bundles;
pub(crate) use recover::Sizes;
pub(crate) use salvage::{Remainder, Stall};
use tallyline_protocol::{
    Ballot, Bundle, BundleRoot, Evidence, Kind, Network, Part, PaymentId, Receipt, Record, Round, Terms,
    Timestamp,
};
use tallyline_reader::Followed;
pub(crate) use thread::Input;

use self::cold_reads::ColdReads;
use self::doubts::Doubts;
use self::ended_lots::EndedLots;
pub(crate) use self::searches::Found;
use self::searches::Searches;
use self::vouching::Vouching;
use crate::address::{Address, Bitmap};
use crate::background;
use crate::dates::Date;
use crate::disk::{Appender, Checkpoint, Entry, Outcome, Payments, Stamped};
use crate::endings::Proposer;
use crate::error::{Error, Result};
use crate::query::Contents;
use crate::review_queue::ReviewQueue;
use crate::splits::Splits;
use crate::store::Store;
use crate::tally::{BundleTally, Convicted, HeldBallot, News, Trust};
use crate::turns::Sponsors;

/// The most ballots that wait in memory for a checkpoint, at 56 bytes each.
const MAX_CHANGED_BALLOTS: usize = 4 << 20;

pub(crate) struct Writer {
    pub store: Arc<Store>,
    appender: Appender,
    indexer: Indexer,
    pub proposer: Proposer<Address>,
    /// By which the proposer finds its place in the list of archives.
    pub link_key: Option<tallyline_protocol::PublicKey>,
    pub searches: Arc<Searches>,
    /// The payments that a review had no time for.
    unfinished: BTreeMap<Address, Bitmap>,
    ended_lots: EndedLots,
    vouching: Vouching,
    cold_reads: ColdReads,
    /// The latest time that the writer has been given.
    now: Duration,
}

/// The part of the writer that a replay needs: it applies entries that are already in the journal.
struct Indexer {
    store: Arc<Store>,
    review_queue: ReviewQueue,
    splits: Splits,
    doubts: Doubts,
    /// Bundles whose tally has changed, or that have gained a copy, since the review queue was last told.
    touched: BTreeSet<Address>,
    checkpoint_bytes: u64,
    checkpointed: Address,
    checkpointing: Option<JoinHandle<Result<()>>>,
}

impl Payments for (Arc<Contents>, Arc<Network>) {
    fn terms(&self, index: usize) -> &Terms {
        &self.0.payments()[index].terms
    }

    fn id(&self, index: usize) -> PaymentId {
        self.0.id(index, &self.1)
    }
}

/// The same records, each log still in its order. The votes on a bundle then lie close together, even if they came a log at a time, so
/// they take few reads, and pack well.
fn by_time(records: Vec<&Record>) -> impl Iterator<Item = &Record> {
    let (mut latest, mut timed) = (HashMap::<_, Timestamp>::default(), Vec::with_capacity(records.len()));
    for record in records {
        let latest = latest.entry(record.seal.header.validator).or_default();
        *latest = record.seal.header.timestamp.max(*latest);
        timed.push((*latest, record));
    }
    timed.sort_by_key(|&(time, _)| time);
    timed.into_iter().map(|(_, record)| record)
}

impl Writer {
    /// Takes what the follower yielded, and announces what that confirms. `now` is on any steady clock.
    pub fn take(&mut self, batch: &[Followed], now: Duration) -> Result<()> {
        self.now = now;
        // Evidence goes first, so that no crash leaves a broken link in the journal without it.
        for followed in batch {
            if let Followed::Evidence(evidence) = followed {
                self.accuse(evidence)?;
            }
        }
        let (mut bundles, mut records, mut roots) = (Vec::new(), Vec::new(), BTreeSet::new());
        let mut losses = Vec::new();
        for followed in batch {
            match followed {
                Followed::Bundle(bundle)
                    if self.store.index.bundle(&bundle.root())?.is_none() && roots.insert(bundle.root()) =>
                {
                    bundles.push((self.appender.append(&Entry::Bundle(bundle.body().clone())), bundle));
                }
                Followed::Lost(notice) => {
                    tracing::warn!(lost = ?notice.lost.bundle, validator = %notice.lost.validator, "a body is lost");
                    losses.push((self.appender.append(&Entry::Lost(Cow::Borrowed(notice))), &notice.lost));
                }
                Followed::Record(record) => records.push(&***record),
                Followed::Answer(validator, answer) => self.proposer.handle_answer(*validator, answer),
                _ => {}
            }
        }
        let append = |record| (self.appender.append(&Entry::Record(Cow::Borrowed(record))), record);
        let records = Vec::from_iter(by_time(records).map(append));
        self.appender.write()?;
        losses.into_iter().for_each(|(address, lost)| self.store.index.losses.add(address, lost));
        bundles
            .iter()
            .try_for_each(|&(address, bundle)| self.indexer.apply_bundle(address, bundle.clone()))?;
        self.indexer.apply_records(&records)?;
        bundles
            .iter()
            .try_for_each(|(address, bundle)| self.indexer.apply_late_stamps(*address, &bundle.root()))?;
        self.store.summary.write().end = self.appender.end();
        self.compare_awaited()?;
        self.announce_quorums(now)
    }

    /// Starts a checkpoint if one is due. If the last is still running, it waits, and so the follower does.
    pub fn checkpoint_if_due(&mut self) -> Result<()> {
        if self.indexer.is_checkpoint_due()? { self.start_checkpoint() } else { Ok(()) }
    }

    /// Makes everything durable, so that the next start has nothing to replay.
    pub fn close(mut self) -> Result<()> {
        self.start_checkpoint()?;
        self.indexer.finish_checkpoint()
    }

    fn start_checkpoint(&mut self) -> Result<()> {
        self.commit(&[Entry::Tag(tallyline_protocol::random::value())])?;
        self.indexer.start_checkpoint()
    }

    fn announce_quorums(&mut self, now: Duration) -> Result<()> {
        let (quorum, mut entries) = (self.store.network.quorum(), Vec::new());
        for &bundle in &self.indexer.touched {
            let confirmed = self.store.index.tally(bundle, |tally| tally.newly_confirmed(quorum))?;
            if !confirmed.is_empty() {
                entries.push(Entry::Outcome(Cow::Owned(Outcome { confirmed, ..Outcome::of(bundle) })));
            }
        }
        self.commit(&entries)?;
        let caught_up_to = self.store.summary.read().caught_up_to(quorum);
        *self.store.announced_up_to.lock() = caught_up_to;
        self.indexer.update_review_queue(now)
    }

    /// Keeps evidence that holds, unless there already is some of its kind against that validator.
    fn accuse(&mut self, evidence: &Evidence) -> Result<()> {
        if self.store.summary.read().has_evidence(evidence.accused(), evidence.kind())
            || evidence.verify(&self.store.network).is_err()
        {
            return Ok(());
        }
        tracing::warn!(validator = %evidence.accused(), kind = evidence.kind(), "found evidence");
        self.commit(&[Entry::Evidence(Box::new(evidence.clone()))])
    }

    /// Entries are readable before the index points at them.
    fn commit(&mut self, entries: &[Entry]) -> Result<()> {
        let spans: Vec<_> =
            entries.iter().map(|entry| (self.appender.append(entry), self.appender.end())).collect();
        self.appender.write()?;
        entries
            .iter()
            .zip(spans)
            .try_for_each(|(entry, (address, end))| self.indexer.apply(address, entry, end))
    }
}

impl Indexer {
    /// Brings the index, and then the summary, up to `end`, where the entry at `address` ends.
    fn apply(&mut self, address: Address, entry: &Entry, end: Address) -> Result<()> {
        let mut paid = Vec::new();
        match entry {
            &Entry::Opened { network, .. } if network != self.store.network.id() => {
                return Err(Error::WrongNetwork(network));
            }
            &Entry::Opened { run, .. } => {
                let mut summary = self.store.summary.write();
                summary.runs.begin(run, address);
                summary.tag = (address, run);
            }
            &Entry::Tag(tag) => self.store.summary.write().tag = (address, tag),
            Entry::Bundle(body) => {
                let bundle = Bundle::decode(&self.store.network, body.clone());
                let bundle = Arc::new(bundle.or(Err(Error::DamagedJournal(address.0)))?);
                self.apply_bundle(address, bundle.clone())?;
                self.apply_late_stamps(address, &bundle.root())?;
            }
            Entry::Lost(notice) => self.store.index.losses.add(address, &notice.lost),
            Entry::Record(record) if !self.store.summary.read().lacks(&record.seal) => {
                return Err(Error::DamagedJournal(address.0));
            }
            Entry::Record(record) => self.apply_records(&[(address, record)])?,
            Entry::Branch(record) => self.apply_branch(address, record)?,
            Entry::Receipt(receipt) => self.apply_receipt(address, receipt),
            Entry::Logged(bundle, logged) => {
                self.store.index.mark_logged(*bundle, logged)?;
                self.store.summary.write().later_receipts.retain(|_, receipt| receipt != bundle);
                self.touched.insert(*bundle);
            }
            Entry::RuledOut(bundle, positions) => {
                let contents = self.store.contents(*bundle)?;
                for index in positions.iter() {
                    let payment = contents.payments().get(index).ok_or(Error::DamagedJournal(address.0))?;
                    let id = contents.id(index, &self.store.network);
                    if payment.terms.kind() == Kind::Old {
                        self.store.summary.write().has_unended_old = true;
                    }
                    self.touched.extend(self.store.index.rule_out(
                        self.store.network.quorum(),
                        bundle.location(index),
                        &payment.terms,
                        &id,
                    )?);
                }
            }
            Entry::Outcome(outcome) => {
                let contents = self.store.contents(outcome.bundle)?;
                if !outcome.fits(contents.payments()) {
                    return Err(Error::DamagedJournal(address.0));
                }
                let id = |index| contents.id(index, &self.store.network);
                paid = self.store.index.add_outcome(address, outcome, contents.payments(), id)?;
                if let Some(forged) = &outcome.forged {
                    self.apply_check(outcome.bundle, &contents, forged)?;
                }
                if !self.store.summary.read().forkers().is_empty() {
                    self.store.index.await_logs(outcome.bundle, &outcome.confirmed)?;
                }
                self.store.summary.write().add_outcome(outcome, contents.payments());
                self.store.recent.write().handle_outcome(outcome.bundle);
                let copies =
                    outcome.copies.iter().chain(outcome.repeats.iter().flat_map(|(_, copies)| copies));
                self.touched.extend(copies.map(|copy| copy.address()).chain([outcome.bundle]));
            }
            Entry::Evidence(evidence) => {
                self.store.index.imported.insert([([address.0], ())]);
                self.store.summary.write().add_evidence(address, evidence);
            }
            Entry::Void(report) => {
                let contents = self.store.contents(report.copy.address())?;
                let payment =
                    contents.payments().get(report.copy.index()).ok_or(Error::DamagedJournal(address.0))?;
                self.store.index.add_void(
                    address,
                    report,
                    &payment.id(&self.store.network),
                    &payment.terms,
                )?;
                self.store.summary.write().dead += u64::from(report.is_first);
                self.touched.insert(report.copy.address());
            }
            Entry::Dead(bundle, positions) => self.apply_deaths(address, *bundle, positions)?,
            Entry::Release(proof, points) => {
                let void = proof.voids.first().ok_or(Error::DamagedJournal(address.0))?;
                self.store.index.add_release(address, &void.endorsement.payment.terms.payer, points);
            }
            Entry::Copied { archive, cursor } => {
                self.store.summary.write().copied.insert(archive.clone(), cursor.clone());
            }
            Entry::Awaited(awaited) => {
                let id = awaited.payment.id(&self.store.network);
                let votes = receipts::with_bundles(awaited, &id).ok_or(Error::DamagedJournal(address.0))?;
                self.store.index.add_awaited(address, &id, &votes);
                let logs = &mut self.store.summary.write().validators;
                for (_, vote) in votes {
                    let log =
                        logs.get_mut(vote.validator.as_usize()).ok_or(Error::DamagedJournal(address.0))?;
                    log.awaited = log.awaited.max(Some(vote.sequence));
                }
            }
        }
        self.store.summary.write().end = end;
        self.store.notify(&paid);
        Ok(())
    }

    fn apply_bundle(&mut self, address: Address, bundle: Arc<Bundle>) -> Result<()> {
        let (index, tally) =
            (&self.store.index, BundleTally::new(bundle.payments(), self.store.network.quorum()));
        index.add_tally(address, tally);
        index.add_root(&bundle.root(), address);
        index.mark_announced(&bundle.root(), address)?;
        self.touched.extend(self.splits.handle_bundle(address, bundle.ids()));
        self.store.recent.write().push(address, bundle);
        Ok(())
    }

    /// Counts the earlier stamps on a bundle that were passed as lost.
    fn apply_late_stamps(&mut self, bundle: Address, root: &BundleRoot) -> Result<()> {
        for (validator, sequence) in self.store.index.losses.seals(root)? {
            if let Some(source) =
                self.store.index.log(validator, sequence, 1)?.pop().filter(|&it| it < bundle)
            {
                let record = self.store.record(source)?;
                let stamped =
                    self.store.index.add_late_stamps((bundle, root), source, &record, self.trust())?;
                self.apply_stamped(&stamped)?;
            }
        }
        Ok(())
    }

    fn apply_stamped(&mut self, stamped @ (bundle, news): &Stamped) -> Result<()> {
        self.touched.insert(*bundle);
        if let Some(last) = [&news.voted, &news.unvoted, &news.listed, &news.searchable, &news.doubtful]
            .into_iter()
            .flat_map(Bitmap::iter)
            .max()
        {
            let contents = Arc::new(self.store.contents(*bundle)?);
            contents.payments().get(last).ok_or(Error::DamagedIndex)?;
            let id = |index| contents.id(index, &self.store.network);
            self.store.index.add_payments(stamped, (contents.clone(), self.store.network.clone()));
            let summary = self.store.summary.read();
            for index in news.voted.iter().take_while(|_| !summary.later_receipts.is_empty()) {
                if let Some(&receipt) = summary.later_receipts.get(&id(index)) {
                    self.store.index.mark_like(receipt, bundle.location(index))?;
                }
            }
            for index in news.doubtful.iter() {
                let (copy, terms) = (bundle.location(index), &contents.payments()[index].terms);
                self.touched.extend(self.store.index.list_again(copy, terms, &id(index))?);
            }
        }
        Ok(())
    }

    fn trust(&self) -> Trust {
        let is_catching_up = !self.store.recall.read().may_answer;
        let summary = self.store.summary.read();
        let of = |kind| {
            let all = self.store.network.validators().map(|(validator, _)| validator);
            all.filter(|&validator| summary.has_evidence(validator, kind)).collect()
        };
        let convicted = Convicted { of_yes_and_no: of("yes_and_no"), of_redating: of("two_first_yeses") };
        Trust { quorum: self.store.network.quorum(), forgers: summary.forgers(), is_catching_up, convicted }
    }

    /// Lists a bundle's valid payments, and unlists the `forged`.
    fn apply_check(&mut self, bundle: Address, contents: &Contents, forged: &Bitmap) -> Result<()> {
        self.apply_stamped(&self.store.index.mark_checked(bundle, forged)?)?;
        // Each payment's other copies are walked once, however many forgeries of it the bundle has.
        let mut by_id = std::collections::BTreeMap::<_, Vec<_>>::new();
        for index in forged.iter() {
            by_id.entry(contents.id(index, &self.store.network)).or_default().push(bundle.location(index));
        }
        by_id.iter().try_for_each(|(id, copies)| {
            self.store.index.remove_forgeries(copies, &contents.payments()[copies[0].index()].terms, id)
        })
    }

    fn apply_records(&mut self, records: &[(Address, &Record)]) -> Result<()> {
        let stamped = self.store.index.add_records(records, self.trust())?;
        stamped.iter().try_for_each(|stamped| self.apply_stamped(stamped))?;
        let mut summary = self.store.summary.write();
        for (_, Record { seal, .. }) in records {
            assert!(summary.lacks(seal), "the follower never goes back in a log");
            summary.add_seal(seal);
        }
        if let Some(&(first, _)) = records.first()
            && records.iter().any(|(_, record)| Date::of(record.seal.header.timestamp) > summary.front)
        {
            let date = Date::of_votes(self.store.network.quorum(), summary.head_times());
            drop(summary);
            self.raise_front(first, date);
        }
        Ok(())
    }

    fn raise_front(&mut self, address: Address, date: Date) {
        if date > self.store.summary.read().front {
            self.store.index.fronts.insert([([date.0], address)]);
            self.store.summary.write().front = date;
        }
    }

    /// It goes straight to the review queue, since its payment may have other copies.
    fn apply_receipt(&mut self, source: Address, receipt: &Receipt) {
        self.raise_front(source, Date::of_receipt(self.store.network.quorum(), receipt));
        let mut tally = BundleTally::new(&[*receipt.payment()], self.store.network.quorum());
        tally.verdicts.awaits_logs.insert(0);
        let (id, round) = (receipt.payment().id(&self.store.network), receipt.0.round());
        for Part { place, votes } in &receipt.0.parts {
            for vote in votes {
                let mut said = Ballot::new(round);
                if round != Round::FIRST {
                    said.date_yes(0, vote.first_yes(place.index()));
                }
                tally.add(HeldBallot {
                    validator: vote.validator,
                    source,
                    timestamp: vote.timestamp,
                    weight: 0,
                    said,
                });
            }
        }
        if round != Round::FIRST {
            self.store.summary.write().later_receipts.insert(id, source);
        }
        self.store.index.add_tally(source, tally);
        let only: Bitmap = [0].into_iter().collect();
        let news = News { voted: only.clone(), listed: only.clone(), searchable: only, ..News::default() };
        let contents = Arc::new(Contents::Read(vec![*receipt.payment()]));
        self.store.index.add_payments(&(source, news), (contents, self.store.network.clone()));
        let place = |part: &Part| Some((part.place.bundle(&id).ok()?, part.place.index()));
        self.store.index.add_imported(source, receipt.0.parts.iter().filter_map(place));
        self.review_queue.handle_stamp(
            source,
            receipt.payment().terms.issued_at,
            Sponsors::MANY,
            Duration::ZERO,
        );
    }

    fn update_review_queue(&mut self, now: Duration) -> Result<()> {
        self.splits.handle_time(now);
        let forkers = self.store.summary.read().forkers();
        for bundle in std::mem::take(&mut self.touched) {
            if !forkers.is_empty() {
                self.store.index.note_logged(bundle, self.store.network.quorum(), forkers)?;
            }
            self.store.index.tally(bundle, |tally| {
                self.splits.handle_ballots(bundle, tally.ballots(), self.store.network.quorum());
                if tally.needs_review() {
                    let sponsors = tally.sponsors(self.store.network.quorum());
                    self.review_queue.handle_stamp(bundle, tally.issued_at, sponsors, now);
                } else {
                    self.review_queue.close(bundle);
                    self.doubts.clear(bundle);
                }
            })?;
            self.note_open_payments(bundle)?;
        }
        let next = self.store.summary.read().validators.iter().map(|log| log.next()).collect();
        self.store.open_payments.lock().next = next;
        Ok(())
    }

    /// See [`crate::undecided`]. A bundle that has been noted stays so, though its splits may be forgotten.
    fn note_open_payments(&self, bundle: Address) -> Result<()> {
        let (quorum, is_noted) = (self.store.network.quorum(), self.store.open_payments.lock().holds(bundle));
        let open = self.store.index.tally(bundle, |tally| {
            let counts =
                is_noted || tally.is_vouched_for(quorum) || self.splits.has_honest_yes(bundle, quorum);
            if counts { tally.open().collect() } else { Bitmap::default() }
        })?;
        self.store.open_payments.lock().set(bundle, open);
        Ok(())
    }

    fn is_checkpoint_due(&mut self) -> Result<bool> {
        if self.checkpointing.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_checkpoint()?;
        }
        let grown = self.store.summary.read().end.0 - self.checkpointed.0;
        let ballots = self.store.index.changed_tallies() * self.store.network.quorum().validators();
        Ok(grown >= self.checkpoint_bytes || ballots >= MAX_CHANGED_BALLOTS)
    }

    fn start_checkpoint(&mut self) -> Result<()> {
        self.finish_checkpoint()?;
        self.update_review_queue(Duration::ZERO)?;
        let store = self.store.clone();
        let summary = store.summary.read().clone();
        self.checkpointed = summary.end;
        let open = self.review_queue.bundles();
        store.index.freeze();
        let save = move || {
            background::lower_priority();
            // First the journal, so that no row on disk ever points at an entry that a crash could take away.
            store.journal.sync()?;
            store.index.save(&Checkpoint { network: store.network.id(), summary, open })
        };
        self.checkpointing = Some(std::thread::Builder::new().name("checkpoint".into()).spawn(save)?);
        Ok(())
    }

    fn finish_checkpoint(&mut self) -> Result<()> {
        self.checkpointing.take().map_or(Ok(()), |thread| thread.join().expect("a checkpoint does not panic"))
    }
}

impl Drop for Indexer {
    fn drop(&mut self) {
        // Whoever opens the folder next must not find this still writing to it.
        _ = self.finish_checkpoint();
    }
}
