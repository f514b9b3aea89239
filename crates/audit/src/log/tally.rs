//! One payment's votes, merged over its bundles, and what they say about time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Quorum, Sway, Timestamp};

use super::offence::{Ballot, Offence, Offences};
use super::sightings::Sighting;
use super::{Entry, State};
use crate::error::Error;
use crate::scratch::Spool;
use crate::votes::stamps::Stamped;

/// Each validator's first vote for a payment.
pub(super) struct Tally(pub Vec<Option<Ballot>>);

/// What a payment's votes come to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Standing {
    votes: u16,
    pub timestamp: Option<Timestamp>,
    sway: Sway,
}

/// The votes for a payment at one place.
pub(super) fn ballots(
    shelf: &Spool,
    sighting: &Sighting,
) -> Result<impl Iterator<Item = Ballot> + use<>, Error> {
    let (stamped, index) = (Arc::new(shelf.get::<Stamped>(sighting.stamped)?), sighting.index);
    let all = (0..stamped.casts.len()).map(move |cast| Ballot { stamped: stamped.clone(), cast, index });
    Ok(all.filter(move |ballot| ballot.cast().covers(index)))
}

impl Tally {
    pub fn new(quorum: Quorum) -> Self {
        Self(vec![None; quorum.validators()])
    }

    /// The order in which votes are added shows neither here nor in the earliest offence.
    pub fn add(&mut self, ballot: Ballot, offences: &mut Offences) {
        let slot = &mut self.0[ballot.cast().validator.as_usize()];
        let Some(other) = slot.take() else { return *slot = Some(ballot) };
        let (first, second) = if other.place() < ballot.place() { (other, ballot) } else { (ballot, other) };
        offences.note(Offence::DoubleVote(first.clone(), second));
        *slot = Some(first);
    }

    pub fn standing(&self, quorum: Quorum, heads: &[Timestamp]) -> Standing {
        let votes: Vec<_> = self.0.iter().map(|ballot| Some(ballot.as_ref()?.cast().timestamp)).collect();
        Standing::of(quorum, &votes, heads)
    }
}

impl Standing {
    pub fn of(quorum: Quorum, votes: &[Option<Timestamp>], heads: &[Timestamp]) -> Self {
        let count = votes.iter().flatten().count() as u16;
        Self { votes: count, timestamp: quorum.confirmed(votes), sway: quorum.sway(votes, heads) }
    }

    /// A payment that is not confirmed is pending, until its rivals have been counted.
    pub fn entry(self, &Sighting { id, payer, payee, range, .. }: &Sighting) -> Entry {
        let Self { votes, timestamp, sway } = self;
        let state = if timestamp.is_some() { State::Confirmed } else { State::Pending };
        Entry { id, payer, payee, range, state, votes, timestamp, sway }
    }
}
