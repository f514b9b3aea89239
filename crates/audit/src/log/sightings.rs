//! Every copy of a payment that has a vote or is valid, sorted along its payer's line.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Fate, Network, Offset, PaymentId, Range, Timestamp};

use super::Entry;
use super::heads::Heads;
use super::offence::Ballot;
use super::summary::VoteSummary;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Address, Item, Sorted, Sorter, Spool};
use crate::source::Source;
use crate::votes::bundles::{self, Checked};
use crate::votes::stamps::{Stamped, Stamps};

/// One payment at one place in one bundle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub valid: bool,
    /// Whether its allowance is known to be forged, which leaves it valid if its bank was added.
    pub is_forged: bool,
    pub payer: Account,
    pub range: Range,
    pub id: PaymentId,
    pub payee: Account,
    pub floor: Offset,
    pub issued_at: Timestamp,
    /// Where the bundle's stamps were put aside.
    pub stamped: Address,
    pub index: u16,
    /// What this bundle's stamps make of it, if they confirm it and no validator has two of them. Nearly always
    /// there is no more to say, and the stamps are not read again.
    pub alone: Option<VoteSummary>,
}

impl Sighting {
    /// The votes for the payment at this place.
    pub fn ballots(&self, shelf: &Spool) -> Result<impl Iterator<Item = Ballot> + use<>, Error> {
        let (stamped, index) = (Arc::new(shelf.get::<Stamped>(self.stamped)?), self.index);
        let all = (0..stamped.casts.len()).map(move |cast| Ballot { stamped: stamped.clone(), cast, index });
        Ok(all.filter(move |ballot| ballot.cast().covers(index)))
    }

    /// A payment that is not confirmed is pending, until its rivals have been counted.
    pub fn entry(&self, VoteSummary { votes, timestamp, sway }: VoteSummary) -> Entry {
        let &Self { id, payer, payee, range, .. } = self;
        let state = if timestamp.is_some() { Fate::Confirmed } else { Fate::Pending };
        Entry { id, payer, payee, range, state, votes, timestamp, sway }
    }
}

/// Copies of one payment are adjacent, with the valid ones first.
impl Item for Sighting {
    fn shard(&self) -> u8 {
        self.payer.key.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.payer, self.range, &self.id, !self.valid)
    }
}

/// Returns the sightings, and the stamps that they point to.
pub(super) fn read(
    network: &Network,
    (stamps, heads): (Stamps, &Heads),
    source: &dyn Source,
    progress: &Progress,
) -> Result<(Sorted<Sighting>, Spool), Error> {
    let (sorter, shelf, quorum) = (Sorter::new(), Mutex::new(Spool::default()), network.quorum());
    let visit = |stamped: &Stamped, payments: &[Checked]| {
        let (address, once_each) = (shelf.lock().push(stamped)?, stamped.is_once_each());
        let is_piecemeal = stamped.is_piecemeal();
        let summary = |index| {
            let summary =
                || VoteSummary::of(quorum, &stamped.votes(quorum.validators(), index), &heads.times);
            once_each.then(summary).filter(|summary| summary.timestamp.is_some())
        };
        let shared = stamped.is_whole().then(|| summary(0));
        let mut telling = payments.iter().filter(|it| it.valid || it.is_voted);
        telling.try_for_each(|&Checked { index, id, terms, valid, .. }| {
            let (payer, payee, range, floor) =
                (terms.payer, terms.payee, terms.range(), terms.allowance.floor);
            let alone = shared
                .unwrap_or_else(|| summary(index))
                .filter(|_| !heads.has_lost_vote(&id, terms.issued_at));
            // Honest validators have checked the allowance of a payment that has a quorum.
            let is_forged = alone.is_none()
                && !network.is_founder(payer.bank)
                && terms.allowance.signature_check(network, &payer).is_ok_and(|check| !check.holds());
            // The stamps are read again for each payment, so it gets its own if they are many.
            let address = if is_piecemeal { shelf.lock().push(&stamped.about(index))? } else { address };
            sorter.push(Sighting {
                valid,
                is_forged,
                payer,
                range,
                id,
                payee,
                floor,
                issued_at: terms.issued_at,
                stamped: address,
                index,
                alone,
            })
        })
    };
    bundles::open_each(network, stamps, source, progress, visit)?;
    Ok((sorter.finish()?, shelf.into_inner()))
}
