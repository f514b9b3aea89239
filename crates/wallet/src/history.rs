//! What a wallet learns of its own line from the archives.
//!
//! An archive can leave anything out, so nothing here is taken for complete. It can only bring payments and proofs that verify.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use tallyline_link::Backoff;
use tallyline_payer::{Inquiry, Listed, Settlement};
use tallyline_protocol::{
    Account, Offset, PROMISED, PayBack, Payment, PaymentId, ProofFile, Terms, Timestamp, wire,
};
use tallyline_service::Passes;
use tallyline_service::amendments::once_learned;
use tallyline_service::api::archive::{History, Lookup, PaymentStatus, Settled, State, Status};
use tallyline_service::api::client::{CallError, call};
use tallyline_service::api::text::Base64;
use tokio::time::{Instant, sleep, timeout};

use crate::inquiry::PATIENCE;
use crate::old_line::OldLineReader;
use crate::{Error, Fate, Inquirer, POLL};

pub(crate) const PAGE: u32 = 500;
/// Each so many payments that an archive lists earn it the same patience again. So a list of any length is read to its end,
/// while a liar cannot go on for ever with pages that are empty.
const PAYMENTS_PER_PATIENCE: usize = 100;

/// Takes the proofs of a line as they come, since a long history would not fit in memory.
pub(crate) trait LineReader: OldLineReader {
    /// The lowest point that it has no proof for.
    fn known(&self) -> Offset;
    fn take(&self, settlement: Settlement);
}

/// What the archives list above the points that they can prove settled.
#[derive(Default)]
pub(crate) struct Lists {
    pub payments: Vec<Listed>,
    /// Whether a majority came to the end, and there is no sign that those lack something of this account.
    pub is_checked: bool,
    /// Why none came to the end, if none did.
    pub failure: Option<Error>,
}

/// One archive's list.
struct List {
    payments: Vec<Listed>,
    /// The time up to which the archive says that it may lack some.
    horizon: Option<Timestamp>,
    is_fresh: bool,
}

pub(crate) fn lie(how: &str) -> CallError {
    CallError::Malformed(how.to_owned())
}

/// Waits out an archive that asks for a slower pace.
pub(crate) async fn page<T: DeserializeOwned>(
    passes: &Passes,
    request: impl Fn() -> RequestBuilder,
) -> Result<T, CallError> {
    let (deadline, mut backoff) = (Instant::now() + PATIENCE, Backoff::new());
    loop {
        match passes.call(request(), PATIENCE).await {
            Err(CallError::Refused(problem))
                if matches!(&*problem.code, "busy" | "rate_limited") && Instant::now() < deadline =>
            {
                backoff.wait().await
            }
            page => return page,
        }
    }
}

impl Inquirer {
    /// Asks every archive at once, until a proof holds or each has answered once. While one hangs, the others are asked again.
    pub(crate) async fn inquire(&self, Inquiry { id, payment }: Inquiry) -> Option<Fate> {
        let (http, network) = (self.http().await.ok()?, self.network());
        let ask = async |archive: &str| {
            let request = match payment {
                Some(payment) => http
                    .post(format!("{archive}/v1/payments/lookup"))
                    .json(&Lookup { payment: Base64(wire::encode(&payment)) }),
                None => http.get(format!("{archive}/v1/payments/{id}?proof=true")),
            };
            self.passes
                .call::<PaymentStatus>(
                    request.query(&[("wait_ms", PROMISED.as_millis() as u64)]),
                    PROMISED + PATIENCE,
                )
                .await
        };
        let archives = self.archives();
        let ask_after = async |pause: Duration, archive: usize| {
            sleep(pause).await;
            (archive, ask(&archives[archive].http).await)
        };
        let mut unheard: BTreeSet<_> = (0..archives.len()).collect();
        let mut answers: FuturesUnordered<_> =
            unheard.iter().map(|&it| ask_after(Duration::ZERO, it)).collect();
        while !unheard.is_empty() {
            let (archive, answer) = answers.next().await?;
            unheard.remove(&archive);
            let Ok(status) = answer else { continue };
            let proof = status.proof.and_then(|proof| ProofFile::decode(network, &proof.0).ok());
            match proof.and_then(|proof| Fate::verify(network, id, proof)) {
                None => answers.push(ask_after(POLL, archive)),
                fate => return fate,
            }
        }
        None
    }

    /// Reads an account's line from every archive, since one that is quick may be behind, or lie. A majority is enough, unless
    /// it `is_thorough`. Once one has finished, the others are waited for only briefly, or while they bring proofs.
    ///
    /// If it `wants_fresh` lists, only those count which have all that was paid before this call.
    pub(crate) async fn read_line(
        &self,
        account: Account,
        reader: &impl LineReader,
        is_thorough: bool,
        wants_fresh: bool,
    ) -> Lists {
        let read = async |archive: &str| {
            // A failure here is only logged, since the payer asks again for as long as it lacks a receipt of format 1.
            if let Err(error) = self.read_old_line(archive, account, reader).await {
                tracing::debug!(archive, %error, "cannot read the line of format 1");
            }
            self.read_settled(archive, account, reader).await?;
            let List { payments, horizon, is_fresh } =
                self.read_list(archive, account, reader.known(), wants_fresh).await?;
            let is_whole = match horizon {
                _ if wants_fresh && !is_fresh => false,
                Some(horizon) => self.is_spared(archive, horizon, account, reader).await,
                None => true,
            };
            Ok((payments, is_whole))
        };
        let archives = self.archives();
        let mut answers: FuturesUnordered<_> = archives.iter().map(|it| read(&it.http)).collect();
        let (mut lists, mut whole) = (Lists { failure: Some(Error::NoArchive), ..Lists::default() }, 0);
        while is_thorough || !lists.is_checked {
            let known = reader.known();
            match timeout(if is_thorough { PATIENCE } else { PROMISED }, answers.next()).await {
                Ok(Some(Ok((payments, is_whole)))) => {
                    whole += usize::from(is_whole);
                    lists.payments.extend(payments);
                    (lists.failure, lists.is_checked) = (None, 2 * whole > archives.len());
                }
                Ok(Some(Err(error))) => lists.failure = lists.failure.and(Some(Error::Archive(error))),
                Err(_) if lists.failure.is_some() || reader.known() > known => {}
                Ok(None) | Err(_) => break,
            }
        }
        self.judge_old_payments(reader).await;
        lists
    }

    /// Takes every proof of the line that any archive has, and fails unless each has answered. One honest archive may be the
    /// only one with a proof, so no majority will do.
    pub(crate) async fn exhaust_line(&self, account: Account, reader: &impl LineReader) -> Result<(), Error> {
        let archives = self.archives();
        let read = async |archive: &str| {
            if reader.wants_old().0 {
                self.read_old_receipts(archive, account, reader).await?;
            }
            // An archive that is still catching up refuses the list, and may hold proofs back until then.
            self.read_list(archive, account, reader.known(), false).await?;
            self.read_settled(archive, account, reader).await
        };
        loop {
            let known = reader.known();
            let lists = try_join_all(Vec::from_iter(archives.iter().map(|it| read(&it.http)))).await;
            lists.map_err(Error::NotEveryArchive)?.first().ok_or(Error::NoArchive)?;
            // Otherwise one may have filled the hole at which another stopped.
            if reader.known() == known {
                return Ok(());
            }
        }
    }

    /// Whether an archive's horizon hides nothing of an account: it comes from a skip of lost history, and so will never go, and
    /// the reader has proofs for all that the bank knows to be settled. A bank that hangs holds up a list only briefly.
    async fn is_spared(
        &self,
        archive: &str,
        horizon: Timestamp,
        account: Account,
        reader: &impl LineReader,
    ) -> bool {
        let settled = async {
            let request = self.http().await.ok()?.get(format!("{archive}/v1/status"));
            let status: Status = call(request, PATIENCE).await.ok()?;
            let has_skipped = status.validators.iter().any(|log| log.whole_since.is_some());
            (has_skipped && Some(horizon) <= status.horizon).then_some(())?;
            match self.ask_bank(&account, "").await {
                Ok((_, said)) => Some(
                    said.paid
                        .saturating_add(said.withdrawn)
                        .saturating_add(said.released)
                        .max(said.floor.into()),
                ),
                // Of a frozen or closed account, it says only that.
                Err(Error::Bank(CallError::Refused(it))) => {
                    it.extensions.get("settled")?.as_str()?.parse().ok()
                }
                Err(_) => None,
            }
        };
        matches!(timeout(PROMISED, settled).await, Ok(Some(settled)) if settled <= reader.known().0.into())
    }

    /// Whether verified receipts show that its payee has paid a payment back in full. A no needs a majority of the archives.
    pub(crate) async fn is_returned(&self, original: &Terms) -> Option<bool> {
        let (id, way_back) = (original.id(self.network()), (original.payee.pays_back_from(), original.payer));
        let shows = async |archive: &str| {
            let url = format!("{archive}/v1/payments?pays_back={id}&limit={PAGE}&fresh=true");
            let http = self.http().await.ok()?;
            let found: History = page(&self.passes, || http.get(&url)).await.ok()?;
            let mut amounts = HashMap::new();
            let confirmed = found.payments.iter().filter(|it| it.state == State::Confirmed);
            for status in confirmed.filter(|it| (it.payer, it.payee) == way_back) {
                let terms = self.receipt(status.id).await.ok()??.receipt.payment().terms;
                let is_back = (terms.payer, terms.payee) == way_back;
                (is_back && PayBack::from_reference(&terms.reference)?.original == id).then_some(())?;
                amounts.insert(status.id, u128::from(terms.amount.0)).is_none().then_some(())?;
            }
            let is_returned = amounts.values().sum::<u128>() >= original.amount.0.into();
            (is_returned || (found.fresh && found.horizon < Some(original.issued_at))).then_some(is_returned)
        };
        let archives = self.archives();
        let mut answers: FuturesUnordered<_> = archives.iter().map(|it| shows(&it.http)).collect();
        let mut noes = 0;
        while let Some(answer) = answers.next().await {
            if answer == Some(true) {
                return answer;
            }
            noes += usize::from(answer.is_some());
        }
        (2 * noes > archives.len() || archives.is_empty()).then_some(false)
    }

    async fn read_settled(
        &self,
        archive: &str,
        account: Account,
        reader: &impl LineReader,
    ) -> Result<(), CallError> {
        let (http, network) = (self.http().await?, self.network());
        loop {
            let from = reader.known();
            let url = format!("{archive}/v1/accounts/{account}/settled?from={from}");
            let settled: Settled = match page(&self.passes, || http.get(&url)).await {
                // This is no failure. The archive has no more proofs for now, and its list will say whether it may lack anything.
                Err(CallError::Refused(problem)) if problem.code == "catching_up" => return Ok(()),
                settled => settled?,
            };
            for proof in settled.proofs {
                let proof = ProofFile::decode(network, &proof.0).ok();
                let payment = match &proof {
                    Some(ProofFile::Receipt(receipt)) => Some(receipt.payment()),
                    Some(ProofFile::Packed(packed)) => Some(&packed.payment),
                    _ => None,
                };
                // Each archive gives the same receipts, and one check is enough.
                if payment.is_none_or(|it| it.terms.range().end > reader.known()) {
                    let check = || {
                        let settlement =
                            proof.clone().and_then(|it| Settlement::verify(network, &account, it));
                        settlement.ok_or_else(|| lie("it gives a proof that does not hold for the account"))
                    };
                    reader.take(once_learned(network, check).await?);
                }
                tokio::task::coop::consume_budget().await;
            }
            if !settled.more {
                return Ok(());
            }
            if reader.known() == from {
                return Err(lie("its proofs leave out a point"));
            }
        }
    }

    /// The account's payments above a point.
    async fn read_list(
        &self,
        archive: &str,
        account: Account,
        above: Offset,
        wants_fresh: bool,
    ) -> Result<List, CallError> {
        let url =
            format!("{archive}/v1/accounts/{account}/payments?direction=outgoing&above={above}&limit={PAGE}");
        let (http, started) = (self.http().await?, Instant::now());
        let (mut found, mut cursor) = (HashMap::<PaymentId, Listed>::new(), None::<String>);
        let (mut horizon, mut is_fresh) = (None, false);
        while started.elapsed() < PATIENCE * (1 + found.len().div_ceil(PAYMENTS_PER_PATIENCE)) as u32 {
            // The later pages are read later still.
            let fresh = (wants_fresh && cursor.is_none()).then_some(true);
            let request = || http.get(&url).query(&[("cursor", &cursor)]).query(&[("fresh", fresh)]);
            let list: History = page(&self.passes, request).await?;
            (horizon, is_fresh) = (horizon.max(list.horizon), is_fresh || list.fresh);
            let payments: Result<Vec<Payment>, _> =
                list.payments.iter().map(|it| wire::decode(&it.payment.0)).collect();
            let payments = payments.map_err(|_| lie("it lists something that is not a payment"))?;
            let check = || Result::<Vec<_>, _>::from_iter(Payment::verify_each(self.network(), &payments));
            let ids = once_learned(self.network(), check).await.ok();
            let ids = ids.filter(|_| payments.iter().all(|it| it.terms.payer == account));
            let ids = ids.ok_or_else(|| lie("it lists a payment that is not the account's"))?;
            for ((id, payment), status) in ids.into_iter().zip(payments).zip(&list.payments) {
                found.insert(id, Listed { payment, has_a_yes: status.votes > 0 });
            }
            cursor = list.next;
            if cursor.is_none() {
                return Ok(List { payments: found.into_values().collect(), horizon, is_fresh });
            }
        }
        Err(lie("it is too slow, or its list does not end"))
    }
}
