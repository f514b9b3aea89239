//! The request secrets of a till. It makes requests with that of its present key, and recognises those of every key that it has had.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Applicant, Fit, PaymentRequest, RequestReference, SecretKey, Terms, Timestamp,
};
use tallyline_service::api::client::CallError;
use tokio::sync::OnceCell;

use super::{Findings, Requests, Terminal};
use crate::Error;
use crate::inquiry::PATIENCE;

#[derive(Default)]
pub(super) struct Secrets {
    present: OnceCell<[u8; 32]>,
    /// Those that were on the disk when it was first read.
    saved: OnceCell<Vec<[u8; 32]>>,
    /// Set once the present one is on the disk, which shows that the account is open.
    is_saved: OnceCell<()>,
    /// Whether the till's key is another than the account's first.
    is_key_later: OnceCell<bool>,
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
        _ = self.secrets.is_key_later.set(key.public() != self.account.key);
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

    /// The payments for a request's sale that the archives have shown and that fit none of these secrets, if the account has had
    /// another key. Their nonces cannot be checked, so each must have come by the request's expiry: whoever makes one up gains nothing.
    pub(super) async fn sales_of_lost_secrets(
        &self,
        request: &PaymentRequest,
        findings: &Findings,
        secrets: &[[u8; 32]],
    ) -> Result<Vec<Terms>, Error> {
        let timely =
            findings.shown.iter().filter(|(_, terms, votes)| votes.came_at(terms) <= request.expires_at);
        let strays = Vec::from_iter(timely.map(|&(_, terms, _)| terms).filter(|terms| {
            RequestReference::parse(&terms.reference).is_some()
                && fit(secrets, &self.account, terms) == Fit::Unrelated
        }));
        if strays.is_empty() || !self.has_later_key().await? {
            return Ok(Vec::new());
        }
        let paid_back_until = self.paid_back_until().await?;
        Ok(strays.into_iter().filter(|terms| Some(terms.issued_at) > paid_back_until).collect())
    }

    /// A shop that has lost a secret may have had this payment's order paid under it, and nobody need ask about the request again. This
    /// has the order adopt such payments, and fails until most archives have listed them.
    pub(super) async fn seek_sales_of_lost_secrets(&self, terms: &Terms) -> Result<(), Error> {
        let Some(RequestReference { stem, .. }) = RequestReference::parse(&terms.reference) else {
            return Ok(());
        };
        if !self.files.has_had_a_stray() {
            if self.fit(terms).await? != Fit::Unrelated {
                return Ok(());
            }
            self.on_disk(|files| files.note_stray()).await?;
        }
        let Some(latest) = self.files.orders.read(stem).await?.latest() else { return Ok(()) };
        if !self.may_have_lost_a_secret().await? {
            return Ok(());
        }
        let request = self.read(latest).await?.0;
        let (.., holdup) = Box::pin(self.consult(stem, request, true, Timestamp::ZERO, PATIENCE)).await?;
        holdup.map_or(Ok(()), |_| Err(Error::MayBePaid))
    }

    /// The folder may date from the account's first key, and hold only what the bank said then. So the till's own key counts too.
    async fn may_have_lost_a_secret(&self) -> Result<bool, Error> {
        let compare = || self.wallet.with(async |wallet| Ok(wallet.has_later_key()));
        Ok(self.files.has_later_key() || *self.secrets.is_key_later.get_or_try_init(compare).await?)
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
