//! A wallet's decisions about money: which range a payment takes, and what has become of each.
//!
//! Every change is an [`Entry`]. The shell makes entries durable, in order, before it sends a payment or
//! reports anything that rests on them. So after a crash the wallet knows every payment that can have left it,
//! never gives one range to two bills, and sends the same bytes again.
//!
//! Any wallet may be an old copy, which would pay a bill again. [`turn`] says why it cannot. It forgets no payment, so the
//! answer to "was this bill paid?" does not depend on the bill's age.

mod batch;
mod entry;
mod floor;
mod keeping;
mod releases;
mod replay;
mod spending;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use batch::Batch;
pub use batch::WaitingBill;
pub use entry::{Balance, Entry, Fate, Grounds, OutgoingPayment, Paid, PaymentState};
use floor::Floor;
use releases::Releases;
pub use releases::SavedVotes;
pub use replay::InvalidEntry;
pub(crate) use spending::Planned;
pub use spending::{Declined, Refund};
use tallyline_protocol::{
    Account, Allowance, DeathProof, Endorsement, Network, Offset, Payment, PaymentId, Range, RangeSet,
    Receipt, Reference, Timestamp, ValidatorSet,
};
pub use turn::Wait;

use crate::Identity;

/// A payee, and a reference that is not empty.
type Bill = (Account, Vec<u8>);

/// One account's payments and position, with no I/O.
#[derive(Debug)]
pub struct WalletState {
    network: Arc<Network>,
    identity: Identity,
    complete: bool,
    /// Whether an archive has listed the account's payments since the wallet was opened, and since it last adopted one.
    is_listed: bool,
    allowance: Option<Allowance>,
    /// How much the bank last said that it has released. Nothing proves it, and it decides only whether to wait, and to go on sending.
    released_by_bank: Option<u128>,
    /// See [`Balance::horizon`].
    horizon: Option<Timestamp>,
    /// Where the next bill starts.
    next: Offset,
    /// Where the highest payment ends.
    end: Offset,
    /// The points that no unknown payment can ever spend.
    taken: RangeSet,
    /// Those of them that are spent, or so released that the bank will see it whichever votes liars keep out of their logs.
    closed: RangeSet,
    /// Those of them that a fatal number of votes release.
    released: RangeSet,
    /// The points that count as closed only on the bank's word. The logs may hold too few votes to show a restored wallet that
    /// they are taken, so the floor stays below them, and that wallet can still cancel them.
    unproved: RangeSet,
    releases: Releases,
    /// The verified voters of each payment that has some and has points that are not closed, with its range.
    voters: BTreeMap<PaymentId, (Range, ValidatorSet)>,
    /// See [`Entry::Busy`].
    busy: Option<Offset>,
    /// The payment that this process signed after that entry. Its receipt is the permission to sign many at once.
    leader: Option<PaymentId>,
    /// How many callers are trying to have a payment with no reference signed.
    queued: usize,
    /// The bills that callers are trying to have signed, by their tickets.
    waiting: BTreeMap<u64, WaitingBill>,
    tickets: u64,
    batch: Option<Batch>,
    /// The highest floor that any payment names. Validators may refuse a cancel below it.
    highest_floor: Offset,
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
    /// The open cancels, by where they start.
    cancels: BTreeSet<(Offset, PaymentId)>,
    entries: u64,
    unsaved: Vec<(Entry, Option<Grounds>)>,
}

impl WalletState {
    /// A wallet that knows nothing, not even that its key has never paid.
    pub fn new(network: Arc<Network>, identity: Identity) -> Self {
        Self {
            network,
            identity,
            complete: false,
            is_listed: false,
            allowance: None,
            released_by_bank: None,
            horizon: None,
            next: Offset(0),
            end: Offset(0),
            taken: RangeSet::default(),
            closed: RangeSet::default(),
            released: RangeSet::default(),
            unproved: RangeSet::default(),
            releases: Releases::default(),
            voters: BTreeMap::new(),
            busy: None,
            leader: None,
            queued: 0,
            waiting: BTreeMap::new(),
            tickets: 0,
            batch: None,
            highest_floor: Offset(0),
            floor: Floor::default(),
            outgoing: BTreeMap::new(),
            line: BTreeSet::new(),
            bills: BTreeMap::new(),
            open: BTreeMap::new(),
            contending: BTreeSet::new(),
            cancels: BTreeSet::new(),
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

    /// Whether the bank says that its limit may be too low.
    pub fn handle_horizon(&mut self, horizon: Option<Timestamp>) {
        self.horizon = horizon;
    }

    /// The total that the bank says it has released.
    pub fn handle_released_by_bank(&mut self, now: Timestamp, total: u128) {
        self.released_by_bank = Some(total);
        self.releases.handle_word(self.returning().0 > 0);
        self.settle_released(now);
    }

    /// A payment's end, already verified.
    pub fn handle_fate(&mut self, now: Timestamp, fate: Fate) {
        match fate {
            Fate::Paid(paid) => self.confirm(now, paid),
            Fate::Dead(proof) => self.mark_dead(now, proof),
        }
        self.end_what_is_over();
    }

    /// Votes for one of the wallet's payments, already verified.
    pub fn handle_votes(&mut self, now: Timestamp, endorsement: &Endorsement) {
        self.count_votes(now, endorsement);
        if endorsement.votes().count() >= self.network.quorum().fatal() {
            self.kill_rivals(now, endorsement);
        }
        self.end_what_is_over();
    }

    /// The archives' word, which nothing proves, on whether a payment is contested.
    pub fn handle_contested(&mut self, id: PaymentId, is_contested: bool) {
        let before = if is_contested { PaymentState::Pending } else { PaymentState::Contested };
        if self.outgoing(id).is_some_and(|outgoing| outgoing.state == before) {
            self.record(Entry::Contested(id, is_contested), None);
        }
    }

    /// How many validators' votes for a payment have been counted.
    pub fn votes(&self, id: PaymentId) -> usize {
        self.voters.get(&id).map_or(0, |(_, voters)| voters.len())
    }

    /// The entries to save, each with the proof that it rests on. Act on none before it is durable.
    pub fn poll_unsaved(&mut self) -> Vec<(Entry, Option<Grounds>)> {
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

    /// Those of them that are cancels.
    pub(crate) fn open_cancels(&self) -> impl Iterator<Item = PaymentId> {
        self.cancels.iter().map(|&(_, id)| id)
    }

    /// Whether `id` is a cancel that is sent, even if it is dead, until the bank has released its range: its votes count for that.
    pub(crate) fn awaits_release(&self, id: PaymentId) -> bool {
        let range = self.open.get(&id).filter(|range| self.cancels.contains(&(range.start, id)));
        range.is_some_and(|&range| covers(&self.released, range) && !covers(&self.closed, range))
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

    fn record(&mut self, entry: Entry, grounds: Option<Grounds>) {
        self.apply(&entry);
        self.unsaved.push((entry, grounds));
    }

    fn is_unsettled(&self, id: PaymentId) -> bool {
        self.outgoing(id).is_some_and(|outgoing| !outgoing.state.is_settled())
    }

    fn confirm(&mut self, now: Timestamp, paid: Paid) {
        let id = paid.confirmation.id();
        if self.is_unsettled(id) {
            self.look_for_twin(id, &paid.receipt.0);
            let deaths = self.deaths_by(id, &paid.receipt.0);
            self.record(Entry::Confirmed(id, now), Some(Grounds::Fate(Fate::Paid(paid))));
            deaths.into_iter().for_each(|proof| self.mark_dead(now, proof));
            self.sign_batch(now, id);
        }
    }

    fn kill_rivals(&mut self, now: Timestamp, endorsement: &Endorsement) {
        let deaths = self.deaths_by(endorsement.payment.id(&self.network), endorsement);
        deaths.into_iter().for_each(|proof| self.mark_dead(now, proof));
    }

    /// A fatal number of votes for the payment `id` is a proof of death for every rival, so a cancel needs no archive.
    fn deaths_by(&self, id: PaymentId, votes: &Endorsement) -> Vec<DeathProof> {
        let kill = |rival: &OutgoingPayment| DeathProof {
            noes: Vec::new(),
            payment: rival.payment,
            rivals: vec![votes.clone()],
        };
        self.rivals(id).map(kill).collect()
    }

    fn mark_dead(&mut self, now: Timestamp, proof: DeathProof) {
        let id = proof.payment.id(&self.network);
        if !self.is_unsettled(id) {
            return;
        }
        for rival in &proof.rivals {
            self.adopt(rival.payment);
            let receipt = Receipt(rival.clone());
            let may_confirm = self.is_unsettled(rival.payment.id(&self.network))
                && rival.votes().count() >= self.network.quorum().size();
            if may_confirm && let Ok(confirmation) = receipt.verify(&self.network) {
                self.confirm(now, Paid { receipt, confirmation });
            } else {
                self.count_votes(now, rival);
            }
        }
        // A rival's receipt has done this already.
        if self.is_unsettled(id) && !self.awaits_release(id) {
            self.record(Entry::Dead(id, now), Some(Grounds::Fate(Fate::Dead(proof))));
        }
    }

    fn count_votes(&mut self, now: Timestamp, endorsement: &Endorsement) {
        let (id, range) = (endorsement.payment.id(&self.network), endorsement.payment.terms.range());
        self.look_for_twin(id, endorsement);
        let voters: ValidatorSet = endorsement.votes().map(|vote| vote.validator).collect();
        let new = voters - self.voters.get(&id).map(|(_, counted)| *counted).unwrap_or_default();
        if self.outgoing.contains_key(&id) && !new.is_empty() && !covers(&self.closed, range) {
            self.record(Entry::Voted(id, now, Box::new(new)), Some(Grounds::Votes(endorsement.clone())));
        }
    }

    /// A cancel that the vote leaves short of a quorum never gets a proof, and needs none once its money is released. Only the
    /// bank can say so: the wallet may have counted a liar's vote that is in no log, and then the cancel must go on being sent.
    fn settle_released(&mut self, now: Timestamp) {
        if !self.complete || self.returning().0 > 0 {
            return;
        }
        let is_done = |id: &PaymentId| {
            covers(&self.released, self.open[id]) && !self.awaits_receipt(now, &self.outgoing[id])
        };
        let done: Vec<_> = self.open_cancels().filter(is_done).collect();
        done.into_iter().for_each(|id| self.record(Entry::Released(id, now), None));
    }
}

fn covers(points: &RangeSet, range: Range) -> bool {
    points.missing(range).next().is_none()
}
