//! The stream for a bank's core system: the payments in the journal, in its order.
//!
//! The journal has each payment once, on two disks, before anyone is shown it. So the stream keeps nothing of its own, and a
//! place in it is a place in the journal.

use std::fmt;
use std::str::FromStr;

use serde::Serialize;
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::Particulars;
use tallyline_protocol::{Account, BankIndex, Format};
use utoipa::ToSchema;

use crate::Result;
use crate::books::{Effect, Entry, Fact};
use crate::disk::{JournalReader, Place};

/// A page ends after so many of the journal's entries, even if none was a payment.
const MAX_ENTRIES_READ: usize = 1024;

/// A payment that moves money into or out of the bank's accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    pub payment: Particulars,
    /// Whether the payer is a customer of this bank.
    pub from_customer: bool,
    /// Whether the payee is.
    pub to_customer: bool,
    pub uncounted: Option<Uncounted>,
    /// Whether the payee had this money already.
    pub is_repeat: bool,
}

/// Why a payment does not change a customer's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Uncounted {
    /// It is of format 1, and so is part of the deposit with which the account began format 2.
    BeforeUpgrade,
    /// The payee has had this money already, as a deposit under the payment's id or as that payment.
    Repeat,
    /// It is a deposit which says that a payment went back by a pay-back that is lost, or it is that pay-back.
    WentBack,
}

/// A place in the stream: so many facts into the journal's entry that ends at `entry`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    entry: Place,
    facts: usize,
}

/// Some events, each with the mark just after it.
pub struct Page {
    pub events: Vec<(Mark, Event)>,
    pub next: Mark,
    /// Whether the journal had more.
    pub more: bool,
}

impl Event {
    /// `None` for an order or a cancel.
    pub fn of(bank: BankIndex, entry: &Entry) -> Option<Self> {
        let &Entry { id, payer, payee, reference, issued_at, timestamp, .. } = entry;
        let (kind, amount) = (Category::of(payer, payee, entry.by_bank), entry.range.amount());
        let is_customer = |account: Account| account.bank == bank && !account.is_the_banks();
        (!matches!(kind, Category::Order | Category::Cancel)).then(|| Self {
            payment: Particulars { id, kind, payer, payee, amount, reference, issued_at, timestamp },
            from_customer: is_customer(payer),
            to_customer: is_customer(payee),
            is_repeat: entry.effect.is_repeat(),
            uncounted: match entry.format {
                Format::One => Some(Uncounted::BeforeUpgrade),
                Format::Two => match entry.effect {
                    Effect::Plain => None,
                    Effect::Repeat => Some(Uncounted::Repeat),
                    Effect::WriteOff { .. } => Some(Uncounted::WentBack),
                },
            },
        })
    }

    /// Whether it takes its amount from a balance at this bank.
    pub fn debits(&self) -> bool {
        self.from_customer && matches!(self.uncounted, None | Some(Uncounted::Repeat))
    }

    /// Whether it adds its amount to one.
    pub fn credits(&self) -> bool {
        let is_old = self.uncounted == Some(Uncounted::BeforeUpgrade);
        self.to_customer && !is_old && !self.is_repeat && !self.writes_off()
    }

    /// Whether it is a deposit that stands for a lost pay-back.
    pub fn writes_off(&self) -> bool {
        self.uncounted == Some(Uncounted::WentBack) && self.payment.kind == Category::Deposit
    }
}

impl Page {
    /// Up to `most` events, or `None` if the mark is not one of this journal's.
    pub fn read(journal: &JournalReader, bank: BankIndex, after: Mark, most: usize) -> Result<Option<Self>> {
        let Some(mut facts) = journal.ending_at(after.entry)?.filter(|facts| after.facts <= facts.len())
        else {
            return Ok(None);
        };
        let (mut events, mut next) = (Vec::new(), after);
        for entries_read in 1.. {
            for fact in &facts[next.facts..] {
                if events.len() == most {
                    return Ok(Some(Self { events, next, more: true }));
                }
                next.facts += 1;
                if let Fact::Confirmed(entry) = fact {
                    events.extend(Event::of(bank, entry).map(|event| (next, event)));
                }
            }
            if journal.ends_at(next.entry) || entries_read == MAX_ENTRIES_READ {
                break;
            }
            (facts, next.entry) = journal.read(next.entry)?;
            next.facts = 0;
        }
        Ok(Some(Self { events, next, more: !journal.ends_at(next.entry) }))
    }
}

impl Mark {
    /// The end of its entry in the journal.
    pub fn entry(&self) -> Place {
        self.entry
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:032x}", self.entry.entries, self.facts, u128::from_be_bytes(self.entry.tag))
    }
}

impl FromStr for Mark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [entries, facts, tag] = Vec::from_iter(text.splitn(3, '-')).try_into().ok()?;
            let tag = u128::from_str_radix(tag, 16).ok().filter(|_| tag.len() == 32)?.to_be_bytes();
            Some(Self { entry: Place { entries: entries.parse().ok()?, tag }, facts: facts.parse().ok()? })
        };
        parse().ok_or("`after` must be the `mark` of an event, or the `next` of a page")
    }
}
