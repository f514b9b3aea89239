//! A payment's dossier: every bundle that it sits in, and what the votes in all of them come to.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{Payment, PaymentId, Quorum, Timestamp, ValidatorIndex};
use tallyline_service::api::archive::State;

use crate::address::Spot;
use crate::tally::{Ballot, Tally};

/// One copy of a payment.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub spot: Spot,
    pub tally: Arc<Tally>,
}

/// A validator's vote for a payment, and the copy that it voted on.
#[derive(Clone, Copy)]
pub(crate) struct Cast<'a> {
    pub spot: Spot,
    pub ballot: &'a Ballot,
}

impl Cast<'_> {
    /// Whether it came in a receipt, which is both the bundle and the proof.
    pub fn is_imported(&self) -> bool {
        self.ballot.source == self.spot.address()
    }
}

/// A valid payment and all its copies.
pub(crate) struct Dossier {
    pub id: PaymentId,
    pub payment: Payment,
    pub sightings: Vec<Sighting>,
}

/// All that stands in a payment's way.
#[derive(Default)]
pub(crate) struct Opposition {
    /// The payments that overlap it.
    pub rivals: Vec<Dossier>,
    /// The validators that have stamped a floor above its start. That rules it out, but proves no death.
    pub floored: BTreeSet<ValidatorIndex>,
}

impl Dossier {
    /// Every vote. A liar may have several, and an imported receipt repeats the logs'.
    pub fn casts(&self) -> impl Iterator<Item = Cast<'_>> {
        self.sightings.iter().flat_map(|&Sighting { spot, ref tally }| {
            tally.votes(spot.index()).map(move |ballot| Cast { spot, ballot })
        })
    }

    /// Each validator's first vote, which is the one that counts. A log is journalled in sequence.
    pub fn first_votes(&self, quorum: Quorum) -> Vec<Option<Cast<'_>>> {
        let mut first: Vec<Option<Cast>> = vec![None; quorum.validators()];
        for cast in self.casts() {
            let slot = &mut first[cast.ballot.validator.as_usize()];
            if slot.is_none_or(|held| cast.ballot.source < held.ballot.source) {
                *slot = Some(cast);
            }
        }
        first
    }

    pub fn timestamps(&self, quorum: Quorum) -> Vec<Option<Timestamp>> {
        self.first_votes(quorum).iter().map(|cast| cast.map(|cast| cast.ballot.timestamp)).collect()
    }

    pub fn is_confirmed(&self, quorum: Quorum) -> bool {
        self.first_votes(quorum).iter().flatten().count() >= quorum.size()
    }

    pub fn is_announced(&self) -> bool {
        self.sightings.iter().any(|sighting| sighting.tally.announced.contains(sighting.spot.index()))
    }

    /// Where the payment stands, given what is against it.
    pub fn state(&self, opposition: &Opposition, quorum: Quorum) -> State {
        let opponents = voters(&opposition.rivals, quorum);
        let within_reach =
            self.first_votes(quorum).iter().flatten().count() + self.undecided(opposition, quorum).len();
        if self.is_confirmed(quorum) {
            State::Confirmed
        } else if opponents.iter().filter(|&&opposed| opposed).count() >= quorum.fatal() {
            State::Dead
        } else if within_reach < quorum.size() {
            State::Contested
        } else {
            State::Pending
        }
    }

    /// The validators that have neither voted for the payment nor ruled it out.
    pub fn undecided(&self, opposition: &Opposition, quorum: Quorum) -> Vec<ValidatorIndex> {
        let voted = (0..).map(ValidatorIndex).zip(voters(opposition.rivals.iter().chain([self]), quorum));
        voted
            .filter(|(validator, voted)| !voted && !opposition.floored.contains(validator))
            .map(|(it, _)| it)
            .collect()
    }
}

/// For each validator, whether it has voted for any of these.
fn voters<'a>(dossiers: impl IntoIterator<Item = &'a Dossier>, quorum: Quorum) -> Vec<bool> {
    let mut voted = vec![false; quorum.validators()];
    dossiers
        .into_iter()
        .flat_map(Dossier::casts)
        .for_each(|cast| voted[cast.ballot.validator.as_usize()] = true);
    voted
}
