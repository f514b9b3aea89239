//! The guard against a file that is exported or typed again with other references.
//!
//! Nothing in `wage Jan` and `Lohn Januar` shows whether they are one bill or two, so no reference is read for its meaning. A row
//! may repeat a payment if that has the row's payee and amount, is recent, and belongs to no row of the file.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tallyline_protocol::{Account, Amount, PaymentId, Reference, Timestamp};

use crate::{Batch, Transfer};

/// For how long a payment is recent by default. It covers a long weekend, and lets weekly pay pass even if it is a day early.
pub const REPEAT_WINDOW: Duration = Duration::from_secs(5 * 24 * 3600);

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

/// The payments that a batch's rows may repeat.
pub struct Repeats<'a> {
    since: Timestamp,
    /// The payee and reference of each row.
    bills: HashSet<(Account, &'a [u8])>,
    /// The same for the rows that have a [former reference](Transfer::former_reference).
    former_bills: HashSet<(Account, Vec<u8>)>,
    /// It has an entry for each row's payee and amount.
    earlier: HashMap<(Account, Amount), Vec<Earlier>>,
}

impl<'a> Repeats<'a> {
    /// Only payments that are dated `since` or later will count.
    pub fn new(batch: &'a Batch, since: Timestamp) -> Self {
        let rows = || batch.transfers.iter();
        let former = |row: &Transfer| Some((row.payee, row.former_reference()?.as_bytes().to_vec()));
        Self {
            since,
            bills: rows().map(|row| (row.payee, row.reference.as_bytes())).collect(),
            former_bills: rows().filter_map(former).collect(),
            earlier: rows().map(|row| ((row.payee, row.amount), Vec::new())).collect(),
        }
    }

    /// The date from which payments count.
    pub fn since(&self) -> Timestamp {
        self.since
    }

    /// Takes one of the payer's payments. They may come in any order.
    pub fn handle(&mut self, payment: Earlier) {
        let (payee, reference) = (payment.payee, payment.reference.as_bytes());
        if payment.issued_at >= self.since
            && let Some(earlier) = self.earlier.get_mut(&(payee, payment.amount))
            && !self.bills.contains(&(payee, reference))
            && !self.former_bills.contains(&(payee, reference.to_vec()))
        {
            earlier.push(payment);
        }
    }

    /// The payments so far that this row may repeat.
    pub fn of(&self, row: &Transfer) -> &[Earlier] {
        self.earlier.get(&(row.payee, row.amount)).map_or(&[], Vec::as_slice)
    }
}
