//! A validator that sends answers to no bundle, as fast as they are read.

use std::time::Instant;

use tallyline_link::Listener;
use tallyline_protocol::Sequence;
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::wire::{Answer, Refusal};

use super::*;

/// Starts a link to the liar, in a network of 150. Also returns the length of each of its frames.
async fn link_to_liar(refusals: Vec<(u16, Refusal)>) -> (mpsc::Receiver<(ValidatorIndex, Event)>, usize) {
    let any = ([127, 0, 0, 1], 0).into();
    let listener = Listener::bind(any, &key(1, "validator-link", 0), MAX_FRAME_BYTES).await.unwrap();
    let mut file = Sample::new(1, 150).network.file().clone();
    file.validators[0].address = listener.local_addr().to_string();
    let answer = Answer { bundle: BundleRoot([0; 32]), vote: None, earlier: Vec::new(), refusals };
    let garbage = wire::encode(&FromValidator::Answer(Box::new(answer)));
    let bytes = garbage.len();
    tokio::spawn(async move {
        let (_requests, mut sender) = listener.accept().await.split();
        sender.send(&FromValidator::Welcome { first: Sequence(0), next: Sequence(0) }).await.unwrap();
        while sender.feed(&garbage).await.is_ok() {}
    });
    let (events, reported) = mpsc::channel(1);
    tokio::spawn(
        ValidatorLink::new(
            watch::channel(Arc::new(Network::new(file).unwrap())).1,
            ValidatorIndex(0),
            None,
            events,
        )
        .run(watch::channel(0).1),
    );
    (reported, bytes)
}

#[tokio::test]
async fn an_answer_for_more_payments_than_a_bundle_holds_ends_the_link_and_never_reaches_the_relay() {
    let (mut events, _) = link_to_liar(vec![(0, Refusal::Overlaps); 200_000]).await;
    let Some((_, Event::Up(_outbox))) = events.recv().await else { panic!("it did not connect") };
    assert!(matches!(events.recv().await, Some((_, Event::Down))));
}

/// A slow machine can only read less.
#[tokio::test]
async fn a_liar_is_read_no_faster_than_its_share_however_it_cuts_its_frames() {
    const SHARE_BYTES_PER_S: f64 = 1_400_000.0;
    for refusals in [0, MAX_BUNDLE_PAYMENTS] {
        let (mut events, frame_bytes) = link_to_liar(vec![(0, Refusal::Overlaps); refusals]).await;
        let (started, _up) = (Instant::now(), events.recv().await);
        for _ in 0..SHARE_BYTES_PER_S as usize / (frame_bytes + 256) {
            assert!(matches!(events.recv().await, Some((_, Event::Message(_)))));
        }
        assert!(started.elapsed().as_millis() > 700, "a second's share was read in {:?}", started.elapsed());
    }
}

#[tokio::test]
async fn only_a_gateway_with_no_quorum_hurries_to_dial_where_nothing_listens() {
    let mut file = Sample::new(1, 6).network.file().clone();
    file.validators[0].address = "127.0.0.1:1".to_owned();
    let (network, gateway) = (Arc::new(Network::new(file).unwrap()), Some(key(1, "gateway-link", 0)));
    let mut backoff = Backoff::new();
    (0..10).for_each(|_| _ = backoff.next_delay());
    for (identity, links, hurries) in [(gateway.clone(), 4, true), (gateway, 5, false), (None, 4, false)] {
        let mut link = ValidatorLink::new(
            watch::channel(network.clone()).1,
            ValidatorIndex(0),
            identity,
            mpsc::channel(1).0,
        );
        let refused = link.connect_and_serve(&mut backoff).await;
        assert_eq!(link.wait_after(&refused, links, &mut backoff) == SLACK / 2, hurries);
        assert!(link.wait_after(&Err(Error::NoSlot), links, &mut backoff) > SLACK / 2);
    }
}
