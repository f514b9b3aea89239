//! Signing: the only places where a wallet claims a range.

use tallyline_protocol::{
    Account, Amount, Invalid, Offset, PayBack, Payment, PaymentId, PaymentRequest, Range, RangeSet,
    Reference, Retry, Terms, Timestamp,
};

use super::turn::is_postdated_cancel;
use super::{Balance, Entry, OutgoingPayment, PaymentState, Wait, WalletState};

/// How many payments may be unsettled at once.
const MAX_OPEN: usize = 65_536;

/// Why a wallet signed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Declined {
    #[error("only {spendable} can be spent; retry once the account has more")]
    Insufficient { spendable: Amount },
    #[error("{0}; retrying cannot help")]
    Invalid(Invalid),
    #[error("a payment to oneself is a cancel, and moves no money")]
    ToSelf,
    #[error("payment {0} is for the same payee and reference, but another amount")]
    ReferenceTaken(PaymentId),
    #[error("too many payments are unsettled; retry later")]
    TooManyOpen,
    #[error("{0}; no new bill was signed")]
    Waiting(Wait),
    #[error("the wallet has no payment {0}")]
    Unknown(PaymentId),
    #[error("payment {0} is final, so it cannot be cancelled")]
    AlreadyPaid(PaymentId),
    #[error("the request has expired, and this wallet knows of no payment for it; ask for a new one")]
    Expired,
    #[error("that is a pay-back's reference, and only a refund may use one")]
    ReservedReference,
    #[error(
        "the payment was to another account, or is itself a pay-back or a cancel, so it cannot be paid back"
    )]
    NotRefundable,
    #[error("only {left} of the payment is left to pay back")]
    TooMuch { left: Amount },
    #[error(
        "refund {number} of this payment has that amount, and is final; ask for number {number} to see it, or for number {next} to make another"
    )]
    Repeated { number: u16, next: u16 },
    #[error("pay-back number 0 is for all that is left; a refund of a part has a number from 1")]
    ReservedNumber,
    #[error("payment {0} pays back the payment that was to be kept")]
    Returned(PaymentId),
    #[error(
        "keeps {0} and {1} end one request in two ways, and no archive has proved either dead; retry later"
    )]
    Tied(PaymentId, PaymentId),
}

/// Which part of a payment to pay back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refund {
    /// By default, all that has not been paid back.
    pub amount: Option<Amount>,
    /// See [`PayBack::number`]. By default, that of an unfinished refund of the same amount, or else the next.
    /// A second refund of one amount must give it, since nothing else tells that from a retry of the first.
    pub number: Option<u16>,
}

impl Declined {
    /// Whether the same request may succeed later.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Insufficient { .. } | Self::TooManyOpen | Self::Waiting(_) | Self::Tied(..) => Retry::Later,
            _ => Retry::No,
        }
    }
}

/// The payment that a refund comes to.
pub(crate) enum Planned {
    Signed(PaymentId),
    New(Amount, Reference),
}

impl WalletState {
    /// Signs a payment for the next free range.
    ///
    /// A payee and a reference that is not empty name a bill. If a payment for that bill is not
    /// dead, nothing is signed and that payment is the answer.
    pub fn pay(
        &mut self,
        now: Timestamp,
        payee: Account,
        amount: Amount,
        reference: Reference,
    ) -> Result<PaymentId, Declined> {
        if PayBack::from_reference(&reference).is_some() {
            return Err(Declined::ReservedReference);
        }
        self.pay_bill(now, payee, amount, reference)
    }

    /// As [`Self::pay`], but it signs nothing once the request has expired.
    pub fn pay_request(&mut self, now: Timestamp, request: &PaymentRequest) -> Result<PaymentId, Declined> {
        if now >= request.expires_at && self.payment_for(request.payee, request.reference).is_none() {
            self.require_complete(now)?;
            return Err(Declined::Expired);
        }
        self.pay(now, request.payee, request.amount, request.reference)
    }

    /// As [`Self::pay`], for a pay-back of a payment to this account. Together, those of one payment never exceed it.
    pub fn pay_back(
        &mut self,
        now: Timestamp,
        original: &Terms,
        refund: Refund,
    ) -> Result<PaymentId, Declined> {
        match self.plan_pay_back(now, original, refund)? {
            Planned::Signed(id) => Ok(id),
            Planned::New(amount, reference) => self.pay_bill(now, original.payer, amount, reference),
        }
    }

    /// Which payment [`Self::pay_back`] would give.
    pub(crate) fn plan_pay_back(
        &self,
        now: Timestamp,
        original: &Terms,
        refund: Refund,
    ) -> Result<Planned, Declined> {
        if original.payee != self.account() || !original.can_be_paid_back() {
            return Err(Declined::NotRefundable);
        }
        // Until then, a refund that ended long ago may look unfinished.
        self.require_complete(now)?;
        let earlier = self.pay_backs(original);
        let amount_of = |outgoing: &OutgoingPayment| outgoing.payment.terms.amount;
        let left = Amount(
            earlier
                .iter()
                .fold(original.amount.0, |left, (_, outgoing)| left.saturating_sub(amount_of(outgoing).0)),
        );
        let is_same = |(number, outgoing): &&(u16, OutgoingPayment)| match refund.number {
            Some(wanted) => *number == wanted,
            None => {
                let is_unfinished = outgoing.state.is_open() && *number != PayBack::AUTOMATIC;
                is_unfinished && refund.amount.map_or(left.0 == 0, |amount| amount == amount_of(outgoing))
            }
        };
        if let Some((_, outgoing)) = earlier.iter().find(is_same) {
            let fits = refund.amount.is_none_or(|amount| amount == amount_of(outgoing));
            if !fits && outgoing.state.is_open() {
                self.to_send(outgoing.id).ok_or(Declined::Waiting(Wait::Payment(outgoing.id)))?;
            }
            return if fits {
                Ok(Planned::Signed(outgoing.id))
            } else {
                Err(Declined::ReferenceTaken(outgoing.id))
            };
        }
        // It is signed once, for all that is left. If an unfinished refund then died, the payer would stay short.
        if refund.number == Some(PayBack::AUTOMATIC)
            && let Some((_, unfinished)) = earlier.iter().find(|(_, outgoing)| outgoing.state.is_open())
        {
            return Err(Declined::Waiting(Wait::Payment(unfinished.id)));
        }
        let next = earlier.last().map_or(1, |(number, _)| number.saturating_add(1));
        // The caller may have timed out, and a till or another bill have finished that refund since.
        let is_twin = |(number, it): &&(u16, _)| {
            *number != PayBack::AUTOMATIC && refund.number.is_none() && refund.amount == Some(amount_of(it))
        };
        if let Some(&(number, _)) = earlier.iter().rfind(is_twin) {
            return Err(Declined::Repeated { number, next });
        }
        let amount = refund.amount.unwrap_or(left);
        if left.0 == 0 || amount > left {
            return Err(Declined::TooMuch { left });
        }
        // A till would take it for the whole of what it owes.
        if refund.number == Some(PayBack::AUTOMATIC) && amount < left {
            return Err(Declined::ReservedNumber);
        }
        let pay_back =
            PayBack { original: original.id(&self.network), number: refund.number.unwrap_or(next) };
        // Only after the last number of all.
        if let Some(outgoing) = self.payment_for(original.payer, pay_back.reference()) {
            return Err(Declined::ReferenceTaken(outgoing.id));
        }
        Ok(Planned::New(amount, pay_back.reference()))
    }

    /// The pay-backs of a payment that are not dead, in the order of their numbers.
    pub fn pay_backs(&self, original: &Terms) -> Vec<(u16, OutgoingPayment)> {
        let id = original.id(&self.network);
        let bill =
            |number| (original.payer, PayBack { original: id, number }.reference().as_bytes().to_vec());
        let alive =
            self.bills.range(bill(0)..=bill(u16::MAX)).flat_map(|(_, ids)| ids).map(|id| self.outgoing[id]);
        alive
            .filter_map(|outgoing| {
                Some((PayBack::from_reference(&outgoing.payment.terms.reference)?.number, outgoing))
            })
            .collect()
    }

    fn pay_bill(
        &mut self,
        now: Timestamp,
        payee: Account,
        amount: Amount,
        reference: Reference,
    ) -> Result<PaymentId, Declined> {
        if let Some(&OutgoingPayment { id, payment, state, .. }) = self.payment_for(payee, reference) {
            let same = payment.terms.amount == amount;
            // A wallet that is behind, or has called it off, may have yet to learn that it died.
            if !same && state.is_open() {
                self.require_complete(now)?;
                self.to_send(id).ok_or(Declined::Waiting(Wait::Payment(id)))?;
            }
            return if same { Ok(id) } else { Err(Declined::ReferenceTaken(id)) };
        }
        if payee == self.account() {
            return Err(Declined::ToSelf);
        }
        if self.open.len() >= MAX_OPEN {
            return Err(Declined::TooManyOpen);
        }
        let is_named = !reference.as_bytes().is_empty();
        let is_beside_others = !is_named && self.is_within_reach(self.next.0.saturating_add(amount.0));
        if !is_beside_others && let Some(wait) = self.wait(now) {
            // Or others could go on being signed, and its turn never come.
            self.leader.take_if(|_| is_named);
            return Err(Declined::Waiting(wait));
        }
        self.require_money(amount.0)?;
        let range = Range { start: self.next, end: Offset(self.next.0 + amount.0) };
        let payment = self.sign(now, payee, range, reference)?;
        if is_beside_others {
            self.record(Entry::Added(Box::new(payment)), None);
        } else {
            let payment = if is_named { self.lead_batch(now, payment) } else { payment };
            self.add_in_turn(payment);
        }
        Ok(payment.id(&self.network))
    }

    pub(super) fn require_money(&self, amount: u64) -> Result<(), Declined> {
        match amount.saturating_sub(self.spendable().0) {
            0 => Ok(()),
            lacking if lacking <= self.returning().0 => Err(Declined::Waiting(Wait::Release)),
            _ => Err(Declined::Insufficient { spendable: self.spendable() }),
        }
    }

    fn require_complete(&self, now: Timestamp) -> Result<(), Declined> {
        let wait = if self.complete { None } else { self.wait(now) };
        wait.map_or(Ok(()), |wait| Err(Declined::Waiting(wait)))
    }

    /// Races the payment `id` with cancels for whatever of its range is not spent, and returns them. Either
    /// side may win, or the vote may split, so only the payer can choose this.
    pub fn cancel(&mut self, now: Timestamp, id: PaymentId) -> Result<Vec<PaymentId>, Declined> {
        let outgoing = self.outgoing(id).ok_or(Declined::Unknown(id))?;
        if outgoing.state == PaymentState::Confirmed {
            return Err(Declined::AlreadyPaid(id));
        }
        let range = outgoing.payment.terms.range();
        let is_cancel = |id: &PaymentId| self.outgoing[id].payment.terms.is_self_payment();
        let is_timely = |id: &PaymentId| !is_postdated_cancel(&self.outgoing[id], now);
        // A settled payment's rivals are not the ones being called off.
        let is_spared = |id: &PaymentId| is_timely(id) && (is_cancel(id) || outgoing.state.is_settled());
        let mut cancels = self.open();
        cancels.retain(|id| is_cancel(id) && is_timely(id) && self.open[id].overlaps(&range));
        let spared = self.open.iter().filter(|(id, _)| is_spared(id)).map(|(_, range)| range);
        let left_alone = RangeSet::from(spared.chain(self.closed.ranges()).copied().collect::<Vec<_>>());
        cancels.extend(self.cancel_each(now, left_alone.missing(range).collect())?);
        Ok(cancels)
    }

    /// Where the money is, by the highest allowance seen.
    pub fn balance(&self, now: Timestamp) -> Balance {
        let over = RangeSet::from([self.closed.ranges(), self.released.ranges()].concat());
        let unclosed = |counts: &dyn Fn(&OutgoingPayment) -> bool| {
            let open = self.open.iter().filter(|(id, _)| counts(&self.outgoing[id])).map(|(_, range)| range);
            let all = RangeSet::from(open.chain(over.ranges()).copied().collect::<Vec<_>>());
            Amount(all.amount().0 - over.amount().0)
        };
        Balance {
            spendable: self.spendable(),
            in_flight: unclosed(&|outgoing| !is_postdated_cancel(outgoing, now)),
            contested: unclosed(&|outgoing| outgoing.state == PaymentState::Contested),
            unclaimed: RangeSet::from(self.unclaimed(now)).amount(),
            returning: self.returning(),
            horizon: self.horizon,
            unchecked: false,
        }
    }

    pub(super) fn limit(&self) -> Offset {
        self.allowance.map_or(Offset(0), |allowance| allowance.limit)
    }

    fn spendable(&self) -> Amount {
        Amount(self.limit().0.saturating_sub(self.next.0))
    }

    pub(super) fn returning(&self) -> Amount {
        self.unreturned(self.released())
    }

    /// All that the wallet has seen released.
    pub(crate) fn released(&self) -> Amount {
        self.released.amount()
    }

    /// How much of that total, as it once stood, the bank has yet to give back.
    pub(crate) fn unreturned(&self, released: Amount) -> Amount {
        let by_bank = self.released_by_bank.and_then(|total| total.try_into().ok()).unwrap_or(u64::MAX);
        Amount(released.0.saturating_sub(by_bank))
    }

    pub(super) fn cancel_each(
        &mut self,
        now: Timestamp,
        ranges: Vec<Range>,
    ) -> Result<Vec<PaymentId>, Declined> {
        let cancel = |range| {
            let cancel = self.sign(now, self.account(), range, Reference::EMPTY)?;
            let id = cancel.id(&self.network);
            if !self.outgoing.contains_key(&id) {
                self.record(Entry::Added(Box::new(cancel)), None);
            }
            Ok(id)
        };
        ranges.into_iter().map(cancel).collect()
    }

    pub(super) fn sign(
        &self,
        now: Timestamp,
        payee: Account,
        range: Range,
        reference: Reference,
    ) -> Result<Payment, Declined> {
        let terms = Terms {
            network: self.network.tag(),
            payer: self.account(),
            payee,
            offset: range.start,
            amount: range.amount(),
            format: tallyline_protocol::Format::Two,
            known: self.floor.at(now).min(range.start),
            run: Some(tallyline_protocol::Run([0; 16])),
            salt: tallyline_protocol::Salt::ZERO,
            deadline: now + tallyline_protocol::MAX_LIFETIME,
            issued_at: now,
            reference,
            // Only a payment of nothing gets this far without an allowance.
            allowance: self.allowance.ok_or(Declined::Invalid(Invalid::ZeroAmount))?,
        };
        terms.check(&self.network).map_err(Declined::Invalid)?;
        Ok(terms.sign(&self.network, &self.identity.key))
    }
}
