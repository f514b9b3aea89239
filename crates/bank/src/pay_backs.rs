//! Sending pay-backs until each is confirmed and an archive has its receipt. Sending one again is harmless.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use reqwest::Client;
use tallyline_protocol::{Network, Payment, ProofFile, Verdict};
use tallyline_service::Monitor;
use tallyline_service::api::archive::{PaymentStatus, Proof, State};
use tallyline_service::api::client::call;
use tallyline_service::api::gateway::{Confirmed, Submission};
use tallyline_service::api::text::Base64;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::bank::Bank;
use crate::database::Rota;
use crate::error::Error;

/// Well above the rate at which markers allow new ones, so only those that fail, or are sent again after a restore, fill a round.
const PER_ROUND: usize = 64;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// Three times what a payment may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs until the bank's disk fails.
pub async fn run(bank: Arc<Bank>, http: Client, monitor: Monitor) -> Result<Infallible, Error> {
    let done = monitor.counter("bank_pay_backs", "Payments to accounts that are not open, paid back");
    let failed = monitor.counter("bank_failed_pay_backs", "Attempts at a pay-back that must be repeated");
    let mut rota = Rota::default();
    loop {
        let books = bank.clone();
        let taken = spawn_blocking(move || books.pay_backs(&mut rota, PER_ROUND).map(|round| (round, rota)));
        let round;
        (round, rota) = taken.await.map_err(std::io::Error::other)??;
        let outcomes = join_all(round.iter().map(|(_, payment)| send(&bank.network, &http, payment))).await;
        let paid_back: Vec<_> = round
            .iter()
            .zip(outcomes)
            .filter_map(|((owed, _), is_final)| is_final.then_some(*owed))
            .collect();
        done.inc_by(paid_back.len() as u64);
        failed.inc_by((round.len() - paid_back.len()) as u64);
        if !paid_back.is_empty() {
            let books = bank.clone();
            spawn_blocking(move || books.finish_pay_backs(&paid_back))
                .await
                .map_err(std::io::Error::other)??;
        }
        sleep(BETWEEN_ROUNDS).await;
    }
}

/// Says whether an archive has taken the receipt, of which a liar's vote may be in no log.
async fn send(network: &Network, http: &Client, payment: &Payment) -> bool {
    let Some(proof) = receipt(network, http, payment).await.map(|proof| Proof { proof }) else {
        return false;
    };
    let hand_over = network.file().archives.iter().map(|archive| {
        call::<PaymentStatus>(
            http.post(format!("{}/v1/receipts", archive.http)).json(&proof),
            REQUEST_TIMEOUT,
        )
    });
    join_all(hand_over).await.into_iter().flatten().any(|status| status.state == State::Confirmed)
}

/// From an archive, if it was confirmed before, and otherwise from the first gateway that gives one.
async fn receipt(network: &Network, http: &Client, payment: &Payment) -> Option<Base64> {
    let (id, submission) = (payment.id(network), Submission::from(payment));
    let holds = |file: &Base64| {
        let Ok(proof) = ProofFile::decode(network, &file.0) else { return false };
        matches!(proof.verify(network), Ok(Verdict::Confirmed(confirmation)) if confirmation.id() == id)
    };
    for archive in &network.file().archives {
        let request = http.get(format!("{}/v1/payments/{id}/receipt", archive.http));
        if let Ok(Proof { proof }) = call(request, REQUEST_TIMEOUT).await
            && holds(&proof)
        {
            return Some(proof);
        }
    }
    for gateway in &network.file().gateways {
        let request = http.post(format!("{}/v1/payments", gateway.http)).json(&submission);
        if let Ok(Confirmed { receipt, .. }) = call(request, REQUEST_TIMEOUT).await
            && holds(&receipt)
        {
            return Some(receipt);
        }
    }
    None
}
