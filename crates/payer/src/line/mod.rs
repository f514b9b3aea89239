//! What a payer knows of its account's line. Only entries change it, so a payer that replays its log knows what it knew.

mod filing;
mod old;

use std::collections::BTreeSet;

pub use filing::{Checkpoint, Filed, Snapshot};
use foldhash::HashMap;
use old::OldLine;
use smallvec::SmallVec;
use tallyline_protocol::{
    Account, Allowance, Amount, Network, Offset, PayBack, Payment, PaymentId, Range, RangeSet, Terms,
    Timestamp,
};

use crate::turns::seconds_asked;
use crate::{Balance, Dossier, Entry, OutgoingPayment, PaymentState};

/// The hashes by which a payment is found.
#[derive(Clone, Copy)]
pub(crate) struct Names {
    pub id: PaymentId,
    dossier: Option<Dossier>,
}

impl Names {
    pub fn of(network: &Network, terms: &Terms) -> Self {
        Self { id: terms.id(network), dossier: Dossier::of(terms.payee, &terms.reference) }
    }
}

#[derive(Clone, Debug)]
struct Held {
    outgoing: OutgoingPayment,
    dossier: Option<Dossier>,
    /// Whether the shell has filed the payment and can give it back, so that it may be forgotten.
    is_filed: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Line {
    pub allowance: Option<Allowance>,
    /// The points for which it has verified a receipt or a release.
    pub settled: RangeSet,
    /// Those of them that reached nobody.
    pub released: RangeSet,
    /// The numbers of the entries whose proofs show that, each with the span of its points.
    pub releases: Vec<(u64, Range)>,
    /// See [`Entry::Top`].
    pub top: Offset,
    /// The knocks that have not ended, by where they end. One that has died counts only if it is said to have a yes.
    knocks: BTreeSet<(Offset, PaymentId)>,
    /// The latest date of a confirmed transfer. It only ages knocks, so a snapshot leaves it out.
    pub paid_at: Timestamp,
    /// See [`Entry::Behind`].
    pub is_behind: bool,
    /// The payments to others that have not ended, by where they start.
    pub open: BTreeSet<(Offset, PaymentId)>,
    /// Those of them that are being cancelled.
    pub called_off: BTreeSet<PaymentId>,
    /// The cancels and dead payments that have a point which is not settled, by where they end.
    void: BTreeSet<(Offset, PaymentId)>,
    payments: HashMap<PaymentId, Box<Held>>,
    /// Those of them that are not dead, oldest first.
    dossiers: HashMap<Dossier, SmallVec<[PaymentId; 1]>>,
    pub old: OldLine,
    pub entries: u64,
    pub learned: crate::Knowledge,
}

pub(crate) fn covers(points: &RangeSet, range: Range) -> bool {
    points.missing(range).next().is_none()
}

impl Line {
    /// Every point below this is settled.
    pub fn known(&self) -> Offset {
        self.settled.ranges().first().filter(|first| first.start.0 == 0).map_or(Offset(0), |first| first.end)
    }

    /// How far `known` must reach before a run is signed.
    pub fn goal(&self) -> Offset {
        let knocked = self.knocks.last().map_or(Offset(0), |&(end, _)| end);
        self.top.max(knocked).max(self.settled.end()).max(self.floor())
    }

    /// How much of what is settled has gone to others.
    pub fn spent(&self) -> u64 {
        self.settled.amount().0.saturating_sub(self.released.amount().0)
    }

    pub fn limit(&self) -> Offset {
        self.allowance.map_or(Offset(0), |allowance| allowance.limit)
    }

    pub fn floor(&self) -> Offset {
        self.allowance.map_or(Offset(0), |allowance| allowance.floor)
    }

    pub fn get(&self, id: PaymentId) -> Option<&OutgoingPayment> {
        self.payments.get(&id).map(|it| &it.outgoing)
    }

    pub fn payment(&self, id: PaymentId) -> &Payment {
        &self.payments[&id].outgoing.payment
    }

    /// Whether `id` is in [`Self::open`].
    pub fn is_awaited(&self, id: PaymentId) -> bool {
        self.get(id).is_some_and(|it| self.open.contains(&(it.payment.terms.offset, id)))
    }

    pub fn payments(&self) -> impl Iterator<Item = &OutgoingPayment> {
        self.payments.values().map(|it| &it.outgoing)
    }

    pub fn open_cancels(&self) -> impl Iterator<Item = &OutgoingPayment> {
        self.void.iter().map(|(_, id)| &self.payments[id].outgoing).filter(|it| it.state.is_open())
    }

    /// The payments of a dossier that are not dead.
    pub fn alive(&self, dossier: Option<Dossier>) -> impl Iterator<Item = &OutgoingPayment> {
        let ids = dossier.and_then(|dossier| self.dossiers.get(&dossier));
        ids.into_iter().flatten().map(|id| &self.payments[id].outgoing)
    }

    /// The pay-backs of a payment by `payer` that are not dead, in the order of their numbers.
    pub fn pay_backs(&self, payer: Account, original: PaymentId) -> Vec<(u16, &OutgoingPayment)> {
        let alive = self.alive(Some(Dossier::pay_backs(payer, original)));
        let mut numbered: Vec<_> = alive
            .filter_map(|it| Some((PayBack::from_reference(&it.payment.terms.reference)?.number, it)))
            .collect();
        numbered.sort_by_key(|&(number, _)| number);
        numbered
    }

    /// The unsettled points of these ranges, cut at the edges of the void payments. A validator takes a cancel only if all its
    /// range is free. So for each piece it either votes yes, or has voted yes on all of it.
    pub fn pieces(&self, within: &[Range]) -> Vec<Range> {
        let ranges = self.void.iter().map(|&(_, id)| self.payment(id).terms.range());
        let edges: BTreeSet<_> = ranges.flat_map(|range| [range.start, range.end]).collect();
        let mut pieces = Vec::new();
        for Range { mut start, end } in within.iter().flat_map(|&range| self.settled.missing(range)) {
            for end in edges.range(Offset(start.0 + 1)..end).copied().chain([end]) {
                pieces.push(Range { start: std::mem::replace(&mut start, end), end });
            }
        }
        pieces
    }

    /// The part of a balance that does not rest on the bank's last word.
    pub fn balance(&self) -> Balance {
        let open = self.open.iter().map(|&(_, id)| self.payment(id).terms.range());
        let used = RangeSet::from(open.chain(self.settled.ranges().iter().copied()).collect::<Vec<_>>());
        let unused = |end| Amount(used.missing(Range::below(end)).map(|range| range.amount().0).sum());
        let held_back = self.old.held_back().filter_map(|id| Some(self.get(id)?.payment.terms.range()));
        let held_back = RangeSet::from(held_back.collect::<Vec<_>>()).amount();
        Balance {
            spendable: unused(self.limit()),
            in_flight: Amount((used.amount().0 - self.settled.amount().0).saturating_add(held_back.0)),
            unclaimed: unused(self.goal().min(self.limit())),
            ..Balance::default()
        }
    }

    /// Whether `entry` can follow those so far.
    pub fn fits(&self, network: &Network, account: Account, entry: &Entry) -> bool {
        let open = |id| self.get(id).filter(|it| it.state.is_open() && !it.is_inherited());
        match entry {
            Entry::Behind(_) | Entry::Allowed(_) | Entry::Released(_) | Entry::Top(_) | Entry::Opened(_) => {
                true
            }
            Entry::Signed(payment) | Entry::Adopted(payment) => {
                let terms = &payment.terms;
                let end = terms.offset.0.checked_add(terms.amount.0);
                (terms.payer == account && end.is_some_and(|end| end <= terms.ceiling().0))
                    && !covers(&self.settled, terms.range())
                    && !self.payments.contains_key(&payment.id(network))
            }
            Entry::Inherited(payment, state) => {
                (payment.terms.payer == account && payment.terms.check_current().is_err())
                    && self.get(payment.id(network)).is_none_or(|it| it.state.is_open() && state.is_settled())
            }
            Entry::Skipped(point) => self.known() < *point && *point <= self.floor(),
            Entry::CalledOff(id) => self.is_awaited(*id),
            Entry::Confirmed(id) | Entry::Dead(id) => open(*id).is_some(),
        }
    }

    /// Returns the payments that the entry ends.
    pub fn apply(&mut self, network: &Network, entry: &Entry) -> Vec<PaymentId> {
        let mut ended = Vec::new();
        match entry {
            Entry::Behind(is_behind) => self.is_behind = *is_behind,
            Entry::Allowed(allowance) => self.allowance = Some(**allowance),
            Entry::Signed(payment) => self.add(Names::of(network, &payment.terms), payment, false),
            Entry::Adopted(payment) => self.add(Names::of(network, &payment.terms), payment, true),
            Entry::Inherited(payment, state) => self.inherit(payment.id(network), **payment, *state),
            Entry::Opened(opening) => self.old.opening = Some((**opening).clone()),
            Entry::CalledOff(id) => _ = self.called_off.insert(*id),
            Entry::Confirmed(id) => {
                let terms = self.end(*id, PaymentState::Confirmed, &mut ended);
                self.settle(&[terms.range()], terms.is_self_payment(), &mut ended);
                if !terms.is_self_payment() {
                    self.paid_at = self.paid_at.max(terms.issued_at);
                }
            }
            Entry::Dead(id) => {
                let terms = self.end(*id, PaymentState::Dead, &mut ended);
                if !covers(&self.settled, terms.range()) {
                    self.void.insert((terms.range().end, *id));
                }
            }
            Entry::Released(points) => self.settle(points.ranges(), true, &mut ended),
            Entry::Skipped(point) => {
                // Nobody can prove how these ended, so they stay pending, and their bills are not paid again.
                for (_, id) in self.open.extract_if(.., |(start, _)| start < point) {
                    self.called_off.remove(&id);
                }
                self.settle(&[Range::below(*point)], false, &mut ended);
            }
            Entry::Top(top) => self.top = self.top.max(*top),
        }
        if let Entry::Adopted(payment) | Entry::Inherited(payment, _) = entry {
            self.learned.0 += u64::from(!payment.terms.is_self_payment());
        }
        self.knocks.retain(|(_, id)| !ended.contains(id));
        self.entries += 1;
        ended
    }

    /// [`Self::apply`] for an [`Entry::Signed`] whose hashes have been worked out already.
    pub fn apply_signed(&mut self, names: Names, payment: &Payment) {
        self.add(names, payment, false);
        self.entries += 1;
    }

    fn add(&mut self, Names { id, dossier }: Names, payment: &Payment, is_adopted: bool) {
        let (terms, state, entry) = (&payment.terms, PaymentState::Pending, self.entries);
        self.hold_under(
            dossier,
            OutgoingPayment { id, payment: *payment, state, entry, proof: None, is_adopted },
            false,
        );
        if terms.is_self_payment() {
            // The next run must wait for this cancel, or a bill on its range would race it.
            if seconds_asked(terms).is_some() {
                self.knocks.insert((terms.range().end, id));
            } else {
                self.top = self.top.max(terms.range().end);
            }
            self.void.insert((terms.range().end, id));
        } else {
            self.open.insert((terms.offset, id));
        }
    }

    fn inherit(&mut self, id: PaymentId, payment: Payment, state: PaymentState) {
        let proof = matches!(state, PaymentState::Confirmed | PaymentState::Dead).then_some(self.entries);
        self.let_go(id);
        self.hold(
            OutgoingPayment { id, payment, state, entry: self.entries, proof, is_adopted: true },
            false,
        );
        self.old.handle_state(id, &payment.terms, state);
    }

    fn hold(&mut self, outgoing: OutgoingPayment, is_filed: bool) {
        let Terms { payee, reference, .. } = &outgoing.payment.terms;
        self.hold_under(Dossier::of(*payee, reference), outgoing, is_filed);
    }

    fn hold_under(&mut self, dossier: Option<Dossier>, outgoing: OutgoingPayment, is_filed: bool) {
        let dossier = dossier
            .filter(|_| outgoing.state != PaymentState::Dead && !outgoing.payment.terms.is_self_payment());
        if let Some(dossier) = dossier {
            let alive = self.dossiers.entry(dossier).or_default();
            let place = alive.partition_point(|id| self.payments[id].outgoing.entry < outgoing.entry);
            alive.insert(place, outgoing.id);
        }
        self.payments.insert(outgoing.id, Box::new(Held { outgoing, dossier, is_filed }));
    }

    fn let_go(&mut self, id: PaymentId) {
        let dossier = self.payments.remove(&id).and_then(|held| held.dossier);
        self.leave(dossier, id);
    }

    fn leave(&mut self, dossier: Option<Dossier>, id: PaymentId) {
        let Some((dossier, alive)) = dossier.and_then(|it| Some((it, self.dossiers.get_mut(&it)?))) else {
            return;
        };
        alive.retain(|other| *other != id);
        if alive.is_empty() {
            self.dossiers.remove(&dossier);
        }
    }

    fn end(&mut self, id: PaymentId, state: PaymentState, ended: &mut Vec<PaymentId>) -> Terms {
        let held = self.payments.get_mut(&id).expect("only known payments end");
        assert!(held.outgoing.state.is_open(), "a payment ends once");
        (held.outgoing.state, held.outgoing.proof) = (state, Some(self.entries));
        let (terms, left) =
            (held.outgoing.payment.terms, held.dossier.take_if(|_| state == PaymentState::Dead));
        self.leave(left, id);
        self.open.remove(&(terms.offset, id));
        self.called_off.remove(&id);
        ended.push(id);
        terms
    }

    /// A cancel needs no proof of its own, and ends once all its range is settled.
    fn settle(&mut self, ranges: &[Range], is_released: bool, ended: &mut Vec<PaymentId>) {
        if is_released && let Some((first, last)) = ranges.first().zip(ranges.last()) {
            ranges.iter().for_each(|&range| self.released.insert(range));
            self.releases.push((self.entries, Range { start: first.start, end: last.end }));
        }
        for &range in ranges {
            self.settled.insert(range);
            let whole = self.settled.ranges()[self.settled.ranges().partition_point(|it| it.end < range.end)];
            let near =
                self.void.range((range.start, PaymentId([0; 32]))..=(whole.end, PaymentId([0xff; 32])));
            let is_inside = |&&(_, id): &&(Offset, PaymentId)| self.payment(id).terms.offset >= whole.start;
            for key @ (_, id) in near.filter(is_inside).copied().collect::<Vec<_>>() {
                self.void.remove(&key);
                let held = self.payments.get_mut(&id).map(|it| &mut it.outgoing);
                if let Some(cancel) = held.filter(|it| it.state.is_open()) {
                    let has_won = covers(&self.released, cancel.payment.terms.range());
                    cancel.state = if has_won { PaymentState::Released } else { PaymentState::Dead };
                    ended.push(id);
                }
            }
        }
    }
}
