//! Finding out what one received payment is to a till, and how much of it has gone back.

use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Amount, Fit, PROMISED, PayBack, PaymentId, PaymentRequest, RequestReference, Terms, Timestamp,
};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::findings::{FRESH, is_news};
use super::order::{Order, Returned};
use super::sale::{Awaits, Debt, Disposition, Ruling, Sight};
use super::standing::Ending;
use super::{Requests, VoteTimes};
use crate::{Error, Paid, PaymentState, Wallet};

/// For so long the takings wait at a second payment for one of the two to go back. The till with the key may be off, so it is then
/// called doubtful.
const PAY_BACK_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Judgement {
    pub disposition: Disposition,
    /// See [`Ruling::returned`].
    pub returned: Option<Amount>,
}

/// A received payment, and the order by which it is judged.
pub(super) struct Case {
    id: PaymentId,
    terms: Terms,
    fit: Fit,
    /// None if the payment names no order. The order is then not saved, and holds only the payment's pay-backs.
    key: Option<String>,
    pub order: Order,
}

impl Case {
    pub fn ruling(&self, sight: Sight) -> Ruling {
        let ruling = self.order.ruling(self.id, &self.terms, self.fit, sight);
        // The bank's own pay-backs have the automatic number too.
        let unrequested = Ruling { disposition: Ok(Disposition::Unrequested), debt: Debt::Nothing, ..ruling };
        if self.key.is_some() { ruling } else { unrequested }
    }
}

/// What the takings that are judged together have in common.
pub(super) struct Company {
    /// When their reader began. It may know of a refund of anything earlier.
    pub began_at: Timestamp,
    /// Whether they were saved before their reader began, have waited for it, or came while the till was behind. A slow clock could take those for new.
    pub has_waited: bool,
    /// Bounds the questions to the archives.
    pub questions: Arc<Semaphore>,
}

impl Requests {
    /// What a payment is to the till. This may ask the archives and, if it names no request, the bank.
    pub async fn disposition(&self, paid: &Paid) -> Result<Disposition, Error> {
        Ok(self.try_to_judge(paid, None, None, PROMISED).await?.disposition.unwrap_or(Disposition::Doubtful))
    }

    /// Whether the till [turns a payment down](Wallet::turn_down), whatever becomes of any other.
    pub async fn turns_down(&self, paid: &Paid) -> Result<bool, Error> {
        Ok(self.case_of(paid, None).await?.ruling(Sight::Disk).debt == Debt::All)
    }

    /// Whether the till takes a payment for its sale's, by what is on its disk. It may have gone back all the same.
    pub async fn would_keep(&self, paid: &Paid) -> Result<bool, Error> {
        Ok(self.case_of(paid, None).await?.ruling(Sight::Partial).disposition == Ok(Disposition::Paid))
    }

    /// Tells the till of a payment's pay-back with this number, if the wallet has its receipt. The archives may not have yet.
    pub async fn note_pay_back(&self, wallet: &Wallet, paid: &Paid, number: u16) -> Result<(), Error> {
        let mut case = self.case_of(paid, None).await?;
        let made =
            wallet.payments_for(case.terms.payer, PayBack { original: case.id, number }.reference())?;
        let made = made.iter().filter(|it| it.state == PaymentState::Confirmed);
        let returns = made.filter_map(|it| Returned::of(it.id, &it.payment.terms)).collect();
        self.add_returns(&mut case, returns).await?;
        case.key.inspect(|key| self.hearing.ring(key, None));
        Ok(())
    }

    /// Waits for the archives if it needs them. The payment's `order` may have just been read.
    pub(super) async fn judge_for_delivery(
        &self,
        paid: &Paid,
        mut order: Option<Order>,
        company: &Company,
    ) -> Result<Judgement, Error> {
        let (mut backoff, mut patience, warning, mut since) = (Backoff::new(), PROMISED, Once::new(), None);
        loop {
            let (asked_at, id) = (Instant::now(), paid.confirmation.id());
            let Ruling { disposition, returned, .. } =
                self.try_to_judge(paid, order.take(), Some(company), patience).await?;
            match disposition {
                Ok(disposition) => return Ok(Judgement { disposition, returned }),
                Err(Awaits::PayBack) if asked_at - *since.get_or_insert(asked_at) >= PAY_BACK_WAIT => {
                    return Ok(Judgement { disposition: Disposition::Doubtful, returned });
                }
                Err(Awaits::PayBack) => {}
                Err(Awaits::Archives) => warning.call_once(
                    || tracing::warn!(%id, "the till waits for the archives to say whether a sale has gone back"),
                ),
            }
            if asked_at.elapsed() >= patience {
                patience *= 2;
            }
            let _at_the_latest = timeout(PROMISED, backoff.wait()).await;
        }
    }

    /// Whether a payment of this time came since the till started. A slow clock must not make an older one pass for that.
    pub(super) fn was_running_at(&self, time: Timestamp) -> bool {
        (self.started_at..SystemClock.now() + FRESH).contains(&time)
    }

    /// Asks as little as it must.
    async fn try_to_judge(
        &self,
        paid: &Paid,
        order: Option<Order>,
        company: Option<&Company>,
        patience: Duration,
    ) -> Result<Ruling, Error> {
        let mut case = self.case_of(paid, order).await?;
        let confirmed_at = paid.confirmation.timestamp();
        let is_since_start = self.was_running_at(confirmed_at);
        let began_at = company.map_or(self.started_at, |it| it.began_at);
        let is_new = is_since_start && is_news(confirmed_at, began_at, SystemClock.now());
        let has_none = (is_new && !company.is_some_and(|it| it.has_waited))
            || !case.terms.can_be_paid_back()
            || (company.is_some() && Box::pin(self.survey(&mut case, began_at)).await?);
        let sight = match (has_none, is_since_start) {
            (true, _) => Sight::Whole,
            (_, true) => Sight::Partial,
            _ => Sight::Disk,
        };
        let mut ruling = case.ruling(sight);
        if !has_none || ruling.disposition.is_err() {
            let _turn = OptionFuture::from(company.map(|it| it.questions.acquire())).await;
            let heard = Box::pin(self.inquire(&mut case, patience)).await?;
            ruling = case.ruling(sight.max(heard));
            // The other payment may have been refunded, and this one be the sale.
            if heard == Sight::Disk {
                ruling.disposition = ruling.disposition.or(Err(Awaits::Archives));
            }
        }
        // A till with the secret of another of the account's keys may know the request, and pay this back.
        let may_be_requested = case.key.is_some() && RequestReference::parse(&case.terms.reference).is_some();
        // A request of format 1 has no expiry in its reference, so another till may take a late payment for the sale.
        let reference = case.terms.reference;
        let may_be_the_sale =
            case.order.sought() == Some(reference) || case.order.amount_of(&reference).is_some();
        if ruling.disposition == Ok(Disposition::Unrequested)
            && (may_be_requested || may_be_the_sale || !Box::pin(self.stays(paid)).await)
        {
            ruling.disposition = Ok(Disposition::Doubtful);
        }
        Ok(ruling)
    }

    /// Whether a survey that was made after `began_at` shows that nothing of the payment has gone back. The order also learns from
    /// it that its request was not given up.
    pub(super) async fn survey(&self, case: &mut Case, began_at: Timestamp) -> Result<bool, Error> {
        let (run, findings) =
            (self.run, self.surveyor.clear(&self.inquirer, case.id, &case.terms, began_at).await);
        let Some(findings) = findings else { return Ok(false) };
        if let Some(key) = case.key.as_ref().filter(|_| !case.order.in_doubt(run).is_empty()) {
            let teach = move |order: &mut Order| {
                findings.teach_marks(order, run);
                Ok(())
            };
            case.order = self.files.orders.update(key, teach).await?;
            self.hearing.ring(key, None);
        }
        Ok(true)
    }

    /// Asks the archives for the payment's pay-backs, or for all of its order if those are not enough to judge it by.
    pub(super) async fn inquire(&self, case: &mut Case, patience: Duration) -> Result<Sight, Error> {
        let Terms { payee, amount, reference, .. } = case.terms;
        let Ruling { disposition, debt, .. } = case.ruling(Sight::Whole);
        let needs_all = disposition.is_err() || matches!(debt, Debt::Displaces(_) | Debt::Unknown);
        if let Some(key) = case.key.as_ref().filter(|_| needs_all) {
            // The request's own state is not wanted, so its expiry plays no part.
            let request = PaymentRequest { payee, amount, reference, expires_at: Timestamp::ZERO };
            let (order, learned, _) =
                self.consult(key, request, Ending::NotAsked, Timestamp::ZERO, patience).await?;
            case.order = order;
            return Ok(learned.sight);
        }
        let findings = self.archives.returns(case.id, &case.terms, patience).await;
        let returns = findings.shown.iter().filter_map(|(id, terms, _)| Returned::of(*id, terms)).collect();
        self.add_returns(case, returns).await?;
        Ok(findings.sight())
    }

    async fn add_returns(&self, case: &mut Case, mut returns: Vec<Returned>) -> Result<(), Error> {
        returns.retain(|it| !case.order.holds(it.id));
        let key = case.key.as_ref().filter(|_| !returns.is_empty());
        let add = move |order: &mut Order| {
            returns.into_iter().for_each(|returned| order.handle_return(returned));
            Ok(())
        };
        match key {
            Some(key) => self.files.orders.update(key, add).await.map(|order| case.order = order),
            None => add(&mut case.order),
        }
    }

    async fn case_of(&self, paid: &Paid, order: Option<Order>) -> Result<Case, Error> {
        let votes = || Ok(VoteTimes::of(self.inquirer.network(), paid));
        self.case(paid.confirmation.id(), paid.receipt.payment().terms, order, votes).await
    }

    /// Finds a payment's order, unless that has just been read, and adds the payment if the order lacks it. It asks nobody.
    pub(super) async fn case(
        &self,
        id: PaymentId,
        terms: Terms,
        order: Option<Order>,
        votes: impl FnOnce() -> Result<VoteTimes, Error>,
    ) -> Result<Case, Error> {
        let unrequested = Case { id, terms, fit: Fit::Unrelated, key: None, order: Order::default() };
        let is_ours = terms.payee == self.account && !terms.is_self_payment();
        let Some(mut key) = Order::key_of(&terms.reference).filter(|_| is_ours).map(String::from) else {
            return Ok(unrequested);
        };
        let fit = match self.fit(&terms).await {
            Err(Error::NoWallet) => return Ok(unrequested),
            fit => fit?,
        };
        let mut order = match order {
            Some(order) => order,
            None => self.files.orders.read(&key).await?,
        };
        // An order may have requests of both formats. Judge the payment by the one that this till has opened.
        if fit == Fit::Right && order.latest().is_none() {
            for old_key in Vec::from_iter(Order::old_keys(&key)) {
                let old = self.files.orders.read(&old_key).await?;
                if old.is_old_for(terms.amount) {
                    (key, order) = (old_key, old);
                }
            }
        } else if let Some(stem) = order.annex.moved_to.clone().filter(|_| order.latest().is_none()) {
            let new = self.files.orders.read(&stem).await?;
            if new.holds(id) {
                (key, order) = (stem, new);
            }
        }
        if order.lacks(id, &terms, fit) {
            let (votes, run) = (votes()?, self.run);
            let add = move |order: &mut Order| {
                order.handle_payment(id, &terms, fit, votes, run);
                Ok(())
            };
            order = self.files.orders.update(&key, add).await?;
        }
        Ok(Case { id, terms, fit, key: Some(key), order })
    }

    /// Whether the bank has ruled out that it pays this payment back. Both times that are compared are some payment's own
    /// `issued_at`, so it does not matter whose clock is wrong.
    async fn stays(&self, paid: &Paid) -> bool {
        let Ok(until) = self.paid_back_until().await else { return false };
        Some(paid.receipt.payment().terms.issued_at) > until || self.inquirer.credit(paid).await.is_ok()
    }
}
