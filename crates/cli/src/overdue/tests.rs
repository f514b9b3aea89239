//! Receipts are found whatever archives say of other payments, and a false one is never taken.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use tallyline_api::archive::Proof;
use tallyline_api::text::Base64;
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::{Bundle, PaymentId, ProofFile, Receipt, ServiceInfo};
use tallyline_service::Problem;

use super::ArchiveLookups;

fn receipt(sample: &Sample, payer: u64, votes: u16) -> (PaymentId, Receipt) {
    let bundle = Bundle::new(&sample.network, vec![sample.payment(payer, 0, 0, 10)]);
    (bundle.ids()[0], Receipt(sample.endorsement(&bundle, 0, 0..votes)))
}

/// An archive that gives these answers, and is still catching up on every other payment.
async fn archive(sample: &Sample, answers: &[(PaymentId, Receipt)]) -> ServiceInfo {
    let file = |receipt: &Receipt| ProofFile::Receipt(receipt.clone()).encode(&sample.network);
    let files: BTreeMap<_, _> = answers.iter().map(|(id, receipt)| (id.to_string(), file(receipt))).collect();
    let answer = async move |Path((id, _)): Path<(String, String)>| match files.get(&id) {
        Some(file) => Ok(Json(Proof { proof: Base64(file.clone()) })),
        None => Err(Problem::unavailable("catching_up", "not yet")),
    };
    serve(Router::new().route("/v1/payments/{id}/{kind}", get(answer))).await
}

async fn serve(router: Router) -> ServiceInfo {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let http = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    archive_at(http)
}

#[tokio::test]
async fn a_stuck_payment_does_not_hide_the_final_ones_after_it() {
    let sample = Sample::new(1, 6);
    let ((stuck, _), (id, right)) = (receipt(&sample, 1, 4), receipt(&sample, 2, 5));
    let archives = [archive(&sample, &[(id, right.clone())]).await];
    assert_eq!(
        ArchiveLookups::new(&sample.network, &archives).ask(&[stuck, id]).await,
        [ProofFile::Receipt(right)]
    );
}

#[tokio::test]
async fn a_short_receipt_or_another_payments_is_passed_over() {
    let sample = Sample::new(1, 6);
    let (id, right) = receipt(&sample, 1, 5);
    let mut archives = Vec::new();
    for answer in [receipt(&sample, 1, 4).1, receipt(&sample, 2, 5).1, right.clone()] {
        archives.push(archive(&sample, &[(id, answer)]).await);
    }
    assert_eq!(ArchiveLookups::new(&sample.network, &archives).ask(&[id]).await, [ProofFile::Receipt(right)]);
}

#[tokio::test]
async fn an_archive_that_dawdles_is_left_for_the_next() {
    let (sample, asked) = (Sample::new(1, 6), Arc::new(AtomicUsize::new(0)));
    let ((id, right), counter) = (receipt(&sample, 1, 5), asked.clone());
    let dawdle = async move || {
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(4)).await;
        Problem::unavailable("catching_up", "not yet")
    };
    let archives =
        [serve(Router::new().fallback(dawdle)).await, archive(&sample, &[(id, right.clone())]).await];
    let ids = Vec::from_iter((0..40).map(|at| PaymentId([at; 32])).chain([id]));
    assert_eq!(ArchiveLookups::new(&sample.network, &archives).ask(&ids).await, [ProofFile::Receipt(right)]);
    assert!(asked.load(Ordering::Relaxed) <= 32);
}
