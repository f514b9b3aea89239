//! Starting from a backup. Nothing is copied first: the empty folders are made to stand for its files, which arrive while the bank runs.

use std::path::Path;
use std::{fs, io};

use tallyline_cold::{Catalogues, GIVEN_UP, is_cold, lay_out};
use tallyline_protocol::{BankIndex, NetworkId, SecretKey};
use tallyline_service::Shutdown;
use tallyline_store::{FolderLock, Index, MirrorError, RealDisk, create_folder_durably};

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
    let open = || Journal::open_until(folders.clone(), owner, shutdown);
    let Some(backups) = backups_of(config, owner, key, shutdown) else { return open().map(Some) };
    let has_journal = folders.iter().any(|it| RealDisk::has_log(it) || is_cold(it));
    // Books that were found damaged are rebuilt from the journal, since their backup may have the same damage.
    let wants_books = lacks_rows(&config.books())? && !config.data.join(DAMAGED_BOOKS).try_exists()?;
    if has_journal && !wants_books {
        return open().map(Some);
    }
    let catalogue = match best(&backups) {
        Err(error) if error.kind() == GIVEN_UP => return Ok(None),
        Err(error) if has_journal => {
            tracing::warn!(%error, "the backup cannot be used, so the books are rebuilt from the journal");
            None
        }
        Err(error) => {
            tracing::error!(%error, "the backup cannot be used, so any history is read from the archives; to save that time, stop the bank, mend `backup`, and move aside what this start has written");
            None
        }
        Ok(None) => {
            tracing::warn!(
                "`backup` holds no backup of this bank, so any history is read from the journal or the archives; if it should hold one, stop the bank, mend `backup`, and move aside what this start has written"
            );
            None
        }
        Ok(found) => found,
    };
    for (folder, files) in
        folders.iter().zip(catalogue.iter().flat_map(|it| &it.journal)).filter(|_| !has_journal)
    {
        lay_out(folder, &backups.store, files)?;
    }
    let journal = open()?;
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

/// Whether what has stopped the bank may be a fault of the backup from which its journal is still coming.
pub fn may_have_caused(config: &Config, error: &Error) -> bool {
    let is_damage = match error {
        Error::IrreplaceableBooks(_, why) => return may_have_caused(config, why),
        Error::Journal(
            MirrorError::Lost(_) | MirrorError::Unproven { .. } | MirrorError::Unreadable { .. },
        ) => true,
        Error::Journal(MirrorError::Disk(tallyline_store::Error::Io(error))) => {
            error.kind() == io::ErrorKind::InvalidData
        }
        _ => false,
    };
    is_damage && config.journal_folders().iter().any(|it| is_cold(it))
}

/// Moves aside each copy of the journal that has not come whole from the backup, and deletes nothing. If that is both, the bank goes
/// on as one that has lost both disks and has no backup. A crash part-way leaves a start that fails in the same way.
pub fn give_up(config: &Config, owner: (NetworkId, BankIndex), error: &Error) -> Result<()> {
    let folders = config.journal_folders();
    let is_free = |name: &String| [&config.data, &config.mirror].iter().all(|it| !it.join(name).exists());
    let name = (1..).map(|number| format!("unrestored-{number}")).find(is_free).expect("some number is free");
    tracing::error!(%error, kept_as = name, "the backup has not given what the bank needs, so it goes on without that");
    let ([mirror, orders], aside) = (&folders, config.data.join(&name));
    let has_no_copy = is_cold(mirror) && is_cold(orders);
    for folder in [config.statements(), config.books()].iter().filter(|it| has_no_copy && it.exists()) {
        move_into(&aside, folder)?;
    }
    // The mirror may be a mount point, so its files move. Their list is one of them.
    if is_cold(mirror) {
        let _lock = FolderLock::acquire(mirror)?;
        let files = fs::read_dir(mirror)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        files.iter().filter(|it| it.is_file()).try_for_each(|it| move_into(&mirror.join(&name), it))?;
    }
    if is_cold(orders) {
        move_into(&aside, orders)?;
    }
    // With a journal, the next start does not take that of the backup again.
    Journal::open(folders, owner).map(drop)
}

fn move_into(folder: &Path, path: &Path) -> io::Result<()> {
    create_folder_durably(folder)?;
    fs::rename(path, folder.join(path.file_name().expect("it is in a folder")))?;
    [folder, &folder.join("..")].iter().try_for_each(|it| fs::File::open(it)?.sync_all())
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
