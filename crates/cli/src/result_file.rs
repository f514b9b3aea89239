//! A file that a command is told to write its result to.
//!
//! It replaces only an earlier result of its [`Kind`], so a name that was typed by mistake costs no key and no batch. A command
//! that pays checks that first.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tallyline_audit::SavedCut;
use tallyline_paperwork::report;
use tallyline_protocol::{ProofFile, pasted};
use tallyline_service::{load_network, write_atomic};

use crate::exit::Usage;

/// What a command writes.
#[derive(Clone, Copy)]
pub enum Kind {
    /// A proof or a batch's report. The wallet can give either again.
    Outcome,
    QrCode,
    Draft,
    Network,
    Cut,
    /// An audit's table of payments.
    Listing,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Self::Outcome => "receipt or report",
            Self::QrCode => "SVG picture",
            Self::Draft => "amendment",
            Self::Network => "network file",
            Self::Cut => "cut",
            Self::Listing => "audit's listing",
        }
    }

    /// Whether the file at `path`, which begins with `head`, is one.
    fn has(self, path: &Path, head: &[u8]) -> bool {
        let says = |word| String::from_utf8_lossy(&pasted::file(head)).contains(word);
        match self {
            Self::Outcome => head.starts_with(&ProofFile::MAGIC) || report::is_report(head),
            Self::QrCode => says("<svg"),
            Self::Draft => says("\"amendment\""),
            Self::Network => load_network(path).is_ok(),
            Self::Cut => SavedCut::read(path).is_ok(),
            Self::Listing => {
                head.starts_with(b"id,state,") || (head.starts_with(b"{\"") && says("\"id\":\""))
            }
        }
    }
}

/// A place that was free for a result when it was claimed.
pub struct ResultFile {
    /// With symbolic links followed, so that they stay.
    path: PathBuf,
    holds_a_report: bool,
}

impl ResultFile {
    /// Fails unless the file is new, empty, a pipe, a device or an earlier result, and can be written.
    pub fn claim(name: &Path, kind: Kind) -> Result<Self> {
        let unusable = |error| Usage(format!("cannot write {}: {error}", name.display()));
        if name.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()) {
            return Ok(Self { path: name.to_owned(), holds_a_report: false });
        }
        let (path, mut head) = (name.canonicalize().or_else(|_| std::path::absolute(name))?, Vec::new());
        match File::open(&path).and_then(|file| file.take(report::HEAD_BYTES).read_to_end(&mut head)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            read => _ = read.map_err(unusable)?,
        }
        ensure!(
            head.is_empty() || kind.has(&path, &head),
            Usage(format!(
                "{} is no {}, so it is not replaced; remove it, or name another file",
                name.display(),
                kind.name()
            ))
        );
        let claimed = Self { path, holds_a_report: report::is_report(&head) };
        tempfile::tempfile_in(claimed.folder()).map_err(unusable)?;
        Ok(claimed)
    }

    /// Claims the place again, and writes the result. A failure is no bad usage, since something may have been paid by now.
    pub fn write_to(name: &Path, kind: Kind, contents: &[u8]) -> Result<()> {
        let file = Self::claim(name, kind).map_err(|error| anyhow!("{error}"))?;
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
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn a_result_replaces_only_its_own_kind() {
        let (file, network) = (tempfile::NamedTempFile::new().unwrap(), Sample::new(1, 6).network.to_toml());
        let kinds = [Kind::Outcome, Kind::QrCode, Kind::Draft, Kind::Network];
        let samples =
            ["TLY1…", "<?xml version='1.0'?><svg/>", "{\n  \"amendment\": {}}", &network, "secret = '07'"];
        for (at, kind) in kinds.into_iter().enumerate() {
            for (other, sample) in samples.into_iter().enumerate() {
                std::fs::write(&file, sample).unwrap();
                let is_written = ResultFile::write_to(file.path(), kind, b"new").is_ok();
                let now = std::fs::read_to_string(&file).unwrap();
                assert_eq!((is_written, &*now), if at == other { (true, "new") } else { (false, sample) });
            }
        }
    }

    #[test]
    fn a_file_that_can_be_neither_replaced_nor_removed_is_written_in_place() {
        let mounted = tempfile::NamedTempFile::new().unwrap();
        let file = ResultFile::claim(mounted.path(), Kind::Outcome).unwrap();
        for contents in [&b"a report"[..], b""] {
            file.or_in_place(Err(ErrorKind::ResourceBusy.into()), contents).unwrap();
            assert_eq!(std::fs::read(mounted.path()).unwrap(), contents);
        }
        assert!(file.or_in_place(Err(ErrorKind::StorageFull.into()), b"").is_err());
    }
}
