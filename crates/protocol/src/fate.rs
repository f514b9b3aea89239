//! What becomes of a payment. Relays, readers, archives and audits find votes in their own ways, and all decide in
//! [`Standing::of`].
//!
//! Only signed votes count. A validator's refusal is not signed, and a replay gets the same one, so it decides nothing.
//!
//! More votes never take back *confirmed* or *dead*, and unless more than β validators lie no payment is both. So a
//! caller that has missed some votes is late, and never wrong.

use serde::{Deserialize, Serialize};

use crate::bounds::Quorum;
use crate::rivals::Kind;
use crate::stamp::Choice;
use crate::units::{Round, Timestamp, ValidatorIndex};
use crate::validator_set::ValidatorSet;

/// Where a valid payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It has a quorum of yeses of one round.
    Confirmed,
    /// It has not ended yet.
    Pending,
    /// It is a cancel, or of format 1, and so has no later rounds. It has too many noes for a receipt, and too few for a proof
    /// of death. That is not final, and a cancel's points can be released all the same.
    Contested,
    /// It has a quorum of noes of one round.
    Dead,
}

/// How many validators have voted each way on one payment in one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    /// The round.
    pub round: Round,
    /// Those that voted yes.
    pub yes: usize,
    /// Those that voted no, or yes for a rival.
    pub no: usize,
}

/// A payment's fate, and the round that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The fate.
    pub fate: Fate,
    /// The lowest round that ends the payment, or else the highest that has a vote.
    pub round: Round,
}

/// Who has voted how on one payment, by round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally(Vec<(Round, [ValidatorSet; 2])>);

/// A yes for one payment, in whatever form its holder keeps it.
pub trait CastVote {
    /// Who voted.
    fn validator(&self) -> ValidatorIndex;
    /// Orders that validator's votes as its log does.
    fn position(&self) -> impl Ord;
    /// The time of the validator's first yes.
    fn timestamp(&self) -> Timestamp;

    /// Whether this counts in place of `held`, a vote of the same validator for the same payment.
    fn displaces(&self, held: &Self) -> bool {
        self.position() < held.position()
    }
}

/// Each validator's first yes for one payment, which is the one that dates it.
#[derive(Clone, Debug)]
pub struct FirstVotes<V>(Vec<Option<V>>);

impl Fate {
    /// Whether it can never change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Confirmed | Self::Dead)
    }
}

impl Kind {
    /// How many noes of one round prove a payment dead. Format 1 had no later rounds, so fewer did.
    #[inline]
    pub fn deadly_noes(self, quorum: Quorum) -> usize {
        if self == Self::Old { quorum.support() } else { quorum.size() }
    }
}

impl Quorum {
    /// Whether a payment of format 1 with so many yeses can have no receipt, though it has no proof of death. No validator votes on
    /// it again. But each log that is not known to be whole up to the upgrade may have a yes, and each liar may have hidden one.
    pub fn has_lapsed(self, yeses: usize, logs_not_whole: usize) -> bool {
        yeses + logs_not_whole + self.byzantine() < self.size()
    }
}

impl Standing {
    /// Where a payment with these votes stands. There is one count for each round, in any order.
    #[inline]
    pub fn of(quorum: Quorum, kind: Kind, counts: impl IntoIterator<Item = Count>) -> Self {
        let (mut confirmed, mut dead) = (None, None);
        let mut open = Self { fate: Fate::Pending, round: Round::FIRST };
        let lowest = |held: Option<Round>, round| Some(held.map_or(round, |held| held.min(round)));
        for Count { round, yes, no } in counts {
            if yes >= quorum.size() {
                confirmed = lowest(confirmed, round);
            } else if no >= kind.deadly_noes(quorum) {
                dead = lowest(dead, round);
            } else if kind != Kind::Transfer
                && round == Round::FIRST
                && no > quorum.validators() - quorum.size()
            {
                open.fate = Fate::Contested;
            }
            open.round = open.round.max(round);
        }
        match (confirmed, dead) {
            (Some(round), _) => Self { fate: Fate::Confirmed, round },
            (None, Some(round)) => Self { fate: Fate::Dead, round },
            (None, None) => open,
        }
    }
}

impl Tally {
    /// Counts these validators' votes.
    pub fn add(&mut self, round: Round, choice: Choice, voters: ValidatorSet) {
        if voters.is_empty() {
            return;
        }
        let at = self.0.binary_search_by_key(&round, |&(round, _)| round).unwrap_or_else(|at| {
            self.0.reserve_exact(1);
            self.0.insert(at, (round, Default::default()));
            at
        });
        self.0[at].1[choice as usize] |= voters;
    }

    /// Counts one validator's vote.
    pub fn insert(&mut self, round: Round, choice: Choice, validator: ValidatorIndex) {
        self.add(round, choice, [validator].into_iter().collect());
    }

    /// Counts each yes for a rival as a no of the same round.
    pub fn add_rival(&mut self, rival: &Self) {
        rival.0.iter().for_each(|(round, voters)| self.add(*round, Choice::No, voters[Choice::Yes as usize]));
    }

    /// Who has voted so.
    pub fn voters(&self, round: Round, choice: Choice) -> ValidatorSet {
        let found = self.0.binary_search_by_key(&round, |&(round, _)| round);
        found.map(|at| self.0[at].1[choice as usize]).unwrap_or_default()
    }

    /// Whether anyone has voted yes, in any round.
    pub fn has_a_yes(&self) -> bool {
        self.counts().any(|count| count.yes > 0)
    }

    /// The count of each round that has votes, ascending.
    pub fn counts(&self) -> impl DoubleEndedIterator<Item = Count> {
        self.0.iter().map(|(round, [no, yes])| Count { round: *round, yes: yes.len(), no: no.len() })
    }

    /// Where the payment stands.
    pub fn standing(&self, quorum: Quorum, kind: Kind) -> Standing {
        Standing::of(quorum, kind, self.counts())
    }

    /// The highest round for which these votes can support a proposal.
    pub fn next_round(&self, quorum: Quorum) -> Option<Round> {
        self.counts()
            .rfind(|count| count.yes.max(count.no) >= quorum.support())
            .map(|count| count.round.next())
    }

    /// What to propose in `round`, if it has support: the choice with more votes in the round before. But it is no if a yes is
    /// proposed for a rival in this round, whose support is support for that no.
    pub fn proposal(&self, quorum: Quorum, round: Round, rival_is_backed: bool) -> Option<Choice> {
        let before = round.previous()?;
        let votes = |choice| self.voters(before, choice).len();
        let choice =
            if rival_is_backed || votes(Choice::Yes) < votes(Choice::No) { Choice::No } else { Choice::Yes };
        (votes(choice) >= quorum.support()).then_some(choice)
    }
}

impl<V: CastVote> FirstVotes<V> {
    /// No votes yet.
    pub fn new(quorum: Quorum) -> Self {
        Self(std::iter::repeat_with(|| None).take(quorum.validators()).collect())
    }

    /// Counts a vote, in any order. If its validator now has two, returns the first, which is kept, and the second,
    /// which is evidence unless it is the same vote seen again.
    pub fn add(&mut self, vote: V) -> Option<(&V, V)> {
        match &mut self.0[vote.validator().as_usize()] {
            slot @ None => {
                *slot = Some(vote);
                None
            }
            Some(held) => {
                let second = if vote.displaces(held) { std::mem::replace(held, vote) } else { vote };
                Some((held, second))
            }
        }
    }

    /// One entry for each validator.
    pub fn by_validator(&self) -> &[Option<V>] {
        &self.0
    }

    /// Who has voted.
    pub fn voters(&self) -> ValidatorSet {
        self.0.iter().flatten().map(CastVote::validator).collect()
    }

    /// For [`Quorum::confirmed`] and [`Quorum::sway`].
    pub fn timestamps(&self) -> Vec<Option<Timestamp>> {
        self.0.iter().map(|vote| vote.as_ref().map(CastVote::timestamp)).collect()
    }
}
