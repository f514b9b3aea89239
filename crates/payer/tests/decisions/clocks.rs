//! Deadlines, and clocks that are wrong.

use tallyline_payer::*;
use tallyline_protocol::{Amount, PaymentRequest};

use crate::world::{HOUR, SECOND, World};

fn within(world: &World, seconds: u32) -> Task {
    Task::Pay(Bill { within: Some(seconds * SECOND), ..world.bill(100, "rent") })
}

fn request(world: &World) -> PaymentRequest {
    PaymentRequest::new(&[7; 32], world.sample.account(1), Amount(10), "sale", world.now + 60 * SECOND, 60)
        .unwrap()
}

#[test]
fn a_bill_that_dies_of_its_deadline_is_not_signed_again_and_its_range_is_free_with_no_archive_or_bank() {
    let mut world = World::new();
    let mut phone = world.device();
    (world.archive_is_up, world.bank_is_up) = (false, false);
    assert_eq!(world.perform(&mut phone, within(&world, 4)), Err(Declined::TooLate));
    let (ticket, id) = world.sign(&mut phone, within(&world, 5));
    assert_eq!(phone.terms(id).deadline, world.now + 5 * SECOND);
    world.now = world.now + 6 * SECOND;
    assert_eq!(
        (world.finish(&mut phone, ticket), phone.payer.payments().len()),
        (Err(Declined::Dead(id)), 1)
    );
    let again = world.pay(&mut phone, 100, "rent").unwrap();
    assert_eq!(phone.range(again), 0..100);
}

#[test]
fn a_bill_with_no_deadline_is_signed_again_only_while_its_caller_waits_and_keeps_its_age() {
    let mut world = World::new();
    let mut phone = world.device();
    let (ticket, id) = world.sign(&mut phone, Task::Pay(world.bill(10, "rent")));
    let mut abandoned = phone.clone();
    abandoned.payer.handle_withdrawn(ticket);
    world.now = world.now + 2 * HOUR;
    world.step(&mut phone);
    let (&again, &(_, age)) = phone.sending.first_key_value().unwrap();
    assert!(again != id && age == 2 * HOUR);
    world.run(&mut abandoned, SECOND);
    assert!(abandoned.payer.payments().iter().map(|it| it.state).eq([PaymentState::Dead]));
}

#[test]
fn a_look_frees_the_money_of_a_payment_that_has_missed_its_deadline_and_sends_no_other() {
    let mut world = World::new();
    let mut phone = world.device();
    world.strand(&mut phone, 10, "rent");
    for spendable in [90, 100] {
        let mut phone = world.reopen(&phone.log);
        world.perform(&mut phone, Task::Look).unwrap();
        assert_eq!((phone.payer.balance().spendable, world.paid()), (Amount(spendable), Vec::new()));
        world.now = world.now + 2 * HOUR;
    }
}

#[test]
fn a_clock_that_is_slow_or_fast_costs_one_payment_and_the_bill_is_paid_in_time() {
    for ahead_s in [-86_400, -60, 60, 86_400] {
        let mut world = World::new();
        let mut phone = world.device();
        phone.clock_is_ahead_s = ahead_s;
        let latest = world.now + 20 * SECOND;
        let id = world.perform(&mut phone, within(&world, 20)).unwrap().unwrap();
        assert_eq!(phone.terms(id).deadline, latest, "{ahead_s}");
        assert_eq!(phone.payer.payments().len() - phone.cancels().len(), 2);
        world.assert_nothing_is_stuck(&mut phone);
    }
}

#[test]
fn a_bill_that_was_compared_with_recent_payments_by_a_fast_clock_must_be_compared_again() {
    let mut world = World::new();
    let mut phone = world.device();
    phone.clock_is_ahead_s = 6 * 86_400;
    let bill = Bill { compared_with: Some(phone.payer.learned()), ..world.bill(10, "rent") };
    assert_eq!(world.perform(&mut phone, Task::Pay(bill)), Err(Declined::Outdated));
    assert_eq!(world.paid(), Vec::new());
}

#[test]
fn a_payment_and_a_cancel_that_are_dated_ahead_hold_up_no_bill_once_the_clock_is_right() {
    for is_cancelled in [false, true] {
        let mut world = World::new();
        let mut phone = world.device();
        (phone.clock_is_ahead_s, world.archive_is_up) = (365 * 86_400, false);
        let id = world.strand(&mut phone, 40, "rent");
        if is_cancelled {
            world.cancel(&mut phone, id);
        }
        let mut phone = world.reopen(&phone.log);
        // Without its owner's word or the archives' time, it cannot tell which of its two clocks was the wrong one.
        if !is_cancelled {
            assert_eq!(world.pay(&mut phone, 40, "rent"), Err(Declined::Waiting(Wait::Payment(id))));
            world.archive_is_up = true;
        }
        assert_ne!(world.pay(&mut phone, 40, "rent").unwrap(), id);
        world.now = phone.terms(id).issued_at;
        world.stamp(phone.payment(id), 0..6);
        assert_eq!(world.paid().len(), 1);
    }
}

#[test]
fn a_requests_reference_gets_its_dates_even_if_typed_by_hand_under_a_slow_clock() {
    let mut world = World::new();
    let (mut phone, request) = (world.device(), request(&world));
    phone.clock_is_ahead_s = -20;
    let (ticket, id) = world.sign(&mut phone, Task::Pay(Bill { expires_at: None, ..Bill::from(&request) }));
    assert!(request.is_paid_by(&phone.terms(id)));
    world.now = world.now + 61 * SECOND;
    assert_eq!(world.finish(&mut phone, ticket), Err(Declined::Dead(id)));
}

#[test]
fn an_expired_request_is_refused_unless_another_device_has_paid_it() {
    for is_paid in [false, true] {
        let mut world = World::new();
        let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
        let task = Task::Pay((&request(&world)).into());
        let expected =
            if is_paid { world.perform(&mut tablet, task.clone()) } else { Err(Declined::Expired) };
        world.now = world.now + 56 * SECOND;
        assert_eq!((world.perform(&mut phone, task), world.paid().len()), (expected, is_paid.into()));
    }
}

#[test]
fn a_device_that_has_missed_anothers_payment_catches_up_within_the_shortest_deadline() {
    for (is_request, archive_is_back_s, is_paid) in
        [(false, 0, true), (false, 2, true), (true, 2, true), (false, 5, false)]
    {
        for knows_that_it_is_behind in [false, true] {
            let mut world = World::new();
            let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
            world.pay(&mut tablet, 30, "gas").unwrap();
            let request = request(&world);
            if knows_that_it_is_behind {
                phone.payer.handle_doubt();
            }
            (world.now, world.archive_is_up) = (world.now + 55 * SECOND, false);
            let bill = Bill { within: Some(5 * SECOND), ..world.bill(10, "rent") };
            let ticket = world.ask(&mut phone, Task::Pay(if is_request { (&request).into() } else { bill }));
            let latest = world.now + (5 + u32::from(knows_that_it_is_behind && !is_request)) * SECOND;
            world.run(&mut phone, SECOND / 10);
            world.now = world.now + archive_is_back_s * SECOND;
            world.archive_is_up = true;
            let answer = world.finish(&mut phone, ticket);
            assert_eq!(
                (answer.is_ok(), world.paid().len()),
                (is_paid, 1 + usize::from(is_paid)),
                "{answer:?}"
            );
            assert!(answer.ok().flatten().is_none_or(|id| phone.terms(id).deadline <= latest));
        }
    }
}

#[test]
fn a_slow_clock_calls_nothing_off_while_the_device_is_offline() {
    let mut world = World::new();
    let mut phone = world.device();
    let id = world.strand(&mut phone, 40, "rent");
    for (is_online, state) in [(false, PaymentState::Pending), (true, PaymentState::Confirmed)] {
        phone = world.reopen(&phone.log);
        (world.gateway_is_up, world.archive_is_up) = (is_online, is_online);
        phone.clock_is_ahead_s = if is_online { 0 } else { -120 };
        phone.payer.handle_resume(world.now(&phone));
        world.run(&mut phone, 5 * SECOND);
        assert_eq!((phone.state(id), phone.cancels()), (state, Vec::new()));
    }
}

#[test]
fn a_waiting_payment_asks_for_the_time_ever_less_often_once_it_has_an_answer() {
    let questions_in = |seconds: u32, archive_is_up| {
        let mut world = World::new();
        let mut phone = world.device();
        world.archive_is_up = archive_is_up;
        world.sign(&mut phone, Task::Pay(world.bill(10, "rent")));
        let step = |_| {
            world.advance(&mut phone);
            let asked = phone.questions.iter().filter(|it| matches!(it, Action::AskNews)).count();
            world.answer_questions(&mut phone);
            world.now = world.now + SECOND / 10;
            asked
        };
        (0..10 * seconds).map(step).sum::<usize>()
    };
    assert_eq!([questions_in(5, true), questions_in(100, true)], [1, 5]);
    assert!(questions_in(5, false) >= 3);
}

#[test]
fn a_deadline_holds_through_sleep_and_through_a_clock_that_is_set_back() {
    // While it sleeps only the time of day goes on. If that is set back meanwhile, only the steady clock does.
    for (slept, ahead_s) in [(45, 0), (0, -45)] {
        for is_signed in [true, false] {
            let mut world = World::new();
            let mut phone = if is_signed { world.device() } else { world.reopen(&[]) };
            (world.gateway_is_up, world.bank_is_up) = (false, false);
            let ticket = world.ask(&mut phone, within(&world, 20));
            world.run(&mut phone, SECOND / 2);
            let expected = phone.payer.following(ticket).map_or(Declined::TooLate, Declined::Dead);
            assert_eq!(expected != Declined::TooLate, is_signed);
            world.now = world.now + 45 * SECOND;
            (phone.slept, phone.clock_is_ahead_s) = (slept * SECOND, ahead_s);
            (world.gateway_is_up, world.bank_is_up) = (true, true);
            assert_eq!((world.finish(&mut phone, ticket), world.paid()), (Err(expected), Vec::new()));
        }
    }
}
