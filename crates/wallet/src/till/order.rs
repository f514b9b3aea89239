//! Whether an order is paid, and what each payment that names it is. No I/O and no clock.
//!
//! Whether a payment is right depends only on its terms and the shop's secret, so no till's disk or clock changes that. What a
//! till remembers only chooses which of several right payments it calls the sale. Two tills may choose differently. That loses
//! nothing, because the wallet returns a right payment only while another has not gone back.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Amount, Fit, Kind, PayBack, PaymentId, PaymentRequest, Reference, RequestReference, Terms, Timestamp,
};

/// Begins the key of an order of format 1. No label has this character.
const OLD: char = char::REPLACEMENT_CHARACTER;

/// Where a payment request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    /// The request can still be paid, or the archives have yet to show that it was not.
    Open,
    /// The money came, by this payment. That stays true if it is refunded. An order that was paid twice names the payment
    /// that the shop keeps, as far as the till knows.
    Paid(PaymentId),
    /// A majority of the archives have signed that no payment for this request can be confirmed.
    Expired,
    /// The merchant gave the sale up before the till knew of a payment. The till pays back any that comes.
    GivenUp,
}

/// What a payment is to a till.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    /// It names no request, and the bank does not pay it back.
    Unrequested,
    /// It may have gone back. Deliver nothing for it, and ask again later. Either it names no request, and the bank has not
    /// ruled out that it came before the account was opened; or it was made before the till started or after another for
    /// its order, and no archive says whether it is a duplicate. [`Takings`](super::Takings) waits for an archive instead.
    Doubtful,
    /// It pays the order that it names. Deliver once for each label.
    Paid,
    /// Its dates do not fit its request: its payer let it live past the expiry.
    Late,
    /// Its order was paid by another.
    Duplicate,
    /// Its request was for another amount.
    WrongAmount,
    /// Its sale had been given up.
    GivenUp,
}

impl Disposition {
    /// Whether the till pays such a payment back.
    pub fn is_paid_back(self) -> bool {
        matches!(self, Self::Late | Self::Duplicate | Self::WrongAmount | Self::GivenUp)
    }
}

/// A confirmed pay-back of a payment that the till has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returned {
    /// The pay-back's own id.
    pub id: PaymentId,
    /// The payment that it returns.
    pub original: PaymentId,
    /// Whether it was made unasked, and is not a merchant's refund.
    pub is_automatic: bool,
    /// How much it returns.
    pub amount: Amount,
}

impl Returned {
    /// What the confirmed payment `id` returns, if it is a pay-back. Its payer must be the till's account.
    pub fn of(id: PaymentId, terms: &Terms) -> Option<Self> {
        let PayBack { original, number } = PayBack::from_reference(&terms.reference)?;
        Some(Self { id, original, is_automatic: number == PayBack::AUTOMATIC, amount: terms.amount })
    }

    /// How much these return of `original`.
    pub(super) fn total(returns: &[Self], original: PaymentId) -> Amount {
        let amounts = returns.iter().filter(|it| it.original == original).map(|it| it.amount.0);
        Amount(amounts.fold(0, u64::saturating_add))
    }
}

/// A request that this till has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Opened {
    reference: Reference,
    amount: Amount,
    has_expired: bool,
}

/// How a request ended under format 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldEnd {
    /// By this payment.
    Paid(PaymentId),
    /// With no sale.
    Expired,
}

/// What the reference of a request of format 1 does not say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Old {
    expires_at: Timestamp,
    end: Option<OldEnd>,
}

/// All that a till knows of one label.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    requests: Vec<Opened>,
    /// The right payments whose receipts the till has verified, in the order in which it did.
    payments: Vec<(PaymentId, Terms)>,
    returns: Vec<Returned>,
    is_given_up: bool,
    /// Present if its one request is of format 1.
    old: Option<Old>,
    /// The reference that it would have had in format 1, until the till has found a sale under it.
    pub(super) former: Option<Reference>,
}

impl Order {
    /// The order of a request of format 1, and its key.
    pub fn inherited(
        &PaymentRequest { reference, amount, expires_at, .. }: &PaymentRequest,
        end: Option<OldEnd>,
    ) -> Option<(String, Self)> {
        let requests = vec![Opened { reference, amount, has_expired: end == Some(OldEnd::Expired) }];
        let key = format!("{OLD}{}", RequestReference::parse_old(&reference)?);
        Some((key, Self { requests, old: Some(Old { expires_at, end }), ..Self::default() }))
    }

    /// The key of the order that a reference names, if it has the form of a request's.
    pub(super) fn key_of(reference: &Reference) -> Option<Cow<'_, str>> {
        let old = || Some(format!("{OLD}{}", RequestReference::parse_old(reference)?).into());
        RequestReference::parse(reference).map(|named| named.stem.into()).or_else(old)
    }

    /// The key that the order with this label has if it is of format 1.
    pub(super) fn old_key(label: &str) -> String {
        format!("{OLD}{}", RequestReference::old_stem_of(label))
    }

    /// The expiry of its request, if that is of format 1.
    pub(super) fn old_expiry(&self) -> Option<Timestamp> {
        self.old.map(|old| old.expires_at)
    }

    /// The keys that the order with this stem may have had in format 1. A stem of 32 letters may be a label's hash.
    pub(super) fn old_keys(stem: &str) -> impl Iterator<Item = String> {
        let of_hash = RequestReference::old_stem_of_hash(stem).map(|old| format!("{OLD}{old}"));
        [Self::old_key(stem)].into_iter().chain(of_hash)
    }

    /// Whether it has a request of format 1 for this amount.
    pub(super) fn is_old_for(&self, amount: Amount) -> bool {
        self.old.is_some() && self.requests.iter().any(|it| it.amount == amount)
    }

    /// How a payment to the shop stands to its request, if both references are of format 1. Only a till that holds the request
    /// knows its expiry. So if it was open at the upgrade, another may take a late payment for the sale, and that must not go back.
    pub(super) fn old_fit(&self, id: PaymentId, terms: &Terms) -> Option<Fit> {
        let (old, request) = self.old.zip(self.requests.first())?;
        RequestReference::parse_old(&terms.reference)?;
        let latest = if terms.kind() == Kind::Old { terms.issued_at } else { terms.deadline };
        let is_in_time = latest <= old.expires_at && !request.has_expired && !self.was_turned_down(id);
        Some(match (terms.reference == request.reference, terms.amount == request.amount) {
            (true, true) if is_in_time || self.old_sale().is_some() => Fit::Right,
            (true, true) if old.end.is_some() || self.was_turned_down(id) => Fit::WrongDates,
            (true, false) => Fit::WrongAmount,
            _ => Fit::Unrelated,
        })
    }

    fn old_sale(&self) -> Option<PaymentId> {
        if let OldEnd::Paid(id) = self.old?.end? { Some(id) } else { None }
    }

    /// The till has opened this request. It fails with the order's amount, if that is another.
    pub fn open(&mut self, request: &PaymentRequest) -> Result<(), Amount> {
        let PaymentRequest { reference, amount, .. } = *request;
        if let Some(other) = self.requests.iter().find(|it| it.amount != amount) {
            return Err(other.amount);
        }
        if self.amount_of(&reference).is_none() {
            self.requests.push(Opened { reference, amount, has_expired: false });
        }
        Ok(())
    }

    /// The merchant no longer wants the money. This does nothing to an order that is paid.
    pub fn give_up(&mut self) {
        self.is_given_up |=
            self.old_sale().is_none() && self.requests.iter().all(|it| self.sale(it.amount).is_none());
    }

    /// The till has verified a payment's receipt.
    pub fn handle_payment(&mut self, id: PaymentId, terms: &Terms, fit: Fit) {
        if fit == Fit::Right && !self.holds(id) {
            self.payments.push((id, *terms));
        }
    }

    /// A majority of the archives has shown these receipts, whose pay-backs have been handled. A payment among them with its
    /// reference of format 1 is the sale, unless that request had expired before the upgrade, or a till has turned the payment down.
    pub(super) fn handle_history(&mut self, shown: &[(PaymentId, Terms)]) {
        let Some(former) = self.former else { return };
        let mark = RequestReference::old_expiry_mark(&former);
        let has_expired = shown.iter().any(|(_, terms)| terms.kind() == Kind::Old && terms.reference == mark);
        let sale = shown.iter().find(|(id, terms)| terms.reference == former && !self.was_turned_down(*id));
        if let Some(&sale) = sale.filter(|_| !has_expired) {
            self.payments.insert(0, sale);
            self.former = None;
        }
    }

    /// The till has verified a pay-back's receipt.
    pub fn handle_return(&mut self, returned: Returned) {
        if !self.holds(returned.id) {
            self.returns.push(returned);
        }
    }

    /// The till has verified that the request with this reference has expired.
    pub fn handle_expired(&mut self, reference: &Reference) {
        // For a request of format 1, archives say only that its time has passed. So it has not expired if the order has a sale.
        if self.old.is_some() && self.requests.iter().any(|it| self.sale(it.amount).is_some()) {
            return;
        }
        self.requests.iter_mut().for_each(|it| it.has_expired |= it.reference == *reference);
    }

    /// Where a request stands. A payment for any request of the same label and amount pays it.
    pub fn state(&self, request: &PaymentRequest) -> RequestState {
        let has_expired = self.requests.iter().any(|it| it.reference == request.reference && it.has_expired);
        match self.sale(request.amount) {
            _ if self.is_given_up => RequestState::GivenUp,
            Some((id, _)) => RequestState::Paid(id),
            None if let Some(id) = self.old_sale() => RequestState::Paid(id),
            None if has_expired => RequestState::Expired,
            None => RequestState::Open,
        }
    }

    /// What a payment is, which has been [handled](Self::handle_payment).
    pub fn disposition(&self, id: PaymentId, terms: &Terms, fit: Fit) -> Disposition {
        let was_turned_down = self.was_turned_down(id);
        let is_sale = || self.sale(terms.amount).is_some_and(|(sale, _)| sale == id);
        match fit {
            Fit::Right if self.is_given_up => Disposition::GivenUp,
            Fit::Right if is_sale() && !was_turned_down => Disposition::Paid,
            Fit::Right => Disposition::Duplicate,
            Fit::WrongDates => Disposition::Late,
            Fit::WrongAmount => Disposition::WrongAmount,
            // This till has lost a request of format 1. The pay-back shows that some till held it, and turned the payment down.
            Fit::Unrelated if was_turned_down => Disposition::WrongAmount,
            Fit::Unrelated => Disposition::Unrequested,
        }
    }

    /// If the payment is to go back: the payments of which the shop must still have one whenever the pay-back is signed.
    /// There are none for a wrong payment.
    pub fn owed(&self, id: PaymentId, terms: &Terms, fit: Fit) -> Option<Vec<Terms>> {
        if !self.disposition(id, terms, fit).is_paid_back() {
            return None;
        }
        match fit {
            Fit::Right if self.is_given_up => Some(Vec::new()),
            Fit::Right if self.old_sale().is_some() => Some(Vec::new()),
            Fit::Right => self.sale(terms.amount).filter(|(sale, _)| *sale != id).map(|(_, sale)| vec![sale]),
            Fit::WrongDates | Fit::WrongAmount | Fit::Unrelated => Some(Vec::new()),
        }
    }

    /// How much of a payment is known to have gone back.
    pub fn returned(&self, id: PaymentId) -> Amount {
        Returned::total(&self.returns, id)
    }

    /// The reference of the request that was opened last.
    pub(super) fn latest(&self) -> Option<Reference> {
        self.requests.last().map(|it| it.reference)
    }

    /// What the request with this reference asks for, if this till has opened it.
    pub(super) fn amount_of(&self, reference: &Reference) -> Option<Amount> {
        self.requests.iter().find(|it| it.reference == *reference).map(|it| it.amount)
    }

    /// Whether the till has had the receipt of this right payment or pay-back, and needs no other.
    pub(super) fn holds(&self, id: PaymentId) -> bool {
        self.payments().any(|held| held == id) || self.returns.iter().any(|it| it.id == id)
    }

    /// The right payments.
    pub(super) fn payments(&self) -> impl Iterator<Item = PaymentId> {
        self.payments.iter().map(|(id, _)| *id)
    }

    /// The first right payment that has not gone back in full, or else the first that the merchant chose to refund.
    fn sale(&self, amount: Amount) -> Option<(PaymentId, Terms)> {
        let right = self.payments.iter().filter(|(_, terms)| terms.amount == amount);
        let right = right.filter(|(id, terms)| {
            self.old_sale().is_none_or(|sale| sale == *id)
                && self.old_fit(*id, terms).is_none_or(|fit| fit == Fit::Right)
        });
        right.min_by_key(|(id, _)| (self.was_turned_down(*id), self.returned(*id) >= amount)).copied()
    }

    fn was_turned_down(&self, id: PaymentId) -> bool {
        self.returns.iter().any(|it| it.original == id && it.is_automatic)
    }
}
