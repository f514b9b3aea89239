//! A bank's books: what follows from the payments to and from its accounts. Nothing here does I/O of its own.
//!
//! Each [`Fact`] counts once, by a name that is kept for ever: a payment by its id, and a release by its points. So facts may
//! be offered again, in any order, by anyone, after any crash, and every limit comes out the same. Deposits and orders are payments
//! too, so books that are lost come back from the archives.

mod checksum;
mod fact;
mod generations;
mod names;
mod old_skips;
mod order;
mod payments;
mod rebooking;
mod refunds;
mod releases;
mod rows;
mod standing;
mod stretch;
mod unclaimed;

use std::collections::hash_map;
use std::ops::RangeInclusive;

pub use checksum::Checksum;
pub(crate) use checksum::MAX_STRAYS;
pub use fact::{Effect, Entry, Fact, LostBefore, Sides};
use foldhash::HashMap;
pub use generations::{Succession, WHATEVER_CAME_BEFORE, written_as_replaced};
pub use order::{Control, Order};
pub(crate) use payments::named_in;
pub use payments::{Made, Posting};
pub use rebooking::Rebooking;
pub use refunds::Refunds;
pub(crate) use refunds::Unread;
pub(crate) use rows::Table;
pub use rows::{Key, Memory, Movement, Rows};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub(crate) use standing::SKIP;
pub use standing::{OPENING, Standing};
use tallyline_protocol::{Account, BankIndex, Format, Offset, PublicKey, Quorum, Timestamp, wire};
pub use unclaimed::Unclaimed;

use crate::{Error, Result};

const OVERVIEW: &str = "head";
const OLD_UNTIL: &str = "old until";
const FIRST_ORDER: &str = "first order";
const LEFT_OUT: &str = "left out";
const LOST_BEFORE: &str = "lost before";

/// One bank's books.
#[derive(Clone, Debug)]
pub struct Books<R> {
    rows: R,
    quorum: Quorum,
    treasury: Account,
    overview: Overview,
    lost_before: LostBefore,
    left_out: Option<Sides>,
    old_until: Option<Timestamp>,
    first_order: Option<Timestamp>,
    unspelled: names::Unspelled,
    /// The accounts that have changed since [`Self::handle_saved`].
    changed: HashMap<PublicKey, Standing>,
    unsaved: Vec<Fact>,
    /// That of the payment which is being posted.
    effect: Effect,
}

/// What the books know of the bank as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// The end of the treasury's highest confirmed deposit or order.
    pub treasury_end: Offset,
    /// The latest time in any [`Order::Check`].
    pub paid_back_until: Option<Timestamp>,
    /// The point of the last [`Fact::Skipped`], unless a [`Fact::Complete`] has followed it.
    pub restore: Option<Offset>,
    /// A payment that was issued by this time may have gone back by an order that is lost.
    pub lost_until: Option<Timestamp>,
    /// See [`Fact::Complete`].
    pub kept_until: Option<Timestamp>,
    /// See [`Fact::Opened`].
    pub openings: Option<[u8; 32]>,
    /// How many accounts have been opened.
    pub accounts: u64,
    /// How many payments have come for accounts that were not open.
    pub unclaimed: u64,
}

impl<R: Rows> Books<R> {
    /// The books of `bank` that `rows` hold.
    pub fn open(rows: R, quorum: Quorum, bank: BankIndex) -> Result<Self> {
        let overview = rows
            .get(&Key::note(OVERVIEW))?
            .map(|overview| decode(&overview))
            .transpose()?
            .unwrap_or_default();
        let lost_before =
            rows.get(&Key::note(LOST_BEFORE))?.map_or(Ok(LostBefore::default()), |it| decode(&it))?;
        let left_out = rows.get(&Key::note(LEFT_OUT))?.map(|it| decode(&it)).transpose()?;
        let old_until = rows.get(&Key::note(OLD_UNTIL))?.map(|it| decode(&it)).transpose()?;
        let first_order = rows.get(&Key::note(FIRST_ORDER))?.map(|it| decode(&it)).transpose()?;
        let treasury = Account::treasury(bank);
        Ok(Self {
            unspelled: names::saved_unspelled(&rows)?,
            rows,
            quorum,
            treasury,
            overview,
            lost_before,
            left_out,
            old_until,
            first_order,
            changed: HashMap::default(),
            unsaved: Vec::new(),
            effect: Effect::Plain,
        })
    }

    /// Takes a fact, and says whether the books lacked it. What concerns only other banks is ignored.
    pub fn handle_fact(&mut self, mut fact: Fact) -> Result<bool> {
        let is_new = match &fact {
            Fact::Confirmed(entry) => self.post(entry)?,
            Fact::BookedUntil(_) | Fact::Rebooked(_) => true,
            &Fact::Void(Account { bank, key }, range, voters) => {
                bank == self.treasury.bank && self.count_void(key, range, voters)?
            }
            Fact::Floor(account, floor) => self.raise_floor(account, *floor)?,
            Fact::DepositedBefore(account, name, amount) => self.name(
                account,
                Movement::Deposit,
                name.as_bytes(),
                Made { amount: *amount, payment: None },
            )?,
            Fact::HeldBack(account, payment, name) => {
                let awaited = self.made(account, Movement::Deposit, name)?.is_none().then(|| name.clone());
                self.standing_mut(account)?.unsettled.insert(*payment, awaited.clone()) != Some(awaited)
            }
            Fact::WentBackBefore(payment) => self.note_once(Key::returned(payment), &())?,
            Fact::LostBefore(lost) => {
                self.lost_before = lost.clone();
                self.note_once(Key::note(LOST_BEFORE), lost)?
            }
            Fact::LeftOut(sides) => {
                self.left_out = Some(sides.clone());
                self.note_once(Key::note(LEFT_OUT), sides)?
            }
            Fact::Opened(hash) => self.overview.openings.replace(*hash) != Some(*hash),
            &Fact::Skipped(point) => {
                self.skip_own_lines(point)?;
                self.overview.restore.replace(point) != Some(point)
            }
            Fact::Complete(time) => {
                self.overview.restore.take().map(|_| self.overview.kept_until = Some(*time)).is_some()
            }
        };
        if let Fact::Confirmed(entry) = &mut fact {
            entry.effect = std::mem::take(&mut self.effect);
        }
        self.unsaved.extend(is_new.then_some(fact));
        Ok(is_new)
    }

    /// The new facts, in order. Taking just these again makes the same books.
    pub fn poll_unsaved(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.unsaved)
    }

    /// Every fact so far is durable. It completes the rows, and shows each opened account that has changed, with its row.
    pub fn handle_saved(&mut self, mut show: impl FnMut(PublicKey, &[u8])) {
        assert!(self.unsaved.is_empty(), "every fact has been given out");
        for (account, standing) in self.changed.drain() {
            let row = wire::encode(&standing);
            self.rows.set(Key::account(&account), Some(&row));
            if standing.was_opened {
                show(account, &row);
            }
        }
        self.rows.set(Key::note(OVERVIEW), Some(&wire::encode(&self.overview)));
    }

    /// The bank's treasury.
    pub fn treasury(&self) -> Account {
        self.treasury
    }

    /// What they know of the bank as a whole.
    pub fn overview(&self) -> &Overview {
        &self.overview
    }

    /// Where the rows are kept.
    pub fn rows(&mut self) -> &mut R {
        &mut self.rows
    }

    /// One account, whether or not it has been opened.
    pub fn standing(&self, account: &PublicKey) -> Result<Standing> {
        self.changed.get(account).map_or_else(|| saved_standing(&self.rows, account), |it| Ok(it.clone()))
    }

    /// The accounts whose latest order has yet to take effect.
    pub fn awaiting_revocation(&self) -> Result<Vec<PublicKey>> {
        self.read_all(Table::Unrevoked.keys(&[]), usize::MAX)
    }

    /// See [`Fact::LostBefore`].
    pub fn lost_before(&self) -> &LostBefore {
        &self.lost_before
    }

    /// See [`Fact::LeftOut`]. The opening orders that an earlier release wrote do not say.
    pub fn left_out(&self) -> Option<&Sides> {
        self.left_out.as_ref()
    }

    /// The latest date of any payment of format 1 to the bank.
    pub fn old_until(&self) -> Option<Timestamp> {
        self.old_until
    }

    /// The earliest date of any of the treasury's payments. Format 1 had ended by then.
    pub fn first_order(&self) -> Option<Timestamp> {
        self.first_order
    }

    /// Whether their earliest payment is of format 1.
    pub fn date_from_format_1(&self) -> Result<bool> {
        let first = self.read_all::<Posting>(Table::Postings.keys(&[]), 1)?.pop();
        Ok(first.is_some_and(|it| it.format == Format::One))
    }

    /// Says whether the row is new.
    fn note_once(&mut self, key: Key, value: &impl Serialize) -> Result<bool> {
        let is_new = self.rows.get(&key)?.is_none();
        self.write(key, value);
        Ok(is_new)
    }

    fn standing_mut(&mut self, account: &PublicKey) -> Result<&mut Standing> {
        Ok(match self.changed.entry(*account) {
            hash_map::Entry::Occupied(changed) => changed.into_mut(),
            hash_map::Entry::Vacant(unchanged) => unchanged.insert(saved_standing(&self.rows, account)?),
        })
    }

    /// Raises a floor, unless it would lie beyond both the limit and the settled points. Restored books may lack credits, and
    /// such a floor would make every payment invalid.
    fn raise_floor(&mut self, account: &PublicKey, floor: Offset) -> Result<bool> {
        let standing = self.standing(account)?;
        let rises = standing.floor < floor && floor <= standing.limit().max(standing.known());
        if rises {
            self.standing_mut(account)?.floor = floor;
        }
        Ok(rises)
    }

    fn read<T: DeserializeOwned>(&self, key: &Key) -> Result<Option<T>> {
        self.rows.get(key)?.map(|value| decode(&value)).transpose()
    }

    fn read_all<T: DeserializeOwned>(&self, keys: RangeInclusive<Key>, most: usize) -> Result<Vec<T>> {
        let (mut from, last, mut found) = (Some(*keys.start()), *keys.end(), Vec::new());
        while let Some(first) = from.filter(|&first| first <= last && found.len() < most)
            && let Some((key, value)) = self.rows.first(first..=last)?
        {
            found.push(decode(&value)?);
            from = key.next();
        }
        Ok(found)
    }

    fn write(&mut self, key: Key, value: &impl Serialize) {
        self.rows.set(key, Some(&wire::encode(value)));
    }
}

fn saved_standing(rows: &impl Rows, account: &PublicKey) -> Result<Standing> {
    rows.get(&Key::account(account))?.map_or(Ok(Standing::default()), |row| Standing::decode(&row))
}

pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    wire::decode(value).map_err(|_| Error::DamagedBooks("a row does not decode".to_owned()))
}
