//! What a wallet learns of its own line from the archives.
//!
//! An archive can leave anything out, so nothing here is taken for complete. It can only bring payments and proofs that verify.

use std::collections::{BTreeSet, HashMap};
use std::future::pending;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tallyline_api::archive::{Lookup, PaymentStatus, Settled, State};
use tallyline_api::archives;
use tallyline_api::text::Base64;
use tallyline_payer::{Inquiry, Listed, Settlement};
use tallyline_poll::{Answer, Basis, Coverage, Need, Poll, Verdict, Why};
use tallyline_protocol::{
    Account, Offset, PROMISED, PayBack, Payment, PaymentId, ProofFile, Terms, Timestamp, wire,
};
use tallyline_service::amendments::once_learned;
use tallyline_service::client::CallError;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{Archive, PAGE, lie};
use crate::inquiry::{PATIENCE, unheard};
use crate::old_line::OldLineReader;
use crate::{Error, Fate, Inquirer, POLL};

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
pub(crate) struct Lists {
    pub payments: Vec<Listed>,
    /// Given if a fresh majority came to the end, and there is no sign that those lack something of this account.
    pub basis: Option<Basis>,
    /// Whether so many say that they lack some history that the rest are no majority.
    pub may_be_lost: bool,
    /// Why none came to the end, if none did.
    pub failure: Option<Error>,
}

/// How much of a payment has gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Return {
    /// Verified receipts show that all of it has.
    Whole,
    /// Its payee still has some.
    NotWhole(Basis),
}

impl Inquirer {
    /// Asks every archive at once, until a proof holds or each has answered once. While one hangs, the others are asked again.
    pub(crate) async fn inquire(&self, Inquiry { id, payment }: Inquiry) -> Option<Fate> {
        let network = self.network();
        let ask = async |archive: &str| {
            let request = |http: &reqwest::Client| {
                let request = match payment {
                    Some(payment) => http
                        .post(format!("{archive}/v1/payments/lookup"))
                        .json(&Lookup { payment: Base64(wire::encode(&payment)) }),
                    None => http.get(format!("{archive}/v1/payments/{id}?proof=true")),
                };
                request.query(&[("wait_ms", PROMISED.as_millis() as u64)])
            };
            self.call_archive::<PaymentStatus>(archive, &self.passes, PROMISED + PATIENCE, request).await
        };
        let archives = self.archives();
        let ask_after = async |pause: Duration, archive: usize| {
            sleep(pause).await;
            (archive, ask(&archives[archive].http).await)
        };
        let mut awaited: BTreeSet<_> = (0..archives.len()).collect();
        let mut answers: FuturesUnordered<_> =
            awaited.iter().map(|&it| ask_after(Duration::ZERO, it)).collect();
        while !awaited.is_empty() {
            let (archive, answer) = answers.next().await?;
            awaited.remove(&archive);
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
    /// it `is_thorough` and so looks for a proof that only a slow archive has. Once one has finished, the others are waited for
    /// only briefly, or while they bring proofs.
    ///
    /// If it `wants_fresh` lists, only those count which have all that was paid before this call. A caller is then waiting, so
    /// a majority is enough in any case.
    pub(crate) async fn read_line(
        &self,
        account: Account,
        reader: &impl LineReader,
        is_thorough: bool,
        wants_fresh: bool,
    ) -> Lists {
        let need =
            if wants_fresh { Need::since(Timestamp::ZERO).fresh() } else { Need::since(Timestamp::ZERO) };
        let (payments, finished) = (Mutex::new(Vec::new()), Notify::new());
        let read = async |archive: &Archive<'_>| {
            // A failure here is only logged, since the payer asks again for as long as it lacks a receipt of format 1.
            if let Err(error) = self.read_old_line(archive, account, reader).await {
                tracing::debug!(archive = archive.url, %error, "cannot read the line of format 1");
            }
            self.read_settled(archive, account, reader).await?;
            let (listed, mut coverage) =
                self.read_list(archive, account, reader.known(), wants_fresh).await?;
            let spared = Coverage { whole_since: Timestamp::ZERO, ..coverage };
            if let Some(horizon) = coverage.horizon().filter(|_| spared.meets(need))
                && self.is_spared(archive, horizon, account, reader).await
            {
                coverage = spared;
            }
            payments.lock().extend(listed);
            finished.notify_one();
            Ok(Answer::Nothing(coverage))
        };
        let stalled = async {
            finished.notified().await;
            loop {
                let (known, patience) = (reader.known(), if is_thorough { PATIENCE } else { PROMISED });
                if timeout(patience, finished.notified()).await.is_err() && reader.known() == known {
                    break;
                }
            }
        };
        let listed = self.each_archive();
        let visits = Vec::from_iter(listed.iter().map(&read));
        let verdict: Option<Verdict<(), CallError>> = match is_thorough && !wants_fresh {
            true => tokio::select! {
                answers = join_all(visits) => Some(Poll::judge(need, answers)),
                () = stalled => None,
            },
            false => Some(archives::ask(need, visits, stalled).await),
        };
        self.judge_old_payments(reader).await;
        let basis = verdict.as_ref().and_then(Verdict::basis);
        let may_be_lost = matches!(&verdict, Some(Verdict::Unknown(it)) if it.why == Why::Lost);
        let failure = match verdict {
            Some(Verdict::Unknown(unknown)) if unknown.heard == 0 => Some(unheard(unknown)),
            _ => None,
        };
        Lists { payments: payments.into_inner(), basis, may_be_lost, failure }
    }

    /// If a majority of the archives have skipped lost history: how many of the account's points its bank knows to be settled, and what
    /// a majority then list, once they have given every proof that they have.
    pub(crate) async fn read_past_a_hole(
        &self,
        account: Account,
        reader: &impl LineReader,
    ) -> Option<(u128, Vec<Listed>)> {
        let (listed, payments) = (self.each_archive(), Mutex::new(Vec::new()));
        let has_skipped =
            async |archive: &Archive<'_>| self.skipped_until(archive).await.map(|_| Coverage::ALL).ok_or(());
        archives::ask_word(Need::ANY, listed.iter().map(&has_skipped), pending::<()>()).await.absent()?;
        // The bank comes first, so that the fresh lists have every payment which it has counted.
        let settled = self.settled_at_bank(account).await?;
        let read = async |archive: &Archive<'_>| {
            self.read_settled(archive, account, reader).await?;
            let (list, coverage) = self.read_list(archive, account, reader.known(), true).await?;
            payments.lock().extend(list);
            Ok::<_, CallError>(coverage)
        };
        let visits = listed.iter().map(&read);
        archives::ask_word(Need::ANY.fresh(), visits, sleep(3 * PATIENCE)).await.absent()?;
        Some((settled, payments.into_inner()))
    }

    /// Whether an archive's horizon hides nothing of an account: it comes from a skip of lost history, and so will never go, and
    /// the reader has proofs for all that the bank knows to be settled. A bank that hangs holds up a list only briefly.
    async fn is_spared(
        &self,
        archive: &Archive<'_>,
        horizon: Timestamp,
        account: Account,
        reader: &impl LineReader,
    ) -> bool {
        let settled = async {
            self.skipped_until(archive).await.filter(|&until| horizon <= until)?;
            self.settled_at_bank(account).await
        };
        matches!(timeout(PROMISED, settled).await, Ok(Some(settled)) if settled <= reader.known().0.into())
    }

    /// An archive's horizon, if it says that it has skipped lost history.
    async fn skipped_until(&self, archive: &Archive<'_>) -> Option<Timestamp> {
        let status = self.status(&archive.url).await.ok()?;
        status.horizon.filter(|_| status.validators.iter().any(|log| log.whole_since.is_some()))
    }

    /// How many points of the account's line its bank knows to be settled.
    async fn settled_at_bank(&self, account: Account) -> Option<u128> {
        match self.ask_bank(&account, true).await {
            Ok((_, said)) => Some(
                said.paid.saturating_add(said.withdrawn).saturating_add(said.released).max(said.floor.into()),
            ),
            // Of a frozen or closed account, it says only that.
            Err(Error::Bank(CallError::Refused(it))) => it.extensions.get("settled")?.as_str()?.parse().ok(),
            Err(_) => None,
        }
    }

    /// Whether its payee has paid a payment back in full, if the archives can show that either way.
    pub(crate) async fn returned(&self, original: &Terms) -> Option<Return> {
        let listed = self.each_archive();
        let visits = listed.iter().map(|it| self.find_return(it, original));
        match archives::ask(Need::since(original.issued_at).fresh(), visits, sleep(3 * PATIENCE)).await {
            Verdict::Found(()) => Some(Return::Whole),
            verdict => verdict.basis().or(Basis::without_archives(&listed)).map(Return::NotWhole),
        }
    }

    /// Reads one archive's pay-backs of a payment until they come to its whole amount. Anyone can write a pay-back's reference,
    /// so the real ones may be on any page.
    async fn find_return(&self, archive: &Archive<'_>, original: &Terms) -> Result<Answer<()>, CallError> {
        let (id, way_back) = (original.id(self.network()), (original.payee.pays_back_from(), original.payer));
        let pays_back = |it: &Terms| {
            (it.payer, it.payee) == way_back
                && PayBack::from_reference(&it.reference).is_some_and(|it| it.original == id)
        };
        let (mut pages, mut amounts) =
            (archive.pages(format!("payments?pays_back={id}&limit={PAGE}&fresh=true")), HashMap::new());
        while let Some(page) = pages.next().await? {
            for (payment, _) in
                page.iter().filter(|(it, status)| status.state == State::Confirmed && pays_back(&it.terms))
            {
                let paid = archive.receipt(payment.id(self.network())).await?;
                amounts.insert(paid.confirmation.id(), u128::from(payment.terms.amount.0));
            }
            if amounts.values().sum::<u128>() >= original.amount.0.into() {
                return Ok(Answer::Found(()));
            }
        }
        Ok(Answer::Nothing(pages.coverage))
    }

    async fn read_settled(
        &self,
        archive: &Archive<'_>,
        account: Account,
        reader: &impl LineReader,
    ) -> Result<(), CallError> {
        let network = self.network();
        loop {
            let from = reader.known();
            let settled: Settled = match archive.get(&format!("accounts/{account}/settled?from={from}")).await
            {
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

    /// The account's payments above a point, and what the archive says that its list covers.
    async fn read_list(
        &self,
        archive: &Archive<'_>,
        account: Account,
        above: Offset,
        wants_fresh: bool,
    ) -> Result<(Vec<Listed>, Coverage), CallError> {
        let path = format!(
            "accounts/{account}/payments?direction=outgoing&above={above}&limit={PAGE}&fresh={wants_fresh}"
        );
        let (mut pages, mut found, started) =
            (archive.pages(path), HashMap::<PaymentId, Listed>::new(), Instant::now());
        while let Some(page) = pages.next().await? {
            let (payments, statuses): (Vec<_>, Vec<_>) = page.into_iter().unzip();
            let check = || Result::<Vec<_>, _>::from_iter(Payment::verify_each(self.network(), &payments));
            let ids = once_learned(self.network(), check).await.ok();
            let ids = ids.filter(|_| payments.iter().all(|it| it.terms.payer == account));
            let ids = ids.ok_or_else(|| lie("it lists a payment that is not the account's"))?;
            for ((id, payment), status) in ids.into_iter().zip(payments).zip(statuses) {
                found.insert(id, Listed { payment, has_a_yes: status.votes > 0 });
            }
            let patience = PATIENCE * (1 + found.len().div_ceil(PAYMENTS_PER_PATIENCE)) as u32;
            if !pages.has_ended && started.elapsed() >= patience {
                return Err(lie("it is too slow, or its list does not end"));
            }
        }
        Ok((found.into_values().collect(), pages.coverage))
    }
}
