//! Calling one archive. Every list is read through [`Pages`], so none is taken for whole before its last page, or for covering
//! more than each of its pages does.

use std::time::Duration;

use reqwest::{Client, RequestBuilder};
use serde::de::DeserializeOwned;
use tallyline_api::archive::{History, Lookup, PaymentStatus, Proof, Status};
use tallyline_api::text::Base64;
use tallyline_link::Backoff;
use tallyline_passes::Passes;
use tallyline_payer::{Fate, Paid};
use tallyline_poll::Coverage;
use tallyline_protocol::{Payment, PaymentId, ProofFile, wire};
use tallyline_service::amendments::once_learned;
use tallyline_service::client::{self, CallError};
use tokio::time::Instant;

use crate::Inquirer;
use crate::inquiry::PATIENCE;

/// The most payments that an archive puts on a page.
pub(crate) const PAGE: usize = 500;

pub(crate) fn lie(how: &str) -> CallError {
    CallError::Malformed(how.to_owned())
}

/// One of the listed archives. Paths are relative to its `/v1/`.
pub(crate) struct Archive<'a> {
    inquirer: &'a Inquirer,
    pub url: String,
    /// How long it has for each answer.
    pub patience: Duration,
}

impl Inquirer {
    /// The archives that are listed now. Take them once for each poll, so that its majority is of the list that was asked.
    pub(crate) fn each_archive(&self) -> Vec<Archive<'_>> {
        let archive = |url| Archive { inquirer: self, url, patience: PATIENCE };
        self.archives().into_iter().map(|it| archive(it.http)).collect()
    }

    /// Sends an archive one request, on its [line](crate::lines), and reads the answer.
    pub(crate) async fn call_archive<T: DeserializeOwned + Send + 'static>(
        &self,
        url: &str,
        passes: &Passes,
        patience: Duration,
        request: impl FnOnce(&Client) -> RequestBuilder,
    ) -> Result<T, CallError> {
        let call = |http: &Client| {
            let (passes, request) = (passes.clone(), request(http));
            async move { client::read(passes.open(request).await?, client::MAX_ANSWER_BYTES).await }
        };
        let answer = Box::pin(self.lines.call(url, patience, call)).await;
        answer.inspect_err(|error| self.passes.handle_failure(url, error))
    }

    /// An archive's status, for which it needs no pass.
    pub(crate) async fn status(&self, url: &str) -> Result<Status, CallError> {
        self.call_archive(url, &Passes::NONE, PATIENCE, |http| http.get(format!("{url}/v1/status"))).await
    }
}

impl Archive<'_> {
    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, path: &str) -> Result<T, CallError> {
        self.call(|http| http.get(format!("{}/v1/{path}", self.url))).await
    }

    /// Where a payment stands, even if the archive has never seen it.
    pub async fn look_up(&self, payment: &Payment) -> Result<PaymentStatus, CallError> {
        let lookup = Lookup { payment: Base64(wire::encode(payment)) };
        self.call(|http| http.post(format!("{}/v1/payments/lookup", self.url)).json(&lookup)).await
    }

    /// A payment's receipt, verified.
    pub async fn receipt(&self, id: PaymentId) -> Result<Paid, CallError> {
        let given: Proof = self.get(&format!("payments/{id}/receipt")).await?;
        let network = self.inquirer.network();
        let check =
            || match ProofFile::decode(network, &given.proof.0).map(|it| Fate::verify(network, id, it)) {
                Ok(Some(Fate::Paid(paid))) => Ok(paid),
                _ => Err(lie("it gives a receipt that does not hold")),
            };
        once_learned(network, check).await
    }

    /// A search, or a list of an account's payments.
    pub fn pages(&self, path: String) -> Pages<'_> {
        Pages {
            archive: self,
            path,
            cursor: None,
            is_fresh_at_the_top: false,
            has_ended: false,
            coverage: Coverage::ALL,
        }
    }

    /// Waits out an archive that asks for a slower pace.
    async fn call<T: DeserializeOwned + Send + 'static>(
        &self,
        request: impl Fn(&Client) -> RequestBuilder,
    ) -> Result<T, CallError> {
        let (deadline, mut backoff) = (Instant::now() + self.patience, Backoff::new());
        loop {
            match self.inquirer.call_archive(&self.url, &self.inquirer.passes, self.patience, &request).await
            {
                Err(CallError::Refused(problem))
                    if matches!(&*problem.code, "busy" | "rate_limited") && Instant::now() < deadline =>
                {
                    backoff.wait().await
                }
                answer => return answer,
            }
        }
    }
}

/// A list that is being read. A liar's may never end, so the reader must bound it.
pub(crate) struct Pages<'a> {
    archive: &'a Archive<'a>,
    path: String,
    cursor: Option<String>,
    is_fresh_at_the_top: bool,
    pub has_ended: bool,
    /// What all the pages so far cover.
    pub coverage: Coverage,
}

impl Pages<'_> {
    /// For a list that grows only at its top. Its first page is asked for fresh, and answers for the freshness of the rest.
    pub fn fresh_at_the_top(self) -> Self {
        Self { is_fresh_at_the_top: true, ..self }
    }

    /// The next page, with nothing verified, or none after the last. A page may be empty without being the last.
    pub async fn next(&mut self) -> Result<Option<Vec<(Payment, PaymentStatus)>>, CallError> {
        if self.has_ended {
            return Ok(None);
        }
        let url = format!("{}/v1/{}", self.archive.url, self.path);
        let fresh = (self.is_fresh_at_the_top && self.cursor.is_none()).then_some(true);
        let request =
            |http: &Client| http.get(&url).query(&[("cursor", &self.cursor)]).query(&[("fresh", fresh)]);
        let mut page: History = self.archive.call(request).await?;
        page.fresh |= self.is_fresh_at_the_top && self.cursor.is_some();
        (self.coverage, self.has_ended) = (self.coverage.and(page.coverage()), page.next.is_none());
        self.cursor = page.next;
        let decode = |it: PaymentStatus| Some((wire::decode(&it.payment.0).ok()?, it));
        let payments: Option<_> = page.payments.into_iter().map(decode).collect();
        payments.map(Some).ok_or_else(|| lie("it lists something that is not a payment"))
    }
}
