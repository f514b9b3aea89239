//! Orders, across old disks, lost disks and a second process.

use std::time::Duration;

use proptest::prelude::*;
use tallyline_api::bank::State;
use tallyline_bank::books::{Control, Fact, Movement, OPENING, Order};
use tallyline_bank::teller::{Change, MAX_DEPOSIT, Phase, Refused, Request};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Amount, BankIndex, Generation, Offset, PublicKey, REVOKING_FROM, Range, RangeSet, Reference,
    Terms, ValidatorIndex,
};

use crate::world::{CAROL, NOBODY, Process, World, deposit, entry};

const FREEZE: Request = Request::Change(Change::State(State::Frozen), None);
const UNFREEZE: Change = Change::State(State::Open);
const DAY: Duration = Duration::from_secs(86_400);

fn withdraw(name: &str, amount: u64) -> Request {
    Request::Move(Movement::Withdrawal, name.to_owned(), Amount(amount))
}

fn daily_limit(amount: u64) -> Change {
    Change::DailyLimit(Some(Amount(amount)))
}

/// Carol has 100.
fn start() -> (World, Process) {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    world.order(&mut bank, CAROL, deposit("cash", 100)).unwrap();
    (world, bank)
}

#[test]
fn a_deposit_counts_once_for_its_name_and_never_passes_the_end_of_the_line() {
    let (mut world, mut bank) = start();
    world.pay(1, CAROL, REVOKING_FROM.0 - 105);
    for (wallet, request, answer) in [
        (NOBODY, deposit("cash", 5), Err(Refused::NotOpen)),
        (CAROL, deposit("cash", 100), Ok(())),
        (CAROL, deposit("cash", 6), Err(Refused::Conflict(Movement::Deposit, Amount(100)))),
        (CAROL, deposit("more", 4), Err(Refused::TooLarge(Amount(3)))),
        (NOBODY, Request::OPEN, Ok(())),
        (NOBODY, deposit("cash", u64::MAX), Err(Refused::TooLarge(MAX_DEPOSIT))),
    ] {
        assert_eq!(world.order(&mut bank, wallet, request), answer);
    }
    assert_eq!(world.standing(&bank, CAROL).deposited, 100);
}

#[test]
fn a_bank_on_old_or_empty_disks_starts_only_once_it_knows_every_order_and_repeats_none() {
    let (mut world, mut bank) = start();
    let limit = Request::Change(daily_limit(9), Some(OPENING));
    let (backup, orders) = (bank.clone(), [deposit("more", 5), withdraw("rent", 30), limit]);
    orders.iter().for_each(|order| world.order(&mut bank, CAROL, order.clone()).unwrap());
    for disks in [Some(&backup), None] {
        let mut restored = world.boot(disks);
        restored.has_feed = false;
        assert_eq!(world.order(&mut restored, CAROL, deposit("more", 5)), Err(Refused::Undecided));
        assert_eq!(restored.teller.phase(), Phase::Starting);
        restored.has_feed = true;
        orders.iter().for_each(|order| world.order(&mut restored, CAROL, order.clone()).unwrap());
        assert_eq!(world.standing(&restored, CAROL), world.standing(&bank, CAROL));
    }
    assert_eq!(world.paid_to(CAROL), [100, 5]);
}

#[test]
fn a_freeze_survives_old_or_empty_disks_and_its_repeat_changes_only_the_generation() {
    for has_a_backup in [true, false] {
        let (mut world, mut bank) = start();
        let freeze = Request::Change(Change::State(State::Frozen), Some(OPENING));
        let (backup, orders) = (bank.clone(), [deposit("more", 5), withdraw("rent", 30), freeze]);
        orders.iter().for_each(|order| world.order(&mut bank, CAROL, order.clone()).unwrap());
        let frozen = world.standing(&bank, CAROL);
        assert_eq!(frozen.control.state, State::Frozen);
        let mut restored = world.start(has_a_backup.then_some(&backup));
        assert_eq!(world.standing(&restored, CAROL), frozen);
        let late = world.order(&mut restored, CAROL, Request::Change(UNFREEZE, Some(OPENING)));
        assert_eq!(late, Err(Refused::Stale(frozen.generation)));
        orders.iter().for_each(|order| world.order(&mut restored, CAROL, order.clone()).unwrap());
        let (again, mut expected) = (world.standing(&restored, CAROL), frozen.clone());
        assert!(again.generation > frozen.generation);
        (expected.generation, expected.revoked_below) = (again.generation, again.generation);
        assert_eq!((again, world.paid_to(CAROL)), (expected, vec![100, 5]));
    }
}

#[test]
fn a_bank_whose_orders_are_lost_everywhere_never_starts_and_pays_nothing_back() {
    let (mut world, _) = start();
    world.pay(1, CAROL, 30);
    world.lost = world.log.len();
    let mut bank = world.boot(None);
    world.run(&mut bank, 120);
    assert_eq!(world.order(&mut bank, CAROL, Request::OPEN), Err(Refused::Undecided));
    assert_eq!((bank.teller.phase(), world.paid_to(1)), (Phase::Starting, vec![]));
}

#[test]
fn a_payment_that_a_crash_has_forgotten_is_not_made_twice_whenever_it_arrives() {
    for (request, balance) in [(deposit("more", 5), 105), (withdraw("rent", 30), 70)] {
        for steps in 0..12 {
            let (mut world, mut bank) = start();
            world.ask(&mut bank, CAROL, request.clone());
            world.think(&mut bank);
            let mut next = world.boot(Some(&bank));
            let ticket = world.ask(&mut next, CAROL, request.clone());
            (0..steps).for_each(|step| [World::think, World::deliver][step % 2](&mut world, &mut next));
            world.deliver(&mut bank);
            world.run(&mut next, 6);
            assert_eq!((next.answers[&ticket], world.standing(&next, CAROL).balance()), (Ok(()), balance));
        }
    }
}

#[test]
fn a_process_that_does_not_know_that_it_is_superseded_gives_no_answer_that_has_become_false() {
    let (mut world, mut old) = start();
    world.order(&mut old, CAROL, FREEZE).unwrap();
    let mut new = world.start(None);
    world.change(&mut new, CAROL, UNFREEZE).unwrap();
    world.order(&mut new, NOBODY, Request::OPEN).unwrap();
    old.has_feed = false;
    for (wallet, request) in [(CAROL, FREEZE), (NOBODY, deposit("cash", 1)), (NOBODY, withdraw("cash", 1))] {
        assert_eq!(world.order(&mut old, wallet, request), Err(Refused::Undecided));
    }
    old.has_feed = true;
    world.think(&mut old);
    assert_eq!(old.teller.phase(), Phase::Superseded);
    world.order(&mut new, CAROL, FREEZE).unwrap();
}

#[test]
fn a_freeze_is_answered_only_once_it_has_revoked_and_the_next_process_finishes_it_unasked() {
    let (mut world, mut bank) = start();
    world.is_ignored = |it| it.offset >= REVOKING_FROM;
    assert_eq!(world.order(&mut bank, CAROL, FREEZE), Err(Refused::Undecided));
    assert_eq!(world.order(&mut bank, CAROL, FREEZE), Err(Refused::Undecided));
    assert_eq!(world.standing(&bank, CAROL).grant(world.now.wall), None);
    world.is_ignored = |_| false;
    let mut next = world.start(None);
    world.run(&mut next, 1);
    assert!(!world.standing(&next, CAROL).awaits_revocation() && next.teller.poll_timeout().is_none());
}

#[test]
fn another_revoking_cancel_goes_ahead_of_a_withdrawal_from_a_frozen_account() {
    let (mut world, mut bank) = start();
    world.order(&mut bank, CAROL, FREEZE).unwrap();
    world.order(&mut bank, CAROL, withdraw("all", 100)).unwrap();
    let line: Vec<_> = world.log.iter().filter(|it| it.payer == world.sample.account(CAROL)).collect();
    assert_eq!(Vec::from_iter(line.iter().map(|it| it.offset >= REVOKING_FROM)), [true, true, false]);
    assert_eq!(world.standing(&bank, CAROL).limit().0, 100);
}

#[test]
fn an_accounts_revoking_cancels_take_one_range_between_them() {
    let (mut world, mut bank) = start();
    for number in 0..4 {
        world.change(&mut bank, CAROL, daily_limit(10 + number)).unwrap();
        world.order(&mut bank, CAROL, withdraw(&number.to_string(), 1)).unwrap();
        bank = world.start(None);
    }
    let revoking = world.log.iter().filter(|it| it.offset >= REVOKING_FROM).map(Terms::range);
    let taken = RangeSet::from(revoking.collect::<Vec<_>>());
    assert_eq!((taken.ranges().len(), taken.amount()), (1, Amount(8)));

    // The bank has not heard of a cancel that has the next point.
    let last = *world.log.iter().rfind(|it| it.offset >= REVOKING_FROM).unwrap();
    world.log.push(Terms { offset: taken.end(), ..last });
    bank.has_feed = false;
    world.order(&mut bank, CAROL, FREEZE).unwrap();
}

#[test]
fn a_pay_back_that_gets_no_votes_makes_way_though_some_withdrawal_is_always_waiting() {
    let (mut world, mut bank) = start();
    world.is_ignored = |it| it.payee.bank != it.payer.bank;
    world.pay(1, NOBODY, 50);
    world.run(&mut bank, 2);
    while world.order(&mut bank, NOBODY, Request::OPEN).is_err() {}
    world.order(&mut bank, NOBODY, deposit("cash", 7)).unwrap();
    for _ in 0..6 {
        world.run(&mut bank, 3);
        world.ask(&mut bank, NOBODY, withdraw("fee", 1));
    }
    assert_eq!(world.standing(&bank, NOBODY).withdrawn, 1);
}

#[test]
fn a_name_that_looks_like_one_that_was_used_moves_no_money_even_in_the_same_run() {
    let (mut world, mut bank) = start();
    for order in [deposit, withdraw] {
        let names = ["März 1", "März 1 ", "Ma\u{308}rz 1", "März\u{a0}1", "März 1"];
        let tickets = names.map(|name| world.ask(&mut bank, CAROL, order(name, 5)));
        world.run(&mut bank, 2);
        assert_eq!(tickets.map(|it| bank.answers[&it].is_ok()), [true, false, false, false, true]);
    }
    let standing = world.standing(&bank, CAROL);
    assert_eq!((standing.deposited, standing.withdrawn), (105, 5));
}

#[test]
fn a_freeze_that_is_repeated_after_a_skip_revokes_the_unfreeze_that_was_lost() {
    let (mut world, mut bank) = start();
    let freeze = Request::Change(Change::State(State::Frozen), Some(OPENING));
    world.order(&mut bank, CAROL, freeze.clone()).unwrap();
    let backup = bank.clone();
    world.change(&mut bank, CAROL, UNFREEZE).unwrap();
    let mut restored = world.start_after_an_old_skip(Some(&backup), 1);
    world.order(&mut restored, CAROL, freeze).unwrap();
    assert!(world.standing(&restored, CAROL).revoked_below > world.standing(&bank, CAROL).generation);
}

#[test]
fn a_freeze_goes_ahead_of_any_number_of_deposits() {
    let (mut world, mut bank) = start();
    (0..10_000).for_each(|name| _ = world.ask(&mut bank, CAROL, deposit(&name.to_string(), 1)));
    world.ask(&mut bank, CAROL, FREEZE);
    world.think(&mut bank);
    assert!(matches!(Order::from_reference(&bank.sending[0].1.reference), Some(Order::Change { .. })));
    assert_eq!(bank.sending.len(), 4095);
}

#[test]
fn a_holder_can_use_up_no_withdrawals_name_and_hold_none_up_with_a_gap() {
    let (mut world, mut bank) = start();
    let (payee, reference) = (Account::treasury(BankIndex(0)), Reference::new(b"fee").unwrap());
    world.log.push(Terms { payee, reference, ..world.sample.terms(CAROL, 1, 40, 1) });
    world.order(&mut bank, CAROL, withdraw("fee", 99)).unwrap();
    assert_eq!(world.order(&mut bank, CAROL, withdraw("more", 1)), Err(Refused::Insufficient(Amount(0))));
}

#[test]
fn a_daily_limit_counts_what_the_holder_has_paid_that_day_whatever_the_banks_clock_says() {
    let (mut world, mut bank) = start();
    let spendable = |world: &mut World, bank: &mut Process| {
        world.think(bank);
        let standing = world.standing(bank, CAROL);
        standing.grant(bank.teller.calendar().date(world.now)).unwrap().limit.0 - standing.known().0
    };
    world.pay(CAROL, 1, 10);
    world.change(&mut bank, CAROL, daily_limit(30)).unwrap();
    world.order(&mut bank, CAROL, withdraw("fee", 5)).unwrap();
    world.pay(CAROL, CAROL, 7);
    assert_eq!(spendable(&mut world, &mut bank), 20);
    world.now.wall = world.now.wall + DAY;
    assert_eq!(spendable(&mut world, &mut bank), 20);
    world.wait(3 * DAY);
    assert_eq!(spendable(&mut world, &mut bank), 30);
}

#[test]
fn an_order_that_changes_nothing_still_fences_an_older_one_that_comes_late() {
    let same =
        |key| [Change::State(State::Frozen), Change::Signer(key), Change::DailyLimit(None)].into_iter();
    for (kind, names_the_generation) in [(0, false), (0, true), (1, true), (2, true)] {
        let (mut world, mut bank) = start();
        world.order(&mut bank, CAROL, FREEZE).unwrap();
        let read = Some(world.standing(&bank, CAROL).generation);
        let change = same(world.sample.account(CAROL).key).nth(kind).unwrap();
        world
            .order(&mut bank, CAROL, Request::Change(change, read.filter(|_| names_the_generation)))
            .unwrap();
        let (mut fenced, mut bank) = (world.standing(&bank, CAROL), world.start(None));
        let late = world.order(&mut bank, CAROL, Request::Change(Change::State(State::Open), read));
        assert_eq!(late, Err(Refused::Stale(fenced.generation)));
        world.order(&mut bank, CAROL, Request::Change(change, read)).unwrap();
        let after = world.standing(&bank, CAROL);
        if change == Change::State(State::Frozen) {
            assert!(after.generation > fenced.generation, "every freeze begins a generation");
            (fenced.generation, fenced.revoked_below) = (after.generation, after.generation);
        }
        assert_eq!(after, fenced, "a copy changes nothing else");
    }
}

#[test]
fn no_order_that_could_let_someone_pay_is_taken_without_the_generation_that_it_replaces() {
    let (mut world, mut bank) = start();
    world.order(&mut bank, CAROL, FREEZE).unwrap();
    let (frozen, payments) = (world.standing(&bank, CAROL), world.log.len());
    for change in [UNFREEZE, Change::Signer(PublicKey([9; 32])), daily_limit(5), Change::DailyLimit(None)] {
        let answer = world.order(&mut bank, CAROL, Request::Change(change, None));
        assert_eq!(answer, Err(Refused::ReplacesRequired));
    }
    assert_eq!((world.standing(&bank, CAROL), world.log.len()), (frozen, payments));
}

#[test]
fn a_day_that_has_begun_at_some_validators_gives_no_second_limit_for_the_last() {
    let (mut world, mut bank) = start();
    world.change(&mut bank, CAROL, daily_limit(30)).unwrap();
    let evening = world.now.wall;
    for (time, amount) in [(evening, 10), (evening + DAY, 1), (evening, 15)] {
        world.now.wall = time;
        world.pay(CAROL, 1, amount);
    }
    world.think(&mut bank);
    let room = |time| world.standing(&bank, CAROL).grant(time).unwrap().limit.0 - 26;
    assert_eq!([evening - DAY, evening, evening + DAY, evening + 2 * DAY].map(room), [4, 4, 29, 30]);

    let today = |world: &World| bank.teller.calendar().today(world.now, &world.sample.network, evening);
    world.wait(Duration::from_secs(3600));
    assert_eq!(today(&world), evening, "the day waits for the archives");
    world.wait(Duration::from_secs(60));
    assert!(today(&world) > evening, "but not for ever");
}

#[test]
fn a_daily_limit_below_what_was_paid_today_still_lets_the_holder_cancel() {
    let (mut world, mut bank) = start();
    world.pay(CAROL, 1, 50);
    world.change(&mut bank, CAROL, daily_limit(30)).unwrap();
    assert_eq!(world.standing(&bank, CAROL).grant(world.now.wall).unwrap().limit.0, 50);
}

#[test]
fn the_bank_cancels_what_a_daily_limit_puts_out_of_the_holders_reach_and_nothing_else() {
    for (end, known) in [(6, 0), (90, 90)] {
        let (mut world, mut bank) = start();
        world.change(&mut bank, CAROL, daily_limit(5)).unwrap();
        let (carol, voters) = (world.sample.account(CAROL), [0, 1].map(ValidatorIndex).into_iter().collect());
        bank.teller.handle_fact(world.now, Fact::Void(carol, Range::below(Offset(end)), voters)).unwrap();
        bank.teller.clear_line(carol.key);
        world.run(&mut bank, 2);
        let standing = world.standing(&bank, CAROL);
        assert_eq!((standing.known().0, standing.grant(world.now.wall).unwrap().limit.0), (known, known + 5));
        assert_eq!(bank.teller.poll_timeout(), None);
    }
}

#[test]
fn a_bank_whose_clock_is_a_day_off_dates_its_payments_by_the_validators() {
    for wall in [Sample::EPOCH - DAY, Sample::EPOCH + DAY] {
        let mut world = World::new();
        world.now.wall = wall;
        let mut bank = world.start(None);
        world.order(&mut bank, CAROL, Request::OPEN).unwrap();
        assert!(world.log.iter().all(|it| (Sample::EPOCH..=world.now.steady).contains(&it.issued_at)));
    }
}

#[test]
fn a_receipt_that_was_long_on_its_way_does_not_set_the_calendar_back() {
    let (mut world, mut bank) = start();
    let lag = |world: &World, bank: &Process| world.now.wall.since(bank.teller.calendar().date(world.now));
    let before = lag(&world, &bank);
    world.ask(&mut bank, CAROL, deposit("more", 5));
    world.think(&mut bank);
    world.wait(Duration::from_secs(600));
    world.deliver(&mut bank);
    assert_eq!((world.standing(&bank, CAROL).deposited, lag(&world, &bank)), (105, before));
}

#[test]
fn a_deposit_under_the_id_of_a_known_payment_must_have_its_amount() {
    let (mut world, mut bank) = start();
    let name = world.pay(1, CAROL, 30).1.to_string();
    world.think(&mut bank);
    assert!(world.order(&mut bank, CAROL, deposit(&name, 300)).is_err());
    world.order(&mut bank, CAROL, deposit(&name, 30)).unwrap();
    assert_eq!(world.standing(&bank, CAROL).balance(), 130);
}

#[test]
fn the_longest_order_fits_in_a_reference() {
    let (account, most) = (PublicKey([9; 32]), u64::MAX);
    let control = Control { state: State::Closed, signer: Some(account), daily_limit: Some(Amount(most)) };
    let order = Order::Change { account, replaces: Generation(most), control };
    assert_eq!(Order::from_reference(&order.reference()), Some(order));
}

proptest! {
    #[test]
    fn the_books_come_out_the_same_in_whatever_order_the_log_is_read(places in prop::collection::vec(0..100usize, 60)) {
        let (mut world, mut bank) = start();
        world.pay(1, CAROL, 9);
        world.pay(CAROL, 1, 4);
        world.order(&mut bank, CAROL, FREEZE).unwrap();
        world.change(&mut bank, CAROL, Change::Signer(PublicKey([9; 32]))).unwrap();
        world.order(&mut bank, CAROL, withdraw("fee", 5)).unwrap();
        world.change(&mut bank, CAROL, UNFREEZE).unwrap();
        let mut restored = world.boot(None);
        for terms in places.iter().map(|place| &world.log[place % world.log.len()]).chain(&world.log) {
            restored.teller.handle_fact(world.now, Fact::Confirmed(entry(&world.sample, terms))).unwrap();
        }
        prop_assert_eq!(world.standing(&restored, CAROL), world.standing(&bank, CAROL));
        prop_assert_eq!(restored.teller.books.awaiting_revocation().unwrap(), []);
    }
}

#[test]
fn the_boundaries_of_many_statements_go_in_one_run_and_each_once() {
    let (mut world, mut bank) = start();
    let treasury = Account::treasury(BankIndex(0)).key;
    for number in 0..40 {
        let request = Request::Boundary(Sample::EPOCH + DAY * (number / 2), Default::default());
        bank.teller.handle_request(world.now, treasury, request).unwrap();
    }
    world.think(&mut bank);
    assert_eq!(bank.sending.len(), 20);
}

#[test]
fn a_deposit_under_the_id_of_a_payment_of_format_1_counts_only_if_the_upgrade_left_that_out() {
    for (orders_say, answer) in [(true, Ok(())), (false, Err(Refused::BeforeUpgrade))] {
        let mut world = World::new();
        let mut bank = world.start(None);
        let paid =
            [(0, 400), (400, 7)].map(|(offset, amount)| world.sample.old_payment(1, CAROL, offset, amount));
        let [counted, left_out] = paid.map(|it| it.terms.id(&world.sample.network));
        let sides = [(world.sample.account(CAROL).key, left_out)].into();
        match orders_say {
            true => _ = bank.teller.handle_fact(world.now, Fact::LeftOut(sides)).unwrap(),
            false => bank.teller.handle_undecided(sides),
        }
        bank.teller.handle_fact(world.now, Fact::Opened([0; 32])).unwrap();
        world.log.extend(paid.map(|it| it.terms));
        let opening = Request::Open { paid_before: Some(Amount(0)), paid_back_until: None };
        for request in [opening, deposit("format-1", 400), deposit(&left_out.to_string(), 7)] {
            world.order(&mut bank, CAROL, request).unwrap();
        }
        assert_eq!(world.order(&mut bank, CAROL, deposit(&counted.to_string(), 400)), answer);
        assert_eq!(world.standing(&bank, CAROL).balance(), 407);
    }
}

#[test]
fn a_second_process_takes_over_from_one_that_is_never_idle() {
    let (mut world, mut first) = start();
    let mut second = world.boot(None);
    for name in 0..200 {
        world.ask(&mut first, CAROL, deposit(&format!("wire {name}"), 1));
        [&mut first, &mut second].into_iter().for_each(|it| world.think(it));
        [&mut first, &mut second].into_iter().for_each(|it| world.deliver(it));
    }
    let phase = second.teller.phase();
    world.until(&mut second, |it| it.teller.phase() == Phase::Started);
    assert_eq!(phase, Phase::Started, "it has not taken over");
}

#[test]
fn a_process_that_knocks_and_never_starts_makes_no_order_fail() {
    let (mut world, mut first) = start();
    let mut second = world.boot(None);
    for name in 0..600 {
        world.ask(&mut first, CAROL, deposit(&format!("wire {name}"), 1));
        [&mut first, &mut second].into_iter().for_each(|it| world.think(it));
        second.sending.retain(|(_, it)| it.is_self_payment());
        [&mut first, &mut second].into_iter().for_each(|it| world.deliver(it));
    }
    world.run(&mut first, 5);
    let knocks = world.log.iter().filter(|it| it.payer.is_treasury() && it.is_self_payment()).count();
    assert!((1..=6).contains(&knocks), "{knocks}");
    assert!(first.answers.values().all(Result::is_ok));
    assert_eq!(world.standing(&first, CAROL).balance(), 700);
}

/// Confirms a holder's payment to one of the bank's own accounts.
fn pay_the_bank(world: &mut World, payer: u64, payee: fn(BankIndex) -> Account, offset: u64, amount: u64) {
    let terms = world.sample.terms(payer, 1, offset, amount).dated(world.now.wall);
    world.log.push(Terms { payee: payee(BankIndex(0)), ..terms });
}

#[test]
fn a_strangers_payment_to_the_treasury_goes_back_once_whatever_is_restored() {
    for (payee, loses_its_disks) in
        [Account::treasury, Account::orders].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, mut bank) = start();
        let backup = bank.clone();
        pay_the_bank(&mut world, 1, payee, 0, 40);
        if loses_its_disks {
            bank = world.start(None);
        }
        for disks in [Some(&backup), None, None] {
            world.run(&mut bank, 10);
            assert_eq!(world.paid_to(1), [40]);
            bank = world.start(disks);
        }
    }
}

#[test]
fn a_customers_payment_to_the_treasury_goes_back_and_a_withdrawal_does_not() {
    let (mut world, mut bank) = start();
    pay_the_bank(&mut world, CAROL, Account::treasury, 0, 40);
    world.order(&mut bank, CAROL, withdraw("fee", 7)).unwrap();
    world.run(&mut bank, 10);
    assert_eq!((world.paid_to(CAROL), world.standing(&bank, CAROL).balance()), (vec![100, 40], 93));
}

#[test]
fn what_the_treasury_was_paid_under_an_earlier_release_stays() {
    let mut world = World::new();
    pay_the_bank(&mut world, 1, Account::treasury, 0, 40);
    for _ in 0..2 {
        let mut bank = world.start(None);
        world.run(&mut bank, 10);
    }
    assert!(world.paid_to(1).is_empty());
}

#[test]
fn a_pay_back_for_the_treasury_that_validators_refuse_holds_up_no_order() {
    let (mut world, mut bank) = start();
    world.is_ignored = |it| it.payer.bank != it.payee.bank;
    pay_the_bank(&mut world, 1, Account::treasury, 0, 40);
    world.until(&mut bank, |it| it.sending.iter().any(|(_, it)| it.payer.bank != it.payee.bank));
    let ticket = world.ask(&mut bank, CAROL, deposit("meanwhile", 1));
    world.run(&mut bank, 1);
    assert_eq!(bank.answers[&ticket], Ok(()));
    world.run(&mut bank, 30);
    world.is_ignored = |_| false;
    world.run(&mut bank, 10);
    assert_eq!(world.paid_to(1), [40]);
}

#[test]
fn a_restart_of_an_upgraded_bank_puts_no_new_payment_in_doubt() {
    let mut world = World::new();
    let mut first = world.start(None);
    first.teller.handle_fact(world.now, Fact::Opened([1; 32])).unwrap();
    let upgraded_at = world.now.wall;
    let mut bank = world.boot(Some(&first));
    bank.teller.handle_upgraded().unwrap();
    // The noes that set its calendar always bear the same date here, so the hour must pass after those.
    world.think(&mut bank);
    world.deliver(&mut bank);
    world.wait(Duration::from_secs(3600));
    assert!(bank.teller.calendar().date(world.now) > upgraded_at + Duration::from_secs(3000));
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    let until = world.standing(&bank, CAROL).paid_back_until.unwrap();
    assert!(upgraded_at < until && until < world.now.wall);
}

#[test]
fn an_account_whose_generations_a_thief_of_the_banks_key_has_used_up_can_be_closed_and_emptied() {
    let (mut world, mut bank) = start();
    let mut theft = Terms { offset: REVOKING_FROM, ..world.sample.terms(CAROL, CAROL, 0, 1) };
    theft.allowance.generation = Generation(u64::MAX);
    world.log.push(theft);
    bank.has_feed = false;
    assert_eq!(world.order(&mut bank, CAROL, withdraw("all", 100)), Err(Refused::Undecided));
    world.order(&mut bank, CAROL, Request::Change(Change::State(State::Closed), None)).unwrap();
    world.order(&mut bank, CAROL, withdraw("all", 100)).unwrap();
    assert_eq!(world.standing(&bank, CAROL).balance(), 0);
}

#[test]
fn a_payment_to_the_treasury_just_after_a_restore_goes_back() {
    let (mut world, backup) = start();
    for (count, disks) in [(1, Some(&backup)), (2, None)] {
        let mut bank = world.start(disks);
        pay_the_bank(&mut world, 1, Account::treasury, 40 * (count - 1), 40);
        world.run(&mut bank, 5);
        assert_eq!(world.paid_to(1), vec![40; count as usize]);
    }
}
