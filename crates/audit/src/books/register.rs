//! What is remembered between statements. It can all be worked out again from the statements and the log.
//!
//! | Table | Key | Value |
//! |---|---|---|
//! | 0 | `issued_at`, id | that the payment is settled, or its votes so far |
//! | 1 | statement, id | a payment that was neither settled nor known to be dead, to be asked about at that statement |
//! | 2 | 0, id | the validators whose loss notices name a payment, or that a receipt has settled it |
//! | 2 | 1, id | the deadline of a cancel that lacked a quorum |
//!
//! The index's note is the statement that all this is true of, and the fingerprint of the folder in which it was worked out.
//! Nothing signs the rows, so a copy, which may be anyone's work, is not believed.
//!
//! An id is a hash of `issued_at` among the rest, so the time adds nothing to a payment's name. It leads the key
//! so that new rows land together, past the old ones, which the store then has no need to read.
//! A payer who gives a false time slows the store, and changes no answer.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Amount, BankIndex, Digest, Kind, MAX_LIFETIME, Network, PaymentId, Tally, Terms, Timestamp, ValidatorSet,
    wire,
};
use tallyline_store::copy_check::fingerprint;

use crate::cut::Cut;
use crate::error::Error;
use crate::index::Index;
use crate::scratch::{Item, Sorted};
use crate::votes::tally_bytes;

const PAYMENT: u8 = 0;
const WATCHED: u8 = 1;
const BY_ID: u8 = 2;
const TABLES: u8 = 3;

pub(super) struct Register {
    index: Index,
    folder: Option<PathBuf>,
    pub head: Option<Head>,
}

/// The last statement entered.
#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub number: u64,
    pub hash: Digest,
    /// With the loss notices of the statements before it too.
    pub cut: Cut,
}

/// All that a statement needs to know of a payment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub id: PaymentId,
    pub issued_at: Timestamp,
    /// The payer's, and the payee's.
    pub banks: (BankIndex, BankIndex),
    pub amount: Amount,
    pub kind: Kind,
}

/// A payment that may have a receipt which the log does not bear out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Watch {
    pub id: PaymentId,
    /// Loss notices give only the id.
    pub transfer: Option<Transfer>,
    /// The statement whose cut first had a vote for it.
    pub since: u64,
    /// The next statement at which to ask about it.
    pub due: u64,
}

/// A payment's votes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Votes {
    /// Enough. In the register, this means that a statement holds the payment.
    Quorum,
    /// Not enough in any round.
    Short(Gathered),
    /// The same, while every copy that has a yes is forged. They count once a valid one has.
    Unproven(Gathered),
}

/// The votes so far.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Gathered {
    /// Its own, without the yeses for its rivals.
    pub tally: Tally,
    /// By validator, and possibly fewer than there are validators.
    pub first_yeses: Vec<Option<Timestamp>>,
}

/// Of two changes to one key, a quorum beats votes, a receipt beats notices, and to stop watching beats to start.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Voted(Timestamp, PaymentId, Votes),
    Watched(Watch),
    Unwatched(Watch),
    Lost(PaymentId, Notices),
    Deadline(PaymentId, Timestamp),
}

/// What is known of a payment by its id alone.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Notices {
    /// These validators have named it in loss notices.
    From(ValidatorSet),
    /// A statement carries its receipt, so no notice is news.
    Settled,
}

impl Register {
    /// One that cannot be read, is a copy, or is another network's, is empty.
    pub fn open(network: &Network, folder: &Path) -> Self {
        let index = Index::kept(folder, TABLES);
        let mut register = Self { index, folder: Some(folder.to_owned()), head: None };
        let note = register
            .index
            .note::<(Head, Option<u128>)>()
            .filter(|(_, made_in)| made_in.is_some() && *made_in == register.fingerprint());
        register.head = note.map(|(head, _)| head).filter(|head| head.cut.network == network.id());
        if register.head.is_none() {
            register.clear();
        }
        register
    }

    pub fn temporary() -> Self {
        Self { index: Index::temporary(TABLES), folder: None, head: None }
    }

    fn fingerprint(&self) -> Option<u128> {
        Some(fingerprint(&self.folder.as_ref()?.metadata().ok()?))
    }

    pub fn clear(&mut self) {
        self.head = None;
        self.index.clear();
    }

    pub fn votes(&self, transfer: &Transfer) -> Result<Option<Votes>, Error> {
        self.index.get(PAYMENT, &key((transfer.issued_at.0, &transfer.id)))
    }

    pub fn notices(&self, id: &PaymentId) -> Result<Notices, Error> {
        Ok(self.index.get(BY_ID, &key((0, id)))?.unwrap_or(Notices::From(ValidatorSet::default())))
    }

    /// An earlier release noted none, and then it is the latest that the cancel can have had.
    pub fn deadline(&self, cancel: &Transfer) -> Result<Timestamp, Error> {
        Ok(self.index.get(BY_ID, &key((1, &cancel.id)))?.unwrap_or(cancel.issued_at + MAX_LIFETIME))
    }

    /// The number of the statement after the last.
    pub fn next_number(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.number + 1)
    }

    /// The payments to ask about at that statement, or before it.
    pub fn each_due(&self, by: u64, mut visit: impl FnMut(Watch) -> Result<(), Error>) -> Result<(), Error> {
        let last = key((by, &PaymentId([0xff; 32])));
        self.index.up_to(WATCHED, &last).try_for_each(|watch| visit(watch?))
    }

    /// All or nothing.
    pub fn apply(&mut self, changes: &Sorted<Change>, head: Head) -> Result<(), Error> {
        if let Some(folder) = &self.folder {
            std::fs::create_dir_all(folder).map_err(Error::file(folder))?;
        }
        self.index.load(&(&head, self.fingerprint()), |load| {
            (0..TABLES).try_for_each(|table| {
                let (rows, mut last) = (changes.shard(table)?.map(|change| change.map(|it| it.row())), None);
                load.add(
                    table,
                    rows.filter(|row| !matches!(row, Ok((key, _)) if last.replace(*key) == Some(*key))),
                )
            })
        })?;
        self.head = Some(head);
        Ok(())
    }
}

fn key((order, id): (u64, &PaymentId)) -> [u8; 40] {
    let mut key = [0; 40];
    key[..8].copy_from_slice(&order.to_be_bytes());
    key[8..].copy_from_slice(&id.0);
    key
}

impl Transfer {
    pub fn new(id: PaymentId, terms: &Terms) -> Self {
        Self {
            id,
            issued_at: terms.issued_at,
            banks: (terms.payer.bank, terms.payee.bank),
            amount: terms.amount,
            kind: terms.kind(),
        }
    }
}

impl Watch {
    /// After asking in vain at statement `now`. A payer can leave any number of payments stuck for ever, so the pause
    /// is a quarter of the payment's age: each costs 8 questions, and 10 more each time that its age grows tenfold.
    pub fn postponed(self, now: u64) -> Self {
        Self { due: now + ((now - self.since) / 4).max(1), ..self }
    }
}

/// The longest due come first, so that no payment waits behind later ones.
impl Item for Watch {
    fn shard(&self) -> u8 {
        0
    }

    fn key(&self) -> impl Ord {
        (self.due, &self.id)
    }
}

impl Votes {
    pub fn heap_bytes(&self) -> usize {
        if let Self::Short(votes) | Self::Unproven(votes) = self {
            size_of_val(&votes.first_yeses[..]) + tally_bytes(&votes.tally)
        } else {
            0
        }
    }
}

impl Change {
    fn place(&self) -> (u64, &PaymentId) {
        match self {
            Self::Voted(issued_at, id, _) => (issued_at.0, id),
            Self::Watched(watch) | Self::Unwatched(watch) => (watch.due, &watch.id),
            Self::Lost(id, _) => (0, id),
            Self::Deadline(id, _) => (1, id),
        }
    }

    fn row(&self) -> ([u8; 40], Option<Bytes>) {
        let key = key(self.place());
        match self {
            Self::Voted(.., votes) => (key, Some(wire::encode(votes))),
            Self::Watched(watch) => (key, Some(wire::encode(watch))),
            Self::Unwatched(_) => (key, None),
            Self::Lost(_, notices) => (key, Some(wire::encode(notices))),
            Self::Deadline(_, deadline) => (key, Some(wire::encode(deadline))),
        }
    }
}

impl Item for Change {
    /// Its table.
    fn shard(&self) -> u8 {
        match self {
            Self::Voted(..) => PAYMENT,
            Self::Watched(_) | Self::Unwatched(_) => WATCHED,
            Self::Lost(..) | Self::Deadline(..) => BY_ID,
        }
    }

    fn key(&self) -> impl Ord {
        let wins = matches!(
            self,
            Self::Voted(.., Votes::Quorum) | Self::Unwatched(_) | Self::Lost(_, Notices::Settled)
        );
        (self.place(), !wins)
    }

    fn heap_bytes(&self) -> usize {
        if let Self::Voted(.., votes) = self { votes.heap_bytes() } else { 0 }
    }
}
