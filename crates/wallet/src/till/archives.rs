//! What a till asks the archives: which payments name an order, what has gone back, and whether a request has expired.
//!
//! Only receipts and signed statements are believed. A question is put to every archive, and is over once a majority has
//! answered, so a minority that is down, slow or lying costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Expired, Fit, MAX_LIFETIME, Network, PROMISED, PayBack, Payment, PaymentId, PaymentRequest,
    RequestReference, SignedExpiry, Terms, Timestamp, wire,
};
use tallyline_service::Passes;
use tallyline_service::api::archive::{Awaited, History, RequestState, State};
use tallyline_service::api::client::CallError;
use tokio::time::{Instant, timeout};

use super::order::{Order, Returned};
use crate::Paid;
use crate::lazy_client::LazyClient;

const PAGE: usize = 500;
/// An account that has paid more pages than this lately is not surveyed.
const MAX_SURVEYED_PAGES: usize = 8;

/// Why a request whose time is up is still open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Holdup {
    #[error("too few archives have shown that it was not paid; most of them must be up, and have caught up")]
    Archives,
    #[error("a payment for it is still being decided by the validators")]
    Payment,
    #[error(
        "there is no quorum of validators whose logs have passed its expiry; too many are down, or this machine's clock is fast"
    )]
    Validators,
}

pub(super) struct Archives {
    network: Arc<Network>,
    account: Account,
    passes: Passes,
    http: LazyClient,
    survey: tokio::sync::Mutex<Option<Survey>>,
}

/// A look through the account's own latest payments.
struct Survey {
    ended_at: Instant,
    /// It has every pay-back of what was confirmed from this time on.
    since: Timestamp,
    /// The payments that those name, if a majority of the archives answered.
    originals: Option<BTreeSet<PaymentId>>,
}

/// The confirmed payments that the archives have shown so far. They count even if the question is cut short.
type Shown = Mutex<BTreeMap<PaymentId, Paid>>;

/// What the archives have shown of an order.
pub(super) struct Findings {
    /// Right payments and pay-backs that the order lacks, the earliest first.
    pub payments: Vec<Paid>,
    /// Whether the request has expired, if a majority has answered in full. Before the expiry, the only reason why not is [`Holdup::Archives`].
    pub verdict: Result<bool, Holdup>,
}

/// What the archives have shown of one payment's pay-backs.
pub(super) struct Returns {
    pub found: Vec<Returned>,
    /// Whether a majority has said that there are no more.
    pub is_whole: bool,
    /// Whether any has.
    pub is_heard: bool,
}

/// What a till wants to know of one request.
pub(super) struct Question<'a> {
    pub request: &'a PaymentRequest,
    pub order: &'a Order,
    pub secret: &'a [u8; 32],
    /// Whether to ask if the request has expired.
    pub is_over: bool,
    /// An archive's answer counts only once it has all of the order's payments up to this time.
    pub up_to: Timestamp,
    pub patience: Duration,
}

/// One archive's part in one question.
struct Visit<'a> {
    archives: &'a Archives,
    url: &'a str,
    shown: &'a Shown,
    patience: Duration,
}

impl Archives {
    pub fn new(network: Arc<Network>, account: Account, passes: Passes) -> Self {
        Self { network, account, passes, http: LazyClient::default(), survey: Default::default() }
    }

    /// Asks for what the order lacks.
    pub async fn ask(&self, question: &Question<'_>) -> Findings {
        let (shown, reasons) = (Shown::default(), Mutex::new(Vec::new()));
        let answer = async |visit: Visit<'_>| {
            if question.order.old_expiry().is_some() {
                return Ok(visit.find_old(question).await?.then_some(None));
            }
            let statement = if question.is_over { Some(visit.expiry(question.request).await?) } else { None };
            // Search only after getting the statement, so that no payment can be confirmed unseen between the two.
            try_join(visit.find_order(question), visit.find_former(question)).await?;
            Ok(statement.transpose().inspect_err(|&reason| reasons.lock().push(reason)).ok())
        };
        let verdict =
            match self.majority(self.visits(&shown, question.patience).map(&answer), question.patience).await
            {
                Some(_) if question.order.old_expiry().is_some() => Ok(question.is_over),
                Some(statements) => {
                    let statements = Vec::from_iter(statements.into_iter().flatten());
                    Ok(Expired::verify(&self.network, question.request, &statements).is_ok())
                }
                None => Err(self.holdup(reasons.into_inner())),
            };
        let mut payments = Vec::from_iter(shown.into_inner().into_values());
        payments.sort_by_key(|it| it.confirmation.timestamp());
        Findings { payments, verdict }
    }

    /// Asks for the pay-backs of one payment.
    pub async fn returns(&self, original: PaymentId, patience: Duration) -> Returns {
        let (shown, none, is_heard) = (Shown::default(), Order::default(), AtomicBool::new(false));
        let answer = async |visit: Visit<'_>| {
            visit.find_returns(original, &none).await?;
            is_heard.store(true, Ordering::Relaxed);
            Ok(Some(()))
        };
        let is_whole = self.majority(self.visits(&shown, patience).map(&answer), patience).await.is_some();
        let shown = shown.into_inner().into_iter();
        let found = shown.filter_map(|(id, paid)| Returned::of(id, &paid.receipt.payment().terms)).collect();
        Returns { found, is_whole, is_heard: is_heard.into_inner() }
    }

    /// Whether a majority has just said that nothing pays back this payment, which was confirmed at `time`. One question serves
    /// every payment for a second, so a till that has fallen behind catches up as fast as it takes payments.
    pub async fn has_no_returns(&self, original: PaymentId, time: Timestamp) -> bool {
        let mut survey = self.survey.lock().await;
        if survey.as_ref().is_none_or(|it| it.ended_at.elapsed() >= PROMISED) {
            let (shown, since) =
                (Shown::default(), Timestamp(time.0.saturating_sub(MAX_LIFETIME.as_micros() as u64)));
            let answer = async |visit: Visit<'_>| visit.paid_back_since(since).await;
            let originals = self.majority(self.visits(&shown, PROMISED).map(&answer), PROMISED).await;
            let originals = originals.map(|each| each.into_iter().flatten().collect());
            *survey = Some(Survey { ended_at: Instant::now(), since, originals });
        }
        let originals = survey.as_ref().filter(|it| it.since <= time).and_then(|it| it.originals.as_ref());
        originals.is_some_and(|originals| !originals.contains(&original))
    }

    fn visits<'a>(&'a self, shown: &'a Shown, patience: Duration) -> std::vec::IntoIter<Visit<'a>> {
        let archives = self.network.file().archives.iter();
        Vec::from_iter(archives.map(|it| Visit { archives: self, url: &it.http, shown, patience }))
            .into_iter()
    }

    /// The first answers of a majority, if so many come in time.
    fn majority<T, F: Future<Output = Result<Option<T>, CallError>>, I: Iterator<Item = F>>(
        &self,
        answers: I,
        patience: Duration,
    ) -> impl Future<Output = Option<Vec<T>>> + use<T, F, I> {
        let mut pending: FuturesUnordered<_> = answers.collect();
        let (needed, mut answers) = (self.network.file().archives.len() / 2 + 1, Vec::new());
        let gather = async move {
            while answers.len() < needed {
                answers.extend(pending.next().await?.ok().flatten());
            }
            Some(answers)
        };
        async move { timeout(patience, gather).await.ok().flatten() }
    }

    /// The archives are blamed unless those that gave another reason are enough to keep a majority from signing.
    fn holdup(&self, mut reasons: Vec<Holdup>) -> Holdup {
        reasons.sort_by(|a, b| b.cmp(a));
        reasons
            .get(self.network.file().archives.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(Holdup::Archives)
    }
}

impl Visit<'_> {
    /// This archive's own statement that the request has expired, or why it gives none.
    async fn expiry(&self, request: &PaymentRequest) -> Result<Result<SignedExpiry, Holdup>, CallError> {
        let (network, PaymentRequest { payee, amount, reference, .. }) = (&self.archives.network, request);
        let (reference, wait_ms) = (hex::encode(reference.as_bytes()), self.patience.as_millis() / 3);
        let path = format!("expiry?payee={payee}&amount={amount}&reference={reference}&wait_ms={wait_ms}");
        Ok(match self.get(&path, None).await? {
            RequestState::Expired { statement } => {
                let is_its_own = |it: &SignedExpiry| {
                    it.verify(network, request)
                        .is_ok_and(|signer| network.file().archives[signer].http == self.url)
                };
                Ok(wire::decode(&statement.0)
                    .ok()
                    .filter(is_its_own)
                    .ok_or_else(|| lie("its statement does not hold"))?)
            }
            RequestState::Open { waits_for: Awaited::Validators } => Err(Holdup::Validators),
            RequestState::Open { waits_for: Awaited::CatchingUp | Awaited::History } => Err(Holdup::Archives),
            // The search that follows finds the receipt.
            RequestState::Open { waits_for: Awaited::Payment } | RequestState::Paid { .. } => {
                Err(Holdup::Payment)
            }
        })
    }

    async fn find_order(
        &self,
        Question { request, order, secret, up_to, .. }: &Question<'_>,
    ) -> Result<(), CallError> {
        let PaymentRequest { payee, amount, reference, .. } = request;
        let stem = RequestReference::parse(reference).expect("the till made the request").stem;
        let is_right = |it: &Terms| {
            Fit::of(secret, payee, it) == Fit::Right
                && it.amount == *amount
                && RequestReference::parse(&it.reference).is_some_and(|it| it.stem == stem)
        };
        let search = format!("label={}&payee={payee}&amount={amount}", hex::encode(stem));
        let mut backoff = Backoff::new();
        loop {
            let (found, caught_up_to) = self.find(&search, order, is_right).await?;
            if !found.is_empty() || caught_up_to >= *up_to {
                return self.find_returns_of_all(found, order).await;
            }
            backoff.wait().await;
        }
    }

    /// The same for a request of format 1, and whether the archive has come as far as the question needs. No archive signs for such
    /// a request. Its word will do, since the till shows whatever is confirmed after all as unrequested.
    async fn find_old(
        &self,
        Question { request, order, is_over, up_to, .. }: &Question<'_>,
    ) -> Result<bool, CallError> {
        let (found, caught_up_to) = self.find_named(request, order).await?;
        self.find_returns_of_all(found, order).await?;
        Ok(caught_up_to >= *up_to && (!is_over || caught_up_to > request.expires_at))
    }

    /// What shows whether the order was paid under a request of format 1 that this till lacks.
    async fn find_former(&self, Question { request, order, .. }: &Question<'_>) -> Result<(), CallError> {
        let Some(reference) = order.former else { return Ok(()) };
        let (found, _) = self.find_named(&PaymentRequest { reference, ..**request }, order).await?;
        if found.is_empty() {
            return Ok(());
        }
        let (mark, shop) = (RequestReference::old_expiry_mark(&reference), request.payee);
        let search = format!("reference={}&cancels_of={shop}", hex::encode(mark.as_bytes()));
        self.find(&search, order, |it| (it.payer, it.payee, it.reference) == (shop, shop, mark)).await?;
        self.find_returns_of_all(found, order).await
    }

    /// Searches for the payments that have a request's very reference.
    async fn find_named(
        &self,
        &PaymentRequest { payee, amount, reference, .. }: &PaymentRequest,
        order: &Order,
    ) -> Result<(Vec<PaymentId>, Timestamp), CallError> {
        let names_it = |it: &Terms| {
            (it.payee, it.amount, it.reference) == (payee, amount, reference) && !it.is_self_payment()
        };
        let search = format!("reference={}&payee={payee}&amount={amount}", hex::encode(reference.as_bytes()));
        self.find(&search, order, names_it).await
    }

    async fn find_returns_of_all(&self, found: Vec<PaymentId>, order: &Order) -> Result<(), CallError> {
        try_join_all(order.payments().chain(found).map(|id| self.find_returns(id, order)).collect::<Vec<_>>())
            .await
            .map(drop)
    }

    async fn find_returns(&self, original: PaymentId, order: &Order) -> Result<(), CallError> {
        let is_ours = |it: &Terms| {
            it.payer == self.archives.account
                && PayBack::from_reference(&it.reference).is_some_and(|it| it.original == original)
        };
        self.find(&format!("pays_back={original}"), order, is_ours).await.map(drop)
    }

    /// The payments that the account has paid back since this time, unless too many pages would have to be read. The list starts
    /// at the highest range. Whatever lies below a confirmed payment was signed before that was confirmed.
    async fn paid_back_since(&self, since: Timestamp) -> Result<Option<Vec<PaymentId>>, CallError> {
        let path = format!("accounts/{}/payments?direction=outgoing&limit={PAGE}", self.archives.account);
        let (mut cursor, mut originals) = (None, Vec::new());
        for _ in 0..MAX_SURVEYED_PAGES {
            let (page, mut is_past): (History, _) = (self.get(&path, cursor).await?, false);
            for listed in page.payments {
                let Payment { terms, .. } =
                    wire::decode(&listed.payment.0).map_err(|_| lie("it lists what is no payment"))?;
                originals.extend(PayBack::from_reference(&terms.reference).map(|it| it.original));
                is_past |= listed.state == State::Confirmed
                    && !terms.is_self_payment()
                    && listed.timestamp.is_some_and(|it| it < since);
            }
            cursor = page.next;
            if is_past || cursor.is_none() {
                return Ok(Some(originals));
            }
        }
        Ok(None)
    }

    /// Fetches the receipts of the wanted payments of a search, but for those that the order holds, and returns their ids.
    /// It also returns the time up to which the archive says that they are all.
    async fn find(
        &self,
        search: &str,
        order: &Order,
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<(Vec<PaymentId>, Timestamp), CallError> {
        let mut caught_up_to = Timestamp(u64::MAX);
        let (path, mut cursor, mut found) = (format!("payments?{search}&limit={PAGE}"), None, Vec::new());
        loop {
            let page: History = self.get(&path, cursor).await?;
            caught_up_to = caught_up_to.min(page.caught_up_to);
            for listed in page.payments {
                let payment: Payment =
                    wire::decode(&listed.payment.0).map_err(|_| lie("it lists what is no payment"))?;
                let id = payment.id(&self.archives.network);
                if is_wanted(&payment.terms) && !order.holds(id) && !found.contains(&id) {
                    self.fetch_receipt(id).await?;
                    found.push(id);
                }
            }
            cursor = page.next;
            if cursor.is_none() {
                return Ok((found, caught_up_to));
            }
        }
    }

    async fn fetch_receipt(&self, id: PaymentId) -> Result<(), CallError> {
        if self.shown.lock().contains_key(&id) {
            return Ok(());
        }
        let proof = self.get(&format!("payments/{id}/receipt"), None).await?;
        let Some(paid) = crate::inquiry::verify_receipt(&self.archives.network, id, &proof).await else {
            return Err(lie("it has no receipt for a payment that it lists"));
        };
        self.shown.lock().insert(id, paid);
        Ok(())
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, cursor: Option<String>) -> Result<T, CallError> {
        let (http, mut backoff) = (self.archives.http.try_get().await?, Backoff::new());
        loop {
            match self
                .archives
                .passes
                .call(
                    http.get(format!("{}/v1/{path}", self.url)).query(&[("cursor", &cursor)]),
                    self.patience,
                )
                .await
            {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await
                }
                answer => return answer,
            }
        }
    }
}

fn lie(what: &str) -> CallError {
    CallError::Malformed(what.to_owned())
}
