//! What a till remembers of one label, from which a [`Sale`] is judged. No I/O and no clock.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Amount, Fit, Kind, PayBack, PaymentId, PaymentRequest, Reference, RequestReference, Terms, Timestamp,
    wire,
};

use super::sale::{Asked, GivingUp, Lifetime, Received, RequestState, Ruling, Sale, Sight, Verdict};
use super::vote_times::VoteTimes;

/// Begins the key of an order of format 1. No label has this character.
const OLD: char = char::REPLACEMENT_CHARACTER;

/// Anyone can make up a nonce, so an order keeps only so many payments that fit no secret.
const MAX_STRAYS: usize = 8;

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

/// A right payment for a sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SalePayment {
    /// Its id.
    pub id: PaymentId,
    /// How much of it has gone back, or `None` if too few archives answered to tell.
    pub returned: Option<Amount>,
}

/// A request that this till has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Opened {
    reference: Reference,
    amount: Amount,
    has_expired: bool,
}

/// Names the run of a process that opens a request. Only that run may give the request up, so it need not ask whether anyone has.
///
/// It is drawn at the start and never read from a disk, since nothing on a disk tells a folder from a snapshot of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opener(pub u128);

impl Opener {
    /// The expiry and lifetime of a new request that can be given up. Two tills that open one label at one moment must not make the
    /// same request, since each would take it for its own. So `random` picks one of a million, up to a second longer.
    pub fn dates(expires_at: Timestamp, lifetime: Duration, random: u64) -> (Timestamp, Duration) {
        let expires_at = expires_at + Duration::from_millis(random % 1000);
        (
            RequestReference::expiry_near(expires_at, true),
            lifetime + Duration::from_secs(1 + random / 1000 % 1000),
        )
    }
}

/// A request that can be given up, which this till has opened or seen paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Revocable {
    reference: Reference,
    giving_up: GivingUp,
    /// The run that opened it. Earlier rows name a folder here, which is no run.
    opener: Option<u128>,
    /// The same, until it is about to sign the decision to give it up.
    run: Option<u128>,
}

/// What a row has after the order's first fields, if anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Annex {
    revocables: Vec<Revocable>,
    /// The latest [`VoteTimes::held_at`] of the right payments.
    paid_at: Timestamp,
    /// In a row with an old key: the stem of the order that has found its sale under that key.
    pub moved_to: Option<String>,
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
    /// Whether the whole label was given up by a release that put no decision in the log.
    is_given_up: bool,
    /// Present if its one request is of format 1.
    old: Option<Old>,
    /// The reference that it would have had in format 1, until the till has found a sale under it.
    pub(super) former: Option<Reference>,
    #[serde(skip)]
    pub(super) annex: Annex,
    /// The requests that [were saved as paid](Asked::was_paid). A row has them after its annex.
    #[serde(skip)]
    were_paid: Vec<Reference>,
    /// An earlier release saved a time with each right payment, and compared that with an expiry in place of its deadline. Its
    /// endings stand, so these still count. A row has them next.
    #[serde(skip)]
    came: Vec<(PaymentId, Timestamp)>,
    /// Payments that name the label, and fitted no secret when they came, or no request of format 1. A row has them last.
    #[serde(skip)]
    pub(super) strays: Vec<(PaymentId, Terms)>,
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

    /// What is saved under `key`.
    pub(super) fn to_row(&self, key: &str) -> Vec<u8> {
        wire::encode(&(key, self, &self.annex, &self.were_paid, &self.came, &self.strays)).into()
    }

    /// The key and the order of a row that any release has saved.
    pub(super) fn from_row(row: &[u8]) -> Option<(String, Self)> {
        if let Ok((key, order, annex, were_paid, came, strays)) = wire::decode::<(_, Self, _, _, _, _)>(row) {
            return Some((key, Self { annex, were_paid, came, strays, ..order }));
        }
        if let Ok((key, order, annex, were_paid, came)) = wire::decode::<(_, Self, _, _, _)>(row) {
            return Some((key, Self { annex, were_paid, came, ..order }));
        }
        if let Ok((key, order, annex)) = wire::decode::<(_, Self, _)>(row) {
            return Some((key, Self { annex, ..order }));
        }
        if let Ok((key, order, annex, were_paid)) = wire::decode::<(_, Self, _, _)>(row) {
            return Some((key, Self { annex, were_paid, ..order }));
        }
        // The release that wrote no annex let any right payment pay every request of its order.
        let (key, order): (_, Self) = wire::decode(row).ok()?;
        let is_paid = |it: &&Opened| order.payments.iter().any(|(_, terms)| terms.amount == it.amount);
        let were_paid = order.requests.iter().filter(is_paid).map(|it| it.reference).collect();
        Some((key, Self { were_paid, ..order }))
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
    /// knows its expiry. So if it was open at the upgrade, a late payment is [the sale](Self::handle_history) here as at any other till,
    /// unless the expiry is in the log.
    pub(super) fn old_fit(&self, id: PaymentId, terms: &Terms) -> Option<Fit> {
        let (old, request) = self.old.zip(self.requests.first())?;
        RequestReference::parse_old(&terms.reference)?;
        // A payment of format 1 has no deadline, so only its pay-back shows that it came too late.
        let is_in_time = !request.has_expired
            && match terms.kind() {
                Kind::Old => {
                    (terms.issued_at <= old.expires_at || self.holds(id)) && !self.was_turned_down(id)
                }
                _ => terms.deadline <= old.expires_at || self.holds(id),
            };
        Some(match (terms.reference == request.reference, terms.amount == request.amount) {
            (true, true) if is_in_time || self.old_sale().is_some() => Fit::Right,
            (true, true) if old.end.is_some() || self.was_turned_down(id) => Fit::WrongDates,
            (true, false) => Fit::WrongAmount,
            _ => Fit::Unrelated,
        })
    }

    /// The reference of format 1 under which it may yet turn out to have been paid.
    pub(super) fn sought(&self) -> Option<Reference> {
        let is_open = self.old.is_some_and(|old| old.end.is_none()) && self.payments.is_empty();
        self.former.or(self.requests.first().filter(|it| is_open && !it.has_expired).map(|it| it.reference))
    }

    /// How a payment stands to its request, given what the till's secrets make of it. The order also knows each request for which
    /// it has a right payment.
    pub(super) fn fit(&self, id: PaymentId, terms: &Terms, by_secrets: Fit) -> Fit {
        let by_payments = || {
            let (_, right) = self.payments.iter().find(|(_, it)| it.reference == terms.reference)?;
            Some(match PaymentRequest::named(right.payee, right.amount, right.reference)? {
                request if request.is_paid_by(terms) => Fit::Right,
                _ if terms.kind() != Kind::Transfer => Fit::Unrelated,
                request if request.amount == terms.amount => Fit::WrongDates,
                _ => Fit::WrongAmount,
            })
        };
        let by_secrets = Some(by_secrets).filter(|&fit| fit != Fit::Unrelated);
        self.old_fit(id, terms).or(by_secrets).or_else(by_payments).unwrap_or(Fit::Unrelated)
    }

    fn old_sale(&self) -> Option<PaymentId> {
        if let OldEnd::Paid(id) = self.old?.end? { Some(id) } else { None }
    }

    /// The till has opened this request. It fails with the order's amount, if that is another.
    pub fn open(&mut self, request: &PaymentRequest, opener: Option<Opener>) -> Result<(), Amount> {
        let PaymentRequest { reference, amount, .. } = *request;
        if let Some(other) = self.requests.iter().find(|it| it.amount != amount) {
            return Err(other.amount);
        }
        if self.amount_of(&reference).is_none() {
            self.note_revocable(reference, opener);
            self.requests.push(Opened { reference, amount, has_expired: false });
        }
        Ok(())
    }

    fn note_revocable(&mut self, reference: Reference, opener: Option<Opener>) {
        if RequestReference::parse(&reference).is_some_and(|it| it.is_revocable())
            && self.revocable(&reference).is_none()
        {
            let run = opener.map(|it| it.0);
            self.annex.revocables.push(Revocable {
                reference,
                giving_up: GivingUp::Possible,
                opener: run,
                run,
            });
        }
    }

    fn revocable(&mut self, reference: &Reference) -> Option<&mut Revocable> {
        self.annex.revocables.iter_mut().find(|it| it.reference == *reference)
    }

    /// Whether this `run` is the one that may give the request up.
    pub fn is_revocable_by(&self, reference: &Reference, run: u128) -> bool {
        self.annex.revocables.iter().any(|it| it.reference == *reference && it.opener == Some(run))
    }

    /// Whether that run has come as far as the decision, which may then still be confirmed.
    pub(super) fn was_being_decided(&self, reference: &Reference) -> bool {
        let is_it = |it: &Revocable| it.reference == *reference && it.opener.is_some() && it.run.is_none();
        self.annex.revocables.iter().any(is_it)
    }

    /// Says whether that run may still decide to. If so, save the order before signing the decision. Until then the run that opened
    /// the request ends it without asking, so a notice that loses to a payment holds up none of its takings.
    pub fn begin_deciding(&mut self, reference: &Reference) -> bool {
        let has_expired = self.has_expired(reference);
        let open = self.revocable(reference).filter(|it| it.giving_up == GivingUp::Possible && !has_expired);
        open.map(|it| it.run = None).is_some()
    }

    /// The till has verified the receipt of the shop's decision.
    pub fn handle_given_up(&mut self, reference: &Reference) {
        self.revocable(reference).into_iter().for_each(|it| it.giving_up = GivingUp::Done);
    }

    /// The requests that may have been given up without this `run` knowing.
    pub fn in_doubt(&self, run: u128) -> Vec<Reference> {
        let open = self.annex.revocables.iter().filter(|it| it.giving_up == GivingUp::Possible);
        open.filter(|it| it.run != Some(run)).map(|it| it.reference).collect()
    }

    /// The archives must have caught up beyond this to rule that out.
    pub fn paid_at(&self) -> Timestamp {
        self.annex.paid_at
    }

    /// Rules out giving up each paid request that this `run` opened, or for which no decision `can_come`.
    pub(super) fn rule_out(&mut self, run: u128, can_come: impl Fn(&Reference) -> bool) {
        let is_due = |order: &Self, it: &Revocable| {
            it.giving_up == GivingUp::Possible
                && (it.run == Some(run) || !can_come(&it.reference))
                && order.is_surely_claimed(&it.reference)
        };
        while let Some(at) = self.annex.revocables.iter().position(|it| is_due(self, it)) {
            self.annex.revocables[at].giving_up = GivingUp::RuledOut;
        }
    }

    /// Whether a till that finds these payments will never give the request up.
    fn is_surely_claimed(&self, reference: &Reference) -> bool {
        let by_another = self.request(reference).is_some_and(|request| {
            let Sale { asked, payments, .. } = self.sale_of(&request, Lifetime::Unseen, Sight::Disk);
            payments
                .iter()
                .any(|it| it.giving_up == GivingUp::RuledOut && asked.is_some_and(|own| it.claims(&own)))
        });
        by_another || self.payments.iter().any(|(_, terms)| terms.reference == *reference)
    }

    /// A request that was opened here, once there is a payment to say who its payee is.
    fn request(&self, reference: &Reference) -> Option<PaymentRequest> {
        PaymentRequest::named(self.payments.first()?.1.payee, self.amount_of(reference)?, *reference)
    }

    /// Whether [`Self::handle_payment`] would change the order.
    pub(super) fn lacks(&self, id: PaymentId, terms: &Terms, fit: Fit) -> bool {
        match self.fit(id, terms, fit) {
            Fit::Right => !self.holds(id),
            Fit::Unrelated if Self::key_of(&terms.reference).is_some() => {
                self.strays.len() < MAX_STRAYS && self.strays.iter().all(|it| it.0 != id)
            }
            _ => false,
        }
    }

    /// This `run` of the till has verified a payment's receipt.
    pub fn handle_payment(&mut self, id: PaymentId, terms: &Terms, fit: Fit, votes: VoteTimes, run: u128) {
        if !self.lacks(id, terms, fit) {
            return;
        }
        if self.fit(id, terms, fit) == Fit::Unrelated {
            return self.strays.push((id, *terms));
        }
        self.payments.push((id, *terms));
        self.annex.paid_at = self.annex.paid_at.max(votes.held_at);
        self.note_revocable(terms.reference, None);
        self.rule_out(run, |_| true);
    }

    /// A majority of the archives has shown these receipts, whose pay-backs have been handled. A payment among them with its
    /// reference of format 1 is the sale, unless that request has been marked as expired, or a till has turned the payment down.
    pub(super) fn handle_history(&mut self, shown: &[(PaymentId, Terms)]) {
        let Some(former) = self.sought() else { return };
        let mark = RequestReference::old_expiry_mark(&former);
        let has_expired = shown.iter().any(|(_, terms)| terms.is_self_payment() && terms.reference == mark);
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

    /// The till has verified that this request has expired.
    pub(super) fn handle_expired(&mut self, request: &PaymentRequest) {
        // The archives sign for this request alone, and another may have paid its order.
        if !self.verdict(request, Lifetime::Unseen, Sight::Disk).is_claimed {
            self.requests.iter_mut().for_each(|it| it.has_expired |= it.reference == request.reference);
        }
    }

    /// Where a request stands, by what is saved.
    pub fn state(&self, request: &PaymentRequest) -> RequestState {
        self.verdict(request, Lifetime::Unseen, Sight::Disk).state
    }

    /// Whether it has just one request, which this `run` need not doubt, and no payment but the right ones.
    pub(super) fn is_plain(&self, run: u128) -> bool {
        let is_alone = self.requests.len() == 1 && self.strays.is_empty() && self.returns.is_empty();
        is_alone && self.old.is_none() && !self.is_given_up && self.in_doubt(run).is_empty()
    }

    /// Where a request stands at a till that hears all payments, if the sale is ordinary. It is then open and in time, or has been
    /// paid by its only payment, which is the caller's [`news`](super::is_news). Nothing has gone back.
    pub fn unasked(
        &self,
        request: &PaymentRequest,
        run: u128,
        now: Timestamp,
        news: Option<PaymentId>,
    ) -> Option<RequestState> {
        let state = self.verdict(request, Lifetime::Unseen, Sight::Whole).state;
        let is_ordinary = match (state, &self.payments[..]) {
            (RequestState::Open, []) => now < request.expires_at,
            (RequestState::Paid, [(id, terms)]) => news == Some(*id) && terms.reference == request.reference,
            _ => false,
        };
        (is_ordinary && self.is_plain(run)).then_some(state)
    }

    /// The judgement of a request's sale.
    pub fn verdict(&self, request: &PaymentRequest, lifetime: Lifetime, sight: Sight) -> Verdict {
        self.sale_of(request, lifetime, sight).judge()
    }

    /// The right payments of this amount, and what is known to have gone back of each.
    pub fn payments_of(&self, amount: Amount, sight: Sight) -> Vec<SalePayment> {
        let ids = self.payments().filter(|&id| self.terms(id).is_none_or(|it| it.amount == amount));
        ids.map(|id| SalePayment { id, returned: sight.vouches_for(self.returned(id), amount) }).collect()
    }

    /// The payment that stands for the sale at this till. Another till may have another.
    pub fn sold_by(&self, amount: Amount) -> Option<PaymentId> {
        self.sale(amount, None, Sight::Disk).sold_by()
    }

    /// What a payment is, which has been [handled](Self::handle_payment).
    pub fn ruling(&self, id: PaymentId, terms: &Terms, fit: Fit, sight: Sight) -> Ruling {
        let mut sale = self.sale(terms.amount, None, sight);
        let at = sale.payments.iter().position(|it| it.id == id).unwrap_or_else(|| {
            sale.payments.push(self.received(id, terms, fit, None));
            sale.payments.len() - 1
        });
        sale.judge().rulings[at]
    }

    fn sale_of(&self, request: &PaymentRequest, lifetime: Lifetime, sight: Sight) -> Sale {
        let PaymentRequest { reference, amount, expires_at, .. } = *request;
        let lifetime = if self.has_expired(&reference) { Lifetime::Unpaid } else { lifetime };
        let was_paid = self.were_paid.contains(&reference);
        let asked = Some(Asked { expires_at, giving_up: self.giving_up(&reference), lifetime, was_paid });
        Sale { asked, ..self.sale(amount, Some(&reference), sight) }
    }

    pub(super) fn sale(&self, amount: Amount, asked: Option<&Reference>, sight: Sight) -> Sale {
        let right = self.payments.iter().filter(|(_, terms)| terms.amount == amount);
        let payments = right.map(|(id, terms)| self.received(*id, terms, Fit::Right, asked)).collect();
        Sale { amount, asked: None, payments, fixed: self.old_sale(), sight }
    }

    fn received(&self, id: PaymentId, terms: &Terms, fit: Fit, asked: Option<&Reference>) -> Received {
        // A reference of format 1 bounds no deadline.
        let own = RequestReference::parse(&terms.reference).map_or(terms.issued_at, |_| terms.deadline);
        Received {
            id,
            deadline: self.came.iter().find(|it| it.0 == id).map_or(own, |it| it.1),
            fit: self.fit(id, terms, fit),
            names_asked: asked == Some(&terms.reference),
            giving_up: self.giving_up(&terms.reference),
            returned: self.returned(id),
            was_turned_down: self.was_turned_down(id),
        }
    }

    fn giving_up(&self, reference: &Reference) -> GivingUp {
        match self.annex.revocables.iter().find(|it| it.reference == *reference) {
            _ if self.is_given_up => GivingUp::Done,
            revocable => revocable.map_or(GivingUp::RuledOut, |it| it.giving_up),
        }
    }

    /// The terms of one of its right payments.
    pub fn terms(&self, id: PaymentId) -> Option<Terms> {
        self.payments.iter().find(|(held, _)| *held == id).map(|&(_, terms)| terms)
    }

    /// How much of a payment is known to have gone back.
    pub fn returned(&self, id: PaymentId) -> Amount {
        Returned::total(&self.returns, id)
    }

    /// The reference of the request that was opened last.
    pub(super) fn latest(&self) -> Option<Reference> {
        self.requests.last().map(|it| it.reference)
    }

    /// The reference that it has for the same dates, perhaps from an earlier key.
    pub(super) fn twin_of(&self, reference: &Reference) -> Option<Reference> {
        let dates = |it: &Reference| RequestReference::parse(it).map(|it| (it.expires_at, it.lifetime_s));
        self.requests.iter().map(|it| it.reference).find(|it| dates(it) == dates(reference))
    }

    /// What the request with this reference asks for, if this till has opened it.
    pub(super) fn amount_of(&self, reference: &Reference) -> Option<Amount> {
        self.requests.iter().find(|it| it.reference == *reference).map(|it| it.amount)
    }

    /// Whether the till has had the receipt of this right payment or pay-back, and needs no other.
    pub(super) fn holds(&self, id: PaymentId) -> bool {
        self.terms(id).is_some() || self.returns.iter().any(|it| it.id == id)
    }

    /// The right payments.
    pub(super) fn payments(&self) -> impl Iterator<Item = PaymentId> {
        self.payments.iter().map(|(id, _)| *id).chain(self.old_sale().filter(|&id| !self.holds(id)))
    }

    fn has_expired(&self, reference: &Reference) -> bool {
        self.requests.iter().any(|it| it.reference == *reference && it.has_expired)
    }

    fn was_turned_down(&self, id: PaymentId) -> bool {
        self.returns.iter().any(|it| it.original == id && it.is_automatic)
    }
}
