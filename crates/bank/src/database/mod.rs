//! The books on disk. They can be rebuilt from the journal.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::path::Path;

use serde::de::DeserializeOwned;
use tallyline_protocol::{Account, Amount, BankIndex, NetworkId, Offset, PaymentId, PublicKey, wire};
use tallyline_store::{Batch, Layout, Tables};

use crate::Error;
use crate::journal::Place;
use crate::ledger::{
    Books, Changes, Count, Credit, Misdirected, Name, Named, Pending, Posting, Stretch, Totals, Unclaimed,
};

const LAYOUT: Layout = Layout {
    names: &[
        "totals",
        "deposits",
        "credits",
        "stretches",
        "positions",
        "misdirected",
        "by payee",
        "by payer",
        "names",
        "times",
    ],
    log_bytes: 16 << 20,
};
const TOTALS: u8 = 0;
const DEPOSITS: u8 = 1;
const CREDITS: u8 = 2;
const STRETCHES: u8 = 3;
const POSITIONS: u8 = 4;
/// Those whose pay-backs are not yet known to be final, by payer.
const MISDIRECTED: u8 = 5;
/// These two have the payments that wait for their accounts to be opened. The second lacks those that are kept.
const UNCLAIMED_BY_PAYEE: u8 = 6;
const UNCLAIMED_BY_PAYER: u8 = 7;
const NAMES: u8 = 8;
/// When each payment in `CREDITS` was issued, by its id.
const TIMES: u8 = 9;
/// No key is above this.
const END: [u8; 128] = [0xff; 128];
const PLACE_KEY: &[u8] = b"orders";
const PENDING_KEY: &[u8] = b"pending";
const OWNER_KEY: &[u8] = b"owner";

/// How far into their sources a write brings the books.
#[derive(Clone, Copy, Debug)]
pub struct Position<'a> {
    /// How much of the journal they show, if that has changed.
    pub journal: Option<Place>,
    /// The name of a feed, and the cursor from which it resumes.
    pub feed: Option<(&'a str, &'a str)>,
}

pub struct Database(Tables);

/// How far the rounds of pay-backs have got. Each goes on with the next payer, and a payer's next turn with its next
/// payment. So pay-backs that keep failing shut out neither another payer's nor that payer's later ones.
#[derive(Default)]
pub struct Rota {
    /// The payer that filled the last round.
    after: Option<Account>,
    /// Where each payer's turn was cut short.
    last: HashMap<Account, Misdirected>,
}

impl Database {
    pub fn open(folder: &Path, owner: (NetworkId, BankIndex)) -> Result<Self, Error> {
        let database = Self(Tables::open(folder, LAYOUT)?);
        match database.read::<(NetworkId, BankIndex)>(POSITIONS, OWNER_KEY)? {
            Some(found) if found == owner => {}
            Some(_) => {
                return Err(Error::DamagedBooks("they are another bank's, or another network's".into()));
            }
            None => {
                let mut batch = Batch::default();
                batch.insert(POSITIONS, OWNER_KEY, wire::encode(&owner));
                database.0.write(&batch)?;
            }
        }
        Ok(database)
    }

    /// How much of the journal the books show.
    pub fn place(&self) -> Result<Place, Error> {
        Ok(self.read(POSITIONS, PLACE_KEY)?.unwrap_or_default())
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
            batch.insert(TIMES, credit.1.0, wire::encode(&credit.0));
        }
        for misdirected in &changes.misdirected {
            batch.insert(MISDIRECTED, misdirected_key(misdirected), wire::encode(misdirected));
        }
        for misdirected in &changes.paid_back {
            batch.remove(MISDIRECTED, misdirected_key(misdirected));
        }
        for &(count, end) in &changes.stretches.joined {
            batch.remove(STRETCHES, stretch_key(count, end));
        }
        for (&(count, end), stretch) in &changes.stretches.written {
            batch.insert(STRETCHES, stretch_key(count, end), wire::encode(stretch));
        }
        for (unclaimed @ Unclaimed { to, payer, number, .. }, &waits) in &changes.unclaimed {
            for (table, prefix) in
                [(UNCLAIMED_BY_PAYEE, to.0.to_vec()), (UNCLAIMED_BY_PAYER, payer_key(payer))]
            {
                let key = [&prefix[..], &number.to_be_bytes()].concat();
                if waits {
                    batch.insert(table, key, wire::encode(unclaimed))
                } else {
                    batch.remove(table, key)
                }
            }
        }
        for Unclaimed { payer, number, .. } in &changes.kept {
            batch.remove(UNCLAIMED_BY_PAYER, [&payer_key(payer)[..], &number.to_be_bytes()].concat());
        }
        for (name, named) in &changes.names {
            batch.insert(NAMES, name.0, wire::encode(named));
        }
        if let Some(pending) = &changes.pending {
            batch.insert(POSITIONS, PENDING_KEY, wire::encode(pending));
        }
        if let Some(place) = position.journal {
            batch.insert(POSITIONS, PLACE_KEY, wire::encode(&place));
        }
        if let Some((feed, cursor)) = position.feed {
            batch.insert(POSITIONS, feed.as_bytes(), wire::encode(cursor));
        }
        Ok(self.0.write(&batch)?)
    }

    /// The next payments that are still to be paid back, up to `most`.
    pub fn misdirected(&self, rota: &mut Rota, most: usize) -> Result<Vec<Misdirected>, Error> {
        let (mut after, mut round) = (rota.after.take(), Vec::new());
        while let Some(Misdirected { payer, .. }) =
            self.rows(MISDIRECTED, after.map_or(Vec::new(), |it| past(&payer_key(&it))), &END, 1)?.pop()
        {
            let from = rota.last.remove(&payer).map_or(payer_key(&payer), |it| past(&misdirected_key(&it)));
            round.append(&mut self.rows(MISDIRECTED, from, &past(&payer_key(&payer)), most - round.len())?);
            after = Some(payer);
            if let Some(&last) = round.get(most - 1) {
                rota.last.insert(payer, last);
                rota.after = after;
                break;
            }
        }
        Ok(round)
    }

    fn rows<T: DeserializeOwned>(
        &self,
        table: u8,
        mut from: Vec<u8>,
        to: &[u8],
        most: usize,
    ) -> Result<Vec<T>, Error> {
        let mut found = Vec::new();
        while found.len() < most
            && let Some((key, value)) = self.0.first(table, &from[..]..=to)?
        {
            found.push(decode(&value)?);
            from = [&key[..], &[0]].concat();
        }
        Ok(found)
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

    fn posting_by_id(&self, id: &PaymentId) -> Result<Option<(PublicKey, Posting)>, Error> {
        self.read(TIMES, &id.0)?.map_or(Ok(None), |issued_at| self.posting(&(issued_at, *id)))
    }

    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, Error> {
        let Some(after) = point.0.checked_add(1) else { return Ok(None) };
        let [first, last] = [after, u64::MAX].map(|end| stretch_key(count, Offset(end)));
        self.0.first(STRETCHES, &first..=&last)?.map(|(_, stretch)| decode(&stretch)).transpose()
    }

    fn named(&self, name: Name) -> Result<Option<Named>, Error> {
        self.read(NAMES, &name.0)
    }

    fn pending(&self) -> Result<Pending, Error> {
        Ok(self.read(POSITIONS, PENDING_KEY)?.unwrap_or_default())
    }

    fn unclaimed_by(&self, account: &PublicKey) -> Result<Vec<Unclaimed>, Error> {
        self.rows(UNCLAIMED_BY_PAYEE, account.0.to_vec(), &past(&account.0), usize::MAX)
    }

    fn unclaimed_after(&self, payer: Account) -> Result<Option<Unclaimed>, Error> {
        Ok(self.rows(UNCLAIMED_BY_PAYER, past(&payer_key(&payer)), &END, 1)?.pop())
    }
}

/// Above every key that has this prefix.
fn past(prefix: &[u8]) -> Vec<u8> {
    [prefix, &END[..64]].concat()
}

fn deposit_key(account: &PublicKey, name: &str) -> Vec<u8> {
    [&account.0, name.as_bytes()].concat()
}

fn credit_key((issued_at, id): &Credit) -> Vec<u8> {
    [&issued_at.0.to_be_bytes()[..], &id.0].concat()
}

fn payer_key(payer: &Account) -> Vec<u8> {
    [&payer.bank.0.to_be_bytes()[..], &payer.key.0].concat()
}

fn misdirected_key(misdirected: &Misdirected) -> Vec<u8> {
    [payer_key(&misdirected.payer), credit_key(&misdirected.credit)].concat()
}

fn stretch_key((account, validator): Count, end: Offset) -> Vec<u8> {
    let validator = validator.map_or(u16::MAX, |validator| validator.0);
    [&account.0[..], &validator.to_be_bytes(), &end.0.to_be_bytes()].concat()
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, Error> {
    wire::decode(value).map_err(|_| Error::DamagedBooks("an entry does not decode".to_owned()))
}
