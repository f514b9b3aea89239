//! Earlier payments that may be a batch's own rows, under references that cannot be worked out from those rows.
//!
//! Nothing in `Lukasz` or `M?rz` says what it once was. So each earlier payment is garbled instead, and sought among the rows.

use std::cell::OnceCell;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use tallyline_protocol::{Account, Amount, Reference, Timestamp, appearance};

use crate::amounts::is_digits;
use crate::garbling::{encoded_otherwise, fills_in, may_have_lost_letters, outline, outlines, swaps_letters};
use crate::respelling::{unmarked, values};
use crate::traces::{Role, traces};
use crate::{Batch, Transfer};

/// A payment that the batch's payer has made to another account.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "they are a payment's terms")]
pub struct Earlier {
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    /// Rows that were signed together have the same.
    pub issued_at: Timestamp,
    /// Whether a release may have made it that paid the last row of a file which was cut short.
    pub may_be_cut: bool,
}

/// How a row may have come by another reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// A program has spelled it otherwise.
    Respelled,
    /// The same, but the reference counts only letter for letter. What merely looks like it may be another word.
    Swapped,
    /// It has the payment's amount, and differs only in what programs change.
    Alike,
    /// A copy of the file ended within it.
    Cut,
}

impl Likeness {
    /// Of two spellings of one reference.
    pub fn of(one: &Reference, other: &Reference) -> Self {
        if swaps_letters(text(one), text(other)) { Self::Swapped } else { Self::Respelled }
    }
}

/// Reads a payer's history once, in order, and keeps only what resembles a row.
pub struct Precedents<'a> {
    rows: &'a [Transfer],
    /// No spreadsheet saves a pain.001, and one that is cut short cannot be read.
    is_a_sheet: bool,
    /// So many rows from the first have been paid, in their order.
    rows_paid: usize,
    /// Made once some payment needs it. None does while all references are plain.
    index: OnceCell<Index<'a>>,
    /// Of the rows that may have lost letters.
    marked: Index<'a>,
    /// The rows by their [`values`]. It too is made only if it is needed.
    by_value: OnceCell<HashMap<(Account, String), Vec<&'a Transfer>>>,
    /// How many rows have each payee and amount.
    counts: OnceCell<HashMap<(Account, Amount), usize>>,
    /// The rows in the order of the [`key`] of each of their [`traces`].
    by_trace: OnceCell<Vec<(u64, &'a Transfer)>>,
    /// See [`Self::twin`].
    twins: OnceCell<HashMap<usize, &'a Transfer>>,
    /// The last payment so far, and the one before it.
    last: Option<(Earlier, Option<Earlier>)>,
    found: HashMap<usize, Vec<(Reference, Likeness)>>,
}

#[derive(Default)]
struct Index<'a> {
    by_name: HashMap<(Account, String), Vec<&'a Transfer>>,
    /// No encoding changes a digit.
    by_digits: HashMap<(Account, String), Vec<&'a Transfer>>,
}

impl<'a> Index<'a> {
    fn new(rows: impl Iterator<Item = &'a Transfer>, name: impl Fn(&str) -> String) -> Self {
        let mut index = Self::default();
        for row in rows {
            index.by_name.entry((row.payee, name(text(&row.reference)))).or_default().push(row);
            index.by_digits.entry((row.payee, digits(text(&row.reference)))).or_default().push(row);
        }
        index
    }

    fn named(&self, payee: Account, text: &str) -> &[&'a Transfer] {
        self.by_name.get(&(payee, appearance(text))).map_or(&[], Vec::as_slice)
    }

    fn with_digits(&self, payee: Account, text: &str) -> &[&'a Transfer] {
        self.by_digits.get(&(payee, digits(text))).map_or(&[], Vec::as_slice)
    }
}

impl<'a> Precedents<'a> {
    /// Of a payer that has paid nothing.
    pub fn new(batch: &'a Batch) -> Self {
        let marked = batch.transfers.iter().filter(|it| may_have_lost_letters(text(&it.reference)));
        let marked = Index::new(marked, |it| appearance(&outline(it)));
        Self {
            rows: &batch.transfers,
            is_a_sheet: batch.origin.is_none(),
            rows_paid: 0,
            index: OnceCell::new(),
            by_value: OnceCell::new(),
            counts: OnceCell::new(),
            by_trace: OnceCell::new(),
            twins: OnceCell::new(),
            marked,
            last: None,
            found: HashMap::default(),
        }
    }

    /// Takes the next payment of the history.
    pub fn handle(&mut self, payment: Earlier) {
        let payment = Earlier { may_be_cut: payment.may_be_cut && self.is_a_sheet, ..payment };
        let Earlier { payee, amount, reference, .. } = payment;
        for (row, likeness) in self.resembling(&Transfer { row: 0, payee, amount, reference }) {
            self.found.entry(row.row).or_default().push((reference, likeness));
        }
        // A row that was cut was the last of its file, so none was signed together with it and after it.
        if let Some((stump, _)) = self.last.filter(|(it, _)| it.issued_at != payment.issued_at) {
            for row in self.rows_of_the_last() {
                self.found.entry(row.row).or_default().push((stump.reference, Likeness::Cut));
            }
        }
        let is_paid = |row: &Transfer| (row.payee, row.reference) == (payment.payee, payment.reference);
        self.rows_paid += usize::from(self.rows.get(self.rows_paid).is_some_and(is_paid));
        self.last = Some((payment, self.last.map(|(it, _)| it)));
    }

    /// The references of the payments so far that may be this row's.
    pub fn of(&self, row: &Transfer) -> impl Iterator<Item = (Reference, Likeness)> {
        let stump = self.last.filter(|_| self.ends_in(row)).map(|(it, _)| (it.reference, Likeness::Cut));
        self.found.get(&row.row).into_iter().flatten().copied().chain(stump)
    }

    /// Another row that may be this one in another spelling, as in a file that was merged from two copies. No respelling changes
    /// an amount, so two rows that differ in theirs are two bills.
    pub fn twin(&self, row: &Transfer) -> Option<&'a Transfer> {
        let twins = || {
            let mut twins = HashMap::default();
            for one in self.rows.iter().filter(|it| self.count(it) > 1) {
                // A program numbers a pain.001's transactions in sequence, and rounds none of them.
                let is_numbered = |it: &Transfer| !self.is_a_sheet && is_digits(text(&it.reference));
                for (other, _) in self.resembling(one) {
                    if other.amount == one.amount && !(is_numbered(one) && is_numbered(other)) {
                        twins.extend([(one.row, other), (other.row, one)]);
                    }
                }
            }
            twins
        };
        self.twins.get_or_init(twins).get(&row.row).copied()
    }

    /// Whether the batch has a row for this very bill.
    pub fn has_row(&self, payee: Account, reference: &Reference) -> bool {
        self.index().named(payee, text(reference)).iter().any(|it| it.reference == *reference)
    }

    fn index(&self) -> &Index<'a> {
        self.index.get_or_init(|| Index::new(self.rows.iter(), appearance))
    }

    fn count(&self, bill: &Transfer) -> usize {
        let counts = || {
            let mut counts = HashMap::default();
            self.rows.iter().for_each(|it| *counts.entry((it.payee, it.amount)).or_default() += 1);
            counts
        };
        self.counts.get_or_init(counts).get(&(bill.payee, bill.amount)).copied().unwrap_or(0)
    }

    /// The rows that may be this bill under another reference. It is a payment, or another row.
    fn resembling(&self, bill: &Transfer) -> Vec<(&'a Transfer, Likeness)> {
        let respelled = self.respelled_as(bill).into_iter().chain(self.of_equal_value(bill));
        let alike = self.with_a_trace_of(bill).into_iter().map(|row| (row, Likeness::Alike));
        let all = respelled.map(|row| (row, Likeness::Respelled)).chain(alike);
        all.filter(|(row, _)| row.reference != bill.reference).collect()
    }

    fn with_a_trace_of(&self, bill: &Transfer) -> Vec<&'a Transfer> {
        let mut rows = Vec::new();
        if self.count(bill) == 0 {
            return rows;
        }
        let index = self.by_trace.get_or_init(|| {
            let mut index = Vec::new();
            for row in self.rows {
                index
                    .extend(traces(text(&row.reference)).iter().map(|(role, it)| (key(row, *role, it), row)));
            }
            index.sort_by_key(|&(key, _)| key);
            index
        });
        for (role, trace) in traces(text(&bill.reference)) {
            for wanted in role.counterparts().iter().map(|&role| key(bill, role, &trace)) {
                let from = index.partition_point(|&(key, _)| key < wanted);
                rows.extend(index[from..].iter().take_while(|(key, _)| *key == wanted).map(|&(_, row)| row));
            }
        }
        rows.retain(|row| (row.payee, row.amount) == (bill.payee, bill.amount));
        rows
    }

    fn respelled_as(&self, &Transfer { payee, ref reference, .. }: &Transfer) -> Vec<&'a Transfer> {
        let (paid, mut rows) = (text(reference), Vec::new());
        let is_plain = paid.is_ascii() && !may_have_lost_letters(paid);
        let index = if is_plain { &self.marked } else { self.index() };
        if index.by_name.is_empty()
            || index.with_digits(payee, paid).iter().all(|it| it.reference == *reference)
        {
            return rows;
        }
        for other in encoded_otherwise(paid) {
            let counts = |row: &&&Transfer| !swaps_letters(paid, &other) || text(&row.reference) == other;
            rows.extend(index.named(payee, &other).iter().filter(counts));
        }
        rows.extend(outlines(paid).iter().flat_map(|it| self.marked.named(payee, it)));
        let fits =
            |row: &&&Transfer| fills_in(paid, text(&row.reference)) || fills_in(text(&row.reference), paid);
        let index = if may_have_lost_letters(paid) { index } else { &self.marked };
        rows.extend(index.with_digits(payee, paid).iter().filter(fits));
        rows
    }

    fn of_equal_value(&self, payment: &Transfer) -> Vec<&'a Transfer> {
        let index = || {
            let mut index = HashMap::<_, Vec<_>>::default();
            for row in self.rows {
                for value in values(text(&row.reference)) {
                    index.entry((row.payee, value)).or_default().push(row);
                }
            }
            index
        };
        let rows = |value| self.by_value.get_or_init(index).get(&(payment.payee, value));
        let equal = values(text(&payment.reference)).into_iter().filter_map(rows).flatten();
        // A pain.001 is not respelled, but a spreadsheet may have paid the same bill.
        equal.filter(|row| self.is_a_sheet || row.amount == payment.amount).copied().collect()
    }

    /// The rows of which the last payment may be a stump.
    fn rows_of_the_last(&self) -> Vec<&'a Transfer> {
        let fits = |row: &&Transfer| self.ends_in(row);
        match self.last_follows_a_row() {
            true => self.rows.iter().filter(fits).collect(),
            false => self.first_of_a_run().filter(fits).collect(),
        }
    }

    /// The rows with which a run of this file can have begun: its first, and the first that a growing file had not had paid.
    fn first_of_a_run(&self) -> impl Iterator<Item = &'a Transfer> {
        let may_be_next = self.rows_paid > 0
            && self.last.is_some_and(|(it, _)| it.may_be_cut && !self.has_row(it.payee, &it.reference));
        self.rows.first().into_iter().chain(self.rows.get(self.rows_paid).filter(|_| may_be_next))
    }

    fn last_follows_a_row(&self) -> bool {
        let is_row = |it: &Earlier| self.has_row(it.payee, &it.reference);
        matches!(&self.last, Some((last, Some(before))) if last.may_be_cut && is_row(before) && !is_row(last))
    }

    /// Whether the history so far ends as it would after a copy of this file that was cut in this row's reference. The stump then
    /// follows another of the rows, or else began its run, and was signed alone.
    fn ends_in(&self, row: &Transfer) -> bool {
        let Some((last, before)) = &self.last else { return false };
        let (whole, start) =
            (text(&row.reference), text(&last.reference).trim_start_matches(['=', '"', '\'']));
        let is_alone = before.is_none_or(|it| it.issued_at != last.issued_at);
        last.may_be_cut
            && (last.payee, last.amount) == (row.payee, row.amount)
            && !text(&last.reference).is_empty()
            && last.reference != row.reference
            && (whole.starts_with(start) || appearance(whole).starts_with(&appearance(start)))
            && ((is_alone && self.first_of_a_run().any(|it| it.row == row.row)) || self.last_follows_a_row())
    }
}

/// A hash stands in for the trace, since a million rows' would take hundreds of megabytes. A collision could only refuse a row.
fn key(bill: &Transfer, role: Role, trace: &str) -> u64 {
    FixedState::default().hash_one((bill.payee, bill.amount, role, trace))
}

fn text(reference: &Reference) -> &str {
    unmarked(reference.as_text().unwrap_or_default())
}

fn digits(text: &str) -> String {
    text.chars().filter(char::is_ascii_digit).collect()
}
