//! The courier's decisions, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::Failure;
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, Certificate, Invalid, MAX_BUNDLE_PAYMENTS, Payment, ReceiptBatch,
    Timestamp,
};
use tallyline_wallet::{CourierOptions, Dispatcher, Outcome, Submission};

struct Bench {
    sample: Sample,
    dispatcher: Dispatcher,
    now: Timestamp,
    made: u64,
}

impl Bench {
    fn new(routes: usize) -> Self {
        let sample = Sample::new(1, 6).with_gateways(routes as u64);
        let mut dispatcher =
            Dispatcher::new(Arc::new(sample.network.clone()), routes, CourierOptions::default());
        (0..routes).for_each(|route| dispatcher.handle_connected(Sample::EPOCH, route));
        Self { sample, dispatcher, now: Sample::EPOCH, made: 0 }
    }

    fn submit(&mut self, payment: Payment, tag: u64, via: usize) {
        let id = payment.id(&self.sample.network);
        self.dispatcher.handle_submission(self.now, id, Submission { payment, tag, via: Some(via) });
    }

    fn pay(&mut self, via: usize) -> Payment {
        self.made += 1;
        let payment = self.sample.payment(0, 1, self.made, 1);
        self.submit(payment, self.made, via);
        payment
    }

    /// Many different payments, which nothing will check.
    fn flood(&mut self, via: usize, count: usize) {
        let mut payment = self.sample.payment(2, 1, 0, 1);
        for _ in 0..count {
            self.made += 1;
            payment.terms.offset.0 = self.made;
            self.submit(payment, self.made, via);
        }
    }

    fn pass(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(due) = self.dispatcher.poll_timeout().filter(|&due| due <= end) {
            self.now = self.now.max(due);
            self.dispatcher.handle_timeout(self.now);
        }
        self.now = end;
    }

    fn sent(&mut self) -> BTreeMap<usize, Vec<Payment>> {
        let mut sent = BTreeMap::<_, Vec<_>>::new();
        while let Some((route, payments)) = self.dispatcher.poll_send() {
            assert!(payments.len() <= MAX_BUNDLE_PAYMENTS);
            sent.entry(route).or_default().extend(payments);
        }
        sent
    }

    fn routes_used(&mut self) -> Vec<usize> {
        self.sent().into_keys().collect()
    }

    fn confirm(&mut self, route: usize, payment: Payment) {
        let bundle = Bundle::new(&self.sample.network, vec![payment]);
        let part = self.sample.receipt(&bundle, 0).0.parts.remove(0);
        let batch = ReceiptBatch {
            certificates: vec![Certificate { bundle: bundle.root(), votes: part.votes }],
            entries: vec![BatchEntry {
                id: bundle.ids()[0],
                places: vec![BatchPlace { certificate: 0, place: part.place }],
            }],
        };
        self.dispatcher.handle_receipts(
            self.now,
            route,
            &Arc::new(batch.verify(&self.sample.network).unwrap()),
        );
    }

    fn fail(&mut self, route: usize, payments: &[Payment], failure: Failure) {
        let failures = payments.iter().map(|payment| (payment.id(&self.sample.network), failure.clone()));
        self.dispatcher.handle_failures(self.now, route, failures.collect());
    }

    fn outcomes(&mut self) -> Vec<Outcome> {
        self.dispatcher.poll_deliveries().into_iter().map(|delivery| delivery.outcome).collect()
    }
}

#[test]
fn an_unanswered_payment_is_hedged_once_and_delivered_once() {
    let mut bench = Bench::new(3);
    let payment = bench.pay(0);
    assert_eq!(bench.sent(), [(0, vec![payment])].into());
    bench.pass(249);
    assert!(bench.sent().is_empty());
    bench.pass(1);
    assert_eq!(bench.sent(), [(1, vec![payment])].into());
    bench.pass(1000);
    assert!(bench.sent().is_empty());

    bench.confirm(1, payment);
    bench.confirm(0, payment);
    let [Outcome::Confirmed(confirmed)] = &bench.outcomes()[..] else { panic!("not one receipt") };
    let network = &bench.sample.network;
    assert_eq!(confirmed.receipt(network).verify(network).unwrap().id(), payment.id(network));
    bench.pass(10_000);
    assert!(bench.sent().is_empty() && bench.dispatcher.poll_timeout().is_none());
}

#[test]
fn a_hedge_comes_early_only_where_receipts_are_quick_and_regular() {
    // Among 150 gateways, a payment may wait 75 ms for its bundle.
    for (gateways, latencies_ms, is_early) in
        [(2, [100, 104], true), (2, [60, 144], false), (150, [100, 104], false)]
    {
        let mut bench = Bench::new(gateways);
        for took_ms in latencies_ms.into_iter().cycle().take(100) {
            let payment = bench.pay(0);
            bench.pass(took_ms);
            bench.confirm(0, payment);
        }
        bench.pay(0);
        assert_eq!((bench.routes_used(), bench.dispatcher.counts().hedges), (vec![0], 0));
        bench.pass(150);
        assert_eq!(bench.routes_used() == [1], is_early);
    }
}

#[test]
fn traffic_leaves_a_silent_gateway_together_and_only_for_one_that_answers() {
    let mut bench = Bench::new(16);
    for _ in 0..400 {
        bench.flood(0, 10);
        bench.pass(1);
    }
    let moved: usize = bench.sent().range(1..).map(|(_, sent)| sent.len()).sum();
    assert!(moved < 320, "{moved} went elsewhere, though the whole network may have stalled");

    let proof = bench.pay(12);
    bench.confirm(12, proof);
    bench.flood(0, 100);
    let sent = bench.sent();
    assert!(sent[&12].len() > 1200 && sent.values().filter(|sent| sent.len() > 2).count() == 1);
}

#[test]
fn a_dead_link_moves_its_payments_at_once_and_with_no_link_they_wait() {
    let mut bench = Bench::new(2);
    let payment = bench.pay(0);
    bench.sent();
    bench.dispatcher.handle_disconnected(bench.now, 0);
    assert_eq!(bench.sent(), [(1, vec![payment])].into());

    bench.dispatcher.handle_disconnected(bench.now, 1);
    let later = bench.pay(0);
    bench.pass(5000);
    assert!(bench.sent().is_empty());
    bench.dispatcher.handle_connected(bench.now, 1);
    let sent = bench.sent().remove(&1).unwrap();
    assert!(sent.len() == 2 && sent.contains(&payment) && sent.contains(&later));
}

#[test]
fn a_frozen_gateway_gets_only_probes_until_it_answers_one_promptly() {
    let mut bench = Bench::new(2);
    let first = bench.pay(0);
    bench.pass(250);
    bench.confirm(1, first);
    bench.sent();
    let (probe, other) = (bench.pay(0), bench.pay(0));
    assert_eq!(bench.sent(), [(0, vec![probe]), (1, vec![probe, other])].into());

    bench.confirm(1, probe);
    bench.confirm(0, first);
    bench.pay(0);
    assert_eq!(bench.routes_used(), [1], "a stale receipt shows nothing");
    bench.confirm(0, probe);
    bench.pay(0);
    assert_eq!(bench.routes_used(), [0]);
}

#[test]
fn one_stuck_payment_does_not_condemn_its_gateway() {
    let mut bench = Bench::new(2);
    bench.pay(0);
    bench.pass(10);
    let later = bench.pay(0);
    bench.confirm(0, later);
    bench.pass(300);
    bench.sent();
    bench.pay(0);
    assert_eq!(bench.routes_used(), [0]);
}

#[test]
fn when_every_gateway_is_slow_there_are_no_hedges_and_no_stampede() {
    let mut bench = Bench::new(4);
    let firsts = [0, 1, 2, 3].map(|route| bench.pay(route));
    bench.pass(1);
    (0..4).for_each(|route| bench.flood(route, 1000));
    bench.pass(400);
    assert!(bench.dispatcher.counts().hedges <= 4);

    (0..4).for_each(|route| bench.confirm(route, firsts[route]));
    let prompt = bench.pay(0);
    bench.confirm(0, prompt);
    bench.sent();
    (0..4).for_each(|route| bench.flood(route, 100));
    assert!(bench.sent().values().all(|sent| sent.len() <= 103));
}

/// Route 0 stops, and route 1 answers a scout at once. Returns how many of 1,000 payments have been hedged when
/// they are 400 ms old, and when they are 510 ms old.
fn hedged_off_a_stopped_route(bench: &mut Bench) -> [u64; 2] {
    let before = bench.dispatcher.counts().hedges;
    let scout = bench.pay(0);
    bench.pass(1);
    bench.flood(0, 999);
    bench.pass(259);
    bench.confirm(1, scout);
    [140, 110].map(|ms| {
        bench.pass(ms);
        bench.dispatcher.counts().hedges - before
    })
}

/// Both routes are prompt again afterwards.
fn after_a_needless_hedge(took_ms: u64) -> Bench {
    let mut bench = Bench::new(2);
    let hedged = bench.pay(0);
    bench.pass(took_ms);
    bench.confirm(0, hedged);
    let prompt = bench.pay(0);
    bench.pass(240);
    (0..2).for_each(|route| bench.confirm(route, prompt));
    bench
}

#[test]
fn after_a_needless_hedge_only_scouts_go_early_but_nobody_waits_over_half_a_second() {
    for took_ms in [400, 1500] {
        let [early, in_all] = hedged_off_a_stopped_route(&mut after_a_needless_hedge(took_ms));
        assert!((1..10).contains(&early), "{took_ms}: {early}");
        assert_eq!(in_all, 1000, "{took_ms}");
    }
}

#[test]
fn a_needless_hedge_is_forgotten() {
    for took_ms in [400, 1500] {
        let mut bench = after_a_needless_hedge(took_ms);
        bench.pass(6000);
        assert_eq!(hedged_off_a_stopped_route(&mut bench), [1000, 1000], "{took_ms}");
    }
}

#[test]
fn among_many_gateways_the_wait_for_a_bundle_is_not_held_against_one() {
    let mut bench = Bench::new(150);
    for _ in 0..20 {
        let payment = bench.pay(0);
        bench.pass(280);
        bench.confirm(0, payment);
    }
    assert_eq!(bench.routes_used(), [0]);
}

#[test]
fn hedges_stop_when_their_budget_is_spent() {
    let mut bench = Bench::new(2);
    bench.flood(0, 20_000);
    bench.pass(300);
    assert_eq!(bench.dispatcher.counts().hedges, 16_384);
}

#[test]
fn a_busy_gateway_is_relieved_and_retries_back_off_for_ever() {
    let mut bench = Bench::new(2);
    let payment = bench.pay(0);
    bench.sent();
    bench.fail(0, &[payment], Failure::Busy);
    let next = bench.pay(0);
    assert_eq!(bench.sent(), [(1, vec![payment, next])].into());
    bench.confirm(1, next);
    bench.fail(1, &[payment], Failure::Busy);

    for _ in 0..6000 {
        bench.pass(10);
        bench.sent().into_iter().for_each(|(route, sent)| bench.fail(route, &sent, Failure::Busy));
    }
    let counts = bench.dispatcher.counts();
    assert!((35..90).contains(&counts.retries) && counts.in_flight == 1, "{counts:?}");
}

#[test]
fn a_backlog_is_let_out_a_window_at_a_time_newest_first() {
    let mut bench = Bench::new(1);
    bench.dispatcher.handle_disconnected(bench.now, 0);
    bench.flood(0, 20_000);
    bench.pass(1);
    let newest = bench.pay(0);
    bench.dispatcher.handle_connected(bench.now, 0);
    let sent = bench.sent().remove(&0).unwrap();
    assert_eq!((sent.len(), sent[0]), (8192, newest));

    bench.fail(0, &sent, Failure::Busy);
    let fresh = bench.pay(0);
    assert_eq!(bench.sent(), [(0, vec![fresh])].into());
    bench.pass(40);
    assert_eq!(bench.sent()[&0].len(), 4096);
}

#[test]
fn payments_that_have_missed_their_second_go_oldest_first_behind_those_that_have_not() {
    let mut bench = Bench::new(1);
    bench.dispatcher.handle_disconnected(bench.now, 0);
    let [first, second, third, fourth] = [0, 500, 1000, 500].map(|after_ms| {
        bench.pass(after_ms);
        bench.pay(0)
    });
    bench.dispatcher.handle_connected(bench.now, 0);
    assert_eq!(bench.sent(), [(0, vec![fourth, third, first, second])].into());
}

#[test]
fn a_payment_that_the_only_gateway_drops_is_sent_again() {
    let mut bench = Bench::new(1);
    let payment = bench.pay(0);
    bench.pass(2100);
    assert_eq!(bench.sent(), [(0, vec![payment; 2])].into());
}

#[test]
fn a_gateway_cannot_end_a_payment_by_its_word_alone() {
    for lie in [Failure::Invalid(Invalid::ForgedPayment), Failure::Overlaps] {
        let mut bench = Bench::new(2);
        let payment = bench.pay(0);
        bench.sent();
        bench.fail(0, &[payment, payment], lie);
        assert!(bench.outcomes().is_empty());
        assert_eq!(bench.routes_used(), [1]);
    }
}

#[test]
fn two_gateways_that_say_overlaps_are_passed_on() {
    let mut bench = Bench::new(3);
    let payment = bench.pay(0);
    bench.fail(0, &[payment], Failure::Overlaps);
    bench.fail(1, &[payment], Failure::Overlaps);
    assert!(matches!(bench.outcomes()[..], [Outcome::Overlaps]));
}

#[test]
fn each_submission_gets_its_own_outcome_and_a_forged_twin_spoils_nothing() {
    let mut bench = Bench::new(2);
    let payment = bench.sample.payment(0, 1, 0, 1);
    let forged = payment.terms.sign(&bench.sample.network, &bench.sample.wallet(9));
    bench.submit(forged, 1, 0);
    bench.submit(payment, 2, 0);
    bench.submit(payment, 3, 1);
    bench.submit(forged, 4, 1);
    assert_eq!(bench.routes_used(), [0, 1]);
    bench.fail(0, &[forged], Failure::Invalid(Invalid::ForgedPayment));
    bench.confirm(1, payment);

    let deliveries = bench.dispatcher.poll_deliveries().into_iter();
    let mut told: Vec<_> =
        deliveries.map(|news| (news.tag, matches!(news.outcome, Outcome::Confirmed(_)))).collect();
    told.sort_unstable();
    assert_eq!(told, [(1, false), (2, true), (3, true), (4, false)]);
}

#[test]
fn retries_that_can_go_nowhere_do_not_shut_out_the_others() {
    let mut bench = Bench::new(2);
    bench.flood(0, 8192 + 200);
    let stuck = bench.sent().remove(&0).unwrap();
    // Route 1 takes a window of them, and answers none.
    bench.fail(0, &stuck, Failure::Early);
    assert_eq!(bench.sent()[&1].len(), 8192);
    bench.pass(1);
    let payment = bench.pay(1);
    bench.sent();
    bench.fail(1, &[payment], Failure::Early);
    assert_eq!(bench.sent(), [(0, vec![payment])].into());
}
