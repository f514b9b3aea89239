//! What a wallet asks of its bank and of the archives. It believes only what is signed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tallyline_protocol::{Account, Allowance, Network, Offset, Payment, PaymentId, ProofFile, wire};
use tallyline_service::api::archive::{Direction, History, HistoryQuery, Lookup, PaymentStatus, State};
use tallyline_service::api::bank::Standing;
use tallyline_service::api::client::{self, CallError, call};
use tallyline_service::api::text::Base64;
use tokio::sync::OnceCell;

use crate::purse::MAX_SETTLED;
use crate::{Error, Fate};

const PATIENCE: Duration = Duration::from_secs(3);
const PAGE: u32 = 500;
/// A payment that sits in several bundles takes a place in a page for each.
const GLIMPSE: u32 = 8;
/// A page may be empty without being the last, so a liar could otherwise go on for ever.
const MAX_PAGES: usize = 2 * MAX_SETTLED / PAGE as usize;

/// The most that any archive could say of a payment.
#[derive(Debug)]
pub enum Finding {
    /// Its fate, with a proof that has been verified.
    Settled(Box<Fate>),
    /// It can be neither confirmed nor proved dead. Nothing proves this.
    Contested,
    /// No archive knows more than the wallet.
    Nothing,
}

/// Asks a network's banks and archives.
#[derive(Debug)]
pub struct Inquirer {
    network: Arc<Network>,
    /// Made at first use: it reads the system's certificates, and most payments need no inquiry.
    http: OnceCell<reqwest::Client>,
}

impl Inquirer {
    /// Connects to nothing until it is asked something.
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, http: OnceCell::new() }
    }

    /// The account's current allowance.
    pub async fn allowance(&self, account: &Account) -> Result<Allowance, Error> {
        let bank =
            self.network.bank(account.bank).and_then(|bank| bank.http.as_ref()).ok_or(Error::NoBank)?;
        let request = self.http().await.map_err(Error::Bank)?.get(format!("{bank}/v1/accounts/{account}"));
        let standing: Standing = call(request, PATIENCE).await.map_err(Error::Bank)?;
        let forged =
            |error: tallyline_protocol::Invalid| Error::Bank(CallError::Malformed(error.to_string()));
        standing.allowance(&self.network, account).map_err(forged)
    }

    /// Asks every archive at once, and stops at the first proof that holds.
    pub async fn look_up(&self, payment: &Payment) -> Finding {
        let (id, lookup) = (payment.id(&self.network), Lookup { payment: Base64(wire::encode(payment)) });
        let Ok(http) = self.http().await else { return Finding::Nothing };
        let ask = |archive| {
            call::<PaymentStatus>(http.post(format!("{archive}/v1/payments/lookup")).json(&lookup), PATIENCE)
        };
        let mut answers: FuturesUnordered<_> = self.archives().into_iter().map(ask).collect();
        let (mut contested, mut pending) = (false, false);
        while let Some(answer) = answers.next().await {
            let Ok(status) = answer else { continue };
            let proof = status.proof.and_then(|proof| ProofFile::decode(&self.network, &proof.0).ok());
            if let Some(fate) = proof.and_then(|proof| Fate::verify(&self.network, id, proof)) {
                return Finding::Settled(Box::new(fate));
            }
            contested |= status.state == State::Contested;
            pending |= status.state == State::Pending;
        }
        // The floor may pass a contested payment, so one archive's word must not outweigh another's.
        if contested && !pending { Finding::Contested } else { Finding::Nothing }
    }

    /// The account's payments above its floor, from every archive that answers. Each bears the account's own
    /// signature, so an archive can leave some out but add none.
    pub async fn history(&self, account: &Account) -> Result<Vec<Payment>, Error> {
        let (mut found, mut failure) = (None::<BTreeMap<_, _>>, Error::NoArchive);
        for answer in join_all(self.archives().into_iter().map(|url| self.history_at(url, account))).await {
            match answer {
                Ok(payments) => found.get_or_insert_default().extend(payments),
                Err(error) => failure = Error::Archive(error),
            }
        }
        Ok(found.ok_or(failure)?.into_values().collect())
    }

    /// The account's few highest payments, from the archives that answer within `patience`.
    pub async fn glimpse(&self, account: &Account, patience: Duration) -> Vec<Payment> {
        let query = HistoryQuery { direction: Some(Direction::Outgoing), cursor: None, limit: Some(GLIMPSE) };
        let pages = self.archives().into_iter().map(|archive| self.page(archive, account, &query, patience));
        let found = join_all(pages).await.into_iter().flatten().flat_map(|(payments, _)| payments);
        found.map(|(_, payment)| payment).collect()
    }

    /// A page of history, verified, and the cursor of the next.
    async fn page(
        &self,
        archive: &str,
        account: &Account,
        query: &HistoryQuery,
        patience: Duration,
    ) -> Result<(Vec<(PaymentId, Payment)>, Option<String>), CallError> {
        let request = self.http().await?.get(format!("{archive}/v1/accounts/{account}/payments"));
        let page: History = call(request.query(query), patience).await?;
        Ok((self.verify_page(account, &page.payments)?, page.next))
    }

    async fn history_at(
        &self,
        archive: &str,
        account: &Account,
    ) -> Result<Vec<(PaymentId, Payment)>, CallError> {
        let mut query =
            HistoryQuery { direction: Some(Direction::Outgoing), cursor: None, limit: Some(PAGE) };
        let (mut found, mut floor) = (Vec::new(), Offset(0));
        for _ in 0..MAX_PAGES {
            let (payments, next) = self.page(archive, account, &query, PATIENCE).await?;
            floor = payments.iter().map(|(_, payment)| payment.terms.floor).fold(floor, Offset::max);
            let reached_floor = payments.last().is_some_and(|(_, last)| last.terms.range().end <= floor);
            found.extend(payments);
            query.cursor = next;
            if reached_floor || query.cursor.is_none() || found.len() >= MAX_SETTLED {
                break;
            }
        }
        found.retain(|(_, payment)| payment.terms.range().end > floor);
        Ok(found)
    }

    fn verify_page(
        &self,
        account: &Account,
        page: &[PaymentStatus],
    ) -> Result<Vec<(PaymentId, Payment)>, CallError> {
        let lie = || CallError::Malformed("it lists a payment that this account did not make".to_owned());
        let decode = |status: &PaymentStatus| {
            wire::decode::<Payment>(&status.payment.0).ok().filter(|payment| payment.terms.payer == *account)
        };
        let payments: Vec<_> = page.iter().map(decode).collect::<Option<_>>().ok_or_else(lie)?;
        let verdicts = Payment::verify_each(&self.network, &payments).into_iter().zip(payments);
        verdicts.map(|(id, payment)| Ok((id.map_err(|_| lie())?, payment))).collect()
    }

    fn archives(&self) -> Vec<&str> {
        self.network.file().archives.iter().map(|archive| archive.http.as_str()).collect()
    }

    async fn http(&self) -> Result<&reqwest::Client, CallError> {
        self.http.get_or_try_init(async || client::new()).await
    }
}
