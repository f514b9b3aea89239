//! What the archives can show of a request: the payments that name it, and whether a lost run has called it expired.
//!
//! Only receipts and the account's own signatures are believed. Each question has one deadline for each archive, so
//! one that is down or lies costs a few seconds, and what it has shown by then still counts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Keep, MAX_ISSUED_AHEAD, Network, Payment, PaymentId, Reference, Terms, Timestamp, wire,
};
use tallyline_service::api::archive::{History, Proof};
use tallyline_service::api::client::{self, CallError, call};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::outcome::{Findings, Opened};
use crate::Paid;
use crate::inquiry::PATIENCE;

const PAGE: u32 = 500;
/// More than this many cannot be checked in time, so no more are held.
const MAX_LISTED: usize = 4096;

#[derive(Debug)]
pub(super) struct Archives {
    pub network: Arc<Network>,
    pub account: Account,
    /// Made at first use: it reads the system's certificates, and most requests need no archive.
    pub http: OnceCell<reqwest::Client>,
}

impl Archives {
    /// Asks every archive, and gives each so long to answer and to catch up to `up_to`.
    pub async fn ask(&self, opened: &Opened, up_to: Timestamp, patience: Duration) -> Vec<Findings> {
        let ask = async |archive: &str| {
            let mut findings = Findings::default();
            _ = timeout(patience, self.find(archive, opened, up_to, &mut findings)).await;
            findings
        };
        join_all(self.network.file().archives.iter().map(|it| ask(&it.http)).collect::<Vec<_>>()).await
    }

    async fn find(
        &self,
        archive: &str,
        opened: &Opened,
        up_to: Timestamp,
        findings: &mut Findings,
    ) -> Result<(), CallError> {
        let is_right =
            |it: &Terms| (it.payee, it.amount) == (self.account, opened.amount) && !it.is_self_payment();
        let expiry = Keep::of(None, &opened.reference).expect("it is a request's").reference();
        // Anyone may use these references, and what the till does not want must not lengthen a search or hold it back.
        let right = format!("payee={}&amount={}", self.account, opened.amount.0);
        let own = format!("cancels_of={}", self.account);
        // How far the archive had come before this round, by a search that no customer's payment holds back.
        let (mut backoff, mut reached) = (Backoff::new(), Timestamp::ZERO);
        loop {
            let (listed, reach) = self.named(archive, opened.reference, &right, is_right).await?;
            for id in listed.into_keys() {
                if !findings.payments.iter().any(|paid| paid.confirmation.id() == id) {
                    let Proof { proof } =
                        self.get(&format!("{archive}/v1/payments/{id}/receipt"), &()).await?;
                    let paid = Paid::to(&self.account, &self.network, &proof.0).ok();
                    let lie = CallError::Malformed(format!("it has no receipt for {id}, which it lists"));
                    findings.payments.push(paid.filter(|it| it.confirmation.id() == id).ok_or(lie)?);
                }
            }
            findings.caught_up_to = reach.caught_up_to;
            findings.has_horizon = reach.horizon.is_some_and(|it| it + MAX_ISSUED_AHEAD >= opened.opened_at);
            let is_own = |it: &Terms| it.payer == self.account && it.is_self_payment();
            let (keeps, unheld) = self.named(archive, expiry, &own, is_own).await?;
            findings.was_expired = keeps.values().next().is_some_and(|it| it.verify(&self.network).is_ok());
            findings.is_held = findings.caught_up_to < up_to && reached >= up_to;
            // A payment may be pending for days, and the till has others to see to.
            if findings.was_expired || findings.caught_up_to >= up_to || findings.is_held {
                return Ok(());
            }
            reached = unheld.caught_up_to;
            backoff.wait().await;
        }
    }

    /// The wanted payments that an archive lists with a reference, unverified, and an empty page that claims no more than any.
    async fn named(
        &self,
        archive: &str,
        reference: Reference,
        narrowing: &str,
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<(BTreeMap<PaymentId, Payment>, History), CallError> {
        let url = format!(
            "{archive}/v1/payments?reference={}&{narrowing}&limit={PAGE}",
            hex::encode(reference.as_bytes())
        );
        let (mut listed, mut so_far, mut cursor) = (BTreeMap::new(), None, None::<String>);
        loop {
            let mut page: History = self.get(&url, &[("cursor", cursor)]).await?;
            for status in page.payments.drain(..) {
                let payment = wire::decode::<Payment>(&status.payment.0)
                    .ok()
                    .filter(|it| it.terms.reference == reference && listed.len() < MAX_LISTED);
                let payment = payment
                    .ok_or(CallError::Malformed("it lists too much, or what was not asked for".to_owned()))?;
                listed.extend(is_wanted(&payment.terms).then(|| (payment.id(&self.network), payment)));
            }
            cursor = page.next.take();
            if let Some(History { caught_up_to, horizon, .. }) = so_far {
                (page.caught_up_to, page.horizon) =
                    (page.caught_up_to.min(caught_up_to), page.horizon.max(horizon));
            }
            if cursor.is_none() {
                return Ok((listed, page));
            }
            so_far = Some(page);
        }
    }

    async fn get<T: DeserializeOwned>(
        &self,
        url: &str,
        query: &(impl serde::Serialize + Sync),
    ) -> Result<T, CallError> {
        let make =
            async || tokio::task::spawn_blocking(client::new).await.expect("making a client does not panic");
        let (http, mut backoff) = (self.http.get_or_try_init(make).await?, Backoff::new());
        loop {
            match call(http.get(url).query(query), PATIENCE).await {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await
                }
                answer => return answer,
            }
        }
    }
}
