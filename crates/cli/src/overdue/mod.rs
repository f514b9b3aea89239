//! Asking the archives for the receipts of payments that a statement's cut does not confirm.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tallyline_protocol::{Network, PaymentId, ProofFile, Receipt, ServiceInfo};
use tallyline_service::api::archive::Proof;
use tallyline_service::api::client::{self, CallError, call};

const PATIENCE: Duration = Duration::from_secs(10);
const ASKED_AT_ONCE: usize = 8;
const NOT_FOUND: u16 = 404;
const MAX_NAMED: usize = 20;

/// The verified receipts that `archives` have for these payments. It warns of the rest.
pub async fn find_receipts(network: &Network, archives: &[ServiceInfo], ids: &[PaymentId]) -> Vec<Receipt> {
    let (mut found, mut missing) = (BTreeMap::new(), ids.to_vec());
    for archive in archives {
        if let Err(error) = ask(network, archive, &missing, &mut found).await {
            tracing::warn!(archive = archive.name, %error, "cannot ask for every receipt");
        }
        missing.retain(|id| !found.contains_key(id));
    }
    if !missing.is_empty() {
        let named: Vec<_> = missing.iter().take(MAX_NAMED).map(PaymentId::to_string).collect();
        eprintln!(
            "{} payments are stuck at this cut and in no statement. If one has a receipt, give it to the next \
             settlement with --receipt. `audit --jsonl` lists them all; the first are:\n  {}",
            missing.len(),
            named.join("\n  ")
        );
    }
    found.into_values().collect()
}

async fn ask(
    network: &Network,
    archive: &ServiceInfo,
    ids: &[PaymentId],
    found: &mut BTreeMap<PaymentId, Receipt>,
) -> Result<(), CallError> {
    let http = client::new()?;
    let ask = |id| call::<Proof>(http.get(format!("{}/v1/payments/{id}/receipt", archive.http)), PATIENCE);
    let mut answers = stream::iter(ids).map(ask).buffered(ASKED_AT_ONCE).zip(stream::iter(ids));
    let mut outcome = Ok(());
    while let Some((answer, &id)) = answers.next().await {
        let proof = match answer {
            Err(CallError::Refused(problem)) if problem.status == NOT_FOUND => continue,
            // An archive that is catching up refuses to speak of a stuck payment, and still has the others' receipts.
            Err(refusal @ CallError::Refused(_)) => {
                outcome = Err(refusal);
                continue;
            }
            answer => answer?.proof,
        };
        match ProofFile::decode(network, &proof.0) {
            Ok(ProofFile::Receipt(receipt)) if receipt.verify(network).is_ok_and(|it| it.id() == id) => {
                found.insert(id, receipt);
            }
            _ => return Err(CallError::Malformed(format!("its receipt for {id} proves nothing"))),
        }
    }
    outcome
}

#[cfg(test)]
mod tests;
