//! Cancels that seem to wait for the vote of a validator that is away.
//!
//! A cancel has only round 0, so it may never get a proof. But a validator gives each point to one payment in that round, and the
//! known part of its log may show that it has. The register knows nothing of rivals, so the logs are read again.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{
    Account, Choice, MAX_LIFETIME, Network, PaymentId, Round, Sequence, Sight, Stamp, Terms, Timestamp,
    ValidatorIndex, ValidatorSet,
};

use super::register::Gathered;
use crate::cut::Cut;
use crate::cut_off::CutOff;
use crate::error::Error;
use crate::source::{Source, Wanted};

/// A cancel that a cut-off leaves open, to judge by its own votes.
pub(super) struct OpenCancel {
    pub id: PaymentId,
    pub votes: Gathered,
    pub deadline: Timestamp,
}

struct Logs<'a> {
    network: &'a Network,
    cut: &'a Cut,
    source: &'a dyn Source,
}

/// Those that stay open when a yes for a rival counts as a no.
pub(super) fn still_open(
    network: &Network,
    cut_off: CutOff,
    source: &dyn Source,
    mut cancels: Vec<OpenCancel>,
) -> Result<Vec<PaymentId>, Error> {
    let Some(first_deadline) = cancels.iter().map(|it| it.deadline).min() else { return Ok(Vec::new()) };
    let logs = Logs { network, cut: cut_off.newest, source };
    let by_payer = logs.terms_of(&cancels)?;
    // A rival is seldom much older than its cancel, so most bodies need not be opened.
    for wants_old in [false, true] {
        let is_wanted = |time| (first_deadline.since(time) > 2 * MAX_LIFETIME) == wants_old;
        for validator in cut_off.short.iter() {
            let mut opposed = BTreeSet::new();
            logs.each_yes(validator, is_wanted, |id, terms| {
                let own = by_payer.get(&terms.payer).into_iter().flatten();
                opposed.extend(own.filter(|it| *it.0 != id && it.1.overlaps(terms)).map(|it| *it.0));
            })?;
            for cancel in cancels.iter_mut().filter(|it| opposed.contains(&it.id)) {
                cancel.votes.tally.add(Round::FIRST, Choice::No, ValidatorSet::from_iter([validator]));
            }
            cancels.retain(|it| cut_off.leaves_open(network.quorum(), &it.votes.tally, it.deadline));
            if cancels.is_empty() {
                return Ok(Vec::new());
            }
        }
    }
    Ok(cancels.iter().map(|it| it.id).collect())
}

impl Logs<'_> {
    /// Finds each cancel in the log of one of its voters.
    fn terms_of(
        &self,
        cancels: &[OpenCancel],
    ) -> Result<BTreeMap<Account, BTreeMap<PaymentId, Terms>>, Error> {
        let (mut dates, mut found) =
            (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for cancel in cancels {
            let mut yeses = (0..).map(ValidatorIndex).zip(&cancel.votes.first_yeses);
            if let Some((voter, date)) = yeses.find_map(|(voter, &date)| Some((voter, date?))) {
                dates.entry(voter).or_default().insert(date);
            }
        }
        let ids = BTreeSet::from_iter(cancels.iter().map(|it| it.id));
        for (voter, dates) in dates {
            let is_wanted = |time| dates.contains(&time);
            self.each_yes(voter, is_wanted, |id, terms| {
                if ids.contains(&id) {
                    found.entry(terms.payer).or_default().insert(id, *terms);
                }
            })?;
        }
        Ok(found)
    }

    /// Visits each payment that has a yes of round 0 in one of the validator's seals whose time is wanted.
    fn each_yes(
        &self,
        validator: ValidatorIndex,
        is_wanted: impl Fn(Timestamp) -> bool,
        mut visit: impl FnMut(PaymentId, &Terms),
    ) -> Result<(), Error> {
        for stretch in self.cut.stretches(validator).filter(|it| !it.is_empty()) {
            let records = self.source.records(validator, stretch.start);
            let records = records.map_err(|fault| fault.at(validator, stretch.start))?;
            for (sequence, record) in (stretch.start.0..stretch.end.0).map(Sequence).zip(records) {
                let record = record.map_err(|fault| fault.at(validator, sequence))?;
                for Stamp { bundle, ballot } in record.stamps {
                    if ballot.round() != Round::FIRST
                        || !is_wanted(record.seal.header.timestamp)
                        || self.cut.has_lost(validator, sequence, bundle)
                    {
                        continue;
                    }
                    let bundle = Wanted { validator, sequence, bundle }.read(
                        self.network,
                        Sight::Whole,
                        self.source,
                    )?;
                    for (index, (payment, &id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
                        if !ballot.exclusions().contains(index) {
                            visit(id, &payment.terms);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
