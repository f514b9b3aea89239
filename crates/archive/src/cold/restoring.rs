//! Starting from cold storage. Only the newest periods are copied first: the empty folders are made to stand for the rest.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::Ordering;

use tallyline_cold::{Catalogues, ColdStore, Files, Object, TieredDisk, is_cold, is_list_whole, lay_out};
use tallyline_store::{DataFolder, Disk};

use super::{Catalogue, Cold, SavedIndex};
use crate::disk::{Index, Journal, PeriodFile};
use crate::error::{Error, Result};

/// The catalogues that this archive wrote, newest first.
pub(super) fn newest_first(
    catalogues: &Catalogues,
) -> io::Result<impl Iterator<Item = io::Result<(Object, Catalogue)>>> {
    let read = |object| Ok(catalogues.read(&object)?.map(|catalogue| (object, catalogue)));
    Ok(catalogues.list()?.into_iter().rev().filter_map(move |object| read(object).transpose()))
}

impl Cold {
    /// Whether a journal can no longer tell which periods it has in cold storage.
    pub fn has_lost_its_list(journal: &Path) -> Result<bool> {
        Ok((is_cold(journal) || journal.join(DataFolder::COLD).try_exists()?) && !is_list_whole(journal)?)
    }

    /// Makes the folder of a journal, in one step, if cold storage has any of it.
    pub fn restore_journal(&self, folder: &Path) -> Result<()> {
        let Some((catalogues, periods)) = self.catalogues().zip(self.periods()) else { return Ok(()) };
        let newest =
            newest_first(&catalogues).and_then(|mut all| all.next().transpose()).map_err(Error::Cold)?;
        let Some((_, catalogue)) = newest.filter(|(_, it)| !it.unbroken().is_empty()) else {
            tracing::warn!(
                "`cold` holds no history of this archive, so any is copied from the validators and the other archives"
            );
            return Ok(());
        };
        let unfinished = folder.with_extension("restoring");
        if unfinished.try_exists()? {
            fs::remove_dir_all(&unfinished)?;
        }
        if lay_out_journal(&unfinished, periods, &catalogue).map_err(Error::Cold)? {
            fs::rename(&unfinished, folder)?;
            fs::File::open(folder.join(".."))?.sync_all()?;
            tracing::warn!(up_to = catalogue.end().0, "the journal comes back from cold storage");
        }
        Ok(())
    }

    /// Empties an index that has proved damaged.
    pub fn discard_index(&self, folder: &Path) -> Result<()> {
        self.bad_indexes.fetch_add(1, Ordering::Relaxed);
        Index::erase(folder)
    }

    /// The indexes in cold storage that may fit this journal, best first.
    ///
    /// There are none after a second damaged index, since the stored one may have the same damage. Nor are there for a journal that is still
    /// damaged: its index is removed in order to have it salvaged. What was only in the wrong place reads again, and is no such damage.
    pub fn saved_indexes(&self, journal: &Journal) -> Result<Vec<SavedIndex>> {
        let Some((catalogues, tier)) = self.catalogues().zip(journal.tier.as_ref()) else {
            return Ok(Vec::new());
        };
        let stored = tier.stored();
        if stored.is_empty() || self.bad_indexes.load(Ordering::Relaxed) > 1 {
            return Ok(Vec::new());
        }
        match indexes_within(&catalogues, &stored) {
            Err(error) if tier.cold().is_empty() && !self.is_stopping() => {
                tracing::warn!(%error, "cold storage cannot be used, so the index is built from the journal");
                Ok(Vec::new())
            }
            Ok(found) if !found.is_empty() && is_still_damaged(journal)? => Ok(Vec::new()),
            found => found.map_err(Error::Cold),
        }
    }

    pub fn lay_out_index(&self, folder: &Path, saved: &SavedIndex) -> Result<()> {
        Index::erase(folder)?;
        Ok(self.catalogues().map_or(Ok(()), |it| lay_out(folder, &it.store, &saved.files))?)
    }
}

fn is_still_damaged(journal: &Journal) -> Result<bool> {
    let stretches = journal.damage.lock().stretches();
    for (mut at, end) in stretches {
        while at < end {
            match journal.end_if_whole(at) {
                Ok(Some(next)) => at = next,
                Err(error) if error.is_given_up() => return Err(error),
                _ => return Ok(true),
            }
        }
    }
    Ok(false)
}

/// The periods since the index's checkpoint are about to be replayed, so they are fetched. The journal ends before any of them that is
/// damaged, and the rest is copied again from the others. Returns whether anything is left.
fn lay_out_journal(folder: &Path, store: ColdStore, catalogue: &Catalogue) -> io::Result<bool> {
    let periods = catalogue.unbroken();
    let files = periods.iter().map(|it| (it.name.clone(), catalogue.periods[&it.name].clone()));
    lay_out(folder, &store, &files.collect())?;
    let disk = TieredDisk::open(folder, store)?;
    let is_indexed = |it: &PeriodFile| {
        catalogue.index.as_ref().is_none_or(|index| it.addresses.end <= index.checkpoint.start)
    };
    for (at, period) in periods.iter().enumerate().filter(|(_, it)| !is_indexed(it)) {
        match disk.fetch(&period.name) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::error!(%error, period.name, "the journal comes back only up to this period");
                periods[at..].iter().try_for_each(|it| disk.remove(&it.name))?;
                break;
            }
            fetched => fetched?,
        }
    }
    Journal::mark_restored(&disk)?;
    Ok(!disk.stored().is_empty())
}

/// The stored indexes that have all their pieces, and were made from these very periods.
fn indexes_within(catalogues: &Catalogues, stored: &Files) -> io::Result<Vec<SavedIndex>> {
    let (present, mut indexes) = (catalogues.store.pieces()?, Vec::new());
    for found in newest_first(catalogues)? {
        let (_, catalogue) = found?;
        let is_ours = |index: &SavedIndex| {
            let mut shown =
                catalogue.unbroken().into_iter().filter(|it| it.addresses.start < index.checkpoint.end);
            shown.all(|it| stored.get(&it.name) == catalogue.periods.get(&it.name))
        };
        let is_whole = catalogue.index_pieces().is_subset(&present);
        indexes.extend(catalogue.index.clone().filter(|index| is_whole && is_ours(index)));
    }
    indexes.dedup();
    Ok(indexes)
}
