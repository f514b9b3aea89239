//! The third pass: one account's payments, in the order of its line.
//!
//! Rivals can only be neighbours on the line, so the line falls into *knots* of payments that overlap, nearly
//! always of one payment each. A knot is swept once in each direction, so however many rivals a liar
//! stamps, the work grows only in step with them.

use std::cell::LazyCell;

use rayon::prelude::*;
use tallyline_protocol::{Offset, Quorum};

use super::offence::{Ballot, Offence, Offences};
use super::sightings::Sighting;
use super::tally::{Counter, Tally};
use super::{Entry, State, concatenate};

#[derive(Default)]
pub(super) struct Findings<'a> {
    pub entries: Vec<Entry>,
    pub offences: Offences<'a>,
}

/// Judges every payment. `sightings` are in the order that the second pass leaves them.
pub(super) fn judge_all<'a>(counter: &Counter<'a>, sightings: &'a [Sighting]) -> Findings<'a> {
    let lines = sightings.par_chunk_by(|a, b| a.payer == b.payer);
    let parts: Vec<_> =
        lines.fold(Findings::default, |findings, line| findings.with(counter, line)).collect();
    let (mut entries, mut offences) = (Vec::new(), Offences::default());
    for part in parts {
        entries.push(part.entries);
        offences.absorb(part.offences);
    }
    Findings { entries: concatenate(entries), offences }
}

impl<'a> Findings<'a> {
    fn with(mut self, counter: &Counter<'a>, line: &'a [Sighting]) -> Self {
        let (line, invalid): (Vec<_>, Vec<_>) = line.iter().partition(|sighting| sighting.valid);
        for ballot in invalid.into_iter().flat_map(|sighting| counter.ballots(sighting)) {
            self.offences.note(Offence::InvalidVote(ballot));
        }

        let floors = LazyCell::new(|| floors(counter, &line));
        for knot in knots(&line) {
            if let [alone] = knot
                && let Some(entry) = counter.shortcut(alone)
            {
                self.entries.push(entry);
                continue;
            }
            let payments = knot.chunk_by(|a, b| a.id == b.id);
            let tallies: Vec<_> = payments.map(|copies| counter.tally(copies, &mut self.offences)).collect();
            for (tally, against) in
                tallies.iter().zip(rivalries(counter.quorum, &tallies, &mut self.offences))
            {
                self.entries.push(counter.entry(tally, || fate(counter.quorum, tally, &against, &floors)));
            }
        }
        self
    }
}

/// Splits a line wherever no payment spans the split.
fn knots<'l, 'a>(line: &'l [&'a Sighting]) -> impl Iterator<Item = &'l [&'a Sighting]> {
    let mut reach = Offset(0);
    line.chunk_by(move |last, next| {
        reach = reach.max(last.range.end);
        next.range.start < reach
    })
}

/// For each payment of a knot, and each validator, whether the validator stamped a rival of the payment.
fn rivalries<'a>(quorum: Quorum, tallies: &[Tally<'a>], offences: &mut Offences<'a>) -> Vec<Vec<bool>> {
    let mut against = vec![vec![false; quorum.validators()]; tallies.len()];
    for validator in 0..quorum.validators() {
        // Of the validator's votes for earlier payments, the one that reaches furthest.
        let mut furthest: Option<(Offset, Ballot)> = None;
        for (tally, against) in tallies.iter().zip(&mut against) {
            let range = tally.payment.range;
            let rival = furthest.filter(|&(end, _)| range.start < end);
            against[validator] = rival.is_some();
            let Some(ballot) = tally.ballots[validator] else { continue };
            if let Some((_, rival)) = rival {
                offences.note(Offence::OverlappingVotes(rival, ballot));
            }
            if furthest.is_none_or(|(end, _)| end < range.end) {
                furthest = Some((range.end, ballot));
            }
        }
        // Of its votes for later payments, where the nearest starts.
        let mut nearest = None;
        for (tally, against) in tallies.iter().zip(&mut against).rev() {
            let range = tally.payment.range;
            against[validator] |= nearest.is_some_and(|start| start < range.end);
            nearest = tally.ballots[validator].map(|_| range.start).or(nearest);
        }
    }
    against
}

/// For each validator, the highest floor that it has stamped on this line.
fn floors<'a>(counter: &Counter<'a>, line: &[&'a Sighting]) -> Vec<Offset> {
    let mut floors = vec![Offset(0); counter.quorum.validators()];
    for sighting in line.iter().filter(|sighting| sighting.floor > Offset(0)) {
        for ballot in counter.ballots(sighting) {
            let floor = &mut floors[ballot.cast.validator.as_usize()];
            *floor = sighting.floor.max(*floor);
        }
    }
    floors
}

/// The state of a payment that has no quorum.
fn fate(quorum: Quorum, tally: &Tally, against: &[bool], floors: &[Offset]) -> State {
    let has_ruled_out = |&validator: &usize| {
        let below_floor = tally.payment.range.start < floors[validator];
        tally.ballots[validator].is_none() && (against[validator] || below_floor)
    };
    if against.iter().filter(|&&against| against).count() >= quorum.fatal() {
        State::Dead
    } else if (0..quorum.validators()).filter(has_ruled_out).count() > quorum.validators() - quorum.size() {
        State::Contested
    } else {
        State::Pending
    }
}
