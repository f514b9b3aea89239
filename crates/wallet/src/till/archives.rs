//! What a till asks the archives: which payments name an order, what has gone back, and whether a request has expired.
//!
//! Only receipts and signed statements are believed. Each question is a poll, so a minority of the archives that is down, slow
//! or lying costs nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{try_join_all, try_join3};
use parking_lot::Mutex;
use tallyline_api::archive::{Awaited, RequestState};
use tallyline_api::archives;
use tallyline_link::Backoff;
use tallyline_poll::{Answer, Coverage, reached_by_majority};
use tallyline_protocol::{
    Account, Expired, Fit, GiveUpStep, PROMISED, PayBack, PaymentId, PaymentRequest, Reference,
    RequestReference, SignedExpiry, Terms, Timestamp, wire,
};
use tallyline_service::client::CallError;
use tokio::time::sleep;

use super::expiries::Errands;
use super::findings::{Findings, Reach};
use super::order::Order;
use super::{VoteTimes, secrets};
use crate::archive::{Archive, PAGE, lie};
use crate::{Inquirer, Paid};

/// Why a request is still open, though it may have ended.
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
    #[error("a payment has come, and the archives have yet to show whether the sale was given up first")]
    GivingUp,
    #[error("it is from before the upgrade, and the wallet has yet to put its expiry in the log")]
    Wallet,
    #[error(
        "the bank has replaced the account's key, so this till hears of no payment; set it up again from the new key"
    )]
    Key,
}

pub(super) struct Archives {
    inquirer: Arc<Inquirer>,
    account: Account,
    errands: Errands,
}

/// The confirmed payments that the archives have shown so far. They count even if the question is cut short.
type Shown = Mutex<BTreeMap<PaymentId, Paid>>;

/// For a list that need not be fresh.
fn at_any_age((found, coverage): (Vec<PaymentId>, Coverage)) -> (Vec<PaymentId>, Coverage) {
    (found, Coverage { is_fresh: true, ..coverage })
}

/// What a till wants to know of one request.
pub(super) struct Question<'a> {
    pub request: &'a PaymentRequest,
    pub order: &'a Order,
    pub secrets: &'a [[u8; 32]],
    /// The requests that may have been given up.
    pub in_doubt: &'a [Reference],
    /// Whether to ask if the request has expired.
    pub is_over: bool,
    /// Whether nothing is sought but the label's payments, so that a brief statement leaves nothing to search for.
    pub is_plain: bool,
    /// An archive's answer counts only once it has all of the order's payments to beyond this time.
    pub beyond: Timestamp,
    pub patience: Duration,
    /// Whether its caller waits for the request's end, and so can leave it to the delivery nodes for longer.
    pub can_wait: bool,
}

/// One archive's part in one question.
struct Visit<'a> {
    archives: &'a Archives,
    /// The archive's place in the list.
    place: usize,
    archive: Archive<'a>,
    shown: &'a Shown,
}

impl Archives {
    pub fn new(inquirer: Arc<Inquirer>, account: Account) -> Self {
        Self { inquirer, account, errands: Errands::default() }
    }

    /// Asks for what the order lacks. If too few answer, it also says why.
    pub async fn ask(&self, question: &Question<'_>) -> (Findings, Option<Holdup>) {
        let Question { request, order, is_over, patience, .. } = *question;
        let (shown, is_heard, statements) =
            (Shown::default(), AtomicBool::new(false), Mutex::new(Vec::new()));
        let visits = self.visits(&shown, patience);
        let reasons = Mutex::new(vec![Holdup::Archives; visits.len()]);
        // No archive signs for a request of format 1. Its word will do, since whatever is confirmed after all is doubtful.
        let is_old = order.old_expiry().is_some();
        let is_ordinary = question.is_plain && !is_old;
        let brought = if is_ordinary {
            self.errands.statements(&self.inquirer, request, question.can_wait).await
        } else {
            None
        };
        let answer = async |visit: &Visit<'_>| {
            let blame = |reason| reasons.lock()[visit.place] = reason;
            let statement = match &brought {
                Some(all) => Ok(Ok(Some(all.iter().find(|it| it.0 == visit.archive.url)?.1.clone()))),
                None if is_over && !is_old => visit.expiry(request).await,
                None => Ok(Ok(None)),
            };
            // With very few validators, an archive of a closed network cannot even judge the pass.
            if let Err(CallError::Refused(problem)) = &statement
                && problem.extensions.get("waits_for").is_some_and(|it| it == "validators")
            {
                blame(Holdup::Validators);
            }
            let statement = statement.ok()?;
            let (mut coverage, marks) = match &statement {
                Ok(Some(it)) if question.is_plain && it.expiry.is_brief() => {
                    (Coverage::new(None, request.expires_at, false), request.expires_at)
                }
                // A till that hears every payment has nothing to search for while it waits out an outage.
                Err(Holdup::Validators) if question.is_plain => {
                    blame(Holdup::Validators);
                    return None;
                }
                // Search only after getting the statement, so that no payment can be confirmed unseen between the two.
                _ => visit.search(question, &is_heard).await.ok()?,
            };
            let statement = statement.map_err(blame).ok()?;
            if is_over && !is_old {
                // An archive signs only if it holds the request's whole lifetime, whatever else it has lost.
                coverage.whole_since =
                    if statement.is_some() { Timestamp::ZERO } else { Timestamp(u64::MAX) };
            }
            statements.lock().extend(statement);
            Some((coverage, marks))
        };
        let opens_at = |it| RequestReference::parse(it).map_or(Timestamp::ZERO, |it| it.opens_at());
        let since = question.in_doubt.iter().map(opens_at).fold(opens_at(&request.reference), Ord::min);
        let reach = reach(since, visits.iter().map(&answer).collect(), patience).await;
        let has_expired = is_over
            && reach.is_some_and(|it| it.is_whole && (!is_old || it.payments > request.expires_at))
            && (is_old
                || Expired::verify(&self.inquirer.amended(), request, &statements.into_inner()).is_ok());
        // The archives are blamed unless those that gave another reason are enough to keep a majority from signing.
        let reason = reached_by_majority(reasons.into_inner().into_iter().map(Reverse));
        let holdup = reach.is_none().then(|| reason.map_or(Holdup::Archives, |it| it.0));
        drop(visits);
        let findings = self.findings(shown, is_heard, reach);
        (Findings { searched: question.in_doubt.to_vec(), has_expired, ..findings }, holdup)
    }

    /// Asks for the pay-backs of one payment.
    pub async fn returns(&self, original: PaymentId, terms: &Terms, patience: Duration) -> Findings {
        let (shown, none, is_heard) = (Shown::default(), Order::default(), AtomicBool::new(false));
        let answer = async |visit: &Visit<'_>| {
            let hear = || is_heard.store(true, Ordering::Relaxed);
            let coverage = visit.find_returns(original, &none, hear).await.ok()?;
            hear();
            Some((coverage, coverage.complete_until))
        };
        let reach =
            reach(terms.issued_at, self.visits(&shown, patience).iter().map(&answer).collect(), patience)
                .await;
        self.findings(shown, is_heard, reach)
    }

    fn findings(&self, shown: Shown, is_heard: AtomicBool, reach: Option<Reach>) -> Findings {
        let mut all = Vec::from_iter(shown.into_inner());
        all.sort_by_key(|(_, paid)| paid.confirmation.timestamp());
        let shown = all.iter().map(|(id, paid)| {
            (*id, paid.receipt.payment().terms, VoteTimes::of(self.inquirer.network(), paid))
        });
        Findings { shown: shown.collect(), is_heard: is_heard.into_inner(), reach, ..Findings::default() }
    }

    fn visits<'a>(&'a self, shown: &'a Shown, patience: Duration) -> Vec<Visit<'a>> {
        let mut listed = self.inquirer.each_archive();
        listed.iter_mut().for_each(|it| it.patience = patience);
        listed
            .into_iter()
            .enumerate()
            .map(|(place, archive)| Visit { archives: self, place, archive, shown })
            .collect()
    }
}

/// Polls the archives about what was issued from `since` on. Each answer is as [`Reach::judge`] takes it.
async fn reach(
    since: Timestamp,
    answers: Vec<impl Future<Output = Option<(Coverage, Timestamp)>>>,
    patience: Duration,
) -> Option<Reach> {
    let (need, heard, mut visits) = (Reach::need(since), &Mutex::new(vec![None; answers.len()]), Vec::new());
    for (place, answer) in answers.into_iter().enumerate() {
        visits.push(async move {
            let answer = answer.await.ok_or(())?;
            heard.lock()[place] = Some(answer);
            Ok::<_, ()>(<Answer>::Nothing(answer.0))
        });
    }
    let _judged_with_the_marks = archives::ask(need, visits, sleep(patience)).await;
    Reach::judge(need, &heard.lock())
}

impl Visit<'_> {
    /// This archive's own statement that the request has expired, or why it gives none yet. It has none for good if it has lost
    /// that part of history.
    async fn expiry(
        &self,
        request: &PaymentRequest,
    ) -> Result<Result<Option<SignedExpiry>, Holdup>, CallError> {
        let (network, PaymentRequest { payee, amount, reference, .. }) =
            (&self.archives.inquirer.amended(), request);
        let (reference, wait_ms) = (hex::encode(reference.as_bytes()), self.archive.patience.as_millis() / 3);
        let path = format!(
            "expiry?payee={payee}&amount={amount}&reference={reference}&wait_ms={wait_ms}&brief=true"
        );
        Ok(match self.archive.get(&path).await? {
            RequestState::Expired { statement } => {
                let is_its_own = |it: &SignedExpiry| {
                    it.verify(network, request)
                        .is_ok_and(|signer| network.file().archives[signer].http == self.archive.url)
                };
                Ok(Some(
                    wire::decode(&statement.0)
                        .ok()
                        .filter(is_its_own)
                        .ok_or_else(|| lie("its statement does not hold"))?,
                ))
            }
            RequestState::Open { waits_for: Awaited::Validators } => Err(Holdup::Validators),
            RequestState::Open { waits_for: Awaited::CatchingUp } => Err(Holdup::Archives),
            RequestState::Open { waits_for: Awaited::History } => Ok(None),
            // The search that follows finds the receipt.
            RequestState::Open { waits_for: Awaited::Payment } | RequestState::Paid { .. } => {
                Err(Holdup::Payment)
            }
        })
    }

    /// Makes all of a question's searches, again and again until the archive has come as far as the question needs.
    /// Returns what the lists cover, and how far the marks are listed.
    async fn search(
        &self,
        question: &Question<'_>,
        is_heard: &AtomicBool,
    ) -> Result<(Coverage, Timestamp), CallError> {
        let mut backoff = Backoff::new();
        loop {
            let (own, former, marks) =
                try_join3(self.find_order(question), self.find_former(question), self.find_marks(question))
                    .await?;
            is_heard.store(true, Ordering::Relaxed);
            let has_passed = |it: Coverage, time| time == Timestamp::ZERO || it.complete_until > time;
            let payments = own.and(former);
            if has_passed(payments, question.beyond) && has_passed(marks, question.order.paid_at()) {
                return Ok((
                    Coverage { whole_since: own.and(marks).whole_since, ..payments },
                    marks.complete_until,
                ));
            }
            backoff.wait().await;
        }
    }

    /// Searches for the order's right payments, and their pay-backs.
    async fn find_order(
        &self,
        Question { request, order, secrets, is_over, beyond, .. }: &Question<'_>,
    ) -> Result<Coverage, CallError> {
        let PaymentRequest { payee, amount, reference, .. } = request;
        // With a payment, the search for its pay-backs is fresh. An expiry and a notice each bring a time that the list must pass.
        let must_be_fresh = order.payments().next().is_none() && !is_over && *beyond == Timestamp::ZERO;
        let (found, coverage) = match RequestReference::parse(reference) {
            Some(RequestReference { stem, .. }) => {
                let is_right = |it: &Terms| {
                    // One whose nonce fits no secret may be from a key whose secret is lost.
                    matches!(secrets::fit(secrets, payee, it), Fit::Right | Fit::Unrelated)
                        && PaymentRequest::named(*payee, *amount, it.reference)
                            .is_some_and(|named| named.is_paid_by(it))
                        && RequestReference::parse(&it.reference).is_some_and(|it| it.stem == stem)
                };
                let search = format!("label={}&payee={payee}&amount={amount}", hex::encode(stem));
                match must_be_fresh {
                    true => self.find_fresh(&search, order, is_right, || ()).await?,
                    false => self.find(&search, order, is_right).await.map(at_any_age)?,
                }
            }
            None => self.find_named(request, order).await.map(at_any_age)?,
        };
        Ok(coverage.and(self.find_returns_of_all(found, order).await?))
    }

    /// What shows whether the order was paid under a request of format 1, by a till that lacks it or after its expiry.
    async fn find_former(
        &self,
        Question { request, order, .. }: &Question<'_>,
    ) -> Result<Coverage, CallError> {
        let Some(reference) = order.sought() else { return Ok(Coverage::ALL) };
        let (found, coverage) =
            self.find_named(&PaymentRequest { reference, ..**request }, order).await.map(at_any_age)?;
        if !found.is_empty() {
            self.find_mark(RequestReference::old_expiry_mark(&reference), order).await?;
        }
        Ok(coverage.and(self.find_returns_of_all(found, order).await?))
    }

    async fn find_marks(
        &self,
        Question { order, in_doubt, .. }: &Question<'_>,
    ) -> Result<Coverage, CallError> {
        let mut searches = Vec::new();
        for step in [GiveUpStep::Notice, GiveUpStep::Decision] {
            searches.extend(in_doubt.iter().map(|request| self.find_mark(step.mark(request), order)));
        }
        Ok(try_join_all(searches).await?.into_iter().fold(Coverage::ALL, Coverage::and))
    }

    /// Searches for the shop's own cancels with this reference.
    async fn find_mark(&self, mark: Reference, order: &Order) -> Result<Coverage, CallError> {
        let shop = self.archives.account;
        let search = format!("reference={}&cancels_of={shop}", hex::encode(mark.as_bytes()));
        Ok(self.find(&search, order, |it| (it.payer, it.payee, it.reference) == (shop, shop, mark)).await?.1)
    }

    /// Searches for the payments that have a request's very reference.
    async fn find_named(
        &self,
        &PaymentRequest { payee, amount, reference, .. }: &PaymentRequest,
        order: &Order,
    ) -> Result<(Vec<PaymentId>, Coverage), CallError> {
        let names_it = |it: &Terms| {
            (it.payee, it.amount, it.reference) == (payee, amount, reference) && !it.is_self_payment()
        };
        let search = format!("reference={}&payee={payee}&amount={amount}", hex::encode(reference.as_bytes()));
        self.find(&search, order, names_it).await
    }

    async fn find_returns_of_all(&self, found: Vec<PaymentId>, order: &Order) -> Result<Coverage, CallError> {
        let searches =
            Vec::from_iter(order.payments().chain(found).map(|id| self.find_returns(id, order, || ())));
        Ok(try_join_all(searches).await?.into_iter().fold(Coverage::ALL, Coverage::and))
    }

    async fn find_returns(
        &self,
        original: PaymentId,
        order: &Order,
        on_listed: impl FnOnce(),
    ) -> Result<Coverage, CallError> {
        let is_ours = |it: &Terms| {
            it.payer == self.archives.account
                && PayBack::from_reference(&it.reference).is_some_and(|it| it.original == original)
        };
        Ok(self.find_fresh(&format!("pays_back={original}"), order, is_ours, on_listed).await?.1)
    }

    /// [`Self::find`] for a fresh list. An archive holds back one that it cannot make fresh, and what it has counts meanwhile.
    async fn find_fresh(
        &self,
        search: &str,
        order: &Order,
        is_wanted: impl Fn(&Terms) -> bool + Copy,
        on_listed: impl FnOnce(),
    ) -> Result<(Vec<PaymentId>, Coverage), CallError> {
        let fresh = format!("{search}&fresh=true");
        let meanwhile = async {
            sleep(PROMISED / 4).await;
            if self.find(search, order, is_wanted).await.is_ok() {
                on_listed();
            }
            std::future::pending().await
        };
        tokio::select! {
            found = self.find(&fresh, order, is_wanted) => found,
            never = Box::pin(meanwhile) => never,
        }
    }

    /// Fetches the receipts of the wanted payments of a search, but for those that the order holds, and returns their ids.
    /// It also returns how complete the archive says that they are.
    async fn find(
        &self,
        search: &str,
        order: &Order,
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<(Vec<PaymentId>, Coverage), CallError> {
        let (mut pages, mut found) =
            (self.archive.pages(format!("payments?{search}&limit={PAGE}")), Vec::new());
        while let Some(page) = pages.next().await? {
            for (payment, _) in page {
                let id = payment.id(self.archives.inquirer.network());
                if is_wanted(&payment.terms) && !order.holds(id) && !found.contains(&id) {
                    if !self.shown.lock().contains_key(&id) {
                        let paid = self.archive.receipt(id).await?;
                        self.shown.lock().insert(id, paid);
                    }
                    found.push(id);
                }
            }
        }
        Ok((found, pages.coverage))
    }
}
