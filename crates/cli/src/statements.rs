//! A folder of statements.
//!
//! ```text
//! statement-000000.json   and so on, with none left out
//! proposed-cut.json       the cut of the last cut-off that could not be settled, if there was one
//! left-over/              receipts of final payments that two cut-offs have left out
//! log/                    an export of all that they rest on
//! index/books/            the books as of one of them. It can be deleted, and is never used to check
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tallyline_audit::{Books, Cut, Error, Progress, Source, Statement, json};
use tallyline_protocol::{Network, Receipt};
use tallyline_store::{DataFolder, FolderLock};

use crate::exit::Usage;

pub struct StatementFolder {
    path: PathBuf,
    count: u64,
    _lock: Option<FolderLock>,
}

impl StatementFolder {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut count, mut newest) = (0, None);
        for entry in path.read_dir().map_err(|error| Usage(format!("{}: {error}", path.display())))? {
            let name = entry?.file_name();
            let number =
                name.to_str().and_then(|name| name.strip_prefix("statement-")?.strip_suffix(".json"));
            if let Some(number) = number {
                (count, newest) = (count + 1, newest.max(number.parse::<u64>().ok()));
            }
        }
        DataFolder::Audit.check(path)?;
        let shown = path.display();
        ensure!(
            newest == u64::checked_sub(count, 1),
            "the {count} statements in {shown} are not numbered from 0 with none left out"
        );
        Ok(Self { path: path.to_owned(), count, _lock: None })
    }

    pub fn open_for_writing(path: &Path) -> Result<Self> {
        let lock =
            FolderLock::acquire(path).with_context(|| format!("cannot settle in {}", path.display()))?;
        DataFolder::Audit.claim(path)?;
        Ok(Self { _lock: Some(lock), ..Self::open(path)? })
    }

    pub fn file(&self, number: u64) -> PathBuf {
        self.path.join(format!("statement-{number:06}.json"))
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("log")
    }

    pub fn proposed_cut(&self) -> PathBuf {
        self.path.join("proposed-cut.json")
    }

    pub fn left_over(&self) -> PathBuf {
        self.path.join("left-over")
    }

    pub fn last(&self) -> Result<Option<Statement>, Error> {
        self.count.checked_sub(1).map(|number| json::read(&self.file(number))).transpose()
    }

    /// The last statement's cut, with the loss notices of them all. It reads only those that `books` lack.
    pub fn cut(&self, books: &Books) -> Result<Cut, Error> {
        let mut later = books.last().map_or(0, |(number, _)| number + 1)..self.count;
        later.try_fold(books.cut(), |cut, number| {
            Ok(json::read::<Statement>(&self.file(number))?.cut.following(&cut))
        })
    }

    /// The receipts that the statements carry, unchecked.
    pub fn receipts(&self) -> impl Iterator<Item = Result<Receipt, Error>> {
        (0..self.count).flat_map(|number| match json::read::<Statement>(&self.file(number)) {
            Ok(statement) => statement.receipts.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// The kept books if they are those of a statement here, and otherwise empty ones.
    pub fn books<'a>(&self, network: &'a Network) -> Books<'a> {
        let mut books = Books::open(network, &self.path.join("index/books"));
        if let Some((number, hash)) = books.last() {
            let is_entered =
                |it: Statement| it.hash == hash && it.is_intact() && it.cut.heads == books.cut().heads;
            if number >= self.count || !json::read(&self.file(number)).is_ok_and(is_entered) {
                tracing::warn!("the index is not that of these statements, so they are all being rechecked");
                books.clear();
            }
        }
        books
    }

    /// Rechecks and enters the statements that `books` lack.
    pub fn catch_up(&self, books: &mut Books, source: &dyn Source, progress: &Progress) -> Result<(), Error> {
        for number in books.last().map_or(0, |(number, _)| number + 1)..self.count {
            let settlement = books.recheck(&json::read(&self.file(number))?, source, progress)?;
            books.enter(settlement)?;
        }
        Ok(())
    }
}
