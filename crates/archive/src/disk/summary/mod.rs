//! The part of an archive's state that is small: heads, gaps, evidence, totals and runs.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Evidence, Gap, MAX_ISSUED_AHEAD, Network, Payment, PaymentId, Quorum, Seal, SealHeader, Sequence,
    Timestamp, ValidatorIndex, ValidatorSet,
};

use super::entry::Outcome;
use crate::address::Address;
use crate::cursor::Runs;
use crate::dates::Date;

const MAX_GAPS_SHOWN: usize = 16;

/// A function of the journal up to `end`. The index holds all of that, and perhaps more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub end: Address,
    pub runs: Runs,
    /// The last random number in the journal, a run's or a checkpoint's, and where it is.
    pub tag: (Address, u64),
    pub validators: Vec<LogSummary>,
    pub banks: Vec<Totals>,
    pub confirmed: u64,
    pub dead: u64,
    /// For each other archive, by its name, the cursor up to which its imported receipts have been copied.
    pub copied: BTreeMap<String, String>,
    /// The imported receipts of later rounds that await the logs. They do not name the bundles of their payments' first round.
    pub later_receipts: BTreeMap<PaymentId, Address>,
    /// Nothing that has been announced has a later date.
    pub front: Date,
    /// Whether a payment of format 1 has ever been ruled out. It may only have lacked votes.
    pub has_unended_old: bool,
}

/// What is known of one validator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub head: Option<Seal>,
    /// If part of its log was skipped, the time of the first record after the last such hole.
    pub whole_since: Option<Timestamp>,
    pub gap_count: u64,
    pub gaps: VecDeque<Gap>,
    /// The first evidence of each kind.
    pub evidence: Vec<(String, Address)>,
    /// The highest sequence number of any vote that came in a receipt ahead of the log.
    pub awaited: Option<Sequence>,
    /// How far such votes have been compared with the log. A replay leaves this behind, which only repeats the work.
    pub compared: (Sequence, Timestamp),
}

/// What one bank's accounts have paid to other banks', and received from them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub paid: u128,
    pub received: u128,
}

impl LogSummary {
    /// The first record that the archive lacks.
    pub fn next(&self) -> Sequence {
        self.head.map_or(Sequence(0), |seal| seal.header.sequence.next())
    }

    pub fn time(&self) -> Timestamp {
        self.head.map_or(Timestamp::ZERO, |seal| seal.header.timestamp)
    }
}

impl Summary {
    pub fn new(network: &Network) -> Self {
        Self {
            end: Address(0),
            runs: Runs::default(),
            tag: (Address(0), 0),
            validators: vec![LogSummary::default(); network.quorum().validators()],
            banks: vec![Totals::default(); network.file().banks.len()],
            confirmed: 0,
            dead: 0,
            copied: BTreeMap::new(),
            later_receipts: BTreeMap::new(),
            front: Date::NONE,
            has_unended_old: false,
        }
    }

    /// Whether it can be the summary of part of a journal of this network.
    pub fn fits(&self, network: &Network) -> bool {
        self.validators.len() == network.quorum().validators()
            && self.banks.len() >= network.file().banks.len()
    }

    pub fn head(&self, validator: ValidatorIndex) -> Option<Seal> {
        self.validators.get(validator.as_usize())?.head
    }

    pub fn heads(&self) -> Vec<Option<Seal>> {
        self.validators.iter().map(|log| log.head).collect()
    }

    pub fn head_times(&self) -> Vec<Timestamp> {
        self.validators.iter().map(LogSummary::time).collect()
    }

    /// The time up to which a quorum of the logs is held.
    pub fn caught_up_to(&self, quorum: Quorum) -> Timestamp {
        *self.head_times().select_nth_unstable(quorum.validators() - quorum.size()).1
    }

    /// The latest `issued_at` of a payment that may have votes in skipped parts of more than β logs. Any later one that is
    /// confirmed has honest votes here, and liars alone can neither set this nor put it past an honest validator's hole.
    pub fn horizon(&self, quorum: Quorum) -> Option<Timestamp> {
        Some(self.skipped_to(quorum)? + MAX_ISSUED_AHEAD)
    }

    /// The latest time that lies in a skipped part of more than β logs.
    pub fn skipped_to(&self, quorum: Quorum) -> Option<Timestamp> {
        let mut holes: Vec<_> = self.validators.iter().map(|log| log.whole_since).collect();
        *holes.select_nth_unstable(quorum.validators() - 1 - quorum.byzantine()).1
    }

    pub fn has_evidence(&self, validator: ValidatorIndex, kind: &str) -> bool {
        let log = self.validators.get(validator.as_usize());
        log.is_some_and(|log| log.evidence.iter().any(|(held, _)| held == kind))
    }

    /// The validators whose logs are known to have two branches. A cut ends at a broken link, or may hold the other
    /// branch, so it may lack any of their votes.
    pub fn forkers(&self) -> ValidatorSet {
        self.convicted_of(&["fork", "broken_link"])
    }

    /// The validators that are known to have voted for an invalid payment.
    pub fn forgers(&self) -> ValidatorSet {
        self.convicted_of(&["invalid_vote"])
    }

    fn convicted_of(&self, kinds: &[&str]) -> ValidatorSet {
        let is_convicted =
            |log: &LogSummary| log.evidence.iter().any(|(kind, _)| kinds.contains(&kind.as_str()));
        let logs = (0..).map(ValidatorIndex).zip(&self.validators);
        logs.filter_map(|(validator, log)| is_convicted(log).then_some(validator)).collect()
    }

    /// Whether a seal's validator exists, and its log has not got this far.
    pub fn lacks(&self, seal: &Seal) -> bool {
        let SealHeader { validator, sequence, .. } = seal.header;
        self.validators.get(validator.as_usize()).is_some_and(|log| sequence >= log.next())
    }

    pub fn add_seal(&mut self, seal: &Seal) {
        let log = &mut self.validators[seal.header.validator.as_usize()];
        if seal.header.sequence != log.next() {
            log.whole_since = Some(seal.header.timestamp);
        }
        let previous = log.head.replace(*seal).map(|previous| previous.header);
        let was_idle =
            || previous.is_some_and(|it| it.gap.is_some() && it.stamps == SealHeader::stamps_root(&[]));
        match (seal.header.gap, log.gaps.back_mut()) {
            (None, _) => {}
            // A validator with no clients declares a gap in every heartbeat. No stamp may end up inside one.
            (Some(gap), Some(last)) if last.to == gap.from && was_idle() => last.to = gap.to,
            (Some(gap), _) => {
                log.gap_count += 1;
                log.gaps.push_back(gap);
                log.gaps.drain(..log.gaps.len().saturating_sub(MAX_GAPS_SHOWN));
            }
        }
    }

    pub fn add_evidence(&mut self, address: Address, evidence: &Evidence) {
        self.validators[evidence.accused().as_usize()].evidence.push((evidence.kind().to_owned(), address));
    }

    /// `payments` are those of the outcome's bundle.
    pub fn add_outcome(&mut self, outcome: &Outcome, payments: &[Payment]) {
        for terms in outcome.confirmed.iter().map(|index| &payments[index].terms) {
            self.confirmed += 1;
            if terms.payer.bank != terms.payee.bank {
                // An added bank gets its totals with its first payment.
                let highest = terms.payer.bank.max(terms.payee.bank).as_usize();
                self.banks.resize(self.banks.len().max(highest + 1), Totals::default());
                self.banks[terms.payer.bank.as_usize()].paid += u128::from(terms.amount.0);
                self.banks[terms.payee.bank.as_usize()].received += u128::from(terms.amount.0);
            }
        }
    }
}

#[cfg(test)]
mod tests;
