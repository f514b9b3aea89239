//! The number that says which format a data folder is in.
//!
//! A log that is read in the wrong format looks torn, and recovery would erase it. So the number is checked before anything in
//! the folder is read or written. It is the name of an empty file, such as `FORMAT-2`, which cannot be torn or rot, and it is
//! durable before the folder's first data is made. Every folder of a log or a journal has one too, so that a part which is
//! restored by itself brings its number along.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::create_folder_durably;
use crate::name::SegmentId;
use crate::os_errors::{at, with_a_descriptor};
use crate::role::Role;

/// The format that this program reads and writes.
pub const FORMAT: u64 = 2;
/// The format of data that has no number.
const UNNUMBERED: u64 = 1;
const PREFIX: &str = "FORMAT-";

/// What a data folder is for, which says what counts as data in it. Other files, such as `lost+found` or a key, do not.
#[derive(Clone, Copy, Debug)]
pub enum DataFolder {
    /// The files of one log or journal, whoever keeps it.
    Log,
    /// A validator's or a witness's.
    Validator,
    /// An archive's.
    Archive,
    /// A bank's.
    Bank,
    /// A bank's second copy of its journal.
    Mirror,
    /// A wallet's.
    Wallet,
    /// A till's.
    Till,
    /// An auditor's export, or a folder of statements with their books. Those of format 1 are read as they are.
    Audit,
    /// A whole devnet's.
    Devnet,
}

impl DataFolder {
    /// An empty file in an upgraded archive's journal. An archive of format 1 knows no folder's number, and would salvage the
    /// journal as damaged. It takes this file for the journal's last, seeks it in small letters, and stops.
    pub const STOP: &str = "FFFFFFFFFFFFFFFF.journal";

    /// An empty file in an archive's journal that has periods. A release that knows no periods would take them for lost files, and
    /// salvage the journal. It reads this as the number of a newer format, and stops.
    pub const PACKED: &str = "FORMAT-03";

    /// The same for a journal whose periods may be only in cold storage.
    pub const COLD: &str = "FORMAT-04";

    /// Makes the folder if need be, and gives it this program's number. If it is in another format or is another role's, it fails with
    /// [`ErrorKind::Unsupported`] and changes nothing. Several processes may call it at once.
    pub fn claim(self, folder: &Path) -> io::Result<()> {
        self.check(folder).and_then(|()| Self::write_number(folder))
    }

    /// [`claim`](Self::claim), for a folder that has data. An index needs no number, since it is rebuilt if it does not fit.
    pub(crate) fn claim_if_used(self, folder: &Path) -> io::Result<()> {
        if self.formats(folder)?.is_empty() { Ok(()) } else { self.claim(folder) }
    }

    /// Whether the folder has data of format 1. It fails as [`check`](Self::check) does if it has any of an unknown format, or another role's.
    pub fn is_old(self, folder: &Path) -> io::Result<bool> {
        let formats = self.formats(folder)?;
        if formats.iter().any(|format| ![UNNUMBERED, FORMAT].contains(format)) {
            self.check(folder)?;
        }
        self.check_role(folder)?;
        Ok(formats.contains(&UNNUMBERED))
    }

    /// Gives a folder this program's number, durably, whatever it holds.
    pub fn write_number(folder: &Path) -> io::Result<()> {
        let write = || {
            if !Self::is_claimed(folder) {
                create_folder_durably(folder)?;
                let names = File::open(folder)?;
                File::create(mark(folder))?;
                names.sync_all()?;
            }
            Ok(())
        };
        with_a_descriptor(write).map_err(at(folder))
    }

    /// Whether the folder has this program's number, which one that was emptied does not. It does not list the folder.
    pub fn is_claimed(folder: &Path) -> bool {
        mark(folder).exists()
    }

    /// Fails as [`claim`](Self::claim) does, and never writes.
    pub fn check(self, folder: &Path) -> io::Result<()> {
        let Some(found) = self.formats(folder)?.into_iter().filter(|&it| it != FORMAT).max() else {
            return self.check_role(folder);
        };
        let advice = if found > FORMAT {
            "use a newer Tallyline".to_owned()
        } else {
            format!(
                "upgrade it with `tallyline migrate`. (Data with no `{PREFIX}` file counts as format {UNNUMBERED}, so restore that file with a backup.)"
            )
        };
        let why = format!(
            "the folder is in format {found}, and this program reads format {FORMAT}, so it has changed nothing; {advice}"
        );
        Err(at(folder)(io::Error::new(ErrorKind::Unsupported, why)))
    }

    fn check_role(self, folder: &Path) -> io::Result<()> {
        match self {
            // Nobody chooses these folders' names.
            Self::Log | Self::Till => Ok(()),
            Self::Validator => Role::Validator.check(folder),
            Self::Archive => Role::Archive.check(folder),
            Self::Bank => Role::Bank.check(folder),
            Self::Mirror => Role::Mirror.check(folder),
            Self::Wallet | Self::Audit | Self::Devnet => Role::Client.check(folder),
        }
    }

    /// None for a folder with no data, and several if one folder was copied over another.
    fn formats(self, folder: &Path) -> io::Result<Vec<u64>> {
        let names = names_in(folder)?;
        let mut formats: Vec<_> = names.iter().filter_map(|name| number(name)).collect();
        if formats.is_empty() {
            for path in names.iter().filter(|name| self.is_data(name)).map(|name| folder.join(name)) {
                let part = if matches!(self, Self::Till | Self::Audit) { self } else { Self::Log };
                let unnumbered = if matches!(self, Self::Audit) { FORMAT } else { UNNUMBERED };
                formats.extend(if path.is_dir() { part.formats(&path)? } else { vec![unnumbered] });
            }
            // Another process may have numbered and filled the folder while it was being listed.
            if Self::is_claimed(folder) {
                return Ok(vec![FORMAT]);
            }
        }
        Ok(formats)
    }

    /// Whether a file or folder of this name counts as data.
    pub fn is_data(self, name: &str) -> bool {
        let ends_in = |endings: &[&str]| endings.iter().any(|ending| name.ends_with(ending));
        match self {
            Self::Log | Self::Validator | Self::Mirror => {
                SegmentId::parse(name).is_some()
                    || ends_in(&[".owner", ".patches", ".journal"])
                    || name == "log"
            }
            Self::Archive => name == "journal" || name.starts_with("damaged-"),
            Self::Bank => matches!(name, "orders" | "books"),
            Self::Wallet => name == "log",
            Self::Till => {
                matches!(name, "takings" | "requests" | "account-open")
                    || ends_in(&[".request"])
                    || Self::Log.is_data(name)
            }
            Self::Audit => matches!(name, "export.json" | "log"),
            Self::Devnet => name == "plan.json",
        }
    }
}

fn mark(folder: &Path) -> PathBuf {
    folder.join(format!("{PREFIX}{FORMAT}"))
}

/// The format that a file of this name stands for.
pub(crate) fn number(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)
        .filter(|_| ![DataFolder::PACKED, DataFolder::COLD].contains(&name))?
        .parse()
        .ok()
}

pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    match with_a_descriptor(|| fs::read_dir(folder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(name).collect()).map_err(at(folder)),
    }
}
