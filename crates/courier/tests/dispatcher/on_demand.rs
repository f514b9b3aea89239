//! A wallet's courier, which dials only when a copy needs it, among 150 gateways.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_courier::{CourierOptions, Dialling, Dispatcher, LinkOrder, Outcome, retry};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Attempt, Failure};
use tallyline_protocol::{OutageNotice, SignedOutage};

use crate::Bench;

const GATEWAYS: usize = 150;
const LAST_RESORT: usize = GATEWAYS;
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
    /// It ends each link as soon as it is made.
    Full,
    /// It gives this answer to every copy.
    Refuses(&'static Failure),
}

enum Event {
    Link(bool),
    Alive,
    /// From a gateway that has had the payment since this time.
    Notice(u64),
    Failure(&'static Failure),
    Receipt,
}

/// What one launch did, with the times in ms.
#[derive(Debug, Default)]
struct Launch {
    dials: Vec<(u64, usize)>,
    copies: Vec<(u64, usize, Attempt)>,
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
    let dispatcher = Dispatcher::new(Arc::new(sample.network.clone()), GATEWAYS, options);
    let mut bench = Bench { sample, dispatcher, now: Sample::EPOCH, made: 0 };
    let mut payment = bench.sample.payment(0, 1, 0, 1);
    (payment.terms.issued_at, payment.terms.deadline) =
        (bench.now + Duration::from_micros(1), bench.now + Duration::from_secs(within_s));
    bench.dispatcher.handle_connect_ahead(bench.now);
    bench.dispatcher.handle_submission(bench.now, payment.id(&bench.sample.network), payment.into());
    let (mut seen, mut lines, mut events) =
        (Launch::default(), BTreeMap::<usize, Gateway>::new(), Vec::<(u64, usize, Event)>::new());
    for at in 0..for_ms {
        for (_, route, event) in Vec::from_iter(events.extract_if(.., |(due, ..)| *due <= at)) {
            match event {
                Event::Link(true) => bench.dispatcher.handle_connected(bench.now, route),
                Event::Link(false) => bench.dispatcher.handle_disconnected(bench.now, route),
                Event::Alive => bench.dispatcher.handle_alive(route),
                Event::Notice(since) => {
                    let (Gateway::Shows(until), network) = (lines[&route], &bench.sample.network) else {
                        panic!()
                    };
                    let time = Sample::EPOCH + Duration::from_millis(at.min(until));
                    let notice =
                        OutageNotice(vec![SignedOutage::new(network, &bench.sample.archive_key(0), time)]);
                    bench.dispatcher.handle_outage(bench.now, route, notice.verify(network).unwrap());
                    let next = retry::next_notice_after(Duration::from_millis(at - since));
                    events.push((at + next.as_millis() as u64, route, Event::Notice(since)));
                }
                Event::Failure(failure) => bench.fail(route, &[payment], failure.clone()),
                Event::Receipt => bench.confirm(route, payment),
            }
        }
        while let Some(order) = bench.dispatcher.poll_link_order() {
            let (LinkOrder::Dial(route) | LinkOrder::HangUp(route)) = order;
            events.retain(|it| it.1 != route);
            lines.remove(&route);
            if order == LinkOrder::Dial(route) {
                lines.insert(route, gateway(seen.dials.len()));
                seen.dials.push((at, route));
                match lines[&route] {
                    Gateway::Hung => events.push((at + 5000, route, Event::Link(false))),
                    Gateway::Dead => events.push((at + round_trip_ms, route, Event::Link(false))),
                    _ => events.push((at + 2 * round_trip_ms, route, Event::Link(true))),
                }
            }
        }
        while let Some((route, attempt, _)) = bench.dispatcher.poll_send() {
            seen.copies.push((at, route, attempt));
            let server = if route == LAST_RESORT { Some(archives(at)) } else { lines.get(&route).copied() };
            let answers = match server {
                Some(Gateway::Sound) => vec![(50, Event::Alive), (QUORUM_MS, Event::Receipt)],
                Some(Gateway::Holds) => vec![(50, Event::Alive)],
                Some(Gateway::Shows(_)) => vec![(50, Event::Alive), (250, Event::Notice(at))],
                Some(Gateway::Full) => vec![(0, Event::Link(false))],
                Some(Gateway::Refuses(failure)) => vec![(0, Event::Failure(failure))],
                _ => vec![],
            };
            events.extend(answers.into_iter().map(|(after, it)| (at + round_trip_ms + after, route, it)));
        }
        for outcome in bench.outcomes() {
            match outcome {
                Outcome::Confirmed(_) => seen.paid_at = Some(at),
                Outcome::Overdue => assert_eq!(seen.overdue_at.replace(at), None),
                _ => {}
            }
        }
        bench.pass(1);
    }
    let handshake_ms = bench.dispatcher.handshake().unwrap_or_default().as_millis() as u64;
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
    assert_eq!(seen.copies.iter().filter(|copy| copy.1 != LAST_RESORT).count(), 1);
    assert_eq!((seen.dials.len(), seen.lines, seen.handshake_ms), (2, 1, 600), "{seen:?}");
}

#[test]
fn one_slow_handshake_does_not_make_later_hedges_late() {
    assert_eq!(launch(300, Some(10), 5000, |_| Gateway::Sound).handshake_ms, 70);
}

#[test]
fn three_gateways_that_fail_in_any_way_cost_no_payment_its_second() {
    for faulty in
        [Gateway::Dead, Gateway::Hung, Gateway::Holds, Gateway::Full, Gateway::Refuses(&Failure::NoQuorum)]
    {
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
        assert!(seen.dials.len() <= 20, "{seen:?}");
    }
}

const OUTAGE: Gateway = Gateway::Refuses(&Failure::Busy { retry_after_ms: 30_000 });
const NO_QUORUM: Gateway = Gateway::Refuses(&Failure::NoQuorum);

/// The first gateway and those of later copies hold the payment, and that of the hedge says why. None has a notice.
fn outage(number: usize) -> Gateway {
    if number == 1 { OUTAGE } else { Gateway::Holds }
}

fn times(seen: &Launch, is_at_last_resort: bool) -> Vec<u64> {
    let chosen = seen.copies.iter().filter(|copy| (copy.1 == LAST_RESORT) == is_at_last_resort);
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

#[test]
fn without_notices_its_copies_grow_with_the_logarithm_of_the_wait_whatever_the_archives_say() {
    let seen = launch_beside(1, Some(2), 600_000, outage, |_| NO_QUORUM);
    assert_eq!(times(&seen, false), [0, 5, 84, 208, 456, 952, 1945, 3929], "in tenths of a second");
    assert_eq!(times(&seen, true), [22, 84, 208, 456, 952, 1945, 3929]);
    assert_eq!((seen.lines, seen.overdue_at), (1, None));
    let seen = launch(1, Some(2), 60_000, outage);
    assert_eq!(times(&seen, false), [0, 5, 45, 90, 180, 360]);
    assert_eq!(times(&seen, true), [22, 62, 124, 248, 496]);
    assert_eq!(launch(1, Some(2), 1100, outage).lines, 1);
}

#[test]
fn a_notice_from_before_a_payment_s_date_excuses_nothing() {
    let mut lease = retry::Lease::default();
    assert!(lease.handle_notice(Duration::from_secs(1), Duration::from_secs(3600)));
    assert_eq!(lease.copy_by(), Duration::from_secs(6), "a slow clock gains a liar nothing");
    let seen = launch(10, Some(20), 2000, first(3, Gateway::Shows(0)));
    assert!(seen.paid_at.is_some_and(|at| at < 1000), "{seen:?}");
}

#[test]
fn a_wallet_that_finds_no_seat_keeps_no_link_and_comes_back_ever_less_often() {
    let full = Gateway::Refuses(&Failure::Busy { retry_after_ms: 9000 });
    let gateway = |number| if number == 0 { full } else { OUTAGE };
    let seen = launch_beside(1, Some(2), 200_000, gateway, |_| NO_QUORUM);
    assert_eq!(times(&seen, false), [0, 0, 5, 6, 7, 14, 84, 208, 456, 912, 1825]);
    assert_eq!((seen.lines, seen.overdue_at), (0, None));
}

#[test]
fn one_gateway_s_word_excuses_nothing_and_any_other_refusal_ends_the_excuse() {
    let alone = launch(1, Some(2), 6000, |number| if number == 0 { Gateway::Holds } else { Gateway::Dead });
    let cut_off = launch(1, Some(2), 6000, |number| match number {
        1 => Gateway::Refuses(&Failure::Early),
        _ => outage(number - number.min(1)),
    });
    for (seen, overdue_at) in [(alone, 4702), (cut_off, 1002)] {
        assert_eq!((seen.overdue_at, times(&seen, true)), (Some(overdue_at), vec![22, 47]), "{seen:?}");
    }
}

#[test]
fn gateways_that_pretend_an_outage_keep_a_payment_from_the_archives_only_as_long_as_a_stall_lasts() {
    for others in [Gateway::Dead, Gateway::Hung, Gateway::Holds, OUTAGE] {
        let gateway = |number| if number == 1 { OUTAGE } else { others };
        let seen = launch_beside(1, Some(2), 3000, gateway, |_| Gateway::Sound);
        assert!(seen.paid_at.is_some_and(|at| at <= 2500 + QUORUM_MS), "{seen:?}");
    }
}

#[test]
fn a_holder_that_keeps_a_payment_after_an_outage_costs_it_as_long_again_and_four_seconds() {
    for end in [300, 3000, 7000, 31_000, 200_000] {
        let archives = |at| if at < end { NO_QUORUM } else { Gateway::Sound };
        let unproved = launch_beside(1, Some(2), 2 * end + 4200, outage, archives);
        assert!(unproved.paid_at.is_some(), "{unproved:?}");
        // With no archive, it is left to the next gateway.
        let held = times(&launch(1, Some(2), 2 * end + 4200, |_| Gateway::Shows(end)), false);
        assert!(held.last().is_some_and(|&at| 100 * at >= end), "{held:?}");
    }
}

#[test]
fn an_outage_that_no_archive_bears_out_keeps_a_payment_from_no_gateway() {
    let gateway = |number| if number < 3 { outage(number) } else { Gateway::Sound };
    let seen = launch(1, Some(2), 9200, gateway);
    assert_eq!((times(&seen, false), seen.paid_at.is_some()), (vec![0, 5, 45, 90], true));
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
    let mut bench = Bench::with(2, CourierOptions { dialling, ..Default::default() });
    let mut payment = bench.sample.payment(0, 1, 0, 1);
    (payment.terms.issued_at, payment.terms.deadline) = (bench.now, bench.now + Duration::from_secs(60));
    bench.submit(payment, 0, 0);
    let grace_ms = |(age_s, late_ms)| {
        let now = bench.now + Duration::from_secs(age_s);
        bench.dispatcher.grace(now, Duration::from_millis(late_ms)).as_millis()
    };
    assert_eq!([(1, 50), (1, 100), (2, 1000), (58, 1000)].map(grace_ms), [0, 800, 4000, 1000]);
}
