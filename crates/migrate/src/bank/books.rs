//! The books of a bank of format 1. They stand in for a journal that has lost entries, as they did for that bank.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::{
    Amount, BankIndex, NetworkId, Offset, PaymentId, PublicKey, RangeSet, Timestamp, wire,
};
use tallyline_store::{Layout, Tables};

use super::accounts::{Accounts, Credit, Treatment};
use super::journal::{Marker, Misdirected, News, Order};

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
const POSITIONS: u8 = 4;
/// The payments that are to go back, and whose pay-backs are not known to be final.
const MISDIRECTED: u8 = 5;
/// No key is above this.
const END: [u8; 128] = [0xff; 128];

#[derive(Deserialize)]
struct Totals {
    is_open: bool,
    _paid_back_until: Option<Timestamp>,
    deposited: u128,
    received: u128,
    _rest: (u128, u128, Offset, Vec<(BankIndex, u64)>),
}

#[derive(Deserialize)]
#[allow(dead_code, reason = "a field must be decoded to reach the next")]
enum Posting {
    Credited,
    Held(Amount),
    PaidBack,
    Waiting(PublicKey, Misdirected, u64),
    /// A marker sends it back, and the bank has not heard of it.
    Marked,
}

#[derive(Default, Deserialize)]
struct Pending {
    taken_by_markers: RangeSet,
    signed: Option<Marker>,
    _confirmed: Option<(Marker, Timestamp)>,
    _undecided: Vec<(Marker, bool)>,
    _restore: (bool, Offset, Option<Timestamp>),
    skipped_until: Option<Timestamp>,
    _sent_back_until: Option<Timestamp>,
    orders: Vec<Order>,
    _counts: (u64, u64, bool),
}

pub(super) struct Books(Tables);

impl Books {
    pub fn open(folder: &Path, owner: (NetworkId, BankIndex)) -> Result<Self> {
        let books = Self(Tables::open(folder, LAYOUT)?);
        ensure!(books.position("owner")?.is_none_or(|it| owner == it), "they are another bank's");
        Ok(books)
    }

    /// How many of the journal's entries they show.
    pub fn entries(&self) -> Result<u64> {
        Ok(self.position::<(u64, [u8; 16])>("orders")?.map_or(0, |(entries, _tag)| entries))
    }

    /// Tells `accounts` all that those entries would, and visits their credits.
    pub fn read(&self, accounts: &mut Accounts, mut visit: impl FnMut(Credit) -> Result<()>) -> Result<()> {
        self.each(TOTALS, |key, totals: Totals| {
            let account = accounts.account(PublicKey(key.try_into()?));
            (account.is_open, account.deposited) = (totals.is_open, totals.deposited);
            account.paid_in = totals.deposited + totals.received;
            Ok(())
        })?;
        self.each(DEPOSITS, |key, amount| {
            let (account, name) = key.split_first_chunk().context("a deposit has no account")?;
            accounts.account(PublicKey(*account)).name_deposit(str::from_utf8(name)?.to_owned(), amount, 0);
            Ok(())
        })?;
        let mut owed = std::collections::HashMap::new();
        self.each(MISDIRECTED, |_, it: Misdirected| {
            owed.insert(it.id, it.amount);
            Ok(())
        })?;
        self.each(CREDITS, |key, (to, posting)| {
            let (date, id) = key.split_first_chunk().context("a credit has no date")?;
            let (issued_by, id) = (Timestamp(u64::from_be_bytes(*date)), PaymentId(id.try_into()?));
            let (treatment, amount) = match (posting, owed.get(&id)) {
                (Posting::Credited, _) => (Treatment::Summed, Amount(0)),
                (Posting::Held(amount), _) => (Treatment::Held, amount),
                (Posting::PaidBack, None) => (Treatment::PaidBack, Amount(0)),
                (Posting::PaidBack, Some(&amount)) => (Treatment::Undecided, amount),
                (Posting::Waiting(_, payment, _), _) => (Treatment::Undecided, payment.amount),
                (Posting::Marked, _) => return Ok(()),
            };
            visit(Credit { id, to, amount, issued_by, heard_at: Some(0), treatment })
        })?;
        let pending: Pending = self.position("pending")?.unwrap_or_default();
        let highest_taken = pending.taken_by_markers.end().0.checked_sub(1).map(Offset);
        accounts.known_markers = highest_taken.max(pending.signed.map(|marker| marker.offset));
        pending.skipped_until.into_iter().for_each(|until| accounts.handle_skip(until));
        pending.orders.into_iter().for_each(|order| _ = accounts.handle_news(News::Ordered(order)));
        Ok(())
    }

    fn position<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.0.get(POSITIONS, name)?.map(|row| wire::decode(&row)).transpose()?)
    }

    fn each<T: DeserializeOwned>(
        &self,
        table: u8,
        mut visit: impl FnMut(&[u8], T) -> Result<()>,
    ) -> Result<()> {
        let mut from = Vec::new();
        while let Some((key, row)) = self.0.first(table, &from[..]..=&END[..])? {
            visit(&key, wire::decode(&row)?)?;
            from = [&key[..], &[0]].concat();
        }
        Ok(())
    }
}
