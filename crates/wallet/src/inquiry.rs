//! What a wallet asks of its bank and of the archives. It believes only what is signed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Allowance, BankIndex, BankRefusal, Network, Offset, Payment, PaymentId, ProofFile, Receipt,
    ServiceInfo, Stamped, Timestamp, wire,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::api::archive::{self, Endorsed, Lookup, PaymentStatus, Proof, State};
use tallyline_service::api::bank::AccountState;
use tallyline_service::api::client::{self, CallError, call};
use tallyline_service::api::text::Base64;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::{Error, Fate, History, POLL, Paid};

/// A server that takes longer than this has not answered, and a bank that has not credited a payment by then is behind.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
/// Usually the newest payment shows that nothing is new, so the first page is short.
const FIRST_PAGE: u32 = 8;
const PAGE: u32 = 500;
/// Each so many payments that an archive lists earn it the same patience again. So a history of any length is read to
/// its end, while a liar cannot go on for ever with pages that are empty or repeat themselves.
const PAYMENTS_PER_PATIENCE: usize = 100;

/// Repeats `attempt` for as long as [`PATIENCE`], while it fails only because it `is_early`.
pub(crate) async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
    is_early: impl Fn(&Error) -> bool,
) -> Result<T, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(error) if is_early(&error) && Instant::now() < deadline => tokio::time::sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

/// Which payments to list. Some others may come too.
#[derive(Clone, Copy)]
pub(crate) enum Search {
    /// An account's outgoing payments whose ranges end above this point.
    Above(Account, Offset),
}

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
    amendments: Amendments,
    /// Made at first use: it reads the system's certificates, and most payments need no inquiry.
    http: OnceCell<reqwest::Client>,
}

impl Inquirer {
    /// Connects to nothing until it is asked something.
    pub fn new(network: Arc<Network>) -> Self {
        Self { amendments: Amendments::new(network.clone()), network, http: OnceCell::new() }
    }

    /// Whether validators stamp payments from one bank to another. The archives are asked only before saying no.
    pub async fn clears(&self, payer: BankIndex, payee: BankIndex) -> Result<(), BankRefusal> {
        let mut known = self.amendments.watch();
        tokio::select! {
            biased;
            () = known.wait_for(|network| network.clears(payer, payee).is_ok()).map(drop) => {}
            () = self.learn_amendments() => {}
        }
        self.amendments.network().clears(payer, payee)
    }

    /// Learns the amendments that the archives hold.
    pub async fn learn_amendments(&self) {
        self.amendments.catch_up().await;
    }

    /// The account's current allowance.
    pub async fn allowance(&self, account: &Account) -> Result<Allowance, Error> {
        self.ask_bank(account, "").await
    }

    /// Asks every archive at once, and stops at the first proof that holds.
    pub async fn look_up(&self, payment: &Payment) -> Finding {
        let (id, lookup) = (payment.id(&self.network), Lookup { payment: Base64(wire::encode(payment)) });
        let Ok(http) = self.http().await else { return Finding::Nothing };
        let ask = |archive: &ServiceInfo| {
            call::<PaymentStatus>(
                http.post(format!("{}/v1/payments/lookup", archive.http)).json(&lookup),
                PATIENCE,
            )
        };
        let mut answers: FuturesUnordered<_> = self.archives().iter().map(ask).collect();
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

    /// The validators whose votes for the payment `id` the archives show, verified and added up. It waits for no more
    /// archives once there is a fatal number.
    pub async fn votes(&self, id: PaymentId) -> Option<Stamped> {
        let http = self.http().await.ok()?;
        let ask = |archive: &ServiceInfo| {
            call::<Endorsed>(http.get(format!("{}/v1/payments/{id}/endorsement", archive.http)), PATIENCE)
        };
        let verify = |answer: Endorsed| {
            let stamped = Stamped::verify(&self.network, &wire::decode(&answer.endorsement.0).ok()?).ok()?;
            (stamped.id == id).then_some(stamped)
        };
        let mut answers: FuturesUnordered<_> = self.archives().iter().map(ask).collect();
        let mut all: Option<Stamped> = None;
        while let Some(answer) = answers.next().await {
            let Some(stamped) = answer.ok().and_then(verify) else { continue };
            let all = all.get_or_insert_with(|| stamped.clone());
            all.voters.extend(stamped.voters);
            if all.voters.len() >= self.network.quorum().fatal() {
                break;
            }
        }
        all
    }

    /// The allowance of a payment's payee, once that includes the payment.
    pub async fn credit(&self, paid: &Paid) -> Result<Allowance, Error> {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        match self.ask_bank(&terms.payee, &format!("/credits/{id}?issued_at={}", terms.issued_at.0)).await {
            Err(Error::Bank(CallError::Refused(problem))) if problem.code == "not_credited" => {
                Err(Error::NotCredited(id))
            }
            answer => answer,
        }
    }

    /// A payment's receipt, unless every archive says that it has none.
    pub async fn receipt(&self, id: PaymentId) -> Result<Option<Paid>, Error> {
        let http = self.http().await.map_err(Error::Archive)?;
        let ask = |archive: &ServiceInfo| {
            call::<Proof>(http.get(format!("{}/v1/payments/{id}/receipt", archive.http)), PATIENCE)
        };
        let mut answers: FuturesUnordered<_> = self.archives().iter().map(ask).collect();
        let mut lacking = if self.archives().is_empty() { Err(Error::NoArchive) } else { Ok(None) };
        while let Some(answer) = answers.next().await {
            match answer.map(|answer| ProofFile::decode(&self.network, &answer.proof.0).ok()) {
                Ok(proof) => {
                    if let Some(Fate::Paid(paid)) =
                        proof.and_then(|proof| Fate::verify(&self.network, id, proof))
                    {
                        return Ok(Some(paid));
                    }
                }
                Err(CallError::Refused(problem)) if problem.status == 404 => {}
                Err(error) => lacking = Err(Error::Archive(error)),
            }
        }
        lacking
    }

    /// Fails unless some archive is ready.
    pub async fn reach_an_archive(&self) -> Result<(), Error> {
        let http = self.http().await.map_err(Error::Archive)?;
        let ask = |archive: &ServiceInfo| {
            Box::pin(client::open(http.get(format!("{}/ready", archive.http)).timeout(PATIENCE)))
        };
        if self.archives().is_empty() {
            return Err(Error::NoArchive);
        }
        select_ok(self.archives().iter().map(ask)).await.map(drop).map_err(Error::Archive)
    }

    /// Asks every archive, since one that is quick may be behind, or lie. An archive has answered only once it has caught
    /// up to `up_to`. The error is there unless all answered.
    pub(crate) async fn history(
        &self,
        search: Search,
        up_to: Timestamp,
        patience: Duration,
    ) -> (History, Result<(), Error>) {
        let read = async |archive: &ServiceInfo| {
            let mut found = HashMap::new();
            (self.history_at(&archive.http, search, up_to, patience, &mut found).await, found)
        };
        let (mut history, mut failure) = (History::default(), None);
        for (ending, found) in join_all(self.archives().iter().map(read).collect::<Vec<_>>()).await {
            history.payments.extend(found.into_values());
            match ending {
                Ok(()) => history.answered += 1,
                Err(error) => (history.failed, failure) = (history.failed + 1, Some(Error::Archive(error))),
            }
        }
        (history, failure.or(self.archives().is_empty().then_some(Error::NoArchive)).map_or(Ok(()), Err))
    }

    /// Whether an archive says that a payment is confirmed. That costs it far less than checking a receipt.
    pub(crate) async fn has_confirmed(&self, archive: &str, id: PaymentId) -> Result<bool, CallError> {
        match call::<PaymentStatus>(self.http().await?.get(format!("{archive}/v1/payments/{id}")), PATIENCE)
            .await
        {
            Err(error @ CallError::Unreachable(_)) => Err(error),
            answer => Ok(answer.is_ok_and(|status| status.state == State::Confirmed)),
        }
    }

    /// Gives an archive a receipt.
    pub(crate) async fn hand_over(&self, archive: &str, receipt: &Receipt) -> Result<(), CallError> {
        let http = self.http().await?;
        let proof = Proof { proof: Base64(ProofFile::Receipt(receipt.clone()).encode(&self.network)) };
        let status: PaymentStatus =
            call(http.post(format!("{archive}/v1/receipts")).json(&proof), PATIENCE).await?;
        let unmoved = || CallError::Malformed("it takes a receipt, and confirms nothing".to_owned());
        (status.state == State::Confirmed).then_some(()).ok_or_else(unmoved)
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    pub(crate) fn archives(&self) -> &[ServiceInfo] {
        &self.network.file().archives
    }

    async fn ask_bank(&self, account: &Account, path: &str) -> Result<Allowance, Error> {
        let bank =
            self.network.bank(account.bank).and_then(|bank| bank.http.as_ref()).ok_or(Error::NoBank)?;
        let request =
            self.http().await.map_err(Error::Bank)?.get(format!("{bank}/v1/accounts/{account}{path}"));
        let state: AccountState = call(request, PATIENCE).await.map_err(Error::Bank)?;
        let forged =
            |error: tallyline_protocol::Invalid| Error::Bank(CallError::Malformed(error.to_string()));
        state.allowance(&self.network, account).map_err(forged)
    }

    async fn history_at(
        &self,
        archive: &str,
        search: Search,
        up_to: Timestamp,
        patience: Duration,
        found: &mut HashMap<PaymentId, Payment>,
    ) -> Result<(), CallError> {
        #[derive(serde::Serialize)]
        struct Paging {
            cursor: Option<String>,
            limit: u32,
        }
        let url = match search {
            Search::Above(account, _) => {
                format!("{archive}/v1/accounts/{account}/payments?direction=outgoing")
            }
        };
        let (http, mut query) = (self.http().await?, Paging { cursor: None, limit: FIRST_PAGE });
        let (started, mut backoff) = (Instant::now(), Backoff::new());
        loop {
            let earned = patience * (1 + found.len().div_ceil(PAYMENTS_PER_PATIENCE)) as u32;
            if started.elapsed() > earned {
                return Err(CallError::Malformed("it is behind, or its history does not end".to_owned()));
            }
            let page: archive::History = match call(http.get(&url).query(&query), patience).await {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await;
                    continue;
                }
                Ok(archive::History { caught_up_to, .. }) if caught_up_to < up_to => {
                    backoff.wait().await;
                    continue;
                }
                page => page?,
            };
            let payments = self.verify_page(search, &page.payments)?;
            let is_far_enough = match search {
                Search::Above(_, point) => payments.iter().any(|(_, it)| it.terms.range().end <= point),
            };
            found.extend(payments);
            (query.cursor, query.limit) = (page.next, PAGE);
            if is_far_enough || query.cursor.is_none() {
                return Ok(());
            }
        }
    }

    fn verify_page(
        &self,
        search: Search,
        page: &[PaymentStatus],
    ) -> Result<Vec<(PaymentId, Payment)>, CallError> {
        let lie = || CallError::Malformed("it lists a payment that was not asked for".to_owned());
        let fits = |payment: &Payment| match search {
            Search::Above(account, _) => payment.terms.payer == account,
        };
        let decode = |status: &PaymentStatus| wire::decode::<Payment>(&status.payment.0).ok().filter(fits);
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
