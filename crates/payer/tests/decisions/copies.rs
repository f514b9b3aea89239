//! Several devices of one key, old backups, and processes that are cloned with their memory.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_payer::*;
use tallyline_protocol::{
    Account, Amount, BankIndex, Generation, Grant, Network, Offset, REVOKING_FROM, Terms,
};

use crate::world::{Device, HOUR, SECOND, World, range};

#[test]
fn two_devices_take_turns_and_cancel_nothing() {
    let mut world = World::new();
    let mut devices = [(); 2].map(|()| world.device());
    let mut first = None;
    for (turn, amount) in [3, 3, 9, 1, 20, 2].into_iter().enumerate() {
        let id = world.pay(&mut devices[turn % 2], amount, &turn.to_string()).unwrap();
        assert_eq!(world.pay(&mut devices[turn % 2], 3, "0"), Ok(*first.get_or_insert(id)));
    }
    assert_eq!((world.paid().len(), devices.each_ref().map(Device::cancels)), (6, [vec![], vec![]]));
    world.assert_nothing_is_stuck(&mut devices[0]);
}

/// The phone wins the first five races, and then pays every 200 ms, which is shorter than the tablet's pause.
#[test]
fn a_device_that_has_lost_many_races_still_pays_beside_a_busy_one() {
    let mut world = World::new();
    let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
    let (ticket, _) = world.sign(&mut tablet, Task::Pay(world.bill(1, "tea")));
    for step in 0..100 {
        let is_signed = tablet.payer.following(ticket).is_some();
        let signings = tablet.payer.payments().iter().filter(|it| !it.is_adopted).count();
        if if is_signed { signings <= 5 } else { step % 3 == 0 } {
            world.pay(&mut phone, 1, "").unwrap();
        }
        world.step(&mut tablet);
    }
    assert!(tablet.answers[&ticket].is_ok());
}

#[test]
fn a_vote_that_two_devices_split_in_any_way_pays_each_bill_once() {
    for (split, amount, bill) in (0..=6).flat_map(|at| [(at, 30, "rent"), (at, 10, "tea"), (at, 45, "tea")]) {
        let mut world = World::new();
        let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
        let (rent, one) = world.sign(&mut phone, Task::Pay(world.bill(30, "rent")));
        let (second, other) = world.sign(&mut tablet, Task::Pay(world.bill(amount, bill)));
        world.stamp(phone.payment(one), 0..split);
        world.stamp(tablet.payment(other), split..6);
        let answers = [world.finish(&mut phone, rent).unwrap(), world.finish(&mut tablet, second).unwrap()];
        assert_eq!((answers[0] == answers[1], world.paid().len() == 1), (bill == "rent", bill == "rent"));
        world.assert_nothing_is_stuck(&mut phone);
    }
}

/// A gateway holds the second of two payments in flight, until a backup has paid the same bill.
#[test]
fn a_held_payment_is_not_confirmed_beside_a_backups() {
    for rent_is_held_too in [false, true] {
        let mut world = World::new();
        let [mut phone, mut backup] = [(); 2].map(|()| world.device());
        let tickets =
            [(50, "rent"), (5, "tea")].map(|it| world.ask(&mut phone, Task::Pay(world.bill(it.0, it.1))));
        world.advance(&mut phone);
        let [rent, tea] = tickets.map(|it| phone.payment(phone.payer.following(it).unwrap()));
        world.stamp(rent, (0..6).filter(|_| !rent_is_held_too));
        world.pay(&mut backup, 5, "tea").unwrap();
        world.stamp(tea, 0..6);
        world.assert_nothing_is_stuck(&mut backup);
    }
}

#[test]
fn a_look_signs_nothing_and_counts_what_a_lost_payment_left_as_spendable() {
    let mut world = World::new();
    let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
    let [_lost, paid] = [20, 5].map(|amount| world.strand(&mut phone, amount, ""));
    world.stamp(phone.payment(paid), 0..6);
    tablet.payer.handle_doubt();
    world.perform(&mut tablet, Task::Look).unwrap();
    world.run(&mut tablet, 10 * SECOND);
    let expected = Balance { spendable: Amount(95), unclaimed: Amount(20), ..Balance::default() };
    assert_eq!((tablet.payer.balance(), tablet.cancels()), (expected, vec![]));
    world.assert_nothing_is_stuck(&mut tablet);
}

/// Each dead payment holds its range at two validators, so a cancel that crossed an edge would leave its points short of five.
#[test]
fn a_sweep_is_cut_at_the_edges_of_dead_payments() {
    let mut world = World::new();
    world.stamp(world.sample.payment(0, 2, 0, 30), 0..2);
    world.stamp(world.sample.payment(0, 2, 10, 30), 2..4);
    world.now = world.now + 2 * HOUR;
    let mut phone = world.device();
    let id = world.pay(&mut phone, 1, "tea").unwrap();
    assert_eq!((phone.cancels(), phone.range(id)), (vec![(0, 1), (1, 10), (10, 30), (30, 40)], 40..41));
}

/// The first payment's death shows no yes, so the next one meets its yes at a validator that a quorum needs.
#[test]
fn a_receipt_of_a_later_round_has_hidden_yeses_swept() {
    let mut world = World::new();
    let mut phone = world.device();
    let lapsed = world.strand(&mut phone, 50, "");
    world.stamp(phone.payment(lapsed), 0..1);
    world.now = world.now + 2 * HOUR;
    world.run(&mut phone, SECOND);
    let slow = world.strand(&mut phone, 1, "slow");
    world.stamp(
        Terms { payee: world.sample.account(0), ..phone.terms(slow) }
            .sign(&world.network, &world.sample.wallet(0)),
        1..2,
    );
    let next = world.pay(&mut phone, 1, "next").unwrap();
    assert_eq!((phone.state(slow), phone.range(next)), (PaymentState::Confirmed, 50..51));
}

#[test]
fn a_restore_is_not_over_while_a_list_is_short() {
    let mut world = World::new();
    let [mut phone, mut backup] = [(); 2].map(|()| world.device());
    let rent = world.pay(&mut phone, 10, "rent").unwrap();
    world.archive_is_up = false;
    assert_eq!(world.perform(&mut backup, Task::Restore), Err(Declined::NoList));
    (world.archive_is_up, world.archive_lies) = (true, true);
    assert_eq!(world.perform(&mut backup, Task::Restore), Err(Declined::Waiting(Wait::Sweep)));
    assert_eq!(world.pay(&mut backup, 10, "rent"), Err(Declined::Waiting(Wait::Sweep)));
    world.archive_lies = false;
    world.perform(&mut backup, Task::Restore).unwrap();
    assert_eq!(world.pay(&mut backup, 10, "rent"), Ok(rent));
    world.assert_nothing_is_stuck(&mut backup);
    world.perform(&mut backup, Task::Restore).expect("an empty account can be restored too");
}

#[test]
fn a_floor_does_not_stand_in_for_the_payments_below_it() {
    let mut world = World::new();
    let mut phone = world.device();
    let [rent, ..] = ["rent", "tea", "gas"].map(|bill| world.pay(&mut phone, 10, bill).unwrap());
    (world.floor, world.archive_lies) = (10, true);
    let mut backup = world.device();
    assert_eq!(world.pay(&mut backup, 10, "rent"), Err(Declined::Waiting(Wait::Proofs(range(0, 10)))));
    assert_eq!(backup.payer.payments(), []);
    world.archive_lies = false;
    assert_eq!(world.pay(&mut backup, 10, "rent"), Ok(rent));
}

#[test]
fn a_hole_in_history_fails_a_bill_only_if_the_bank_counts_points_that_nothing_explains() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(), world.device());
    let tea = world.strand(&mut tablet, 20, "tea");
    let listed = |has_a_yes| [Listed { payment: tablet.payment(tea), has_a_yes }];
    let (ticket, _) = world.sign(&mut phone, Task::Pay(world.bill(30, "rent")));
    phone.payer.handle_hole(20, &listed(true));
    assert!(phone.payer.wait(ticket).is_some());
    phone.payer.handle_hole(20, &listed(false));
    assert_eq!(world.finish(&mut phone, ticket), Err(Declined::HistoryLost));
}

#[test]
fn a_dead_rival_does_not_stand_in_for_the_payment_that_killed_it() {
    let mut world = World::new();
    let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
    let rival = world.strand(&mut tablet, 40, "tea");
    world.stamp(tablet.payment(rival), 5..6);
    let rent = world.pay(&mut phone, 40, "rent").unwrap();
    world.archive_hides = Some(rent);
    let mut restored = world.device();
    let answer = world.pay(&mut restored, 40, "rent");
    assert!(answer == Ok(rent) || matches!(answer, Err(Declined::Waiting(_))), "{answer:?}");
    world.archive_hides = None;
    assert_eq!(world.pay(&mut restored, 40, "rent"), Ok(rent));
    world.assert_nothing_is_stuck(&mut restored);
}

#[test]
fn a_list_that_was_asked_for_before_a_doubt_does_not_end_it() {
    let mut world = World::new();
    let mut phone = world.device();
    world.ask(&mut phone, Task::Look);
    world.advance(&mut phone);
    phone.payer.handle_doubt();
    world.answer_questions(&mut phone);
    assert!(phone.payer.is_behind());
}

/// An added bank's allowance is no part of a payment's validity, so a stranger can make a valid payment from the account.
#[test]
fn a_lying_archive_cannot_make_a_wallet_wait_for_or_sweep_what_is_not_on_its_line() {
    let (world, bank) = (World::new(), BankIndex(3));
    let (sample, mut file) = (&world.sample, world.network.file().clone());
    file.amendments.push(sample.signed(sample.amendment(bank, 1, false)));
    let (network, account) = (Network::new(file).unwrap(), Account { bank, ..sample.account(0) });
    let listed = |payee, at: u64, bank_key, signer: tallyline_protocol::SecretKey| {
        let grant = Grant { signer: Some(signer.public()), ..Grant::up_to(Offset(at + 1)) };
        let terms = Terms::new(
            &network,
            account,
            payee,
            range(at, at + 1),
            world.now,
            grant.sign(&network, &bank_key, &account),
        );
        let payment = terms.sign(&network, &signer);
        payment.verify(&network).unwrap();
        Listed { payment, has_a_yes: true }
    };
    let forged = listed(sample.account(1), 500, sample.wallet(9), sample.wallet(9));
    let revoking = listed(account, REVOKING_FROM.0 + 1, sample.bank_key(bank), sample.bank_key(bank));
    let mut payer = Payer::new(network.clone().into(), account, sample.wallet(0));
    let question = ListQuestion { from: Offset(0), serial: 1, is_repeat: false };
    payer.handle_listing(
        world.now.into(),
        question,
        Listing { payments: vec![forged, revoking], is_whole: true },
    );
    assert_eq!(payer.poll_unsaved(), []);
}

/// After a machine's snapshot, a process goes on twice from one memory.
#[test]
fn clones_sign_with_different_salts_and_pay_each_bill_once_in_any_order() {
    for reversed in [false, true] {
        let mut world = World::new();
        let mut one = world.device();
        world.pay(&mut one, 1, "").unwrap();
        let (mut other, mut bills) = (one.clone(), [(5, "a"), (7, "b"), (9, "c")]);
        let first = bills.map(|it| world.ask(&mut one, Task::Pay(world.bill(it.0, it.1))));
        bills[..3 * usize::from(reversed)].reverse();
        let second = bills.map(|it| world.ask(&mut other, Task::Pay(world.bill(it.0, it.1))));
        world.advance(&mut one);
        world.advance(&mut other);
        let low = one.payment(one.payer.following(first[0]).unwrap());
        let [same, _, high] = second.map(|it| other.payment(other.payer.following(it).unwrap()));
        assert_ne!(low.terms.salt, same.terms.salt);
        [low, high].into_iter().for_each(|payment| world.stamp(payment, 0..6));
        assert!(first.iter().all(|&ticket| world.finish(&mut one, ticket).is_ok()));
        assert!(second.iter().all(|&ticket| world.finish(&mut other, ticket).is_ok()));
        assert_eq!(world.paid().len(), 4);
        world.assert_nothing_is_stuck(&mut one);
    }
}

/// Processes sign, cancel, lose callers, are cloned, are put back to any entry, and hear only part of the truth, while any
/// payment may reach any validator at any later time. In the end every caller is answered, and all that is left can be spent.
#[test]
fn no_run_of_clones_old_copies_and_late_payments_pays_a_bill_twice_or_strands_money() {
    for seed in 0..300 {
        let (mut dice, mut world) = (StdRng::seed_from_u64(seed), World::new());
        world.deposit = 10_000;
        let (mut devices, mut seen) = (vec![world.device(); 3], std::collections::BTreeMap::new());
        for _ in 0..120 {
            let (at, other) = (dice.random_range(0..3), devices[dice.random_range(0..3)].clone());
            let device = &mut devices[at];
            match dice.random_range(0..20) {
                0..4 => {
                    for number in
                        Vec::from_iter((0..dice.random_range(1..4)).map(|_| dice.random_range(0..12)))
                    {
                        let name = if number < 2 { String::new() } else { number.to_string() };
                        world.ask(device, Task::Pay(world.bill(1 + number, &name)));
                    }
                }
                4..10 => {
                    if let Some(&payment) = Vec::from_iter(seen.values().copied()).choose(&mut dice) {
                        world.stamp(payment, (0..6).filter(|_| dice.random_bool(0.6)));
                    }
                }
                10..13 => world.step(device),
                13 => world.answer_questions(device),
                14 => world.archive_lies = dice.random_bool(0.3),
                15 => *device = other,
                16 => *device = world.reopen(&other.log[..dice.random_range(0..=other.log.len())]),
                17 => device.payer.handle_withdrawn(Ticket(dice.random_range(0..8))),
                18 => {
                    if let Some(&id) = device.sending.keys().next() {
                        world.cancel(device, id);
                    }
                }
                _ => world.now = world.now + HOUR / dice.random_range(1..4),
            }
            world.advance(device);
            seen.extend(device.sending.iter().map(|(&id, &(payment, _))| (id, payment)));
        }
        println!("seed {seed}");
        world.archive_lies = false;
        for device in &mut devices {
            for ticket in
                (0..400).map(Ticket).filter(|&it| device.payer.wait(it).is_some()).collect::<Vec<_>>()
            {
                let answer = world.finish(device, ticket);
                assert!(matches!(answer, Ok(_) | Err(Declined::Dead(_))), "{answer:?}");
            }
        }
        seen.values().for_each(|&payment| world.stamp(payment, 0..6));
        world.assert_nothing_is_stuck(&mut devices[0]);
    }
}

/// Lets 50 ms pass so many times, and loses every question to the bank.
fn run_while_the_bank_hangs(world: &mut World, device: &mut Device, steps: usize) {
    for _ in 0..steps {
        world.step(device);
        device.questions.retain(|it| !matches!(it, Action::AskBank { .. }));
    }
}

#[test]
fn a_revoked_allowance_costs_one_payment_although_archives_answer_before_the_bank() {
    let mut world = World::new();
    let mut device = world.device();
    world.generation = Generation(1);
    let ticket = world.ask(&mut device, Task::Pay(world.bill(1, "tea")));
    run_while_the_bank_hangs(&mut world, &mut device, 5);
    device.questions.push(Action::AskBank { fresh: false });
    assert!(world.finish(&mut device, ticket).is_ok());
    assert_eq!(device.payer.payments().len(), 2);
}

#[test]
fn a_bank_that_hangs_holds_up_the_next_payment_for_less_than_half_a_second() {
    let mut world = World::new();
    let mut device = world.device();
    world.generation = Generation(1);
    let ticket = world.ask(&mut device, Task::Pay(world.bill(1, "tea")));
    run_while_the_bank_hangs(&mut world, &mut device, 1);
    world.generation = Generation(0);
    run_while_the_bank_hangs(&mut world, &mut device, 8);
    assert!(device.answers[&ticket].is_ok());
}

#[test]
fn a_bill_stands_unpaid_only_if_most_archives_show_no_payment_for_it() {
    let mut world = World::new();
    let [mut phone, mut tablet] = [(); 2].map(|()| world.device());
    let id = world.strand(&mut phone, 10, "rent");
    let standing = |world: &World, payer: &Payer, amount, reference, is_checked| {
        let basis = tallyline_poll::Basis::without_archives::<()>(&[]).filter(|_| is_checked);
        payer.standing(world.now.into(), &Task::Pay(world.bill(amount, reference)), basis).unwrap()
    };
    let mut cancelling = phone.clone();
    world.cancel(&mut cancelling, id);
    assert_eq!(standing(&world, &cancelling.payer, 10, "rent", true), BillState::Pending(id));
    assert_eq!(standing(&world, &cancelling.payer, 11, "rent", true), BillState::Unknown(Some(id)));
    assert_eq!(world.pay(&mut phone, 10, "rent"), Ok(id));
    assert_eq!(standing(&world, &tablet.payer, 10, "rent", false), BillState::Unknown(None));
    world.perform(&mut tablet, Task::Look).unwrap();
    assert_eq!(standing(&world, &tablet.payer, 10, "rent", true), BillState::Paid(id));
    assert_eq!(standing(&world, &tablet.payer, 10, "gas", true), BillState::Unpaid);
    tablet.payer.handle_doubt();
    assert_eq!(standing(&world, &tablet.payer, 10, "gas", true), BillState::Unknown(None));
}

#[test]
fn another_devices_cancel_above_an_unsent_payment_counts_once_in_the_balance() {
    let mut world = World::new();
    let [mut office, mut laptop] = [(); 2].map(|()| world.device());
    world.ask(&mut office, Task::Pay(world.bill(1, "expenses")));
    let wage = world.strand(&mut office, 50, "wage");
    let cancels = world.cancel(&mut office, wage);
    let payment = office.payment(cancels[0]);
    world.stamp(payment, 0..6);
    // An archive's proofs stop at the first point that is not settled, so it only lists the cancel.
    let listing = Listing { payments: vec![Listed { payment, has_a_yes: true }], is_whole: true };
    let question = ListQuestion { from: laptop.payer.known(), serial: 0, is_repeat: false };
    laptop.payer.handle_listing(world.now(&laptop), question, listing);
    laptop.questions.push(Action::AskBank { fresh: false });
    world.answer_questions(&mut laptop);
    let Balance { spendable, unclaimed, .. } = laptop.payer.balance();
    assert_eq!((laptop.payer.allowance().unwrap().limit.0, spendable.0, unclaimed.0), (150, 100, 1));
}
