//! A file that a command is told to write a receipt, a proof or a report to.
//!
//! It replaces only what the program can make again, so a name that was typed by mistake costs no key and no batch. That is
//! checked before anything is paid.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tallyline_paperwork::report;
use tallyline_protocol::ProofFile;
use tallyline_service::write_atomic;

use crate::exit::Usage;

/// A place that was free for a result when it was claimed.
pub struct ResultFile {
    /// With symbolic links followed, so that they stay.
    path: PathBuf,
    holds_a_report: bool,
}

impl ResultFile {
    /// Fails unless the file is new, empty, a pipe, a device or an earlier result, and can be written.
    pub fn claim(name: &Path) -> Result<Self> {
        let unusable = |error| Usage(format!("cannot write {}: {error}", name.display()));
        if name.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()) {
            return Ok(Self { path: name.to_owned(), holds_a_report: false });
        }
        let (path, mut head) = (name.canonicalize().or_else(|_| std::path::absolute(name))?, Vec::new());
        match File::open(&path).and_then(|file| file.take(report::HEAD_BYTES).read_to_end(&mut head)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            read => _ = read.map_err(unusable)?,
        }
        let holds_a_report = report::is_report(&head);
        ensure!(
            holds_a_report || head.is_empty() || head.starts_with(&ProofFile::MAGIC),
            Usage(format!(
                "{} is neither a receipt nor a report, so it is not replaced; remove it, or name another file",
                name.display()
            ))
        );
        let claimed = Self { path, holds_a_report };
        tempfile::tempfile_in(claimed.folder()).map_err(unusable)?;
        Ok(claimed)
    }

    /// Claims the place again, and writes the result. A failure is no bad usage, since something may have been paid by now.
    pub fn write_to(name: &Path, contents: &[u8]) -> Result<()> {
        let file = Self::claim(name).map_err(|error| anyhow!("{error}"))?;
        Ok(file.or_in_place(write_atomic(&file.path, contents), contents)?)
    }

    /// Removes the report that it held, which would pass for this run's if that is killed or refused.
    pub fn withdraw_report(&self) -> Result<()> {
        let remove = || std::fs::remove_file(&self.path).and_then(|()| File::open(self.folder())?.sync_all());
        match self.holds_a_report.then(|| self.or_in_place(remove(), &[])) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot remove the old {}", self.path.display()))
            }
            _ => Ok(()),
        }
    }

    /// A file that is mounted by itself, as into a container, can be neither replaced nor removed.
    fn or_in_place(&self, outcome: io::Result<()>, contents: &[u8]) -> io::Result<()> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                File::create(&self.path).and_then(|mut file| file.write_all(contents).and(file.sync_all()))
            }
            outcome => outcome,
        }
    }

    fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_can_be_neither_replaced_nor_removed_is_written_in_place() {
        let mounted = tempfile::NamedTempFile::new().unwrap();
        let file = ResultFile::claim(mounted.path()).unwrap();
        for contents in [&b"a report"[..], b""] {
            file.or_in_place(Err(ErrorKind::ResourceBusy.into()), contents).unwrap();
            assert_eq!(std::fs::read(mounted.path()).unwrap(), contents);
        }
        assert!(file.or_in_place(Err(ErrorKind::StorageFull.into()), b"").is_err());
    }
}
