//! Learning how a request stands.

use std::time::Duration;

use futures_util::future::BoxFuture;
use tallyline_link::Backoff;
use tallyline_protocol::wire::LONGEST_RETRY_AFTER;
use tallyline_protocol::{
    Amount, Fit, MAX_LIFETIME, PROMISED, PaymentRequest, Reference, RequestReference, Timestamp,
};
use tallyline_service::{Clock, SystemClock};
use tokio::time::{Instant, sleep, timeout};

use super::archives::{Holdup, Question};
use super::hearing::Attention;
use super::requests::key;
use super::sale::{Lifetime, Sight, Verdict};
use super::{Findings, Learned, Order, RequestState, Requests, SalePayment, secrets};
use crate::inquiry::PATIENCE;
use crate::lines::{SELDOM, pause_after};
use crate::{Error, POLL};

/// How a request stands, by the archives' answers of this moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Where it stands.
    pub state: RequestState,
    /// Where its sale stands, which is open or paid. A request that outlives this one may pay the sale, and leave this to expire.
    pub sale: RequestState,
    /// The sale's right payments that the till knows of. It cannot know which one the shop keeps, since another till may have heard of more.
    pub payments: Vec<SalePayment>,
    /// How much of the sale's price has been refunded, or `None` if too few archives answered to tell.
    pub returned: Option<Amount>,
    /// Why an open request may have ended, or an unpaid sale have been paid, without the till knowing.
    pub holdup: Option<Holdup>,
}

impl Standing {
    /// Whether this request or another has paid the sale.
    pub fn is_sale_paid(&self) -> bool {
        self.sale != RequestState::Open
    }
}

/// Whether the archives are asked to sign that a request has expired, if its time is up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    NotAsked,
    /// The caller wants to know how things stand now.
    AtOnce,
    /// The caller waits for the end.
    Awaited,
}

impl Requests {
    /// Where a request stands by what the till has heard so far. It asks nobody.
    pub async fn known_state(&self, reference: Reference) -> Result<RequestState, Error> {
        self.read(reference).await.map(|(request, order)| known(&order, &request).state)
    }

    /// Where a request stands now. This asks the archives, so it needs no till to be running.
    pub async fn state(&self, reference: Reference) -> Result<RequestState, Error> {
        Ok(self.standing(reference).await?.state)
    }

    /// The same, with what has gone back, and whether the till may be behind.
    pub async fn standing(&self, reference: Reference) -> Result<Standing, Error> {
        let ((request, order), began) = (self.read(reference).await?, Instant::now());
        let standing = self.ask(reference, Ending::AtOnce, PATIENCE).await?;
        // A payment that the archives have only just shown may need longer for its pay-backs.
        let is_news = known(&order, &request).sale == RequestState::Open;
        if is_news && standing.returned.is_none() && began.elapsed() < PATIENCE {
            return self.ask(reference, Ending::AtOnce, PATIENCE).await;
        }
        Ok(standing)
    }

    /// The standing of a request that has just had this [outcome](Self::outcome).
    pub async fn standing_after(&self, reference: Reference, state: RequestState) -> Result<Standing, Error> {
        let (request, order) = self.read(reference).await?;
        let known = known(&order, &request);
        let is_unpaid =
            known.sale == RequestState::Open && !known.may_be_paid() && state != RequestState::Paid;
        if is_unpaid && self.hearing.is(Attention::Abreast) {
            let payments = order.payments_of(request.amount, Sight::Disk);
            return Ok(Standing {
                state,
                sale: RequestState::Open,
                payments,
                returned: Some(Amount(0)),
                holdup: None,
            });
        }
        let now = self.standing(reference).await?;
        Ok(match (now.state, state) {
            (RequestState::Open, RequestState::Paid) => {
                Standing { state, sale: state, returned: None, holdup: None, ..now }
            }
            (RequestState::Open, _) => Standing { state, ..now },
            _ => now,
        })
    }

    /// What kept a request from ending when this till last tried. Each new reason is also logged as a warning.
    pub fn holdup(&self, reference: Reference) -> Option<Holdup> {
        self.holdups.lock().get(reference.as_bytes()).copied()
    }

    /// [`Self::outcome`] for a sale that is not ordinary.
    pub(super) fn ask_for_outcome(&self, reference: Reference) -> BoxFuture<'_, Result<RequestState, Error>> {
        Box::pin(self.ask_and_listen(reference))
    }

    async fn ask_and_listen(&self, reference: Reference) -> Result<RequestState, Error> {
        let request = self.read(reference).await?.0;
        let from_the_till = async {
            let ends = |order: &Order| ends_the_wait(&known(order, &request), &request);
            Ok(known(&self.await_order(&request, ends).await?, &request).state)
        };
        let outcome = tokio::select! {
            biased;
            outcome = from_the_till => outcome,
            outcome = self.ask_until_ended(&request) => outcome,
        };
        self.holdups.lock().remove(reference.as_bytes());
        outcome
    }

    async fn ask_until_ended(&self, request: &PaymentRequest) -> Result<RequestState, Error> {
        let (mut backoff, mut patience, mut failing_since) = (Backoff::new(), PATIENCE, None);
        loop {
            let asked_at = Instant::now();
            let Standing { state, holdup, .. } =
                self.ask(request.reference, Ending::Awaited, patience).await?;
            if state != RequestState::Open {
                return Ok(state);
            }
            // Wait twice as long next time, so that slow archives cannot keep a request open for good. In an outage they then
            // keep the question for longer, and still answer as soon as it ends.
            let is_outage = holdup == Some(Holdup::Validators) && patience < LONGEST_RETRY_AFTER;
            if asked_at.elapsed() >= patience || is_outage {
                patience = SELDOM.min(2 * patience);
            }
            backoff.wait().await;
            failing_since =
                (holdup == Some(Holdup::Archives)).then(|| failing_since.unwrap_or_else(Instant::now));
            sleep(failing_since.map_or(Duration::ZERO, pause_after)).await;
            self.await_order(request, |order| is_due(order, request)).await?;
        }
    }

    /// Waits until something `holds` of a request's order, or of the time.
    async fn await_order(
        &self,
        request: &PaymentRequest,
        holds: impl Fn(&Order) -> bool,
    ) -> Result<Order, Error> {
        let mut bell = self.hearing.bell(&key(&request.reference)?);
        loop {
            let order = self.read(request.reference).await?.1;
            if holds(&order) {
                return Ok(order);
            }
            let longest = if self.hearing.is(Attention::Absent) { POLL } else { PROMISED };
            let left = Some(request.expires_at.since(SystemClock.now())).filter(|it| !it.is_zero());
            let _or_nothing_has_rung = timeout(left.unwrap_or(longest).min(longest), bell.rung()).await;
        }
    }

    async fn ask(&self, reference: Reference, ending: Ending, patience: Duration) -> Result<Standing, Error> {
        let (request, order) = self.read(reference).await?;
        let known = known(&order, &request);
        let is_due = known.state == RequestState::Open && is_due(&order, &request);
        // Otherwise wait only briefly: there is nearly always no news, and a customer is waiting.
        let is_old = known.sale == RequestState::Paid && !self.was_running_at(order.paid_at());
        let patience = if is_due || is_old { patience } else { PROMISED };
        let (order, learned, holdup) =
            self.consult(&key(&reference)?, request, ending, Timestamp::ZERO, patience).await?;
        let (Verdict { state, sale, returned, .. }, is_whole) =
            (learned.verdict.clone(), learned.sight == Sight::Whole);
        let holdup = match (state, sale) {
            (RequestState::Open, _) => holdup
                .or((!is_whole).then_some(Holdup::Archives))
                .or(learned.verdict.is_claimed.then_some(Holdup::GivingUp)),
            // The request has ended, and another may have paid its sale.
            (_, RequestState::Open) if !is_whole && !self.hearing.is(Attention::Abreast) => {
                Some(Holdup::Archives)
            }
            _ => None,
        };
        let may_be_paid = learned.verdict.may_be_paid();
        let holdup = holdup.or(may_be_paid.then_some(Holdup::GivingUp));
        let holdup = holdup.map(|it| if self.is_shut_out() { Holdup::Key } else { it });
        self.report(reference, holdup.filter(|_| is_due));
        Ok(Standing {
            state,
            sale,
            payments: order.payments_of(request.amount, learned.sight),
            returned: returned.filter(|_| !may_be_paid),
            holdup,
        })
    }

    /// [`Self::consult`], for a request of this till's.
    pub(super) async fn learn(
        &self,
        request: PaymentRequest,
        may_end: bool,
        beyond: Timestamp,
        patience: Duration,
    ) -> Result<Learned, Error> {
        let ending = if may_end { Ending::AtOnce } else { Ending::NotAsked };
        Ok(self.consult(&key(&request.reference)?, request, ending, beyond, patience).await?.1)
    }

    /// Puts a [`Question`] to the archives, and saves what they show in the order with this key. It also
    /// returns why too few have answered, if so.
    pub(super) async fn consult(
        &self,
        key: &str,
        request: PaymentRequest,
        ending: Ending,
        beyond: Timestamp,
        patience: Duration,
    ) -> Result<(Order, Learned, Option<Holdup>), Error> {
        let (secrets, run) = (self.secrets().await?, self.run);
        let mut order = self.files.orders.read(key).await?;
        loop {
            let (asked_at, before) =
                (SystemClock.now(), order.verdict(&request, Lifetime::Unseen, Sight::Disk));
            let is_open = before.state == RequestState::Open && !before.is_claimed;
            let is_over = ending != Ending::NotAsked && is_open && asked_at >= request.expires_at;
            let in_doubt = &order.in_doubt(run);
            let is_plain = is_over
                && self.hearing.is(Attention::Abreast)
                && order.is_plain(run)
                && self.has_no_former_sale(&order).await?;
            let question = Question {
                request: &request,
                order: &order,
                secrets: &secrets,
                in_doubt,
                is_over,
                is_plain,
                beyond,
                patience,
                can_wait: ending == Ending::Awaited,
            };
            let (mut findings, mut holdup) = Box::pin(self.archives.ask(&question)).await;
            // The wait for a node may have been long, and a till that has been cut off meanwhile may lack a payment for the label.
            if is_plain && !self.hearing.is(Attention::Abreast) {
                continue;
            }
            if findings.has_expired && !Box::pin(self.mark_old_expiry(&order, &request, &findings)).await {
                (findings.has_expired, holdup) = (false, Some(Holdup::Wallet));
            }
            let (taught, secrets) = (findings.clone(), secrets.clone());
            let teach = move |order: &mut Order| {
                taught.teach(order, &request, run, |terms| secrets::fit(&secrets, &request.payee, terms));
                Ok(())
            };
            self.point_to(key, &order, &findings).await?;
            let taught = self.files.orders.update(key, teach).await?;
            if std::mem::replace(&mut order, taught) != order {
                self.hearing.ring(key, None);
            }
            let learned = findings.conclude(&order, &request);
            // A payment that is new changes the question.
            let has_news = learned.verdict.rulings.len() > before.rulings.len();
            if !has_news || (!is_over && order.in_doubt(run).is_empty()) {
                return Ok((order, learned, holdup));
            }
        }
    }

    /// A reference of format 1 has no expiry. So before a till calls such a request expired, it puts that in the log for the tills
    /// that lack the request. Returns false if it has yet to, or has no wallet with which to.
    async fn mark_old_expiry(&self, order: &Order, request: &PaymentRequest, findings: &Findings) -> bool {
        if order.old_expiry().is_none() {
            return true;
        }
        let mut trial = order.clone();
        findings.teach(&mut trial, request, self.run, |_| Fit::Unrelated);
        if trial.state(request) != RequestState::Expired {
            return true;
        }
        let (mark, deadline) =
            (RequestReference::old_expiry_mark(&request.reference), SystemClock.now() + MAX_LIFETIME);
        let marking = self.wallet.with(move |wallet| async move { wallet.put_in_log(mark, deadline).await });
        matches!(timeout(PATIENCE, marking).await, Ok(Ok(_)))
    }

    /// Lets a payment with the order's reference of format 1 be judged by that order.
    async fn point_to(&self, key: &str, order: &Order, findings: &Findings) -> Result<(), Error> {
        let former =
            order.former.filter(|it| findings.shown.iter().any(|(_, terms, _)| terms.reference == *it));
        let Some(old_key) = former.as_ref().and_then(Order::key_of) else { return Ok(()) };
        let stem = key.to_owned();
        let point = move |old: &mut Order| {
            old.annex.moved_to = Some(stem);
            Ok(())
        };
        self.files.orders.update(&old_key, point).await.map(drop)
    }

    fn report(&self, reference: Reference, holdup: Option<Holdup>) {
        let mut holdups = self.holdups.lock();
        let Some(holdup) = holdup else {
            holdups.remove(reference.as_bytes());
            return;
        };
        if holdups.insert(reference.as_bytes().to_vec(), holdup) != Some(holdup) {
            tracing::warn!("the request {reference:?} is still open: {holdup}");
        }
    }
}

/// The judgement of a request by what is saved.
fn known(order: &Order, request: &PaymentRequest) -> Verdict {
    order.verdict(request, Lifetime::Unseen, Sight::Disk)
}

fn ends_the_wait(&Verdict { state, sale, is_claimed, .. }: &Verdict, request: &PaymentRequest) -> bool {
    state != RequestState::Open
        || (sale != RequestState::Open && !is_claimed && SystemClock.now() < request.expires_at)
}

/// Whether an open request waits only for the archives.
fn is_due(order: &Order, request: &PaymentRequest) -> bool {
    SystemClock.now() >= request.expires_at || known(order, request).is_claimed
}
