//! Which accounts the bank may ever have opened, by the validators' memory and not by its operator's.
//!
//! An account is opened only once a confirmed marker names it. Whoever signs a later marker knows that one, and so sends back
//! nothing that is paid to the account, though its own books may lack the opening.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::PublicKey;

use super::{Books, Ledger, Marker, Order, Purpose};

const NAME_BYTES: usize = 8;
/// How many a marker has room for, after the bytes that stay random.
const NAMES: usize = 3;

/// Stands for an account in a marker. If two share one, a payment may wait that could have gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub [u8; NAME_BYTES]);

/// What the bank knows of a name that it has met.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    /// Whether a marker with a receipt has it.
    pub is_confirmed: bool,
    /// Whether these books have the account open.
    pub is_open: bool,
}

impl Name {
    /// The start of the key's hash, with one bit set so that it is never zero. Anyone can make up a key that starts like another.
    pub fn of(account: &PublicKey) -> Self {
        let mut name = *Sha256::digest(account.0).first_chunk::<NAME_BYTES>().expect("a hash is longer");
        name[NAME_BYTES - 1] |= 1;
        Self(name)
    }
}

impl Marker {
    /// The accounts that may be opened once it is confirmed.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        let slots = self.subject.as_chunks().0.iter().skip(1);
        slots.filter(|&&slot| self.purpose == Purpose::Orders && slot != [0; NAME_BYTES]).copied().map(Name)
    }
}

impl<B: Books> Ledger<'_, B> {
    /// Whether any marker that the bank knows names this account.
    pub(super) fn is_named(&self, account: &PublicKey) -> Result<bool, B::Error> {
        Ok(self.named(Name::of(account))?.is_some())
    }

    /// How many of the orders that wait one marker can cover, and its subject.
    pub(super) fn next_orders(&mut self, random: [u8; 32]) -> Result<(usize, [u8; 32]), B::Error> {
        let (orders, mut names, mut count) = (self.pending()?.orders.clone(), Vec::new(), 0);
        for order in orders {
            if let Order::Open(account) = order
                && !self.named(Name::of(&account))?.is_some_and(|named| named.is_confirmed)
            {
                if names.len() == NAMES {
                    break;
                }
                names.push(Name::of(&account).0);
            }
            count += 1;
        }
        let (mut subject, names) = (random, names.concat());
        subject[NAME_BYTES..].fill(0);
        subject[NAME_BYTES..][..names.len()].copy_from_slice(&names);
        Ok((count, subject))
    }

    /// Says whether anything changed.
    pub(super) fn note_name(&mut self, name: Name, learn: impl FnOnce(&mut Named)) -> Result<bool, B::Error> {
        let before = self.named(name)?;
        let mut after = before.unwrap_or_default();
        learn(&mut after);
        if before == Some(after) {
            return Ok(false);
        }
        let [was_missing, is_missing] = [before, Some(after)].map(|it| it.is_some_and(|it| !it.is_open));
        self.change(|it| {
            it.missing_accounts = it.missing_accounts + u64::from(is_missing) - u64::from(was_missing)
        })?;
        self.changes.names.insert(name, after);
        Ok(true)
    }

    fn named(&self, name: Name) -> Result<Option<Named>, B::Error> {
        self.changes.names.get(&name).map_or_else(|| self.books.named(name), |it| Ok(Some(*it)))
    }
}
