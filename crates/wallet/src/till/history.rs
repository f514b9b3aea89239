//! What the archives can show of a request: the payments that name it, and which of them have gone back or have a keep.
//!
//! Only receipts and the account's own signatures are believed. Each question has one deadline for each archive, so
//! one that is down or lies costs a few seconds, and what it has shown by then still counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Keep, MAX_ISSUED_AHEAD, Network, PayBack, Payment, PaymentId, Reference, Terms, Timestamp, wire,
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
    /// Asks every archive, and gives each a moment to catch up to `up_to`.
    pub async fn ask(&self, opened: &Opened, up_to: Timestamp) -> Findings {
        let archives = &self.network.file().archives;
        let list = async |archive: &str| {
            let (mut payments, mut caught_up_to) = (Vec::new(), Timestamp::ZERO);
            _ = timeout(PATIENCE, self.payments(archive, opened, up_to, &mut payments, &mut caught_up_to))
                .await;
            (payments, caught_up_to)
        };
        let (mut findings, mut ids) =
            (Findings::default(), BTreeSet::from_iter(opened.kept().iter().map(|it| it.id)));
        for (payments, caught_up_to) in
            join_all(archives.iter().map(|it| list(&it.http)).collect::<Vec<_>>()).await
        {
            ids.extend(payments.iter().map(|paid| paid.confirmation.id()));
            findings.payments.extend(payments);
            findings.caught_up_to.push(caught_up_to);
        }
        let ids = Vec::from_iter(ids);
        let check = async |archive: &str, has_answered: bool| {
            let mut shown = Findings::default();
            let is_whole = has_answered
                && matches!(
                    timeout(PATIENCE, self.choices(archive, opened, &ids, &mut shown)).await,
                    Ok(Ok(()))
                );
            (shown, is_whole)
        };
        let checks = archives
            .iter()
            .zip(&findings.caught_up_to)
            .map(|(it, &at)| check(&it.http, at > Timestamp::ZERO));
        let checks = join_all(checks.collect::<Vec<_>>()).await;
        for ((shown, is_whole), caught_up_to) in checks.into_iter().zip(&mut findings.caught_up_to) {
            findings.returned.extend(shown.returned);
            findings.claimed.extend(shown.claimed);
            *caught_up_to = if is_whole { *caught_up_to } else { Timestamp::ZERO };
        }
        Findings { asked: ids, ..findings }
    }

    async fn payments(
        &self,
        archive: &str,
        opened: &Opened,
        up_to: Timestamp,
        found: &mut Vec<Paid>,
        caught_up_to: &mut Timestamp,
    ) -> Result<(), CallError> {
        let is_right =
            |it: &Terms| (it.payee, it.amount) == (self.account, opened.amount) && !it.is_self_payment();
        let mut backoff = Backoff::new();
        loop {
            let (listed, first) = self.named(archive, opened.reference, is_right).await?;
            for id in listed.into_keys() {
                if !found.iter().any(|paid| paid.confirmation.id() == id) {
                    let Proof { proof } =
                        self.get(&format!("{archive}/v1/payments/{id}/receipt"), &()).await?;
                    let paid = Paid::to(&self.account, &self.network, &proof.0).ok();
                    let lie = CallError::Malformed(format!("it has no receipt for {id}, which it lists"));
                    found.push(paid.filter(|it| it.confirmation.id() == id).ok_or(lie)?);
                }
            }
            // An archive that has lost history from the request's time can show payments, but not that there are no more.
            if first.horizon.is_some_and(|horizon| horizon + MAX_ISSUED_AHEAD >= opened.opened_at) {
                *caught_up_to = Timestamp(1);
                return Ok(());
            }
            *caught_up_to = first.caught_up_to;
            if *caught_up_to >= up_to {
                return Ok(());
            }
            backoff.wait().await;
        }
    }

    /// Notes which of these payments the account has paid back, and which it has kept.
    async fn choices(
        &self,
        archive: &str,
        opened: &Opened,
        ids: &[PaymentId],
        shown: &mut Findings,
    ) -> Result<(), CallError> {
        for &original in ids {
            let pay_back = PayBack { original, number: PayBack::AUTOMATIC }.reference();
            let keep = Keep::of(original, &opened.reference).expect("it is a request's").reference();
            for (reference, list) in [(pay_back, &mut shown.returned), (keep, &mut shown.claimed)] {
                let (listed, _) = self.named(archive, reference, |it| it.payer == self.account).await?;
                if let Some(signed) = listed.values().next() {
                    signed.verify(&self.network).map_err(|error| CallError::Malformed(error.to_string()))?;
                    list.push(original);
                }
            }
        }
        Ok(())
    }

    /// The wanted payments that an archive lists with a reference, unverified, and its first page, emptied.
    async fn named(
        &self,
        archive: &str,
        reference: Reference,
        is_wanted: impl Fn(&Terms) -> bool,
    ) -> Result<(BTreeMap<PaymentId, Payment>, History), CallError> {
        let url =
            format!("{archive}/v1/payments?reference={}&limit={PAGE}", hex::encode(reference.as_bytes()));
        let (mut listed, mut first, mut cursor) = (BTreeMap::new(), None, None::<String>);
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
            let page = first.take().unwrap_or(page);
            if cursor.is_none() {
                return Ok((listed, page));
            }
            first = Some(page);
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
