//! The ordered tables in which the books are kept, and the key of each kind of row.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sha2::{Digest, Sha256};
use tallyline_protocol::{Account, Generation, Offset, PaymentId, PublicKey, Reference, Timestamp};

use super::stretch::Count;
use crate::Result;

const KEY_BYTES: usize = 48;
/// So much of a hash stands for it in a key. Nobody can match another's.
const SHORT: usize = 16;

/// Where the books' rows are kept. A row that has been set is read back at once, whether or not it is durable.
pub trait Rows {
    /// A row's value.
    fn get(&self, key: &Key) -> Result<Option<Vec<u8>>>;
    /// The first row in a range of one table, which must be one that is scanned.
    fn first(&self, keys: RangeInclusive<Key>) -> Result<Option<(Key, Vec<u8>)>>;
    /// Sets a row, or removes it.
    fn set(&mut self, key: Key, value: Option<&[u8]>);
}

/// What a row is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Table {
    /// The books' overview, the feeds' cursors, the statements' boundaries, each account's generations and revoking cancels, and refunds.
    Notes,
    /// Each account's standing.
    Accounts,
    /// Every confirmed payment to or from the bank's accounts, in the order of their dates.
    Postings,
    /// The date of each payment to them, by its id.
    Dates,
    /// The deposits and withdrawals, by account and name, and how their names look.
    Named,
    /// The counts of votes for void payments.
    Stretches,
    /// Where void payments start and end.
    Edges,
    /// The payments to accounts that were not open, by payer.
    Unclaimed,
    /// The payments that the bank has paid back.
    Returned,
    /// The accounts whose latest order has yet to take effect.
    Unrevoked,
    /// The payments that an order allows to go back.
    Returning,
}

/// Names a row. Its words are big-endian, so keys sort as their bytes do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub(crate) table: Table,
    words: [u64; KEY_BYTES / 8],
}

/// Rows in memory. `None` stands for a row that was removed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Memory(pub(crate) BTreeMap<Key, Option<Box<[u8]>>>);

impl Table {
    pub const ALL: [Self; 11] = [
        Self::Notes,
        Self::Accounts,
        Self::Postings,
        Self::Dates,
        Self::Named,
        Self::Stretches,
        Self::Edges,
        Self::Unclaimed,
        Self::Returned,
        Self::Unrevoked,
        Self::Returning,
    ];

    /// Whether its rows are ever read in order.
    pub fn is_scanned(self) -> bool {
        matches!(self, Self::Postings | Self::Stretches | Self::Edges | Self::Unclaimed | Self::Unrevoked)
    }

    /// How many bytes of its keys are used.
    pub fn key_bytes(self) -> usize {
        match self {
            Self::Notes | Self::Dates | Self::Returned | Self::Returning => SHORT,
            Self::Accounts | Self::Unrevoked => 32,
            Self::Postings | Self::Edges => 40,
            Self::Stretches => 42,
            Self::Named | Self::Unclaimed => KEY_BYTES,
        }
    }

    /// The key that begins with these parts.
    pub fn key(self, parts: &[&[u8]]) -> Key {
        self.padded(parts, 0)
    }

    /// Every key that begins with these parts.
    pub fn keys(self, parts: &[&[u8]]) -> RangeInclusive<Key> {
        self.key(parts)..=self.padded(parts, 0xff)
    }

    fn padded(self, parts: &[&[u8]], padding: u8) -> Key {
        let (mut bytes, mut filled) = ([0; KEY_BYTES], 0);
        for part in parts {
            bytes[filled..][..part.len()].copy_from_slice(part);
            filled += part.len();
        }
        bytes[filled..self.key_bytes()].fill(padding);
        Key { table: self, words: std::array::from_fn(|word| u64::from_be_bytes(bytes.as_chunks().0[word])) }
    }
}

/// Which way money goes between an account and the treasury. Each way has names of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Movement {
    /// From the treasury.
    Deposit,
    /// To the treasury.
    Withdrawal,
}

impl Key {
    pub(crate) fn note(name: &str) -> Self {
        Table::Notes.key(&[&Sha256::digest(name)[..SHORT]])
    }

    pub(super) fn boundary(time: Timestamp) -> Self {
        Self::note(&format!("boundary {}", time.0))
    }

    pub(super) fn unrecorded(until: Timestamp) -> Self {
        Self::note(&format!("unrecorded {}", until.0))
    }

    pub(super) fn revoked_end(account: &PublicKey) -> Self {
        Self::note(&format!("revoked {account}"))
    }

    pub(super) fn generation(account: &PublicKey, generation: Generation) -> Self {
        Self::note(&format!("generation {account} {}", generation.0))
    }

    pub(super) fn successor(account: &PublicKey, generation: Generation) -> Self {
        Self::note(&format!("successor {account} {}", generation.0))
    }

    pub(super) fn sent_back(minute: u64) -> Self {
        Self::note(&format!("sent back {minute}"))
    }

    pub(super) fn paid_back(account: &PublicKey) -> Self {
        Self::note(&format!("paid back {account}"))
    }

    pub(super) fn pay_back(id: &PaymentId) -> Self {
        Self::note(&format!("pay-back {id}"))
    }

    pub(super) fn refunds(account: &PublicKey, to: &Account, original: &PaymentId) -> Self {
        Self::note(&format!("refunds {account} {} {} {original}", to.bank, to.key))
    }

    pub(super) fn account(account: &PublicKey) -> Self {
        Table::Accounts.key(&[&account.0])
    }

    pub(super) fn posting(issued_at: Timestamp, id: &PaymentId) -> Self {
        Table::Postings.key(&[&issued_at.0.to_be_bytes(), &id.0])
    }

    /// What [`Self::posting`] was given.
    pub(crate) fn date_and_id(&self) -> (Timestamp, PaymentId) {
        assert_eq!(self.table, Table::Postings);
        (Timestamp(self.words[0]), PaymentId(*self.bytes()[8..].first_chunk().expect("a key has 48 bytes")))
    }

    pub(super) fn date(id: &PaymentId) -> Self {
        Table::Dates.key(&[&id.0[..SHORT]])
    }

    pub(crate) fn named(account: &PublicKey, movement: Movement, name: &[u8]) -> Self {
        let hash = Sha256::new().chain_update([movement as u8]).chain_update(name).finalize();
        Table::Named.key(&[&account.0, &hash[..SHORT]])
    }

    /// The account that [`Self::named`] was given, and the hash of the rest.
    pub(super) fn account_and_hash(&self) -> (PublicKey, [u8; SHORT]) {
        assert_eq!(self.table, Table::Named);
        let bytes = self.bytes();
        (PublicKey(bytes.as_chunks().0[0]), bytes.as_chunks().0[2])
    }

    /// No name has the byte that begins this one.
    pub(super) fn appearance(account: &PublicKey, movement: Movement, name: &Reference) -> Self {
        Self::named(account, movement, &[&[0xff], &name.appearance()[..]].concat())
    }

    pub(super) fn stretch((account, validator): Count, end: Offset) -> Self {
        let validator = validator.map_or(u16::MAX, |validator| validator.0);
        Table::Stretches.key(&[&account.0, &validator.to_be_bytes(), &end.0.to_be_bytes()])
    }

    pub(super) fn edge(account: &PublicKey, point: Offset) -> Self {
        Table::Edges.key(&[&account.0, &point.0.to_be_bytes()])
    }

    pub(super) fn unclaimed(payer: &Account, id: &PaymentId) -> Self {
        Table::Unclaimed.key(&[&payer.bank.0.to_be_bytes(), &payer.key.0[..30], &id.0[..SHORT]])
    }

    pub(super) fn returning(id: &PaymentId) -> Self {
        Table::Returning.key(&[&id.0[..SHORT]])
    }

    pub(super) fn returned(id: &PaymentId) -> Self {
        Table::Returned.key(&[&id.0[..SHORT]])
    }

    /// The lowest key of its table above this one.
    pub(super) fn next(self) -> Option<Self> {
        let mut bytes = self.bytes();
        let last = bytes[..self.table.key_bytes()].iter().rposition(|&byte| byte < 0xff)?;
        bytes[last] += 1;
        Some(self.table.key(&[&bytes[..=last]]))
    }

    /// Those beyond [`Table::key_bytes`] are zero.
    pub(crate) fn bytes(&self) -> [u8; KEY_BYTES] {
        self.words.map(u64::to_be_bytes).as_flattened().try_into().expect("a word has eight bytes")
    }
}

impl Rows for Memory {
    fn get(&self, key: &Key) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).and_then(|value| value.as_deref().map(Vec::from)))
    }

    fn first(&self, keys: RangeInclusive<Key>) -> Result<Option<(Key, Vec<u8>)>> {
        assert!(keys.start().table.is_scanned());
        Ok(self.0.range(keys).find_map(|(key, value)| Some((*key, value.as_deref()?.into()))))
    }

    fn set(&mut self, key: Key, value: Option<&[u8]>) {
        self.0.insert(key, value.map(Box::from));
    }
}
