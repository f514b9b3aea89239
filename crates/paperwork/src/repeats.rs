//! The guard against paying a row that has been paid under another name.
//!
//! A payee and a reference name a bill, and either can change while the bill stays the same: a file is exported again in other
//! words, or the directory gets a new address for an IBAN. Nothing in `wage Jan` and `Lohn Januar` shows whether they are one bill
//! or two, so no reference is read for its meaning. The guard looks at *stray* payments, which no row of the file names, and refuses
//! an unpaid row that has a [`Likeness`] to one.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tallyline_protocol::{Account, Amount, PaymentId, Reference, Timestamp};

use crate::{Batch, Transfer};

/// For how long a payment is recent by default. It covers a long weekend, and lets weekly pay pass even if it is a day early.
pub const REPEAT_WINDOW: Duration = Duration::from_secs(5 * 24 * 3600);
/// One or two payees who are paid again within days, in other amounts, are an office's ordinary business.
const LEAST_PAYEES: usize = 3;

/// A bill's payment that is final, or may yet be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are a payment's id and terms")]
pub struct Earlier {
    pub id: PaymentId,
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    pub issued_at: Timestamp,
}

/// Why a row may repeat a stray payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// The directory names the row's payee, and the payment has the row's reference and amount. It may be of any age, and
    /// nothing excuses it, since it is all that shows an unchanged file to be paid once the directory has changed.
    Reference,
    /// The payment is recent, and has the row's payee and amount.
    Amount,
    /// The payment is recent and has the row's payee, and the file as a whole looks as if it had been made again: another row has a
    /// likeness of [amount](Self::Amount), or most of its payees have recent stray payments.
    Payee,
}

/// The stray payments that a batch's rows may repeat.
pub struct Repeats<'a> {
    batch: &'a Batch,
    recent_since: Timestamp,
    /// The payee of each row, with the appearance of its reference and of any [former one](Transfer::former_reference).
    bills: HashSet<(Account, Vec<u8>)>,
    strays: Vec<Earlier>,
    /// The places in `strays` of the recent ones. It has an entry for each row's payee.
    by_payee: HashMap<Account, Vec<usize>>,
    /// The same for any age. It has an entry for the [`stem`] and amount of each row whose payee the directory names.
    by_reference: HashMap<(Vec<u8>, Amount), Vec<usize>>,
}

/// What stays of a row's reference whatever the directory says. A count of one payee's transactions does not.
fn stem(row: &Transfer) -> Vec<u8> {
    let reference = unmarked(&row.reference);
    if row.is_counted { without_count(&reference).to_vec() } else { reference }
}

/// The appearance of a reference without the apostrophe that may mark it as text.
fn unmarked(reference: &Reference) -> Vec<u8> {
    reference.as_bytes().strip_prefix(b"'").and_then(Reference::new).unwrap_or(*reference).appearance()
}

fn without_count(reference: &[u8]) -> &[u8] {
    &reference[..reference.iter().rposition(|&it| it == b'/').map_or(0, |at| at + 1)]
}

impl<'a> Repeats<'a> {
    /// Payments are recent from [`REPEAT_WINDOW`] before `now`. With `new_since`, they are recent from then.
    pub fn new(batch: &'a Batch, now: Timestamp, new_since: Option<Timestamp>) -> Self {
        let rows = || batch.transfers.iter();
        let names = |row: &Transfer| {
            let payee = row.payee;
            row.former_reference().into_iter().chain([row.reference]).map(move |it| (payee, it.appearance()))
        };
        let by_directory = rows().filter(|row| row.is_by_directory);
        Self {
            batch,
            recent_since: new_since
                .unwrap_or(Timestamp(now.0.saturating_sub(REPEAT_WINDOW.as_micros() as u64))),
            bills: rows().flat_map(names).collect(),
            strays: Vec::new(),
            by_payee: rows().map(|row| (row.payee, Vec::new())).collect(),
            by_reference: by_directory.map(|row| ((stem(row), row.amount), Vec::new())).collect(),
        }
    }

    /// Takes one of the payer's payments. They may come in any order. One that `was_a_row` of this file is recent at any age.
    pub fn handle(&mut self, payment: Earlier, was_a_row: bool) {
        let Earlier { payee, amount, issued_at, ref reference, .. } = payment;
        if self.bills.contains(&(payee, reference.appearance())) {
            return;
        }
        let (place, mut is_alike) = (self.strays.len(), false);
        if let Some(places) =
            self.by_payee.get_mut(&payee).filter(|_| was_a_row || issued_at >= self.recent_since)
        {
            places.push(place);
            is_alike = true;
        }
        let reference = unmarked(reference);
        for stem in [&reference[..], without_count(&reference)] {
            if let Some(places) = self.by_reference.get_mut(&(stem.to_vec(), amount)) {
                places.push(place);
                is_alike = true;
            }
        }
        self.strays.extend(is_alike.then_some(payment));
    }

    /// The rows at these `places` that may repeat a payment, each with the latest such payment. Only payments that `count` do.
    pub fn find(
        &self,
        places: &[usize],
        counts: impl Fn(&Earlier) -> bool,
    ) -> BTreeMap<usize, (Likeness, &Earlier)> {
        if self.strays.is_empty() {
            return BTreeMap::new();
        }
        let counted = |places: &Vec<usize>| {
            let mut counted =
                Vec::from_iter(places.iter().map(|&at| &self.strays[at]).filter(|it| counts(it)));
            counted.sort_by_key(|it| it.issued_at);
            counted
        };
        // A later payment replaces an earlier one in each of these tables.
        let recent = Vec::from_iter(self.by_payee.values().flat_map(counted));
        let of_payee = HashMap::from_iter(recent.iter().map(|&it| (it.payee, it)));
        let of_amount = HashMap::from_iter(recent.iter().map(|&it| ((it.payee, it.amount), it)));
        let of_reference = HashMap::from_iter(
            self.by_reference.iter().filter_map(|(key, it)| Some((key, counted(it).pop()?))),
        );
        let rows = || places.iter().map(|&at| (at, &self.batch.transfers[at]));
        let is_made_again = rows().any(|(_, row)| of_amount.contains_key(&(row.payee, row.amount)))
            || of_payee.len() >= LEAST_PAYEES.max(self.by_payee.len() / 2 + 1);
        let likeness = |row: &Transfer| {
            let moved = row.is_by_directory.then(|| of_reference.get(&(stem(row), row.amount))).flatten();
            (moved.map(|&it| (Likeness::Reference, it)))
                .or_else(|| Some((Likeness::Amount, *of_amount.get(&(row.payee, row.amount))?)))
                .or_else(|| Some((Likeness::Payee, *of_payee.get(&row.payee).filter(|_| is_made_again)?)))
        };
        rows().filter_map(|(at, row)| Some((at, likeness(row)?))).collect()
    }

    /// The recent stray payments to this payee.
    pub fn recent_to(&self, payee: Account) -> impl Iterator<Item = &Earlier> {
        self.by_payee.get(&payee).into_iter().flatten().map(|&at| &self.strays[at])
    }

    /// The payments that [`Self::find`] may ask about.
    pub fn strays(&self) -> &[Earlier] {
        &self.strays
    }
}
