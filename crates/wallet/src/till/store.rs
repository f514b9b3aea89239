//! A till's disk: its takings in order, their ids, and how far each archive has been followed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tallyline_protocol::{Network, PaymentId, ProofFile, wire};
use tallyline_store::{Batch, Layout, Tables, TablesError};
use tokio::sync::watch;

use crate::queue::Source;
use crate::{Error, Fate, Mark, Paid};

type Result<T> = std::result::Result<T, Error>;

const LAYOUT: Layout = Layout { names: &["takings", "ids", "positions"], log_bytes: 16 << 20 };
const TAKINGS: u8 = 0;
const IDS: u8 = 1;
/// Each archive's cursor under its URL, the number of takings, and the digest of each mark.
const POSITIONS: u8 = 2;
const COUNT_KEY: [u8; 1] = [0];

/// A payment as a till keeps it.
#[derive(Clone)]
pub(super) struct Saved {
    pub paid: Paid,
    pub source: Source,
}

pub(super) struct TillStore {
    network: Arc<Network>,
    folder: PathBuf,
    tables: Tables,
    /// Dropped after the tables.
    open: watch::Sender<()>,
}

impl TillStore {
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self> {
        let tables = Tables::open(folder, LAYOUT).map_err(|error| explain(folder, error))?;
        Ok(Self { network, folder: folder.to_owned(), tables, open: watch::Sender::new(()) })
    }

    /// Ends once the folder can be opened again.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut open = self.open.subscribe();
        async move { _ = open.changed().await }
    }

    /// The mark before taking `next`, if there are that many.
    pub fn mark(&self, next: u64) -> Result<Option<Mark>> {
        let Some(saved) = self.get(POSITIONS, mark_key(next))? else {
            return Ok((next == 0).then_some(Mark::START));
        };
        Ok(Some(Mark { next, digest: self.decode(&saved, "a mark")? }))
    }

    /// Where the stream of the archive at this URL resumes.
    pub fn cursor(&self, archive: &str) -> Result<Option<String>> {
        let cursor = self.get(POSITIONS, cursor_key(archive))?;
        Ok(cursor.map(|cursor| String::from_utf8_lossy(&cursor).into_owned()))
    }

    /// A saved taking, verified again.
    pub fn taking(&self, number: u64) -> Result<Option<Saved>> {
        let Some(saved) = self.get(TAKINGS, number.to_be_bytes())? else { return Ok(None) };
        let saved = wire::decode::<(PaymentId, ProofFile, Source)>(&saved).ok();
        match saved.map(|(id, proof, source)| (Fate::verify(&self.network, id, proof), source)) {
            Some((Some(Fate::Paid(paid)), source)) => Ok(Some(Saved { paid, source })),
            _ => Err(self.damaged(format!("taking {number} does not verify"))),
        }
    }

    /// Those of these payments that the till has not taken, each once.
    pub fn news(&self, payments: impl IntoIterator<Item = Saved>) -> Result<Vec<Saved>> {
        let mut news = Vec::<Saved>::new();
        for saved in payments {
            let id = saved.paid.confirmation.id();
            if !saved.paid.receipt.payment().terms.is_self_payment()
                && !news.iter().any(|other| other.paid.confirmation.id() == id)
                && self.get(IDS, id.0)?.is_none()
            {
                news.push(saved);
            }
        }
        Ok(news)
    }

    /// Numbers the payments that are news, and returns them. The cursors are saved only together with news, so an
    /// archive that repeats itself costs no writes.
    pub fn save(&self, payments: Vec<Saved>, cursors: &BTreeMap<String, String>) -> Result<Vec<Saved>> {
        let last = self.mark(self.count()?)?.ok_or_else(|| self.damaged("a mark is gone".to_owned()));
        let (mut mark, news, mut batch) = (last?, self.news(payments)?, Batch::default());
        for Saved { paid, source } in &news {
            let id = paid.confirmation.id();
            let number = mark.next.to_be_bytes();
            batch.insert(
                TAKINGS,
                number,
                wire::encode(&(id, ProofFile::Receipt(paid.receipt.clone()), source)),
            );
            batch.insert(IDS, id.0, number);
            mark = mark.after(id);
            batch.insert(POSITIONS, mark_key(mark.next), wire::encode(&mark.digest));
        }
        if !news.is_empty() {
            cursors.iter().for_each(|(archive, cursor)| batch.insert(POSITIONS, cursor_key(archive), cursor));
            batch.insert(POSITIONS, COUNT_KEY, wire::encode(&mark.next));
            self.tables.write(&batch).map_err(|error| explain(&self.folder, error))?;
        }
        Ok(news)
    }

    /// How many takings there are.
    pub fn count(&self) -> Result<u64> {
        self.get(POSITIONS, COUNT_KEY)?.map_or(Ok(0), |count| self.decode(&count, "its count"))
    }

    pub fn damaged(&self, how: String) -> Error {
        Error::DamagedTill(self.folder.clone(), how)
    }

    fn get(&self, table: u8, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        self.tables.get(table, key).map_err(|error| explain(&self.folder, error))
    }

    fn decode<T: DeserializeOwned>(&self, saved: &[u8], what: &str) -> Result<T> {
        wire::decode(saved).map_err(|_| self.damaged(format!("{what} does not decode")))
    }
}

fn explain(folder: &Path, error: TablesError) -> Error {
    match error {
        TablesError::Damaged(how) => Error::DamagedTill(folder.to_owned(), how),
        error => Error::Till(error),
    }
}

fn mark_key(next: u64) -> String {
    format!("mark {next:020}")
}

fn cursor_key(archive: &str) -> String {
    format!("cursor {archive}")
}
