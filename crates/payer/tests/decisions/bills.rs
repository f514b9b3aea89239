//! One device that pays, and what it remembers.

use tallyline_payer::*;
use tallyline_protocol::{Amount, MAX_RUN_BILLS, Offset, Reference, Run};

use crate::world::{SECOND, World};

#[test]
fn payments_take_consecutive_ranges_up_to_the_allowance() {
    let mut world = World::new();
    let mut phone = world.device();
    let (first, second) = (world.strand(&mut phone, 30, ""), world.strand(&mut phone, 70, ""));
    assert_eq!((phone.range(first), phone.range(second)), (0..30, 30..100));
    assert_eq!(phone.payment(second).verify(&world.network), Ok(second));
    assert_eq!(phone.payer.balance(), Balance { in_flight: Amount(100), ..Balance::default() });
    for amount in [1, u64::MAX] {
        assert_eq!(world.pay(&mut phone, amount, ""), Err(Declined::Insufficient { spendable: Amount(0) }));
    }
    assert_eq!(world.paid().len(), 2);
}

#[test]
fn nothing_is_sent_or_answered_before_it_is_saved() {
    let mut world = World::new();
    let mut phone = world.device();
    world.ask(&mut phone, Task::Pay(world.bill(1, "rent")));
    phone.payer.advance(world.now.into(), [0; 32]);
    assert_eq!((phone.payer.poll_unsaved().len(), phone.payer.poll_action()), (1, None));
    phone.payer.handle_saved(phone.payer.entries());
    assert!(std::iter::from_fn(|| phone.payer.poll_action()).any(|it| matches!(it, Action::Send { .. })));
}

#[test]
fn a_bill_is_paid_again_only_once_its_payment_is_proved_dead() {
    let mut world = World::new();
    let mut phone = world.device();
    world.gateway_is_up = false;
    let first = world.strand(&mut phone, 10, "rent");
    assert_eq!(world.strand(&mut phone, 10, "rent"), first);
    assert_eq!(world.pay(&mut phone, 11, "rent"), Err(Declined::ReferenceTaken(first)));

    world.cancel(&mut phone, first);
    for amount in [10, 11] {
        assert_eq!(world.pay(&mut phone, amount, "rent"), Err(Declined::Waiting(Wait::Payment(first))));
    }
    world.gateway_is_up = true;
    let second = world.pay(&mut phone, 10, "rent").unwrap();
    assert_eq!((phone.range(second), world.pay(&mut phone, 10, "rent")), (10..20, Ok(second)));
}

#[test]
fn a_wallet_that_is_behind_refuses_no_bill_for_a_payment_that_may_be_dead() {
    let mut world = World::new();
    let mut phone = world.device();
    let wrong = world.strand(&mut phone, 90, "rent");
    let mut backup = world.reopen(&phone.log);
    world.cancel(&mut phone, wrong);
    world.run(&mut phone, SECOND);
    backup.payer.handle_doubt();
    world.pay(&mut backup, 9, "rent").unwrap();
}

#[test]
fn a_reference_that_only_looks_like_a_paid_one_pays_nothing_and_names_the_cause() {
    for (paid, asked) in
        [("inv-1", "inv-1\r"), ("inv-2", "inv-2 "), ("caf\u{e9}", "cafe\u{301}"), ("a", "\u{feff}a")]
    {
        let mut world = World::new();
        let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
        let together = [paid, asked].map(|it| world.ask(&mut phone, Task::Pay(world.bill(5, it))));
        let id = world.finish(&mut phone, together[0]).unwrap().unwrap();
        for refusal in [
            world.finish(&mut phone, together[1]).unwrap_err(),
            world.pay(&mut tablet, 5, asked).unwrap_err(),
        ] {
            assert!(matches!(refusal, Declined::LookAlike { id: known, .. } if known == id), "{refusal}");
            assert!(refusal.to_string().contains("only looks like"));
        }
        assert_eq!(world.paid().len(), 1);
    }
}

#[test]
fn a_retry_with_no_reference_finishes_the_equal_payment_and_makes_no_second() {
    let mut world = World::new();
    let mut phone = world.device();
    let first = world.strand(&mut phone, 10, "");
    let mut phone = world.reopen(&phone.log);
    let retry = Task::Pay(Bill { finishes_equal: true, ..world.bill(10, "") });
    assert_eq!((world.perform(&mut phone, retry.clone()), world.paid().len()), (Ok(Some(first)), 1));
    assert_ne!(world.perform(&mut phone, retry).unwrap(), Some(first));
}

#[test]
fn the_right_amount_can_be_paid_once_the_wrong_one_has_come_back() {
    let mut world = World::new();
    let mut phone = world.device();
    let wrong = world.pay(&mut phone, 6, "sale").unwrap();
    assert_eq!(world.pay(&mut phone, 10, "sale"), Err(Declined::ReferenceTaken(wrong)));
    (world.returned, world.archive_is_up) = (vec![wrong], false);
    assert_eq!(world.pay(&mut phone, 10, "sale"), Err(Declined::Waiting(Wait::PayBacks(wrong))));
    world.archive_is_up = true;
    let right = world.pay(&mut phone, 10, "sale").unwrap();
    assert_eq!(world.pay(&mut phone, 11, "sale"), Err(Declined::ReferenceTaken(right)));
    let mut phone = world.reopen(&phone.log);
    assert_eq!([10, 6].map(|amount| world.pay(&mut phone, amount, "sale")), [Ok(right), Ok(wrong)]);
}

#[test]
fn bills_that_wait_together_are_one_run_and_later_ones_wait_for_its_end() {
    let mut world = World::new();
    let mut phone = world.device();
    let bills = [(1, "a"), (0, "nothing"), (2, ""), (101, "too much"), (1, "a"), (3, "b")];
    let tickets = bills.map(|(amount, name)| world.ask(&mut phone, Task::Pay(world.bill(amount, name))));
    world.advance(&mut phone);
    let run: Vec<_> = phone.payer.payments().iter().map(|it| it.payment.terms).collect();
    assert!(run.iter().map(|it| it.range().end.0).eq([1, 3, 6]));
    let name = Run::of_bills(run.iter().map(|it| (it.payee, it.reference, it.range())));
    assert!(run.iter().all(|it| it.run == Some(name) && it.known == Offset(0)));

    let later = ["", "c"].map(|name| world.ask(&mut phone, Task::Pay(world.bill(1, name))));
    world.advance(&mut phone);
    let first = phone.payer.following(tickets[0]).unwrap();
    assert_eq!(
        (later.map(|it| phone.payer.wait(it)), phone.sending.len()),
        ([Some(Wait::Payment(first)); 2], 3)
    );
    assert_eq!(world.finish(&mut phone, tickets[4]), Ok(Some(first)));
    let last = world.finish(&mut phone, later[1]).unwrap().unwrap();
    assert_eq!(phone.terms(last).known, Offset(6));
}

#[test]
fn a_whole_balance_is_spent_in_full_runs_with_no_bank_and_no_archive() {
    let mut world = World::new();
    world.deposit = MAX_RUN_BILLS as u64 + 1;
    let mut phone = world.device();
    (world.bank_is_up, world.archive_is_up) = (false, false);
    let bills = (0..world.deposit).map(|number| Task::Pay(world.bill(1, &number.to_string())));
    let tickets: Vec<_> = bills.map(|task| world.ask(&mut phone, task)).collect();
    world.advance(&mut phone);
    assert_eq!(phone.sending.len(), MAX_RUN_BILLS);
    assert!(tickets.into_iter().all(|ticket| world.finish(&mut phone, ticket).is_ok()));
    assert_eq!((phone.payer.balance(), phone.cancels()), (Balance::default(), Vec::new()));
}

#[test]
fn a_bill_that_waits_ends_a_stream_of_payments_with_no_reference() {
    let mut world = World::new();
    let mut phone = world.device();
    let stream = [(); 2].map(|()| world.strand(&mut phone, 1, "")).map(|id| phone.terms(id));
    assert!(Run::same(stream[0].run, stream[1].run) && stream[0].salt != stream[1].salt);
    let [rent, _] = ["rent", ""].map(|name| world.ask(&mut phone, Task::Pay(world.bill(1, name))));
    world.advance(&mut phone);
    assert_eq!(phone.sending.len(), 2);
    let rent = world.finish(&mut phone, rent).unwrap().unwrap();
    assert_ne!(phone.terms(rent).run, stream[0].run);
}

#[test]
fn a_crash_after_any_entry_loses_no_money_and_pays_no_bill_twice() {
    for kept in 0.. {
        let mut world = World::new();
        let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
        world.pay(&mut phone, 10, "rent").unwrap();
        let cancelled = world.strand(&mut phone, 20, "");
        world.cancel(&mut phone, cancelled);
        world.run(&mut phone, SECOND);
        world.pay(&mut tablet, 5, "tea").unwrap();
        world.pay(&mut phone, 30, "gas").unwrap();
        assert_eq!(world.reopen(&phone.log).payer.payments(), phone.payer.payments());

        let Some(log) = phone.log.get(..kept) else { break };
        let mut phone = world.reopen(log);
        for (amount, bill) in [(30, "gas"), (5, "tea"), (10, "rent")] {
            world.pay(&mut phone, amount, bill).unwrap();
        }
        assert_eq!(world.paid().len(), 3, "after {kept} entries");
        world.assert_nothing_is_stuck(&mut phone);
    }
}

#[test]
fn an_entry_that_cannot_follow_the_others_is_refused() {
    let world = World::new();
    let (own, foreign) = (world.sample.payment(0, 1, 0, 10), world.sample.payment(1, 2, 0, 10));
    let mut unfunded = world.sample.payment(0, 1, 10, 10);
    unfunded.terms.allowance.limit = Offset(19);
    let (confirmed, mut payer) = (Entry::Confirmed(own.id(&world.network)), world.reopen(&[]).payer);
    for entry in [confirmed.clone(), Entry::Signed(foreign.into()), Entry::Signed(unfunded.into())] {
        assert!(payer.replay(&entry).is_err());
    }
    for entry in [Entry::Signed(own.into()), confirmed] {
        assert_eq!([payer.replay(&entry), payer.replay(&entry)], [Ok(()), Err(InvalidEntry)]);
    }
}

#[test]
fn a_bill_is_remembered_after_any_number_of_other_payments() {
    let mut world = World::new();
    let mut phone = world.device();
    let rent = world.pay(&mut phone, 1, "rent").unwrap();
    let mut later = phone.payment(rent);
    (later.terms.reference, later.terms.allowance.limit) = (Reference::EMPTY, Offset(1_000_000));
    for offset in 1..150_000 {
        later.terms.offset = Offset(offset);
        let entries = [Entry::Signed(later.into()), Entry::Confirmed(later.id(&world.network))];
        phone.log.extend(entries.map(|entry| Record { entry, proof: None }));
    }
    assert_eq!(world.pay(&mut world.reopen(&phone.log), 1, "rent"), Ok(rent));
}

#[test]
fn a_bill_that_cannot_be_signed_is_refused_and_gets_no_range_in_a_run() {
    let mut world = World::new();
    let (mut phone, mut bad) = (world.device(), world.bill(30, "bad"));
    bad.payee.key.0 = [0; 32];
    let tickets =
        [world.bill(1, "a"), bad, world.bill(2, "b")].map(|it| world.ask(&mut phone, Task::Pay(it)));
    let [first, refusal, last] = tickets.map(|ticket| world.finish(&mut phone, ticket));
    assert_eq!(refusal, Err(Declined::Invalid(tallyline_protocol::Invalid::WeakKey)));
    assert_eq!([first, last].map(|it| phone.range(it.unwrap().unwrap())), [0..1, 1..3]);
    world.assert_nothing_is_stuck(&mut phone);
}

#[test]
fn a_repeat_with_no_reference_finishes_a_payment_that_timed_out_before_the_upgrade() {
    let mut world = World::new();
    let mut phone = world.reopen(&[]);
    let old = world.sample.old_payment(0, 1, 0, 10);
    phone.payer.handle_inherited(old, PaymentState::Pending, None);
    let repeat = Task::Pay(Bill { finishes_equal: true, ..world.bill(10, "") });
    let standing = phone.payer.standing(world.now.into(), &repeat, None);
    assert_eq!(standing, Ok(tallyline_payer::BillState::Pending(old.id(&world.network))));
    let ticket = world.ask(&mut phone, repeat);
    world.advance(&mut phone);
    phone.payer.handle_inherited(old, PaymentState::Confirmed, None);
    assert_eq!(world.finish(&mut phone, ticket), Ok(Some(old.id(&world.network))));
    assert_eq!(world.paid(), []);
}

#[test]
fn money_is_said_to_be_lacking_only_by_a_bank_that_lacks_no_credit() {
    let spendable = Amount(100);
    for (catches_up, credit, expected) in [
        (false, 0, Some(Declined::BankBehind { spendable })),
        (true, 0, Some(Declined::Insufficient { spendable })),
        (true, 1, None),
    ] {
        let mut world = World::new();
        let mut phone = world.device();
        world.horizon = Some(world.now);
        let ticket = world.ask(&mut phone, Task::Pay(world.bill(101, "rent")));
        world.run(&mut phone, 4 * SECOND);
        if catches_up {
            (world.horizon, world.uncredited) = (None, credit);
        }
        assert_eq!(world.finish(&mut phone, ticket).err(), expected);
    }
}
