//! Every order that changes who may spend, in every state, over every generation, and repeated at every later moment.

use tallyline_api::bank::State;
use tallyline_bank::books::{OPENING, Order};
use tallyline_bank::teller::{Change, Refused, Request};
use tallyline_protocol::{Amount, Generation, PublicKey};

use crate::world::{CAROL, Process, World};

const FREEZE: Change = Change::State(State::Frozen);
const UNFREEZE: Change = Change::State(State::Open);
const CLOSE: Change = Change::State(State::Closed);
const CHANGES: [Change; 6] = [
    FREEZE,
    UNFREEZE,
    CLOSE,
    Change::Signer(PublicKey([9; 32])),
    Change::DailyLimit(Some(Amount(5))),
    Change::DailyLimit(None),
];

#[derive(Clone)]
struct Office {
    world: World,
    bank: Process,
}

impl Office {
    fn new() -> Self {
        let mut world = World::new();
        let mut bank = world.start(None);
        world.order(&mut bank, CAROL, Request::OPEN).unwrap();
        Self { world, bank }
    }

    fn generation(&self) -> Generation {
        self.world.standing(&self.bank, CAROL).generation
    }

    fn state(&self) -> State {
        self.world.standing(&self.bank, CAROL).control.state
    }

    fn give(&mut self, change: Change, replaces: Option<Generation>) -> Result<Generation, Refused> {
        let ticket = self.world.ask(&mut self.bank, CAROL, Request::Change(change, replaces));
        self.world.until(&mut self.bank, |it| it.answers.contains_key(&ticket));
        self.bank.answers[&ticket].map(|()| self.bank.begun[&ticket])
    }
}

/// Each state that up to two orders reach, with all the generations that it has had.
fn states() -> Vec<(Office, Vec<Generation>)> {
    let mut states = vec![(Office::new(), vec![OPENING])];
    for place in 0..=CHANGES.len() {
        for change in CHANGES {
            let (mut office, mut generations) = states[place].clone();
            if office.state() != State::Closed {
                generations.push(office.give(change, Some(office.generation())).unwrap());
                states.push((office, generations));
            }
        }
    }
    states
}

#[test]
fn a_freeze_that_is_answered_has_begun_a_generation_that_no_earlier_unfreeze_names() {
    for (before, generations) in states().into_iter().filter(|it| it.0.state() != State::Closed) {
        for replaces in generations.iter().copied().map(Some).chain([None]) {
            let mut office = before.clone();
            if before.state() == State::Open && replaces.is_some_and(|it| it != before.generation()) {
                assert_eq!(office.give(FREEZE, replaces), Err(Refused::Stale(before.generation())));
                continue;
            }
            let mut known = generations.clone();
            for _ in ["order", "repeat"] {
                let begun = office.give(FREEZE, replaces).unwrap();
                for &earlier in &known {
                    assert_eq!(office.give(UNFREEZE, Some(earlier)), Err(Refused::Stale(begun)));
                }
                known.push(begun);
            }
            assert_eq!(office.state(), State::Frozen);
        }
    }
}

#[test]
fn a_repeated_order_names_the_generation_that_it_began_or_is_refused() {
    for (before, _) in states().into_iter().filter(|it| it.0.state() != State::Closed) {
        for change in CHANGES.into_iter().filter(|&it| it != FREEZE) {
            let (mut first, replaces) = (before.clone(), Some(before.generation()));
            let begun = first.give(change, replaces).unwrap();
            assert!(begun > before.generation() && begun == first.generation());
            for is_restored in [false, true] {
                let mut office = first.clone();
                if is_restored {
                    office.bank = office.world.start(None);
                }
                assert_eq!((office.give(change, replaces), office.generation()), (Ok(begun), begun));
            }
            for later in CHANGES.into_iter().filter(|_| change != CLOSE) {
                let mut office = first.clone();
                let newer = office.give(later, Some(begun)).unwrap();
                let refusal = if later == CLOSE { Refused::Closed } else { Refused::Stale(newer) };
                let is_undone = match (change, later) {
                    (Change::State(_), Change::State(_)) | (Change::DailyLimit(_), Change::DailyLimit(_)) => {
                        change != later
                    }
                    _ => false,
                };
                let answer = if is_undone { Err(refusal) } else { Ok(begun) };
                assert_eq!((office.give(change, replaces), office.generation()), (answer, newer));
            }
        }
    }
}

#[test]
fn no_other_order_is_given_the_generation_of_a_freeze() {
    for (mut office, generations) in states().into_iter().filter(|it| it.0.state() != State::Closed) {
        let frozen = office.give(FREEZE, None).unwrap();
        for change in CHANGES.into_iter().filter(|it| ![FREEZE, CLOSE].contains(it)) {
            for &replaces in generations.iter().chain(&[Generation(0), Generation(frozen.0 + 1)]) {
                let answer = office.give(change, Some(replaces));
                let is_a_repeat =
                    answer.is_ok_and(|it| generations.windows(2).any(|pair| pair == [replaces, it]));
                assert!(is_a_repeat || answer == Err(Refused::Stale(frozen)), "{change:?}: {answer:?}");
                assert_eq!(office.generation(), frozen);
            }
        }
    }
}

#[test]
fn orders_that_come_together_each_name_a_generation_of_their_own() {
    let Office { mut world, mut bank } = Office::new();
    let orders = [(CHANGES[3], Some(OPENING)), (FREEZE, None), (FREEZE, None)];
    let tickets =
        orders.map(|(change, replaces)| world.ask(&mut bank, CAROL, Request::Change(change, replaces)));
    world.until(&mut bank, |it| tickets.iter().all(|ticket| it.answers.contains_key(ticket)));
    let [key, first, second] = tickets.map(|it| bank.begun[&it]);
    assert!(key < first && first < second && second == world.standing(&bank, CAROL).generation);
}

/// An earlier release wrote the account's last generation as `replaces` in a freeze too.
#[test]
fn a_restored_bank_gives_no_order_the_generation_of_an_earlier_releases_freeze() {
    let mut office = Office::new();
    let [first, second] = [(); 2].map(|()| office.give(FREEZE, None).unwrap());
    let mut last = OPENING;
    for terms in &mut office.world.log {
        if let Some(Order::Change { account, control, .. }) = Order::from_reference(&terms.reference) {
            terms.reference = Order::Change { account, replaces: last, control }.reference();
            last = Generation(terms.offset.0);
        }
    }
    assert_eq!(last, second);
    office.bank = office.world.start(None);
    let own_key = Change::Signer(office.world.sample.account(CAROL).key);
    for change in CHANGES.into_iter().chain([own_key]).filter(|it| ![FREEZE, CLOSE].contains(it)) {
        for replaces in [OPENING, first, Generation(first.0 | 1 << 63)] {
            assert_eq!(office.give(change, Some(replaces)), Err(Refused::Stale(second)), "{change:?}");
        }
    }
    assert_eq!((office.state(), office.generation()), (State::Frozen, second));
}
