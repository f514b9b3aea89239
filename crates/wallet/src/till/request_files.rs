//! A till's requests on disk: one small file for each, changed under one lock.
//!
//! So any process can open a request or ask for its outcome, and the outcome is whatever is written first. Each file
//! holds its own fingerprint, which a copy of it does not have. One more file lists the payments that named no request.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use tallyline_protocol::{Account, Amount, PaymentId, PaymentRequest, Reference, Timestamp, wire};
use tallyline_store::copy_check::fingerprint;
use tallyline_store::create_folder_durably;
use tempfile::NamedTempFile;

use super::outcome::{Opened, RequestState};
use crate::Error;

const EXTENSION: &str = "request";
const UNREQUESTED: &str = "unrequested";

/// The request, its expiry and opening, its state, any early payment, and the file's fingerprint unless the request is in doubt.
type Saved =
    (Reference, Amount, Timestamp, Timestamp, RequestState, Option<(PaymentId, Timestamp)>, Option<u128>);

#[derive(Debug)]
pub(super) struct RequestFiles {
    pub folder: PathBuf,
    pub account: Account,
}

impl RequestFiles {
    /// Whether there is such a request. Most payments name none, and then need no lock.
    pub fn has(&self, reference: Reference) -> Result<bool, Error> {
        let path = self.path(reference);
        path.try_exists().map_err(|error| Error::File(path, error))
    }

    /// Lets `change` see and change a request, which is durable when this returns.
    pub fn update<T>(
        &self,
        reference: Reference,
        change: impl FnOnce(&mut Option<Opened>) -> T,
    ) -> Result<T, Error> {
        let path = self.path(reference);
        self.update_at(&path, change).map_err(|error| Error::File(path, error))
    }

    /// Notes, durably, that these payments came while there was no request with their reference.
    pub fn note_unrequested(&self, ids: &[PaymentId]) -> Result<(), Error> {
        let path = self.folder.join(UNREQUESTED);
        let append = || {
            let (folder, mut file) = (self.lock()?, File::options().append(true).create(true).open(&path)?);
            let is_new = file.metadata()?.len() == 0;
            is_new.then(|| folder.sync_all()).transpose()?;
            file.write_all(&ids.iter().flat_map(|id| id.0).collect::<Vec<_>>())?;
            file.sync_data()
        };
        if ids.is_empty() { Ok(()) } else { append().map_err(|error| Error::File(path, error)) }
    }

    /// Those of `ids` that were not noted so. A torn write shifts all later ids, so every position is tried.
    pub fn without_unrequested(&self, mut ids: BTreeSet<PaymentId>) -> Result<BTreeSet<PaymentId>, Error> {
        let path = self.folder.join(UNREQUESTED);
        match fs::read(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(Error::File(path, error)),
            noted => {
                noted.iter().flat_map(|it| it.array_windows()).for_each(|id| _ = ids.remove(&PaymentId(*id)))
            }
        }
        Ok(ids)
    }

    /// Puts every open request in doubt. A damaged one says so when it is used.
    pub fn doubt_all(&self) -> Result<(), Error> {
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let path = entry.path();
            if path.extension().is_some_and(|it| it == EXTENSION) {
                let doubt = |opened: &mut Opened| opened.is_in_doubt = opened.state == RequestState::Open;
                match self.update_at(&path, |opened| opened.as_mut().map(doubt)) {
                    Err(error) if error.kind() != ErrorKind::InvalidData => {
                        return Err(Error::File(path, error));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn lock(&self) -> io::Result<File> {
        if !self.folder.try_exists()? {
            create_folder_durably(&self.folder)?;
        }
        let folder = File::open(&self.folder)?;
        folder.lock().map(|()| folder)
    }

    fn update_at<T>(&self, path: &Path, change: impl FnOnce(&mut Option<Opened>) -> T) -> io::Result<T> {
        let (folder, before) = (self.lock()?, self.read(path)?);
        let mut after = before;
        let answer = change(&mut after);
        if let Some(after) = after.filter(|_| after != before) {
            self.write(path, after)?;
        }
        // Also when nothing changed: the last writer may have been killed just before this.
        folder.sync_all().map(|()| answer)
    }

    fn read(&self, path: &Path) -> io::Result<Option<Opened>> {
        let (mut file, mut bytes) = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => (file?, Vec::new()),
        };
        file.read_to_end(&mut bytes)?;
        let checked =
            bytes.split_last_chunk().filter(|(saved, sum)| crc32fast::hash(saved).to_be_bytes() == **sum);
        let advice = "the request is damaged; move this file aside, and settle its payments by hand";
        let (reference, amount, expires_at, opened_at, state, early, original): Saved = checked
            .and_then(|(saved, _)| wire::decode(saved).ok())
            .ok_or(io::Error::new(ErrorKind::InvalidData, advice))?;
        let is_in_doubt = state == RequestState::Open && original != Some(fingerprint(&file.metadata()?));
        let request = PaymentRequest { payee: self.account, amount, reference, expires_at };
        Ok(Some(Opened { request, opened_at, state, is_in_doubt, early }))
    }

    fn write(
        &self,
        path: &Path,
        Opened { request, opened_at, state, is_in_doubt, early }: Opened,
    ) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.folder)?;
        let original = (!is_in_doubt).then_some(fingerprint(&file.as_file().metadata()?));
        let saved: Saved =
            (request.reference, request.amount, request.expires_at, opened_at, state, early, original);
        let saved = wire::encode(&saved);
        file.write_all(&[&saved[..], &crc32fast::hash(&saved).to_be_bytes()].concat())?;
        file.as_file().sync_all()?;
        Ok(file.persist(path).map(drop)?)
    }

    fn path(&self, reference: Reference) -> PathBuf {
        self.folder.join(format!("{}.{EXTENSION}", hex::encode(reference.as_bytes())))
    }
}
