//! Rereading the journal, so that rot is found while another archive still has a whole copy.
//!
//! Bundles and records are nearly all of it, and the index says which belongs where. Each is fetched from another archive,
//! checked, and written back in its place. Whatever cannot be had that way keeps the alarm raised, and all else is served.
//! No salvage is begun from here: one could wait for ever for what no archive gives, and answer nothing meanwhile.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Bundle, Record, SealHeader, SecretKey, ServiceInfo};
use tokio::time::sleep;

use crate::address::Address;
use crate::background;
use crate::disk::{Entry, Name};
use crate::error::{Error, Result};
use crate::metrics::Metrics;
use crate::peer::{self, Peer};
use crate::store::Store;

/// It reads for this long at a time, and then rests four times as long.
const SLICE: Duration = Duration::from_millis(5);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_secs(1);

struct Scrubber<'a> {
    store: &'a Store,
    metrics: &'a Metrics,
    identity: &'a SecretKey,
    /// Where each damaged stretch begins, and where it ends.
    damage: RefCell<BTreeMap<Address, Address>>,
    has_failed_to_read: Cell<bool>,
    rested: Cell<Instant>,
}

/// An entry that belongs at `address`, in a damaged stretch that ends at `limit`.
struct Wanted {
    name: Name,
    address: Address,
    limit: Address,
}

/// It never returns. It reads the disk, so it needs a thread of its own.
pub(crate) async fn run(store: &Store, metrics: &Metrics, identity: &SecretKey) -> Result<()> {
    background::lower_priority();
    let ((damage, has_failed_to_read), rested) = (Default::default(), Cell::new(Instant::now()));
    let scrubber = Scrubber { store, metrics, identity, damage, has_failed_to_read, rested };
    tokio::select! {
        never = scrubber.keep_reading() => never,
        never = scrubber.keep_mending() => never,
    }
}

impl Scrubber<'_> {
    async fn keep_reading(&self) -> Result<()> {
        // A round can outlast many restarts, and the same files must not always be the last.
        let mut from = self.store.journal.any_file();
        loop {
            if let Err(error) = self.read_from(from).await {
                tracing::error!(%error, "the journal is damaged and cannot be read; replace the disk");
                self.has_failed_to_read.set(true);
                self.show_alarm();
            } else if from == Address(0) && self.damage.borrow().is_empty() {
                self.metrics.scrubs.inc();
            }
            from = Address(0);
            self.rest(BETWEEN_ROUNDS).await;
        }
    }

    async fn keep_mending(&self) -> Result<()> {
        loop {
            if !self.damage.borrow().is_empty()
                && let Err(error) = self.mend().await
            {
                tracing::error!(%error, "cannot mend the journal");
            }
            self.rest(POLL).await;
        }
    }

    /// Reads up to where the journal ends now.
    async fn read_from(&self, mut at: Address) -> Result<()> {
        let end = self.store.journal.written();
        while at < end {
            at = match self.end_of_damage(at).map_or_else(|| self.after(at), |known| Ok(Some(known)))? {
                Some(next) => next,
                None => self.note_damage(at, end).await?,
            };
            self.pace().await;
        }
        Ok(())
    }

    /// Returns where the damage that begins at `from` ends.
    async fn note_damage(&self, from: Address, end: Address) -> Result<Address> {
        let mut to = from;
        while to < end && self.after(to)?.is_none() {
            to.0 += 1;
            self.pace().await;
        }
        tracing::error!(from = from.0, to = to.0, "the journal is damaged; asking the other archives");
        self.damage.borrow_mut().insert(from, to);
        self.show_alarm();
        Ok(to)
    }

    async fn mend(&self) -> Result<()> {
        let (damage, mut wanted) = (self.damage.borrow().clone(), Vec::new());
        for row in self.store.index.names() {
            let (name, address) = row?;
            wanted.extend(self.end_of_damage(address).map(|limit| Wanted { name, address, limit }));
            self.pace().await;
        }
        // A record is known by the one after it.
        wanted.reverse();
        let others = peer::others(&self.store.network, self.identity);
        let asked = join_all(others.into_iter().map(|info| self.mend_from(info, &wanted))).await;
        asked.into_iter().collect::<Result<()>>()?;
        for (from, to) in damage {
            let mut at = from;
            while let Some(next) = self.after(at)?.filter(|_| at < to) {
                at = next;
            }
            if at >= to {
                tracing::warn!(from = from.0, to = to.0, "mended the journal; its disk wants replacing");
                self.damage.borrow_mut().remove(&from);
            }
        }
        self.show_alarm();
        Ok(())
    }

    /// Only our own disk can make this fail.
    async fn mend_from(&self, info: &ServiceInfo, wanted: &[Wanted]) -> Result<()> {
        for &Wanted { name, address, limit } in wanted {
            if self.after(address)?.is_some() {
                continue;
            }
            // An archive hangs up when it is asked for what is damaged there too, so each question has a link of its own.
            let Ok(mut peer) = Peer::connect(info, self.identity).await else { break };
            let question = match name {
                Name::Bundle(root) => ToArchive::Bodies(vec![root]),
                Name::Record(validator, sequence) => ToArchive::Records(validator, sequence),
            };
            match peer.ask(&question).await {
                Ok(answer) if let Some(entry) = self.store.lost_entry(name, &answer)? => {
                    self.store.journal.write_back(address..limit, &entry)?;
                }
                Err(tallyline_link::Error::TimedOut) => break,
                _ => {}
            }
        }
        Ok(())
    }

    /// The address after the entry at `address`, if that is whole.
    fn after(&self, address: Address) -> Result<Option<Address>> {
        match self.store.journal.read_if_whole(address) {
            Err(Error::DamagedJournal(_)) => Ok(None),
            read => Ok(read?.map(|(_, next)| next)),
        }
    }

    fn end_of_damage(&self, address: Address) -> Option<Address> {
        self.damage.borrow().range(..=address).next_back().map(|(_, &to)| to).filter(|&to| address < to)
    }

    fn show_alarm(&self) {
        self.metrics.damaged.set((self.has_failed_to_read.get() || !self.damage.borrow().is_empty()).into());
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
            _ => None,
        })
    }

    /// A liar may have signed two records with one number, and the index has counted the stamps of only one.
    fn was_held(&self, record: &Record) -> Result<bool> {
        let header @ SealHeader { validator, sequence, .. } = record.seal.header;
        let (head, has_broken_link) = {
            let summary = self.summary.read();
            (summary.head(validator), summary.has_evidence(validator, "broken_link"))
        };
        let next = match self.records(validator, sequence.next(), 1) {
            Err(Error::DamagedJournal(_)) => None,
            read => read?.pop(),
        };
        let is_linked = next.is_some_and(|next| next.seal.header.previous == header.hash(&self.network));
        Ok((head == Some(record.seal) || (is_linked && !has_broken_link))
            && record.clone().verify(&self.network).is_ok())
    }
}
