//! Making one backup. It stores the files that the last one lacks, while the bank goes on.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use tallyline_cold::{Catalogues, ColdFile, Files, Hash, is_cold, listed};
use tallyline_protocol::wire;
use tallyline_service::write_private;
use tallyline_store::{File, Whereabouts};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::catalogue::Catalogue;
use super::{folders, last_catalogue};
use crate::bank::Bank;
use crate::disk::JournalReader;
use crate::statements::Shelf;
use crate::{Config, Error, Result};

/// How many backups are kept. Each has the whole history, so the older ones only stand in for a damaged one.
const KEPT: usize = 3;
/// The stored pieces are read back in the course of so many backups, which is a week by default.
const CHECKED_OVER: usize = 1000;
const CHECKED_AT_LEAST: usize = 8;

struct Saver {
    backups: Arc<Catalogues>,
    present: BTreeSet<Hash>,
    is_restoring: bool,
    /// It is closed once nobody waits for the backup.
    caller: oneshot::Sender<()>,
    /// Why the backup lacks a part, or names a piece that cannot be used.
    damage: Option<io::Error>,
    /// The pieces that it names only because the last backup did.
    doubtful: BTreeSet<Hash>,
}

/// It fails with [`Error::DamagedBooks`] if a file of the books cannot be fetched, and the journal can give it again.
pub async fn back_up(bank: &Bank, backups: Arc<Catalogues>, config: Config, shelf: Shelf) -> Result<()> {
    let store = backups.store.clone();
    let present = aside(move || Ok(store.pieces()?)).await?;
    // The indexes are taken before the journal, so that it has all that they show.
    let (index, journal, books) =
        (bank.index, bank.journal().await?, bank.with(|it| Ok(it.teller.books.rows().index())).await?);
    let (file, journal_folders) = (last_catalogue(&config), config.journal_folders());
    let (books, statements, last) = aside(move || {
        let statements = shelf.files(index, &journal).map_err(io::Error::other);
        let books = books.files().map_err(io::Error::other)?;
        if let Some((name, _)) = books.iter().find(|(_, file)| file.whereabouts() == Whereabouts::Unusable)
            && !journal_folders.iter().any(|it| is_cold(it))
            && journal.check_whole(&shelf.shutdown).is_ok()
        {
            return Err(Error::DamagedBooks(format!("{name} cannot be fetched from the backup")));
        }
        let last = recall(&file).filter(|it| is_of(&journal, it));
        Ok((books, statements, last.unwrap_or_default()))
    })
    .await?;
    let (end, copies) = bank.with(|it| Ok((it.teller.books.rows().place, it.journal.files()))).await?;
    let (journal, (caller, _waiting)) = (bank.journal().await?, oneshot::channel());
    aside(move || {
        let is_restoring = folders(&config).iter().any(|it| is_cold(it));
        let mut saver =
            Saver { present, is_restoring, backups, caller, damage: None, doubtful: BTreeSet::new() };
        saver.check_some(&last)?;
        let mut catalogue = Catalogue { end, ..Catalogue::default() };
        for (((disk, files), stored), last) in
            copies.into_iter().zip(&mut catalogue.journal).zip(&last.journal)
        {
            for (name, bytes) in files {
                stored.insert(name.clone(), saver.store(last.get(&name), bytes, || disk.open(&name))?);
            }
        }
        catalogue.books = saver.store_all(&last.books, books)?;
        // The journal may have lost a record, and the stored index is then the only one. An older index still fits.
        catalogue.statements = match statements.and_then(|it| saver.store_all(&last.statements, it)) {
            Ok(files) if !files.is_empty() => files,
            stored => {
                saver.damage = stored.err().or(saver.damage.take());
                saver.doubtful.extend(last.statements.values().flat_map(ColdFile::hashes));
                last.statements
            }
        };
        saver.backups.add(&catalogue)?;
        remember(&last_catalogue(&config), &catalogue)?;
        let mut named = catalogue.hashes();
        for folder in folders(&config) {
            named.extend(listed(&folder)?.values().flat_map(ColdFile::hashes));
        }
        // An old backup that does without a doubtful piece may be the only whole one.
        let supersedes = |old: &Catalogue| {
            is_of(&journal, old)
                && (old.statements.is_empty() || !catalogue.statements.is_empty())
                && saver.doubtful.is_subset(&old.hashes())
                && catalogue.has_journal_of(old, &saver.backups.store)
        };
        saver.backups.keep_newest(KEPT, named, Catalogue::hashes, supersedes)?;
        saver.damage.map_or(Ok(()), |error| Err(error.into()))
    })
    .await
}

/// Another journal has other files of the same names.
fn is_of(journal: &JournalReader, catalogue: &Catalogue) -> bool {
    journal.ending_at(catalogue.end).is_ok_and(|it| it.is_some())
}

async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    spawn_blocking(work).await.map_err(io::Error::other)?
}

pub fn remember(file: &Path, catalogue: &Catalogue) -> io::Result<()> {
    let bytes = wire::encode(catalogue);
    write_private(file, [&Sha256::digest(&bytes)[..], &bytes].concat())
}

fn recall(file: &Path) -> Option<Catalogue> {
    let bytes = std::fs::read(file).ok()?;
    let (_, whole) = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest) == **hash)?;
    wire::decode(whole).ok()
}

impl Saver {
    /// Reads some of the stored pieces back. One that is damaged no longer counts as present, and so is stored again.
    fn check_some(&mut self, last: &Catalogue) -> io::Result<()> {
        let mut pieces =
            Vec::from_iter(last.files().flat_map(|it| (0..it.hashes().len()).map(move |at| (it, at))));
        pieces.retain(|(file, at)| self.present.contains(&file.hashes()[*at]));
        pieces.sort_by_key(|(file, at)| file.hashes()[*at]);
        pieces.dedup_by_key(|(file, at)| file.hashes()[*at]);
        let (count, first) = (
            CHECKED_AT_LEAST.max(pieces.len() / CHECKED_OVER),
            tallyline_protocol::random::value::<u32>() as usize,
        );
        for &(file, at) in
            pieces.iter().cycle().skip(first % pieces.len().max(1)).take(count.min(pieces.len()))
        {
            go_on(&self.caller)?;
            match self.backups.store.fetch(file, at) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%error, "a piece of the backup is stored again");
                    self.present.remove(&file.hashes()[at]);
                }
                fetched => drop(fetched?),
            }
        }
        Ok(())
    }

    /// Stores an [index's files](tallyline_store::Index::files).
    fn store_all(&mut self, last: &Files, files: Vec<(String, Arc<dyn File>)>) -> io::Result<Files> {
        let manifest = files.last().map(|(name, _)| name.clone());
        let store = |(name, file): (String, Arc<dyn File>)| {
            let last = last.get(&name).filter(|_| Some(&name) != manifest.as_ref());
            let stored = self.store(last, file.len()?, || Ok(file.clone()))?;
            Ok((name, stored))
        };
        files.into_iter().map(store).collect()
    }

    fn store(
        &mut self,
        last: Option<&ColdFile>,
        bytes: u64,
        open: impl Fn() -> io::Result<Arc<dyn File>>,
    ) -> io::Result<ColdFile> {
        let last = last.filter(|it| it.bytes() == bytes);
        if let Some(last) = last.filter(|it| it.hashes().iter().all(|hash| self.present.contains(hash)))
            && !(self.is_restoring && open()?.whereabouts() == Whereabouts::Unusable)
        {
            return Ok(last.clone());
        }
        let stored = self.backups.store.store((&*open()?, bytes), &mut self.present, || go_on(&self.caller));
        match (stored, last) {
            // The bank cannot read the file either, as when it has yet to fetch it. The stored pieces may be all that is left.
            (Err(error), Some(last)) if error.kind() == io::ErrorKind::InvalidData => {
                self.damage = Some(error);
                self.doubtful.extend(last.hashes());
                Ok(last.clone())
            }
            (stored, _) => stored,
        }
    }
}

fn go_on(caller: &oneshot::Sender<()>) -> io::Result<()> {
    if caller.is_closed() { Err(io::Error::other("the bank is stopping")) } else { Ok(()) }
}
