//! What a wallet asks of its bank and of the archives. It believes only what is signed.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use reqwest::Client;
use tallyline_api::archive::{Filed, PaymentStatus, Proof, State, VeiledStatus};
use tallyline_api::archives;
use tallyline_api::bank::{AccountState, Release};
use tallyline_api::text::Base64;
use tallyline_passes::Passes;
use tallyline_payer::Inquiry;
use tallyline_poll::{Answer, Coverage, Need, Unknown, Verdict, Why};
use tallyline_protocol::{
    Account, Allowance, BankIndex, BankRefusal, Network, Payment, PaymentId, ProofFile, Receipt, ServiceInfo,
    Timestamp, VoidVotes, wire,
};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::client::CallError;
use tokio::time::Instant;

use crate::archive::Archive;
use crate::lazy_client::LazyClient;
use crate::lines::Lines;
use crate::{Error, Fate, POLL, Paid};

/// A server that takes longer than this has not answered, and a bank that has not credited a payment by then is behind.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);

/// The first archive to answer may be stale, so the others get this long to show a later amendment. It leaves a payment its second.
const SECOND_OPINION: Duration = Duration::from_millis(400);

/// The pause before an archive is offered a receipt again.
const OFFER_AGAIN: Duration = Duration::from_millis(500);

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

/// The error for a poll that ended undecided.
pub(crate) fn unheard(unknown: Unknown<CallError>) -> Error {
    match unknown.why {
        Why::NoArchive => Error::NoArchive,
        _ => Error::Archive(unknown.failure.unwrap_or(CallError::Silent)),
    }
}

/// Why validators refuse payments from one bank to another, by the amendments that are known.
#[derive(Clone, Copy, Debug)]
pub struct Barred {
    /// What they say.
    pub reason: BankRefusal,
    /// Whether no archive answered, so that there may well be a later amendment.
    pub is_unchecked: bool,
}

impl From<Barred> for Error {
    fn from(Barred { reason, is_unchecked }: Barred) -> Self {
        if is_unchecked { Self::BankUnchecked(reason) } else { Self::BankRefused(reason) }
    }
}

/// Asks a network's banks and archives.
#[derive(Debug)]
pub struct Inquirer {
    network: Arc<Network>,
    pub(crate) amendments: Amendments,
    pub(crate) passes: Passes,
    /// For banks and delivery nodes.
    pub(crate) http: Arc<LazyClient>,
    pub(crate) lines: Arc<Lines>,
}

impl Inquirer {
    /// Connects to nothing until it is asked something.
    pub fn new(network: Arc<Network>) -> Self {
        Self::knowing(Amendments::new(network))
    }

    /// The same, but it starts from these amendments, and adds to them those that it verifies.
    pub(crate) fn knowing(amendments: Amendments) -> Self {
        Self {
            network: amendments.network(),
            amendments,
            http: Arc::default(),
            lines: Arc::default(),
            passes: Passes::default(),
        }
    }

    /// The same, with the passes without which a closed network shows it no account and no proof by id.
    #[must_use]
    pub fn showing(self, passes: Passes) -> Self {
        Self { passes, ..self }
    }

    /// Whether validators stamp payments from one bank to another. The archives are asked only before saying no.
    pub async fn clears(&self, payer: BankIndex, payee: BankIndex) -> Result<(), Barred> {
        let mut known = self.amendments.watch();
        if known.borrow().clears(payer, payee).is_ok() {
            return Ok(());
        }
        let cleared = known.wait_for(|network| network.clears(payer, payee).is_ok()).map(drop);
        let is_unchecked = tokio::select! {
            () = cleared.then(|()| tokio::time::sleep(SECOND_OPINION)) => false,
            is_heard = self.await_amendments() => !is_heard && !self.archives().is_empty(),
        };
        self.amendments.network().clears(payer, payee).map_err(|reason| Barred { reason, is_unchecked })
    }

    /// Learns the amendments that the archives hold, and says whether any gave all that it has.
    pub async fn learn_amendments(&self) -> bool {
        self.amendments.catch_up().await
    }

    /// The same, but if none answers promptly they get as long as for any other question. So one that hangs costs a second.
    pub(crate) async fn await_amendments(&self) -> bool {
        self.learn_amendments().await || self.amendments.catch_up_with(PATIENCE).await
    }

    /// The account's current allowance.
    pub async fn allowance(&self, account: &Account) -> Result<Allowance, Error> {
        self.ask_bank(account, true).await.map(|(allowance, _)| allowance)
    }

    /// A payment's fate, if any archive can prove it within a second.
    pub async fn look_up(&self, payment: &Payment) -> Option<Fate> {
        self.inquire(Inquiry { id: payment.id(&self.network), payment: Some(*payment) }).await
    }

    /// The allowance of a payment's payee, once that includes the payment.
    pub async fn credit(&self, paid: &Paid) -> Result<Allowance, Error> {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        let path = format!("/credits/{id}?issued_at={}&fresh=false", terms.issued_at.0);
        match self.get_account(&terms.payee, &path).await {
            Err(Error::Bank(CallError::Refused(problem))) if problem.code == "not_credited" => {
                Err(Error::NotCredited(id))
            }
            answer => answer.map(|(allowance, _)| allowance),
        }
    }

    /// A payment's receipt. There is none if a majority of the archives have never seen the payment, or if all say that they lack it.
    pub async fn receipt(&self, id: PaymentId) -> Result<Option<Paid>, Error> {
        let visit = async |archive: &Archive<'_>| match archive.receipt(id).await {
            Ok(paid) => Ok(Answer::Found(paid)),
            // Only `unknown_payment` says how far the archive has come. One that has some of the votes rules nothing out, since
            // another may have been handed the receipt.
            Err(CallError::Refused(problem)) if problem.status == 404 => {
                let time = |name| problem.extensions.get(name)?.as_u64().map(Timestamp);
                Ok(Answer::Nothing(Coverage::new(
                    time("horizon"),
                    time("caught_up_to").unwrap_or_default(),
                    false,
                )))
            }
            Err(error) => Err(error),
        };
        let (listed, need) = (self.each_archive(), Need::since(Timestamp::ZERO).until(Timestamp(1)));
        match archives::ask(need, listed.iter().map(&visit), pending::<()>()).await {
            Verdict::Found(paid) => Ok(Some(paid)),
            Verdict::Absent(_) | Verdict::Unknown(Unknown { of_all: Some(_), .. }) => Ok(None),
            Verdict::Unknown(unknown) => Err(unheard(unknown)),
        }
    }

    /// A time that a majority of the archives say their clocks have not passed. Nothing proves it.
    pub async fn time(&self) -> Option<Timestamp> {
        let (listed, latest) = (self.archives(), Mutex::new(Timestamp::ZERO));
        let visit = async |archive: &str| {
            let status = self.status(archive).await?;
            let mut latest = latest.lock();
            *latest = status.now.max(*latest);
            Ok::<_, CallError>(Coverage::ALL)
        };
        let verdict =
            archives::ask_word(Need::ANY, listed.iter().map(|it| visit(&it.http)), pending::<()>()).await;
        verdict.absent().map(|_| *latest.lock())
    }

    /// Fails unless some archive has caught up, and so answers questions.
    pub async fn reach_an_archive(&self) -> Result<(), Error> {
        let ask = async |archive: &ServiceInfo| {
            let behind = || CallError::Refused(Problem::unavailable("catching_up", "it has not caught up"));
            self.status(&archive.http).await?.ready.then_some(()).ok_or_else(behind)
        };
        let archives = self.archives();
        if archives.is_empty() {
            return Err(Error::NoArchive);
        }
        select_ok(archives.iter().map(|it| Box::pin(ask(it)))).await.map(drop).map_err(Error::Archive)
    }

    /// Whether an archive says that a payment is confirmed. That costs it far less than checking a receipt.
    pub(crate) async fn has_confirmed(&self, archive: &str, id: PaymentId) -> Result<bool, CallError> {
        self.passes.vet(archive)?;
        let request = |http: &Client| http.get(format!("{archive}/v1/payments/{id}"));
        match self.call_archive::<VeiledStatus>(archive, &Passes::NONE, PATIENCE, request).await {
            Err(error @ (CallError::Unreachable(_) | CallError::Silent)) => Err(error),
            answer => Ok(answer.is_ok_and(|status| status.state == State::Confirmed)),
        }
    }

    /// Offers a receipt to every archive until one has taken it.
    pub async fn forward(&self, receipt: &Receipt) {
        let offer = async |archive: &ServiceInfo| {
            while self.hand_over(&archive.http, receipt).await.is_err() {
                tokio::time::sleep(OFFER_AGAIN).await;
            }
        };
        self.archives().iter().map(offer).collect::<FuturesUnordered<_>>().next().await;
    }

    /// Gives an archive a receipt.
    pub(crate) async fn hand_over(&self, archive: &str, receipt: &Receipt) -> Result<(), CallError> {
        self.passes.vet(archive)?;
        let proof = Proof { proof: Base64(ProofFile::Receipt(receipt.clone()).encode(&self.network)) };
        let request = |http: &Client| http.post(format!("{archive}/v1/receipts")).json(&proof);
        let status: PaymentStatus = self.call_archive(archive, &Passes::NONE, PATIENCE, request).await?;
        let unmoved = || CallError::Malformed("it takes a receipt, and confirms nothing".to_owned());
        (status.state == State::Confirmed).then_some(()).ok_or_else(unmoved)
    }

    /// Gives an archive a release.
    pub(crate) async fn hand_in_release(&self, archive: &str, release: &ProofFile) -> Result<(), CallError> {
        self.passes.vet(archive)?;
        let proof = Proof { proof: Base64(release.encode(&self.network)) };
        let request = |http: &Client| http.post(format!("{archive}/v1/releases")).json(&proof);
        self.call_archive::<Filed>(archive, &Passes::NONE, PATIENCE, request).await.map(drop)
    }

    /// The network, with the amendments that have been verified.
    pub(crate) fn amended(&self) -> Arc<Network> {
        self.amendments.network()
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    /// Those that are listed now.
    pub(crate) fn archives(&self) -> Vec<ServiceInfo> {
        self.amended().file().archives.clone()
    }

    /// The allowance, and the rest of the bank's answer, which nothing proves. A `fresh` answer waits for the bank to poll the
    /// archives, so ask for one only to show a balance or to rely on what the books lack.
    pub(crate) async fn ask_bank(
        &self,
        account: &Account,
        fresh: bool,
    ) -> Result<(Allowance, AccountState), Error> {
        self.get_account(account, if fresh { "" } else { "?fresh=false" }).await
    }

    async fn get_account(&self, account: &Account, path: &str) -> Result<(Allowance, AccountState), Error> {
        let request = self.http().await.map_err(Error::Bank)?.get(self.at_bank(account, path)?);
        let state: AccountState = self.passes.call(request, PATIENCE).await.map_err(Error::Bank)?;
        if self.network.keys_of_bank(account.bank).iter().all(|&(term, _)| term != state.term) {
            self.learn_amendments().await;
        }
        let forged =
            |error: tallyline_protocol::Invalid| Error::Bank(CallError::Malformed(error.to_string()));
        Ok((state.allowance(&self.network, account).map_err(forged)?, state))
    }

    /// Gives votes to their payer's bank, and returns the total that it then says it has released.
    pub(crate) async fn hand_to_bank(&self, votes: &VoidVotes) -> Result<u128, Error> {
        let url = self.at_bank(&votes.endorsement.payment.terms.payer, "/releases?fresh=false")?;
        let release = Release { votes: Base64(wire::encode(votes)) };
        let request = self.http().await.map_err(Error::Bank)?.post(url).json(&release);
        Ok(self.passes.call::<AccountState>(request, PATIENCE).await.map_err(Error::Bank)?.released)
    }

    fn at_bank(&self, account: &Account, path: &str) -> Result<String, Error> {
        let bank = self.network.bank(account.bank).and_then(|bank| bank.http.as_ref());
        Ok(format!("{}/v1/accounts/{account}{path}", bank.ok_or(Error::NoBank)?))
    }

    pub(crate) async fn http(&self) -> Result<&Client, CallError> {
        self.http.try_get().await
    }
}
