//! A device that pays without a pause, and a slower one with the same key.

use tallyline_payer::*;

use crate::world::{Device, World};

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
        let mut world = World::new();
        world.deposit = deposit;
        let [quick, mut slow] = [(); 2].map(|()| world.device());
        let rent = world.ask(&mut slow, Task::Pay(world.bill(rent, "rent")));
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
    while race.slow.cancels().is_empty() {
        assert!(race.slow.answers.is_empty(), "it has not knocked");
        race.lap(1, 1);
    }
    assert!(race.world.finish(&mut race.slow, race.rent).is_ok());
    race.world.assert_nothing_is_stuck(&mut race.quick);
}

#[test]
fn a_device_that_knocks_and_leaves_costs_the_other_one_pause() {
    let mut race = Race::new(1000, 1);
    while race.slow.cancels().is_empty() {
        assert!(race.slow.answers.is_empty(), "it has not knocked");
        race.lap(1, 1);
    }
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
