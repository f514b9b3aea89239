//! What the archives can show of a request: the payments that name it, and whether a lost run has called it expired.
//!
//! Only receipts and the account's own signatures are believed. A caller's patience bounds its wait, and not the search: one
//! that is cut short stands still, and the next caller takes it up where it stood. So a slow archive or a long history costs
//! only time, and an archive that is down or lies costs each caller a few seconds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Keep, MAX_ISSUED_AHEAD, Network, Payment, PaymentId, Reference, Terms, Timestamp, wire,
};
use tallyline_service::api::archive::{History, Proof};
use tallyline_service::api::client::{self, CallError, call};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::outcome::{Findings, Opened};
use crate::Paid;
use crate::inquiry::PATIENCE;

const PAGE: u32 = 500;

pub(super) struct Archives {
    network: Arc<Network>,
    account: Account,
    /// Made at first use: it reads the system's certificates, and most requests need no archive.
    http: Arc<OnceCell<reqwest::Client>>,
    /// One search for each archive, while any of them is in the middle of a round.
    searches: Mutex<BTreeMap<RequestKey, Arc<[Search]>>>,
}

/// A request that was lost and opened again has lost its candidates, so it must not take up the first one's search.
type RequestKey = (Vec<u8>, Timestamp);

/// The search of one archive for one request.
#[derive(Default)]
struct Search {
    shown: Arc<Mutex<Shown>>,
    /// When the latest round began, and whether it came to its end.
    round: Mutex<Option<(Instant, Shared<BoxFuture<'static, bool>>)>>,
}

#[derive(Default)]
struct Shown {
    payments: BTreeMap<PaymentId, Paid>,
    was_expired: bool,
    caught_up_to: Timestamp,
    has_horizon: bool,
    /// How far the archive had come, by a search that no customer's payment holds back: before `caught_up_to` was read.
    reached_before: Timestamp,
    /// The same, after it.
    reached: Timestamp,
}

/// One pass through all that an archive has of a request.
struct Round {
    network: Arc<Network>,
    account: Account,
    http: Arc<OnceCell<reqwest::Client>>,
    archive: String,
    opened: Opened,
    shown: Arc<Mutex<Shown>>,
    /// For each answer. It doubles whenever it runs out.
    patience: Duration,
}

impl Archives {
    pub fn new(network: Arc<Network>, account: Account) -> Self {
        Self { network, account, http: Arc::default(), searches: Mutex::default() }
    }

    /// Asks every archive, and waits so long for each to answer and to catch up to `up_to`.
    pub async fn ask(&self, opened: &Opened, up_to: Timestamp, patience: Duration) -> Vec<Findings> {
        let archives = &self.network.file().archives;
        let begin = || archives.iter().map(|_| Search::default()).collect();
        let searches = self.searches.lock().entry(key(opened)).or_insert_with(begin).clone();
        let finds =
            archives.iter().zip(&*searches).map(|(it, search)| self.find(&it.http, search, opened, up_to));
        _ = timeout(patience, join_all(finds.collect::<Vec<_>>())).await;
        if searches.iter().all(|it| it.round.lock().as_ref().is_none_or(|(_, round)| round.peek().is_some()))
        {
            self.forget(opened);
        }
        searches.iter().map(|it| it.shown.lock().findings(opened, up_to)).collect()
    }

    /// Drops the searches for a request.
    pub fn forget(&self, opened: &Opened) {
        self.searches.lock().remove(&key(opened));
    }

    async fn find(&self, archive: &str, search: &Search, opened: &Opened, up_to: Timestamp) {
        let (asked_at, mut backoff) = (Instant::now(), Backoff::new());
        loop {
            let (began_at, round) = self.round(archive, search, opened);
            let has_ended = round.await;
            // An earlier caller's round may have missed what came since.
            if began_at < asked_at {
                continue;
            }
            // A payment may be pending for days, and the till has others to see to.
            let is_enough = |it: &Shown| it.was_expired || it.caught_up_to >= up_to || it.is_held(up_to);
            if !has_ended || is_enough(&search.shown.lock()) {
                return;
            }
            backoff.wait().await;
        }
    }

    /// The round that is under way, or else a new one.
    fn round(
        &self,
        archive: &str,
        search: &Search,
        opened: &Opened,
    ) -> (Instant, Shared<BoxFuture<'static, bool>>) {
        let begin = || {
            let round = Round {
                network: self.network.clone(),
                account: self.account,
                http: self.http.clone(),
                archive: archive.to_owned(),
                opened: opened.clone(),
                shown: search.shown.clone(),
                patience: PATIENCE,
            };
            (Instant::now(), round.run().map(|it| it.is_ok()).boxed().shared())
        };
        let mut latest = search.round.lock();
        latest.take_if(|(_, round)| round.peek().is_some());
        latest.get_or_insert_with(begin).clone()
    }
}

fn key(opened: &Opened) -> RequestKey {
    (opened.reference.as_bytes().to_vec(), opened.opened_at)
}

impl Shown {
    fn is_held(&self, up_to: Timestamp) -> bool {
        self.caught_up_to < up_to && self.reached_before >= up_to
    }

    fn findings(&self, opened: &Opened, up_to: Timestamp) -> Findings {
        let news = self.payments.iter().filter(|&(&id, _)| !opened.has_candidate(id));
        Findings {
            payments: news.map(|(_, paid)| paid.clone()).collect(),
            was_expired: self.was_expired,
            caught_up_to: self.caught_up_to,
            has_horizon: self.has_horizon,
            is_held: self.is_held(up_to),
        }
    }
}

impl Round {
    async fn run(mut self) -> Result<(), CallError> {
        let reach = self.find_payments().await;
        {
            let mut shown = self.shown.lock();
            // An archive that has failed no longer stands by what it said before.
            (shown.caught_up_to, shown.has_horizon, shown.reached_before) = match reach {
                Ok((caught_up_to, has_horizon)) => (caught_up_to, has_horizon, shown.reached),
                Err(_) => Default::default(),
            };
        }
        reach?;
        self.find_expiry().await
    }

    /// Fetches the receipts that the till lacks. Returns the least that any page has caught up to, and whether the archive may
    /// lack history from the request's time.
    async fn find_payments(&mut self) -> Result<(Timestamp, bool), CallError> {
        let (account, Opened { reference, amount, opened_at, .. }) = (self.account, self.opened.clone());
        let is_right = |it: &Terms| (it.payee, it.amount) == (account, amount) && !it.is_self_payment();
        // Anyone may use this reference, and what the till does not want must not lengthen a search or hold it back.
        let narrowing = format!("payee={account}&amount={}", amount.0);
        let (mut cursor, mut caught_up_to, mut horizon) = (None, Timestamp(u64::MAX), None);
        loop {
            let (listed, page) = self.page(reference, &narrowing, cursor).await?;
            for payment in listed.iter().filter(|it| is_right(&it.terms)) {
                self.fetch_receipt(payment.id(&self.network)).await?;
            }
            (cursor, caught_up_to, horizon) =
                (page.next, caught_up_to.min(page.caught_up_to), horizon.max(page.horizon));
            if cursor.is_none() {
                return Ok((caught_up_to, horizon.is_some_and(|it| it + MAX_ISSUED_AHEAD >= opened_at)));
            }
        }
    }

    async fn fetch_receipt(&mut self, id: PaymentId) -> Result<(), CallError> {
        if self.opened.has_candidate(id) || self.shown.lock().payments.contains_key(&id) {
            return Ok(());
        }
        let Proof { proof } = self.get(format!("payments/{id}/receipt"), None).await?;
        let paid = Paid::to(&self.account, &self.network, &proof.0).ok();
        let lie = CallError::Malformed(format!("it has no receipt for {id}, which it lists"));
        self.shown.lock().payments.insert(id, paid.filter(|it| it.confirmation.id() == id).ok_or(lie)?);
        Ok(())
    }

    async fn find_expiry(&mut self) -> Result<(), CallError> {
        let expiry = Keep::of(None, &self.opened.reference).expect("it is a request's").reference();
        let narrowing = format!("cancels_of={}", self.account);
        let (mut cursor, mut reached) = (None, Timestamp(u64::MAX));
        loop {
            let (listed, page) = self.page(expiry, &narrowing, cursor).await?;
            let keep = listed.iter().find(|it| it.terms.payer == self.account && it.terms.is_self_payment());
            (cursor, reached) = (page.next, reached.min(page.caught_up_to));
            if keep.is_some() || cursor.is_none() {
                let mut shown = self.shown.lock();
                shown.was_expired = keep.is_some_and(|it| it.verify(&self.network).is_ok());
                shown.reached = reached;
                return Ok(());
            }
        }
    }

    /// A page of the payments with a reference, and those payments, unverified.
    async fn page(
        &mut self,
        reference: Reference,
        narrowing: &str,
        cursor: Option<String>,
    ) -> Result<(Vec<Payment>, History), CallError> {
        let path =
            format!("payments?reference={}&{narrowing}&limit={PAGE}", hex::encode(reference.as_bytes()));
        let mut page: History = self.get(path, cursor).await?;
        let decode =
            |bytes: &[u8]| wire::decode::<Payment>(bytes).ok().filter(|it| it.terms.reference == reference);
        let listed = std::mem::take(&mut page.payments).into_iter().map(|it| decode(&it.payment.0));
        let listed = listed.collect::<Option<Vec<_>>>().filter(|it| it.len() <= PAGE as usize);
        let lie = CallError::Malformed("it lists too much, or what was not asked for".to_owned());
        Ok((listed.ok_or(lie)?, page))
    }

    async fn get<T: DeserializeOwned + Send + 'static>(
        &mut self,
        path: String,
        cursor: Option<String>,
    ) -> Result<T, CallError> {
        let mut backoff = Backoff::new();
        loop {
            let (http, patience) = (self.http.clone(), self.patience);
            let (url, query) = (format!("{}/v1/{path}", self.archive), [("cursor", cursor.clone())]);
            // In a task, so that the answer comes in while the round stands still.
            let answer = AbortOnDropHandle::new(tokio::spawn(async move {
                let make = async || {
                    tokio::task::spawn_blocking(client::new).await.expect("making a client does not panic")
                };
                call(http.get_or_try_init(make).await?.get(url).query(&query), patience).await
            }));
            match answer.await.map_err(|error| CallError::Malformed(error.to_string()))? {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await
                }
                Err(CallError::Unreachable(error)) if error.is_timeout() && !error.is_connect() => {
                    self.patience *= 2
                }
                answer => return answer,
            }
        }
    }
}
