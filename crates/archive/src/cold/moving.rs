//! Moving periods to cold storage, and saving the index beside them.
//!
//! A period is stored, listed in the journal's folder, named in a catalogue, and read back, in that order. Only then does its local copy go.
//! So a crash or a full disk at any step leaves it readable, and the step is repeated.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use tallyline_cold::{Catalogues, ColdFile, Files, Hash, TieredDisk};
use tallyline_store::{Disk, File, Whereabouts};

use super::restoring::newest_first;
use super::stock::Stocktaker;
use super::{Catalogue, SavedIndex, pieces_of, spares};
use crate::address::Address;
use crate::background;
use crate::disk::Checkpoint;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::store::Store;

const POLL: Duration = Duration::from_secs(1);
/// Each catalogue names all of history, so the older ones only stand in for a damaged one.
const KEPT: usize = 3;
/// A turn stores at most so many periods, and so many pieces of the index, so that neither holds up the other for long.
const PERIODS_PER_TURN: usize = 16;
const PIECES_PER_TURN: usize = 64;

#[derive(Default)]
pub(crate) struct Mover {
    /// The newest catalogue, once that has been looked for.
    published: Option<Catalogue>,
    saving: Option<Saving>,
    /// How many periods the journal had when there was last nothing left to do.
    rested_at: Option<usize>,
}

/// An index on its way to cold storage. Once it is there, it waits until the stored periods reach its checkpoint.
struct Saving {
    saved: SavedIndex,
    /// The files that are not whole there yet.
    left: Vec<(String, Arc<dyn File>)>,
    present: BTreeSet<Hash>,
}

/// It never returns. It waits for cold storage, so it needs a thread of its own.
pub(crate) async fn keep_moving(store: &Store, metrics: &Metrics) -> Result<()> {
    background::lower_priority();
    let (mut mover, mut stocktaker) = (Mover::default(), Stocktaker::default());
    loop {
        let is_in_reach = stocktaker.take_turn(store, &mut mover);
        if !is_in_reach {
            metrics.cold_failing.set(1);
        }
        let turn = mover.take_turn(store);
        metrics.cold_failing.set((turn.is_err() || !is_in_reach).into());
        if let Some(catalogue) = mover.published.as_ref().filter(|_| !matches!(turn, Ok(false))) {
            metrics.cold_bytes.set(catalogue.end().0 as i64);
            metrics.cold_index_bytes.set(catalogue.index.as_ref().map_or(0, |it| it.checkpoint.end.0 as i64));
        }
        tokio::time::sleep(if matches!(turn, Ok(true)) { Duration::ZERO } else { POLL }).await;
    }
}

impl Mover {
    /// Says whether it found anything to look at. A failure has been logged, and the next turn tries again.
    pub fn take_turn(&mut self, store: &Store) -> Result<bool> {
        let periods = store.journal.period_count();
        let (Some(catalogues), Some(journal), Some(index)) =
            (store.cold.catalogues(), &store.journal.tier, &store.index.tier)
        else {
            return Ok(false);
        };
        if self.rested_at == Some(periods) {
            return Ok(false);
        }
        let has_more = self.work(store, &catalogues, (journal, index)).inspect_err(|error| {
            if !error.is_given_up() {
                tracing::error!(%error, "cannot move history to cold storage; trying again");
            }
        })?;
        self.rested_at = (!has_more).then_some(periods);
        Ok(true)
    }

    /// Forgets what it has published if the storage no longer has that, so that the next turn stores it again.
    pub(super) fn take_stock(&mut self, store: &Store) -> io::Result<()> {
        let published = self.published.as_ref().filter(|it| **it != Catalogue::default());
        let Some((published, catalogues)) = published.zip(store.cold.catalogues()) else { return Ok(()) };
        if !is_there(published, &catalogues)? {
            tracing::error!("cold storage has lost a catalogue or some of the index, which is stored again");
            *self = Self::default();
        }
        Ok(())
    }

    fn work(
        &mut self,
        store: &Store,
        catalogues: &Catalogues,
        (journal, index): (&TieredDisk, &TieredDisk),
    ) -> Result<bool> {
        let published = match &mut self.published {
            Some(published) => published,
            unknown => unknown.insert(to_go_on_from(catalogues, &journal.stored())?),
        };
        let has_more_periods = store_periods(store, journal)?;
        // A failure here must not keep periods from moving.
        let saved = save_index(&mut self.saving, store, published, index);
        let mut next = Catalogue { periods: journal.stored(), index: published.index.clone() };
        let is_due = |it: &&Saving| it.left.is_empty() && it.saved.checkpoint.end <= next.end();
        let due = self.saving.as_ref().filter(is_due).map(|it| it.saved.clone());
        let has_more =
            has_more_periods || due.is_some() || self.saving.as_ref().is_some_and(|it| !it.left.is_empty());
        next.index = due.or(next.index);
        if next != *published {
            catalogues.add(&next)?;
            *published = next;
            self.saving.take_if(|it| Some(&it.saved) == published.index.as_ref());
            let unpublished = self.saving.iter().flat_map(|it| pieces_of(&it.saved.files));
            let named =
                unpublished.chain(pieces_of(&index.stored())).chain(published.index_pieces()).collect();
            catalogues.keep_newest(KEPT, named, Catalogue::index_pieces, |old| published.covers(old))?;
        }
        let_go_of_old_periods(store, journal, published)?;
        if !has_more_periods && published.unbroken().len() < published.periods.len() {
            let why = format!(
                "the period at byte {} is not whole, so no start could use the later ones",
                published.end().0
            );
            return Err(io::Error::other(why).into());
        }
        saved.map(|()| has_more)
    }
}

fn is_there(published: &Catalogue, catalogues: &Catalogues) -> io::Result<bool> {
    for found in newest_first(catalogues)? {
        let (_, found) = found?;
        if found.covers(published) && (published.index.is_none() || found.index == published.index) {
            return has_its_index(published, catalogues);
        }
    }
    Ok(false)
}

fn has_its_index(catalogue: &Catalogue, catalogues: &Catalogues) -> io::Result<bool> {
    Ok(catalogue.index_pieces().is_subset(&catalogues.store.pieces()?))
}

/// The newest catalogue, if all its periods are this journal's. Any other is set aside, since nothing else has the names of its pieces.
fn to_go_on_from(catalogues: &Catalogues, stored: &Files) -> io::Result<Catalogue> {
    let Some((object, newest)) = newest_first(catalogues)?.next().transpose()? else {
        return Ok(Catalogue::default());
    };
    if newest.periods.iter().all(|(name, file)| stored.get(name) == Some(file)) {
        let has_index = has_its_index(&newest, catalogues)?;
        return Ok(Catalogue { index: newest.index.filter(|_| has_index), ..newest });
    }
    tracing::warn!(
        catalogue = object.name,
        "cold storage has periods that this journal lacks; their catalogue is kept in `earlier`"
    );
    catalogues.set_aside(&object).map(|()| Catalogue::default())
}

/// Says whether any are left.
fn store_periods(store: &Store, journal: &TieredDisk) -> Result<bool> {
    let mut periods = store.journal.whole_local_periods();
    periods.retain(|period| !journal.is_stored(&period.name));
    for period in periods.iter().take(PERIODS_PER_TURN) {
        let file = journal.open(&period.name)?;
        let stored =
            journal.store().store((&*file, file.len()?), &mut BTreeSet::new(), || store.cold.go_on())?;
        spares::store(store, period, &stored)?;
        journal.note_stored(&period.name, &*file, stored)?;
    }
    Ok(periods.len() > PERIODS_PER_TURN)
}

/// Begins with the index as it is now, unless that is published, and stores some more of it.
fn save_index(
    saving: &mut Option<Saving>,
    store: &Store,
    published: &Catalogue,
    index: &TieredDisk,
) -> Result<()> {
    if saving.is_none() {
        *saving = Saving::begin(store, published, index)?;
    }
    // Another copy of a damaged file may come with the next checkpoint.
    let stored = saving.as_mut().map_or(Ok(()), |it| it.go_on(store, index));
    saving.take_if(|_| stored.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData));
    Ok(stored?)
}

impl Saving {
    fn begin(store: &Store, published: &Catalogue, index: &TieredDisk) -> Result<Option<Self>> {
        // The files show a checkpoint that is no older than the first of these, and no newer than the second.
        let (before, mut left, after) =
            (store.index.checkpoint(), store.index.files()?, store.index.checkpoint());
        let Some((Checkpoint { summary: before, .. }, Checkpoint { summary: after, .. })) = before.zip(after)
        else {
            return Ok(None);
        };
        if published.index.as_ref().is_some_and(|it| it.checkpoint.end == after.end) {
            return Ok(None);
        }
        let (mut files, present) = (index.stored(), index.store().pieces()?);
        files.retain(|name, file| {
            left.iter().any(|it| it.0 == *name && it.1.whereabouts() != Whereabouts::Unusable)
                && file.hashes().iter().all(|it| present.contains(it))
        });
        // One piece is read back, so that rot in the storage does not stay in every later copy.
        let known = left.iter().filter_map(|(name, original)| Some((files.get(name)?, original)));
        let pieces =
            known.flat_map(|(file, original)| (0..file.hashes().len()).map(move |at| (file, at, original)));
        if let Some((file, at, original)) = pieces.min_by_key(|_| tallyline_protocol::random::value::<u64>())
        {
            index.store().check(file, at, &**original)?;
        }
        left.retain(|(name, _)| !files.contains_key(name));
        Ok(Some(Self { saved: SavedIndex { checkpoint: before.tag.0..after.end, files }, left, present }))
    }

    fn go_on(&mut self, store: &Store, index: &TieredDisk) -> io::Result<()> {
        for _ in 0..PIECES_PER_TURN {
            let Some((name, file)) = self.left.last() else { break };
            let (stored, bytes): (&mut ColdFile, _) =
                (self.saved.files.entry(name.clone()).or_default(), file.len()?);
            store.cold.go_on()?;
            if stored.bytes() < bytes {
                index.store().store_more(stored, (&**file, bytes), &mut self.present)?;
            }
            if stored.bytes() == bytes {
                index.note_stored(name, &**file, stored.clone())?;
                self.left.pop();
            }
        }
        Ok(())
    }
}

/// One that does not read back stays, and keeps no other from going.
fn let_go_of_old_periods(store: &Store, journal: &TieredDisk, published: &Catalogue) -> io::Result<()> {
    let (mut room, mut outcome) = (store.cold.place.as_ref().map_or(u64::MAX, |it| it.local_bytes), Ok(()));
    let mut periods = store.journal.whole_local_periods();
    while let Some(left) =
        periods.last().and_then(|it| room.checked_sub(journal.len_of(&it.name).unwrap_or(0)))
    {
        (room, _) = (left, periods.pop());
    }
    // A start reads the journal from the last checkpoint on, and must not need cold storage for that.
    let replayed_from = store.index.checkpoint().map_or(Address(0), |it| it.summary.tag.0);
    periods.retain(|it| it.addresses.end <= replayed_from);
    for period in periods.iter().filter(|it| published.periods.contains_key(&it.name)) {
        store.cold.go_on()?;
        store.check_cold_is_whole()?;
        match store.journal.let_go(period) {
            Err(error) if error.kind() == ErrorKind::InvalidData => outcome = Err(error),
            moved => moved?,
        }
    }
    outcome
}
