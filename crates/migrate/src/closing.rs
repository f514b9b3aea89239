//! The end of format 1: one statement, and which validators' logs are whole in it.
//!
//! A validator that answers this program has been upgraded, and gives no more votes of format 1. So its log is *whole* under
//! any cut that reaches what it had sealed by then. Every bank opens its accounts from the same closing, so a payment is taken
//! from its payer exactly if it is given to its payee and settled between their banks.

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_audit::{Cut, Entry, Log, Statement, Validators};
use tallyline_protocol::{Digest, Domain, Fate, Network, Quorum, Sequence, ValidatorIndex};

/// What the banks must agree on before they upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Closing {
    /// The number of the last statement of format 1.
    pub statement: u64,
    /// That statement's hash.
    pub hash: Digest,
    /// The validators that may have votes of format 1 outside its cut.
    pub not_whole: Vec<ValidatorIndex>,
}

/// The log under a closing, with the receipts that its statements carry.
pub struct ClosedLog {
    /// The closing.
    pub closing: Closing,
    /// The last statement's cut, with the loss notices of them all.
    pub cut: Cut,
    /// The log at that cut.
    pub log: Log,
}

impl Closing {
    /// Asks each validator where its log ends. The last statement must be drawn up after this.
    pub fn ask_for_ends(network: &Network, validators: &Validators) -> Result<Vec<Option<Sequence>>> {
        let indexes: Vec<_> = network.validators().map(|(index, _)| index).collect();
        let ask = |&validator: &ValidatorIndex| {
            validators
                .end(validator)
                .inspect_err(|why| tracing::warn!(%validator, %why, "this log is not known to be whole"))
                .ok()
        };
        let ends: Vec<_> = indexes.par_iter().map(ask).collect();
        let (upgraded, quorum) = (ends.iter().flatten().count(), network.quorum().size());
        ensure!(
            upgraded >= quorum,
            "only {upgraded} validators are upgraded and running, and format 1 cannot be closed until {quorum} are"
        );
        Ok(ends)
    }

    /// Names the last statement, given the [ends](Self::ask_for_ends) of the logs.
    pub fn new(network: &Network, statement: &Statement, ends: &[Option<Sequence>]) -> Self {
        let cut = &statement.cut;
        let is_whole = |validator: ValidatorIndex| {
            ends[validator.as_usize()].is_some_and(|end| cut.end(validator) >= end)
                && cut.holes.iter().all(|hole| hole.validator() != validator)
        };
        let not_whole = network.validators().map(|(index, _)| index).filter(|&it| !is_whole(it)).collect();
        Self { statement: statement.number, hash: statement.hash, not_whole }
    }

    /// What the banks compare.
    pub fn digest(&self) -> Digest {
        Domain::Statement.hash(&("closing", self))
    }

    /// Whether a payment can have a receipt and yet no vote under the cut. Its payer's bank would then give its amount back.
    pub fn may_miss_payments(&self, quorum: Quorum) -> bool {
        self.can_reach_a_quorum(quorum, 0)
    }

    /// Whether a payment that the statements lack may have a receipt all the same. Loss notices name it `lost_votes` times.
    pub(crate) fn is_unsettled(&self, quorum: Quorum, entry: &Entry, lost_votes: usize) -> bool {
        matches!(entry.state, Fate::Pending | Fate::Contested)
            && self.can_reach_a_quorum(quorum, usize::from(entry.votes) + lost_votes)
    }

    fn can_reach_a_quorum(&self, quorum: Quorum, yeses: usize) -> bool {
        !quorum.has_lapsed(yeses, self.not_whole.len())
    }
}
