//! Returning a payment from a frozen account, across refunds, old disks and a second process.

use tallyline_api::bank::State;
use tallyline_bank::books::Movement;
use tallyline_bank::teller::{Change, Refused, Request};
use tallyline_protocol::{Amount, PayBack, PaymentId};

use crate::world::{CAROL, NOBODY, Process, World, deposit};

const VICTIM: u64 = 1;
const FREEZE: Request = Request::Change(Change::State(State::Frozen), None);

/// Carol has 100 of her own, and 60 from the victim.
fn start() -> (World, Process, PaymentId) {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    world.order(&mut bank, CAROL, deposit("cash", 100)).unwrap();
    let (_, payment) = world.pay(VICTIM, CAROL, 60);
    (world, bank, payment)
}

/// Confirms the payer's next payment, with a pay-back's reference.
fn refund(world: &mut World, (payer, payee): (u64, u64), pay_back: PayBack, amount: u64) -> PaymentId {
    world.pay(payer, payee, amount);
    let terms = world.log.last_mut().unwrap();
    terms.reference = pay_back.reference();
    terms.id(&world.sample.network)
}

#[test]
fn a_payment_is_returned_once_as_its_next_refund_and_only_as_far_as_it_is_left() {
    let (mut world, mut bank, original) = start();
    let give_back = |amount| Request::Return(original, Amount(amount));
    refund(&mut world, (CAROL, VICTIM), PayBack { original, number: 4 }, 15);
    // The victim gets nothing of this one.
    refund(&mut world, (CAROL, 2), PayBack { original, number: 9 }, 20);
    let refunded =
        refund(&mut world, (VICTIM, CAROL), PayBack { original: PaymentId([7; 32]), number: 1 }, 5);
    world.order(&mut bank, 9, Request::OPEN).unwrap();
    let (_, to_another) = world.pay(VICTIM, 9, 5);
    for (wallet, request, answer) in [
        (CAROL, give_back(40), Err(Refused::NotFrozen)),
        (CAROL, FREEZE, Ok(())),
        (NOBODY, give_back(40), Err(Refused::NotOpen)),
        (CAROL, Request::Return(to_another, Amount(5)), Err(Refused::NotReceived)),
        (CAROL, Request::Return(refunded, Amount(5)), Err(Refused::NotReturnable)),
        (CAROL, give_back(46), Err(Refused::LessIsLeft(Amount(45)))),
        (CAROL, Request::Move(Movement::Withdrawal, "fee".into(), Amount(88)), Ok(())),
        (CAROL, give_back(45), Err(Refused::Insufficient(Amount(42)))),
        (CAROL, give_back(40), Ok(())),
        (CAROL, give_back(2), Err(Refused::Returned(Amount(40)))),
    ] {
        assert_eq!(world.order(&mut bank, wallet, request.clone()), answer, "{request:?}");
    }
    world.change(&mut bank, CAROL, Change::State(State::Open)).unwrap();
    assert_eq!(world.order(&mut bank, CAROL, give_back(40)), Ok(()));
    assert_eq!((world.paid_to(VICTIM), world.standing(&bank, CAROL).balance()), (vec![15, 40], 2));
    assert!(world.log.iter().any(|it| it.reference == PayBack { original, number: 5 }.reference()));
    // A till takes a payment that is not credited for one that its account never had.
    let (carol, paid) =
        (world.sample.account(CAROL).key, world.log.iter().find(|it| it.amount.0 == 60).unwrap());
    assert!(bank.teller.books.is_credited(&carol, paid.issued_at, &original).unwrap());
}

#[test]
fn two_orders_that_come_together_make_one_return() {
    let (mut world, mut bank, original) = start();
    world.order(&mut bank, CAROL, FREEZE).unwrap();
    let tickets =
        [20, 20, 30].map(|amount| world.ask(&mut bank, CAROL, Request::Return(original, Amount(amount))));
    world.until(&mut bank, |it| tickets.iter().all(|ticket| it.answers.contains_key(ticket)));
    assert_eq!(tickets.map(|it| bank.answers[&it]), [Ok(()), Ok(()), Err(Refused::Returned(Amount(20)))]);
    assert_eq!(world.paid_to(VICTIM), [20]);
}

#[test]
fn a_bank_that_has_not_heard_of_a_refund_or_of_its_own_return_sends_nothing_more_back() {
    for is_by_the_bank in [false, true] {
        let (mut world, mut bank, original) = start();
        world.run(&mut bank, 1);
        let (backup, order) = (bank.clone(), Request::Return(original, Amount(40)));
        if !is_by_the_bank {
            refund(&mut world, (CAROL, VICTIM), PayBack { original, number: 1 }, 40);
        }
        world.order(&mut bank, CAROL, FREEZE).unwrap();
        let answer = world.order(&mut bank, CAROL, order.clone());
        assert_eq!(answer, if is_by_the_bank { Ok(()) } else { Err(Refused::LessIsLeft(Amount(20))) });

        let mut restored = world.boot(Some(&backup));
        restored.has_feed = false;
        world.hear_treasury(&mut restored);
        assert_eq!(world.order(&mut restored, CAROL, order.clone()), Err(Refused::Undecided));
        restored.has_feed = true;
        assert_eq!(world.order(&mut restored, CAROL, order), answer);
        assert_eq!(world.paid_to(VICTIM), [40]);
    }
}

#[test]
fn the_return_of_a_payment_whose_pay_back_is_waiting_is_that_pay_back() {
    for has_spent in [false, true] {
        let mut world = World::new();
        let mut bank = world.start(None);
        bank.teller.handle_outflow_limit(Some(Amount(240)), false);
        world.is_ignored = |it| it.payer.bank != it.payee.bank;
        let (_, payment) = world.pay(VICTIM, CAROL, 60);
        world.run(&mut bank, 10);
        while world.order(&mut bank, CAROL, Request::OPEN).is_err() {}
        world.run(&mut bank, 10);
        world.is_ignored = |_| false;
        world.order(&mut bank, CAROL, deposit("cash", 100)).unwrap();
        if has_spent {
            let fee = Request::Move(Movement::Withdrawal, "fee".into(), Amount(1));
            world.order(&mut bank, CAROL, fee).unwrap();
        }
        world.order(&mut bank, CAROL, FREEZE).unwrap();
        assert!(world.paid_to(VICTIM).is_empty());
        let give_back = |amount| Request::Return(payment, Amount(amount));
        if !has_spent {
            assert_eq!(world.order(&mut bank, CAROL, give_back(59)), Err(Refused::OnlyWhole(Amount(60))));
        }
        for _ in ["order", "repeat after a restore"] {
            assert_eq!(world.order(&mut bank, CAROL, give_back(60)), Ok(()));
            assert_eq!(world.order(&mut bank, CAROL, give_back(59)), Err(Refused::Returned(Amount(60))));
            bank = world.start(None);
            world.run(&mut bank, 10);
            assert_eq!(world.paid_to(VICTIM), [60]);
        }
    }
}

#[test]
fn returns_that_wait_at_the_limit_hold_up_no_withdrawal() {
    let (mut world, mut bank, original) = start();
    world.order(&mut bank, CAROL, FREEZE).unwrap();
    world.is_ignored = |it| it.payer.bank != it.payee.bank;
    let mut fee = None;
    for second in 0..20 {
        world.ask(&mut bank, CAROL, Request::Return(original, Amount(60)));
        if second == 5 {
            fee = Some(world.ask(
                &mut bank,
                CAROL,
                Request::Move(Movement::Withdrawal, "fee".into(), Amount(1)),
            ));
        }
        world.run(&mut bank, 1);
    }
    assert_eq!(bank.answers[&fee.unwrap()], Ok(()));
    world.is_ignored = |_| false;
    assert_eq!(world.order(&mut bank, CAROL, Request::Return(original, Amount(60))), Ok(()));
    assert_eq!(world.paid_to(VICTIM), [60]);
}

#[test]
fn a_closed_account_can_be_given_what_it_lacks_for_a_return_and_nothing_else() {
    let (mut world, mut bank, original) = start();
    world.pay(CAROL, 2, 140);
    for (request, answer) in [
        (Request::Change(Change::State(State::Closed), None), Ok(())),
        (Request::Return(original, Amount(60)), Err(Refused::Insufficient(Amount(20)))),
        (deposit("wages", 40), Err(Refused::Closed)),
        (deposit("for-return-17", 40), Ok(())),
        (Request::Return(original, Amount(60)), Ok(())),
    ] {
        assert_eq!(world.order(&mut bank, CAROL, request), answer);
    }
    assert_eq!((world.paid_to(VICTIM), world.standing(&bank, CAROL).balance()), (vec![60], 0));
}
