//! The files that a batch reads, and its report.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tallyline_paperwork::report::{self, Status};
use tallyline_paperwork::{Batch, Faults, MAX_BYTES};
use tallyline_protocol::Currency;
use tallyline_service::{Clock, SystemClock, write_atomic};

use crate::exit::Usage;

pub struct Files {
    pub batch: PathBuf,
    pub directory: Option<PathBuf>,
    pub report: Option<PathBuf>,
}

impl Files {
    /// Removes an earlier run's report, which would pass for this one's if this is killed or refused. Any other file stays until
    /// the report replaces it, since it may have been named by mistake.
    pub fn withdraw_report(&self) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        // A pipe or a device holds no earlier report.
        if path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()) {
            return Ok(());
        }
        // A symbolic link stays.
        let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let folder = path.parent().map(Path::to_owned).unwrap_or_default();
        self.check_report(path, &folder)?;
        let mut head = Vec::new();
        let read = File::open(path).and_then(|file| file.take(report::HEAD_BYTES).read_to_end(&mut head));
        if read.is_ok() && report::is_report(&head) {
            match std::fs::remove_file(path).and_then(|()| File::open(folder)?.sync_all()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.with_context(|| format!("cannot remove the old {}", path.display()))?,
            }
        }
        Ok(())
    }

    fn check_report(&self, path: &Path, folder: &Path) -> Result<()> {
        let is_input =
            |input: &PathBuf| path.exists() && input.canonicalize().ok() == path.canonicalize().ok();
        let is_free =
            !self.directory.iter().chain([&self.batch]).any(is_input) && (path.is_file() || !path.exists());
        ensure!(
            is_free,
            Usage(format!("the report cannot replace {}; give it a file of its own", path.display()))
        );
        tempfile::tempfile_in(folder)
            .map_err(|error| Usage(format!("cannot write {}: {error}", path.display())))?;
        Ok(())
    }

    pub fn write_report(&self, batch: &Batch, statuses: &[Status], currency: &Currency) -> Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let report = match path.extension().is_some_and(|it| it.eq_ignore_ascii_case("xml")) {
            true => report::pain002(batch, statuses, currency, SystemClock.now()),
            false => report::csv(batch, statuses),
        };
        write_atomic(path, report).with_context(|| {
            format!("{} was not written; run the batch again, which pays nothing twice", path.display())
        })
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    let too_long = || refusal(path, format!("it is longer than {} MiB; split it", MAX_BYTES >> 20).into());
    let unreadable = |error| Usage(format!("cannot read {}: {error}", path.display()));
    let (file, mut bytes) = (File::open(path).map_err(unreadable)?, Vec::new());
    ensure!(file.metadata().map_err(unreadable)?.len() <= MAX_BYTES, too_long());
    // A pipe has no length.
    ensure!(
        file.take(MAX_BYTES + 1).read_to_end(&mut bytes).map_err(unreadable)? as u64 <= MAX_BYTES,
        too_long()
    );
    Ok(bytes)
}

pub fn refusal(path: &Path, faults: Faults) -> Usage {
    Usage(format!(
        "{} cannot be used, so nothing was paid this time:\n{faults}\nIf an earlier run has begun this batch, mend the file, and do not pay it another way.",
        path.display()
    ))
}
