//! Opening payment requests, and learning how they end.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Amount, MAX_ISSUED_AHEAD, Network, PayBack, Payment, PaymentRequest, Reference, Timestamp,
};
use tallyline_service::api::client::CallError;
use tallyline_service::{Clock, SystemClock};
use tokio::task::spawn_blocking;

use super::outcome::{Disposition, Opened, RequestState, Returned};
use super::request_files::RequestFiles;
use super::store::Saved;
use crate::inquiry::{PATIENCE, Search};
use crate::{Error, Inquirer, POLL, Paid};

/// A till's payment requests. Any number of processes may use them at once, but only an open [`super::Till`] hears of
/// payments: one that comes while none is open until after the expiry is late.
#[derive(Clone, Debug)]
pub struct Requests {
    network: Arc<Network>,
    files: Arc<RequestFiles>,
    inquirer: Arc<Inquirer>,
    /// Whatever a backup lacks happened before this.
    started_at: Timestamp,
}

impl Requests {
    /// The requests of the till of `account` under `folder`.
    pub fn new(folder: impl AsRef<Path>, network: Arc<Network>, account: Account) -> Self {
        let folder = super::home(folder.as_ref(), &network, account).join("requests");
        let (files, inquirer) =
            (Arc::new(RequestFiles { folder, account }), Arc::new(Inquirer::new(network.clone())));
        Self { network, files, inquirer, started_at: SystemClock.now() }
    }

    /// Opens a request, durably. Its reference must be text that the account has never used, such as a UUID. Opening the
    /// same request again gives the first. It is refused if the bank says that it has not opened the account.
    pub async fn open(
        &self,
        amount: Amount,
        reference: Reference,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        let (account, is_new) = (self.files.account, !self.on_disk(move |files| files.has(reference)).await?);
        if is_new
            && let Err(Error::Bank(CallError::Refused(problem))) = self.inquirer.allowance(&account).await
            && problem.code == "unknown_account"
        {
            return Err(Error::NotOpened);
        }
        let opened_at = SystemClock.now();
        let request = PaymentRequest {
            payee: self.files.account,
            amount,
            reference,
            expires_at: opened_at + expires_in,
        };
        let new = Opened {
            request: request.checked()?,
            opened_at,
            state: RequestState::Open,
            is_in_doubt: false,
            early: None,
        };
        let first = self
            .on_disk(move |files| files.update(reference, |opened| opened.get_or_insert(new).request))
            .await?;
        if first.amount == amount { Ok(first) } else { Err(Error::RequestTaken(first.amount)) }
    }

    /// Where a request stands now. If it is open in a backup, that takes an answer from every archive.
    pub async fn state(&self, reference: Reference) -> Result<RequestState, Error> {
        if !self.on_disk(move |files| files.has(reference)).await? {
            return Err(Error::UnknownRequest);
        }
        loop {
            let look = |opened: &mut Opened| {
                opened.handle_time(SystemClock.now());
                *opened
            };
            let opened = self
                .on_disk(move |files| files.update(reference, |opened| opened.as_mut().map(look)))
                .await?;
            match opened.ok_or(Error::UnknownRequest)? {
                opened if opened.is_in_doubt => self.recover(opened).await?,
                opened => return Ok(opened.state),
            }
        }
    }

    /// Waits until a request is paid or has expired.
    pub async fn outcome(&self, reference: Reference) -> Result<RequestState, Error> {
        loop {
            match insist(|| self.state(reference)).await? {
                RequestState::Open => tokio::time::sleep(POLL).await,
                outcome => return Ok(outcome),
            }
        }
    }

    /// What a saved payment to the account is, which never changes.
    pub(super) async fn disposition(&self, saved: &Saved) -> Result<Disposition, Error> {
        loop {
            let (requests, owned) = (self.clone(), saved.clone());
            if let Some(disposition) = self.on_disk(move |_| requests.decide(&owned)).await? {
                return Ok(disposition);
            }
            if self.state(saved.paid.receipt.payment().terms.reference).await? == RequestState::Open {
                tokio::time::sleep(POLL).await;
            }
        }
    }

    /// As [`Self::disposition`], unless that would take an archive. It blocks.
    pub(super) fn decide(
        &self,
        Saved { paid, is_requested, .. }: &Saved,
    ) -> Result<Option<Disposition>, Error> {
        if !is_requested || !self.is_named_by(paid)? {
            return Ok(Some(Disposition::Unrequested));
        }
        let reference = paid.receipt.payment().terms.reference;
        self.files.update(reference, |opened| opened.as_mut()?.handle_payment(SystemClock.now(), paid))
    }

    /// Whether there is a request with the payment's reference. It blocks.
    pub(super) fn is_named_by(&self, paid: &Paid) -> Result<bool, Error> {
        self.files.has(paid.receipt.payment().terms.reference)
    }

    /// Keeps those of these payments that name no request from paying one that is opened later, even after a restore. It blocks.
    pub(super) fn note_unrequested(&self, payments: &[Saved]) -> Result<(), Error> {
        let could_name_one = |paid: &&Paid| paid.receipt.payment().terms.reference != Reference::EMPTY;
        let unrequested =
            payments.iter().filter(|it| !it.is_requested).map(|it| &it.paid).filter(could_name_one);
        self.files.note_unrequested(&unrequested.map(|paid| paid.confirmation.id()).collect::<Vec<_>>())
    }

    /// Says that the till's folder is from a backup, so that no open request ends before the archives have shown what became
    /// of it. A till notices copied files by itself, but not a snapshot of a whole disk. It blocks.
    pub fn mark_restored(&self) -> Result<(), Error> {
        self.files.doubt_all()
    }

    /// Learns from the archives what happened to a request after the backup was made.
    async fn recover(&self, opened: Opened) -> Result<(), Error> {
        let PaymentRequest { payee: account, amount, reference, .. } = opened.request;
        let (named, answered) =
            self.inquirer.history(Search::Named(reference), self.started_at, PATIENCE).await;
        answered?;
        let fits = |it: &&Payment| {
            (it.terms.payee, it.terms.amount) == (account, amount) && !it.terms.is_self_payment()
        };
        let candidates = || named.payments.iter().filter(fits);
        let ids: BTreeSet<_> = candidates().map(|it| it.id(&self.network)).collect();
        let ids = self.on_disk(move |files| files.without_unrequested(ids)).await?;
        // A pay-back comes after its original, give or take two clocks.
        let first = candidates().map(|it| it.terms.issued_at).fold(opened.opened_at, Timestamp::min);
        let since = Timestamp(first.0.saturating_sub(2 * MAX_ISSUED_AHEAD.as_micros() as u64));
        let (outgoing, answered) =
            self.inquirer.history(Search::Since(account, since), self.started_at, PATIENCE).await;
        answered?;
        let mut returned = BTreeMap::new();
        for Payment { terms, .. } in &outgoing.payments {
            match PayBack::from_reference(&terms.reference).filter(|it| ids.contains(&it.original)) {
                Some(PayBack { original, number: PayBack::AUTOMATIC }) => {
                    returned.insert(original, Returned::Unwanted);
                }
                Some(PayBack { original, .. }) if terms.issued_at < opened.opened_at => {
                    returned.entry(original).or_insert(Returned::Refunded);
                }
                _ => {}
            }
        }
        let mut kept = Vec::new();
        for id in ids.into_iter().filter(|id| !returned.contains_key(id)) {
            kept.extend(self.inquirer.receipt(id).await?);
        }
        let end_doubt = move |opened: &mut Option<Opened>| {
            opened.iter_mut().for_each(|it| it.handle_history(&kept, &returned))
        };
        self.on_disk(move |files| files.update(reference, end_doubt)).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&RequestFiles) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let files = self.files.clone();
        spawn_blocking(move || work(&files)).await.map_err(|_| Error::TillStopped)?
    }
}

/// Tries again for as long as an archive does not answer.
pub(super) async fn insist<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    let mut backoff = Backoff::new();
    loop {
        match attempt().await {
            Err(Error::Archive(_)) => backoff.wait().await,
            ending => return ending,
        }
    }
}
