//! The files that a batch reads, and its report.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tallyline_paperwork::report::{self, Status};
use tallyline_paperwork::{Batch, Faults, MAX_BYTES};
use tallyline_protocol::Currency;
use tallyline_service::{Clock, SystemClock};

use crate::exit::Usage;
use crate::result_file::{Kind, ResultFile};

pub struct Files {
    pub batch: PathBuf,
    pub directory: Option<PathBuf>,
    pub report: Option<PathBuf>,
}

/// For a run that is refused before its options are known. The parser stops at the first that is wrong, so this goes by the words.
pub fn withdraw_named_report() {
    let words = Vec::from_iter(std::env::args_os().skip(1));
    let value = |option: &str| {
        words.iter().enumerate().find_map(|(at, word)| {
            match word.as_bytes().strip_prefix(option.as_bytes())? {
                [] => words.get(at + 1).map(PathBuf::from),
                [b'=', value @ ..] => Some(OsStr::from_bytes(value).into()),
                _ => None,
            }
        })
    };
    if words.first().is_some_and(|it| it == "pay") {
        let batch = value("--batch").unwrap_or_default();
        let files = Files { batch, directory: value("--directory"), report: value("--report") };
        let _the_run_fails_anyway = files.withdraw_report();
    }
}

impl Files {
    /// Checks the report's place, and removes an earlier run's report from it.
    pub fn withdraw_report(&self) -> Result<()> {
        let Some(name) = &self.report else { return Ok(()) };
        // An earlier report can be run as a batch.
        let is_input =
            |input: &PathBuf| name.is_file() && input.canonicalize().ok() == name.canonicalize().ok();
        ensure!(
            !self.directory.iter().chain([&self.batch]).any(is_input),
            Usage(format!("the report cannot replace {}; give it a file of its own", name.display()))
        );
        ResultFile::claim(name, Kind::Outcome)?.withdraw_report()
    }

    pub fn write_report(&self, batch: &Batch, statuses: &[Status], currency: &Currency) -> Result<()> {
        let Some(name) = &self.report else { return Ok(()) };
        let report = match name.extension().is_some_and(|it| it.eq_ignore_ascii_case("xml")) {
            true => report::pain002(batch, statuses, currency, SystemClock.now()),
            false => report::csv(batch, statuses),
        };
        ResultFile::write_to(name, Kind::Outcome, &report).with_context(|| {
            format!("{} was not written; run the batch again, which pays nothing twice", name.display())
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
