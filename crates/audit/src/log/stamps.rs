//! The first pass: every stamp under the cut.

use rayon::prelude::*;
use tallyline_protocol::{
    BundleRoot, Evidence, Exclusions, Gap, Network, Record, Seal, Sequence, Timestamp, Utterance,
    ValidatorIndex,
};

use super::concatenate;
use crate::chain::Chain;
use crate::cut::Cut;
use crate::error::{Error, Flaw};
use crate::progress::Progress;
use crate::source::{Source, Wanted};

/// A stamp, and where it stands in its validator's log.
#[derive(Clone, Debug)]
pub(super) struct Cast {
    pub bundle: BundleRoot,
    pub validator: ValidatorIndex,
    pub sequence: Sequence,
    pub position: u16,
    pub timestamp: Timestamp,
    pub exclusions: Exclusions,
}

#[derive(Debug, Default)]
pub(super) struct Stamps {
    /// By bundle, then validator, then place in the log.
    pub casts: Vec<Cast>,
    pub gaps: Vec<(ValidatorIndex, Gap)>,
    /// For each validator whose time went back, the first place where it did.
    pub reversals: Vec<Evidence>,
}

/// Reads each log up to the last cut, and checks that it passes through all the others in order.
pub(super) fn read(
    network: &Network,
    cuts: &[&Cut],
    source: &dyn Source,
    progress: &Progress,
) -> Result<Stamps, Error> {
    cuts.par_iter()
        .map(|cut| cut.verify(network))
        .collect::<Vec<_>>()
        .into_iter()
        .collect::<Result<(), _>>()?;
    let validators: Vec<_> = network.validators().map(|(validator, _)| validator).collect();
    for &validator in &validators {
        if !cuts.is_sorted_by_key(|cut| cut.end(validator)) {
            return Err(Error::CutGoesBack(validator));
        }
        progress.records.add(cuts.last().map_or(0, |cut| cut.end(validator).0));
    }

    let read_log = |&validator| read_log(network, validator, cuts, source, progress);
    let (mut all, mut parts) = (Stamps::default(), Vec::new());
    // All the logs are read before any flaw is reported, so that it is the same flaw every time.
    for log in validators.par_iter().map(read_log).collect::<Vec<_>>() {
        let Stamps { casts, gaps, reversals } = log?;
        parts.push(casts);
        all.gaps.extend(gaps);
        all.reversals.extend(reversals);
    }
    all.casts = concatenate(parts);
    all.casts.par_sort_unstable_by(|a, b| {
        (&a.bundle, a.validator, a.place()).cmp(&(&b.bundle, b.validator, b.place()))
    });
    Ok(all)
}

fn read_log(
    network: &Network,
    validator: ValidatorIndex,
    cuts: &[&Cut],
    source: &dyn Source,
    progress: &Progress,
) -> Result<Stamps, Flaw> {
    let mut stamps = Stamps::default();
    if cuts.iter().all(|cut| cut.head(validator).is_none()) {
        return Ok(stamps);
    }
    let mut chain = Chain::open(network, source, validator, None)?;
    let mut previous = None;
    for cut in cuts {
        while let Some(record) = chain.take_until(cut.head(validator))? {
            stamps.push(previous.replace(record.seal), record.into_record());
            progress.records_checked.add(1);
        }
    }
    Ok(stamps)
}

impl Stamps {
    fn push(&mut self, previous: Option<Seal>, Record { seal, stamps }: Record) {
        let (validator, sequence, timestamp) =
            (seal.header.validator, seal.header.sequence, seal.header.timestamp);
        if let Some(previous) = previous
            && previous.header.timestamp > timestamp
            && self.reversals.is_empty()
        {
            self.reversals.push(Evidence::TimeReversed(Utterance::Seal(previous), Utterance::Seal(seal)));
        }
        self.gaps.extend(seal.header.gap.map(|gap| (validator, gap)));
        for (position, stamp) in (0..).zip(stamps) {
            let (bundle, exclusions) = (stamp.bundle, stamp.exclusions);
            self.casts.push(Cast { bundle, validator, sequence, position, timestamp, exclusions });
        }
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

    pub fn wanted(&self) -> Wanted {
        Wanted { validator: self.validator, sequence: self.sequence, bundle: self.bundle }
    }
}
