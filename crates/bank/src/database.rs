//! The books on disk. They can be rebuilt from the log of orders and the archives' feeds.

use std::path::Path;

use fjall::{Keyspace, KeyspaceCreateOptions, PersistMode};
use serde::de::DeserializeOwned;
use tallyline_protocol::{Amount, Offset, PublicKey, Range, wire};
use tallyline_store::{Manifests, create_folder_durably, sync_folders};

use crate::Error;
use crate::ledger::{Books, Changes, Credit, Dispute, Totals};

const CACHE_BYTES: u64 = 128 << 20;
const KEYSPACES: [&str; 5] = ["totals", "deposits", "credits", "disputes", "positions"];
const ORDERS_KEY: &[u8] = b"orders";

/// How far into one of its sources a write brings the books.
#[derive(Clone, Copy, Debug)]
pub enum Position<'a> {
    /// This many of the log's orders have been carried out.
    Orders(u64),
    /// The feed of the archive with this link key resumes from this cursor.
    Feed(&'a PublicKey, &'a str),
}

pub struct Database {
    database: fjall::Database,
    totals: Keyspace,
    deposits: Keyspace,
    credits: Keyspace,
    disputes: Keyspace,
    positions: Keyspace,
}

impl Database {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        create_folder_durably(folder)?;
        if Manifests::check(folder)? == Manifests::Damaged {
            return Err(Error::Inconsistent("the books are damaged; remove `books` to rebuild them"));
        }
        // A second worker would spin whenever a compaction is queued behind another.
        let database = fjall::Database::builder(folder).worker_threads(1).cache_size(CACHE_BYTES).open()?;
        // What a killed predecessor wrote may not have reached the disk, and is about to be signed for.
        database.persist(PersistMode::SyncAll)?;
        check_none_lost(&database)?;
        let [totals, deposits, credits, disputes, positions] =
            KEYSPACES.map(|name| database.keyspace(name, KeyspaceCreateOptions::default));
        let (totals, deposits, credits) = (totals?, deposits?, credits?);
        let books = Self { totals, deposits, credits, disputes: disputes?, positions: positions?, database };
        // fjall does not sync the name of a new keyspace, and opens as empty one that a power cut has taken.
        Ok(sync_folders(folder).map(|()| books)?)
    }

    /// How many of the log's orders have been carried out.
    pub fn orders(&self) -> Result<u64, Error> {
        Ok(read(&self.positions, ORDERS_KEY)?.unwrap_or(0))
    }

    /// Where an archive's feed resumes.
    pub fn cursor(&self, archive: &PublicKey) -> Result<Option<String>, Error> {
        read(&self.positions, &archive.0)
    }

    /// Writes all of this or, in a crash, none. A sum is durable before anyone can read it.
    pub fn write(&self, changes: &Changes, position: Position) -> Result<(), Error> {
        // Losing a position alone only means that something is offered again.
        let durability = if changes.totals.is_empty() { PersistMode::Buffer } else { PersistMode::SyncAll };
        let mut batch = self.database.batch().durability(Some(durability));
        for (account, totals) in &changes.totals {
            batch.insert(&self.totals, account.0, &*wire::encode(totals));
        }
        for ((account, name), amount) in &changes.deposits {
            batch.insert(&self.deposits, deposit_key(account, name), &*wire::encode(amount));
        }
        for credit in &changes.credits {
            batch.insert(&self.credits, credit_key(credit), []);
        }
        for ((account, end), dispute) in &changes.disputes {
            match dispute {
                Some(dispute) => {
                    batch.insert(&self.disputes, dispute_key(account, *end), &*wire::encode(dispute))
                }
                None => batch.remove(&self.disputes, dispute_key(account, *end)),
            }
        }
        match position {
            Position::Orders(count) => batch.insert(&self.positions, ORDERS_KEY, &*wire::encode(&count)),
            Position::Feed(archive, cursor) => {
                batch.insert(&self.positions, archive.0, &*wire::encode(cursor))
            }
        }
        Ok(batch.commit()?)
    }
}

impl Books for Database {
    type Error = Error;

    fn totals(&self, account: &PublicKey) -> Result<Totals, Error> {
        Ok(read(&self.totals, &account.0)?.unwrap_or_default())
    }

    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Error> {
        read(&self.deposits, &deposit_key(account, name))
    }

    fn is_credited(&self, credit: &Credit) -> Result<bool, Error> {
        Ok(self.credits.contains_key(credit_key(credit))?)
    }

    fn disputes(&self, account: &PublicKey, range: Range) -> Result<Vec<Dispute>, Error> {
        let mut overlapping = Vec::new();
        for entry in
            self.disputes.range(dispute_key(account, range.start)..=dispute_key(account, Offset(u64::MAX)))
        {
            let dispute: Dispute = decode(&entry.value()?)?;
            if dispute.span().start >= range.end {
                break;
            }
            overlapping.extend(dispute.span().overlaps(&range).then_some(dispute));
        }
        Ok(overlapping)
    }
}

/// fjall drops a keyspace that lacks one of its files, and would make it again empty. Sums without the names of what
/// they count would count it all twice. Only a first start that was cut short may leave some missing.
fn check_none_lost(database: &fjall::Database) -> Result<(), Error> {
    let found: Vec<_> = KEYSPACES.into_iter().filter(|name| database.keyspace_exists(name)).collect();
    for name in found.iter().filter(|_| found.len() < KEYSPACES.len()) {
        if !database.keyspace(name, KeyspaceCreateOptions::default)?.is_empty()? {
            return Err(Error::Inconsistent("part of the books is gone; remove `books` to rebuild them"));
        }
    }
    Ok(())
}

fn deposit_key(account: &PublicKey, name: &str) -> Vec<u8> {
    [&account.0, name.as_bytes()].concat()
}

fn credit_key((issued_at, id): &Credit) -> Vec<u8> {
    [&issued_at.0.to_be_bytes()[..], &id.0].concat()
}

fn dispute_key(account: &PublicKey, end: Offset) -> Vec<u8> {
    [&account.0[..], &end.0.to_be_bytes()].concat()
}

fn read<T: DeserializeOwned>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>, Error> {
    keyspace.get(key)?.map(|value| decode(&value)).transpose()
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, Error> {
    wire::decode(value).map_err(|_| Error::Inconsistent("an entry of the books does not decode"))
}
