//! The votes on one payment, from all its copies, and the contradictions among them.

use tallyline_protocol::{CastVote, Choice, FirstVotes, Quorum, Round, Tally, Timestamp, ValidatorIndex};

use super::offence::{Offence, Offences, PlacedVote};
use crate::votes::stamped::has_room_for;

/// One validator's first no and first yes of a round.
type InRound = (Round, [Option<PlacedVote>; 2]);

pub(super) struct Votes {
    first_yeses: FirstVotes<PlacedVote>,
    by_validator: Vec<Vec<InRound>>,
}

impl Votes {
    pub fn new(quorum: Quorum) -> Self {
        Self { first_yeses: FirstVotes::new(quorum), by_validator: vec![Vec::new(); quorum.validators()] }
    }

    pub fn add(&mut self, vote: PlacedVote, offences: &mut Offences) {
        let (round, Some(choice)) = (vote.round(), vote.choice()) else { return };
        let rounds = &mut self.by_validator[vote.validator().as_usize()];
        if choice == Choice::Yes {
            // Two yeses of round 0 are another offence.
            let differs = |it: &&PlacedVote| {
                it.timestamp() != vote.timestamp() && it.round().max(round) != Round::FIRST
            };
            if let Some(other) = rounds.iter().flat_map(|(_, [_, yes])| yes).find(differs) {
                offences.note(Offence::TwoFirstYeses(other.clone(), vote.clone()));
            }
            self.first_yeses.add(vote.clone());
        }
        if rounds.iter().all(|it| it.0 != round) && has_room_for(round, rounds.len()) {
            rounds.push((round, [None, None]));
        }
        let Some((_, choices)) = rounds.iter_mut().find(|it| it.0 == round) else { return };
        match &mut choices[choice as usize] {
            Some(held) => {
                let second = if vote.displaces(held) { std::mem::replace(held, vote) } else { vote };
                if (round, choice) == (Round::FIRST, Choice::Yes) {
                    offences.note(Offence::DoubleVote(held.clone(), second));
                }
            }
            empty => *empty = Some(vote),
        }
        if let [Some(no), Some(yes)] = choices {
            offences.note(Offence::YesAndNo(yes.clone(), no.clone()));
        }
    }

    pub fn tally(&self) -> Tally {
        let mut tally = Tally::default();
        for (round, votes) in self.by_validator.iter().flatten() {
            for (choice, vote) in [Choice::No, Choice::Yes].into_iter().zip(votes) {
                vote.iter().for_each(|vote| tally.insert(*round, choice, vote.validator()));
            }
        }
        tally
    }

    pub fn first_yeses(&self) -> Vec<Option<Timestamp>> {
        self.first_yeses.timestamps()
    }

    /// Each validator's earliest yes among these.
    pub fn first_votes(&self) -> impl Iterator<Item = &PlacedVote> {
        self.first_yeses.by_validator().iter().flatten()
    }

    pub fn is_empty(&self) -> bool {
        self.by_validator.iter().all(Vec::is_empty)
    }

    pub fn yes(&self, validator: ValidatorIndex, round: Round) -> Option<&PlacedVote> {
        self.by_validator[validator.as_usize()].iter().find(|it| it.0 == round)?.1[Choice::Yes as usize]
            .as_ref()
    }
}
