//! The first pass: every stamp between two cuts.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    BundleRoot, Evidence, Exclusions, Gap, MAX_BUNDLE_PAYMENTS, Network, Record, Seal, SealOrVote, Sequence,
    Timestamp, ValidatorIndex,
};

use crate::chain::Chain;
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Item, Merge, Sorted, Sorter};
use crate::source::{Source, Wanted};

/// A stamp, and where it stands in its validator's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cast {
    pub validator: ValidatorIndex,
    pub sequence: Sequence,
    pub position: u16,
    pub timestamp: Timestamp,
    pub exclusions: Exclusions,
}

/// A bundle and its stamps, by validator and then by place in the log. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Stamped {
    pub bundle: BundleRoot,
    pub casts: Vec<Cast>,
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
            casts(record.into_record())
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
        (
            stamp.bundle,
            Cast { validator, sequence, position, timestamp, exclusions: stamp.ballot.exclusions().clone() },
        )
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
        if self.1.exclusions.is_empty() { 0 } else { MAX_BUNDLE_PAYMENTS / 8 }
    }
}

impl Stamped {
    /// The next bundle of a shard.
    ///
    /// A liar can stamp one bundle without end. Its first vote for a payment counts and its second convicts it,
    /// so a stamp that casts neither for any payment is dropped.
    pub fn next(shard: &mut Merge<(BundleRoot, Cast)>) -> Result<Option<Self>, Error> {
        let Some((bundle, first)) = shard.next().transpose()? else { return Ok(None) };
        let (mut casts, mut votes) = (vec![first], Vec::new());
        while let Some((_, cast)) = shard.next_if(|(root, _)| *root == bundle)? {
            let last = &casts[casts.len() - 1];
            if last.validator != cast.validator {
                votes.clear();
                casts.push(cast);
                continue;
            }
            if votes.is_empty() {
                votes.resize(MAX_BUNDLE_PAYMENTS, 0);
                last.count(&mut votes);
            }
            let in_seal =
                |other: &&Cast| (other.validator, other.sequence) == (cast.validator, cast.sequence);
            let repeats =
                casts.iter().rev().take_while(in_seal).any(|other| other.exclusions == cast.exclusions);
            if !repeats && cast.count(&mut votes) {
                casts.push(cast);
            }
        }
        Ok(Some(Self { bundle, casts }))
    }

    /// Each validator's first vote for the payment at `index`.
    pub fn votes(&self, validators: usize, index: u16) -> Vec<Option<Timestamp>> {
        let mut votes = vec![None; validators];
        for cast in self.casts.iter().filter(|cast| cast.covers(index)) {
            votes[cast.validator.as_usize()].get_or_insert(cast.timestamp);
        }
        votes
    }

    /// Whether a liar has cast its votes a few at a time, so that most stamps say nothing of any one payment.
    pub fn is_piecemeal(&self) -> bool {
        self.casts.len() > 2 * self.casts.chunk_by(|a, b| a.validator == b.validator).count()
    }

    /// Only each validator's first two votes for the payment at `index`.
    pub fn about(&self, index: u16) -> Self {
        let each = self.casts.chunk_by(|a, b| a.validator == b.validator);
        let casts = each.flat_map(|casts| casts.iter().filter(|cast| cast.covers(index)).take(2));
        Self { bundle: self.bundle, casts: casts.cloned().collect() }
    }

    pub fn is_once_each(&self) -> bool {
        self.casts.is_sorted_by(|a, b| a.validator < b.validator)
    }

    /// Whether all its payments have the same votes.
    pub fn is_whole(&self) -> bool {
        self.casts.iter().all(|cast| cast.exclusions.is_empty())
    }

    pub fn wanted(&self, cast: &Cast) -> Wanted {
        Wanted { validator: cast.validator, sequence: cast.sequence, bundle: self.bundle }
    }
}

impl Cast {
    /// Orders one validator's stamps.
    pub fn place(&self) -> (Sequence, u16) {
        (self.sequence, self.position)
    }

    pub fn covers(&self, index: u16) -> bool {
        !self.exclusions.contains(usize::from(index))
    }

    /// Adds itself to the number of votes at each index, up to two, and says whether any changed.
    fn count(&self, votes: &mut [u8]) -> bool {
        let open = (0..).zip(votes).filter(|(index, votes)| **votes < 2 && self.covers(*index));
        open.map(|(_, votes)| *votes += 1).count() > 0
    }
}
