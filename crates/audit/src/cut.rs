//! Cuts: how much of each validator's log counts.
//!
//! A head names the seal before it by hash, and its stamps name their bundles by root. So a cut fixes every
//! byte that the log is computed from, even where a validator has forked. Where a body is lost, the cut says so
//! with its validator's notice. That stamp then counts for nobody, not even for an auditor who could find the body.
//! Where records are lost, the cut names the seals on both sides of the [`Hole`], and nothing between them counts.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    BundleRoot, LossNotice, Network, NetworkId, Seal, SealHash, SealHeader, Sequence, Term, Timestamp,
    ValidatorIndex,
};

use crate::error::{Error, Fault};

/// One signed head for each validator. It promises nothing until it is verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    /// The network that it is a cut of.
    pub network: NetworkId,
    /// By validator. Where there is no head, none of that validator's log counts.
    pub heads: Vec<Option<Seal>>,
    /// The stamps under those heads whose bodies are lost, by validator, seal and bundle.
    #[serde(default)]
    pub losses: Vec<LossNotice>,
    /// The records under those heads that are left out, by validator and sequence number.
    #[serde(default)]
    pub holes: Vec<Hole>,
}

/// Consecutive records of one log that no source has. No signature can show that, so it takes an operator's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hole {
    /// The last seal before it, unless the log starts with it. Like a head, this fixes the records that lead to it.
    pub before: Option<Seal>,
    /// The first seal after it.
    pub after: Seal,
}

impl Hole {
    /// Whose log.
    pub fn validator(&self) -> ValidatorIndex {
        self.after.header.validator
    }

    /// The sequence numbers that are missing.
    pub fn sequences(&self) -> Range<Sequence> {
        after(self.before.as_ref())..self.after.header.sequence
    }

    /// No vote in it is earlier than this.
    pub fn began(&self) -> Timestamp {
        self.before.map_or(Timestamp::ZERO, |seal| seal.header.timestamp)
    }
}

impl std::fmt::Display for Hole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Range { start, end }, ended) = (self.sequences(), self.after.header.timestamp);
        let (validator, began) = (self.validator(), self.began());
        write!(
            f,
            "validator {validator}, from sequence {start} until {end}, between the times {began} and {ended}"
        )
    }
}

impl Cut {
    /// The cut before anything was sealed.
    pub fn empty(network: &Network) -> Self {
        Self::new(network, vec![None; network.quorum().validators()])
    }

    /// A cut under which no body is lost.
    pub fn new(network: &Network, heads: Vec<Option<Seal>>) -> Self {
        Self { network: network.id(), heads, losses: Vec::new(), holes: Vec::new() }
    }

    /// Adds notices for stamps that have none yet.
    pub fn add_losses(&mut self, notices: impl IntoIterator<Item = LossNotice>) {
        self.losses.extend(notices);
        self.losses.sort_by_key(stamp_of);
        self.losses.dedup_by_key(|notice| stamp_of(notice));
    }

    /// Whether it gives up the body of this stamp.
    pub(crate) fn has_lost(&self, validator: ValidatorIndex, sequence: Sequence, bundle: BundleRoot) -> bool {
        self.losses.binary_search_by_key(&(validator, sequence, bundle), stamp_of).is_ok()
    }

    /// Checks that each head was signed by the validator in whose place it stands.
    pub fn verify(&self, network: &Network) -> Result<(), Error> {
        if self.network != network.id() {
            return Err(Error::WrongNetwork(self.network));
        }
        if self.heads.len() != network.quorum().validators() {
            return Err(Error::MisshapenCut);
        }
        for (validator, _) in network.validators() {
            let Some(head) = self.head(validator) else { continue };
            if head.header.validator != validator {
                return Err(Error::MisshapenCut);
            }
            head.verify(network)
                .map_err(|error| Fault::Changed(error).at(validator, head.header.sequence))?;
        }
        self.verify_holes(network)?;
        let is_under = |notice| self.covers(notice);
        if !self.losses.iter().all(is_under) || !self.losses.iter().map(stamp_of).is_sorted_by(|a, b| a < b) {
            return Err(Error::MisshapenCut);
        }
        for notice @ LossNotice { lost, .. } in &self.losses {
            notice
                .verify(network)
                .map_err(|error| Fault::Changed(error).at(lost.validator, lost.sequence))?;
        }
        Ok(())
    }

    fn verify_holes(&self, network: &Network) -> Result<(), Error> {
        let is_in_order = |one: &Hole, next: &Hole| {
            (one.validator(), one.sequences().end) < (next.validator(), next.sequences().start)
        };
        let fits = |hole: &Hole| {
            let is_before = |seal: Seal| {
                seal.header.validator == hole.validator() && seal.header.sequence < hole.after.header.sequence
            };
            hole.before.is_none_or(is_before) && !hole.sequences().is_empty() && self.spans(hole)
        };
        if !self.holes.iter().all(fits) || !self.holes.is_sorted_by(is_in_order) {
            return Err(Error::MisshapenCut);
        }
        for seal @ Seal { header, .. } in self.holes.iter().flat_map(|it| it.before.iter().chain([&it.after]))
        {
            seal.verify(network)
                .map_err(|error| Fault::Changed(error).at(header.validator, header.sequence))?;
        }
        Ok(())
    }

    /// The holes in one log, in order.
    pub(crate) fn holes_of(&self, validator: ValidatorIndex) -> impl Iterator<Item = &Hole> {
        self.holes.iter().filter(move |hole| hole.validator() == validator)
    }

    /// The unbroken parts of one log, in order. Only the first can be empty.
    pub(crate) fn stretches(&self, validator: ValidatorIndex) -> impl Iterator<Item = Range<Sequence>> {
        let holes = || self.holes_of(validator).map(Hole::sequences);
        let starts = [Sequence(0)].into_iter().chain(holes().map(|hole| hole.end));
        starts.zip(holes().map(|hole| hole.start).chain([self.end(validator)])).map(|(start, end)| start..end)
    }

    /// Whether the log goes on to the far side of the hole.
    pub fn spans(&self, hole: &Hole) -> bool {
        hole.after.header.sequence < self.end(hole.validator())
    }

    /// A validator's head.
    pub fn head(&self, validator: ValidatorIndex) -> Option<&Seal> {
        self.heads.get(validator.as_usize())?.as_ref()
    }

    /// The first of a validator's seals that lies outside the cut.
    pub fn end(&self, validator: ValidatorIndex) -> Sequence {
        after(self.head(validator))
    }

    /// Whether each of its logs is at least as long as in `other`, on whichever branch, and it gives up no body that
    /// `other` counts.
    pub fn reaches(&self, other: &Self) -> bool {
        let mut heads = other.heads.iter().flatten();
        heads.all(|head| head.header.sequence < self.end(head.header.validator))
            && !self.losses.iter().any(|notice| other.counts(notice))
    }

    /// Whether both end each log at the same seal, however that is signed.
    pub fn has_the_heads_of(&self, other: &Self) -> bool {
        let unsigned = |head: &Option<Seal>| head.map(|it| SealHeader { term: Term::FIRST, ..it.header });
        self.heads.iter().map(unsigned).eq(other.heads.iter().map(unsigned))
    }

    /// The same heads, and the notices and holes of `earlier` for all that lies under that cut. A liar can give one auditor a notice
    /// and another the body, and a chain of statements must keep to what it first decided.
    pub fn following(&self, earlier: &Self) -> Self {
        let new = self.losses.iter().filter(|notice| !earlier.covers(notice));
        let beyond_earlier = |hole: &Hole| match earlier.head(hole.validator()) {
            Some(&head) if hole.sequences().start <= head.header.sequence => {
                Hole { before: Some(head), ..*hole }
            }
            _ => *hole,
        };
        let new_holes = self.holes.iter().map(beyond_earlier).filter(|hole| !hole.sequences().is_empty());
        let mut holes =
            Vec::from_iter(earlier.holes.iter().copied().filter(|it| self.spans(it)).chain(new_holes));
        holes.sort_by_key(|hole| (hole.validator(), hole.after.header.sequence));
        let mut cut = Self { network: self.network, heads: self.heads.clone(), losses: Vec::new(), holes };
        cut.add_losses(earlier.losses.iter().filter(|notice| self.covers(notice)).chain(new).cloned());
        cut
    }

    /// The same heads, with those holes and notices of `newer` that lie under them.
    pub(crate) fn with_gaps_of(mut self, newer: &Self) -> Self {
        self.holes = newer.holes.iter().copied().filter(|hole| self.spans(hole)).collect();
        self.losses = newer.losses.iter().filter(|notice| self.covers(notice)).cloned().collect();
        self
    }

    /// What a statement carries: the cut without the notices of earlier statements. [`Self::following`] puts them back.
    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let losses = self.losses.iter().filter(|notice| !earlier.covers(notice)).cloned().collect();
        Self { network: self.network, heads: self.heads.clone(), losses, holes: self.holes.clone() }
    }

    /// Whether it counts the stamp that this notice gives up.
    pub(crate) fn counts(&self, notice: &LossNotice) -> bool {
        let (validator, sequence, bundle) = stamp_of(notice);
        self.stretches(validator).any(|it| it.contains(&sequence))
            && !self.has_lost(validator, sequence, bundle)
    }

    /// Whether the notice is about a seal under its heads.
    pub(crate) fn covers(&self, notice: &LossNotice) -> bool {
        notice.lost.sequence < self.end(notice.lost.validator)
    }

    /// The time that a quorum of its logs reach. A payment made later may well not be confirmed under it.
    pub fn quorum_time(&self, network: &Network) -> Timestamp {
        let quorum = network.quorum();
        *self.timestamps().select_nth_unstable(quorum.validators() - quorum.size()).1
    }

    pub(crate) fn timestamps(&self) -> Vec<Timestamp> {
        self.heads.iter().map(|head| head.map_or(Timestamp::ZERO, |head| head.header.timestamp)).collect()
    }

    /// What identifies the holes.
    pub(crate) fn hole_hashes(&self, network: &Network) -> Vec<[Option<SealHash>; 2]> {
        let hashes = |hole: &Hole| [hole.before, Some(hole.after)].map(|it| Some(it?.header.hash(network)));
        self.holes.iter().map(hashes).collect()
    }

    /// What identifies the heads. Signatures do not, since a validator can sign one header in many ways.
    pub(crate) fn hashes(&self, network: &Network) -> Vec<Option<SealHash>> {
        self.heads.iter().map(|head| head.map(|head| head.header.hash(network))).collect()
    }
}

fn stamp_of(LossNotice { lost, .. }: &LossNotice) -> (ValidatorIndex, Sequence, BundleRoot) {
    (lost.validator, lost.sequence, lost.bundle)
}

/// The sequence number that follows a head.
pub(crate) fn after(head: Option<&Seal>) -> Sequence {
    head.map_or(Sequence(0), |head| head.header.sequence.next())
}
