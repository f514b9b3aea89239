//! What a wallet asks of its bank and of the archives. It believes only what is signed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tallyline_link::Backoff;
use tallyline_protocol::{Account, Allowance, Network, Offset, Payment, PaymentId, ProofFile, Receipt, wire};
use tallyline_service::api::archive::{self, Direction, HistoryQuery, Lookup, PaymentStatus, Proof, State};
use tallyline_service::api::bank::AccountState;
use tallyline_service::api::client::{self, CallError, call};
use tallyline_service::api::text::Base64;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::{Error, Fate, History};

/// A server that takes longer than this has not answered.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
/// Usually the newest payment shows that nothing is new, so the first page is short.
const FIRST_PAGE: u32 = 8;
const PAGE: u32 = 500;
/// Each so many payments that an archive lists earn it the same patience again. So a history of any length is read to
/// its end, while a liar cannot go on for ever with pages that are empty or repeat themselves.
const PAYMENTS_PER_PATIENCE: usize = 100;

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
        let state: AccountState = call(request, PATIENCE).await.map_err(Error::Bank)?;
        let forged =
            |error: tallyline_protocol::Invalid| Error::Bank(CallError::Malformed(error.to_string()));
        state.allowance(&self.network, account).map_err(forged)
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

    /// The account's payments whose ranges end above `from`. It waits for every archive, since one that is quick may
    /// be behind, or lie. The error is that of an archive that failed.
    pub async fn history(
        &self,
        account: &Account,
        from: Offset,
        patience: Duration,
    ) -> (History, Option<Error>) {
        let read = async |archive| {
            let mut found = HashMap::new();
            (self.history_at(archive, account, from, patience, &mut found).await, found)
        };
        let (mut history, mut failure) = (History::default(), None);
        for (ending, found) in join_all(self.archives().into_iter().map(read)).await {
            history.payments.extend(found.into_values());
            match ending {
                Ok(()) => history.answered += 1,
                Err(error) => (history.failed, failure) = (history.failed + 1, Some(Error::Archive(error))),
            }
        }
        (history, failure)
    }

    /// Makes sure that an archive has a payment as confirmed, and gives it the receipt if it has not.
    pub async fn forward(&self, archive: &str, receipt: &Receipt) -> Result<(), CallError> {
        let (http, id) = (self.http().await?, receipt.payment().id(&self.network));
        match call::<PaymentStatus>(http.get(format!("{archive}/v1/payments/{id}")), PATIENCE).await {
            Ok(status) if status.state == State::Confirmed => return Ok(()),
            Err(error @ CallError::Unreachable(_)) => return Err(error),
            _ => {}
        }
        let proof = Proof { proof: Base64(ProofFile::Receipt(receipt.clone()).encode(&self.network)) };
        let status: PaymentStatus =
            call(http.post(format!("{archive}/v1/receipts")).json(&proof), PATIENCE).await?;
        let unmoved = || CallError::Malformed("it takes a receipt, and confirms nothing".to_owned());
        (status.state == State::Confirmed).then_some(()).ok_or_else(unmoved)
    }

    /// The base URLs of the network's archives.
    pub(crate) fn archives(&self) -> Vec<&str> {
        self.network.file().archives.iter().map(|archive| archive.http.as_str()).collect()
    }

    async fn history_at(
        &self,
        archive: &str,
        account: &Account,
        from: Offset,
        patience: Duration,
        found: &mut HashMap<PaymentId, Payment>,
    ) -> Result<(), CallError> {
        let (http, url) = (self.http().await?, format!("{archive}/v1/accounts/{account}/payments"));
        let mut query =
            HistoryQuery { direction: Some(Direction::Outgoing), cursor: None, limit: Some(FIRST_PAGE) };
        let (started, mut backoff) = (Instant::now(), Backoff::new());
        loop {
            let earned = patience * (1 + found.len().div_ceil(PAYMENTS_PER_PATIENCE)) as u32;
            if started.elapsed() > earned {
                return Err(CallError::Malformed("its history does not end".to_owned()));
            }
            let page: archive::History = match call(http.get(&url).query(&query), patience).await {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await;
                    continue;
                }
                page => page?,
            };
            let payments = self.verify_page(account, &page.payments)?;
            let is_far_enough = payments.last().is_some_and(|(_, last)| last.terms.range().end <= from);
            found.extend(payments);
            (query.cursor, query.limit) = (page.next, Some(PAGE));
            if is_far_enough || query.cursor.is_none() {
                return Ok(());
            }
        }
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

    async fn http(&self) -> Result<&reqwest::Client, CallError> {
        let make =
            async || tokio::task::spawn_blocking(client::new).await.expect("making a client does not panic");
        self.http.get_or_try_init(make).await
    }
}
