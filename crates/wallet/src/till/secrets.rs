//! The request secrets of a till. It makes requests with that of its present key, and recognises those of every key that it has had.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Applicant, Fit, PaymentId, PaymentRequest, RequestReference, SecretKey, Terms, Timestamp,
};
use tallyline_service::client::CallError;
use tokio::sync::OnceCell;

use super::{Requests, Terminal, VoteTimes};
use crate::Error;
use crate::inquiry::PATIENCE;

#[derive(Default)]
pub(super) struct Secrets {
    present: OnceCell<[u8; 32]>,
    /// Those that were on the disk when it was first read.
    saved: OnceCell<Vec<[u8; 32]>>,
    /// Set once the present one is on the disk, which shows that the account is open.
    is_saved: OnceCell<()>,
}

/// How a payment stands to the requests that any of these secrets makes.
pub(super) fn fit(secrets: &[[u8; 32]], payee: &Account, terms: &Terms) -> Fit {
    let mut fits = secrets.iter().map(|secret| Fit::of(secret, payee, terms));
    fits.find(|&fit| fit != Fit::Unrelated).unwrap_or(Fit::Unrelated)
}

impl Requests {
    /// Spares the till opening its wallet for the secret. Only the first call counts.
    pub fn use_key(&self, key: &SecretKey) {
        _ = self.secrets.present.set(PaymentRequest::secret(key));
    }

    /// Makes this till a terminal, which needs no wallet and no bank, with the secret from [`Self::terminal`]. It blocks.
    pub fn use_secret(&self, request_secret: [u8; 32]) -> Result<(), Error> {
        _ = self.secrets.present.set(request_secret);
        self.files.add_secrets(&[request_secret])
    }

    /// Has the till get its passes to a closed network without the wallet, as a [terminal](Terminal::applicant) must. Only the
    /// first call counts.
    pub fn use_applicant(&self, applicant: Applicant) {
        self.wallet.applicant.get_or_init(|| applicant);
    }

    /// Makes this till that terminal, with its secret, its warrant and its first pass. It blocks.
    pub fn use_terminal(&self, terminal: &Terminal) -> Result<(), Error> {
        self.use_applicant(terminal.applicant());
        terminal.pass.into_iter().for_each(|pass| self.inquirer.passes.adopt(pass));
        self.files.add_secrets(&terminal.former_secrets)?;
        self.use_secret(terminal.request_secret)
    }

    /// What a terminal of this account needs. The bank must have said, now or before, that the account is open, since it
    /// pays back whatever comes earlier.
    pub async fn terminal(&self) -> Result<Terminal, Error> {
        let (account, request_secret) = (self.account, self.secret_once_open().await?);
        let warrant = match self.wallet.applicant.get().filter(|_| self.wallet.open.get().is_none()) {
            Some(terminal) => terminal.warrant(),
            None => self.wallet.with(async |wallet| Ok(wallet.appoint(&request_secret).warrant())).await?,
        };
        let issue = async { self.inquirer.passes.issue(self.inquirer.http().await?).await };
        let pass = if self.inquirer.network().is_closed() { issue.await.map_err(Error::Bank)? } else { None };
        let mut former_secrets = self.on_disk(|files| Ok(files.secrets())).await?;
        former_secrets.retain(|it| *it != request_secret);
        Ok(Terminal { account, request_secret, former_secrets, warrant, pass })
    }

    /// What new requests are made from.
    pub(super) async fn secret_once_open(&self) -> Result<[u8; 32], Error> {
        let save = async || {
            if self.on_disk(|files| Ok(files.secrets())).await?.is_empty() {
                self.paid_back_until().await.map_err(|error| match error {
                    Error::Bank(CallError::Refused(it)) if it.code == "unknown_account" => Error::NotOpened,
                    Error::Bank(error) => Error::NotKnownOpen(error),
                    error => error,
                })?;
            }
            let secret = self.present_secret().await?;
            self.on_disk(move |files| files.add_secrets(&[secret])).await
        };
        self.secrets.is_saved.get_or_try_init(save).await?;
        self.present_secret().await
    }

    /// All of them, the oldest first. They are enough to judge payments by, even before the bank has answered.
    pub(super) async fn secrets(&self) -> Result<Vec<[u8; 32]>, Error> {
        let (mut all, present) = (self.saved_secrets().await?.to_vec(), self.present_secret().await?);
        all.extend((!all.contains(&present)).then_some(present));
        Ok(all)
    }

    /// How a payment stands to the till's requests. The wallet is needed only if no saved secret made its reference.
    pub(super) async fn fit(&self, terms: &Terms) -> Result<Fit, Error> {
        match fit(self.saved_secrets().await?, &self.account, terms) {
            Fit::Unrelated if RequestReference::parse(&terms.reference).is_some() => {
                Ok(Fit::of(&self.present_secret().await?, &self.account, terms))
            }
            fit => Ok(fit),
        }
    }

    /// Stands for those that the till has without opening its wallet, and gives none away. It blocks.
    pub(super) fn secrets_digest(&self) -> String {
        let mut all = BTreeSet::from_iter(self.files.secrets());
        all.extend(self.secrets.present.get());
        hex::encode(&all.iter().fold(Sha256::new(), Sha256::chain_update).finalize()[..8])
    }

    /// Fails if one of these payments may have paid its label under a secret that the shop has lost, and has not gone back. Only
    /// that secret says what its code asked for, so the merchant must decide. An account that has had only one key has lost none.
    pub(super) async fn refuse_if_doubtful(&self, strays: &[(PaymentId, Terms)]) -> Result<(), Error> {
        for &(id, terms) in strays.iter().filter(|(_, it)| RequestReference::parse(&it.reference).is_some()) {
            if self.fit(&terms).await? != Fit::Unrelated || !self.has_later_key().await.unwrap_or(true) {
                continue;
            }
            let mut case = self.case(id, terms, None, || Ok(VoteTimes::at(Timestamp::ZERO))).await?;
            Box::pin(self.inquire(&mut case, PATIENCE)).await?;
            if case.order.returned(id) < terms.amount {
                return Err(Error::DoubtfulPayment(id));
            }
        }
        Ok(())
    }

    /// A till can lack one only if the account has had another key. Its warrant shows that, or else the bank's first answer.
    pub(super) async fn may_lack_a_secret(&self) -> Result<bool, Error> {
        if let Some(applicant) = self.wallet.applicant.get() {
            return Ok(!applicant.is_of_the_first_key());
        }
        let _or_nothing_shows_it = self.paid_back_until().await;
        self.on_disk(|files| Ok(files.has_later_key())).await
    }

    async fn saved_secrets(&self) -> Result<&[[u8; 32]], Error> {
        if self.secrets.saved.get().is_none() {
            let saved = self.on_disk(|files| Ok(files.secrets())).await?;
            if !saved.is_empty() {
                self.secrets.saved.get_or_init(async || saved).await;
            }
        }
        Ok(self.secrets.saved.get().map_or(&[], Vec::as_slice))
    }

    async fn present_secret(&self) -> Result<[u8; 32], Error> {
        let fetch = async || match self.wallet.with(async |wallet| Ok(wallet.request_secret())).await {
            Err(Error::NoWallet) => self.saved_secrets().await?.last().copied().ok_or(Error::NoWallet),
            secret => secret,
        };
        self.secrets.present.get_or_try_init(fetch).await.copied()
    }
}
