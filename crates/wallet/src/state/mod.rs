//! A wallet's decisions about money: which range a payment takes, and what has become of each.
//!
//! Every change is an [`Entry`]. The shell makes entries durable, in order, before it sends a payment or
//! reports anything that rests on them. So after a crash the wallet knows every payment that can have left it,
//! never gives one range to two bills, and sends the same bytes again.
//!
//! A wallet that was lost or rolled back may sign a rival to its own payment, or pay a bill again. So on any sign of
//! a payment that it does not know, it signs nothing until it has been restored. That takes every archive, since any of them
//! can hide a payment. It forgets no payment, so the answer to "was this bill paid?" does not depend on the bill's age.

mod entry;
mod floor;
mod replay;
mod spending;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use entry::{Balance, Entry, Fate, History, OutgoingPayment, Paid, PaymentState};
use floor::Floor;
pub use replay::InvalidEntry;
pub use spending::{Declined, Refund};
use tallyline_protocol::{
    Account, Allowance, DeathProof, Network, Offset, Payment, PaymentId, Range, RangeSet, Receipt, Reference,
    Stamped, Timestamp,
};

use crate::Identity;

/// A payee, and a reference that is not empty.
type Bill = (Account, Vec<u8>);

/// One account's payments and position, with no I/O.
#[derive(Debug)]
pub struct WalletState {
    network: Arc<Network>,
    identity: Identity,
    complete: bool,
    /// Payments that the wallet does not know may lie under its own from here on.
    unchecked: Option<Offset>,
    /// Whether every archive has answered since the wallet was opened, so that what it signs now hides nothing.
    is_checked: bool,
    /// Where the first payment that it has signed since it was opened starts.
    first_signed: Option<Offset>,
    allowance: Option<Allowance>,
    /// Every point from here on is free.
    next: Offset,
    /// The points known to be spent or released.
    closed: RangeSet,
    floor: Floor,
    outgoing: BTreeMap<PaymentId, OutgoingPayment>,
    /// Every payment, in the order of the line.
    line: BTreeSet<(Offset, Timestamp, PaymentId)>,
    /// The payments for each bill that are not dead. Only a key that was used in two places has several.
    bills: BTreeMap<Bill, Vec<PaymentId>>,
    /// The payments that are not settled.
    open: BTreeMap<PaymentId, Range>,
    /// Those of them that may overlap another. Normally there are none, and nothing is searched.
    contending: BTreeSet<PaymentId>,
    /// The stamps from the latest proofs of death. A split vote needs both sides' to show a release.
    stamped: Vec<Stamped>,
    entries: u64,
    unsaved: Vec<(Entry, Option<Fate>)>,
}

impl WalletState {
    /// A wallet that knows nothing, not even that its key has never paid.
    pub fn new(network: Arc<Network>, identity: Identity) -> Self {
        Self {
            network,
            identity,
            complete: false,
            unchecked: None,
            is_checked: false,
            first_signed: None,
            allowance: None,
            next: Offset(0),
            closed: RangeSet::default(),
            floor: Floor::default(),
            outgoing: BTreeMap::new(),
            line: BTreeSet::new(),
            bills: BTreeMap::new(),
            open: BTreeMap::new(),
            contending: BTreeSet::new(),
            stamped: Vec::new(),
            entries: 0,
            unsaved: Vec::new(),
        }
    }

    /// The bank's allowance, already verified.
    pub fn handle_allowance(&mut self, allowance: Allowance) {
        if self.allowance.is_none_or(|outgoing| outgoing.limit < allowance.limit) {
            self.record(Entry::Allowed(allowance), None);
        }
    }

    /// Every bill whose range ends at or below this point is known. The archives must be asked for the rest.
    pub fn known_up_to(&self) -> Offset {
        if self.complete { self.unchecked.unwrap_or(self.next) } else { Offset(0) }
    }

    /// Its owner says that it may be an old copy.
    pub fn handle_restored(&mut self) {
        if self.complete {
            self.record(Entry::Complete(false), None);
        }
    }

    /// Whether every archive has answered since the wallet was opened.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// A payment that a new bill must not pass while some archive has not answered. An old copy's first payment takes a
    /// range that has been spent since, and dies. One that went ahead of it could land beyond all that was spent, and confirm.
    /// That first payment may be from an earlier opening, and so may be any that is unchecked, up to the first of this one.
    pub fn must_not_pass(&self) -> Option<PaymentId> {
        let suspect = self.unchecked?..=self.first_signed.unwrap_or(self.next);
        let mut open =
            self.open.iter().filter(|(_, range)| suspect.contains(&range.start)).map(|(&id, _)| id);
        open.find(|id| self.outgoing[id].state == PaymentState::Pending)
    }

    /// The archives' answer to a question about the payments that end above `from`.
    pub fn handle_history(&mut self, from: Offset, History { mut payments, answered, failed }: History) {
        let is_enough = answered > 0 && from <= self.known_up_to();
        payments.retain(|payment| self.is_news(payment));
        payments.sort_by_key(|payment| payment.terms.offset);
        // In this order, a crash after any entry leaves a wallet that asks again.
        if self.complete && !payments.is_empty() {
            self.record(Entry::Complete(false), None);
        }
        if let Some(floor) = payments.iter().map(|payment| payment.terms.floor).max() {
            self.record(Entry::Floor(floor), None);
        }
        payments.into_iter().for_each(|payment| self.adopt(payment));
        if is_enough {
            self.is_checked = failed == 0;
            let unchecked = (failed > 0).then_some(from);
            if self.unchecked != unchecked {
                self.record(Entry::Unchecked(unchecked), None);
            }
            if !self.complete && failed == 0 {
                self.record(Entry::Complete(true), None);
            }
        }
    }

    /// A payment's end, already verified.
    pub fn handle_fate(&mut self, now: Timestamp, fate: Fate) {
        match fate {
            Fate::Paid(paid) => self.confirm(now, paid),
            Fate::Dead(proof) => self.mark_dead(now, proof),
        }
    }

    /// An archive's word, which nothing proves, that a payment is contested.
    pub fn handle_contested(&mut self, now: Timestamp, id: PaymentId) {
        if self.outgoing(id).is_some_and(|outgoing| outgoing.state == PaymentState::Pending) {
            self.record(Entry::Contested(id, now), None);
        }
    }

    /// The entries to save, each with the proof that it rests on. Act on none before it is durable.
    pub fn poll_unsaved(&mut self) -> Vec<(Entry, Option<Fate>)> {
        std::mem::take(&mut self.unsaved)
    }

    /// How many entries there are, saved or not.
    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// The account.
    pub fn account(&self) -> Account {
        self.identity.account()
    }

    /// The highest allowance seen.
    pub fn allowance(&self) -> Option<Allowance> {
        self.allowance
    }

    /// One payment.
    pub fn outgoing(&self, id: PaymentId) -> Option<&OutgoingPayment> {
        self.outgoing.get(&id)
    }

    /// The payment that is not dead, if there is one, for this bill. An empty reference names no bill.
    pub fn payment_for(&self, payee: Account, reference: Reference) -> Option<&OutgoingPayment> {
        let alive =
            self.bills.get(&(payee, reference.as_bytes().to_vec()))?.iter().map(|id| &self.outgoing[id]);
        alive.min_by_key(|outgoing| outgoing.state != PaymentState::Confirmed)
    }

    /// Every payment, in the order of the line.
    pub fn payments(&self) -> Vec<OutgoingPayment> {
        self.line.iter().map(|(.., id)| self.outgoing[id]).collect()
    }

    /// The payments that are not settled, in the order of the line.
    pub fn open(&self) -> Vec<PaymentId> {
        let mut open: Vec<_> = self.open.keys().copied().collect();
        open.sort_by_key(|id| self.open[id]);
        open
    }

    /// The other open payments that claim some of the same money as the open payment `id`.
    pub fn rivals(&self, id: PaymentId) -> impl Iterator<Item = &OutgoingPayment> {
        let range = self.open.get(&id).filter(|_| self.contending.contains(&id));
        let others = range
            .into_iter()
            .flat_map(|range| self.contending.iter().filter(|other| self.open[other].overlaps(range)));
        others.filter(move |&&other| other != id).map(|other| &self.outgoing[other])
    }

    /// The payment `id`, if it is open and the payer has not called it off.
    pub fn to_send(&self, id: PaymentId) -> Option<Payment> {
        let payment = self.outgoing(id).filter(|outgoing| outgoing.state.is_open())?.payment;
        let is_cancel = |payment: &Payment| payment.terms.is_self_payment();
        (is_cancel(&payment) || !self.rivals(id).any(|rival| is_cancel(&rival.payment))).then_some(payment)
    }

    /// The payments that start in `range`, after the last that starts below it.
    pub(crate) fn payments_around(&self, range: Range) -> impl Iterator<Item = &OutgoingPayment> {
        let start = (range.start, Timestamp::ZERO, PaymentId([0; 32]));
        let inside = self.line.range(start..).take_while(move |(offset, ..)| *offset < range.end);
        self.line.range(..start).next_back().into_iter().chain(inside).map(|(.., id)| &self.outgoing[id])
    }

    fn record(&mut self, entry: Entry, fate: Option<Fate>) {
        self.apply(&entry);
        self.unsaved.push((entry, fate));
    }

    /// Takes on a payment that this key signed elsewhere, unless it has it.
    fn adopt(&mut self, payment: Payment) {
        if self.is_news(&payment) {
            self.record(Entry::Added(Box::new(payment)), None);
        }
    }

    fn is_news(&self, payment: &Payment) -> bool {
        payment.terms.payer == self.account() && !self.outgoing.contains_key(&payment.id(&self.network))
    }

    fn is_unsettled(&self, id: PaymentId) -> bool {
        self.outgoing(id).is_some_and(|outgoing| !outgoing.state.is_settled())
    }

    fn confirm(&mut self, now: Timestamp, paid: Paid) {
        let id = paid.confirmation.id();
        if !self.is_unsettled(id) {
            return;
        }
        // A receipt is a proof of death for every rival, so a cancel needs no archive.
        let kill = |rival: &OutgoingPayment| DeathProof {
            payment: rival.payment,
            rivals: vec![paid.receipt.0.clone()],
        };
        let deaths: Vec<_> = self.rivals(id).map(kill).collect();
        self.record(Entry::Confirmed(id, now), Some(Fate::Paid(paid)));
        deaths.into_iter().for_each(|proof| self.mark_dead(now, proof));
    }

    fn mark_dead(&mut self, now: Timestamp, proof: DeathProof) {
        let id = proof.payment.id(&self.network);
        if !self.is_unsettled(id) {
            return;
        }
        let (mut stamped, mut receipts) = (Vec::new(), Vec::new());
        for rival in &proof.rivals {
            if self.is_news(&rival.payment) {
                self.record(Entry::Complete(false), None);
                self.adopt(rival.payment);
            }
            let rival_id = rival.payment.id(&self.network);
            stamped.push(Stamped::new(
                rival_id,
                &rival.payment.terms,
                rival.votes().map(|vote| vote.validator),
            ));
            receipts.extend(self.is_unsettled(rival_id).then(|| Receipt(rival.clone())));
        }
        self.record(Entry::Dead(id, now, stamped), Some(Fate::Dead(proof)));
        for receipt in receipts {
            if let Ok(confirmation) = receipt.verify(&self.network) {
                self.confirm(now, Paid { receipt, confirmation });
            }
        }
    }
}
