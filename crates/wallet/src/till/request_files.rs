//! A till's requests on disk: one small file for each label, changed under one lock, and written to the mirror too.
//!
//! So any process can open a request or ask for its outcome.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tallyline_protocol::{Reference, Timestamp, wire};
use tallyline_service::write_atomic;
use tallyline_store::{DataFolder, create_folder_durably};
use tempfile::NamedTempFile;

use super::outcome::Opened;
use crate::Error;

const EXTENSION: &str = "request";
/// It is there once the bank has said that the account is open, and holds what nonces are made from.
const ACCOUNT_OPEN: &str = "account-open";
const PAID_BACK_UNTIL: &str = "paid-back-until";
/// It holds the path of the second folder, if there is one.
const MIRROR: &str = "mirror";
/// It has an empty file for each reference that a payment named while the till had no such request.
const UNREQUESTED: &str = "unrequested";
/// It changes whenever a request is opened with one of those references.
const REOPENED: &str = "reopened";

#[derive(Debug)]
pub(super) struct RequestFiles {
    /// The till's own folder.
    pub home: PathBuf,
    /// The mirror whose format has been checked, which takes a listing of all its requests.
    claimed_mirror: parking_lot::Mutex<PathBuf>,
}

impl RequestFiles {
    pub fn new(home: PathBuf) -> Self {
        Self { home, claimed_mirror: Default::default() }
    }

    /// Whether there is a request whose reference has this stem. Most payments name none, and then need no lock.
    pub fn has(&self, stem: &[u8]) -> Result<bool, Error> {
        let mut found = self.folders()?.into_iter().map(|folder| path(&folder, stem));
        found.try_fold(false, |has, path| Ok(has || path.try_exists().map_err(at(&path))?))
    }

    /// Lets `change` see and change a request, which is durable in every folder when this returns.
    pub fn update<T>(&self, stem: &[u8], change: impl FnOnce(&mut Option<Opened>) -> T) -> Result<T, Error> {
        let _lock = self.lock()?;
        let folders = self.folders()?;
        let mut records: Vec<_> = folders.iter().map(|it| read(&path(it, stem))).collect();
        let mut opened = records.iter().flatten().flatten().cloned().reduce(Opened::merge);
        let is_fatal = |error: &io::Error| opened.is_none() || error.kind() != ErrorKind::InvalidData;
        if let Some(index) = records.iter().position(|it| it.as_ref().is_err_and(is_fatal)) {
            return Err(Error::File(path(&folders[index], stem), records.swap_remove(index).unwrap_err()));
        }
        let answer = change(&mut opened);
        for (folder, record) in folders.iter().zip(records) {
            if let Some(opened) = opened.as_ref().filter(|&it| record.ok().flatten().as_ref() != Some(it)) {
                write(folder, &path(folder, stem), opened).map_err(at(&path(folder, stem)))?;
            }
            // Also when nothing changed: the last writer may have been killed just before this.
            File::open(folder).and_then(|it| it.sync_all()).map_err(at(folder))?;
        }
        Ok(answer)
    }

    /// Saves a new request, unless its stem has one already, and returns the one that it has now.
    pub fn insert(&self, stem: &[u8], new: Opened) -> Result<Opened, Error> {
        self.update(stem, |opened| {
            let (seen, mark) = (self.unrequested(new.reference), self.home.join(REOPENED));
            // First, so that a crash can only have the pay-backs looked at once too often.
            if opened.is_none() && seen.try_exists().map_err(at(&seen))? {
                write_atomic(&mark, tallyline_protocol::random::value::<[u8; 16]>()).map_err(at(&mark))?;
            }
            Ok(opened.get_or_insert(new).clone())
        })?
    }

    /// Notes that a payment named no request. Once this returns, either that request is there, or opening it will change
    /// [`Self::reopened_mark`].
    pub fn note_unrequested(&self, reference: Reference) -> Result<(), Error> {
        let (_lock, folder) = (self.lock()?, self.home.join(UNREQUESTED));
        create_folder_durably(&folder)
            .and_then(|()| write_atomic(self.unrequested(reference), []))
            .map_err(at(&folder))
    }

    /// Changes whenever the till may have gained a request that an earlier payment named: it was opened again, or the till has
    /// another mirror.
    pub fn reopened_mark(&self) -> String {
        hex::encode([MIRROR, REOPENED].map(|it| fs::read(self.home.join(it)).unwrap_or_default()).concat())
    }

    fn unrequested(&self, reference: Reference) -> PathBuf {
        self.home.join(UNREQUESTED).join(hex::encode(reference.as_bytes()))
    }

    /// Gives each folder what only the other has. Otherwise one that was put back would stay old until the other was lost too.
    pub fn mend(&self) -> Result<(), Error> {
        let [own, mirror] = &self.folders()?[..] else { return Ok(()) };
        let differs = |stem: &[u8]| read(&path(own, stem)).ok() != read(&path(mirror, stem)).ok();
        self.rewrite(differs)
    }

    /// From now on, keeps every request under `parent` too.
    pub fn set_mirror(&self, parent: &Path) -> Result<(), Error> {
        let name = self.home.file_name().expect("a till's folder has a name");
        let (mirror, note) = (parent.canonicalize().map_err(at(parent))?.join(name), self.home.join(MIRROR));
        if fs::read(&note).is_ok_and(|noted| noted == mirror.as_os_str().as_bytes()) {
            // If it is not there, one made now would hide a disk that is not mounted. An empty one replaces a lost disk.
            let is_empty =
                fs::read_dir(&mirror).is_ok_and(|it| !it.flatten().any(|it| is_request(&it.path())));
            self.folders()?;
            return if is_empty { self.mend() } else { Ok(()) };
        }
        DataFolder::Till.claim(&mirror).map_err(Error::Folder)?;
        self.lock()
            .and_then(|_lock| write_atomic(&note, mirror.as_os_str().as_bytes()).map_err(at(&note)))?;
        self.mend()
    }

    /// What the bank has said of the payments that came before the account was opened, if that is saved and whole.
    pub fn paid_back_until(&self) -> Option<Option<Timestamp>> {
        serde_json::from_slice(checked(&fs::read(self.home.join(PAID_BACK_UNTIL)).ok()?)?).ok()
    }

    /// Saves it.
    pub fn set_paid_back_until(&self, time: Option<Timestamp>) -> Result<(), Error> {
        let (note, text) = (self.home.join(PAID_BACK_UNTIL), serde_json::json!(time).to_string());
        self.lock().and_then(|_lock| write_atomic(&note, with_checksum(text.as_bytes())).map_err(at(&note)))
    }

    /// What nonces are made from, if the bank has ever said that the account is open.
    pub fn secret(&self) -> Option<[u8; 32]> {
        checked(&fs::read(self.home.join(ACCOUNT_OPEN)).ok()?)?.try_into().ok()
    }

    /// Notes that it has.
    pub fn set_secret(&self, secret: [u8; 32]) -> Result<(), Error> {
        let note = self.home.join(ACCOUNT_OPEN);
        self.lock().and_then(|_lock| write_atomic(&note, with_checksum(&secret)).map_err(at(&note)))
    }

    fn rewrite(&self, is_due: impl Fn(&[u8]) -> bool) -> Result<(), Error> {
        for folder in self.folders()? {
            let entries = match fs::read_dir(&folder) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(at(&folder))?,
            };
            let paths = entries.iter().map(|it| it.path()).filter(|it| is_request(it));
            let stems = paths.filter_map(|path| hex::decode(path.file_stem()?.as_bytes()).ok());
            for stem in stems.filter(|stem| is_due(stem)) {
                match self.update(&stem, |_| {}) {
                    Err(error) if !is_damage(&error) => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// The till's own, and then the mirror. One that is not there may be a disk that is not mounted.
    fn folders(&self) -> Result<Vec<PathBuf>, Error> {
        let (own, note) = (self.home.join("requests"), self.home.join(MIRROR));
        let mirror = match fs::read(&note) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(vec![own]),
            path => PathBuf::from(OsStr::from_bytes(&path.map_err(at(&note))?)),
        };
        if !mirror.is_dir() {
            let advice = "the till's mirror is not there; mount its disk, or if that is lost, make this folder again or give the till another mirror";
            return Err(Error::File(mirror, io::Error::new(ErrorKind::NotFound, advice)));
        }
        let mut claimed = self.claimed_mirror.lock();
        if *claimed != mirror || !DataFolder::is_claimed(&mirror) {
            DataFolder::Till.claim(&mirror).map_err(Error::Folder)?;
            claimed.clone_from(&mirror);
        }
        Ok(vec![own, mirror])
    }

    fn lock(&self) -> Result<File, Error> {
        DataFolder::Till.claim(&self.home).map_err(Error::Folder)?;
        let folder = self.home.join("requests");
        let lock = || {
            if !folder.try_exists()? {
                create_folder_durably(&folder)?;
            }
            let folder = File::open(&folder)?;
            folder.lock().map(|()| folder)
        };
        lock().map_err(at(&folder))
    }
}

/// Whether the error is that of one request's damaged file.
pub(super) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::File(_, error) if error.kind() == ErrorKind::InvalidData)
}

fn read(path: &Path) -> io::Result<Option<Opened>> {
    let (mut file, mut bytes) = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => (file?, Vec::new()),
    };
    file.read_to_end(&mut bytes)?;
    let advice = "the request is damaged; move this file aside, and open its label again for the same amount";
    let opened = checked(&bytes).and_then(|saved| wire::decode(saved).ok());
    opened.map(Some).ok_or(io::Error::new(ErrorKind::InvalidData, advice))
}

fn write(folder: &Path, path: &Path, opened: &Opened) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(&with_checksum(&wire::encode(opened)))?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}

fn with_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_be_bytes()].concat()
}

fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (saved, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(saved).to_be_bytes() == *sum).then_some(saved)
}

fn path(folder: &Path, stem: &[u8]) -> PathBuf {
    folder.join(format!("{}.{EXTENSION}", hex::encode(stem)))
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    let path = path.to_owned();
    |error| Error::File(path, error)
}

fn is_request(path: &Path) -> bool {
    path.extension() == Some(EXTENSION.as_ref())
}
