//! A crowd that submits more at once than the relay's one thread can take in a second.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::Attempt;
use tallyline_relay::{Measure, Relay};
use tokio::task::yield_now;

const SESSIONS: usize = 600;
const PAYMENTS: u64 = 512;

/// Returns a relay at which the whole crowd is waiting, and how many of its copies have been taken so far.
async fn crowded(sample: &Sample) -> (Relay, Arc<AtomicUsize>) {
    let taken = Arc::new(AtomicUsize::new(0));
    let (network, count) = (tokio::sync::watch::channel(Arc::new(sample.network.clone())).1, taken.clone());
    let relay = Relay::start_measured(network, None, move |measure| {
        if let Measure::Joined(copies) | Measure::Shed(copies) = measure {
            count.fetch_add(copies, Relaxed);
        }
    });
    let payments: Vec<_> = (0..PAYMENTS).map(|offset| sample.payment(0, 1, offset, 1)).collect();
    let started = Arc::new(AtomicUsize::new(0));
    for _ in 0..SESSIONS {
        let (submitter, payments, started) = (relay.session().0, payments.clone(), started.clone());
        tokio::spawn(async move {
            started.fetch_add(1, Relaxed);
            submitter.submit(Attempt::First, payments).await;
        });
    }
    while started.load(Relaxed) < SESSIONS {
        yield_now().await;
    }
    (relay, taken)
}

#[tokio::test]
async fn a_payer_waits_for_only_a_little_of_what_each_of_a_crowd_has_sent() {
    let sample = Sample::new(1, 6);
    let (relay, taken) = crowded(&sample).await;
    let before = taken.load(Relaxed);
    relay.session().0.submit(Attempt::First, vec![sample.payment(2, 1, 0, 1)]).await;
    let ahead = taken.load(Relaxed) - before;
    assert!(ahead < SESSIONS * PAYMENTS as usize / 4, "{ahead}");
}

/// This test shares the relay's thread, as the links to the validators do.
#[tokio::test]
async fn a_crowd_does_not_keep_the_relays_thread_from_its_other_tasks() {
    let (_relay, taken) = crowded(&Sample::new(1, 6)).await;
    let (mut seen, mut longest) = (0, 0);
    while seen < SESSIONS * PAYMENTS as usize / 2 {
        yield_now().await;
        let now = taken.load(Relaxed);
        (seen, longest) = (now, longest.max(now - seen));
    }
    assert!(longest <= 32 * PAYMENTS as usize, "{longest}");
}
