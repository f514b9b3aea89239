//! The one judgement of a sale: how its request stands, what each payment is, and what is owed back. No I/O and no clock.
//!
//! With any number of tills, restarts and old copies:
//!
//! 1. If any till calls a sale paid, the shop keeps one payment for it, unless the merchant refunds that.
//! 2. A payment that a till says goes back does go back, once.
//! 3. A request's ending never changes.
//! 4. "Nothing returned" is said only when it is known.
//!
//! So each answer rests on a fact that every till can find, and is "not known yet" without it. Which of two right payments the shop
//! keeps is no such fact, so no answer names it. Each till aims to keep the first that it heard of, and the wallet returns one only
//! while it has the other. See journal/wallets/one-judgement-of-a-sale.md.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, Fit, PaymentId, Timestamp};

/// Where a payment request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    /// The request can still be paid, or the archives have yet to show how it ended.
    Open,
    /// The money came, and the shop keeps one payment for the sale. That stays true if it is refunded.
    Paid,
    /// A majority of the archives have signed that no payment for this request can be confirmed.
    Expired,
    /// The merchant gave the request up before it was paid. Any payment for it goes back.
    GivenUp,
    /// It can no longer be paid, and most archives have lost the history that would show whether it was. A payer's receipt
    /// still pays it.
    Unknown,
}

impl RequestState {
    /// What the command line and the shop's API call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Paid => "paid",
            Self::Expired => "expired",
            Self::GivenUp => "given_up",
            Self::Unknown => "unknown",
        }
    }
}

/// What a payment is to a till.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    /// It names no request, and the bank does not pay it back.
    Unrequested,
    /// It is not known yet whether the shop keeps it. Deliver nothing for it, and ask again later. Either it names no request,
    /// and the bank has not ruled out that it came before the account was opened; or it names a request of a secret that this till
    /// lacks, and may have gone back; or its order has an earlier payment, and neither has gone back yet; or too few archives answer, for which
    /// [`Takings`](super::Takings) waits instead.
    Doubtful,
    /// The sale that it names is paid. Deliver once for each label: if there is a second payment, the shop may keep either.
    Paid,
    /// Its dates do not fit its request: its payer let it live past the expiry.
    Late,
    /// Its order was paid by another.
    Duplicate,
    /// Its request was for another amount.
    WrongAmount,
    /// Its request had been given up.
    GivenUp,
}

impl Disposition {
    /// Whether the till pays such a payment back.
    pub fn is_paid_back(self) -> bool {
        matches!(self, Self::Late | Self::Duplicate | Self::WrongAmount | Self::GivenUp)
    }
}

/// Whether a request is given up. Only `Possible` ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GivingUp {
    /// Some till may have given it up, or may yet.
    Possible,
    /// None has, and none can.
    RuledOut,
    /// The shop's decision has a receipt.
    Done,
}

impl GivingUp {
    /// Whether a request that was paid or expired at `ended_at`, and for which the archives show no decision, can never have one. They have `caught_up_to` a time, and
    /// show notices with these deadlines.
    ///
    /// A notice that they lack is later than that, so whoever gave it finds the payment or the expiry, and decides nothing.
    pub fn is_ruled_out(ended_at: Timestamp, notices: &[Timestamp], caught_up_to: Timestamp) -> bool {
        notices.iter().chain([&ended_at]).all(|&time| time < caught_up_to)
    }
}

/// How well a till knows a sale's pay-backs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sight {
    /// By its disk alone, which may be an old copy.
    #[default]
    Disk,
    /// An archive has listed them, or the till has been running since before the payment. It may lack the latest.
    Partial,
    /// A majority of the archives, up to date and with no hole there, has listed them. Or the payment has only just been made.
    Whole,
}

impl Sight {
    /// What a till says has gone back of a payment's `amount`, given the sum that it knows of.
    pub fn vouches_for(self, returned: Amount, amount: Amount) -> Option<Amount> {
        Some(returned).filter(|it| self == Self::Whole || *it >= amount)
    }
}

/// What the archives have shown of a request's whole lifetime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lifetime {
    /// Not all of it yet.
    #[default]
    Unseen,
    /// A majority has listed every payment in it.
    Listed,
    /// A majority has signed that nothing paid the request, and the till then knew of nothing that paid its order.
    Unpaid,
    /// All have passed it, and most have lost a part.
    Lost,
}

/// The request that is asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Asked {
    pub expires_at: Timestamp,
    pub giving_up: GivingUp,
    pub lifetime: Lifetime,
    /// Whether it was saved as paid by a release in which any payment for its sale paid it.
    #[serde(default)]
    pub was_paid: bool,
}

/// A payment whose receipt the till has verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Received {
    /// Its id.
    pub id: PaymentId,
    /// It pays the sale's other requests that expire no earlier than this.
    pub deadline: Timestamp,
    /// How it stands to the request that it names.
    pub fit: Fit,
    /// Whether that is the request that is asked about, and not another of the same sale.
    pub names_asked: bool,
    /// Of the request that it names.
    pub giving_up: GivingUp,
    /// The sum of the pay-backs of it that the till has verified.
    pub returned: Amount,
    /// Whether one of those was made unasked.
    pub was_turned_down: bool,
}

/// All that a till knows of one label and amount.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Sale {
    /// The amount of each payment.
    pub amount: Amount,
    /// The request whose state is wanted, if any.
    pub asked: Option<Asked>,
    /// In the order in which the till heard of them.
    pub payments: Vec<Received>,
    /// The payment that ended the sale under format 1, which no other can replace.
    pub fixed: Option<PaymentId>,
    /// How complete the payments' `returned` are.
    pub sight: Sight,
}

/// Why it is not known yet what a payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaits {
    /// The archives must be asked.
    Archives,
    /// The shop has two payments for one sale, and a till with the key has yet to return one.
    PayBack,
}

/// Whether a till with the key is to pay a payment back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Debt {
    /// It stays.
    Nothing,
    /// All that is left of it goes back.
    All,
    /// The same, but only if this other payment has not gone back in full when the wallet signs.
    WhileKept(PaymentId),
    /// It stays. This other payment, which the till may have passed as the sale's, goes back while it does.
    Displaces(PaymentId),
    /// Ask the archives first.
    Unknown,
}

/// What one payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ruling {
    /// What to tell the shop.
    pub disposition: Result<Disposition, Awaits>,
    /// What to do with the money.
    pub debt: Debt,
    /// How much has gone back, unless more may have.
    pub returned: Option<Amount>,
}

/// What [`Sale::judge`] finds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Of the request that is asked about.
    pub state: RequestState,
    /// Of the sale, which any of its requests can pay. It is only ever open or paid.
    pub sale: RequestState,
    /// How much of the sale's price has been refunded, unless more may have been. A duplicate that goes back does not count.
    pub returned: Option<Amount>,
    /// Whether a payment keeps the request from expiring, though perhaps not one that is known to pay it.
    pub is_claimed: bool,
    /// One for each payment.
    pub rulings: Vec<Ruling>,
}

impl Verdict {
    /// Whether the sale is open only because the archives have yet to show whether a payment's request was given up.
    pub fn may_be_paid(&self) -> bool {
        self.sale == RequestState::Open && self.rulings.iter().any(|it| it.debt == Debt::Unknown)
    }
}

/// What [`Sale::to_refund`] finds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ToRefund {
    /// The label stands for this payment alone.
    Payment(PaymentId),
    /// There is nothing to refund.
    Unpaid,
    /// The archives have yet to show whether a payment's request was given up.
    Unknown,
    /// A duplicate must go back first, or a whole refund would make it the sale.
    Duplicate {
        /// The duplicate.
        id: PaymentId,
        /// It goes back only while the shop has this one.
        kept: PaymentId,
    },
    /// The merchant has refunded one of these in full. Nothing says whether that was as the sale or as its duplicate.
    Ambiguous(Vec<PaymentId>),
}

impl Received {
    fn may_pay(&self) -> bool {
        self.fit == Fit::Right && self.giving_up != GivingUp::Done
    }

    /// What has gone back of it, once that is known to be a refund of the sale.
    fn refunded(&self) -> Amount {
        if self.giving_up == GivingUp::RuledOut { self.returned } else { Amount(0) }
    }

    /// A payment for another request of the sale pays this one too, unless it could outlive this. So the archives, which sign an
    /// expiry only once each such payment has ended, have shown it to every till. No vote's time and no clock decides.
    pub(super) fn claims(&self, asked: &Asked) -> bool {
        self.may_pay() && (self.names_asked || asked.was_paid || self.deadline <= asked.expires_at)
    }
}

impl Sale {
    /// Judges it.
    pub fn judge(&self) -> Verdict {
        let kept = self.kept();
        let sold_by = self.sold_by();
        let sale = sold_by.map_or(RequestState::Open, |_| RequestState::Paid);
        let returned = |id| self.payments.iter().find(|it| it.id == id).map_or(Amount(0), |it| it.returned);
        Verdict {
            state: self.asked.map_or(RequestState::Open, |asked| self.state(&asked, kept, sale)),
            sale,
            returned: sold_by.map_or(Some(Amount(0)), |id| self.sight.vouches_for(returned(id), self.amount)),
            is_claimed: self.asked.is_some_and(|asked| self.payments.iter().any(|it| it.claims(&asked))),
            rulings: self.payments.iter().map(|payment| self.ruling(payment, kept)).collect(),
        }
    }

    /// What a refund by the label means. A refund in the log names a payment and no sale, so a label stands for a payment only once
    /// every other has been turned down, or is among those that the bank has returned in full.
    pub fn to_refund(&self, returned_by_bank: &[PaymentId]) -> ToRefund {
        let own = Vec::from_iter(self.candidates().filter(|it| !returned_by_bank.contains(&it.id)));
        match (self.sold_by(), &own[..]) {
            (Some(id), _) if self.fixed.is_some() => ToRefund::Payment(id),
            _ if own.iter().any(|it| it.giving_up == GivingUp::Possible) => ToRefund::Unknown,
            (None, _) => ToRefund::Unpaid,
            (Some(id), []) => ToRefund::Payment(id),
            (_, [only]) => ToRefund::Payment(only.id),
            _ if own.iter().any(|it| it.returned >= self.amount) => {
                ToRefund::Ambiguous(own.iter().map(|it| it.id).collect())
            }
            (Some(kept), [first, second, ..]) => {
                ToRefund::Duplicate { id: if first.id == kept { second.id } else { first.id }, kept }
            }
        }
    }

    fn candidates(&self) -> impl Iterator<Item = &Received> {
        self.payments.iter().filter(|it| it.may_pay() && !it.was_turned_down)
    }

    /// Of the right payments that have not gone back in full, the first with the greatest refund, since keeping another would undo
    /// that. Or else the first that the merchant chose to refund.
    fn kept(&self) -> Result<Option<PaymentId>, Awaits> {
        match self.candidates().min_by_key(|it| (it.returned >= self.amount, Reverse(it.refunded()))) {
            _ if self.fixed.is_some() => Ok(self.fixed),
            Some(first) if first.giving_up == GivingUp::Possible => Err(Awaits::Archives),
            first => Ok(first.map(|it| it.id)),
        }
    }

    /// What is owed because of a payment that was heard before the kept one. One that may have been given up may also turn out to
    /// be the sale, and one that was turned down may have parts to go. So the kept one must not be passed as owing nothing.
    fn displaced_by(&self, kept: PaymentId) -> Option<Debt> {
        let earlier = || self.payments.iter().take_while(|it| it.id != kept);
        let rivals = || earlier().filter(|it| it.may_pay() && it.returned < self.amount);
        let displaced = rivals().find(|it| it.giving_up == GivingUp::RuledOut);
        displaced.map(|it| Debt::Displaces(it.id)).or(rivals().next().map(|_| Debt::Unknown))
    }

    /// The payment that stands for the sale at this till, if the sale is paid. Another till may have another.
    pub(super) fn sold_by(&self) -> Option<PaymentId> {
        // A refunded payment stays the sale's until another is known to take its place.
        let refunded = || self.candidates().find(|it| it.refunded() >= self.amount).map(|it| it.id);
        self.kept().unwrap_or_else(|_| refunded())
    }

    fn state(
        &self,
        asked: &Asked,
        kept: Result<Option<PaymentId>, Awaits>,
        sale: RequestState,
    ) -> RequestState {
        let claims = || self.payments.iter().filter(|it| it.claims(asked));
        let is_paid = asked.giving_up == GivingUp::RuledOut
            && (self.fixed.is_some() || claims().any(|it| it.giving_up == GivingUp::RuledOut));
        let is_named = claims().any(|it| it.names_asked);
        match (kept, asked.lifetime) {
            _ if asked.giving_up == GivingUp::Done => RequestState::GivenUp,
            (_, Lifetime::Unpaid) if !is_named => RequestState::Expired,
            _ if is_paid && sale != RequestState::Open => sale,
            // Every right payment went back unasked, so a till that left no decision in the log gave it up.
            (Ok(None), Lifetime::Listed) if is_named && self.sight == Sight::Whole => RequestState::GivenUp,
            (Ok(_), Lifetime::Lost) => RequestState::Unknown,
            _ => RequestState::Open,
        }
    }

    fn ruling(&self, payment: &Received, kept: Result<Option<PaymentId>, Awaits>) -> Ruling {
        let back = |disposition| (Ok(disposition), Debt::All);
        let (disposition, debt) = match (payment.fit, payment.giving_up, kept) {
            (Fit::WrongDates, ..) => back(Disposition::Late),
            (Fit::WrongAmount, ..) => back(Disposition::WrongAmount),
            // The pay-back shows that some till knew the request and turned the payment down, but not why.
            (Fit::Unrelated, ..) if payment.was_turned_down => back(Disposition::Doubtful),
            (Fit::Unrelated, ..) => (Ok(Disposition::Unrequested), Debt::Nothing),
            (_, GivingUp::Done, _) => back(Disposition::GivenUp),
            (_, GivingUp::Possible, _) => (Err(Awaits::Archives), Debt::Unknown),
            _ if payment.was_turned_down => back(Disposition::Duplicate),
            (.., Err(_) | Ok(None)) => (Err(Awaits::Archives), Debt::Unknown),
            // An old disk may have forgotten that this one went back as a duplicate.
            (.., Ok(Some(id))) if id == payment.id => (
                (self.sight > Sight::Disk).then_some(Disposition::Paid).ok_or(Awaits::Archives),
                self.displaced_by(id).unwrap_or(Debt::Nothing),
            ),
            _ if self.fixed.is_some() => back(Disposition::Duplicate),
            _ if payment.returned >= self.amount => (Ok(Disposition::Duplicate), Debt::Nothing),
            (.., Ok(Some(id))) => (Err(Awaits::PayBack), Debt::WhileKept(id)),
        };
        Ruling { disposition, debt, returned: self.sight.vouches_for(payment.returned, self.amount) }
    }
}
