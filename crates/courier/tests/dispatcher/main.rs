//! The courier's decisions, in virtual time.

mod crowd;
mod on_demand;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallyline_courier::{CourierOptions, Dispatcher, Outcome, Submission, VerifiedDeaths};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, Certificate, DeathBatch, Invalid, MAX_BUNDLE_PAYMENTS, Payment,
    ReceiptBatch, Round, Timestamp, VerifiedBatch,
};

struct Bench {
    sample: Sample,
    dispatcher: Dispatcher,
    now: Timestamp,
    made: u64,
}

impl Bench {
    fn new(routes: usize) -> Self {
        Self::with(routes, CourierOptions::default())
    }

    fn with(routes: usize, options: CourierOptions) -> Self {
        let sample = Sample::new(1, 6).with_gateways(routes as u64);
        let mut dispatcher = Dispatcher::new(Arc::new(sample.network.clone()), routes, options);
        (0..routes).for_each(|route| dispatcher.handle_connected(Sample::EPOCH, route));
        Self { sample, dispatcher, now: Sample::EPOCH, made: 0 }
    }

    fn submit(&mut self, payment: Payment, tag: u64, via: usize) {
        let id = payment.id(&self.sample.network);
        self.dispatcher.handle_submission(self.now, id, Submission { tag, via: Some(via), ..payment.into() });
    }

    fn pay(&mut self, via: usize) -> Payment {
        self.made += 1;
        let payment = self.sample.payment(0, 1, self.made, 1);
        self.submit(payment, self.made, via);
        payment
    }

    /// Lets time pass, with each copy getting the same `answer` at once. Returns when, where and as what each left.
    fn watch(&mut self, for_ms: u64, answer: impl Fn(&mut Self, usize)) -> Vec<(u64, usize, Attempt)> {
        let mut copies = Vec::new();
        for at_ms in 0..for_ms {
            while let Some((route, attempt, _)) = self.dispatcher.poll_send() {
                copies.push((at_ms, route, attempt));
                answer(self, route);
            }
            self.pass(1);
        }
        copies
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
        while let Some((route, _, payments)) = self.dispatcher.poll_send() {
            assert!(payments.len() <= MAX_BUNDLE_PAYMENTS);
            sent.entry(route).or_default().extend(payments);
        }
        sent
    }

    fn routes_used(&mut self) -> Vec<usize> {
        self.sent().into_keys().collect()
    }

    fn confirm(&mut self, route: usize, payment: Payment) {
        self.dispatcher.handle_receipts(self.now, route, &receipt_of(&self.sample, payment));
    }

    fn fail(&mut self, route: usize, payments: &[Payment], failure: Failure) {
        let failures = payments.iter().map(|payment| (payment.id(&self.sample.network), failure.clone()));
        self.dispatcher.handle_failures(self.now, route, failures.collect());
    }

    fn outcomes(&mut self) -> Vec<Outcome> {
        self.dispatcher.poll_deliveries().into_iter().map(|delivery| delivery.outcome).collect()
    }
}

fn receipt_of(sample: &Sample, payment: Payment) -> Arc<VerifiedBatch> {
    let bundle = Bundle::new(&sample.network, vec![payment]);
    let part = sample.receipt(&bundle, 0).0.parts.remove(0);
    let batch = ReceiptBatch {
        certificates: vec![Certificate { bundle: bundle.root(), votes: part.votes.into() }],
        entries: vec![BatchEntry {
            id: bundle.ids()[0],
            places: vec![BatchPlace { certificate: 0, place: part.place }],
        }],
    };
    Arc::new(batch.verify(&sample.network).unwrap())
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
fn a_payment_that_the_only_gateway_drops_is_sent_again() {
    let mut bench = Bench::new(1);
    let payment = bench.pay(0);
    bench.dispatcher.handle_alive(0);
    bench.pass(550);
    assert_eq!(bench.sent(), [(0, vec![payment; 2])].into());
}

#[test]
fn so_is_one_that_it_drops_with_no_sign_of_life() {
    let mut bench = Bench::new(1);
    bench.pay(0);
    let copies = bench.watch(5000, |_, _| {});
    assert_eq!(Vec::from_iter(copies.iter().map(|&(at_ms, ..)| at_ms)), [0, 200, 500, 600, 700, 4700]);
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
fn a_wallets_courier_outlasts_overlaps_and_backs_off() {
    let mut bench = Bench::with(2, CourierOptions { stop_on_overlaps: false, ..CourierOptions::default() });
    let payment = bench.pay(0);
    let copies = bench.watch(60_000, |bench, route| bench.fail(route, &[payment], Failure::Overlaps));
    assert!(bench.outcomes().iter().all(|outcome| matches!(outcome, Outcome::Contested)));
    assert!((20..=35).contains(&copies.len()), "{}", copies.len());
    bench.confirm(0, payment);
    assert!(matches!(bench.outcomes()[..], [Outcome::Confirmed(_)]));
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
fn an_unanswered_payment_goes_elsewhere_at_deadlines_that_back_off_and_is_delivered_once() {
    let mut bench = Bench::new(3);
    let payment = bench.pay(0);
    let copies = bench.watch(13_000, |bench, route| bench.dispatcher.handle_alive(route));
    let times: Vec<_> = copies.iter().map(|&(at_ms, ..)| at_ms).collect();
    assert_eq!(times, [0, 500, 600, 700, 4700, 8700, 12_700]);
    assert_eq!(
        [0, 1, 3, 4].map(|copy| copies[copy].2),
        [Attempt::First, Attempt::Retry, Attempt::Retry, Attempt::Backlog]
    );
    assert!(copies.windows(2).all(|pair| pair[0].1 != pair[1].1));

    bench.confirm(1, payment);
    bench.confirm(0, payment);
    let [Outcome::Confirmed(confirmed)] = &bench.outcomes()[..] else { panic!("not one receipt") };
    let network = &bench.sample.network;
    assert_eq!(confirmed.receipt(network).verify(network).unwrap().id(), payment.id(network));
    bench.pass(10_000);
    assert!(bench.sent().is_empty() && bench.dispatcher.poll_timeout().is_none());
}

#[test]
fn the_last_hedge_s_refusal_says_how_long_the_first_copy_is_worth_waiting_for() {
    for (retry_after_ms, expected_ms) in [(0, 1000), (300, 1000), (600, 1300), (4000, 4700), (u16::MAX, 4700)]
    {
        let mut bench = Bench::new(5);
        let payment = bench.pay(0);
        let copies = bench.watch(4800, |bench, route| match route {
            0 => bench.dispatcher.handle_alive(0),
            _ => bench.fail(route, &[payment], Failure::Busy { retry_after_ms }),
        });
        assert_eq!(copies[4], (expected_ms, 4, Attempt::Backlog));
    }
}

#[test]
fn no_hedge_goes_to_a_gateway_that_has_been_busy_since_the_payment_left() {
    let mut bench = Bench::new(4);
    let refused = [1, 3].map(|route| (route, bench.pay(route)));
    bench.sent();
    bench.pay(0);
    for (route, payment) in refused {
        bench.fail(route, &[payment], Failure::BUSY);
        bench.confirm(2, payment);
    }
    let copies = bench.watch(3000, |bench, route| bench.dispatcher.handle_alive(route));
    let later =
        Vec::from_iter(copies.iter().filter(|copy| copy.0 > 0).map(|&(at_ms, route, _)| (at_ms, route)));
    assert_eq!(later, [(600, 2)]);
}

/// Pays by route 0 every 10 ms, with signs of life from every route and no receipt. Returns what went by each of the others.
fn kept_for(bench: &mut Bench, for_ms: u64) -> BTreeMap<usize, Vec<Payment>> {
    for _ in 0..for_ms / 10 {
        bench.pay(0);
        (0..8).for_each(|route| bench.dispatcher.handle_alive(route));
        bench.pass(10);
    }
    bench.sent().split_off(&1)
}

/// A courier whose route 0 has given one receipt in 100 ms, and then keeps all that it is given, as do routes 1 to 6. Returns the payment
/// that was tried on route 7, 90 ms ago.
fn with_a_trial() -> (Bench, Payment) {
    let mut bench = Bench::new(8);
    let first = bench.pay(0);
    bench.pass(100);
    bench.confirm(0, first);
    assert!(kept_for(&mut bench, 160).is_empty());
    let tried = kept_for(&mut bench, 330);
    assert!(tried.iter().map(|(&route, sent)| (route, sent.len())).eq((1..8).map(|route| (route, 1))));
    assert_eq!(bench.dispatcher.counts().hedges, 0, "a trial is no copy");
    bench.now = bench.now + Duration::from_millis(60);
    (bench, tried[&7][0])
}

#[test]
fn single_payments_try_every_other_gateway_and_the_rest_follow_to_the_one_that_confirms() {
    let (mut bench, trial) = with_a_trial();
    bench.confirm(7, trial);
    // The trials on routes 5 and 6 are too young to tell.
    assert_eq!(Vec::from_iter(bench.sent().into_iter().map(|(route, sent)| (route, sent.len()))), [(7, 46)]);
    bench.pay(0);
    assert_eq!(bench.routes_used(), [7]);

    (1..=bench.made).for_each(|offset| bench.confirm(7, bench.sample.payment(0, 1, offset, 1)));
    bench.pass(1000);
    bench.sent();
    let [trial, next] = [0, 0].map(|via| bench.pay(via));
    assert_eq!(bench.sent(), [(0, vec![trial]), (7, vec![next])].into(), "it starts over with one");
    bench.confirm(0, trial);
    let next = [0, 0].map(|via| bench.pay(via));
    assert_eq!(bench.sent(), [(0, next.to_vec())].into(), "it has given a receipt again");
}

/// Gateways 7 and 0 lie. With no trial, a payment for 0 would reach a sound gateway with its second copy.
#[test]
fn a_liar_that_wins_a_trial_does_not_choose_where_the_next_copies_go() {
    let (mut bench, trial) = with_a_trial();
    (0..=bench.made).for_each(|back| {
        let payment = if back == 0 { trial } else { bench.sample.payment(0, 1, back, 1) };
        bench.confirm(7, payment);
    });
    bench.sent();
    let payment = bench.pay(0);
    let mut copies = Vec::new();
    for at_ms in 0..1000 {
        let sent = bench.sent().into_iter().filter(|(_, sent)| sent.contains(&payment));
        copies.extend(sent.map(|(route, _)| (at_ms, route)));
        (0..8).for_each(|route| bench.dispatcher.handle_alive(route));
        bench.fail(0, &[bench.sample.payment(0, 1, 1, 1)], Failure::BUSY);
        bench.pass(1);
    }
    assert_eq!(copies, [(0, 7), (500, 1), (600, 2), (700, 3)]);
}

#[test]
fn nothing_is_copied_after_a_trial_that_was_slow_or_whose_own_gateway_has_confirmed_meanwhile() {
    for is_slow in [true, false] {
        let (mut bench, trial) = with_a_trial();
        match is_slow {
            true => bench.now = bench.now + Duration::from_millis(300),
            false => bench.confirm(0, bench.sample.payment(0, 1, 2, 1)),
        }
        bench.confirm(7, trial);
        let copied = Vec::from_iter(bench.sent().values().flatten().map(|it| it.terms.offset.0));
        let overtaken_trials: &[u64] = if is_slow { &[] } else { &[18, 23, 28, 33] };
        assert_eq!(copied, overtaken_trials);
    }
}

#[test]
fn in_a_stall_that_every_trial_meets_no_hedge_leaves() {
    let (mut bench, _) = with_a_trial();
    assert!(kept_for(&mut bench, 2000).is_empty());
    assert_eq!(bench.dispatcher.counts().hedges, 0);
}

#[test]
fn a_dead_gateway_s_payments_are_spread_over_the_others() {
    let mut bench = Bench::new(4);
    let pay = |bench: &mut Bench| {
        for _ in 0..150 {
            bench.pass(1);
            bench.pay(0);
        }
    };
    let shares = |bench: &mut Bench| Vec::from_iter(bench.sent().into_values().map(|sent| sent.len()));
    pay(&mut bench);
    bench.dispatcher.handle_disconnected(bench.now, 0);
    assert_eq!(shares(&mut bench), [50; 3], "those that were lost");
    pay(&mut bench);
    assert_eq!(shares(&mut bench), [50; 3], "new ones");
}

/// When a payment first goes straight to the validators, if each copy gets this `answer` from the gateways.
fn last_resort_ms(connected: usize, answer: impl Fn(&mut Bench, usize, Payment)) -> Option<u64> {
    let mut bench = Bench::with(2, CourierOptions { last_resort: true, ..CourierOptions::default() });
    (connected..2).for_each(|route| bench.dispatcher.handle_disconnected(bench.now, route));
    let payment = bench.pay(0);
    let copies = bench.watch(20_000, |bench, route| answer(bench, route, payment));
    bench.confirm(2, payment);
    assert!(matches!(bench.outcomes()[..], [Outcome::Confirmed(_)]));
    copies.iter().find(|copy| copy.1 == 2).map(|copy| copy.0)
}

#[test]
fn a_payment_goes_straight_to_the_validators_when_every_gateway_is_dead_or_frozen() {
    for connected in 0..=2 {
        let at_ms = last_resort_ms(connected, |_, _, _| {});
        assert!(at_ms.is_some_and(|at_ms| (400..=450).contains(&at_ms)), "{connected}: {at_ms:?}");
    }
}

#[test]
fn so_it_does_within_its_second_when_the_gateways_have_no_quorum_or_call_it_invalid() {
    for failure in [Failure::NoQuorum, Failure::Invalid(Invalid::ForgedPayment)] {
        let refuse = |bench: &mut Bench, route, payment| bench.fail(route, &[payment], failure.clone());
        assert_eq!([1, 2].map(|connected| last_resort_ms(connected, refuse)), [Some(500); 2]);
    }
}

#[test]
fn a_gateway_that_brings_no_proof_is_believed_for_no_longer_than_a_stall() {
    for failure in [Failure::Busy { retry_after_ms: 0 }, Failure::Early, Failure::TooManyHoles(Vec::new())] {
        let refuse = |bench: &mut Bench, route, payment| {
            bench.fail(route, &[payment], failure.clone());
            assert!(!bench.outcomes().iter().any(Outcome::is_final));
        };
        assert_eq!(last_resort_ms(1, refuse), Some(2800));
    }
    assert_eq!(last_resort_ms(1, |bench, route, _| bench.dispatcher.handle_alive(route)), Some(4700));
}

#[test]
fn but_nothing_goes_past_a_slow_or_busy_gateway_that_is_working_through_the_backlog() {
    for (is_busy, age_s, goes_past) in [(false, 9, false), (true, 9, false), (true, 0, true)] {
        let mut bench = Bench::with(1, CourierOptions { last_resort: true, ..CourierOptions::default() });
        let (kept, mut copies) = (bench.pay(0), Vec::new());
        for offset in 0..20 {
            copies.extend(bench.watch(1000, |bench, route| match is_busy {
                true => bench.fail(route, &[kept], Failure::Busy { retry_after_ms: 0 }),
                false => bench.dispatcher.handle_alive(route),
            }));
            let other = bench.sample.payment(7, 1, offset, 1);
            let submission = Submission { age: Duration::from_secs(age_s), ..other.into() };
            bench.dispatcher.handle_submission(bench.now, other.id(&bench.sample.network), submission);
            bench.sent();
            bench.confirm(0, other);
        }
        assert_eq!(copies.iter().any(|copy| copy.1 == 1), goes_past, "{is_busy} {age_s}");
    }
}

#[test]
fn whenever_an_outage_ends_a_copy_leaves_with_half_of_the_time_that_was_left() {
    for (lifetime_ms, is_refused) in
        [2000, 5000, 9000, 30_000].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut bench = Bench::new(2);
        let mut payment = bench.sample.payment(0, 1, 0, 1);
        payment.terms.deadline = bench.now + Duration::from_millis(lifetime_ms);
        bench.submit(payment, 0, 0);
        let copies = bench.watch(lifetime_ms, |bench, route| match is_refused {
            true => bench.fail(route, &[payment], Failure::NoQuorum),
            false => bench.dispatcher.handle_alive(route),
        });
        for back_ms in 0..lifetime_ms - 500 {
            let in_time = back_ms..=back_ms.midpoint(lifetime_ms) + 1;
            assert!(copies.iter().any(|copy| in_time.contains(&copy.0)), "{in_time:?}: {copies:?}");
        }
        assert!(copies.len() as u64 <= 11 + lifetime_ms / 4000, "{copies:?}");
    }
}

#[test]
fn a_silent_gateway_is_left_early_and_avoided_until_it_speaks() {
    let mut bench = Bench::new(2);
    let first = bench.pay(0);
    bench.sent();
    bench.pass(200);
    let second = bench.pay(0);
    assert_eq!(bench.sent(), [(1, vec![second, first])].into());
    bench.dispatcher.handle_alive(0);
    bench.pay(0);
    assert_eq!(bench.routes_used(), [0]);
}

#[test]
fn a_payment_whose_copy_was_lost_is_new_until_it_is_refused_and_backlog_once_its_second_is_over() {
    let mut bench = Bench::new(3);
    let payment = bench.pay(0);
    bench.sent();
    bench.dispatcher.handle_disconnected(bench.now, 0);
    let copies = bench.watch(6000, |bench, route| bench.fail(route, &[payment], Failure::BUSY));
    assert_eq!(copies[0], (0, 1, Attempt::First), "nobody has refused it yet");
    let expected = |at_ms| if at_ms < 1000 { Attempt::Retry } else { Attempt::Backlog };
    assert!(copies[1..].iter().all(|copy| copy.2 == expected(copy.0)) && copies.last().unwrap().0 > 4000);
}

#[test]
fn a_lost_copy_is_replaced_as_a_first_attempt_only_if_it_was_one_and_its_second_is_not_over() {
    let attempts =
        |bench: &mut Bench| Vec::from_iter(bench.watch(50, |_, _| {}).into_iter().map(|copy| copy.2));
    let mut bench = Bench::new(3);
    let refused = bench.pay(0);
    bench.fail(0, &[refused], Failure::Busy { retry_after_ms: 0 });
    bench.sent();
    bench.dispatcher.handle_disconnected(bench.now, 1);
    assert_eq!(attempts(&mut bench), [Attempt::Retry]);

    let mut bench = Bench::new(1);
    bench.pay(0);
    bench.dispatcher.handle_disconnected(bench.now, 0);
    bench.pass(1000);
    bench.dispatcher.handle_connected(bench.now, 0);
    assert_eq!(attempts(&mut bench), [Attempt::Backlog]);
}

/// So many payments that an earlier process sent long ago.
fn with_backlog(payments: u64) -> Bench {
    let mut bench = Bench::new(1);
    let model = bench.sample.payment(0, 1, 0, 1);
    for offset in 0..payments {
        let mut payment = model;
        payment.terms.offset.0 = offset;
        let submission = Submission { age: Duration::from_secs(9), ..payment.into() };
        bench.dispatcher.handle_submission(bench.now, payment.id(&bench.sample.network), submission);
    }
    bench
}

#[test]
fn a_backlog_leaves_only_as_its_copies_are_answered_and_a_new_payment_does_not_wait_for_it() {
    let mut bench = with_backlog(5000);
    let first = bench.sent().remove(&0).unwrap();
    assert_eq!(first.len(), 512);
    bench.dispatcher.handle_alive(0);
    bench.pass(100);
    let new = bench.sample.payment(7, 1, 0, 1);
    bench.submit(new, 0, 0);
    assert_eq!(bench.sent(), [(0, vec![new])].into());

    bench.fail(0, &first[..100], Failure::Busy { retry_after_ms: 0 });
    bench.pass(1);
    assert_eq!(bench.sent()[&0].len(), 100);
}

#[test]
fn the_backlog_s_room_goes_to_payments_that_can_still_be_confirmed_before_those_that_have_expired() {
    let mut bench = Bench::new(1);
    let model = bench.sample.payment(0, 1, 0, 1);
    // Some have expired, some will while they wait for room, and the last hundred will not.
    for (offsets, left_ms) in [(0..1000, 0), (1000..2000, 20), (2000..2100, 5000)] {
        for offset in offsets {
            let mut payment = model;
            (payment.terms.offset.0, payment.terms.deadline) =
                (offset, bench.now + Duration::from_millis(left_ms));
            let submission = Submission { age: Duration::from_secs(9), ..payment.into() };
            bench.dispatcher.handle_submission(bench.now, payment.id(&bench.sample.network), submission);
        }
        bench.pass(10);
    }
    bench.pass(10);
    let first = bench.sent().remove(&0).unwrap();
    bench.fail(0, &first[..150], Failure::NoQuorum);
    bench.pass(1);
    let next = bench.sent().remove(&0).unwrap();
    assert_eq!((next.len(), next.iter().filter(|it| it.terms.deadline > bench.now).count()), (150, 100));
}

#[test]
fn a_refused_backlog_rests_only_until_proofs_show_room() {
    let mut bench = with_backlog(100);
    let refused = bench.sent().remove(&0).unwrap();
    bench.fail(0, &refused, Failure::BUSY);
    bench.pass(100);
    assert!(bench.sent().is_empty());
    let new = [7, 8, 9].map(|payer| bench.sample.payment(payer, 1, 0, 1));
    new.into_iter().for_each(|payment| bench.submit(payment, 0, 0));
    bench.sent();
    new.into_iter().for_each(|payment| bench.confirm(0, payment));
    bench.pass(1);
    assert_eq!(bench.sent()[&0].len(), 3);
}

#[test]
fn a_gateway_that_keeps_the_backlog_s_copies_does_not_stop_the_rest() {
    let (mut bench, mut sent) = (with_backlog(1500), BTreeSet::new());
    for _ in 0..25 {
        sent.extend(bench.sent().into_values().flatten().map(|payment| payment.terms.offset));
        bench.dispatcher.handle_alive(0);
        bench.pass(100);
    }
    assert_eq!(sent.len(), 1500);
}

#[test]
fn a_busy_gateway_is_believed_only_within_bounds() {
    for retry_after_ms in [u16::MAX, 0] {
        let mut bench = Bench::new(2);
        let payment = bench.pay(0);
        let copies = bench
            .watch(60_000, |bench, route| bench.fail(route, &[payment], Failure::Busy { retry_after_ms }));
        assert_eq!(copies[1], (0, 1, Attempt::Retry), "one refusal costs no pause");
        let times = Vec::from_iter(copies.iter().map(|&(at_ms, ..)| at_ms));
        assert_eq!((&times[..9], times.len()), (&[0, 0, 500, 600, 700, 1400, 2800, 5600, 9600][..], 21));
        assert!(copies.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 4000));
    }
}

#[test]
fn a_quorum_of_noes_ends_a_payment_with_a_proof_and_fewer_do_not_verify() {
    let mut bench = Bench::new(2);
    let (payment, network) = (bench.pay(0), bench.sample.network.clone());
    let mut noes = bench.sample.death(&Bundle::new(&network, vec![payment]), 0, Round::FIRST).noes;
    let verify = |noes| {
        VerifiedDeaths::new(&network, DeathBatch(ReceiptBatch::of_one(payment.id(&network), noes).unwrap()))
    };
    bench.dispatcher.handle_deaths(bench.now, 0, &verify(noes.clone()).unwrap().into());
    let [Outcome::Dead(dead)] = &bench.outcomes()[..] else { panic!("it is not dead") };
    assert_eq!(dead.proof(&network).verify(&network).unwrap(), dead.death());
    assert_eq!((dead.death().id(), bench.dispatcher.counts().in_flight), (payment.id(&network), 0));
    noes[0].votes.pop();
    assert!(verify(noes).is_err());
}

#[test]
fn a_wallet_hears_of_a_split_once_for_each_copy_and_a_false_one_costs_it_no_receipt() {
    for failure in [Failure::Split, Failure::Overlaps] {
        let mut bench = Bench::with(2, CourierOptions { stop_on_overlaps: false, ..Default::default() });
        let payment = bench.pay(0);
        bench.fail(0, &[payment; 3], failure);
        assert!(matches!(bench.outcomes()[..], [Outcome::Contested]));
        assert_eq!(bench.routes_used(), [0, 1]);
        bench.confirm(1, payment);
        assert!(matches!(bench.outcomes()[..], [Outcome::Confirmed(_)]));
    }
}

#[test]
fn a_wallet_with_one_payment_at_a_time_leaves_a_slow_gateway_and_settles_on_the_quickest() {
    let payments_by_route = |delays_ms: [u64; 3]| {
        let (mut bench, mut counts) = (Bench::new(3), [0; 3]);
        for number in 0..12 {
            let payment = bench.sample.payment(0, 1, number, 1);
            bench.dispatcher.handle_submission(bench.now, payment.id(&bench.sample.network), payment.into());
            let [route] = bench.routes_used()[..] else { panic!("each payment is sent once") };
            counts[route] += 1;
            bench.dispatcher.handle_alive(route);
            bench.pass(delays_ms[route]);
            bench.confirm(route, payment);
            bench.pass(10_000);
        }
        counts
    };
    assert_eq!(payments_by_route([450, 100, 50]), [1, 7, 4]);
    assert_eq!(payments_by_route([450, 350, 400]), [1, 10, 1]);
    assert_eq!(payments_by_route([250, 100, 50]), [4, 4, 4]);
}

#[test]
fn a_stall_does_not_turn_a_wallet_to_a_gateway_that_withholds() {
    let (mut bench, mut firsts) = (Bench::new(2), Vec::new());
    for (number, took_ms) in (0..).zip([25, 25, 1500, 25, 25, 25]) {
        let payment = bench.sample.payment(0, 1, number, 1);
        bench.dispatcher.handle_submission(bench.now, payment.id(&bench.sample.network), payment.into());
        let first = bench.routes_used()[0];
        firsts.push(first);
        for _ in 0..(took_ms + if first == 0 { 0 } else { 500 }) / 25 {
            (0..2).for_each(|route| bench.dispatcher.handle_alive(route));
            bench.pass(25);
        }
        bench.confirm(0, payment);
        bench.routes_used();
    }
    assert_eq!(firsts[2..], [0; 4]);
}
