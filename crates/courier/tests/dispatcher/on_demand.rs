//! A wallet's courier, which dials only when a copy needs it, among 150 gateways.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_courier::{
    Caller, CourierOptions, Dialling, Errand, Order, Outcome, Plan, Server, Setback, Step, retry,
};
use tallyline_link::Call;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{OutageNotice, SignedOutage};

use crate::receipt_of;

const GATEWAYS: usize = 150;
const VALIDATORS: usize = GATEWAYS;
/// What the validators take.
const QUORUM_MS: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
enum Gateway {
    Sound,
    Dead,
    Hung,
    /// It takes a link, and then says nothing.
    Mute,
    /// It gives signs of life, and no proof.
    Holds,
    /// The same, and it shows notices as an honest one does, of an outage that lasts until this time.
    Shows(u64),
    /// It keeps for ever a copy that comes before this time, and is sound for later ones.
    HoldsBefore(u64),
    /// It ends each link as soon as it is made.
    Full,
    /// It refuses each call at its gate.
    Shut,
    /// It gives this answer to every copy.
    Refuses(&'static Failure),
}

enum Event {
    Link(Result<(), Setback>),
    Alive,
    /// From a gateway that has had the payment since this time.
    Notice(u64),
    Failure(&'static Failure),
    Receipt,
}

/// What one launch did, with the times in ms.
#[derive(Debug, Default)]
struct Launch {
    dials: Vec<(u64, Call)>,
    copies: Vec<(u64, usize, Attempt)>,
    straight: Vec<u64>,
    paid_at: Option<u64>,
    overdue_at: Option<u64>,
    /// How many routes it had not hung up on at the end.
    lines: usize,
    handshake_ms: u64,
}

/// Launches a wallet that remembers a handshake of `known_ms`, and pays at once. The `gateway`s are numbered in the order in which they are dialled.
fn launch(
    round_trip_ms: u64,
    known_ms: Option<u64>,
    for_ms: u64,
    gateway: impl Fn(usize) -> Gateway,
) -> Launch {
    launch_beside(round_trip_ms, known_ms, for_ms, gateway, |_| Gateway::Hung)
}

/// The same, beside `archives` that behave as such a gateway would at each time.
fn launch_beside(
    round_trip_ms: u64,
    known_ms: Option<u64>,
    for_ms: u64,
    gateway: impl Fn(usize) -> Gateway,
    archives: impl Fn(u64) -> Gateway,
) -> Launch {
    launch_within(86_400, round_trip_ms, known_ms, for_ms, gateway, archives)
}

/// The same, for a payment whose deadline is so many seconds away.
fn launch_within(
    within_s: u64,
    round_trip_ms: u64,
    known_ms: Option<u64>,
    for_ms: u64,
    gateway: impl Fn(usize) -> Gateway,
    archives: impl Fn(u64) -> Gateway,
) -> Launch {
    let sample = Sample::new(1, 6).with_gateways(GATEWAYS as u64).with_archives(1);
    let dialling = Dialling::OnDemand { handshake: known_ms.map(Duration::from_millis) };
    let options = CourierOptions {
        dialling,
        last_resort: true,
        tells_overdue: true,
        stop_on_overlaps: false,
        seed: 1234,
        ..Default::default()
    };
    let (network, mut caller) =
        (&sample.network, Caller::new(Arc::new(sample.network.clone()), GATEWAYS, options));
    let time = |ms| Sample::EPOCH + Duration::from_millis(ms);
    let mut payment = sample.payment(0, 1, 0, 1);
    (payment.terms.issued_at, payment.terms.deadline) =
        (time(0) + Duration::from_micros(1), time(1000 * within_s));
    let id = payment.id(network);
    caller.handle_connect_ahead(time(0));
    caller.handle_submissions(time(0), time(0), [(id, payment.into())]);
    let (mut seen, mut lines, mut events) =
        (Launch::default(), BTreeMap::<usize, Gateway>::new(), Vec::<(u64, usize, Event)>::new());
    for (at, now) in (0..for_ms).map(|at| (at, time(at))) {
        for (_, route, event) in Vec::from_iter(events.extract_if(.., |(due, ..)| *due <= at)) {
            match event {
                Event::Link(Ok(())) => caller.handle_connected(now, route),
                Event::Link(Err(setback)) if route > VALIDATORS => {
                    caller.handle_unanswered(now, route, id, setback)
                }
                Event::Link(Err(setback)) => caller.handle_disconnected(now, route, setback),
                Event::Alive => caller.handle_alive(route),
                Event::Notice(since) => {
                    let Gateway::Shows(until) = lines[&route] else { panic!() };
                    let word = SignedOutage::new(network, &sample.archive_key(0), time(at.min(until)));
                    caller.handle_outage(now, route, OutageNotice(vec![word]).verify(network).unwrap());
                    let next = retry::next_notice_after(Duration::from_millis(at - since));
                    events.push((at + next.as_millis() as u64, route, Event::Notice(since)));
                }
                Event::Failure(failure) => caller.handle_failures(now, route, vec![(id, failure.clone())]),
                Event::Receipt => caller.handle_receipts(now, route, &receipt_of(&sample, payment)),
            }
        }
        caller.handle_timeout(now);
        while let Some(order) = caller.poll_order() {
            if let Order::Dial(route, _) | Order::HangUp(route) = order {
                events.retain(|it| it.1 != route);
                lines.remove(&route);
            }
            match order {
                Order::HangUp(_) => {}
                Order::Dial(route, call) => {
                    lines.insert(route, gateway(seen.dials.len()));
                    seen.dials.push((at, call));
                    let (after, outcome) = match lines[&route] {
                        Gateway::Hung => (5000, Err(Setback::Unreachable)),
                        Gateway::Dead => (round_trip_ms, Err(Setback::Unreachable)),
                        Gateway::Shut => (2 * round_trip_ms + 100, Err(Setback::Overloaded)),
                        _ => (2 * round_trip_ms, Ok(())),
                    };
                    events.push((at + after, route, Event::Link(outcome)));
                }
                Order::Send(VALIDATORS, ..) => seen.straight.push(at),
                Order::Send(route, attempt, _) => {
                    seen.copies.push((at, route, attempt));
                    let answers = match if route > VALIDATORS { archives(at) } else { lines[&route] } {
                        Gateway::HoldsBefore(end) if at < end => vec![(50, Event::Alive)],
                        Gateway::Sound | Gateway::HoldsBefore(_) => {
                            vec![(50, Event::Alive), (QUORUM_MS, Event::Receipt)]
                        }
                        Gateway::Holds => vec![(50, Event::Alive)],
                        Gateway::Shows(_) => vec![(50, Event::Alive), (250, Event::Notice(at))],
                        Gateway::Full | Gateway::Dead => vec![(0, Event::Link(Err(Setback::Unreachable)))],
                        Gateway::Shut => vec![(100, Event::Link(Err(Setback::Overloaded)))],
                        Gateway::Refuses(failure) => vec![(0, Event::Failure(failure))],
                        Gateway::Hung | Gateway::Mute => vec![],
                    };
                    events.extend(
                        answers.into_iter().map(|(after, it)| (at + round_trip_ms + after, route, it)),
                    );
                }
            }
        }
        for delivery in caller.poll_deliveries() {
            match delivery.outcome {
                Outcome::Confirmed(_) => seen.paid_at = Some(at),
                Outcome::Overdue => assert_eq!(seen.overdue_at.replace(at), None),
                _ => {}
            }
        }
    }
    let handshake_ms = caller.handshake().unwrap_or_default().as_millis() as u64;
    Launch { lines: lines.len(), handshake_ms, ..seen }
}

/// The first so many gateways that are dialled are `faulty`.
fn first(count: usize, faulty: Gateway) -> impl Fn(usize) -> Gateway {
    move |number| if number < count { faulty } else { Gateway::Sound }
}

#[test]
fn an_ordinary_payment_takes_one_link_and_one_copy_however_slow_the_line() {
    for round_trip_ms in [1, 100, 300, 500] {
        let seen = launch(round_trip_ms, Some(2 * round_trip_ms), 5000, |_| Gateway::Sound);
        assert_eq!((seen.dials.len(), seen.copies.len(), seen.overdue_at), (1, 1, None), "{seen:?}");
        assert_eq!(seen.paid_at, Some(3 * round_trip_ms + QUORUM_MS));
    }
}

#[test]
fn a_new_phone_on_a_slow_line_writes_one_copy_to_a_gateway_and_learns_the_line() {
    let seen = launch(300, None, 5000, |_| Gateway::Sound);
    assert_eq!(seen.copies.iter().filter(|copy| copy.1 < GATEWAYS).count(), 1);
    assert_eq!((seen.dials.len(), seen.lines, seen.handshake_ms), (2, 1, 600), "{seen:?}");
}

#[test]
fn one_slow_handshake_does_not_make_later_hedges_late() {
    assert_eq!(launch(300, Some(10), 5000, |_| Gateway::Sound).handshake_ms, 70);
}

#[test]
fn three_gateways_that_fail_in_any_way_cost_no_payment_its_second() {
    for faulty in [
        Gateway::Dead,
        Gateway::Hung,
        Gateway::Mute,
        Gateway::Holds,
        Gateway::Full,
        Gateway::Refuses(&Failure::NoQuorum),
    ] {
        for count in 1..=3 {
            let seen = launch(10, Some(20), 2000, first(count, faulty));
            assert!(seen.paid_at.is_some_and(|at| at < 1000), "{seen:?}");
            assert!(seen.dials.len() <= count + 2 && seen.lines == 1, "{seen:?}");
        }
    }
}

#[test]
fn a_dead_gateway_costs_a_round_trip_and_a_hung_one_a_quarter_of_a_second() {
    let paid_at = |faulty| launch(10, Some(20), 2000, first(1, faulty)).paid_at.unwrap() - (30 + QUORUM_MS);
    assert_eq!([Gateway::Dead, Gateway::Hung].map(paid_at), [10, 220]);
}

#[test]
fn a_network_that_fails_everywhere_is_not_dialled_from_end_to_end() {
    for faulty in [Gateway::Dead, Gateway::Hung, Gateway::Holds, Gateway::Full] {
        let seen = launch(1, Some(2), 1000, |_| faulty);
        assert!(seen.dials.len() <= if faulty == Gateway::Dead { 8 } else { 4 }, "{seen:?}");
    }
}

const OUTAGE: Gateway = Gateway::Refuses(&Failure::Busy { retry_after_ms: 30_000 });
const NO_QUORUM: Gateway = Gateway::Refuses(&Failure::NoQuorum);

/// The first gateway and those of later copies hold the payment, and that of the hedge says why. None has a notice.
fn outage(number: usize) -> Gateway {
    if number == 1 { OUTAGE } else { Gateway::Holds }
}

fn times(seen: &Launch, is_at_an_archive: bool) -> Vec<u64> {
    let chosen = seen.copies.iter().filter(|copy| (copy.1 > VALIDATORS) == is_at_an_archive);
    chosen.map(|copy| (copy.0 + 50) / 100).collect()
}

#[test]
fn through_ten_minutes_of_notices_a_wallet_makes_four_connections_and_none_to_an_archive() {
    let seen = launch_beside(1, Some(2), 600_000, |_| Gateway::Shows(u64::MAX), |_| NO_QUORUM);
    assert_eq!(
        (times(&seen, false), times(&seen, true)),
        (vec![0, 300, 1200, 4800], vec![]),
        "in tenths of a second"
    );
    assert_eq!((seen.dials.len(), seen.lines, seen.overdue_at), (4, 1, None));
}

/// Ten minutes take nine doublings of the first wait, and up to three more since waits are random.
#[test]
fn however_long_servers_are_short_of_room_calls_grow_with_the_logarithm_of_the_wait_and_nobody_is_asked_anything()
 {
    const BUSY: Gateway = Gateway::Refuses(&Failure::BUSY);
    for first in [Gateway::Holds, Gateway::Shut, OUTAGE, BUSY] {
        for (others, in_time) in [(Gateway::Shut, 3), (OUTAGE, 2), (BUSY, 4)] {
            for archives in [Gateway::Shut, Gateway::Hung, NO_QUORUM, BUSY] {
                let seen = launch_beside(
                    1,
                    Some(2),
                    600_000,
                    |it| if it == 0 { first } else { others },
                    |_| archives,
                );
                let (new, returning): (Vec<_>, Vec<_>) = seen.dials.iter().partition(|it| it.1 == Call::New);
                let at_archives = times(&seen, true).len();
                assert!(new.iter().all(|it: &&(u64, Call)| it.0 < 1000) && new.len() <= in_time, "{seen:?}");
                assert!(
                    returning.len() + at_archives <= 12 && at_archives <= 4 && seen.lines <= 2,
                    "{seen:?}"
                );
                assert_eq!((seen.overdue_at, seen.straight.len()), (None, 0), "{seen:?}");
            }
        }
    }
}

#[test]
fn a_payment_that_is_held_has_one_link_and_one_that_finds_no_seat_has_none() {
    for for_ms in [1100, 3000, 60_000] {
        assert_eq!(launch(1, Some(2), for_ms, outage).lines, 1);
        assert_eq!(launch(1, Some(2), for_ms, |_| OUTAGE).lines, 0);
    }
}

#[test]
fn a_notice_from_before_a_payment_s_date_excuses_nothing() {
    let seen = launch(10, Some(20), 2000, first(3, Gateway::Shows(0)));
    assert!(seen.paid_at.is_some_and(|at| at < 1000), "{seen:?}");
}

#[test]
fn a_slow_handshake_does_not_keep_a_notice_from_sparing_the_archives() {
    let seen = launch_beside(
        1,
        Some(2),
        25_000,
        |it| if it < 4 { Gateway::Hung } else { Gateway::Shows(u64::MAX) },
        |_| NO_QUORUM,
    );
    assert!(seen.overdue_at.is_none() && times(&seen, true).iter().all(|&at| at <= 25), "{seen:?}");
}

#[test]
fn a_payment_is_looked_up_after_its_second_if_it_has_been_refused_or_no_gateway_is_in_reach() {
    for faulty in [Gateway::Refuses(&Failure::Early), NO_QUORUM, Gateway::Dead] {
        assert!(matches!(launch(1, Some(2), 6000, |_| faulty).overdue_at, Some(1000..=1002)));
    }
}

#[test]
fn the_validators_are_asked_in_time_if_no_other_server_is_in_reach_and_later_if_all_hang() {
    let straight_at = |all| launch_beside(1, Some(2), 10_000, |_| all, |_| all).straight.first().copied();
    assert_eq!(straight_at(Gateway::Dead), Some(501));
    assert!(straight_at(Gateway::Hung).is_some_and(|at| at > 2200));
}

#[test]
fn one_gateway_that_pretends_an_overload_costs_no_more_than_its_answer_and_two_as_long_as_a_stall_lasts() {
    for pretender in [Gateway::Shut, OUTAGE] {
        let paid_at = |count| launch(1, Some(2), 3000, first(count, pretender)).paid_at.unwrap();
        assert!(paid_at(1) <= 110 + QUORUM_MS && paid_at(2) <= 2210 + QUORUM_MS);
    }
}

#[test]
fn gateways_that_all_pretend_an_overload_keep_a_payment_from_the_archives_for_two_moves() {
    for others in [Gateway::Dead, Gateway::Hung, Gateway::Holds, Gateway::Shut, OUTAGE] {
        let gateway = |number| if number == 1 { OUTAGE } else { others };
        let seen = launch_beside(1, Some(2), 21_000, gateway, |_| Gateway::Sound);
        assert!(seen.paid_at.is_some(), "{seen:?}");
    }
}

#[test]
fn a_holder_that_keeps_a_payment_after_an_outage_costs_it_as_long_again_and_four_seconds() {
    for end in [300, 3000, 7000, 31_000, 200_000] {
        let archives = |at| if at < end { NO_QUORUM } else { Gateway::Sound };
        let gateway = |number| if number == 1 { OUTAGE } else { Gateway::HoldsBefore(end) };
        let unproved = launch_beside(1, Some(2), 2 * end + 4200, gateway, archives);
        assert!(unproved.paid_at.is_some(), "{unproved:?}");
        // If every gateway keeps it, it waits for an archive's turn, which is every third move.
        let kept = launch_beside(1, Some(2), 8 * end + 28_200, outage, archives);
        assert!(kept.paid_at.is_some(), "{kept:?}");
        let held = times(&launch(1, Some(2), 2 * end + 4200, |_| Gateway::Shows(end)), false);
        assert!(held.last().is_some_and(|&at| 100 * at >= end), "{held:?}");
    }
}

#[test]
fn what_no_gateway_holds_through_an_outage_comes_back_within_four_seconds_or_an_eighth_of_its_age() {
    for (is_single, setback) in
        [(true, Setback::Unable), (false, Setback::Unable), (false, Setback::Overloaded)]
    {
        let (mut now, end) = (Sample::EPOCH, Sample::EPOCH + Duration::from_secs(600));
        let plan = Plan {
            gateways: 2,
            first: 0,
            archives: 3,
            may_go_straight: false,
            is_single,
            handshake: Duration::ZERO,
            age: Duration::ZERO,
            is_old: false,
            expires: end + Duration::from_secs(86_400),
            seed: 1234,
        };
        let (mut errand, mut copied_at, mut copies) = (Errand::start(now, plan), now, 0);
        while now < end {
            // Gateways refuse at once, and archives hang.
            while let Some(step) = errand.poll_step() {
                match step {
                    Step::Dial(gateway, _) => errand.handle_connected(now, gateway),
                    Step::Send(server @ Server::Gateway(_), _) => {
                        (copied_at, copies) = (now, copies + 1);
                        errand.handle_setback(now, server, setback);
                    }
                    _ => {}
                }
            }
            now = errand.poll_timeout();
            let longest = Duration::from_secs(4).max(copied_at.since(Sample::EPOCH) / 8);
            assert!(now.since(copied_at) <= longest, "{setback:?} at {:?}", now.since(Sample::EPOCH));
            errand.handle_timeout(now);
        }
        assert!(copies <= 100, "{setback:?}: {copies}");
    }
}

#[test]
fn an_outage_that_no_archive_bears_out_keeps_a_payment_from_no_gateway() {
    let gateway = |number| if number < 3 { outage(number) } else { Gateway::Sound };
    let seen = launch(1, Some(2), 9200, gateway);
    assert_eq!((times(&seen, false).len(), seen.paid_at.is_some()), (4, true));
}

#[test]
fn a_payment_that_every_gateway_keeps_after_a_notice_reaches_an_archive_before_its_deadline() {
    let in_time = [Gateway::Hung, Gateway::Mute, Gateway::Holds, Gateway::Shows(0)].map(|others| {
        [(5000, 7500, 12), (20_000, 25_000, 40)].map(|(shown, back, within_s)| {
            let gateway = |number| if number == 0 { Gateway::Shows(shown) } else { others };
            let archives = |at| if at < back { NO_QUORUM } else { Gateway::Sound };
            launch_within(within_s, 1, Some(2), 1000 * within_s, gateway, archives).paid_at.is_some()
        })
    });
    assert_eq!(in_time, [[true; 2]; 4]);
}

#[test]
fn an_outage_that_outlasts_a_payment_sends_it_to_no_archive() {
    for within_s in [3, 12, 60] {
        let seen = launch_within(within_s, 1, Some(2), 90_000, |_| Gateway::Shows(u64::MAX), |_| NO_QUORUM);
        assert_eq!(times(&seen, true), [0; 0], "{seen:?}");
    }
}

#[test]
fn a_wallet_whose_timer_fires_late_gives_the_answer_time_but_does_not_sleep_through_its_deadline() {
    let dialling = Dialling::OnDemand { handshake: None };
    let (sample, now) = (Sample::new(1, 6), Sample::EPOCH);
    let mut caller =
        Caller::new(Arc::new(sample.network.clone()), 2, CourierOptions { dialling, ..Default::default() });
    let mut payment = sample.payment(0, 1, 0, 1);
    (payment.terms.issued_at, payment.terms.deadline) = (now, now + Duration::from_secs(60));
    caller.handle_submissions(now, now, [(payment.id(&sample.network), payment.into())]);
    let grace_ms = |(age_s, late_ms)| {
        caller.grace(now + Duration::from_secs(age_s), Duration::from_millis(late_ms)).as_millis()
    };
    assert_eq!([(1, 50), (1, 100), (2, 1000), (58, 1000)].map(grace_ms), [0, 800, 4000, 1000]);
}

#[test]
fn a_run_shares_one_link_and_only_what_has_no_proof_goes_on() {
    let (sample, now) = (Sample::new(1, 6), Sample::EPOCH);
    let options = CourierOptions { dialling: Dialling::OnDemand { handshake: None }, ..Default::default() };
    let mut caller = Caller::new(Arc::new(sample.network.clone()), 2, options);
    let payments = [0, 1, 2].map(|offset| sample.payment(0, 1, offset, 1));
    let submission = |payment: &tallyline_protocol::Payment| (payment.id(&sample.network), (*payment).into());
    let orders = |caller: &mut Caller| Vec::from_iter(std::iter::from_fn(|| caller.poll_order()));
    caller.handle_submissions(now, now, payments[..2].iter().map(submission));
    caller.handle_submissions(now, now, payments[2..].iter().map(submission));
    assert_eq!(orders(&mut caller), [Order::Dial(0, Call::New)]);
    caller.handle_connected(now, 0);
    assert_eq!(orders(&mut caller).len(), 2);
    for payment in [payments[0], payments[2]] {
        caller.handle_receipts(now, 0, &receipt_of(&sample, payment));
    }
    let later = caller.poll_timeout().unwrap();
    caller.handle_timeout(later);
    caller.handle_connected(later, 1);
    caller.handle_receipts(later, 1, &receipt_of(&sample, payments[1]));
    let hedge = Order::Send(1, Attempt::Retry, vec![payments[1]]);
    assert_eq!(orders(&mut caller), [Order::Dial(1, Call::New), hedge, Order::HangUp(0)]);
    assert_eq!((caller.poll_deliveries().len(), caller.poll_timeout(), caller.connected()), (3, None, 1));
}

#[test]
fn a_move_is_never_to_the_gateway_that_has_kept_the_payment() {
    use tallyline_courier::{Errand, Plan, Server, Step};
    let (now, second) = (Sample::EPOCH, Duration::from_secs(1));
    let plan = Plan {
        gateways: 2,
        first: 0,
        archives: 0,
        may_go_straight: true,
        is_single: true,
        handshake: Duration::ZERO,
        age: Duration::ZERO,
        is_old: false,
        expires: now + 999 * second,
        seed: 1,
    };
    let mut errand = Errand::start(now, plan);
    errand.handle_connected(now, 0);
    errand.handle_timeout(now + second / 2);
    errand.handle_setback(now + second / 2, Server::Gateway(1), Setback::Overloaded);
    while errand.poll_step().is_some() {}
    errand.handle_timeout(errand.poll_timeout());
    assert_eq!(errand.poll_step(), Some(Step::Dial(1, Call::Returning)));
}
