//! A payment to an account that is not open goes back or is that account's, and never both.

use proptest::prelude::*;
use tallyline_bank::books::{Fact, Movement, OPENING};
use tallyline_bank::teller::{Change, Phase, Refused, Request, State};
use tallyline_protocol::{Account, Amount, BankIndex, PayBack, PaymentId, Reference, Terms, Timestamp};

use crate::world::{CAROL, NOBODY, Process, World, deposit, entry};

fn original_of(terms: &Terms) -> Option<PaymentId> {
    PayBack::from_reference(&terms.reference).map(|it| it.original)
}

fn is_pay_back(terms: &Terms) -> bool {
    original_of(terms).is_some()
}

fn is_paying_back(process: &Process) -> bool {
    process.sending.iter().any(|(_, terms)| is_pay_back(terms))
}

#[test]
fn a_payment_goes_back_once_whatever_is_restored_and_is_no_part_of_a_later_balance() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let (issued_at, id) = world.pay(1, CAROL, 7);
    world.think(&mut bank);
    let backup = bank.clone();
    world.run(&mut bank, 2);
    for disks in [Some(&backup), None] {
        bank = world.start(disks);
        world.run(&mut bank, 2);
    }
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    assert_eq!(world.order(&mut bank, CAROL, deposit(&id.to_string(), 7)), Err(Refused::PaidBack));
    world.pay(1, CAROL, 3);
    for disks in [Some(&backup), None] {
        bank = world.start(disks);
        world.run(&mut bank, 2);
        let standing = world.standing(&bank, CAROL);
        assert_eq!((standing.balance(), standing.paid_back_until), (3, Some(issued_at)));
        assert!(!bank.teller.books.is_credited(&world.sample.account(CAROL).key, issued_at, &id).unwrap());
    }
    assert_eq!(world.paid_to(1), [7]);
}

#[test]
fn nothing_goes_back_until_the_opening_orders_are_carried_out() {
    for (is_a_customer, returned) in [(true, vec![]), (false, vec![7])] {
        let mut world = World::new();
        let mut bank = world.boot_with_openings_due(None);
        world.pay(1, CAROL, 7);
        world.until(&mut bank, |it| it.teller.phase() == tallyline_bank::teller::Phase::Started);
        world.run(&mut bank, 5);
        assert!(world.paid_to(1).is_empty());
        if is_a_customer {
            world.order(&mut bank, CAROL, Request::OPEN).unwrap();
        }
        bank.teller.handle_opened();
        world.run(&mut bank, 5);
        assert_eq!(world.paid_to(1), returned);
        assert_eq!(world.standing(&bank, CAROL).balance(), if is_a_customer { 7 } else { 0 });
    }
}

#[test]
fn a_pay_back_does_not_go_back_and_the_banks_own_accounts_cannot_be_opened() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let reference = PayBack { original: world.pay(2, 1, 1).1, number: 0 }.reference();
    world.log.push(Terms { reference, ..world.sample.terms(1, CAROL, 0, 7) });
    for (offset, payee) in [(7, Account::treasury(BankIndex(0))), (8, Account::orders(BankIndex(0)))] {
        world.log.push(Terms { payee, reference, ..world.sample.terms(1, CAROL, offset, 1) });
        let ticket = bank.teller.handle_request(world.now, payee.key, Request::OPEN).unwrap();
        world.run(&mut bank, 2);
        assert_eq!(bank.answers[&ticket], Err(Refused::NotOpen));
    }
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    assert_eq!((world.paid_to(1), world.standing(&bank, CAROL).balance()), (vec![1], 7));
}

#[test]
fn an_opening_waits_for_a_pay_back_that_is_on_its_way_and_revokes_one_that_it_does_not_know() {
    let mut world = World::new();
    let mut old = world.start(None);
    world.pay(1, CAROL, 7);
    world.until(&mut old, is_paying_back);
    world.is_ignored = is_pay_back;
    world.ask(&mut old, CAROL, Request::OPEN);
    world.run(&mut old, 3);
    assert!(!world.standing(&old, CAROL).was_opened);

    let mut new = world.boot(None);
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    world.is_ignored = |_| false;
    world.deliver(&mut old);
    assert_eq!((world.paid_to(1), world.standing(&new, CAROL).balance()), (vec![], 7));
}

#[test]
fn a_superseded_process_pays_back_nothing_that_came_after_an_opening_which_it_has_missed() {
    let mut world = World::new();
    let mut old = world.start(None);
    let mut new = world.start(None);
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    world.pay(1, CAROL, 7);
    old.has_feed = false;
    let paid = crate::world::entry(&world.sample, world.log.last().unwrap());
    old.teller.handle_fact(world.now, tallyline_bank::books::Fact::Confirmed(paid)).unwrap();
    world.run(&mut old, 20);
    assert_eq!(world.paid_to(1), [0u64; 0]);
}

#[test]
fn a_pay_back_that_gets_no_votes_is_cancelled_and_signed_again_above_its_release() {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.pay(1, CAROL, 7);
    world.is_ignored = |it| is_pay_back(it) && it.offset.0 == 0;
    world.run(&mut bank, 12);
    let sent: Vec<_> = world.log.iter().filter(|it| is_pay_back(it)).map(|it| it.offset.0).collect();
    assert_eq!(
        (sent, bank.teller.failed_pay_backs(), world.standing(&bank, CAROL).balance()),
        (vec![7], 1, 0)
    );
}

#[test]
fn pay_backs_that_never_finish_hold_up_neither_another_payers_nor_the_same_payers() {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.is_ignored = |it| is_pay_back(it) && it.amount.0 == 1;
    (0..100).for_each(|_| _ = world.pay(1, NOBODY, 1));
    world.pay(1, CAROL, 2);
    world.pay(2, CAROL, 3);
    world.run(&mut bank, 1);
    assert_eq!(world.paid_to(2), [3]);
    world.run(&mut bank, 15);
    assert_eq!(world.paid_to(1), [2]);
}

#[test]
fn an_account_that_the_operator_leaves_out_has_no_old_sale_paid_back_and_holds_up_no_other_pay_back() {
    let mut world = World::new();
    let mut bank = world.start(None);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    let (_, sale) = world.pay(1, CAROL, 30);
    let mut bank = world.start_after_an_old_skip(None, 1);
    world.run(&mut bank, 5);
    world.run(&mut bank, 60);
    world.pay(1, NOBODY, 7);
    world.run(&mut bank, 5);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    assert_eq!(world.standing(&bank, CAROL).held, 30);
    world.order(&mut bank, CAROL, deposit(&sale.to_string(), 30)).unwrap();
    assert_eq!((world.paid_to(1), world.standing(&bank, CAROL).balance()), (vec![7], 30));
}

#[test]
fn a_payment_whose_pay_back_was_skipped_neither_goes_back_again_nor_can_be_spent() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let (issued_at, _) = world.pay(1, CAROL, 7);
    world.run(&mut bank, 2);
    let mut bank = world.start_after_an_old_skip(None, 1);
    world.run(&mut bank, 20);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    let standing = world.standing(&bank, CAROL);
    assert!(standing.limit().0 <= 7 && standing.paid_back_until >= Some(issued_at));
    assert!(!world.vote(world.sample.terms(CAROL, 2, 0, 7)));
    assert_eq!(world.paid_to(1), [7]);
}

#[test]
fn a_payment_to_the_treasury_goes_back_once_however_many_pay_backs_were_skipped() {
    let mut world = World::new();
    let mut bank = world.start(None);
    // Enough skips to pass the point at which a customer's address stops paying back.
    for amount in 1..=18 {
        let terms = world.sample.terms(1, 1, 100 * amount, amount).dated(world.now.wall);
        world.log.push(Terms { payee: bank.teller.books.treasury(), ..terms });
        world.run(&mut bank, 10);
        assert_eq!(world.paid_to(1), Vec::from_iter(1..=amount));
        // Every other time, the payment is lost as well.
        world.log.retain(|it| amount % 2 == 0 || it.payer != terms.payer);
        bank = world.start_after_an_old_skip(None, amount);
        world.run(&mut bank, 31);
    }
}

#[test]
fn a_payment_whose_pay_back_was_skipped_is_not_called_credited() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let (issued_at, id) = world.pay(1, CAROL, 7);
    world.run(&mut bank, 2);
    assert_eq!(world.paid_to(1), [7]);
    let mut bank = world.start_after_an_old_skip(None, 1);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    world.run(&mut bank, 20);
    let is_credited =
        bank.teller.books.is_credited(&world.sample.account(CAROL).key, issued_at, &id).unwrap();
    assert_eq!((is_credited, world.standing(&bank, CAROL).balance()), (false, 0));
}

#[test]
fn no_bank_keeps_anothers_payer_from_being_paid_back() {
    let mut world = World::new();
    let mut bank = world.start(None);
    (0..97).for_each(|payer| _ = world.pay(1 + 3 * payer, NOBODY, 1));
    world.pay(2, CAROL, 3);
    let mut seconds = 0;
    while world.paid_to(2).is_empty() && seconds < 20 {
        world.run(&mut bank, 1);
        seconds += 1;
    }
    assert_eq!(seconds, 1);
}

/// The bank is killed before it hears that its pay-back is confirmed, and no archive has told it since.
#[test]
fn a_pay_back_that_a_crash_has_forgotten_is_not_called_credited() {
    let mut world = World::new();
    let mut old = world.start(None);
    let (issued_at, id) = world.pay(1, CAROL, 7);
    world.until(&mut old, is_paying_back);
    let mut new = world.boot(Some(&old));
    world.deliver(&mut old);
    assert_eq!(world.paid_to(1), [7]);
    new.has_feed = false;
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    assert!(world.standing(&new, CAROL).revoked_below.0 > 0);
    assert_eq!(world.order(&mut new, CAROL, deposit(&id.to_string(), 7)), Err(Refused::PaidBack));
    assert!(!new.teller.books.is_credited(&world.sample.account(CAROL).key, issued_at, &id).unwrap());
}

fn is_carols(world: &World, bank: &Process, (issued_at, id): (Timestamp, PaymentId)) -> bool {
    bank.teller.books.is_credited(&world.sample.account(CAROL).key, issued_at, &id).unwrap()
}

/// The first point of the line is still free, so a cancel of that point would prove nothing.
#[test]
fn a_forgotten_pay_back_above_one_that_was_never_sent_is_not_called_credited() {
    let mut world = World::new();
    let mut old = world.start(None);
    let paid = [(); 2].map(|()| world.pay(1, CAROL, 7));
    world.until(&mut old, is_paying_back);
    let mut new = world.boot(Some(&old));
    world.is_ignored = |it| is_pay_back(it) && it.offset.0 == 0;
    world.deliver(&mut old);
    new.has_feed = false;
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    assert_eq!((world.paid_to(1), paid.map(|it| is_carols(&world, &new, it))), (vec![7], [false; 2]));
}

#[test]
fn without_a_fault_a_payment_is_credited_or_paid_back_whenever_its_account_is_opened() {
    let outcomes = (0..12).map(|steps| {
        let mut world = World::new();
        let mut bank = world.start(None);
        let paid = world.pay(1, CAROL, 7);
        for _ in 0..steps {
            world.deliver(&mut bank);
            world.think(&mut bank);
        }
        world.order(&mut bank, CAROL, Request::OPEN).unwrap();
        (is_carols(&world, &bank, paid), world.paid_to(1))
    });
    let mut outcomes: Vec<_> = outcomes.collect();
    outcomes.dedup();
    assert_eq!(outcomes, [(true, vec![]), (false, vec![7])]);
}

#[test]
fn a_payment_that_was_ordered_back_in_vain_is_credited_once_its_account_has_paid() {
    let mut world = World::new();
    let mut old = world.start(None);
    let paid = world.pay(1, CAROL, 7);
    world.until(&mut old, is_paying_back);
    let mut new = world.boot(None);
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    assert!(!is_carols(&world, &new, paid));
    let mut terms = world.sample.terms(CAROL, 2, 0, 1);
    terms.allowance.generation = OPENING;
    assert!(world.vote(terms));
    world.think(&mut new);
    assert_eq!((is_carols(&world, &new, paid), world.paid_to(1)), (true, vec![]));
}

#[test]
fn a_pay_back_that_was_ordered_and_dropped_is_made_after_the_opening() {
    for pays_back in [true, false] {
        let mut world = World::new();
        let mut old = world.start(None);
        let paid = [7, 5].map(|amount| world.pay(1, CAROL, amount));
        world.until(&mut old, is_paying_back);
        world.pays_back = pays_back;
        let mut new = world.boot(None);
        world.is_ignored = is_pay_back;
        world.order(&mut new, CAROL, Request::OPEN).unwrap();
        let sale = world.pay(1, CAROL, 30);
        // A withdrawal that is confirmed while a pay-back is on its way must not pass for the end of the pay-backs.
        world.ask(&mut new, CAROL, Request::Move(Movement::Withdrawal, "fee".to_owned(), Amount(1)));
        world.is_ignored = |it| is_pay_back(it) && it.amount.0 == 5;
        for _ in 0..30 {
            world.deliver(&mut new);
            world.think(&mut new);
            let is_sent = |id| new.sending.iter().any(|(_, it)| original_of(it) == Some(id));
            assert!(!paid.iter().any(|&it| is_carols(&world, &new, it) && is_sent(it.1)));
        }
        world.is_ignored = |_| false;
        world.run(&mut new, 20);
        let is_back = |id| world.log.iter().any(|it| original_of(it) == Some(id));
        assert!(paid.iter().all(|&it| is_carols(&world, &new, it) != is_back(it.1)));
        assert!(is_carols(&world, &new, sale));
        assert_eq!(
            world.standing(&new, CAROL).balance(),
            41 - u128::from(world.paid_to(1).iter().sum::<u64>())
        );
    }
}

#[test]
fn an_account_that_does_nothing_keeps_no_payment_that_was_ordered_back() {
    let mut world = World::new();
    let mut old = world.start(None);
    let paid = world.pay(1, CAROL, 7);
    world.until(&mut old, is_paying_back);
    let mut new = world.boot(None);
    new.has_feed = false;
    world.hear_treasury(&mut new);
    world.order(&mut new, CAROL, Request::OPEN).unwrap();
    new.has_feed = true;
    world.run(&mut new, 2);
    world.deliver(&mut old);
    let balance = world.standing(&new, CAROL).balance();
    assert_eq!((is_carols(&world, &new, paid), balance, world.paid_to(1)), (false, 0, vec![7]));
}

/// Validators confirm nothing from a signer that lacks an earlier payment of its line, and nobody has that one's receipt.
#[test]
fn an_account_whose_withdrawal_is_lost_everywhere_can_be_closed_and_its_money_moved() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let withdrawal = |amount| Request::Move(Movement::Withdrawal, "out".to_owned(), Amount(amount));
    for request in [Request::OPEN, deposit("in", 10), withdrawal(4)] {
        world.order(&mut bank, CAROL, request).unwrap();
    }
    let mut bank = world.start_after_an_old_skip(None, 1);
    for request in [Request::OPEN, deposit("in", 10)] {
        world.order(&mut bank, CAROL, request).unwrap();
    }
    assert_eq!(world.order(&mut bank, CAROL, withdrawal(4)), Err(Refused::Undecided));
    world.order(&mut bank, CAROL, Request::Change(Change::State(State::Closed), None)).unwrap();
    for request in [Request::OPEN, deposit("moved", 6)] {
        world.order(&mut bank, NOBODY, request).unwrap();
    }
    let limits =
        [CAROL, NOBODY].map(|it| world.standing(&bank, it).grant(world.now.wall).map(|it| it.limit.0));
    assert_eq!(limits, [None, Some(6)]);
}

#[test]
fn a_hold_ends_with_a_deposit_under_its_id_or_when_its_pay_back_turns_up() {
    let mut world = World::new();
    let mut bank = world.start(None);
    let stray = world.pay(1, CAROL, 7);
    world.run(&mut bank, 2);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    let sale = world.pay(1, CAROL, 30);
    let mut bank = world.start_after_an_old_skip(None, 1);
    world.order(&mut bank, CAROL, Request::OPEN).unwrap();
    let soon = world.pay(1, CAROL, 100);
    world.run(&mut bank, 31);
    let later = world.pay(1, CAROL, 1000);
    world.think(&mut bank);
    let seen = |world: &World, bank: &Process| {
        let it = world.standing(bank, CAROL);
        (it.limit().0, it.balance(), it.held, [stray, sale, soon, later].map(|it| is_carols(world, bank, it)))
    };
    assert_eq!(seen(&world, &bank), (1137, 1000, 137, [false, false, false, true]));
    for _ in 0..2 {
        world.order(&mut bank, CAROL, deposit(&sale.1.to_string(), 30)).unwrap();
        assert_eq!(seen(&world, &bank), (1137, 1030, 107, [false, true, false, true]));
    }
    world.lost = 0;
    let bank = world.start(Some(&bank));
    assert_eq!(seen(&world, &bank), (1137, 1030, 100, [false, true, false, true]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_payment_is_both_called_credited_and_paid_back_by_any_number_of_processes(
        events in prop::collection::vec((0..16u8, 0..3usize, 0..3usize), 0..250),
    ) {
        let mut world = World::new();
        let (mut processes, mut paid) = ([(); 3].map(|()| world.boot(None)), Vec::new());
        let mut safe = Vec::new();
        for (event, one, other) in events {
            let wallet = [CAROL, NOBODY, 9][other];
            match event {
                0 => processes[one] = world.boot(processes.get(other + 1)),
                1 | 2 => paid.push((wallet, world.pay(1, wallet, 5))),
                3 if wallet != NOBODY => _ = world.ask(&mut processes[one], wallet, Request::OPEN),
                4 => processes[one].has_feed ^= true,
                5 => world.run(&mut processes[one], 1),
                6..11 => world.think(&mut processes[one]),
                _ => world.deliver(&mut processes[one]),
            }
            // What a till that asked this process now would take for its own.
            for &(wallet, (issued_at, id)) in paid.iter().filter(|_| processes[one].teller.phase() == Phase::Started) {
                let (standing, books) = (world.standing(&processes[one], wallet), &processes[one].teller.books);
                let is_credited = || books.is_credited(&world.sample.account(wallet).key, issued_at, &id).unwrap();
                let is_safe = Some(issued_at) > standing.paid_back_until || standing.revoked_below.0 > 0 && is_credited();
                safe.extend((standing.was_opened && is_safe).then_some(id));
            }
        }
        let mut last = world.start(None);
        world.run(&mut last, 5);
        for (wallet, (issued_at, id)) in paid {
            let reference = PayBack { original: id, number: 0 }.reference();
            let pay_backs = world.log.iter().filter(|it| it.reference == reference).count();
            let was_opened = world.standing(&last, wallet).was_opened;
            prop_assert!((usize::from(!was_opened)..=usize::from(!safe.contains(&id))).contains(&pay_backs));
            let is_credited = last.teller.books.is_credited(&world.sample.account(wallet).key, issued_at, &id).unwrap();
            prop_assert_eq!(is_credited, pay_backs == 0);
        }
    }
}

/// An earlier release has made a `went-back:` deposit to Carol, which this one cannot make. A process then starts on its disks.
fn after_an_old_went_back_deposit(world: &mut World, disks: &Process, id: PaymentId, amount: u64) -> Process {
    let last = *world.log.iter().filter(|it| it.payer.is_treasury()).max_by_key(|it| it.offset).unwrap();
    let (offset, payee) = (last.range().end, world.sample.account(CAROL));
    let reference = Reference::new(format!("went-back:{id}").as_bytes()).unwrap();
    let terms = Terms { offset, known: offset, payee, amount: Amount(amount), reference, ..last };
    world.log.push(terms);
    let mut disks = disks.clone();
    disks.teller.handle_fact(world.now, Fact::Confirmed(entry(&world.sample, &terms))).unwrap();
    world.start(Some(&disks))
}

/// `d` is the old deposit, `p` the payment turning up, and `b` its pay-back turning up.
#[test]
fn a_lost_payment_that_went_back_funds_just_its_pay_back_whatever_turns_up_and_when() {
    for steps in ["d", "dp", "db", "pd", "bd", "dpb", "dbp", "pdb", "pbd", "bdp", "bpd"] {
        let mut world = World::new();
        let mut bank = world.start(None);
        let paid @ (_, id) = world.pay(1, CAROL, 400);
        let payment = *world.log.last().unwrap();
        world.run(&mut bank, 2);
        let pay_back = *world.log.iter().find(|it| is_pay_back(it)).unwrap();
        world.order(&mut bank, CAROL, Request::OPEN).unwrap();
        world.pay(1, CAROL, 30);
        world.log.retain(|it| *it != payment);
        let mut bank = world.start_after_an_old_skip(None, 1);
        for request in [Request::OPEN, deposit("first", 1000)] {
            world.order(&mut bank, CAROL, request).unwrap();
        }
        for step in steps.chars() {
            let found = Fact::Confirmed(entry(&world.sample, if step == 'p' { &payment } else { &pay_back }));
            match step {
                'd' => bank = after_an_old_went_back_deposit(&mut world, &bank, id, 400),
                _ => _ = bank.teller.handle_fact(world.now, found).unwrap(),
            }
        }
        assert_eq!(world.order(&mut bank, CAROL, deposit(&id.to_string(), 400)), Err(Refused::PaidBack));
        let standing = world.standing(&bank, CAROL);
        let held = if steps.contains('b') { 30 } else { 430 };
        assert_eq!((standing.limit().0, standing.balance(), standing.held), (1430, 1000, held), "{steps}");
        assert_eq!((standing.deposited, standing.received), (1000, 430), "{steps}");
        let floor = if steps.find('b').is_some_and(|at| Some(at) < steps.find('d')) { 0 } else { 400 };
        assert_eq!(standing.floor.0, floor, "{steps}");
        let all = Request::Move(Movement::Withdrawal, "all".to_owned(), Amount(1000));
        assert_eq!(world.order(&mut bank, CAROL, all), Ok(()), "{steps}");
        assert!(!is_carols(&world, &bank, paid));
    }
}

#[test]
fn a_strangers_round_trips_use_a_quarter_of_the_banks_outflow() {
    let mut world = World::new();
    let mut bank = world.start(None);
    bank.teller.handle_outflow_limit(Some(Amount(4000)), false);
    (0..5).for_each(|_| _ = world.pay(1, NOBODY, 400));
    world.pay(CAROL, NOBODY, 5000);
    world.run(&mut bank, 20);
    assert_eq!((world.paid_to(1), world.paid_to(CAROL)), (vec![400; 2], vec![5000]));
    world.wait(std::time::Duration::from_secs(3600));
    world.run(&mut bank, 20);
    assert_eq!(world.paid_to(1), [400; 4]);
    bank.teller.handle_outflow_limit(None, false);
    world.run(&mut bank, 20);
    assert_eq!(world.paid_to(1), [400; 5]);
}

#[test]
fn no_restart_refills_the_pay_backs_quarter() {
    let mut world = World::new();
    let mut bank = world.boot(None);
    (0..4).for_each(|_| _ = world.pay(1, NOBODY, 900));
    for keeps_its_disks in [true, true, false, true] {
        bank = world.boot(keeps_its_disks.then_some(&bank));
        bank.teller.handle_outflow_limit(Some(Amount(4000)), false);
        world.run(&mut bank, 5);
        assert_eq!(world.paid_to(1), [900]);
    }
    world.wait(std::time::Duration::from_secs(3600));
    world.run(&mut bank, 5);
    assert_eq!(world.paid_to(1), [900; 2]);
}

#[test]
fn a_pay_back_that_a_suspension_barred_follows_the_resumption() {
    for hears_of_it_late in [false, true] {
        let mut world = World::new();
        let mut bank = world.start(None);
        let limit = Some(Amount(4000));
        world.is_ignored = is_pay_back;
        bank.teller.handle_outflow_limit(limit, !hears_of_it_late);
        world.pay(1, NOBODY, 900);
        world.run(&mut bank, 3);
        assert_eq!(is_paying_back(&bank), hears_of_it_late);
        bank.teller.handle_outflow_limit(limit, true);
        world.run(&mut bank, 30);
        world.is_ignored = |_| false;
        bank.teller.handle_outflow_limit(limit, false);
        world.pay(1, NOBODY, 900);
        world.run(&mut bank, 5);
        assert_eq!(world.paid_to(1), [900]);
    }
}
