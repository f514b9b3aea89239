//! A till's disk: its takings in order, their ids, and how far each archive has been followed.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tallyline_protocol::{Network, PaymentId, ProofFile, wire};
use tallyline_store::{Batch, Layout, Tables, TablesError};
use tokio::sync::watch;

use crate::queue::Source;
use crate::{Fate, Mark, Paid};

type Result<T> = std::result::Result<T, TablesError>;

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
    /// Whether the till had a request with its reference when it came. One that is opened later cannot claim it.
    pub is_requested: bool,
}

pub(super) struct TillStore {
    network: Arc<Network>,
    tables: Tables,
    /// Dropped after the tables.
    open: watch::Sender<()>,
}

impl TillStore {
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self> {
        Ok(Self { network, tables: Tables::open(folder, LAYOUT)?, open: watch::Sender::new(()) })
    }

    /// Ends once the folder can be opened again.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut open = self.open.subscribe();
        async move { _ = open.changed().await }
    }

    /// The mark before taking `next`, if there are that many.
    pub fn mark(&self, next: u64) -> Result<Option<Mark>> {
        let Some(saved) = self.tables.get(POSITIONS, mark_key(next))? else {
            return Ok((next == 0).then_some(Mark::START));
        };
        Ok(Some(Mark { next, digest: decode(&saved, "a mark")? }))
    }

    /// Where the stream of the archive at this URL resumes.
    pub fn cursor(&self, archive: &str) -> Result<Option<String>> {
        let cursor = self.tables.get(POSITIONS, cursor_key(archive))?;
        Ok(cursor.map(|cursor| String::from_utf8_lossy(&cursor).into_owned()))
    }

    /// A saved taking, verified again.
    pub fn taking(&self, number: u64) -> Result<Option<Saved>> {
        let Some(saved) = self.tables.get(TAKINGS, number.to_be_bytes())? else { return Ok(None) };
        let saved = wire::decode::<(PaymentId, ProofFile, Source, bool)>(&saved).ok();
        match saved.map(|(id, proof, source, flag)| (Fate::verify(&self.network, id, proof), source, flag)) {
            Some((Some(Fate::Paid(paid)), source, is_requested)) => {
                Ok(Some(Saved { paid, source, is_requested }))
            }
            _ => Err(TablesError::Damaged(format!("taking {number} does not verify"))),
        }
    }

    /// Numbers the payments that are news, and returns them. The cursors are saved only together with news, so an
    /// archive that repeats itself costs no writes.
    pub fn save(&self, payments: Vec<Saved>, cursors: &BTreeMap<String, String>) -> Result<Vec<Saved>> {
        let last = self.mark(self.count()?)?.ok_or_else(|| TablesError::Damaged("a mark is gone".to_owned()));
        let (mut mark, mut news, mut batch) = (last?, Vec::<Saved>::new(), Batch::default());
        for Saved { paid, source, is_requested } in payments {
            let id = paid.confirmation.id();
            if paid.receipt.payment().terms.is_self_payment()
                || news.iter().any(|other| other.paid.confirmation.id() == id)
                || self.tables.get(IDS, id.0)?.is_some()
            {
                continue;
            }
            let number = mark.next.to_be_bytes();
            batch.insert(
                TAKINGS,
                number,
                wire::encode(&(id, ProofFile::Receipt(paid.receipt.clone()), source, is_requested)),
            );
            batch.insert(IDS, id.0, number);
            mark = mark.after(id);
            batch.insert(POSITIONS, mark_key(mark.next), wire::encode(&mark.digest));
            news.push(Saved { paid, source, is_requested });
        }
        if !news.is_empty() {
            cursors.iter().for_each(|(archive, cursor)| batch.insert(POSITIONS, cursor_key(archive), cursor));
            batch.insert(POSITIONS, COUNT_KEY, wire::encode(&mark.next));
            self.tables.write(&batch)?;
        }
        Ok(news)
    }

    /// How many takings there are.
    pub fn count(&self) -> Result<u64> {
        self.tables.get(POSITIONS, COUNT_KEY)?.map_or(Ok(0), |count| decode(&count, "its count"))
    }
}

fn decode<T: DeserializeOwned>(saved: &[u8], what: &str) -> Result<T> {
    wire::decode(saved).map_err(|_| TablesError::Damaged(format!("{what} does not decode")))
}

fn mark_key(next: u64) -> String {
    format!("mark {next:020}")
}

fn cursor_key(archive: &str) -> String {
    format!("cursor {archive}")
}
