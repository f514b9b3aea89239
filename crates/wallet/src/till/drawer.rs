//! A till's disk: its takings in order, their ids, and how far each archive has been followed.

use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tallyline_protocol::{Network, PaymentId, ProofFile, wire};
use tallyline_store::{Batch, Layout, Tables, TablesError};

use super::Mark;
use super::stream::Arrival;
use crate::{Fate, Paid};

type Result<T> = std::result::Result<T, TablesError>;

const LAYOUT: Layout =
    Layout { names: &["takings", "ids", "positions"], cache_bytes: 32 << 20, log_bytes: 16 << 20 };
const TAKINGS: u8 = 0;
const IDS: u8 = 1;
/// Each archive's cursor under its URL, the number of takings, and the digest of each mark.
const POSITIONS: u8 = 2;
const COUNT_KEY: [u8; 1] = [0];

#[derive(Clone)]
pub(super) struct Drawer {
    network: Arc<Network>,
    tables: Arc<Tables>,
}

impl Drawer {
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self> {
        let drawer = Self { network, tables: Arc::new(Tables::open(folder, LAYOUT)?) };
        if drawer.mark(drawer.count()?)?.is_none() {
            drawer.add_marks()?;
        }
        Ok(drawer)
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
    pub fn taking(&self, number: u64) -> Result<Option<Paid>> {
        let Some(saved) = self.tables.get(TAKINGS, number.to_be_bytes())? else { return Ok(None) };
        let saved = wire::decode::<(PaymentId, ProofFile)>(&saved).ok();
        match saved.and_then(|(id, proof)| Fate::verify(&self.network, id, proof)) {
            Some(Fate::Paid(paid)) => Ok(Some(paid)),
            _ => Err(TablesError::Damaged(format!("taking {number} does not verify"))),
        }
    }

    /// Numbers the payments that are news, and moves the cursors past them all.
    pub fn save(&self, arrivals: Vec<Arrival>) -> Result<()> {
        let last = self.mark(self.count()?)?.ok_or_else(|| TablesError::Damaged("a mark is gone".to_owned()));
        let (mut mark, mut taken, mut batch) = (last?, Vec::new(), Batch::default());
        for Arrival { archive, cursor, paid } in arrivals {
            batch.insert(POSITIONS, cursor_key(&archive), cursor);
            let id = paid.confirmation.id();
            if paid.receipt.payment().terms.is_self_payment()
                || taken.contains(&id)
                || self.tables.get(IDS, id.0)?.is_some()
            {
                continue;
            }
            let number = mark.next.to_be_bytes();
            batch.insert(TAKINGS, number, wire::encode(&(id, ProofFile::Receipt(paid.receipt))));
            batch.insert(IDS, id.0, number);
            mark = mark.after(id);
            batch.insert(POSITIONS, mark_key(mark.next), wire::encode(&mark.digest));
            taken.push(id);
        }
        batch.insert(POSITIONS, COUNT_KEY, wire::encode(&mark.next));
        self.tables.write(&batch)
    }

    /// For a folder from a version that kept none.
    fn add_marks(&self) -> Result<()> {
        let (mut mark, mut batch) = (Mark::START, Batch::default());
        while let Some(saved) = self.tables.get(TAKINGS, mark.next.to_be_bytes())? {
            mark = mark.after(decode::<(PaymentId, ProofFile)>(&saved, "a taking")?.0);
            batch.insert(POSITIONS, mark_key(mark.next), wire::encode(&mark.digest));
        }
        self.tables.write(&batch)
    }

    fn count(&self) -> Result<u64> {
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
