//! Votes that no honest validator casts, and the evidence of them.
//!
//! One offence of each kind convicts a validator, so only the earliest is kept. Its proof is read from the
//! source again at the end, which spares the audit from holding any seal or body.

use std::collections::BTreeMap;
use std::sync::Arc;

use rayon::prelude::*;
use tallyline_protocol::{
    BankIndex, CastVote, Choice, Evidence, Network, PaymentVote, Round, Sequence, Sight, Timestamp,
    ValidatorIndex,
};

use crate::error::{Fault, Flaw};
use crate::source::{Source, Wanted};
use crate::votes::stamped::Stamped;
use crate::votes::stamps::Cast;

/// A stamp, as a vote on the payment at `index` of its bundle.
#[derive(Clone, Debug)]
pub(super) struct PlacedVote {
    pub stamped: Arc<Stamped>,
    /// Which of the bundle's stamps.
    pub cast: usize,
    pub index: u16,
}

/// Each is proved by the [`Evidence`] of the same name.
#[derive(Clone, Debug)]
pub(super) enum Offence {
    DoubleVote(PlacedVote, PlacedVote),
    OverlappingVotes(PlacedVote, PlacedVote),
    InvalidVote(PlacedVote),
    ForgedAllowance(PlacedVote, BankIndex),
    YesAndNo(PlacedVote, PlacedVote),
    TwoFirstYeses(PlacedVote, PlacedVote),
}

/// The earliest offence of each validator and kind.
#[derive(Default)]
pub(super) struct Offences(BTreeMap<(ValidatorIndex, u8), Offence>);

type Place = ((Sequence, u16), u16);

impl CastVote for PlacedVote {
    fn validator(&self) -> ValidatorIndex {
        self.cast().validator
    }

    fn position(&self) -> impl Ord {
        self.place()
    }

    fn timestamp(&self) -> Timestamp {
        self.cast().first_yes(self.index)
    }
}

impl PlacedVote {
    /// The votes on the payment at `index` of a bundle.
    pub fn all(stamped: Stamped, index: u16) -> impl Iterator<Item = Self> {
        let stamped = Arc::new(stamped);
        let all = (0..stamped.casts.len()).map(move |cast| Self { stamped: stamped.clone(), cast, index });
        all.filter(|vote| vote.choice().is_some())
    }

    pub fn cast(&self) -> &Cast {
        &self.stamped.casts[self.cast]
    }

    pub fn round(&self) -> Round {
        self.cast().ballot.round()
    }

    pub fn choice(&self) -> Option<Choice> {
        self.cast().ballot.choice(self.index.into())
    }

    /// Orders one validator's votes.
    pub fn place(&self) -> Place {
        (self.cast().place(), self.index)
    }

    fn wanted(&self) -> Wanted {
        self.stamped.wanted(self.cast())
    }

    fn prove(&self, network: &Network, source: &dyn Source) -> Result<PaymentVote, Flaw> {
        let (wanted, index) = (self.wanted(), usize::from(self.index));
        let bundle = wanted.read(network, Sight::Whole, source)?;
        let record = (source.records(wanted.validator, wanted.sequence))
            .and_then(|mut records| records.next().unwrap_or(Err(Fault::Missing)))
            .and_then(|record| record.verify(network).map_err(Fault::Changed))
            .map_err(|fault| wanted.flaw(fault))?;
        let position = usize::from(self.cast().position);
        if position >= record.stamps.len() {
            return Err(wanted.flaw(Fault::OtherBranch));
        }
        let (payment, place) = (bundle.payments()[index], bundle.place(index));
        Ok(PaymentVote { payment, place, vote: record.vote(position) })
    }
}

impl Offence {
    fn parts(&self) -> (u8, &PlacedVote, &PlacedVote) {
        match self {
            Self::DoubleVote(first, second) => (0, first, second),
            Self::OverlappingVotes(first, second) => (1, first, second),
            Self::InvalidVote(only) => (2, only, only),
            Self::ForgedAllowance(only, _) => (3, only, only),
            Self::YesAndNo(yes, no) => (4, yes, no),
            Self::TwoFirstYeses(first, second) => (5, first, second),
        }
    }

    fn places(&self) -> (Place, Place) {
        let (_, first, second) = self.parts();
        (first.place(), second.place())
    }

    fn prove(&self, network: &Network, source: &dyn Source) -> Result<Evidence, Flaw> {
        let prove = |vote: &PlacedVote| vote.prove(network, source);
        let evidence = match self {
            Self::DoubleVote(first, second) => Evidence::DoubleVote(prove(first)?, prove(second)?),
            Self::OverlappingVotes(first, second) => {
                Evidence::OverlappingVotes(prove(first)?, prove(second)?)
            }
            Self::YesAndNo(yes, no) => Evidence::YesAndNo(prove(yes)?, prove(no)?),
            Self::TwoFirstYeses(first, second) => Evidence::TwoFirstYeses(prove(first)?, prove(second)?),
            Self::InvalidVote(only) => Evidence::InvalidVote(prove(only)?),
            Self::ForgedAllowance(only, bank) => Evidence::ForgedAllowance(
                prove(only)?,
                network.amendment(*bank).expect("it gave the key").clone(),
            ),
        };
        // This fails only if the source has told a different story the second time.
        evidence.verify(network).map_err(|_| self.parts().1.wanted().flaw(Fault::OtherBranch))?;
        Ok(evidence)
    }
}

impl Offences {
    pub fn note(&mut self, offence: Offence) {
        let (kind, first, _) = offence.parts();
        let charge = (first.cast().validator, kind);
        if self.0.get(&charge).is_none_or(|earliest| offence.places() < earliest.places()) {
            self.0.insert(charge, offence);
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_values().for_each(|offence| self.note(offence));
    }

    pub fn prove(&self, network: &Network, source: &dyn Source) -> Result<Vec<Evidence>, Flaw> {
        self.0.par_iter().map(|(_, offence)| offence.prove(network, source)).collect()
    }
}
