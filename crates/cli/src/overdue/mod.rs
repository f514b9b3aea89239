//! Asking the archives what became of payments that a cut does not confirm.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tallyline_api::archive::Proof;
use tallyline_audit::LeftOver;
use tallyline_passes::Passes;
use tallyline_protocol::{Death, Network, PaymentId, ProofFile, Receipt, SecretKey, ServiceInfo};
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
    stuck: usize,
    named: Vec<String>,
}

impl<'a> ArchiveLookups<'a> {
    pub fn new(network: &'a Network, archives: &'a [ServiceInfo]) -> Self {
        Self {
            network,
            archives: archives.iter().collect(),
            passes: Passes::default(),
            stuck: 0,
            named: Vec::new(),
        }
    }

    /// Asks as the member with this link key, if there is one.
    pub fn known_by(self, identity: Option<SecretKey>) -> Self {
        let passes = identity.map(|key| Passes::of_member(self.network.clone().into(), key));
        Self { passes: passes.unwrap_or_default(), ..self }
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
        for &kind in kinds {
            for archive in std::mem::take(&mut self.archives) {
                let outcome = ask((self.network, &self.passes), (archive, kind), &missing, &mut found).await;
                if let Err(error) = &outcome {
                    tracing::warn!(archive = archive.name, %error, "cannot ask for every {kind}");
                }
                self.archives
                    .extend(matches!(outcome, Ok(()) | Err(CallError::Refused(_))).then_some(archive));
                missing.retain(|id| !found.contains_key(id));
            }
        }
        self.stuck += missing.len();
        self.named.extend(missing.iter().take(MAX_NAMED - self.named.len()).map(PaymentId::to_string));
        found.into_values().collect()
    }

    /// Names the payments for which nothing was found, and those that a statement has left over.
    pub fn warn(&self, LeftOver { late, unasked, .. }: &LeftOver) {
        if !late.is_empty() {
            let named = Vec::from_iter(late.iter().take(MAX_NAMED).map(PaymentId::to_string));
            eprintln!(
                "{} payments are final, but had no quorum in the logs before the cut-off, and go into a later statement. The first are:\n  {}",
                late.len(),
                named.join("\n  ")
            );
        }
        if *unasked > 0 {
            eprintln!(
                "This statement has all the receipts that it can carry, and {unasked} more payments may have one. The next settlement asks about them."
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

async fn ask(
    (network, passes): (&Network, &Passes),
    (archive, kind): (&ServiceInfo, &str),
    ids: &[PaymentId],
    found: &mut BTreeMap<PaymentId, ProofFile>,
) -> Result<(), CallError> {
    let http = client::new()?;
    let ask = |id| {
        let request = http.get(format!("{}/v1/payments/{id}/{kind}", archive.http));
        passes.call::<Proof>(request, REQUEST_TIMEOUT)
    };
    let mut answers = stream::iter(ids).map(ask).buffered(ASKED_AT_ONCE).zip(stream::iter(ids));
    let (mut outcome, mut deadline) = (Ok(()), Instant::now() + REQUEST_TIMEOUT);
    let too_slow = |_| CallError::Malformed("it answers too slowly".into());
    while let Some((answer, &id)) = timeout_at(deadline.into(), answers.next()).await.map_err(too_slow)? {
        deadline += TIME_PER_ANSWER;
        let Proof { proof } = match answer {
            Err(CallError::Refused(problem)) if problem.status == NOT_FOUND => continue,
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
        found.insert(id, fate.proof());
    }
    outcome
}

#[cfg(test)]
mod tests;
