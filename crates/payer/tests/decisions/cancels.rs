//! Cancels, releases and holes.

use tallyline_payer::*;
use tallyline_protocol::{Amount, BankIndex, BankRefusal, Network, ProofFile, RangeSet};

use crate::world::{HOUR, SECOND, World, range};

#[test]
fn a_cancel_stops_the_sending_and_its_receipt_proves_the_death_with_no_archive() {
    let mut world = World::new();
    let mut phone = world.device();
    world.archive_is_up = false;
    let (ticket, id) = world.sign(&mut phone, Task::Pay(world.bill(10, "rent")));
    let cancels = world.cancel(&mut phone, id);
    assert_eq!(world.cancel(&mut phone, id), cancels);
    assert!(phone.sending.keys().eq(&cancels));
    assert!(phone.questions.contains(&Action::Inquire(Box::new(Inquiry { id, payment: None }))));

    assert_eq!(world.finish(&mut phone, ticket), Err(Declined::Dead(id)));
    let entry = phone.payer.outgoing(id).unwrap().proof.unwrap();
    let Some(ProofFile::Death(proof)) = &phone.log[entry as usize].proof else { panic!("no proof") };
    assert_eq!(proof.verify(&world.network).unwrap().id(), id);
    world.pay(&mut phone, 100, "").unwrap();
}

#[test]
fn a_cancel_ends_whoever_has_how_many_votes_and_nothing_is_stuck() {
    use PaymentState::*;
    for (yeses, ends) in [
        (1, (Dead, Confirmed)),
        (2, (Dead, Released)),
        (3, (Confirmed, Dead)),
        (4, (Confirmed, Dead)),
        (6, (Confirmed, Dead)),
    ] {
        let mut world = World::new();
        let mut phone = world.device();
        let id = world.strand(&mut phone, 40, "rent");
        world.stamp(phone.payment(id), 0..yeses);
        let cancel = world.cancel(&mut phone, id)[0];
        world.run(&mut phone, SECOND);
        assert_eq!(((phone.state(id), phone.state(cancel)), phone.sending.len()), (ends, 0), "{yeses}");
        let again = phone.payer.handle_cancel(world.now.into(), id);
        assert_eq!(again.err(), (ends.0 == Confirmed).then_some(Declined::AlreadyPaid(id)));
        world.assert_nothing_is_stuck(&mut phone);
    }
}

#[test]
fn a_dead_payment_that_ends_beyond_a_lowered_limit_is_cancelled_in_steps() {
    let mut world = World::new();
    let mut phone = world.device();
    let id = world.strand(&mut phone, 90, "sofa");
    world.stamp(phone.payment(id), 0..2);
    (world.withheld, world.generation.0) = (90, 7);
    let tea = world.pay(&mut phone, 10, "tea").unwrap();
    assert_eq!(phone.range(tea), 90..100);
}

#[test]
fn a_cancel_that_has_expired_gives_way_to_a_fresh_one_after_a_restart() {
    let mut world = World::new();
    let mut phone = world.device();
    let id = world.strand(&mut phone, 40, "rent");
    let cancel = world.cancel(&mut phone, id)[0];
    world.stamp(phone.payment(cancel), 0..3);
    world.now = world.now + 2 * HOUR;
    let mut phone = world.reopen(&phone.log);
    world.assert_nothing_is_stuck(&mut phone);
    assert_eq!((phone.state(id), phone.cancels()), (PaymentState::Dead, vec![(0, 40); 2]));
}

/// The bank has lost both its disks, and the archives their history. Only the wallet still has the votes.
#[test]
fn a_bank_that_forgets_its_releases_is_handed_every_one_of_either_kind() {
    let mut world = World::new();
    let mut phone = world.device();
    for number in 0..40 {
        let id = world.strand(&mut phone, 1, "");
        world.stamp(phone.payment(id), 0..2 * (number % 2));
        world.cancel(&mut phone, id);
        world.perform(&mut phone, Task::Reclaim).unwrap();
    }
    (world.bank_has_only, world.archive_is_up) = (Some(RangeSet::default()), false);
    let mut phone = world.reopen(&phone.log);
    world.perform(&mut phone, Task::Reclaim).unwrap();
    assert_eq!(world.bank_has_only.unwrap().amount(), Amount(40));
}

#[test]
fn a_bill_waits_for_cancelled_money_and_is_refused_more() {
    let mut world = World::new();
    let mut phone = world.device();
    let id = world.strand(&mut phone, 40, "");
    world.cancel(&mut phone, id);
    world.run(&mut phone, SECOND);
    let [all, more] = [100, 101].map(|amount| world.ask(&mut phone, Task::Pay(world.bill(amount, ""))));
    let slow =
        BankAnswer::Account { allowance: phone.payer.allowance().unwrap(), released: 0, horizon: None };
    for _ in 0..10 {
        world.advance(&mut phone);
        phone.payer.handle_bank(world.now.into(), slow);
        world.now = world.now + SECOND;
    }
    assert_eq!(phone.answers[&more], Err(Declined::Insufficient { spendable: Amount(60) }));
    assert_eq!((phone.payer.wait(all), phone.payer.balance().returning), (Some(Wait::Release), Amount(40)));
    world.finish(&mut phone, all).unwrap();
}

#[test]
fn a_payment_is_cancelled_unasked_for_a_verified_suspension_and_never_on_a_gateways_word() {
    let mut world = World::new();
    let mut phone = world.device();
    world.gateway_is_up = false;
    let (ticket, id) = world.sign(&mut phone, Task::Pay(world.bill(40, "rent")));
    phone.payer.handle_refusal(world.now.into(), id);
    phone.payer.handle_holes(world.now.into(), 0, &[range(0, 100)]);
    world.run(&mut phone, 10 * SECOND);
    assert_eq!(phone.cancels(), []);

    let mut file = world.network.file().clone();
    file.amendments.push(world.sample.signed(world.sample.amendment(BankIndex(0), 1, true)));
    (world.network, world.gateway_is_up) = (Network::new(file).unwrap().into(), true);
    assert_eq!(world.finish(&mut phone, ticket), Err(Declined::Barred(BankRefusal::Suspended)));
    let neighbour = Bill { payee: world.sample.account(3), ..world.bill(100, "") };
    world.perform(&mut phone, Task::Pay(neighbour)).unwrap();
}

#[test]
fn holes_are_cancelled_only_where_settled_and_a_lying_gateway_uses_up_nobody_elses_turn() {
    let mut world = World::new();
    world.deposit = 100_000;
    let mut phone = world.device();
    world.pay(&mut phone, 50_000, "").unwrap();
    world.strand(&mut phone, 10, "");
    let (entries, lies) = (phone.log.len(), Vec::from_iter((0..10_000).map(|at| range(at, at + 1))));
    let mut fill = |route, holes: &[_]| {
        phone.payer.handle_holes(world.now.into(), route, holes);
        world.advance(&mut phone);
        match phone.questions.pop() {
            Some(Action::Fill { route: by, cancels }) if by == route => {
                cancels.iter().map(|it| it.terms.range()).collect()
            }
            _ => Vec::new(),
        }
    };
    assert_eq!([fill(0, &lies).len(), fill(0, &lies).len()], [4096, 0]);
    let named = [range(10, 20), range(0, 90_000), range(50_000, 50_010), range(30, 40)];
    assert_eq!(fill(1, &named), [range(30, 40), range(10, 20), range(0, 50_000)]);
    assert_eq!(phone.log.len(), entries);
}
