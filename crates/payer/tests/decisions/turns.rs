//! A device that pays without a pause, and a slower one with the same key.

use tallyline_payer::*;
use tallyline_protocol::Reference;

use crate::world::{Device, HOUR, SECOND, World};

struct Race {
    world: World,
    quick: Device,
    slow: Device,
    /// The quick device's present bill.
    bill: Option<Ticket>,
    rent: Ticket,
}

impl Race {
    fn new(deposit: u64, rent: u64) -> Self {
        Self::with_task(deposit, |world| Task::Pay(world.bill(rent, "rent")))
    }

    fn with_task(deposit: u64, task: impl Fn(&World) -> Task) -> Self {
        let mut world = World::new();
        world.deposit = deposit;
        let [quick, mut slow] = [(); 2].map(|()| world.device());
        let rent = world.ask(&mut slow, task(&world));
        Self { world, quick, slow, bill: None, rent }
    }

    /// The quick device takes so many steps, always with a bill of this amount, and then the slow one takes one.
    fn lap(&mut self, steps: u32, amount: u64) {
        let Self { world, quick, slow, bill, .. } = self;
        for _ in 0..steps {
            let ticket = *bill.get_or_insert_with(|| world.ask(quick, Task::Pay(world.bill(amount, ""))));
            world.step(quick);
            bill.take_if(|_| quick.answers.contains_key(&ticket));
        }
        world.step(slow);
    }

    fn run_until_knock(&mut self, amount: u64) {
        while self.slow.cancels().is_empty() {
            assert!(self.slow.answers.is_empty(), "it has not knocked");
            self.lap(1, amount);
        }
    }
}

#[test]
fn a_device_that_pays_without_a_pause_leaves_a_slower_one_a_turn() {
    for (steps, amount) in [(1, 1), (2, 7), (6, 1), (16, 3)] {
        let mut race = Race::new(10_000, 1);
        for _ in 0..40 {
            if race.slow.answers.is_empty() || race.bill.is_some() {
                race.lap(steps, amount);
            }
        }
        let Race { mut world, mut quick, mut slow, bill, rent } = race;
        assert!(matches!(slow.answers.get(&rent), Some(Ok(_))), "it is shut out at {steps} steps to its one");
        assert!(bill.is_none_or(|bill| world.finish(&mut quick, bill).is_ok()));
        assert!(quick.answers.values().all(Result::is_ok));
        world.assert_nothing_is_stuck(&mut slow);
    }
}

#[test]
fn a_knock_that_nobody_hears_leaves_its_bill_enough_with_no_bank() {
    let mut race = Race::new(100, 80);
    race.world.bank_is_up = false;
    race.run_until_knock(1);
    assert!(race.world.finish(&mut race.slow, race.rent).is_ok());
    race.world.assert_nothing_is_stuck(&mut race.quick);
}

#[test]
fn a_device_that_knocks_and_leaves_costs_the_other_one_pause() {
    let mut race = Race::new(1000, 1);
    race.run_until_knock(1);
    let Race { mut world, mut quick, slow, .. } = race;
    slow.sending.values().for_each(|&(knock, _)| world.stamp(knock, 0..6));
    let is_held_up = |_: &u32| {
        // Each bill has a process of its own, as in a shell's loop.
        let began = world.now;
        quick = world.reopen(&quick.log);
        world.pay(&mut quick, 1, "").unwrap();
        world.now.since(began).as_secs() > 0
    };
    assert_eq!((0..40).filter(is_held_up).count(), 1);
    let (began, mut new) = (world.now, world.device());
    world.pay(&mut new, 1, "").unwrap();
    assert_eq!(world.now.since(began).as_secs(), 0, "a knock in the history holds nobody up");
}

#[test]
fn an_old_knock_holds_up_only_an_account_that_is_being_paid_from() {
    for is_idle in [true, false] {
        let mut race = Race::new(1_000_000, 1);
        race.run_until_knock(2000);
        let Race { mut world, mut quick, slow, bill, .. } = race;
        slow.sending.values().for_each(|&(knock, _)| world.stamp(knock, 0..6));
        bill.inspect(|&bill| _ = world.finish(&mut quick, bill));
        world.now = world.now + 60 * SECOND;
        // The second bill runs into the knock.
        let (began, mut device) = (world.now, if is_idle { world.device() } else { quick });
        for amount in [1, 100_000] {
            world.pay(&mut device, amount, "").unwrap();
        }
        assert_eq!(world.now.since(began) < 2 * SECOND, is_idle);
    }
}

/// A device that has knocked far ahead, and whose bank then leaves it 100 to spend.
fn limited_after_a_knock(is_confirmed: bool) -> (World, Device, Ticket) {
    let mut race = Race::new(10_000_000, 1);
    race.run_until_knock(100_000);
    let Race { mut world, mut quick, slow, bill, rent } = race;
    bill.inspect(|&bill| _ = world.finish(&mut quick, bill));
    if is_confirmed {
        slow.sending.values().for_each(|&(knock, _)| world.stamp(knock, 0..6));
    }
    let paid = world.paid().iter().map(|it| it.amount.0).sum::<u64>();
    (world.withheld, world.generation.0) = (world.deposit - paid - 100, 7);
    (world, slow, rent)
}

#[test]
fn cancelling_in_steps_leaves_the_bank_time_to_clear_the_line() {
    let (mut world, mut slow, _) = limited_after_a_knock(true);
    let counts = [(); 20].map(|()| {
        world.run(&mut slow, SECOND / 2);
        slow.cancels().len()
    });
    assert!(counts.windows(2).any(|it| 5 < it[0] && it[0] == it[1] && it[1] < counts[19]), "{counts:?}");
}

#[test]
fn a_knock_that_dies_with_no_yes_leaves_nothing_to_cancel() {
    let (mut world, mut slow, rent) = limited_after_a_knock(false);
    world.finish(&mut slow, rent).unwrap();
}

#[test]
fn a_knock_that_validators_no_longer_answer_for_is_looked_up() {
    let mut race = Race::new(1_000_000, 1);
    race.run_until_knock(2000);
    let Race { mut world, slow, .. } = race;
    let (&id, &(knock, _)) = slow.sending.iter().find(|(_, it)| it.0.terms.is_self_payment()).unwrap();
    world.stamp(knock, 0..6);
    // A real archive's list of proofs ends at the first point that is not settled, so no list is given.
    let mut slow = world.reopen(&slow.log);
    slow.payer.handle_resume(world.now(&slow));
    for _ in 0..3 {
        world.advance(&mut slow);
        slow.questions.retain(|it| !matches!(it, Action::List(_)));
        world.answer_questions(&mut slow);
        world.now = world.now + SECOND;
    }
    assert_eq!(slow.state(id), PaymentState::Confirmed);
}

#[test]
fn a_restore_gets_a_turn() {
    let mut race = Race::with_task(10_000, |_| Task::Restore);
    (0..60).for_each(|_| race.lap(2, 1));
    assert_eq!(race.slow.answers.get(&race.rent), Some(&Ok(None)));
}

#[test]
fn a_note_gets_a_turn() {
    let note = |world: &World| Task::Note(Reference::new(b"given up").unwrap(), world.now + HOUR);
    let mut race = Race::with_task(10_000, note);
    for _ in 0..60 {
        race.lap(2, 1);
        match race.slow.answers.get(&race.rent).map(|it| race.slow.state(it.clone().unwrap().unwrap())) {
            Some(PaymentState::Confirmed) => return,
            Some(PaymentState::Pending) | None => {}
            Some(_) => race.rent = race.world.ask(&mut race.slow, note(&race.world)),
        }
    }
    panic!("it is shut out");
}

#[test]
fn a_device_knocks_again_if_the_others_bills_shrink() {
    let mut race = Race::new(10_000_000, 1);
    race.run_until_knock(2000);
    (0..40).for_each(|_| race.lap(2, 1));
    assert!(matches!(race.slow.answers.get(&race.rent), Some(Ok(_))));
}

#[test]
fn a_device_whose_tries_take_seconds_knocks_after_two() {
    let mut race = Race::new(10_000, 1);
    race.world.advance(&mut race.slow);
    while race.slow.cancels().is_empty() {
        assert!(race.slow.answers.is_empty(), "it has not knocked");
        race.world.now = race.world.now + 2 * SECOND;
        race.lap(1, 1);
    }
    assert_eq!(race.slow.payer.payments().iter().filter(|it| it.state == PaymentState::Dead).count(), 2);
}

/// An open bug: the points below a knock are cancelled, and only the bank gives them back.
#[test]
#[should_panic = "it is tied up"]
fn a_knock_that_nobody_reaches_leaves_the_allowance_spendable_with_no_bank() {
    let mut race = Race::new(1_000_000, 1);
    race.world.bank_is_up = false;
    race.run_until_knock(2000);
    race.world.finish(&mut race.slow, race.rent).unwrap();
    let left = 1_000_000 - race.world.paid().iter().map(|it| it.amount.0).sum::<u64>();
    assert!(race.world.pay(&mut race.slow, left - 100, "").is_ok(), "it is tied up");
}
