//! Statements: what each bank owes the others, over the payments that no earlier statement holds.
//!
//! A statement's inputs are its cut and its receipts. All else is computed, so to recheck one is to draw it
//! up again. A payment goes into the first statement whose cut confirms it or that carries a receipt for
//! it. There is one such statement, and a later cut cannot change which, because cuts only grow.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount, BankIndex, Digest, Domain, Network, PaymentId, Receipt};

use crate::cut::Cut;
use crate::error::Error;
use crate::log::{Entry, Log, State};
use crate::progress::Progress;
use crate::source::Source;

/// A payment that has waited this long at a cut is not merely on its way into the next.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// One link in a chain of statements. It promises nothing until it is rechecked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// Its place in the chain, from zero.
    pub number: u64,
    /// The hash of all the rest. Two banks that agree on it agree on every statement so far.
    pub hash: Digest,
    /// The hash of the statement before it.
    pub previous: Option<Digest>,
    /// How many payments it holds.
    pub payments: u64,
    /// The hash of their ids, ascending.
    pub payments_digest: Digest,
    /// By bank. The net positions sum to zero.
    pub positions: Vec<Position>,
    /// Its heads extend the predecessor's, or stay put.
    pub cut: Cut,
    /// For the payments that it holds and its cut does not confirm, by id.
    pub receipts: Vec<Receipt>,
}

/// One bank's dealings with all the others. Payments within the bank do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// The bank.
    pub bank: BankIndex,
    /// What its customers paid.
    pub paid: u128,
    /// What its customers were paid.
    pub received: u128,
    /// What it is owed, or owes if negative.
    pub net: i128,
}

/// A statement that has been computed here, and the payments that it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    statement: Statement,
    payments: Vec<PaymentId>,
}

/// What whoever draws up a statement is free to choose.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    cut: &'a Cut,
    receipts: &'a [Receipt],
}

/// A statement while payments are being added to it.
struct Draft {
    payments: Vec<PaymentId>,
    positions: Vec<Position>,
    receipts: Vec<Receipt>,
}

/// Rechecks `earlier`, which is the whole chain so far, and draws up the next statement.
/// Receipts that add nothing are left out of it.
pub fn settle(
    network: &Network,
    earlier: &[Statement],
    inputs: (&Cut, &[Receipt]),
    source: &dyn Source,
    progress: &Progress,
) -> Result<Settlement, Error> {
    settle_asking(network, earlier, inputs, source, progress, |_| Vec::new())
}

/// Like [`settle`], but `ask` is given the overdue payments, and returns whatever receipts it can find for them.
///
/// A payment can be final on votes that no cut will ever hold, because a liar hid them or forked. Then it is
/// pending or contested in the log for ever, and only a receipt can settle it.
pub fn settle_asking(
    network: &Network,
    earlier: &[Statement],
    (cut, receipts): (&Cut, &[Receipt]),
    source: &dyn Source,
    progress: &Progress,
    ask: impl FnOnce(&[PaymentId]) -> Vec<Receipt>,
) -> Result<Settlement, Error> {
    let inputs = |receipts| earlier.iter().map(Statement::inputs).chain([Inputs { cut, receipts }]);
    let given: Vec<_> = inputs(receipts).collect();
    let log = rebuild(network, &given, source, progress)?;
    let receipts = [receipts, &ask(&overdue(network, &given, &log)?)].concat();
    let mut settlements = draw_up(network, &inputs(&receipts).collect::<Vec<_>>(), &log)?;
    compare(earlier, &settlements)?;
    Ok(settlements.pop().expect("there is one for each input"))
}

/// Recomputes a chain of statements from its first, and refuses it if anything differs.
pub fn recheck(
    network: &Network,
    statements: &[Statement],
    source: &dyn Source,
    progress: &Progress,
) -> Result<Vec<Settlement>, Error> {
    if statements.is_empty() {
        return Ok(Vec::new());
    }
    let inputs: Vec<_> = statements.iter().map(Statement::inputs).collect();
    let settlements = draw_up(network, &inputs, &rebuild(network, &inputs, source, progress)?)?;
    compare(statements, &settlements).map(|()| settlements)
}

fn rebuild(
    network: &Network,
    inputs: &[Inputs],
    source: &dyn Source,
    progress: &Progress,
) -> Result<Log, Error> {
    Log::through(network, &inputs.iter().map(|inputs| inputs.cut).collect::<Vec<_>>(), source, progress)
}

/// The payments that no statement holds, that are not dead, and whose votes are not recent.
fn overdue(network: &Network, inputs: &[Inputs], log: &Log) -> Result<Vec<PaymentId>, Error> {
    let imported = imported(network, inputs, log)?;
    let is_overdue = |entry: &&Entry| {
        matches!(entry.state, State::Pending | State::Contested)
            && log.past_perfect().since(entry.sway.min) >= OVERDUE_AFTER
            && !imported.contains_key(&entry.id)
    };
    Ok(log.entries().iter().filter(is_overdue).map(|entry| entry.id).collect())
}

fn draw_up(network: &Network, inputs: &[Inputs], log: &Log) -> Result<Vec<Settlement>, Error> {
    let imported = imported(network, inputs, log)?;

    let mut drafts: Vec<_> = inputs.iter().map(|_| Draft::new(network)).collect();
    for entry in log.entries().iter().filter(|entry| !imported.contains_key(&entry.id)) {
        if let Some(number) = entry.confirmed_by {
            drafts[number as usize].add(entry.id, (entry.payer, entry.payee), entry.range.amount());
        }
    }
    for (id, (number, receipt)) in imported {
        let terms = &receipt.payment().terms;
        drafts[number].add(id, (terms.payer, terms.payee), terms.amount);
        drafts[number].receipts.push(receipt.clone());
    }

    let mut settlements: Vec<Settlement> = Vec::new();
    for (draft, Inputs { cut, .. }) in drafts.into_iter().zip(inputs) {
        settlements.push(draft.close(settlements.last().map(Settlement::statement), cut));
    }
    Ok(settlements)
}

/// The payments that a receipt brings into a statement before any cut confirms them, and that statement.
fn imported<'a>(
    network: &Network,
    inputs: &[Inputs<'a>],
    log: &Log,
) -> Result<BTreeMap<PaymentId, (usize, &'a Receipt)>, Error> {
    let mut imported = BTreeMap::new();
    for (number, inputs) in inputs.iter().enumerate() {
        for receipt in inputs.receipts {
            let id = receipt.payment().id(network);
            receipt.verify(network).map_err(|reason| Error::BadReceipt { id, reason })?;
            if log.entry(&id).and_then(|entry| entry.confirmed_by).is_none_or(|later| number < later as usize)
            {
                imported.entry(id).or_insert((number, receipt));
            }
        }
    }
    Ok(imported)
}

fn compare(statements: &[Statement], recomputed: &[Settlement]) -> Result<(), Error> {
    for (given, Settlement { statement: right, .. }) in statements.iter().zip(recomputed) {
        let fields = [
            ("number", given.number == right.number),
            ("previous", given.previous == right.previous),
            ("receipts", given.receipts == right.receipts),
            ("payments", given.payments == right.payments),
            ("payments_digest", given.payments_digest == right.payments_digest),
            ("positions", given.positions == right.positions),
            ("hash", given == right),
        ];
        if let Some((field, _)) = fields.into_iter().find(|(_, same)| !same) {
            return Err(Error::WrongStatement { number: right.number, field });
        }
    }
    Ok(())
}

impl Draft {
    fn new(network: &Network) -> Self {
        let positions = network.banks().map(|(bank, _)| Position { bank, paid: 0, received: 0, net: 0 });
        Self { payments: Vec::new(), positions: positions.collect(), receipts: Vec::new() }
    }

    /// The payment is valid, so its banks exist. No sum of 64-bit amounts that fit in memory can overflow.
    fn add(&mut self, id: PaymentId, (payer, payee): (Account, Account), Amount(amount): Amount) {
        self.payments.push(id);
        if let Ok([debtor, creditor]) =
            self.positions.get_disjoint_mut([payer.bank.as_usize(), payee.bank.as_usize()])
        {
            debtor.paid += u128::from(amount);
            debtor.net -= i128::from(amount);
            creditor.received += u128::from(amount);
            creditor.net += i128::from(amount);
        }
    }

    fn close(self, predecessor: Option<&Statement>, cut: &Cut) -> Settlement {
        let Self { mut payments, positions, receipts } = self;
        payments.sort();
        let number = predecessor.map_or(0, |statement| statement.number + 1);
        let previous = predecessor.map(|statement| statement.hash);
        let (count, payments_digest) =
            (payments.len() as u64, Domain::Statement.hash(&("payments", &payments)));
        let content = ("statement", number, previous, count, payments_digest, &positions, cut, &receipts);
        let (hash, cut) = (Domain::Statement.hash(&content), cut.clone());
        let statement =
            Statement { number, hash, previous, payments: count, payments_digest, positions, cut, receipts };
        Settlement { statement, payments }
    }
}

impl Statement {
    fn inputs(&self) -> Inputs<'_> {
        Inputs { cut: &self.cut, receipts: &self.receipts }
    }
}

impl Settlement {
    /// The statement.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// The payments that it holds, ascending.
    pub fn payments(&self) -> &[PaymentId] {
        &self.payments
    }
}
