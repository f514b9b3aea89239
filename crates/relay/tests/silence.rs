//! Validators that keep their links open, and never vote.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Attempt, Failure, FromGateway};
use tallyline_relay::{Origin, ROUND, Relay};
use tallyline_stand_in::{Bodies, Served, Signer, listen};
use tokio::sync::watch;
use tokio::time::timeout;

async fn relay() -> (Sample, Relay) {
    let (sample, listeners) = listen(1, 6).await;
    for (signer, listener) in Signer::all(&sample).zip(listeners) {
        let validator = Served::new(signer, &Bodies::default());
        tokio::spawn(async move { validator.serve(listener.accept().await).await });
    }
    let relay = Relay::stand_by(watch::channel(Arc::new(sample.network.clone())).1);
    relay.watch_answering().wait_for(|&answering| answering == 6).await.unwrap();
    (sample, relay)
}

#[tokio::test]
async fn a_request_that_has_left_is_answered_once_the_quorum_counts_as_silent() {
    let (sample, relay) = relay().await;
    tokio::time::pause();
    let answer = relay.confirm_from(Origin(1 << 63), Attempt::First, sample.payment(0, 1, 0, 1));
    assert!(matches!(timeout(Duration::from_secs(3), answer).await, Ok(Err(Failure::NoQuorum))));
}

/// A gateway asks the archives about each payment that is short of votes while a quorum is answering.
#[tokio::test]
async fn a_relay_that_has_refused_a_payment_for_want_of_a_quorum_does_not_claim_to_have_one() {
    let (sample, relay) = relay().await;
    let (submitter, mut replies) = relay.session();
    for offset in 0..600 {
        submitter.submit(Attempt::First, vec![sample.payment(0, 1, offset, 1)]).await;
        while let Ok(Some(FromGateway::Failed(failed))) = timeout(ROUND, replies.next()).await {
            if failed.iter().any(|(_, failure)| *failure == Failure::NoQuorum) {
                return assert!(!relay.has_quorum());
            }
        }
    }
    panic!("no payment was refused for want of a quorum");
}
