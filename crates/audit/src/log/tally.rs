//! One payment's votes, merged over its bundles, and what they say about time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Fate, Quorum, Sway, Timestamp};

use super::Entry;
use super::offence::Ballot;
use super::sightings::Sighting;
use crate::error::Error;
use crate::scratch::Spool;
use crate::votes::stamps::Stamped;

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

impl Standing {
    pub fn of(quorum: Quorum, votes: &[Option<Timestamp>], heads: &[Timestamp]) -> Self {
        let count = votes.iter().flatten().count() as u16;
        Self { votes: count, timestamp: quorum.confirmed(votes), sway: quorum.sway(votes, heads) }
    }

    /// A payment that is not confirmed is pending, until its rivals have been counted.
    pub fn entry(self, &Sighting { id, payer, payee, range, .. }: &Sighting) -> Entry {
        let Self { votes, timestamp, sway } = self;
        let state = if timestamp.is_some() { Fate::Confirmed } else { Fate::Pending };
        Entry { id, payer, payee, range, state, votes, timestamp, sway }
    }
}
