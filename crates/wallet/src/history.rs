//! What a wallet learns of its own payments from the archives: which there are, and what votes they have.
//!
//! An archive can leave anything out, so nothing here is taken for complete. It can only bring payments and votes that verify.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tallyline_link::Backoff;
use tallyline_protocol::{Account, Endorsement, Offset, Payment, PaymentId, ProofFile, wire};
use tallyline_service::api::archive::{Endorsed, History, Lookup, PaymentStatus, Proof, State};
use tallyline_service::api::client::{CallError, call};
use tallyline_service::api::text::Base64;
use tokio::time::{Instant, timeout_at};

use crate::inquiry::PATIENCE;
use crate::{Error, Fate, Inquirer};

/// Usually the newest payment shows that nothing is new, so the first page is short.
const FIRST_PAGE: u32 = 8;
const PAGE: u32 = 500;
/// Each so many payments that an archive lists earn it the same patience again. So a history of any length is read to
/// its end, while a liar cannot go on for ever with pages that are empty.
const PAYMENTS_PER_PATIENCE: usize = 100;

/// What to ask about a payment that has no proof yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    pub id: PaymentId,
    /// Absent if the payer has called it off. Whoever is shown a payment can send it.
    pub payment: Option<Payment>,
    /// How many of its votes the wallet has.
    pub votes: usize,
    /// It is a cancel that no proof of death will end.
    pub awaits_release: bool,
}

/// What the archives showed. The proof and the votes have been verified.
#[derive(Debug, Default)]
pub(crate) struct Answer {
    pub fate: Option<Fate>,
    pub votes: Vec<Endorsement>,
    /// Their word, if any answered.
    pub is_contested: Option<bool>,
    /// For a cancel that has no proof, the total that the bank says it has released.
    pub released_by_bank: Option<u128>,
}

impl Inquirer {
    /// Asks every archive at once, and stops at the first proof that holds.
    pub(crate) async fn inquire(&self, question: Question) -> Answer {
        let each = self.archives().iter().map(|archive| self.inquire_at(&archive.http, question));
        let (mut answers, mut all) = (each.collect::<FuturesUnordered<_>>(), Answer::default());
        while all.fate.is_none()
            && let Some(answer) = answers.next().await
        {
            let Some(Answer { fate, votes, is_contested, .. }) = answer else { continue };
            all.fate = fate;
            all.votes.extend(votes);
            all.is_contested = all.is_contested.into_iter().chain(is_contested).min();
        }
        let goes_on = all.fate.is_none() || question.awaits_release;
        if let Some(cancel) = question.payment.filter(|it| goes_on && it.terms.is_self_payment()) {
            all.released_by_bank =
                self.ask_bank(&cancel.terms.payer, "").await.ok().map(|(_, it)| it.released);
        }
        all
    }

    /// The votes that each archive has for a payment.
    pub(crate) async fn endorsements(&self, id: PaymentId) -> Vec<Endorsement> {
        let each = self.archives().iter().map(|archive| self.endorsement_at(&archive.http, id));
        join_all(each.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    /// An account's payments that end above `from`, and perhaps others. It asks every archive, since one that is quick may be
    /// behind, or lie. The error is there if none came to the end of its list.
    pub(crate) async fn outgoing(
        &self,
        account: Account,
        from: Offset,
        patience: Duration,
    ) -> (Vec<Payment>, Result<(), Error>) {
        let read = async |archive: &str| {
            let mut found = HashMap::new();
            (self.outgoing_at(archive, account, from, patience, &mut found).await, found)
        };
        let each: Vec<_> = self.archives().iter().map(|archive| read(&archive.http)).collect();
        let (mut payments, mut outcome) = (HashMap::new(), Err(Error::NoArchive));
        for (ending, found) in join_all(each).await {
            payments.extend(found);
            outcome = outcome.or(ending.map_err(Error::Archive));
        }
        (payments.into_values().collect(), outcome)
    }

    async fn inquire_at(
        &self,
        archive: &str,
        Question { id, payment, votes, .. }: Question,
    ) -> Option<Answer> {
        let (http, network, url) =
            (self.http().await.ok()?, self.network(), format!("{archive}/v1/payments"));
        let request = match payment {
            Some(payment) => {
                http.post(format!("{url}/lookup")).json(&Lookup { payment: Base64(wire::encode(&payment)) })
            }
            None => http.get(format!("{url}/{id}")),
        };
        let mut status: PaymentStatus = match call(request, PATIENCE).await {
            // It cannot say where the payment stands, but the votes that it has are good.
            Err(CallError::Refused(problem)) if problem.code == "catching_up" => {
                return Some(Answer {
                    votes: vec![self.endorsement_at(archive, id).await?],
                    ..Answer::default()
                });
            }
            status => status.ok()?,
        };
        if status.state.is_final() && status.proof.is_none() {
            let kind = if status.state == State::Dead { "death" } else { "receipt" };
            status.proof =
                Some(call::<Proof>(http.get(format!("{url}/{id}/{kind}")), PATIENCE).await.ok()?.proof);
        }
        if let Some(proof) = status.proof {
            let fate = Fate::verify(network, id, ProofFile::decode(network, &proof.0).ok()?)?;
            return Some(Answer { fate: Some(fate), ..Answer::default() });
        }
        // Fewer than a fatal number take nothing, unless they are a cancel's, which add up with others.
        let adds_up = payment.is_some_and(|payment| payment.terms.is_self_payment());
        let is_news = status.votes > votes && (adds_up || status.votes >= network.quorum().fatal());
        let votes = if is_news { self.endorsement_at(archive, id).await } else { None };
        Some(Answer {
            votes: Vec::from_iter(votes),
            is_contested: Some(status.state == State::Contested),
            ..Answer::default()
        })
    }

    async fn endorsement_at(&self, archive: &str, id: PaymentId) -> Option<Endorsement> {
        let request = self.http().await.ok()?.get(format!("{archive}/v1/payments/{id}/endorsement"));
        let answer: Endorsed = call(request, PATIENCE).await.ok()?;
        let endorsement: Endorsement = wire::decode(&answer.endorsement.0).ok()?;
        (endorsement.verify(self.network()).ok()?.0 == id).then_some(endorsement)
    }

    async fn outgoing_at(
        &self,
        archive: &str,
        account: Account,
        from: Offset,
        patience: Duration,
        found: &mut HashMap<PaymentId, Payment>,
    ) -> Result<(), CallError> {
        #[derive(serde::Serialize)]
        struct Paging {
            cursor: Option<String>,
            limit: u32,
        }
        let lie = |how: &str| CallError::Malformed(how.to_owned());
        let url = format!("{archive}/v1/accounts/{account}/payments?direction=outgoing");
        let (http, mut query) = (self.http().await?, Paging { cursor: None, limit: FIRST_PAGE });
        let (started, mut backoff) = (Instant::now(), Backoff::new());
        loop {
            let deadline = started + patience * (1 + found.len().div_ceil(PAYMENTS_PER_PATIENCE)) as u32;
            let answer = timeout_at(deadline, call::<History>(http.get(&url).query(&query), PATIENCE)).await;
            let page = match answer.map_err(|_| lie("it is too slow, or its history does not end"))? {
                Err(CallError::Refused(problem)) if matches!(&*problem.code, "busy" | "rate_limited") => {
                    backoff.wait().await;
                    continue;
                }
                page => page?,
            };
            let decode = |status: &PaymentStatus| wire::decode::<Payment>(&status.payment.0).ok();
            let payments: Vec<_> = page.payments.iter().filter_map(decode).collect();
            let verdicts = Payment::verify_each(self.network(), &payments);
            let before = found.len();
            for (id, payment) in verdicts.into_iter().zip(&payments) {
                let id = id.ok().filter(|_| payment.terms.payer == account);
                found
                    .insert(id.ok_or_else(|| lie("it lists a payment that is not the account's"))?, *payment);
            }
            (query.cursor, query.limit) = (page.next, PAGE);
            if query.cursor.is_none() || payments.iter().any(|payment| payment.terms.range().end <= from) {
                return Ok(());
            }
            if found.len() == before && !payments.is_empty() {
                return Err(lie("it repeats itself"));
            }
        }
    }
}
