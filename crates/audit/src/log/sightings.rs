//! Every copy of a payment that has a vote or is valid, sorted along its payer's line.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_paperwork::Category;
use tallyline_protocol::{
    Account, Claim, Count, Fate, Network, PaymentId, Reference, Round, Sequence, Standing, Timestamp,
    ValidatorIndex, ValidatorSet,
};

use super::Entry;
use super::heads::Heads;
use super::offence::PlacedVote;
use super::summary::VoteSummary;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Address, Item, Sorted, Sorter, Spool};
use crate::source::Source;
use crate::votes::bundles::{self, Checked};
use crate::votes::stamped::Stamped;
use crate::votes::stamps::Stamps;

/// One payment at one place in one bundle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub valid: bool,
    /// Whether its allowance is known to be forged, which leaves it valid if its bank was added.
    pub is_forged: bool,
    pub payer: Account,
    pub claim: Claim,
    pub id: PaymentId,
    pub payee: Account,
    pub issued_at: Timestamp,
    reference: Reference,
    category: Category,
    /// Where the bundle's stamps were put aside.
    pub stamped: Address,
    /// The first of them, which puts copies in the same order at every audit.
    first_stamp: (ValidatorIndex, (Sequence, u16)),
    pub index: u16,
    /// What this bundle's stamps make of it, and who voted yes, if they confirm it in round 0 and no validator has two of them.
    /// Nearly always there is no more to say, and the stamps are not read again.
    pub alone: Option<(VoteSummary, Voters)>,
}

/// A [`ValidatorSet`] that takes only the room that the network needs, since every payment's is sorted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Voters(Vec<u64>);

impl Voters {
    fn of(votes: &[Option<Timestamp>]) -> Self {
        let word = |votes: &[Option<Timestamp>]| {
            votes.iter().rfold(0, |word, vote| word << 1 | u64::from(vote.is_some()))
        };
        Self(votes.chunks(64).map(word).collect())
    }

    pub fn set(&self) -> ValidatorSet {
        ValidatorSet::from_words(self.0.iter().copied())
    }
}

impl Sighting {
    /// The votes on the payment at this place.
    pub fn votes(&self, shelf: &Spool) -> Result<impl Iterator<Item = PlacedVote> + use<>, Error> {
        Ok(PlacedVote::all(shelf.get(self.stamped)?, self.index))
    }

    pub fn entry(&self, VoteSummary { votes, timestamp, sway }: VoteSummary, standing: Standing) -> Entry {
        let &Self { id, payer, payee, claim: Claim { range, kind, .. }, .. } = self;
        Entry {
            id,
            payer,
            payee,
            range,
            kind,
            state: standing.fate,
            round: standing.round,
            votes,
            timestamp,
            sway,
            reference: self.reference,
            category: self.category,
        }
    }
}

/// Copies of one payment are adjacent, with the valid ones first.
impl Item for Sighting {
    fn shard(&self) -> u8 {
        self.payer.key.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.payer, self.claim.range, &self.id, !self.valid, self.first_stamp, self.index)
    }

    fn heap_bytes(&self) -> usize {
        self.alone.as_ref().map_or(0, |(_, voters)| size_of_val(&voters.0[..]))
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
        let (address, is_simple) = (shelf.lock().push(stamped)?, stamped.is_one_first_round());
        let is_piecemeal = stamped.is_piecemeal();
        let summary = |index| {
            let votes = is_simple.then(|| stamped.first_yeses(quorum.validators(), index))?;
            let voters = Voters::of(&votes);
            Some((VoteSummary::of(quorum, votes, voters.set(), &heads.times), voters))
        };
        let shared = stamped.is_whole().then(|| summary(0));
        let has_a_no =
            |index: u16| stamped.casts.iter().any(|cast| cast.ballot.noes().contains(index.into()));
        let mut telling = payments.iter().filter(|it| it.valid || it.is_voted || has_a_no(it.index));
        telling.try_for_each(|&Checked { index, id, terms, valid, .. }| {
            let (payer, payee, claim) = (terms.payer, terms.payee, terms.claim());
            let alone = shared.clone().unwrap_or_else(|| summary(index)).filter(|(summary, _)| {
                let count = Count { round: Round::FIRST, yes: summary.votes.into(), no: 0 };
                Standing::of(quorum, claim.kind, [count]).fate == Fate::Confirmed
                    && !heads.has_lost_vote(&id, terms.issued_at)
            });
            // Honest validators have checked the allowance of a payment that has a quorum.
            let is_forged = alone.is_none()
                && !network.is_founder(payer.bank)
                && terms.allowance.term.is_first()
                && terms.allowance_check(network).is_ok_and(|check| !check.holds());
            // The stamps are read again for each payment, so it gets its own if they are many.
            let address = if is_piecemeal { shelf.lock().push(&stamped.about(index))? } else { address };
            sorter.push(Sighting {
                valid,
                is_forged,
                payer,
                claim,
                id,
                payee,
                issued_at: terms.issued_at,
                reference: terms.reference,
                category: Category::of_terms(network, terms),
                stamped: address,
                first_stamp: (stamped.casts[0].validator, stamped.casts[0].place()),
                index,
                alone,
            })
        })
    };
    bundles::open_each(network, stamps, source, progress, visit)?;
    Ok((sorter.finish()?, shelf.into_inner()))
}
