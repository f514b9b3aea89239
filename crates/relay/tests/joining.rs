//! A payment that comes again while the relay has it in hand.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Attempt, FromGateway};
use tallyline_protocol::{Payment, ValidatorIndex};
use tallyline_relay::{Client, Dispatcher, Measure, Origin, Output};

/// The validators say nothing, so the window closes. Then a payment comes as each of these attempts, 50 ms apart. Returns when it
/// is refused, in ms from the first. The stall is an outage by then, so nothing is parked.
fn refused_at_ms(attempts: &[Attempt]) -> Vec<u64> {
    let sample = Sample::new(1, 6);
    let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
    (0..6).for_each(|validator| relay.handle_connected(Sample::EPOCH, ValidatorIndex(validator)));
    let client = Client { session: 1, origin: Origin(1) };
    relay.handle_submit(Sample::EPOCH, client, Attempt::First, vec![sample.payment(0, 1, 0, 1)]);
    let job = relay.poll_job(Sample::EPOCH).unwrap();
    relay.handle_done(Sample::EPOCH, job.run(&sample.network));

    let (mut attempts, mut refused_at_ms) = (attempts.iter(), Vec::new());
    for at_ms in (0..1000).step_by(10) {
        let now = Sample::EPOCH + Duration::from_millis(2000 + at_ms);
        if at_ms % 50 == 0
            && let Some(&attempt) = attempts.next()
        {
            relay.handle_submit(now, client, attempt, vec![sample.payment(0, 1, 1, 1)]);
        }
        relay.handle_timeout(now);
        assert!(relay.poll_job(now).is_none());
        let outputs = std::iter::from_fn(|| relay.poll_output());
        refused_at_ms.extend(outputs.filter(|output| matches!(output, Output::Reply(..))).map(|_| at_ms));
    }
    refused_at_ms
}

#[test]
fn a_first_attempt_is_not_shed_with_the_copy_that_it_has_joined() {
    use Attempt::{Backlog, First, Retry};
    assert_eq!(refused_at_ms(&[Retry, Retry]), [0, 50]);
    assert_eq!(refused_at_ms(&[First, First]), [310]);
    assert_eq!(refused_at_ms(&[Retry, First]), [0, 360]);
    assert_eq!(refused_at_ms(&[Backlog, First]), [360]);
    assert_eq!(refused_at_ms(&[Backlog, First, Retry, First, First]), [360]);
}

/// A forger sends a thousand forgeries whenever its last are shed, with the payment behind them if it `has_payment`. The payer
/// sends that every 600 ms. Returns whether it is in a bundle within 3 s.
fn is_bundled_beside_a_forger(has_payment: bool) -> bool {
    let sample = Sample::new(1, 6);
    let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
    (0..6).for_each(|validator| relay.handle_connected(Sample::EPOCH, ValidatorIndex(validator)));
    let [payer, forger] = [1, 2].map(|it| Client { session: it, origin: Origin(it) });
    let (payment, other) = (sample.payment(0, 1, 0, 1), sample.payment(2, 1, 0, 1));
    let mut forgeries = (0u64..).map(|number| {
        let mut signature = other.signature;
        signature.0[32..40].copy_from_slice(&number.to_le_bytes());
        Payment { signature, ..other }
    });
    relay.handle_submit(Sample::EPOCH, forger, Attempt::First, forgeries.by_ref().take(16).collect());

    let mut burst_at_ms = 500;
    for at_ms in 0..3550 {
        let now = Sample::EPOCH + Duration::from_millis(at_ms);
        if at_ms == burst_at_ms {
            let burst = forgeries.by_ref().take(1000).chain(has_payment.then_some(payment));
            relay.handle_submit(now, forger, Attempt::First, burst.collect());
        }
        if at_ms % 600 == 550 {
            let attempt = if at_ms == 550 { Attempt::First } else { Attempt::Retry };
            relay.handle_submit(now, payer, attempt, vec![payment]);
        }
        relay.handle_timeout(now);
        while let Some(job) = relay.poll_job(now) {
            relay.handle_done(now, job.run(&sample.network));
        }
        while let Some(output) = relay.poll_output() {
            match output {
                Output::Measure(Measure::Bundled(_)) => return true,
                Output::Reply(2, reply) if format!("{reply:?}").contains("Busy") => burst_at_ms = at_ms + 2,
                _ => {}
            }
        }
    }
    false
}

#[test]
fn a_payment_is_not_shed_with_a_forgers_copy_of_it() {
    assert!(is_bundled_beside_a_forger(false));
    assert!(is_bundled_beside_a_forger(true), "the payer's copies were shed with the forger's");
}

/// Each client sends one and the same payment at its time in ms. The validators say nothing, and no bundle is cut before
/// `cuts_from_ms`. Returns how often the payment is bundled, and which sessions are refused, and when.
fn copies(sent: &[(u64, Client, Attempt)], cuts_from_ms: u64) -> (usize, Vec<(u64, u64)>) {
    let sample = Sample::new(1, 6);
    let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
    (0..6).for_each(|validator| relay.handle_connected(Sample::EPOCH, ValidatorIndex(validator)));
    let (payment, mut bundled, mut refused) = (sample.payment(0, 1, 0, 1), 0, Vec::new());
    for at_ms in (0..4000).step_by(10) {
        let now = Sample::EPOCH + Duration::from_millis(at_ms);
        for &(_, client, attempt) in sent.iter().filter(|it| it.0 == at_ms) {
            relay.handle_submit(now, client, attempt, vec![payment]);
        }
        relay.handle_timeout(now);
        while at_ms >= cuts_from_ms
            && let Some(job) = relay.poll_job(now)
        {
            relay.handle_done(now, job.run(&sample.network));
        }
        while let Some(output) = relay.poll_output() {
            match output {
                Output::Measure(Measure::Bundled(payments)) => bundled += payments,
                Output::Reply(session, FromGateway::Failed(_)) => refused.push((session, at_ms)),
                _ => {}
            }
        }
    }
    (bundled, refused)
}

fn link(session: u64) -> Client {
    Client { session, origin: Origin(session) }
}

#[test]
fn each_origin_is_shed_only_when_its_own_copy_has_waited_too_long() {
    use Attempt::{Backlog, First, Retry};
    for (theirs, shed_at_ms) in [(First, 2520), (Retry, 310), (Backlog, 2210)] {
        for (ours, patience_ms) in [(First, 2520), (Retry, 310), (Backlog, 2210)] {
            let (_, mut refused) = copies(&[(0, link(1), theirs), (100, link(2), ours)], u64::MAX);
            refused.sort_unstable();
            assert_eq!(refused, [(1, shed_at_ms), (2, 100 + patience_ms)], "{theirs:?}, then {ours:?}");
        }
    }
    assert_eq!(copies(&[(0, link(1), Retry), (100, link(2), Retry)], 400), (1, vec![(1, 310)]));
}

#[test]
fn a_crowd_around_a_payment_neither_shuts_out_its_payer_nor_has_it_bundled_twice() {
    for payer_at_ms in [0, 100] {
        let payer = (payer_at_ms, link(1000), Attempt::First);
        let links: Vec<_> =
            (0..200).map(|session| (0, link(session), Attempt::First)).chain([payer]).collect();
        assert_eq!(copies(&links, 0), (1, vec![]));
        // One origin's sessions are still bounded.
        let request = |session| (0, Client { session, origin: Origin(0) }, Attempt::First);
        let requests: Vec<_> = (0..65).map(request).chain([payer]).collect();
        assert_eq!(copies(&requests, 0), (1, vec![(64, 0)]));
    }
}

#[test]
fn a_payment_that_its_last_client_has_withdrawn_is_never_bundled() {
    let sample = Sample::new(1, 6);
    for (withdrawn, is_bundled) in [(1, true), (2, false)] {
        let (mut relay, payment) =
            (Dispatcher::new(Arc::new(sample.network.clone())), sample.payment(0, 1, 0, 1));
        (0..6).for_each(|validator| relay.handle_connected(Sample::EPOCH, ValidatorIndex(validator)));
        (0..2).for_each(|it| relay.handle_submit(Sample::EPOCH, link(it), Attempt::First, vec![payment]));
        (0..withdrawn).for_each(|it| relay.handle_withdrawal(link(it), &payment));
        assert_eq!(
            (relay.poll_job(Sample::EPOCH).is_some(), relay.pending()),
            (is_bundled, is_bundled.into())
        );
    }
}
