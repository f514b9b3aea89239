//! A deposit whose name is the id of a payment to the same account, before and after a restore.

use std::collections::BTreeSet;

use tallyline_bank::books::{Effect, Entry, Fact};
use tallyline_bank::teller::Request;
use tallyline_protocol::PaymentId;

use crate::world::{CAROL, Process, World, deposit, entry};

/// Carol is paid 1,000, and the bank is ordered to deposit so much under that payment's id.
fn deposit_for_a_payment(amount: u64, has_heard: bool) -> (World, Process) {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    bank.has_feed = has_heard;
    let (_, id) = world.pay(1, CAROL, 1000);
    world.think(&mut bank);
    let answer = world.order(&mut bank, CAROL, deposit(&id.to_string(), amount));
    assert_eq!(answer.is_ok(), !has_heard || amount == 1000);
    bank.has_feed = true;
    world.think(&mut bank);
    (world, bank)
}

/// Carol's balance, and the ids of the events that credit her.
fn books(world: &World, bank: &mut Process) -> (u128, BTreeSet<PaymentId>) {
    let credit = |fact| match fact {
        Fact::Confirmed(it) if it.payee == world.sample.account(CAROL) && !it.effect.is_repeat() => {
            Some(it.id)
        }
        _ => None,
    };
    let credits = bank.teller.books.poll_unsaved().into_iter().filter_map(credit).collect();
    (world.standing(bank, CAROL).balance(), credits)
}

/// The same for a bank that has lost its disks, and reads the log forwards or backwards.
fn restored_books(world: &World) -> [(u128, BTreeSet<PaymentId>); 2] {
    [world.log.clone(), world.log.iter().rev().copied().collect()].map(|log| {
        let mut bank = world.boot(None);
        for terms in log {
            bank.teller.handle_fact(world.now, Fact::Confirmed(entry(&world.sample, &terms))).unwrap();
        }
        books(world, &mut bank)
    })
}

#[test]
fn a_deposit_under_a_payments_id_swallows_nothing_and_a_restore_changes_no_balance() {
    for (amount, has_heard, balance) in
        [(100, false, 1100), (5000, false, 6000), (1000, false, 1000), (100, true, 1000), (1000, true, 1000)]
    {
        let (world, bank) = deposit_for_a_payment(amount, has_heard);
        assert_eq!(world.standing(&bank, CAROL).balance(), balance);
        assert_eq!(restored_books(&world).map(|it| it.0), [balance; 2]);
    }
}

#[test]
fn a_restore_gives_the_credit_to_the_same_events() {
    for (amount, has_heard) in [(1000, true), (100, true), (100, false)] {
        let (world, mut bank) = deposit_for_a_payment(amount, has_heard);
        let before = books(&world, &mut bank);
        assert_eq!(restored_books(&world), [before.clone(), before]);
    }
}

/// The API takes such a deposit only once most archives have shown that no such payment is final.
#[test]
#[should_panic = "the payment gets the credit"]
fn a_restore_gives_the_credit_to_a_deposit_that_was_made_before_its_payment_was_final() {
    let (world, mut bank) = deposit_for_a_payment(1000, false);
    let before = books(&world, &mut bank);
    assert!(restored_books(&world) == [before.clone(), before], "the payment gets the credit");
}

/// A bank on the journal of an earlier release, in which a deposit of 100 has swallowed the payment.
fn swallowed_by_an_earlier_release() -> (World, Process) {
    let (world, _) = deposit_for_a_payment(100, false);
    let mut bank = world.boot(None);
    for terms in world.log.iter().rev() {
        let effect = if terms.amount.0 == 1000 { Effect::Repeat } else { Effect::Plain };
        let fact = Fact::Confirmed(Entry { effect, ..entry(&world.sample, terms) });
        bank.teller.handle_fact(world.now, fact).unwrap();
    }
    (world, bank)
}

#[test]
fn a_journal_in_which_an_earlier_release_counted_unequal_amounts_once_gives_the_same_books() {
    let (world, bank) = swallowed_by_an_earlier_release();
    assert_eq!(world.standing(&bank, CAROL).balance(), 100);
}

/// Only the journal says how that release counted them.
#[test]
#[should_panic = "the restore credits the payment"]
fn a_restore_keeps_the_balance_where_an_earlier_release_counted_unequal_amounts_once() {
    let (world, bank) = swallowed_by_an_earlier_release();
    let before = world.standing(&bank, CAROL).balance();
    assert!(restored_books(&world).map(|it| it.0) == [before; 2], "the restore credits the payment");
}
