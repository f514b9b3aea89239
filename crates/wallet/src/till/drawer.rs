//! A till's disk: its takings in order, their ids, and how far each archive has been followed.

use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::{Network, PaymentId, ProofFile, wire};
use tallyline_store::{Batch, Layout, Tables, TablesError};

use super::stream::Arrival;
use crate::{Fate, Paid};

type Result<T> = std::result::Result<T, TablesError>;

const LAYOUT: Layout =
    Layout { names: &["takings", "ids", "positions"], cache_bytes: 32 << 20, log_bytes: 16 << 20 };
const TAKINGS: u8 = 0;
const IDS: u8 = 1;
/// Each archive's cursor under its URL, and the number of takings.
const POSITIONS: u8 = 2;
const COUNT_KEY: [u8; 1] = [0];

#[derive(Clone)]
pub(super) struct Drawer {
    network: Arc<Network>,
    tables: Arc<Tables>,
}

impl Drawer {
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self> {
        Ok(Self { network, tables: Arc::new(Tables::open(folder, LAYOUT)?) })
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
        let (first, mut taken, mut batch) = (self.count()?, Vec::new(), Batch::default());
        for Arrival { archive, cursor, paid } in arrivals {
            batch.insert(POSITIONS, cursor_key(&archive), cursor);
            let id = paid.confirmation.id();
            if paid.receipt.payment().terms.is_self_payment()
                || taken.contains(&id)
                || self.tables.get(IDS, id.0)?.is_some()
            {
                continue;
            }
            let number = (first + taken.len() as u64).to_be_bytes();
            batch.insert(TAKINGS, number, wire::encode(&(id, ProofFile::Receipt(paid.receipt))));
            batch.insert(IDS, id.0, number);
            taken.push(id);
        }
        batch.insert(POSITIONS, COUNT_KEY, wire::encode(&(first + taken.len() as u64)));
        self.tables.write(&batch)
    }

    fn count(&self) -> Result<u64> {
        let count = self.tables.get(POSITIONS, COUNT_KEY)?.map_or(Ok(0), |count| wire::decode(&count));
        count.map_err(|_| TablesError::Damaged("its count does not decode".to_owned()))
    }
}

fn cursor_key(archive: &str) -> String {
    format!("cursor {archive}")
}
