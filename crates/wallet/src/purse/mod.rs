//! A wallet's decisions about money: which range a payment takes, and what has become of each.
//!
//! Every change is an [`Entry`]. The shell makes entries durable, in order, before it sends a payment or
//! reports anything that rests on them. So after a crash the purse knows every payment that can have left it,
//! never gives one range to two bills, and sends the same bytes again.
//!
//! A purse that was lost or rolled back may sign a rival to its own payment, or pay a bill again. So on any sign of
//! a payment that it does not know, it signs nothing until it has been restored.

mod entry;
mod floor;
mod replay;
mod spending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use entry::{Balance, Entry, Fate, Held, Paid, State};
use floor::Floor;
pub use replay::Misfit;
pub use spending::Declined;
use tallyline_protocol::{
    Account, Allowance, DeathProof, MAX_REFUND_PAYMENTS, Network, Offset, Payment, PaymentId, Range,
    RangeSet, Receipt, Reference, Stamped, Timestamp,
};

use crate::Identity;

/// How many settled payments a purse remembers. Older ones are in its log and in the archives.
pub const MAX_SETTLED: usize = 100_000;

/// A payee, and a reference that is not empty.
type Bill = (Account, Vec<u8>);

/// One account's payments and position, with no I/O.
#[derive(Debug)]
pub struct Purse {
    network: Arc<Network>,
    identity: Identity,
    whole: bool,
    allowance: Option<Allowance>,
    /// Every point from here on is free.
    next: Offset,
    /// The points known to be spent or refunded.
    closed: RangeSet,
    floor: Floor,
    held: BTreeMap<PaymentId, Held>,
    bills: BTreeMap<Bill, PaymentId>,
    /// The payments that are not settled.
    open: BTreeMap<PaymentId, Range>,
    /// Those of them that may overlap another. Normally there are none, and nothing is searched.
    contending: BTreeSet<PaymentId>,
    settled: VecDeque<PaymentId>,
    /// The stamps from the latest proofs of death. A split vote needs both sides' to show a refund.
    stamped: Vec<Stamped>,
    entries: u64,
    unsaved: Vec<(Entry, Option<Fate>)>,
}

impl Purse {
    /// A purse that knows nothing, not even that its key has never paid.
    pub fn new(network: Arc<Network>, identity: Identity) -> Self {
        Self {
            network,
            identity,
            whole: false,
            allowance: None,
            next: Offset(0),
            closed: RangeSet::default(),
            floor: Floor::default(),
            held: BTreeMap::new(),
            bills: BTreeMap::new(),
            open: BTreeMap::new(),
            contending: BTreeSet::new(),
            settled: VecDeque::new(),
            stamped: Vec::new(),
            entries: 0,
            unsaved: Vec::new(),
        }
    }

    /// The bank's allowance, already verified.
    pub fn handle_allowance(&mut self, allowance: Allowance) {
        if self.allowance.is_none_or(|held| held.limit < allowance.limit) {
            self.record(Entry::Allowed(allowance), None);
        }
    }

    /// The valid payments of this account that the archives know. The purse is whole after this.
    pub fn handle_history(&mut self, mut payments: Vec<Payment>) {
        payments.sort_by_key(|payment| payment.terms.offset);
        payments.into_iter().for_each(|payment| _ = self.adopt(payment));
        self.record(Entry::Whole(true), None);
    }

    /// Some valid payments of this account that an archive knows. If one is news, there may be more.
    pub fn handle_glimpse(&mut self, payments: &[Payment]) {
        if self.whole && payments.iter().any(|payment| self.is_news(payment)) {
            self.record(Entry::Whole(false), None);
        }
    }

    /// A payment's end, already verified.
    pub fn handle_fate(&mut self, now: Timestamp, fate: Fate) {
        match fate {
            Fate::Paid(paid) => self.confirm(now, paid),
            Fate::Dead(proof) => self.bury(now, proof),
        }
    }

    /// An archive's word, which nothing proves, that a payment is contested.
    pub fn handle_contested(&mut self, now: Timestamp, id: PaymentId) {
        if self.held(id).is_some_and(|held| held.state == State::Pending) {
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

    /// One payment, if it is remembered.
    pub fn held(&self, id: PaymentId) -> Option<&Held> {
        self.held.get(&id)
    }

    /// The payment that is not dead, if there is one, to this payee with this reference.
    pub fn payment_for(&self, payee: Account, reference: Reference) -> Option<&Held> {
        self.bills.get(&(payee, reference.as_bytes().to_vec())).map(|id| &self.held[id])
    }

    /// Every payment remembered, in the order of the line.
    pub fn payments(&self) -> Vec<Held> {
        let mut payments: Vec<_> = self.held.values().copied().collect();
        payments.sort_by_key(|held| (held.payment.terms.offset, held.payment.terms.issued_at));
        payments
    }

    /// The payments that are not settled, in the order of the line.
    pub fn open(&self) -> Vec<PaymentId> {
        let mut open: Vec<_> = self.open.keys().copied().collect();
        open.sort_by_key(|id| self.open[id]);
        open
    }

    /// The other open payments that claim some of the same money as the open payment `id`.
    pub fn rivals(&self, id: PaymentId) -> impl Iterator<Item = &Held> {
        let range = self.open.get(&id).filter(|_| self.contending.contains(&id));
        let others = range
            .into_iter()
            .flat_map(|range| self.contending.iter().filter(|other| self.open[other].overlaps(range)));
        others.filter(move |&&other| other != id).map(|other| &self.held[other])
    }

    /// The payment `id`, if it is open and the payer has not called it off.
    pub fn to_send(&self, id: PaymentId) -> Option<Payment> {
        let payment = self.held(id).filter(|held| !held.state.is_settled())?.payment;
        let is_cancel = |payment: &Payment| payment.terms.is_self_payment();
        (is_cancel(&payment) || !self.rivals(id).any(|rival| is_cancel(&rival.payment))).then_some(payment)
    }

    /// Every payment remembered, in no useful order.
    pub(crate) fn all_held(&self) -> impl Iterator<Item = &Held> {
        self.held.values()
    }

    fn record(&mut self, entry: Entry, fate: Option<Fate>) {
        self.apply(&entry);
        self.unsaved.push((entry, fate));
    }

    /// Takes on a payment that this key signed elsewhere. Returns whether it was news.
    fn adopt(&mut self, payment: Payment) -> bool {
        let is_news = self.is_news(&payment);
        if is_news {
            self.record(Entry::Added(Box::new(payment)), None);
        }
        is_news
    }

    fn is_news(&self, payment: &Payment) -> bool {
        payment.terms.payer == self.account()
            && !self.held.contains_key(&payment.id(&self.network))
            && self.closed.missing(payment.terms.range()).next().is_some()
    }

    fn confirm(&mut self, now: Timestamp, paid: Paid) {
        let id = paid.confirmation.id();
        if !self.open.contains_key(&id) {
            return;
        }
        // A receipt is a proof of death for every rival, so a cancel needs no archive.
        let kill = |rival: &Held| DeathProof { payment: rival.payment, rivals: vec![paid.receipt.0.clone()] };
        let deaths: Vec<_> = self.rivals(id).map(kill).collect();
        self.record(Entry::Confirmed(id, now), Some(Fate::Paid(paid)));
        deaths.into_iter().for_each(|proof| self.bury(now, proof));
    }

    fn bury(&mut self, now: Timestamp, proof: DeathProof) {
        let id = proof.payment.id(&self.network);
        if !self.open.contains_key(&id) {
            return;
        }
        let (mut stamped, mut receipts) = (Vec::new(), Vec::new());
        for rival in proof.rivals.iter().take(MAX_REFUND_PAYMENTS) {
            if self.adopt(rival.payment) {
                self.record(Entry::Whole(false), None);
            }
            let rival_id = rival.payment.id(&self.network);
            stamped.push(Stamped::new(
                rival_id,
                &rival.payment.terms,
                rival.votes().map(|vote| vote.validator),
            ));
            receipts.extend(self.open.contains_key(&rival_id).then(|| Receipt(rival.clone())));
        }
        self.record(Entry::Dead(id, now, stamped), Some(Fate::Dead(proof)));
        for receipt in receipts {
            if let Ok(confirmation) = receipt.verify(&self.network) {
                self.confirm(now, Paid { receipt, confirmation });
            }
        }
    }
}
