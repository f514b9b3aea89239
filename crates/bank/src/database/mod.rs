//! The books on disk. They can be rebuilt from the journal.

#[cfg(test)]
mod tests;

use std::path::Path;

use serde::de::DeserializeOwned;
use tallyline_protocol::{Amount, Offset, PublicKey, Range, wire};
use tallyline_store::{Batch, Layout, Tables};

use crate::Error;
use crate::ledger::{Books, Changes, Credit, Dispute, Posting, Totals};

const LAYOUT: Layout = Layout {
    names: &["totals", "deposits", "credits", "disputes", "positions"],
    cache_bytes: 128 << 20,
    log_bytes: 16 << 20,
};
const TOTALS: u8 = 0;
const DEPOSITS: u8 = 1;
const CREDITS: u8 = 2;
const DISPUTES: u8 = 3;
const POSITIONS: u8 = 4;
const ENTRIES_KEY: &[u8] = b"orders";

/// How far into their sources a write brings the books.
#[derive(Clone, Copy, Debug)]
pub struct Position<'a> {
    /// How many of the journal's entries they show.
    pub entries: u64,
    /// The name of a feed, and the cursor from which it resumes.
    pub feed: Option<(&'a str, &'a str)>,
}

pub struct Database(Tables);

impl Database {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        Ok(Self(Tables::open(folder, LAYOUT)?))
    }

    /// How many of the journal's entries the books show.
    pub fn entries(&self) -> Result<u64, Error> {
        Ok(self.read(POSITIONS, ENTRIES_KEY)?.unwrap_or(0))
    }

    /// Where an archive's feed resumes.
    pub fn cursor(&self, feed: &str) -> Result<Option<String>, Error> {
        self.read(POSITIONS, feed.as_bytes())
    }

    /// Writes all of this or, in a crash, none. A sum is durable before anyone can read it.
    pub fn write(&self, changes: &Changes, position: Position) -> Result<(), Error> {
        let mut batch = Batch::default();
        for (account, totals) in &changes.totals {
            batch.insert(TOTALS, account.0, wire::encode(totals));
        }
        for ((account, name), amount) in &changes.deposits {
            batch.insert(DEPOSITS, deposit_key(account, name), wire::encode(amount));
        }
        for (credit, posting) in &changes.credits {
            batch.insert(CREDITS, credit_key(credit), wire::encode(posting));
        }
        for ((account, end), dispute) in &changes.disputes {
            match dispute {
                Some(dispute) => batch.insert(DISPUTES, dispute_key(account, *end), wire::encode(dispute)),
                None => batch.remove(DISPUTES, dispute_key(account, *end)),
            }
        }
        batch.insert(POSITIONS, ENTRIES_KEY, wire::encode(&position.entries));
        if let Some((feed, cursor)) = position.feed {
            batch.insert(POSITIONS, feed.as_bytes(), wire::encode(cursor));
        }
        Ok(self.0.write(&batch)?)
    }

    fn read<T: DeserializeOwned>(&self, table: u8, key: &[u8]) -> Result<Option<T>, Error> {
        self.0.get(table, key)?.map(|value| decode(&value)).transpose()
    }
}

impl Books for Database {
    type Error = Error;

    fn totals(&self, account: &PublicKey) -> Result<Totals, Error> {
        Ok(self.read(TOTALS, &account.0)?.unwrap_or_default())
    }

    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Error> {
        self.read(DEPOSITS, &deposit_key(account, name))
    }

    fn posting(&self, credit: &Credit) -> Result<Option<(PublicKey, Posting)>, Error> {
        self.read(CREDITS, &credit_key(credit))
    }

    fn disputes(&self, account: &PublicKey, range: Range) -> Result<Vec<Dispute>, Error> {
        let (mut overlapping, last) = (Vec::new(), dispute_key(account, Offset(u64::MAX)));
        // Disputes are disjoint, and are kept by their ends.
        let mut from = range.start;
        while from < range.end
            && let Some((_, value)) =
                self.0.first(DISPUTES, &dispute_key(account, Offset(from.0 + 1))..=&last)?
        {
            let dispute: Dispute = decode(&value)?;
            from = dispute.span().end;
            overlapping.extend(dispute.span().overlaps(&range).then_some(dispute));
        }
        Ok(overlapping)
    }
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

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, Error> {
    wire::decode(value).map_err(|_| Error::DamagedBooks("an entry does not decode".to_owned()))
}
