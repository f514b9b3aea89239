//! A till's disk: its takings in order, their ids, and how far each archive has been followed.

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use tallyline_protocol::{Network, PaymentId, ProofFile, wire};
use tallyline_store::{Manifests, create_folder_durably, sync_folders};

use super::stream::Arrival;
use crate::{Fate, Paid};

#[derive(Clone)]
pub(super) struct Drawer {
    network: Arc<Network>,
    database: Database,
    takings: Keyspace,
    ids: Keyspace,
    cursors: Keyspace,
}

impl Drawer {
    pub fn open(folder: &Path, network: Arc<Network>) -> fjall::Result<Self> {
        create_folder_durably(folder)?;
        if Manifests::check(folder)? == Manifests::Damaged {
            return Err(std::io::Error::other("the till's lists of files are damaged").into());
        }
        let database = Database::builder(folder).worker_threads(1).open()?;
        // What a killed predecessor wrote may not have reached the disk.
        database.persist(PersistMode::SyncAll)?;
        let keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        // fjall drops a keyspace that lacks one of its files. Without its ids, a till would take every payment again.
        let (found, lost): (Vec<_>, Vec<_>) =
            ["takings", "ids"].into_iter().partition(|name| database.keyspace_exists(name));
        if let ([found], [lost]) = (&found[..], &lost[..])
            && !keyspace(found)?.is_empty()?
        {
            return Err(std::io::Error::other(format!("the till's {lost} are gone")).into());
        }
        let drawer = Self {
            network,
            takings: keyspace("takings")?,
            ids: keyspace("ids")?,
            cursors: keyspace("cursors")?,
            database,
        };
        // fjall does not sync the name of a new keyspace, and opens as empty one that a power cut has taken.
        Ok(sync_folders(folder).map(|()| drawer)?)
    }

    /// Where the stream of the archive at this URL resumes.
    pub fn cursor(&self, archive: &str) -> fjall::Result<Option<String>> {
        Ok(self.cursors.get(archive)?.map(|cursor| String::from_utf8_lossy(&cursor).into_owned()))
    }

    /// A saved taking, verified again.
    pub fn taking(&self, number: u64) -> fjall::Result<Option<Paid>> {
        let Some(saved) = self.takings.get(number.to_be_bytes())? else { return Ok(None) };
        let saved = wire::decode::<(PaymentId, ProofFile)>(&saved).ok();
        match saved.and_then(|(id, proof)| Fate::verify(&self.network, id, proof)) {
            Some(Fate::Paid(paid)) => Ok(Some(paid)),
            _ => Err(std::io::Error::other(format!("taking {number} is damaged")).into()),
        }
    }

    /// Numbers the payments that are news, and moves the cursors past them all.
    pub fn save(&self, arrivals: Vec<Arrival>) -> fjall::Result<()> {
        let last = self.takings.last_key_value().map(|last| last.key()).transpose()?;
        let first = last.map_or(0, |key| u64::from_be_bytes((*key).try_into().expect("our own key")) + 1);
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        let (mut taken, mut cursors) = (Vec::new(), BTreeMap::new());
        for Arrival { archive, cursor, paid } in arrivals {
            cursors.insert(archive, cursor);
            let id = paid.confirmation.id();
            if paid.receipt.payment().terms.is_self_payment()
                || taken.contains(&id)
                || self.ids.contains_key(id.0)?
            {
                continue;
            }
            let number = (first + taken.len() as u64).to_be_bytes();
            batch.insert(&self.takings, number, &*wire::encode(&(id, ProofFile::Receipt(paid.receipt))));
            batch.insert(&self.ids, id.0, number);
            taken.push(id);
        }
        cursors.into_iter().for_each(|(archive, cursor)| batch.insert(&self.cursors, archive, cursor));
        batch.commit()
    }
}
