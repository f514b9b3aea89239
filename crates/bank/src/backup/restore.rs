//! Starting from a backup. Nothing is copied first: the empty folders are made to stand for its files, which arrive while the bank runs.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tallyline_cold::{Catalogues, GIVEN_UP, is_cold, lay_out};
use tallyline_protocol::{BankIndex, NetworkId, SecretKey};
use tallyline_service::Shutdown;
use tallyline_store::{Index, RealDisk};

use super::catalogue::{Catalogue, backups_of};
use super::{last_catalogue, save};
use crate::config::DAMAGED_BOOKS;
use crate::disk::Journal;
use crate::{Config, Error, Result};

/// Opens the journal. If the bank has a backup, that takes the place of a journal with no copy left, and of books that are missing.
/// It gives up at `shutdown`.
pub fn open_journal(
    config: &Config,
    owner: (NetworkId, BankIndex),
    key: &SecretKey,
    shutdown: &Shutdown,
) -> Result<Option<Journal>> {
    let folders = config.journal_folders();
    let Some(mut backups) = backups_of(config, owner, key) else {
        return Journal::open(folders, owner).map(Some);
    };
    let shutdown = shutdown.clone();
    backups.store = backups.store.until(Arc::new(move || shutdown.is_triggered()));
    let has_journal = folders.iter().any(|it| RealDisk::has_log(it) || is_cold(it));
    // Books that were found damaged are rebuilt from the journal, since their backup may have the same damage.
    let wants_books = lacks_rows(&config.books())? && !config.data.join(DAMAGED_BOOKS).try_exists()?;
    if has_journal && !wants_books {
        return Journal::open(folders, owner).map(Some);
    }
    let catalogue = match best(&backups) {
        Err(error) if error.kind() == GIVEN_UP => return Ok(None),
        Err(error) if has_journal => {
            tracing::warn!(%error, "the backup cannot be used, so the books are rebuilt from the journal");
            None
        }
        Ok(None) => {
            tracing::warn!(
                "`backup` holds no backup of this bank, so any history is read from the journal or the archives; if it should hold one, stop the bank, mend `backup`, and move aside what this start has written"
            );
            None
        }
        found => found.map_err(Error::Backup)?,
    };
    for (folder, files) in
        folders.iter().zip(catalogue.iter().flat_map(|it| &it.journal)).filter(|_| !has_journal)
    {
        lay_out(folder, &backups.store, files)?;
    }
    let journal = Journal::open(folders, owner)?;
    if let Some(catalogue) = catalogue.filter(|it| journal.has(it.end).is_ok_and(|has| has)) {
        tracing::warn!(entries = catalogue.end.entries, "the bank starts from its backup");
        save::remember(&last_catalogue(config), &catalogue)?;
        if !catalogue.statements.is_empty() && lacks_rows(&config.statements())? {
            lay_out(&config.statements(), &backups.store, &catalogue.statements)?;
        }
        if wants_books {
            lay_out(&config.books(), &backups.store, &catalogue.books)?;
        }
    }
    Ok(Some(journal))
}

fn lacks_rows(folder: &Path) -> Result<bool> {
    Ok(!(is_cold(folder) || folder.try_exists()? && Index::has_rows(&RealDisk::open(folder)?)?))
}

/// The newest backup that has all its pieces, or else the newest from which the bank can start. `None` if it has never made one.
fn best(backups: &Catalogues) -> io::Result<Option<Catalogue>> {
    let (objects, pieces, mut newest) = (backups.list()?, backups.store.pieces()?, None);
    for object in objects.iter().rev() {
        let Some(catalogue) = backups.read::<Catalogue>(object)? else { continue };
        if !has_journals_ends(backups, &catalogue)? {
            tracing::warn!(backup = object.name, "this backup is damaged, so an older one is tried");
        } else if catalogue.hashes().is_subset(&pieces) {
            return Ok(Some(catalogue));
        } else {
            newest = newest.or(Some(catalogue));
        }
    }
    if newest.is_none() && !objects.is_empty() {
        return Err(io::Error::other("it is damaged, or was not written with the bank's present key"));
    }
    Ok(newest)
}

/// Whether the journal's oldest and newest files read back. A journal opens without those between.
fn has_journals_ends(backups: &Catalogues, catalogue: &Catalogue) -> io::Result<bool> {
    for file in
        catalogue.journal.iter().flat_map(|it| [it.values().next(), it.values().next_back()]).flatten()
    {
        match (0..file.hashes().len()).try_for_each(|at| backups.store.fetch(file, at).map(drop)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(false),
            fetched => fetched?,
        }
    }
    Ok(true)
}
