//! The log at a cut: a pure function of the cut, in three passes, each over all cores.
//!
//! 1. `stamps` walks every chain up to its head and groups the stamps by bundle.
//! 2. `sightings` opens every stamped bundle and checks both signatures of every payment.
//! 3. `line` takes each account's payments in the order of its line, and counts votes and rivals.
//!
//! Each pass ends in a sort on a total order, so neither the source nor the threads show in the result.
//!
//! The whole log is in memory, at about 850 bytes a payment with 150 validators. Bodies are not kept.

mod line;
mod offence;
mod sightings;
mod stamps;
mod tally;

use rayon::prelude::*;
use serde::Serialize;
use tallyline_protocol::{
    Account, Digest, Domain, Evidence, Gap, Network, Order, PaymentId, Range, Sway, Timestamp, ValidatorIndex,
};

use self::line::Findings;
use self::stamps::Stamps;
use self::tally::Counter;
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::source::Source;

/// The digest covers a hash of each run of this many entries, so that they can be hashed side by side.
const ENTRIES_PER_HASH: usize = 4096;

/// What the signed output under a cut says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Log {
    digest: Digest,
    entries: Vec<Entry>,
    past_perfect: Timestamp,
    gaps: Vec<(ValidatorIndex, Gap)>,
    evidence: Vec<Evidence>,
}

/// A valid payment that has at least one vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Entry {
    /// Its id.
    pub id: PaymentId,
    /// Who pays.
    pub payer: Account,
    /// Who is paid.
    pub payee: Account,
    /// The part of the payer's line that it claims.
    pub range: Range,
    /// What became of it.
    pub state: State,
    /// How many validators voted for it.
    pub votes: u16,
    /// The median of those votes, if it is confirmed.
    pub timestamp: Option<Timestamp>,
    /// Where every honest reader's timestamp for it lies.
    pub sway: Sway,
    /// The first of a series of cuts at which it was confirmed. No part of the log at the last of them.
    #[serde(skip)]
    pub(crate) confirmed_by: Option<u32>,
}

/// What became of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has a quorum.
    Confirmed,
    /// It may yet get one.
    Pending,
    /// Too many validators have ruled it out for a quorum, and too few for a proof of death.
    Contested,
    /// It provably never will.
    Dead,
}

impl Log {
    /// Rebuilds the log at `cut`, checking every signature and every link.
    pub fn at(network: &Network, cut: &Cut, source: &dyn Source, progress: &Progress) -> Result<Self, Error> {
        Self::through(network, &[cut], source, progress)
    }

    /// The log at the last of `cuts`, each of which must extend the one before. There is at least one.
    pub(crate) fn through(
        network: &Network,
        cuts: &[&Cut],
        source: &dyn Source,
        progress: &Progress,
    ) -> Result<Self, Error> {
        let cut = cuts.last().expect("callers give a cut");
        let Stamps { casts, gaps, reversals } = stamps::read(network, cuts, source, progress)?;
        let bundles: Vec<_> = casts.chunk_by(|a, b| a.bundle == b.bundle).collect();
        let sightings = sightings::read(network, &bundles, source, progress)?;

        let counter = Counter::new(network.quorum(), cuts, &bundles);
        let Findings { mut entries, offences } = line::judge_all(&counter, &sightings);
        entries.par_sort_unstable_by(|a, b| a.id.cmp(&b.id));

        let mut evidence = offences.prove(network, source)?;
        evidence.extend(reversals);
        evidence.sort_by_key(|evidence| (evidence.accused(), evidence.kind()));

        let past_perfect = network.quorum().past_perfect(&cut.timestamps());
        let runs: Vec<_> = entries.par_chunks(ENTRIES_PER_HASH).map(|run| Domain::Audit.hash(&run)).collect();
        let convictions: Vec<_> =
            evidence.iter().map(|evidence| (evidence.accused(), evidence.kind())).collect();
        let content = (network.id(), cut.hashes(network), past_perfect, runs, &gaps, convictions);
        Ok(Self { digest: Domain::Audit.hash(&content), entries, past_perfect, gaps, evidence })
    }

    /// A hash of the cut and of all that follows from it. Two audits of one cut agree on it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Every payment, by id.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// One payment.
    pub fn entry(&self, id: &PaymentId) -> Option<&Entry> {
        self.entries.binary_search_by(|entry| entry.id.cmp(id)).ok().map(|found| &self.entries[found])
    }

    /// How many payments are in `state`.
    pub fn count(&self, state: State) -> usize {
        self.entries.par_iter().filter(|entry| entry.state == state).count()
    }

    /// How one confirmed payment stands to another.
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Result<Order, Error> {
        let sway = |id| match self.entry(id).ok_or(Error::UnknownPayment(*id))? {
            Entry { state: State::Confirmed, sway, .. } => Ok(*sway),
            _ => Err(Error::NotConfirmed(*id)),
        };
        Ok(sway(first)?.order(&sway(second)?))
    }

    /// The time below which no payment that is not in this log can ever be confirmed.
    pub fn past_perfect(&self) -> Timestamp {
        self.past_perfect
    }

    /// The times in which validators declared that they were not receiving, by validator and then by time.
    pub fn gaps(&self) -> &[(ValidatorIndex, Gap)] {
        &self.gaps
    }

    /// One piece for each kind of offence that each validator committed under the cut.
    pub fn evidence(&self) -> &[Evidence] {
        &self.evidence
    }
}

/// Joins what the threads made. Touching fresh memory is slow, so they all share in it.
fn concatenate<T: Clone + Send + Sync>(parts: Vec<Vec<T>>) -> Vec<T> {
    let mut starts = vec![0];
    parts.iter().for_each(|part| starts.push(starts[starts.len() - 1] + part.len()));
    let item = |position| {
        let part = starts.partition_point(|&start| start <= position) - 1;
        parts[part][position - starts[part]].clone()
    };
    (0..starts[parts.len()]).into_par_iter().map(item).collect()
}
