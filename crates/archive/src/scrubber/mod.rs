//! Rereading the journal, so that rot is found while another archive still has a whole copy.
//!
//! Bundles, records and loss notices are nearly all of it, and the index says which belongs where. Each is fetched from another archive,
//! checked, and written back in its place. One that nobody gives keeps the alarm raised, and all else is served.
//! Other entries have an exact copy only in cold storage, and otherwise need a salvage: `salvaging` decides when.

mod cold;
mod fetching;
mod needed;
mod recent;
mod salvaging;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::MutexGuard;
use tallyline_protocol::wire::FromArchive;
use tallyline_protocol::{Bundle, LossNotice, Record, SealHeader, SecretKey};
use tokio::sync::{Mutex, Notify};
use tokio::time::sleep;

pub(crate) use self::cold::run_on_cold;
pub(crate) use self::salvaging::until_more_can_be_read;
use crate::address::Address;
use crate::background;
use crate::disk::{Damage, Entry, Name};
use crate::error::{Error, Result};
use crate::metrics::Metrics;
use crate::peer;
use crate::store::Store;

/// It reads for this long at a time, and then rests four times as long.
const SLICE: Duration = Duration::from_millis(5);
const BETWEEN_SCANS: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_secs(1);
/// An archive that damage has stopped waits so long for the others, or for a read error to pass. A salvage takes hours, but can ask the validators too.
const PATIENCE: Duration = Duration::from_secs(600);
/// A read that fails may take seconds, so the search for the next whole entry then moves on by this much.
const SECTOR_BYTES: u64 = 4096;

struct Scrubber<'a> {
    store: &'a Store,
    metrics: &'a Metrics,
    identity: &'a SecretKey,
    rested: Cell<Instant>,
    /// The damage that has had all that the spares in cold storage can give.
    spared: RefCell<Vec<(Address, Address)>>,
    /// Held while the end of some damage may be sought. Another reader would take the end so far for the beginning of an entry.
    searching: Mutex<()>,
    /// Ends the rest between two scans.
    scan_now: Notify,
}

/// An entry that belongs at `address`, in a damaged stretch that ends at `limit`.
struct Wanted {
    name: Name,
    address: Address,
    limit: Address,
}

/// It returns only to have a journal salvaged. It reads the disk, so it needs a thread of its own.
pub(crate) async fn run(store: &Store, metrics: &Metrics, identity: &SecretKey) -> Result<()> {
    background::lower_priority();
    let scrubber = Scrubber::new(store, metrics, identity);
    tokio::select! {
        never = scrubber.keep_reading() => never,
        never = scrubber.keep_reading_recent(recent::AGE) => never,
        never = scrubber.keep_reading_suspects() => never,
        never = scrubber.keep_mending() => never,
        never = scrubber.keep_packing() => never,
        never = scrubber.keep_finding_needed() => never,
        () = scrubber.until_a_salvage_is_safe() => Err(Error::NeedsSalvage),
        () = until_more_can_be_read(store) => Ok(()),
    }
}

/// Mends damage that has stopped the archive, or else asks for a salvage.
pub(crate) async fn mend_at(
    store: &Store,
    metrics: &Metrics,
    identity: &SecretKey,
    at: Address,
) -> Result<()> {
    let scrubber = Scrubber::new(store, metrics, identity);
    let began = Instant::now();
    while scrubber.after(at).is_none() {
        scrubber.finish_searches().await;
        if scrubber.end_of_damage(at).is_none() {
            scrubber.note_damage(at, Address(at.0 + 1)).await;
        }
        let is_last_try = began.elapsed() >= PATIENCE
            || (scrubber.others_hold(&[], false).await
                && !matches!(scrubber.check_damage_is_readable(), Err(Error::UnreadableJournal)));
        scrubber.mend().await?;
        if scrubber.after(at).is_some() {
            break;
        } else if is_last_try {
            scrubber.check_damage_is_readable()?;
            let has_room = store.journal.has_room_for_a_copy()?;
            return Err(if has_room { Error::NeedsSalvage } else { Error::DamagedJournal(at.0) });
        }
        tracing::warn!(
            at = at.0,
            "cannot go on without a damaged entry; waiting for the other archives, or for the disk"
        );
        scrubber.rest(POLL).await;
    }
    Ok(())
}

pub(crate) fn show_alarm(store: &Store, metrics: &Metrics) {
    let is_whole = store.journal.damage.lock().is_empty() && store.partly_read.lock().is_empty();
    metrics.damaged.set((!is_whole).into());
}

impl<'a> Scrubber<'a> {
    fn new(store: &'a Store, metrics: &'a Metrics, identity: &'a SecretKey) -> Self {
        Self {
            store,
            metrics,
            identity,
            rested: Cell::new(Instant::now()),
            spared: RefCell::default(),
            searching: Mutex::default(),
            scan_now: Notify::new(),
        }
    }

    fn damage(&self) -> MutexGuard<'_, Damage> {
        self.store.journal.damage.lock()
    }

    async fn keep_reading(&self) -> Result<()> {
        self.finish_searches().await;
        // A scan can outlast many restarts, and the same files must not always be the last.
        let mut from = self.store.journal.any_file();
        loop {
            self.read_from(from).await;
            if from == Address(0) && self.damage().is_empty() {
                self.metrics.scrubs.inc();
            }
            from = Address(0);
            _ = tokio::time::timeout(BETWEEN_SCANS, self.scan_now.notified()).await;
            self.rested.set(Instant::now());
        }
    }

    /// A scan could take hours to come to a file in which a read has failed. All of it is read, since a damaged index may have given
    /// an address at which no entry begins.
    async fn keep_reading_suspects(&self) -> Result<()> {
        loop {
            self.rest(POLL).await;
            for Range { start, end } in self.store.journal.take_suspect_files() {
                // Rot seldom comes alone, and the alarm falls as soon as what is known has been mended.
                self.scan_now.notify_one();
                self.read(start, end).await;
            }
        }
    }

    async fn keep_mending(&self) -> Result<()> {
        loop {
            if let Ok(bytes) = self.store.journal.free_bytes() {
                self.metrics.disk_free_bytes.set(bytes.try_into().unwrap_or(i64::MAX));
            }
            if let Err(error) = self.note_lost_files() {
                tracing::error!(%error, "cannot look for the journal's files");
            }
            if !self.damage().is_empty()
                && let Err(error) = self.mend().await
            {
                tracing::error!(%error, "cannot mend the journal");
            }
            self.rest(POLL).await;
        }
    }

    /// It shares this thread so that no file is mended just as it is removed. It takes no rest, since it must keep up with the peak.
    async fn keep_packing(&self) -> Result<()> {
        let (store, mut tried) = (self.store, BTreeSet::new());
        loop {
            if !self.damage().is_empty() {
                tried.clear();
            }
            if let Err(error) = store.journal.pack(&store.network, &mut tried, tokio::task::yield_now).await {
                tracing::error!(%error, "cannot pack the journal");
                sleep(BETWEEN_SCANS).await;
            }
            sleep(POLL).await;
        }
    }

    /// A scan could take hours to come to a lost file, and validators would prune what was in it meanwhile.
    fn note_lost_files(&self) -> Result<()> {
        for file in self.store.journal.short_files()? {
            if self.end_of_damage(Address(file.end.0 - 1)).is_none() {
                tracing::error!(
                    from = file.start.0,
                    "a file of the journal is lost or cut short; asking the other archives"
                );
                self.change_damage(|damage| damage.note(file.start, file.end));
            }
        }
        Ok(())
    }

    /// The last run may have stopped before it found where some damage ends.
    async fn finish_searches(&self) {
        let _searching = self.searching.lock().await;
        let stretches = self.damage().stretches();
        for (from, to) in stretches {
            self.note_damage(from, to).await;
        }
    }

    /// Reads up to where the journal ends now.
    async fn read_from(&self, at: Address) {
        self.read(at, self.store.journal.written()).await;
    }

    /// It passes over what is only in cold storage, since this thread also packs, and must not wait out an outage there.
    async fn read(&self, mut at: Address, end: Address) {
        self.store.journal.close_displaced_files();
        while at < end {
            at = match self.store.journal.cold_period_at(at) {
                Some(period) => period.end,
                None => self.read_entry(at).await,
            };
        }
    }

    /// Returns where the entry ends, or the damage in its place.
    async fn read_entry(&self, at: Address) -> Address {
        let searching = self.searching.lock().await;
        let next = match self.end_of_damage(at).or_else(|| self.after_on_disk(at)) {
            Some(next) => next,
            // A read that was given up says nothing of the journal.
            None if self.store.cold.is_stopping() => Address::MAX,
            None => self.note_damage(at, Address(at.0 + 1)).await,
        };
        drop(searching);
        self.pace().await;
        next
    }

    /// Raises the alarm for damage that begins at `from` and goes at least as far as `to`. Returns where it ends.
    async fn note_damage(&self, from: Address, mut to: Address) -> Address {
        let (journal, end) = (&self.store.journal, self.store.journal.written());
        self.change_damage(|damage| damage.note(from, to));
        while to < end {
            to = match journal.read_if_whole(to) {
                Ok(Some(_)) => break,
                Err(error) if error.is_given_up() => return end,
                Ok(None) | Err(Error::DamagedJournal(_)) => journal.next_byte(to).map(|it| it.unwrap_or(end)),
                Err(error) => Err(error),
            }
            .unwrap_or_else(|error| {
                tracing::error!(%error, at = to.0, "part of the journal cannot be read; replace the disk");
                Address(to.0 + SECTOR_BYTES)
            })
            .min(end);
            self.pace().await;
        }
        tracing::error!(from = from.0, to = to.0, "the journal is damaged; asking the other archives");
        self.change_damage(|damage| damage.note(from, to));
        to
    }

    /// The entries in the damaged stretches that have a name. A notice gets its own once its record is whole.
    async fn wanted(&self) -> Result<Vec<Wanted>> {
        let (losses, mut wanted) = (&self.store.index.losses, Vec::new());
        for row in losses.all() {
            let (validator, sequence, address) = row?;
            if let Some(limit) = self.end_of_damage(address) {
                for stamp in
                    self.store.records(validator, sequence, 1).iter().flatten().flat_map(|it| &it.stamps)
                {
                    if losses.notice(validator, sequence, &stamp.bundle)? == Some(address) {
                        wanted.push(Wanted {
                            name: Name::Lost(validator, sequence, stamp.bundle),
                            address,
                            limit,
                        });
                    }
                }
            }
            self.pace().await;
        }
        for row in self.store.index.names() {
            let (name, address) = row?;
            wanted.extend(self.end_of_damage(address).map(|limit| Wanted { name, address, limit }));
            self.pace().await;
        }
        // Mend from the end, since a damaged record is identified by the hash in the record after it.
        wanted.reverse();
        Ok(wanted)
    }

    async fn mend(&self) -> Result<()> {
        self.mend_from_cold();
        let wanted = self.wanted().await?;
        let others = peer::others(self.store, self.identity);
        join_all(others.iter().map(|info| self.mend_from(info, &wanted))).await;
        let stretches = self.damage().stretches();
        for (from, to) in stretches {
            if self.is_whole(from..to) {
                self.store.journal.sync_mended(from..to)?;
                self.store.journal.drop_needless_mendings((from, to))?;
                tracing::warn!(from = from.0, to = to.0, "mended the journal; its disk wants replacing");
                self.change_damage(|damage| damage.remove(from));
                self.spared.take();
            }
        }
        Ok(())
    }

    fn is_whole(&self, Range { mut start, end }: Range<Address>) -> bool {
        while let Some(next) = self.after(start).filter(|_| start < end) {
            start = next;
        }
        start >= end
    }

    /// The address after the entry at `address`, if that is whole. One that the disk fails to read is not.
    fn after(&self, address: Address) -> Option<Address> {
        self.store.journal.read_if_whole(address).ok()?.map(|(_, next)| next)
    }

    /// [`Self::after`] by checksums alone, for a reader that goes through the journal in order, and must not be answered by the cache.
    fn after_on_disk(&self, address: Address) -> Option<Address> {
        let journal = &self.store.journal;
        let next = journal.end_if_whole(address).ok()??;
        if journal.uncache_ahead(address..next).ok()? {
            journal.end_if_whole(address).ok()?
        } else {
            Some(next)
        }
    }

    fn end_of_damage(&self, address: Address) -> Option<Address> {
        self.damage().end_of(address)
    }

    fn change_damage(&self, change: impl FnOnce(&mut Damage) -> io::Result<()>) {
        if let Err(error) = change(&mut self.damage()) {
            tracing::error!(%error, "cannot note where the journal is damaged; replace the disk");
        }
        show_alarm(self.store, self.metrics);
    }

    async fn pace(&self) {
        let worked = self.rested.get().elapsed();
        if worked >= SLICE {
            self.rest(4 * worked.min(POLL)).await;
        }
    }

    async fn rest(&self, time: Duration) {
        sleep(time).await;
        self.rested.set(Instant::now());
    }
}

fn name_of(LossNotice { lost, .. }: &LossNotice) -> Name {
    Name::Lost(lost.validator, lost.sequence, lost.bundle)
}

impl Store {
    /// The entry in another archive's answer, if it is surely the one that this journal had under that name.
    pub fn lost_entry(&self, name: Name, answer: &FromArchive) -> Result<Option<Entry<'static>>> {
        Ok(match (name, answer) {
            (Name::Bundle(root), FromArchive::Body(_, Some(body))) => {
                Bundle::decode_as(&self.network, root, body.clone())
                    .is_ok()
                    .then(|| Entry::Bundle(body.clone()))
            }
            (Name::Record(validator, sequence), FromArchive::Records(records))
                if let Some(record) = records.first()
                    && (record.seal.header.validator, record.seal.header.sequence)
                        == (validator, sequence) =>
            {
                self.was_held(record)?.then(|| Entry::Record(Cow::Owned(record.clone())))
            }
            (_, FromArchive::Lost(notice))
                if name_of(notice) == name && notice.verify(&self.network).is_ok() =>
            {
                Some(Entry::Lost(Cow::Owned(LossNotice::clone(notice))))
            }
            _ => None,
        })
    }

    /// A liar may have signed two records with one number, and the index has counted the stamps of only one. No hash names
    /// the record before a hole, so there the signature has to do, as it does for a salvage, unless its validator is known to fork.
    fn was_held(&self, record: &Record) -> Result<bool> {
        let header @ SealHeader { validator, sequence, .. } = record.seal.header;
        let (head, has_broken_link, has_forked) = {
            let summary = self.summary.read();
            (
                summary.head(validator),
                summary.has_evidence(validator, "broken_link"),
                summary.forkers().contains(validator),
            )
        };
        let next = match self.records(validator, sequence.next(), 1) {
            Err(Error::DamagedJournal(_)) => None,
            read => read?.pop(),
        };
        let is_linked = next.is_some_and(|next| next.seal.header.previous == header.hash(&self.network));
        let is_before_a_hole = self.index.first_held(validator, sequence.next())? > Some(sequence.next());
        Ok((head.is_some_and(|head| head.header.is_same_seal(&header))
            || (is_linked && !has_broken_link)
            || (is_before_a_hole && !has_forked && self.missing_bodies(record)?.is_empty()))
            && record.clone().verify(&self.network).is_ok())
    }
}
