//! The first pass: every stamp between two cuts.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Ballot, BundleRoot, Evidence, Gap, Network, Record, Seal, SealOrVote, Sequence, Timestamp, ValidatorIndex,
};

use crate::chain::Chain;
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Item, Sorted, Sorter};
use crate::source::Source;

/// A stamp, and where it stands in its validator's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cast {
    pub validator: ValidatorIndex,
    pub sequence: Sequence,
    pub position: u16,
    pub timestamp: Timestamp,
    pub ballot: Ballot,
}

pub(crate) type Stamps = Sorted<(BundleRoot, Cast)>;

/// What the seals say besides their stamps.
#[derive(Default)]
pub(crate) struct Remarks {
    pub gaps: Vec<(ValidatorIndex, Gap)>,
    /// For each validator whose time went back, the first place where it did.
    pub reversals: Vec<Evidence>,
}

/// Reads each log from just past its head in `from`, which is trusted, up to its head in `to`.
pub(crate) fn read(
    network: &Network,
    (from, to): (&Cut, &Cut),
    source: &dyn Source,
    progress: &Progress,
) -> Result<(Stamps, Remarks), Error> {
    to.verify(network)?;
    let validators: Vec<_> = network.validators().map(|(validator, _)| validator).collect();
    for &validator in &validators {
        let held = from.end(validator);
        if to.end(validator) < held {
            return Err(Error::CutGoesBack(validator));
        }
        progress
            .records
            .add(to.stretches(validator).map(|it| it.end.0.saturating_sub(it.start.max(held).0)).sum());
    }

    let sorter = Sorter::new();
    let read_log = |&validator| {
        let (mut previous, mut remarks) = (from.head(validator).copied(), Remarks::default());
        let mut chain = Chain::new(network, source, validator, previous);
        while let Some(record) = chain.take_under(to)? {
            remarks.note(previous.replace(record.seal), record.seal);
            casts(record)
                .filter(|(bundle, cast)| !to.has_lost(validator, cast.sequence, *bundle))
                .try_for_each(|cast| sorter.push(cast))?;
            progress.records_checked.add(1);
        }
        Ok::<_, Error>(remarks)
    };
    let mut all = Remarks::default();
    // All the logs are read before any flaw is reported, so that it is the same flaw every time.
    for log in validators.par_iter().with_max_len(1).map(read_log).collect::<Vec<_>>() {
        let Remarks { gaps, reversals } = log?;
        all.gaps.extend(gaps);
        all.reversals.extend(reversals);
    }
    Ok((sorter.finish()?, all))
}

fn casts(Record { seal, stamps }: Record) -> impl Iterator<Item = (BundleRoot, Cast)> {
    let (validator, sequence, timestamp) =
        (seal.header.validator, seal.header.sequence, seal.header.timestamp);
    (0..).zip(stamps).map(move |(position, stamp)| {
        (stamp.bundle, Cast { validator, sequence, position, timestamp, ballot: stamp.ballot })
    })
}

impl Remarks {
    fn note(&mut self, previous: Option<Seal>, seal: Seal) {
        if let Some(previous) = previous
            && previous.header.timestamp > seal.header.timestamp
            && self.reversals.is_empty()
        {
            self.reversals.push(Evidence::TimeReversed(SealOrVote::Seal(previous), SealOrVote::Seal(seal)));
        }
        self.gaps.extend(seal.header.gap.map(|gap| (seal.header.validator, gap)));
    }
}

impl Item for (BundleRoot, Cast) {
    fn shard(&self) -> u8 {
        self.0.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.0, self.1.validator, self.1.place())
    }

    fn heap_bytes(&self) -> usize {
        2 * self.1.ballot.bytes() + if self.1.ballot.is_plain() { 0 } else { 2 * size_of::<Ballot>() }
    }
}

impl Cast {
    /// Orders one validator's stamps.
    pub fn place(&self) -> (Sequence, u16) {
        (self.sequence, self.position)
    }

    /// Whether it says yes to the payment at `index`.
    pub fn covers(&self, index: u16) -> bool {
        !self.ballot.exclusions().contains(index.into())
    }

    /// When its validator first voted yes for a payment that it covers.
    pub fn first_yes(&self, index: u16) -> Timestamp {
        self.ballot.first_yes(index.into(), self.timestamp)
    }
}
