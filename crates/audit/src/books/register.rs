//! What is remembered between statements. It can all be worked out again from the statements and the log.
//!
//! | Key | Value |
//! |---|---|
//! | 0, `issued_at`, id | that the payment is settled, or its votes so far |
//! | 1, zero, id | a payment that is neither settled nor known to be dead, and so is worth asking about |
//! | 2 | the statement that all this is true of |
//!
//! An id is a hash of `issued_at` among the rest, so the time adds nothing to a payment's name. It leads the key
//! so that new rows land together, past the old ones, which the store then has no need to read or rewrite.
//! A payer who gives a false time slows the store, and changes no answer.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, BankIndex, Digest, Network, PaymentId, Terms, Timestamp};

use crate::cut::Cut;
use crate::error::Error;
use crate::scratch::{Item, Sorted};
use crate::statement::Statement;
use crate::table::{Row, Table, row};

const PAYMENT: u8 = 0;
const WATCHED: u8 = 1;
const HEAD: u8 = 2;

pub(super) struct Register {
    table: Table,
    pub head: Option<Head>,
}

/// The last statement entered.
#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub number: u64,
    pub hash: Digest,
    pub cut: Cut,
    /// No payment in the register was issued later, which spares most new ones a look in the table.
    newest: Timestamp,
}

/// All that a statement needs to know of a valid payment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub id: PaymentId,
    pub issued_at: Timestamp,
    /// The payer's, and the payee's.
    pub banks: (BankIndex, BankIndex),
    pub amount: Amount,
}

/// A payment's votes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Votes {
    /// Enough. In the register, this means that a statement holds the payment.
    Quorum,
    /// By validator, and possibly fewer than there are validators.
    Short(Vec<Option<Timestamp>>),
}

/// Of two changes to one key, a quorum beats votes, and to stop watching beats to start.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Voted(Timestamp, PaymentId, Votes),
    Watched(Transfer),
    Unwatched(PaymentId),
}

impl Register {
    /// A table that cannot be read, or is another network's, is emptied.
    pub fn open(network: &Network, table: Table) -> Result<Self, Error> {
        let head = table.get::<Head>(&[HEAD]).ok().flatten().filter(|head| head.cut.network == network.id());
        let mut register = Self { table, head };
        if register.head.is_none() {
            register.clear()?;
        }
        Ok(register)
    }

    pub fn temporary() -> Self {
        Self { table: Table::temporary(), head: None }
    }

    pub fn clear(&mut self) -> Result<(), Error> {
        self.head = None;
        self.table.clear()
    }

    pub fn votes(&self, transfer: &Transfer) -> Result<Option<Votes>, Error> {
        if self.head.as_ref().is_none_or(|head| head.newest < transfer.issued_at) {
            return Ok(None);
        }
        self.table.get(&key((PAYMENT, transfer.issued_at, &transfer.id)))
    }

    pub fn each_watched(&self, visit: impl FnMut(Transfer) -> Result<(), Error>) -> Result<(), Error> {
        self.table.scan(&[WATCHED], visit)
    }

    /// All or nothing.
    pub fn apply(&mut self, changes: &Sorted<Change>, statement: Statement) -> Result<(), Error> {
        let Statement { number, hash, cut, .. } = statement;
        let newest = self.head.as_ref().map_or(Timestamp::ZERO, |head| head.newest);
        let (mut head, mut changes, mut last) = (Head { number, hash, cut, newest }, changes.iter(), None);
        let mut has_ended = false;
        let mut next = || {
            while let Some(change) = changes.next().transpose()? {
                let (key, (_, issued_at, _)) = (key(change.place()), change.place());
                head.newest = head.newest.max(issued_at);
                if last.replace(key) != Some(key) {
                    return Ok(Some(change.row()));
                }
            }
            Ok((!std::mem::replace(&mut has_ended, true)).then(|| row(&[HEAD], &head)))
        };
        self.table.load(std::iter::from_fn(|| next().transpose()))?;
        self.head = Some(head);
        Ok(())
    }
}

fn key((kind, time, id): (u8, Timestamp, &PaymentId)) -> [u8; 41] {
    let mut key = [kind; 41];
    key[1..9].copy_from_slice(&time.0.to_be_bytes());
    key[9..].copy_from_slice(&id.0);
    key
}

impl Transfer {
    pub fn new(id: PaymentId, terms: &Terms) -> Self {
        Self {
            id,
            issued_at: terms.issued_at,
            banks: (terms.payer.bank, terms.payee.bank),
            amount: terms.amount,
        }
    }
}

impl Votes {
    pub fn heap_bytes(&self) -> usize {
        if let Self::Short(votes) = self { size_of_val(&votes[..]) } else { 0 }
    }
}

impl Change {
    fn place(&self) -> (u8, Timestamp, &PaymentId) {
        match self {
            Self::Voted(issued_at, id, _) => (PAYMENT, *issued_at, id),
            Self::Watched(Transfer { id, .. }) | Self::Unwatched(id) => (WATCHED, Timestamp::ZERO, id),
        }
    }

    fn row(&self) -> Row {
        let key = key(self.place());
        match self {
            Self::Voted(.., votes) => row(&key, votes),
            Self::Watched(transfer) => row(&key, transfer),
            Self::Unwatched(_) => (key.into(), None),
        }
    }
}

impl Item for Change {
    fn shard(&self) -> u8 {
        0
    }

    fn key(&self) -> impl Ord {
        (self.place(), matches!(self, Self::Voted(.., Votes::Short(_)) | Self::Watched(_)))
    }

    fn heap_bytes(&self) -> usize {
        if let Self::Voted(.., votes) = self { votes.heap_bytes() } else { 0 }
    }
}
