//! The sweep up each account's line, which counts votes and finds the rivals that start earlier.
//!
//! It remembers one vote for each validator: the one that reaches furthest. So neither a payer with millions of
//! payments nor a liar who stamps millions of rivals costs any memory. A confirmed payment is done with here.
//! One that is not is left to the sweep back down, with a mark for each later payment that bears on it.

use tallyline_protocol::{Account, FirstVotes, Offset, Quorum, Range, ValidatorIndex, ValidatorSet};

use super::Entry;
use super::fate::Mark;
use super::heads::Heads;
use super::offence::{Ballot, Offence, Offences};
use super::sightings::Sighting;
use super::summary::VoteSummary;
use crate::error::Error;
use crate::scratch::{Merge, Sorter, Spool};

pub(super) struct Sweep<'a> {
    pub quorum: Quorum,
    pub heads: &'a Heads,
    pub shelf: &'a Spool,
    pub entries: &'a Sorter<Entry>,
    pub marks: &'a Sorter<Mark>,
}

/// What is remembered of the payments passed on one line.
#[derive(Default)]
struct Behind {
    payer: Option<Account>,
    reach: Offset,
    /// By validator. Empty until two payments meet.
    furthest: Vec<Option<(Offset, Ballot)>>,
    /// Spans the payments that are not confirmed.
    unconfirmed: Option<Range>,
}

impl Sweep<'_> {
    pub fn run(&self, mut shard: Merge<Sighting>) -> Result<Offences, Error> {
        let (mut offences, mut behind) = (Offences::default(), Behind::default());
        while let Some(payment) = shard.next().transpose()? {
            // Valid copies come first, so this payment has none.
            if !payment.valid {
                payment.ballots(self.shelf)?.for_each(|ballot| offences.note(Offence::InvalidVote(ballot)));
                continue;
            }
            if behind.payer != Some(payment.payer) {
                behind = Behind { payer: Some(payment.payer), ..Behind::default() };
            }
            let meets = |next: &Sighting| next.payer == payment.payer && next.range.start < payment.range.end;
            let is_apart = behind.reach <= payment.range.start && !shard.peek().is_some_and(meets);
            behind.reach = behind.reach.max(payment.range.end);
            match payment.alone.filter(|_| is_apart && !behind.is_touched_by(&payment)) {
                Some(summary) => self.entries.push(payment.entry(summary))?,
                None => {
                    let tally = self.tally(&payment, &mut shard, &mut offences)?;
                    if !tally.voters().is_empty() {
                        self.judge(&payment, &tally, &mut behind, &mut offences)?;
                    }
                }
            }
        }
        Ok(offences)
    }

    /// Takes the payment's other copies from the shard.
    fn tally(
        &self,
        first: &Sighting,
        shard: &mut Merge<Sighting>,
        offences: &mut Offences,
    ) -> Result<FirstVotes<Ballot>, Error> {
        let (mut tally, mut next) = (FirstVotes::new(self.quorum), Some(*first));
        while let Some(copy) = next {
            for ballot in copy.ballots(self.shelf)? {
                if !copy.valid {
                    offences.note(Offence::InvalidVote(ballot.clone()));
                }
                if copy.is_forged {
                    offences.note(Offence::ForgedAllowance(ballot.clone(), copy.payer.bank));
                }
                if let Some((first, second)) = tally.add(ballot) {
                    offences.note(Offence::DoubleVote(first.clone(), second));
                }
            }
            next = shard.next_if(|next| next.id == first.id)?;
        }
        Ok(tally)
    }

    fn judge(
        &self,
        payment: &Sighting,
        tally: &FirstVotes<Ballot>,
        behind: &mut Behind,
        offences: &mut Offences,
    ) -> Result<(), Error> {
        let &Sighting { payer, range, id, floor, issued_at, .. } = payment;
        let against = behind.rivalries(range, tally, offences);
        let entry = payment.entry(VoteSummary::of(
            self.quorum,
            &tally.timestamps(),
            &self.heads.for_payment(&id, issued_at),
        ));
        let unconfirmed =
            entry.timestamp.is_none().then_some((entry, against, self.heads.with_holes_since(issued_at)));
        if unconfirmed.is_none() {
            self.entries.push(entry)?;
        } else {
            let start = behind.unconfirmed.map_or(range.start, |span| span.start);
            let end = behind.unconfirmed.map_or(range.end, |span| span.end.max(range.end));
            behind.unconfirmed = Some(Range { start, end });
        }
        if behind.is_touched_by(payment) {
            self.marks.push(Mark { payer, range, id, floor, voters: tally.voters(), unconfirmed })?;
        }
        Ok(())
    }
}

impl Behind {
    /// Whether a vote for this payment can rule out one that is not confirmed, or it is one itself.
    fn is_touched_by(&self, payment: &Sighting) -> bool {
        self.unconfirmed.is_some_and(|span| payment.range.start < span.end || span.start < payment.floor)
    }

    /// The validators that stamped an earlier payment that overlaps `range`.
    fn rivalries(
        &mut self,
        range: Range,
        tally: &FirstVotes<Ballot>,
        offences: &mut Offences,
    ) -> ValidatorSet {
        self.furthest.resize(tally.by_validator().len(), None);
        let pass = |(furthest, ballot): (&mut Option<(Offset, Ballot)>, &Option<Ballot>)| {
            let rival = furthest.as_ref().filter(|(end, _)| range.start < *end);
            let against = rival.is_some();
            let Some(ballot) = ballot else { return against };
            if let Some((_, rival)) = rival {
                offences.note(Offence::OverlappingVotes(rival.clone(), ballot.clone()));
            }
            if furthest.as_ref().is_none_or(|(end, _)| *end < range.end) {
                *furthest = Some((range.end, ballot.clone()));
            }
            against
        };
        let against = self.furthest.iter_mut().zip(tally.by_validator()).map(pass);
        (0..).map(ValidatorIndex).zip(against).filter_map(|(it, against)| against.then_some(it)).collect()
    }
}
