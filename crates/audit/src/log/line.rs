//! The sweep up each account's line, which counts votes and finds the rivals that start earlier.
//!
//! A confirmed payment is done with here. One that is not is left to the sweep back down, together with each later payment
//! that may be its rival.

use tallyline_protocol::{CastVote, Choice, Fate, Quorum, Round, Tally, ValidatorIndex};

use super::Entry;
use super::fate::Contender;
use super::frontier::{Direction, Frontier, unknown_from};
use super::heads::Heads;
use super::offence::{Offence, Offences, PlacedVote};
use super::period::{Counting, Seen};
use super::sightings::Sighting;
use super::summary::VoteSummary;
use super::votes::Votes;
use crate::error::Error;
use crate::scratch::{Merge, Sorter, Spool};

pub(super) struct Sweep<'a> {
    pub quorum: Quorum,
    pub heads: &'a Heads,
    pub period: &'a Counting,
    pub shelf: &'a Spool,
    pub entries: &'a Sorter<Entry>,
    pub contenders: &'a Sorter<Contender>,
}

/// Where a payment's votes are, should evidence need one.
enum Held {
    Shelved(Box<Sighting>),
    Read(Votes),
}

impl Sweep<'_> {
    pub fn run(&self, mut shard: Merge<Sighting>) -> Result<Offences, Error> {
        let (mut offences, mut behind) = (Offences::default(), Frontier::new(self.quorum, Direction::Up));
        // The line, and the highest end of its payments that are not confirmed.
        let (mut line, mut unconfirmed_to) = (None, 0);
        while let Some(payment) = shard.next().transpose()? {
            let Sighting { payer, claim, id, issued_at, .. } = payment;
            // Valid copies come first, so this payment has none.
            if !payment.valid && !self.period.vouches_for(&id) {
                let mut votes = Votes::new(self.quorum);
                for yes in payment.votes(self.shelf)?.filter(|vote| vote.choice() == Some(Choice::Yes)) {
                    offences.note(Offence::InvalidVote(yes.clone()));
                    votes.add(yes, &mut Offences::default());
                }
                // They count if a later period has a valid copy.
                self.period.count((id, issued_at, claim.kind), &votes, self.heads)?;
                continue;
            }
            if line.replace(payer) != Some(payer) {
                behind.clear();
                unconfirmed_to = 0;
            }
            let is_only = shard.peek().is_none_or(|next| next.id != id) && !self.period.carries(&id);
            let (mut tally, entry, is_placed, held) = match &payment.alone {
                Some((summary, voters)) if is_only => {
                    let mut tally = Tally::default();
                    tally.add(Round::FIRST, Choice::Yes, voters.set());
                    let entry = payment.entry(*summary, tally.standing(self.quorum, claim.kind));
                    (tally, entry, true, Held::Shelved(Box::new(payment)))
                }
                _ => {
                    let votes = self.read(&payment, &mut shard, &mut offences)?;
                    if votes.is_empty() {
                        continue;
                    }
                    let (Seen { tally, first_yeses, .. }, is_placed) =
                        self.period.count((id, issued_at, claim.kind), &votes, self.heads)?;
                    let standing = tally.standing(self.quorum, claim.kind);
                    let (deciding, heads) =
                        (tally.voters(standing.round, Choice::Yes), self.heads.for_payment(&id, issued_at));
                    let summary = VoteSummary::of(self.quorum, first_yeses, deciding, &heads);
                    (tally, payment.entry(summary, standing), is_placed, Held::Read(votes))
                }
            };
            for (validator, round, rival) in behind.rivals_of(&claim) {
                tally.insert(round, Choice::No, validator);
                if tally.voters(round, Choice::Yes).contains(validator)
                    && let Some(first) = self.yes(rival, validator, round)?
                    && let Some(second) = self.yes(&held, validator, round)?
                {
                    offences.note(Offence::OverlappingVotes(first, second));
                }
            }
            if shard.peek().is_some_and(|next| next.payer == payer) {
                behind.pass(claim, &tally, held);
            }
            let unconfirmed = (entry.state != Fate::Confirmed).then_some(entry);
            match unconfirmed {
                None if self.period.lists(id, entry.state, is_placed)? => self.entries.push(entry)?,
                None => {}
                Some(_) => unconfirmed_to = unconfirmed_to.max(claim.range.end.0),
            }
            if unknown_from(&claim) < unconfirmed_to {
                self.contenders.push(Contender { payer, claim, id, tally, unconfirmed, is_placed })?;
            }
        }
        Ok(offences)
    }

    /// Takes the payment's other copies from the shard.
    fn read(
        &self,
        first: &Sighting,
        shard: &mut Merge<Sighting>,
        offences: &mut Offences,
    ) -> Result<Votes, Error> {
        let (mut votes, mut next) = (Votes::new(self.quorum), Some(first.clone()));
        while let Some(copy) = next {
            for vote in copy.votes(self.shelf)? {
                let is_yes = vote.choice() == Some(Choice::Yes);
                if is_yes && !copy.valid {
                    offences.note(Offence::InvalidVote(vote.clone()));
                }
                if is_yes && copy.is_forged {
                    offences.note(Offence::ForgedAllowance(vote.clone(), copy.payer.bank));
                }
                votes.add(vote, offences);
            }
            next = shard.next_if(|next| next.id == first.id)?;
        }
        Ok(votes)
    }

    /// There is none if it was carried from an earlier period, which keeps no proof of it.
    fn yes(&self, held: &Held, validator: ValidatorIndex, round: Round) -> Result<Option<PlacedVote>, Error> {
        Ok(match held {
            Held::Shelved(payment) => payment.votes(self.shelf)?.find(|vote| vote.validator() == validator),
            Held::Read(votes) => votes.yes(validator, round).cloned(),
        })
    }
}
