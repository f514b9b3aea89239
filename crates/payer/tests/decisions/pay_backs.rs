//! Refunds, and a till's pay-backs.

use tallyline_payer::*;
use tallyline_protocol::{Amount, Grant, Offset, PayBack, Terms};

use crate::world::{HOUR, World};

/// A payment of 50 to wallet 0.
fn sale(world: &World, number: u64) -> Terms {
    world.sample.terms(1, 0, 50 * number, 50)
}

fn refund(world: &World, amount: Option<u64>, number: Option<u16>) -> Task {
    let refund = Refund { amount: amount.map(Amount), number };
    Task::PayBack(Box::new(Return { original: sale(world, 0), refund, while_kept: Vec::new() }))
}

fn duplicate(world: &World, number: u64) -> Task {
    let (refund, while_kept) = (Refund { amount: None, number: Some(0) }, vec![sale(world, 1 - number)]);
    Task::PayBack(Box::new(Return { original: sale(world, number), refund, while_kept }))
}

#[test]
fn a_refund_with_no_number_is_not_made_again_by_this_wallet_or_by_a_snapshot() {
    let mut world = World::new();
    let [mut shop, mut snapshot] = [(); 2].map(|()| world.device());
    let (_, first) = world.sign(&mut shop, refund(&world, Some(20), None));
    assert_eq!(world.perform(&mut shop, refund(&world, Some(20), None)), Ok(Some(first)));
    for device in [&mut shop, &mut snapshot] {
        let mut ask = |amount, number| world.perform(device, refund(&world, Some(amount), number));
        assert_eq!(ask(20, None), Err(Declined::Repeated { number: 1, next: 2 }));
        assert_eq!(ask(20, Some(1)), Ok(Some(first)));
        assert_eq!(ask(31, Some(2)), Err(Declined::TooMuch { left: Amount(30) }));
    }
    world.perform(&mut shop, refund(&world, Some(20), Some(2))).unwrap();
    assert_eq!(shop.payer.paid_back(&sale(&world, 0)), Amount(40));
}

#[test]
fn a_refund_that_is_being_cancelled_counts_for_nothing() {
    for (amount, number, paid) in
        [(Some(20), None, 20), (Some(4), Some(1), 4), (None, Some(0), 50), (None, None, 50)]
    {
        let mut world = World::new();
        let mut shop = world.device();
        let (_, wrong) = world.sign(&mut shop, refund(&world, Some(45), None));
        world.cancel(&mut shop, wrong);
        let mut shop = world.reopen(&shop.log);
        world.perform(&mut shop, refund(&world, amount, number)).unwrap();
        assert!(world.paid().iter().map(|it| it.amount.0).eq([paid]));
    }
}

#[test]
fn refunds_never_exceed_a_payment_in_one_run_or_from_two_devices() {
    let mut world = World::new();
    let [mut shop, mut office] = [(); 2].map(|()| world.device());
    let tickets = [1, 2].map(|number| world.ask(&mut shop, refund(&world, Some(30), Some(number))));
    let (elsewhere, _) = world.sign(&mut office, refund(&world, Some(30), Some(3)));
    world.finish(&mut shop, tickets[0]).unwrap();
    for answer in [world.finish(&mut shop, tickets[1]), world.finish(&mut office, elsewhere)] {
        assert_eq!(answer, Err(Declined::TooMuch { left: Amount(20) }));
    }
}

#[test]
fn of_two_payments_for_one_order_one_stays_in_one_run_or_at_two_tills() {
    for other_till in [0, 1] {
        let mut world = World::new();
        let mut tills = [(); 2].map(|()| world.device());
        let first = world.ask(&mut tills[0], duplicate(&world, 0));
        let second = world.ask(&mut tills[other_till], duplicate(&world, 1));
        world.advance(&mut tills[other_till]);
        world.finish(&mut tills[0], first).unwrap();
        assert_eq!(world.finish(&mut tills[other_till], second), Err(Declined::NoneKept));
        assert_eq!(world.paid().len(), 1);
    }
}

#[test]
fn nothing_is_refused_for_want_of_a_credit_that_the_banks_poll_finds() {
    let mut world = World::new();
    (world.deposit, world.uncredited) = (10, 90);
    let mut shop = world.device();
    world.perform(&mut shop, duplicate(&world, 0)).unwrap();
    assert_eq!(world.uncredited, 0);
}

#[test]
fn a_pay_back_that_the_saved_allowance_does_not_cover_asks_the_bank() {
    let mut world = World::new();
    world.deposit = 10;
    let mut shop = world.device();
    let short = Declined::Insufficient { spendable: Amount(10) };
    assert_eq!(world.perform(&mut shop, duplicate(&world, 0)), Err(short));
    world.deposit = 100;
    world.perform(&mut shop, duplicate(&world, 0)).unwrap();
}

#[test]
fn a_pay_back_of_all_that_is_left_waits_for_a_refund_that_may_yet_beat_its_cancel() {
    for (yeses, paid) in [(2, vec![50]), (5, vec![20, 30])] {
        let mut world = World::new();
        let mut shop = world.device();
        let (_, part) = world.sign(&mut shop, refund(&world, Some(20), None));
        let cancel = world.cancel(&mut shop, part)[0];
        world.stamp(shop.payment(part), 0..2);
        (world.gateway_is_up, world.archive_is_up) = (false, false);
        let early = world.perform(&mut shop, refund(&world, None, Some(0)));
        assert!(matches!(early, Err(Declined::Waiting(_))) && shop.payer.payments().len() == 2, "{early:?}");
        world.stamp(shop.payment(part), 0..yeses);
        world.stamp(shop.payment(cancel), 0..6);
        (world.gateway_is_up, world.archive_is_up) = (true, true);
        world.perform(&mut shop, refund(&world, None, Some(0))).unwrap();
        let mut amounts = Vec::from_iter(world.paid().iter().map(|it| it.amount.0));
        amounts.sort_unstable();
        assert_eq!(amounts, paid);
        world.assert_nothing_is_stuck(&mut shop);
    }
}

#[test]
fn a_till_with_a_fast_clock_pays_back_once_even_when_the_wrong_date_comes() {
    let mut world = World::new();
    let mut shop = world.device();
    shop.clock_is_ahead_s = 3600;
    let (ticket, postdated) = world.sign(&mut shop, refund(&world, None, Some(0)));
    world.finish(&mut shop, ticket).unwrap();
    world.pay(&mut shop, 1, "tea").unwrap();
    world.now = world.now + HOUR;
    world.stamp(shop.payment(postdated), 0..6);
    assert_eq!(world.paid().iter().map(|it| it.amount.0).sum::<u64>(), 51);
    world.assert_nothing_is_stuck(&mut shop);
}

#[test]
fn a_duplicate_that_has_begun_to_go_back_is_kept_by_no_till_and_any_finishes_it() {
    let mut world = World::new();
    let [mut first, mut second, mut third] = [(); 3].map(|()| world.device());
    let Task::PayBack(mut part) = duplicate(&world, 0) else { unreachable!() };
    part.refund.amount = Some(Amount(20));
    for _ in 0..2 {
        world.perform(&mut first, Task::PayBack(part.clone())).unwrap();
    }
    assert_eq!(world.perform(&mut second, duplicate(&world, 1)), Err(Declined::NoneKept));
    for _ in 0..2 {
        world.perform(&mut third, duplicate(&world, 0)).unwrap();
    }
    let part = |it: &Terms| (PayBack::from_reference(&it.reference).unwrap().number, it.amount.0);
    let mut parts = Vec::from_iter(world.paid().iter().map(part));
    parts.sort_unstable();
    assert_eq!(parts, [(0, 20), (1, 20), (2, 10)]);
}

#[test]
fn a_banks_return_is_no_refund_of_the_shops_and_counts_against_the_payment() {
    for (amount, number) in [(20, Some(1)), (25, Some(1)), (20, None)] {
        let mut world = World::new();
        let (sample, original) = (world.sample.clone(), sale(&world, 0));
        let (account, bank) = (sample.account(0), sample.bank_key(sample.account(0).bank));
        let grant = Grant { signer: Some(bank.public()), ..Grant::up_to(Offset(20)) };
        let terms = Terms {
            reference: PayBack { original: original.id(&sample.network), number: 1 }.reference(),
            allowance: grant.sign(&sample.network, &bank, &account),
            ..sample.terms(0, 1, 0, 20)
        };
        world.stamp(terms.sign(&sample.network, &bank), 0..6);
        let mut shop = world.device();
        let made = world.perform(&mut shop, refund(&world, Some(amount), number)).unwrap();
        assert_ne!(made, Some(terms.id(&sample.network)));
        assert_eq!(world.perform(&mut shop, refund(&world, Some(amount), number.or(Some(2)))), Ok(made));
        let more = world.perform(&mut shop, refund(&world, Some(11), Some(3)));
        assert_eq!(more, Err(Declined::TooMuch { left: Amount(30 - amount) }));
    }
}
