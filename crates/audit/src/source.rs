//! Where signed output comes from. A source may lie, so an audit's result never depends on which one it was.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, LossNotice, Network, Record, Sequence, Sight, ValidatorIndex,
};

use crate::error::{Fault, Flaw};

/// What a source says are consecutive records. Nothing is read after a fault.
pub type Records<'a> = Box<dyn Iterator<Item = Result<Record, Fault>> + 'a>;

/// A bundle, and a seal that stamps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// Whose seal.
    pub validator: ValidatorIndex,
    /// Which seal.
    pub sequence: Sequence,
    /// The bundle.
    pub bundle: BundleRoot,
}

/// Anything that offers validators' logs and the bodies that they stamp. Its calls block.
pub trait Source: Sync {
    /// A validator's records, starting at `from` and ending at the newest that the source has now.
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault>;

    /// The same, but it may fail with [`Fault::TooSlow`] if other logs keep the source busy for longer than `patience` before it begins.
    fn records_unless_busy(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        _patience: Duration,
    ) -> Result<Records<'_>, Fault> {
        self.records(validator, from)
    }

    /// The body of each bundle, in order, where the source has it. All are wanted for the same validator.
    /// An answer that was cut short has only the first few.
    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault>;

    /// Whether it is the validators themselves. Any other source is a copy, which may be behind by any amount.
    fn is_first_hand(&self) -> bool {
        false
    }

    /// Whether this process has checked the signatures of a log from `from` on, as it wrote them there. The records may have been changed since.
    fn has_checked(&self, _validator: ValidatorIndex, _from: Sequence) -> bool {
        false
    }

    /// The lowest record of a log that the source has, from `from` on. It is asked only where a hole may be skipped.
    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        let first = self.records(validator, from)?.next().transpose()?;
        Ok(first.map(|record| record.seal.header.sequence))
    }

    /// The validator's word that it has lost this body, if the source has that.
    fn loss(&self, _wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        Ok(None)
    }
}

impl Wanted {
    /// Checks that `body` is the one wanted.
    pub(crate) fn check(&self, network: &Network, sight: Sight, body: Option<Body>) -> Result<Bundle, Flaw> {
        let body = body.ok_or_else(|| self.flaw(Fault::MissingBody(self.bundle)))?;
        sight.decode_as(network, self.bundle, body.clone()).map_err(|_| {
            let is_veiled = Sight::Veiled.decode_as(network, self.bundle, body).is_ok();
            self.flaw(if is_veiled { Fault::VeiledBody } else { Fault::ChangedBody }(self.bundle))
        })
    }

    /// Whether `notice` says that it is about this stamp.
    pub(crate) fn is_named_by(&self, LossNotice { lost, .. }: &LossNotice) -> bool {
        (lost.validator, lost.sequence, lost.bundle) == (self.validator, self.sequence, self.bundle)
    }

    /// Asks `source` for this bundle alone.
    pub(crate) fn read(&self, network: &Network, sight: Sight, source: &dyn Source) -> Result<Bundle, Flaw> {
        let mut bodies = source.bodies(&[*self]).map_err(|fault| self.flaw(fault))?;
        self.check(network, sight, bodies.pop().flatten())
    }

    pub(crate) fn flaw(&self, fault: Fault) -> Flaw {
        fault.at(self.validator, self.sequence)
    }
}
