//! Cuts: how much of each validator's log counts.
//!
//! A head names the seal before it by hash, and its stamps name their bundles by root. So a cut fixes every
//! byte that the log is computed from, even where a validator has forked. Where a body is lost, the cut says so
//! with its validator's notice. That stamp then counts for nobody, not even for an auditor who could find the body.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    BundleRoot, LossNotice, Network, NetworkId, Seal, SealHash, Sequence, Timestamp, ValidatorIndex,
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
}

impl Cut {
    /// The cut before anything was sealed.
    pub fn empty(network: &Network) -> Self {
        Self::new(network, vec![None; network.quorum().validators()])
    }

    /// A cut under which no body is lost.
    pub fn new(network: &Network, heads: Vec<Option<Seal>>) -> Self {
        Self { network: network.id(), heads, losses: Vec::new() }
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

    /// The same heads, and the notices of `earlier` for all that lies under that cut. A liar can give one auditor a notice
    /// and another the body, and a chain of statements must keep to what it first decided.
    pub fn following(&self, earlier: &Self) -> Self {
        let new = self.losses.iter().filter(|notice| !earlier.covers(notice));
        let mut cut = Self { network: self.network, heads: self.heads.clone(), losses: Vec::new() };
        cut.add_losses(earlier.losses.iter().filter(|notice| self.covers(notice)).chain(new).cloned());
        cut
    }

    /// Whether it counts the stamp that this notice gives up.
    pub(crate) fn counts(&self, notice: &LossNotice) -> bool {
        let (validator, sequence, bundle) = stamp_of(notice);
        self.covers(notice) && !self.has_lost(validator, sequence, bundle)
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

    /// What identifies the cut. Signatures do not, since a validator can sign one header in many ways.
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
