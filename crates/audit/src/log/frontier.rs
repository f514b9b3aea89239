//! What a sweep along one account's line remembers of the yeses that it has passed, to find each later payment's rivals.
//!
//! Of two payments, the lower is a rival of the higher if it ends above the higher's start, or if they are transfers of
//! different runs and it ends above the higher's `known`. So for each validator and round, a few yeses stand for all: the one
//! that reaches furthest, and the two furthest transfers of different runs. Neither a payer with millions of payments nor a
//! liar who stamps millions of rivals costs any memory.

use std::rc::Rc;

use tallyline_protocol::{Choice, Claim, Kind, Quorum, Round, Run, Tally, ValidatorIndex};

use crate::votes::stamped::has_room_for;

/// Which way a sweep goes, by the payments' starts.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Up,
    Down,
}

/// `T` is what the sweep keeps with a payment.
pub(super) struct Frontier<T> {
    direction: Direction,
    by_validator: Vec<Vec<(Round, Furthest<T>)>>,
    /// How far any payment reaches, in either way.
    reach: Option<u64>,
}

struct Passed<T> {
    claim: Claim,
    /// How far it reaches towards what is still to come: by its range, and as a rival of other runs.
    range_reach: u64,
    run_reach: u64,
    kept: T,
}

struct Furthest<T> {
    /// One for each format, since they do not share a line.
    by_range: [Option<Rc<Passed<T>>>; 2],
    by_run: [Option<Rc<Passed<T>>>; 2],
}

impl<T> Frontier<T> {
    pub fn new(quorum: Quorum, direction: Direction) -> Self {
        Self { direction, by_validator: (0..quorum.validators()).map(|_| Vec::new()).collect(), reach: None }
    }

    /// Begins another line.
    pub fn clear(&mut self) {
        if self.reach.take().is_some() {
            self.by_validator.iter_mut().for_each(Vec::clear);
        }
    }

    /// One passed rival of `claim` for each validator and round that has a yes for any.
    pub fn rivals_of(&self, claim: &Claim) -> impl Iterator<Item = (ValidatorIndex, Round, &T)> {
        let edge = match self.direction {
            Direction::Up => unknown_from(claim),
            Direction::Down => !claim.range.end.0,
        };
        let in_reach = if self.reach > Some(edge) { &self.by_validator[..] } else { &[] };
        (0..).map(ValidatorIndex).zip(in_reach).flat_map(move |(validator, rounds)| {
            rounds.iter().filter_map(move |(round, furthest)| {
                let mut passed = furthest.by_range.iter().chain(&furthest.by_run).flatten();
                Some((validator, *round, &passed.find(|it| it.claim.is_rival(claim))?.kept))
            })
        })
    }

    /// Passes a payment that has these votes.
    pub fn pass(&mut self, claim: Claim, tally: &Tally, kept: T) {
        let (range_reach, run_reach) = match self.direction {
            Direction::Up => (claim.range.end.0, claim.range.end.0),
            Direction::Down => (!claim.range.start.0, !unknown_from(&claim)),
        };
        self.reach = self.reach.max(Some(run_reach));
        let passed = Rc::new(Passed { claim, range_reach, run_reach, kept });
        for round in tally.counts().map(|count| count.round) {
            for voter in tally.voters(round, Choice::Yes).iter() {
                let rounds = &mut self.by_validator[voter.as_usize()];
                if rounds.iter().all(|it| it.0 != round) && has_room_for(round, rounds.len()) {
                    rounds.push((round, Furthest { by_range: [None, None], by_run: [None, None] }));
                }
                rounds.iter_mut().filter(|it| it.0 == round).for_each(|(_, furthest)| furthest.add(&passed));
            }
        }
    }
}

impl<T> Furthest<T> {
    fn add(&mut self, new: &Rc<Passed<T>>) {
        let by_range = &mut self.by_range[usize::from(new.claim.kind == Kind::Old)];
        if by_range.as_ref().is_none_or(|it| it.range_reach < new.range_reach) {
            *by_range = Some(new.clone());
        }
        if new.claim.kind != Kind::Transfer {
            return;
        }
        let ([first, second], mut new) = (&mut self.by_run, new.clone());
        let Some(first) = first else { return *first = Some(new) };
        if first.run_reach < new.run_reach {
            std::mem::swap(first, &mut new);
        }
        if !Run::same(first.claim.run, new.claim.run)
            && second.as_ref().is_none_or(|it| it.run_reach <= new.run_reach)
        {
            *second = Some(new);
        }
    }
}

/// The lowest point that a rival from below must end above.
pub(super) fn unknown_from(claim: &Claim) -> u64 {
    if claim.kind == Kind::Transfer { claim.known.0 } else { claim.range.start.0 }
}
