//! Asking the archives what became of payments that a cut does not confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use serde::de::IgnoredAny;
use tallyline_api::archive::{GivenProof, Proof, ReceiptQuery};
use tallyline_api::archives;
use tallyline_api::text::Base64;
use tallyline_audit::{Error, LeftOver};
use tallyline_passes::Passes;
use tallyline_poll::{Coverage, Need, Verdict};
use tallyline_protocol::{Death, Network, PaymentId, ProofFile, Receipt, SecretKey, ServiceInfo, Timestamp};
use tallyline_service::client::{self, CallError};
use tallyline_wallet::Fate;
use tokio::time::timeout_at;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const ASKED_AT_ONCE: usize = 8;
/// Beyond one timeout, an archive may take this long for each answer on average: with so many asked at once, a round trip
/// of 400 ms. Anyone can make payments that are stuck, so a slower one is asked nothing more until the next settlement.
const TIME_PER_ANSWER: Duration = Duration::from_millis(50);
const NOT_FOUND: u16 = 404;
const MAX_NAMED: usize = 20;

/// One settlement's questions, and what is left unanswered.
pub struct ArchiveLookups<'a> {
    network: &'a Network,
    /// Those that have neither lied nor failed to answer.
    archives: Vec<&'a ServiceInfo>,
    passes: Passes,
    cut_off: Option<Timestamp>,
    /// For each payment that is neither dead nor final in time, the archives that have not said what receipt they have.
    unheard: BTreeMap<PaymentId, Vec<&'a ServiceInfo>>,
    /// The receipts that show a payment to have been final in time.
    timely: BTreeMap<PaymentId, ProofFile>,
    stuck: usize,
    named: Vec<String>,
}

impl<'a> ArchiveLookups<'a> {
    pub fn new(network: &'a Network, archives: &'a [ServiceInfo]) -> Self {
        Self {
            network,
            archives: archives.iter().collect(),
            passes: Passes::default(),
            cut_off: None,
            unheard: BTreeMap::new(),
            timely: BTreeMap::new(),
            stuck: 0,
            named: Vec::new(),
        }
    }

    /// Asks as the member with this link key, if there is one.
    pub fn known_by(self, identity: Option<SecretKey>) -> Self {
        let passes = identity.map(|key| Passes::of_member(self.network.clone().into(), key));
        Self { passes: passes.unwrap_or_default(), ..self }
    }

    /// Goes on to the next archive after a receipt with a vote from this time or later, since that one may have an earlier quorum.
    pub fn until(self, cut_off: Option<Timestamp>) -> Self {
        Self { cut_off, ..self }
    }

    /// The verified receipts and proofs of death that the archives have for these payments.
    pub async fn ask(&mut self, ids: &[PaymentId]) -> Vec<ProofFile> {
        self.ask_for(&["receipt", "death"], ids).await
    }

    /// The verified receipts alone.
    pub async fn receipts(&mut self, ids: &[PaymentId]) -> Vec<Receipt> {
        let proofs = self.ask_for(&["receipt"], ids).await;
        proofs.into_iter().filter_map(|proof| proof.into_receipt(self.network).ok()).collect()
    }

    /// The verified deaths alone.
    pub async fn deaths(&mut self, ids: &[PaymentId]) -> Vec<Death> {
        let proofs = self.ask_for(&["death"], ids).await;
        let death =
            |proof| if let ProofFile::Death(proof) = proof { proof.verify(self.network).ok() } else { None };
        proofs.into_iter().filter_map(death).collect()
    }

    async fn ask_for(&mut self, kinds: &[&str], ids: &[PaymentId]) -> Vec<ProofFile> {
        let (mut found, mut missing) = (BTreeMap::new(), ids.to_vec());
        let cut_off = self.cut_off;
        let is_late = |proof: &ProofFile| is_late(proof, cut_off);
        let all = Vec::from_iter(&self.network.file().archives);
        let mut unheard = BTreeMap::from_iter(ids.iter().map(|&id| (id, all.clone())));
        for &kind in kinds {
            let before = cut_off.filter(|_| kind == "receipt");
            for archive in std::mem::take(&mut self.archives) {
                let answered = |id, Said { proof, has_no_earlier }| {
                    proof.into_iter().for_each(|proof| found.entry(id).or_insert_with(Vec::new).push(proof));
                    if before.is_some() && has_no_earlier {
                        unheard.entry(id).or_default().retain(|&it| it != archive);
                    }
                };
                let outcome =
                    ask((self.network, &self.passes), (archive, kind, before), &missing, answered).await;
                if let Err(error) = &outcome {
                    tracing::warn!(archive = archive.name, %error, "cannot ask for every {kind}");
                }
                self.archives
                    .extend(matches!(outcome, Ok(()) | Err(CallError::Refused(_))).then_some(archive));
                missing.retain(|id| found.get(id).is_none_or(|proofs| proofs.iter().all(is_late)));
            }
            missing.retain(|id| !found.contains_key(id));
        }
        unheard.retain(|id, archives| {
            !archives.is_empty() && found.get(id).is_none_or(|it| it.iter().all(is_late))
        });
        if cut_off.is_some() {
            self.unheard.append(&mut unheard);
            let is_timely = |proof: &&ProofFile| matches!(proof, ProofFile::Receipt(_)) && !is_late(proof);
            self.timely.extend(
                found.iter().filter_map(|(&id, all)| Some((id, all.iter().find(is_timely)?.clone()))),
            );
        }
        self.stuck += missing.len();
        self.named.extend(missing.iter().take(MAX_NAMED - self.named.len()).map(PaymentId::to_string));
        found.into_values().flatten().collect()
    }

    /// Fails unless each of these payments is dead or final in time, or every archive of the network has said what it has for it.
    pub fn check_all_have_answered(&self, ids: &BTreeSet<PaymentId>) -> Result<(), Error> {
        let silent = ids.iter().find_map(|&id| Some((id, self.unheard.get(&id)?.first()?)));
        silent
            .map_or(Ok(()), |(id, archive)| Err(Error::UnheardAtCutOff { archive: archive.name.clone(), id }))
    }

    /// Hands each timely receipt to every archive, and fails unless a majority has saved it. The one that gave it may be the only one to
    /// have it. If that were then removed, or lost its disk, the next bank would settle the same cut-off without the payment.
    pub async fn spread_receipts(&self) -> Result<(), Error> {
        let visit = async |archive| self.hand_over(archive).await.map(|()| Coverage::ALL);
        match archives::ask_word(Need::ANY, self.network.file().archives.iter().map(visit), pending::<()>())
            .await
        {
            Verdict::Absent(_) => Ok(()),
            // With no archive listed, none has given a receipt.
            Verdict::Unknown(unknown) => unknown.failure.map_or(Ok(()), Err),
        }
    }

    async fn hand_over(&self, archive: &ServiceInfo) -> Result<(), Error> {
        let (http, mut deadline) = (client::new().ok(), Instant::now() + REQUEST_TIMEOUT);
        let post = async |(&id, receipt): (&PaymentId, &ProofFile)| {
            let request = http.as_ref()?.post(format!("{}/v1/receipts", archive.http));
            let request = request.json(&Proof { proof: Base64(receipt.encode(self.network)) });
            self.passes.call::<IgnoredAny>(request, REQUEST_TIMEOUT).await.ok()?;
            // That answer says only that it has some receipt.
            let mut given = None;
            let question = (archive, "receipt", self.cut_off);
            ask((self.network, &self.passes), question, &[id], |_, said| given = said.proof).await.ok()?;
            given.filter(|it| !is_late(it, self.cut_off)).map(drop)
        };
        let mut answers = stream::iter(&self.timely).map(&post).buffered(ASKED_AT_ONCE);
        for &id in self.timely.keys() {
            let Ok(Some(Some(_))) = timeout_at(deadline.into(), answers.next()).await else {
                return Err(Error::UnsavedAtCutOff { archive: archive.name.clone(), id });
            };
            deadline += TIME_PER_ANSWER;
        }
        Ok(())
    }

    /// Names the payments for which nothing was found, and those that a statement has left over.
    pub fn warn(&self, LeftOver { late, unasked, .. }: &LeftOver) {
        if !late.is_empty() {
            let named = Vec::from_iter(late.iter().take(MAX_NAMED).map(PaymentId::to_string));
            eprintln!(
                "{} payments that were waiting at the cut-off became final after it, and go into a later statement. The first are:\n  {}",
                late.len(),
                named.join("\n  ")
            );
        }
        if *unasked > 0 {
            eprintln!(
                "This statement has all the receipts that it can carry, and {unasked} more payments may have one. Settle again."
            );
        }
        if self.stuck > 0 {
            eprintln!(
                "At least {} payments are stuck at this cut: in no statement, and not shown to be dead. If one has a receipt, \
                 give it to the next settlement with --receipt. `audit --jsonl` lists them all; the first are:\n  {}",
                self.stuck,
                self.named.join("\n  ")
            );
        }
    }
}

fn is_late(proof: &ProofFile, cut_off: Option<Timestamp>) -> bool {
    match (proof, cut_off) {
        (ProofFile::Receipt(receipt), Some(time)) => receipt.0.votes().any(|vote| vote.timestamp >= time),
        _ => false,
    }
}

/// An archive's answer about one payment.
struct Said {
    proof: Option<ProofFile>,
    /// An archive of an earlier release ignores the cut-off, so its late receipt does not show that it has no timely one.
    has_no_earlier: bool,
}

async fn ask(
    (network, passes): (&Network, &Passes),
    (archive, kind, before): (&ServiceInfo, &str, Option<Timestamp>),
    ids: &[PaymentId],
    mut answered: impl FnMut(PaymentId, Said),
) -> Result<(), CallError> {
    let http = client::new()?;
    let ask = |id| {
        let request = http.get(format!("{}/v1/payments/{id}/{kind}", archive.http));
        passes.call::<GivenProof>(request.query(&ReceiptQuery { before, packed: None }), REQUEST_TIMEOUT)
    };
    let mut answers = stream::iter(ids).map(ask).buffered(ASKED_AT_ONCE).zip(stream::iter(ids));
    let (mut outcome, mut deadline) = (Ok(()), Instant::now() + REQUEST_TIMEOUT);
    let too_slow = |_| CallError::Malformed("it answers too slowly".into());
    while let Some((answer, &id)) = timeout_at(deadline.into(), answers.next()).await.map_err(too_slow)? {
        deadline += TIME_PER_ANSWER;
        let GivenProof { proof, earliest } = match answer {
            Err(CallError::Refused(problem)) if problem.status == NOT_FOUND => {
                answered(id, Said { proof: None, has_no_earlier: true });
                continue;
            }
            // An archive that is catching up refuses to speak of a stuck payment, and still has the others' receipts.
            Err(refusal @ CallError::Refused(_)) => {
                outcome = Err(refusal);
                continue;
            }
            answer => answer?,
        };
        let fate =
            ProofFile::decode(network, &proof.0).ok().and_then(|proof| Fate::verify(network, id, proof));
        let fate = fate.ok_or_else(|| CallError::Malformed(format!("its {kind} for {id} proves nothing")))?;
        answered(id, Said { proof: Some(fate.proof()), has_no_earlier: earliest });
    }
    outcome
}

#[cfg(test)]
mod tests;
